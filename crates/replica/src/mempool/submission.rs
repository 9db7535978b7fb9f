//! One client request, from its arrival to the outcome of each operation.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use tokio::sync::mpsc;
use tovana_ledger::LedgerError;
use tovana_protocol::OperationId;

use super::Outcome;
use super::request_queue::{Request, admit_request};
use crate::chain::Chain;
use crate::client_pools::SUBMISSIONS;
use crate::runtime::Instant;
use crate::segment::Position;
use crate::{StoreError, SubmitError};

/// The searches at a time for operations that have already executed.
pub(super) const MAX_REPEAT_LOOKUPS: usize = 256;

/// Operations from one request. Dropping it leaves them in the mempool.
pub struct Submission {
    chain: Arc<Chain>,
    /// Empty if the request was refused unread.
    ids: Vec<OperationId>,
    outcomes: mpsc::UnboundedReceiver<Outcome>,
}

impl Submission {
    /// Returns once every operation is in the mempool or has an error.
    pub async fn submit(chain: &Arc<Chain>, operations: Vec<Vec<u8>>) -> Self {
        // Each operation sends one outcome, so the request bounds the channel.
        let (sender, outcomes) = mpsc::unbounded_channel();
        let operation_count = operations.len();
        let request = Request { operations, outcomes: sender.clone() };
        let ids = admit_request(chain, request).await.unwrap_or_else(|| {
            chain.mempool.congestion.lock().record_refusal(Instant::now());
            chain.metrics.overloaded_operations.inc_by(operation_count as u64);
            for index in 0..operation_count as u32 {
                sender.send((index, Err(SubmitError::Overloaded))).ok();
            }
            Vec::new()
        });
        Self { chain: Arc::clone(chain), ids, outcomes }
    }

    /// Waits for at least one outcome. Returns none once all are reported.
    pub async fn receive(&mut self) -> Vec<Outcome> {
        let mut outcomes = Vec::new();
        self.outcomes.recv_many(&mut outcomes, usize::MAX).await;
        self.resolve_repeats(outcomes).await
    }

    /// Returns the outcomes that are known now.
    pub async fn receive_ready(&mut self) -> Vec<Outcome> {
        let outcomes = std::iter::from_fn(|| self.outcomes.try_recv().ok()).collect();
        self.resolve_repeats(outcomes).await
    }

    /// The ledger refuses an operation that has already executed. That is a success.
    async fn resolve_repeats(&self, mut outcomes: Vec<Outcome>) -> Vec<Outcome> {
        let mut suspects: Vec<_> = outcomes.iter_mut().collect();
        suspects.retain(|(_, result)| {
            matches!(result, Err(SubmitError::Rejected(error) | SubmitError::Evicted(error)) if could_be_repeat(error))
        });
        if !suspects.is_empty() {
            let get_id = |index: u32| self.ids[index as usize];
            let ids = suspects.iter().map(|(index, _)| get_id(*index)).collect();
            let used = suspects.iter().filter(|(_, result)| {
                matches!(result, Err(SubmitError::Rejected(LedgerError::NonceUsed { .. })))
            });
            let used_ids = used.map(|(index, _)| get_id(*index)).collect();
            let found = match self.chain.mempool.repeat_lookups.try_acquire() {
                Ok(_lookup) => self.find_executions(ids, used_ids).await.map_err(SubmitError::from),
                Err(_) => Err(SubmitError::Timeout),
            };
            for (index, result) in suspects {
                match found.as_ref().map(|positions| positions.get(&get_id(*index))) {
                    Ok(Some(execution)) => *result = execution.clone(),
                    Ok(None) => {}
                    Err(error) => *result = Err(error.clone()),
                }
            }
        }
        outcomes
    }

    /// Looks for `ids` in the log, and for the rest of `used_ids` among the posted operations.
    async fn find_executions(
        &self,
        ids: HashSet<OperationId>,
        mut used_ids: Vec<OperationId>,
    ) -> Result<HashMap<OperationId, Result<Position, SubmitError>>, StoreError> {
        let positions = self.chain.find_operations(&SUBMISSIONS, ids).await?.into_iter();
        let mut found: HashMap<_, _> = positions.map(|(id, position)| (id, Ok(position))).collect();
        used_ids.retain(|id| !found.contains_key(id));
        if !used_ids.is_empty() {
            let txids = self.chain.find_posted_operations(used_ids).await?.into_iter();
            found.extend(txids.map(|(id, txid)| (id, Err(SubmitError::ExecutedOnBase(txid)))));
        }
        Ok(found)
    }
}

/// The ledger checks an action's nonce before its amounts.
fn could_be_repeat(error: &LedgerError) -> bool {
    use LedgerError::{InsufficientBalance, InvalidSignature, WrongNetwork};
    !matches!(error, InsufficientBalance { .. } | InvalidSignature(_) | WrongNetwork { .. })
}
