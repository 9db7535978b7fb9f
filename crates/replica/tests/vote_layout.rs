//! The ledger verifies evidence of a double vote without the consensus library.

use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{self, Finalize, Notarize, Nullify};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::ed25519::PrivateKey;
use commonware_cryptography::{Signer, sha256};
use tovana_protocol::{Digest, NetworkId, Proposal, SecretKey, Vote, get_consensus_namespace};

#[test]
fn each_vote_has_the_message_that_the_library_signs() {
    let (network_id, seed) = (NetworkId([1; 32]), [2; 32]);
    let key = PrivateKey::decode(seed.to_vec()).unwrap();
    let participants = vec![key.public_key()].try_into().unwrap();
    let scheme = Scheme::signer(&get_consensus_namespace(&network_id), participants, key).unwrap();
    let round = Round::new(Epoch::new(3), View::new(300));
    let signed = types::Proposal::new(round, View::new(200), sha256::Digest([4; 32]));
    let proposal = Proposal { parent_view: 200, header_digest: Digest([4; 32]) };
    for (vote, encoded) in [
        (Vote::Notarize(proposal), Notarize::sign(&scheme, signed.clone()).unwrap().encode()),
        (Vote::Nullify, Nullify::sign::<sha256::Digest>(&scheme, round).unwrap().encode()),
        (Vote::Finalize(proposal), Finalize::sign(&scheme, signed).unwrap().encode()),
    ] {
        let message = vote.build_message(&network_id, 3, 300);
        assert!(
            encoded.ends_with(&SecretKey::from_seed(seed).sign_message(&message).0),
            "{vote:?}"
        );
    }
}
