//! Gives a handshake the system clock, because peers compare its timestamp with their own.

use std::sync::Arc;

use commonware_cryptography::transcript::Transcript;
use commonware_runtime::{Clock, Sink, Stream, Supervisor};
use commonware_stream::Handshake;
use rand::CryptoRng;

use super::context::Context;

#[derive(Clone)]
pub struct SystemClockHandshake<H> {
    pub inner: H,
    pub context: Arc<Context>,
}

impl<H: Handshake> Handshake for SystemClockHandshake<H> {
    type PublicKey = H::PublicKey;
    type Error = H::Error;

    fn public_key(&self) -> H::PublicKey {
        self.inner.public_key()
    }

    fn dial<E: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        _: E,
        namespace: &[u8],
        peer: H::PublicKey,
        stream: &mut I,
        sink: &mut O,
    ) -> impl Future<Output = Result<Transcript, H::Error>> + Send {
        self.inner.dial(self.context.child("dial").reset_clock(), namespace, peer, stream, sink)
    }

    fn listen<E, I, O, B, F>(
        self,
        _: E,
        namespace: &[u8],
        bouncer: B,
        stream: &mut I,
        sink: &mut O,
    ) -> impl Future<Output = Result<(H::PublicKey, Transcript), H::Error>> + Send
    where
        E: Clock + CryptoRng,
        I: Stream,
        O: Sink,
        B: FnOnce(H::PublicKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        self.inner.listen(
            self.context.child("listen").reset_clock(),
            namespace,
            bouncer,
            stream,
            sink,
        )
    }
}
