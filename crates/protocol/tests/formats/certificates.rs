use tovana_protocol::merkle::Tree;
use tovana_protocol::{
    Address, BaseHeight, CertificateError, CertifiedHeader, Committee, FinalityCertificate,
    FormatVersion, Header, InclusionProof, MAX_VAULT_SIGNERS, NetworkId, Operation, Receipt,
    ReceiptError, Segment, Signature, VaultCertificate, encode,
};

use crate::samples::{self, NETWORK_ID};

/// Returns a receipt with exactly 27 of 40 votes.
fn build_receipt() -> (Receipt, Committee) {
    let (genesis, operations) = (samples::build_genesis(40), samples::list_operations());
    let segment = Segment::Operations(operations.iter().map(encode).collect());
    let log: Tree = [&Segment::Import(BaseHeight(1)), &segment]
        .map(Segment::compute_digest)
        .into_iter()
        .collect();
    let header =
        Header { segment_count: 2, log_root: log.compute_root(), ..Header::from_genesis(&genesis) };
    let mut keys: Vec<_> = (0..40).map(samples::derive_key).collect();
    keys.sort_by_key(|key| key.get_address());
    let mut certificate =
        FinalityCertificate { epoch: 0, view: 300, parent_view: 299, votes: vec![] };
    let message = certificate.build_vote_message(&NETWORK_ID, &header.compute_digest());
    certificate.votes = (0..27).zip(keys.iter().map(|key| key.sign_message(&message))).collect();
    let operation_tree: Tree = segment.compute_leaves().into_iter().collect();
    let proof = InclusionProof {
        operation_proof: operation_tree.prove(2, operations.len() as u64).unwrap(),
        segment_proof: log.prove(1, 2).unwrap(),
    };
    let certified_header = CertifiedHeader { header, certificate };
    let operation = operations[2].clone();
    (
        Receipt { version: FormatVersion::V1, operation, proof, certified_header },
        genesis.get_committee(),
    )
}

#[test]
fn receipt_proves_only_its_operation_on_its_network() {
    let (receipt, committee) = build_receipt();
    assert_eq!(receipt.verify(&NETWORK_ID, &committee), Ok(()));
    assert!(receipt.verify(&NetworkId([0; 32]), &committee).is_err());
    let other = Receipt { operation: samples::list_operations().remove(0), ..receipt };
    assert!(matches!(other.verify(&NETWORK_ID, &committee), Err(ReceiptError::NotIncluded { .. })));
}

#[test]
fn each_invalid_certificate_has_its_own_error() {
    let (receipt, committee) = build_receipt();
    let changes: [(fn(&mut CertifiedHeader), _); 6] = [
        (
            |it| it.certificate.votes.truncate(26),
            CertificateError::NoQuorum { vote_count: 26, quorum: 27 },
        ),
        (|it| it.certificate.votes[1] = it.certificate.votes[0], CertificateError::UnorderedVotes),
        (|it| it.certificate.votes[26].0 = 40, CertificateError::UnknownSigner(40)),
        (|it| it.certificate.votes[26].0 = 39, CertificateError::InvalidVote(39)),
        (|it| it.certificate.view += 1, CertificateError::InvalidVote(0)),
        (|it| it.header.timestamp_ms += 1, CertificateError::InvalidVote(0)),
    ];
    for (change, expected) in changes {
        let mut certified_header = receipt.certified_header.clone();
        change(&mut certified_header);
        assert_eq!(certified_header.verify(&NETWORK_ID, &committee), Err(expected));
    }
}

fn build_committee(size: u8) -> Committee {
    (0..size).map(|byte| Address([byte; 32])).collect()
}

#[test]
fn quorum_is_more_than_two_thirds() {
    let quorums = [1, 2, 3, 4, 6, 39, 40, 64].map(|size| build_committee(size).get_quorum());
    assert_eq!(quorums, [1, 2, 3, 3, 5, 27, 27, 43]);
}

#[test]
fn committee_has_1_to_64_operators() {
    let mut certified = build_receipt().0.certified_header;
    for (size, is_valid) in [(0, false), (1, true), (64, true), (65, false)] {
        certified.certificate.votes = (0..size).map(|index| (index, Signature([0; 64]))).collect();
        let result = certified.verify_with(&NETWORK_ID, &build_committee(size), |_, _, _| true);
        assert_eq!(
            result,
            is_valid.then_some(()).ok_or(CertificateError::CommitteeSize(size.into()))
        );
    }
}

#[test]
fn inclusion_proof_is_bound_to_the_segment_count() {
    let Receipt { operation, proof, certified_header, .. } = build_receipt().0;
    let (id, root) = (operation.compute_id(), certified_header.header.log_root);
    assert_eq!([2, 3].map(|count| proof.verify(id, root, count).is_ok()), [true, false]);
}

#[test]
fn vault_certificate_needs_its_proof_and_at_most_80_ascending_signers() {
    let Operation::RegisterVault(mut valid) = samples::list_operations().remove(8) else {
        panic!("sample 8 is not a vault certificate");
    };
    valid.statement.vault_root = valid.proof.compute_root(valid.vault.compute_digest()).unwrap();
    valid.signatures = (0..MAX_VAULT_SIGNERS as u8)
        .map(|byte| (Address([byte; 32]), Signature([0; 64])))
        .collect();
    assert!(valid.is_well_formed());
    let changes: [fn(&mut VaultCertificate); 4] = [
        |it| it.signatures.push((Address([0xff; 32]), Signature([0; 64]))),
        |it| it.signatures.swap(0, 1),
        |it| it.signatures[1] = it.signatures[0],
        |it| it.vault.amount.0 += 1,
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut certificate = valid.clone();
        change(&mut certificate);
        assert!(!certificate.is_well_formed(), "change {index}");
    }
}

#[test]
fn honest_voter_needs_14_of_40_operators_in_common() {
    let (Receipt { mut certified_header, .. }, committee) = build_receipt();
    let results = [14, 13].map(|vote_count| {
        certified_header.certificate.votes.truncate(vote_count);
        certified_header.has_honest_voter(&committee, &committee)
    });
    assert_eq!(results, [true, false]);
}
