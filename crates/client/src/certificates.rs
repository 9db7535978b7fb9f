//! Gives the certificate of each receipt to the cosigning watchers, before the caller sees it. The
//! node that issued the receipt may be faulty, and withhold it from them.

use std::sync::Arc;

use futures::future::join_all;
use tovana_protocol::{CertifiedHeader, Role};

use crate::NodeClient;
use crate::api::{self, route};

pub(crate) struct CertificateSender(Vec<Arc<api::CertificateSender>>);

impl CertificateSender {
    pub fn new(nodes: &[NodeClient]) -> Self {
        let watchers = nodes.iter().filter(|node| node.get_entry().role == Role::CosigningWatcher);
        let build_sender = |node: NodeClient| {
            api::CertificateSender::new(move |certified| {
                let node = node.clone();
                async move { node.call(&route::SUBMIT_CERTIFICATE, &[], &*certified).await.is_ok() }
            })
        };
        Self(watchers.cloned().map(build_sender).collect())
    }

    /// Returns once each watcher has stored the block of `certified`, or is known to fail. It is
    /// cancellation safe.
    pub async fn send_certificate(&self, certified: &Arc<CertifiedHeader>) {
        join_all(self.0.iter().map(|sender| sender.send_certificate(certified))).await;
    }
}
