//! Who extends the log after a quorum has vanished or was slashed.

use std::ops::Range;

use tovana_ledger::Queries;
use tovana_ledger::schedule::{self, Mode, Quorum};
use tovana_ledger::testkit::Actor::{Operator, User};
use tovana_ledger::testkit::TestNetwork;
use tovana_protocol::base::{Tag, Takeover};
use tovana_protocol::{
    Action, Amount, Committee, Era, Operation, Parameters, SecretKey, SignedAction, VaultIndex,
};

use super::seats::post_heartbeats;
use super::{ERA, ERAS, start_network, start_with_parameters};
use crate::claims::mine_claim;

fn derive_keys(indexes: Range<u32>) -> Vec<SecretKey> {
    let mut keys: Vec<_> = indexes.map(|index| Operator(index).derive_key()).collect();
    keys.sort_by_key(SecretKey::get_address);
    keys
}

/// Mines a checkpoint by `voters` of a `committee` that names itself. Returns whether it is admitted.
fn post_checkpoint(network: &mut TestNetwork, committee: Range<u32>, voters: Range<u32>) -> bool {
    let keys = derive_keys(committee);
    let committee: Committee = keys.iter().map(SecretKey::get_address).collect();
    let mut quorum = Quorum::new(&network.genesis, keys);
    quorum.header.epoch = network.quorum.header.epoch;
    quorum.header.next_committee = committee.compute_digest();
    network.quorum.segments.iter().for_each(|segment| quorum.append_segment(segment.clone()));
    let start = schedule::get_admitted_position(&network.state).log.get_leaf_count();
    let mut checkpoint = quorum.sign_checkpoint(start);
    let voters: Vec<_> = voters.map(|index| Operator(index).get_address()).collect();
    let votes = &mut checkpoint.certified_header.certificate.votes;
    votes.retain(|(index, _)| voters.contains(&committee.get_operators()[usize::from(*index)]));
    network.mine_tag(&Tag::Checkpoint(checkpoint.into()));
    schedule::get_last_checkpoint_height(&network.state) == network.get_height()
}

fn draft_takeover(network: &TestNetwork) -> Option<Takeover> {
    schedule::draft_takeover(&network.state, &network.state)
}

fn post_takeover(network: &mut TestNetwork, mut takeover: Takeover, voters: Range<u32>) -> bool {
    let message = takeover.build_vote_message(&network.config.network_id);
    let (certified, operators) =
        (&mut takeover.certified_header, takeover.committee.get_operators());
    for key in derive_keys(voters) {
        let index = operators.binary_search(&key.get_address()).unwrap();
        certified.certificate.votes.push((index as u8, key.sign_message(&message)));
    }
    network.mine_tag(&Tag::Takeover(takeover.into()));
    schedule::list_takeovers(&network.state).any(|record| record.height == network.get_height())
}

/// Returns a network of 10 operators in forced progress.
fn lose_quorum(era: Era, live_count: u32) -> TestNetwork {
    let mut network = start_network(era, 10);
    network.mine_tag(&Tag::Operations(Vec::new()));
    post_heartbeats(&mut network, live_count, 7);
    assert_eq!(draft_takeover(&network), None, "forced progress has not started");
    post_heartbeats(&mut network, live_count, 1);
    network.mine_blocks(1);
    network
}

#[test]
fn majority_resumes_after_more_than_a_third_has_vanished() {
    assert_eq!(draft_takeover(&lose_quorum(Era::One, 6)), None);
    assert_eq!(draft_takeover(&lose_quorum(ERA, 5)), None);
    let network = &mut lose_quorum(ERA, 6);
    let draft = draft_takeover(network).unwrap();
    assert!(!post_checkpoint(network, 0..6, 0..6));
    assert!(!post_takeover(network, draft.clone(), 0..4));
    let edits: [fn(&mut Takeover); 4] = [
        |takeover| takeover.certified_header.header.segment_count += 1,
        |takeover| takeover.certified_header.header.epoch = 0,
        |takeover| takeover.certified_header.certificate.view = 1,
        |takeover| takeover.committee = (0..5).map(|it| Operator(it).get_address()).collect(),
    ];
    for edit in edits {
        let mut edited = draft.clone();
        edit(&mut edited);
        assert!(!post_takeover(network, edited, 0..5));
    }
    assert!(post_takeover(network, draft.clone(), 0..5));
    assert!(!post_takeover(network, draft.clone(), 0..5));
    network.quorum.header.epoch = draft.certified_header.header.epoch;
    assert!(!post_checkpoint(network, 0..6, 0..6));
    network.quorum.header.epoch += 1;
    assert!(!post_checkpoint(network, 0..10, 0..10));
    assert!(post_checkpoint(network, 0..6, 0..5));
    network.mine_blocks(1);
    assert_eq!(schedule::get_progress(&network.state).mode, Mode::Normal);
}

#[test]
fn longer_certified_log_cancels_a_takeover() {
    let network = &mut lose_quorum(ERA, 6);
    let draft = draft_takeover(network).unwrap();
    assert!(post_checkpoint(network, 0..10, 3..10));
    assert!(!post_takeover(network, draft, 0..6));
}

#[test]
fn slashed_quorum_that_keeps_checkpointing_loses_the_side_chain() {
    let network = &mut start_network(ERA, 13);
    (0..9).for_each(|index| assert!(!mine_claim(network, Operator(index), VaultIndex(0))));
    let mut admitted_count = 0;
    while draft_takeover(network).is_none() {
        assert!(admitted_count <= 2, "the slashed operators still checkpoint");
        network.mine_tag(&Tag::Operations(Vec::new()));
        admitted_count += u32::from(post_checkpoint(network, 0..13, 0..9));
        network.mine_blocks(network.config.parameters.epoch_length);
    }
    assert!(post_takeover(network, draft_takeover(network).unwrap(), 9..12));
    network.quorum.header.epoch = u64::MAX;
    assert!(!post_checkpoint(network, 0..13, 0..9) && post_checkpoint(network, 9..13, 9..12));
}

#[test]
fn slashed_voters_need_more_than_a_third_of_the_elected_committee_only_in_era_2() {
    let run_history = |era| {
        let mut network = start_network(era, 13);
        (0..9).for_each(|index| assert!(!mine_claim(&mut network, Operator(index), VaultIndex(0))));
        for _ in 0..3 {
            network.mine_blocks(network.config.parameters.epoch_length);
            assert!(post_checkpoint(&mut network, 0..13, 0..13));
        }
        [0..9, 1..10, 2..11].map(|voters| post_checkpoint(&mut network.clone(), 0..13, voters))
    };
    assert_eq!(ERAS.map(run_history), [[true; 3], [false, false, true]]);
}

#[test]
fn head_judges_a_claim_true_that_only_a_forced_import_backs() {
    let run_history = |era| {
        let mut network = start_network(era, 4);
        let vault = network.deposit(Operator(0), Amount(1_000_000));
        let redeem = Action::Redeem { vault_indexes: vec![vault.index] };
        let posted = network.build_posted(&[network.sign_action(Operator(0), redeem)]);
        network.mine_block(vec![posted]);
        network.mine_blocks(2 * network.config.parameters.inclusion_timeout);
        mine_claim(&mut network, Operator(0), vault.index)
    };
    assert_eq!(ERAS.map(run_history), [false, true]);
}

#[test]
fn only_a_failing_action_is_skipped_and_only_after_a_recent_takeover() {
    let network = &mut lose_quorum(ERA, 6);
    let (network_id, recipient) = (network.config.network_id, User(1).get_address());
    let sign_transfer = |user, nonce, amount| {
        let transfer = Action::Transfer { recipient, amount: Amount(amount) };
        SignedAction::sign(&network_id, &User(user).derive_key(), nonce, transfer)
    };
    let assert_refused = |network: &mut TestNetwork, signed: SignedAction, expected| {
        let error = network.execute_operation(&Operation::SkipAction(signed.into())).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    };
    let unfunded = sign_transfer(0, 0, 1 << 60);
    assert_refused(network, unfunded.clone(), "no takeover");
    assert!(post_takeover(network, draft_takeover(network).unwrap(), 0..5));
    assert_refused(network, sign_transfer(0, 0, 1), "would succeed");
    assert_refused(network, sign_transfer(0, 1, 1 << 60), "nonce");
    assert_refused(network, sign_transfer(99, 0, 1), "no account");
    assert_refused(network, SignedAction { sender: recipient, ..unfunded.clone() }, "signature");
    let skip = Operation::SkipAction(unfunded.clone().into());
    let posted = network.build_posted(std::slice::from_ref(&skip));
    network.mine_block(vec![posted]);

    let balance = network.get_balance(User(0));
    network.execute_operation(&skip).unwrap();
    let account = network.state.get_account(&unfunded.sender);
    assert_eq!((account.nonce, account.balance), (1, balance));
    assert_refused(network, unfunded, "nonce");
    network.mine_blocks(network.config.parameters.inclusion_timeout);
    assert_refused(network, sign_transfer(0, 1, 1 << 60), "no takeover");
}

#[test]
fn seated_operator_starts_forced_progress_after_every_watcher_is_gone() {
    let defaults =
        Parameters { max_availability_delay: 40, inclusion_timeout: 400, ..Parameters::default() };
    let mut network = start_with_parameters(ERA, 4, defaults);
    network.seals_deadlines = false;
    let posted_height = network.mine_tag(&Tag::Operations(Vec::new())).height;
    network.mine_blocks(network.config.parameters.get_operator_seal_age());
    let is_forced = [User(0), Operator(3)].map(|signer| {
        let seal = network.build_seal(signer, posted_height);
        network.mine_block(vec![seal]);
        network.mine_blocks(1);
        schedule::get_progress(&network.state).mode != Mode::Normal
    });
    assert_eq!(is_forced, [ERA < Era::Three, true]);
}
