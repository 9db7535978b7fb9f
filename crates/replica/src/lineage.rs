//! Where the replica's state comes from, for the audit that compares it with settlement.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_ledger::schedule::get_progress;
use tovana_protocol::BaseHeight;

use crate::{Replica, StoreError, View};

/// It changes whenever the replica replaces its state by one that it did not execute itself. The
/// default is that of a state that it executed from genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    /// A view with fewer segments may precede the last snapshot that was taken from a peer. Only a
    /// quorum vouches for such a snapshot.
    pub peer_snapshot_end: u64,
    /// The height at which the replica last adopted the settled ledger.
    pub resumed_at: Option<BaseHeight>,
}

/// The checkpoints below `next_index` leave settlement in a state of `lineage`, unless they are void.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditCursor {
    pub lineage: Lineage,
    pub next_index: u64,
}

impl Replica {
    /// Returns `None` if a peer's snapshot or a rollback has replaced `view`. Blocks the thread.
    pub fn find_lineage(&self, view: &View) -> Result<Option<Lineage>, StoreError> {
        let (header, peer_snapshot_end) = (&view.header, self.chain.log.get_peer_snapshot_end()?);
        let is_current = header.segment_count >= peer_snapshot_end
            && self.follows_log(header.log_root, header.segment_count)?;
        let resumed_at = get_progress(&view.state).resumed_at;
        Ok(is_current.then_some(Lineage { peer_snapshot_end, resumed_at }))
    }

    pub fn get_audit_cursor(&self) -> Result<Option<AuditCursor>, StoreError> {
        self.chain.log.get_audit_cursor()
    }

    /// A crash may bring back an earlier cursor, which is no less true.
    pub fn set_audit_cursor(&self, cursor: &AuditCursor) -> Result<(), StoreError> {
        self.chain.log.set_audit_cursor(cursor)
    }
}
