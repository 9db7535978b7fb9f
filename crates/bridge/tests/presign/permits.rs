//! The watchers' inputs of a deposit, and the minimum of its last vault.

use tovana_bridge::{
    DepositError, DepositResponse, DepositTerms, MAX_DEPOSIT_INPUTS, SignedPermit,
    check_last_vault, round_up_last_vault,
};
use tovana_protocol::{Amount, Parameters};

use crate::cluster::{Cluster, build_terms, derive_keys};

#[test]
fn wallet_needs_the_signature_of_each_watcher_on_its_own_permit() {
    let cluster = Cluster::new(4, 2);
    let (network_id, parameters) = (&cluster.config.network_id, &cluster.config.parameters);
    let serials = 0..MAX_DEPOSIT_INPUTS as u64 + 2;
    let inputs: Vec<_> = serials.map(|serial| build_terms(serial, 1).inputs[0]).collect();
    let (coins, outpoints) = inputs.split_at(MAX_DEPOSIT_INPUTS);
    let terms = DepositTerms { inputs: coins.to_vec(), ..build_terms(0, 50_000) };
    let proposed = DepositTerms { inputs: inputs.clone(), ..terms };
    let response = cluster.certify_deposit(&proposed).unwrap();
    let deposit = {
        let signers = tovana_bridge::SignerSet::new(response.signers.clone()).unwrap();
        let index = response.certificates[0].vault.index;
        let (deposit, _) = proposed.build_deposit(network_id, parameters, &signers, index).unwrap();
        tovana_keys::ToBitcoin::to_bitcoin(&deposit)
    };
    let watchers: Vec<_> = response.list_watchers().map(|watcher| watcher.address).collect();
    let sign = |watcher_index: usize, permit_index: usize| {
        let keys =
            (0..6).map(derive_keys).find(|keys| keys.get_address() == watchers[watcher_index]);
        SignedPermit::sign(&deposit, outpoints[permit_index], &keys.unwrap().claim).unwrap()
    };
    let verify = |permits| {
        DepositResponse { permits, ..response.clone() }.verify(network_id, parameters, &terms)
    };

    let signed = verify(vec![sign(0, 0), sign(1, 1)]).unwrap();
    let first_witness = signed.input.iter().position(|input| !input.witness.is_empty());
    assert_eq!(first_witness, Some(MAX_DEPOSIT_INPUTS));
    assert_eq!(verify(vec![sign(0, 0), sign(0, 1)]), Err(DepositError::InvalidPermit(watchers[1])));
    for permits in [Vec::new(), vec![sign(0, 0)], vec![sign(1, 1), sign(0, 0)]] {
        assert!(matches!(verify(permits), Err(DepositError::CertificateMismatch(_))));
    }
}

#[test]
fn last_vault_holds_the_minimum() {
    let parameters = Parameters { max_vault_amount: Amount(100), ..Parameters::default() };
    for (amount, expected) in [(1, 10), (9, 10), (10, 10), (100, 100), (101, 110), (211, 211)] {
        assert_eq!(round_up_last_vault(Amount(amount), &parameters, Amount(10)), Amount(expected));
        let result = check_last_vault(Amount(amount), &parameters, Amount(10));
        assert_eq!(result.is_ok(), amount == expected);
        assert_eq!(check_last_vault(Amount(amount), &parameters, Amount::ZERO), Ok(()));
    }
}
