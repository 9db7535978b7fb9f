//! Sends one round's request to all recipients, and decides how long to wait for them.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};
use tovana_bridge::presign::{Attempt, Response};

use crate::Context;
use tovana_guard::cosign::PresignCall;

/// Reached only if a cosigning watcher or most signers stall.
pub(super) const ROUND_TIMEOUT: Duration = Duration::from_secs(30);
/// The stragglers also get this multiple of the time that the majority took, so the timeout
/// follows the batch size, the load and the network delay.
const STRAGGLER_FACTOR: u32 = 2;

/// Returns each recipient's response, or `None` if it gave none in time.
pub(super) async fn run_round(
    context: &Context,
    attempt: &Attempt,
    min_straggler_timeout: Duration,
) -> Vec<Option<Response>> {
    let call = &PresignCall(attempt.get_request().clone());
    let recipients = attempt.get_recipients();
    let mut calls: FuturesUnordered<_> = (recipients.iter().enumerate())
        .map(|(index, recipient)| async move {
            (index, context.peers.call(&recipient.address, call, ROUND_TIMEOUT).await)
        })
        .collect();
    let start = Instant::now();
    let mut responses = vec![None; recipients.len()];
    let mut straggler_deadline = None;
    while let Ok(Some((index, result))) =
        timeout_at(straggler_deadline.unwrap_or(start + ROUND_TIMEOUT), calls.next()).await
    {
        let signer = recipients[index].address;
        responses[index] =
            result.inspect_err(|error| tracing::debug!(%signer, "no response: {error}")).ok();
        if straggler_deadline.is_none()
            && attempt.has_only_stragglers(|index| responses[index].is_some())
        {
            let timeout = min_straggler_timeout + start.elapsed() * STRAGGLER_FACTOR;
            straggler_deadline = Some(Instant::now() + timeout);
        }
    }
    responses
}
