//! Submitting operations until each has a verified receipt or a refusal.
//!
//! An operation executes at most once, so the same bytes go to another node whenever one fails
//! or is slow. Earlier requests stay open, and the first valid proof counts.
//!
//! Neither rule may feed an overload. A node that is only as slow as the chain is not replaced,
//! and one that has no room is asked again after a growing delay.

mod attempt;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream, SelectAll};
use futures::{StreamExt as _, TryStreamExt as _};
use tovana_platform::time::{Instant, timeout_at};
use tovana_protocol::{
    CertifiedHeader, FormatVersion, InclusionProof, Operation, OperationId, Receipt, encode,
};

use self::attempt::Attempt;
use crate::api::batch::count_batch_prefix;
use crate::api::{ApiError, ErrorCode};
use crate::directory::{
    MAX_ATTEMPT_INTERVAL, Rotation, compute_overload_delay, compute_retry_delay,
};
use crate::{Client, ClientError, NodeError};

/// The hedge delay doubles this many times, so a stalled network gets few repeated requests.
const MAX_HEDGE_DOUBLINGS: u32 = 3;
/// How long a node that is up to date may leave operations unanswered, in case it censors them.
const MAX_HEDGE_DEFERRAL: Duration = Duration::from_millis(1_500);
const DEFERRAL_STEP: Duration = Duration::from_millis(50);
/// The number of `overloaded` answers after which a submission moves to another node. An overloaded
/// node holds the sender's earlier nonces, so retrying there avoids a nonce gap. The answer may be
/// false, so the retries are limited. The limit is higher for a node that answers this client's
/// other requests.
const MAX_OVERLOADS_AT_SILENT_NODE: u32 = 2;
const MAX_OVERLOADS_AT_WORKING_NODE: u32 = 10;
const DRAIN_TIMEOUT: Duration = Duration::from_millis(200);

/// A verified receipt with custody, without the operation.
#[derive(Clone, Debug)]
pub struct Inclusion {
    pub certified_header: Arc<CertifiedHeader>,
    pub proof: InclusionProof,
}

/// The index of an operation in its [`Submission`], and what became of it.
pub type Resolution = (usize, Result<Inclusion, ApiError>);

/// The index of a node, the number of the attempt, and its verified answers. `None` ends it.
type AttemptItem = (usize, u32, Option<Result<Vec<Resolution>, NodeError>>);

/// Up to [`MAX_BATCH_OPERATIONS`](crate::api::batch::MAX_BATCH_OPERATIONS) operations in flight.
/// It makes progress only while [`Self::receive_resolutions`] is awaited.
pub struct Submission {
    client: Client,
    entries: Vec<Entry>,
    unresolved_count: usize,
    affinity: usize,
    rotation: Rotation,
    attempts: SelectAll<BoxStream<'static, AttemptItem>>,
    /// The node of the newest attempt and its start, until that node sends a receipt or fails.
    silent_node: Option<(usize, Instant)>,
    /// The same, until that node fails or refuses.
    awaited_node: Option<(usize, Instant)>,
    next_attempt_time: Instant,
    attempt_count: u32,
    hedge_count: u32,
    failure_count: u32,
    overload_count: u32,
    reports_overload: bool,
    last_error: String,
}

struct Entry {
    encoded: Vec<u8>,
    id: OperationId,
    is_resolved: bool,
    /// The attempts that had no room for it.
    overload_count: u32,
    /// The nodes that refused the operation for good.
    refusals: Vec<(usize, ErrorCode)>,
}

impl Inclusion {
    pub fn into_receipt(self, operation: Operation) -> Receipt {
        let certified_header = Arc::unwrap_or_clone(self.certified_header);
        Receipt { version: FormatVersion::V1, operation, proof: self.proof, certified_header }
    }
}

impl Client {
    /// Takes encoded operations. Submissions with equal `affinity` go to the same operator while
    /// it works, which keeps a sender's nonces in order.
    pub fn start_submission(&self, operations: Vec<Vec<u8>>, affinity: usize) -> Submission {
        let build_entry = |encoded: Vec<u8>| Entry {
            id: OperationId::from_encoded(&encoded),
            encoded,
            is_resolved: false,
            overload_count: 0,
            refusals: Vec::new(),
        };
        Submission {
            client: self.clone(),
            unresolved_count: operations.len(),
            entries: operations.into_iter().map(build_entry).collect(),
            affinity,
            rotation: self.directory.start_rotation(affinity),
            attempts: SelectAll::new(),
            silent_node: None,
            awaited_node: None,
            next_attempt_time: Instant::now(),
            attempt_count: 0,
            hedge_count: 0,
            failure_count: 0,
            overload_count: 0,
            reports_overload: false,
            last_error: "no node has answered".to_owned(),
        }
    }
}

impl Submission {
    /// Resolves an operation as [`ErrorCode::Overloaded`] or [`ErrorCode::NonceTooHigh`] if no
    /// node that was asked has room for it, instead of retrying.
    /// It is for callers that shed load. A node may lie, so
    /// such an operation can still execute until another one takes its nonce.
    #[must_use]
    pub fn report_overload(self) -> Self {
        Self { reports_overload: true, ..self }
    }

    pub fn get_id(&self, index: usize) -> OperationId {
        self.entries[index].id
    }

    pub fn list_unresolved(&self) -> impl Iterator<Item = usize> {
        (0..self.entries.len()).filter(|&index| !self.entries[index].is_resolved)
    }

    /// Returns the next resolutions, or `None` once every operation has had one. It retries
    /// without limit, and is cancellation safe, so callers put their own timeout around it.
    pub async fn receive_resolutions(&mut self) -> Option<Vec<Resolution>> {
        while self.unresolved_count > 0 {
            while self.next_attempt_time <= Instant::now() {
                self.start_due_attempt();
            }
            match timeout_at(self.next_attempt_time, self.attempts.next()).await {
                Ok(Some((node_index, _, Some(Ok(answers))))) => {
                    let resolutions = self.accept_answers(node_index, answers);
                    if self.unresolved_count == 0 {
                        self.drain_attempts();
                    }
                    if !resolutions.is_empty() {
                        return Some(resolutions);
                    }
                }
                Ok(Some((node_index, _, Some(Err(error))))) => {
                    self.client.directory.suspend_node(node_index);
                    self.last_error = error.to_string();
                }
                Ok(Some((_, number, None))) => self.finish_attempt(number),
                Ok(None) => tovana_platform::time::sleep_until(self.next_attempt_time).await,
                Err(_) => {}
            }
        }
        None
    }

    /// Like [`Self::receive_resolutions`], but fails if none comes within the client's timeout.
    pub async fn receive_within_timeout(&mut self) -> Result<Option<Vec<Resolution>>, ClientError> {
        let timeout = self.client.get_timeout();
        let resolutions = tovana_platform::time::timeout(timeout, self.receive_resolutions()).await;
        resolutions.map_err(|_| ClientError::Unacknowledged {
            id: self.get_id(self.list_unresolved().next().unwrap_or_default()),
            timeout,
            last_error: self.last_error.clone(),
        })
    }

    fn start_due_attempt(&mut self) {
        let directory = &self.client.directory;
        if let Some((node_index, start)) = self.awaited_node {
            if start.elapsed() < MAX_HEDGE_DEFERRAL && directory.is_up_to_date(node_index) {
                self.next_attempt_time = Instant::now() + DEFERRAL_STEP;
                return;
            }
            self.hedge_count += 1;
            self.awaited_node = None;
        }
        if let Some((node_index, _)) = self.silent_node.take()
            && !directory.is_up_to_date(node_index)
        {
            directory.suspend_node(node_index);
        }
        self.start_attempt();
    }

    fn start_attempt(&mut self) {
        let directory = &self.client.directory;
        let Some(selection) = directory.select_node(&mut self.rotation) else {
            self.rotation = directory.start_rotation(self.affinity);
            self.attempts.clear();
            return;
        };
        let mut indexes: Vec<_> = self.list_unresolved().collect();
        // The others go in the attempts that follow this one.
        let operations = indexes.iter().map(|&index| &self.entries[index].encoded[..]);
        indexes.truncate(count_batch_prefix(operations).max(1));
        let entries = indexes.iter().map(|&index| &self.entries[index]);
        let body = encode(&entries.map(|entry| &entry.encoded).collect::<Vec<_>>());
        let node = directory.get_nodes()[selection.index].clone();
        let requested = indexes.iter().map(|&index| (index, self.entries[index].id)).collect();
        let answers =
            stream::once(Attempt::start(self.client.clone(), node, requested, body)).try_flatten();
        let items = answers.map(Some).chain(stream::iter([None]));
        self.attempt_count += 1;
        let number = self.attempt_count;
        self.attempts.push(items.map(move |item| (selection.index, number, item)).boxed());
        if !selection.is_trial {
            let now = Instant::now();
            let factor = 1 << self.hedge_count.min(MAX_HEDGE_DOUBLINGS);
            self.next_attempt_time =
                now + MAX_ATTEMPT_INTERVAL.min(directory.get_hedge_delay() * factor);
            self.silent_node = Some((selection.index, now));
            self.awaited_node = self.silent_node;
        }
    }

    /// Lets responses end by themselves. HTTP/2 peers close a connection on which too many
    /// streams are cancelled.
    fn drain_attempts(&mut self) {
        let attempts = std::mem::take(&mut self.attempts);
        tovana_platform::spawn(tovana_platform::time::timeout(DRAIN_TIMEOUT, attempts.count()));
    }

    /// Stops waiting for the newest attempt, which stays open.
    fn schedule_attempt(&mut self, delay: Duration) {
        (self.silent_node, self.awaited_node) = (None, None);
        self.next_attempt_time = self.client.directory.reserve_retry_time(delay);
    }

    /// A failed attempt is replaced only if it was the newest, so attempts do not multiply.
    fn finish_attempt(&mut self, number: u32) {
        if number == self.attempt_count && self.awaited_node.is_some() {
            self.failure_count += 1;
            self.schedule_attempt(compute_retry_delay(self.failure_count));
        }
    }

    fn back_off(&mut self, node_index: usize) {
        self.overload_count += 1;
        let max_count = match self.client.directory.is_up_to_date(node_index) {
            true => MAX_OVERLOADS_AT_WORKING_NODE,
            false => MAX_OVERLOADS_AT_SILENT_NODE,
        };
        if self.overload_count <= max_count {
            self.rotation = self.client.directory.start_rotation(self.affinity);
        }
        self.schedule_attempt(compute_overload_delay(self.overload_count));
    }

    fn accept_answers(
        &mut self,
        node_index: usize,
        mut answers: Vec<Resolution>,
    ) -> Vec<Resolution> {
        if let Some(inclusion) = answers.iter().find_map(|(_, answer)| answer.as_ref().ok()) {
            self.client.directory.record_receipt(node_index, &inclusion.certified_header.header);
            if let Some((_, start)) = self.silent_node.take_if(|(index, _)| *index == node_index) {
                self.client.directory.record_latency(start.elapsed());
            }
        }
        answers.retain(|(index, answer)| {
            let is_resolution = !self.entries[*index].is_resolved
                && answer
                    .as_ref()
                    .err()
                    .is_none_or(|error| self.count_refusal(node_index, *index, error));
            self.entries[*index].is_resolved |= is_resolution;
            is_resolution
        });
        self.unresolved_count -= answers.len();
        answers
    }

    /// Returns whether enough nodes have refused that one of them is honest.
    fn count_refusal(&mut self, node_index: usize, index: usize, error: &ApiError) -> bool {
        self.last_error = error.to_string();
        if error.code == ErrorCode::Unavailable {
            self.client.directory.suspend_node(node_index);
        }
        if matches!(error.code, ErrorCode::Overloaded | ErrorCode::NonceTooHigh) {
            self.entries[index].overload_count += 1;
            if self.reports_overload && self.entries[index].overload_count >= self.attempt_count {
                return true;
            }
        }
        let is_awaited = self.awaited_node.is_some_and(|(index, _)| index == node_index);
        if error.code == ErrorCode::Overloaded && is_awaited {
            self.back_off(node_index);
        }
        if error.code.is_transient() {
            return false;
        }
        let refusals = &mut self.entries[index].refusals;
        if refusals.iter().any(|(index, _)| *index == node_index) {
            // Every node has been asked, and too few answer. One of all the watchers is honest.
            let directory = &self.client.directory;
            let mut watchers = directory.get_watcher_indexes();
            return directory.is_watcher(node_index)
                && watchers.all(|index| refusals.contains(&(index, error.code)));
        }
        refusals.push((node_index, error.code));
        let equal_count = refusals.iter().filter(|(_, code)| *code == error.code).count();
        // The next node is asked at once. This request may stay open for the sender's later nonces.
        self.failure_count = 0;
        self.schedule_attempt(Duration::ZERO);
        equal_count >= self.client.get_honest_threshold()
    }
}
