//! Moves the value of vaults that are short of claimants under the current signers.
//!
//! A survivor deposits the amount from its own coins. The redeemer, which prefers such vaults,
//! then spends the new balance on them. Survivors take turns so that they do not all deposit for
//! the same vault; if two do, the second only redeems another vault.

use std::collections::HashMap;

use tovana_ledger::{MemberRecord, Queries, VaultRecord};
use tovana_protocol::{Address, Amount, DepositPurpose, Digest, MAX_REDEEM_VAULTS};
use tovana_state::Tree;

use super::wait_for_import;
use crate::Context;
use crate::deposit::deposit_funds;

/// Longer than a deposit takes to be credited.
const TURN_BLOCKS: u32 = 30;
/// The most that one deposit moves, in multiples of `max_vault_amount`.
const MAX_DEPOSIT_VAULTS: u64 = 16;

pub(super) async fn roll_over_vaults(context: Context) -> anyhow::Result<()> {
    context.replica.wait_until_synced().await;
    let mut previous_turn = None;
    loop {
        let view = wait_for_import(&context).await;
        let turn = view.header.base_height.0 / TURN_BLOCKS;
        if previous_turn.replace(turn) == Some(turn) {
            continue;
        }
        let amount = compute_deposit(&context, &view.state, turn);
        drop(view);
        if amount != Amount::ZERO {
            tracing::info!(%amount, "depositing to roll vaults over");
            let txid = deposit_funds(&context, amount, DepositPurpose::Balance).await?;
            let height = context.base.wait_for_finality(&txid).await?.position.height;
            context.replica.wait_for_view(|view| view.header.base_height >= height).await;
        }
    }
}

/// Returns what the node's balance lacks to redeem the vaults that are its turn.
fn compute_deposit(context: &Context, ledger: &Tree, turn: u32) -> Amount {
    let address = context.keys.get_address();
    let Some(record) = ledger.get_member(&address).filter(MemberRecord::has_seat) else {
        return Amount::ZERO;
    };
    let roster = ledger.get_roster(ledger.get_imported_height());
    if roster.is_none_or(|roster| roster.operators.len() < roster.quorum as usize) {
        // Slashing has left nobody who could sign the deposit.
        return Amount::ZERO;
    }
    let mut survivors = HashMap::new();
    let is_own_turn = |free: &VaultRecord| {
        let survivors = (survivors.entry(free.signer_set))
            .or_insert_with(|| list_survivors(ledger, &free.signer_set));
        let position = (free.vault.index.0 as usize + turn as usize).checked_rem(survivors.len());
        position.is_some_and(|position| survivors[position] == address)
    };
    let is_claimable = |free: &VaultRecord| {
        !ledger.has_claimed(&record.member.claim_root, free.vault.index)
            && matches!(context.graphs.get_repay_signature(&address, free.vault.index), Ok(Some(_)))
    };
    let balance = ledger.get_account(&address).balance;
    let limit = balance.saturating_add(get_spare_capital(context));
    let vaults = ledger.list_free_vaults().filter(is_own_turn).filter(is_claimable);
    let total = vaults.take(MAX_REDEEM_VAULTS).fold(Amount::ZERO, |total, free| {
        total.checked_add(free.vault.amount).filter(|sum| *sum <= limit).unwrap_or(total)
    });
    total.saturating_sub(balance)
}

/// Returns the seated signers of a set that needs a rollover, and nobody for any other set.
fn list_survivors(ledger: &Tree, signer_set: &Digest) -> Vec<Address> {
    let mut signers = ledger.get_signers(signer_set);
    let needs_rollover = ledger.needs_rollover(signer_set);
    signers.retain(|signer| {
        needs_rollover && ledger.get_member(signer).is_some_and(|record| record.has_seat())
    });
    signers
}

/// Leaves the fee reserve, and the `max_vault_amount` that paying withdrawals needs.
fn get_spare_capital(context: &Context) -> Amount {
    let (status, vault_amount) =
        (context.broadcaster.get_status(), context.genesis.parameters.max_vault_amount);
    let unreserved = status.balance.to_sat().saturating_sub(status.required_fee_reserve.to_sat());
    let spare = Amount(unreserved).saturating_sub(vault_amount);
    spare.min(Amount(vault_amount.0.saturating_mul(MAX_DEPOSIT_VAULTS)))
}
