//! The quota of logged operations that are not payments, which era 3 adds.

use tovana_ledger::Queries;
use tovana_ledger::cost::MAX_COSTLY_OPERATION_COST;
use tovana_ledger::testkit::Actor::{Operator, User};
use tovana_ledger::testkit::TestNetwork;
use tovana_protocol::{Action, Amount, DepositPurpose, Era, Operation, Segment, encode};

use super::outages::force_import;
use super::{ERA, get_code, start_network};

/// Logs failing copies of `operation` that cost just over `cost` in all.
fn log_failures(network: &mut TestNetwork, operation: &Operation, cost: u64) {
    let bytes = encode(operation);
    for _ in 0..cost.div_ceil(48 + bytes.len() as u64) {
        assert_eq!(network.log_segment(Segment::Operations(vec![bytes.clone()])).len(), 1);
    }
}

fn exhaust_quota(network: &mut TestNetwork) {
    log_failures(network, &Operation::ReportEquivocation(Vec::new()), MAX_COSTLY_OPERATION_COST);
}

fn build_certificate(network: &mut TestNetwork) -> Operation {
    let (vault, _) =
        network.build_deposit(User(0).get_address(), Amount(70_000), DepositPurpose::Balance);
    network.certify_vault(&vault, &network.list_seated_actors(), network.get_height())
}

fn build_transfer(amount: u64) -> Action {
    Action::Transfer { recipient: User(1).get_address(), amount: Amount(amount) }
}

fn get_refusal() -> Result<(), &'static str> {
    if ERA >= Era::Three { Err("limit_reached") } else { Ok(()) }
}

#[test]
fn failures_stop_every_logged_operation_but_payments_until_the_next_import() {
    let mut network = start_network(ERA, 4);
    let certificates = [(); 3].map(|()| build_certificate(&mut network));
    let failure = network.sign_action(User(5), Action::Leave);
    log_failures(&mut network, &failure, MAX_COSTLY_OPERATION_COST - 200);
    network.execute_operation(&certificates[0]).unwrap();
    log_failures(&mut network, &failure, 200);

    assert_eq!(get_code(network.execute_operation(&certificates[1])), get_refusal());
    assert_eq!(get_code(network.execute_action(Operator(0), Action::Leave)), get_refusal());
    network.execute_action(User(0), build_transfer(1)).unwrap();
    network.mine_blocks(1);
    network.execute_operation(&certificates[2]).unwrap();
}

#[test]
fn successes_failed_payments_and_posted_failures_use_no_quota() {
    let mut network = start_network(ERA, 4);
    let failure = network.sign_action(User(5), Action::Leave);
    let posts = (0..4).map(|_| network.build_posted(&vec![failure.clone(); 150])).collect();
    network.mine_block(posts);
    let overdraft = network.sign_action(User(0), build_transfer(u64::MAX / 2));
    log_failures(&mut network, &overdraft, MAX_COSTLY_OPERATION_COST);
    let mut byte_count = 0;
    while byte_count < 2 * MAX_COSTLY_OPERATION_COST {
        let certificate = build_certificate(&mut network);
        network.execute_operation(&certificate).unwrap();
        byte_count += encode(&certificate).len() as u64;
    }
}

#[test]
fn applications_get_only_half_of_the_quota() {
    let mut network = start_network(ERA, 4);
    let applicants = Vec::from_iter((100..160).map(User));
    for applicant in &applicants {
        network.deposit(*applicant, network.config.parameters.operator_stake);
    }
    let approvers = network.list_seated_actors();
    let result = applicants.into_iter().try_for_each(|applicant| {
        network.execute_action(applicant, network.build_join(applicant, &approvers))
    });
    assert_eq!(get_code(result), get_refusal());
    let certificate = build_certificate(&mut network);
    network.execute_operation(&certificate).unwrap();
}

/// Otherwise its sender's later receipts would be void.
#[test]
fn overtaken_action_uses_its_nonce_although_the_quota_refuses_it() {
    let mut network = start_network(ERA, 4);
    force_import(&mut network, Vec::new());
    exhaust_quota(&mut network);
    let leave = network.sign_action(Operator(0), Action::Leave);
    let errors = network.log_segment(Segment::Operations(vec![encode(&leave)]));
    assert_eq!(errors.len(), usize::from(ERA >= Era::Three));
    assert_eq!(network.state.get_account(&Operator(0).get_address()).nonce, 1);
}

#[test]
fn quota_starts_only_once_the_new_era_is_active() {
    let mut network = start_network(Era::Two, 4);
    network.settle_log();
    network.mine_commit_to(ERA);
    let results = [network.config.parameters.availability_window - 1, 1].map(|block_count| {
        network.mine_blocks(block_count);
        exhaust_quota(&mut network);
        let certificate = build_certificate(&mut network);
        get_code(network.execute_operation(&certificate))
    });
    assert_eq!(results, [Ok(()), get_refusal()]);
}
