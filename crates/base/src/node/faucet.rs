//! The admin port's own coins: the faucet, and the background traffic that fills blocks.
//!
//! Both read their coins from the ledger each time, so reorgs and restarts need no handling.

use std::cmp::Reverse;

use bitcoin::hashes::Hash;
use bitcoin::secp256k1::Keypair;
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, absolute, transaction};
use parking_lot::RwLock;
use rayon::prelude::*;

use crate::finality::build_key_script;
use crate::ledger::candidate::{Candidate, VerifiedPackage};
use crate::ledger::chain::{Coin, hash_script};
use crate::{BLOCK_SLOT_COUNT, FinalityKey, Ledger, Rejection, sign_key_spend};

/// Each traffic coin has one transaction in the mempool, so blocks stay full.
const TRAFFIC_COIN_COUNT: usize = BLOCK_SLOT_COUNT + 60;
const FAUCET_COIN_COUNT: usize = 64;

#[derive(Debug, thiserror::Error)]
pub(super) enum FaucetError {
    #[error("the faucet holds {} minor units, less than the outputs and the fee", .0.to_sat())]
    InsufficientFunds(Amount),
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

struct Wallet {
    keypair: Keypair,
    script: ScriptBuf,
}

impl Wallet {
    fn new(keypair: Keypair) -> Self {
        Self { script: build_key_script(&keypair), keypair }
    }

    fn build_output(&self, value: Amount) -> TxOut {
        TxOut { value, script_pubkey: self.script.clone() }
    }

    fn sign_spend(
        &self,
        coins: &[(OutPoint, Coin)],
        output: Vec<TxOut>,
    ) -> (Transaction, Vec<TxOut>) {
        let to_input =
            |(outpoint, _): &(_, _)| TxIn { previous_output: *outpoint, ..TxIn::default() };
        let (version, lock_time) = (transaction::Version::TWO, absolute::LockTime::ZERO);
        let input = coins.iter().map(to_input).collect();
        let mut transaction = Transaction { version, lock_time, input, output };
        let spent: Vec<_> = coins.iter().map(|(_, coin)| coin.output.clone()).collect();
        for input_index in 0..spent.len() {
            sign_key_spend(&self.keypair, &mut transaction, input_index, &spent);
        }
        (transaction, spent)
    }
}

pub(super) struct Faucet {
    faucet: Wallet,
    traffic: Wallet,
}

impl Faucet {
    pub fn new(key: &FinalityKey) -> Self {
        Self {
            faucet: Wallet::new(key.derive_faucet_keypair()),
            traffic: Wallet::new(key.derive_traffic_keypair()),
        }
    }

    /// Splits the genesis output, if there is one: half for traffic and half for the faucet.
    pub fn split_coins(&self, ledger: &mut Ledger) -> Result<(), Rejection> {
        let coins = ledger.list_coins(&hash_script(&self.faucet.script));
        let Some(coin) = coins.into_iter().next() else { return Ok(()) };
        let half = coin.1.output.value / 2;
        let outputs = [(&self.traffic, TRAFFIC_COIN_COUNT), (&self.faucet, FAUCET_COIN_COUNT)]
            .map(|(wallet, count)| vec![wallet.build_output(half / count as u64); count]);
        ledger.submit_transaction(self.faucet.sign_spend(&[coin], outputs.concat()).0).map(drop)
    }

    pub fn pay_outputs(
        &self,
        ledger: &mut Ledger,
        mut outputs: Vec<TxOut>,
    ) -> Result<Txid, FaucetError> {
        let fee_rate = ledger.get_fee_market().compute_winning_rate(BLOCK_SLOT_COUNT / 2);
        let fee = Amount::from_sat(fee_rate.saturating_mul(2));
        let required = outputs.iter().try_fold(fee, |sum, output| sum.checked_add(output.value));
        let mut coins = ledger.list_coins(&hash_script(&self.faucet.script));
        coins.sort_by_key(|(_, coin)| (coin.height.is_none(), Reverse(coin.output.value)));

        let mut total = Amount::ZERO;
        for (index, (_, coin)) in coins.iter().enumerate() {
            total += coin.output.value;
            if let Some(change) = required.and_then(|required| total.checked_sub(required)) {
                outputs.push(self.faucet.build_output(change));
                let (transaction, _) = self.faucet.sign_spend(&coins[..=index], outputs);
                return Ok(ledger.submit_transaction(transaction)?);
            }
        }
        Err(FaucetError::InsufficientFunds(total))
    }

    /// Spends each confirmed traffic coin that has no transaction in the mempool.
    pub fn add_traffic(&self, ledger: &RwLock<Ledger>, fee_rate: u64) {
        let coins: Vec<_> = {
            let ledger = ledger.read();
            // The limit ends the scan before the deletion markers of all earlier coins.
            let coins =
                ledger.chain.list_coins(hash_script(&self.traffic.script)).take(TRAFFIC_COIN_COUNT);
            coins.filter(|(outpoint, _)| ledger.mempool.get_spender(outpoint).is_none()).collect()
        };
        let candidates = coins.into_par_iter().with_min_len(64);
        let candidates: Vec<_> =
            candidates.filter_map(|coin| self.build_traffic(coin, fee_rate)).collect();
        let mut ledger = ledger.write();
        for candidate in candidates {
            if let Err(error) = ledger.admit_package(VerifiedPackage::from_trusted(candidate)) {
                tracing::debug!(%error, "background transaction is not admitted");
            }
        }
    }

    fn build_traffic(&self, coin: (OutPoint, Coin), fee_rate: u64) -> Option<Candidate> {
        let discount_steps = u64::from(coin.0.txid.as_byte_array()[0] ^ coin.0.vout as u8) % 9;
        let fee = Amount::from_sat(fee_rate - fee_rate / 32 * discount_steps);
        let change = self.traffic.build_output(coin.1.output.value.checked_sub(fee)?);
        let (transaction, spent) = self.traffic.sign_spend(&[coin], vec![change]);
        Candidate::new(transaction.compute_txid(), transaction, spent).ok()
    }
}
