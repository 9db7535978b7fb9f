//! An account's unpaid withdrawals, which a wallet restored from its mnemonic does not know.

use axum::extract::State;
use tovana_api::server::{ApiResult, Json, Path};
use tovana_api::{MAX_LISTED_WITHDRAWALS, UnpaidWithdrawal};
use tovana_ledger::{PendingWithdrawal, Queries, WithdrawalId};
use tovana_protocol::Address;
use tovana_state::Tree;

use super::LedgerSource;
use crate::run_blocking;

pub async fn list_withdrawals(
    State(source): State<LedgerSource>,
    Path(sender): Path<Address>,
) -> ApiResult<Vec<UnpaidWithdrawal>> {
    let (ledger, _) = source.get_ledger()?;
    let found = run_blocking(move || find_withdrawals(&ledger, sender)).await;
    let describe =
        |PendingWithdrawal { id, withdrawal, .. }| UnpaidWithdrawal { nonce: id.nonce, withdrawal };
    Ok(Json(found.into_iter().map(describe).collect()))
}

/// The ledger has no index by sender. This looks up the sender's newest nonces and, if it has used
/// more, also searches the oldest pending withdrawals of all accounts.
fn find_withdrawals(ledger: &Tree, sender: Address) -> Vec<PendingWithdrawal> {
    let next_nonce = ledger.get_account(&sender).nonce;
    let first_nonce = next_nonce.saturating_sub(MAX_LISTED_WITHDRAWALS as u64);
    let search_count = if first_nonce == 0 { 0 } else { MAX_LISTED_WITHDRAWALS };
    let older = (ledger.list_pending_withdrawals().take(search_count))
        .filter(|pending| pending.id.sender == sender && pending.id.nonce < first_nonce);
    let newer = (first_nonce..next_nonce)
        .filter_map(|nonce| ledger.get_pending_withdrawal(&WithdrawalId { sender, nonce }));
    older.chain(newer).take(MAX_LISTED_WITHDRAWALS).collect()
}
