//! What era 2 changes. An array of two expected values lists era 1 first.

use crate::testkit::compare_eras;
use tovana_protocol::base::{MAX_BLOCK_TRANSACTIONS, MAX_TRANSACTION_BYTES, TxIn};

use tovana_protocol::{
    Action, OPERATION_PREFIX_BYTES, Operation, Payment, PaymentIdentity, PaymentKind, SignedAction,
    encode,
};

use super::*;
use crate::cost::{EMPTY_BLOCK_COST, MAX_HEIGHT_COST};

impl Fixture {
    fn get_admitted_count(&self) -> u64 {
        get_admitted_position(&self.store).log.get_leaf_count()
    }

    fn count_demanded(&self) -> usize {
        let pending = list_pending_checkpoints(&self.store);
        pending.filter(|it| it.availability != Availability::NotDemanded).count()
    }

    /// Fills the current block with the costliest transactions.
    fn fill_block(&mut self, tag: Option<&Tag>) {
        let input = TxIn::new(OutPoint { txid: Txid([0; 32]), vout: 0 }, 0);
        let output =
            TxOut { amount: Amount::ZERO, script: vec![0; MAX_TRANSACTION_BYTES - 41_009] };
        let transaction = Transaction::new(vec![input; 1_000], vec![output]);
        for _ in 0..MAX_BLOCK_TRANSACTIONS {
            meter_transaction(&mut self.store, self.progress.height, &transaction, tag);
        }
    }
}

/// In every block, an attacker first checkpoints the next old header.
#[test]
fn longer_checkpoint_is_admitted_whatever_raced_it() {
    let run_history = |era| {
        let mut fixture = Fixture::from_era(era);
        let mut attacker = fixture.quorum.clone();
        let segment = Segment::Operations(vec![vec![0]]);
        (0..1_000).for_each(|_| fixture.quorum.append_segment(segment.clone()));
        let honest = Tag::Checkpoint(fixture.quorum.sign_checkpoint(0).into());
        for height in 11..=16 {
            fixture.advance_to(height);
            attacker.append_segment(segment.clone());
            let stale = attacker.sign_checkpoint(fixture.get_admitted_count());
            fixture.observe(Tag::Checkpoint(stale.into())).unwrap();
        }
        let _ = fixture.observe(honest);
        fixture.advance_to(16 + WINDOW).segment_count
    };
    assert_eq!(compare_eras(run_history), [6, 1_000]);
}

#[test]
fn checkpoint_is_not_demandable_while_it_can_be_replaced() {
    let mut fixture = Fixture::from_era(Era::NEWEST);
    fixture.post_checkpoint(1).unwrap();
    fixture.demand(WATCHER_SEED, 0).unwrap();
    assert_eq!(fixture.count_demanded(), 0);
    fixture.post_checkpoint(2).unwrap();
    fixture.advance_to(11);
    fixture.demand(WATCHER_SEED, 0).unwrap();
    let pending = list_pending_checkpoints(&fixture.store).map(|it| it.availability);
    assert!(pending.eq([Availability::Demanded { missing_count: 3 }]));
}

#[test]
fn log_with_another_prefix_cannot_be_posted_and_is_voided() {
    let mut fixture = Fixture::from_era(Era::NEWEST);
    let mut fork = fixture.quorum.clone();
    fixture.post_checkpoint(3).unwrap();
    fixture.advance_to(11);
    (1..=5).for_each(|height| fork.append_segment(Segment::Import(BaseHeight(height))));
    fixture.observe(Tag::Checkpoint(fork.sign_checkpoint(3).into())).unwrap();
    fixture.advance_to(12);
    fixture.demand(WATCHER_SEED, 1).unwrap();
    let post = Tag::PostedSegments(fork.build_posts(1, 3..5).remove(0));
    assert_eq!(fixture.observe(post.clone()), Err(ScheduleError::WrongSegments(3)));
    assert_eq!(fixture.advance_to(12 + WINDOW + DELAY).segment_count, 3);
    assert_eq!(
        (fixture.get_admitted_count(), fixture.observe(post)),
        (3, Err(ScheduleError::NotDemanded(1)))
    );
}

#[test]
fn abandoned_fork_cannot_follow_a_newer_checkpoint() {
    let mut fixture = Fixture::from_era(Era::NEWEST);
    let mut fork = fixture.quorum.clone();
    (1..=5).for_each(|height| fork.append_segment(Segment::Import(BaseHeight(height))));
    fixture.quorum.append_segment(Segment::Import(BaseHeight(6)));
    fixture.post_checkpoint(0).unwrap();
    let result = fixture.observe(Tag::Checkpoint(fork.sign_checkpoint(0).into()));
    assert_eq!(result, Err(ScheduleError::NotAnExtension { segment_count: 5 }));
}

#[test]
fn delayed_checkpoints_settle_16_at_a_height() {
    let run_history = |era| {
        let mut fixture = Fixture::from_era(era);
        for height in 11..=30 {
            fixture.post_checkpoint(1).unwrap();
            fixture.advance_to(height);
        }
        fixture.demand(WATCHER_SEED, 0).unwrap();
        fixture.advance_to(1_000);
        fixture
            .observe(Tag::PostedSegments(fixture.quorum.build_posts(0, 0..1).remove(0)))
            .unwrap();
        [1_001, 1_002].map(|height| fixture.advance_to(height).segment_count)
    };
    assert_eq!(compare_eras(run_history), [[1, 2], [16, 20]]);
}

#[test]
fn checkpoint_takes_as_many_heights_as_its_declared_cost() {
    for era in [Era::Two, Era::NEWEST] {
        let mut fixture = Fixture::from_era(era);
        fixture.quorum.header.base_height = BaseHeight(9);
        fixture.quorum.header.byte_count =
            count_bytes_of_cost(era, 2 * MAX_HEIGHT_COST - 9 * EMPTY_BLOCK_COST);
        fixture.post_checkpoint(1).unwrap();
        let counts = [0, 1, 2].map(|delay| fixture.advance_to(10 + WINDOW + delay).segment_count);
        assert_eq!((counts, fixture.progress.forced_height), ([0, 0, 1], BaseHeight(9)));
    }
}

/// Each base block has a checkpoint of one minute of keyed payments, in 20 side blocks a second.
#[test]
fn settlement_keeps_up_with_10_000_keyed_payments_a_second_from_era_3_on() {
    let payment = Payment {
        identity: PaymentIdentity::from_key(Digest::ZERO),
        reference: "x".repeat(8),
        kind: PaymentKind::Transfer { recipient: Address([0; 32]), amount: Amount(1) },
    };
    let pending_counts = [Era::Two, Era::NEWEST].map(|era| {
        let mut fixture = Fixture::from_era(era);
        let (network_id, action) =
            (fixture.genesis.compute_network_id(), Action::Pay(payment.clone().into()));
        let signed = SignedAction::sign(&network_id, &derive_key(0), 0, action);
        let payment_bytes = OPERATION_PREFIX_BYTES + encode(&Operation::from(signed)).len();
        for height in 10..20 {
            fixture.advance_to(height);
            fixture.quorum.header.byte_count += 600_000 * payment_bytes as u64;
            fixture.quorum.header.base_height = BaseHeight(height - 1);
            fixture.post_checkpoint(600_000 / 256 + 20 * 60).unwrap();
        }
        fixture.advance_to(20 + WINDOW);
        list_pending_checkpoints(&fixture.store).count()
    });
    assert_eq!(pending_counts, [6, 0]);
}

#[test]
fn receipt_margin_includes_the_heights_of_execution() {
    for checkpoint_count in 0..=2 {
        let check_receipts = |height_count: u64| {
            let mut fixture = Fixture::from_era(Era::NEWEST);
            fixture.observe(Tag::Operations(Vec::new())).unwrap();
            fixture.advance_to(10 + TIMEOUT - (WINDOW / 4 + WINDOW + DELAY) - 100);
            // Bytes that no checkpoint has declared yet count in full.
            let era = if checkpoint_count == 0 { Era::Two } else { Era::NEWEST };
            fixture.quorum.header.byte_count =
                count_bytes_of_cost(era, height_count * MAX_HEIGHT_COST);
            for _ in 0..checkpoint_count {
                fixture.post_checkpoint(1).unwrap();
            }
            fixture.check_receipts().is_ok()
        };
        // The imports take 13.5 heights.
        assert_eq!([85, 86].map(check_receipts), [true, false]);
    }
}

#[test]
fn costly_blocks_have_a_deadline_and_are_forced_within_the_budget() {
    for (tag, expected) in [(None, [12, 15]), (Some(Tag::Operations(Vec::new())), [10, 12])] {
        let mut fixture = Fixture::from_era(Era::NEWEST);
        for height in 11..=20 {
            fixture.fill_block(tag.as_ref());
            fixture.advance_to(height);
        }
        fixture.post_seal(WATCHER_SEED, 11).unwrap();
        assert_eq!([10, 11].map(|it| fixture.advance_to(it + TIMEOUT).forced_height.0), expected);
    }
}

#[test]
fn one_demand_covers_a_bounded_number_of_checkpoints() {
    let run_history = |era| {
        let mut fixture = Fixture::from_era(era);
        for height in 11..=310 {
            fixture.post_checkpoint(1).unwrap();
            fixture.advance_to(height);
        }
        let (network_id, key) = (fixture.genesis.compute_network_id(), derive_key(WATCHER_SEED));
        fixture
            .observe(Tag::WatcherDemand(WatcherDemand::sign(&network_id, &key, 0, u64::MAX)))
            .unwrap();
        fixture.count_demanded()
    };
    assert_eq!(compare_eras(run_history), [300, MAX_DEMANDED_CHECKPOINTS]);
}

#[test]
fn overstated_size_neither_raises_the_demand_price_nor_pays_the_poster() {
    let run_history = |era| {
        let mut fixture = Fixture::from_era(era);
        fixture.quorum.header.byte_count = 47_000_000_000;
        fixture.post_checkpoint(1).unwrap();
        fixture.advance_to(11);
        let (checkpoint, rules) =
            (get_checkpoint(&fixture.store, 0).unwrap(), Rules::from_genesis(&fixture.genesis));
        let price = checkpoint.compute_demand_price(&rules, &fixture.genesis.parameters);
        let outputs = checkpoint.build_demand_outputs(price).into();
        fixture.observe_outputs(&Tag::PaidDemand { checkpoint_index: 0 }, outputs).unwrap();
        [price.payment.0, price.burn.0]
    };
    assert_eq!(compare_eras(run_history), [[12_051_300_000; 2], [0, 10_000_000]]);
}

/// A quorum fills the blocks before its resumption, and declares the most data that is admissible.
#[test]
fn slow_resumption_does_not_delay_a_posted_operation() {
    let (mut fixture, tag) = (Fixture::from_era(Era::NEWEST), Tag::Operations(Vec::new()));
    for height in 11..=11 + TIMEOUT {
        fixture.fill_block(Some(&tag));
        fixture.advance_to(height);
        fixture.post_seal(WATCHER_SEED, height - 1).unwrap();
    }
    fixture.quorum.header.base_height = BaseHeight(10 + TIMEOUT);
    fixture.quorum.header.byte_count = fixture.genesis.parameters.get_max_unsettled_bytes() - 1_000;
    fixture.post_checkpoint(1).unwrap();
    let exit_height = fixture.advance_to(12 + TIMEOUT).height;
    assert!(matches!(fixture.progress.mode, Mode::Resuming { .. }));
    fixture.post_sealed_operation();
    let is_imported =
        |delay: &u32| fixture.advance_to(exit_height.0 + delay).forced_height >= exit_height;
    assert_eq!((0..2 * TIMEOUT).find(is_imported), Some(TIMEOUT));
}
