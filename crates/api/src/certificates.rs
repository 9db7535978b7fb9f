//! Gives the certificate of each receipt to a cosigning watcher, before the receipt is handed on.
//!
//! A watcher has each block before it is final, but can settle it only with a certificate. If the
//! operators vanish just after a receipt, only its holder has one.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tovana_protocol::{CertifiedHeader, SideHeight};

/// A silent watcher delays one receipt for this long, and no more until it has answered again.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(1);

type Post =
    dyn Fn(Arc<CertifiedHeader>) -> Pin<Box<dyn Future<Output = bool> + Send>> + Send + Sync;

/// Sends certificates to one watcher.
pub struct CertificateSender {
    post: Box<Post>,
    state: watch::Sender<Delivery>,
}

#[derive(Default)]
struct Delivery {
    /// The newest certificate, until a request for it has ended. It covers all earlier blocks.
    pending: Option<Arc<CertifiedHeader>>,
    /// The height of the last request that has ended.
    sent_height: SideHeight,
    has_failed: bool,
}

impl CertificateSender {
    /// `post` calls [`crate::route::SUBMIT_CERTIFICATE`], and returns whether that succeeded.
    pub fn new<F: Future<Output = bool> + Send + 'static>(
        post: impl Fn(Arc<CertifiedHeader>) -> F + Send + Sync + 'static,
    ) -> Arc<Self> {
        let post: Box<Post> = Box::new(move |certified| Box::pin(post(certified)));
        Arc::new(Self { post, state: watch::Sender::default() })
    }

    /// Returns once the watcher has stored the block of `certified`, or is known to fail. Waiting
    /// without a limit would let one watcher stop all payments. It is cancellation safe.
    pub async fn send_certificate(self: &Arc<Self>, certified: &Arc<CertifiedHeader>) {
        let height = certified.header.height;
        self.state.send_if_modified(|state| {
            let newest_height =
                state.pending.as_ref().map_or(state.sent_height, |it| it.header.height);
            if height > newest_height && state.pending.replace(Arc::clone(certified)).is_none() {
                tovana_platform::spawn(Arc::clone(self).send_pending(Arc::clone(certified)));
            }
            false
        });
        let mut states = self.state.subscribe();
        states.wait_for(|state| state.sent_height >= height || state.has_failed).await.ok();
    }

    /// Whether the last request that has ended was a failure.
    pub fn has_failed(&self) -> bool {
        self.state.borrow().has_failed
    }

    /// Keeps one request open at a time, however many receipts arrive.
    async fn send_pending(self: Arc<Self>, first: Arc<CertifiedHeader>) {
        let mut next = Some(first);
        while let Some(certified) = next.take() {
            let request = (self.post)(Arc::clone(&certified));
            let result = tovana_platform::time::timeout(DELIVERY_TIMEOUT, request).await;
            self.state.send_modify(|state| {
                state.sent_height = certified.header.height;
                state.has_failed = result != Ok(true);
                state.pending.take_if(|pending| pending.header.height == state.sent_height);
                next.clone_from(&state.pending);
            });
        }
    }
}
