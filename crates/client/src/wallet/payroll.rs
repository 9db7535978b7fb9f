//! Many transfers that are each paid once, however often the process crashes.
//!
//! A transfer's nonce is saved before the transfer is sent, and changes only once another
//! operation is shown to have used it. So every retry sends the same operation.

use std::collections::{HashMap, HashSet};
use std::io;
use std::time::Duration;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tovana_keys::check_recipient;
use tovana_platform::time::Instant;
use tovana_protocol::{
    Action, Address, Amount, Operation, OperationId, Payment, PaymentIdentity, PaymentKind,
    Receipt, Salt, SignedAction, encode,
};

use super::Wallet;
use crate::api::Account;
use crate::{ClientError, SentAction};

const TRANSFERS_PER_SUBMISSION: usize = 4_096;
/// Safety needs only the nonces on disk. Saving the receipts' identifiers spares a resumed payroll
/// some repeated submissions, but each save writes every row.
const SAVE_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PayrollEntry {
    pub recipient: Address,
    pub amount: Amount,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub reference: String,
    /// Set with the nonce under era 2, unless the payroll has an idempotency key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub salt: Option<Salt>,
    /// Set before the transfer is first sent. Under an idempotency key, set once it is paid.
    pub nonce: Option<u64>,
    /// Set once the transfer has a verified receipt.
    pub id: Option<OperationId>,
    /// Whether the transfer was made without the payroll's idempotency key.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_outside_key: bool,
    /// The nonce that the transfer has lost to another operation, until it gets a new one. A copy of
    /// the saved entries may have sent it with a later nonce.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub superseded_nonce: Option<u64>,
}

/// The nonce of the newest transfer with each recipient and amount.
type TransferNonces = HashMap<(Address, Amount), u64>;

impl PayrollEntry {
    pub fn new(recipient: Address, amount: Amount) -> Self {
        let (reference, salt, nonce, id, is_outside_key, superseded_nonce) = Default::default();
        Self { recipient, amount, reference, salt, nonce, id, is_outside_key, superseded_nonce }
    }

    /// Returns the action of an entry that has no idempotency key.
    pub fn build_action(&self) -> Action {
        match self.salt {
            Some(salt) => Action::Pay(self.build_payment(PaymentIdentity::Salt(salt)).into()),
            None => Action::Transfer { recipient: self.recipient, amount: self.amount },
        }
    }

    /// Without a salt, nothing tells this superseded entry from an equal one of `transfers`.
    fn find_possible_repeat(&self, transfers: &TransferNonces) -> Option<ClientError> {
        let first_nonce = self.superseded_nonce.filter(|_| self.salt.is_none())?;
        let Self { recipient, amount, .. } = *self;
        let nonce = *transfers.get(&(recipient, amount))?;
        (nonce >= first_nonce).then_some(ClientError::PossibleRepeat { nonce, recipient, amount })
    }

    pub(super) fn build_payment(&self, identity: PaymentIdentity) -> Payment {
        let kind = PaymentKind::Transfer { recipient: self.recipient, amount: self.amount };
        Payment { identity, reference: self.reference.clone(), kind }
    }
}

impl Wallet {
    /// Pays the unpaid `entries`, or none of them if the balance is too low. `save` must put the
    /// entries on disk before it returns. After an error or a crash, pass the saved entries again.
    /// After [`ClientError::PossibleRepeat`], the entries that have no `id` never execute.
    pub async fn pay_payroll(
        &mut self,
        entries: &mut [PayrollEntry],
        save: impl FnMut(&[PayrollEntry]) -> io::Result<()>,
    ) -> Result<(), ClientError> {
        self.pay_payroll_from(None, entries, save).await.map(drop)
    }

    /// Like [`Self::pay_payroll`], for a caller that has just read the `account`. Returns the
    /// receipt of the last transfer that it sent.
    pub async fn pay_payroll_from(
        &mut self,
        mut account: Option<Account>,
        entries: &mut [PayrollEntry],
        mut save: impl FnMut(&[PayrollEntry]) -> io::Result<()>,
    ) -> Result<Option<Receipt>, ClientError> {
        self.check_unsigned_entries(entries)?;
        let is_resumed = entries.iter().any(|it| it.nonce.or(it.superseded_nonce).is_some());
        let mut last_receipt = None;
        while entries.iter().any(|entry| entry.id.is_none()) {
            let current = match account.take() {
                Some(account) => account,
                None => self.refresh_account().await?,
            };
            let transfers = match is_resumed {
                true => self.match_superseded_entries(entries, current.nonce).await?,
                false => TransferNonces::new(),
            };
            self.assign_nonces(&current, entries, &transfers).await?;
            save(entries).map_err(ClientError::Save)?;
            let is_in_flight = |entry: &PayrollEntry| entry.id.is_none() && entry.nonce.is_some();
            let mut unpaid: Vec<_> =
                (0..entries.len()).filter(|&index| is_in_flight(&entries[index])).collect();
            if unpaid.is_empty() {
                let error = entries.iter().find_map(|it| it.find_possible_repeat(&transfers));
                return error.map_or(Ok(last_receipt), Err);
            }
            unpaid.sort_by_key(|&index| entries[index].nonce);
            let (mut result, mut save_time) = (Ok(None), Instant::now());
            for indexes in unpaid.chunks(TRANSFERS_PER_SUBMISSION) {
                if save_time.elapsed() >= SAVE_INTERVAL {
                    save(entries).map_err(ClientError::Save)?;
                    save_time = Instant::now();
                }
                result = self.pay_entries(entries, indexes).await;
                if result.is_err() {
                    break;
                }
            }
            // A salted transfer is distinct at any nonce, so it need not wait for a new proof.
            if let [PayrollEntry { salt: Some(_), nonce: None, .. }] = entries {
                let latest = self.client.get_agreed_account(current.address).await?;
                let nonce = latest.nonce.max(self.get_next_nonce().await?);
                account = Some(Account { nonce, ..latest });
            }
            save(entries).map_err(ClientError::Save)?;
            last_receipt = result?;
        }
        Ok(last_receipt)
    }

    /// Marks each superseded entry as paid whose salt a copy of `entries` has sent below `end_nonce`.
    /// Returns the other transfers since the first superseded nonce that belong to no entry.
    async fn match_superseded_entries(
        &self,
        entries: &mut [PayrollEntry],
        end_nonce: u64,
    ) -> Result<TransferNonces, ClientError> {
        let first_nonce = entries.iter().filter_map(|entry| entry.superseded_nonce).min();
        let own_nonces: HashSet<_> = entries.iter().filter_map(|it| it.id.and(it.nonce)).collect();
        let superseded = entries.iter_mut().filter(|entry| entry.superseded_nonce.is_some());
        let mut salted: HashMap<_, _> = superseded.filter_map(|it| Some((it.salt?, it))).collect();
        let (mut nonces, mut transfers) =
            (first_nonce.unwrap_or(end_nonce)..end_nonce, TransferNonces::new());
        while let Some(nonce) = nonces.next_back() {
            for SentAction { action: signed, id, .. } in
                self.client.list_sent_actions(self.get_address(), nonce).await?
            {
                nonces.end = signed.nonce;
                if let Action::Pay(payment) = &signed.action
                    && let PaymentIdentity::Salt(salt) = payment.identity
                    && let Some(entry) = salted.get_mut(&salt)
                    && signed.action == entry.build_action()
                    && signed.verify_signature(self.client.get_network_id())
                {
                    (entry.nonce, entry.id) = (Some(signed.nonce), Some(id));
                    entry.superseded_nonce = None;
                } else if let Some(terms) = signed.action.get_transfer()
                    && !own_nonces.contains(&signed.nonce)
                {
                    transfers.entry(terms).or_insert(signed.nonce);
                }
            }
        }
        Ok(transfers)
    }

    pub(super) fn check_unsigned_entries(
        &self,
        entries: &[PayrollEntry],
    ) -> Result<(), ClientError> {
        entries.par_iter().filter(|entry| entry.nonce.is_none()).try_for_each(|entry| {
            check_recipient(entry.recipient)?;
            self.client.check_reference(&entry.reference)
        })
    }

    async fn assign_nonces(
        &self,
        account: &Account,
        entries: &mut [PayrollEntry],
        transfers: &TransferNonces,
    ) -> Result<(), ClientError> {
        let mut entries = Vec::from_iter(entries);
        entries.retain(|entry| entry.find_possible_repeat(transfers).is_none());
        // An entry below the account's nonce was either paid or superseded. The retry tells which.
        let is_due = |entry: &&PayrollEntry| {
            entry.id.is_none() && entry.nonce.is_none_or(|nonce| nonce >= account.nonce)
        };
        let due_entries = entries.iter().map(|entry| &**entry).filter(is_due).collect();
        self.check_transfers(account, due_entries, false).await?;
        let after_assigned = entries.iter().filter_map(|entry| entry.nonce?.checked_add(1));
        let first_nonce = after_assigned.fold(account.nonce, u64::max);
        for (entry, nonce) in
            entries.iter_mut().filter(|entry| entry.nonce.is_none()).zip(first_nonce..)
        {
            entry.nonce = Some(nonce);
            // An entry of era 1 gets no salt later, because its copies would each get another.
            if entry.superseded_nonce.take().is_none() && self.client.has_payment_identities() {
                entry.salt.get_or_insert_with(|| Salt(rand::random()));
            }
        }
        Ok(())
    }

    async fn pay_entries(
        &mut self,
        entries: &mut [PayrollEntry],
        indexes: &[usize],
    ) -> Result<Option<Receipt>, ClientError> {
        let mut last_receipt = None;
        let actions: Vec<_> =
            indexes.par_iter().map(|&index| self.sign_entry(&entries[index])).collect();
        let operations = actions.iter().map(|action| encode(&Operation::from(action.clone())));
        let mut submission =
            self.client.start_submission(operations.collect(), self.client.generate_affinity());
        while let Some(resolutions) = submission.receive_within_timeout().await? {
            for (position, resolution) in resolutions {
                let (entry, action) = (&mut entries[indexes[position]], &actions[position]);
                let result = match resolution {
                    Ok(inclusion) => Ok(Some(inclusion)),
                    Err(refusal) if refusal.code.is_nonce_used() => {
                        self.submit_action(action).await.map(|_| None)
                    }
                    Err(refusal) => Err(ClientError::Refused(refusal)),
                };
                match result {
                    Ok(inclusion) => {
                        entry.id = Some(submission.get_id(position));
                        last_receipt = inclusion.map(|inclusion| (inclusion, action));
                    }
                    Err(ClientError::Superseded { .. }) => {
                        entry.superseded_nonce = entry.nonce.take()
                    }
                    Err(error) => return Err(error),
                }
                self.advance_nonce(action.nonce.saturating_add(1));
            }
        }
        Ok(last_receipt.map(|(inclusion, action)| inclusion.into_receipt(action.clone().into())))
    }

    fn sign_entry(&self, entry: &PayrollEntry) -> SignedAction {
        self.sign_action(entry.nonce.expect("nonces are assigned first"), entry.build_action())
    }
}
