//! The boundary of P2: acknowledged transfers that no checkpoint covers when a faulty watcher's
//! seal starts forced progress. They execute after the forced imports, so every replica must roll back.

use std::time::Duration;

use tovana_client::Client;
use tovana_client::api::{SettlementStatus, route};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::scenarios::build_short_parameters;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::base::Tag;
use tovana_protocol::{Action, Address, Amount, Operation, SecretKey, SignedAction, encode};

use crate::support::{EXECUTABLE, Fixture, sum_transfer_fees};

const TIMEOUT: Duration = Duration::from_secs(180);
const BLOCK_INTERVAL: Option<Duration> = Some(Duration::from_millis(100));
const BALANCE: u64 = 1_000;

/// Accounts below this index start with [`BALANCE`].
const FUNDED_COUNT: u64 = 3;
const PAYER: u64 = 0;
const INDEPENDENT_PAYER: u64 = 1;
const LATER_PAYER: u64 = 2;
const SIDE_PAYEE: u64 = 3;
const BASE_PAYEE: u64 = 4;
const LAST_PAYEE: u64 = 5;

struct Cluster {
    devnet: Devnet,
    client: Client,
    /// The nonce of `LATER_PAYER`.
    transfer_count: u64,
}

impl Cluster {
    fn derive_key(&self, account_index: u64) -> SecretKey {
        self.devnet.config.get_accounts().derive_account_key(account_index)
    }

    fn get_address(&self, account_index: u64) -> Address {
        self.derive_key(account_index).get_address()
    }

    fn sign_transfer(&self, sender: u64, nonce: u64, recipient: u64, amount: u64) -> Operation {
        let action =
            Action::Transfer { recipient: self.get_address(recipient), amount: Amount(amount) };
        SignedAction::sign(self.client.get_network_id(), &self.derive_key(sender), nonce, action)
            .into()
    }

    /// Returns the largest amount that a funded account can pay to a new one.
    fn get_spendable_balance(&self) -> u64 {
        BALANCE - sum_transfer_fees(&self.devnet, 1, 1)
    }

    /// Needs a quorum that agrees on the state root.
    async fn execute_later_transfer(&mut self) -> anyhow::Result<()> {
        let transfer = self.sign_transfer(LATER_PAYER, self.transfer_count, LAST_PAYEE, 1);
        let submit = async || Ok(Some(self.client.submit(&transfer).await?));
        wait_for("the operators issue a receipt", TIMEOUT, submit).await?;
        self.transfer_count += 1;
        Ok(())
    }

    async fn wait_for_settlement(
        &self,
        description: &str,
        condition: impl Fn(&SettlementStatus) -> bool,
    ) -> anyhow::Result<SettlementStatus> {
        let watcher = self.devnet.connect_node(WATCHER)?;
        let poll = async || {
            Ok(Some(watcher.call(&route::GET_SETTLEMENT, &[], &()).await?).filter(&condition))
        };
        wait_for(description, TIMEOUT, poll).await
    }

    /// Lets the genesis deposits settle first, because forced progress needs an open ledger.
    async fn stop_checkpoints(&mut self) -> anyhow::Result<()> {
        let height = self.devnet.base.get_tip_height().await?;
        self.wait_for_settlement("genesis has settled", |status| status.imported_height >= height)
            .await?;
        self.devnet.base_admin.set_block_interval(None).await?;
        let members = self.devnet.config.list_members();
        let misbehaviours = members.iter().map(|node| (*node, "without:checkpoint".into()));
        self.devnet.config.misbehaviours = misbehaviours.collect();
        self.devnet.restart_nodes(&members)?;
        self.execute_later_transfer().await
    }

    /// The posted transfer took the funds. The acknowledged one and its dependant failed.
    async fn expect_forced_order(&self, node: NodeId) -> anyhow::Result<()> {
        let (client, count) = (self.devnet.connect_node(node)?, self.transfer_count);
        let get_account =
            async |index| client.call(&route::GET_ACCOUNT, &[&self.get_address(index)], &()).await;
        let is_current = async || Ok(get_account(LATER_PAYER).await?.nonce == count);
        wait_until(&format!("{node} has the last transfer"), TIMEOUT, is_current).await?;
        let expected = [
            (PAYER, 0),
            (INDEPENDENT_PAYER, BALANCE - 10 - sum_transfer_fees(&self.devnet, 1, 0)),
            (SIDE_PAYEE, 0),
            (BASE_PAYEE, self.get_spendable_balance()),
            (LAST_PAYEE, 10 + count),
        ];
        for (index, balance) in expected {
            assert_eq!(get_account(index).await?.balance.0, balance, "account {index} on {node}");
        }
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_roll_back_to_the_order_of_forced_progress() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    let config = DevnetConfig {
        account_count: FUNDED_COUNT,
        starting_balance: Amount(BALANCE),
        block_interval: BLOCK_INTERVAL,
        parameters: build_short_parameters(),
        ..DevnetConfig::new(&fixture.options.output_directory, EXECUTABLE)
    };
    let members = config.list_members();
    let devnet = Devnet::start(config).await?;
    let client = Client::new(devnet.network.clone())?;
    let mut cluster = Cluster { devnet, client, transfer_count: 0 };
    cluster.stop_checkpoints().await?;

    for (sender, recipient, amount) in [
        (PAYER, SIDE_PAYEE, cluster.get_spendable_balance()),
        (SIDE_PAYEE, LAST_PAYEE, 500),
        (INDEPENDENT_PAYER, LAST_PAYEE, 10),
    ] {
        cluster.client.submit(&cluster.sign_transfer(sender, 0, recipient, amount)).await?;
        // Two nodes that lack this transfer would refuse the one that depends on it.
        for node in &members {
            let (node, address) =
                (cluster.devnet.connect_node(*node)?, cluster.get_address(sender));
            let is_executed =
                async || Ok(node.call(&route::GET_ACCOUNT, &[&address], &()).await?.nonce == 1);
            wait_until("the node has executed the transfer", TIMEOUT, is_executed).await?;
        }
    }
    cluster.devnet.kill_nodes(&cluster.devnet.list_operators());
    let posted =
        encode(&cluster.sign_transfer(PAYER, 0, BASE_PAYEE, cluster.get_spendable_balance()));
    cluster.devnet.broadcast_tag(&Tag::Operations(vec![posted])).await?;
    cluster.devnet.seal_next_block().await?;
    let block_count = cluster.devnet.network.genesis.parameters.inclusion_timeout + 20;
    cluster.devnet.base_admin.mine_blocks(block_count).await?;
    cluster.wait_for_settlement("forced progress begins", |status| status.is_forced).await?;

    cluster.devnet.config.misbehaviours.clear();
    cluster.devnet.restart_nodes(&members)?;
    cluster.devnet.base_admin.set_block_interval(BLOCK_INTERVAL).await?;
    cluster.execute_later_transfer().await?;
    for node in &members {
        cluster.expect_forced_order(*node).await?;
    }

    // One operator replays the rollback from its log, and one learns of it from its peers. The
    // quorum then needs both.
    let [replaying, erased, stopped] = [0, 1, 2].map(NodeId::Operator);
    cluster.devnet.kill_nodes(&[replaying, erased]);
    cluster.devnet.erase_data(erased)?;
    for node in [replaying, erased] {
        cluster.devnet.start_node(node)?;
        cluster.execute_later_transfer().await?;
        cluster.expect_forced_order(node).await?;
    }
    cluster.devnet.kill_nodes(&[stopped]);
    cluster.execute_later_transfer().await?;
    Ok(())
}
