//! One registered watcher, and what its lease means at a height.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Lease;
use crate::{Address, BaseHeight, Parameters};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum WatcherKind {
    Cosigning,
    /// A former cosigning watcher. It signs no new vault, and guards its old ones until they move.
    Retired,
    /// Anyone who pays for a lease.
    Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub address: Address,
    pub kind: WatcherKind,
    /// The block that registered the watcher or, if that is later, admitted it to cosign.
    pub entry_height: BaseHeight,
    /// Its newest lease, with the height limited to that of the renewal's block.
    pub lease: Lease,
    /// The block of the last announcement that named it, even if a renewal has cancelled that.
    pub(super) announcement_height: Option<BaseHeight>,
}

impl Entry {
    pub(super) fn new(
        address: Address,
        kind: WatcherKind,
        entry_height: BaseHeight,
        lease: Lease,
    ) -> Self {
        Self { address, kind, entry_height, lease, announcement_height: None }
    }

    pub fn is_cosigning(&self) -> bool {
        self.kind == WatcherKind::Cosigning
    }

    pub fn has_live_lease(&self, parameters: &Parameters, height: BaseHeight) -> bool {
        self.is_renewed_within(parameters.cosigner_lease, height)
    }

    /// Whether the watcher keeps its slot, and early settlement waits for it. That outlasts the
    /// lease, so that a watcher that is cut off keeps the whole window of each checkpoint.
    pub fn is_active(&self, parameters: &Parameters, height: BaseHeight) -> bool {
        let block_count = parameters.cosigner_lease.saturating_add(parameters.availability_window);
        self.is_renewed_within(block_count, height)
    }

    /// Returns the first block in which a change removes the watcher, if an announcement is open.
    /// Only a lease that was signed after the announcement cancels it.
    pub fn get_pass_over_height(&self, parameters: &Parameters) -> Option<BaseHeight> {
        let height = self.announcement_height.filter(|height| *height >= self.lease.height)?;
        Some(height.add_blocks(parameters.get_pass_over_delay()))
    }

    pub fn is_announceable(&self, parameters: &Parameters, height: BaseHeight) -> bool {
        self.is_cosigning()
            && !self.has_live_lease(parameters, height)
            && self.get_pass_over_height(parameters).is_none()
    }

    pub fn is_overdue(&self, parameters: &Parameters, height: BaseHeight) -> bool {
        self.get_pass_over_height(parameters).is_some_and(|first| height >= first)
    }

    fn is_renewed_within(&self, block_count: u32, height: BaseHeight) -> bool {
        height.count_blocks_since(self.lease.height) <= block_count
            && (self.is_cosigning() || !self.lease.is_terminated)
    }
}
