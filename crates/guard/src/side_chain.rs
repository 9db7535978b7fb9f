//! All that the guard takes from the node's replica, which follows whatever a quorum certifies.
//!
//! The replica is another process, and may be absent or hung for any time. The getters return what
//! it last reported, or an empty value, and never wait.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::BoxFuture;
use tovana_ledger::schedule::{Mode, get_progress};
use tovana_ledger::{MemberRecord, Queries, Roster, StandingWatcher};
use tovana_protocol::base::OutPoint;
use tovana_protocol::{Address, BaseHeight, Digest, Operation, Vault, VaultIndex};
pub use tovana_settlement::LogId;
use tovana_state::Tree;

use crate::settlement::ProvedSegment;

/// The guard learns of any further members and vaults when they settle.
const MAX_HEAD_MEMBERS: usize = 4_096;
const MAX_HEAD_VAULTS_PER_STATUS: usize = 2_048;

pub trait SideChain: Send + Sync {
    /// Summarizes the newest block of the quorum's log, which may be on a fork that never settles.
    fn get_head(&self) -> Arc<LedgerSummary>;

    fn get_head_vaults(&self) -> Arc<HeadVaults>;

    /// Sends `operations` to the operators in the background. They may never execute.
    fn offer_operations(&self, operations: Vec<Operation>);

    /// Completes once a live quorum is extending the head.
    fn wait_until_synced(&self) -> BoxFuture<'_, ()>;

    /// Completes once the replica has reported a head, however old.
    fn wait_for_head(&self) -> BoxFuture<'_, ()>;
}

/// The first source of the data of checkpoints.
pub trait SegmentSource: Send + Sync {
    /// Returns a few megabytes of `log` from segment `start` on, or nothing.
    fn read_segments(&self, log: LogId, start: u64) -> BoxFuture<'_, Vec<ProvedSegment>>;

    /// Whether the source is known to lack segment `index` of `log`. A failed read does not show that.
    fn lacks_segment(&self, log: LogId, index: u64) -> BoxFuture<'_, bool> {
        Box::pin(async move { self.read_segments(log, index).await.is_empty() })
    }
}

/// Who takes part in the bridge, according to one ledger.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct LedgerSummary {
    pub imported_height: BaseHeight,
    /// Whether the genesis deposits are complete.
    pub is_open: bool,
    /// Whether this is a head in forced progress, whose verdicts the resumption may reverse.
    pub is_provisional: bool,
    /// The index after the highest registered one.
    pub next_vault_index: VaultIndex,
    /// Lower indexes belong to earlier eras.
    pub first_vault_index: VaultIndex,
    /// At `imported_height`.
    pub roster: Option<Roster>,
    /// Former members included.
    pub members: Vec<MemberRecord>,
    pub standing_watchers: Vec<StandingWatcher>,
}

impl LedgerSummary {
    pub(crate) fn from_ledger(ledger: &Tree) -> Self {
        let imported_height = ledger.get_imported_height();
        Self {
            imported_height,
            is_open: ledger.is_open(),
            is_provisional: false,
            next_vault_index: ledger.get_next_vault_index(),
            first_vault_index: ledger.get_first_vault_index(),
            roster: ledger.get_roster(imported_height),
            members: ledger.list_members().collect(),
            standing_watchers: ledger.list_standing_watchers(),
        }
    }

    /// A quorum can invent any number of members, so this may omit some that have no seat.
    pub fn from_head(ledger: &Tree) -> Self {
        let is_provisional = get_progress(ledger).mode != Mode::Normal;
        let mut summary = Self { is_provisional, ..Self::from_ledger(ledger) };
        if summary.members.len() > MAX_HEAD_MEMBERS {
            summary.members.sort_by_key(|record| !record.has_seat());
            summary.members.truncate(MAX_HEAD_MEMBERS);
        }
        summary
    }

    pub fn get_member(&self, address: &Address) -> Option<MemberRecord> {
        self.members.iter().find(|record| record.member.address == *address).cloned()
    }

    pub fn get_standing_watcher(&self, address: &Address) -> Option<&StandingWatcher> {
        self.standing_watchers.iter().find(|watcher| watcher.address == *address)
    }

    pub fn find_claimant(&self, claim_root: &OutPoint) -> Option<Address> {
        let mut members = self.members.iter().map(|record| &record.member);
        Some(members.find(|member| member.claim_root == *claim_root)?.address)
    }
}

/// The live vaults of the head that are the least likely to have settled.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct HeadVaults {
    vaults: BTreeMap<VaultIndex, (Vault, Digest)>,
    signer_sets: BTreeMap<Digest, Vec<Address>>,
}

impl HeadVaults {
    pub fn from_head(ledger: &Tree) -> Self {
        let (limit, mut result) = (MAX_HEAD_VAULTS_PER_STATUS, Self::default());
        for record in (ledger.list_registered_vaults().take(limit))
            .chain(ledger.list_newest_free_vaults().take(limit))
            .chain(ledger.list_newest_assigned_vaults().take(limit))
        {
            let digest = record.signer_set;
            result.signer_sets.entry(digest).or_insert_with(|| ledger.get_signers(&digest));
            result.vaults.insert(record.vault.index, (record.vault, digest));
        }
        result
    }

    pub(crate) fn find_signed_vault(&self, signer: &Address, index: VaultIndex) -> Option<&Vault> {
        let (vault, digest) = self.vaults.get(&index)?;
        self.signer_sets.get(digest)?.contains(signer).then_some(vault)
    }

    pub(crate) fn list_signed_vaults(&self, signer: Address) -> impl Iterator<Item = &Vault> {
        self.vaults.keys().filter_map(move |index| self.find_signed_vault(&signer, *index))
    }
}
