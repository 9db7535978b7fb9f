//! Decides, from the settled ledger alone, which Redeems to post on the base ledger. It does no I/O.
//!
//! A Redeem fails whole if a rival takes one of its vaults first, but a failure leaves its nonce
//! unused. So a post has several alternatives for each nonce, of which the first valid one executes.

use std::collections::HashSet;

use tovana_ledger::Queries;
use tovana_ledger::schedule::{Mode, Progress};
use tovana_protocol::{
    Address, Amount, BaseHeight, MAX_REDEEM_VAULTS, MAX_SEGMENT_OPERATIONS, VaultIndex,
};

use super::free_vaults::{Criteria, FreeVault, FreeVaults};

/// With [`MAX_REDEEM_VAULTS`] each, far more vaults than the base ledger has room to claim.
const MAX_NONCE_COUNT: usize = 64;
/// After a post that stalled, the next has this many times fewer nonces and more alternatives.
const NONCE_COUNT_FACTOR: usize = 4;

pub(crate) struct Redeem {
    pub nonce: u64,
    pub vault_indexes: Vec<VaultIndex>,
}

#[derive(Clone, Copy)]
enum Phase {
    Idle,
    /// The balance has covered a vault since `height`, and the account has done nothing.
    Waiting {
        nonce: u64,
        height: BaseHeight,
    },
    /// `end_nonce` is the account's nonce if all of the post executes.
    Posted {
        end_nonce: u64,
        height: Option<BaseHeight>,
    },
}

pub(crate) struct Redeemer {
    address: Address,
    /// How long a Redeem that the replica submitted may take to settle after its credit.
    grace_blocks: u32,
    vaults: FreeVaults,
    phase: Phase,
    nonce_count: usize,
}

impl Redeemer {
    pub fn new(address: Address, grace_blocks: u32) -> Self {
        let vaults = FreeVaults::new(address);
        Self { address, grace_blocks, vaults, phase: Phase::Idle, nonce_count: MAX_NONCE_COUNT }
    }

    /// Returns the Redeems to post in one transaction, in this order. After that it returns none
    /// until `ledger` has imported the height of [`Self::record_post`].
    pub fn process_ledger(
        &mut self,
        ledger: &impl Queries,
        progress: Progress,
        criteria: &Criteria,
    ) -> Vec<Redeem> {
        let account = ledger.get_account(&self.address);
        let waiting_height = match self.phase {
            Phase::Posted { height, .. }
                if height.is_none_or(|it| it > ledger.get_imported_height()) =>
            {
                return Vec::new();
            }
            Phase::Posted { end_nonce, .. } => {
                self.nonce_count = match account.nonce < end_nonce {
                    true => self.nonce_count.div_ceil(NONCE_COUNT_FACTOR),
                    false => MAX_NONCE_COUNT.min(self.nonce_count * NONCE_COUNT_FACTOR),
                };
                progress.height
            }
            Phase::Waiting { nonce, height } if nonce == account.nonce => height,
            Phase::Waiting { .. } | Phase::Idle => progress.height,
        };
        self.vaults.update(ledger);
        let is_due = progress.mode != Mode::Normal
            || progress.height.count_blocks_since(waiting_height) >= self.grace_blocks;
        let max_count = if is_due { self.nonce_count * MAX_REDEEM_VAULTS } else { 1 };
        let selected = self.vaults.select_vaults(ledger, criteria, account.balance, max_count);
        if selected.is_empty() {
            self.phase = Phase::Idle;
            return Vec::new();
        }
        if !is_due {
            self.phase = Phase::Waiting { nonce: account.nonce, height: waiting_height };
            return Vec::new();
        }
        let redeems = self.plan_redeems(ledger, criteria, &selected, account.nonce);
        let end_nonce = redeems.last().map_or(account.nonce, |last| last.nonce + 1);
        self.phase = Phase::Posted { end_nonce, height: None };
        redeems
    }

    pub fn record_post(&mut self, final_height: BaseHeight) {
        if let Phase::Posted { height, .. } = &mut self.phase {
            *height = Some(final_height);
        }
    }

    /// Gives each nonce a group of `selected`, followed by single vaults to fall back on: those
    /// of the group, then unselected ones that are no larger than it, then those of later groups.
    ///
    /// Anyone can execute the alternative of their choice ahead of the post. So none is worth less
    /// than half of its group's largest vault, or a stranger could use up each nonce on dust.
    fn plan_redeems(
        &self,
        ledger: &impl Queries,
        criteria: &Criteria,
        selected: &[FreeVault],
        first_nonce: u64,
    ) -> Vec<Redeem> {
        let group_length = selected.len().div_ceil(self.nonce_count);
        let fallback_count = MAX_SEGMENT_OPERATIONS / selected.len().div_ceil(group_length) - 1;
        let selected_indexes: HashSet<_> = selected.iter().map(|vault| vault.get_index()).collect();
        let mut redeems = Vec::new();
        for (group_index, group) in selected.chunks(group_length).enumerate() {
            let nonce = first_nonce + group_index as u64;
            let vault_indexes = group.iter().map(|vault| vault.get_index()).collect();
            redeems.push(Redeem { nonce, vault_indexes });

            let total =
                group.iter().map(|vault| vault.amount).fold(Amount::ZERO, Amount::saturating_add);
            let largest = group.iter().map(|vault| vault.amount).fold(Amount::ZERO, Amount::max);
            let min_amount = Amount(largest.0 / 2);
            let members = group.iter().copied().filter(|_| group.len() > 1);
            let unselected = (self.vaults.list_redeemable(ledger, criteria, min_amount..=total))
                .filter(|vault| !selected_indexes.contains(&vault.get_index()));
            let later = selected.iter().copied().skip((group_index + 1) * group_length);
            let fallbacks = members.chain(unselected).chain(later);
            let fallbacks =
                fallbacks.filter(|vault| vault.amount >= min_amount).take(fallback_count);
            redeems.extend(
                fallbacks.map(|vault| Redeem { nonce, vault_indexes: vec![vault.get_index()] }),
            );
        }
        redeems
    }
}
