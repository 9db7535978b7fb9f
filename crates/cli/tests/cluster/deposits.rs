//! Deposits on real processes, with base blocks mined one at a time.

use std::time::Duration;

use anyhow::ensure;
use bitcoin::{OutPoint, Transaction, TxOut};
use tovana_base::Reorg;
use tovana_chain::{Coin, Keys, ToProtocol, fund_transaction};
use tovana_client::api::{DepositRequest, DepositTerms, ErrorCode, route};
use tovana_client::{Client, NodeError, PendingDeposit, Wallet};
use tovana_guard::cosign::{AssignPermits, GetGraph};
use tovana_harness::devnet::{BlockConsumer, Devnet, DevnetConfig, NodeId};
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::{Address, Amount, DepositPurpose};

use crate::support::{EXECUTABLE, Fixture};

const TIMEOUT: Duration = Duration::from_secs(120);
const AMOUNT: Amount = Amount(50_000);
const FEE: Amount = Amount(100);
const COIN_AMOUNT: bitcoin::Amount = bitcoin::Amount::from_sat(100_000);

struct Cluster {
    devnet: Devnet,
    client: Client,
    _fixture: Fixture,
}

/// A user with one confirmed coin, and no side balance.
struct User {
    keys: Keys,
    coin: Coin,
    output: TxOut,
}

impl Cluster {
    async fn start() -> anyhow::Result<Self> {
        let fixture = Fixture::acquire().await;
        let config = DevnetConfig::new(&fixture.options.output_directory, EXECUTABLE);
        let devnet = Devnet::start(DevnetConfig { block_interval: None, ..config }).await?;
        Ok(Self { client: Client::new(devnet.network.clone())?, devnet, _fixture: fixture })
    }

    async fn create_user(&self, serial: u8) -> anyhow::Result<User> {
        let keys = Keys::from_seed([serial; 32]);
        let output = TxOut { value: COIN_AMOUNT, script_pubkey: keys.payout.build_script() };
        let txid = self.devnet.base_admin.request_coins(vec![output.clone()]).await?;
        self.mine_and_import(6).await?;
        let coin = Coin { outpoint: OutPoint::new(txid, 0), amount: COIN_AMOUNT, height: None };
        Ok(User { keys, coin, output })
    }

    async fn certify_deposit(&self, user: &User) -> anyhow::Result<PendingDeposit> {
        let wallet = Wallet::new(self.client.clone(), user.keys.clone());
        Ok(wallet.certify_deposit(AMOUNT, FEE, DepositPurpose::Balance, &[user.coin]).await?)
    }

    async fn broadcast_deposit(&self, user: &User) -> anyhow::Result<Transaction> {
        let PendingDeposit { terms, response, .. } = self.certify_deposit(user).await?;
        let mut deposit =
            response.verify(self.client.get_network_id(), self.client.get_parameters(), &terms)?;
        response.sign_inputs(&mut deposit, std::slice::from_ref(&user.output), &user.keys.payout);
        self.client.get_base_client().broadcast(&deposit).await?;
        Ok(deposit)
    }

    /// Returns once every node has imported the last final block.
    async fn mine_and_import(&self, block_count: u32) -> anyhow::Result<()> {
        self.devnet.mine_in_lockstep(block_count, &[BlockConsumer::SideLedger]).await.map(drop)
    }

    async fn expect_balance(&self, address: Address, expected: Amount) -> anyhow::Result<()> {
        for node in self.client.get_nodes() {
            let read_account =
                async || Ok(Some(node.call(&route::GET_ACCOUNT, &[&address], &()).await?));
            let balance = wait_for("the node answers", TIMEOUT, read_account).await?.balance;
            ensure!(balance == expected, "the balance is {balance}; expected {expected}");
        }
        Ok(())
    }

    fn restart_with_empty_disk(&self, node: NodeId) -> anyhow::Result<()> {
        self.devnet.kill_nodes(&[node]);
        self.devnet.erase_data(node)?;
        self.devnet.start_node(node)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_is_credited_once_at_six_confirmations_across_reorgs_and_a_replay()
-> anyhow::Result<()> {
    let cluster = Cluster::start().await?;
    let mut balances = Vec::new();
    for (depth, is_double_spent) in (1..=5).flat_map(|depth| [(depth, false), (depth, true)]) {
        let user = cluster.create_user(balances.len() as u8).await?;
        let address = user.keys.get_address();
        let txid = cluster.broadcast_deposit(&user).await?.compute_txid();
        let base = cluster.client.get_base_client();
        cluster.mine_and_import(depth).await?;
        let first_height = base.get_confirmation_height(txid).await?;
        ensure!(first_height.is_some(), "the deposit was not mined");
        cluster.expect_balance(address, Amount::ZERO).await?;

        let double_spend =
            fund_transaction(&user.keys.payout, &[user.coin], Vec::new(), COIN_AMOUNT / 2)?;
        let replacements = Vec::from_iter(is_double_spent.then_some(double_spend.transaction));
        let reorg = Reorg { depth, replacements, confirm_again: false, ..Reorg::default() };
        cluster.devnet.base_admin.reorganize(&reorg).await?;
        // The deposit's first height is now final, and its new block has 5 confirmations.
        cluster.mine_and_import(5).await?;
        let height = base.get_confirmation_height(txid).await?;
        assert_eq!(
            height,
            first_height.filter(|_| !is_double_spent).map(|first| first.add_blocks(depth + 1))
        );
        cluster.expect_balance(address, Amount::ZERO).await?;

        let balance = if is_double_spent { Amount::ZERO } else { AMOUNT };
        cluster.mine_and_import(1).await?;
        cluster.expect_balance(address, balance).await?;
        balances.push((address, balance));
    }

    cluster.restart_with_empty_disk(NodeId::Operator(0))?;
    cluster.restart_with_empty_disk(NodeId::Watcher(0))?;
    cluster.mine_and_import(6).await?;
    for (address, balance) in balances {
        cluster.expect_balance(address, balance).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_signer_with_only_its_seed_recovers_its_graphs_and_repeats_no_index() -> anyhow::Result<()>
{
    let cluster = Cluster::start().await?;
    let peer_key = cluster.devnet.config.derive_keys(NodeId::Operator(3)).identity;
    let peers = cluster.devnet.connect_peers(peer_key)?;
    let mut next_index = 0;
    for (serial, node) in (0..).zip([NodeId::Operator(0), NodeId::Watcher(0), NodeId::Operator(1)])
    {
        let address = cluster.devnet.get_address(node);
        // A node that has just restarted may be left out of a deposit, which is then repeated.
        let user = cluster.create_user(serial).await?;
        let index = wait_for("the node signs a deposit", TIMEOUT, async || {
            let response = cluster.certify_deposit(&user).await?.response;
            let is_signer = response.signers.iter().any(|signer| signer.address == address);
            Ok(is_signer.then_some(response.certificates[0].vault.index))
        })
        .await?;
        ensure!(index.0 >= next_index, "vault index {index} is below {next_index}");
        next_index = index.0 + 1;

        let get_graph = async || Ok(peers.call(&address, &GetGraph(index), TIMEOUT).await?);
        let stored = get_graph().await?;
        cluster.restart_with_empty_disk(node)?;
        assert_eq!(
            Some(wait_for("the node recovers the graph", TIMEOUT, get_graph).await?),
            stored
        );
        // A watcher with an empty disk issues new permits, which need confirmations.
        let watcher = cluster.devnet.get_address(NodeId::Watcher(0));
        wait_until("the watcher has a final permit", TIMEOUT, async || {
            let result = peers.call(&watcher, &AssignPermits { count: 1 }, TIMEOUT).await;
            if result.as_ref().is_err_and(|error| error.to_string().contains("no free permit")) {
                cluster.mine_and_import(1).await?;
            }
            Ok(result.map(|_| true)?)
        })
        .await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_watcher_posts_permits_before_the_next_block() -> anyhow::Result<()> {
    let (cluster, watcher) = (Cluster::start().await?, NodeId::Watcher(0));
    let script = cluster.devnet.config.derive_keys(watcher).claim.build_script();
    let count_permits = async || anyhow::Ok(cluster.devnet.base.list_coins(&script).await?.len());
    let initial_count = count_permits().await?;
    cluster.restart_with_empty_disk(watcher)?;
    wait_until("the watcher has posted permits", TIMEOUT, async || {
        Ok(count_permits().await? >= initial_count + 4_096)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_request_gets_a_specific_error() -> anyhow::Result<()> {
    let cluster = Cluster::start().await?;
    let (user, stranger) = (cluster.create_user(0).await?, Keys::from_seed([9; 32]));
    let terms = DepositTerms {
        inputs: vec![user.coin.outpoint.to_protocol()],
        amount: AMOUNT,
        recipient: user.keys.get_address(),
        purpose: DepositPurpose::Balance,
        change_key: user.keys.payout.get_output_key(),
        change_amount: Amount::ZERO,
    };
    let request_deposit = async |terms: DepositTerms, keys: &Keys| {
        let request = DepositRequest::sign(cluster.client.get_network_id(), terms, &keys.payout);
        match cluster.client.get_nodes()[0].call(&route::REQUEST_DEPOSIT, &[], &request).await {
            Ok(_) => None,
            Err(NodeError::Refused(error)) => Some(error.code),
            Err(error) => panic!("the node did not answer: {error}"),
        }
    };
    let missing_input = OutPoint { vout: 1_000, ..user.coin.outpoint }.to_protocol();
    for (terms, keys, code) in [
        (
            DepositTerms { amount: Amount::ZERO, ..terms.clone() },
            &user.keys,
            ErrorCode::InvalidAmount,
        ),
        (
            DepositTerms { change_amount: Amount(u64::MAX), ..terms.clone() },
            &user.keys,
            ErrorCode::InvalidDeposit,
        ),
        (
            DepositTerms { inputs: vec![missing_input], ..terms.clone() },
            &user.keys,
            ErrorCode::InvalidDeposit,
        ),
        (terms.clone(), &stranger, ErrorCode::InvalidSignature),
    ] {
        assert_eq!(request_deposit(terms, keys).await, Some(code));
    }
    assert_eq!(request_deposit(terms, &user.keys).await, None);
    Ok(())
}

/// Four operators tolerate one fault, so each seed plays another: a lie, and a coordinator's crash.
#[tokio::test(flavor = "multi_thread")]
async fn presign_dropout_passes() {
    for seed in [0, 1] {
        let mut fixture = Fixture::acquire().await;
        fixture.options.seed = seed;
        fixture.pass_scenario("presign-dropout").await;
    }
}
