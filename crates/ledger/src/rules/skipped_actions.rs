//! Actions that a takeover dropped from the log, and that fail when its leaders propose them again.
//!
//! Their senders' later actions have receipts too, and need the nonce to advance. Logging the failed
//! action itself would give it a receipt, so a separate operation uses its nonce.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use tovana_protocol::base::{Transaction, TransactionPosition};
use tovana_protocol::{Amount, BaseHeight, SignedAction};
use tovana_state::{Key, ReadStore, Store};

use crate::ledger::Route;
use crate::{Account, Host, Ledger, LedgerError, Origin, Queries, get_account_key, schedule};

/// Keeps all writes out of `inner`.
struct DryRunStore<'a, S> {
    inner: &'a S,
    writes: BTreeMap<Key, Option<Vec<u8>>>,
}

/// Discards events and balance changes.
struct DryRunHost<'a, H>(&'a mut H);

impl<S: Store, H: Host> Ledger<'_, S, H> {
    pub(crate) fn skip_action(
        &mut self,
        signed: &SignedAction,
        origin: Origin,
        route: Route,
    ) -> Result<(), LedgerError> {
        let require = |condition: bool, reason| {
            condition.then_some(()).ok_or(LedgerError::InvalidSkip(reason))
        };
        require(route == Route::Segment, "it is posted on the base ledger")?;
        let is_allowed = schedule::list_takeovers(self.store).next_back().is_some_and(|takeover| {
            let age_blocks = self.store.get_logged_height().count_blocks_since(takeover.height);
            age_blocks <= self.config.parameters.inclusion_timeout
        });
        require(is_allowed, "there was no takeover in the last inclusion_timeout blocks")?;
        let (key, nonce) = (get_account_key(&signed.sender), signed.nonce);
        // A skipped action pays no fee, so it must not create an account record.
        require(self.store.contains(&key), "the sender has no account")?;
        let account = Account::read(self.store, &key);
        require(nonce == account.nonce, "nonce is not the account's next")?;
        if !self.host.verify_skipped_action(&self.config.network_id, signed) {
            return Err(LedgerError::InvalidSignature(signed.sender));
        }

        let mut store = DryRunStore { inner: &*self.store, writes: BTreeMap::new() };
        let result = Ledger::new(self.config, &mut store, &mut DryRunHost(self.host)).apply_action(
            origin,
            route,
            signed,
            true,
            (key, account),
            Amount::ZERO,
        );
        require(result.is_err(), "the action would succeed")?;
        self.store.set(key, &Account { nonce: nonce.saturating_add(1), ..account }.to_bytes());
        Ok(())
    }
}

impl<S: ReadStore> ReadStore for DryRunStore<'_, S> {
    fn read<T>(&self, key: &Key, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        match self.writes.get(key) {
            Some(value) => value.as_deref().map(read),
            None => self.inner.read(key, read),
        }
    }
}

impl<S: ReadStore> Store for DryRunStore<'_, S> {
    fn set(&mut self, key: Key, value: &[u8]) {
        self.writes.insert(key, Some(value.into()));
    }

    fn remove(&mut self, key: &Key) {
        self.writes.insert(*key, None);
    }
}

impl<H: Host> Host for DryRunHost<'_, H> {
    fn count_transactions(&mut self, height: BaseHeight) -> u32 {
        self.0.count_transactions(height)
    }

    fn read_transaction(&mut self, position: TransactionPosition) -> Option<Transaction> {
        self.0.read_transaction(position)
    }
}
