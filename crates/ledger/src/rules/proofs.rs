//! The quotas of operations that name a base transaction.
//!
//! A 50-byte proof makes the ledger read up to 400,000 bytes. Without a limit, a quorum could log
//! enough of them to hold a watcher's settlement back until a false claim had been repaid.

use tovana_protocol::Operation;
use tovana_protocol::base::TransactionPosition;
use tovana_state::Store;

use super::membership::check_limit;
use crate::cost::{MAX_LOGGED_PROOF_COST, SMALL_PROOF_COST, compute_proof_cost};
use crate::import::TaggedTransaction;
use crate::ledger::Route;
use crate::storage::PROOF_COUNT;
use crate::{Host, Ledger, LedgerError, Queries};

/// The connector proofs between two imports, by both routes, if settlement is not metered.
pub const MAX_PROOFS_PER_HEIGHT: u32 = 1_024;

impl<S: Store, H: Host> Ledger<'_, S, H> {
    pub(super) fn read_proved_transaction(
        &mut self,
        position: TransactionPosition,
        route: Route,
    ) -> Result<TaggedTransaction, LedgerError> {
        let (TransactionPosition { height, index }, imported) =
            (position, self.store.get_imported_height());
        if height > imported {
            return Err(LedgerError::HeightNotImported { height, imported });
        }
        self.check_proof_quota(route, MAX_LOGGED_PROOF_COST)?;
        let tagged = self.read_tagged_transaction(position);
        let tagged = tagged.ok_or(LedgerError::UnrelatedTransaction { height, index })?;
        self.proof_cost = compute_proof_cost(&tagged.transaction);
        if self.proof_cost > SMALL_PROOF_COST {
            // A few large transactions must not use up the quota of hundreds of small ones.
            self.check_proof_quota(route, MAX_LOGGED_PROOF_COST / 4)?;
        }
        Ok(tagged)
    }

    fn check_proof_quota(&self, route: Route, cost_limit: u64) -> Result<(), LedgerError> {
        let (name, limit) = match (self.config.rules.meters_settlement(), route) {
            (false, _) => ("connector proofs at this height", MAX_PROOFS_PER_HEIGHT as usize),
            (true, Route::Segment) => ("cost units of proofs at this height", cost_limit as usize),
            // The import charges the transaction that posted the proof.
            (true, Route::BaseTransaction) => return Ok(()),
        };
        check_limit(name, self.get_used_proof_quota() as usize, limit)
    }

    /// Counts `operation`, which has just executed, toward the quota of the imported height.
    pub(crate) fn charge_proof(&mut self, route: Route, operation: &Operation) {
        let used_quota = match (self.config.rules.meters_settlement(), operation) {
            (false, Operation::ProveConnector { .. }) => {
                (self.get_used_proof_quota() + 1).min(MAX_PROOFS_PER_HEIGHT)
            }
            (true, _) if route == Route::Segment && self.proof_cost > 0 => {
                self.get_used_proof_quota() + self.proof_cost as u32
            }
            _ => return,
        };
        PROOF_COUNT.set(self.store, &(self.store.get_imported_height(), used_quota));
    }

    fn get_used_proof_quota(&self) -> u32 {
        let (height, used_quota) = PROOF_COUNT.get(self.store);
        if height == self.store.get_imported_height() { used_quota } else { 0 }
    }
}
