//! The calls that a challenger makes to a claimant.

use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_dispute::graph::Graph;
use tovana_dispute::setup::{Acceptance, Confirmation, Offer};
use tovana_protocol::base::OutPoint;
use tovana_protocol::{Address, NetworkId, Signature, VaultIndex};

use super::records::{AcceptedChannel, Channel, ChannelKind, ChannelReceipt};
use crate::peer::PeerRequest;

/// Covers an [`Acceptance`] and the records that travel with it.
pub const MAX_CHANNEL_BYTES: usize = 6 << 20;
/// Setup calls queue behind one another on a busy claimant.
pub const SETUP_TIMEOUT: Duration = Duration::from_secs(60);
pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct OpenChannel {
    pub offer: Offer,
}

/// Repeats the offer, so the claimant need keep nothing between the two calls.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct ConfirmChannel {
    pub kind: ChannelKind,
    pub offer: Offer,
    pub confirmation: Confirmation,
    /// The challenger's half of the `ChannelReceipt`.
    pub signature: Signature,
}

impl ConfirmChannel {
    /// `graph` is the offer's.
    pub fn verify(
        self,
        network_id: &NetworkId,
        claimant: Address,
        graph: &Graph,
    ) -> anyhow::Result<AcceptedChannel> {
        let Self { kind, offer, confirmation, signature } = self;
        confirmation.verify_against(graph)?;
        let channel = Channel::new(kind, offer, graph);
        let terms = channel.build_receipt_terms(claimant);
        terms.verify_signature(network_id, &terms.challenger, &signature)?;
        Ok(AcceptedChannel { channel, confirmation, challenger_signature: signature })
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct SignRejects {
    pub reject_root: OutPoint,
    pub page: RejectPage,
}

/// A run of vault indexes whose Reject signatures travel and are stored together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RejectPage(pub u32);

impl RejectPage {
    pub const LENGTH: u32 = 256;

    pub fn from_index(index: VaultIndex) -> Self {
        Self(index.0 / Self::LENGTH)
    }

    pub fn get_indexes(self) -> Range<u32> {
        let start = self.0.saturating_mul(Self::LENGTH);
        start..start.saturating_add(Self::LENGTH)
    }
}

impl PeerRequest for OpenChannel {
    const NAME: &str = "open-channel";
    const MAX_BYTES: usize = MAX_CHANNEL_BYTES;
    type Response = Acceptance;
}

impl PeerRequest for ConfirmChannel {
    const NAME: &str = "confirm-channel";
    type Response = ChannelReceipt;
}

impl PeerRequest for SignRejects {
    const NAME: &str = "sign-rejects";
    type Response = Vec<Signature>;
}
