//! The quotas of operations that name a base transaction.

use tovana_chain::ToProtocol;
use tovana_protocol::Era;
use tovana_protocol::base::{OutPoint, TransactionPosition};

use super::{ChainTransaction, Model, Route, RuleResult, require};
use crate::check::cost::{MAX_LOGGED_PROOF_COST, compute_proof_cost, count_parsed_bytes};

const MAX_ERA_1_PROOFS_PER_HEIGHT: usize = 1_024;
/// The proof of a larger transaction gets a quarter of the quota.
const SMALL_TRANSACTION_BYTES: usize = 16 * 1_024;

/// What has been used since the last import began, by failed operations too.
#[derive(Clone, Default)]
pub(super) struct Proofs {
    connector_proof_count: usize,
    logged_cost: u64,
    /// Of the operations of the base transaction that is being imported.
    pub posted_cost: u64,
}

impl<'a> Model<'a> {
    pub(super) fn count_connector_proof(&mut self) -> RuleResult {
        self.proofs.connector_proof_count += usize::from(self.era == Era::One);
        require(self.proofs.connector_proof_count <= MAX_ERA_1_PROOFS_PER_HEIGHT, "limit_reached")
    }

    pub(super) fn read_proved_transaction(
        &mut self,
        position: TransactionPosition,
    ) -> RuleResult<&'a ChainTransaction> {
        require(position.height <= self.height, "height_not_imported")?;
        let is_limited = self.era > Era::One && self.route == Route::Logged;
        let used_cost = if is_limited { self.proofs.logged_cost } else { 0 };
        require(used_cost < MAX_LOGGED_PROOF_COST, "limit_reached")?;
        let entry = self.chain.get_block(position.height).get(position.index as usize);
        let entry = entry.ok_or("unrelated_transaction")?;
        let cost = compute_proof_cost(count_parsed_bytes(entry));
        match self.route {
            Route::Logged => self.proofs.logged_cost += cost,
            Route::Posted => self.proofs.posted_cost += cost,
        }
        let is_small = cost <= compute_proof_cost(SMALL_TRANSACTION_BYTES);
        require(is_small || used_cost < MAX_LOGGED_PROOF_COST / 4, "limit_reached")?;
        Ok(entry)
    }
}

/// Returns the index of the input that spends `outpoint`.
pub(super) fn find_input(entry: &ChainTransaction, outpoint: OutPoint) -> Option<usize> {
    entry.transaction.input.iter().position(|it| it.previous_output.to_protocol() == outpoint)
}
