//! Asking nodes until their answers decide a request.
//!
//! An answer with a proof needs one node. Any other answer, a refusal included, needs `f + 1`
//! nodes that agree, of which one is honest. If so many cannot be reached, the watchers decide if
//! they agree, because a user must be able to withdraw with every operator gone. That takes
//! every watcher whose lease is live.

use std::any::Any;
use std::collections::HashMap;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt as _, StreamExt as _, TryFutureExt as _};
use tovana_platform::time::{Instant, sleep, timeout};

use crate::api::{ApiError, ErrorCode};
use crate::directory::{Directory, compute_retry_delay};
use crate::{Client, ClientError, NodeClient, NodeError};

pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(10);
const PROOF_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_HEDGE_FACTOR: u32 = 4;

/// How one request is asked.
#[derive(Clone, Copy)]
pub(crate) struct Poll {
    /// The number of equal answers that decide it.
    pub vote_count: usize,
    /// How long to wait for the first nodes before asking twice as many. Further waits are
    /// longer. The delay is read again when it ends, because the load may have grown.
    pub get_hedge_delay: fn(&Client) -> Duration,
    pub node_timeout: Duration,
    /// How long to repeat passes over the nodes.
    pub timeout: Duration,
}

/// The type of an answer is erased, so that all requests share one copy of this module's code.
/// That makes the WebAssembly module smaller.
type AnyAnswer = Box<dyn Any + Send>;
type Ask<'a, 'b> = &'a (dyn Fn(NodeClient) -> BoxFuture<'b, Result<AnyAnswer, NodeError>> + Sync);
type IsEqual<'a> = &'a (dyn Fn(&AnyAnswer, &AnyAnswer) -> bool + Sync);

struct Tally<'a> {
    answer_vote_count: usize,
    refusal_vote_count: usize,
    is_equal: IsEqual<'a>,
    /// The answers of the current pass over the nodes.
    votes: Vec<Vote>,
    /// Each watcher's newest answer of the finished passes, by node index.
    watcher_votes: HashMap<usize, Vote>,
    last_error: String,
}

struct Vote {
    answer: Result<AnyAnswer, ApiError>,
    node_index: usize,
}

/// How many nodes one pass asks. Each round asks twice as many as the last.
struct Fanout {
    /// The nodes that the current round has yet to ask.
    missing_count: usize,
    next_count: usize,
}

impl Fanout {
    fn start_round(&mut self) {
        self.missing_count = self.next_count;
        self.next_count = self.next_count.saturating_mul(2);
    }
}

impl Client {
    /// Returns the first answer, for an `ask` that verifies it.
    pub(crate) async fn ask_until_valid<
        T: Any + Send,
        Answer: Future<Output = Result<T, NodeError>> + Send,
    >(
        &self,
        ask: impl Fn(NodeClient) -> Answer + Sync,
    ) -> Result<T, ClientError> {
        Poll::for_read(self, 1).run(self, ask, |_, _| true).await
    }

    /// Returns the answers that come within `node_timeout`, for a caller that needs the honest one.
    pub(crate) async fn ask_all<T, Answer: Future<Output = Result<T, NodeError>>>(
        &self,
        node_timeout: Duration,
        ask: impl Fn(NodeClient) -> Answer,
    ) -> Vec<T> {
        let answers = self.get_nodes().iter().map(|node| timeout(node_timeout, ask(node.clone())));
        join_all(answers).await.into_iter().flatten().flatten().collect()
    }

    /// Returns the first answer in one pass over the nodes.
    pub(crate) async fn ask_once<
        T: Any + Send,
        Answer: Future<Output = Result<T, NodeError>> + Send,
    >(
        &self,
        ask: impl Fn(NodeClient) -> Answer + Sync,
    ) -> Result<T, ClientError> {
        Poll::for_single_pass(self, 1).run(self, ask, |_, _| true).await
    }
}

impl Poll {
    pub fn for_read(client: &Client, vote_count: usize) -> Self {
        Self {
            vote_count,
            get_hedge_delay: |client| client.directory.get_hedge_delay(),
            node_timeout: READ_TIMEOUT,
            timeout: client.get_timeout(),
        }
    }

    /// For a caller that polls, and so repeats the request itself.
    pub fn for_single_pass(client: &Client, vote_count: usize) -> Self {
        Self { timeout: Duration::ZERO, ..Self::for_read(client, vote_count) }
    }

    /// For a proof that nodes without a quorum cannot give, so that the caller soon falls back.
    pub fn for_proof(client: &Client) -> Self {
        Self { node_timeout: PROOF_TIMEOUT, ..Self::for_single_pass(client, 1) }
    }

    /// Returns an answer for which `is_equal` holds among `vote_count` nodes.
    pub async fn run<T: Any + Send, Answer: Future<Output = Result<T, NodeError>> + Send>(
        self,
        client: &Client,
        ask: impl Fn(NodeClient) -> Answer + Sync,
        is_equal: impl Fn(&T, &T) -> bool + Sync,
    ) -> Result<T, ClientError> {
        self.run_with_fallback(client, ask, is_equal, |_| false).await
    }

    /// Like [`Self::run`]. After the timeout, an answer that `is_safe` even if it is false needs only
    /// the watchers that have answered.
    pub async fn run_with_fallback<
        T: Any + Send,
        Answer: Future<Output = Result<T, NodeError>> + Send,
    >(
        self,
        client: &Client,
        ask: impl Fn(NodeClient) -> Answer + Sync,
        is_equal: impl Fn(&T, &T) -> bool + Sync,
        is_safe: fn(&T) -> bool,
    ) -> Result<T, ClientError> {
        let ask = |node| ask(node).map_ok(|answer| Box::new(answer) as AnyAnswer).boxed();
        let is_equal = |left: &AnyAnswer, right: &AnyAnswer| {
            left.downcast_ref().zip(right.downcast_ref()).is_some_and(|it| is_equal(it.0, it.1))
        };
        let is_safe = |answer: &AnyAnswer| answer.downcast_ref().is_some_and(is_safe);
        let answer = self.run_passes(client, &ask, &is_equal, &is_safe).boxed().await?;
        Ok(*answer.downcast().expect("every answer comes from `ask`"))
    }

    async fn run_passes(
        self,
        client: &Client,
        ask: Ask<'_, '_>,
        is_equal: IsEqual<'_>,
        is_safe: &(dyn Fn(&AnyAnswer) -> bool + Sync),
    ) -> Result<AnyAnswer, ClientError> {
        let start = Instant::now();
        let mut tally = Tally {
            answer_vote_count: self.vote_count,
            refusal_vote_count: client.get_honest_threshold(),
            is_equal,
            votes: Vec::new(),
            watcher_votes: HashMap::new(),
            last_error: "too few nodes answer or agree".to_owned(),
        };
        let (watcher_indexes, mut pass_count) = (client.directory.get_watcher_indexes(), 0);
        loop {
            if let Some(decision) = self.run_pass(client, start, ask, &mut tally).await {
                return decision.map_err(ClientError::Refused);
            }
            let votes =
                tally.votes.drain(..).filter(|vote| watcher_indexes.contains(&vote.node_index));
            tally.watcher_votes.extend(votes.map(|vote| (vote.node_index, vote)));
            let elapsed = start.elapsed();
            // A watcher that has not answered may be the honest one.
            let is_complete = tally.watcher_votes.len() == watcher_indexes.len();
            if elapsed >= self.timeout || (is_complete && tally.has_watcher_agreement()) {
                let get_address = |&index: &usize| client.get_nodes()[index].get_entry().address;
                let responders: Vec<_> = tally.watcher_votes.keys().map(get_address).collect();
                let answer = tally.decide_by_watcher(elapsed)?;
                let is_safe = answer.as_ref().is_ok_and(is_safe);
                if !is_complete && !is_safe {
                    Box::pin(client.check_responders(&responders, elapsed)).await?;
                }
                return answer.map_err(ClientError::Refused);
            }
            pass_count += 1;
            sleep(compute_retry_delay(2 * pass_count + 2)).await;
        }
    }

    async fn wait_for_hedge(self, client: &Client, factor: u32) {
        let start = Instant::now();
        while let Some(remaining) =
            ((self.get_hedge_delay)(client) * factor).checked_sub(start.elapsed())
        {
            sleep(remaining).await;
        }
    }

    async fn run_pass(
        self,
        client: &Client,
        start: Instant,
        ask: Ask<'_, '_>,
        tally: &mut Tally<'_>,
    ) -> Option<Result<AnyAnswer, ApiError>> {
        let directory = &client.directory;
        let mut rotation = directory.start_rotation(client.generate_affinity());

        let (mut requests, mut waiting_indexes) = (FuturesUnordered::new(), Vec::new());
        let mut fanout = Fanout { missing_count: self.vote_count, next_count: self.vote_count };
        let mut hedge_factor = 1;
        loop {
            while fanout.missing_count > 0
                && let Some(selection) = directory.select_node(&mut rotation)
            {
                let answer = ask(directory.get_nodes()[selection.index].clone());
                let answer = timeout(self.node_timeout, answer);
                requests.push(async move { (selection.index, answer.await) });
                waiting_indexes.push(selection.index);
                fanout.missing_count -= usize::from(!selection.is_trial);
            }
            let (index, answer) = tokio::select! {
                answer = requests.next() => answer?,
                () = sleep(client.get_timeout().saturating_sub(start.elapsed())),
                    if client.interrupts_requests =>
                {
                    return None;
                }
                () = self.wait_for_hedge(client, hedge_factor) => {
                    waiting_indexes.drain(..).for_each(|index| directory.suspend_node(index));
                    fanout.start_round();
                    hedge_factor = MAX_HEDGE_FACTOR.min(2 * hedge_factor);
                    continue;
                }
            };
            waiting_indexes.retain(|&waiting_index| waiting_index != index);
            let answer = answer.unwrap_or(Err(NodeError::Timeout(self.node_timeout)));
            match record_answer(directory, index, answer).map(|vote| tally.add_vote(vote)) {
                Ok(Some(decision)) => return Some(decision),
                Ok(None) if waiting_indexes.is_empty() => fanout.start_round(),
                Ok(None) => {}
                Err(error) => {
                    tally.last_error = error.to_string();
                    fanout.missing_count += 1;
                }
            }
        }
    }
}

/// Suspends or restores the node at `index`, and returns its vote unless it failed.
fn record_answer(
    directory: &Directory,
    index: usize,
    answer: Result<AnyAnswer, NodeError>,
) -> Result<Vote, NodeError> {
    let answer = match answer {
        Ok(answer) => Ok(answer),
        Err(NodeError::Refused(refusal)) if !refusal.code.is_transient() => Err(refusal),
        // A rate limit concerns one user, and the node still serves the others.
        Err(error @ NodeError::Refused(ApiError { code: ErrorCode::RateLimited, .. })) => {
            return Err(error);
        }
        Err(error) => {
            directory.suspend_node(index);
            return Err(error);
        }
    };
    directory.restore_node(index);
    Ok(Vote { answer, node_index: index })
}

impl Tally<'_> {
    /// Returns the answer if this vote decides it.
    fn add_vote(&mut self, vote: Vote) -> Option<Result<AnyAnswer, ApiError>> {
        let agrees = |other: &&Vote| vote.agrees_with(other, self.is_equal);
        let required_count =
            if vote.answer.is_ok() { self.answer_vote_count } else { self.refusal_vote_count };
        if 1 + self.votes.iter().filter(agrees).count() >= required_count {
            return Some(vote.answer);
        }
        self.votes.push(vote);
        None
    }

    fn has_watcher_agreement(&self) -> bool {
        let mut votes = self.watcher_votes.values();
        votes.next().is_some_and(|first| votes.all(|other| first.agrees_with(other, self.is_equal)))
    }

    fn decide_by_watcher(
        self,
        elapsed: Duration,
    ) -> Result<Result<AnyAnswer, ApiError>, ClientError> {
        let has_agreement = self.has_watcher_agreement();
        let last_error = match self.watcher_votes.into_values().next() {
            Some(vote) if has_agreement => return Ok(vote.answer),
            Some(_) => "the watchers disagree".to_owned(),
            None => self.last_error,
        };
        Err(ClientError::Unavailable { elapsed, last_error })
    }
}

impl Vote {
    fn agrees_with(&self, other: &Self, is_equal: IsEqual<'_>) -> bool {
        match (&self.answer, &other.answer) {
            (Ok(left), Ok(right)) => is_equal(left, right),
            (Err(left), Err(right)) => left.code == right.code,
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use parking_lot::Mutex;

    use super::*;
    use crate::testing::{MEMBER_COUNT, build_offline_client};

    #[tokio::test]
    async fn client_with_one_preferred_operator_reads_from_the_same_nodes() {
        let (client, addresses) = (build_offline_client(), Mutex::new(HashSet::new()));
        client.prefer_operator(&client.get_nodes()[0].get_entry().address);
        let ask = |node: NodeClient| {
            addresses.lock().insert(node.get_entry().address);
            std::future::ready(Ok(()))
        };
        for _ in 0..32 {
            Poll::for_read(&client, 2).run(&client, ask, |(), ()| true).await.unwrap();
        }
        assert_eq!(addresses.lock().len(), 2);
    }

    #[tokio::test]
    async fn proof_is_requested_once_from_each_stalled_node_with_its_own_timeout() {
        let (client, request_count) = (build_offline_client(), AtomicUsize::new(0));
        let ask = |_| {
            let earlier_count = request_count.fetch_add(1, Ordering::Relaxed);
            assert!(earlier_count < MEMBER_COUNT, "expected one pass over the nodes");
            std::future::pending::<Result<(), NodeError>>()
        };
        let error = Poll::for_proof(&client).run(&client, ask, |(), ()| true).await.unwrap_err();
        assert!(error.to_string().contains(&NodeError::Timeout(PROOF_TIMEOUT).to_string()));
    }
}
