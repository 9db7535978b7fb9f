//! Decides which rows of a `send` were signed or paid earlier. A file's path plays no part.
//!
//! Three records are compared with the rows: the stored payrolls, the payments under the payroll's
//! key, and the account's other payments. The last two are read again before each signature.

use std::collections::{HashMap, HashSet};

use anyhow::{Context as _, bail, ensure};
use tovana_client::api::{Account, ApiError, ErrorCode};
use tovana_client::{Client, ClientError, PayrollEntry, SentAction};
use tovana_protocol::Digest;

use super::cancel::load_revocations;
use super::history::describe_action;
use super::nonces::{NonceSet, read_own_account};
use super::payroll::Payroll;
use super::payroll_store::{list_copies, list_unfinished_payrolls};
use super::repeats::{Cancellation, Row, RowKind, Search};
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
    payroll.superseded_nonce = earlier.superseded_nonce.filter(|_| earlier.is_unfinished());
    if earlier.is_keyed && earlier.is_unfinished() {
        payroll.has_removed_rows = earlier.has_removed_rows || !earlier.is_subset(payroll);
        payroll.is_divergent = !earlier.has_removed_rows && !payroll.is_subset(earlier);
    }
    if has_same_terms && earlier.is_unfinished() {
        payroll.from_nonce = payroll.from_nonce.or(earlier.from_nonce);
        payroll.version_nonce = earlier.version_nonce;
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
    if payroll.version_nonce.is_none() {
        let stored = store.load::<Payroll>(PAYROLLS, &payroll.get_file_name())?;
        // An older wallet stored no `version_nonce`.
        let stored = stored.filter(|it| it.is_unfinished() && it.has_same_terms(payroll));
        payroll.version_nonce =
            Some(stored.map_or(account.nonce, |it| it.start_nonce.unwrap_or(0)));
    }
    if let Some(search) = build_search(client, store, account, payroll, searched_nonce)? {
        let matches = search.match_rows(&list_unsigned_rows(payroll)).await?;
        let mut unassigned = match payroll.list_unpaid().all(|entry| entry.reference.is_empty()) {
            false if matches.iter().any(Option::is_some) => {
                // The payment with a row's reference need not be the newest equal one.
                search.list_equal_payments(&list_unsigned_rows(payroll)).await?
            }
            _ => matches.into_iter().flatten().collect(),
        };
        unassigned = adopt_payments(payroll, unassigned);
        let unsigned = payroll.entries.iter().filter(|entry| entry.nonce.is_none());
        let rows: HashSet<_> = unsigned.map(|it| Some((it.recipient, it.amount))).collect();
        unassigned.retain(|sent| rows.contains(&sent.action.action.get_transfer()));
        if let Some(SentAction { action, .. }) = unassigned.first() {
            bail!(
                "nothing was sent: nonce {} is the {}, but the file's equal row has another \
                 reference; remove the row, and if it is a further payment, send it by itself",
                action.nonce,
                describe_action(action, None)
            );
        }
    }
    payroll.start_nonce = payroll.from_nonce.or(payroll.start_nonce).or(Some(account.nonce));
    Ok(())
}

/// Fails if another directory may have ended a row of `payroll` since it was signed without a key.
/// A row whose nonce is still free counts too, because that directory may have used an earlier one.
pub async fn check_signed_rows(
    client: &Client,
    store: &Store,
    account: &Account,
    payroll: &Payroll,
) -> anyhow::Result<()> {
    let signed_nonces = payroll.list_unpaid().filter_map(|entry| entry.nonce);
    let first_nonce = signed_nonces.chain(payroll.superseded_nonce).min();
    let is_due = |entry: &&PayrollEntry| entry.nonce.is_none_or(|nonce| nonce >= account.nonce);
    let payees: HashSet<_> =
        payroll.list_unpaid().filter(is_due).map(|it| it.recipient.0).collect();
    if payroll.name.is_none() || payees.is_empty() || first_nonce.is_none() {
        return Ok(());
    }
    let (mut excluded, mut revocations) = (NonceSet::load(store)?, load_revocations(store)?);
    revocations.remove(&payroll.get_file_name());
    excluded.insert_all(revocations.into_values().flat_map(NonceSet::into_nonces));
    let get_payment = |it: &PayrollEntry| Some((it.nonce?, (it.recipient.0, it.amount)));
    let search = Search {
        client,
        account,
        from_nonce: payroll.from_nonce,
        first_nonce: first_nonce.max(payroll.from_nonce),
        excluded,
        kind: RowKind::Transfer,
        key: None,
        name: payroll.name.clone(),
        cancellation: None,
    };
    let own_payments = payroll.entries.iter().filter_map(get_payment).collect();
    search.refuse_foreign_transfers(&payees, &own_payments).await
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
        let mut search = Search { kind, cancellation: None, ..search };
        // Keys tell this directory's other payrolls from its payments without a name.
        if payroll.is_keyed {
            search.excluded = NonceSet::default();
            search.excluded.insert_all(payroll.list_paid_nonces());
        }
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
    // An older wallet did not store where it began.
    if unfinished.is_some_and(|stored| stored.is_keyed && stored.start_nonce.is_none()) {
        payroll.start_nonce.get_or_insert(0);
    }
    let mut first_nonce = searched_nonce.or(payroll.from_nonce).or(payroll.start_nonce);
    let Some(kind) = select_row_kind(client, payroll, searched_nonce.is_some()) else {
        return Ok(None);
    };
    // The read of the key's record is stale if it shows fewer paid rows than the stored payroll.
    let count_paid = |payroll: &Payroll| payroll.list_paid_nonces().count();
    let is_stale = stored.as_ref().is_some_and(|stored| count_paid(stored) > count_paid(payroll));
    if is_stale && searched_nonce.is_none() {
        // Another device may have paid rows before this directory began.
        first_nonce = stored.iter().flat_map(Payroll::list_paid_nonces).chain(first_nonce).min();
    }
    // A name tells this payroll from the directory's other payments, but not from unknown ones.
    // `from_nonce` counts every payment, as it does on another device.
    let mut excluded =
        match payroll.has_generated_name() || is_stale || payroll.from_nonce.is_some() {
            true => NonceSet::default(),
            false => NonceSet::load(store)?,
        };
    excluded.insert_all(payroll.entries.iter().filter_map(|entry| entry.nonce));
    let key = payroll.is_keyed.then(|| payroll.get_key()).transpose()?;
    let (from_nonce, name) = (payroll.from_nonce, stored.and_then(|stored| stored.name));
    let build_cancellation = || {
        let first_nonce = payroll.version_nonce.filter(|nonce| *nonce < account.nonce)?;
        let (prefix, own_reference) =
            (payroll.format_cancellation()?, payroll.format_replacement()?);
        Some(Cancellation { first_nonce, prefix, own_reference })
    };
    let cancellation = build_cancellation();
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
/// Returns the others.
fn adopt_payments(payroll: &mut Payroll, mut payments: Vec<SentAction>) -> Vec<SentAction> {
    let unsigned: Vec<_> = payroll.entries.iter_mut().filter(|it| it.nonce.is_none()).collect();
    let matches = match_references(&unsigned, &mut payments);
    for (entry, sent) in unsigned.into_iter().zip(matches) {
        entry.is_outside_key = payroll.is_keyed && sent.is_some();
        (entry.nonce, entry.id) = sent.map(|sent| (sent.action.nonce, sent.id)).unzip();
    }
    payments
}

/// Among rows with one recipient and amount, moves each payment to a row with its reference. A payment
/// and a row whose references differ match only if one of them has none.
fn match_references(
    entries: &[&mut PayrollEntry],
    remaining: &mut Vec<SentAction>,
) -> Vec<Option<SentAction>> {
    let mut assigned = vec![None; entries.len()];
    // Whether each pass ignores the reference of the row, and that of the payment.
    for (ignores_row, ignores_payment) in [(false, false), (false, true), (true, false)] {
        let mut indexes = HashMap::<_, Vec<_>>::new();
        for (index, entry) in entries.iter().enumerate().rev().filter(|it| assigned[it.0].is_none())
        {
            let reference = if ignores_row { "" } else { &entry.reference };
            let terms = (Some((entry.recipient, entry.amount)), reference.to_owned());
            indexes.entry(terms).or_default().push(index);
        }
        for sent in std::mem::take(remaining) {
            let action = &sent.action.action;
            let reference = if ignores_payment { "" } else { action.get_reference() };
            match indexes.get_mut(&(action.get_transfer(), reference.to_owned())).and_then(Vec::pop)
            {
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
