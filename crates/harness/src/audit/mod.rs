//! The last client of a run: it reads back what the ledger holds, and copies both chains.

mod chain_recorder;
mod log_recorder;
mod node_pool;
mod records;
mod requests;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use tovana_chain::BaseClient;
use tovana_client::api::{Account, MAX_LISTED_ACCOUNTS, WithdrawalState, route};
use tovana_client::{Client, NodeClient};
use tovana_protocol::base::OutPoint;
use tovana_protocol::{Address, OperationId, Role, SideHeight};

pub(crate) use self::chain_recorder::ChainRecorder;
use self::log_recorder::LogRecorder;
use self::node_pool::NodePool;
pub use self::records::{AccountAudit, AuditRecord, Coverage, LedgerAudit};
use self::requests::{
    allow_missing, call_node, get_height, is_reachable, list_committees, prove_position,
    retry_request, wait_for_history,
};
use crate::check::Evidence;
use crate::history::{Acknowledgement, HistoryWriter, Outcome, Record};
use crate::wait::wait_until;

pub(crate) const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);

/// Reads from `nodes` after all clients have stopped.
pub(crate) struct Auditor<'a> {
    client: &'a Client,
    nodes: NodePool<'a>,
    unreachable_nodes: BTreeSet<Address>,
}

/// Audits a devnet that this process did not start, and whose base clock keeps running. It reads
/// nothing from `faulty_members`.
pub async fn audit_devnet(
    client: &Client,
    output_directory: &Path,
    history: &HistoryWriter,
    coverage: Coverage,
    faulty_members: BTreeSet<Address>,
) -> anyhow::Result<()> {
    let mut chain = ChainRecorder::create(output_directory)?;
    let mut nodes = client.get_nodes().to_vec();
    nodes.retain(|node| !faulty_members.contains(&node.get_entry().address));
    let auditor = Auditor::connect(client, &nodes).await?;
    auditor.record_audit(output_directory, history, &mut chain, coverage, faulty_members).await
}

impl<'a> Auditor<'a> {
    /// Keeps those of `nodes` that answer.
    pub async fn connect(client: &'a Client, nodes: &'a [NodeClient]) -> anyhow::Result<Self> {
        let probe_node = async |node: &'a NodeClient| is_reachable(node).await.then_some(node);
        let reachable = join_all(nodes.iter().map(probe_node)).await;
        let unreachable = nodes.iter().zip(&reachable).filter(|(_, answer)| answer.is_none());
        let unreachable_nodes = unreachable.map(|(node, _)| node.get_entry().address).collect();
        Ok(Self {
            client,
            nodes: NodePool::new(reachable.into_iter().flatten())?,
            unreachable_nodes,
        })
    }

    /// Adds the final state, the side log and the rest of the base chain to `output_directory`.
    /// They are read in that order, so that each holds all that the one before depends on.
    pub async fn record_audit(
        &self,
        output_directory: &Path,
        history: &HistoryWriter,
        chain: &mut ChainRecorder,
        coverage: Coverage,
        faulty_members: BTreeSet<Address>,
    ) -> anyhow::Result<()> {
        let evidence = Evidence::load_history(output_directory)?;
        let mut ledger = self.read_ledger(&evidence, coverage, faulty_members).await?;
        if coverage == Coverage::Complete {
            let addresses = Vec::from_iter(evidence.collect_addresses(&ledger.members));
            history.append_records(&self.read_accounts(&addresses).await?)?;
        }
        let mut log = LogRecorder::new(&self.nodes.list_nodes(), output_directory);
        log.record_commits(self.list_heights().await?.pop().unwrap_or_default()).await?;
        let committees = self.nodes.ask_all(list_committees).await?;
        ledger.committees = committees.into_iter().max_by_key(Vec::len).unwrap_or_default();
        ledger.failed_nodes = self.nodes.list_exclusions();
        history.append_records(&[Record::Audit(AuditRecord::Ledger(Box::new(ledger)))])?;

        let network = self.client.get_network();
        let base = BaseClient::with_key(&network.base_url, network.genesis.base_finality_key);
        chain.record_blocks(&base, retry_request(|| base.get_tip_height()).await?).await?;
        log.record_fork(&chain.chain).await
    }

    /// Returns the nodes' side heights in ascending order.
    async fn list_heights(&self) -> anyhow::Result<Vec<SideHeight>> {
        let mut heights = self.nodes.ask_all(get_height).await?;
        heights.sort_unstable();
        Ok(heights)
    }

    async fn wait_for_height(&self, height: SideHeight) -> anyhow::Result<()> {
        let description = format!("the node has side block {height}");
        let wait_for_node = async |node| {
            let has_caught_up = async || Ok(get_height(node).await? >= height);
            wait_until(&description, CATCH_UP_TIMEOUT, has_caught_up).await
        };
        self.nodes.ask_all(wait_for_node).await.map(drop)
    }

    async fn read_ledger(
        &self,
        evidence: &Evidence,
        coverage: Coverage,
        faulty_members: BTreeSet<Address>,
    ) -> anyhow::Result<LedgerAudit> {
        // A proof can be verified at once, so the proofs come first, and exclude the nodes that lie.
        let unproven_operations = self.list_unproven_operations(evidence, coverage).await?;
        let heights = self.list_heights().await?;
        // No minority of the nodes can choose the median.
        let start_height = heights[heights.len() / 2];
        self.wait_for_height(start_height).await?;
        // The totals come first: their base_height tells which of a node's two ledgers answers.
        let node = self.nodes.list_nodes()[0];
        let totals = call_node(node, &route::GET_TOTALS, &()).await?;
        let members = call_node(node, &route::LIST_MEMBERS, &()).await?;
        let seated = members.iter().filter(|status| status.is_active);
        let equivocations =
            self.nodes.ask_all(|node| call_node(node, &route::LIST_EQUIVOCATIONS, &()));
        Ok(LedgerAudit {
            coverage,
            request_count: evidence.count_requests(),
            faulty_members,
            start_height,
            totals,
            member_stakes: members.iter().map(|it| (it.member.address, it.stake)).collect(),
            seated_members: seated.map(|status| status.member.address).collect(),
            members: members.into_iter().map(|status| status.member).collect(),
            committees: Vec::new(),
            withdrawals: self.read_withdrawals(evidence).await?,
            unproven_operations,
            equivocations: equivocations.await?.concat(),
            failed_nodes: BTreeMap::new(),
            unreachable_nodes: self.unreachable_nodes.clone(),
        })
    }

    /// Shows that the nodes can still serve the history, which the side log alone does not.
    async fn list_unproven_operations(
        &self,
        evidence: &Evidence,
        coverage: Coverage,
    ) -> anyhow::Result<BTreeSet<OperationId>> {
        // Without operators, no state root follows the last block.
        if self.nodes.list_nodes().iter().all(|node| node.get_entry().role != Role::Operator) {
            return Ok(BTreeSet::new());
        }
        let transfers = evidence.transfers.iter().filter_map(|transfer| match transfer.outcome {
            Outcome::Acknowledged(acknowledgement) => Some((transfer.id, acknowledgement)),
            _ => None,
        });
        let withdrawals = (evidence.withdrawals.iter())
            .filter_map(|record| Some((record.request.as_ref()?.id, record.acknowledgement?)));
        let mut operations: Vec<_> = transfers.chain(withdrawals).collect();
        if coverage == Coverage::Partial {
            // A node hashes a whole segment for each proof. One proof ties the segment to a state
            // root, and the checker finds the segment's other operations in the side log.
            let mut segments = HashSet::new();
            operations.retain(|(_, it)| segments.insert(it.segment_index));
        }
        // A node may overstate its height, and a receipt may be from a fork that was longer.
        let receipt_height = operations.iter().map(|(_, it)| it.height).max();
        let node_height = self.list_heights().await?.pop();
        self.wait_for_height(receipt_height.min(node_height).unwrap_or_default()).await?;
        self.nodes.ask_all(wait_for_history).await?;
        // Tasks spread the decoding and verification of the proofs over all cores.
        let find_unproven = async |node: &NodeClient, &(id, expected): &(_, Acknowledgement)| {
            let position = tokio::spawn(prove_position(self.client.clone(), node.clone(), id));
            if position.await?? == Some(expected.get_position()) {
                return Ok(None);
            }
            self.nodes.exclude_node(node, format!("it does not prove acknowledged operation {id}"));
            Ok(Some(id))
        };
        let unproven = self.nodes.map_requests(&operations, find_unproven).await?;
        Ok(unproven.into_iter().flatten().collect())
    }

    async fn read_withdrawals(
        &self,
        evidence: &Evidence,
    ) -> anyhow::Result<BTreeMap<OperationId, WithdrawalState>> {
        let requests: Vec<_> = evidence.list_withdrawal_requests().collect();
        // In era 2 the connector identifies a withdrawal, whose nonce may be a substitute.
        let uses = self.nodes.map_requests(&requests, async |node, (sender, request)| {
            let OutPoint { txid, vout } = request.withdrawal.connector.outpoint;
            let usage = node.call(&route::GET_CONNECTOR_USE, &[sender, &txid, &vout], &()).await;
            Ok(allow_missing(usage)?.flatten().map(|usage| (*sender, usage.nonce)))
        });
        let uses = uses.await?;
        let listed_ids: BTreeSet<_> = uses.iter().flatten().collect();
        let has_era_1 = self.client.get_network().genesis.to_original().era_2.is_none();
        let lookups = requests.iter().zip(&uses).filter_map(|((sender, request), listed_id)| {
            let signed_id = Some((*sender, request.nonce));
            let signed_id = signed_id.filter(|id| has_era_1 && !listed_ids.contains(id));
            Some((request.id, listed_id.or(signed_id)?))
        });
        let lookups: Vec<_> = lookups.collect();
        let states = self.nodes.map_requests(&lookups, async |node, (id, (sender, nonce))| {
            let status = node.call(&route::GET_WITHDRAWAL, &[sender, nonce], &()).await;
            Ok(allow_missing(status)?.map(|status| (*id, status.state)))
        });
        Ok(states.await?.into_iter().flatten().collect())
    }

    async fn read_accounts(&self, addresses: &[Address]) -> anyhow::Result<Vec<Record>> {
        let pages: Vec<_> = addresses.chunks(MAX_LISTED_ACCOUNTS).map(<[_]>::to_vec).collect();
        let pages = self.nodes.map_requests(&pages, async |node, page| {
            Ok(node.call(&route::LIST_ACCOUNTS, &[], page).await?)
        });
        let build_record = |Account { address, balance, nonce, .. }| {
            Record::Audit(AuditRecord::Account(AccountAudit { address, balance, nonce }))
        };
        Ok(pages.await?.into_iter().flatten().map(build_record).collect())
    }
}
