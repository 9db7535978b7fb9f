//! `cancel`, which ends an unfinished payroll.
//!
//! A node that has received a signed row can submit it until its nonce is used. So the wallet uses
//! that nonce, with a transfer to itself.

use std::collections::BTreeMap;

use anyhow::{Context as _, ensure};
use serde_json::json;
use tovana_client::{ClientError, KeyedPayer, PaymentLabel, Wallet};
use tovana_protocol::{Amount, Operation};

use super::nonces::{NonceSet, wait_for_free_nonce};
use super::payroll::Payroll;
use super::payroll_identity::adopt_equal_payments;
use super::payroll_store::{list_unfinished_payrolls, save_payroll};
use super::session::Session;
use super::store::{ACCOUNT, PAYROLLS, Store};

const REVOCATIONS_FILE_NAME: &str = "revocation_nonces";

#[derive(clap::Args)]
pub struct Arguments {
    /// The payroll's name, as `balance` lists it, or a transfer's idempotency key.
    name: String,
}

pub async fn cancel_payroll(
    session: &Session,
    Arguments { name }: Arguments,
) -> anyhow::Result<()> {
    let (mut wallet, store) = session.open_wallet()?;
    let _lock = session.lock_store(&store).await?;
    let mut payrolls = list_unfinished_payrolls(&store)?.into_iter();
    let payroll = payrolls.find(|payroll| payroll.name.as_ref() == Some(&name));
    let mut payroll =
        payroll.with_context(|| format!("no unfinished payroll is named {name:?}"))?;
    ensure!(
        !wallet.get_client().has_forced_imports().await?,
        "nothing was cancelled: until forced progress ends, the ledger may retry a row that has failed"
    );
    let fee = wallet.get_client().get_rules().get_fees().transfer_fee;
    let text = format!("Cancelling the unpaid rows of the {payroll}. Fee: {fee}.");
    session.console.confirm_payment(&json!({ "fee": fee }), text)?;
    wallet.advance_nonce(wait_for_free_nonce(session, wallet.get_client(), &store).await?.nonce);
    revoke_signatures(
        &mut wallet,
        &store,
        &payroll,
        payroll.format_cancellation().unwrap_or_default(),
    )
    .await?;
    match read_paid_rows(&wallet, &mut payroll).await {
        Err(error @ ClientError::KeyReused { .. }) => {
            store.remove(PAYROLLS, &payroll.get_file_name())?;
            let text =
                format!("Ended the {payroll}. The statement shows what is paid, because {error}.");
            return session.console.print_result(&json!({ "name": name }), text);
        }
        result => result?,
    }
    let unpaid_count = payroll.count_unpaid();
    let first_nonce = payroll.entries.iter().filter_map(|entry| entry.nonce).min();
    payroll.start_nonce = payroll.start_nonce.or(first_nonce);
    payroll.entries.iter_mut().for_each(|entry| entry.nonce = entry.id.and(entry.nonce));
    let account = wallet.refresh_account().await?;
    adopt_equal_payments(wallet.get_client(), &store, &account, &mut payroll).await?;

    let (cancelled_count, row_count) = (payroll.count_unpaid(), payroll.entries.len());
    let matched_count = unpaid_count - cancelled_count;
    let has_marker = matched_count > 0 && payroll.is_keyed && payroll.has_user_name();
    if has_marker {
        append_marker(&mut wallet, &mut payroll).await.context(
            "cannot record that rows were paid without this payroll's name; repeat the command",
        )?;
    }
    let from_nonce = payroll.list_paid_nonces().min().filter(|_| has_marker);
    let value = json!({
        "name": name,
        "from_nonce": from_nonce,
        "cancelled_count": cancelled_count,
        "matched_count": matched_count,
        "rows": payroll.entries,
    });
    let mut text = format!(
        "Cancelled {cancelled_count} of the {row_count} rows of the {payroll}. The others are paid."
    );
    if matched_count > 0 {
        text += &format!(
            "\n{matched_count} of them count as paid because another command has made an equal \
             payment since the payroll began; see `tovana wallet statement`."
        );
    }
    if let Some(nonce) = from_nonce {
        text += &format!("\nTo pay further rows under this name, pass --from-nonce {nonce}.");
    }
    payroll.entries.retain(|entry| entry.id.is_some());
    payroll.has_removed_rows = false;
    NonceSet::record_paid(&store, &payroll)?;
    match payroll.is_file() && !payroll.entries.is_empty() {
        true => save_payroll(&store, &payroll)?,
        false => store.remove(PAYROLLS, &payroll.get_file_name())?,
    }
    session.console.print_result(&value, text)
}

/// No earlier signature of a row executes afterwards. Under a key, a signed row needs the one before
/// it, so one nonce stops them all. There is always a transfer, which a copy of the directory can find.
pub async fn revoke_signatures(
    wallet: &mut Wallet,
    store: &Store,
    payroll: &Payroll,
    reference: String,
) -> anyhow::Result<()> {
    let label = PaymentLabel { reference, key: None };
    let signed_nonces = payroll.list_unpaid().filter_map(|entry| entry.nonce);
    let last_nonce = signed_nonces.fold(wallet.refresh_account().await?.nonce, u64::max);
    while wallet.get_next_nonce().await? <= last_nonce {
        wallet.pay(wallet.get_address(), Amount(1), label.clone()).await.context(
            "cannot revoke the signatures of unpaid rows, which takes a transfer of 1 to this \
             wallet, and its fee",
        )?;
        let mut revocations = load_revocations(store)?;
        let nonces = revocations.entry(payroll.get_file_name()).or_default();
        nonces.insert_all(std::iter::once(wallet.get_next_nonce().await? - 1));
        store.save(ACCOUNT, REVOCATIONS_FILE_NAME, &revocations)?;
    }
    Ok(())
}

/// Keeps other devices from paying the adopted rows under the payroll's key.
async fn append_marker(wallet: &mut Wallet, payroll: &mut Payroll) -> Result<(), ClientError> {
    let mut payer = KeyedPayer::new(payroll.get_key()?);
    loop {
        payer.read_progress(wallet, &mut payroll.entries).await?;
        if payer.has_marker(&payroll.entries) {
            return Ok(());
        }
        payer.append_marker(wallet).await?;
    }
}

/// Returns the nonces of this directory's revocations, by [`Payroll::get_file_name`].
pub fn load_revocations(store: &Store) -> anyhow::Result<BTreeMap<String, NonceSet>> {
    Ok(store.load(ACCOUNT, REVOCATIONS_FILE_NAME)?.unwrap_or_default())
}

async fn read_paid_rows(wallet: &Wallet, payroll: &mut Payroll) -> Result<(), ClientError> {
    let (client, sender) = (wallet.get_client(), wallet.get_address());
    if payroll.is_keyed {
        return client
            .read_paid_entries(sender, payroll.get_key()?, &mut payroll.entries)
            .await
            .map(drop);
    }
    for entry in payroll.entries.iter_mut().filter(|entry| entry.id.is_none()) {
        if let Some(nonce) = entry.nonce
            && let Some(receipt) = client.get_receipt_by_nonce(sender, nonce).await?
            && matches!(&receipt.operation, Operation::Signed(it) if it.action == entry.build_action())
        {
            entry.id = Some(receipt.operation.compute_id());
        }
    }
    Ok(())
}
