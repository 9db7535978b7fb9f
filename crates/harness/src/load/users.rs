//! Devnet users who deposit and withdraw through the SDK, with everything recorded.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use scopeguard::ScopeGuard;
use tovana_base::AdminClient;
use tovana_chain::{Coin, ToBitcoin as _};
use tovana_client::{Client, ClientError, DepositProgress, Devnet, Wallet, WithdrawalProgress};
use tovana_keys::BaseKey;
use tovana_protocol::base::TxOut;
use tovana_protocol::{Amount, DepositPurpose};
use tovana_wallet::Outcome;
use tovana_wallet::legacy::SignedWithdrawal;

use super::accounts::get_devnet;
use super::transfers::TransferSender;
use super::withdrawals::{
    compute_operation_id, follow_withdrawal, generate_connector_key, sign_with_connector,
};
use crate::history::{
    DepositRecord, HistoryWriter, Record, WithdrawalRecord, WithdrawalRequest, get_unix_time_us,
};

/// What the faucet adds to each deposit for base fees.
const FEE_RESERVE: Amount = Amount(100_000_000);
const MAX_FAUCET_OUTPUTS: usize = 2_000;
const ABANDONED: &str = "the run stopped before the request ended";

/// A failed or timed-out request is not an error: its record says what happened.
#[derive(Clone)]
pub struct Users {
    client: Client,
    devnet: Devnet,
    history: HistoryWriter,
    timeout: Option<Duration>,
    forces_exits: bool,
    withdrawal_fee: Option<Amount>,
    /// Held while a withdrawal takes its nonce.
    wallets: Arc<parking_lot::Mutex<HashMap<u64, Arc<tokio::sync::Mutex<Wallet>>>>>,
    /// The key of the spare connector for an account's next withdrawal.
    spare_keys: Arc<parking_lot::Mutex<HashMap<u64, BaseKey>>>,
}

impl Users {
    pub fn new(client: &Client, history: &HistoryWriter) -> anyhow::Result<Self> {
        Ok(Self {
            client: client.clone(),
            devnet: get_devnet(client)?,
            history: history.clone(),
            timeout: None,
            forces_exits: false,
            withdrawal_fee: None,
            wallets: Arc::default(),
            spare_keys: Arc::default(),
        })
    }

    /// By default a user waits without limit.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout: Some(timeout), ..self }
    }

    /// By default each withdrawal pays the fee that is quoted when it is signed.
    #[must_use]
    pub fn with_withdrawal_fee(self, fee: Amount) -> Self {
        Self { withdrawal_fee: Some(fee), ..self }
    }

    /// Makes withdrawals go straight to the base ledger, through watchers alone.
    pub fn with_forced_exits(self) -> anyhow::Result<Self> {
        let client = self.client.restrict_to_watchers()?;
        Ok(Self { client, forces_exits: true, wallets: Arc::default(), ..self })
    }

    /// Takes a coin from the faucet for each `(account_index, amount)`, in few transactions.
    pub async fn fund_deposits(&self, deposits: &[(u64, Amount)]) -> anyhow::Result<Vec<Coin>> {
        let mut coins = Vec::with_capacity(deposits.len());
        for chunk in deposits.chunks(MAX_FAUCET_OUTPUTS) {
            let admin_url = self.client.get_network().base_admin_url.as_deref();
            let admin_url =
                admin_url.context("deposits need base_admin_url in the network file")?;
            let build_output = |&(account_index, amount): &(u64, Amount)| {
                let key = self.devnet.derive_account_keys(account_index).payout.get_output_key();
                TxOut::to_key(key, amount.saturating_add(FEE_RESERVE)).to_bitcoin()
            };
            let outputs: Vec<_> = chunk.iter().map(build_output).collect();
            let txid = AdminClient::new(admin_url).request_coins(outputs.clone()).await?;
            coins.extend(outputs.iter().zip(0..).map(|(output, vout)| Coin {
                outpoint: bitcoin::OutPoint { txid, vout },
                amount: output.value,
                height: None,
            }));
        }
        Ok(coins)
    }

    /// Deposits a new coin from the faucet, and waits for the credit.
    pub async fn deposit(
        &self,
        account_index: u64,
        amount: Amount,
    ) -> anyhow::Result<DepositRecord> {
        let coin = self.fund_deposits(&[(account_index, amount)]).await?.remove(0);
        self.deposit_coin(account_index, amount, coin).await
    }

    /// Deposits a coin from [`Self::fund_deposits`], and waits for the credit.
    pub async fn deposit_coin(
        &self,
        account_index: u64,
        amount: Amount,
        coin: Coin,
    ) -> anyhow::Result<DepositRecord> {
        let wallet = self.create_wallet(account_index);
        let record = DepositRecord::new(wallet.get_address(), amount);
        let mut record = self.history.guard_record(record, |record| {
            Record::Deposit(DepositRecord { error: Some(ABANDONED.into()), ..record })
        });
        let flow = async {
            let fee = self.client.quote_base_fee().await?;
            let deposit =
                wallet.certify_deposit(amount, fee, DepositPurpose::Balance, &[coin]).await?;
            record.certified_us = Some(get_unix_time_us());
            record.vaults = deposit.list_vaults().cloned().collect();
            record.signers = deposit.response.signers.iter().map(|signer| signer.address).collect();
            let record_progress = |progress| match progress {
                DepositProgress::Broadcast { .. } => record.is_broadcast = true,
                DepositProgress::Credited { tip } => record.credited_tip = Some(tip),
                _ => {}
            };
            Ok(wallet.complete_deposit(&deposit, record_progress).await?)
        };
        record.error = self.run_flow(flow).await;
        record.completed_us = get_unix_time_us();
        let record = ScopeGuard::into_inner(record);
        self.history.append_records(&[Record::Deposit(record.clone())])?;
        Ok(record)
    }

    /// Requests a connector for the account's next withdrawal. As for a wallet, a failure only makes
    /// that withdrawal request it again.
    pub async fn request_spare(&self, account_index: u64) {
        let key = generate_connector_key(&self.create_wallet(account_index));
        self.spare_keys.lock().insert(account_index, key);
        self.client.request_spare_key(key.get_output_key()).await.ok();
    }

    /// Withdraws to the account's own base key, and waits until the payment is final.
    pub async fn withdraw(
        &self,
        account_index: u64,
        amount: Amount,
    ) -> anyhow::Result<WithdrawalRecord> {
        self.run_withdrawal(account_index, amount, None).await
    }

    /// Takes its nonce from the load, in which the account also sends transfers.
    pub(super) async fn withdraw_under_load(
        &self,
        account_index: u64,
        amount: Amount,
        load: &Arc<TransferSender>,
    ) -> anyhow::Result<WithdrawalRecord> {
        self.run_withdrawal(account_index, amount, Some(load)).await
    }

    async fn run_withdrawal(
        &self,
        account_index: u64,
        amount: Amount,
        load: Option<&Arc<TransferSender>>,
    ) -> anyhow::Result<WithdrawalRecord> {
        let wallet = self.create_wallet(account_index);
        let record = WithdrawalRecord::new(wallet.get_address(), amount);
        let mut record = self.history.guard_record(record, |record| {
            Record::Withdrawal(WithdrawalRecord { error: Some(ABANDONED.into()), ..record }.into())
        });
        let flow = async {
            let mut pending = self.prepare_withdrawal(account_index, amount, load).await?;
            pending.is_forced = self.forces_exits;
            record.request = Some(WithdrawalRequest {
                id: compute_operation_id(&wallet, &pending),
                nonce: pending.nonce,
                withdrawal: pending.withdrawal.clone(),
                submitted_tip: pending.signed_height,
            });
            let record_progress = |progress| match progress {
                WithdrawalProgress::Acknowledged { receipt } => {
                    self.history.keep_certificate(&receipt.certified_header);
                    record.set_receipt(&receipt);
                }
                WithdrawalProgress::Escalating { tip } => record.forced_tip = Some(tip),
                // An abandoned request must not count a Payout that is still in the mempool.
                WithdrawalProgress::Paid { txid, confirmation_count: 1.. } => {
                    record.payout_txid = Some(txid);
                }
                _ => {}
            };
            let nonce = pending.nonce;
            match follow_withdrawal(&wallet, pending, record_progress).await? {
                Outcome::Paid => {
                    // A posted exit may be paid without its nonce, which later transfers wait for.
                    if let (Some(load), None) = (load, record.acknowledgement) {
                        let account = wallet.get_client().get_agreed_account(record.sender).await;
                        if account.is_ok_and(|account| account.nonce <= nonce) {
                            load.accounts.nonces.release(account_index, nonce);
                        }
                    }
                    Ok(())
                }
                Outcome::Failed(failure) => Err(failure.into()),
                // It has not used its nonce.
                Outcome::Open(error) => {
                    self.wallets.lock().remove(&account_index);
                    load.inspect(|load| load.accounts.nonces.release(account_index, nonce));
                    Err(error.into())
                }
            }
        };
        record.error = self.run_flow(flow).await;
        record.completed_us = get_unix_time_us();
        let record = ScopeGuard::into_inner(record);
        self.history.append_records(&[Record::Withdrawal(Box::new(record.clone()))])?;
        Ok(record)
    }

    async fn prepare_withdrawal(
        &self,
        account_index: u64,
        amount: Amount,
        load: Option<&Arc<TransferSender>>,
    ) -> Result<SignedWithdrawal, ClientError> {
        let create_wallet = || Arc::new(self.create_wallet(account_index).into());
        let wallet = self.wallets.lock().entry(account_index).or_insert_with(create_wallet).clone();
        let mut wallet = wallet.lock().await;
        if let Some(load) = load {
            wallet.advance_nonce(load.accounts.nonces.get_lowest(account_index));
        }
        let destination = wallet.get_keys().payout.get_output_key();
        let fee = match self.withdrawal_fee {
            Some(fee) => fee,
            None => self.client.quote_withdrawal_fee(1, amount).await?,
        };
        let spare_key = self.spare_keys.lock().remove(&account_index);
        let key = spare_key.unwrap_or_else(|| generate_connector_key(&wallet));
        let mut pending = sign_with_connector(&mut wallet, key, destination, amount, fee).await?;
        if let Some(load) = load {
            pending.nonce = load.accounts.nonces.take_lowest(account_index);
        }
        wallet.advance_nonce(pending.nonce + 1);
        Ok(pending)
    }

    fn create_wallet(&self, account_index: u64) -> Wallet {
        Wallet::new(self.client.clone(), self.devnet.derive_account_keys(account_index))
    }

    /// Returns the text of the flow's error, if it has one.
    async fn run_flow(&self, flow: impl Future<Output = anyhow::Result<()>>) -> Option<String> {
        let timeout = self.timeout.unwrap_or(Duration::MAX);
        match tokio::time::timeout(timeout, flow).await {
            Ok(result) => result.err().map(|error| format!("{error:#}")),
            Err(_) => Some(format!("timed out after {timeout:?}")),
        }
    }
}
