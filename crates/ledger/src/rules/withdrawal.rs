//! The creation of a withdrawal, and the proof of its connector.

use alloc::boxed::Box;

use tovana_protocol::base::{TransactionPosition, TxOut};
use tovana_protocol::{Address, Amount, Digest, Domain, Era, Payment, Withdrawal};
use tovana_state::Store;

use crate::ledger::Route;
use crate::schedule::get_active_era;
use crate::storage::{
    CONNECTOR_USES, PAYOUTS, PENDING_WITHDRAWALS, WITHDRAWAL_COUNT, WITHDRAWAL_TERMS, WITHDRAWALS,
    WITHDRAWALS_BY_CONNECTOR, WITHDRAWALS_BY_DEADLINE,
};
use crate::{
    ConnectorSpend, ConnectorUse, EntryKind, Event, Host, Ledger, LedgerError, PayoutRecord,
    PendingWithdrawal, Pool, Queries, WithdrawalId, WithdrawalState,
};

/// No account's nonce reaches this, and JSON readers still hold the values above it exactly.
const MIN_SUBSTITUTE_NONCE: u64 = 1 << 52;

impl<S: Store, H: Host> Ledger<'_, S, H> {
    /// Identifies an exit that does not use its account's nonce. Another withdrawal may have the
    /// signed one, and a quorum could then block the exit by executing that first.
    pub(crate) fn get_substitute_nonce(&self) -> u64 {
        MIN_SUBSTITUTE_NONCE + WITHDRAWAL_COUNT.get(self.store)
    }

    /// `payment` is the `Pay` that holds `withdrawal`, if any.
    pub(crate) fn create_withdrawal(
        &mut self,
        id: WithdrawalId,
        withdrawal: &Withdrawal,
        payment: Option<&Payment>,
        route: Route,
    ) -> Result<(), LedgerError> {
        let use_key = (id.sender, withdrawal.connector.outpoint);
        let compute_copy_digest = || hash_request(&id.sender, withdrawal, payment);
        match CONNECTOR_USES.get(self.store, &use_key) {
            // A forced import has executed the posted copy of this withdrawal. The logged copy only
            // uses its nonce, so that later receipts stay valid. It pays no fee, so clearing
            // `copy_digest` refuses any further copy.
            Some(ConnectorUse { nonce, copy_digest: Some(digest) })
                if route == Route::Segment && digest == compute_copy_digest() =>
            {
                CONNECTOR_USES.set(
                    self.store,
                    &use_key,
                    &ConnectorUse { nonce, copy_digest: None },
                );
                return Ok(());
            }
            Some(ConnectorUse { nonce, .. }) => {
                return Err(LedgerError::DuplicateWithdrawal { nonce });
            }
            None => {}
        }
        let total = withdrawal.amount.checked_add(withdrawal.fee);
        let payout = self.check_withdrawal(&id, withdrawal, route)?;
        let total = total.ok_or(LedgerError::AmountOverflow)?;
        self.debit_account(&id.sender, total, Pool::PendingWithdrawals, EntryKind::Withdrawal)?;

        let sequence = WITHDRAWAL_COUNT.get(self.store);
        WITHDRAWAL_COUNT.set(self.store, &sequence.saturating_add(1));
        let is_forced = route == Route::BaseTransaction;
        if self.config.rules.identifies_withdrawals_by_connector() {
            CONNECTOR_USES.set(
                self.store,
                &use_key,
                &ConnectorUse { nonce: id.nonce, copy_digest: is_forced.then(compute_copy_digest) },
            );
        } else {
            WITHDRAWAL_TERMS.set(self.store, &hash_terms(&id.sender, withdrawal), &id.nonce);
        }
        let pending = PendingWithdrawal {
            id,
            sequence,
            withdrawal: withdrawal.clone(),
            created_height: self.store.get_imported_height(),
            is_forced,
            verified_height: None,
        };
        let event = Event::WithdrawalCreated { id, withdrawal: Box::new(withdrawal.clone()) };
        self.host.emit_event(event);
        if let Some(payout) = payout {
            self.credit_payer(&pending, Some(payout.payer), payout.txid, Amount::ZERO);
        } else {
            WITHDRAWALS.set(self.store, &id, &WithdrawalState::Pending(Box::new(pending)));
            PENDING_WITHDRAWALS.push_back(self.store, (), id);
            WITHDRAWALS_BY_CONNECTOR.push_back(self.store, withdrawal.connector.outpoint, id);
            if self.config.rules.expires_pending_withdrawals() {
                WITHDRAWALS_BY_DEADLINE.push_back(self.store, withdrawal.connector_deadline, id);
            }
        }
        Ok(())
    }

    /// Returns the Payout that has already paid the withdrawal, if any.
    pub(super) fn check_withdrawal(
        &self,
        id: &WithdrawalId,
        withdrawal: &Withdrawal,
        route: Route,
    ) -> Result<Option<PayoutRecord>, LedgerError> {
        if withdrawal.amount == Amount::ZERO {
            return Err(LedgerError::ZeroAmount);
        }
        let limit = self.config.rules.get_max_withdrawal_amount(&self.config.parameters);
        if withdrawal.amount > limit {
            return Err(LedgerError::WithdrawalTooLarge { amount: withdrawal.amount, limit });
        }
        let (fee, minimum) = (withdrawal.fee, self.config.parameters.min_withdrawal_fee);
        if fee < minimum {
            return Err(LedgerError::FeeTooLow { fee, minimum });
        }
        let payment = withdrawal.build_payment().ok_or(LedgerError::AmountOverflow)?;
        if let Some(nonce) = WITHDRAWAL_TERMS.get(self.store, &hash_terms(&id.sender, withdrawal)) {
            return Err(LedgerError::DuplicateWithdrawal { nonce });
        }
        let connector = withdrawal.connector.outpoint;
        let (deadline, imported) =
            (withdrawal.connector_deadline, self.store.get_imported_height());
        // Where no nonce cancels a withdrawal, its deadline must, whoever pays it afterwards.
        let has_binding_deadline = || match route {
            Route::BaseTransaction => self.config.rules.identifies_withdrawals_by_connector(),
            Route::Segment => {
                get_active_era(self.store, self.config, imported.next()) >= Era::Three
            }
        };
        let is_cancelled = |payout: &PayoutRecord| {
            has_binding_deadline()
                && payout.height.unwrap_or(imported).min(self.get_execution_height(route))
                    > deadline
        };
        match PAYOUTS.get(self.store, &connector) {
            Some(payout) if TxOut::to_key(payout.destination, payout.amount) != payment => {
                Err(LedgerError::ConnectorSpent(connector))
            }
            Some(payout) if !is_cancelled(&payout) => Ok(Some(payout)),
            None if deadline > self.get_execution_height(route) => Ok(None),
            _ => Err(LedgerError::DeadlinePassed { deadline, imported }),
        }
    }

    pub(crate) fn prove_connector(
        &mut self,
        id: WithdrawalId,
        position: TransactionPosition,
        route: Route,
    ) -> Result<(), LedgerError> {
        let mut pending = self
            .store
            .get_pending_withdrawal(&id)
            .ok_or(LedgerError::WithdrawalNotPending { sender: id.sender, nonce: id.nonce })?;
        let tagged = self.read_proved_transaction(position, route)?;
        let connector = pending.withdrawal.connector;
        let inputs = &tagged.transaction.inputs;
        if let Some(index) = inputs.iter().position(|it| it.previous_output == connector.outpoint) {
            let premium = self.compute_premium(&pending, position.height);
            self.resolve_withdrawal(&pending, &ConnectorSpend::new(&tagged, index), premium);
            return Ok(());
        }
        let output = tagged.transaction.outputs.get(connector.outpoint.vout as usize);
        if output != Some(&connector.to_output()) || tagged.get_txid() != connector.outpoint.txid {
            let TransactionPosition { height, index } = position;
            return Err(LedgerError::UnrelatedTransaction { height, index });
        }
        if pending.verified_height.is_some() {
            return Err(LedgerError::ConnectorAlreadyVerified(connector.outpoint));
        }
        if !pending.withdrawal.verify_connector_signature() {
            return Err(LedgerError::InvalidConnectorSignature(connector.outpoint));
        }
        pending.verified_height = Some(self.store.get_imported_height());
        WITHDRAWALS_BY_DEADLINE.remove(self.store, pending.withdrawal.connector_deadline, id);
        WITHDRAWALS.set(self.store, &id, &WithdrawalState::Pending(Box::new(pending)));
        self.host.emit_event(Event::ConnectorVerified { id });
        Ok(())
    }
}

/// Covers all that a receipt of the withdrawal attests, but its deadline and nonce.
fn hash_request(sender: &Address, withdrawal: &Withdrawal, payment: Option<&Payment>) -> Digest {
    let label = payment.map(|payment| (payment.identity, &payment.reference));
    Digest::hash_value(Domain::StateKey, &(hash_terms(sender, withdrawal), label))
}

/// Identifies a withdrawal whatever its nonce, so that a wallet that signs it again is not debited
/// twice for one payment. Refusing the copy costs no payer anything: the original pays the same.
pub(super) fn hash_terms(sender: &Address, withdrawal: &Withdrawal) -> Digest {
    let Withdrawal { connector, destination, amount, fee, .. } = withdrawal;
    Digest::hash_value(Domain::StateKey, &(sender, connector, destination, amount, fee))
}
