//! `send` under era 2 with a name, which is the idempotency key. A stored payroll only saves reading
//! the network's record again, and tells `resume` what to finish.

use anyhow::{Context as _, ensure};
use tovana_client::{ClientError, IdempotencyKey, Wallet};
use tovana_protocol::Amount;

use super::payroll::Payroll;
use super::payroll_identity::match_network_record;
use super::payroll_store::{find_copy, save_payroll};
use super::send::{print_payroll_progress, record_nonces, report_payroll, report_transfer};
use super::session::Session;
use super::store::{PAYROLLS, Store};

/// Marks the paid rows of `payroll`, or fails if that would take a guess. Returns `false` for a
/// payroll that nonces identify: under era 1, begun under era 1, or with `--from-nonce`.
pub async fn identify_keyed_payroll(
    session: &Session,
    store: &Store,
    payroll: &mut Payroll,
    is_file: bool,
    is_named: bool,
    from_nonce: Option<u64>,
) -> anyhow::Result<bool> {
    if payroll.name.is_none() || !session.get_client()?.has_payment_identities() {
        return Ok(false);
    }
    let earlier = match is_named {
        true => store.load::<Payroll>(PAYROLLS, &payroll.get_file_name())?,
        false => find_copy(store, payroll)?.filter(Payroll::is_unfinished),
    };
    payroll.is_keyed = earlier.as_ref().map_or(from_nonce.is_none(), |earlier| earlier.is_keyed);
    if !payroll.is_keyed {
        return Ok(false);
    }
    if let Some(earlier) = &earlier {
        ensure!(
            from_nonce.is_none(),
            "nothing was sent: the network records which rows of {earlier} are paid; omit --from-nonce"
        );
        payroll.name.clone_from(&earlier.name);
        payroll.merge_progress(earlier)?;
    }
    let (key, sender) = (get_key(payroll)?, session.load_key_file()?.address);
    let client = session.connect().await?;
    client
        .read_paid_entries(sender, key, &mut payroll.entries)
        .await
        .context("nothing was sent")?;
    let paid_count = payroll.list_paid_nonces().count();
    if !is_named && earlier.is_none() {
        ensure!(
            paid_count == 0,
            "nothing was sent: this account has paid {paid_count} rows of a file with the same rows, \
             and the wallet cannot tell a repeat from new payments. To finish that run, pass --name \
             {}. To pay every row again, pass a new --name",
            payroll.name.as_deref().unwrap_or_default()
        );
        // One corrected cell changes the name that the rows have.
        match_network_record(session, store, payroll, false, None).await?;
    } else if is_file && client.get_network().genesis.upgrade.is_some() && paid_count == 0 {
        // Another device may have paid it before the upgrade, when a name was not a key.
        match_network_record(session, store, payroll, true, None).await?;
    }
    Ok(true)
}

/// `first_nonce` is the account's next. The caller holds the store's lock.
pub async fn pay_keyed_payroll(
    session: &Session,
    mut wallet: Wallet,
    store: &Store,
    first_nonce: u64,
    mut payroll: Payroll,
    is_file: bool,
    fee: Option<Amount>,
) -> anyhow::Result<()> {
    let (key, row_count, unpaid_count) =
        (get_key(&payroll)?, payroll.entries.len(), payroll.count_unpaid());
    if is_file {
        save_payroll(store, &payroll)?;
    }
    let print_progress = |paid_count| print_payroll_progress(session, paid_count, row_count);
    let receipt = match wallet.pay_keyed_payroll(key, &mut payroll.entries, print_progress).await {
        Err(error @ ClientError::InsufficientBalance { .. })
            if payroll.count_unpaid() == row_count =>
        {
            return store.remove(PAYROLLS, &payroll.get_file_name()).and(Err(error.into()));
        }
        result => {
            result.context("the payment is unfinished, and the same command is safe to repeat")?
        }
    };
    record_nonces(session, store, &payroll, first_nonce);
    if !is_file {
        let is_repeat = receipt.is_none();
        return report_transfer(session, store, &payroll, receipt, is_repeat, fee).await;
    }
    session.console.warn_on_error(save_payroll(store, &payroll));
    report_payroll(session, &payroll, unpaid_count)
}

fn get_key(payroll: &Payroll) -> Result<IdempotencyKey, ClientError> {
    IdempotencyKey::from_text(payroll.name.as_deref().unwrap_or_default())
}
