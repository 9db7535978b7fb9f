//! Moves the value of vaults that are short of claimants under the current signers.
//!
//! A survivor deposits the amount from its own coins. The redeemer, which prefers such vaults,
//! then spends the new balance on them. Survivors take turns so that they do not all deposit for
//! the same vault; if two do, the second only redeems another vault.

use std::collections::HashMap;

use tokio::task::block_in_place;
use tovana_chain::ToProtocol;
use tovana_guard::repayment::{FreeVault, FreeVaults, build_criteria};
use tovana_ledger::Queries;
use tovana_protocol::{Address, Amount, DepositPurpose, Digest, MAX_REDEEM_VAULTS};
use tovana_state::Tree;

use super::wait_for_import;
use crate::deposit::deposit_funds;
use crate::{Context, NodeKind};

/// Longer than a deposit takes to be credited.
const TURN_BLOCKS: u32 = 30;
/// The most that one deposit moves, in multiples of `max_vault_amount`.
const MAX_DEPOSIT_VAULTS: u64 = 16;

pub(super) async fn roll_over_vaults(context: Context) -> anyhow::Result<()> {
    context.replica.wait_until_synced().await;
    let [mut head_vaults, mut settled_vaults] =
        [context.keys.get_address(); 2].map(FreeVaults::new);
    let mut previous_turn = None;
    loop {
        let view = wait_for_import(&context).await;
        let turn = view.header.base_height.0 / TURN_BLOCKS;
        if previous_turn.replace(turn) == Some(turn) {
            continue;
        }
        let mut amount =
            block_in_place(|| compute_deposit(&context, &view.state, &mut head_vaults, turn));
        drop(view);
        // A fork must not tie up the coins that back the forced exits.
        if context.kind == NodeKind::Watcher && amount != Amount::ZERO {
            let ledger = &context.settlement.get_view().ledger;
            amount = amount.min(block_in_place(|| {
                compute_deposit(&context, ledger, &mut settled_vaults, turn)
            }));
        }
        if amount != Amount::ZERO {
            tracing::info!(%amount, "depositing to roll vaults over");
            let txid = deposit_funds(&context, amount, DepositPurpose::Balance).await?;
            let height = context.base.wait_for_finality(&txid).await?.position.height;
            context.replica.wait_for_view(|view| view.header.base_height >= height).await;
        }
    }
}

/// Returns what the node's balance lacks to redeem the vaults that are its turn.
fn compute_deposit(context: &Context, ledger: &Tree, vaults: &mut FreeVaults, turn: u32) -> Amount {
    let address = context.keys.get_address();
    if !ledger.get_member(&address).is_some_and(|record| record.has_seat()) {
        return Amount::ZERO;
    }
    let roster = ledger.get_roster(ledger.get_imported_height());
    if roster.is_none_or(|roster| roster.operators.len() < roster.quorum as usize) {
        // Slashing has left nobody who could sign the deposit.
        return Amount::ZERO;
    }
    let mut survivors = HashMap::new();
    let is_own_turn = |vault: &FreeVault| {
        let Some(record) = ledger.get_vault(vault.get_index()) else { return false };
        let survivors = (survivors.entry(record.signer_set))
            .or_insert_with(|| list_survivors(ledger, &record.signer_set));
        let position = (record.vault.index.0 as usize + turn as usize).checked_rem(survivors.len());
        position.is_some_and(|position| survivors[position] == address)
    };
    let (balance, criteria) = (ledger.get_account(&address).balance, build_criteria(context));
    let limit = balance.saturating_add(get_spare_capital(context));
    vaults.update(ledger);
    let rollovers = vaults.list_rollovers(ledger, &criteria, limit).filter(is_own_turn);
    let total = rollovers.take(MAX_REDEEM_VAULTS).fold(Amount::ZERO, |total, vault| {
        total.checked_add(vault.amount).filter(|sum| *sum <= limit).unwrap_or(total)
    });
    total.saturating_sub(balance)
}

fn list_survivors(ledger: &Tree, signer_set: &Digest) -> Vec<Address> {
    let mut signers = ledger.get_signers(signer_set);
    signers.retain(|signer| ledger.get_member(signer).is_some_and(|record| record.has_seat()));
    signers
}

/// Leaves the fee reserve, and the `max_vault_amount` that paying withdrawals needs.
fn get_spare_capital(context: &Context) -> Amount {
    let vault_amount = context.genesis.parameters.max_vault_amount;
    let spare =
        context.broadcaster.get_status().liquidity.to_protocol().saturating_sub(vault_amount);
    spare.min(Amount(vault_amount.0.saturating_mul(MAX_DEPOSIT_VAULTS)))
}
