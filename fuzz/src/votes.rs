//! Consensus votes and certificates. The seeds are all that the operators have signed.

use std::sync::LazyLock;

use commonware_codec::Encode as _;
use commonware_consensus::simplex::types::{
    Certificate, Finalization, Finalize, Notarization, Notarize, Nullification, Nullify, Proposal,
    Vote,
};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::certificate::{Attestation, Signers};
use commonware_cryptography::ed25519;
use commonware_cryptography::sha256::Digest;
use tovana_ledger::testkit::Actor;
use tovana_protocol::{CertifiedHeader, SecretKey, encode};
use tovana_replica::fuzzing::{Scheme, build_scheme, verify_certificate, verify_own_vote};
use tovana_signatures::verify_certificates;

use crate::Target;
use crate::fixture::FIXTURE;
use crate::formats::decode_canonical;

const EPOCH: u64 = 3;
const OPERATOR_COUNT: u32 = 4;

/// The signers of the smallest quorum, in the committee's order.
static QUORUM: LazyLock<Vec<Scheme>> = LazyLock::new(|| {
    let (network_id, committee) =
        (FIXTURE.network.config.network_id, FIXTURE.network.genesis.get_committee());
    let mut keys = Vec::from_iter((0..OPERATOR_COUNT).map(|it| Actor::Operator(it).derive_key()));
    keys.sort_by_key(SecretKey::get_address);
    let schemes = keys.iter().filter_map(|key| build_scheme(&network_id, &committee, key));
    schemes.take(committee.get_quorum()).collect()
});

pub const VOTE: Target = Target {
    name: "vote",
    check_input: |input| {
        let is_valid = verify_own_vote(&QUORUM[0], EPOCH, input).is_some();
        assert!(!is_valid || list_votes().contains(&input.to_vec()), "a forged vote verifies");
        is_valid
    },
    list_seeds: list_votes,
};

pub const CERTIFICATE: Target = Target {
    name: "certificate",
    check_input: |input| {
        let is_valid = verify_certificate(&QUORUM[0], EPOCH, input).is_some();
        assert!(
            !is_valid || list_certificates().contains(&input.to_vec()),
            "a forged certificate verifies"
        );
        is_valid
    },
    list_seeds: list_certificates,
};

/// The form of a finalization in receipts and checkpoints. Settlement verifies its votes one by
/// one, and replicas in a batch.
pub const CERTIFIED_HEADER: Target = Target {
    name: "certified-header",
    check_input: |input| {
        let Some(certified) = decode_canonical::<CertifiedHeader>(input) else { return false };
        let (network_id, committee) =
            (&FIXTURE.network.config.network_id, FIXTURE.network.genesis.get_committee());
        let is_valid = certified.verify(network_id, &committee).is_ok();
        assert_eq!(verify_certificates([&certified], network_id, &committee).is_ok(), is_valid);
        assert!(
            !is_valid || certified.header == FIXTURE.receipt.certified_header.header,
            "a forged header verifies"
        );
        is_valid
    },
    list_seeds: || vec![encode(&FIXTURE.receipt.certified_header)],
};

fn build_proposal() -> Proposal<Digest> {
    Proposal::new(Round::new(Epoch::new(EPOCH), View::new(300)), View::new(200), Digest([7; 32]))
}

fn sign_votes(scheme: &Scheme) -> [Vote<Scheme, Digest>; 3] {
    [
        Notarize::sign(scheme, build_proposal()).map(Vote::Notarize),
        Nullify::sign::<Digest>(scheme, build_proposal().round).map(Vote::Nullify),
        Finalize::sign(scheme, build_proposal()).map(Vote::Finalize),
    ]
    .map(|vote| vote.expect("the scheme has a private key"))
}

fn list_votes() -> Vec<Vec<u8>> {
    sign_votes(&QUORUM[0]).map(|vote| vote.encode().to_vec()).into()
}

fn list_certificates() -> Vec<Vec<u8>> {
    let certificates: [Certificate<Scheme, Digest>; 3] = [
        Certificate::Notarization(Notarization {
            proposal: build_proposal(),
            certificate: collect_votes(0),
        }),
        Certificate::Nullification(Nullification {
            round: build_proposal().round,
            certificate: collect_votes(1),
        }),
        Certificate::Finalization(Finalization {
            proposal: build_proposal(),
            certificate: collect_votes(2),
        }),
    ];
    certificates.map(|certificate| certificate.encode().to_vec()).into()
}

/// `vote_index` selects one of each signer's [`sign_votes`].
fn collect_votes(vote_index: usize) -> ed25519::certificate::Certificate {
    let attestations = QUORUM.iter().map(|scheme| match sign_votes(scheme)[vote_index].clone() {
        Vote::Notarize(vote) => vote.attestation,
        Vote::Nullify(vote) => vote.attestation,
        Vote::Finalize(vote) => vote.attestation,
    });
    let (signers, signatures): (Vec<_>, _) =
        attestations.map(|Attestation { signer, signature }| (signer, signature)).unzip();
    let signers = Signers::new(OPERATOR_COUNT, signers).expect("the signers are in the committee");
    ed25519::certificate::Certificate { signers, signatures }
}
