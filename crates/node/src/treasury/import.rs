//! Moves the owner's payments from the guard's database, where a released node kept them, into the
//! wallet engine's store.
//!
//! They are deleted only after the store has them. A kill in between repeats the import, which
//! changes no existing record.

use bitcoin::Transaction;
use bitcoin::consensus::deserialize;
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::task::block_in_place;
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Address, Amount};
use tovana_storage::{Database, Table};
use tovana_wallet::legacy::{self, TransferEntry};
use tovana_wallet::{Method, Record, SqliteStore, Store as _};

/// The amount and the nonce of each unreported transfer.
const SIDE_PAYMENTS: Table<StoredRequest, (Amount, u64)> = Table::new("owner_side_payments");
const BASE_PAYMENTS: Table<StoredRequest, BasePayment> = Table::new("owner_base_payments");
/// The operation identifier or txid of every payment, reported or not.
const PAYMENT_IDS: Table<String, ()> = Table::new("owner_payment_ids");
/// The store's value with those identifiers, separated by spaces.
const IMPORTED_IDS_VALUE: &str = "imported_payment_ids";

#[derive(BorshSerialize, BorshDeserialize)]
enum StoredRequest {
    Side { recipient: Address, amount: Amount },
    Base { destination: OutputKey, amount: Option<Amount> },
}

#[derive(BorshSerialize, BorshDeserialize)]
struct BasePayment {
    amount: Amount,
    transaction: Vec<u8>,
    /// `None` if the transaction pays its own fee.
    anchor_vout: Option<u32>,
}

pub(super) async fn import_payments(
    database: &Database,
    store: &SqliteStore,
) -> anyhow::Result<()> {
    let (transfers, base_payments, ids) = block_in_place(|| {
        anyhow::Ok((
            database.list(SIDE_PAYMENTS)?,
            database.list(BASE_PAYMENTS)?,
            database.list(PAYMENT_IDS)?,
        ))
    })?;
    if transfers.is_empty() && base_payments.is_empty() && ids.is_empty() {
        return Ok(());
    }
    let mut records = Vec::from_iter(transfers.iter().filter_map(convert_transfer));
    for (_, payment) in &base_payments {
        records.push(convert_base_payment(payment)?);
    }
    store.import_records(records, None, 0).await?;
    let mut known_ids = list_imported_ids(store).await?;
    known_ids.extend(ids.iter().map(|(id, ())| id.clone()));
    store.save_value(IMPORTED_IDS_VALUE, &known_ids.join(" ")).await?;
    Ok(block_in_place(|| {
        database.write(|writer| {
            transfers.iter().try_for_each(|(key, _)| writer.remove(SIDE_PAYMENTS, key))?;
            base_payments.iter().try_for_each(|(key, _)| writer.remove(BASE_PAYMENTS, key))?;
            ids.iter().try_for_each(|(id, ())| writer.remove(PAYMENT_IDS, id))
        })
    })?)
}

pub(super) async fn list_imported_ids(store: &SqliteStore) -> anyhow::Result<Vec<String>> {
    let text = store.load_value(IMPORTED_IDS_VALUE).await?.unwrap_or_default();
    Ok(text.split_whitespace().map(str::to_owned).collect())
}

/// Two stored transfers may have one nonce, so the identifier also has the terms.
fn convert_transfer((request, (amount, nonce)): &(StoredRequest, (Amount, u64))) -> Option<Record> {
    let &StoredRequest::Side { recipient, .. } = request else { return None };
    let id = format!("legacy-{nonce}-{amount}-{recipient}");
    let entry = TransferEntry { nonce: Some(*nonce), ..TransferEntry::new(recipient, *amount) };
    Some(legacy::import_transfers(id, vec![entry], None, None))
}

fn convert_base_payment(payment: &BasePayment) -> anyhow::Result<Record> {
    let transaction: Transaction = deserialize(&payment.transaction)?;
    let id = format!("legacy-{}", transaction.compute_txid());
    let mut record = legacy::import_base_payment(id, transaction, Vec::new(), Amount::ZERO);
    if let Method::BasePayment { funding: Some(funding), .. } = &mut record.method {
        funding.anchor_vout = payment.anchor_vout;
    }
    Ok(record)
}
