//! Which nonce an action needs, and what it does to its account's.
//!
//! Forced imports overtake operations that already have receipts. In era 2 that must not cost them
//! their nonces: until the log imports again, each may share a nonce with a forced exit or skip the
//! nonce of one, and uses its own even if it fails. Otherwise one exit or failure would void all of
//! its sender's later receipts.

use tovana_protocol::SignedAction;
use tovana_state::Store;

use crate::ledger::Route;
use crate::storage::{FORCED_EXITS, FORCED_IMPORT_COUNT, SKIPPED_NONCE_RANGES};
use crate::{ForcedExit, Host, Ledger, LedgerError, Queries};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NonceUse {
    /// The account's nonce becomes the next after the action's.
    Advances,
    /// A posted withdrawal with another nonce than its account's.
    Ignored,
    /// A logged action whose nonce a forced exit has used.
    Shared,
    /// A deferred posted action whose nonce a logged action has skipped.
    Skipped,
}

impl<S: Store, H: Host> Ledger<'_, S, H> {
    pub(crate) fn check_nonce(
        &self,
        route: Route,
        signed: &SignedAction,
        expected: u64,
    ) -> Result<NonceUse, LedgerError> {
        let nonce = signed.nonce;
        let find_exit = |nonce| {
            let exit = FORCED_EXITS.get(self.store, &(signed.sender, nonce))?;
            (self.is_overtaken(route) && exit.logged_height == self.store.get_logged_height())
                .then_some(exit)
        };
        if nonce == expected {
            Ok(NonceUse::Advances)
        } else if route == Route::BaseTransaction
            && self.config.rules.ignores_posted_nonce(&signed.action)
        {
            Ok(NonceUse::Ignored)
        } else if self.retry_height.is_some()
            && SKIPPED_NONCE_RANGES.contains(self.store, &(signed.sender, nonce))
        {
            Ok(NonceUse::Skipped)
        } else if nonce < expected {
            let exit = find_exit(nonce).filter(|exit| exit.has_used_nonce);
            exit.map(|_| NonceUse::Shared).ok_or(LedgerError::NonceUsed { nonce, expected })
        } else {
            // The replicas imported that exit in order, so for them it used its nonce.
            let exit = find_exit(nonce - 1);
            exit.map(|_| NonceUse::Advances).ok_or(LedgerError::NonceGap { nonce, expected })
        }
    }

    /// Removes the nonce of an executed exit from its skipped range, so that no other exit uses it.
    pub(super) fn use_skipped_nonce(&mut self, &SignedAction { sender, nonce, .. }: &SignedAction) {
        let Some(end) = SKIPPED_NONCE_RANGES.get(self.store, &(sender, nonce)) else { return };
        SKIPPED_NONCE_RANGES.remove(self.store, &(sender, nonce));
        if nonce + 1 < end {
            SKIPPED_NONCE_RANGES.set(self.store, &(sender, nonce + 1), &end);
        }
    }

    /// Whether an operation that took `route` is logged, and follows a forced import.
    pub(crate) fn is_overtaken(&self, route: Route) -> bool {
        route == Route::Segment && FORCED_IMPORT_COUNT.get(self.store) > 0
    }

    /// Records a forced exit, or that its nonce has been shared. `signed` has executed.
    pub(crate) fn record_forced_exit(
        &mut self,
        route: Route,
        signed: &SignedAction,
        nonce_use: NonceUse,
    ) {
        let (key, has_used_nonce) =
            ((signed.sender, signed.nonce), nonce_use == NonceUse::Advances);
        if nonce_use == NonceUse::Shared {
            FORCED_EXITS.remove(self.store, &key);
        } else if route == Route::BaseTransaction
            // Only a connector identifies a logged copy, so no other action shares its nonce.
            && (signed.action.get_withdrawal().is_some() || !has_used_nonce)
            && FORCED_IMPORT_COUNT.get(self.store) > 0
        {
            let logged_height = self.store.get_logged_height();
            // A second exit with this nonce must not end the sharing of the first.
            let is_known = FORCED_EXITS
                .get(self.store, &key)
                .is_some_and(|it| it.logged_height == logged_height);
            if has_used_nonce || !is_known {
                FORCED_EXITS.set(self.store, &key, &ForcedExit { logged_height, has_used_nonce });
            }
        }
    }
}
