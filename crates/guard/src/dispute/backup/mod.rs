//! Keeps channel data on peers, so that a node with only its seed can still defend and challenge.
//!
//! The data holds no secret, and its owner signs it, so a peer can lose it but not change it. A
//! claimant's record is small and goes to every member. A watcher's holds megabytes of label
//! hashes and goes to a few, none of them the claimant, with its Reject signatures.
//! A lost spare is replaced instead.
//!
//! So is an operator's lost channel. Only its small record goes to its claimant, because the channel
//! counts toward that claimant's limit until the operator spends its root. While the operator plays
//! it, its bond is at stake, so other members then hold all of it.

mod games;
mod holder;
mod owner;
mod pages;
mod replication;
mod restoration;

use std::collections::{HashMap, HashSet};
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use tovana_dispute::setup::ChannelId;
use tovana_protocol::{Address, Digest, Domain, NetworkId, SecretKey, Signature};

pub(super) use self::games::GameBackup;
use self::games::GameHolders;
pub(crate) use self::holder::import_backups;
pub(super) use self::pages::{covers_all_vaults, needs_full_backup};
pub(super) use self::replication::{replicate_accepted, replicate_held};
use super::fair_queue::KeyedLock;
use super::messages::MAX_CHANNEL_BYTES;
use crate::peer::PeerRequest;
use crate::{Guard, Service};

/// Also the request to store it. It and the next three concern the sender's own backups.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Backup {
    id: ChannelId,
    record: Vec<u8>,
    signature: Signature,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ListBackups;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct FetchBackup(ChannelId);

#[derive(BorshSerialize, BorshDeserialize)]
pub struct DeleteBackup(ChannelId);

/// Asks for the recipient's backups that the sender should hold, and returns once it has them.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ResendBackups;

/// What this process knows of the copies on its peers.
#[derive(Default)]
pub struct BackupStatus {
    /// By holder.
    stored_page_ids: RwLock<HashMap<Address, HashSet<ChannelId>>>,
    /// The accepted channels that get no receipt and no Reject signature yet.
    unreplicated_ids: RwLock<HashSet<ChannelId>>,
    game_holders: GameHolders,
    /// By peer, so that no backup is sent twice at the same time.
    exchange_locks: KeyedLock<Address>,
    /// The number of backups that this process has sent to each peer, or got from it.
    transfer_counts: Mutex<HashMap<Address, u64>>,
    /// When this node last looked for the backups of former owners.
    orphan_scan_time: Mutex<Option<Instant>>,
}

impl BackupStatus {
    fn record_transfer(&self, peer: Address) {
        *self.transfer_counts.lock().entry(peer).or_default() += 1;
    }

    fn count_transfers(&self, peer: &Address) -> u64 {
        self.transfer_counts.lock().get(peer).copied().unwrap_or(0)
    }

    pub(super) fn is_replicated(&self, id: &ChannelId) -> bool {
        !self.unreplicated_ids.read().contains(id)
    }

    pub(super) fn mark_unreplicated(&self, id: ChannelId) {
        self.unreplicated_ids.write().insert(id);
    }
}

impl Backup {
    fn sign(network_id: &NetworkId, key: &SecretKey, id: ChannelId, record: Vec<u8>) -> Self {
        Self { signature: key.sign_digest(&compute_digest(network_id, id, &record)), id, record }
    }

    fn verify_signature(&self, network_id: &NetworkId, owner: &Address) -> bool {
        owner
            .verify_signature(&compute_digest(network_id, self.id, &self.record).0, &self.signature)
    }
}

fn compute_digest(network_id: &NetworkId, id: ChannelId, record: &[u8]) -> Digest {
    Digest::hash_parts(Domain::ChannelBackup, &[&network_id.0, &id.0.0, record])
}

impl PeerRequest for Backup {
    const NAME: &str = "store-channel-backup";
    const MAX_BYTES: usize = MAX_CHANNEL_BYTES;
    type Response = ();
}

impl PeerRequest for ListBackups {
    const NAME: &str = "list-channel-backups";
    type Response = Vec<ChannelId>;
}

impl PeerRequest for FetchBackup {
    const NAME: &str = "fetch-channel-backup";
    const MAX_BYTES: usize = MAX_CHANNEL_BYTES;
    type Response = Backup;
}

impl PeerRequest for DeleteBackup {
    const NAME: &str = "delete-channel-backup";
    type Response = ();
}

impl PeerRequest for ResendBackups {
    const NAME: &str = "resend-channel-backups";
    type Response = ();
}

pub fn build_service(guard: &Guard) -> Service {
    Service::from_task("channel-backup", owner::synchronize_backups)
        .with_routes(holder::build_routes(guard).merge(restoration::build_resend_route(guard)))
}
