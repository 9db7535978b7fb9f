//! Shares a channel's consumer among the peers by bytes, with self-clocked fair queueing.
//!
//! The library's mailbox is one queue for all peers, bounded only in messages. One peer that sends
//! faster than the consumer works could fill it with gigabytes, ahead of everyone else's messages.

use std::collections::{BTreeMap, HashMap};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Message, Receiver};
use commonware_runtime::IoBuf;
use futures::FutureExt as _;

use super::MAX_BLOCK_BYTES;
use crate::runtime;

/// Further messages of the peer are dropped. It has room for a whole mempool of transfers.
const MAX_BYTES_PER_PEER: u64 = 3 * MAX_BLOCK_BYTES as u64;
const MESSAGE_OVERHEAD_BYTES: u64 = 4_096;

pub struct Inbox<R> {
    receiver: R,
    queue: FairQueue,
}

#[derive(Default)]
struct FairQueue {
    /// By virtual finish time, which counts bytes.
    messages: BTreeMap<(u64, PublicKey), IoBuf>,
    backlogs: HashMap<PublicKey, Backlog>,
    virtual_time: u64,
}

#[derive(Default)]
struct Backlog {
    byte_count: u64,
    finish_time: u64,
}

impl<R: Receiver<PublicKey = PublicKey>> Inbox<R> {
    pub fn new(receiver: R) -> Self {
        Self { receiver, queue: FairQueue::default() }
    }

    /// Keeps each peer's order, and is cancel safe. Returns `None` once the channel has closed.
    pub async fn receive_message(&mut self) -> Option<Message<PublicKey>> {
        tokio::task::coop::consume_budget().await;
        for _ in 0..self.receiver.capacity().get() {
            let Some(Ok(message)) = self.receiver.recv().now_or_never() else { break };
            self.queue.push(message);
        }
        match self.queue.pop() {
            Some(message) => Some(message),
            None => self.receiver.recv().await.ok(),
        }
    }

    /// Keeps emptying the library's mailbox while the consumer waits for `work`.
    pub async fn buffer_until<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            runtime::select! {
                biased;
                output = &mut work => return output,
                Ok(message) = self.receiver.recv() => self.queue.push(message),
            }
        }
    }
}

impl FairQueue {
    fn push(&mut self, (peer, bytes): Message<PublicKey>) {
        let (backlog, size) = (self.backlogs.entry(peer.clone()).or_default(), count_bytes(&bytes));
        if backlog.byte_count + size <= MAX_BYTES_PER_PEER {
            backlog.byte_count += size;
            backlog.finish_time = backlog.finish_time.max(self.virtual_time) + size;
            self.messages.insert((backlog.finish_time, peer), bytes);
        }
    }

    fn pop(&mut self) -> Option<Message<PublicKey>> {
        let ((finish_time, peer), bytes) = self.messages.pop_first()?;
        self.virtual_time = finish_time;
        self.backlogs.get_mut(&peer)?.byte_count -= count_bytes(&bytes);
        Some((peer, bytes))
    }
}

pub fn count_bytes(message: &IoBuf) -> u64 {
    MESSAGE_OVERHEAD_BYTES + message.len() as u64
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::io;
    use std::num::NonZeroUsize;

    use commonware_cryptography::Signer as _;
    use commonware_cryptography::ed25519::PrivateKey;

    use super::*;

    /// Closes once it is empty.
    #[derive(Debug)]
    struct MockReceiver(VecDeque<Message<PublicKey>>);

    impl Receiver for MockReceiver {
        type Error = io::Error;
        type PublicKey = PublicKey;

        async fn recv(&mut self) -> io::Result<Message<PublicKey>> {
            self.0.pop_front().ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
        }

        fn capacity(&self) -> NonZeroUsize {
            NonZeroUsize::MAX
        }
    }

    #[tokio::test]
    async fn a_flood_from_one_peer_is_bounded_and_delays_no_other_peer() {
        const MESSAGE_BYTES: usize = 1 << 20;
        let [faulty, honest] = [1, 2].map(|seed| PrivateKey::from_seed(seed).public_key());
        let flood = vec![(faulty, IoBuf::from(vec![0; MESSAGE_BYTES])); 3_000];
        let expected: Vec<_> = (0..50).map(|byte| (honest.clone(), vec![byte].into())).collect();
        let mut inbox = Inbox::new(MockReceiver(flood.clone().into()));
        inbox.buffer_until(tokio::task::yield_now()).await;
        inbox.receiver.0.extend([flood, expected.clone()].concat());

        let mut received = Vec::new();
        while let Some(message) = inbox.receive_message().await {
            received.push(message);
        }
        assert!(received.starts_with(&expected));
        let flood_bytes = (received.len() - expected.len()) * MESSAGE_BYTES;
        assert!((1..=MAX_BYTES_PER_PEER).contains(&(flood_bytes as u64)));
    }
}
