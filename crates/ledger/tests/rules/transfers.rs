use std::collections::HashSet;

use tovana_ledger::testkit::Actor::{Operator, User};
use tovana_ledger::testkit::{Actor, STARTING_BALANCE, TestNetwork};
use tovana_ledger::{Event, Ledger, LedgerError, Queries, write_genesis_state};
use tovana_protocol::{
    Action, Amount, BaseHeight, Era, GenesisError, NetworkId, Operation, Parameters, Segment,
    SignedAction, encode,
};
use tovana_state::Tree;

use crate::assert_refused;

fn build_transfer(recipient: Actor, amount: u64) -> Action {
    Action::Transfer { recipient: recipient.get_address(), amount: Amount(amount) }
}

#[test]
fn transfer_creates_the_recipient_account() {
    let mut network = TestNetwork::start(Era::One);
    network.execute_action(User(0), build_transfer(User(99), STARTING_BALANCE.0)).unwrap();
    assert_eq!(network.get_balance(User(0)), Amount::ZERO);
    assert_eq!(network.get_balance(User(99)), STARTING_BALANCE);
}

#[test]
fn transfer_to_the_sender_only_advances_the_nonce() {
    let mut network = TestNetwork::start(Era::One);
    network.execute_action(User(0), build_transfer(User(0), 7)).unwrap();
    let account = network.state.get_account(&User(0).get_address());
    assert_eq!((account.balance, account.nonce), (STARTING_BALANCE, 1));
}

#[test]
fn each_invalid_transfer_has_its_own_code() {
    let mut network = TestNetwork::start(Era::One);
    let network_id = network.config.network_id;
    let sign = |network_id: NetworkId, nonce, amount| {
        SignedAction::sign(
            &network_id,
            &User(0).derive_key(),
            nonce,
            build_transfer(User(1), amount),
        )
    };
    network.execute_operation(&sign(network_id, 0, 1).into()).unwrap();
    let mut same_prefix = network_id;
    same_prefix.0[31] ^= 1;
    for (signed, code) in [
        (sign(network_id, 0, 1), "nonce_used"),
        (sign(network_id, 2, 1), "nonce_gap"),
        (sign(network_id, 1, 0), "zero_amount"),
        (sign(network_id, 1, STARTING_BALANCE.0), "insufficient_balance"),
        (sign(network_id, 1, u64::MAX), "insufficient_balance"),
        (sign(NetworkId([9; 32]), 1, 1), "wrong_network"),
        (sign(same_prefix, 1, 1), "invalid_signature"),
        (
            SignedAction { action: build_transfer(User(2), 1), ..sign(network_id, 1, 1) },
            "invalid_signature",
        ),
    ] {
        assert_refused(network.execute_operation(&signed.into()), code);
    }
    let padded = [encode(&Operation::from(sign(network_id, 1, 1))), vec![0]].concat();
    let result = network.execute_segment(Segment::Operations(vec![padded]));
    assert_refused(result, "malformed_operation");
}

#[test]
fn action_on_both_routes_executes_once() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let posted_first = network.sign_action(User(0), build_transfer(User(99), 5));
        let posted_last = network.sign_action(User(1), build_transfer(User(99), 6));
        network.execute_operation(&posted_last).unwrap();
        let transaction = network.build_posted(&[posted_first.clone(), posted_last]);
        network.mine_block(vec![transaction]);
        assert_refused(network.execute_operation(&posted_first), "nonce_used");

        assert_eq!(network.get_balance(User(99)), Amount(11));
        let codes = network.take_events().into_iter().map(|event| match event {
            Event::PostedOperation { error_code, .. } => error_code,
            event => panic!("unexpected event {event:?}"),
        });
        assert_eq!(codes.collect::<Vec<_>>(), [None, Some("nonce_used".into())]);
    }
}

#[test]
fn segment_continues_after_a_failure() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let sign = |sender| encode(&network.sign_action(sender, build_transfer(User(99), 5)));
        let segment =
            Segment::Operations(vec![sign(User(0)), sign(User(50)), vec![], sign(User(1))]);
        let mut ledger = Ledger::new(&network.config, &mut network.state, &mut network.chain);
        let failures = ledger.execute_segment(0, &segment);
        assert_eq!(failures.iter().map(|(index, _)| *index).collect::<Vec<_>>(), [1, 2]);
        assert_eq!(network.get_balance(User(99)), Amount(10));
    }
}

#[test]
fn import_accepts_only_the_next_height() {
    for era in Era::ALL {
        let mut network = TestNetwork::start(era);
        let height = network.get_height();
        for height in [height, height.add_blocks(2), BaseHeight(u32::MAX)] {
            assert_refused(network.execute_segment(Segment::Import(height)), "import_out_of_order");
        }
    }
}

#[test]
fn initial_balances_are_frozen_until_funded() {
    for era in Era::ALL {
        let mut network = TestNetwork::from_era(era, Parameters::default(), 4, 1);
        assert_refused(network.execute_action(User(0), build_transfer(User(1), 1)), "not_open");
        let endpoint = Operator(0).build_endpoint();
        network.execute_action(Operator(0), Action::Announce { endpoint }).unwrap();
        network.fund_genesis();
        network.execute_action(User(0), build_transfer(User(1), 1)).unwrap();
    }
}

#[test]
fn genesis_refuses_other_balances() {
    for era in Era::ALL {
        let mut network = TestNetwork::from_era(era, Parameters::default(), 4, 1);
        network.balances[0].0 = User(99).get_address();
        let result = write_genesis_state(&mut Tree::default(), &network.genesis, &network.balances);
        assert!(matches!(result, Err(GenesisError::AllocationMismatch { .. })));
    }
}

#[test]
fn error_codes_are_unique() {
    assert_eq!(LedgerError::CODES.iter().collect::<HashSet<_>>().len(), LedgerError::CODES.len());
}
