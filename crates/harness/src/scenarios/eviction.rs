//! Cheaters that keep the watcher's Rejects out of blocks.
//!
//! A claimant can spend its own claim connectors, and so replace their Rejects in the mempool. The
//! evictor alternates two ways of using that, many times a block:
//!
//! - It replaces every pending Reject with one transaction, then replaces that with one that
//!   spends no connector. The claims survive, unless the Rejects come back.
//! - It gives up one claim in eight for good, which invalidates the fee child of the other seven.

use std::cell::Cell;

use bitcoin::{Amount, OutPoint, Transaction, TxIn, TxOut, absolute, transaction};
use futures::future::try_join_all;
use tovana_chain::{BaseKey, Coin};
use tovana_protocol::graph::CLAIM_CONNECTOR_VOUT;
use tovana_protocol::{BaseHeight, base};

use super::Run;
use crate::check::Claim;
use crate::devnet::NodeId;

const COIN_AMOUNT: Amount = Amount::from_sat(1_000_000_000_000);
/// Above any offer of the watcher, which is at most ten times the market rate.
const FEE_RATE_FACTOR: u64 = 20;
const ATTEMPT_INTERVAL_MS: u64 = 20;
/// Every so many attempts, claims are given up.
const SACRIFICE_PERIOD: usize = 16;
/// The watcher rejects the oldest claims first, so those are the ones to look at.
const MAX_CONNECTORS: usize = 100;

pub struct Evictor {
    cheaters: Vec<Cheater>,
}

struct Cheater {
    claim_root: base::OutPoint,
    /// Owns the claim connectors and `coin`.
    key: BaseKey,
    coin: Coin,
}

impl Evictor {
    pub async fn fund(run: &Run, nodes: &[NodeId]) -> anyhow::Result<Self> {
        let mut cheaters = Vec::new();
        for member in &run.devnet.network.genesis.members {
            if let Some(node) =
                nodes.iter().find(|node| run.devnet.get_address(**node) == member.address)
            {
                let key = run.devnet.config.derive_keys(*node).claim;
                let txid = run
                    .devnet
                    .base_admin
                    .request_coins(vec![build_output(&key, COIN_AMOUNT)])
                    .await?;
                let coin =
                    Coin { outpoint: OutPoint::new(txid, 0), amount: COIN_AMOUNT, height: None };
                cheaters.push(Cheater { claim_root: member.claim_root, key, coin });
            }
        }
        Ok(Self { cheaters })
    }

    /// Runs until it is dropped, and adds the Rejects that it replaces to `eviction_count`.
    pub async fn evict_rejects(
        &mut self,
        run: &Run,
        claims: &[Claim],
        first_forfeit_height: BaseHeight,
        eviction_count: &Cell<usize>,
    ) -> anyhow::Result<()> {
        // The Rejects of a small flood would all confirm before the recorded chain shows the Forfeit.
        let tip = run.base.get_tip_height().await?;
        run.wait_for_blocks(first_forfeit_height.count_blocks_since(tip)).await?;
        let loops = self
            .cheaters
            .iter_mut()
            .map(|cheater| cheater.evict_rejects(run, claims, eviction_count));
        try_join_all(loops).await.map(drop)
    }
}

impl Cheater {
    async fn evict_rejects(
        &mut self,
        run: &Run,
        claims: &[Claim],
        eviction_count: &Cell<usize>,
    ) -> anyhow::Result<()> {
        let claims = claims.iter().filter(|claim| claim.claim_root == self.claim_root);
        let mut connectors: Vec<_> =
            claims.map(|claim| OutPoint::new(claim.txid, CLAIM_CONNECTOR_VOUT)).collect();
        for attempt_index in 1.. {
            tokio::time::sleep(run.options.scale_interval(ATTEMPT_INTERVAL_MS)).await;
            let mut targets = list_pending_connectors(run, &mut connectors).await?;
            let is_sacrifice = attempt_index % SACRIFICE_PERIOD == 0;
            if is_sacrifice {
                targets = targets.into_iter().step_by(8).collect();
            }
            let fee = Amount::from_sat(run.base.estimate_fee_rate().await? * FEE_RATE_FACTOR);
            let mut replacement = self.build_spend(&targets, fee);
            // A block may have confirmed some of the Rejects meanwhile.
            if targets.is_empty() || run.base.broadcast(&replacement).await.is_err() {
                continue;
            }
            eviction_count.set(eviction_count.get() + targets.len());
            let withdrawal = self.build_spend(&[], fee * 2);
            if !is_sacrifice && run.base.broadcast(&withdrawal).await.is_ok() {
                replacement = withdrawal;
            }
            let outpoint = OutPoint::new(replacement.compute_txid(), 0);
            self.coin = Coin { outpoint, amount: replacement.output[0].value, height: None };
        }
        Ok(())
    }

    fn build_spend(&self, connectors: &[OutPoint], fee: Amount) -> Transaction {
        let outpoints = [&[self.coin.outpoint], connectors].concat();
        let mut transaction = Transaction {
            version: transaction::Version::TWO,
            lock_time: absolute::LockTime::ZERO,
            input: outpoints
                .iter()
                .map(|&previous_output| TxIn { previous_output, ..TxIn::default() })
                .collect(),
            output: vec![build_output(&self.key, self.coin.amount - fee)],
        };
        let mut spent = vec![build_output(&self.key, Amount::ZERO); outpoints.len()];
        spent[0].value = self.coin.amount;
        (0..spent.len()).for_each(|index| self.key.sign_input(&mut transaction, index, &spent));
        transaction
    }
}

/// Returns the connectors that the mempool spends, and drops those that a block has spent.
async fn list_pending_connectors(
    run: &Run,
    connectors: &mut Vec<OutPoint>,
) -> anyhow::Result<Vec<OutPoint>> {
    let candidates: Vec<_> = connectors.iter().copied().take(MAX_CONNECTORS).collect();
    let spends =
        try_join_all(candidates.iter().map(|connector| run.base.get_spend(*connector))).await?;
    let mut pending = Vec::new();
    for (connector, spend) in candidates.into_iter().zip(spends) {
        match spend.map(|spend| spend.height) {
            Some(Some(_)) => connectors.retain(|other| *other != connector),
            Some(None) => pending.push(connector),
            None => {}
        }
    }
    Ok(pending)
}

fn build_output(key: &BaseKey, value: Amount) -> TxOut {
    TxOut { value, script_pubkey: key.build_script() }
}
