//! The channels of one epoch. The engine blocks a peer that sends it another epoch's message.
//!
//! Operators enter an epoch up to a round trip apart, so each keeps what arrives before it has.

use std::collections::{HashMap, VecDeque};
use std::num::NonZeroUsize;

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::utils::mux::{SubReceiver, SubSender};
use commonware_p2p::{Message, Receiver};

use super::inbox::count_bytes;
use super::network::Sender;

/// For each channel. A faulty peer can keep this much in memory for a whole epoch.
const MAX_EARLY_BYTES_PER_PEER: u64 = 512 * 1024;

pub type Channel = (SubSender<Sender>, ChannelReceiver);

pub struct Channels {
    pub epoch: u64,
    pub votes: Channel,
    pub certificates: Channel,
    pub certificate_requests: Channel,
    pub blocks: Channel,
    pub block_requests: Channel,
    pub objections: Channel,
}

#[derive(Debug)]
pub struct ChannelReceiver {
    receiver: SubReceiver<PublicKey>,
    early_messages: VecDeque<Message<PublicKey>>,
}

impl Channels {
    /// Keeps the messages of an epoch that has not begun at this node.
    pub async fn buffer_messages(&mut self) -> ! {
        let channels = [
            &mut self.votes,
            &mut self.certificates,
            &mut self.certificate_requests,
            &mut self.blocks,
            &mut self.block_requests,
            &mut self.objections,
        ];
        futures::future::join_all(channels.map(|(_, receiver)| receiver.buffer_messages())).await;
        std::future::pending().await
    }
}

impl ChannelReceiver {
    pub fn new(receiver: SubReceiver<PublicKey>) -> Self {
        Self { receiver, early_messages: VecDeque::new() }
    }

    async fn buffer_messages(&mut self) {
        let mut byte_counts = HashMap::<PublicKey, u64>::new();
        while let Ok((peer, bytes)) = self.receiver.recv().await {
            let byte_count = byte_counts.entry(peer.clone()).or_default();
            if *byte_count + count_bytes(&bytes) <= MAX_EARLY_BYTES_PER_PEER {
                *byte_count += count_bytes(&bytes);
                self.early_messages.push_back((peer, bytes));
            }
        }
    }
}

impl Receiver for ChannelReceiver {
    type Error = <SubReceiver<PublicKey> as Receiver>::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, Self::Error> {
        match self.early_messages.pop_front() {
            Some(message) => Ok(message),
            None => self.receiver.recv().await,
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.receiver.capacity()
    }
}
