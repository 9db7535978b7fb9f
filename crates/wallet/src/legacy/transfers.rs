//! The unfinished transfers of released wallets.
//!
//! A row without a key keeps its nonce until another operation has used it. It is then signed with
//! the account's next nonce, alone, after every earlier action has been compared with it. So copies
//! of one store pay it once.

use std::collections::{HashMap, HashSet};

use bitcoin::hashes::{Hash as _, sha256};
use tovana_client::api::batch::MAX_BATCH_OPERATIONS;
use tovana_client::{ClientError, IdempotencyKey};
use tovana_protocol::{Action, PaymentIdentity, encode};

use crate::call::Call;
use crate::chain::{build_transfer, read_terms};
use crate::pipeline::BatchEnd;
use crate::{
    Error, ExecutedAction, Failure, Kind, Method, Payee, Record, Signer, State, Store, Transport,
};

/// How much of the account's history has been compared with a record.
#[derive(Default)]
pub(crate) struct Search {
    /// The account's next nonce.
    end: u64,
    /// The newest transfer of 1 to the wallet itself, with which released wallets cancel.
    cancellation_nonce: Option<u64>,
    /// The nonces of the transfers that the store counts as rows of other payments.
    foreign_nonces: Option<HashSet<u64>>,
    /// By row index: an equal transfer under another nonce, and whether it has the payroll's name.
    equal_transfers: HashMap<usize, (ExecutedAction, bool)>,
}

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Pays or cancels the open rows of `record`.
    pub(crate) async fn pay_legacy(&self, record: &mut Record) -> Result<(), Error> {
        let _lock = self.lock_nonces().await?;
        let (mut search, mut progress) = (Search::default(), (0, self.transport.get_time()));
        loop {
            self.refresh_legacy(record, &mut search).await?;
            let is_abandoned = record.method == Method::LegacyTransfers { is_abandoned: true };
            if record.is_finished() || is_abandoned && !record.is_cancelling {
                return Ok(());
            }
            // Such a row's own signature is still valid, so only a cancellation ends it.
            if let Some((equal, _)) = search.equal_transfers.values().next()
                && !record.is_cancelling
            {
                return Err(Error::PossibleRepeat { nonce: equal.signed.nonce });
            }
            if search.end > progress.0 {
                progress = (search.end, self.transport.get_time());
            }
            let (indexes, sent) = match record.is_cancelling {
                true => {
                    let action = build_transfer(&self.build_cancellation(false), None);
                    let signed =
                        self.sign_action(search.end, action, self.transport.generate_entropy());
                    (Vec::new(), vec![self.register_action(signed.await?)])
                }
                false => self.sign_legacy(record, search.end).await?,
            };
            let batch = self.submit_signed(sent).await;
            for (position, executed) in &batch.included {
                if let Some(&index) = indexes.get(*position) {
                    record.rows[index].state = self.accept_transfer(executed);
                }
            }
            let cause = match batch.end {
                BatchEnd::Stopped(error) => return Err(error.into()),
                BatchEnd::Conflict(error) => error.to_string(),
                _ => format!("no node shows that nonce {} is used", search.end),
            };
            self.wait_for_retry(progress.1, &cause).await?;
        }
    }

    /// Signs the rows that have the nonces from `next_nonce` on, or else one that has no nonce.
    async fn sign_legacy(
        &self,
        record: &mut Record,
        next_nonce: u64,
    ) -> Result<(Vec<usize>, Vec<ExecutedAction>), Error> {
        let mut indexes = HashMap::new();
        for (index, row) in record.rows.iter().enumerate().rev() {
            if let State::Legacy { nonce, .. } = row.state {
                indexes.insert(nonce, index);
            }
        }
        if !indexes.contains_key(&Some(next_nonce)) {
            let index =
                *indexes.get(&None).ok_or(ClientError::UnknownAction { nonce: next_nonce })?;
            if let State::Legacy { nonce, .. } = &mut record.rows[index].state {
                *nonce = Some(next_nonce);
            }
            indexes.insert(Some(next_nonce), index);
            self.save_record(record).await?;
        }
        let indexes = (next_nonce..).map_while(|nonce| indexes.get(&Some(nonce)).copied());
        let (indexes, mut sent): (Vec<_>, _) =
            (indexes.take(MAX_BATCH_OPERATIONS).collect(), Vec::new());
        for (row, nonce) in indexes.iter().map(|&index| &record.rows[index]).zip(next_nonce..) {
            let State::Legacy { salt, .. } = row.state else { continue };
            let action = build_transfer(&row.terms, salt.map(PaymentIdentity::Salt));
            sent.push(self.register_action(self.sign_action(nonce, action, [0; 32]).await?));
        }
        Ok((indexes, sent))
    }

    /// Compares the open rows of `record` with the actions that `search` has not covered.
    pub(crate) async fn refresh_legacy(
        &self,
        record: &mut Record,
        search: &mut Search,
    ) -> Result<(), Error> {
        let (mut open_indexes, mut own_nonces, mut start) =
            (HashMap::<_, Vec<_>>::new(), HashSet::new(), u64::MAX);
        for (index, row) in record.rows.iter().enumerate() {
            match row.state {
                State::Legacy { first_nonce, salt, .. } => {
                    open_indexes.entry((row.terms.clone(), salt)).or_default().push(index);
                    start = start.min(first_nonce);
                }
                State::Paid(proof) => own_nonces.extend(proof.nonce),
                _ => {}
            }
        }
        if search.foreign_nonces.is_none() {
            // In era 1, equal transfers with one nonce are one operation, which pays only one of them.
            let is_foreign = |it: &Record| it.id != record.id && it.get_kind() == Kind::Transfer;
            search.foreign_nonces = Some(self.list_paid_nonces(is_foreign).await?);
        }
        own_nonces.extend(search.foreign_nonces.iter().flatten());
        let own_key = IdempotencyKey::from_text(&record.id).ok();
        let end = self.transport.read_account(true).await?.nonce.max(search.end);
        for executed in self.list_actions_between(start.max(search.end), end).await? {
            let (signed, used_nonce) = (&executed.signed, executed.signed.nonce);
            let terms = read_terms(&signed.action).filter(|_| !own_nonces.contains(&used_nonce));
            let Some(terms) = terms else { continue };
            // After an upgrade, another device may have paid the file under its name, or under one
            // that a released wallet has generated.
            let (salt, key) = match &signed.action {
                Action::Pay(payment) => match payment.identity {
                    PaymentIdentity::Salt(salt) => (Some(salt), None),
                    PaymentIdentity::Key { key, .. } => (None, Some(IdempotencyKey(key))),
                    _ => continue,
                },
                _ => (None, None),
            };
            if key.is_some_and(|key| Some(key) != own_key && !key.is_generated()) {
                continue;
            }
            let is_cancellation = terms == self.build_cancellation(false);
            let indexes = open_indexes.get(&(terms, salt)).map_or(&[][..], Vec::as_slice);
            let mut indexes = indexes.iter().copied().filter(|&it| record.rows[it].state.is_open());
            let exact = indexes.clone().find(|&index| {
                let has_nonce = matches!(record.rows[index].state, State::Legacy { nonce, .. } if nonce == Some(used_nonce));
                salt.is_some() || key.is_none() && has_nonce
            });
            // Released wallets signed without entropy, and later ones always add some.
            match exact.or_else(|| indexes.find(|it| !search.equal_transfers.contains_key(it))) {
                Some(index)
                    if salt.is_some()
                        || key.is_some()
                        || self.has_entropy(signed, [0; 32]).await? =>
                {
                    if exact.is_some() {
                        record.rows[index].state = self.accept_transfer(&executed);
                        search.equal_transfers.remove(&index);
                    } else {
                        let has_name = key.is_some() && key == own_key;
                        search.equal_transfers.insert(index, (executed, has_name));
                    }
                }
                _ if is_cancellation => search.cancellation_nonce = Some(used_nonce),
                _ => {}
            }
        }
        search.end = end;
        let is_abandoned = record.method == Method::LegacyTransfers { is_abandoned: true };
        for (index, row) in record.rows.iter_mut().enumerate() {
            if let State::Legacy { first_nonce, nonce, .. } = &mut row.state
                && *nonce < Some(end)
            {
                *nonce = None;
                if let Some((equal, has_name)) = search.equal_transfers.remove(&index) {
                    row.state = match has_name {
                        true => self.accept_transfer(&equal),
                        false => {
                            State::Failed(Failure::PossibleRepeat { nonce: equal.signed.nonce })
                        }
                    };
                } else if search.cancellation_nonce >= Some(*first_nonce) {
                    row.state = State::Failed(Failure::Cancelled);
                } else if is_abandoned {
                    row.state = State::Failed(Failure::Superseded);
                }
            }
        }
        Ok(())
    }

    /// Lists the nonces of the paid rows of the stored records for which `is_selected` holds.
    pub(super) async fn list_paid_nonces(
        &self,
        is_selected: impl Fn(&Record) -> bool,
    ) -> Result<HashSet<u64>, Error> {
        let mut records = self.engine.store.list_records(None, usize::MAX).await?;
        records.retain(is_selected);
        let get_nonce =
            |state: &State| if let State::Paid(proof) = state { proof.nonce } else { None };
        Ok(records.iter().flat_map(Record::list_states).filter_map(get_nonce).collect())
    }

    /// A released wallet cancelled or replaced a keyed payroll with a transfer that names its key.
    pub(crate) async fn apply_legacy_cancellation(&self, record: &mut Record) -> Result<(), Error> {
        let Method::Chained { key, legacy_nonce: Some(start), chain } = record.method else {
            return Ok(());
        };
        if record.is_finished() {
            return Ok(());
        }
        let get_terms = |row: &crate::Row| match row.terms.payee {
            Payee::Account(recipient) => {
                Some(((recipient, row.terms.amount), row.terms.reference.clone()))
            }
            Payee::Base(_) => None,
        };
        let mut terms: Vec<_> = record.rows.iter().filter_map(get_terms).collect();
        terms.sort_unstable();
        let prefix = format!("cancels payroll {}", key.0);
        let exception = format!("{prefix} except version {}", sha256::Hash::hash(&encode(&terms)));
        let end = self.transport.read_account(true).await?.nonce.max(start);
        let actions = self.list_actions_between(start, end).await?;
        let mut references = actions.iter().map(|it| it.signed.action.get_reference());
        match references.rfind(|it| it.starts_with(&prefix)).is_some_and(|it| it != exception) {
            true => record.is_cancelling = true,
            false => record.method = Method::Chained { key, legacy_nonce: Some(end), chain },
        }
        Ok(())
    }

    /// Lists the account's actions with the nonces `start..end`, oldest first.
    async fn list_actions_between(
        &self,
        start: u64,
        mut end: u64,
    ) -> Result<Vec<ExecutedAction>, Error> {
        let mut actions = Vec::new();
        while end > start {
            let page = self.transport.list_actions(end - 1).await?;
            end = end.saturating_sub(page.len() as u64);
            actions.extend(page.into_iter().flatten().filter(|it| it.signed.nonce >= start));
        }
        actions.reverse();
        Ok(actions)
    }
}
