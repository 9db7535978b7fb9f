//! Well-formed requests that cost a node more than their sender, unless they are priced or bounded.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{bail, ensure};
use futures::TryStreamExt as _;
use tovana_chain::{BaseClient, Keys};
use tovana_client::api::batch::{BatchEvent, MAX_BATCH_OPERATIONS};
use tovana_client::api::{ApiError, ConnectorRequest, SpareConnectorRequest, route};
use tovana_client::{Client, NodeClient};
use tovana_protocol::base::{OutPoint, OutputKey, Txid};
use tovana_protocol::{
    Action, Address, Amount, Connector, Operation, Signature, SignedAction, Withdrawal, encode,
};

use super::traffic::{Pace, Traffic};
use super::{Options, Run};
use crate::devnet::NodeId;
use crate::scenarios::disputes::WATCHER;

pub(super) const CONNECTION_TARGET_COUNT: usize = 2;
const ACCOUNTS_PER_GROUP: usize = 64;
const OPERATIONS_PER_BATCH: u64 = 100;
/// Refunds then fall due while the abuse lasts.
const CONNECTOR_DEADLINE_BLOCKS: u32 = 200;

/// Each group has its own accounts, so that the abuses do not take each other's nonces or coins.
#[derive(Clone, Copy)]
pub(super) enum Group {
    FreeRequests,
    HeavyTransfers,
    NewAccounts,
    UnpayableWithdrawals,
    NonceGaps,
    UnfundedDeposits,
    SmallDeposits,
    DustOutputs,
}

/// Funded accounts that the history does not record, and the devnet that they abuse.
pub(super) struct Strangers {
    pub client: Client,
    pub base: BaseClient,
    /// The only watcher, and an honest operator.
    pub connection_targets: [SocketAddr; CONNECTION_TARGET_COUNT],
    accounts: Vec<Keys>,
}

/// The flood's load uses the first half of the accounts, and its depositors the last few.
pub(super) fn get_account_indexes(options: &Options) -> Range<u64> {
    let (start, group_count) = (options.account_count / 2, Group::DustOutputs as usize + 1);
    start..start + (group_count * ACCOUNTS_PER_GROUP) as u64
}

impl Strangers {
    pub fn new(run: &Run) -> anyhow::Result<Self> {
        let (indexes, accounts) =
            (get_account_indexes(&run.options), run.devnet.config.get_accounts());
        let min_count = 3 * (indexes.end - indexes.start);
        ensure!(
            accounts.account_count >= min_count,
            "the scenario needs at least {min_count} accounts"
        );
        let targets = [WATCHER, NodeId::Operator(run.options.operator_count - 1)];
        Ok(Self {
            // Its own connections, so that it delays no user inside this process.
            client: Client::new(run.devnet.network.clone())?,
            base: BaseClient::new(&run.devnet.network.base_url),
            connection_targets: targets.map(|node| run.devnet.get_listen_addresses(node).api),
            accounts: indexes.map(|index| accounts.derive_account_keys(index)).collect(),
        })
    }

    pub fn list_accounts(&self, group: Group) -> &[Keys] {
        &self.accounts[group as usize * ACCOUNTS_PER_GROUP..][..ACCOUNTS_PER_GROUP]
    }

    /// Returns the sender and the node of the request at `index`.
    pub fn select_parties(&self, group: Group, index: usize) -> (&Keys, &NodeClient) {
        let nodes = self.client.get_nodes();
        let node_index = (index + index / ACCOUNTS_PER_GROUP) % nodes.len();
        (&self.list_accounts(group)[index % ACCOUNTS_PER_GROUP], &nodes[node_index])
    }

    fn sign_action(&self, keys: &Keys, nonce: u64, action: Action) -> Operation {
        SignedAction::sign(self.client.get_network_id(), &keys.identity, nonce, action).into()
    }

    /// Submits one action for each offset from the sender's nonce. Fails unless one executes.
    async fn submit_batch(
        &self,
        (keys, node): (&Keys, &NodeClient),
        nonce_offsets: impl Iterator<Item = u64>,
        build_action: impl Fn() -> Action,
    ) -> anyhow::Result<()> {
        let nonce = fetch_nonce(keys, node).await?;
        let sign = |offset| encode(&self.sign_action(keys, nonce + offset, build_action()));
        let operations: Vec<_> = tokio::task::block_in_place(|| nonce_offsets.map(sign).collect());
        let events: Vec<_> = node.submit_batch(encode(&operations)).try_collect().await?;
        match events.into_iter().min_by_key(|event| matches!(event, BatchEvent::Refused(_))) {
            Some(BatchEvent::Included(_) | BatchEvent::IncludedWithCustody(..)) => Ok(()),
            Some(BatchEvent::Refused(mut refusals)) if !refusals.is_empty() => {
                Err(refusals.swap_remove(0).1.into())
            }
            _ => bail!("the response to a batch has no result"),
        }
    }

    async fn build_unpayable_withdrawals(
        &self,
        deadline_blocks: u32,
    ) -> anyhow::Result<impl Fn() -> Action + use<>> {
        let connector_deadline = self.base.get_tip_height().await?.add_blocks(deadline_blocks);
        let (fee, key) = (
            self.client.get_parameters().min_withdrawal_fee,
            self.accounts[0].payout.get_output_key(),
        );
        Ok(move || {
            let outpoint = OutPoint { txid: Txid(rand::random()), vout: 0 };
            Action::Withdraw(Box::new(Withdrawal {
                destination: key,
                amount: Amount(1),
                fee,
                connector: Connector { outpoint, key, amount: Amount::ZERO },
                connector_deadline,
                connector_signature: Signature([0; 64]),
            }))
        })
    }
}

pub(super) fn start_traffic(traffic: &mut Traffic, options: &Options) {
    let scale_pace = |full_rate: f64| Pace {
        requests_per_second: full_rate * options.scale,
        max_open_requests: 4_096,
    };
    traffic.repeat_request("connectors", scale_pace(1_000.0), request_connector);
    traffic.repeat_request("spare_connectors", scale_pace(1_000.0), request_spare_connector);
    traffic.repeat_request("relayed_exits", scale_pace(200.0), request_relay);
    traffic.repeat_request("heavy_transfer_batches", scale_pace(70.0), send_heavy_transfers);
    traffic.repeat_request("new_account_batches", scale_pace(20.0), create_accounts);
    traffic.repeat_request(
        "unpayable_withdrawal_batches",
        scale_pace(5.0),
        send_unpayable_withdrawals,
    );
    traffic.repeat_request("nonce_gap_batches", scale_pace(10.0), send_descending_nonces);
}

async fn fetch_nonce(keys: &Keys, node: &NodeClient) -> anyhow::Result<u64> {
    Ok(node.call(&route::GET_ACCOUNT, &[&keys.get_address()], &()).await?.nonce)
}

async fn request_connector(strangers: Arc<Strangers>, index: usize) -> anyhow::Result<()> {
    let (keys, node) = strangers.select_parties(Group::FreeRequests, index);
    let (network_id, nonce) = (strangers.client.get_network_id(), fetch_nonce(keys, node).await?);
    let request =
        ConnectorRequest::sign(network_id, &keys.identity, nonce, OutputKey(rand::random()));
    Ok(node.call(&route::REQUEST_CONNECTOR, &[], &request).await.map(drop)?)
}

async fn request_spare_connector(strangers: Arc<Strangers>, index: usize) -> anyhow::Result<()> {
    let (_, node) = strangers.select_parties(Group::FreeRequests, index);
    let request = SpareConnectorRequest { key: OutputKey(rand::random()) };
    Ok(node.call(&route::REQUEST_SPARE_CONNECTOR, &[], &request).await?)
}

async fn request_relay(strangers: Arc<Strangers>, index: usize) -> anyhow::Result<()> {
    let (keys, node) = strangers.select_parties(Group::FreeRequests, index);
    let deadline_blocks = 2 * strangers.client.get_parameters().inclusion_timeout;
    let action = strangers.build_unpayable_withdrawals(deadline_blocks).await?();
    let exit = strangers.sign_action(keys, fetch_nonce(keys, node).await?, action);
    Ok(node.call(&route::RELAY_EXIT, &[], &exit).await.map(drop)?)
}

async fn send_heavy_transfers(strangers: Arc<Strangers>, index: usize) -> anyhow::Result<()> {
    let parties = strangers.select_parties(Group::HeavyTransfers, index);
    let recipient = parties.0.get_address();
    let build_action = || Action::Transfer { recipient, amount: Amount(1) };
    strangers.submit_batch(parties, 0..OPERATIONS_PER_BATCH, build_action).await
}

async fn create_accounts(strangers: Arc<Strangers>, index: usize) -> anyhow::Result<()> {
    let parties = strangers.select_parties(Group::NewAccounts, index);
    let build_action =
        || Action::Transfer { recipient: Address(rand::random()), amount: Amount(1) };
    strangers.submit_batch(parties, 0..OPERATIONS_PER_BATCH, build_action).await
}

async fn send_unpayable_withdrawals(strangers: Arc<Strangers>, index: usize) -> anyhow::Result<()> {
    let parties = strangers.select_parties(Group::UnpayableWithdrawals, index);
    let build_action = strangers.build_unpayable_withdrawals(CONNECTOR_DEADLINE_BLOCKS).await?;
    strangers.submit_batch(parties, 0..OPERATIONS_PER_BATCH, build_action).await
}

/// All go to one operator, which holds or refuses them. None can execute.
async fn send_descending_nonces(strangers: Arc<Strangers>, index: usize) -> anyhow::Result<()> {
    let (keys, _) = strangers.select_parties(Group::NonceGaps, index);
    let (recipient, nodes) = (keys.get_address(), strangers.client.get_nodes());
    let build_action = || Action::Transfer { recipient, amount: Amount(1) };
    let offsets = (1..=MAX_BATCH_OPERATIONS as u64).rev();
    match strangers.submit_batch((keys, &nodes[nodes.len() / 2]), offsets, build_action).await {
        Err(error) if error.is::<ApiError>() => Ok(()),
        result => result,
    }
}
