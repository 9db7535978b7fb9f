//! An account's unpaid withdrawals, which a wallet restored from its mnemonic does not know.

use axum::extract::State;
use tovana_api::server::{ApiResult, Json, Path};
use tovana_api::{ConnectorUse, MAX_LISTED_WITHDRAWALS, UnpaidWithdrawal};
use tovana_ledger::{PendingWithdrawal, Queries, WithdrawalId};
use tovana_protocol::Address;
use tovana_protocol::base::{OutPoint, Txid};
use tovana_state::Tree;

use super::LedgerSource;
use crate::client_pools::STATE_READS;

pub async fn list_withdrawals(
    State(source): State<LedgerSource>,
    Path(sender): Path<Address>,
) -> ApiResult<Vec<UnpaidWithdrawal>> {
    let (ledger, _) = source.get_ledger()?;
    let found = STATE_READS.run_work(move || Ok(find_withdrawals(&ledger, sender))).await?;
    let describe =
        |PendingWithdrawal { id, withdrawal, .. }| UnpaidWithdrawal { nonce: id.nonce, withdrawal };
    Ok(Json(found.into_iter().map(describe).collect()))
}

pub async fn get_connector_use(
    State(source): State<LedgerSource>,
    Path((sender, txid, vout)): Path<(Address, Txid, u32)>,
) -> ApiResult<Option<ConnectorUse>> {
    let ((ledger, _), outpoint) = (source.get_ledger()?, OutPoint { txid, vout });
    Ok(Json(ledger.find_withdrawal_nonce(sender, outpoint).map(|nonce| {
        let pending = ledger.get_pending_withdrawal(&WithdrawalId { sender, nonce });
        ConnectorUse { nonce, is_pending: pending.is_some() }
    })))
}

/// The ledger has no index by sender. This searches the oldest pending withdrawals of all accounts
/// and, if there are more, looks up the sender's last nonces.
fn find_withdrawals(ledger: &Tree, sender: Address) -> Vec<PendingWithdrawal> {
    let mut withdrawals = ledger.list_pending_withdrawals();
    let oldest = withdrawals.by_ref().take(MAX_LISTED_WITHDRAWALS);
    let mut found: Vec<_> = oldest.filter(|pending| pending.id.sender == sender).collect();
    if withdrawals.next().is_some() {
        let (nonce, distance) = (ledger.get_account(&sender).nonce, MAX_LISTED_WITHDRAWALS as u64);
        let nonces = nonce.saturating_sub(distance)..nonce;
        found
            .extend(nonces.filter_map(|nonce| {
                ledger.get_pending_withdrawal(&WithdrawalId { sender, nonce })
            }));
    }
    found.sort_by_key(|pending| pending.id);
    found.dedup_by_key(|pending| pending.id);
    found.truncate(MAX_LISTED_WITHDRAWALS);
    found
}
