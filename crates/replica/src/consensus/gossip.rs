//! Sends each operation to the current leader and the next one, until it executes.
//!
//! The next leader verifies the signature ahead of its term, and has the operation at hand if the
//! current one is dead or censors it.

use std::sync::Arc;
use std::time::Duration;

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::authenticated::lookup;
use commonware_p2p::{Receiver, Recipients, Sender as _};
use futures::FutureExt;
use tovana_client::api::batch::{MAX_BATCH_BYTES, MAX_BATCH_OPERATIONS};
use tovana_protocol::decode;

use super::convert::to_address;
use super::leaders::Leaders;
use super::network::Sender;
use crate::chain::Chain;
use crate::mempool::{Pending, admit_forwarded, encode_batches};
use crate::run_blocking;

/// Bounds the message rate, and lets the leader verify in batches.
const SEND_INTERVAL: Duration = Duration::from_millis(5);
/// The most verification jobs at a time for forwarded operations.
const MAX_ADMISSION_JOBS: usize = 4;

pub async fn send_operations(chain: &Chain, schedule: &Leaders, mut sender: Sender) -> ! {
    let mut send = |operations: &[Arc<Pending>], leaders: Vec<PublicKey>| {
        for batch in encode_batches(operations) {
            sender.send(Recipients::Some(leaders.clone()), batch, false);
        }
    };
    let mut insertions = chain.mempool.watch_insertions();
    let mut current_view = schedule.current_view.subscribe();
    let mut informed = Vec::new();
    loop {
        let leaders = schedule.list_upcoming();
        let (old, new): (Vec<_>, Vec<_>) =
            leaders.iter().cloned().partition(|leader| informed.contains(leader));
        let unsent = chain.mempool.take_unsent();
        if !old.is_empty() {
            send(&unsent, old);
        }
        if !new.is_empty() {
            send(&chain.mempool.list_owned(), new);
        }
        informed = leaders;
        tokio::time::sleep(SEND_INTERVAL).await;
        tokio::select! {
            Ok(()) = insertions.changed() => {}
            Ok(()) = current_view.changed() => {}
        }
    }
}

pub async fn receive_operations(chain: Arc<Chain>, mut receiver: lookup::Receiver<PublicKey>) {
    let mut jobs = tokio::task::JoinSet::new();
    while let Ok(first) = receiver.recv().await {
        while jobs.try_join_next().is_some() {}
        if jobs.len() == MAX_ADMISSION_JOBS {
            jobs.join_next().await;
        }
        let mut operations = Vec::new();
        let mut next = Some(first);
        while let Some((peer, message)) = next.take() {
            let peer = to_address(&peer);
            let message = Some(message.as_ref()).filter(|bytes| bytes.len() <= MAX_BATCH_BYTES);
            let batch: Vec<Vec<u8>> =
                message.and_then(|bytes| decode(bytes).ok()).unwrap_or_default();
            operations
                .extend(batch.into_iter().take(MAX_BATCH_OPERATIONS).map(|bytes| (peer, bytes)));
            if operations.len() < MAX_BATCH_OPERATIONS / 4 {
                next = receiver.recv().now_or_never().and_then(Result::ok);
            }
        }
        let chain = Arc::clone(&chain);
        jobs.spawn(run_blocking(move || {
            admit_forwarded(
                &chain,
                operations
                    .iter()
                    .map(|(peer, bytes): &(_, Vec<u8>)| (*peer, bytes.as_slice(), None)),
                std::time::Instant::now(),
            )
        }));
    }
}
