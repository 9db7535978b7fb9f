//! The executor, and the dispatch of operations to their rules.

use alloc::vec::Vec;

use tovana_protocol::{
    Action, Address, Amount, BaseHeight, Digest, Operation, Segment, Signature, SignedAction,
};
use tovana_state::{Key, ReadStore, Store};

use crate::import::TaggedTransaction;
use crate::rules::nonces::NonceUse;
use crate::storage::{SKIPPED_NONCE_RANGES, TOTALS};
use crate::{
    Account, BalanceChange, Config, EntryKind, Host, LedgerError, Origin, Pool, Queries,
    WithdrawalId, get_account_key,
};

/// The number of operations whose tree paths fit in a core's cache together.
pub const PREFETCH_BATCH_LENGTH: usize = 64;

/// Warms the cache for up to [`PREFETCH_BATCH_LENGTH`] operations that are about to execute.
pub fn prefetch_accounts<'a>(
    store: &impl ReadStore,
    operations: impl IntoIterator<Item = &'a Operation>,
) {
    store.prefetch(&list_transfer_keys(operations));
}

/// Lists the keys that the transfers among `operations` write if they succeed.
pub fn list_transfer_keys<'a>(operations: impl IntoIterator<Item = &'a Operation>) -> Vec<Key> {
    let mut keys = Vec::with_capacity(2 * PREFETCH_BATCH_LENGTH);
    for operation in operations {
        if let Operation::Signed(signed) = operation
            && let Some((recipient, _)) = signed.action.get_transfer()
        {
            keys.extend([&signed.sender, &recipient].map(get_account_key));
        }
    }
    keys
}

/// How an operation reached the ledger.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Route {
    Segment,
    BaseTransaction,
}

/// Executes steps against a store. A `Ledger` holds only caches, so it may be dropped between
/// steps.
pub struct Ledger<'a, S, H> {
    pub(crate) config: &'a Config,
    pub(crate) store: &'a mut S,
    pub(crate) host: &'a mut H,
    /// The transaction of the previous import step, so that its next slice needs no parsing.
    pub(crate) current_transaction: Option<TaggedTransaction>,
    /// The cost of the base transaction that the last operation read, or of its search.
    pub(crate) proof_cost: u64,
    /// During a retry of deferred actions: the height against which they expire.
    pub(crate) retry_height: Option<BaseHeight>,
    is_known_open: bool,
}

impl<'a, S: Store, H: Host> Ledger<'a, S, H> {
    pub fn new(config: &'a Config, store: &'a mut S, host: &'a mut H) -> Self {
        Self {
            config,
            store,
            host,
            current_transaction: None,
            proof_cost: 0,
            retry_height: None,
            is_known_open: false,
        }
    }

    /// Executes every step of a segment, and returns the failures with their operation indexes.
    ///
    /// A failure changes at most a nonce. Settlement ignores it, and an operator does not vote for its block.
    pub fn execute_segment(
        &mut self,
        segment_index: u64,
        segment: &Segment,
    ) -> Vec<(usize, LedgerError)> {
        let origin = Origin::Segment(segment_index);
        let mut failures = Vec::new();
        if let Segment::Import(height) = segment {
            failures.extend(self.import_block(origin, *height).err().map(|error| (0, error)));
        }
        let mut indexes = 0..;
        for batch in segment.get_operations().chunks(PREFETCH_BATCH_LENGTH) {
            let decoded: Vec<_> = batch.iter().map(|bytes| Operation::decode(bytes)).collect();
            prefetch_accounts(self.store, decoded.iter().flatten());
            for (operation, index) in decoded.into_iter().zip(&mut indexes) {
                let result = (operation.map_err(LedgerError::MalformedOperation))
                    .and_then(|operation| self.execute_logged(origin, &operation));
                failures.extend(result.err().map(|error| (index, error)));
            }
        }
        failures
    }

    /// One step: decodes and executes an operation of a segment.
    pub fn execute_encoded(&mut self, origin: Origin, bytes: &[u8]) -> Result<(), LedgerError> {
        let operation = Operation::decode(bytes).map_err(LedgerError::MalformedOperation)?;
        self.execute_logged(origin, &operation)
    }

    /// One step: executes an operation that is in a segment, whether it succeeds or not.
    pub fn execute_logged(
        &mut self,
        origin: Origin,
        operation: &Operation,
    ) -> Result<(), LedgerError> {
        self.dispatch_logged(origin, Route::Segment, operation)
    }

    /// Executes a candidate for a segment. An error changes nothing, so the caller can leave it out.
    pub fn execute_operation(
        &mut self,
        origin: Origin,
        operation: &Operation,
    ) -> Result<(), LedgerError> {
        self.dispatch_operation(origin, Route::Segment, operation, true)?;
        self.charge_proof(Route::Segment, operation);
        self.charge_costly_operation(Route::Segment, operation, &Ok(()));
        Ok(())
    }

    /// A failed proof may have read a transaction too, so it counts toward the limit.
    pub(crate) fn dispatch_logged(
        &mut self,
        origin: Origin,
        route: Route,
        operation: &Operation,
    ) -> Result<(), LedgerError> {
        let result = self.dispatch_operation(origin, route, operation, false);
        self.charge_proof(route, operation);
        self.charge_costly_operation(route, operation, &result);
        result
    }

    /// Each rule makes all of its checks before its first write.
    fn dispatch_operation(
        &mut self,
        origin: Origin,
        route: Route,
        operation: &Operation,
        is_candidate: bool,
    ) -> Result<(), LedgerError> {
        self.proof_cost = 0;
        self.config.rules.check_variant(operation).map_err(LedgerError::MalformedOperation)?;
        self.check_operation_quota(route, operation)?;
        match operation {
            Operation::Signed(signed) => self.execute_action(origin, route, signed, is_candidate),
            Operation::RegisterVault(certificate) => self.register_vault(certificate, route),
            &Operation::ProveConnector { sender, nonce, position } => {
                self.prove_connector(WithdrawalId { sender, nonce }, position, route)
            }
            Operation::RedeemAmount(signed) => self.redeem_amount(signed, origin, route),
            Operation::SkipAction(signed) => self.skip_action(signed, origin, route),
            Operation::Heartbeat(heartbeat) => self.record_heartbeat(heartbeat),
            Operation::ReportEquivocation(evidence) => self.slash_equivocators(evidence),
            Operation::CancelRegistration(conflict) => self.cancel_registration(conflict, route),
        }
    }

    fn execute_action(
        &mut self,
        origin: Origin,
        route: Route,
        signed: &SignedAction,
        is_candidate: bool,
    ) -> Result<(), LedgerError> {
        let SignedAction { sender, nonce, ref action, .. } = *signed;
        let key = get_account_key(&sender);
        let account = Account::read(self.store, &key);
        let nonce_use = self.authorize_action(route, signed, &account)?;
        let next_nonce = match nonce_use {
            NonceUse::Advances => nonce.saturating_add(1),
            NonceUse::Ignored | NonceUse::Shared | NonceUse::Skipped => account.nonce,
        };
        let has_own_nonce = matches!(nonce_use, NonceUse::Advances | NonceUse::Skipped);
        let expected_nonce = account.nonce;
        let account = Account { nonce: next_nonce, ..account };
        let result =
            self.apply_action(origin, route, signed, has_own_nonce, (key, account), Amount::ZERO);
        if result.is_ok() || (!is_candidate && self.is_overtaken(route)) {
            // A transfer that succeeds has written the nonce with the balance.
            if result.is_err() || !matches!(action, Action::Transfer { .. }) {
                let account = Account { nonce: next_nonce, ..Account::read(self.store, &key) };
                self.store.set(key, &account.to_bytes());
            }
            if has_own_nonce && nonce > expected_nonce {
                SKIPPED_NONCE_RANGES.set(self.store, &(sender, expected_nonce), &nonce);
            }
            self.record_forced_exit(route, signed, nonce_use);
            self.defer_payment(signed, has_own_nonce, &result);
        }
        result
    }

    /// Checks no signature or nonce. A transfer writes the sender's `account` under `key`, and also
    /// pays `extra_fee`.
    pub(crate) fn apply_action(
        &mut self,
        origin: Origin,
        route: Route,
        signed: &SignedAction,
        has_own_nonce: bool,
        (key, account): (Key, Account),
        extra_fee: Amount,
    ) -> Result<(), LedgerError> {
        let SignedAction { sender, nonce, ref action, .. } = *signed;
        self.check_action_quota(route, action)?;
        let needs_substitute = !has_own_nonce && action.get_withdrawal().is_some();
        let nonce = if needs_substitute { self.get_substitute_nonce() } else { nonce };
        match action {
            Action::Transfer { recipient, amount } => {
                self.transfer_funds(&sender, key, account, recipient, *amount, extra_fee)
            }
            Action::Withdraw(withdrawal) => {
                self.create_withdrawal(WithdrawalId { sender, nonce }, withdrawal, None, route)
            }
            Action::Redeem { vault_indexes } => self.redeem_vaults(sender, vault_indexes, origin),
            Action::Join(application) => self.queue_member(sender, application, None),
            Action::JoinWithProof { application, key_proof, root_proof } => {
                self.queue_member(sender, application, Some((key_proof, root_proof)))
            }
            Action::Leave => self.give_notice(sender),
            Action::ReleaseStake => self.release_stake(sender),
            Action::BondWatcher { endpoint } => self.bond_watcher(sender, endpoint),
            Action::Announce { endpoint } => self.announce_endpoint(sender, endpoint),
            Action::Pay(payment) => self.execute_payment(sender, nonce, payment, route, extra_fee),
        }
    }

    fn authorize_action(
        &mut self,
        route: Route,
        signed: &SignedAction,
        account: &Account,
    ) -> Result<NonceUse, LedgerError> {
        let network_id = &self.config.network_id;
        let (actual, expected) = (signed.network_prefix, network_id.get_prefix());
        if actual != expected {
            return Err(LedgerError::WrongNetwork { actual, expected });
        }
        let is_signed = match route {
            Route::Segment => self.host.verify_action(network_id, signed),
            Route::BaseTransaction => {
                let message = signed.build_signed_message(network_id);
                self.host.verify_signature(&signed.sender, &message, &signed.signature)
            }
        };
        if !is_signed {
            return Err(LedgerError::InvalidSignature(signed.sender));
        }
        let nonce_use = self.check_nonce(route, signed, account.nonce)?;
        if !matches!(signed.action, Action::Announce { .. }) {
            self.check_open()?;
        }
        Ok(nonce_use)
    }

    /// Returns the height against which an operation that took `route` expires.
    pub(crate) fn get_execution_height(&self, route: Route) -> BaseHeight {
        self.retry_height.unwrap_or_else(|| match route {
            Route::Segment => self.store.get_logged_height(),
            Route::BaseTransaction => self.store.get_imported_height(),
        })
    }

    pub(crate) fn check_open(&mut self) -> Result<(), LedgerError> {
        self.is_known_open = self.is_known_open || self.store.is_open();
        self.is_known_open.then_some(()).ok_or(LedgerError::NotOpen)
    }

    pub(crate) fn check_signature(
        &mut self,
        signer: &Address,
        digest: &Digest,
        signature: &Signature,
    ) -> Result<(), LedgerError> {
        let is_valid = self.host.verify_signature(signer, &digest.0, signature);
        is_valid.then_some(()).ok_or(LedgerError::InvalidSignature(*signer))
    }

    /// Writes nothing on failure, so it is the last check of a rule and its first write.
    pub(crate) fn debit_account(
        &mut self,
        address: &Address,
        amount: Amount,
        target: Pool,
        kind: EntryKind,
    ) -> Result<(), LedgerError> {
        let balance = self.reduce_balance(address, amount)?;
        let change = BalanceChange::new(*address, kind, balance);
        self.host.record_change(BalanceChange { debit: amount, ..change });
        self.move_funds(Pool::Balances, target, amount);
        Ok(())
    }

    pub(crate) fn credit_account(
        &mut self,
        address: &Address,
        amount: Amount,
        source: Pool,
        kind: EntryKind,
    ) {
        if amount != Amount::ZERO {
            self.add_balance(address, amount, kind);
            self.move_funds(source, Pool::Balances, amount);
        }
    }

    /// Leaves the totals unchanged, so the caller takes `amount` from a pool or another balance.
    pub(crate) fn add_balance(&mut self, address: &Address, amount: Amount, kind: EntryKind) {
        if amount != Amount::ZERO {
            let balance = Account::add_balance(self.store, address, amount);
            let change = BalanceChange::new(*address, kind, balance);
            self.host.record_change(BalanceChange { credit: amount, ..change });
        }
    }

    /// Returns the new balance, for the caller to record.
    pub(crate) fn reduce_balance(
        &mut self,
        address: &Address,
        amount: Amount,
    ) -> Result<Amount, LedgerError> {
        let key = get_account_key(address);
        let mut account = Account::read(self.store, &key);
        account.balance = subtract_balance(account.balance, amount)?;
        self.store.set(key, &account.to_bytes());
        Ok(account.balance)
    }

    pub(crate) fn move_funds(&mut self, source: Pool, target: Pool, amount: Amount) {
        TOTALS.update(self.store, |totals| totals.move_funds(source, target, amount));
    }
}

pub(crate) fn subtract_balance(balance: Amount, required: Amount) -> Result<Amount, LedgerError> {
    balance.checked_sub(required).ok_or(LedgerError::InsufficientBalance { balance, required })
}
