//! The side ledger, read and written through nodes that may lie, stall or vanish.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use rand::seq::IteratorRandom as _;
use tovana_ledger::Rules;
use tovana_platform::time::{Instant, timeout};
use tovana_protocol::{
    Address, CertifiedHeader, NetworkId, Operation, Parameters, Receipt, Role, encode,
};

use crate::api::{CommitteeQuery, MAX_COMMITTEE_CHANGES, route};
use crate::base_ledger::BaseLedger;
use crate::custody::SignatureCache;
use crate::directory::Directory;
use crate::registry::RegistryCache;
use crate::takeovers::TakeoverScan;
use crate::task_counter::TaskCounter;
use crate::watchers::Watchers;
use crate::{ClientError, Network, NodeClient, NodeError, VerificationError, Verifier};

pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// How often to read the watcher registry. A retired operator's stake stays locked for days.
pub const MAX_REGISTRY_AGE: Duration = Duration::from_hours(1);
/// A payment needs the base ledger only for the registry, so it does not wait longer for it.
pub const REGISTRY_READ_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// Clones share connections, verified committees and the record of failed nodes, so one client
/// serves any number of users.
#[derive(Clone)]
pub struct Client {
    network: Arc<Network>,
    verifier: Arc<Verifier>,
    pub(crate) directory: Arc<Directory>,
    pub(crate) custody_signatures: Arc<SignatureCache>,
    pub(crate) base: Arc<BaseLedger>,
    pub(crate) certifications: TaskCounter,
    pub(crate) watchers: Arc<tokio::sync::Mutex<Watchers>>,
    pub(crate) registry: Arc<RegistryCache>,
    pub(crate) takeover_scan: Arc<parking_lot::Mutex<TakeoverScan>>,
    honest_threshold: usize,
    /// Whether a certified root may stand for the current state of an account.
    pub(crate) trusts_quorum: bool,
    pub(crate) interrupts_requests: bool,
    pub(crate) requires_custody: bool,
    timeout: Duration,
}

impl Client {
    pub fn new(network: Network) -> Result<Self, ClientError> {
        if network.nodes.is_empty() {
            return Err(ClientError::NoNodes("node"));
        }
        let nodes: Vec<_> = network.nodes.iter().cloned().map(NodeClient::new).collect();
        let committee = network.genesis.get_committee();
        Ok(Self {
            verifier: Arc::new(Verifier::new(&network.genesis)),
            custody_signatures: Arc::default(),
            directory: Arc::new(Directory::new(nodes)),
            honest_threshold: committee.get_operators().len() - committee.get_quorum() + 1,
            base: Arc::new(BaseLedger::new(&network)),
            certifications: TaskCounter::default(),
            watchers: Arc::new(Watchers::new(&network).into()),
            registry: Arc::new(RegistryCache::new(&network.genesis)),
            takeover_scan: Arc::default(),
            trusts_quorum: true,
            interrupts_requests: false,
            requires_custody: true,
            timeout: DEFAULT_TIMEOUT,
            network: Arc::new(network),
        })
    }

    /// Measures the round trip to each node, and from then on asks the nearest operators first.
    /// That saves a long-lived client up to one round trip between regions on each receipt. It reads
    /// the watcher registry meanwhile, for which the first submission would otherwise wait.
    pub async fn prefer_nearby_operators(&self) {
        const PROBE_COUNT: usize = 6;
        // The first probes open the connections.
        let measure = async |node: &NodeClient| {
            let mut shortest = Duration::MAX;
            for _ in 0..PROBE_COUNT {
                let (start, call) = (Instant::now(), node.call(&route::GET_STATUS, &[], &()));
                timeout(PROBE_TIMEOUT, call).await.ok()?.ok()?;
                shortest = shortest.min(start.elapsed());
            }
            Some(shortest)
        };
        let probes = futures::future::join_all(self.get_nodes().iter().map(measure));
        // A submission repeats a failed read, and reports its error.
        let read = timeout(REGISTRY_READ_TIMEOUT, self.refresh_registry());
        let (round_trips, _) = futures::join!(probes, read);
        self.directory.prefer_nearby(&round_trips);
    }

    /// Prefers the first of a few random operators to answer. It takes one round trip, which suits
    /// a short-lived client, and the sample spreads such clients over the operators of a region.
    pub async fn select_near_operator(&self) {
        const SAMPLE_SIZE: usize = 8;
        let operators = self.get_nodes().iter().filter(|it| it.get_entry().role == Role::Operator);
        let probe = async |node: &NodeClient| {
            let status = node.call(&route::GET_STATUS, &[], &());
            let status = timeout(PROBE_TIMEOUT, status).await.ok()?.ok()?;
            status.is_synced.then_some(node.get_entry().address)
        };
        let sample = operators.sample(&mut rand::rng(), SAMPLE_SIZE);
        let mut probes: FuturesUnordered<_> = sample.into_iter().map(probe).collect();
        while let Some(answer) = probes.next().await {
            if let Some(address) = answer {
                return self.prefer_operator(&address);
            }
        }
    }

    /// Opens the connection to the preferred operator, so that the caller can work meanwhile.
    pub async fn connect_preferred_operator(&self) {
        if let Some(node) = self.directory.get_working_nearby_node() {
            timeout(PROBE_TIMEOUT, node.call(&route::GET_STATUS, &[], &())).await.ok();
        }
    }

    /// Asks this operator first while it works. An unknown `address` has no effect.
    pub fn prefer_operator(&self, address: &Address) {
        let get_round_trip =
            |node: &NodeClient| (node.get_entry().address == *address).then_some(Duration::ZERO);
        self.directory.prefer_nearby(&Vec::from_iter(self.get_nodes().iter().map(get_round_trip)));
    }

    /// Returns the operator for a later client to prefer, unless it has failed this one.
    pub fn get_preferred_operator(&self) -> Option<Address> {
        self.directory.get_working_nearby_node().map(|node| node.get_entry().address)
    }

    /// Sets how long a request is retried.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, interrupts_requests: false, ..self }
    }

    /// Like [`Self::with_timeout`], but also abandons the requests that are open by then.
    #[must_use]
    pub fn with_strict_timeout(self, timeout: Duration) -> Self {
        Self { timeout, interrupts_requests: true, ..self }
    }

    /// For the tests that drive the nodes of an earlier release, which sign no custody. Any node can
    /// then make this client accept a receipt that never settles.
    #[doc(hidden)]
    #[must_use]
    pub fn allow_missing_custody(self) -> Self {
        Self { requires_custody: false, ..self }
    }

    /// Returns a client that asks only watchers, of which one is honest. It is for exits,
    /// when every operator may lie.
    pub fn restrict_to_watchers(&self) -> Result<Self, ClientError> {
        let is_watcher = |node: &&NodeClient| node.get_entry().role != Role::Operator;
        let watchers: Vec<_> = self.get_nodes().iter().filter(is_watcher).cloned().collect();
        if watchers.is_empty() {
            return Err(ClientError::NoNodes("watcher"));
        }
        let (honest_threshold, directory) = (watchers.len(), Arc::new(Directory::new(watchers)));
        Ok(Self { directory, honest_threshold, trusts_quorum: false, ..self.clone() })
    }

    pub fn get_network(&self) -> &Network {
        &self.network
    }

    pub fn get_network_id(&self) -> &NetworkId {
        self.verifier.get_network_id()
    }

    pub fn get_parameters(&self) -> &Parameters {
        &self.network.genesis.parameters
    }

    pub fn get_rules(&self) -> Rules {
        Rules::from_genesis(&self.network.genesis)
    }

    pub fn get_verifier(&self) -> &Verifier {
        &self.verifier
    }

    /// Operators first.
    pub fn get_nodes(&self) -> &[NodeClient] {
        self.directory.get_nodes()
    }

    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// The number of nodes among which one is honest: 14 with 40 operators.
    pub fn get_honest_threshold(&self) -> usize {
        self.honest_threshold
    }

    /// Submits `operation` through any operator, and returns its verified receipt. After
    /// [`ClientError::Unacknowledged`], submitting the same operation again is safe.
    pub async fn submit(&self, operation: &Operation) -> Result<Receipt, ClientError> {
        let mut submission =
            self.start_submission(vec![encode(operation)], self.generate_affinity());
        let resolutions = submission.receive_within_timeout().await?;
        let (_, resolution) =
            resolutions.into_iter().flatten().next().expect("the operation was unresolved");
        Ok(resolution.map_err(ClientError::Refused)?.into_receipt(operation.clone()))
    }

    /// Offers a receipt's header to each node, and ignores failures. If the operators died just after
    /// that receipt, a watcher needs it to settle their last blocks.
    pub async fn offer_certificate(&self, certified: &CertifiedHeader) {
        const OFFER_TIMEOUT: Duration = Duration::from_secs(3);
        let offer = |node| {
            let call = NodeClient::call(node, &route::SUBMIT_CERTIFICATE, &[], certified);
            timeout(OFFER_TIMEOUT, call)
        };
        futures::future::join_all(self.get_nodes().iter().map(offer)).await;
    }

    /// Checks the certificate and the inclusion, but no custody.
    pub(crate) async fn verify_receipt(
        &self,
        node: &NodeClient,
        mut receipt: Receipt,
    ) -> Result<Receipt, NodeError> {
        self.certify_header(node, &mut receipt.certified_header).await?;
        let (id, header) = (receipt.operation.compute_id(), &receipt.certified_header.header);
        let inclusion = receipt.proof.verify(id, header.log_root, header.segment_count);
        inclusion.map_err(VerificationError::from)?;
        Ok(receipt)
    }

    /// Replaces the certificate with the one that was verified, which the caller may pass on.
    pub(crate) async fn certify_header(
        &self,
        node: &NodeClient,
        certified: &mut CertifiedHeader,
    ) -> Result<(), NodeError> {
        *certified = Arc::unwrap_or_clone(self.verify_header(node, certified).await?);
        Ok(())
    }

    /// If the known committee did not certify the header, learns the changes from its `node`. In
    /// era 2 it fails without a copy of the watcher registry that is at most [`MAX_REGISTRY_AGE`] old.
    pub async fn verify_header(
        &self,
        node: &NodeClient,
        certified: &CertifiedHeader,
    ) -> Result<Arc<CertifiedHeader>, NodeError> {
        self.refresh_registry().await?;
        match self.follow_committee_changes(node, certified).await {
            Err(NodeError::InvalidProof(VerificationError::UnconfirmedTakeover {
                height, ..
            })) => {
                self.share_confirmation(height, certified.header.height).await?;
                Ok(self.verifier.verify_header(certified)?)
            }
            result => result,
        }
    }

    async fn follow_committee_changes(
        &self,
        node: &NodeClient,
        certified: &CertifiedHeader,
    ) -> Result<Arc<CertifiedHeader>, NodeError> {
        let height = certified.header.height;
        loop {
            let (from_height, _) = self.verifier.get_committee(height);
            let error = match self.verifier.verify_header(certified) {
                Ok(certified) => return Ok(certified),
                Err(error) => error,
            };
            let query = CommitteeQuery { from_height };
            let changes = node.call(&route::LIST_COMMITTEE_CHANGES, &[], &query).await?;
            for change in changes.into_iter().take(MAX_COMMITTEE_CHANGES) {
                self.verifier.apply_change(change)?;
            }
            if self.verifier.get_committee(height).0 == from_height {
                return Err(error.into());
            }
        }
    }

    /// Spreads requests over the operators.
    pub(crate) fn generate_affinity(&self) -> usize {
        self.directory.get_fixed_affinity().unwrap_or_else(|| rand::random::<u32>() as usize)
    }
}
