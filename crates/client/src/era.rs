//! Follows a network into later eras. A node only says where to look on the base ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tovana_keys::ToProtocol as _;
use tovana_platform::time::{Instant, sleep, timeout};
use tovana_protocol::base::{Tag, Transaction};
use tovana_protocol::registry::RegistryOrigin;
use tovana_protocol::{Address, BaseHeight, Commit, Era, EraParameters, EraStart, UpgradeTerms};

use crate::api::route;
use crate::watchers::Watchers;
use crate::{Client, ClientError, Network, NodeClient, NodeError};

const NODE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(500);

impl Client {
    /// Returns the network for a new client, if it has upgraded to a later era than this client's.
    ///
    /// Only a client of era 1 can fail, if too few nodes say whether that era has ended. A client
    /// of any other era works in the later ones too, so it keeps its era when in doubt.
    pub async fn find_upgraded_network(&self) -> Result<Option<Network>, ClientError> {
        if self.get_rules().get_era() > Era::One {
            return Ok(self.find_later_era().await);
        }
        let Some(network) = self.find_end_of_era_1().await? else { return Ok(None) };
        Ok(Self::new(network.clone())?.find_later_era().await.or(Some(network)))
    }

    /// Asks the watchers for the last commit, and tries each base request only once.
    async fn find_later_era(&self) -> Option<Network> {
        let (network, era) = (self.get_network(), self.get_rules().get_era());
        era.get_next()?;
        let ask = |node: NodeClient| async move { node.call(&route::GET_ERA, &[], &()).await };
        let answers = self.restrict_to_watchers().ok()?.ask_all(NODE_TIMEOUT, ask).await;
        let is_later = |start: &EraStart| start.terms.era_parameters.get_era() > era;
        let heights = answers.into_iter().flatten().filter(is_later).map(|start| start.height);
        let client = self.clone().with_timeout(Duration::ZERO);
        for height in BTreeSet::from_iter(heights).into_iter().rev() {
            match client.find_later_commit(height).await {
                Ok(Some(start)) => {
                    let genesis = network.genesis.to_upgraded(start);
                    return Some(Network { genesis, ..network.clone() });
                }
                Ok(None) => {}
                Err(error) => tracing::debug!("cannot read the commit in block {height}: {error}"),
            }
        }
        None
    }

    /// Finds a commit in the block at `height` that changes only `program_root`, to that of a later
    /// era. Each live cosigning watcher that was admitted before that block must have signed it.
    async fn find_later_commit(&self, height: BaseHeight) -> Result<Option<EraStart>, ClientError> {
        let (genesis, snapshot) = (&self.get_network().genesis, self.read_registry().await?);
        let (Some(current), Some(snapshot)) = (genesis.era_2, snapshot) else { return Ok(None) };
        let watchers: Vec<_> = (snapshot.registry)
            .list_live_cosigning(self.get_parameters(), snapshot.height)
            .filter(|entry| entry.entry_height < height)
            .collect();
        for (transaction, commit) in self.list_final_commits(height).await? {
            let (terms, has_signed) =
                (commit.terms, self.build_signer_check(&transaction, &commit));
            let program_root = terms.era_parameters.program_root;
            if terms.era_parameters == (EraParameters { program_root, ..current })
                && terms.era_parameters.get_era() > current.get_era()
                && !watchers.is_empty()
                && watchers.iter().all(|entry| has_signed(&entry.address))
            {
                let previous = genesis.get_era_start();
                return Ok(Some(EraStart {
                    terms,
                    commit_txid: transaction.compute_txid(),
                    height,
                    program_height: height,
                    registry_origin: previous.and_then(|start| start.registry_origin.clone()),
                }));
            }
        }
        Ok(None)
    }

    /// Asks every node, and fails unless `f + 1` of them or the live watchers answer: a client of
    /// era 1 ignores the ledger's idempotency keys, so neither silence nor one node may select era 1.
    async fn find_end_of_era_1(&self) -> Result<Option<Network>, ClientError> {
        let network = self.get_network();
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
                if let Some(start) = self.find_first_commit(origin.height, origin.watchers).await? {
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

    async fn find_first_commit(
        &self,
        height: BaseHeight,
        watchers: Vec<Address>,
    ) -> Result<Option<EraStart>, ClientError> {
        for (transaction, commit) in self.list_final_commits(height).await? {
            let terms = commit.terms;
            if terms.watcher_set == UpgradeTerms::hash_watchers(&watchers)
                && self.is_first_commit_authentic(&transaction, &commit, height).await?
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
    async fn is_first_commit_authentic(
        &self,
        transaction: &Transaction,
        commit: &Commit,
        height: BaseHeight,
    ) -> Result<bool, ClientError> {
        let roster_height = commit.terms.roster_height;
        if height.count_blocks_since(roster_height) > self.get_parameters().certificate_lifetime
            || height <= roster_height
        {
            return Ok(false);
        }
        let has_signed = self.build_signer_check(transaction, commit);
        match Watchers::check_past_signers(self, roster_height, has_signed).await {
            Err(ClientError::UnsafeVault(_)) => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Lists the transactions with a commit tag in the block at `height`, if that block is final.
    async fn list_final_commits(
        &self,
        height: BaseHeight,
    ) -> Result<Vec<(Transaction, Commit)>, ClientError> {
        let final_tip = height.add_blocks(self.get_parameters().get_finality_depth());
        if final_tip > self.get_base_tip().await? {
            return Ok(Vec::new());
        }
        let block = self.retry_base_request(|| self.get_base_client().get_block(height)).await?;
        let read_commit = |transaction: Transaction| match Tag::from_transaction(&transaction)? {
            Tag::Commit(commit) => Some((transaction, *commit)),
            _ => None,
        };
        let transactions = block.iter().flat_map(|block| &block.txdata);
        Ok(transactions.filter_map(|transaction| read_commit(transaction.to_protocol())).collect())
    }

    /// Returns a predicate for whether `commit` has a valid signature of an address.
    fn build_signer_check(
        &self,
        transaction: &Transaction,
        commit: &Commit,
    ) -> impl Fn(&Address) -> bool + use<> {
        let coins = Vec::from_iter(transaction.inputs.iter().map(|input| input.previous_output));
        let digest = commit.terms.compute_signed_digest(self.get_network_id(), &coins);
        let signatures = BTreeMap::from_iter(commit.signatures.iter().copied());
        move |signer| {
            signatures.get(signer).is_some_and(|it| signer.verify_signature(&digest.0, it))
        }
    }
}
