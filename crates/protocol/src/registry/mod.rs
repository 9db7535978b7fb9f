//! The watcher registry of era 2: a state machine over base tags.
//!
//! The schedule, the ledger and wallets all run it, so they agree on who the watchers are, whatever
//! a quorum says. No output controls it, because a script could not enforce these rules.
//!
//! ```text
//! Admit ───► cosigning ─┬─ Retire ─► retired ─── lease ends ──────────────────────► removable
//!                       └─ lease lapses ─► Announcement ─► delay with no renewal ─► removable
//! Renewal with a fee ─► standing ─── lease ends ──────────────────────────────────► removable
//! ```
//!
//! Between two [`Marker::Membership`] tags, a cosigning or retired entry depends only on its
//! watcher's newest lease, and never on a standing entry. So a wallet may skip all other renewals.

mod entry;
mod error;
mod tag;
mod transitions;

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::entry::{Entry, WatcherKind};
pub use self::error::{RegistryError, SignerError};
pub use self::tag::{Change, Lease, Marker, RegistryTag, Renewal, SettledCommittee, SignedChange};
pub use self::transitions::TagContext;
use crate::{Address, Amount, BaseHeight, Genesis, Parameters, Role, SideHeight};

/// Each one costs every claimant a channel, and a Reject signature for every vault.
pub const MAX_STANDING_WATCHERS: usize = 16;

/// The default is the registry of era 1, which is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Registry {
    start_height: BaseHeight,
    revision: u64,
    entries: Vec<Entry>,
}

/// The first state of a registry: after block `height`, `watchers` cosign with new leases.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct RegistryOrigin {
    pub height: BaseHeight,
    pub watchers: Vec<Address>,
    pub settled: SettledCommittee,
}

impl RegistryOrigin {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let committee = genesis.get_committee().compute_digest();
        Self {
            height: BaseHeight(0),
            watchers: genesis.list_members(Role::CosigningWatcher).map(|it| it.address).collect(),
            settled: SettledCommittee { side_height: SideHeight(0), committee },
        }
    }
}

impl Registry {
    pub fn from_origin(&RegistryOrigin { height, ref watchers, settled }: &RegistryOrigin) -> Self {
        let lease = Lease { height, settled, is_terminated: false };
        let build_entry = |&address| Entry::new(address, WatcherKind::Cosigning, height, lease);
        Self {
            start_height: height,
            revision: 0,
            entries: watchers.iter().map(build_entry).collect(),
        }
    }

    /// Returns the first state, which follows the commit if the network upgraded from era 1.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let origin = genesis.get_era_start().and_then(|start| start.registry_origin.clone());
        Self::from_origin(&origin.unwrap_or_else(|| RegistryOrigin::from_genesis(genesis)))
    }

    pub fn get_start_height(&self) -> BaseHeight {
        self.start_height
    }

    /// Returns the number of changes so far.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn list_entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter()
    }

    pub fn list_cosigning(&self) -> impl Iterator<Item = &Entry> {
        self.list_entries().filter(|entry| entry.is_cosigning())
    }

    pub fn list_live_cosigning(
        &self,
        parameters: &Parameters,
        height: BaseHeight,
    ) -> impl Iterator<Item = &Entry> {
        self.list_cosigning().filter(move |entry| entry.has_live_lease(parameters, height))
    }

    pub fn get_entry(&self, address: &Address) -> Option<&Entry> {
        self.list_entries().find(|entry| entry.address == *address)
    }

    pub fn is_cosigning(&self, address: &Address) -> bool {
        self.get_entry(address).is_some_and(Entry::is_cosigning)
    }

    /// Returns what the cosigning watcher with the newest lease signed.
    pub fn get_last_committee(&self) -> Option<SettledCommittee> {
        let newest = self.list_cosigning().max_by_key(|entry| (entry.lease.height, entry.address));
        newest.map(|entry| entry.lease.settled)
    }

    /// Lists what the cosigning watchers signed whose leases were live at the newest renewal.
    pub fn list_settled_committees(
        &self,
        parameters: &Parameters,
    ) -> Vec<(Address, SettledCommittee)> {
        let height =
            self.list_cosigning().map(|entry| entry.lease.height).max().unwrap_or_default();
        let entries = self.list_live_cosigning(parameters, height);
        entries.map(|entry| (entry.address, entry.lease.settled)).collect()
    }

    /// Checks that a vault may be funded at `tip`: every cosigning watcher with a live lease signed
    /// it, and at least one.
    pub fn check_vault_signers(
        &self,
        parameters: &Parameters,
        tip: BaseHeight,
        is_signer: impl Fn(&Address) -> bool,
    ) -> Result<(), SignerError> {
        let mut watchers = self.list_live_cosigning(parameters, tip).peekable();
        watchers.peek().ok_or(SignerError::NoLiveWatcher)?;
        let missing = watchers.find(|entry| !is_signer(&entry.address));
        missing.map_or(Ok(()), |entry| Err(SignerError::MissingWatcher(entry.address)))
    }

    /// Returns what a lease of `height` must burn: `fee_per_block` for each block that it adds to
    /// a standing watcher's lease.
    pub fn compute_lease_fee(
        &self,
        parameters: &Parameters,
        fee_per_block: Amount,
        watcher: &Address,
        height: BaseHeight,
    ) -> Amount {
        let block_count = match self.get_entry(watcher) {
            Some(entry) if entry.kind != WatcherKind::Standing => 0,
            Some(entry) => height.count_blocks_since(entry.lease.height),
            None => u32::MAX,
        };
        Amount(fee_per_block.0.saturating_mul(block_count.min(parameters.cosigner_lease).into()))
    }
}
