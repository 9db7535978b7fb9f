//! The challenger's side of one channel's setup, as a state machine with no I/O.
//!
//! A root can be spent once, so it must never get two Challenges: Rejects signed for one would be
//! void under the other. A claimant can answer one offer with many acceptances, each of which gives
//! another Challenge. So a root is offered only by the process that created it, and the first thing
//! stored about it names its Challenge. No disk, however stale, can then lead to a second one.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_dispute::graph::Graph;
use tovana_dispute::setup::{Acceptance, ChannelId, ChannelSeed, Confirmation, Offer};
use tovana_keys::Keys;
use tovana_protocol::{Address, Digest, NetworkId};

use super::messages::ConfirmChannel;
use super::records::{Channel, ChannelKind, ChannelReceipt, HeldChannel, SeedSource};

#[derive(Clone)]
pub enum ChannelSetup {
    Offering(Arc<OfferedChannel>),
    Accepted(Arc<PendingChannel>, Arc<Acceptance>),
    Confirming(Arc<PendingChannel>),
    Confirmed(Arc<HeldChannel>),
    Abandoned(ChannelId),
    Finished,
}

/// Never stored.
pub struct OfferedChannel {
    pub claimant: Address,
    pub kind: ChannelKind,
    pub nonce: Digest,
    pub offer: Offer,
}

/// A channel whose Challenge is fixed, and whose receipt is outstanding.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct PendingChannel {
    pub channel: Channel,
    pub claimant: Address,
    pub nonce: Digest,
    pub request: ConfirmChannel,
}

pub enum SetupEvent {
    /// The graph is the result of [`Acceptance::verify`].
    OfferAccepted(Box<(Acceptance, Graph)>),
    /// The receipt's signatures are valid.
    ReceiptReceived(Box<ChannelReceipt>),
    StoreUpdated,
    RootSpent,
    /// The claimant has started from a snapshot that is newer than the offer.
    OfferOutdated,
}

/// Each is idempotent, and is repeated until it yields an event.
pub enum SetupAction {
    SendOffer(Arc<OfferedChannel>),
    StorePending(Arc<PendingChannel>, Arc<Acceptance>),
    SendConfirmation(Arc<PendingChannel>),
    StoreHeld(Arc<HeldChannel>),
    RemovePending(ChannelId),
}

/// The claimant answered with the receipt of an earlier channel.
#[derive(Debug, thiserror::Error)]
#[error("claimant {} allows this node no more channels", .0.terms.claimant)]
pub struct LimitReached(pub Box<ChannelReceipt>);

impl ChannelSetup {
    /// Returns the state in which a restart continues. It never repeats the offer.
    pub fn from_pending(pending: Arc<PendingChannel>) -> Self {
        Self::Confirming(pending)
    }

    /// Returns `None` once the setup has finished.
    pub fn get_action(&self) -> Option<SetupAction> {
        Some(match self.clone() {
            Self::Offering(offered) => SetupAction::SendOffer(offered),
            Self::Accepted(pending, acceptance) => SetupAction::StorePending(pending, acceptance),
            Self::Confirming(pending) => SetupAction::SendConfirmation(pending),
            Self::Confirmed(held) => SetupAction::StoreHeld(held),
            Self::Abandoned(id) => SetupAction::RemovePending(id),
            Self::Finished => return None,
        })
    }

    /// Returns the next state. An event that does not answer this state's action changes nothing.
    pub fn process_event(
        &self,
        network_id: &NetworkId,
        keys: &Keys,
        event: SetupEvent,
    ) -> Result<Self, LimitReached> {
        Ok(match (self, event) {
            (Self::Offering(offered), SetupEvent::OfferAccepted(answer)) => {
                let (acceptance, graph) = *answer;
                let pending = offered.sign_confirmation(network_id, keys, &graph);
                Self::Accepted(pending.into(), acceptance.into())
            }
            (Self::Accepted(pending, _), SetupEvent::StoreUpdated) => {
                Self::Confirming(pending.clone())
            }
            (Self::Confirming(pending), SetupEvent::ReceiptReceived(receipt)) => {
                let PendingChannel { channel, claimant, nonce, .. } = pending.as_ref().clone();
                if receipt.terms != channel.build_receipt_terms(claimant) {
                    return Err(LimitReached(receipt));
                }
                let (receipt, seed_source) = (*receipt, SeedSource::Derived { nonce });
                Self::Confirmed(HeldChannel { channel, claimant, receipt, seed_source }.into())
            }
            (Self::Confirming(pending), SetupEvent::RootSpent | SetupEvent::OfferOutdated) => {
                Self::Abandoned(pending.channel.id)
            }
            (Self::Offering(_), SetupEvent::RootSpent | SetupEvent::OfferOutdated)
            | (Self::Confirmed(_) | Self::Abandoned(_), SetupEvent::StoreUpdated) => Self::Finished,
            _ => self.clone(),
        })
    }
}

impl OfferedChannel {
    fn sign_confirmation(
        &self,
        network_id: &NetworkId,
        keys: &Keys,
        graph: &Graph,
    ) -> PendingChannel {
        let Self { claimant, kind, nonce, ref offer } = *self;
        let channel = Channel::new(kind, offer.clone(), graph);
        let confirmation = Confirmation::sign(graph, &ChannelSeed::derive(keys, &nonce));
        let signature = channel.build_receipt_terms(claimant).sign(network_id, keys);
        let request = ConfirmChannel { kind, offer: offer.clone(), confirmation, signature };
        PendingChannel { channel, claimant, nonce, request }
    }
}
