//! Block assembly and verification.

use bitcoin::block::{Header, Version};
use bitcoin::hashes::Hash;
use bitcoin::{
    Amount, Block, BlockHash, CompactTarget, OutPoint, ScriptBuf, Sequence, Transaction, TxIn,
    TxMerkleNode, TxOut, Txid, Witness, absolute, merkle_tree, script, transaction,
};

/// Timestamps follow the nominal 60-second interval, whatever the real one is.
const GENESIS_TIME: u32 = 1_767_225_600;
const BLOCK_SECONDS: u32 = 60;
const REGTEST_TARGET: u32 = 0x207f_ffff;
const WITNESS_COMMITMENT_PREFIX: [u8; 6] = [0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed];

fn compute_time(height: u32) -> u32 {
    GENESIS_TIME.saturating_add(height.saturating_mul(BLOCK_SECONDS))
}

/// Returns the median timestamp of the 11 blocks that end at `height` (BIP 113).
pub(crate) fn compute_median_time(height: u32) -> u32 {
    compute_time(height - (height / 2).min(5))
}

/// Returns block 0: one transaction whose outputs are `allocation`, spendable at once.
pub fn build_genesis_block(allocation: Vec<TxOut>) -> Block {
    let coinbase = build_coinbase(0, [0; 32], allocation);
    let header = build_header(0, BlockHash::all_zeros(), &[coinbase.compute_txid()]);
    Block { header, txdata: vec![coinbase] }
}

/// The coinbase only commits to the witnesses (BIP 141). It creates no coin, so fees are burned.
pub(super) fn build_block(
    height: u32,
    parent: BlockHash,
    salt: [u8; 32],
    transactions: Vec<(Txid, Transaction)>,
) -> (Block, Vec<Txid>) {
    let placeholder = (Txid::all_zeros(), build_coinbase(height, salt, Vec::new()));
    let (mut txids, txdata): (Vec<_>, _) = [placeholder].into_iter().chain(transactions).unzip();
    let mut block = Block { header: build_header(height, parent, &txids[..1]), txdata };

    let witness_root = block.witness_root().expect("the block has a coinbase");
    let commitment = Block::compute_witness_commitment(&witness_root, &[0; 32]);
    let script_pubkey = [&WITNESS_COMMITMENT_PREFIX, &commitment[..]].concat().into();
    let coinbase = &mut block.txdata[0];
    coinbase.input[0].witness.push([0; 32]);
    coinbase.output.push(TxOut { value: Amount::ZERO, script_pubkey });
    txids[0] = coinbase.compute_txid();
    block.header = build_header(height, parent, &txids);
    (block, txids)
}

fn build_coinbase(height: u32, salt: [u8; 32], output: Vec<TxOut>) -> Transaction {
    let script_sig: ScriptBuf =
        script::Builder::new().push_int(height.into()).push_slice(salt).into_script();
    let input = TxIn {
        previous_output: OutPoint::null(),
        script_sig,
        sequence: Sequence::MAX,
        witness: Witness::new(),
    };
    let (version, lock_time) = (transaction::Version::TWO, absolute::LockTime::ZERO);
    Transaction { version, lock_time, input: vec![input], output }
}

fn build_header(height: u32, prev_blockhash: BlockHash, txids: &[Txid]) -> Header {
    let leaves = txids.iter().map(|txid| TxMerkleNode::from_raw_hash(txid.to_raw_hash()));
    Header {
        version: Version::TWO,
        prev_blockhash,
        merkle_root: merkle_tree::calculate_root(leaves).expect("the block has a coinbase"),
        time: compute_time(height),
        bits: CompactTarget::from_consensus(REGTEST_TARGET),
        nonce: 0,
    }
}

/// Returns the txids if `block` has the header that this ledger gives its contents at `height`.
pub(crate) fn verify_commitments(
    block: &Block,
    height: u32,
    parent: BlockHash,
) -> Option<Vec<Txid>> {
    let txids: Vec<_> = block.txdata.iter().map(Transaction::compute_txid).collect();
    let is_intact = !txids.is_empty()
        && block.header == build_header(height, parent, &txids)
        && block.check_witness_commitment();
    is_intact.then_some(txids)
}
