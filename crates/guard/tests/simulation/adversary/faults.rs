//! Outages, reorgs and damaged disks, within the limits under which one watcher must be enough.
//!
//! Any operation on any disk may fail, and any crash may be a power loss. Only one of the two copies
//! of the records also loses data that it has synced.

use std::path::{Path, PathBuf};

use rand::RngExt;
use rand::seq::IndexedRandom;
use tovana_base::{MAX_REORG_DEPTH, Reorg};
use tovana_protocol::BaseHeight;
use tovana_storage::disk::{create_directory, replace_file};
use tovana_storage::{Disk, FailureRates, MemoryDisk};

use super::{Context, has_pending_move};
use crate::network::Network;
use crate::watcher::{Disks, Watcher};

/// Outages, reorgs and bought blocks take at most this many of any [`WINDOW_BLOCKS`].
const MAX_LOST_BLOCKS: u32 = 14;
const WINDOW_BLOCKS: u32 = 36;
/// For the setup, and for each game. This bounds only the simulation's time.
const CRASH_BUDGET: u32 = 2;
const CRASH_LOOP_START_COUNT: u32 = 8;

type Backup = Vec<(PathBuf, Vec<u8>)>;

pub struct Faults {
    crash_probability: f64,
    outage_probability: f64,
    reorg_probability: f64,
    corruption_probability: f64,
    unmount_probability: f64,
    record_failure_rate: f64,
    settlement_failure_rate: f64,
    is_mirror_lossy: bool,
    backup: Backup,
    crash_budget: u32,
    /// The height at which each loss of blocks began, and its length.
    losses: Vec<(BaseHeight, u32)>,
}

impl Faults {
    pub fn new(context: &mut Context) -> Self {
        Self {
            crash_probability: context.choose_value(&[0.0, 0.1, 0.3, 0.6]),
            outage_probability: context.choose_probability(),
            reorg_probability: context.choose_probability(),
            corruption_probability: context.choose_probability() / 4.0,
            unmount_probability: context.choose_probability() / 8.0,
            record_failure_rate: context.choose_value(&[0.0, 0.002, 0.01]),
            settlement_failure_rate: context.choose_value(&[0.0, 0.02, 0.3]),
            is_mirror_lossy: context.random.random_bool(0.4),
            backup: Backup::new(),
            crash_budget: CRASH_BUDGET,
            losses: Vec::new(),
        }
    }

    pub fn renew_budget(&mut self) {
        self.crash_budget = CRASH_BUDGET;
    }

    /// Returns whether the watcher may lose `block_count` more blocks, and counts them if so.
    pub fn take_blocks(&mut self, network: &Network, block_count: u32) -> bool {
        let height = network.chain.get_height();
        self.losses.retain(|(start, _)| height.count_blocks_since(*start) < WINDOW_BLOCKS);
        let lost_count: u32 = self.losses.iter().map(|(_, block_count)| block_count).sum();
        let is_allowed = lost_count + block_count <= MAX_LOST_BLOCKS;
        self.losses.extend(is_allowed.then_some((height, block_count)));
        is_allowed
    }

    fn get_lossy_disk<'a>(&self, disks: &'a Disks) -> &'a MemoryDisk {
        if self.is_mirror_lossy { &disks.mirror } else { &disks.primary }
    }

    pub fn damage_disks(
        &mut self,
        context: &mut Context,
        network: &Network,
        watcher: &mut Watcher,
    ) {
        let (disks, lossy_disk) = (&watcher.disks, self.get_lossy_disk(&watcher.disks));
        // The most harmful backup is one from the middle of a channel's setup.
        if has_pending_channel(watcher) && context.random.random_bool(0.5) {
            self.backup = create_backup(lossy_disk);
        }
        if context.choose_case(self.corruption_probability, "corrupt file") {
            let disk = context.choose_value(&[lossy_disk, &disks.settlement]);
            if let Some(path) = disk.list_files().choose(&mut context.random) {
                disk.corrupt_file(path).unwrap();
            }
        }
        if self.is_mirror_lossy && context.choose_case(self.unmount_probability, "unmounted mirror")
        {
            // A node that has never seen its mirror initializes the mount point in its place.
            if !disks.mirror.list_files().contains(&"owner/record-".into()) {
                request_initialization(&disks.mirror);
            }
            disks.mirror.unmount();
        } else if context.random.random_bool(0.2) {
            disks.mirror.mount();
        }
        self.set_failure_rates(disks, self.record_failure_rate);
        watcher.broadcaster.is_upload_failing =
            context.random.random_bool(self.outage_probability / 2.0)
                && self.take_blocks(network, 1);
        context.coverage.record_case_if(watcher.broadcaster.is_upload_failing, "failed upload");
    }

    fn set_failure_rates(&self, disks: &Disks, record_failure_rate: f64) {
        for disk in [&disks.primary, &disks.mirror] {
            disk.set_failure_rates(FailureRates::from_uniform_rate(record_failure_rate));
        }
        let sync = self.settlement_failure_rate;
        disks.settlement.set_failure_rates(FailureRates {
            sync,
            ..FailureRates::from_uniform_rate(sync / 10.0)
        });
    }

    /// Prefers the moment at which the watcher has a move or a setup under way.
    pub fn crash_watcher(
        &mut self,
        context: &mut Context,
        network: &Network,
        watcher: &mut Watcher,
        is_idle: bool,
    ) -> bool {
        let is_in_setup = context.targets.connectors.is_empty() && has_pending_channel(watcher);
        let divisor = match (is_in_setup || has_pending_move(watcher), is_idle) {
            (true, _) => 1.0,
            (false, false) => 10.0,
            (false, true) => 30.0,
        };
        if self.crash_budget == 0
            || !context.random.random_bool(self.crash_probability / divisor)
            || !self.take_blocks(network, 2)
        {
            return false;
        }
        self.crash_budget -= 1;
        context.coverage.record_case(if is_in_setup { "crash during setup" } else { "crash" });
        watcher.kill_process();
        let disks = &watcher.disks;
        if context.choose_case(0.6, "power loss") {
            [&disks.primary, &disks.mirror, &disks.settlement]
                .into_iter()
                .for_each(MemoryDisk::lose_power);
        }
        if context.choose_case(0.3, "restored backup") {
            restore_backup(self.get_lossy_disk(disks), &self.backup);
            if self.is_mirror_lossy {
                request_initialization(&disks.mirror);
            } else {
                disks.settlement.erase();
                watcher.broadcaster.erase_disk();
            }
        }
        if context.choose_case(0.4, "crash loop on failing disks") {
            self.set_failure_rates(disks, 0.25);
            for _ in 0..CRASH_LOOP_START_COUNT {
                watcher.kill_process();
                (0..2).for_each(|_| watcher.run_maintenance(network));
            }
        }
        self.set_failure_rates(&watcher.disks, self.record_failure_rate);
        true
    }

    /// Drops some of the watcher's transactions, and swaps witnesses of its own.
    pub fn reorganize_chain(
        &mut self,
        context: &mut Context,
        network: &mut Network,
        watcher: &Watcher,
    ) {
        let is_honest = |txid: &_| watcher.broadcaster.sent.contains_key(txid);
        let depth = context.random.random_range(1..=MAX_REORG_DEPTH);
        if !network.list_recent_blocks(1)[0].txids.iter().any(is_honest)
            || !context.random.random_bool(self.reorg_probability)
            || !self.take_blocks(network, depth + 1)
        {
            return;
        }
        let mut reorg =
            Reorg { depth, confirm_again: context.random.random_bool(0.5), ..Reorg::default() };
        for block in network.list_recent_blocks(depth) {
            for (txid, _, transaction) in block.list_transactions() {
                reorg
                    .dropped
                    .extend((is_honest(&txid) && context.random.random_bool(0.5)).then_some(txid));
                reorg.replacements.extend(context.outbox.find_other_witness(txid, transaction));
            }
        }
        context.coverage.record_case("reorg");
        context.coverage.record_case_if(!reorg.replacements.is_empty(), "replaced witness");
        network.chain.reorganize(&reorg);
    }
}

fn has_pending_channel(watcher: &Watcher) -> bool {
    watcher.process.iter().any(|process| !process.stores.channels.list_pending().is_empty())
}

fn create_backup(disk: &MemoryDisk) -> Backup {
    disk.set_failure_rates(FailureRates::default());
    let read_file = |path: PathBuf| {
        let mut bytes = Vec::new();
        disk.open_file(&path).unwrap().read_to_end(&mut bytes).unwrap();
        (path, bytes)
    };
    disk.list_files().into_iter().map(read_file).collect()
}

fn restore_backup(disk: &MemoryDisk, backup: &Backup) {
    disk.set_failure_rates(FailureRates::default());
    disk.erase();
    for (path, bytes) in backup {
        if let Some(directory) = path.parent().filter(|parent| *parent != Path::new("")) {
            create_directory(disk, directory).unwrap();
        }
        replace_file(disk, path, |file| file.write_all(bytes)).unwrap();
    }
}

/// Does what the node's alert asks of an operator who has emptied its mirror.
fn request_initialization(mirror: &MemoryDisk) {
    mirror.set_failure_rates(FailureRates::default());
    replace_file(mirror, Path::new("INITIALIZE"), |_| Ok(())).unwrap();
}
