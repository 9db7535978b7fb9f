//! Transfers under a key. The ledger stores the end of a hash chain over their terms, and executes
//! only a transfer that continues it. A *marker* in the chain cancels all that has not executed.

use std::collections::HashMap;

use tovana_client::api::PaymentRecord;
use tovana_client::api::batch::MAX_BATCH_OPERATIONS;
use tovana_client::{ClientError, IdempotencyKey};
use tovana_protocol::{Action, Address, Amount, Digest, Payment, PaymentIdentity, PaymentKind};

use crate::call::Call;
use crate::pipeline::BatchEnd;
use crate::{
    Error, Event, ExecutedAction, Failure, Method, Payee, Record, Row, Signer, State, Store, Terms,
    Transport,
};

const MARKER_REFERENCE: &str = "marks an idempotency key as used";
/// A row that loses its nonce to another device fails the rest of its submission. So submissions
/// then start again from one row, and grow by this factor.
const GROWTH_FACTOR: usize = 4;

/// The part of a key's hash chain that the states of a record's rows reflect.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Chain {
    pub(crate) end: Option<Digest>,
    /// The nonce of a payment under the key that is no row of the record.
    pub(crate) foreign_nonce: Option<u64>,
    pub(crate) has_marker: bool,
    /// Whether the chain starts with the first row of a payroll, and whether it ends with its last.
    pub(crate) has_first_row: bool,
    pub(crate) has_last_row: bool,
    /// Whether the device does not hold the payment, so that each payment under the key is a row.
    pub(crate) lists_rows: bool,
}

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Pays the open rows of a refreshed `record`.
    pub(crate) async fn pay_chain(&self, record: &mut Record, mut nonce: u64) -> Result<(), Error> {
        let (mut batch_length, mut progress_time) =
            (MAX_BATCH_OPERATIONS, self.transport.get_time());
        while !record.is_finished() {
            let Method::Chained { key, chain, .. } = &mut record.method else { break };
            if chain.foreign_nonce.is_some() {
                return Err(Error::KeyReused { id: record.id.clone() });
            }
            if record.is_cancelling {
                return Box::pin(self.cancel_chain(record)).await;
            }
            let (is_payroll, open_count) = (
                record.rows.len() > 1,
                record.rows.iter().filter(|row| row.state.is_open()).count(),
            );
            let rows = record.rows.iter_mut().filter(|row| row.state.is_open());
            let mut rows: Vec<_> = rows.take(batch_length).collect();
            let terms = rows.iter().map(|row| &row.terms);
            let actions = build_chain(*key, chain.end.unwrap_or(Digest::ZERO), terms);
            let first = actions.first().filter(|_| is_payroll && chain.end.is_none());
            let last = actions.get(open_count - 1).filter(|_| is_payroll);
            self.progress.lock().boundary_rows = first.into_iter().chain(last).cloned().collect();
            let batch = self.submit_keyed(actions, nonce).await?;
            // After a gap, the row in it has executed too, through an operation that is yet unknown.
            for ((index, executed), expected_index) in batch.included.iter().zip(0..) {
                if let Some((identity, digest)) = read_link(&executed.signed.action)
                    && *index == expected_index
                {
                    rows[*index].state = self.accept_transfer(executed);
                    (rows[*index].identity, chain.end) = (Some(identity), Some(digest));
                    progress_time = self.transport.get_time();
                }
            }
            match batch.end {
                BatchEnd::Complete => {
                    batch_length = MAX_BATCH_OPERATIONS.min(GROWTH_FACTOR * batch_length);
                    let paid_count = record.rows.iter().filter(|row| !row.state.is_open()).count();
                    (self.on_event)(Event::Progress { paid_count, row_count: record.rows.len() });
                }
                // Its signature may have executed since, and the ledger's refusal of a second one
                // would hold up the later nonces.
                BatchEnd::Interrupted => drop(self.refresh_chain(record).await),
                BatchEnd::Conflict(error) => {
                    self.wait_for_retry(progress_time, &error.to_string()).await?;
                    let account = self.read_shared_account(true).await?;
                    // A key's proof may wait for a block, and a lost nonce seldom changes the key.
                    let is_nonce_lost = error.get_code().is_some_and(|code| code.is_nonce_used());
                    if !is_nonce_lost
                        || batch_length > 1 && record.rows.len() > 1
                        || self.engine.pipeline.is_busy()
                    {
                        self.refresh_chain(record).await?;
                    }
                    if account.nonce > nonce {
                        (nonce, progress_time) = (account.nonce, self.transport.get_time());
                    }
                    batch_length = 1;
                }
                BatchEnd::Stopped(error) => {
                    // Another device's payment of the same rows may have emptied the balance.
                    if !error.is_transient() {
                        self.refresh_chain(record).await?;
                    }
                    return Err(error.into());
                }
            }
        }
        Ok(())
    }

    /// Ends the open rows of `record`, unless they execute first.
    pub(crate) async fn cancel_chain(&self, record: &mut Record) -> Result<(), Error> {
        let start = self.transport.get_time();
        loop {
            self.refresh_chain(record).await?;
            let Method::Chained { key, chain, .. } = record.method else { return Ok(()) };
            // A device that does not hold the payment cannot tell whether all rows have executed.
            if chain.has_marker || record.is_finished() && !chain.lists_rows {
                return Ok(());
            }
            let cause = self.append_marker(key, chain.end.unwrap_or(Digest::ZERO)).await?;
            self.wait_for_retry(start, &cause).await?;
        }
    }

    /// Tries once to add a marker to the record of `key`, whose digest is `previous`. The caller
    /// reads the record again. Returns the reason for which that read may show no marker.
    pub(crate) async fn append_marker(
        &self,
        key: IdempotencyKey,
        previous: Digest,
    ) -> Result<String, Error> {
        let nonce = self.transport.read_account(true).await?.nonce;
        let marker = build_marker(self.get_address(), key, previous);
        match self.submit_keyed(vec![marker], nonce).await?.end {
            BatchEnd::Stopped(error) => Err(error.into()),
            BatchEnd::Conflict(error) => Ok(error.to_string()),
            _ => Ok("no node proves the cancellation".to_owned()),
        }
    }

    /// Whether the last payment in `record`, which is that of `key`, is a marker.
    pub(crate) async fn ends_with_marker(
        &self,
        key: IdempotencyKey,
        record: PaymentRecord,
    ) -> Result<bool, Error> {
        let (address, digest) = (self.get_address(), Some(record.chain_digest));
        if read_link(&build_marker(address, key, Digest::ZERO)).map(|(_, end)| end) == digest {
            return Ok(true);
        }
        let executed = self.transport.read_nonce(record.nonce).await?;
        Ok(executed.is_some_and(|ExecutedAction { signed, .. }| {
            read_terms(&signed.action) == Some(build_marker_terms(address))
                && read_link(&signed.action).map(|(_, end)| end) == digest
        }))
    }

    pub(crate) async fn refresh_chain(&self, record: &mut Record) -> Result<(), Error> {
        let Method::Chained { key, legacy_nonce, mut chain } = record.method else { return Ok(()) };
        let read = self.transport.read_key(key).await?;
        // Without a proof, the record may be older than the receipts that the rows reflect.
        let last_nonce = record
            .rows
            .iter()
            .filter_map(|row| match row.state {
                State::Paid(proof) => row.identity.and(proof.nonce),
                _ => None,
            })
            .max();
        let Some(key_record) =
            read.record.filter(|it| read.is_proved || Some(it.nonce) >= last_nonce)
        else {
            return self.apply_legacy_cancellation(record).await;
        };
        let (links, start) = Box::pin(self.read_links(key_record, chain.end)).await?;
        if Some(start) != chain.end {
            // The rows reflect no part of this chain, so all of it is applied.
            let foreign_nonce = (start != Digest::ZERO).then_some(key_record.nonce);
            chain = Chain { foreign_nonce, lists_rows: chain.lists_rows, ..Chain::default() };
            for row in record.rows.iter_mut().filter(|row| row.identity.is_some()) {
                (row.state, row.identity) = (State::Open, None);
            }
        }
        self.apply_links(record, &mut chain, links);
        chain.end = Some(key_record.chain_digest);
        record.method = Method::Chained { key, legacy_nonce, chain };
        match chain.foreign_nonce {
            // The key is that of withdrawals, some of which have executed.
            Some(_) if chain.lists_rows => {}
            _ if chain.has_marker => record.fail_due_rows(&Failure::Cancelled),
            // The other version of a file may yet pay a row of this one, so only a marker ends that.
            Some(nonce) if record.rows.len() == 1 => {
                record.fail_due_rows(&Failure::KeyReused { nonce });
            }
            _ => {}
        }
        self.apply_legacy_cancellation(record).await
    }

    /// Gives each of `links`, oldest first, an open row with its terms, wherever that is in the file.
    fn apply_links(&self, record: &mut Record, chain: &mut Chain, links: Vec<ExecutedAction>) {
        if let Some(terms) = links.first().and_then(|it| read_terms(&it.signed.action)) {
            record.accept_terms(&terms);
        }
        let mut open_indexes = HashMap::<_, Vec<_>>::new();
        for (index, row) in record.rows.iter().enumerate().rev().filter(|it| it.1.state.is_open()) {
            open_indexes.entry(row.terms.clone()).or_default().push(index);
        }
        for executed in links {
            let action = &executed.signed.action;
            let Some((terms, (identity, _))) = read_terms(action).zip(read_link(action)) else {
                chain.foreign_nonce = Some(executed.signed.nonce);
                continue;
            };
            let row = match open_indexes.get_mut(&terms).and_then(Vec::pop) {
                _ if terms == build_marker_terms(self.get_address()) => {
                    chain.has_marker = true;
                    continue;
                }
                Some(index) => &mut record.rows[index],
                None if chain.lists_rows => {
                    record.unlisted_state = None;
                    record.rows.push_mut(Row::new(terms))
                }
                None => {
                    chain.foreign_nonce = Some(executed.signed.nonce);
                    continue;
                }
            };
            (row.state, row.identity) = (self.accept_transfer(&executed), Some(identity));
            let is_boundary = self.is_boundary(&executed.signed);
            match identity.get_chain_link() {
                Some((_, Digest::ZERO)) => chain.has_first_row = is_boundary,
                _ => chain.has_last_row = chain.has_first_row && is_boundary,
            }
        }
    }

    /// Follows the hash chain of `key_record` back to `known`, to its start, or to the lock of a
    /// withdrawal. Returns its actions, oldest first, and the digest at which it stopped.
    async fn read_links(
        &self,
        key_record: PaymentRecord,
        known: Option<Digest>,
    ) -> Result<(Vec<ExecutedAction>, Digest), Error> {
        let (mut expected, mut links) = (key_record.chain_digest, Vec::new());
        // The zero digest and the owner of a lock both have the prefix of a generated key.
        let is_start = |digest| Some(digest) == known || IdempotencyKey(digest).is_generated();
        let mut next_nonce = Some(key_record.nonce);
        while !is_start(expected) {
            let nonce = next_nonce.ok_or(ClientError::UnknownAction { nonce: key_record.nonce })?;
            // Most chains have one payment, which needs no page of the history.
            let page = match links.is_empty() {
                true => vec![self.transport.read_nonce(nonce).await?],
                false => self.transport.list_actions(nonce).await?,
            };
            next_nonce = nonce.checked_sub(page.len() as u64);
            for executed in page.into_iter().flatten() {
                if let Some((PaymentIdentity::Key { previous, .. }, digest)) =
                    read_link(&executed.signed.action)
                    && digest == expected
                    && !is_start(expected)
                {
                    expected = previous;
                    links.push(executed);
                }
            }
            if links.is_empty() {
                break;
            }
        }
        links.reverse();
        Ok((links, expected))
    }
}

/// Returns the transfers that continue the hash chain of `key` from `previous`.
pub(crate) fn build_chain<'a>(
    key: IdempotencyKey,
    mut previous: Digest,
    rows: impl IntoIterator<Item = &'a Terms>,
) -> Vec<Action> {
    let build_link = |terms| {
        let action = build_transfer(terms, Some(PaymentIdentity::Key { key: key.0, previous }));
        previous = read_link(&action).map_or(previous, |(_, digest)| digest);
        action
    };
    rows.into_iter().map(build_link).collect()
}

/// Returns a transfer in the format of era 1 if it has no `identity`.
pub(crate) fn build_transfer(terms: &Terms, identity: Option<PaymentIdentity>) -> Action {
    let Terms { payee: Payee::Account(recipient), amount, ref reference } = *terms else {
        unreachable!("the payee of a transfer is an account");
    };
    identity.map_or(Action::Transfer { recipient, amount }, |identity| {
        let kind = PaymentKind::Transfer { recipient, amount };
        Action::Pay(Payment { identity, reference: reference.clone(), kind }.into())
    })
}

/// Returns `None` unless `action` is a transfer.
pub(crate) fn read_terms(action: &Action) -> Option<Terms> {
    let ((recipient, amount), reference) = (action.get_transfer()?, action.get_reference());
    Some(Terms { payee: Payee::Account(recipient), amount, reference: reference.to_owned() })
}

/// Returns the identity of a `Pay`, and the end of its key's hash chain after it.
fn read_link(action: &Action) -> Option<(PaymentIdentity, Digest)> {
    let Action::Pay(payment) = action else { return None };
    Some((payment.identity, payment.compute_chain_digest()))
}

pub(crate) fn build_marker(sender: Address, key: IdempotencyKey, previous: Digest) -> Action {
    build_transfer(&build_marker_terms(sender), Some(PaymentIdentity::Key { key: key.0, previous }))
}

fn build_marker_terms(sender: Address) -> Terms {
    let reference = MARKER_REFERENCE.to_owned();
    Terms { payee: Payee::Account(sender), amount: Amount(1), reference }
}
