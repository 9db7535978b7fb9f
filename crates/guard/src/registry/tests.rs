use tovana_ledger::schedule;
use tovana_ledger::testkit::Actor::{self, Operator, User, Watcher};
use tovana_ledger::testkit::TestNetwork;
use tovana_protocol::registry::{Change, RegistryTag};
use tovana_protocol::{Action, Amount, Era, Parameters, VaultIndex};

use super::plan::*;
use crate::side_chain::LedgerSummary;

fn start_network() -> TestNetwork {
    let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 2);
    network.fund_genesis();
    network
}

fn run_planner<T>(settled: &TestNetwork, actor: Actor, plan: impl FnOnce(&Planner) -> T) -> T {
    plan(&Planner {
        address: actor.get_address(),
        parameters: &settled.config.parameters,
        height: settled.get_height(),
        registry: &schedule::get_registry(&settled.state),
        settled: &LedgerSummary::from_ledger(&settled.state),
    })
}

fn plan_steps(
    settled: &TestNetwork,
    head: &TestNetwork,
    actor: Actor,
) -> (Option<LeaseStep>, Option<MembershipStep>) {
    let head = LedgerSummary::from_head(&head.state);
    run_planner(settled, actor, |planner| (planner.plan_lease(&head), planner.plan_membership()))
}

/// Mines the membership step that `actor` plans, and returns it.
fn mine_planned_step(network: &mut TestNetwork, actor: Actor) -> Option<MembershipStep> {
    let step = plan_steps(network, network, actor).1?;
    let transaction = match step.clone() {
        MembershipStep::Change(change) => network.build_registry_change(change, &[actor]),
        MembershipStep::Announce(watchers) => {
            network.build_registry_post(RegistryTag::Announcement(watchers), Amount::ZERO)
        }
    };
    network.mine_block(vec![transaction]);
    assert_eq!(plan_steps(network, network, actor).1, None, "the registry refused {step:?}");
    Some(step)
}

#[test]
fn fork_neither_ends_a_lease_nor_retires_a_watcher() {
    let mut settled = start_network();
    settled.mine_renewal(User(0));
    let endpoint = User(0).build_endpoint();
    settled.execute_action(User(0), Action::BondWatcher { endpoint }).unwrap();
    let mut fork = settled.clone();
    fork.mine_block(vec![fork.build_claim(Watcher(0), VaultIndex(0))]);
    fork.execute_action(User(0), Action::Leave).unwrap();
    for actor in [Watcher(0), User(0)] {
        assert_eq!(plan_steps(&settled, &fork, actor), (Some(LeaseStep::Renew), None));
    }
    assert_eq!(plan_steps(&fork, &fork, User(0)), (Some(LeaseStep::Terminate), None));
    assert_eq!(plan_steps(&fork, &fork, User(1)), (None, None));
}

#[test]
fn lease_end_follows_the_renewals_of_every_kind_of_watcher_that_needs_them() {
    let mut network = start_network();
    network.mine_renewal(User(0));
    let endpoint = User(0).build_endpoint();
    network.execute_action(User(0), Action::BondWatcher { endpoint }).unwrap();
    network.execute_action(Watcher(0), Action::Leave).unwrap();
    assert!(mine_planned_step(&mut network, Watcher(0)).is_some());
    let find_lease_end = |network: &TestNetwork, actor| {
        let head = LedgerSummary::from_head(&network.state);
        run_planner(network, actor, |planner| planner.find_lease_end(&head))
    };
    for actor in [Watcher(0), Watcher(1), User(0)] {
        network.mine_blocks(100);
        let expected = network.get_height().add_blocks(network.config.parameters.cosigner_lease);
        network.mine_renewal(actor);
        assert!(find_lease_end(&network, actor) >= Some(expected));
    }
    network.execute_action(User(0), Action::Leave).unwrap();
    assert_eq!(find_lease_end(&network, User(0)), None);
}

#[test]
fn leaver_retires_and_renews_for_as_long_as_it_may_have_vaults() {
    let mut network = start_network();
    network.deposit(Watcher(2), network.config.parameters.watcher_stake);
    network.mine_admission(Watcher(2));
    assert_eq!(plan_steps(&network, &network, Watcher(2)), (Some(LeaseStep::Renew), None));
    network.execute_action(Watcher(2), network.build_join(Watcher(2), &[])).unwrap();
    let steps = [2, 1, 0].map(Watcher).map(|leaver| {
        network.execute_action(leaver, Action::Leave).unwrap();
        mine_planned_step(&mut network, leaver).is_some()
    });
    assert_eq!(steps, [true, true, false]);
    let plan_leases = |it: &TestNetwork| [1, 2].map(|index| plan_steps(it, it, Watcher(index)).0);
    assert_eq!(plan_leases(&network), [Some(LeaseStep::Renew); 2]);
    network.mine_blocks(network.config.parameters.certificate_lifetime);
    network.mine_renewal(Watcher(2));
    assert_eq!(plan_leases(&network), [LeaseStep::Renew, LeaseStep::Terminate].map(Some));
}

/// Mines until a silent watcher would be overdue, with every step that two honest watchers plan.
fn run_honest_watchers(network: &mut TestNetwork) {
    let parameters = network.config.parameters.clone();
    for _ in 0..parameters.get_pass_over_delay() / parameters.challenge_window + 4 {
        for watcher in [Watcher(0), Watcher(1)] {
            mine_planned_step(network, watcher);
            if plan_steps(network, network, watcher).0 == Some(LeaseStep::Renew) {
                network.mine_renewal(watcher);
            }
        }
        let announcement = RegistryTag::Announcement(vec![Watcher(1).get_address()]);
        let announcement = network.build_registry_post(announcement, Amount::ZERO);
        network.mine_block(vec![announcement]);
        network.mine_blocks(parameters.challenge_window);
    }
}

fn list_cosigning(network: &TestNetwork) -> [bool; 3] {
    let registry = schedule::get_registry(&network.state);
    [0, 1, 2].map(|index| registry.is_cosigning(&Watcher(index).get_address()))
}

#[test]
fn quorum_that_censors_a_join_removes_neither_the_entrant_nor_its_predecessor() {
    let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
    network.fund_genesis();
    network.deposit(Watcher(1), network.config.parameters.watcher_stake);
    network.execute_action(Watcher(0), Action::Leave).unwrap();
    network.mine_admission(Watcher(1));
    let is_overdue = |network: &_| run_planner(network, Watcher(1), |it| it.is_join_overdue());
    assert!(!is_overdue(&network));
    run_honest_watchers(&mut network);
    assert!(is_overdue(&network));

    let signers = [Operator(0), Operator(1), Operator(2), Watcher(2)];
    let change = Change::Admit(Watcher(2).get_address());
    let appointment = network.build_registry_change(change, &signers);
    network.mine_block(vec![appointment]);
    assert_eq!(list_cosigning(&network), [true, true, false]);

    network.execute_action(Watcher(1), network.build_join(Watcher(1), &[])).unwrap();
    network.mine_blocks(1);
    mine_planned_step(&mut network, Watcher(0));
    assert_eq!(list_cosigning(&network), [false, true, false]);
    assert!(!is_overdue(&network));
}

#[test]
fn survivor_announces_and_then_passes_over_a_silent_watcher() {
    let mut network = start_network();
    let parameters = network.config.parameters.clone();
    let steps =
        [0, parameters.cosigner_lease, parameters.get_pass_over_delay()].map(|block_count| {
            network.mine_blocks(block_count);
            mine_planned_step(&mut network, Watcher(0))
        });
    let announcement = MembershipStep::Announce(vec![Watcher(1).get_address()]);
    let change = MembershipStep::Change(Change::PassOver { survivor: Watcher(0).get_address() });
    assert_eq!(steps, [None, Some(announcement), Some(change)]);
}

#[test]
fn entrant_needs_the_data_of_each_checkpoint_that_precedes_its_entry() {
    let mut network = start_network();
    network.post_checkpoint();
    network.mine_admission(Watcher(2));
    network.post_checkpoint();
    let entry =
        *schedule::get_registry(&network.state).get_entry(&Watcher(2).get_address()).unwrap();
    let results = [0, 1].map(|missing_index| {
        find_missing_predecessor(&network.state, &entry, |it| it.index != missing_index).is_some()
    });
    assert_eq!(results, [true, false]);
}

/// The ledger refunds the assignee of a stolen vault, so the loss would be the bridge's.
#[test]
fn retired_watcher_keeps_its_lease_for_a_vault_that_its_assignee_never_claims() {
    let (mut network, leaver, assignee) = (start_network(), Watcher(2), Actor::Operator(0));
    let parameters = network.config.parameters.clone();
    network.deposit(leaver, parameters.watcher_stake);
    network.mine_admission(leaver);
    network.execute_action(leaver, network.build_join(leaver, &[])).unwrap();
    network.mine_blocks(1);
    let vault_indexes = vec![network.deposit(assignee, parameters.max_vault_amount).index];
    network.execute_action(assignee, Action::Redeem { vault_indexes }).unwrap();
    network.execute_action(leaver, Action::Leave).unwrap();
    mine_planned_step(&mut network, leaver).unwrap();
    network.mine_blocks(parameters.inclusion_timeout + 2 * parameters.claim_timeout);
    network.mine_renewal(leaver);
    assert_eq!(plan_steps(&network, &network, leaver).0, Some(LeaseStep::Renew));
}

#[test]
fn leaver_passes_over_a_silent_watcher_and_retires_for_its_replacement() {
    let (mut network, leaver, entrant) = (start_network(), Watcher(0), Watcher(2));
    let parameters = network.config.parameters.clone();
    network.deposit(entrant, parameters.watcher_stake);
    network.mine_blocks(parameters.cosigner_lease);
    network.execute_action(leaver, Action::Leave).unwrap();
    for block_count in [0, parameters.get_pass_over_delay()] {
        network.mine_blocks(block_count);
        network.mine_renewal(leaver);
        mine_planned_step(&mut network, leaver);
    }
    assert_eq!(list_cosigning(&network), [true, false, false]);

    let change = Change::Admit(entrant.get_address());
    let admission = network.build_registry_change(change, &[leaver, entrant]);
    network.mine_block(vec![admission]);
    network.execute_action(entrant, network.build_join(entrant, &[])).unwrap();
    network.mine_blocks(1);
    mine_planned_step(&mut network, leaver);
    assert_eq!(list_cosigning(&network), [false, false, true]);
}
