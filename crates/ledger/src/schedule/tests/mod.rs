mod early;
mod eras;
mod limits;
mod prefixes;
mod seals;

use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;

use tovana_protocol::base::{
    BlockHash, DemandGrant, OutPoint, OutputKey, Seal, TxOut, Txid, WatcherDemand,
};
use tovana_protocol::{
    Allocation, Amount, CertificateError, Digest, Era, FormatVersion, Member, MusigKey, SecretKey,
    Segment,
};
use tovana_state::Tree;

use super::*;
use crate::Rules;
use crate::testkit::build_test_era_parameters;

const WINDOW: u32 = 720;
const DELAY: u32 = 480;
const TIMEOUT: u32 = 2_640;
const WATCHER_SEED: u8 = 4;

struct Fixture {
    genesis: Genesis,
    store: Tree,
    quorum: Quorum,
    progress: Progress,
    ledger_committee: Option<Committee>,
}

/// Returns the `byte_count` at which a checkpoint of few segments costs about `cost` in `era`.
fn count_bytes_of_cost(era: Era, cost: u64) -> u64 {
    if era >= Era::Three { cost / 2 * 5 } else { cost }
}

fn derive_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

impl Fixture {
    fn new() -> Self {
        Self::from_era(Era::One)
    }

    /// Returns four operators and a watcher, at base height 10.
    fn from_era(era: Era) -> Self {
        let build_member = |seed| Member {
            address: derive_key(seed).get_address(),
            role: if seed == WATCHER_SEED { Role::CosigningWatcher } else { Role::Operator },
            musig_key: MusigKey([seed; 33]),
            claim_key: OutputKey([seed; 32]),
            payout_key: OutputKey([seed; 32]),
            claim_root: OutPoint { txid: Txid([seed; 32]), vout: 0 },
        };
        let genesis = Genesis {
            version: FormatVersion::V1,
            base_genesis_hash: BlockHash([0; 32]),
            base_finality_key: OutputKey([0; 32]),
            parameters: Parameters::default(),
            allocation: Allocation::from_balances(&[]).unwrap(),
            members: (0..=WATCHER_SEED).map(build_member).collect(),
            era_2: build_test_era_parameters(era),
            upgrade: None,
        };
        let mut store = Tree::default();
        initialize(&mut store, &genesis);
        let quorum = Quorum::new(&genesis, (0..WATCHER_SEED).map(derive_key).collect());
        let mut fixture =
            Self { genesis, store, quorum, progress: Progress::default(), ledger_committee: None };
        fixture.advance_to(10);
        fixture
    }

    fn advance_to(&mut self, height: u32) -> Progress {
        for height in self.progress.height.0 + 1..=height {
            self.progress =
                begin_block(&mut self.store, &self.genesis.parameters, BaseHeight(height));
        }
        self.progress
    }

    fn observe_outputs(&mut self, tag: &Tag, outputs: Vec<TxOut>) -> Result<(), ScheduleError> {
        let (network_id, parameters) =
            (&self.genesis.compute_network_id(), &self.genesis.parameters);
        let block = BlockContext {
            network_id,
            parameters,
            height: self.progress.height,
            ledger_committee: self.ledger_committee.as_ref(),
        };
        let (transaction, root) =
            (Transaction::new(Vec::new(), outputs), self.store.compute_root());
        observe_tag(&mut self.store, &block, &transaction, tag, Address::verify_signature)
            .inspect_err(|_| {
                assert_eq!(self.store.compute_root(), root, "an error changed the state")
            })
    }

    fn observe(&mut self, tag: Tag) -> Result<(), ScheduleError> {
        self.observe_outputs(&tag, vec![tag.to_output()])
    }

    /// Appends `segment_count` segments and posts a checkpoint of them.
    fn post_checkpoint(&mut self, segment_count: u32) -> Result<(), ScheduleError> {
        for index in 0..segment_count {
            self.quorum.append_segment(Segment::Operations(vec![index.to_le_bytes().into()]));
        }
        let start = get_admitted_position(&self.store).log.get_leaf_count();
        self.observe(Tag::Checkpoint(Box::new(self.quorum.sign_checkpoint(start))))
    }

    fn demand(&mut self, seed: u8, index: u64) -> Result<(), ScheduleError> {
        let network_id = self.genesis.compute_network_id();
        self.observe(Tag::WatcherDemand(WatcherDemand::sign(
            &network_id,
            &derive_key(seed),
            index,
            index,
        )))
    }

    fn post_seal(&mut self, seed: u8, sealed_height: u32) -> Result<(), ScheduleError> {
        let network_id = self.genesis.compute_network_id();
        self.observe(Tag::Seal(Seal::sign(
            &network_id,
            &derive_key(seed),
            BaseHeight(sealed_height),
        )))
    }

    /// Posts an operation, and seals it in the next block.
    fn post_sealed_operation(&mut self) {
        let height = self.progress.height.0;
        self.observe(Tag::Operations(Vec::new())).unwrap();
        self.advance_to(height + 1);
        self.post_seal(WATCHER_SEED, height).unwrap();
    }

    fn check_receipts(&self) -> Result<(), Suspension> {
        check_receipts_allowed(&self.store, &self.genesis.parameters, &self.quorum.header)
    }
}

#[test]
fn checkpoint_settles_exactly_at_the_end_of_its_window() {
    let mut fixture = Fixture::new();
    fixture.post_checkpoint(3).unwrap();
    assert_eq!(fixture.post_checkpoint(1), Err(ScheduleError::SecondCheckpoint(BaseHeight(10))));
    assert!(!fixture.advance_to(10 + WINDOW - 1).has_settled(Origin::Segment(0)));
    assert_eq!(fixture.advance_to(10 + WINDOW).segment_count, 3);
    assert_eq!(list_pending_checkpoints(&fixture.store).count(), 0);
}

#[test]
fn large_checkpoint_carries_over() {
    let mut fixture = Fixture::new();
    fixture.post_checkpoint(MAX_SEGMENTS_PER_HEIGHT as u32 + 5).unwrap();
    assert_eq!(fixture.advance_to(10 + WINDOW).segment_count, MAX_SEGMENTS_PER_HEIGHT);
    assert_eq!(fixture.advance_to(11 + WINDOW).segment_count, MAX_SEGMENTS_PER_HEIGHT + 5);
}

#[test]
fn invalid_checkpoints_are_refused() {
    let mut fixture = Fixture::new();
    let mut fork = fixture.quorum.clone();
    fixture.post_checkpoint(2).unwrap();
    fixture.advance_to(11);
    let stale = ScheduleError::NotAnExtension { segment_count: 2 };
    assert_eq!(fixture.post_checkpoint(0), Err(stale));

    (1..=3).for_each(|height| fork.append_segment(Segment::Import(BaseHeight(height))));
    let outcome = fixture.observe(Tag::Checkpoint(Box::new(fork.sign_checkpoint(2))));
    assert_eq!(outcome, Err(ScheduleError::NotAnExtension { segment_count: 3 }));

    fixture.quorum.append_segment(Segment::Import(BaseHeight(11)));
    assert_eq!(fixture.post_checkpoint(0), Err(ScheduleError::FutureImport(BaseHeight(11))));
    fixture.advance_to(12);
    let mut checkpoint = fixture.quorum.sign_checkpoint(2);
    checkpoint.certified_header.certificate.votes.truncate(2);
    let no_quorum = CertificateError::NoQuorum { vote_count: 2, quorum: 3 };
    assert_eq!(fixture.observe(Tag::Checkpoint(Box::new(checkpoint))), Err(no_quorum.into()));

    fixture.quorum.header.next_committee = Digest::ZERO;
    fixture.post_checkpoint(0).unwrap();
    fixture.advance_to(13);
    assert!(matches!(fixture.post_checkpoint(1), Err(ScheduleError::WrongCommittee { .. })));
}

#[test]
fn receipts_stop_before_checkpoints_are_refused_for_size() {
    let mut fixture = Fixture::new();
    let limit = fixture.genesis.parameters.get_max_unsettled_bytes();
    fixture.quorum.header.byte_count = limit / 10 * 9;
    assert!(matches!(fixture.check_receipts(), Err(Suspension::UnsettledData { .. })));
    fixture.post_checkpoint(1).unwrap();
    fixture.advance_to(11);
    fixture.quorum.header.byte_count = limit;
    assert!(matches!(fixture.post_checkpoint(1), Err(ScheduleError::TooMuchUnsettledData { .. })));
    fixture.advance_to(10 + WINDOW);
    assert_eq!((fixture.check_receipts(), fixture.post_checkpoint(0)), (Ok(()), Ok(())));
}

#[test]
fn withheld_checkpoint_is_voided_with_its_successors() {
    let mut fixture = Fixture::new();
    for height in 10..13 {
        fixture.advance_to(height);
        fixture.post_checkpoint(2).unwrap();
    }
    assert!(matches!(fixture.demand(0, 1), Err(ScheduleError::NotAWatcher(_))));
    fixture.advance_to(11 + WINDOW - 1);
    fixture.demand(WATCHER_SEED, 1).unwrap();
    fixture.advance_to(11 + WINDOW + DELAY);
    assert_eq!(list_pending_checkpoints(&fixture.store).count(), 2);
    assert_eq!(fixture.advance_to(12 + WINDOW + DELAY).segment_count, 2);
    assert_eq!(list_pending_checkpoints(&fixture.store).count(), 0);

    fixture.post_checkpoint(0).unwrap();
    fixture.demand(WATCHER_SEED, 1).unwrap();
    assert_eq!(fixture.advance_to(12 + 2 * WINDOW + DELAY).segment_count, 6);
}

#[test]
fn demanded_data_settles_when_posted_in_any_order_by_the_deadline() {
    let mut fixture = Fixture::new();
    fixture.post_checkpoint(2_500).unwrap();
    let posts = fixture.quorum.build_posts(0, 0..2_500);
    assert_eq!(
        fixture.observe(Tag::PostedSegments(posts[0].clone())),
        Err(ScheduleError::NotDemanded(0))
    );
    fixture.demand(WATCHER_SEED, 0).unwrap();

    let mut forged = posts[1].clone();
    forged.segments.swap(0, 1);
    assert_eq!(
        fixture.observe(Tag::PostedSegments(forged)),
        Err(ScheduleError::WrongSegments(1_024))
    );
    for index in [2, 0, 2, 0] {
        fixture.observe(Tag::PostedSegments(posts[index].clone())).unwrap();
    }
    assert!(
        is_segment_posted(&fixture.store, 0, 1_023) && !is_segment_posted(&fixture.store, 0, 1_024)
    );
    assert_eq!(fixture.advance_to(10 + WINDOW + DELAY).segment_count, 0);
    fixture.observe(Tag::PostedSegments(posts[1].clone())).unwrap();
    assert_eq!(fixture.advance_to(11 + WINDOW + DELAY).segment_count, 2_500);
}

#[test]
fn only_a_watcher_can_grant_free_demands() {
    let mut fixture = Fixture::new();
    let (network_id, grantee) = (fixture.genesis.compute_network_id(), derive_key(9).get_address());
    for (seed, is_accepted) in [(0, false), (9, false), (WATCHER_SEED, true)] {
        let grant = DemandGrant::sign(&network_id, &derive_key(seed), grantee);
        assert_eq!(fixture.observe(Tag::DemandGrant(grant)).is_ok(), is_accepted);
        assert_eq!(fixture.demand(9, 0).is_ok(), is_accepted);
    }
}

#[test]
fn paid_demand_pays_the_poster_and_burns_as_much() {
    let mut fixture = Fixture::new();
    fixture.post_checkpoint(1).unwrap();
    let checkpoint = get_checkpoint(&fixture.store, 0).unwrap();
    let price = checkpoint
        .compute_demand_price(&Rules::from_genesis(&fixture.genesis), &fixture.genesis.parameters)
        .burn
        .0;
    let tag = Tag::PaidDemand { checkpoint_index: 0 };
    let mut demand = |key, paid, burned| {
        let burn = TxOut { amount: Amount(burned), ..tag.to_output() };
        fixture.observe_outputs(&tag, vec![TxOut::to_key(key, Amount(paid)), burn])
    };
    assert!(demand(checkpoint.poster_key, price - 1, price).is_err());
    assert!(demand(checkpoint.poster_key, price, price - 1).is_err());
    assert!(demand(OutputKey([9; 32]), price, price).is_err());
    demand(checkpoint.poster_key, price, price).unwrap();
    assert_eq!(demand(checkpoint.poster_key, price, price), Err(ScheduleError::NotDemandable(0)));
}

#[test]
fn posted_operation_forces_progress_until_a_resumption() {
    let mut fixture = Fixture::new();
    fixture.observe(Tag::Operations(Vec::new())).unwrap();
    assert_eq!(fixture.check_receipts(), Ok(()));
    assert_eq!(fixture.advance_to(10 + TIMEOUT - 1).forced_height, BaseHeight(0));
    assert!(matches!(fixture.check_receipts(), Err(Suspension::ForcedProgressNear { .. })));
    assert!(fixture.advance_to(10 + TIMEOUT).has_settled(Origin::ForcedImport(BaseHeight(10))));

    fixture.post_checkpoint(1).unwrap();
    assert_eq!(fixture.advance_to(3_000).forced_height, BaseHeight(2_999));
    assert_eq!(fixture.check_receipts(), Err(Suspension::ForcedProgress));

    fixture.quorum.append_segment(Segment::Import(BaseHeight(10 + TIMEOUT)));
    fixture.post_checkpoint(0).unwrap();
    let progress = fixture.advance_to(3_100);
    assert_eq!(
        (progress.forced_height, progress.resumed_at),
        (BaseHeight(3_000), Some(BaseHeight(3_001)))
    );
    assert_eq!(fixture.check_receipts(), Ok(()));
}

#[test]
fn settled_header_is_held_to_its_base_height() {
    let mut fixture = Fixture::new();
    fixture.observe(Tag::Operations(Vec::new())).unwrap();
    fixture.advance_to(11);
    fixture.quorum.header.base_height = BaseHeight(10);
    fixture.post_checkpoint(1).unwrap();
    assert_eq!(fixture.advance_to(12 + WINDOW).forced_height, BaseHeight(10));
    assert_eq!(fixture.advance_to(4 * TIMEOUT + 9).mode, Mode::Normal);
    assert!(matches!(fixture.advance_to(4 * TIMEOUT + 10).mode, Mode::Forced { .. }));
}
