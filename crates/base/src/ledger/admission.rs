//! Mempool admission: resolve the inputs, verify the scripts, then admit the package atomically.
//!
//! A transaction replaces its conflicts if its package pays more per slot than each of theirs.
//! The loser goes on standby. There is no minimum fee.

use std::collections::{HashMap, HashSet};

use bitcoin::{OutPoint, Sequence, Transaction, TxOut, Txid, absolute, relative};

use super::Ledger;
use super::block::compute_median_time;
use super::candidate::{Candidate, VerifiedPackage, check_structure};
use super::chain::{Coin, list_spent_outpoints};
use super::mempool::Entry;
use crate::script::is_spendable;
use crate::{MAX_PACKAGE_TRANSACTIONS, RejectReason, Rejection};

const MAX_MEMPOOL_TRANSACTIONS: usize = 50_000;
const MAX_MEMPOOL_BYTES: usize = 512 << 20;

impl Ledger {
    /// Looks up the outputs that `transactions` spend, and leaves out the known transactions.
    pub(crate) fn resolve_package(
        &self,
        transactions: Vec<(Txid, Transaction)>,
    ) -> Result<Vec<Candidate>, Rejection> {
        if let Some((txid, _)) = transactions.get(MAX_PACKAGE_TRANSACTIONS) {
            let count = transactions.len();
            return Err(RejectReason::PackageTooLarge { count }.for_txid(*txid));
        }
        self.resolve_transactions(transactions.into_iter().filter(|(txid, _)| !self.is_known(txid)))
    }

    pub(super) fn resolve_transactions(
        &self,
        transactions: impl Iterator<Item = (Txid, Transaction)>,
    ) -> Result<Vec<Candidate>, Rejection> {
        let mut candidates = Vec::new();
        let mut spent_outpoints = HashSet::new();
        let mut parent_outputs: HashMap<Txid, Vec<TxOut>> = HashMap::new();
        for (txid, transaction) in transactions {
            check_structure(&transaction).map_err(|reason| reason.for_txid(txid))?;
            let spent = transaction.input.iter().map(|input| {
                let outpoint = input.previous_output;
                if !spent_outpoints.insert(outpoint) {
                    return Err(RejectReason::DuplicateInput { outpoint });
                }
                self.find_output(&outpoint, &mut parent_outputs)
                    .filter(|output| is_spendable(&output.script_pubkey))
                    .ok_or(RejectReason::MissingInput { outpoint })
            });
            let spent = spent.collect::<Result<_, _>>().map_err(|reason| reason.for_txid(txid))?;
            parent_outputs.insert(txid, transaction.output.clone());
            candidates.push(Candidate::new(txid, transaction, spent)?);
        }
        Ok(candidates)
    }

    /// Finds an output, spent or not. `parent_outputs` saves decoding one parent many times.
    pub(crate) fn find_output(
        &self,
        outpoint: &OutPoint,
        parent_outputs: &mut HashMap<Txid, Vec<TxOut>>,
    ) -> Option<TxOut> {
        if let Some(coin) = self.get_coin(outpoint) {
            return Some(coin.output);
        }
        let outputs = parent_outputs.entry(outpoint.txid).or_insert_with(|| {
            self.chain.get_transaction(&outpoint.txid).map_or_else(Vec::new, |parent| parent.output)
        });
        outputs.get(outpoint.vout as usize).cloned()
    }

    pub(crate) fn admit_package(&mut self, package: VerifiedPackage) -> Result<(), Rejection> {
        let mut inputs = package.0.iter().flat_map(|candidate| &candidate.transaction.input);
        let has_conflict =
            inputs.any(|input| self.mempool.get_spender(&input.previous_output).is_some());
        let copy = if has_conflict { package.0.clone() } else { Vec::new() };
        let (losers, result) = match self.insert_atomically(package.0) {
            Ok(evicted) => (evicted.into_iter().map(|entry| entry.candidate).collect(), Ok(())),
            Err(rejection @ Rejection { reason: RejectReason::ReplacementFee { .. }, .. }) => {
                (copy, Err(rejection))
            }
            Err(rejection) => return Err(rejection),
        };
        let tip_height = self.get_tip_height();
        losers.into_iter().for_each(|candidate| self.standby.insert(candidate, tip_height));
        result
    }

    /// Gives each package on standby another try under the usual rules.
    pub(super) fn readmit_standby(&mut self) {
        self.standby.remove_expired(self.get_tip_height());
        for end in self.standby.list_package_ends() {
            let package = self.standby.build_package(end, |txid| self.is_known(txid));
            // Most of them still lose their conflict.
            let _ = self.insert_atomically(package);
        }
    }

    /// Returns the transactions that it evicted. An error changes nothing.
    pub(super) fn insert_atomically(
        &mut self,
        candidates: Vec<Candidate>,
    ) -> Result<Vec<Entry>, Rejection> {
        let (mut inserted, mut evicted) = (Vec::new(), Vec::new());
        if let Err(rejection) = self.insert_package(candidates, &mut inserted, &mut evicted) {
            evicted.retain(|entry| !inserted.contains(&entry.candidate.txid));
            inserted.iter().for_each(|txid| drop(self.mempool.remove(txid)));
            evicted.into_iter().for_each(|entry| self.mempool.restore(entry));
            return Err(rejection);
        }
        Ok(evicted)
    }

    /// Records its changes in `inserted` and `evicted`, so that the caller can undo them.
    fn insert_package(
        &mut self,
        mut candidates: Vec<Candidate>,
        inserted: &mut Vec<Txid>,
        evicted: &mut Vec<Entry>,
    ) -> Result<(), Rejection> {
        candidates.retain(|candidate| !self.is_known(&candidate.txid));
        let conflicts = self.list_conflicts(&candidates);
        for (_, conflict, _) in &conflicts {
            evicted.extend(self.mempool.remove_with_descendants(*conflict));
        }
        for candidate in candidates {
            let txid = candidate.txid;
            self.check_context(&candidate.transaction).map_err(|reason| reason.for_txid(txid))?;
            self.mempool.insert(candidate);
            inserted.push(txid);
            let count = self.mempool.count_ancestors(txid);
            if count > MAX_PACKAGE_TRANSACTIONS {
                return Err(RejectReason::PackageTooLarge { count }.for_txid(txid));
            }
        }
        for (txid, conflict, conflict_rate) in conflicts {
            let fee_rate = self.mempool.compute_package_rate(txid);
            if fee_rate <= conflict_rate {
                let reason = RejectReason::ReplacementFee { fee_rate, conflict, conflict_rate };
                return Err(reason.for_txid(txid));
            }
        }
        self.trim_mempool(evicted);
        match inserted.iter().find(|txid| self.mempool.get(txid).is_none()) {
            Some(txid) => Err(RejectReason::MempoolFull.for_txid(*txid)),
            None => Ok(()),
        }
    }

    /// Returns `(candidate, mempool transaction with a common input, that one's package rate)`.
    fn list_conflicts(&self, candidates: &[Candidate]) -> Vec<(Txid, Txid, u64)> {
        let mut pairs = Vec::new();
        for Candidate { txid, transaction, .. } in candidates {
            let spenders = list_spent_outpoints(transaction)
                .filter_map(|outpoint| self.mempool.get_spender(&outpoint));
            pairs.extend(spenders.map(|conflict| (*txid, conflict)));
        }
        pairs.dedup();
        let rate = |(txid, conflict)| (txid, conflict, self.mempool.compute_package_rate(conflict));
        pairs.into_iter().map(rate).collect()
    }

    /// Evicts down to 90% of the limits, so that the cost of ordering the mempool is amortized.
    fn trim_mempool(&mut self, evicted: &mut Vec<Entry>) {
        let exceeds = |ledger: &Self, percent: usize| {
            ledger.mempool.count_transactions() > MAX_MEMPOOL_TRANSACTIONS / 100 * percent
                || ledger.mempool.count_bytes() > MAX_MEMPOOL_BYTES / 100 * percent
        };
        if exceeds(self, 100) {
            let mut order = self.mempool.linearize();
            while exceeds(self, 90)
                && let Some(txid) = order.pop()
            {
                evicted.extend(self.mempool.remove(&txid));
            }
        }
    }

    /// Checks that the inputs are unspent on the chain and that the next block may spend them.
    fn check_context(&self, transaction: &Transaction) -> Result<(), RejectReason> {
        let lock_time = transaction.lock_time.to_consensus_u32();
        let limit = match transaction.lock_time {
            absolute::LockTime::Blocks(_) => self.chain.get_next_height(),
            absolute::LockTime::Seconds(_) => compute_median_time(self.get_tip_height()),
        };
        if transaction.is_lock_time_enabled() && lock_time >= limit {
            return Err(RejectReason::LockTime { lock_time });
        }
        let enforces_bip68 = transaction.version.0.cast_unsigned() >= 2;
        for (input_index, input) in transaction.input.iter().enumerate() {
            let outpoint = input.previous_output;
            let coin =
                self.get_coin(&outpoint).ok_or_else(|| match self.get_spender(&outpoint) {
                    Some(spender) => RejectReason::SpentInput { outpoint, spender },
                    None => RejectReason::MissingInput { outpoint },
                })?;
            if enforces_bip68 && !self.is_mature(&coin, input.sequence) {
                return Err(RejectReason::RelativeLockTime { input_index });
            }
        }
        Ok(())
    }

    /// Whether the next block meets the relative timelock in `sequence` (BIP 68).
    fn is_mature(&self, coin: &Coin, sequence: Sequence) -> bool {
        let next_height = self.chain.get_next_height();
        let coin_height = coin.height.unwrap_or(next_height);
        match sequence.to_relative_lock_time() {
            Some(relative::LockTime::Blocks(blocks)) => {
                next_height - coin_height >= blocks.value().into()
            }
            Some(relative::LockTime::Time(intervals)) => {
                let start_time = compute_median_time(coin_height.saturating_sub(1));
                let age_seconds = compute_median_time(self.get_tip_height()) - start_time;
                age_seconds >= u32::from(intervals.value()) * 512
            }
            None => true,
        }
    }
}
