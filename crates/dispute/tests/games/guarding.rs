//! A guilty claimant floods its guard with Claims, withholds signatures, and voids its own Claims.

use std::collections::{BTreeMap, BTreeSet};

use tovana_dispute::guarding::{Action, ClaimantGuard, Event, GuardedChannel, RejectTurn, View};
use tovana_dispute::{FalseClaim, FinalizedChain, MoveKind, RepayTimelocks};
use tovana_keys::ToBitcoin;
use tovana_protocol::base::{SEQUENCE_FINAL, Transaction, TxIn, TxOut};
use tovana_protocol::graph::FanOutTree;
use tovana_protocol::{Amount, BaseHeight, Era, Signature, VaultIndex};

use crate::support::{Fixture, PARAMETERS, Party, Simulation, get_claim_tree, get_claimant_keys};

struct TestView {
    simulation: Simulation,
    claims: Vec<FalseClaim>,
    vault_indexes: BTreeSet<VaultIndex>,
    funded_amounts: BTreeMap<VaultIndex, Amount>,
    signatures: BTreeMap<VaultIndex, Signature>,
    lag_blocks: Option<u32>,
    turn: Option<RejectTurn>,
    timelocks: RepayTimelocks,
    relies_on_registration: bool,
}

impl View for TestView {
    fn get_chain(&self) -> &impl FinalizedChain {
        &self.simulation
    }

    fn get_finalized_height(&self) -> BaseHeight {
        BaseHeight(self.simulation.get_next_height() - PARAMETERS.confirmations)
    }

    fn get_settlement_lag_blocks(&self) -> Option<u32> {
        self.lag_blocks
    }

    fn is_exposed(&self, index: VaultIndex) -> bool {
        self.vault_indexes.contains(&index)
    }

    fn find_funded_amount(&self, index: VaultIndex) -> Option<Amount> {
        self.funded_amounts.get(&index).copied()
    }

    fn relies_on_registration(&self) -> bool {
        self.relies_on_registration
    }

    fn find_reject_signature(&self, _: &FanOutTree, index: VaultIndex) -> Option<Signature> {
        self.signatures.get(&index).copied()
    }

    fn get_reject_turn(&self) -> Option<RejectTurn> {
        self.turn
    }
}

impl TestView {
    /// Each index has a false Claim, a vault and a stored signature.
    fn new(indexes: &[u32]) -> Self {
        let mut simulation = Simulation::new();
        let mut claims = simulation.file_claims(Fixture::get_guilty(), indexes);
        let take_signature =
            |claim: &mut FalseClaim| (claim.vault_index, claim.reject_signature.take().unwrap());
        let signatures: BTreeMap<_, _> = claims.iter_mut().map(take_signature).collect();
        let vault_indexes = signatures.keys().copied().collect();
        Self {
            simulation,
            claims,
            vault_indexes,
            funded_amounts: BTreeMap::new(),
            signatures,
            lag_blocks: Some(0),
            turn: None,
            relies_on_registration: false,
            timelocks: RepayTimelocks::new(Era::One, &PARAMETERS, VaultIndex(0)),
        }
    }

    fn win_game(&mut self) {
        let mut challenger = Party::build_honest_challenger(Fixture::get_guilty());
        self.simulation.run_game(Fixture::get_guilty(), |simulation| challenger.play(simulation));
    }

    fn start_guard(&self) -> (ClaimantGuard, Vec<Action>) {
        let fixture = Fixture::get_guilty();
        let channel = GuardedChannel {
            root: fixture.get_statement().channel_root,
            challenge_txid: fixture.graph.get_challenge_txid(),
            rejecter: fixture.build_rejecter(),
        };
        let mut guard = ClaimantGuard::new(
            PARAMETERS.clone(),
            self.timelocks,
            get_claim_tree().key,
            self.claims[0].height,
        );
        let held = Event::ChannelHeld(fixture.offer.compute_id(), channel.into());
        guard.process_event(self, held).unwrap();
        let actions = guard.process_event(self, Event::ClaimsJudgedFalse(self.claims.clone()));
        (guard, actions.unwrap())
    }
}

fn list_rejected_indexes(actions: &[Action]) -> Vec<u32> {
    let mut indexes = Vec::new();
    for action in actions {
        let Action::SendRejects(moves) = action else { continue };
        for next_move in moves {
            if let MoveKind::Reject(index) = next_move.kind {
                indexes.push(index.0);
            }
        }
    }
    indexes
}

#[test]
fn a_challenge_waits_for_a_current_view_and_a_game_in_play_does_not() {
    let mut view = TestView::new(&[1]);
    let is_playing =
        |view: &TestView| matches!(view.start_guard().1[..], [Action::PlayGame { .. }]);
    for (lag_blocks, expected) in [(Some(15), true), (Some(16), false), (None, false)] {
        view.lag_blocks = lag_blocks;
        assert_eq!(is_playing(&view), expected, "{lag_blocks:?}");
        assert_eq!(view.start_guard().0.is_challenge_delayed(), !expected);
    }
    Party::build_honest_challenger(Fixture::get_guilty()).play(&mut view.simulation);
    view.simulation.finalize_mempool();
    assert!(is_playing(&view));
}

#[test]
fn a_claim_costs_no_reject_and_no_call_until_it_has_a_vault() {
    let mut view = TestView::new(&[1, 2, 3]);
    view.vault_indexes = [VaultIndex(1)].into();
    view.signatures.remove(&VaultIndex(3));
    view.win_game();
    let (mut guard, actions) = view.start_guard();
    assert_eq!((actions.len(), list_rejected_indexes(&actions)), (1, vec![1]));
    assert_eq!((sum_unsent_weights(&guard), guard.count_unprotected_claims()), (0, 0));

    view.vault_indexes.insert(VaultIndex(2));
    view.simulation.ledger.mine_blocks(PARAMETERS.select_timeout);
    assert_eq!(
        list_rejected_indexes(&guard.process_event(&view, Event::ViewChanged).unwrap()),
        [2]
    );
}

#[test]
fn a_withheld_signature_delays_only_its_own_reject() {
    let mut view = TestView::new(&[1, 2]);
    let (index, wrong_signature) = (VaultIndex(1), view.signatures[&VaultIndex(2)]);
    let signature = view.signatures.insert(index, wrong_signature).unwrap();
    view.win_game();
    let (mut guard, actions) = view.start_guard();
    assert_eq!(list_rejected_indexes(&actions), [2]);
    assert!(matches!(&actions[1], Action::FetchSignatures(_, indexes) if *indexes == [index]));

    let id = Fixture::get_guilty().offer.compute_id();
    for (answer, expected) in [(wrong_signature, vec![]), (signature, vec![1])] {
        assert_eq!(guard.count_unprotected_claims(), 1);
        let event = Event::SignaturesFetched(id, vec![(index, answer)]);
        assert_eq!(list_rejected_indexes(&guard.process_event(&view, event).unwrap()), expected);
    }
    assert_eq!(guard.count_unprotected_claims(), 0);
}

#[test]
fn the_claimants_own_spend_voids_a_claim_once_it_is_final() {
    let mut view = TestView::new(&[1, 2]);
    view.win_game();
    let key = get_claimant_keys().claim;
    let output = TxOut::to_key(key.get_output_key(), Amount::ZERO);
    let input = TxIn::new(view.claims[0].get_connector(), SEQUENCE_FINAL);
    let mut spend = Transaction::new(vec![input], vec![output.clone()]).to_bitcoin();
    key.sign_input(&mut spend, 0, &[output.to_bitcoin()]);
    view.simulation.ledger.submit_transaction(spend).unwrap();
    view.simulation.ledger.mine_block();
    assert_eq!(list_rejected_indexes(&view.start_guard().1), [1, 2]);
    view.simulation.finalize_mempool();
    assert_eq!(list_rejected_indexes(&view.start_guard().1), [2]);
}

#[test]
fn each_of_40_operators_has_its_own_turn_and_the_last_is_in_time() {
    let mut view = TestView::new(&[1]);
    let mut guards: Vec<_> = (0..40).map(|_| view.start_guard().0).collect();
    view.win_game();
    let mut heights = vec![view.get_finalized_height().0];
    for _ in 0..PARAMETERS.claim_timeout - PARAMETERS.game_timeout {
        for (index, guard) in (0..).zip(&mut guards) {
            view.turn = Some(RejectTurn { index, count: 40 });
            let actions = guard.process_event(&view, Event::ViewChanged).unwrap();
            heights.extend((!actions.is_empty()).then_some(view.get_finalized_height().0));
        }
        view.simulation.ledger.mine_block();
    }
    assert_eq!(heights.len(), 41);
    // A Reject that confirms at once is final before the next turn.
    assert!(heights.is_sorted_by(|left, right| left + 2 * PARAMETERS.confirmations < *right));
    let deadline = view.claims[0].height.0 + PARAMETERS.claim_timeout;
    assert!(heights[40] + PARAMETERS.reject_window / 2 < deadline, "{heights:?}");
}

#[test]
fn a_claim_without_a_vault_is_kept_while_a_vault_could_still_settle() {
    let max_age_blocks = PARAMETERS.certificate_lifetime + 2 * PARAMETERS.inclusion_timeout;
    let mut view = TestView::new(&[1]);
    let vault_indexes = std::mem::take(&mut view.vault_indexes);
    let expiry = view.claims[0].height.add_blocks(max_age_blocks);
    view.simulation.mine_until_next_height(expiry.0 + PARAMETERS.confirmations);
    let guards = [1, 0].map(|lag_blocks| {
        view.lag_blocks = Some(lag_blocks);
        view.start_guard().0
    });
    view.vault_indexes = vault_indexes;
    view.simulation.ledger.mine_blocks(PARAMETERS.select_timeout);
    let open_counts = guards.map(|mut guard| {
        guard.process_event(&view, Event::ViewChanged).unwrap();
        sum_unsent_weights(&guard)
    });
    assert_eq!(open_counts, [1, 0]);
}

#[test]
fn claims_under_one_tree_node_share_a_turn() {
    let mut view = TestView::new(&[0, 1, 1_023, 1_024, 1 << 23]);
    view.turn = Some(RejectTurn { index: 0, count: 3 });
    let (mut guard, mut turns) = (view.start_guard().0, Vec::new());
    view.win_game();
    for _ in 0..3 {
        view.simulation.ledger.mine_blocks(PARAMETERS.select_timeout);
        turns.push(list_rejected_indexes(&guard.process_event(&view, Event::ViewChanged).unwrap()));
    }
    assert_eq!(turns, [vec![0, 1, 1_023], vec![1_024], vec![1 << 23]]);
}

impl TestView {
    /// Confirms the first `count` Paddings of a Claim, and returns the height of the last.
    fn confirm_paddings(&mut self, claim_index: usize, count: usize) -> u32 {
        let (ledger, key) = (&mut self.simulation.ledger, get_claimant_keys().claim);
        let paddings: Vec<_> =
            tovana_bridge::sign_paddings(self.claims[claim_index].txid, &key).take(count).collect();
        let txid = paddings[count - 1].compute_txid();
        ledger.submit_package(paddings).unwrap();
        ledger.mine_blocks(PARAMETERS.select_timeout);
        ledger.get_confirmation_height(&txid).unwrap()
    }
}

fn sum_unsent_weights(guard: &ClaimantGuard) -> u8 {
    guard.iterate_unsent_urgencies().map(|urgency| urgency.chain_length).sum()
}

/// Returns the index, deadline and weight of each Reject.
fn list_urgencies(actions: &[Action]) -> Vec<(u32, u32, u8)> {
    let moves = actions.iter().flat_map(|action| match action {
        Action::SendRejects(moves) => moves.as_slice(),
        _ => &[],
    });
    let to_urgency = |it: &tovana_dispute::Move| match it.kind {
        MoveKind::Reject(index) => Some((index.0, it.deadline.0, it.weight)),
        _ => None,
    };
    moves.filter_map(to_urgency).collect()
}

#[test]
fn padded_claims_go_by_deadline_and_then_length_and_are_sent_again_when_they_grow() {
    let (mut view, timeout) = (TestView::new(&[1, 2, 3]), PARAMETERS.get_padded_claim_timeout());
    view.timelocks = RepayTimelocks::new(Era::Three, &PARAMETERS, VaultIndex(0));
    view.confirm_paddings(1, 6);
    let deadline = view.confirm_paddings(2, 7) + timeout - 1;
    view.win_game();
    let (mut guard, actions) = view.start_guard();
    assert_eq!(list_urgencies(&actions), [(3, deadline, 8), (2, u32::MAX, 7), (1, u32::MAX, 1)]);

    let deadline = view.confirm_paddings(0, 7) + timeout - 1;
    let actions = guard.process_event(&view, Event::ViewChanged).unwrap();
    assert_eq!(list_urgencies(&actions), [(1, deadline, 8)]);
    assert_eq!(sum_unsent_weights(&guard), 0);
}

#[test]
fn reject_has_the_value_of_a_funded_vault_and_is_sent_again_once_that_is_known() {
    let list_values = |actions: &[Action]| match actions {
        [Action::SendRejects(moves)] => {
            let rejects = moves.iter().filter(|it| matches!(it.kind, MoveKind::Reject(_)));
            rejects.map(|it| it.value).collect()
        }
        _ => Vec::new(),
    };
    let mut view = TestView::new(&[1, 2]);
    view.funded_amounts.insert(VaultIndex(1), Amount(1_000));
    view.win_game();
    let (mut guard, actions) = view.start_guard();
    assert_eq!(list_values(&actions), [1_024, 1]);

    view.funded_amounts.insert(VaultIndex(2), Amount(4_096));
    view.simulation.ledger.mine_blocks(PARAMETERS.select_timeout);
    assert_eq!(list_values(&guard.process_event(&view, Event::ViewChanged).unwrap()), [4_096]);
}

#[test]
fn claim_on_an_earlier_eras_vault_has_the_earlier_deadline_until_that_vault_is_swept() {
    let mut view = TestView::new(&[1, 2, 3, 4]);
    let parameters = PARAMETERS.clone().extend_for_era_2();
    view.timelocks = RepayTimelocks::new(Era::Three, &parameters, VaultIndex(4));
    let padded_deadline = view.confirm_paddings(1, 7) + parameters.get_padded_claim_timeout() - 1;
    let (mut guard, _) = view.start_guard();
    assert_eq!(sum_unsent_weights(&guard), 11);
    view.vault_indexes.remove(&VaultIndex(3));
    view.win_game();
    let actions = guard.process_event(&view, Event::ViewChanged).unwrap();
    let unpadded_deadline = view.claims[0].height.0 + parameters.claim_timeout - 1;
    assert_eq!(
        list_urgencies(&actions),
        [(2, padded_deadline, 8), (1, unpadded_deadline, 1), (3, u32::MAX, 1), (4, u32::MAX, 1)]
    );
}

#[test]
fn standing_watcher_rejects_a_complete_claim_before_its_vault_is_registered() {
    let mut view = TestView::new(&[1, 2, 3]);
    view.timelocks = RepayTimelocks::new(Era::Three, &PARAMETERS, VaultIndex(0));
    view.vault_indexes.clear();
    view.signatures.remove(&VaultIndex(3));
    for (claim_index, count) in [(0, 6), (1, 7), (2, 7)] {
        view.confirm_paddings(claim_index, count);
    }
    view.win_game();
    assert!(view.start_guard().1.is_empty());

    view.relies_on_registration = true;
    let (guard, actions) = view.start_guard();
    assert_eq!((list_rejected_indexes(&actions), guard.count_unprotected_claims()), (vec![2], 0));
    assert!(
        matches!(&actions[1], Action::FetchSignatures(_, indexes) if *indexes == [VaultIndex(3)])
    );
}
