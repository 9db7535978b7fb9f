//! Transfers under an idempotency key. The ledger's record says which are paid, so the caller needs
//! to store nothing, and may repeat a call on any device.

use std::collections::{HashMap, HashSet};

use rayon::prelude::*;
use tovana_platform::time::Instant;
use tovana_protocol::{
    Action, Address, Amount, Digest, Operation, OperationId, PaymentIdentity, Receipt,
    SignedAction, encode,
};

use super::{IdempotencyKey, PaymentLabel, PayrollEntry, RandomizedSigner, Wallet};
use crate::api::batch::MAX_BATCH_OPERATIONS;
use crate::api::{Account, ErrorCode, PaymentRecord};
use crate::{Client, ClientError};

/// A row that loses its nonce to another device fails the rest of its submission. So submissions
/// then start again from one row, and grow by this factor.
const GROWTH_FACTOR: usize = 4;
/// After this many used nonces in a row, the account is read again.
const MAX_NONCE_ATTEMPTS: u32 = 8;
const MARKER_REFERENCE: &str = "marks an idempotency key as used";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentOutcome {
    pub receipt: Receipt,
    /// Whether the network showed that an earlier call with the same key had made the payment.
    pub is_repeat: bool,
}

/// The steps of [`Wallet::pay_keyed_payroll`], for a caller that checks or stores the entries
/// before each signature. It calls them in order, until [`Self::pay_entries`] returns `true`.
pub struct KeyedPayer {
    key: IdempotencyKey,
    /// The end of the key's hash chain, and when it last changed.
    progress: (Digest, Instant),
    /// The refusal of the last submission, if another process may have caused it.
    conflict: Option<ClientError>,
    batch_length: usize,
    max_nonce_attempts: u32,
    /// The number of entries that this payer's own operations have paid.
    pub paid_count: usize,
    /// The receipt of the last of those operations.
    pub receipt: Option<Receipt>,
}

impl KeyedPayer {
    pub fn new(key: IdempotencyKey) -> Self {
        Self {
            key,
            progress: (Digest::ZERO, Instant::now()),
            conflict: None,
            batch_length: MAX_BATCH_OPERATIONS,
            max_nonce_attempts: MAX_NONCE_ATTEMPTS,
            paid_count: 0,
            receipt: None,
        }
    }

    /// No entry then executes after a foreign operation whose nonce is at or above the one that
    /// [`Self::read_progress`] returned. So a search of the history up to that nonce is complete.
    #[must_use]
    pub fn with_exact_nonces(self) -> Self {
        Self { max_nonce_attempts: 1, ..self }
    }

    /// Marks the entries that are paid under the key, and returns the account.
    pub async fn read_progress(
        &mut self,
        wallet: &mut Wallet,
        entries: &mut [PayrollEntry],
    ) -> Result<Account, ClientError> {
        // In this order, the balance has not been debited for a row that seems unpaid.
        let account = wallet.refresh_account().await?;
        let digest = wallet.client.read_paid_entries(account.address, self.key, entries).await?;
        if digest != self.progress.0 {
            self.progress = (digest, Instant::now());
        }
        Ok(account)
    }

    /// Whether the key has a marker, as of [`Self::read_progress`] for `entries`.
    pub fn has_marker(&self, entries: &[PayrollEntry]) -> bool {
        self.progress.0 != hash_paid_entries(self.key, entries)
    }

    /// Tries to add the marker of [`Wallet::mark_key`] to the key's payments. Read the progress again
    /// afterwards.
    pub async fn append_marker(&mut self, wallet: &mut Wallet) -> Result<(), ClientError> {
        let (reported, mut entries) =
            ((self.paid_count, self.receipt.take()), [build_marker(wallet.get_address())]);
        let result = self.pay_entries(wallet, &mut entries, |_| {}).await;
        (self.paid_count, self.receipt) = reported;
        result.map(drop)
    }

    /// Fails if an entry is unpaid, and the key has a marker. That entry may have been paid without
    /// the key, which only a search of the history can show.
    pub async fn check_marker(
        &self,
        wallet: &Wallet,
        entries: &[PayrollEntry],
    ) -> Result<(), ClientError> {
        if entries.iter().any(|entry| entry.id.is_none())
            && self.has_marker(entries)
            && let Some(record) =
                wallet.client.read_payment_record(wallet.get_address(), self.key).await?
        {
            return Err(ClientError::KeyReused { nonce: record.nonce });
        }
        Ok(())
    }

    /// Fails unless the unpaid entries are valid, and `account` covers them.
    pub async fn check_entries(
        &self,
        wallet: &Wallet,
        account: &Account,
        entries: &[PayrollEntry],
    ) -> Result<(), ClientError> {
        wallet.check_unsigned_entries(entries)?;
        let due_entries: Vec<_> = entries.iter().filter(|entry| entry.id.is_none()).collect();
        let has_new_key = self.progress.0 == Digest::ZERO && !due_entries.is_empty();
        wallet.check_transfers(account, due_entries, has_new_key).await
    }

    /// Like [`Self::check_entries`], before [`Self::append_marker`].
    pub async fn check_entries_and_marker(
        &self,
        wallet: &Wallet,
        account: &Account,
        entries: &[PayrollEntry],
    ) -> Result<(), ClientError> {
        // The marker's amount returns to the account, and then counts toward the entries.
        let amount = Amount(entries.iter().all(|entry| entry.id.is_some()).into());
        let marker = PayrollEntry { amount, ..build_marker(account.address) };
        self.check_entries(wallet, account, &[entries, &[marker]].concat()).await
    }

    /// Returns `false` if another process of the sender has interfered. `on_progress` takes the
    /// number of paid entries.
    pub async fn pay_entries(
        &mut self,
        wallet: &mut Wallet,
        entries: &mut [PayrollEntry],
        mut on_progress: impl FnMut(usize),
    ) -> Result<bool, ClientError> {
        let unpaid: Vec<_> =
            (0..entries.len()).filter(|&index| entries[index].id.is_none()).collect();
        // That process may yet pay the rows, so its conflict is no refusal of them.
        if let Some(conflict) = self.conflict.take().filter(|_| !unpaid.is_empty())
            && let elapsed = self.progress.1.elapsed()
            && elapsed >= wallet.client.get_timeout()
        {
            return Err(ClientError::Unavailable { elapsed, last_error: conflict.to_string() });
        }
        let (mut remaining, mut previous) = (unpaid.as_slice(), self.progress.0);
        while let Some(indexes @ [_, ..]) =
            remaining.split_off(..self.batch_length.min(remaining.len()))
        {
            let attempt_count = self.max_nonce_attempts;
            let result =
                wallet.pay_chain(self.key, &mut previous, entries, indexes, attempt_count).await;
            self.paid_count += indexes.iter().filter(|&&index| entries[index].id.is_some()).count();
            self.receipt = match result {
                Err(error) if is_conflict(&error) => {
                    (self.conflict, self.batch_length) = (Some(error), 1);
                    return Ok(false);
                }
                result => result?,
            };
            self.progress = (previous, Instant::now());
            self.batch_length = MAX_BATCH_OPERATIONS.min(GROWTH_FACTOR * self.batch_length);
            on_progress(entries.len() - remaining.len());
        }
        Ok(true)
    }
}

impl Wallet {
    /// Makes one transfer. With a key in `label`, a repeat returns the receipt of the first.
    pub async fn pay(
        &mut self,
        recipient: Address,
        amount: Amount,
        label: PaymentLabel,
    ) -> Result<PaymentOutcome, ClientError> {
        let mut entries =
            [PayrollEntry { reference: label.reference, ..PayrollEntry::new(recipient, amount) }];
        let Some(key) = label.key else {
            self.check_unsigned_entries(&entries)?;
            entries[0].salt = self.client.has_payment_identities().then_some(self.salt.0);
            let receipt = self.execute_action(entries[0].build_action()).await?;
            return Ok(PaymentOutcome { receipt, is_repeat: false });
        };
        if let Some(receipt) = self.pay_keyed_payroll(key, &mut entries, |_| {}).await? {
            return Ok(PaymentOutcome { receipt, is_repeat: false });
        }
        let nonce = entries[0].nonce.expect("a paid entry has a nonce");
        let receipt = self.client.get_receipt_by_nonce(self.get_address(), nonce).await?;
        Ok(PaymentOutcome {
            receipt: receipt.ok_or(ClientError::UnknownAction { nonce })?,
            is_repeat: true,
        })
    }

    /// Pays those of `entries` that the network does not show as paid under `key`, or none of them
    /// if the balance is too low. `on_progress` takes the number of paid entries. Returns the
    /// receipt of the last transfer that this call made.
    pub async fn pay_keyed_payroll(
        &mut self,
        key: IdempotencyKey,
        entries: &mut [PayrollEntry],
        mut on_progress: impl FnMut(usize),
    ) -> Result<Option<Receipt>, ClientError> {
        self.check_unsigned_entries(entries)?;
        let mut payer = KeyedPayer::new(key);
        loop {
            let account = payer.read_progress(self, entries).await?;
            payer.check_marker(self, entries).await?;
            payer.check_entries(self, &account, entries).await?;
            if payer.pay_entries(self, entries, &mut on_progress).await? {
                return Ok(payer.receipt);
            }
        }
    }

    /// Uses `key` for a transfer to this wallet, a *marker*. No payment that was signed as the first
    /// under `key` executes afterwards, and no device takes the key for a new one.
    pub async fn mark_key(&mut self, key: IdempotencyKey) -> Result<(), ClientError> {
        let label = PaymentLabel { reference: MARKER_REFERENCE.to_owned(), key: Some(key) };
        self.pay(self.get_address(), Amount(1), label).await.map(drop)
    }

    /// A single entry that loses its nonce takes the next at once, because a proof of the changed
    /// account would wait for another block. Its key makes that safe.
    async fn pay_chain(
        &mut self,
        key: IdempotencyKey,
        previous: &mut Digest,
        entries: &mut [PayrollEntry],
        indexes: &[usize],
        max_attempt_count: u32,
    ) -> Result<Option<Receipt>, ClientError> {
        let (start, mut attempt_count) = (*previous, 1);
        loop {
            let actions = self.sign_chain(key, previous, entries, indexes).await?;
            let (nonce, may_retry) =
                (actions[0].nonce, indexes.len() == 1 && attempt_count < max_attempt_count);
            match self.submit_chain(actions, entries, indexes).await {
                Err(error)
                    if may_retry && error.get_code().is_some_and(ErrorCode::is_nonce_used) =>
                {
                    self.advance_nonce(nonce.saturating_add(1));
                    (*previous, attempt_count) = (start, attempt_count + 1);
                }
                result => return result,
            }
        }
    }

    /// Signs the entries at `indexes` with the next nonces, and advances `previous` past them.
    async fn sign_chain(
        &mut self,
        IdempotencyKey(key): IdempotencyKey,
        previous: &mut Digest,
        entries: &[PayrollEntry],
        indexes: &[usize],
    ) -> Result<Vec<SignedAction>, ClientError> {
        let build_action = |(&index, nonce): (&usize, u64)| {
            let payment =
                entries[index].build_payment(PaymentIdentity::Key { key, previous: *previous });
            *previous = payment.compute_chain_digest();
            (nonce, Action::Pay(payment.into()))
        };
        let actions: Vec<_> =
            indexes.iter().zip(self.get_next_nonce().await?..).map(build_action).collect();
        let (signer, network_id) =
            (RandomizedSigner::new(&self.keys.identity), self.client.get_network_id());
        let sign_action = |(nonce, action)| signer.sign_action(network_id, nonce, action);
        Ok(actions.into_par_iter().map(sign_action).collect())
    }

    async fn submit_chain(
        &mut self,
        actions: Vec<SignedAction>,
        entries: &mut [PayrollEntry],
        indexes: &[usize],
    ) -> Result<Option<Receipt>, ClientError> {
        let operations = actions.iter().map(|action| encode(&Operation::from(action.clone())));
        let mut submission =
            self.client.start_submission(operations.collect(), self.client.generate_affinity());
        let mut last = None;
        while let Some(resolutions) = submission.receive_within_timeout().await? {
            for (position, resolution) in resolutions {
                let (entry, action) = (&mut entries[indexes[position]], &actions[position]);
                last = Some((resolution.map_err(ClientError::Refused)?, action));
                (entry.nonce, entry.id) = (Some(action.nonce), Some(submission.get_id(position)));
                self.advance_nonce(action.nonce.saturating_add(1));
            }
        }
        Ok(last.map(|(inclusion, action)| inclusion.into_receipt(action.clone().into())))
    }
}

impl Client {
    /// Sets the nonce and identifier of exactly those `entries` that `sender` has paid under `key`.
    /// Fails if it has paid anything else under it. Returns the end of the key's hash chain.
    /// Entries with `is_outside_key` stay as they are.
    pub async fn read_paid_entries(
        &self,
        sender: Address,
        key: IdempotencyKey,
        entries: &mut [PayrollEntry],
    ) -> Result<Digest, ClientError> {
        self.check_label(&PaymentLabel { key: Some(key), ..PaymentLabel::default() })?;
        let (record, known) =
            (self.read_payment_record(sender, key).await?, hash_paid_entries(key, entries));
        let (actions, start) = match record {
            Some(record) => self.read_chain(sender, record, known).await?,
            None => (Vec::new(), Digest::ZERO),
        };
        if start != known {
            for entry in entries.iter_mut().filter(|entry| !entry.is_outside_key) {
                (entry.nonce, entry.id) = (None, None);
            }
        }
        if !actions.is_empty() {
            mark_paid_entries(entries, actions)?;
        }
        Ok(record.map_or(Digest::ZERO, |record| record.chain_digest))
    }

    /// Follows the hash chain of `record` back to `known`, or else to its start. Returns its
    /// actions, newest first, and the digest at which it stopped.
    async fn read_chain(
        &self,
        sender: Address,
        PaymentRecord { mut nonce, chain_digest: mut expected, .. }: PaymentRecord,
        known: Digest,
    ) -> Result<(Vec<(SignedAction, OperationId)>, Digest), ClientError> {
        let mut chain = Vec::new();
        while expected != known && expected != Digest::ZERO {
            // Most chains have one payment, which needs no page of the history.
            let page: Vec<_> = if chain.is_empty() {
                match self
                    .get_receipt_by_nonce(sender, nonce)
                    .await?
                    .map(|it| (it.operation.compute_id(), it.operation))
                {
                    Some((id, Operation::Signed(signed))) => vec![(signed, id)],
                    _ => return Err(ClientError::UnknownAction { nonce }),
                }
            } else {
                nonce = nonce.checked_sub(1).ok_or(ClientError::UnknownAction { nonce })?;
                let sent = self.list_sent_actions(sender, nonce).await?;
                sent.into_iter().map(|sent| (sent.action, sent.id)).collect()
            };
            for (signed, id) in page {
                nonce = signed.nonce;
                if let Action::Pay(payment) = &signed.action
                    && let PaymentIdentity::Key { previous, .. } = payment.identity
                    && expected != known
                    && payment.compute_chain_digest() == expected
                {
                    expected = previous;
                    chain.push((signed, id));
                }
            }
            if chain.is_empty() {
                return Err(ClientError::KeyReused { nonce });
            }
        }
        Ok((chain, expected))
    }
}

/// Whether `record` is that of [`Wallet::mark_key`].
pub(super) fn is_marker(sender: Address, key: IdempotencyKey, record: &PaymentRecord) -> bool {
    build_marker(sender).build_payment(PaymentIdentity::from_key(key.0)).compute_chain_digest()
        == record.chain_digest
}

fn build_marker(sender: Address) -> PayrollEntry {
    PayrollEntry { reference: MARKER_REFERENCE.to_owned(), ..PayrollEntry::new(sender, Amount(1)) }
}

fn hash_paid_entries(IdempotencyKey(key): IdempotencyKey, entries: &[PayrollEntry]) -> Digest {
    let mut paid: Vec<_> =
        entries.iter().filter(|entry| entry.id.is_some() && !entry.is_outside_key).collect();
    paid.sort_by_key(|entry| entry.nonce);
    paid.into_iter().fold(Digest::ZERO, |previous, entry| {
        entry.build_payment(PaymentIdentity::Key { key, previous }).compute_chain_digest()
    })
}

/// Gives each of `actions` an unpaid entry with its terms, wherever that is in the payroll.
fn mark_paid_entries(
    entries: &mut [PayrollEntry],
    actions: Vec<(SignedAction, OperationId)>,
) -> Result<(), ClientError> {
    // A stale read of the record can make a payment under the key look like one outside it.
    let nonces: HashSet<_> = actions.iter().map(|(signed, _)| Some(signed.nonce)).collect();
    for entry in entries.iter_mut().filter(|it| it.is_outside_key && nonces.contains(&it.nonce)) {
        (entry.nonce, entry.id, entry.is_outside_key) = (None, None, false);
    }
    let mut unpaid = HashMap::<_, Vec<_>>::new();
    for entry in entries.iter_mut().rev().filter(|entry| entry.id.is_none()) {
        let terms = (Some((entry.recipient, entry.amount)), entry.reference.clone());
        unpaid.entry(terms).or_default().push(entry);
    }
    for (SignedAction { sender, nonce, action, .. }, id) in actions.into_iter().rev() {
        let terms = (action.get_transfer(), action.get_reference().to_owned());
        match unpaid.get_mut(&terms).and_then(Vec::pop) {
            Some(entry) => (entry.nonce, entry.id) = (Some(nonce), Some(id)),
            None if terms.0 == Some((sender, Amount(1))) && terms.1 == MARKER_REFERENCE => {}
            None => return Err(ClientError::KeyReused { nonce }),
        }
    }
    Ok(())
}

/// Whether another process of the sender may have caused `error`.
fn is_conflict(error: &ClientError) -> bool {
    use ErrorCode::{
        DuplicatePayment, ExecutedOnBase, IdempotencyKeyReused, InvalidOperation, NonceUsed,
    };
    matches!(
        error.get_code(),
        Some(
            NonceUsed | ExecutedOnBase | DuplicatePayment | IdempotencyKeyReused | InvalidOperation
        )
    )
}
