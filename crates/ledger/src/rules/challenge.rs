//! What a Challenge costs or earns: channel bonds and rewards.

use tovana_protocol::base::{ChannelBond, OutPoint};
use tovana_protocol::graph::VERDICT_VOUT;
use tovana_protocol::{Address, Amount, Role};
use tovana_state::Store;

use crate::import::TaggedTransaction;
use crate::storage::{GAME_WINNERS, GAMES, MEMBERS};
use crate::{EntryKind, Event, Game, Host, Ledger, MemberStatus, Pool, Queries};

impl<S: Store, H: Host> Ledger<'_, S, H> {
    pub(crate) fn record_challenge(
        &mut self,
        challenge: &TaggedTransaction,
        claim_root: OutPoint,
        bond: &ChannelBond,
    ) {
        let Some(claimant) = self.store.find_claimant(&claim_root) else { return };
        let Some(input) = challenge.transaction.inputs.first() else { return };
        let channel_root = input.previous_output;
        let digest =
            ChannelBond::compute_signed_digest(&self.config.network_id, channel_root, claim_root);
        if self.check_signature(&bond.challenger, &digest, &bond.signature).is_err() {
            return;
        }
        if self.store.has_false_claim(&claim_root) {
            self.credit_challenge(challenge, bond.challenger, claimant);
        } else if !self.config.rules.has_root_bonds() {
            self.forfeit_channel_bond(bond.challenger, claimant);
        }
    }

    /// The first bonded challenger earns the rewards, until a cosigning watcher challenges. So an
    /// accomplice cannot keep later rewards from that watcher.
    fn credit_challenge(
        &mut self,
        challenge: &TaggedTransaction,
        challenger: Address,
        claimant: Address,
    ) {
        let previous = self.get_challenger(&claimant);
        let previous_rank = previous.map_or(0, |previous| self.rank_challenger(&previous).max(1));
        let is_promoted = self.rank_challenger(&challenger) > previous_rank;
        if is_promoted {
            MEMBERS.update(self.store, &claimant, |record| record.challenger = Some(challenger));
        }
        if self.config.rules.rewards_only_won_games() {
            if is_promoted || previous == Some(challenger) {
                let game = Game { claimant, challenger, height: challenge.position.height };
                GAMES.set(self.store, &challenge.get_txid(), &game);
            }
        } else if is_promoted {
            self.reward_challenger(&claimant, self.config.parameters.challenge_reward);
        }
    }

    /// Pays `challenge_reward` for a challenger's first Forfeit. By then a cosigning watcher has
    /// had time to challenge too. Returns `false` if the input is not the verdict output of a game.
    pub(crate) fn handle_verdict_spend(
        &mut self,
        tagged: &TaggedTransaction,
        input_index: usize,
    ) -> bool {
        let input = &tagged.transaction.inputs[input_index];
        let OutPoint { txid, vout: VERDICT_VOUT } = input.previous_output else { return false };
        let Some(Game { claimant, challenger, height }) = GAMES.get(self.store, &txid) else {
            return false;
        };
        GAMES.remove(self.store, &txid);
        let timeout = self.config.parameters.game_timeout;
        let is_forfeit =
            input.sequence == timeout && tagged.position.height >= height.add_blocks(timeout);
        if is_forfeit
            && self.get_challenger(&claimant) == Some(challenger)
            && !self.has_lost_game(claimant)
        {
            GAME_WINNERS.set(self.store, &(claimant, challenger), &());
            self.reward_challenger(&claimant, self.config.parameters.challenge_reward);
        }
        true
    }

    pub(super) fn reward_reject(&mut self, claimant: Address, is_true_claim: bool) {
        if !self.config.rules.rewards_only_won_games()
            || (!is_true_claim && self.has_lost_game(claimant))
        {
            self.reward_challenger(&claimant, self.config.parameters.reject_reward);
        }
    }

    /// Whether the challenger that earns this claimant's rewards has won a game against it.
    fn has_lost_game(&self, claimant: Address) -> bool {
        self.get_challenger(&claimant)
            .is_some_and(|challenger| GAME_WINNERS.contains(self.store, &(claimant, challenger)))
    }

    fn get_challenger(&self, claimant: &Address) -> Option<Address> {
        self.store.get_member(claimant)?.challenger
    }

    /// Returns 2 for a cosigning watcher, 1 for anyone else with a stake or bond, and 0 otherwise.
    fn rank_challenger(&self, challenger: &Address) -> u8 {
        match self.store.get_member(challenger) {
            Some(record) if record.status == MemberStatus::Slashed => 0,
            Some(record) if record.member.role == Role::CosigningWatcher => 2,
            Some(record) => (record.stake != Amount::ZERO).into(),
            None => self.store.get_standing_watcher(challenger).is_some().into(),
        }
    }

    fn reward_challenger(&mut self, claimant: &Address, reward: Amount) {
        let Some(mut record) = self.store.get_member(claimant) else { return };
        let amount = reward.min(record.reward_budget);
        let Some(challenger) = record.challenger.filter(|_| amount != Amount::ZERO) else { return };
        record.reward_budget = record.reward_budget.saturating_sub(amount);
        MEMBERS.set(self.store, claimant, &record);
        self.credit_account(&challenger, amount, Pool::Reserve, EntryKind::Reward);
        self.host.emit_event(Event::ChallengerRewarded { challenger, claimant: *claimant, amount });
    }

    fn forfeit_channel_bond(&mut self, challenger: Address, claimant: Address) {
        let channel_bond = self.config.parameters.channel_bond;
        let amount = (self.take_standing_bond(&challenger, channel_bond))
            .unwrap_or_else(|| self.take_unretained_stake(&challenger, channel_bond));
        if amount != Amount::ZERO {
            self.credit_account(&claimant, amount, Pool::Stakes, EntryKind::Reward);
            self.host.emit_event(Event::ChannelBondForfeited { challenger, claimant, amount });
        }
    }
}
