//! The `no_std` transaction code against the `bitcoin` crate.

use bitcoin::hashes::Hash;
use bitcoin::script::{PushBytesBuf, ScriptBuf};
use bitcoin::secp256k1::{Keypair, Message, Secp256k1};
use bitcoin::sighash::{Prevouts, SighashCache, TapSighashType};
use proptest::collection::vec;
use proptest::prelude::*;
use tovana_protocol::base::{
    OutPoint, OutputKey, SEQUENCE_FINAL, Tag, Transaction, TxIn, TxOut, Txid,
};
use tovana_protocol::graph::{ClaimTree, VAULT_INDEX_COUNT};
use tovana_protocol::{Amount, CONNECTOR_SIGHASH_TYPE, Signature, VaultIndex, encode};

use crate::samples::{self, OUTPOINT};

fn convert_output(output: &TxOut) -> bitcoin::TxOut {
    let value = bitcoin::Amount::from_sat(output.amount.0);
    bitcoin::TxOut { value, script_pubkey: output.script.clone().into() }
}

/// Converts field by field, so that it shares nothing with the codec.
fn convert_transaction(transaction: &Transaction) -> bitcoin::Transaction {
    let convert_input = |input: &TxIn| bitcoin::TxIn {
        previous_output: bitcoin::OutPoint {
            txid: Hash::from_byte_array(input.previous_output.txid.0),
            vout: input.previous_output.vout,
        },
        script_sig: input.script_sig.clone().into(),
        sequence: bitcoin::Sequence(input.sequence),
        witness: bitcoin::Witness::new(),
    };
    bitcoin::Transaction {
        version: bitcoin::transaction::Version(transaction.version as i32),
        lock_time: bitcoin::absolute::LockTime::from_consensus(transaction.lock_time),
        input: transaction.inputs.iter().map(convert_input).collect(),
        output: transaction.outputs.iter().map(convert_output).collect(),
    }
}

/// Script lengths cover each width of a CompactSize.
fn generate_transaction() -> impl Strategy<Value = Transaction> {
    let length = prop_oneof![8 => 0..80usize, 2 => 250..256usize, 1 => 65_534..65_538usize];
    let script = (length, any::<u8>()).prop_map(|(length, byte)| vec![byte; length]);
    let input = (any::<([u8; 32], u32, u32)>(), script.clone()).prop_map(
        |((txid, vout, sequence), script_sig)| TxIn {
            previous_output: OutPoint { txid: Txid(txid), vout },
            script_sig,
            sequence,
        },
    );
    let output = (any::<u64>(), script)
        .prop_map(|(amount, script)| TxOut { amount: Amount(amount), script });
    (any::<(u32, u32)>(), vec(input, 1..4), vec(output, 0..4)).prop_map(
        |((version, lock_time), inputs, outputs)| Transaction {
            version,
            inputs,
            outputs,
            lock_time,
        },
    )
}

proptest! {
    #![proptest_config(crate::build_seeded_config(200))]

    #[test]
    fn encoding_and_txid_match(transaction in generate_transaction()) {
        let expected = convert_transaction(&transaction);
        let bytes = bitcoin::consensus::serialize(&expected);
        prop_assert_eq!(&transaction.encode(), &bytes);
        prop_assert_eq!(transaction.compute_txid().to_string(), expected.compute_txid().to_string());
        prop_assert_eq!(Transaction::decode(&bytes), Ok(transaction));
    }

    #[test]
    fn connector_signature_matches_at_any_index(index in 0..5usize, amount: u32, secret in 1..200u8) {
        let context = Secp256k1::new();
        let keypair = Keypair::from_seckey_slice(&context, &[secret; 32]).unwrap();
        let mut withdrawal = samples::build_withdrawal();
        withdrawal.amount = Amount(amount.into());
        withdrawal.connector.key = OutputKey(keypair.x_only_public_key().0.serialize());

        let other_input = TxIn::new(OutPoint { vout: 0, ..OUTPOINT }, 0);
        let mut payout = Transaction::new(vec![other_input; 5], vec![TxOut::to_anchor(); 5]);
        payout.inputs[index] = TxIn::new(withdrawal.connector.outpoint, SEQUENCE_FINAL);
        payout.outputs[index] = withdrawal.build_payment().unwrap();
        let prevouts = Prevouts::One(index, convert_output(&withdrawal.connector.to_output()));
        let sighash_type = TapSighashType::from_consensus_u8(CONNECTOR_SIGHASH_TYPE).unwrap();
        prop_assert_eq!(sighash_type, TapSighashType::SinglePlusAnyoneCanPay);
        let sighash = SighashCache::new(convert_transaction(&payout))
            .taproot_key_spend_signature_hash(index, &prevouts, sighash_type)
            .unwrap();
        prop_assert_eq!(withdrawal.compute_sighash(), Some(sighash.to_byte_array()));

        let signature = context.sign_schnorr_no_aux_rand(&Message::from(sighash), &keypair);
        withdrawal.connector_signature = Signature(signature.serialize());
        prop_assert!(withdrawal.verify_connector_signature());
        withdrawal.amount.0 += 1;
        prop_assert!(!withdrawal.verify_connector_signature());
    }
}

#[test]
fn tag_is_a_minimal_push_at_each_length() {
    for length in (55..70).chain(235..250).chain(65_515..65_530) {
        let tag = Tag::Operations(vec![vec![1; length]]);
        let payload = [b"TVNA\0".as_slice(), &encode(&tag)].concat();
        let expected = ScriptBuf::new_op_return(PushBytesBuf::try_from(payload).unwrap());
        assert_eq!(tag.to_output().script, expected.as_bytes());
        assert_eq!(Tag::from_script(expected.as_bytes()), Some(tag));
    }
}

#[test]
fn only_an_exact_claim_is_authentic() {
    let tree = ClaimTree { root: OUTPOINT, key: OutputKey([1; 32]) };
    let index = VaultIndex(1_234_567);
    let claim = tree.build_claim(index, tree.compute_leaf(index).unwrap());
    assert_eq!(ClaimTree::authenticate_claim(&claim), Some((tree, index)));
    assert_eq!(tree.compute_leaf(VaultIndex(VAULT_INDEX_COUNT)), None);
    let bytes = claim.encode();
    for byte_index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[byte_index] ^= 1;
        let changed = Transaction::decode(&changed).ok();
        assert_eq!(changed.as_ref().and_then(ClaimTree::authenticate_claim), None, "{byte_index}");
    }
}

#[test]
fn transaction_spends_only_the_outputs_that_its_inputs_name() {
    let transaction = Transaction::new(vec![TxIn::new(OUTPOINT, SEQUENCE_FINAL)], Vec::new());
    assert!(transaction.spends_output(OUTPOINT));
    assert!(!transaction.spends_output(OutPoint { vout: 0, ..OUTPOINT }));
}
