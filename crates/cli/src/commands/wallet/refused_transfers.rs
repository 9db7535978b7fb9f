//! Single transfers that were signed, and then refused.
//!
//! A refusal does not revoke a signature. Any node that saw the transfer can have it executed until
//! another operation uses its nonce, and repeating the `send` after that would pay twice.

use anyhow::bail;
use tovana_client::api::Account;
use tovana_client::{Client, PayrollEntry};
use tovana_protocol::Operation;

use super::nonces::NonceSet;
use super::payroll::Payroll;
use super::payroll_store::save_payroll;
use super::store::{ACCOUNT, PAYROLLS, Store};

const FILE_NAME: &str = "refused_transfers";

/// Ends `transfer`, so that the next operation takes its nonce. The caller holds the store's lock.
pub fn record_refusal(store: &Store, transfer: &Payroll) -> anyhow::Result<()> {
    let mut refused = load_refused_transfers(store)?;
    refused.retain(|entry| !transfer.entries.contains(entry));
    refused.extend(transfer.entries.iter().filter(|entry| entry.nonce.is_some()).cloned());
    store.save(ACCOUNT, FILE_NAME, &refused)?;
    store.remove(PAYROLLS, &transfer.get_file_name())
}

/// Fails if `payroll` is a new single transfer, and an equal refused one has executed. That one is
/// stored as paid, for `resume` to report. The caller holds the store's lock.
pub async fn check_refused_transfers(
    client: &Client,
    store: &Store,
    account: &Account,
    payroll: &mut Payroll,
) -> anyhow::Result<()> {
    let (None, &[PayrollEntry { recipient, amount, nonce: None, .. }]) =
        (&payroll.name, &payroll.entries[..])
    else {
        return Ok(());
    };
    for entry in load_refused_transfers(store)? {
        // With a new salt, both the refused transfer and this one could execute.
        if entry.nonce == Some(account.nonce)
            && payroll.entries[0] == (PayrollEntry { nonce: None, salt: None, ..entry.clone() })
        {
            payroll.entries[0].salt = entry.salt;
        }
        if (entry.recipient, entry.amount) == (recipient, amount)
            && let Some(nonce) = entry.nonce.filter(|nonce| *nonce < account.nonce)
            && let Some(receipt) = client.get_receipt_by_nonce(account.address, nonce).await?
            && let Operation::Signed(signed) = &receipt.operation
            && signed.action == entry.build_action()
        {
            let id = Some(receipt.operation.compute_id());
            let paid = Payroll::new(None, vec![PayrollEntry { id, ..entry }]);
            save_payroll(store, &paid)?;
            bail!(
                "nothing was sent: an earlier {paid} was refused, but has executed since, with \
                 nonce {nonce}; run `tovana wallet resume` first"
            );
        }
    }
    Ok(())
}

/// Leaves out those whose nonce belongs to a payment that this directory has finished.
fn load_refused_transfers(store: &Store) -> anyhow::Result<Vec<PayrollEntry>> {
    let mut refused: Vec<PayrollEntry> = store.load(ACCOUNT, FILE_NAME)?.unwrap_or_default();
    let paid_nonces = NonceSet::load(store)?;
    refused.retain(|entry| entry.nonce.is_some_and(|nonce| !paid_nonces.contains(nonce)));
    Ok(refused)
}
