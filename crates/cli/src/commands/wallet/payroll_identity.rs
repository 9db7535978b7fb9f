//! Decides which rows of a `send` were signed or paid earlier. A file's path plays no part.
//!
//! Three records are compared with the rows: the stored payrolls, the payments under the payroll's
//! key, and the account's other payments. The last two are read again before each signature.

use std::collections::HashMap;

use anyhow::{Context as _, bail, ensure};
use tovana_client::api::{Account, ApiError, ErrorCode};
use tovana_client::{Client, ClientError, PayrollEntry, SentAction};
use tovana_protocol::Digest;

use super::nonces::{NonceSet, read_own_account};
use super::payroll::Payroll;
use super::payroll_store::{list_copies, list_unfinished_payrolls};
use super::repeats::{Row, RowKind, Search};
use super::session::Session;
use super::store::{PAYROLLS, Store};

/// Names an unnamed file and fills in the earlier rows of `payroll`, or fails if that would take a
/// guess. Returns the account's nonce, if the history was searched.
pub async fn identify_payroll(
    session: &Session,
    store: &Store,
    payroll: &mut Payroll,
    is_unnamed_file: bool,
) -> anyhow::Result<Option<u64>> {
    let (mut earlier, mut paid_copy_nonce) = (None, None);
    if is_unnamed_file {
        (earlier, paid_copy_nonce) = name_file(session, store, payroll).await?;
    }
    if earlier.is_none() {
        earlier = store.load::<Payroll>(PAYROLLS, &payroll.get_file_name())?;
    }
    if let Some(earlier) = &earlier {
        continue_payroll(payroll, earlier)?;
    }
    payroll.apply_key(&session.get_client()?);
    if payroll.is_keyed {
        let (client, sender) = (session.connect().await?, session.load_key_file()?.address);
        let read = client.read_paid_entries(sender, payroll.get_key()?, &mut payroll.entries);
        payroll.has_key_record = read.await.context("nothing was sent")? != Digest::ZERO;
    }
    if !payroll.has_unsigned_rows() {
        return Ok(None);
    }
    check_other_payrolls(store, payroll)?;
    if !payroll.is_file() {
        return Ok(None);
    }
    let client = session.connect().await?;
    let account = read_own_account(session, &client, store).await?;
    match_network_record(&client, store, &account, payroll, None).await?;
    if let Some(first_nonce) = paid_copy_nonce {
        bail!(
            "nothing was sent: this wallet has paid the same rows, from nonce {first_nonce} on. To \
             pay every row again, pass --from-nonce {}",
            account.nonce
        );
    }
    Ok(Some(account.nonce))
}

/// Returns the unfinished payroll that the file repeats, and the first nonce of a paid one that it
/// may repeat.
async fn name_file(
    session: &Session,
    store: &Store,
    payroll: &mut Payroll,
) -> anyhow::Result<(Option<Payroll>, Option<u64>)> {
    let (from_nonce, mut paid_nonce) = (payroll.from_nonce, None);
    for copy in list_copies(store, payroll)? {
        let first_nonce = copy.entries.iter().filter_map(|entry| entry.nonce).min();
        // A later `--from-nonce` means that the rows are to be paid again.
        let is_later = |nonce| from_nonce > Some(nonce);
        if !copy.is_unfinished() {
            paid_nonce = paid_nonce.max(first_nonce.filter(|_| from_nonce.is_none()));
        } else if copy.has_same_terms(payroll)
            && !first_nonce.or(copy.start_nonce).is_some_and(is_later)
        {
            payroll.name.clone_from(&copy.name);
            return Ok((Some(copy), None));
        }
    }
    payroll.generate_name(match from_nonce {
        Some(nonce) => nonce,
        None => read_own_account(session, &session.connect().await?, store).await?.nonce,
    });
    Ok((None, paid_nonce))
}

/// `earlier` is the stored payroll with the same name, which `payroll` will replace.
fn continue_payroll(payroll: &mut Payroll, earlier: &Payroll) -> anyhow::Result<()> {
    let has_same_terms = payroll.has_same_terms(earlier);
    ensure!(
        payroll.name.is_some() || earlier.count_unpaid() > 0,
        "nothing was sent: an interrupted command paid a {earlier}, and may have reported it; run \
         `tovana wallet resume` first"
    );
    if !has_same_terms && (payroll.is_keyed_transfer || earlier.is_keyed_transfer) {
        let message = format_args!("nothing was sent: the {earlier} has the same idempotency key");
        bail!(ClientError::Refused(ApiError::new(ErrorCode::IdempotencyKeyReused, message)));
    }
    payroll.merge_progress(earlier)?;
    payroll.is_keyed = earlier.is_keyed;
    if earlier.is_keyed && earlier.is_unfinished() {
        payroll.instance_id = earlier.instance_id;
        payroll.has_removed_rows = earlier.has_removed_rows || !earlier.is_subset(payroll);
        payroll.is_divergent = !earlier.has_removed_rows && !payroll.is_subset(earlier);
    }
    if has_same_terms && earlier.is_unfinished() {
        payroll.from_nonce = payroll.from_nonce.or(earlier.from_nonce);
    }
    // Only the user's key makes a search for the new rows unnecessary.
    if has_same_terms || (earlier.is_keyed && earlier.has_user_name()) {
        payroll.start_nonce = earlier.start_nonce;
    }
    Ok(())
}

/// Fails if finishing both `payroll` and another stored one could pay a row twice.
fn check_other_payrolls(store: &Store, payroll: &Payroll) -> anyhow::Result<()> {
    for other in list_other_payrolls(store, payroll)? {
        ensure!(
            !payroll.overlaps(&other, 0),
            "nothing was sent: the {other} is unfinished, and has signed an equal transfer; run \
             `tovana wallet resume` first"
        );
        ensure!(
            !payroll.may_replace(&other),
            "nothing was sent: the {other} is unfinished, and pays a recipient of this file. If this \
             file is its corrected version, pass --name {:?}. Otherwise, run `tovana wallet resume` \
             first",
            other.name.as_deref().unwrap_or_default()
        );
    }
    Ok(())
}

fn list_other_payrolls(store: &Store, payroll: &Payroll) -> anyhow::Result<Vec<Payroll>> {
    let mut payrolls = list_unfinished_payrolls(store)?;
    payrolls.retain(|other| other.name != payroll.name);
    Ok(payrolls)
}

/// Rows lose their nonces to other operations. Fails if one of those may have paid them, or if they
/// could get the nonce of another payroll's equal row.
pub async fn check_superseded_rows(
    client: &Client,
    store: &Store,
    account: &Account,
    payroll: &mut Payroll,
) -> anyhow::Result<()> {
    if !payroll.has_unsigned_rows() {
        return Ok(());
    }
    for other in list_other_payrolls(store, payroll)? {
        ensure!(
            !payroll.overlaps(&other, account.nonce),
            "the {payroll} waits for the {other}, which has signed an equal transfer; run `tovana \
             wallet resume`"
        );
    }
    match_network_record(client, store, account, payroll, None).await
}

/// Compares a named payroll's unsigned rows with the payments below the nonce of `account`. The caller has
/// read the payments under the key, and has compared the rows with those below `searched_nonce`.
pub async fn match_network_record(
    client: &Client,
    store: &Store,
    account: &Account,
    payroll: &mut Payroll,
    searched_nonce: Option<u64>,
) -> anyhow::Result<()> {
    if payroll.name.is_none() || !payroll.has_unsigned_rows() {
        return Ok(());
    }
    if let Some(search) = build_search(client, store, account, payroll, searched_nonce)? {
        let matches = search.match_rows(&list_unsigned_rows(payroll)).await?;
        adopt_payments(payroll, matches.into_iter().flatten().collect());
    }
    payroll.start_nonce = payroll.from_nonce.or(payroll.start_nonce).or(Some(account.nonce));
    Ok(())
}

/// Like [`match_network_record`], for a payroll that pays no further row. Each equal payment since
/// its start counts as a row.
pub async fn adopt_equal_payments(
    client: &Client,
    store: &Store,
    account: &Account,
    payroll: &mut Payroll,
) -> anyhow::Result<()> {
    if payroll.has_unsigned_rows()
        && let Some(search) = build_search(client, store, account, payroll, None)?
    {
        let kind = match search.kind {
            RowKind::Transfer if payroll.from_nonce.is_none() => RowKind::UnnamedTransfer,
            kind => kind,
        };
        let search = Search { kind, cancellation: None, ..search };
        let payments = search.list_equal_payments(&list_unsigned_rows(payroll)).await?;
        adopt_payments(payroll, payments);
    }
    Ok(())
}

fn build_search<'a>(
    client: &'a Client,
    store: &Store,
    account: &'a Account,
    payroll: &mut Payroll,
    searched_nonce: Option<u64>,
) -> anyhow::Result<Option<Search<'a>>> {
    let stored = store.load::<Payroll>(PAYROLLS, &payroll.get_file_name())?;
    let unfinished = stored.as_ref().filter(|stored| stored.is_unfinished());
    // An older wallet did not store where it began, and its key may have expired since.
    if unfinished.is_some_and(|stored| stored.is_keyed && stored.start_nonce.is_none()) {
        payroll.start_nonce.get_or_insert(0);
    }
    let mut first_nonce = searched_nonce.or(payroll.from_nonce).or(payroll.start_nonce);
    let Some(kind) = select_row_kind(client, payroll, searched_nonce.is_some()) else {
        return Ok(None);
    };
    // The ledger has forgotten the key if it shows fewer paid rows than the stored payroll.
    let count_paid = |payroll: &Payroll| payroll.list_paid_nonces().count();
    let has_expired =
        stored.as_ref().is_some_and(|stored| count_paid(stored) > count_paid(payroll));
    if has_expired && searched_nonce.is_none() {
        // Another device may have paid rows before this directory began.
        first_nonce = stored.iter().flat_map(Payroll::list_paid_nonces).chain(first_nonce).min();
    }
    // A name tells this payroll from the directory's other payments, but not from unknown ones.
    // `from_nonce` counts every payment, as it does on another device.
    let mut excluded =
        match payroll.has_generated_name() || has_expired || payroll.from_nonce.is_some() {
            true => NonceSet::default(),
            false => NonceSet::load(store)?,
        };
    excluded.insert_all(payroll.entries.iter().filter_map(|entry| entry.nonce));
    let key = payroll.is_keyed.then(|| payroll.get_key()).transpose()?;
    let (from_nonce, name) = (payroll.from_nonce, stored.and_then(|stored| stored.name));
    let cancellation = payroll.format_cancellation();
    Ok(Some(Search {
        client,
        account,
        from_nonce,
        first_nonce,
        excluded,
        kind,
        key,
        name,
        cancellation,
    }))
}

fn list_unsigned_rows(payroll: &Payroll) -> Vec<Row> {
    let unsigned = payroll.entries.iter().filter(|entry| entry.nonce.is_none());
    unsigned.map(|entry| (entry.recipient.0, entry.amount)).collect()
}

/// Gives each of `payments` to an unsigned row with its recipient and amount, if one is left.
fn adopt_payments(payroll: &mut Payroll, payments: Vec<SentAction>) {
    let unsigned: Vec<_> = payroll.entries.iter_mut().filter(|it| it.nonce.is_none()).collect();
    let matches = match_references(&unsigned, payments);
    for (entry, sent) in unsigned.into_iter().zip(matches) {
        entry.is_outside_key = payroll.is_keyed && sent.is_some();
        (entry.nonce, entry.id) = sent.map(|sent| (sent.action.nonce, sent.id)).unzip();
    }
}

/// Among rows with one recipient and amount, moves each payment to a row with its reference.
fn match_references(
    entries: &[&mut PayrollEntry],
    mut remaining: Vec<SentAction>,
) -> Vec<Option<SentAction>> {
    let mut assigned = vec![None; entries.len()];
    for compares_references in [true, false] {
        let mut indexes = HashMap::<_, Vec<_>>::new();
        for (index, entry) in entries.iter().enumerate().rev().filter(|it| assigned[it.0].is_none())
        {
            let reference = compares_references.then(|| entry.reference.clone());
            indexes
                .entry((Some((entry.recipient, entry.amount)), reference))
                .or_default()
                .push(index);
        }
        for sent in std::mem::take(&mut remaining) {
            let action = &sent.action.action;
            let reference = compares_references.then(|| action.get_reference().to_owned());
            match indexes.get_mut(&(action.get_transfer(), reference)).and_then(Vec::pop) {
                Some(index) => assigned[index] = Some(sent),
                None => remaining.push(sent),
            }
        }
    }
    assigned
}

/// Returns which payments may be rows of `payroll`, besides those in the record of its key.
fn select_row_kind(client: &Client, payroll: &Payroll, has_searched: bool) -> Option<RowKind> {
    let has_begun = payroll.has_key_record
        || payroll.start_nonce.is_some()
        || payroll.list_paid_nonces().next().is_some();
    if payroll.is_keyed_transfer {
        (has_begun && !has_searched).then_some(RowKind::OwnTransfer)
    } else if !payroll.is_keyed || !payroll.has_user_name() || payroll.from_nonce.is_some() {
        Some(RowKind::Transfer)
    } else if has_begun {
        // Another device may have finished it without the name.
        Some(RowKind::UnnamedTransfer)
    } else {
        // Another device may have paid it before the upgrade, when a name was not a key.
        client.get_network().genesis.upgrade.is_some().then_some(RowKind::UnidentifiedTransfer)
    }
}
