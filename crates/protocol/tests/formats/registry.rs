//! The watcher registry. Most tests replay a counterexample of the model in the `models` crate.

use tovana_protocol::base::{Tag, TxOut};
use tovana_protocol::registry::*;
use tovana_protocol::*;

const NETWORK_ID: NetworkId = NetworkId([1; 32]);
const HONEST: u8 = 0;
const OTHER: u8 = 1;
const THIRD: u8 = 2;
const ENTRANT: u8 = 50;
const OPERATORS: [u8; 4] = [100, 101, 102, 103];
const LEASE_BLOCKS: u32 = 540;
const WINDOW_BLOCKS: u32 = 720;
const PASS_OVER_BLOCKS: u32 = 3_360;
const FEE_PER_BLOCK: u64 = 10;

struct Fixture {
    registry: Registry,
    parameters: Parameters,
    height: BaseHeight,
}

fn derive_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn get_address(seed: u8) -> Address {
    derive_key(seed).get_address()
}

fn get_committee() -> Committee {
    OPERATORS.map(get_address).into_iter().collect()
}

fn get_settled_committee() -> SettledCommittee {
    SettledCommittee { side_height: SideHeight(0), committee: get_committee().compute_digest() }
}

impl Fixture {
    fn new(watchers: &[u8]) -> Self {
        let watchers = watchers.iter().copied().map(get_address).collect();
        let origin =
            RegistryOrigin { height: BaseHeight(0), watchers, settled: get_settled_committee() };
        Self {
            registry: Registry::from_origin(&origin),
            parameters: Parameters::default(),
            height: BaseHeight(1),
        }
    }

    fn advance_blocks(&mut self, block_count: u32) {
        self.height = self.height.add_blocks(block_count);
    }

    fn apply_outputs(&mut self, outputs: &[TxOut]) -> Result<(), RegistryError> {
        let Some(Tag::Registry(tag)) = Tag::from_script(&outputs[outputs.len() - 1].script) else {
            panic!("the last output is not a registry tag");
        };
        let context = TagContext {
            network_id: &NETWORK_ID,
            parameters: &self.parameters,
            standing_fee_per_block: Amount(FEE_PER_BLOCK),
            height: self.height,
        };
        let previous = self.registry.clone();
        (self.registry.apply_tag(&context, &tag, outputs, Address::verify_signature))
            .inspect_err(|_| assert_eq!(self.registry, previous, "an error changed the registry"))
    }

    fn post_with_fee(&mut self, tag: RegistryTag, fee: u64) -> Result<(), RegistryError> {
        self.apply_outputs(&tag.into_outputs(&NETWORK_ID, Amount(fee)))
    }

    fn post_tag(&mut self, tag: RegistryTag) -> Result<(), RegistryError> {
        self.post_with_fee(tag, 0)
    }

    fn sign_lease(&self, seed: u8) -> RegistryTag {
        let lease =
            Lease { height: self.height, settled: get_settled_committee(), is_terminated: false };
        lease.sign(&NETWORK_ID, &derive_key(seed))
    }

    fn sign_change(&self, change: Change, signers: &[u8]) -> RegistryTag {
        let keys: Vec<_> = signers.iter().copied().map(derive_key).collect();
        let signed = change.sign(&NETWORK_ID, self.registry.get_revision(), &keys);
        RegistryTag::Change(SignedChange { committee: Some(get_committee()), ..signed })
    }

    fn post_admission(&mut self, entrant: u8, approvers: &[u8]) -> Result<(), RegistryError> {
        let signers = [approvers, &[entrant]].concat();
        self.post_tag(self.sign_change(Change::Admit(get_address(entrant)), &signers))
    }

    fn post_retirement(&mut self, leaver: u8) -> Result<(), RegistryError> {
        self.post_tag(self.sign_change(Change::Retire(get_address(leaver)), &[leaver]))
    }

    fn post_pass_over(&mut self, survivor: u8) -> Result<(), RegistryError> {
        self.post_tag(
            self.sign_change(Change::PassOver { survivor: get_address(survivor) }, &[survivor]),
        )
    }

    fn post_announcement(&mut self, watchers: &[u8]) -> Result<(), RegistryError> {
        self.post_tag(RegistryTag::Announcement(
            watchers.iter().copied().map(get_address).collect(),
        ))
    }

    fn check_signers(&self, signers: &[u8]) -> Result<(), SignerError> {
        let is_signer = |address: &Address| signers.iter().any(|it| get_address(*it) == *address);
        self.registry.check_vault_signers(&self.parameters, self.height, is_signer)
    }

    fn list_cosigning(&self) -> Vec<u8> {
        (0..=ENTRANT).filter(|seed| self.registry.is_cosigning(&get_address(*seed))).collect()
    }
}

#[test]
fn vault_needs_every_live_watcher_and_at_least_one() {
    let mut fixture = Fixture::new(&[HONEST, OTHER]);
    // The longest absence, the renewal's inclusion, and its finality.
    let Parameters { lease_renewal_interval, challenge_window, confirmations, .. } =
        fixture.parameters;
    fixture.parameters = Parameters { cosigner_lease: 0, ..fixture.parameters }.extend_for_era_2();
    fixture.post_tag(fixture.sign_lease(OTHER)).unwrap();
    fixture.height = BaseHeight(lease_renewal_interval + challenge_window + 2 * confirmations);
    for expected in [
        Err(SignerError::MissingWatcher(get_address(HONEST))),
        Ok(()),
        Err(SignerError::NoLiveWatcher),
    ] {
        assert_eq!(fixture.check_signers(&[OTHER]), expected);
        fixture.advance_blocks(1);
    }
}

#[test]
fn only_a_lease_that_was_signed_after_the_announcement_cancels_it() {
    let results = [0, 1].map(|signing_delay_blocks| {
        let mut fixture = Fixture::new(&[HONEST, OTHER]);
        fixture.advance_blocks(LEASE_BLOCKS);
        fixture.post_announcement(&[HONEST]).unwrap();
        fixture.advance_blocks(signing_delay_blocks);
        let renewal = fixture.sign_lease(HONEST);
        fixture.advance_blocks(PASS_OVER_BLOCKS);
        fixture.post_tag(renewal).unwrap();
        fixture.post_pass_over(OTHER)
    });
    assert_eq!(results, [Ok(()), Err(RegistryError::NothingToPassOver)]);
}

/// With a registry output, the named watcher's spend path could take that output or drop others.
#[test]
fn announced_watcher_can_neither_remove_another_nor_block_the_registry() {
    let mut fixture = Fixture::new(&[HONEST, OTHER]);
    fixture.advance_blocks(LEASE_BLOCKS);
    fixture.post_announcement(&[OTHER]).unwrap();
    let signers = [&OPERATORS[..], &[OTHER]].concat();
    for block_count in [0, PASS_OVER_BLOCKS] {
        fixture.advance_blocks(block_count);
        fixture
            .post_tag(fixture.sign_change(Change::Retire(get_address(HONEST)), &signers))
            .unwrap_err();
        fixture.post_admission(ENTRANT, &signers).unwrap_err();
        fixture.post_pass_over(OTHER).unwrap_err();
    }
    fixture.post_admission(ENTRANT, &[HONEST]).unwrap();
    assert_eq!(fixture.list_cosigning(), [HONEST, ENTRANT]);
}

#[test]
fn announcement_counts_only_for_a_current_watcher_with_a_lapsed_lease() {
    let mut fixture = Fixture::new(&[OTHER]);
    fixture.advance_blocks(LEASE_BLOCKS - 1);
    assert_eq!(fixture.post_announcement(&[HONEST, OTHER]), Err(RegistryError::NothingToAnnounce));
    fixture.advance_blocks(PASS_OVER_BLOCKS);
    fixture.post_admission(HONEST, &[OTHER]).unwrap();
    assert_eq!(fixture.post_pass_over(OTHER), Err(RegistryError::NothingToPassOver));
}

#[test]
fn several_watchers_are_passed_over_at_once_and_no_announcement_restarts_the_delay() {
    let mut fixture = Fixture::new(&[HONEST, OTHER, THIRD]);
    fixture.advance_blocks(LEASE_BLOCKS);
    fixture.post_announcement(&[OTHER, THIRD]).unwrap();
    fixture.advance_blocks(PASS_OVER_BLOCKS - 1);
    fixture.post_announcement(&[OTHER, THIRD]).unwrap_err();
    fixture.post_pass_over(HONEST).unwrap_err();
    fixture.advance_blocks(1);
    fixture.post_pass_over(HONEST).unwrap();
    assert_eq!(fixture.list_cosigning(), [HONEST]);
}

#[test]
fn committee_quorum_appoints_a_watcher_once_all_are_overdue() {
    let mut fixture = Fixture::new(&[HONEST, OTHER]);
    for watcher in [OTHER, HONEST] {
        fixture.advance_blocks(PASS_OVER_BLOCKS);
        fixture.post_announcement(&[watcher]).unwrap();
        fixture.post_admission(ENTRANT, &OPERATORS).unwrap_err();
    }
    fixture.advance_blocks(PASS_OVER_BLOCKS);
    let expected = RegistryError::NoQuorum(get_committee().compute_digest());
    assert_eq!(fixture.post_admission(ENTRANT, &[100, 101, 101]), Err(expected));
    fixture.post_admission(ENTRANT, &OPERATORS[..3]).unwrap();
    assert_eq!(fixture.list_cosigning(), [ENTRANT]);
}

#[test]
fn change_conflicts_only_with_another_change() {
    let mut fixture = Fixture::new(&[HONEST]);
    let [first, second] = [OTHER, THIRD]
        .map(|it| fixture.sign_change(Change::Admit(get_address(it)), &[HONEST, OTHER, it]));
    fixture.post_tag(fixture.sign_lease(HONEST)).unwrap();
    fixture.post_with_fee(fixture.sign_lease(OTHER), u64::MAX).unwrap();
    fixture.post_tag(first).unwrap();
    assert_eq!(
        fixture.post_tag(second),
        Err(RegistryError::WrongRevision { actual: 0, expected: 1 })
    );
    assert_eq!(fixture.registry.list_entries().count(), 2);
}

#[test]
fn retired_watcher_keeps_its_slot_while_it_is_active_and_the_last_cannot_retire() {
    let watchers = Vec::from_iter(0..MAX_COSIGNING_WATCHERS as u8);
    let mut fixture = Fixture::new(&watchers);
    watchers[1..].iter().for_each(|watcher| fixture.post_retirement(*watcher).unwrap());
    assert_eq!(fixture.post_retirement(HONEST), Err(RegistryError::LastWatcher));
    assert_eq!(fixture.check_signers(&[HONEST]), Ok(()));
    fixture.advance_blocks(LEASE_BLOCKS + WINDOW_BLOCKS - 1);
    assert_eq!(fixture.post_admission(ENTRANT, &[HONEST]), Err(RegistryError::NoVacancy(16)));
    fixture.advance_blocks(1);
    fixture.post_admission(ENTRANT, &[HONEST]).unwrap();
}

#[test]
fn standing_lease_has_a_fee_and_a_silent_holder_loses_its_slot() {
    let (mut fixture, fee) = (Fixture::new(&[HONEST]), FEE_PER_BLOCK * u64::from(LEASE_BLOCKS));
    for seed in 1..=MAX_STANDING_WATCHERS as u8 {
        fixture.post_with_fee(fixture.sign_lease(seed), fee - 1).unwrap_err();
        fixture.post_with_fee(fixture.sign_lease(seed), fee).unwrap();
    }
    fixture.advance_blocks(30);
    fixture.post_with_fee(fixture.sign_lease(OTHER), 30 * FEE_PER_BLOCK - 1).unwrap_err();
    fixture.post_with_fee(fixture.sign_lease(OTHER), 30 * FEE_PER_BLOCK).unwrap();
    fixture.advance_blocks(LEASE_BLOCKS + WINDOW_BLOCKS - 30);
    assert_eq!(
        fixture.post_with_fee(fixture.sign_lease(ENTRANT), fee),
        Err(RegistryError::NoVacancy(16))
    );
    fixture.advance_blocks(1);
    fixture.post_with_fee(fixture.sign_lease(ENTRANT), fee).unwrap();
    let addresses = fixture.registry.list_entries().map(|entry| entry.address);
    assert!(addresses.eq([HONEST, OTHER, ENTRANT].map(get_address)));
}

#[test]
fn tag_that_a_wallet_would_not_find_is_invalid() {
    let mut fixture = Fixture::new(&[HONEST]);
    let [marker, tag] = fixture.sign_lease(HONEST).into_outputs(&NETWORK_ID, Amount::ZERO);
    let other_marker = Marker::Membership.to_output(&NETWORK_ID);
    for outputs in [vec![tag.clone()], vec![other_marker, marker, tag]] {
        assert_eq!(fixture.apply_outputs(&outputs), Err(RegistryError::MissingMarker));
    }
}
