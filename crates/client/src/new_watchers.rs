//! Finds the cosigning watchers that joined after the network file was written.
//!
//! The registry names them, and TLS authenticates their keys, so any one node can supply a URL.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tovana_protocol::Role;

use crate::api::route;
use crate::{Client, NodeClient, NodeEntry, RegistrySnapshot};

const NODE_TIMEOUT: Duration = Duration::from_secs(2);

impl Client {
    /// Returns the live cosigning watchers that the last [`Self::read_registry`] found, and that the
    /// network lacks. Exits need them, so add them to the nodes of a new client.
    pub async fn find_new_watchers(&self) -> Vec<NodeEntry> {
        let RegistrySnapshot { height, registry, .. } = self.get_registry_snapshot();
        let missing: &Vec<_> = &(registry.list_live_cosigning(self.get_parameters(), height))
            .map(|entry| entry.address)
            .filter(|address| self.get_network().find_node(address).is_none())
            .collect();
        if missing.is_empty() {
            return Vec::new();
        }
        let ask = |node: NodeClient| async move {
            let members = node.call(&route::LIST_MEMBERS, &[], &()).await?;
            let has_tls = |url: &str| url.starts_with("https://");
            let find_url = |address: &_| {
                let url =
                    members.iter().find(|it| it.member.address == *address)?.api_url.clone()?;
                (has_tls(&url) || !has_tls(&node.get_entry().api_url)).then_some((*address, url))
            };
            Ok(Vec::from_iter(missing.iter().filter_map(find_url)))
        };
        let candidates = BTreeSet::from_iter(self.ask_all(NODE_TIMEOUT, ask).await.concat());
        let probe = |(address, api_url)| async move {
            let entry =
                NodeEntry { address, role: Role::CosigningWatcher, api_url, p2p_address: None };
            let node = NodeClient::new(entry.clone());
            let call = node.call(&route::GET_SETTLEMENT, &[], &());
            tovana_platform::time::timeout(NODE_TIMEOUT, call).await.ok()?.ok().map(|_| entry)
        };
        let mut watchers: Vec<_> =
            join_all(candidates.into_iter().map(probe)).await.into_iter().flatten().collect();
        watchers.dedup_by_key(|entry| entry.address);
        watchers
    }
}
