//! The unsettled transfers from the node's own account.
//!
//! A forced import executes a posted Redeem before them. One that took their funds would void their receipts.

use tovana_ledger::Queries;
use tovana_protocol::{Address, Amount};
use tovana_storage::{Database, Table};

/// The amount with its fees, by nonce.
const TRANSFER_DEBITS: Table<u64, Amount> = Table::new("own_transfer_debits");

/// Call it before the transfer is sent. Blocks.
pub fn record_transfer_debit(database: &Database, nonce: u64, debit: Amount) -> anyhow::Result<()> {
    // Either of two transfers with one nonce may execute.
    let previous = database.get(TRANSFER_DEBITS, &nonce)?.unwrap_or_default();
    Ok(database.put(TRANSFER_DEBITS, &nonce, &debit.max(previous))?)
}

/// Returns the nonce below which each transfer of `sender` has executed or is void.
///
/// After forced progress, a transfer can execute although its nonce is used: it may be overtaken or
/// deferred. So this is 0 until the ledger has caught up with its log.
pub(super) fn read_settled_nonce(ledger: &impl Queries, sender: &Address) -> u64 {
    let may_be_deferred = ledger.get_expiry_height() < ledger.get_imported_height();
    if may_be_deferred { 0 } else { ledger.get_account(sender).nonce }
}

/// Also deletes the records below `settled_nonce`. Blocks.
pub(super) fn sum_unsettled_debits(
    database: &Database,
    settled_nonce: u64,
) -> anyhow::Result<Amount> {
    let mut total = Amount::ZERO;
    for (nonce, debit) in database.list(TRANSFER_DEBITS)? {
        match nonce < settled_nonce {
            true => database.remove(TRANSFER_DEBITS, &nonce)?,
            false => total = total.saturating_add(debit),
        }
    }
    Ok(total)
}
