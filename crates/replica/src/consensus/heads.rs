//! Shows the engine the finalization of every head, however it reached this node.
//!
//! The application abstains on blocks below the head. An engine that never learned of a head from
//! the HTTP follower would wait for those verdicts forever.

use std::num::NonZeroUsize;
use std::sync::Arc;

use commonware_codec::Encode;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Message, Receiver};
use tokio::sync::watch;

use super::activity::Certificate;
use super::channels::ChannelReceiver;
use super::convert::to_finalization;
use crate::View;
use crate::runtime;

/// The certificates of peers, and that of each head as a message from this operator.
pub struct CertificateReceiver {
    pub peers: ChannelReceiver,
    pub heads: watch::Receiver<Arc<View>>,
    pub own_key: PublicKey,
    pub epoch: u64,
}

impl CertificateReceiver {
    fn encode_head(&self) -> Option<Message<PublicKey>> {
        let view = Arc::clone(&self.heads.borrow());
        let head = view.get_head_in_epoch().filter(|head| head.certificate.epoch == self.epoch)?;
        let certificate = Certificate::Finalization(to_finalization(head, &view.committee)?);
        Some((self.own_key.clone(), certificate.encode().into()))
    }
}

impl Receiver for CertificateReceiver {
    type Error = <ChannelReceiver as Receiver>::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, Self::Error> {
        loop {
            runtime::select! {
                message = self.peers.recv() => return message,
                Ok(()) = self.heads.changed() => {}
            }
            if let Some(message) = self.encode_head() {
                return Ok(message);
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.peers.capacity()
    }
}

impl std::fmt::Debug for CertificateReceiver {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("CertificateReceiver").finish_non_exhaustive()
    }
}
