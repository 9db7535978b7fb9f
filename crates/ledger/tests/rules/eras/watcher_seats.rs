//! Watchers' seats follow the registry.

use tovana_ledger::testkit::Actor::{self, User, Watcher};
use tovana_ledger::testkit::TestNetwork;
use tovana_ledger::{LedgerError, MemberStatus, Queries, schedule};
use tovana_protocol::base::Tag;
use tovana_protocol::registry::{Change, RegistryTag};
use tovana_protocol::{Action, Amount, MAX_COSIGNING_WATCHERS, Parameters};

use super::seats::post_heartbeats;
use super::{ERA, ERAS, get_code, join_network, start_network};
use crate::assert_refused;
use crate::membership::finish_epoch;

fn mine_change(network: &mut TestNetwork, change: Change, signer: Actor) {
    let transaction = network.build_registry_change(change, &[signer]);
    network.mine_block(vec![transaction]);
}

fn post_bond(network: &mut TestNetwork, actor: Actor) -> Result<(), LedgerError> {
    network.execute_action(actor, Action::BondWatcher { endpoint: actor.build_endpoint() })
}

#[test]
fn quorum_cannot_replace_a_watcher_as_soon_as_its_lease_lapses() {
    let run_history = |era| {
        let mut network = start_network(era, 4);
        network.deposit(Watcher(1), network.config.parameters.watcher_stake);
        network.mine_blocks(network.config.parameters.cosigner_lease);
        let operators = [0, 1, 2, 3].map(Actor::Operator);
        let signers = [&operators[..], &[Watcher(1)]].concat();
        let admission =
            network.build_registry_change(Change::Admit(Watcher(1).get_address()), &signers);
        network.mine_block(vec![admission]);
        get_code(network.execute_action(Watcher(1), network.build_join(Watcher(1), &operators)))
    };
    assert_eq!(ERAS.map(run_history), [Ok(()), Err("not_registered")]);
}

#[test]
fn seats_leases_and_free_demands_follow_the_registry() {
    let mut network = start_network(ERA, 4);
    let list_live = |it: &TestNetwork| it.state.get_roster(it.get_height()).unwrap().live_watchers;
    let [first, second] = [0, 1].map(|index| Watcher(index).get_address());
    join_network(&mut network, Watcher(1)).unwrap();
    network.mine_blocks(network.config.parameters.cosigner_lease);
    assert_eq!(list_live(&network), [second]);
    assert!(schedule::has_free_demands(&network.state, &second));

    network.mine_tag(&Tag::LeaseRenewal(network.sign_renewal(Watcher(0))));
    assert_eq!(list_live(&network), []);
    network.mine_renewal(Watcher(0));
    assert_eq!(list_live(&network), [first]);

    network.execute_action(Watcher(1), Action::Leave).unwrap();
    finish_epoch(&mut network);
    assert_eq!(network.get_member(Watcher(1)).status, MemberStatus::Leaving);
    mine_change(&mut network, Change::Retire(second), Watcher(1));
    let height = network.get_height();
    assert_eq!(network.get_member(Watcher(1)).status, MemberStatus::Left { height });
    assert_eq!(network.state.get_roster(height).unwrap().cosigning_watchers, [first]);
}

#[test]
fn silent_cosigning_watchers_lose_their_seats() {
    let run_history = |era| {
        let watcher_count = MAX_COSIGNING_WATCHERS as u32;
        let mut network = TestNetwork::from_era(era, Parameters::default(), 4, watcher_count);
        network.fund_genesis();
        network.mine_blocks(network.config.parameters.cosigner_lease);
        let silent = (0..watcher_count).map(|index| Watcher(index).get_address()).collect();
        let announcement =
            network.build_registry_post(RegistryTag::Announcement(silent), Amount::ZERO);
        network.mine_block(vec![announcement]);
        network.mine_blocks(network.config.parameters.get_pass_over_delay() - 3);
        network.mine_renewal(Watcher(0));
        [(); 2].map(|()| {
            let change = Change::PassOver { survivor: Watcher(0).get_address() };
            mine_change(&mut network, change, Watcher(0));
            network.state.get_roster(network.get_height()).unwrap().cosigning_watchers.len()
        })
    };
    assert_eq!(ERAS.map(run_history), [[16, 16], [16, 1]]);
}

#[test]
fn standing_watcher_needs_a_lease_and_loses_its_slot_without_one() {
    let run_history = |era| {
        let mut network = start_network(era, 4);
        if era == ERA {
            assert_refused(post_bond(&mut network, User(0)), "not_registered");
        }
        for actor in [User(0), User(1)] {
            network.mine_renewal(actor);
            post_bond(&mut network, actor).unwrap();
        }
        let Parameters { certificate_lifetime, epoch_length, .. } = network.config.parameters;
        for _ in 0..certificate_lifetime / epoch_length + 4 {
            network.mine_renewal(User(0));
            finish_epoch(&mut network);
        }
        [0, 1].map(|index| network.state.get_standing_watcher(&User(index).get_address()).is_some())
    };
    assert_eq!(ERAS.map(run_history), [[true, true], [true, false]]);
}

#[test]
fn late_genesis_members_keep_their_seats_until_the_ledger_opens() {
    let mut network = TestNetwork::from_era(ERA, Parameters::default(), 5, 2);
    let late_members = [Actor::Operator(4), Watcher(1)];
    network.mine_blocks(network.config.parameters.cosigner_lease);
    let announcement = RegistryTag::Announcement(vec![Watcher(1).get_address()]);
    let announcement = network.build_registry_post(announcement, Amount::ZERO);
    network.mine_block(vec![announcement]);
    post_heartbeats(&mut network, 3, 11);
    network.mine_renewal(Watcher(0));
    mine_change(&mut network, Change::PassOver { survivor: Watcher(0).get_address() }, Watcher(0));
    assert_eq!(late_members.map(|it| network.get_member(it).has_seat()), [true; 2]);
    network.fund_genesis();
    post_heartbeats(&mut network, 3, 6);
    assert_eq!(late_members.map(|it| network.get_member(it).has_seat()), [false; 2]);
}
