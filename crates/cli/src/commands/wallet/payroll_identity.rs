//! Decides which rows of a `send` were signed or paid earlier. A file's name plays no part.

use anyhow::{bail, ensure};

use super::nonces::{NonceSet, read_own_account};
use super::payroll::Payroll;
use super::payroll_store::{find_copy, list_unfinished_payrolls};
use super::repeats::{RowKind, Search};
use super::session::Session;
use super::store::{PAYROLLS, Store};

/// Fills in the earlier rows of `payroll`, or fails if that would take a guess. `is_named` says
/// whether the user chose its name. Returns the account's nonce, if the network's record was read.
pub async fn identify_payroll(
    session: &Session,
    store: &Store,
    payroll: &mut Payroll,
    is_named: bool,
    from_nonce: Option<u64>,
) -> anyhow::Result<Option<u64>> {
    let is_file = payroll.name.is_some();
    let (mut earlier, mut paid_copy) = (None, None);
    if is_named || !is_file {
        earlier = store.load::<Payroll>(PAYROLLS, &payroll.get_file_name())?;
    } else if let Some(copy) = find_copy(store, payroll)? {
        let first_nonce = copy.entries.iter().filter_map(|entry| entry.nonce).min();
        match copy.is_unfinished() {
            true => earlier = (from_nonce <= first_nonce).then_some(copy),
            false => paid_copy = first_nonce.filter(|_| from_nonce.is_none()),
        }
    }
    if let Some(earlier) = &earlier {
        ensure!(
            is_file || earlier.count_unpaid() > 0,
            "nothing was sent: an interrupted command paid a {earlier}, and may have reported it; \
             run `tovana wallet resume` first"
        );
        payroll.name.clone_from(&earlier.name);
        payroll.merge_progress(earlier)?;
    }
    if !payroll.has_unsigned_rows() {
        return Ok(None);
    }
    for other in list_unfinished_payrolls(store)? {
        ensure!(
            (earlier.is_some() && other.name == payroll.name) || !payroll.overlaps(&other),
            "nothing was sent: the {other} is unfinished, and has signed an equal transfer; run \
             `tovana wallet resume` first"
        );
    }
    if !is_file {
        return Ok(None);
    }
    let next_nonce = match_network_record(session, store, payroll, is_named, from_nonce).await?;
    if let Some(first_nonce) = paid_copy {
        bail!(
            "nothing was sent: this wallet has paid the same rows, from nonce {first_nonce} on. To \
             pay every row again, pass --from-nonce {next_nonce}"
        );
    }
    Ok(Some(next_nonce))
}

/// Rows lose their nonces to another device's operations. Fails if that device may have paid them.
pub async fn check_superseded_rows(
    session: &Session,
    store: &Store,
    payroll: &mut Payroll,
) -> anyhow::Result<()> {
    if payroll.name.is_some() && payroll.has_unsigned_rows() {
        match_network_record(session, store, payroll, true, None).await?;
    }
    Ok(())
}

pub async fn match_network_record(
    session: &Session,
    store: &Store,
    payroll: &mut Payroll,
    is_named: bool,
    from_nonce: Option<u64>,
) -> anyhow::Result<u64> {
    let client = &session.connect().await?;
    let account = &read_own_account(session, client, store).await?;
    // A name tells this payroll from the directory's other payments, but not from unknown ones.
    let mut excluded = if is_named { NonceSet::load(store)? } else { NonceSet::default() };
    excluded.insert_all(payroll.entries.iter().filter_map(|entry| entry.nonce));
    let kind = if is_named && payroll.is_keyed {
        RowKind::UnidentifiedTransfer
    } else {
        RowKind::Transfer
    };
    let unsigned: Vec<_> = payroll.entries.iter_mut().filter(|it| it.nonce.is_none()).collect();
    let rows: Vec<_> = unsigned.iter().map(|entry| (entry.recipient.0, entry.amount)).collect();
    let search = Search { client, account, from_nonce, excluded, kind };
    for (entry, sent) in unsigned.into_iter().zip(search.match_rows(&rows).await?) {
        (entry.nonce, entry.id) = sent.map(|sent| (sent.action.nonce, sent.id)).unzip();
    }
    Ok(account.nonce)
}
