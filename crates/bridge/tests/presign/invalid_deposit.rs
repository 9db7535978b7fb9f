//! A node refuses a bad request, and a wallet a bad response.

use tovana_bridge::{DepositError, DepositRequest, DepositResponse, SignerSet, SignerSetError};
use tovana_protocol::base::TxOut;
use tovana_protocol::graph::VAULT_INDEX_COUNT;
use tovana_protocol::{Amount, Digest, NetworkId, Parameters, VaultIndex};

use crate::cluster::{Cluster, build_terms, derive_base_key, derive_keys};

#[test]
fn terms_outside_the_limits_are_refused() {
    let parameters = Parameters::default();
    let vault_amount = parameters.max_vault_amount.0;
    let count_vaults = |amount| build_terms(0, amount).count_vaults(&parameters);
    for (amount, expected) in
        [(1, 1), (vault_amount, 1), (vault_amount + 1, 2), (64 * vault_amount, 64)]
    {
        assert_eq!(count_vaults(amount), Ok(expected));
    }
    for amount in [0, 64 * vault_amount + 1, u64::MAX] {
        assert!(matches!(count_vaults(amount), Err(DepositError::Amount { .. })));
    }
    let mut terms = build_terms(0, 1);
    let input = terms.inputs[0];
    for (input_count, expected) in [
        (0, DepositError::InputCount(0)),
        (2, DepositError::DuplicateInput(input)),
        (65, DepositError::InputCount(65)),
    ] {
        terms.inputs = vec![input; input_count];
        assert_eq!(terms.count_vaults(&parameters), Err(expected));
    }
}

#[test]
fn a_request_needs_the_owners_signature_and_enough_funds() {
    let (network_id, key) = (NetworkId([1; 32]), derive_base_key("wallet"));
    let request = DepositRequest::sign(&network_id, build_terms(0, 1_000), &key);
    let coin = TxOut::to_key(key.get_output_key(), Amount(1_500));
    assert_eq!(request.verify(&network_id, std::slice::from_ref(&coin)), Ok(()));

    let invalid_proof = Err(DepositError::InvalidProof(request.terms.inputs[0]));
    let stranger = derive_base_key("stranger").get_output_key();
    assert_eq!(request.verify(&network_id, &[TxOut::to_key(stranger, coin.amount)]), invalid_proof);
    assert_eq!(request.verify(&network_id, &[TxOut::to_anchor()]), invalid_proof);
    assert_eq!(request.verify(&NetworkId([2; 32]), std::slice::from_ref(&coin)), invalid_proof);
    let mut redirected = request.clone();
    redirected.terms.recipient.0[0] ^= 1;
    assert_eq!(redirected.verify(&network_id, std::slice::from_ref(&coin)), invalid_proof);

    let small_coin = TxOut { amount: Amount(1_499), ..coin };
    let error = request.verify(&network_id, &[small_coin]).unwrap_err();
    assert_eq!(
        error.to_string(),
        "inputs add up to 1499, which is less than amount 1000 + change_amount 500"
    );
}

#[test]
fn a_wallet_refuses_a_response_that_is_not_for_its_terms() {
    let cluster = Cluster::new(4, 1);
    let (network_id, parameters) = (&cluster.config.network_id, &cluster.config.parameters);
    let terms = build_terms(0, parameters.max_vault_amount.0 + 1);
    let response = cluster.certify_deposit(&terms).unwrap();
    let json = serde_json::to_string(&response).unwrap();
    let response: DepositResponse = serde_json::from_str(&json).unwrap();
    response.verify(network_id, parameters, &terms).unwrap();

    let edits: [fn(&mut DepositResponse); 7] = [
        |response| response.certificates.truncate(1),
        |response| response.certificates.swap(0, 1),
        |response| response.certificates[1].signatures[0].1.0[0] ^= 1,
        |response| response.certificates.iter_mut().for_each(|c| c.signatures[4].1.0[0] ^= 1),
        |response| response.certificates.iter_mut().for_each(|c| c.signatures.truncate(4)),
        |response| response.signers.truncate(4),
        |response| response.signers[0].payout_key = response.signers[1].payout_key,
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut edited = response.clone();
        edit(&mut edited);
        assert!(edited.verify(network_id, parameters, &terms).is_err(), "edit {index}");
    }
    let mut redirected = terms.clone();
    redirected.recipient.0[0] ^= 1;
    let redirected = cluster.certify_deposit(&redirected).unwrap();
    assert!(redirected.verify(network_id, parameters, &terms).is_err());
}

#[test]
fn a_second_attempt_at_the_same_terms_has_another_txid() {
    let (cluster, terms) = (Cluster::new(4, 1), build_terms(0, 1_000));
    let [first, second] =
        [(); 2].map(|()| cluster.certify_deposit(&terms).unwrap().certificates.remove(0).vault);
    assert_eq!(first.key, second.key);
    assert_ne!(first.outpoint, second.outpoint);
}

/// Replaces every signature with one of the first statement, by the nodes at `signer_indexes`.
fn sign_response(
    response: &mut DepositResponse,
    network_id: &NetworkId,
    signer_indexes: [usize; 5],
) {
    let digest = response.certificates[0].statement.compute_signed_digest(network_id);
    let keys = signer_indexes.map(|index| derive_keys(index).identity);
    let mut signatures = keys.map(|key| (key.get_address(), key.sign_digest(&digest)));
    signatures.sort_unstable();
    response.certificates.iter_mut().for_each(|it| it.signatures = signatures.to_vec());
}

#[test]
fn a_wallet_refuses_valid_signatures_that_do_not_certify_its_vaults() {
    let cluster = Cluster::new(4, 1);
    let (network_id, parameters) = (&cluster.config.network_id, &cluster.config.parameters);
    let terms = build_terms(0, parameters.max_vault_amount.0 + 1);
    let response = cluster.certify_deposit(&terms).unwrap();
    let find_error = |signer_indexes, edit: fn(&mut DepositResponse)| {
        let mut edited = response.clone();
        edit(&mut edited);
        sign_response(&mut edited, network_id, signer_indexes);
        edited.verify(network_id, parameters, &terms).err()
    };
    let members = [0, 1, 2, 3, 4];
    assert_eq!(find_error(members, |_| {}), None);
    let error = find_error([0, 1, 2, 3, 9], |_| {});
    assert!(matches!(error, Some(DepositError::InvalidSignature(_))), "{error:?}");

    let edits: [fn(&mut DepositResponse); 3] = [
        |response| response.certificates[1].proof.siblings[0] = Digest::ZERO,
        |response| response.certificates[1].statement.base_height.0 += 1,
        |response| {
            response.certificates.iter_mut().for_each(|it| it.statement.signer_set = Digest::ZERO);
        },
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let error = find_error(members, edit);
        assert!(
            matches!(error, Some(DepositError::CertificateMismatch(_))),
            "edit {index}: {error:?}"
        );
    }
}

#[test]
fn a_signer_set_is_strictly_ascending() {
    let mut members = Cluster::new(2, 1).roster.operators;
    members.sort_by_key(|member| member.address);
    let unordered = Some(SignerSetError::Unordered);
    for (indexes, expected) in [([0, 1], None), ([1, 0], unordered.clone()), ([0, 0], unordered)] {
        let signers = indexes.map(|index| members[index].clone());
        assert_eq!(SignerSet::new(signers.into()).err(), expected);
    }
}

#[test]
fn the_last_vault_of_a_deposit_has_a_claim_tree_leaf() {
    let Cluster { config, roster, .. } = Cluster::new(1, 1);
    let signers = SignerSet::new(roster.operators).unwrap();
    let terms = build_terms(0, config.parameters.max_vault_amount.0 + 1);
    let find_error =
        |index| terms.build_deposit(&config.network_id, &config.parameters, &signers, index).err();
    assert_eq!(find_error(VaultIndex(VAULT_INDEX_COUNT - 2)), None);
    let last_index = VaultIndex(VAULT_INDEX_COUNT - 1);
    assert_eq!(find_error(last_index), Some(DepositError::IndexOutOfRange(last_index)));
}
