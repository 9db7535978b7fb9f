//! Gives the certificate of each receipt to the cosigning watchers, before the caller sees it. The
//! node that issued the receipt may be faulty, and withhold it from them.

use std::sync::Arc;

use futures::future::join_all;
use tovana_protocol::{Address, CertifiedHeader, Role};

use crate::NodeClient;
use crate::api::batch::BatchQuery;
use crate::api::{self, route};

pub(crate) struct CertificateSender(Vec<(Address, Arc<api::CertificateSender>)>);

impl CertificateSender {
    pub fn new(nodes: &[NodeClient]) -> Self {
        let watchers = nodes.iter().filter(|node| node.get_entry().role == Role::CosigningWatcher);
        let build_sender = |node: NodeClient| {
            api::CertificateSender::new(move |certified| {
                let node = node.clone();
                async move { node.call(&route::SUBMIT_CERTIFICATE, &[], &*certified).await.is_ok() }
            })
        };
        Self(watchers.map(|node| (node.get_entry().address, build_sender(node.clone()))).collect())
    }

    /// Leaves to the node each watcher that this client does not know or cannot reach.
    pub fn build_batch_query(&self) -> BatchQuery {
        let reachable = self.0.iter().filter(|(_, sender)| !sender.has_failed());
        BatchQuery::from_watchers(reachable.map(|(address, _)| *address))
    }

    /// Returns once each watcher has stored the block of `certified`, or is known to fail. It is
    /// cancellation safe.
    pub async fn send_certificate(&self, certified: &Arc<CertifiedHeader>) {
        join_all(self.0.iter().map(|(_, sender)| sender.send_certificate(certified))).await;
    }
}
