//! An immutable view of the finalized chain, cheap to share.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::Duration;

use tovana_ledger::Queries;
use tovana_ledger::schedule::{self, Suspension};
use tovana_protocol::{Address, CertifiedHeader, Committee, Genesis, Header, StateCommitment};
use tovana_state::Tree;

use crate::execution::{ChainState, HeadState, LogState};
use crate::get_unix_time_ms;
use crate::runtime::Instant;
use crate::segment::Position;
use crate::store::{Cursor, HeaderRecord};

/// The side chain as of one finalized block.
///
/// Do not hold one across a long wait: it keeps every node of the state that later blocks replace.
pub struct View {
    pub header: Header,
    /// `header` with its certificate. Genesis has none.
    pub certified: Option<CertifiedHeader>,
    /// The ledger state after `header`.
    pub state: Tree,
    /// The committee of the next block.
    pub committee: Committee,
    /// The epoch of the next block.
    pub epoch: u64,
    pub(crate) log: LogState,
    pub(crate) parent_state: Option<StateCommitment>,
    /// The tree that `header` certifies. `None` after a restart, or if that root is false.
    pub parent_tree: Option<Tree>,
    pub(crate) commit_time: Instant,
    /// Every submission needs these two, and each read of `state` costs a path of cache misses.
    receipt_permission: OnceLock<Result<(), Suspension>>,
    live_watchers: OnceLock<BTreeSet<Address>>,
}

impl View {
    /// Uses the parameters of the state's own era, because a replica runs through an upgrade.
    pub fn check_receipts_allowed(&self) -> Result<(), Suspension> {
        *self.receipt_permission.get_or_init(|| {
            let parameters = self.state.get_config().parameters;
            schedule::check_receipts_allowed(&self.state, &parameters, &self.header)
        })
    }

    /// Returns the live watchers of the roster at the imported height.
    pub(crate) fn get_live_watchers(&self) -> &BTreeSet<Address> {
        self.live_watchers.get_or_init(|| {
            let roster = self.state.get_roster(self.state.get_imported_height());
            roster.into_iter().flat_map(|roster| roster.live_watchers).collect()
        })
    }

    pub(crate) fn new(
        genesis: &Genesis,
        head: Option<HeaderRecord>,
        HeadState { state, parent_tree }: HeadState,
        epoch: u64,
    ) -> Self {
        let (certified, parent_state) =
            head.map(|head| (head.certified, head.parent_state)).unzip();
        Self {
            header: certified
                .as_ref()
                .map_or_else(|| Header::from_genesis(genesis), |head| head.header.clone()),
            committee: state.tree.get_committee(),
            state: state.tree,
            log: state.log,
            certified,
            parent_state,
            parent_tree,
            epoch,
            commit_time: Instant::now(),
            receipt_permission: OnceLock::new(),
            live_watchers: OnceLock::new(),
        }
    }

    /// Returns the time since the block was proposed, by the system clock.
    pub(crate) fn get_age(&self) -> Duration {
        Duration::from_millis(get_unix_time_ms().saturating_sub(self.header.timestamp_ms))
    }

    pub(crate) fn get_chain_state(&self) -> ChainState {
        ChainState { tree: self.state.clone(), log: self.log.clone() }
    }

    pub(crate) fn get_cursor(&self) -> Cursor {
        let (log, committee) = (self.log.clone(), self.committee.clone());
        Cursor { height: self.header.height, log, epoch: self.epoch, committee }
    }

    /// Returns a position above every executed operation.
    pub(crate) fn get_end_position(&self) -> Position {
        Position::new(self.header.segment_count, 0)
    }

    pub(crate) fn get_record(&self) -> Option<HeaderRecord> {
        let (certified, parent_state) = self.certified.clone().zip(self.parent_state.clone())?;
        Some(HeaderRecord { certified, parent_state })
    }

    /// Returns the certified header, unless it ended its epoch.
    pub(crate) fn get_head_in_epoch(&self) -> Option<&CertifiedHeader> {
        self.certified.as_ref().filter(|certified| certified.header.epoch == self.epoch)
    }
}
