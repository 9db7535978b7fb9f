//! What the ledgers show of a withdrawal's rows, and their cancellation.

use std::collections::{HashMap, HashSet};

use tovana_client::api::WithdrawalState;
use tovana_client::{ClientError, IdempotencyKey};
use tovana_protocol::{Amount, BaseHeight, Digest, PaymentIdentity, SignedAction};

use super::keys::{derive_owner, get_lock, get_row_key, hash_terms, read_row};
use crate::call::{Call, run_concurrently};
use crate::chain::build_transfer;
use crate::pipeline::BatchEnd;
use crate::{
    Attempt, Error, Failure, KeyRead, Method, Proof, Record, Row, Signer, State, Store, Transport,
};

type LockReads = HashMap<IdempotencyKey, LockRead>;

#[derive(Clone, Copy)]
pub(super) struct LockRead {
    read: KeyRead,
    is_marked: bool,
}

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    pub(crate) async fn refresh_withdrawals(&self, record: &mut Record) -> Result<(), Error> {
        self.refresh_all_rows(record).await.map(drop)
    }

    pub(super) async fn refresh_all_rows(&self, record: &mut Record) -> Result<LockReads, Error> {
        if record.is_whole_balance {
            Box::pin(self.adopt_whole_balance(record)).await?;
        }
        let is_file = is_file(record);
        self.refresh_rows(record.rows.iter_mut().collect(), is_file).await
    }

    /// Takes the rows with which another device has withdrawn the whole balance under the key of
    /// `record`. Their amounts, and so their keys, may differ from those of this device.
    async fn adopt_whole_balance(&self, record: &mut Record) -> Result<(), Error> {
        let first_row = record.rows.first().filter(|_| record.list_states().all(State::is_due));
        let Some((key, owner)) = first_row.and_then(get_lock) else { return Ok(()) };
        let LockRead { read, is_marked } = self.read_lock(key).await?;
        let Some(lock) = read.record.filter(|it| it.chain_digest != owner) else { return Ok(()) };
        let other = self.read_unlisted(&record.id).await?;
        let is_same = |row: &Row| row.terms.payee == record.rows[0].terms.payee;
        let is_listed = !other.rows.is_empty() && other.unlisted_state.is_none();
        if !other.rows.is_empty() && (!other.has_kind_of(record) || !other.rows.iter().all(is_same))
        {
            if read.is_proved && !is_marked {
                record.fail_due_rows(&Failure::KeyReused { nonce: lock.nonce });
            }
        } else if is_listed {
            record.rows = other.rows;
        }
        Ok(())
    }

    /// The locks are read first, so a row that then has no record did not execute before them.
    pub(super) async fn refresh_rows(
        &self,
        mut rows: Vec<&mut Row>,
        is_file: bool,
    ) -> Result<LockReads, Error> {
        rows.retain(|row| row.state.is_open());
        let due_rows = rows.iter().filter(|row| row.state.is_due());
        let keys = Vec::from_iter(HashSet::<_>::from_iter(
            due_rows.filter_map(|row| Some(get_lock(row)?.0)),
        ));
        let reads = run_concurrently(keys.iter().map(|&key| self.read_lock(key)).collect()).await;
        let locks = keys.into_iter().zip(reads).map(|(key, read)| Ok((key, read?)));
        let locks = locks.collect::<Result<LockReads, Error>>()?;
        let results = run_concurrently(
            rows.into_iter().map(|row| self.refresh_row(row, &locks, is_file)).collect(),
        );
        results.await.into_iter().collect::<Result<(), _>>().map(|()| locks)
    }

    async fn read_lock(&self, key: IdempotencyKey) -> Result<LockRead, Error> {
        let read = self.transport.read_key(key).await?;
        // The owner of a file's lock has the prefix of a generated key.
        let is_marked =
            match read.record.filter(|it| !IdempotencyKey(it.chain_digest).is_generated()) {
                Some(record) => self.ends_with_marker(key, record).await?,
                None => false,
            };
        Ok(LockRead { read, is_marked })
    }

    async fn refresh_row(
        &self,
        row: &mut Row,
        locks: &LockReads,
        is_file: bool,
    ) -> Result<(), Error> {
        if row.state.is_due() {
            match get_lock(row) {
                Some((key, owner)) => {
                    self.refresh_keyed_row(row, (key, owner), locks[&key], is_file).await?
                }
                None => self.refresh_unkeyed_row(row).await?,
            }
        }
        let State::Executed { nonce, attempt } = &mut row.state else { return Ok(()) };
        let tip = self.transport.read_base_tip().await?;
        let mut recorded = self.transport.read_withdrawal(*nonce, attempt.is_none()).await?;
        // The row's receipt may be for the logged copy of an exit, which has only used a nonce.
        if let (None, Some(own)) = (&recorded, &attempt)
            && let Some(use_nonce) =
                self.transport.find_connector_nonce(own.withdrawal.connector.outpoint).await?
        {
            (*nonce, recorded) =
                (use_nonce, self.transport.read_withdrawal(use_nonce, false).await?);
        }
        let nonce = *nonce;
        // Another device's attempt may have executed, and its connector is the one that is paid.
        if let Some(signed) = recorded.as_ref().and_then(|it| it.signed.as_ref()) {
            *attempt = read_attempt(signed, tip);
            row.identity = read_row(&signed.action).and_then(|it| it.identity);
        }
        let payout = match attempt {
            Some(attempt) => self.transport.find_payout(&attempt.withdrawal, tip).await?,
            None => None,
        };
        let is_final = payout.is_some_and(|it| {
            it.has_signature && it.confirmation_count >= self.get_parameters().confirmations
        });
        let (txid, fee) = (payout.map(|it| it.txid), attempt.as_ref().map(|it| it.withdrawal.fee));
        let fee = fee.filter(|_| payout.is_some_and(|it| it.has_signature));
        let proof = Proof { nonce: Some(nonce), operation_id: None, txid, fee };
        match recorded.map(|it| it.state) {
            _ if is_final => row.state = State::Paid(proof),
            Some(WithdrawalState::Paid) => row.state = State::Paid(proof),
            Some(WithdrawalState::Refunded) => row.state = State::Failed(Failure::Refunded),
            // The ledger has lost the block of its receipt, and no post can execute it any more.
            None if let Some(expired) =
                attempt.take_if(|it| it.withdrawal.connector_deadline <= tip) =>
            {
                row.state = State::Attempted(expired);
            }
            Some(WithdrawalState::Pending) | None => {}
        }
        Ok(())
    }

    async fn refresh_keyed_row(
        &self,
        row: &mut Row,
        (lock_key, owner): (IdempotencyKey, Digest),
        LockRead { read: lock, is_marked }: LockRead,
        is_file: bool,
    ) -> Result<(), Error> {
        let (key, digest) = match get_row_key(row) {
            Some(key) => (key, hash_terms(key, &row.terms)),
            None => (lock_key, owner),
        };
        // A single withdrawal of `2ed60bf` has the key itself, which ours takes as its lock.
        if let Some(record) = lock.record.filter(|_| get_row_key(row).is_some() && !is_file)
            && record.chain_digest
                == match key == lock_key {
                    true => derive_owner(lock_key, [&row.terms].into_iter()),
                    false => hash_terms(lock_key, &row.terms),
                }
        {
            return self.mark_as_executed(row, record.nonce).await;
        }
        // A row takes its lock as it executes. Only a later version of a released wallet's file, or a
        // row with a lock of its own, can have executed under another.
        let is_unused = lock.record.is_none() && row.state == State::Open;
        let read =
            if key == lock_key || is_unused { lock } else { self.transport.read_key(key).await? };
        // An unproved read may be older than the other, and the unsettled log may hold the row.
        let is_proved = lock.is_proved && read.is_proved;
        let (record, is_cancelled) = match (read.record, lock.record) {
            (Some(record), _) if record.chain_digest == digest => {
                return self.mark_as_executed(row, record.nonce).await;
            }
            (Some(record), _) if is_proved && key != lock_key => {
                (record, self.ends_with_marker(key, record).await?)
            }
            // The other version of a file may yet pay a row of this one, so only a marker ends that.
            (_, Some(record))
                if is_proved && record.chain_digest != owner && (is_marked || !is_file) =>
            {
                (record, is_marked)
            }
            _ => return Ok(()),
        };
        let failure = Failure::KeyReused { nonce: record.nonce };
        row.state = State::Failed(if is_cancelled { Failure::Cancelled } else { failure });
        Ok(())
    }

    /// Keeps the row's attempt only if it is the one that executed.
    async fn mark_as_executed(&self, row: &mut Row, nonce: u64) -> Result<(), Error> {
        let mut attempt = row.state.get_attempt().cloned().map(Box::new);
        if let Some(own) = &attempt {
            let connector = own.withdrawal.connector.outpoint;
            let use_nonce = self.transport.find_connector_nonce(connector).await?;
            // The key's record may be newer than the nodes' answer.
            attempt = attempt.filter(|_| use_nonce == Some(nonce));
        }
        row.state = State::Executed { nonce, attempt };
        Ok(())
    }

    /// A row of era 1 executes only with the nonce of its attempt. A released wallet may have signed
    /// it again after the upgrade, and that version is valid with any nonce until the deadline.
    async fn refresh_unkeyed_row(&self, row: &mut Row) -> Result<(), Error> {
        let State::Attempted(attempt) = &row.state else { return Ok(()) };
        let (Attempt { withdrawal, nonce, .. }, transport) = (&**attempt, &self.transport);
        let is_expired = self.has_expired(attempt).await?;
        let is_nonce_used = transport.read_account(true).await?.nonce > *nonce;
        let mut executed_nonce =
            transport.find_connector_nonce(withdrawal.connector.outpoint).await?;
        if executed_nonce.is_none() && is_nonce_used && row.identity.is_none() {
            let executed = match transport.read_nonce(*nonce).await {
                // Lying operators can report any nonce as used.
                Err(ClientError::UnknownAction { .. }) => return Ok(()),
                result => result?,
            };
            let is_own = match executed {
                Some(executed) => {
                    let other = executed.signed.action.get_withdrawal();
                    Some(other.is_some_and(|it| it.connector == withdrawal.connector))
                }
                // It is an exit. Once that is paid, only the base ledger shows whose it was.
                None => match transport.read_withdrawal(*nonce, false).await?.map(|it| it.state) {
                    Some(WithdrawalState::Pending) => None,
                    Some(WithdrawalState::Refunded) => Some(true),
                    Some(WithdrawalState::Paid) | None => {
                        let tip = transport.read_base_tip().await?;
                        Some(transport.find_payout(withdrawal, tip).await?.is_some())
                    }
                },
            };
            executed_nonce = Some(*nonce).filter(|_| is_own == Some(true));
            if is_own == Some(false) && is_expired {
                row.state = State::Failed(Failure::Superseded);
                return Ok(());
            }
        }
        if let Some(nonce) = executed_nonce {
            row.state = State::Executed { nonce, attempt: Some(attempt.clone()) };
        }
        Ok(())
    }

    /// Marks the lock of each row that has not executed, or else uses its nonce.
    pub(crate) async fn cancel_withdrawals(&self, record: &mut Record) -> Result<(), Error> {
        // Only a proof ends a row, and the watchers of an exit give none.
        Box::pin(self.engine.start_call(false, self.on_event)?.mark_locks(record)).await
    }

    async fn mark_locks(&self, record: &mut Record) -> Result<(), Error> {
        let mut start = self.transport.get_time();
        let mut due_count = usize::MAX;
        loop {
            let locks = self.refresh_all_rows(record).await?;
            let due_rows: Vec<_> = record.rows.iter().filter(|row| row.state.is_due()).collect();
            let Some(row) = due_rows.first() else { return Ok(()) };
            if std::mem::replace(&mut due_count, due_rows.len()) > due_rows.len() {
                start = self.transport.get_time();
            }
            let cause = match (get_lock(row), row.state.get_attempt()) {
                (Some((key, _)), _) => match locks[&key].read.record.map(|it| it.chain_digest) {
                    _ if locks[&key].is_marked => "no node proves the cancellation".to_owned(),
                    previous => self.append_marker(key, previous.unwrap_or(Digest::ZERO)).await?,
                },
                (None, Some(attempt)) => self.revoke_nonce(attempt).await?,
                (None, None) => return Ok(()),
            };
            self.wait_for_retry(start, &cause).await?;
        }
    }

    /// Whether an `attempt` without a key can execute only with its own nonce.
    async fn has_expired(&self, attempt: &Attempt) -> Result<bool, Error> {
        let deadline = attempt.withdrawal.connector_deadline;
        let expiry = deadline.add_blocks(self.get_parameters().inclusion_timeout);
        // A post from before the deadline waits for its import as long as no watcher seals.
        Ok(!self.has_identities()
            || (self.transport.read_base_tip().await? >= expiry
                && self.transport.read_imported_height().await? >= deadline))
    }

    async fn revoke_nonce(&self, attempt: &Attempt) -> Result<String, Error> {
        let _lock = self.lock_nonces().await?;
        let nonce = self.transport.read_account(true).await?.nonce;
        if nonce > attempt.nonce && !self.has_expired(attempt).await? {
            return Err(Error::Unexecuted);
        }
        if nonce <= attempt.nonce {
            let action = build_transfer(&self.build_cancellation(false), None);
            let signed = self.sign_action(nonce, action, self.transport.generate_entropy()).await?;
            if let BatchEnd::Stopped(error) =
                self.submit_signed(vec![self.register_action(signed)]).await.end
            {
                return Err(error.into());
            }
        }
        Ok(format!("no node shows which operation used nonce {}", attempt.nonce))
    }

    /// Lists the withdrawals that have taken the lock `key`, of which the last action has
    /// `last_nonce`, for a device that does not hold them.
    pub(crate) async fn list_locked_withdrawals(
        &self,
        record: &mut Record,
        key: IdempotencyKey,
        last_nonce: u64,
    ) -> Result<(), Error> {
        let (mut fee, mut rows, mut row_keys) = (Amount::ZERO, Vec::new(), HashSet::new());
        // The log may hold a copy of an exit, so only the record of a row's key has its nonce.
        let mut add_row = |rows: &mut Vec<Row>, signed: &SignedAction| {
            if let Some(row) = read_row(&signed.action)
                && get_lock(&row).is_some_and(|it| it.0 == key)
                && row_keys.insert(get_row_key(&row))
            {
                fee = signed.action.get_withdrawal().map_or(fee, |it| it.fee);
                rows.push(row);
            }
        };
        if let Some(signed) =
            self.transport.read_withdrawal(last_nonce, true).await?.and_then(|it| it.signed)
        {
            add_row(&mut rows, &signed);
        }
        let is_complete = |rows: &[Row]| match rows.first().and_then(|row| row.identity) {
            Some(PaymentIdentity::Locked { owner, .. }) => {
                owner == derive_owner(key, rows.iter().map(|row| &row.terms))
            }
            identity => identity.is_some(),
        };
        let mut end = self.transport.read_account(true).await?.nonce.min(last_nonce);
        while end > 0 && !is_complete(&rows) {
            let page = match self.transport.count_unlogged_nonces(end - 1).await? {
                0 => self.transport.list_actions(end - 1).await?,
                count => vec![None; count],
            };
            for executed in page {
                end = end.saturating_sub(1);
                executed.into_iter().for_each(|it| add_row(&mut rows, &it.signed));
            }
        }
        if !is_complete(&rows) {
            let exits = self.transport.list_executed_exits().await?;
            exits.iter().rev().for_each(|signed| add_row(&mut rows, signed));
        }
        // A marker may have ended the other rows, but the nodes may also have omitted an exit.
        record.unlisted_state = (!is_complete(&rows)).then_some(State::Open);
        record.rows = rows.into_iter().rev().collect();
        record.method = Method::Withdrawal { fee, is_forced: false };
        self.refresh_withdrawals(record).await
    }
}

/// Whether another version of the same file, or of the whole balance, may have taken the rows' lock.
pub(super) fn is_file(record: &Record) -> bool {
    // A row that has executed in another version has the owner of that version.
    let get_key = |row| get_lock(row).map(|(key, _)| key);
    record.is_whole_balance
        || matches!(record.rows.as_slice(), [first, second, ..] if get_key(first) == get_key(second))
}

/// Whether `row` is due, and its lock has a marker, which no node has proved.
pub(super) fn is_cancelled(row: &Row, locks: &LockReads) -> bool {
    row.state.is_due()
        && get_lock(row).and_then(|(key, _)| locks.get(&key)).is_some_and(|it| it.is_marked)
}

/// Whether `row` is due, and cannot execute because its lock has another owner or a marker.
pub(super) fn is_locked_out(row: &Row, locks: &LockReads) -> bool {
    let is_taken = |(key, owner)| {
        locks.get(&key).and_then(|it| it.read.record).is_some_and(|it| it.chain_digest != owner)
    };
    row.state.is_due() && get_lock(row).is_some_and(is_taken)
}

fn read_attempt(signed: &SignedAction, height: BaseHeight) -> Option<Box<Attempt>> {
    let withdrawal = signed.action.get_withdrawal()?.clone();
    Some(Box::new(Attempt { withdrawal, nonce: signed.nonce, height, is_watch_only: false }))
}
