//! The posted Redeems of era 1.
//!
//! Such a Redeem fails whole if a rival takes one of its vaults first, but a failure leaves its nonce
//! unused. So a post has several alternatives for each nonce, of which the first valid one executes.

use std::collections::HashSet;

use tovana_ledger::Queries;
use tovana_protocol::{Amount, MAX_SEGMENT_OPERATIONS, VaultIndex};

use crate::repayment::{Criteria, FreeVault, FreeVaults};

pub(crate) struct Redeem {
    pub nonce: u64,
    pub vault_indexes: Vec<VaultIndex>,
}

/// Gives each nonce a group of `selected`, followed by single vaults to fall back on: those
/// of the group, then unselected ones that are no larger than it, then those of later groups.
///
/// Anyone can execute the alternative of their choice ahead of the post. So none is worth less
/// than half of its group's largest vault, or a stranger could use up each nonce on dust.
pub(super) fn plan_alternatives(
    vaults: &FreeVaults,
    ledger: &impl Queries,
    criteria: &Criteria,
    selected: &[FreeVault],
    first_nonce: u64,
    nonce_count: usize,
) -> Vec<Redeem> {
    let group_length = selected.len().div_ceil(nonce_count);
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
        let unselected = (vaults.list_redeemable(ledger, criteria, min_amount..=total))
            .filter(|vault| !selected_indexes.contains(&vault.get_index()));
        let later = selected.iter().copied().skip((group_index + 1) * group_length);
        let fallbacks = members.chain(unselected).chain(later);
        let fallbacks = fallbacks.filter(|vault| vault.amount >= min_amount).take(fallback_count);
        redeems.extend(
            fallbacks.map(|vault| Redeem { nonce, vault_indexes: vec![vault.get_index()] }),
        );
    }
    redeems
}
