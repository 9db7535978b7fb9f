//! The guest computes what native settlement computes, at every step.

use std::panic::{AssertUnwindSafe, catch_unwind};

use tovana_ledger::schedule::{self, Mode, get_era_start};
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{Account, Queries};
use tovana_protocol::base::{FinalizedBlock, Tag};
use tovana_protocol::game::wrap_state;
use tovana_protocol::{
    Action, Amount, BaseHeight, Era, MAX_HEIGHT_COST, Operation, Segment, Signature, SignedAction,
    encode,
};
use tovana_prover::Archive;

use crate::boundary_values::generate_network;
use crate::fixture::{Fixture, UNUSED_KEY};
use crate::scenarios::*;

/// Lists the eras after era 1.
fn list_later_eras() -> impl Iterator<Item = Era> {
    Era::ALL.into_iter().skip(1)
}

#[test]
fn guest_agrees_on_every_step() {
    for era in Era::ALL {
        let mut network = start_funded_era(era);
        run_bridge_scenario(&mut network);
        run_availability_scenario(&mut network);
        run_forced_scenario(&mut network);
        // In era 2, these imports take two heights.
        network.mine_blocks(90);
        run_malformed_scenario(&mut network);
        Fixture::new(&network).check_steps(BaseHeight(0), 1);
    }
}

#[test]
fn guest_agrees_across_upgrades_and_renewals_and_era_1_ignores_an_invalid_commit() {
    let mut network = start_funded_era(Era::One);
    let members = network.list_seated_actors();
    for signers in [&members[..4], &members[1..]] {
        let invalid_commit = network.build_commit(network.build_upgrade_terms(), signers);
        network.mine_block(vec![invalid_commit]);
    }
    for era in list_later_eras().flat_map(|era| [era, era]) {
        network.post_checkpoint();
        let commit = network.mine_commit_to(era);
        network.mine_sweeps(&commit);
        assert_eq!(get_era_start(&network.state).unwrap().commit_txid, commit.compute_txid());
        assert_eq!(network.config.rules.get_era(), era);
        network.settle_log();
    }
    let fixture = Fixture::new(&network);
    fixture.check_steps(BaseHeight(0), 1);
    let settled = fixture.settle_to(fixture.tip).settlement;
    assert_eq!(get_era_start(&settled.ledger), get_era_start(&network.state));
    assert_eq!(get_era_start(&settled.records), get_era_start(&network.state));
}

#[test]
fn guest_agrees_on_prefixes_seals_and_expired_withdrawals() {
    for era in list_later_eras() {
        let (mut network, is_era_3) = (start_funded_era(era), era >= Era::Three);
        let (start, owner) = (network.get_height(), Actor::User(7));
        network.seals_deadlines = false;
        let prefix_length = run_prefix_scenario(&mut network);
        assert_eq!(schedule::get_progress(&network.state).segment_count == prefix_length, is_era_3);
        log_expired_withdrawal(&mut network, owner);
        network.settle_log();

        let posted_height = network.mine_tag(&Tag::Operations(Vec::new())).height;
        network.mine_blocks(network.config.parameters.inclusion_timeout);
        for signer in [HONEST, WATCHER] {
            let seal = network.build_seal(signer, posted_height);
            network.mine_block(vec![seal]);
        }
        assert_eq!(schedule::get_progress(&network.state).mode == Mode::Normal, is_era_3);
        network.mine_blocks(1);

        let fixture = Fixture::new(&network);
        fixture.check_steps(start, 1);
        let settled = fixture.settle_to(fixture.tip).settlement;
        assert!(schedule::get_progress(&settled.records).forced_height >= posted_height);
        assert_eq!(settled.ledger.get_account(&owner.get_address()).nonce == 0, is_era_3);
    }
}

#[test]
fn guest_agrees_on_the_quota_and_the_discount() {
    let mut network = start_funded_era(Era::NEWEST);
    let start = network.get_height();
    let mut announcement = WATCHER.build_endpoint();
    announcement.url = "x".repeat(16_000);
    let failure =
        encode(&network.sign_action(WATCHER, Action::Announce { endpoint: announcement }));
    let leave = encode(&network.sign_action(HONEST, Action::Leave));
    let errors = network.log_segment(Segment::Operations([vec![failure; 4], vec![leave]].concat()));
    assert_eq!(errors.last().unwrap().get_code(), "limit_reached");
    network.quorum.header.byte_count += 3 * MAX_HEIGHT_COST;
    network.settle_log();
    Fixture::new(&network).check_steps(start, 1);
}

/// `check_steps` runs the image of era 2 too. Without that, a faulty claimant would win the game of
/// an honest Challenge that confirms after the commit, and take its bond.
#[test]
fn image_of_era_2_stays_true_for_availability_window_after_the_commit() {
    let mut network = start_funded_era(Era::Two);
    network.post_checkpoint();
    mine_demand(&mut network);
    let checkpoint = schedule::list_pending_checkpoints(&network.state).next().unwrap();
    let prefix = network.quorum.clone().truncate_log(checkpoint.get_segment_range().start + 1);
    network.mine_commit_to(Era::Three);
    let commit_height = network.get_height();
    for tag in prefix.build_prefix_tags(&checkpoint) {
        network.mine_tag(&tag);
    }
    while network.get_height() <= commit_height.add_blocks(WINDOW) {
        assert_eq!(schedule::get_sealed_height(&network.state), commit_height);
        let seal = network.build_seal(WATCHER, network.get_height());
        network.mine_block(vec![seal]);
    }
    assert_eq!(schedule::get_sealed_height(&network.state), commit_height.add_blocks(WINDOW));
    let mut fixture = Fixture::new(&network);
    fixture.check_steps(BaseHeight(commit_height.0 - 1), 1);

    // The first seal that counts makes that image false.
    fixture.transition_blocks += 1;
    let check_last_block = || fixture.check_steps(commit_height.add_blocks(WINDOW), 1);
    let error = catch_unwind(AssertUnwindSafe(check_last_block)).unwrap_err();
    assert!(error.downcast_ref::<String>().unwrap().contains("the images differ"));
}

#[test]
fn operations_of_era_2_are_malformed_in_era_1() {
    for era in Era::ALL {
        let expected: &[_] = if era == Era::One { &["malformed_operation"; 4] } else { &[] };
        let mut network = start_funded_era(era);
        assert_eq!(run_era_2_scenario(&mut network), expected);
        Fixture::new(&network).check_steps(BaseHeight(0), 1);
    }
}

#[test]
fn guest_agrees_on_the_netting_of_deferred_transfers() {
    list_later_eras().for_each(check_netting);
}

fn check_netting(era: Era) {
    let mut network = start_funded_era(era);
    let sender = run_netting_scenario(&mut network).get_address();
    let fixture = Fixture::new(&network);
    fixture.check_steps(BaseHeight(0), 1);
    let settled = fixture.settle_to(fixture.tip).settlement;
    assert_eq!(settled.ledger.get_account(&sender), network.state.get_account(&sender));
}

#[test]
fn guest_agrees_on_skipped_actions() {
    list_later_eras().for_each(check_skipped_actions);
}

fn check_skipped_actions(era: Era) {
    let mut network = start_network(era, 5, 1);
    network.fund_genesis();
    run_takeover_scenario(&mut network, 5);
    let (start, network_id) = (BaseHeight(network.get_height().0 - 1), network.config.network_id);
    let build_transfer =
        |amount| Action::Transfer { recipient: HONEST.get_address(), amount: Amount(amount) };
    let mut build_exit = |user, amount| {
        TestNetwork::build_exit(&network.build_withdrawal(Actor::User(user), Amount(amount)).0)
    };
    // The sender, the signed nonce, the action, and the account's nonce afterwards.
    let cases = [
        (0, 0, build_transfer(1 << 60), 1),
        (1, 0, build_exit(1, 0), 1),
        (2, 0, build_transfer(1), 0),
        (3, 0, build_exit(3, 5_000), 0),
        (4, 1, build_transfer(1 << 60), 0),
        (99, 0, build_transfer(1), 0),
    ];
    let (mut operations, mut expected_accounts) = (Vec::new(), Vec::new());
    for (user, signed_nonce, action, nonce) in cases {
        let key = Actor::User(user).derive_key();
        let signed = SignedAction::sign(&network_id, &key, signed_nonce, action);
        let account = Account { nonce, ..network.state.get_account(&signed.sender) };
        expected_accounts.push((signed.sender, account));
        operations.push(encode(&Operation::SkipAction(signed.into())));
    }
    network.log_segment(Segment::Operations(operations));
    network.settle_log();
    network.settle_log();

    let fixture = Fixture::new(&network);
    fixture.check_steps(start, 1);
    let settled = fixture.settle_to(fixture.tip).settlement;
    for (address, expected) in expected_accounts {
        assert_eq!(settled.ledger.get_account(&address), expected);
        assert_eq!(network.state.get_account(&address), expected);
    }
}

#[test]
fn guest_agrees_on_boundary_values() {
    let seed_count = std::env::var("TOVANA_SCHEDULES").map_or(1, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        for era in Era::ALL {
            Fixture::new(&generate_network(era, seed)).check_steps(BaseHeight(0), 1);
        }
    }
}

#[test]
fn step_after_the_last_one_is_the_identity() {
    let fixture = Fixture::new(&start_funded_network());
    let state = fixture.settle_to(fixture.tip);
    let expected = wrap_state(&state.compute_digest(), &UNUSED_KEY).compress();
    assert_eq!(fixture.run_guest(&state, None, &UNUSED_KEY).0, Some(expected));
}

#[test]
fn guest_traps_on_any_block_but_the_next() {
    let fixture = Fixture::new(&start_funded_network());
    let state = fixture.settle_to(BaseHeight(4));
    let [current, next, later] =
        [4, 5, 6].map(|height| fixture.archive.get_finality(BaseHeight(height)).unwrap());
    let forgeries = [
        current,
        later,
        FinalizedBlock { height: next.height, ..later },
        FinalizedBlock { hash: later.hash, ..next },
        FinalizedBlock { transaction_count: 1, ..next },
        FinalizedBlock { signature: Signature([0; 64]), ..next },
    ];
    for block in forgeries {
        assert_eq!(fixture.run_guest(&state, Some(&block), &UNUSED_KEY).0, None, "{block:?}");
    }
}
