//! Members with real keys, an in-memory disk and a view that a test can change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rayon::prelude::*;
use tovana_bridge::presign::{
    Attempt, BatchGraph, Config, Coordinator, Environment, Fault, Progress, Record, Request,
    Reservation, Response, Roster, Signer,
};
use tovana_bridge::{DepositResponse, DepositTerms};
use tovana_keys::{BaseKey, Keys};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::graph::FanOutTree;
use tovana_protocol::{
    Address, Amount, BaseHeight, DepositPurpose, Digest, Domain, Member, NetworkId, Parameters,
    Role,
};

pub fn derive_bytes(label: &str, index: u64) -> [u8; 32] {
    Digest::hash_value(Domain::KeyDerivation, &(label, index)).0
}

pub fn derive_keys(index: usize) -> Keys {
    Keys::from_seed(derive_bytes("member", index as u64))
}

pub fn derive_base_key(label: &str) -> BaseKey {
    BaseKey::from_secret(&derive_bytes(label, 0))
}

/// `serial` makes the input unique.
pub fn build_terms(serial: u64, amount: u64) -> DepositTerms {
    DepositTerms {
        inputs: vec![OutPoint { txid: Txid(derive_bytes("coin", serial)), vout: 0 }],
        amount: Amount(amount),
        recipient: Address(derive_bytes("recipient", serial)),
        purpose: DepositPurpose::Balance,
        change_key: derive_base_key("wallet").get_output_key(),
        change_amount: Amount(500),
    }
}

#[derive(Clone, Default)]
pub struct Disk {
    pub highest: Option<Reservation>,
    pub graphs: Vec<BatchGraph>,
}

pub struct Node {
    pub keys: Keys,
    pub member: Member,
    pub signer: Signer,
    pub disk: Mutex<Disk>,
    /// The channels against this node.
    pub accepted: Vec<FanOutTree>,
    /// By claimant. The node shares no vault with a claimant that has no entry.
    pub required: BTreeMap<Address, Vec<FanOutTree>>,
    entropy_count: AtomicU64,
}

/// Operators come first in `nodes`. Each watcher has a channel with every other member.
pub struct Cluster {
    pub config: Config,
    pub roster: Roster,
    pub nodes: Vec<Node>,
    pub spent: BTreeSet<OutPoint>,
    /// For each former watcher.
    pub allocation_heights: BTreeMap<Address, BaseHeight>,
}

impl Cluster {
    pub fn new(operator_count: usize, watcher_count: usize) -> Self {
        Self::with_roots(operator_count, watcher_count, Txid([1; 32]))
    }

    /// Of `n` nodes, node `i` has claim root `root_txid:i`, and the channel of watcher `w`
    /// against it has reject root `root_txid:(w + 1) * n + i`.
    pub fn with_roots(operator_count: usize, watcher_count: usize, root_txid: Txid) -> Self {
        let config = Config {
            network_id: NetworkId([9; 32]),
            parameters: Parameters::default(),
            era: tovana_protocol::Era::NEWEST,
        };
        let node_count = operator_count + watcher_count;
        let get_root = |vout: usize| OutPoint { txid: root_txid, vout: vout as u32 };
        let build_node = |index| {
            let role = if index < operator_count { Role::Operator } else { Role::CosigningWatcher };
            let keys = derive_keys(index);
            Node {
                member: keys.build_member(role, get_root(index)),
                signer: Signer::new(config.clone(), keys.clone(), None),
                keys,
                disk: Mutex::default(),
                accepted: Vec::new(),
                required: BTreeMap::new(),
                entropy_count: AtomicU64::new((index as u64) << 32),
            }
        };
        let mut nodes: Vec<_> = (0..node_count).map(build_node).collect();
        let key = derive_base_key("challenger").get_output_key();
        for claimant in 0..node_count {
            let address = nodes[claimant].member.address;
            for index in (0..node_count).filter(|&index| index != claimant) {
                let tree = index.checked_sub(operator_count).map(|watcher| FanOutTree {
                    root: get_root((watcher + 1) * node_count + claimant),
                    key,
                });
                nodes[claimant].accepted.extend(tree);
                nodes[index].required.insert(address, tree.into_iter().collect());
            }
        }
        let mut operators: Vec<_> = nodes.iter().map(|node| node.member.clone()).collect();
        let watchers = operators.split_off(operator_count);
        let quorum = operator_count - (operator_count - 1) / 3;
        let roster = Roster { base_height: BaseHeight(10), operators, quorum, watchers };
        Self { config, roster, nodes, spent: BTreeSet::new(), allocation_heights: BTreeMap::new() }
    }

    pub fn get_address(&self, index: usize) -> Address {
        self.nodes[index].member.address
    }

    pub fn find_index(&self, address: &Address) -> usize {
        self.nodes.iter().position(|node| node.member.address == *address).unwrap()
    }

    pub fn build_coordinator(&self, index: usize) -> Coordinator {
        Coordinator::new(self.config.clone(), self.get_address(index))
    }

    pub fn restart_signer(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let highest = node.disk.get_mut().highest.clone();
        node.signer = Signer::new(self.config.clone(), node.keys.clone(), highest);
    }

    pub fn deliver_request(&self, sender: usize, recipient: usize, request: Request) -> Response {
        self.deliver_request_from(self.get_address(sender), recipient, request)
    }

    pub fn deliver_request_from(
        &self,
        sender: Address,
        recipient: usize,
        request: Request,
    ) -> Response {
        let node = &self.nodes[recipient];
        let view = View { cluster: self, node };
        let (response, record) = node.signer.handle_request(&view, sender, request);
        match record {
            Some(Record::Reservation(reservation)) => {
                reservation.replace_if_higher(&mut node.disk.lock().highest);
            }
            Some(Record::Graph(graph)) => node.disk.lock().graphs.push(*graph),
            None => {}
        }
        response
    }

    /// Delivers one round of node 0 as coordinator. `edit` gets each node's index and response.
    pub fn deliver_round(
        &self,
        attempt: &Attempt,
        edit: &(impl Fn(usize, Response) -> Option<Response> + Sync),
    ) -> Vec<Option<Response>> {
        (attempt.get_recipients().par_iter())
            .map(|recipient| self.find_index(&recipient.address))
            .map(|index| edit(index, self.deliver_request(0, index, attempt.get_request().clone())))
            .collect()
    }

    pub fn run_attempt(
        &self,
        coordinator: &mut Coordinator,
        deposits: &[DepositTerms],
        edit: impl Fn(usize, Response) -> Option<Response> + Sync,
    ) -> Result<Vec<DepositResponse>, Vec<Fault>> {
        let now = Duration::ZERO;
        let mut attempt = coordinator.start_attempt(&self.roster, deposits.to_vec(), now).unwrap();
        loop {
            let responses = self.deliver_round(&attempt, &edit);
            match coordinator.finish_round(attempt, responses, now) {
                Progress::Continue(next) => attempt = next,
                Progress::Certified(responses) => return Ok(responses),
                Progress::Failed(faults) => return Err(faults),
            }
        }
    }

    pub fn certify_deposit(&self, terms: &DepositTerms) -> Result<DepositResponse, Vec<Fault>> {
        let (mut coordinator, deposits) = (self.build_coordinator(0), std::slice::from_ref(terms));
        Ok(self.run_attempt(&mut coordinator, deposits, |_, response| Some(response))?.remove(0))
    }
}

struct View<'a> {
    cluster: &'a Cluster,
    node: &'a Node,
}

impl Environment for View<'_> {
    fn get_base_height(&self) -> BaseHeight {
        self.cluster.roster.base_height
    }

    fn get_member(&self, address: &Address) -> Option<Member> {
        let mut members = self.cluster.nodes.iter().map(|node| &node.member);
        members.find(|member| member.address == *address).cloned()
    }

    fn get_allocation_height(&self, watcher: &Address) -> BaseHeight {
        self.cluster.allocation_heights.get(watcher).copied().unwrap_or(self.get_base_height())
    }

    fn is_spent(&self, outpoint: &OutPoint) -> bool {
        self.cluster.spent.contains(outpoint)
    }

    fn list_accepted_channels(&self) -> Vec<FanOutTree> {
        self.node.accepted.clone()
    }

    fn list_required_channels(&self, claimant: &Member) -> Option<Vec<FanOutTree>> {
        self.node.required.get(&claimant.address).cloned()
    }

    fn generate_entropy(&self) -> [u8; 32] {
        derive_bytes("entropy", self.node.entropy_count.fetch_add(1, Ordering::Relaxed))
    }
}
