//! A transaction on its way into the mempool, and the rules that need no chain.

use bitcoin::{Amount, Transaction, TxOut, Txid};

use crate::script::is_spendable;
use crate::{MAX_INPUT_COUNT, MAX_TRANSACTION_BYTES, RejectReason, Rejection, verify_scripts};

/// A well-formed transaction with the outputs that it spends. A txid commits to its outputs, so
/// `spent` stays correct whatever happens to the chain.
#[derive(Clone, Debug)]
pub(crate) struct Candidate {
    pub txid: Txid,
    pub transaction: Transaction,
    pub spent: Vec<TxOut>,
    pub fee: u64,
    pub byte_count: usize,
    /// The distinct txids of the inputs.
    pub parents: Vec<Txid>,
}

impl Candidate {
    pub fn new(txid: Txid, transaction: Transaction, spent: Vec<TxOut>) -> Result<Self, Rejection> {
        let sum = |outputs: &[TxOut]| {
            outputs.iter().try_fold(Amount::ZERO, |total, output| total.checked_add(output.value))
        };
        let fee = sum(&spent)
            .zip(sum(&transaction.output))
            .and_then(|(input_total, output_total)| input_total.checked_sub(output_total))
            .ok_or(RejectReason::Overspend.for_txid(txid))?;
        let mut parents: Vec<_> =
            transaction.input.iter().map(|input| input.previous_output.txid).collect();
        parents.sort_unstable();
        parents.dedup();
        let byte_count = transaction.total_size();
        Ok(Self { txid, transaction, spent, fee: fee.to_sat(), byte_count, parents })
    }

    /// Returns `None` for an output that cannot be spent.
    pub fn get_output(&self, vout: u32) -> Option<TxOut> {
        self.transaction
            .output
            .get(vout as usize)
            .filter(|output| is_spendable(&output.script_pubkey))
            .cloned()
    }
}

/// Candidates, parents first, whose scripts hold.
pub(crate) struct VerifiedPackage(pub(super) Vec<Candidate>);

impl VerifiedPackage {
    /// This is the slow step of admission. It needs no ledger, so the node holds no lock for it.
    pub fn verify(candidates: Vec<Candidate>) -> Result<Self, Rejection> {
        for Candidate { txid, transaction, spent, .. } in &candidates {
            verify_scripts(transaction, spent).map_err(|reason| reason.for_txid(*txid))?;
        }
        Ok(Self(candidates))
    }

    /// For a transaction that this node has signed itself, or has verified before.
    pub fn from_trusted(candidate: Candidate) -> Self {
        Self(vec![candidate])
    }
}

pub(super) fn check_structure(transaction: &Transaction) -> Result<(), RejectReason> {
    let byte_count = transaction.total_size();
    if byte_count > MAX_TRANSACTION_BYTES {
        return Err(RejectReason::TooLarge { byte_count });
    }
    if transaction.base_size() == 64 {
        return Err(RejectReason::MerkleNodeSize);
    }
    let input_count = transaction.input.len();
    if !(1..=MAX_INPUT_COUNT).contains(&input_count) {
        return Err(RejectReason::InputCount { input_count });
    }
    if transaction.output.is_empty() {
        return Err(RejectReason::NoOutput);
    }
    let is_supported =
        |output: &TxOut| is_spendable(&output.script_pubkey) || output.script_pubkey.is_op_return();
    match transaction.output.iter().position(|output| !is_supported(output)) {
        Some(vout) => Err(RejectReason::UnsupportedOutput { vout }),
        None => Ok(()),
    }
}
