//! A signature covers every field of its statement, so it cannot be replayed for another.

use bitcoin::secp256k1::{Keypair, Message, Secp256k1};
use tovana_protocol::base::{
    BlockHash, ChannelBond, DemandGrant, FinalizedBlock, LeaseRenewal, OutPoint, OutputKey,
    WatcherDemand,
};
use tovana_protocol::{
    Action, BaseHeight, BatchStatement, Digest, FormatVersion, Member, NetworkId, Role, Signature,
    SignedAction,
};

use crate::samples::{NETWORK_ID, OUTPOINT, build_genesis, build_member, derive_key};

const OTHER_NETWORK_ID: NetworkId = NetworkId([0xab; 32]);
const OTHER_OUTPOINT: OutPoint = OutPoint { vout: 99, ..OUTPOINT };

#[track_caller]
fn assert_distinct(digests: &[Digest]) {
    for (index, digest) in digests.iter().enumerate() {
        assert!(!digests[..index].contains(digest), "digest {index} equals an earlier one");
    }
}

#[test]
fn action_is_valid_only_with_its_nonce_and_network() {
    let signed = SignedAction::sign(&NETWORK_ID, &derive_key(1), 7, Action::Leave);
    assert!(signed.verify_signature(&NETWORK_ID));
    assert!(!signed.verify_signature(&OTHER_NETWORK_ID));
    assert!(!SignedAction { nonce: 8, ..signed.clone() }.verify_signature(&NETWORK_ID));
    assert!(!SignedAction { network_prefix: [0; 4], ..signed }.verify_signature(&NETWORK_ID));
}

#[test]
fn batch_statement_covers_its_height_signers_vaults_and_graph() {
    let (zero, other) = (Digest::ZERO, Digest([1; 32]));
    let fields = [
        (NETWORK_ID, 0, zero, zero, zero),
        (OTHER_NETWORK_ID, 0, zero, zero, zero),
        (NETWORK_ID, 1, zero, zero, zero),
        (NETWORK_ID, 0, other, zero, zero),
        (NETWORK_ID, 0, zero, other, zero),
        (NETWORK_ID, 0, zero, zero, other),
    ];
    assert_distinct(&fields.map(|(network_id, height, signer_set, vault_root, graph_digest)| {
        let (version, base_height) = (FormatVersion::V1, BaseHeight(height));
        BatchStatement { version, base_height, signer_set, vault_root, graph_digest }
            .compute_signed_digest(&network_id)
    }));
}

#[test]
fn approval_and_signer_set_cover_every_key_of_a_member() {
    let (member, other) =
        (build_member(1, Role::Operator), build_member(2, Role::CosigningWatcher));
    let members = [
        Member { address: other.address, ..member },
        Member { role: other.role, ..member },
        Member { musig_key: other.musig_key, ..member },
        Member { claim_key: OutputKey([9; 32]), ..member },
        Member { payout_key: OutputKey([9; 32]), ..member },
        Member { claim_root: other.claim_root, ..member },
        member,
    ];
    assert_distinct(&members.each_ref().map(|it| it.compute_approval_digest(&NETWORK_ID)));
    assert_distinct(&[NETWORK_ID, OTHER_NETWORK_ID].map(|it| other.compute_approval_digest(&it)));
    assert_distinct(&members.map(|member| Member::hash_signer_set(&[member])));
}

#[test]
fn committee_digest_covers_its_operators() {
    assert_distinct(&[3, 4].map(|count| build_genesis(count).get_committee().compute_digest()));
}

#[test]
fn demand_covers_its_checkpoints_and_grant_its_grantee() {
    let fields =
        [(NETWORK_ID, 1, 2), (NETWORK_ID, 0, 2), (NETWORK_ID, 1, 3), (OTHER_NETWORK_ID, 1, 2)];
    assert_distinct(&fields.map(|(network_id, first_index, last_index)| {
        let demand = WatcherDemand::sign(&network_id, &derive_key(1), first_index, last_index);
        let digest = demand.compute_signed_digest(&network_id);
        assert!(demand.watcher.verify_signature(&digest.0, &demand.signature));
        digest
    }));
    let fields = [(NETWORK_ID, 1), (NETWORK_ID, 2), (OTHER_NETWORK_ID, 1)];
    assert_distinct(&fields.map(|(network_id, seed)| {
        DemandGrant::compute_signed_digest(&network_id, &derive_key(seed).get_address())
    }));
}

#[test]
fn bond_is_valid_for_one_channel_and_claimant() {
    let bond = ChannelBond::sign(&NETWORK_ID, &derive_key(1), OUTPOINT, OUTPOINT);
    assert!(bond.verify_signature(&NETWORK_ID, OUTPOINT, OUTPOINT));
    assert!(!bond.verify_signature(&OTHER_NETWORK_ID, OUTPOINT, OUTPOINT));
    assert!(!bond.verify_signature(&NETWORK_ID, OTHER_OUTPOINT, OUTPOINT));
    assert!(!bond.verify_signature(&NETWORK_ID, OUTPOINT, OTHER_OUTPOINT));
}

#[test]
fn renewal_counts_for_no_later_height_than_its_block() {
    let renewal = LeaseRenewal::sign(&NETWORK_ID, &derive_key(1), BaseHeight(20));
    let heights = [13, 14, 25].map(|height| renewal.get_effective_height(BaseHeight(height), 6));
    assert_eq!(heights, [None, Some(BaseHeight(14)), Some(BaseHeight(20))]);
}

#[test]
fn finality_signature_covers_the_height_hash_and_transaction_count() {
    let context = Secp256k1::new();
    let keypair = Keypair::from_seckey_slice(&context, &[1; 32]).unwrap();
    let key = OutputKey(keypair.x_only_public_key().0.serialize());
    let (hash, signature) = (BlockHash([1; 32]), Signature([0; 64]));
    let mut block = FinalizedBlock { height: BaseHeight(1), hash, transaction_count: 1, signature };
    let message = Message::from_digest(block.compute_signed_message());
    block.signature = Signature(context.sign_schnorr_no_aux_rand(&message, &keypair).serialize());
    assert!(block.verify_signature(&key));
    assert!(!FinalizedBlock { height: BaseHeight(2), ..block }.verify_signature(&key));
    assert!(!FinalizedBlock { hash: BlockHash([2; 32]), ..block }.verify_signature(&key));
    assert!(!FinalizedBlock { transaction_count: 2, ..block }.verify_signature(&key));
}
