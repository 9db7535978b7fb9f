//! Refuses a new file that an earlier release may have paid without a name on the ledger.
//!
//! The ledger cannot show whether a new name means that file or the next one with equal rows, so the
//! user decides with [`Request::allows_equal`](crate::Request::allows_equal). The search ends at the
//! account's newest named file, so each account is asked at most until it has paid one.

use std::collections::{HashMap, HashSet};

use tovana_client::{ClientError, IdempotencyKey};
use tovana_protocol::{Action, Digest, PaymentIdentity, Salt, SignedAction};

use super::is_unnamed_id;
use crate::call::Call;
use crate::chain::read_terms;
use crate::{Error, Payee, Record, Signer, Store, Terms, Transport};

/// Bounds the search of an account that has never paid a named file. A page has up to 500 of the
/// account's sent and received operations. A file that is older than these pages is not detected.
const MAX_PAGE_COUNT: usize = 8;

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// `record` has no executed row. `next_nonce` is the account's.
    pub(crate) async fn check_unnamed_files(
        &self,
        record: &Record,
        rows: &[Terms],
        next_nonce: u64,
    ) -> Result<(), Error> {
        let actions = self.list_recent_actions(rows, next_nonce).await?;
        let equal_payments = list_unnamed_payments(&actions, rows, record);
        if equal_payments.is_empty() {
            return Ok(());
        }
        // In era 1, only the store has the name of a payroll.
        let named_nonces = self.list_paid_nonces(|other| !is_unnamed_id(&other.id)).await?;
        match equal_payments.into_iter().find(|(nonce, _)| !named_nonces.contains(nonce)) {
            Some((nonce, terms)) => Err(Error::UnnamedRepeat { nonce, terms }),
            None => Ok(()),
        }
    }

    /// Lists the actions below `end`, newest first, up to a named payroll or a named payment to a
    /// payee of `rows`.
    async fn list_recent_actions(
        &self,
        rows: &[Terms],
        mut end: u64,
    ) -> Result<Vec<SignedAction>, Error> {
        let payees: HashSet<_> = rows.iter().map(|terms| terms.payee).collect();
        let is_named_file = |action: &Action| {
            get_named_link(action).is_some_and(|previous| {
                previous != Digest::ZERO
                    || read_payment(action).is_some_and(|terms| payees.contains(&terms.payee))
            })
        };
        let mut actions = Vec::new();
        for page_index in 0..=MAX_PAGE_COUNT {
            let Some(nonce) = end.checked_sub(1) else { break };
            // The newest action often ends the search, and one node proves it.
            let page = match page_index {
                0 => self.transport.read_nonce(nonce).await.map(|executed| vec![executed]),
                _ => self.transport.list_actions(nonce).await,
            };
            let page = match page {
                // Forced progress has used the nonce, which must not stop every later file.
                Err(ClientError::UnknownAction { .. }) => vec![None],
                result => result?,
            };
            end = end.saturating_sub(page.len() as u64);
            for executed in page.into_iter().flatten() {
                if is_named_file(&executed.signed.action) {
                    return Ok(actions);
                }
                actions.push(executed.signed);
            }
        }
        Ok(actions)
    }
}

/// Lists the nonce and the terms of each of `actions` that has no name, and equals one of `rows`.
fn list_unnamed_payments(
    actions: &[SignedAction],
    rows: &[Terms],
    record: &Record,
) -> Vec<(u64, Terms)> {
    let mut salt_counts = HashMap::<_, usize>::new();
    for salt in actions.iter().filter_map(|signed| get_salt(&signed.action)) {
        *salt_counts.entry(salt).or_default() += 1;
    }
    // The rows of an unnamed payroll share their salt, and each single transfer has its own.
    let is_single_transfer = |action: &Action| {
        action.get_transfer().is_some() && get_salt(action).is_some_and(|it| salt_counts[&it] == 1)
    };
    // A withdrawal above the ledger's limit has executed as the parts in `record`.
    let all_rows = rows.iter().chain(record.rows.iter().map(|row| &row.terms));
    let amounts: HashSet<_> = all_rows.map(|terms| (terms.payee, terms.amount)).collect();
    (actions.iter())
        .filter(|it| get_named_link(&it.action).is_none() && !is_single_transfer(&it.action))
        .filter_map(|signed| Some((signed.nonce, read_payment(&signed.action)?)))
        .filter(|(_, terms)| amounts.contains(&(terms.payee, terms.amount)))
        .collect()
}

/// Returns the digest that `action` continues, unless it has no key or one that a released wallet
/// generated.
fn get_named_link(action: &Action) -> Option<Digest> {
    let Action::Pay(payment) = action else { return None };
    let (key, previous) = payment.identity.get_chain_link()?;
    (!IdempotencyKey(key).is_generated()).then_some(previous)
}

fn get_salt(action: &Action) -> Option<Salt> {
    match action {
        Action::Pay(payment) if let PaymentIdentity::Salt(salt) = payment.identity => Some(salt),
        _ => None,
    }
}

/// Returns the payee and the amount of a transfer or a withdrawal.
fn read_payment(action: &Action) -> Option<Terms> {
    let withdrawal = action.get_withdrawal();
    read_terms(action).or(withdrawal.map(|it| Terms::new(Payee::Base(it.destination), it.amount)))
}
