//! Joining, leaving, and the seats at an epoch boundary.

use tovana_ledger::testkit::Actor::{Operator, User, Watcher};
use tovana_ledger::testkit::{Actor, STARTING_BALANCE, TestNetwork};
use tovana_ledger::{LedgerError, MAX_QUEUE_LENGTH, MAX_STANDING_WATCHERS, MemberStatus, Queries};
use tovana_protocol::base::{LeaseRenewal, Tag};
use tovana_protocol::{
    Action, Amount, Application, BaseHeight, Committee, Era, MAX_COSIGNING_WATCHERS, Operation,
    Parameters, VaultIndex,
};

use crate::assert_refused;
use crate::claims::mine_claim;

pub fn build_application(network: &TestNetwork, actor: Actor, approvers: &[Actor]) -> Application {
    *network.approve_member(actor.build_member(), approvers)
}

fn apply_for_seat(
    network: &mut TestNetwork,
    actor: Actor,
    approvers: &[Actor],
) -> Result<(), LedgerError> {
    let application = Box::new(build_application(network, actor, approvers));
    network.execute_action(actor, Action::Join(application))
}

pub fn fund_and_join(network: &mut TestNetwork, actor: Actor) {
    network.deposit(actor, network.config.parameters.operator_stake);
    apply_for_seat(network, actor, &[]).unwrap();
}

fn get_next_boundary(network: &TestNetwork) -> BaseHeight {
    BaseHeight(
        network.get_height().next().0.next_multiple_of(network.config.parameters.epoch_length),
    )
}

pub fn finish_epoch(network: &mut TestNetwork) {
    network.mine_until(get_next_boundary(network));
}

#[track_caller]
fn assert_committee(network: &TestNetwork, indexes: impl IntoIterator<Item = u32>) {
    let expected: Committee = indexes.into_iter().map(|it| Operator(it).get_address()).collect();
    assert_eq!(network.state.get_committee(), expected);
}

pub fn start_network(operator_count: u32) -> TestNetwork {
    let mut network = TestNetwork::from_era(Era::One, Parameters::default(), operator_count, 1);
    network.fund_genesis();
    network
}

#[test]
fn newcomer_takes_the_seat_of_a_leaver_at_the_boundary() {
    let mut network = TestNetwork::start(Era::One);
    fund_and_join(&mut network, Operator(4));
    finish_epoch(&mut network);
    assert_committee(&network, 0..4);

    network.execute_action(Operator(0), Action::Leave).unwrap();
    let height = get_next_boundary(&network);
    network.mine_until(BaseHeight(height.0 - 1));
    assert_committee(&network, 0..4);
    network.mine_block(Vec::new());
    assert_committee(&network, 1..5);
    assert_eq!(network.get_member(Operator(0)).status, MemberStatus::Left { height });
    assert_refused(apply_for_seat(&mut network, Operator(0), &[]), "already_member");

    // A certificate that was signed just before the boundary still registers.
    let (vault, _) = network.build_deposit(
        User(0).get_address(),
        Amount(1),
        tovana_protocol::DepositPurpose::Balance,
    );
    let signers = [Operator(0), Operator(1), Operator(2), Watcher(0)];
    let result = network.execute_operation(&network.certify_vault(&vault, &signers, height));
    assert_refused(result, "unknown_signer");
    network
        .execute_operation(&network.certify_vault(&vault, &signers, BaseHeight(height.0 - 1)))
        .unwrap();
}

#[test]
fn committee_never_shrinks_below_four() {
    let mut network = start_network(6);
    (0..6).for_each(|index| network.execute_action(Operator(index), Action::Leave).unwrap());
    finish_epoch(&mut network);
    assert_committee(&network, 2..6);
    (2..6).for_each(|index| assert!(!mine_claim(&mut network, Operator(index), VaultIndex(0))));
    finish_epoch(&mut network);
    assert_committee(&network, 2..6);
    assert_eq!(network.list_seated_actors(), [Watcher(0)]);
}

#[test]
fn one_boundary_seats_no_more_newcomers_than_tolerated_faults() {
    let mut network = start_network(7);
    (7..12).for_each(|index| fund_and_join(&mut network, Operator(index)));
    (0..5).for_each(|index| network.execute_action(Operator(index), Action::Leave).unwrap());
    for first in [2, 4, 5] {
        finish_epoch(&mut network);
        assert_committee(&network, first..first + 7);
    }
}

#[test]
fn slashed_operator_is_replaced_from_the_queue() {
    let mut network = TestNetwork::start(Era::One);
    fund_and_join(&mut network, Operator(4));
    assert!(!mine_claim(&mut network, Operator(0), VaultIndex(0)));
    finish_epoch(&mut network);
    assert_committee(&network, 1..5);
}

#[test]
fn operator_is_replaced_only_after_the_silence_timeout() {
    let mut network = TestNetwork::start(Era::One);
    fund_and_join(&mut network, Operator(4));
    let stale = Operation::Heartbeat(network.sign_renewal(Operator(1)));
    network.mine_until(BaseHeight(network.config.parameters.silence_timeout));
    assert_committee(&network, 0..4);
    for actor in [Operator(1), Operator(2)] {
        network.execute_operation(&Operation::Heartbeat(network.sign_renewal(actor))).unwrap();
    }
    assert_refused(network.execute_operation(&stale), "stale_heartbeat");
    let by_watcher = Operation::Heartbeat(network.sign_renewal(Watcher(0)));
    assert_refused(network.execute_operation(&by_watcher), "not_a_member");
    let posted =
        network.build_tagged(Vec::new(), &Tag::LeaseRenewal(network.sign_renewal(Operator(0))));
    network.mine_block(vec![posted]);
    finish_epoch(&mut network);
    assert_committee(&network, [0, 1, 2, 4]);
}

#[test]
fn cosigning_watcher_needs_a_quorum_and_every_live_watcher() {
    let mut network = TestNetwork::start(Era::One);
    network.deposit(Watcher(1), network.config.parameters.watcher_stake);
    let approvers = [Watcher(0), Operator(0), Operator(1), Operator(2)];
    assert_refused(apply_for_seat(&mut network, Watcher(1), &approvers[..3]), "no_quorum");
    assert_refused(apply_for_seat(&mut network, Watcher(1), &approvers[1..]), "missing_watcher");
    let repeated = [Watcher(0), Operator(0), Operator(0), Operator(0)];
    assert_refused(apply_for_seat(&mut network, Watcher(1), &repeated), "unordered_signers");
    let approvals = build_application(&network, Watcher(2), &approvers).approvals;
    let misused = Application { approvals, ..build_application(&network, Watcher(1), &[]) };
    assert_refused(
        network.execute_action(Watcher(1), Action::Join(misused.into())),
        "invalid_signature",
    );
    apply_for_seat(&mut network, Watcher(1), &approvers).unwrap();
    network.mine_block(Vec::new());
    assert_eq!(network.state.get_roster(network.get_height()).unwrap().live_watchers.len(), 2);

    (0..2).for_each(|index| network.execute_action(Watcher(index), Action::Leave).unwrap());
    finish_epoch(&mut network);
    assert_eq!(network.get_member(Watcher(1)).status, MemberStatus::Leaving, "it is the last one");
}

#[test]
fn each_invalid_application_has_its_own_code() {
    let mut network = TestNetwork::start(Era::One);
    assert!(!mine_claim(&mut network, Operator(9), VaultIndex(0)));
    let changes: [(fn(&mut Application), _); 7] = [
        (|it| it.member.address = User(1).get_address(), "invalid_application"),
        (|it| it.member.claim_root = Operator(0).build_member().claim_root, "invalid_application"),
        (|it| it.member.claim_root = Operator(9).build_member().claim_root, "invalid_application"),
        (|it| it.member.musig_key = Operator(0).build_member().musig_key, "invalid_application"),
        (|it| it.endpoint.url = "file:///etc".into(), "invalid_endpoint"),
        (|it| it.endpoint.url.push('\n'), "invalid_endpoint"),
        (|it| it.endpoint.consensus_address = Some("a".repeat(257)), "invalid_endpoint"),
    ];
    for (change, code) in changes {
        let mut application = build_application(&network, User(0), &[]);
        change(&mut application);
        assert_refused(network.execute_action(User(0), Action::Join(application.into())), code);
    }
    assert_refused(apply_for_seat(&mut network, Operator(4), &[]), "insufficient_balance");
}

#[test]
fn standing_watcher_bonds_without_a_vote_and_pays_for_frivolous_challenges() {
    let mut network = TestNetwork::start(Era::One);
    let (watcher, parameters) = (User(0), network.config.parameters.clone());
    let bond = |network: &mut TestNetwork, actor: Actor| {
        network.execute_action(actor, Action::BondWatcher { endpoint: actor.build_endpoint() })
    };
    bond(&mut network, watcher).unwrap();
    assert_refused(bond(&mut network, watcher), "already_member");
    for index in 1..MAX_STANDING_WATCHERS as u32 {
        network.deposit(User(100 + index), network.config.get_standing_bond().unwrap());
        bond(&mut network, User(100 + index)).unwrap();
    }
    assert_refused(bond(&mut network, User(1)), "limit_reached");

    assert_refused(network.execute_action(watcher, Action::ReleaseStake), "notice_missing");
    network.execute_action(watcher, Action::Leave).unwrap();
    let release_height = network.get_height().add_blocks(parameters.certificate_lifetime);
    let challenge = network.build_challenge(watcher, Operator(0));
    network.mine_block(vec![challenge]);
    assert_refused(network.execute_action(watcher, Action::ReleaseStake), "stake_locked");
    network.mine_until(release_height);
    network.execute_action(watcher, Action::ReleaseStake).unwrap();
    assert_eq!(
        network.get_balance(watcher),
        STARTING_BALANCE.saturating_sub(parameters.channel_bond)
    );
    bond(&mut network, User(1)).unwrap();
}

#[test]
fn queue_and_watcher_list_are_bounded() {
    let mut network =
        TestNetwork::from_era(Era::One, Parameters::default(), 4, MAX_COSIGNING_WATCHERS as u32);
    network.fund_genesis();
    (4..).take(MAX_QUEUE_LENGTH).for_each(|index| fund_and_join(&mut network, Operator(index)));
    assert_refused(apply_for_seat(&mut network, User(0), &[]), "limit_reached");
    let approvers = network.list_seated_actors();
    assert_refused(apply_for_seat(&mut network, Watcher(99), &approvers), "limit_reached");
}

#[test]
fn each_invalid_heartbeat_has_its_own_code() {
    let mut network = TestNetwork::start(Era::One);
    fund_and_join(&mut network, Operator(4));
    let (valid, key) = (network.sign_renewal(Operator(0)), Operator(0).derive_key());
    network.execute_operation(&Operation::Heartbeat(valid.clone())).unwrap();
    let early = LeaseRenewal::sign(&network.config.network_id, &key, network.get_height().next());
    for (heartbeat, code) in [
        (LeaseRenewal { watcher: Operator(1).get_address(), ..valid }, "invalid_signature"),
        (valid, "stale_heartbeat"),
        (early, "height_not_imported"),
        (network.sign_renewal(Operator(4)), "wrong_status"),
    ] {
        assert_refused(network.execute_operation(&Operation::Heartbeat(heartbeat)), code);
    }
}
