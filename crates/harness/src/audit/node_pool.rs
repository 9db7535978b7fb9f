//! The nodes that an audit reads. A node that is slow, silent or wrong cannot stall the others.

use std::collections::BTreeMap;

use anyhow::ensure;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tovana_client::NodeClient;
use tovana_protocol::Address;

use super::requests::retry_request;

const CONCURRENT_REQUESTS_PER_NODE: usize = 64;

pub(super) struct NodePool<'a> {
    /// The exclusion of a node cancels its token, and so its open requests.
    nodes: Vec<(&'a NodeClient, CancellationToken)>,
    exclusions: Mutex<BTreeMap<Address, String>>,
}

impl<'a> NodePool<'a> {
    pub fn new(nodes: impl IntoIterator<Item = &'a NodeClient>) -> anyhow::Result<Self> {
        let nodes = Vec::from_iter(nodes.into_iter().map(|node| (node, CancellationToken::new())));
        ensure!(!nodes.is_empty(), "no node is left to audit");
        Ok(Self { nodes, exclusions: Mutex::default() })
    }

    /// Lists the nodes that are not excluded. There is at least one.
    pub fn list_nodes(&self) -> Vec<&'a NodeClient> {
        self.nodes.iter().filter(|(_, token)| !token.is_cancelled()).map(|it| it.0).collect()
    }

    /// Returns the reason for each exclusion.
    pub fn list_exclusions(&self) -> BTreeMap<Address, String> {
        self.exclusions.lock().clone()
    }

    /// Discards the open requests of `node`, and sends it no more. Returns false for the last node,
    /// which stays.
    pub fn exclude_node(&self, node: &NodeClient, reason: String) -> bool {
        let (entry, mut exclusions) = (node.get_entry(), self.exclusions.lock());
        if exclusions.len() + 1 < self.nodes.len() {
            exclusions.entry(entry.address).or_insert(format!("{}: {reason}", entry.api_url));
            self.get_token(node).cancel();
        }
        exclusions.contains_key(&entry.address)
    }

    /// Sends `request` to every node, and returns the answers of those that are not excluded.
    pub async fn ask_all<Output, F: Future<Output = anyhow::Result<Output>>>(
        &self,
        request: impl Fn(&'a NodeClient) -> F,
    ) -> anyhow::Result<Vec<Output>> {
        let answers = self.list_nodes().into_iter().map(|node| self.ask_node(node, request(node)));
        Ok(try_join_all(answers).await?.into_iter().flatten().collect())
    }

    /// Sends one request for each item, to whichever node is free, and keeps the order. A request
    /// that fails is repeated.
    pub async fn map_requests<'b, Item, Output, F: Future<Output = anyhow::Result<Output>>>(
        &self,
        items: &'b [Item],
        request: impl Fn(&'a NodeClient, &'b Item) -> F,
    ) -> anyhow::Result<Vec<Output>> {
        let mut outputs = BTreeMap::new();
        // Each further round has the items of the nodes that the last one excluded.
        while outputs.len() < items.len() {
            let indexes = (0..items.len()).filter(|index| !outputs.contains_key(index));
            let queue = Mutex::new(Vec::from_iter(indexes));
            let take_index = || queue.lock().pop();
            let drain_queue = async |node: &'a NodeClient| {
                let mut outputs = Vec::new();
                while let Some(index) = take_index() {
                    let answer = retry_request(|| request(node, &items[index]));
                    let Some(output) = self.ask_node(node, answer).await? else { break };
                    outputs.push((index, output));
                }
                anyhow::Ok(outputs)
            };
            let workers = self.list_nodes().repeat(CONCURRENT_REQUESTS_PER_NODE);
            let results = try_join_all(workers.into_iter().map(&drain_queue)).await?;
            outputs.extend(results.into_iter().flatten());
        }
        Ok(outputs.into_values().collect())
    }

    /// Returns `None` if `node` is excluded before it answers, or because `answer` is an error.
    async fn ask_node<Output>(
        &self,
        node: &NodeClient,
        answer: impl Future<Output = anyhow::Result<Output>>,
    ) -> anyhow::Result<Option<Output>> {
        let token = self.get_token(node);
        match token.run_until_cancelled(answer).await {
            Some(Err(error)) if !self.exclude_node(node, format!("{error:#}")) => Err(error),
            Some(Ok(output)) if !token.is_cancelled() => Ok(Some(output)),
            _ => Ok(None),
        }
    }

    fn get_token(&self, node: &NodeClient) -> &CancellationToken {
        let address = node.get_entry().address;
        let entry = self.nodes.iter().find(|(node, _)| node.get_entry().address == address);
        &entry.expect("the node is in the pool").1
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::time::Duration;

    use anyhow::bail;
    use tokio::time::{Instant, sleep};
    use tovana_client::NodeEntry;
    use tovana_protocol::Role;

    use super::*;
    use crate::audit::CATCH_UP_TIMEOUT;

    const FAULTY_ADDRESS: Address = Address([0; 32]);
    const RESPONSE_TIME: Duration = Duration::from_millis(10);

    fn build_nodes() -> Vec<NodeClient> {
        let build_entry = |index| NodeEntry {
            address: Address([index; 32]),
            role: Role::Operator,
            api_url: format!("http://127.0.0.1:{index}"),
            p2p_address: None,
        };
        (0..4).map(build_entry).map(NodeClient::new).collect()
    }

    fn is_faulty(node: &NodeClient) -> bool {
        node.get_entry().address == FAULTY_ADDRESS
    }

    #[tokio::test(start_paused = true)]
    async fn silent_node_costs_one_timeout_and_is_named() {
        let (nodes, items, start) = (build_nodes(), Vec::from_iter(0..10_000), Instant::now());
        let pool = NodePool::new(&nodes).unwrap();
        let outputs = pool.map_requests(&items, async |node, &item| {
            if is_faulty(node) {
                pending::<()>().await;
            }
            sleep(RESPONSE_TIME).await;
            Ok(item)
        });
        assert_eq!(outputs.await.unwrap(), items);
        assert!(start.elapsed() < CATCH_UP_TIMEOUT + Duration::from_secs(1));
        assert!(pool.list_exclusions().into_keys().eq([FAULTY_ADDRESS]));
    }

    #[tokio::test(start_paused = true)]
    async fn exclusion_discards_the_open_requests_of_a_node() {
        let (nodes, items, start) = (build_nodes(), Vec::from_iter(0..10_000), Instant::now());
        let pool = NodePool::new(&nodes).unwrap();
        let outputs = pool.map_requests(&items, async |node, &item| {
            sleep(RESPONSE_TIME).await;
            if is_faulty(node) && item % 8 == 0 {
                pending::<()>().await;
            }
            let is_wrong = is_faulty(node) && pool.exclude_node(node, "wrong answer".into());
            Ok(if is_wrong { -1 } else { item })
        });
        assert_eq!(outputs.await.unwrap(), items);
        assert!(start.elapsed() < Duration::from_secs(1));
        assert_eq!(pool.list_exclusions()[&FAULTY_ADDRESS], "http://127.0.0.1:0: wrong answer");
    }

    #[tokio::test(start_paused = true)]
    async fn failure_of_the_last_node_is_an_error() {
        let nodes = build_nodes();
        let pool = NodePool::new(&nodes).unwrap();
        let result: anyhow::Result<Vec<()>> = pool.ask_all(async |_| bail!("refused")).await;
        assert_eq!(result.unwrap_err().to_string(), "refused");
        assert_eq!(pool.list_nodes().len(), 1);
    }
}
