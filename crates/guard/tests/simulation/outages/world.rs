//! The base ledger with its schedule, the certified log, and the operators.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use tovana_ledger::schedule::{self, Availability, BlockContext, CheckpointRecord, Mode, Quorum};
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_protocol::base::{Seal, Tag, Transaction, WatcherDemand};
use tovana_protocol::{BaseHeight, Digest, Era, NetworkId, Parameters, Segment};
use tovana_settlement::LogId;
use tovana_state::Tree;

/// More than the quorum certifies until the void.
const WITHHELD_COUNT: usize = 20;

/// What a faulty operator checkpoints whenever the admitted log is shorter. It wins every block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    /// The whole log, of which the watcher lacks the last block.
    WithholdLast,
    /// The whole log, and more segments that only the quorum has.
    Withhold,
    /// One other segment after the admitted log. Its data is served.
    Fork,
    /// The next block, with a size that no later header exceeds.
    Overstate,
    /// As `Withhold`, but the guard can download the data. The attacker demands it.
    ServeGuardOnly,
    /// The watcher's custody log, with a size that no single node could post. The attacker demands it.
    OverstateCustody,
}

pub struct World {
    pub parameters: Parameters,
    network_id: NetworkId,
    /// The schedule after each block, from the last final one to the tip.
    states: VecDeque<Tree>,
    /// The quorum after each side block. Each adds one segment.
    pub log: Vec<Quorum>,
    genesis_quorum: Quorum,
    attack: Option<Attack>,
    /// The root of the one log besides the real one whose data is served.
    pub fork_root: Option<Digest>,
    /// The segment count of the watcher's last custody statement.
    pub custody_count: u64,
    mempool: Vec<Tag>,
    pub has_prefix_post: bool,
}

impl World {
    pub fn new(attack: Option<Attack>) -> Self {
        let TestNetwork { genesis, quorum, .. } =
            TestNetwork::from_era(Era::NEWEST, Parameters::default(), 1, 1);
        let mut state = Tree::default();
        schedule::initialize(&mut state, &genesis);
        Self {
            network_id: genesis.compute_network_id(),
            parameters: genesis.parameters,
            states: [state].into(),
            log: Vec::new(),
            genesis_quorum: quorum,
            attack,
            fork_root: None,
            custody_count: 0,
            mempool: Vec::new(),
            has_prefix_post: false,
        }
    }

    pub fn get_final_state(&self) -> &Tree {
        &self.states[0]
    }

    pub fn get_tip_state(&self) -> &Tree {
        &self.states[self.states.len() - 1]
    }

    pub fn get_height(&self) -> BaseHeight {
        schedule::get_progress(self.get_tip_state()).height
    }

    pub fn count_segments(&self) -> u64 {
        self.log.len() as u64
    }

    pub fn count_settled_segments(&self) -> u64 {
        schedule::get_progress(self.get_tip_state()).segment_count
    }

    pub fn is_exit_waiting(&self, exit_height: BaseHeight) -> bool {
        let progress = schedule::get_progress(self.get_tip_state());
        progress.mode == Mode::Normal && progress.covered_height < exit_height
    }

    /// Returns the quorum whose log has `segment_count` segments.
    pub fn get_quorum(&self, segment_count: u64) -> &Quorum {
        segment_count.checked_sub(1).map_or(&self.genesis_quorum, |index| &self.log[index as usize])
    }

    /// Whether the first `held_count` segments begin with `log`.
    pub fn has_prefix(&self, log: LogId, held_count: u64) -> bool {
        log.segment_count <= held_count
            && self.get_quorum(log.segment_count).header.log_root == log.root
    }

    pub fn is_in_log(&self, checkpoint: &CheckpointRecord, held_count: u64) -> bool {
        self.has_prefix(checkpoint.into(), held_count)
    }

    /// The block imports the final base blocks, up to `max_height`.
    pub fn certify_block(&mut self, max_height: Option<BaseHeight>) {
        let height = schedule::get_progress(self.get_final_state()).height;
        let mut quorum = self.get_quorum(self.count_segments()).clone();
        quorum.append_segment(Segment::Import(max_height.map_or(height, |max| height.min(max))));
        self.log.push(quorum);
    }

    pub fn post_tags(&mut self, tags: impl IntoIterator<Item = Tag>) {
        self.mempool.extend(tags);
    }

    /// The ledger does not tell a faulty watcher's seal from an honest one's.
    pub fn post_seal(&mut self, sealed_height: BaseHeight) {
        let key = Actor::Watcher(0).derive_key();
        self.mempool.push(Tag::Seal(Seal::sign(&self.network_id, &key, sealed_height)));
    }

    /// Checkpoints the first `held_count` segments, and posts each demanded checkpoint of them
    /// for which `should_post` holds.
    pub fn post_log(&mut self, held_count: u64, should_post: impl Fn(&CheckpointRecord) -> bool) {
        let admitted = schedule::get_admitted_position(self.get_tip_state()).log;
        let start = admitted.get_leaf_count();
        if start < held_count
            && self.get_height().0.is_multiple_of(10)
            && (start == 0 || self.get_quorum(start).header.log_root == admitted.compute_root())
        {
            let checkpoint = self.get_quorum(held_count).sign_checkpoint(start);
            self.mempool.push(Tag::Checkpoint(checkpoint.into()));
        }
        for checkpoint in Vec::from_iter(schedule::list_pending_checkpoints(self.get_final_state()))
        {
            if matches!(checkpoint.availability, Availability::Demanded { .. })
                && self.is_in_log(&checkpoint, held_count)
                && should_post(&checkpoint)
            {
                let posts = (self.get_quorum(checkpoint.segment_count))
                    .build_posts(checkpoint.index, checkpoint.get_segment_range());
                self.mempool.extend(posts.into_iter().map(Tag::PostedSegments));
            }
        }
    }

    /// Demands the pending checkpoints in `indexes`. The world verifies no signature.
    pub fn post_demand(&mut self, indexes: RangeInclusive<u64>) {
        let (key, (first, last)) = (Actor::Watcher(0).derive_key(), indexes.into_inner());
        let demand = WatcherDemand::sign(&self.network_id, &key, first, last);
        self.mempool.push(Tag::WatcherDemand(demand));
    }

    /// Keeps every waiting checkpoint, prefix and data post out of the next block.
    pub fn drop_log_posts(&mut self) {
        self.mempool.retain(|tag| matches!(tag, Tag::Seal(_) | Tag::WatcherDemand(_)));
    }

    pub fn drop_data_posts(&mut self) {
        self.mempool.retain(|tag| !matches!(tag, Tag::PostedSegments(_) | Tag::PrefixSegments(_)));
    }

    pub fn run_operators(&mut self) {
        self.post_log(self.count_segments(), |_| true);
    }

    pub fn observe_tag(&self, state: &mut Tree, height: BaseHeight, tag: &Tag) -> bool {
        let (network_id, parameters) = (&self.network_id, &self.parameters);
        let block = BlockContext { network_id, parameters, height, ledger_committee: None };
        let transaction = Transaction::new(Vec::new(), Vec::new());
        schedule::observe_tag(state, &block, &transaction, tag, |_, _, _| true).is_ok()
    }

    pub fn mine_block(&mut self, has_exit: bool, is_attacked: bool) {
        let (mut state, height) = (self.get_tip_state().clone(), self.get_height().next());
        schedule::begin_block(&mut state, &self.parameters, height);
        let attack = self.attack.filter(|_| is_attacked);
        let mut tags =
            Vec::from_iter(attack.and_then(|attack| self.forge_checkpoint(&state, attack)));
        if matches!(attack, Some(Attack::ServeGuardOnly | Attack::OverstateCustody)) {
            self.post_demand(0..=u64::MAX);
        }
        if !tags.is_empty() {
            self.mempool.retain(|tag| !matches!(tag, Tag::Checkpoint(_)));
        }
        tags.extend(self.mempool.drain(..).chain(has_exit.then(|| Tag::Operations(Vec::new()))));
        for tag in &tags {
            let is_accepted = self.observe_tag(&mut state, height, tag);
            self.has_prefix_post |= is_accepted && matches!(tag, Tag::PrefixSegments(_));
        }
        self.states.push_back(state);
        if self.states.len() > self.parameters.confirmations as usize {
            self.states.pop_front();
        }
    }

    fn forge_checkpoint(&mut self, state: &Tree, attack: Attack) -> Option<Tag> {
        let start = schedule::get_admitted_position(state).log.get_leaf_count();
        let end = match attack {
            Attack::OverstateCustody => self.custody_count,
            _ => self.count_segments(),
        };
        if start >= end {
            return None;
        }
        let filler = Segment::Operations(vec![vec![0]]);
        let mut quorum = match attack {
            Attack::Fork => self.get_quorum(start),
            Attack::Overstate => self.get_quorum(start + 1),
            _ => self.get_quorum(end),
        }
        .clone();
        match attack {
            Attack::WithholdLast => {}
            Attack::Withhold | Attack::ServeGuardOnly => {
                (0..WITHHELD_COUNT).for_each(|_| quorum.append_segment(filler.clone()));
                self.fork_root =
                    (attack == Attack::ServeGuardOnly).then_some(quorum.header.log_root);
            }
            Attack::Fork => {
                quorum.append_segment(filler);
                self.fork_root = Some(quorum.header.log_root);
            }
            Attack::Overstate => quorum.header.byte_count += 1_000_000,
            Attack::OverstateCustody => {
                quorum.header.byte_count += self.parameters.get_max_solo_posted_bytes();
            }
        }
        // After these two, no header of the real log can settle.
        self.attack.take_if(|attack| matches!(attack, Attack::Fork | Attack::Overstate));
        Some(Tag::Checkpoint(quorum.sign_checkpoint(start).into()))
    }
}
