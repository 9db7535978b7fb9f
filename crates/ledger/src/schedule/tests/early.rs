//! Early settlement. Most tests replay a counterexample of the model in the `models` crate.

use tovana_protocol::base::Attestation;
use tovana_protocol::registry::{Change, Lease, RegistryTag};

use super::*;
use crate::cost::MAX_HEIGHT_COST;

const EARLY_WINDOW: u32 = 20;
const LEASE: u32 = 540;
const OTHER_SEED: u8 = 9;

impl Fixture {
    /// Returns the newest era at height 16, with a final checkpoint of one segment that costs about `cost`.
    fn with_final_checkpoint(cost: u64) -> Self {
        let mut fixture = Self::from_era(Era::NEWEST);
        fixture.quorum.header.byte_count = count_bytes_of_cost(Era::NEWEST, cost);
        fixture.post_checkpoint(1).unwrap();
        fixture.advance_to(16);
        fixture
    }

    fn observe_registry_tag(&mut self, tag: RegistryTag) {
        let outputs =
            tag.clone().into_outputs(&self.genesis.compute_network_id(), Amount(u64::MAX));
        self.observe_outputs(&Tag::Registry(tag.into()), outputs.into()).unwrap();
    }

    fn post_lease(&mut self, seed: u8, is_terminated: bool) {
        let (height, settled) = (self.progress.height, get_settled_committee(&self.store));
        let lease = Lease { height, settled, is_terminated };
        self.observe_registry_tag(
            lease.sign(&self.genesis.compute_network_id(), &derive_key(seed)),
        );
    }

    fn post_change(&mut self, change: Change) {
        let (network_id, keys) =
            (self.genesis.compute_network_id(), [WATCHER_SEED, OTHER_SEED].map(derive_key));
        let signed = change.sign(&network_id, get_registry(&self.store).get_revision(), &keys);
        self.observe_registry_tag(RegistryTag::Change(signed));
    }

    fn sign_attestation(&self, seed: u8) -> Tag {
        let last = list_pending_checkpoints(&self.store).last().unwrap();
        let network_id = self.genesis.compute_network_id();
        Tag::Attestation(Attestation::sign(
            &network_id,
            &derive_key(seed),
            last.index,
            last.log_root,
        ))
    }

    fn post_attestation(&mut self, seed: u8) {
        self.observe(self.sign_attestation(seed)).unwrap();
    }

    /// Advances until no checkpoint is pending, and returns that height.
    fn drain_checkpoints(&mut self) -> u32 {
        while list_pending_checkpoints(&self.store).next().is_some() {
            self.advance_to(self.progress.height.0 + 1);
        }
        self.progress.height.0
    }
}

#[test]
fn attestation_settles_its_checkpoint_and_all_earlier_ones_after_the_early_window() {
    let mut fixture = Fixture::with_final_checkpoint(0);
    fixture.post_checkpoint(1).unwrap();
    fixture.advance_to(22);
    let predict_height = |it: &Fixture| get_early_height(&it.store, &it.genesis.parameters, 0);
    assert_eq!(predict_height(&fixture), None);
    fixture.post_attestation(WATCHER_SEED);
    fixture.post_checkpoint(1).unwrap();
    for height in 22..22 + EARLY_WINDOW {
        assert_eq!(fixture.advance_to(height).segment_count, 0);
        assert_eq!(predict_height(&fixture), Some(BaseHeight(22 + EARLY_WINDOW)));
    }
    assert_eq!(fixture.advance_to(22 + EARLY_WINDOW).segment_count, 2);
    assert_eq!(fixture.drain_checkpoints(), 22 + WINDOW);
}

#[test]
fn attestation_needs_a_registered_signer_and_the_log_root() {
    let mut fixture = Fixture::with_final_checkpoint(0);
    let Tag::Attestation(valid) = fixture.sign_attestation(WATCHER_SEED) else { unreachable!() };
    let Tag::Attestation(stranger) = fixture.sign_attestation(OTHER_SEED) else { unreachable!() };
    let network_id = fixture.genesis.compute_network_id();
    for attestation in [
        Attestation { signature: stranger.signature, ..valid },
        Attestation::sign(&network_id, &derive_key(WATCHER_SEED), 0, Digest::ZERO),
        stranger,
    ] {
        fixture.observe(Tag::Attestation(attestation)).unwrap_err();
    }
    assert_eq!(fixture.drain_checkpoints(), 10 + WINDOW);
}

#[test]
fn checkpoint_that_can_still_be_replaced_takes_no_attestation() {
    let mut fixture = Fixture::from_era(Era::NEWEST);
    fixture.post_checkpoint(1).unwrap();
    fixture.observe(fixture.sign_attestation(WATCHER_SEED)).unwrap_err();
    fixture.post_checkpoint(1).unwrap();
    assert_eq!(fixture.drain_checkpoints(), 10 + WINDOW);
}

#[test]
fn attestation_of_a_void_checkpoint_does_not_cover_the_same_log_again() {
    let mut fixture = Fixture::with_final_checkpoint(0);
    let attestation = fixture.sign_attestation(WATCHER_SEED);
    fixture.demand(WATCHER_SEED, 0).unwrap();
    let void_height = fixture.drain_checkpoints();
    fixture.post_lease(WATCHER_SEED, false);
    fixture.post_checkpoint(0).unwrap();
    fixture.advance_to(void_height + 6);
    fixture.observe(attestation).unwrap_err();
    assert_eq!(fixture.drain_checkpoints(), void_height + WINDOW);
}

#[test]
fn new_standing_watcher_restarts_the_early_window() {
    let mut fixture = Fixture::with_final_checkpoint(0);
    fixture.post_attestation(WATCHER_SEED);
    fixture.advance_to(16 + EARLY_WINDOW - 1);
    fixture.post_lease(OTHER_SEED, false);
    fixture.advance_to(100);
    fixture.post_attestation(OTHER_SEED);
    assert_eq!(fixture.drain_checkpoints(), 100 + EARLY_WINDOW);
}

/// A vault needs each watcher that is live in the settled roster, so deposits wait for this.
#[test]
#[should_panic(expected = "the lapse settles")]
fn lapse_of_a_lease_settles_early_so_that_deposits_resume() {
    let mut fixture = Fixture::from_era(Era::NEWEST);
    fixture.advance_to(LEASE + 1);
    fixture.post_lease(OTHER_SEED, false);
    fixture.post_checkpoint(1).unwrap();
    fixture.advance_to(LEASE + 11);
    fixture.post_attestation(OTHER_SEED);
    let delay_blocks = fixture.drain_checkpoints() - LEASE;
    assert!(delay_blocks <= 60, "the lapse settles after {delay_blocks} blocks");
}

#[test]
fn lapsed_lease_counts_for_one_more_availability_window() {
    let mut fixture = Fixture::from_era(Era::NEWEST);
    fixture.advance_to(LEASE + WINDOW - 100);
    fixture.post_lease(OTHER_SEED, false);
    fixture.post_checkpoint(1).unwrap();
    fixture.advance_to(LEASE + WINDOW - 90);
    fixture.post_attestation(OTHER_SEED);
    assert_eq!(fixture.drain_checkpoints(), LEASE + WINDOW + EARLY_WINDOW);
}

#[test]
fn nothing_settles_early_if_no_watcher_is_active() {
    let mut fixture = Fixture::from_era(Era::NEWEST);
    fixture.advance_to(LEASE + WINDOW);
    fixture.post_checkpoint(1).unwrap();
    fixture.advance_to(LEASE + WINDOW + 6);
    fixture.post_attestation(WATCHER_SEED);
    assert_eq!(fixture.drain_checkpoints(), LEASE + 2 * WINDOW);
}

/// The fixture has no ledger, so only base tags can decide this.
#[test]
fn retired_watcher_counts_until_it_terminates_its_lease() {
    let mut fixture = Fixture::with_final_checkpoint(0);
    fixture.post_change(Change::Admit(derive_key(OTHER_SEED).get_address()));
    fixture.post_change(Change::Retire(derive_key(WATCHER_SEED).get_address()));
    fixture.post_attestation(OTHER_SEED);
    fixture.advance_to(100);
    assert!(has_free_demands(&fixture.store, &derive_key(WATCHER_SEED).get_address()));
    fixture.post_lease(WATCHER_SEED, true);
    assert_eq!(fixture.drain_checkpoints(), 100 + EARLY_WINDOW);
}

#[test]
fn demand_counts_only_before_the_first_segment_executes() {
    let results = [EARLY_WINDOW - 1, EARLY_WINDOW].map(|delay_blocks| {
        let mut fixture = Fixture::with_final_checkpoint(2 * MAX_HEIGHT_COST);
        fixture.post_attestation(WATCHER_SEED);
        fixture.advance_to(16 + delay_blocks);
        fixture.demand(WATCHER_SEED, 0).unwrap();
        fixture.post_lease(OTHER_SEED, false);
        (fixture.drain_checkpoints(), fixture.progress.segment_count)
    });
    assert_eq!(results, [(11 + WINDOW + DELAY, 0), (16 + EARLY_WINDOW + 2, 1)]);
}

#[test]
fn attestations_neither_delay_forced_progress_nor_shorten_the_receipt_margin() {
    let mut fixture = Fixture::from_era(Era::NEWEST);
    fixture.post_sealed_operation();
    let deadline = BaseHeight(10 + TIMEOUT);
    fixture.advance_to(deadline.0 - 100);
    fixture.post_lease(WATCHER_SEED, false);
    fixture.quorum.header.base_height = BaseHeight(10);
    fixture.post_checkpoint(1).unwrap();
    fixture.advance_to(deadline.0 - 90);
    fixture.post_attestation(WATCHER_SEED);
    assert_eq!(fixture.check_receipts(), Err(Suspension::ForcedProgressNear { deadline }));
    let progress = fixture.advance_to(deadline.0);
    assert_eq!((progress.mode, progress.segment_count), (Mode::Forced { since: deadline }, 0));
}

/// The rate is the highest that settlement can execute.
#[test]
fn attested_data_never_reaches_the_limit_on_unsettled_data() {
    let count_suspended_heights = |is_attesting| {
        let mut fixture = Fixture::with_final_checkpoint(0);
        let is_suspended = |height: &u32| {
            fixture.advance_to(*height);
            fixture.post_lease(WATCHER_SEED, false);
            if is_attesting {
                fixture.post_attestation(WATCHER_SEED);
            }
            let result = fixture.check_receipts();
            if result.is_ok() {
                fixture.quorum.header.byte_count +=
                    count_bytes_of_cost(Era::NEWEST, MAX_HEIGHT_COST - 2_000);
                fixture.post_checkpoint(1).unwrap();
            }
            matches!(result, Err(Suspension::UnsettledData { .. }))
        };
        (17..2 * WINDOW).filter(is_suspended).count()
    };
    assert_ne!(count_suspended_heights(false), 0);
    assert_eq!(count_suspended_heights(true), 0);
}

#[test]
fn checkpoint_settles_early_past_an_unsealed_deadline_and_receipts_resume() {
    let mut fixture = Fixture::from_era(Era::NEWEST);
    fixture.observe(Tag::Operations(Vec::new())).unwrap();
    fixture.advance_to(2 * TIMEOUT);
    fixture.post_lease(WATCHER_SEED, false);
    fixture.quorum.header.base_height = BaseHeight(10);
    fixture.post_checkpoint(1).unwrap();
    fixture.advance_to(2 * TIMEOUT + 6);
    fixture.post_attestation(WATCHER_SEED);
    assert_eq!(fixture.drain_checkpoints(), 2 * TIMEOUT + 6 + EARLY_WINDOW);
    assert!(fixture.check_receipts().is_err());
    fixture.advance_to(2 * TIMEOUT + 7 + EARLY_WINDOW);
    assert_eq!(fixture.check_receipts(), Ok(()));
}
