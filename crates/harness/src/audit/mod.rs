//! The last client of a run: it reads back what the ledger holds, and adds that to the history.

mod chain_recorder;
mod devnet;
mod requests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::ensure;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use tovana_client::api::{Account, MAX_LISTED_ACCOUNTS, Totals, WithdrawalState, route};
use tovana_client::{Client, NodeClient};
use tovana_protocol::{
    Address, Amount, Member, Operation, OperationId, Role, SideHeight, SignedAction,
};

pub(crate) use self::chain_recorder::ChainRecorder;
pub use self::devnet::{Coverage, audit_devnet};
use self::requests::{allow_missing, list_actions, prove_position, wait_for_history};
use crate::check::Evidence;
use crate::history::{Acknowledgement, Outcome, Record};
use crate::wait::wait_until;

const CONCURRENT_REQUESTS_PER_NODE: usize = 64;
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditRecord {
    Ledger(Box<LedgerAudit>),
    Account(AccountAudit),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerAudit {
    pub totals: Totals,
    pub members: Vec<Member>,
    /// Every action of a member in the side log.
    pub member_actions: Vec<SignedAction>,
    /// The index of the log segment that holds each of `member_actions`.
    #[serde(default)]
    pub action_segments: BTreeMap<OperationId, u64>,
    /// The nonce of each member's next action, read after `totals`.
    #[serde(default)]
    pub member_nonces: BTreeMap<Address, u64>,
    /// Each member's stake, read after `totals`.
    #[serde(default)]
    pub member_stakes: BTreeMap<Address, Amount>,
    /// The state of each recorded withdrawal that the ledger knows.
    pub withdrawals: BTreeMap<OperationId, WithdrawalState>,
    /// Acknowledged, but with no valid proof of that position against the newest state root.
    pub unproven_operations: BTreeSet<OperationId>,
    /// Executed, although the client got no receipt.
    pub unacknowledged_operations: BTreeSet<OperationId>,
    /// Acknowledged in blocks that only dead operators hold. This is the stated boundary of P2, and
    /// is empty unless every operator was down at the audit.
    #[serde(default)]
    pub stranded_operations: BTreeSet<OperationId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountAudit {
    pub address: Address,
    /// From the genesis.
    pub starting_balance: Amount,
    pub balance: Amount,
    pub nonce: u64,
}

/// Reads from `nodes`, which must be honest, after all clients have stopped.
pub struct Auditor<'a> {
    client: &'a Client,
    nodes: Vec<&'a NodeClient>,
    /// The height at which the side chain stopped, if every operator is down.
    last_height: Option<SideHeight>,
}

impl<'a> Auditor<'a> {
    /// Keeps those of `nodes` that answer, and waits until each has reached the newest side block
    /// that any of them had.
    pub async fn connect(client: &'a Client, nodes: &'a [NodeClient]) -> anyhow::Result<Self> {
        let read_height = async |node: &'a NodeClient| {
            let status = timeout(STATUS_TIMEOUT, node.call(&route::GET_STATUS, &[], &())).await;
            Some((node, status.ok()?.ok()?.height))
        };
        let (nodes, heights): (Vec<_>, Vec<_>) =
            join_all(nodes.iter().map(read_height)).await.into_iter().flatten().unzip();
        let newest_height = heights.into_iter().max();
        for node in &nodes {
            let has_caught_up =
                async || Ok(read_height(node).await.map(|(_, height)| height) >= newest_height);
            wait_until(
                &format!("{} catches up", node.get_entry().api_url),
                CATCH_UP_TIMEOUT,
                has_caught_up,
            )
            .await?;
        }
        ensure!(!nodes.is_empty(), "no node is left to audit");
        let has_operator = nodes.iter().any(|node| node.get_entry().role == Role::Operator);
        if has_operator {
            try_join_all(nodes.iter().map(|node| wait_for_history(node))).await?;
        }
        Ok(Self { client, nodes, last_height: newest_height.filter(|_| !has_operator) })
    }

    pub async fn audit_ledger(&self, evidence: &Evidence) -> anyhow::Result<Record> {
        let node = self.nodes[0];
        let totals = node.call(&route::GET_TOTALS, &[], &()).await?;
        let members = node.call(&route::LIST_MEMBERS, &[], &()).await?;
        let member_stakes =
            members.iter().map(|status| (status.member.address, status.stake)).collect();
        let members: Vec<_> = members.into_iter().map(|status| status.member).collect();
        let [unproven_operations, unacknowledged_operations, stranded_operations] =
            self.audit_operations(evidence).await?;
        let entries = match self.map_requests(&members, list_actions).await {
            // A watcher that restarted without a quorum serves no history. A missing Redeem can only make a
            // true claim look false.
            Err(_) if self.last_height.is_some() => Vec::new(),
            result => result?.concat(),
        };
        let addresses = members.iter().map(|member| member.address).collect();
        let accounts = node.call(&route::LIST_ACCOUNTS, &[], &addresses).await?;
        let get_id = |signed: &SignedAction| Operation::from(signed.clone()).compute_id();
        let ledger = LedgerAudit {
            totals,
            action_segments: entries
                .iter()
                .map(|(signed, index)| (get_id(signed), *index))
                .collect(),
            member_actions: entries.into_iter().map(|(signed, _)| signed).collect(),
            member_nonces: accounts
                .iter()
                .map(|account| (account.address, account.nonce))
                .collect(),
            member_stakes,
            members,
            withdrawals: self.audit_withdrawals(evidence).await?,
            unproven_operations,
            unacknowledged_operations,
            stranded_operations,
        };
        Ok(Record::Audit(AuditRecord::Ledger(Box::new(ledger))))
    }

    async fn audit_operations(
        &self,
        evidence: &Evidence,
    ) -> anyhow::Result<[BTreeSet<OperationId>; 3]> {
        let transfers = evidence.transfers.iter().map(|transfer| match transfer.outcome {
            Outcome::Acknowledged(acknowledgement) => (transfer.id, Some(acknowledgement)),
            _ => (transfer.id, None),
        });
        let withdrawals = (evidence.withdrawals.iter())
            .filter_map(|record| Some((record.request.as_ref()?.id, record.acknowledgement)));
        let operations: Vec<_> = transfers.chain(withdrawals).collect();
        // Tasks spread the decoding and verification of the proofs over all cores.
        let spawn_proof = async |node: &NodeClient, &(id, _): &(OperationId, _)| {
            let (client, has_stopped) = (self.client.clone(), self.last_height.is_some());
            tokio::spawn(prove_position(client, node.clone(), id, has_stopped)).await?
        };
        let positions = self.map_requests(&operations, spawn_proof).await?;

        let [mut unproven, mut unacknowledged, mut stranded]: [BTreeSet<_>; 3] = Default::default();
        for ((id, acknowledgement), position) in operations.into_iter().zip(positions) {
            match acknowledgement {
                Some(Acknowledgement { height, .. })
                    if position.is_none() && self.last_height.is_some_and(|last| height > last) =>
                {
                    stranded.insert(id)
                }
                Some(Acknowledgement { segment_index, operation_index, .. })
                    if position != Some((segment_index, operation_index)) =>
                {
                    unproven.insert(id)
                }
                None if position.is_some() => unacknowledged.insert(id),
                _ => false,
            };
        }
        Ok([unproven, unacknowledged, stranded])
    }

    async fn audit_withdrawals(
        &self,
        evidence: &Evidence,
    ) -> anyhow::Result<BTreeMap<OperationId, WithdrawalState>> {
        let requests: Vec<_> = (evidence.withdrawals.iter())
            .filter_map(|record| Some((record.sender, record.request.as_ref()?)))
            .collect();
        let states = self.map_requests(&requests, async |node, (sender, request)| {
            let status = node.call(&route::GET_WITHDRAWAL, &[sender, &request.nonce], &()).await;
            Ok(allow_missing(status)?.map(|status| (request.id, status.state)))
        });
        Ok(states.await?.into_iter().flatten().collect())
    }

    /// Only for a history that starts at genesis, and holds every operation of its accounts.
    pub async fn audit_accounts(
        &self,
        evidence: &Evidence,
        get_starting_balance: impl Fn(&Address) -> Amount,
    ) -> anyhow::Result<Vec<Record>> {
        let addresses: BTreeSet<_> = (evidence.transfers.iter())
            .flat_map(|transfer| [transfer.sender, transfer.recipient])
            .chain(evidence.deposits.iter().map(|deposit| deposit.recipient))
            .chain(evidence.withdrawals.iter().map(|withdrawal| withdrawal.sender))
            .collect();
        let addresses = Vec::from_iter(addresses);
        let pages: Vec<_> = addresses.chunks(MAX_LISTED_ACCOUNTS).map(<[_]>::to_vec).collect();
        let pages = self.map_requests(&pages, async |node, page| {
            Ok(node.call(&route::LIST_ACCOUNTS, &[], page).await?)
        });
        let accounts = pages.await?.concat();
        ensure!(
            accounts.iter().map(|account| &account.address).eq(&addresses),
            "a node listed other accounts than were requested"
        );
        let build_record = |Account { address, balance, nonce, .. }| {
            let starting_balance = get_starting_balance(&address);
            let audit = AccountAudit { address, starting_balance, balance, nonce };
            Record::Audit(AuditRecord::Account(audit))
        };
        Ok(accounts.into_iter().map(build_record).collect())
    }

    /// Spreads one request per item over the nodes, and keeps the order.
    async fn map_requests<'b, Item, Output, F: Future<Output = anyhow::Result<Output>>>(
        &'b self,
        items: &'b [Item],
        request: impl Fn(&'b NodeClient, &'b Item) -> F,
    ) -> anyhow::Result<Vec<Output>> {
        let requests = self.nodes.iter().cycle().zip(items).map(|(node, item)| request(node, item));
        let limit = CONCURRENT_REQUESTS_PER_NODE * self.nodes.len();
        stream::iter(requests).buffered(limit).try_collect().await
    }
}
