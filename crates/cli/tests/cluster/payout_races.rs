//! A Payout races a forced exit, a second payer, a refund, a reorg and a crash.
//!
//! The tests mine each block themselves, so a race is decided by the test and not by timing.

use std::time::Duration;

use anyhow::Result;
use bitcoin::{Transaction, TxIn, Txid};
use tovana_base::{Congestion, Reorg};
use tovana_chain::{BaseClient, BaseKey, ToBitcoin, ToProtocol, fund_transaction};
use tovana_client::Client;
use tovana_client::api::{WithdrawalState, route};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::wait::{wait_for, wait_until};
use tovana_node::payout::build_payout;
use tovana_protocol::base::{OutPoint, Tag, TxOut};
use tovana_protocol::{
    Action, Address, Amount, Connector, Operation, Signature, SignedAction, Withdrawal, encode,
};

use crate::support::Fixture;

const AMOUNT: Amount = Amount(500_000);
const TIMEOUT: Duration = Duration::from_secs(60);
const STRANGER: Address = Address([9; 32]);

struct Network {
    devnet: Devnet,
    client: Client,
    base: BaseClient,
}

struct Request {
    key: BaseKey,
    withdrawal: Withdrawal,
    signed: SignedAction,
}

impl Request {
    fn get_connector(&self) -> bitcoin::OutPoint {
        self.withdrawal.connector.outpoint.to_bitcoin()
    }
}

impl Network {
    async fn start(config: DevnetConfig) -> Result<Self> {
        let devnet = Devnet::start(DevnetConfig { block_interval: None, ..config }).await?;
        let (client, base) =
            (Client::new(devnet.network.clone())?, BaseClient::new(&devnet.network.base_url));
        Ok(Self { devnet, client, base })
    }

    /// Mines one block at a time, and lets every running node import what became final.
    async fn mine_blocks(&self, block_count: u32) -> Result<()> {
        for _ in 0..block_count {
            let finalized = self.devnet.base_admin.mine_blocks(1).await? - 5;
            for node in
                self.devnet.list_running_nodes().into_iter().filter(|node| *node != NodeId::Base)
            {
                let node = self.devnet.connect_node(node)?;
                let has_imported = async || {
                    Ok(node.call(&route::GET_TOTALS, &[], &()).await?.base_height.0 >= finalized)
                };
                wait_until("a node imports the block", TIMEOUT, has_imported).await?;
            }
        }
        Ok(())
    }

    /// Signs a withdrawal against a connector that confirms in the next block.
    async fn sign_request(&self, account: u64, lifetime_blocks: u32) -> Result<Request> {
        let keys = self.devnet.config.get_accounts().derive_account_keys(account);
        let (key, destination) = (keys.claim, keys.payout.get_output_key());
        let output = TxOut::to_key(key.get_output_key(), Amount::ZERO).to_bitcoin();
        let txid = self.devnet.base_admin.request_coins(vec![output]).await?.to_protocol();
        let mut withdrawal = Withdrawal {
            destination,
            amount: AMOUNT,
            fee: self.client.get_parameters().min_withdrawal_fee,
            connector: Connector {
                outpoint: OutPoint { txid, vout: 0 },
                key: key.get_output_key(),
                amount: Amount::ZERO,
            },
            connector_deadline: self.base.get_tip_height().await?.add_blocks(lifetime_blocks),
            connector_signature: Signature([0; 64]),
        };
        withdrawal.connector_signature = key.sign_sighash(withdrawal.compute_sighash().unwrap());
        let action = Action::Withdraw(Box::new(withdrawal.clone()));
        let signed = SignedAction::sign(self.client.get_network_id(), &keys.identity, 0, action);
        Ok(Request { key, withdrawal, signed })
    }

    /// The requests are acknowledged before their connectors confirm, so they share one Payout.
    async fn submit_requests<const N: usize>(&self, accounts: [u64; N]) -> Result<[Request; N]> {
        let mut requests = Vec::new();
        for account in accounts {
            let request = self.sign_request(account, 5_000).await?;
            self.client.submit(&request.signed.clone().into()).await?;
            requests.push(request);
        }
        self.mine_blocks(1).await?;
        Ok(requests.try_into().ok().unwrap())
    }

    /// Waits for a spend of the connector other than `previous`, and returns it and its payer.
    async fn wait_for_payout(
        &self,
        request: &Request,
        previous: Option<Txid>,
    ) -> Result<(Txid, Address)> {
        wait_for("a Payout is sent", TIMEOUT, async || {
            let spend = self.base.get_spend(request.get_connector()).await?;
            let Some(spend) = spend.filter(|spend| Some(spend.txid) != previous) else {
                return Ok(None);
            };
            let transaction = self.base.get_transaction(spend.txid).await?;
            Ok(
                match transaction
                    .and_then(|transaction| Tag::from_transaction(&transaction.to_protocol()))
                {
                    Some(Tag::Payout { payer, .. }) => Some((spend.txid, payer)),
                    _ => None,
                },
            )
        })
        .await
    }

    /// Funds `outputs` with a new coin from the faucet, which follows the presigned `inputs`.
    async fn build_transaction(
        &self,
        inputs: Vec<(TxIn, bitcoin::TxOut)>,
        outputs: Vec<bitcoin::TxOut>,
        fee: u64,
    ) -> Result<Transaction> {
        let key = BaseKey::from_secret(&[8; 32]);
        let coin = TxOut::to_key(key.get_output_key(), Amount(100_000_000)).to_bitcoin();
        let txid = self.devnet.base_admin.request_coins(vec![coin.clone()]).await?;
        let coins = [tovana_chain::Coin {
            outpoint: bitcoin::OutPoint::new(txid, 0),
            amount: coin.value,
            height: None,
        }];
        let mut transaction =
            fund_transaction(&key, &coins, outputs, bitcoin::Amount::from_sat(fee))?.transaction;
        let (presigned, mut spent): (Vec<_>, Vec<_>) = inputs.into_iter().unzip();
        transaction.input.splice(..0, presigned);
        spent.push(coin);
        key.sign_input(&mut transaction, spent.len() - 1, &spent);
        Ok(transaction)
    }

    async fn build_stranger_payout(&self, request: &Request, fee: u64) -> Result<Transaction> {
        let payout = build_payout(STRANGER, [&request.withdrawal]);
        self.build_transaction(payout.inputs, payout.outputs, fee).await
    }

    async fn post_forced_exit(&self, request: &Request) -> Result<()> {
        let operation = encode(&Operation::from(request.signed.clone()));
        let tag = Tag::Operations(vec![operation.clone(), operation]).to_output().to_bitcoin();
        Ok(self.base.broadcast(&self.build_transaction(Vec::new(), vec![tag], 10).await?).await?)
    }

    /// Mines until the withdrawal is resolved, and checks both ledgers against `expected`.
    async fn check_outcome(&self, request: &Request, expected: WithdrawalState) -> Result<()> {
        let SignedAction { sender, nonce, .. } = &request.signed;
        let watcher = self.devnet.connect_node(NodeId::Watcher(0))?;
        wait_until("the withdrawal is resolved", TIMEOUT, async || {
            self.mine_blocks(1).await?;
            Ok(watcher.call(&route::GET_WITHDRAWAL, &[sender, nonce], &()).await?.state
                != WithdrawalState::Pending)
        })
        .await?;
        assert_eq!(
            watcher.call(&route::GET_WITHDRAWAL, &[sender, nonce], &()).await?.state,
            expected
        );

        let payment_count = u64::from(expected == WithdrawalState::Paid);
        let script = request.withdrawal.build_payment().unwrap().to_bitcoin().script_pubkey;
        assert_eq!(self.base.list_coins(&script).await?.len() as u64, payment_count);
        let debit = payment_count * (AMOUNT.0 + request.withdrawal.fee.0);
        let account = self.client.get_account(*sender).await?;
        assert_eq!(
            (account.balance.0 + debit, account.nonce),
            (self.devnet.config.starting_balance.0, 1)
        );
        Ok(())
    }

    /// Returns the number of withdrawals for which the ledger has credited `payers`.
    async fn count_credits(&self, payers: impl IntoIterator<Item = Address>) -> Result<u64> {
        let mut total = 0;
        for payer in payers {
            total += self.client.get_account(payer).await?.balance.0;
        }
        Ok(total / AMOUNT.0)
    }

    fn list_operators(&self) -> impl Iterator<Item = Address> {
        self.devnet.list_operators().into_iter().map(|operator| self.devnet.get_address(operator))
    }
}

async fn race_a_forced_exit_and_a_reorg(network: &Network) -> Result<()> {
    let [request] = network.submit_requests([0]).await?;
    let (txid, _) = network.wait_for_payout(&request, None).await?;
    network.post_forced_exit(&request).await?;
    network.mine_blocks(5).await?;
    network
        .devnet
        .base_admin
        .reorganize(&Reorg { depth: 5, dropped: vec![txid], ..Reorg::default() })
        .await?;
    network.check_outcome(&request, WithdrawalState::Paid).await
}

async fn lose_a_reorg_to_a_second_payer(network: &Network) -> Result<()> {
    let [taken, other] = network.submit_requests([1, 2]).await?;
    network.wait_for_payout(&taken, None).await?;
    let replacements = vec![network.build_stranger_payout(&taken, 10).await?];
    network.mine_blocks(3).await?;
    network
        .devnet
        .base_admin
        .reorganize(&Reorg { depth: 3, replacements, ..Reorg::default() })
        .await?;
    network.check_outcome(&taken, WithdrawalState::Paid).await?;
    network.check_outcome(&other, WithdrawalState::Paid).await
}

async fn lose_a_reorg_to_a_refund(network: &Network) -> Result<()> {
    let [cancelled, other] = network.submit_requests([3, 4]).await?;
    network.wait_for_payout(&cancelled, None).await?;
    network.mine_blocks(5).await?;
    let spent = cancelled.withdrawal.connector.to_output().to_bitcoin();
    let mut double_spend = Transaction {
        version: bitcoin::transaction::Version::TWO,
        lock_time: bitcoin::absolute::LockTime::ZERO,
        input: vec![TxIn { previous_output: cancelled.get_connector(), ..TxIn::default() }],
        output: vec![spent.clone()],
    };
    cancelled.key.sign_input(&mut double_spend, 0, &[spent]);
    let reorg = Reorg { depth: 5, replacements: vec![double_spend], ..Reorg::default() };
    network.devnet.base_admin.reorganize(&reorg).await?;
    network.check_outcome(&cancelled, WithdrawalState::Refunded).await?;
    network.check_outcome(&other, WithdrawalState::Paid).await
}

async fn crash_after_fronting_and_force_the_exit(network: &Network) -> Result<()> {
    let [request] = network.submit_requests([5]).await?;
    let (_, payer) = network.wait_for_payout(&request, None).await?;
    let mut operators = network.devnet.list_operators().into_iter();
    let payer = operators.find(|operator| network.devnet.get_address(*operator) == payer).unwrap();
    network.devnet.kill_nodes(&[payer]);
    network.post_forced_exit(&request).await?;
    network.devnet.start_node(payer)?;
    network.check_outcome(&request, WithdrawalState::Paid).await
}

/// The Payout is final before any ledger has seen its withdrawal.
async fn pay_ahead_of_the_withdrawal(network: &Network) -> Result<()> {
    let request = network.sign_request(6, 5_000).await?;
    network.base.broadcast(&network.build_stranger_payout(&request, 10).await?).await?;
    network.mine_blocks(7).await?;
    network.client.submit(&request.signed.clone().into()).await?;
    network.check_outcome(&request, WithdrawalState::Paid).await
}

/// An operator pays only after a proof has removed the near deadline.
async fn race_the_connector_deadline(network: &Network) -> Result<()> {
    let request = network.sign_request(7, 60).await?;
    network.client.submit(&request.signed.clone().into()).await?;
    network.mine_blocks(4).await?;
    assert_eq!(network.base.get_spend(request.get_connector()).await?, None);
    network.check_outcome(&request, WithdrawalState::Paid).await
}

async fn replace_a_payout_that_pays_no_fee(network: &Network) -> Result<()> {
    let request = network.sign_request(8, 5_000).await?;
    let pin = network.build_stranger_payout(&request, 0).await?;
    network.mine_blocks(1).await?;
    let congestion =
        Congestion { initial_fee_rate: 500, fee_rate_increase_per_block: 5, max_fee_rate: 900 };
    network.devnet.base_admin.set_congestion(Some(congestion)).await?;
    network.base.broadcast(&pin).await?;
    network.client.submit(&request.signed.clone().into()).await?;
    network.check_outcome(&request, WithdrawalState::Paid).await
}

#[tokio::test(flavor = "multi_thread")]
async fn races_never_pay_twice_or_leave_a_payer_uncredited() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let network = Network::start(fixture.options.build_devnet_config()).await?;
    race_a_forced_exit_and_a_reorg(&network).await?;
    lose_a_reorg_to_a_second_payer(&network).await?;
    lose_a_reorg_to_a_refund(&network).await?;
    crash_after_fronting_and_force_the_exit(&network).await?;
    pay_ahead_of_the_withdrawal(&network).await?;
    race_the_connector_deadline(&network).await?;
    replace_a_payout_that_pays_no_fee(&network).await?;
    assert_eq!(network.count_credits([STRANGER]).await?, 2);
    assert_eq!(network.count_credits(network.list_operators()).await?, 6);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn operator_without_coins_hands_over_within_the_block() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    let capital = config.parameters.operator_stake.saturating_add(AMOUNT);
    config.capital.extend((1..4).map(|index| (NodeId::Operator(index), capital)));
    let network = Network::start(config).await?;
    // Consecutive heights start at each of the four operators. No block follows a request, so no
    // turn ends by timeout.
    for account in 0..4 {
        let request = network.sign_request(account, 5_000).await?;
        network.mine_blocks(1).await?;
        network.client.submit(&request.signed.clone().into()).await?;
        let (_, payer) = network.wait_for_payout(&request, None).await?;
        assert_eq!(payer, network.devnet.get_address(NodeId::Operator(0)));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn payout_that_confirms_after_the_deadline_is_credited_without_a_watcher() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    config.parameters.challenge_window = 30;
    let network = Network::start(config).await?;
    network.devnet.kill_nodes(&[NodeId::Watcher(0)]);
    let request = network.sign_request(0, 40).await?;
    network.mine_blocks(1).await?;
    // No payer can afford this fee rate.
    let fee_rate = 100_000_000_000;
    let congestion = Congestion {
        initial_fee_rate: fee_rate,
        fee_rate_increase_per_block: 0,
        max_fee_rate: fee_rate,
    };
    network.devnet.base_admin.set_congestion(Some(congestion)).await?;
    network.client.submit(&request.signed.clone().into()).await?;
    network.wait_for_payout(&request, None).await?;
    network.mine_blocks(50).await?;
    let spend = network.base.get_spend(request.get_connector()).await?;
    assert_eq!(spend.map(|spend| spend.height), Some(None));

    network.devnet.base_admin.set_congestion(None).await?;
    network.devnet.start_node(NodeId::Watcher(0))?;
    network.check_outcome(&request, WithdrawalState::Paid).await?;
    assert_eq!(network.count_credits(network.list_operators()).await?, 1);
    Ok(())
}
