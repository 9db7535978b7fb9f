//! A devnet whose blocks, withdrawals and competing Payouts a test controls one at a time.

use std::time::Duration;

use anyhow::Result;
use bitcoin::{Transaction, TxIn, Txid};
use tovana_chain::{BaseKey, ToBitcoin, ToProtocol, fund_transaction};
use tovana_client::Client;
use tovana_client::api::{WithdrawalState, route};
use tovana_guard::payout::build_payout;
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::base::{OutPoint, Tag, TxOut};
use tovana_protocol::{
    Action, Address, Amount, BaseHeight, Connector, Operation, Receipt, Signature, SignedAction,
    Withdrawal, encode,
};

use crate::support::get_fees;

pub const AMOUNT: Amount = Amount(500_000);
const TIMEOUT: Duration = Duration::from_secs(60);
pub const STRANGER: Address = Address([9; 32]);

pub struct Network {
    pub devnet: Devnet,
    pub client: Client,
}

pub struct Request {
    pub key: BaseKey,
    pub withdrawal: Withdrawal,
    pub signed: SignedAction,
}

fn build_connector_output(devnet: &Devnet, account: u64) -> bitcoin::TxOut {
    let key = devnet.config.get_accounts().derive_account_keys(account).claim;
    TxOut::to_key(key.get_output_key(), Amount::ZERO).to_bitcoin()
}

impl Request {
    /// Signs a withdrawal against a connector that confirms in the next block.
    pub async fn sign(
        devnet: &Devnet,
        account: u64,
        amount: Amount,
        lifetime_blocks: u32,
    ) -> Result<Self> {
        let output = build_connector_output(devnet, account);
        let txid = devnet.base_admin.request_coins(vec![output]).await?.to_protocol();
        let deadline = devnet.base.get_tip_height().await?.add_blocks(lifetime_blocks);
        Ok(Self::from_connector(devnet, account, amount, OutPoint { txid, vout: 0 }, deadline))
    }

    fn from_connector(
        devnet: &Devnet,
        account: u64,
        amount: Amount,
        outpoint: OutPoint,
        connector_deadline: BaseHeight,
    ) -> Self {
        let (keys, genesis) =
            (devnet.config.get_accounts().derive_account_keys(account), &devnet.network.genesis);
        let key = keys.claim;
        let mut withdrawal = Withdrawal {
            destination: keys.payout.get_output_key(),
            amount,
            fee: genesis.parameters.min_withdrawal_fee,
            connector: Connector { outpoint, key: key.get_output_key(), amount: Amount::ZERO },
            connector_deadline,
            connector_signature: Signature([0; 64]),
        };
        withdrawal.connector_signature = key.sign_sighash(withdrawal.compute_sighash().unwrap());
        let action = Action::Withdraw(Box::new(withdrawal.clone()));
        let signed = SignedAction::sign(&genesis.compute_network_id(), &keys.identity, 0, action);
        Self { key, withdrawal, signed }
    }

    pub fn get_connector(&self) -> bitcoin::OutPoint {
        self.withdrawal.connector.outpoint.to_bitcoin()
    }
}

impl Network {
    pub async fn start(config: DevnetConfig) -> Result<Self> {
        let devnet = Devnet::start(DevnetConfig { block_interval: None, ..config }).await?;
        Ok(Self { client: Client::new(devnet.network.clone())?, devnet })
    }

    /// Mines one block at a time, and lets every running node import what became final.
    pub async fn mine_blocks(&self, block_count: u32) -> Result<()> {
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

    pub async fn sign_request(&self, account: u64, lifetime_blocks: u32) -> Result<Request> {
        Request::sign(&self.devnet, account, AMOUNT, lifetime_blocks).await
    }

    pub async fn wait_for_execution(&self, node: NodeId, receipt: &Receipt) -> Result<()> {
        let (node, height) =
            (self.devnet.connect_node(node)?, receipt.certified_header.header.height);
        let has_executed =
            async || Ok(node.call(&route::GET_STATUS, &[], &()).await?.height >= height);
        wait_until("a node executes the operation", TIMEOUT, has_executed).await
    }

    /// Waits for a checkpoint of `receipt`, and returns the block that has it or else the next one.
    pub async fn wait_for_checkpoint(&self, receipt: &Receipt) -> Result<u32> {
        let (tip, index) =
            (self.devnet.base.get_tip_height().await?.0, receipt.proof.segment_proof.leaf_index);
        let has_operation = |tag: &Tag| matches!(tag, Tag::Checkpoint(it) if it.certified_header.header.segment_count > index);
        for height in receipt.certified_header.header.base_height.0..=tip {
            if self.list_tags(height).await?.iter().any(has_operation) {
                return Ok(height);
            }
        }
        let is_posted =
            async || Ok(self.devnet.list_mempool_tags().await?.iter().any(has_operation));
        wait_until("a checkpoint of the operation is posted", TIMEOUT, is_posted).await?;
        Ok(tip + 1)
    }

    /// Submits the withdrawal, and mines until its checkpoint is final. The next block can hold the
    /// Payout.
    pub async fn checkpoint_request(&self, request: &Request) -> Result<()> {
        let receipt = self.client.submit(&request.signed.clone().into()).await?;
        for node in self.devnet.list_operators() {
            self.wait_for_execution(node, &receipt).await?;
        }
        // After two blocks every operator posts one, even if the one on turn had already posted.
        self.mine_blocks(2).await?;
        let final_tip = self.wait_for_checkpoint(&receipt).await? + 5;
        self.mine_blocks(final_tip - self.devnet.base.get_tip_height().await?.0).await
    }

    /// The requests have a final checkpoint before their connectors confirm, so they share one Payout.
    pub async fn submit_requests<const N: usize>(
        &self,
        accounts: [u64; N],
    ) -> Result<[Request; N]> {
        let outputs = accounts.map(|account| build_connector_output(&self.devnet, account));
        let creation = self.build_transaction(Vec::new(), outputs.into(), 10).await?;
        let (txid, tip) =
            (creation.compute_txid().to_protocol(), self.devnet.base.get_tip_height().await?);
        let requests = std::array::from_fn(|index| {
            let (outpoint, deadline) =
                (OutPoint { txid, vout: index as u32 }, tip.add_blocks(5_000));
            Request::from_connector(&self.devnet, accounts[index], AMOUNT, outpoint, deadline)
        });
        let (last, others) = requests.split_last().unwrap();
        for request in others {
            self.client.submit(&request.signed.clone().into()).await?;
        }
        self.checkpoint_request(last).await?;
        self.devnet.base.broadcast(&creation).await?;
        self.mine_blocks(1).await?;
        Ok(requests)
    }

    /// Waits for a spend of the connector other than `previous`, and returns it and its payer.
    pub async fn wait_for_payout(
        &self,
        request: &Request,
        previous: Option<Txid>,
    ) -> Result<(Txid, Address)> {
        wait_for("a Payout is sent", TIMEOUT, async || {
            let spend = self.devnet.base.get_spend(request.get_connector()).await?;
            let Some(spend) = spend.filter(|spend| Some(spend.txid) != previous) else {
                return Ok(None);
            };
            let transaction = self.devnet.base.get_transaction(spend.txid).await?;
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

    pub async fn build_stranger_payout(&self, request: &Request, fee: u64) -> Result<Transaction> {
        let payout = build_payout(STRANGER, [&request.withdrawal]);
        self.build_transaction(payout.inputs, payout.outputs, fee).await
    }

    pub async fn post_forced_exit(&self, request: &Request) -> Result<()> {
        let operation = encode(&Operation::from(request.signed.clone()));
        self.post_tag(&Tag::Operations(vec![operation.clone(), operation]), 10).await
    }

    pub async fn list_tags(&self, height: u32) -> Result<Vec<Tag>> {
        let block = self.devnet.base.get_block(BaseHeight(height)).await?;
        let transactions = block.into_iter().flat_map(|block| block.txdata);
        Ok(transactions.filter_map(|it| Tag::from_transaction(&it.to_protocol())).collect())
    }

    pub async fn post_tag(&self, tag: &Tag, fee: u64) -> Result<()> {
        let outputs = vec![tag.to_output().to_bitcoin()];
        let transaction = self.build_transaction(Vec::new(), outputs, fee).await?;
        Ok(self.devnet.base.broadcast(&transaction).await?)
    }

    /// Mines until the withdrawal is resolved, and checks both ledgers against `expected`.
    pub async fn check_outcome(&self, request: &Request, expected: WithdrawalState) -> Result<()> {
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
        assert_eq!(self.devnet.base.list_coins(&script).await?.len() as u64, payment_count);
        let fee = request.withdrawal.fee;
        let debit = match expected {
            WithdrawalState::Paid => AMOUNT.0 + fee.0,
            _ => fee.min(get_fees(&self.devnet).refund_fee).0,
        };
        let account = self.client.get_unproved_account(*sender).await?;
        assert_eq!(
            (account.balance.0 + debit, account.nonce),
            (self.devnet.config.starting_balance.0, 1)
        );
        Ok(())
    }

    /// Returns the number of withdrawals for which the ledger has credited `payers`.
    pub async fn count_credits(&self, payers: impl IntoIterator<Item = Address>) -> Result<u64> {
        let mut total = 0;
        for payer in payers {
            total += self.client.get_unproved_account(payer).await?.balance.0;
        }
        Ok(total / AMOUNT.0)
    }

    pub fn list_operators(&self) -> impl Iterator<Item = Address> {
        self.devnet.list_operators().into_iter().map(|operator| self.devnet.get_address(operator))
    }
}
