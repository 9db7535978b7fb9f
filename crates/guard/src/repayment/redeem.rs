//! Exchanges the node's side balance for vaults.

use std::collections::HashMap;
use std::time::Duration;

use tovana_ledger::{MemberStatus, Queries};
use tovana_protocol::{Action, BaseHeight, MAX_REDEEM_VAULTS, SignedAction, VaultIndex};
use tovana_state::Tree;

use crate::Guard;
use crate::ledgers::Changes;
use crate::side_chain::ExecuteError;

/// A scan reads every free vault, so scans are at least this far apart.
const SCAN_INTERVAL: Duration = Duration::from_millis(100);

pub(super) async fn redeem_vaults(guard: Guard) -> anyhow::Result<()> {
    let (mut changes, address) = (Changes::subscribe(&guard), guard.keys.get_address());
    let mut scanned_amounts = None;
    loop {
        let ledger = guard.get_latest_ledger();
        let totals = ledger.get_totals();
        let amounts = (
            ledger.get_account(&address).balance,
            totals.vaults.saturating_sub(totals.assigned_vaults),
        );
        if scanned_amounts.replace(amounts) == Some(amounts) {
            changes.wait().await?;
            continue;
        }
        let vault_indexes = select_vaults(&guard, &ledger);
        if !vault_indexes.is_empty() {
            scanned_amounts = None;
            let nonce = ledger.get_account(&address).nonce;
            drop(ledger);
            let posted_height =
                submit_redeem(&guard, nonce, Action::Redeem { vault_indexes }).await?;
            // Another Redeem would only repeat the posted one.
            while posted_height.is_some_and(|height| is_awaiting_import(&guard, nonce, height)) {
                changes.wait().await?;
            }
        }
        tokio::time::sleep(SCAN_INTERVAL).await;
    }
}

/// Returns the oldest vaults that the balance covers, after those that are short of claimants.
fn select_vaults(guard: &Guard, ledger: &Tree) -> Vec<VaultIndex> {
    let address = guard.keys.get_address();
    let mut balance = ledger.get_account(&address).balance;
    let record =
        ledger.get_member(&address).filter(|record| record.status != MemberStatus::Slashed);
    let Some(record) = record.filter(|_| balance.0 > 0) else { return Vec::new() };

    // Each signer set's priority, or `None` if this node is not in it.
    let mut priorities = HashMap::new();
    let affordable = ledger.list_free_vaults().filter(|free| free.vault.amount <= balance);
    let candidates = affordable.filter_map(|free| {
        let priority = *priorities.entry(free.signer_set).or_insert_with(|| {
            let is_signer = ledger.get_signers(&free.signer_set).contains(&address);
            is_signer.then(|| !ledger.needs_rollover(&free.signer_set))
        });
        Some((priority?, free.vault))
    });
    let mut candidates: Vec<_> = candidates.collect();
    candidates.sort_by_key(|(priority, _)| *priority);

    let selected = candidates.into_iter().filter_map(|(_, vault)| {
        let remainder = balance.checked_sub(vault.amount)?;
        // Without its presigned Repay, the vault would be assigned but could not be released.
        guard.graphs.get_repay_signature(&address, vault.index).ok()??;
        (!ledger.has_claimed(&record.member.claim_root, vault.index)).then(|| {
            balance = remainder;
            vault.index
        })
    });
    selected.take(MAX_REDEEM_VAULTS).collect()
}

/// Tries the operators, then the base ledger. Returns the height at which it was posted there.
async fn submit_redeem(
    guard: &Guard,
    nonce: u64,
    action: Action,
) -> anyhow::Result<Option<BaseHeight>> {
    let signed = SignedAction::sign(&guard.network_id, &guard.keys.identity, nonce, action.clone());
    let execute = async {
        match guard.execute_action(action).await {
            Ok(_) => {}
            // Usually another claimant took one of the vaults. A stale replica's refusal is void.
            Err(ExecuteError::Refused(error)) if !guard.is_head_behind() => {
                tracing::debug!(%error, "Redeem was refused");
            }
            Err(_) => std::future::pending().await,
        }
    };
    if !guard.is_head_behind() {
        tokio::select! {
            () = execute => return Ok(None),
            () = guard.wait_for_side_route_timeout() => {}
        }
    }
    if guard.get_latest_ledger().get_account(&guard.keys.get_address()).nonce != nonce {
        return Ok(None);
    }

    guard.post_operations(&[signed.into()]).await.map(Some)
}

fn is_awaiting_import(guard: &Guard, nonce: u64, posted_height: BaseHeight) -> bool {
    let ledger = guard.get_latest_ledger();
    ledger.get_imported_height() < posted_height
        && ledger.get_account(&guard.keys.get_address()).nonce == nonce
}
