//! What anyone can send to the base ledger.

use std::collections::HashMap;

use bitcoin::consensus::deserialize;
use bitcoin::hashes::{Hash, hash160};
use bitcoin::opcodes::all::{OP_EQUAL, OP_EQUALVERIFY, OP_HASH160, OP_SIZE};
use bitcoin::script::Builder;
use bitcoin::secp256k1::Secp256k1;
use bitcoin::taproot::{LeafVersion, TaprootBuilder};
use bitcoin::{Amount, OutPoint, ScriptBuf, Sequence, TxIn, TxOut, Witness, XOnlyPublicKey};
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_base::{Ledger, Reorg, build_genesis_block, verify_scripts};
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_protocol::base::{self, Transaction};
use tovana_protocol::{decode, encode};

use crate::Target;
use crate::fixture::FIXTURE;

/// Settlement's parser agrees with the `bitcoin` crate, which the base ledger uses.
pub const TRANSACTION: Target = Target {
    name: "transaction",
    check_input: |input| {
        let actual = Transaction::decode(input).ok();
        if let Some(actual) = &actual {
            assert_eq!(actual.encode(), input);
        }
        if let Ok(expected) = deserialize::<bitcoin::Transaction>(input) {
            let stripped = expected.to_protocol();
            assert_eq!(stripped.compute_txid(), expected.compute_txid().to_protocol());
            assert_eq!(Transaction::decode(&stripped.encode()).ok(), Some(stripped));
        }
        actual.is_some()
    },
    list_seeds: || FIXTURE.transactions.iter().map(Transaction::encode).collect(),
};

/// The input is a script and its arguments. They spend an output that commits to that script.
pub const TAPSCRIPT: Target = Target {
    name: "tapscript",
    check_input: |input| {
        decode(input).is_ok_and(|(script, arguments)| spend_leaf(arguments, script))
    },
    list_seeds: || {
        let preimage = vec![7u8; 32];
        let script = (Builder::new().push_opcode(OP_SIZE).push_int(32).push_opcode(OP_EQUALVERIFY))
            .push_opcode(OP_HASH160)
            .push_slice(hash160::Hash::hash(&preimage).to_byte_array())
            .push_opcode(OP_EQUAL);
        vec![encode(&(script.into_bytes(), vec![preimage]))]
    },
};

/// No order of packages, replacements and reorgs spends an output twice or creates coins.
pub const MEMPOOL: Target = Target {
    name: "mempool",
    check_input: |input| decode(input).map(run_steps).is_ok(),
    list_seeds: || {
        let spend = |index, amount| Spend { inputs: vec![(index, 0)], amounts: vec![amount, 0] };
        vec![encode(&vec![
            Step::Submit(vec![spend(0, 1_000), spend(COIN_COUNT, 900)]),
            Step::Submit(vec![spend(0, 500)]),
            Step::Mine,
            Step::Reorganize { depth: 1, replacements: vec![spend(0, 7)] },
            Step::Mine,
        ])]
    },
};

const COIN_COUNT: u8 = 4;

#[derive(BorshSerialize, BorshDeserialize)]
enum Step {
    Submit(Vec<Spend>),
    Mine,
    Reorganize { depth: u8, replacements: Vec<Spend> },
}

/// A transaction between anchor outputs, which need no signature.
#[derive(BorshSerialize, BorshDeserialize)]
struct Spend {
    /// Each is an index into the outputs so far, and a relative timelock.
    inputs: Vec<(u8, u8)>,
    amounts: Vec<u64>,
}

impl Spend {
    fn build_transaction(self, outpoints: &mut Vec<OutPoint>) -> bitcoin::Transaction {
        let inputs = self.inputs.into_iter().map(|(index, age)| TxIn {
            previous_output: outpoints[usize::from(index) % outpoints.len()],
            sequence: Sequence::from_height(age.into()),
            ..TxIn::default()
        });
        let transaction = build_transaction(
            inputs.collect(),
            self.amounts.into_iter().map(build_anchor).collect(),
        );
        outpoints.extend(list_outputs(&transaction).map(|(outpoint, _)| outpoint));
        transaction
    }
}

fn run_steps(steps: Vec<Step>) {
    let genesis = build_genesis_block(vec![build_anchor(1_000); COIN_COUNT.into()]);
    let mut outpoints: Vec<_> = list_outputs(&genesis.txdata[0]).map(|(it, _)| it).collect();
    let mut build_all = |spends: Vec<Spend>| {
        spends.into_iter().map(|spend| spend.build_transaction(&mut outpoints)).collect()
    };
    let mut ledger = Ledger::new(genesis);
    for step in steps {
        match step {
            Step::Submit(package) => drop(ledger.submit_package(build_all(package))),
            Step::Mine => drop(ledger.mine_block()),
            Step::Reorganize { depth, replacements } => {
                let (depth, replacements) = (depth.into(), build_all(replacements));
                drop(ledger.reorganize(&Reorg { depth, replacements, ..Reorg::default() }));
            }
        }
    }
    ledger.mine_block();
    check_chain(&ledger);
}

fn check_chain(ledger: &Ledger) {
    let mut unspent = HashMap::new();
    for height in 0..=ledger.get_tip_height() {
        let block = ledger.get_block(height).expect("the height is below the tip");
        for transaction in &block.txdata {
            let outputs = list_outputs(transaction);
            if !transaction.is_coinbase() {
                let spent = transaction.input.iter().map(|input| {
                    let (amount, created_height): (u128, u32) = (unspent)
                        .remove(&input.previous_output)
                        .expect("an input is missing or already spent");
                    assert!(height - created_height >= input.sequence.0, "a timelock is unmet");
                    amount
                });
                let created: u128 = outputs.clone().map(|(_, amount)| amount).sum();
                assert!(spent.sum::<u128>() >= created, "a transaction creates coins");
            }
            unspent.extend(outputs.map(|(outpoint, amount)| (outpoint, (amount, height))));
        }
    }
}

fn spend_leaf(mut witness: Vec<Vec<u8>>, script: Vec<u8>) -> bool {
    let leaf = (ScriptBuf::from(script), LeafVersion::TapScript);
    let internal_key = XOnlyPublicKey::from_slice(&[2; 32]).expect("a curve point");
    let builder = TaprootBuilder::new().add_leaf(0, leaf.0.clone()).expect("the tree is empty");
    let tree = builder
        .finalize(&Secp256k1::verification_only(), internal_key)
        .expect("one leaf completes the tree");
    let control_block = tree.control_block(&leaf).expect("the tree has that leaf");
    witness.extend([leaf.0.into_bytes(), control_block.serialize()]);
    let input = TxIn { witness: Witness::from_slice(&witness), ..TxIn::default() };
    let script_pubkey = ScriptBuf::new_p2tr_tweaked(tree.output_key());
    let spent = TxOut { value: Amount::ZERO, script_pubkey };
    verify_scripts(&build_transaction(vec![input], vec![build_anchor(0)]), &[spent]).is_ok()
}

fn build_transaction(input: Vec<TxIn>, output: Vec<TxOut>) -> bitcoin::Transaction {
    bitcoin::Transaction { input, output, ..Transaction::new(Vec::new(), Vec::new()).to_bitcoin() }
}

fn build_anchor(amount: u64) -> TxOut {
    TxOut { value: Amount::from_sat(amount), ..base::TxOut::to_anchor().to_bitcoin() }
}

fn list_outputs(
    transaction: &bitcoin::Transaction,
) -> impl Iterator<Item = (OutPoint, u128)> + Clone {
    let txid = transaction.compute_txid();
    let outputs = transaction.output.iter().zip(0..);
    outputs.map(move |(output, vout)| (OutPoint { txid, vout }, output.value.to_sat().into()))
}
