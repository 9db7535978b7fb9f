use std::collections::BTreeMap;

use tovana_protocol::Signature;

use super::*;

const MESSAGE: &[u8] = b"pay 5";

fn start_ceremony(signer_index: u16) -> Ceremony {
    Ceremony::start(Seat { signer_index, signer_count: 3, threshold: 2 }).unwrap()
}

/// `edit` changes the introductions that signer 1 sees.
fn deal_shares(edit: impl Fn(&mut Vec<Introduction>)) -> (Vec<DealtCeremony>, Vec<Dealing>) {
    let ceremonies = [1, 2, 3].map(start_ceremony);
    let mut views =
        [(); 3].map(|()| Vec::from_iter(ceremonies.iter().map(|it| it.get_introduction().clone())));
    edit(&mut views[0]);
    ceremonies.into_iter().zip(views).map(|(it, view)| it.deal_shares(view).unwrap()).unzip()
}

/// Each share is stored and loaded once.
fn create_shares() -> Vec<Share> {
    let (ceremonies, dealings) = deal_shares(|_| {});
    let reload_share = |share: Share| {
        let account = serde_json::from_str(&serde_json::to_string(&share.account).unwrap());
        Share::from_secret(account.unwrap(), share.signer_index, share.to_secret()).unwrap()
    };
    ceremonies.iter().map(|it| reload_share(it.finish(&dealings).unwrap())).collect()
}

fn sign_messages(signers: &[(&Share, &[u8])]) -> Result<Signature, Error> {
    let generate = |(share, _): &(&Share, _)| {
        let (nonces, commitment) = share.generate_nonces().unwrap();
        (nonces, (share.signer_index, commitment))
    };
    let (nonces, commitments): (Vec<_>, Commitments) = signers.iter().map(generate).unzip();
    let mut parts = BTreeMap::new();
    for ((share, message), nonces) in signers.iter().zip(nonces) {
        parts.insert(share.signer_index, share.sign_message(nonces, &commitments, message)?);
    }
    signers[0].0.account.combine_signature(&commitments, MESSAGE, &parts)
}

#[test]
fn any_two_shares_make_a_signature_that_the_ledger_accepts_and_one_does_not() {
    let shares = create_shares();
    let address = shares[0].account.get_address();
    for (first, second) in [(0, 1), (1, 2), (2, 0)] {
        let signature = sign_messages(&[(&shares[first], MESSAGE), (&shares[second], MESSAGE)]);
        assert!(address.verify_signature(MESSAGE, &signature.unwrap()));
        assert!(sign_messages(&[(&shares[first], MESSAGE)]).is_err());
    }
    let error = sign_messages(&[(&shares[0], MESSAGE), (&shares[2], b"pay 6")]).unwrap_err();
    assert!(matches!(error, Error::InvalidMessage { .. }), "{error}");
    assert!(Share::from_secret(shares[0].account.clone(), 2, shares[0].to_secret()).is_err());
}

#[test]
fn replaced_introduction_changes_the_fingerprint_and_stops_the_ceremony() {
    let (ceremonies, dealings) =
        deal_shares(|view| view[2] = start_ceremony(3).get_introduction().clone());
    assert_ne!(ceremonies[0].format_fingerprint(), ceremonies[1].format_fingerprint());
    assert!(ceremonies.iter().all(|ceremony| ceremony.finish(&dealings).is_err()));
}

#[test]
fn ceremony_refuses_a_threshold_of_one_and_differing_settings() {
    for (signer_index, signer_count, threshold) in [(1, 3, 1), (1, 3, 4), (0, 3, 2), (4, 3, 2)] {
        assert!(Ceremony::start(Seat { signer_index, signer_count, threshold }).is_err());
    }
    let other = Ceremony::start(Seat { signer_index: 2, signer_count: 3, threshold: 3 }).unwrap();
    let ceremonies = [start_ceremony(1), other, start_ceremony(3)];
    let introductions = ceremonies.iter().map(|it| it.get_introduction().clone()).collect();
    let [first, ..] = ceremonies;
    let error = first.deal_shares(introductions).err().unwrap();
    assert!(matches!(error, Error::InvalidMessage { signer_index: 2, .. }), "{error}");
}
