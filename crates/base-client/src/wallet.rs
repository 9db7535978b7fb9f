//! Coin selection and signing for the coins of one key.

use std::cmp::Reverse;

use bitcoin::{Amount, OutPoint, Transaction, TxIn, TxOut, absolute, transaction};
use tovana_keys::BaseKey;
use tovana_protocol::BaseHeight;

/// Leaves half of the base ledger's input limit to connectors and anchors.
pub const MAX_SELECTED_COINS: usize = crate::MAX_INPUT_COUNT / 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coin {
    pub outpoint: OutPoint,
    pub amount: Amount,
    /// `None` for the output of a mempool transaction.
    pub height: Option<BaseHeight>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FundedTransaction {
    /// Fully signed: clear the witnesses before showing it to anyone who must not broadcast it.
    pub transaction: Transaction,
    /// The output that each input spends.
    pub spent: Vec<TxOut>,
    /// The change is always present, even at zero, so that a child can raise the fee.
    pub change_vout: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FundingError {
    #[error("{} minor units are required on the base ledger, but {} are available", .required.to_sat(), .available.to_sat())]
    InsufficientFunds { required: Amount, available: Amount },
    #[error("cannot list the wallet's coins: {0}")]
    Unavailable(String),
}

/// Pays `outputs` and `fee` from `coins`, which are under `key`. The outputs keep their indexes,
/// except that a final `OP_RETURN` stays last, after the change.
pub fn fund_transaction(
    key: &BaseKey,
    coins: &[Coin],
    outputs: Vec<TxOut>,
    fee: Amount,
) -> Result<FundedTransaction, FundingError> {
    let draft = Draft { inputs: Vec::new(), outputs, fee };
    let mut selected = Vec::new();
    CoinPool::new(coins.to_vec()).select_coins(&mut selected, draft.compute_deficit())?;
    Ok(draft.sign(key, &selected, 1))
}

/// Saturates, so an overflowing sum is simply unaffordable.
pub fn sum_amounts(amounts: impl IntoIterator<Item = Amount>) -> Amount {
    let add = |total: Amount, amount| total.checked_add(amount).unwrap_or(Amount::MAX);
    amounts.into_iter().fold(Amount::ZERO, add)
}

pub fn sum_coins(coins: &[Coin]) -> Amount {
    sum_amounts(coins.iter().map(|coin| coin.amount))
}

/// Spendable coins, largest first.
pub struct CoinPool(Vec<Coin>);

impl CoinPool {
    /// Zero-value outputs are connectors and roots, never coins.
    pub fn new(mut coins: Vec<Coin>) -> Self {
        coins.retain(|coin| coin.amount > Amount::ZERO);
        coins.sort_unstable_by_key(|coin| (Reverse(coin.amount), coin.outpoint));
        Self(coins)
    }

    /// Moves coins to `selected` until it has at least one, and `required` in total.
    /// An error changes nothing.
    pub fn select_coins(
        &mut self,
        selected: &mut Vec<Coin>,
        required: Amount,
    ) -> Result<(), FundingError> {
        let (mut available, mut count) = (sum_coins(selected), 0);
        while available < required || selected.len() + count == 0 {
            let coin = self.0.get(count).filter(|_| selected.len() + count < MAX_SELECTED_COINS);
            let coin = coin.ok_or(FundingError::InsufficientFunds { required, available })?;
            available = sum_amounts([available, coin.amount]);
            count += 1;
        }
        selected.extend(self.0.drain(..count));
        Ok(())
    }
}

/// A transaction before it has coins and change.
pub struct Draft {
    /// Inputs that the wallet does not sign, with the outputs that they spend. They come first.
    pub inputs: Vec<(TxIn, TxOut)>,
    pub outputs: Vec<TxOut>,
    pub fee: Amount,
}

impl Draft {
    fn sum_costs(&self) -> Amount {
        sum_amounts(self.outputs.iter().map(|output| output.value).chain([self.fee]))
    }

    fn sum_inputs(&self) -> Amount {
        sum_amounts(self.inputs.iter().map(|(_, spent)| spent.value))
    }

    /// Returns what the coins must add.
    pub fn compute_deficit(&self) -> Amount {
        self.sum_costs().checked_sub(self.sum_inputs()).unwrap_or(Amount::ZERO)
    }

    /// Adds `coins`, which cover the deficit, and divides the change among `change_count` outputs.
    pub fn sign(self, key: &BaseKey, coins: &[Coin], change_count: u64) -> FundedTransaction {
        let change = sum_amounts([self.sum_inputs(), sum_coins(coins)]) - self.sum_costs();
        let to_wallet = |value| TxOut { value, script_pubkey: key.build_script() };
        let mut shares = vec![to_wallet(change / change_count); change_count as usize];
        shares[0].value += change % change_count;

        let mut output = self.outputs;
        let has_tag = output.last().is_some_and(|last| last.script_pubkey.is_op_return());
        let change_vout = output.len() - usize::from(has_tag);
        output.splice(change_vout..change_vout, shares);

        let first_coin_index = self.inputs.len();
        let coin_inputs = coins.iter().map(|coin| {
            (TxIn { previous_output: coin.outpoint, ..TxIn::default() }, to_wallet(coin.amount))
        });
        let (input, spent): (Vec<_>, Vec<_>) = self.inputs.into_iter().chain(coin_inputs).unzip();
        let (version, lock_time) = (transaction::Version::TWO, absolute::LockTime::ZERO);
        let mut transaction = Transaction { version, lock_time, input, output };
        for input_index in first_coin_index..spent.len() {
            key.sign_input(&mut transaction, input_index, &spent);
        }
        FundedTransaction { transaction, spent, change_vout: change_vout as u32 }
    }
}
