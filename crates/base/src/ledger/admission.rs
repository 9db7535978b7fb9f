//! Mempool admission: resolve the inputs, verify the scripts, then admit the package atomically.
//!
//! A transaction replaces its conflicts if its package pays more per slot than each of theirs.
//! The loser goes on standby, from where it can still confirm. There is no minimum fee.

use std::collections::{HashMap, HashSet};

use bitcoin::{Sequence, Transaction, Txid, absolute, relative};

use super::Ledger;
use super::block::compute_median_time;
use super::candidate::{Candidate, VerifiedPackage, check_structure};
use crate::{MAX_PACKAGE_TRANSACTIONS, RejectReason, Rejection};

impl Ledger {
    /// Looks up the outputs that `transactions` spend, and leaves out the confirmed transactions.
    /// Those in the mempool stay, because they may be evicted while the others are verified.
    pub(crate) fn resolve_package(
        &self,
        mut transactions: Vec<(Txid, Transaction)>,
    ) -> Result<Vec<Candidate>, Rejection> {
        if let Some((txid, _)) = transactions.get(MAX_PACKAGE_TRANSACTIONS) {
            let count = transactions.len();
            return Err(RejectReason::PackageTooLarge { count }.for_txid(*txid));
        }
        if transactions.iter().all(|(txid, _)| self.is_known(txid)) {
            return Ok(Vec::new());
        }
        transactions.retain(|(txid, _)| self.chain.get_position(txid).is_none());
        self.resolve_transactions(transactions.into_iter())
    }

    pub(super) fn resolve_transactions(
        &self,
        transactions: impl Iterator<Item = (Txid, Transaction)>,
    ) -> Result<Vec<Candidate>, Rejection> {
        let mut candidates: Vec<Candidate> = Vec::new();
        let mut spent_outpoints = HashSet::new();
        let mut indexes: HashMap<Txid, usize> = HashMap::new();
        for (txid, transaction) in transactions {
            check_structure(&transaction).map_err(|reason| reason.for_txid(txid))?;
            let spent = transaction.input.iter().map(|input| {
                let outpoint = input.previous_output;
                if !spent_outpoints.insert(outpoint) {
                    return Err(RejectReason::DuplicateInput { outpoint });
                }
                let output = match indexes.get(&outpoint.txid) {
                    Some(index) => candidates[*index].get_output(outpoint.vout),
                    None => self.get_output(&outpoint).map(|coin| coin.output),
                };
                output.ok_or(RejectReason::MissingInput { outpoint })
            });
            let spent = spent.collect::<Result<_, _>>().map_err(|reason| reason.for_txid(txid))?;
            indexes.insert(txid, candidates.len());
            candidates.push(Candidate::new(txid, transaction, spent)?);
        }
        Ok(candidates)
    }

    pub(crate) fn admit_package(&mut self, package: VerifiedPackage) -> Result<(), Rejection> {
        let mut candidates = package.0;
        candidates.retain(|candidate| !self.is_known(&candidate.txid));
        let txids: Vec<_> = candidates.iter().map(|candidate| candidate.txid).collect();
        for (index, Candidate { txid, transaction, .. }) in candidates.iter().enumerate() {
            let result = self.check_context(transaction, &txids[..index]);
            result.map_err(|reason| reason.for_txid(*txid))?;
        }
        let members = self.mempool.insert_package(candidates)?;
        let result = self.mempool.replace_conflicts(&members);
        let salt = (self.salt_seed, self.mined_count);
        self.mempool.trim(self.max_mempool_bytes, salt, &self.spill_directory);
        match txids.iter().find(|txid| self.mempool.get_active(txid).is_none()) {
            Some(txid) => result.and(Err(RejectReason::MempoolFull.for_txid(*txid))),
            None => Ok(()),
        }
    }

    /// Checks that the inputs are unspent on the chain and that the next block may spend them.
    fn check_context(
        &self,
        transaction: &Transaction,
        package_txids: &[Txid],
    ) -> Result<(), RejectReason> {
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
            if let Some(spender) = self.get_spender(&outpoint) {
                return Err(RejectReason::SpentInput { outpoint, spender });
            }
            let coin_height = match self.get_output(&outpoint) {
                Some(coin) => coin.height,
                None if package_txids.contains(&outpoint.txid) => None,
                None => return Err(RejectReason::MissingInput { outpoint }),
            };
            if enforces_bip68 && !self.is_mature(coin_height, input.sequence) {
                return Err(RejectReason::RelativeLockTime { input_index });
            }
        }
        Ok(())
    }

    /// Whether the next block meets the relative timelock in `sequence` (BIP 68).
    fn is_mature(&self, coin_height: Option<u32>, sequence: Sequence) -> bool {
        let next_height = self.chain.get_next_height();
        let coin_height = coin_height.unwrap_or(next_height);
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

#[cfg(test)]
mod tests {
    use bitcoin::{Amount, OutPoint, ScriptBuf, TxIn, TxOut};

    use super::*;
    use crate::ledger::{attach_txids, build_genesis_block};

    fn build_child(parent: &Transaction) -> Transaction {
        let previous_output = OutPoint::new(parent.compute_txid(), 0);
        Transaction { input: vec![TxIn { previous_output, ..TxIn::default() }], ..parent.clone() }
    }

    #[test]
    fn package_is_admitted_if_its_parent_is_evicted_during_verification() {
        let anchor = TxOut { value: Amount::ONE_SAT, script_pubkey: ScriptBuf::new_p2a() };
        let genesis =
            build_genesis_block(vec![anchor.clone(), TxOut { value: Amount::ZERO, ..anchor }]);
        let parent = build_child(&genesis.txdata[0]);
        let expected = vec![parent.clone(), build_child(&parent)];
        let mut ledger = Ledger::new(genesis);
        ledger.submit_transaction(parent).unwrap();
        let candidates = ledger.resolve_package(attach_txids(expected.clone())).unwrap();
        ledger.clear_mempool();
        ledger.admit_package(VerifiedPackage::verify(candidates).unwrap()).unwrap();
        assert_eq!(ledger.mine_block().txdata[1..], expected);
    }
}
