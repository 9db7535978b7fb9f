//! Holds the engine's messages back until the journal allows them out.

use std::sync::Arc;
use std::time::SystemTime;

use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Recipients};
use commonware_runtime::IoBufs;

use super::{Barrier, Journal};

/// Takes the recipients, the message and its priority. It must not block.
type Transmit = dyn Fn(Recipients<PublicKey>, IoBufs, bool) + Send + Sync;

#[derive(Clone)]
pub struct GatedSender {
    journal: Arc<Journal>,
    barrier: Barrier,
    transmit: Arc<Transmit>,
}

pub struct AddressedSender<'a> {
    sender: &'a GatedSender,
    recipients: Recipients<PublicKey>,
}

impl GatedSender {
    pub fn new(
        journal: &Arc<Journal>,
        barrier: Barrier,
        transmit: impl Fn(Recipients<PublicKey>, IoBufs, bool) + Send + Sync + 'static,
    ) -> Self {
        Self { journal: Arc::clone(journal), barrier, transmit: Arc::new(transmit) }
    }
}

impl LimitedSender for GatedSender {
    type PublicKey = PublicKey;
    type Checked<'a> = AddressedSender<'a>;

    /// The rate limit applies later, when the message goes out.
    fn check(
        &mut self,
        recipients: Recipients<PublicKey>,
    ) -> Result<Self::Checked<'_>, SystemTime> {
        Ok(AddressedSender { sender: self, recipients })
    }
}

impl CheckedSender for AddressedSender<'_> {
    type PublicKey = PublicKey;

    /// The engine reads the result only for requests, which name their recipient.
    fn recipients(&self) -> Vec<PublicKey> {
        match &self.recipients {
            Recipients::All => Vec::new(),
            Recipients::Some(peers) => peers.clone(),
            Recipients::One(peer) => vec![peer.clone()],
        }
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let GatedSender { journal, barrier, transmit } = self.sender;
        let (transmit, message, recipients) =
            (Arc::clone(transmit), message.into(), self.recipients);
        journal.run_after(*barrier, move || transmit(recipients, message, priority));
        Unreliable::new(Feedback::Ok)
    }
}

#[cfg(test)]
mod tests {
    use commonware_p2p::Sender as _;

    use super::super::{Record, RecordKind};
    use super::*;

    #[test]
    fn a_vote_leaves_only_after_its_record_is_in_the_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().to_owned();
        let open = move || Journal::open(&path, 0, drop, Default::default()).unwrap();
        let journal = Arc::new(open().0);
        let (observer, observations) = std::sync::mpsc::channel();
        let transmit = move |_, _, _| observer.send(open().1).unwrap();
        let mut sender = GatedSender::new(&journal, Barrier::Records, transmit);

        let record = Record { kind: RecordKind::Section, view: 1, payload: vec![1].into() };
        journal.append(record.clone());
        sender.send(Recipients::All, vec![1], true);
        assert_eq!(observations.recv().unwrap(), [record]);
    }
}
