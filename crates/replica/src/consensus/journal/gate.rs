//! Holds the engine's messages back until the journal allows them out.

use std::sync::Arc;
use std::time::SystemTime;

use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Recipients, Sender};
use commonware_runtime::IoBufs;

use super::{Barrier, Journal};

#[derive(Clone)]
pub struct GatedSender<S> {
    inner: S,
    journal: Arc<Journal>,
    barrier: Barrier,
}

pub struct AddressedSender<'a, S: Sender> {
    sender: &'a GatedSender<S>,
    recipients: Recipients<S::PublicKey>,
}

impl<S> GatedSender<S> {
    pub fn new(inner: S, journal: &Arc<Journal>, barrier: Barrier) -> Self {
        Self { inner, journal: Arc::clone(journal), barrier }
    }
}

impl<S: Sender> LimitedSender for GatedSender<S> {
    type PublicKey = S::PublicKey;
    type Checked<'a> = AddressedSender<'a, S>;

    /// The rate limit applies later, when the message goes out.
    fn check(
        &mut self,
        recipients: Recipients<S::PublicKey>,
    ) -> Result<Self::Checked<'_>, SystemTime> {
        Ok(AddressedSender { sender: self, recipients })
    }
}

impl<S: Sender> CheckedSender for AddressedSender<'_, S> {
    type PublicKey = S::PublicKey;

    /// The engine reads the result only for requests, which name their recipient.
    fn recipients(&self) -> Vec<S::PublicKey> {
        match &self.recipients {
            Recipients::All => Vec::new(),
            Recipients::Some(peers) => peers.clone(),
            Recipients::One(peer) => vec![peer.clone()],
        }
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let GatedSender { inner, journal, barrier } = self.sender;
        let (mut inner, message, recipients) = (inner.clone(), message.into(), self.recipients);
        journal.run_after(*barrier, move || drop(inner.send(recipients, message, priority)));
        Unreliable::new(Feedback::Ok)
    }
}
