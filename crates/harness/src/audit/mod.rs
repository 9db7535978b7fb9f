//! The last client of a run: it reads back what the ledger holds, and copies both chains.

mod chain_recorder;
mod log_recorder;
mod records;
mod requests;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tovana_chain::BaseClient;
use tovana_client::api::{Account, MAX_LISTED_ACCOUNTS, WithdrawalState, route};
use tovana_client::{Client, NodeClient};
use tovana_protocol::base::OutPoint;
use tovana_protocol::{Address, OperationId, Role, SideHeight};

pub(crate) use self::chain_recorder::ChainRecorder;
use self::log_recorder::LogRecorder;
pub use self::records::{AccountAudit, AuditRecord, Coverage, LedgerAudit};
use self::requests::{
    allow_missing, call_node, get_height, is_reachable, list_committees, prove_position,
    retry_request, wait_for_history,
};
use crate::check::Evidence;
use crate::history::{Acknowledgement, HistoryWriter, Outcome, Record};
use crate::wait::wait_until;

const CONCURRENT_REQUESTS_PER_NODE: usize = 64;
pub(crate) const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);

/// Reads from `nodes` after all clients have stopped.
pub(crate) struct Auditor<'a> {
    client: &'a Client,
    nodes: Vec<&'a NodeClient>,
}

/// Audits a devnet that this process did not start, and whose base clock keeps running.
pub async fn audit_devnet(
    client: &Client,
    output_directory: &Path,
    history: &HistoryWriter,
    coverage: Coverage,
) -> anyhow::Result<()> {
    let mut chain = ChainRecorder::create(output_directory)?;
    let auditor = Auditor::connect(client, client.get_nodes()).await?;
    auditor.record_audit(output_directory, history, &mut chain, coverage, BTreeSet::new()).await
}

impl<'a> Auditor<'a> {
    /// Keeps those of `nodes` that answer.
    pub async fn connect(client: &'a Client, nodes: &'a [NodeClient]) -> anyhow::Result<Self> {
        let probe_node = async |node: &'a NodeClient| is_reachable(node).await.then_some(node);
        let nodes: Vec<_> =
            join_all(nodes.iter().map(probe_node)).await.into_iter().flatten().collect();
        ensure!(!nodes.is_empty(), "no node is left to audit");
        Ok(Self { client, nodes })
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
        let mut log = LogRecorder::new(&self.nodes, output_directory);
        log.record_commits(self.get_newest_height().await?).await?;
        let committees = try_join_all(self.nodes.iter().map(|node| list_committees(node))).await?;
        ledger.committees = committees.into_iter().max_by_key(Vec::len).unwrap_or_default();
        history.append_records(&[Record::Audit(AuditRecord::Ledger(Box::new(ledger)))])?;

        let network = self.client.get_network();
        let base = BaseClient::with_key(&network.base_url, network.genesis.base_finality_key);
        chain.record_blocks(&base, retry_request(|| base.get_tip_height()).await?).await?;
        log.record_fork(&chain.chain).await
    }

    async fn get_newest_height(&self) -> anyhow::Result<SideHeight> {
        let heights = try_join_all(self.nodes.iter().map(|node| get_height(node))).await?;
        heights.into_iter().max().context("no node is left to audit")
    }

    async fn read_ledger(
        &self,
        evidence: &Evidence,
        coverage: Coverage,
        faulty_members: BTreeSet<Address>,
    ) -> anyhow::Result<LedgerAudit> {
        let start_height = self.get_newest_height().await?;
        for node in &self.nodes {
            let description = format!("{} catches up", node.get_entry().api_url);
            let has_caught_up = async || Ok(get_height(node).await? >= start_height);
            wait_until(&description, CATCH_UP_TIMEOUT, has_caught_up).await?;
        }
        // The totals come first: their base_height tells which of a node's two ledgers answers.
        let totals = call_node(self.nodes[0], &route::GET_TOTALS, &()).await?;
        let members = call_node(self.nodes[0], &route::LIST_MEMBERS, &()).await?;
        let seated = members.iter().filter(|status| status.is_active);
        let equivocations =
            self.nodes.iter().map(|node| call_node(node, &route::LIST_EQUIVOCATIONS, &()));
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
            unproven_operations: self.list_unproven_operations(evidence).await?,
            equivocations: try_join_all(equivocations).await?.concat(),
        })
    }

    /// Shows that the nodes can still serve the history, which the side log alone does not.
    async fn list_unproven_operations(
        &self,
        evidence: &Evidence,
    ) -> anyhow::Result<BTreeSet<OperationId>> {
        // Without operators, no state root follows the last block.
        if self.nodes.iter().all(|node| node.get_entry().role != Role::Operator) {
            return Ok(BTreeSet::new());
        }
        try_join_all(self.nodes.iter().map(|node| wait_for_history(node))).await?;
        let transfers = evidence.transfers.iter().filter_map(|transfer| match transfer.outcome {
            Outcome::Acknowledged(acknowledgement) => Some((transfer.id, acknowledgement)),
            _ => None,
        });
        let withdrawals = (evidence.withdrawals.iter())
            .filter_map(|record| Some((record.request.as_ref()?.id, record.acknowledgement?)));
        let operations: Vec<_> = transfers.chain(withdrawals).collect();
        // Tasks spread the decoding and verification of the proofs over all cores.
        let find_unproven = async |node: &NodeClient, &(id, expected): &(_, Acknowledgement)| {
            let position = tokio::spawn(prove_position(self.client.clone(), node.clone(), id));
            Ok((position.await?? != Some(expected.get_position())).then_some(id))
        };
        Ok(self.map_requests(&operations, find_unproven).await?.into_iter().flatten().collect())
    }

    async fn read_withdrawals(
        &self,
        evidence: &Evidence,
    ) -> anyhow::Result<BTreeMap<OperationId, WithdrawalState>> {
        let requests: Vec<_> = evidence.list_withdrawal_requests().collect();
        // In era 2 the connector identifies a withdrawal, whose nonce may be a substitute.
        let uses = self.map_requests(&requests, async |node, (sender, request)| {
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
        let states = self.map_requests(&lookups, async |node, (id, (sender, nonce))| {
            let status = node.call(&route::GET_WITHDRAWAL, &[sender, nonce], &()).await;
            Ok(allow_missing(status)?.map(|status| (*id, status.state)))
        });
        Ok(states.await?.into_iter().flatten().collect())
    }

    async fn read_accounts(&self, addresses: &[Address]) -> anyhow::Result<Vec<Record>> {
        let pages: Vec<_> = addresses.chunks(MAX_LISTED_ACCOUNTS).map(<[_]>::to_vec).collect();
        let pages = self.map_requests(&pages, async |node, page| {
            Ok(node.call(&route::LIST_ACCOUNTS, &[], page).await?)
        });
        let build_record = |Account { address, balance, nonce, .. }| {
            Record::Audit(AuditRecord::Account(AccountAudit { address, balance, nonce }))
        };
        Ok(pages.await?.into_iter().flatten().map(build_record).collect())
    }

    /// Spreads one request per item over the nodes, and keeps the order.
    async fn map_requests<'b, Item, Output, F: Future<Output = anyhow::Result<Output>>>(
        &'b self,
        items: &'b [Item],
        request: impl Fn(&'b NodeClient, &'b Item) -> F,
    ) -> anyhow::Result<Vec<Output>> {
        let (request, targets) = (&request, self.nodes.iter().cycle().zip(items));
        let requests = targets.map(|(node, item)| retry_request(move || request(node, item)));
        let limit = CONCURRENT_REQUESTS_PER_NODE * self.nodes.len();
        stream::iter(requests).buffered(limit).try_collect().await
    }
}
