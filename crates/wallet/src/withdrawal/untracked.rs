//! The unpaid withdrawals that only the nodes know, such as those of another device.

use std::collections::HashSet;

use tovana_protocol::base::OutPoint;
use tovana_protocol::{Amount, Withdrawal};

use super::keys::read_row;
use crate::call::Call;
use crate::{
    Attempt, Error, Method, Payee, Proof, Record, Row, Signer, State, Store, StoreError, Terms,
    Transport, UnpaidWithdrawal,
};

/// How many of the newest records are compared with the nodes' list of unpaid withdrawals. The
/// ledger sees a Payout a few blocks after the wallet does.
const RECENT_RECORD_COUNT: usize = 256;

/// The unfinished and the recent withdrawals of a store.
#[derive(Default)]
pub struct KnownWithdrawals {
    connectors: HashSet<OutPoint>,
    nonces: HashSet<u64>,
}

impl KnownWithdrawals {
    pub async fn load(store: &impl Store) -> Result<Self, StoreError> {
        let (mut records, mut known) = (store.list_unfinished().await?, Self::default());
        records.extend(store.list_records(None, RECENT_RECORD_COUNT).await?);
        for state in records.iter().flat_map(Record::list_states) {
            known.connectors.extend(state.get_attempt().map(|it| it.withdrawal.connector.outpoint));
            if let State::Executed { nonce, .. } | State::Paid(Proof { nonce: Some(nonce), .. }) =
                state
            {
                known.nonces.insert(*nonce);
            }
        }
        Ok(known)
    }

    /// Returns whether `withdrawal` was unknown. `debited_nonce` is `None` if it is only posted.
    pub fn insert(&mut self, withdrawal: &Withdrawal, debited_nonce: Option<u64>) -> bool {
        self.connectors.insert(withdrawal.connector.outpoint)
            && debited_nonce.is_none_or(|nonce| !self.nonces.contains(&nonce))
    }
}

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Returns the unpaid withdrawals of the account that the store lacks.
    pub(crate) async fn find_untracked(&self, is_forced: bool) -> Result<Option<Record>, Error> {
        let (unpaid, store) = (self.transport.list_unpaid_withdrawals().await?, &self.engine.store);
        if unpaid.is_empty() {
            return Ok(None);
        }
        let mut known = KnownWithdrawals::load(store).await?;
        let (tip, mut rows, mut fee) =
            (self.transport.read_base_tip().await?, Vec::new(), Amount::ZERO);
        for UnpaidWithdrawal { nonce, withdrawal, signed, is_debited } in unpaid {
            if !known.insert(&withdrawal, is_debited.then_some(nonce)) {
                continue;
            }
            let terms = Terms::new(Payee::Base(withdrawal.destination), withdrawal.amount);
            let row =
                signed.as_ref().and_then(|it| read_row(&it.action)).unwrap_or(Row::new(terms));
            fee = withdrawal.fee;
            let is_watch_only = signed.is_none() || !is_debited;
            let attempt = Box::new(Attempt { withdrawal, nonce, height: tip, is_watch_only });
            let state = match is_debited {
                true => State::Executed { nonce, attempt: Some(attempt) },
                false => State::Attempted(attempt),
            };
            rows.push(Row { state, ..row });
        }
        let record =
            Record::new("untracked".to_owned(), Method::Withdrawal { fee, is_forced }, rows);
        Ok(Some(record).filter(|record| !record.rows.is_empty()))
    }
}
