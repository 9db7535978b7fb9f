//! Slashing, and the rewards that a slashed stake pays.

use std::collections::{HashMap, HashSet};

use tovana_protocol::graph::VERDICT_VOUT;
use tovana_protocol::{Address, Amount, BaseHeight, Era, Role};

use super::members::{StakeLevel, Status};
use super::{ChainTransaction, Model};

#[derive(Clone, Default)]
pub(super) struct Rewards {
    /// What is left to pay from each claimant's forfeited stake.
    budgets: HashMap<Address, u64>,
    /// Who earns each claimant's budget.
    challengers: HashMap<Address, Address>,
    /// By verdict output.
    games: HashMap<bitcoin::OutPoint, Game>,
    /// The claimants whose current challenger has won.
    pub losers: HashSet<Address>,
}

#[derive(Clone)]
struct Game {
    claimant: Address,
    challenger: Address,
    forfeit_height: BaseHeight,
}

/// A challenger takes the rewards only from one of a lower rank.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Unbonded,
    Bonded,
    CosigningWatcher,
}

impl Model<'_> {
    pub(super) fn slash_member(&mut self, address: Address) {
        let burned = self.get_stake_level(&address, StakeLevel::Burned);
        let claimant = self.members.get_claimant_mut(&address);
        self.reserve += claimant.stake;
        *self.rewards.budgets.entry(address).or_default() += claimant.stake.saturating_sub(burned);
        (claimant.status, claimant.stake, claimant.unfunded_stake) = (Status::Slashed, 0, 0);
        self.open_if_funded();
    }

    /// `claimant` has made a false Claim.
    pub(super) fn start_game(
        &mut self,
        challenge: &ChainTransaction,
        claimant: Address,
        challenger: Address,
    ) {
        let previous = self.rewards.challengers.get(&claimant).copied();
        let previous_rank =
            previous.map_or(Rank::Unbonded, |it| self.get_rank(&it).max(Rank::Bonded));
        if self.get_rank(&challenger) > previous_rank {
            self.rewards.challengers.insert(claimant, challenger);
            self.rewards.losers.remove(&claimant);
        } else if previous != Some(challenger) {
            return;
        }
        if self.era == Era::One {
            return self.reward_win(claimant);
        }
        let forfeit_height = self.height.add_blocks(self.parameters.game_timeout);
        let verdict = bitcoin::OutPoint::new(challenge.txid, VERDICT_VOUT);
        self.rewards.games.insert(verdict, Game { claimant, challenger, forfeit_height });
    }

    pub(super) fn spend_verdict(&mut self, input: &bitcoin::TxIn) {
        if let Some(game) = self.rewards.games.remove(&input.previous_output)
            && input.sequence.0 == self.parameters.game_timeout
            && self.height >= game.forfeit_height
            && self.rewards.challengers[&game.claimant] == game.challenger
        {
            self.reward_win(game.claimant);
        }
    }

    pub(super) fn reward_reject(&mut self, claimant: Address, is_true_claim: bool) {
        if self.rewards.losers.contains(&claimant) && (self.era == Era::One || !is_true_claim) {
            self.pay_reward(claimant, self.parameters.reject_reward);
        }
    }

    /// Caps a rollover fee by the `value` that it is for.
    pub(super) fn limit_reward(&self, reward: u64, value: Amount) -> u64 {
        if self.era == Era::One { reward } else { reward.min(value.0 / 10_000) }
    }

    fn reward_win(&mut self, claimant: Address) {
        if self.rewards.losers.insert(claimant) {
            self.pay_reward(claimant, self.parameters.challenge_reward);
        }
    }

    fn get_rank(&self, challenger: &Address) -> Rank {
        match self.members.claimants.get(challenger).filter(|it| it.status != Status::Slashed) {
            Some(claimant) if claimant.member.role == Role::CosigningWatcher => {
                Rank::CosigningWatcher
            }
            Some(claimant) if claimant.stake > 0 => Rank::Bonded,
            _ if self.members.standing_watchers.contains_key(challenger) => Rank::Bonded,
            _ => Rank::Unbonded,
        }
    }

    fn pay_reward(&mut self, claimant: Address, reward: Amount) {
        let budget = self.rewards.budgets.entry(claimant).or_default();
        let amount = reward.0.min(*budget);
        *budget -= amount;
        self.reserve -= amount;
        self.credit_account(self.rewards.challengers[&claimant], amount);
    }
}
