//! Follows a network of era 1 into era 2. A node only says where to look on the base ledger.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tovana_keys::ToProtocol as _;
use tovana_platform::time::{Instant, sleep, timeout};
use tovana_protocol::base::{Tag, Transaction};
use tovana_protocol::registry::RegistryOrigin;
use tovana_protocol::{Address, BaseHeight, EraStart, UpgradeTerms};

use crate::api::route;
use crate::watchers::Watchers;
use crate::{Client, ClientError, Network, NodeClient, NodeError};

const NODE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(500);

impl Client {
    /// Returns the network for a new client, if this client's is of era 1 and has since upgraded.
    /// It asks every node, and fails unless `f + 1` of them or the live watchers answer: a client of
    /// era 1 ignores the ledger's idempotency keys, so neither silence nor one node may select era 1.
    pub async fn find_upgraded_network(&self) -> Result<Option<Network>, ClientError> {
        let network = self.get_network();
        if network.genesis.era_2.is_some() {
            return Ok(None);
        }
        let last_error = &Mutex::new("too few nodes say which era the network is in".to_owned());
        let ask = |node: NodeClient| async move {
            let start = node.call(&route::GET_ERA, &[], &()).await;
            Ok::<_, NodeError>((
                node.get_entry().address,
                start.inspect_err(|it| *last_error.lock() = it.to_string())?,
            ))
        };
        let (watchers, start_time) = (self.restrict_to_watchers()?, Instant::now());
        let has_every_watcher = |responders: &[Address]| {
            watchers.get_nodes().iter().all(|node| responders.contains(&node.get_entry().address))
        };
        loop {
            let requests = self.get_nodes().iter().map(|it| timeout(NODE_TIMEOUT, ask(it.clone())));
            let mut requests = FuturesUnordered::from_iter(requests);
            let (mut responders, mut origins) = (Vec::new(), Vec::new());
            // These include an honest operator, so a hung one delays no command.
            while (responders.len() < watchers.get_nodes().len() + self.get_honest_threshold()
                || !has_every_watcher(&responders))
                && let Some(answer) = requests.next().await
            {
                if let Ok(Ok((address, start))) = answer {
                    responders.push(address);
                    origins.extend(start.and_then(|start| start.registry_origin));
                }
            }
            drop(requests);
            for origin in origins {
                if let Some(start) = self.find_commit(origin.height, origin.watchers).await? {
                    let genesis = network.genesis.to_upgraded(start);
                    return Ok(Some(Network { genesis, ..network.clone() }));
                }
            }
            let elapsed = start_time.elapsed();
            let has_answered = |node: &NodeClient| responders.contains(&node.get_entry().address);
            if responders.len() >= self.get_honest_threshold() || has_every_watcher(&responders) {
                return Ok(None);
            } else if watchers.get_nodes().iter().any(has_answered) {
                let result = self.check_responders(&responders, elapsed).await;
                if result.is_ok() || elapsed >= self.get_timeout() {
                    return result.map(|()| None);
                }
            } else if elapsed >= self.get_timeout() {
                let last_error = last_error.lock().clone();
                return Err(ClientError::Unavailable { elapsed, last_error });
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn find_commit(
        &self,
        height: BaseHeight,
        watchers: Vec<Address>,
    ) -> Result<Option<EraStart>, ClientError> {
        if height.add_blocks(self.get_parameters().get_finality_depth())
            > self.get_base_tip().await?
        {
            return Ok(None);
        }
        let block = self.retry_base_request(|| self.get_base_client().get_block(height)).await?;
        for transaction in block.map_or_else(Vec::new, |block| block.txdata) {
            let transaction = transaction.to_protocol();
            if let Some(terms) = self.authenticate_commit(&transaction, height).await?
                && terms.watcher_set == UpgradeTerms::hash_watchers(&watchers)
            {
                // Each watcher's first lease replaces the committee of genesis.
                let origin = RegistryOrigin {
                    height,
                    watchers,
                    ..RegistryOrigin::from_genesis(&self.get_network().genesis)
                };
                let (commit_txid, registry_origin) = (transaction.compute_txid(), Some(origin));
                return Ok(Some(EraStart {
                    terms,
                    commit_txid,
                    height,
                    program_height: height,
                    registry_origin,
                }));
            }
        }
        Ok(None)
    }

    /// Requires the watchers that a vault needed at the commit's `roster_height`.
    async fn authenticate_commit(
        &self,
        transaction: &Transaction,
        height: BaseHeight,
    ) -> Result<Option<UpgradeTerms>, ClientError> {
        let Some(Tag::Commit(commit)) = Tag::from_transaction(transaction) else { return Ok(None) };
        let (terms, coins) = (commit.terms, transaction.inputs.iter().map(|it| it.previous_output));
        if height.count_blocks_since(terms.roster_height)
            > self.get_parameters().certificate_lifetime
            || height <= terms.roster_height
        {
            return Ok(None);
        }
        let digest = terms.compute_signed_digest(self.get_network_id(), &Vec::from_iter(coins));
        let signatures = BTreeMap::from_iter(commit.signatures);
        let has_signed = |watcher: &Address| {
            signatures.get(watcher).is_some_and(|it| watcher.verify_signature(&digest.0, it))
        };
        match Watchers::check_past_signers(self, terms.roster_height, has_signed).await {
            Err(ClientError::UnsafeVault(_)) => Ok(None),
            result => result.map(|()| Some(terms)),
        }
    }
}
