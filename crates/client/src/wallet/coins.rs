//! The wallet's base coins, which are under two keys: see [`Keys::get_descriptor_key`].
//!
//! [`Keys::get_descriptor_key`]: tovana_keys::Keys::get_descriptor_key

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;

use bitcoin::{OutPoint, Sequence, Transaction, TxIn, TxOut, absolute, transaction};
use futures::FutureExt as _;
use futures::future::BoxFuture;
use tovana_base_client::{Coin, MAX_INPUT_COUNT};
use tovana_keys::{BaseKey, ToBitcoin as _, ToProtocol as _};
use tovana_protocol::Amount;

use super::Wallet;
use crate::ClientError;

pub(super) type ReservedCoins =
    Arc<dyn Fn() -> BoxFuture<'static, io::Result<Vec<OutPoint>>> + Send + Sync>;

#[derive(Clone, Copy)]
pub(super) struct OwnedCoin {
    pub coin: Coin,
    pub key: BaseKey,
}

impl Wallet {
    /// Receives change under the key that a descriptor can express, in place of `keys.payout`.
    #[must_use]
    pub fn with_descriptor_key(self) -> Self {
        Self { base_key: self.keys.get_descriptor_key(), ..self }
    }

    /// `list` returns the inputs of the caller's unfinished transactions. No payment, fee bump, post
    /// or connector then spends them.
    #[must_use]
    pub fn with_reserved_coins<
        Coins: Future<Output = io::Result<Vec<OutPoint>>> + Send + 'static,
    >(
        self,
        list: impl Fn() -> Coins + Send + Sync + 'static,
    ) -> Self {
        Self { reserved_coins: Arc::new(move || list().boxed()), ..self }
    }

    /// The key that receives change, and that owns the inputs of a deposit.
    pub fn get_base_key(&self) -> &BaseKey {
        &self.base_key
    }

    /// Lists the unspent coins of [`Self::get_base_key`], those in the mempool included.
    pub async fn list_coins(&self) -> Result<Vec<Coin>, ClientError> {
        self.client.list_coins(self.base_key.get_output_key()).await
    }

    /// Like [`Self::list_coins`], without the `reserved` ones. It may omit all but the largest 2,000.
    pub async fn list_free_coins(&self, reserved: &[OutPoint]) -> Result<Vec<Coin>, ClientError> {
        let mut coins = self.client.summarize_coins(self.base_key.get_output_key()).await?.coins;
        coins.retain(|coin| !reserved.contains(&coin.outpoint));
        Ok(coins)
    }

    /// Sums the coins under both keys.
    pub async fn read_base_balance(&self) -> Result<crate::BaseBalance, ClientError> {
        let keys =
            Vec::from_iter(self.list_base_keys().into_iter().map(|key| key.get_output_key()));
        self.client.read_base_balance(&keys).await
    }

    /// A deposit spends at most 64 coins, under one key. Returns the wallet with such a key. If
    /// neither key holds `required`, also returns a transaction that makes one coin of it.
    pub async fn select_funding(
        &self,
        required: Amount,
        merge_fee: Amount,
        reserved: &[OutPoint],
    ) -> Result<(Self, Option<Transaction>), ClientError> {
        for base_key in [self.keys.get_descriptor_key(), self.keys.payout] {
            let funder = Self { base_key, ..self.clone() };
            if funder.can_fund_deposit(&funder.list_free_coins(reserved).await?, required) {
                return Ok((funder, None));
            }
        }
        Ok((self.clone(), Some(self.sign_merge(required, merge_fee, reserved).await?)))
    }

    /// Signs a transaction that makes one coin of `amount` under [`Self::get_base_key`].
    pub async fn sign_merge(
        &self,
        amount: Amount,
        fee: Amount,
        reserved: &[OutPoint],
    ) -> Result<Transaction, ClientError> {
        let output =
            TxOut { value: amount.to_bitcoin(), script_pubkey: self.base_key.build_script() };
        self.sign_base_payment(vec![output], fee, reserved).await
    }

    /// Signs a transaction that pays `outputs` from any of the wallet's coins but `reserved`. No two
    /// calls give the same txid, or two devices would both report one payment as their own.
    pub async fn sign_base_payment(
        &self,
        outputs: Vec<TxOut>,
        fee: Amount,
        reserved: &[OutPoint],
    ) -> Result<Transaction, ClientError> {
        let mut coins = self.list_unreserved_coins().await?;
        coins.retain(|owned| !reserved.contains(&owned.coin.outpoint));
        let inputs = select_coins(coins, sum_costs(&outputs, fee), MAX_INPUT_COUNT)?;
        Ok(self.sign_spend_with_sequence(&inputs, outputs, fee, generate_sequence()))
    }

    /// Signs a transaction that spends exactly `outpoints`, which are the wallet's, into `outputs`.
    /// So it conflicts with every other transaction that spends one of them.
    pub async fn sign_replacement(
        &self,
        outpoints: &[OutPoint],
        sequence: Sequence,
        outputs: Vec<TxOut>,
        fee: Amount,
    ) -> Result<Transaction, ClientError> {
        let inputs = self.read_owned_coins(outpoints).await?;
        let (total, required) = (sum_coins(&inputs), sum_costs(&outputs, fee));
        if total < required {
            return Err(ClientError::InsufficientCoins { total, required });
        }
        Ok(self.sign_spend_with_sequence(&inputs, outputs, fee, sequence))
    }

    /// Like [`Self::sign_replacement`]. If `outpoints` hold too little, it adds coins that are not `reserved`.
    pub async fn sign_extended_spend(
        &self,
        outpoints: &[OutPoint],
        sequence: Sequence,
        outputs: Vec<TxOut>,
        fee: Amount,
        reserved: &[OutPoint],
    ) -> Result<Transaction, ClientError> {
        let mut inputs = self.read_owned_coins(outpoints).await?;
        let deficit = sum_costs(&outputs, fee).saturating_sub(sum_coins(&inputs));
        if deficit > Amount::ZERO {
            let mut coins = self.list_unreserved_coins().await?;
            // An unconfirmed coin may descend from the transaction that this one replaces.
            coins.retain(|OwnedCoin { coin, .. }| {
                coin.height.is_some()
                    && !reserved.contains(&coin.outpoint)
                    && !outpoints.contains(&coin.outpoint)
            });
            inputs.extend(select_coins(
                coins,
                deficit,
                MAX_INPUT_COUNT.saturating_sub(inputs.len()),
            )?);
        }
        Ok(self.sign_spend_with_sequence(&inputs, outputs, fee, sequence))
    }

    /// Whether `outpoint`, which a transaction on the base ledger spends, is under a key of the wallet.
    pub async fn is_own_coin(&self, outpoint: OutPoint) -> Result<bool, ClientError> {
        if outpoint.is_null() {
            return Ok(false);
        }
        let parent = self.client.read_transaction(outpoint.txid.to_protocol()).await?;
        Ok(self.find_owned_output(&parent, outpoint.vout).is_some())
    }

    /// Returns the fee of `transaction`, whose parents the base ledger has.
    pub async fn read_transaction_fee(
        &self,
        transaction: &Transaction,
    ) -> Result<Amount, ClientError> {
        let mut total = Amount::ZERO;
        for OutPoint { txid, vout } in transaction.input.iter().map(|input| input.previous_output) {
            let parent = self.client.read_transaction(txid.to_protocol()).await?;
            let value = parent.output.get(vout as usize).map(|output| output.value.to_protocol());
            total = total.saturating_add(value.unwrap_or_default());
        }
        Ok(total.saturating_sub(sum_costs(&transaction.output, Amount::ZERO)))
    }

    async fn read_owned_coins(
        &self,
        outpoints: &[OutPoint],
    ) -> Result<Vec<OwnedCoin>, ClientError> {
        let mut coins = Vec::new();
        for outpoint in outpoints {
            let txid = outpoint.txid.to_protocol();
            let parent = self.client.read_transaction(txid).await?;
            let coin = self.find_owned_output(&parent, outpoint.vout);
            coins.push(coin.ok_or(ClientError::MissingParent { txid })?);
        }
        Ok(coins)
    }

    pub(super) fn find_owned_output(
        &self,
        transaction: &Transaction,
        vout: u32,
    ) -> Option<OwnedCoin> {
        let output = transaction.output.get(vout as usize)?;
        let is_owner = |key: &BaseKey| key.build_script() == output.script_pubkey;
        let key = self.list_base_keys().into_iter().find(is_owner)?;
        let outpoint = OutPoint { txid: transaction.compute_txid(), vout };
        Some(OwnedCoin { coin: Coin { outpoint, amount: output.value, height: None }, key })
    }

    /// Sums the coins that a new payment may spend.
    pub async fn sum_unreserved_coins(&self) -> Result<Amount, ClientError> {
        Ok(sum_coins(&self.list_unreserved_coins().await?))
    }

    pub async fn list_reserved_coins(&self) -> Result<Vec<OutPoint>, ClientError> {
        (self.reserved_coins)().await.map_err(ClientError::ReservedCoins)
    }

    pub(super) async fn list_unreserved_coins(&self) -> Result<Vec<OwnedCoin>, ClientError> {
        let (mut coins, reserved) =
            (self.list_owned_coins().await?, self.list_reserved_coins().await?);
        coins.retain(|owned| !reserved.contains(&owned.coin.outpoint));
        Ok(coins)
    }

    pub(super) fn list_base_keys(&self) -> [BaseKey; 2] {
        [self.keys.payout, self.keys.get_descriptor_key()]
    }

    pub(super) async fn list_owned_coins(&self) -> Result<Vec<OwnedCoin>, ClientError> {
        let mut owned = Vec::new();
        for key in self.list_base_keys() {
            let coins = self.client.summarize_coins(key.get_output_key()).await?.coins.into_iter();
            // A zero-value output is a connector or a root, never a coin.
            let coins = coins.filter(|coin| coin.amount > bitcoin::Amount::ZERO);
            owned.extend(coins.map(|coin| OwnedCoin { coin, key }));
        }
        Ok(owned)
    }

    /// `inputs` cover `outputs` and `fee`. The change goes last, or before a tag.
    pub(super) fn sign_spend(
        &self,
        inputs: &[OwnedCoin],
        outputs: Vec<TxOut>,
        fee: Amount,
    ) -> Transaction {
        self.sign_spend_with_sequence(inputs, outputs, fee, Sequence::MAX)
    }

    fn sign_spend_with_sequence(
        &self,
        inputs: &[OwnedCoin],
        mut outputs: Vec<TxOut>,
        fee: Amount,
        sequence: Sequence,
    ) -> Transaction {
        let value = sum_coins(inputs).saturating_sub(sum_costs(&outputs, fee)).to_bitcoin();
        let has_tag = outputs.last().is_some_and(|last| last.script_pubkey.is_op_return());
        let change = TxOut { value, script_pubkey: self.base_key.build_script() };
        outputs.insert(outputs.len() - usize::from(has_tag), change);
        let describe_input = |OwnedCoin { coin, key }: &OwnedCoin| {
            let spent = TxOut { value: coin.amount, script_pubkey: key.build_script() };
            (TxIn { previous_output: coin.outpoint, sequence, ..TxIn::default() }, spent)
        };
        let (input, spent): (_, Vec<_>) = inputs.iter().map(describe_input).unzip();
        let (version, lock_time) = (transaction::Version::TWO, absolute::LockTime::ZERO);
        let mut transaction = Transaction { version, lock_time, input, output: outputs };
        for (input_index, owned) in inputs.iter().enumerate() {
            owned.key.sign_input(&mut transaction, input_index, &spent);
        }
        transaction
    }
}

/// Returns a sequence number that gives a transaction a txid of its own.
pub fn generate_sequence() -> Sequence {
    // The highest bit disables the relative lock time of BIP 68.
    Sequence(rand::random::<u32>() | 1 << 31)
}

/// Takes only confirmed coins if they are enough, because a sender can replace an unconfirmed one.
pub(super) fn select_coins(
    coins: Vec<OwnedCoin>,
    required: Amount,
    max_count: usize,
) -> Result<Vec<OwnedCoin>, ClientError> {
    let confirmed = coins.iter().filter(|owned| owned.coin.height.is_some()).copied().collect();
    take_largest(confirmed, required, max_count)
        .or_else(|_| take_largest(coins, required, max_count))
}

fn take_largest(
    mut coins: Vec<OwnedCoin>,
    required: Amount,
    max_count: usize,
) -> Result<Vec<OwnedCoin>, ClientError> {
    coins.sort_by_key(|owned| (Reverse(owned.coin.amount), owned.coin.outpoint));
    let mut total = Amount::ZERO;
    let last_index = coins.iter().position(|owned| {
        total = total.saturating_add(owned.coin.amount.to_protocol());
        total >= required
    });
    let coin_count = 1 + last_index.ok_or(ClientError::InsufficientCoins { total, required })?;
    if coin_count > max_count {
        return Err(ClientError::TooManyCoins { required, coin_count, max_count });
    }
    coins.truncate(coin_count);
    Ok(coins)
}

pub(super) fn sum_coins(coins: &[OwnedCoin]) -> Amount {
    let amounts = coins.iter().map(|owned| owned.coin.amount.to_protocol());
    amounts.fold(Amount::ZERO, Amount::saturating_add)
}

fn sum_costs(outputs: &[TxOut], fee: Amount) -> Amount {
    outputs.iter().map(|output| output.value.to_protocol()).fold(fee, Amount::saturating_add)
}
