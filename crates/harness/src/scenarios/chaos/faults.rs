//! The faults of the chaos scenario. Each lasts a few seconds, and is undone before the next.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use rand::RngExt as _;
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;
use tovana_base::Reorg;
use tovana_client::api::route;
use tovana_protocol::BaseHeight;

use crate::devnet::{Devnet, Links, NodeId};
use crate::scenarios::Run;
use crate::scenarios::disputes::WATCHER;
use crate::wait::{wait_for, wait_until};

/// The watcher must answer each Assert within `select_timeout`, so P3 allows it no long absence.
const MAX_WATCHER_FAULT_BLOCKS: u64 = 5;
const MAX_OPERATOR_FAULT_BLOCKS: u64 = 15;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Debug)]
pub(super) enum Fault {
    Kill(Vec<NodeId>),
    Pause(Vec<NodeId>),
    /// `isolated` cannot send to the other nodes, the base ledger included.
    Partition {
        isolated: Vec<NodeId>,
        can_receive: bool,
    },
    EmptyDisk(NodeId),
    StaleDisk(NodeId),
    FullDisk(NodeId),
    /// Also empties the base ledger's mempool.
    Reorg {
        depth: u32,
        confirm_again: bool,
    },
}

#[derive(Clone, Debug)]
pub(super) struct ScheduledFault {
    pub fault: Fault,
    pub duration_blocks: u64,
}

/// Two answers without a proof, which only grow. A restarted node must catch up before it gives them.
#[derive(Clone, Copy, Debug)]
struct Answers {
    /// Of the busiest account.
    nonce: u64,
    base_height: BaseHeight,
}

/// Returns `round_count` rounds, each of which has every kind of fault once, in random order.
pub(super) fn generate_schedule(
    rng: &mut ChaCha8Rng,
    operators: &[NodeId],
    honest: &[NodeId],
    round_count: usize,
) -> Vec<ScheduledFault> {
    let mut schedule = Vec::new();
    for round_index in 0..round_count {
        let choose_one =
            |rng: &mut ChaCha8Rng| *honest.choose(rng).expect("some operator is honest");
        let choose_some = |rng: &mut ChaCha8Rng| {
            let count = rng.random_range(1..=honest.len());
            honest.sample(rng, count).copied().collect()
        };
        let watcher_faults = [
            Fault::Kill(vec![WATCHER]),
            Fault::Partition { isolated: vec![WATCHER], can_receive: rng.random() },
            [Fault::EmptyDisk, Fault::StaleDisk, Fault::FullDisk][round_index % 3](WATCHER),
        ];
        let other_faults = [
            Fault::Kill(operators.to_vec()),
            Fault::Kill(choose_some(rng)),
            Fault::Kill(vec![NodeId::Base]),
            Fault::Pause(choose_some(rng)),
            Fault::Partition { isolated: choose_some(rng), can_receive: false },
            Fault::Partition { isolated: choose_some(rng), can_receive: true },
            Fault::EmptyDisk(choose_one(rng)),
            Fault::StaleDisk(choose_one(rng)),
            Fault::FullDisk(choose_one(rng)),
            Fault::Reorg { depth: 5, confirm_again: rng.random() },
            Fault::Reorg { depth: rng.random_range(1..5), confirm_again: rng.random() },
        ];
        let mut round: Vec<_> =
            (watcher_faults.into_iter().map(|fault| (fault, MAX_WATCHER_FAULT_BLOCKS)))
                .chain(other_faults.map(|fault| (fault, MAX_OPERATOR_FAULT_BLOCKS)))
                .map(|(fault, max_blocks)| ScheduledFault {
                    fault,
                    duration_blocks: rng.random_range(1..=max_blocks),
                })
                .collect();
        round.shuffle(rng);
        schedule.extend(round);
    }
    schedule
}

impl Fault {
    pub async fn inject(&self, run: &Run, links: &Links, duration: Duration) -> anyhow::Result<()> {
        let devnet = &run.devnet;
        match self {
            Self::Kill(nodes) => {
                devnet.kill_nodes(nodes);
                sleep(duration).await;
                nodes.iter().try_for_each(|node| devnet.start_node(*node))?;
                let is_up = async || Ok(run.base.get_tip_height().await.is_ok());
                wait_until("the base ledger answers", RECOVERY_TIMEOUT, is_up).await
            }
            Self::Pause(nodes) => {
                nodes.iter().try_for_each(|node| devnet.pause_node(*node))?;
                sleep(duration).await;
                nodes.iter().try_for_each(|node| devnet.resume_node(*node))
            }
            Self::Partition { isolated, can_receive } => {
                let others =
                    devnet.list_running_nodes().into_iter().filter(|node| !isolated.contains(node));
                let outgoing =
                    others.flat_map(|other| isolated.iter().map(move |&node| (node, other)));
                let incoming =
                    outgoing.clone().map(|(from, to)| (to, from)).filter(|_| !can_receive);
                links.set_cuts(outgoing.chain(incoming).collect());
                sleep(duration).await;
                links.set_cuts(BTreeSet::new());
                Ok(())
            }
            &Self::EmptyDisk(node) => {
                let answers = Answers::read(devnet, node).await?;
                devnet.kill_nodes(&[node]);
                devnet.erase_data(node)?;
                // A second crash interrupts the recovery.
                devnet.start_node(node)?;
                sleep(duration / 4).await;
                devnet.kill_nodes(&[node]);
                start_and_recover(devnet, node, answers).await
            }
            &Self::StaleDisk(node) => restore_stale_disk(devnet, node, duration).await,
            &Self::FullDisk(node) => devnet.fill_disk(node, duration).await,
            &Self::Reorg { depth, confirm_again } => {
                reorganize_base(run, depth, confirm_again).await
            }
        }
    }
}

impl Answers {
    /// Returns the first answer of each route.
    async fn read(devnet: &Devnet, node: NodeId) -> anyhow::Result<Self> {
        let (client, description) = (devnet.connect_node(node)?, format!("{node} answers"));
        let address = devnet.config.get_accounts().derive_account_key(0).get_address();
        let (account, totals) = tokio::try_join!(
            wait_for(&description, RECOVERY_TIMEOUT, async || {
                Ok(Some(client.call(&route::GET_ACCOUNT, &[&address], &()).await?))
            }),
            wait_for(&description, RECOVERY_TIMEOUT, async || {
                Ok(Some(client.call(&route::GET_TOTALS, &[], &()).await?))
            }),
        )?;
        Ok(Self { nonce: account.nonce, base_height: totals.base_height })
    }
}

/// Restarts `node` from a copy of its disk that is `age` old.
async fn restore_stale_disk(devnet: &Devnet, node: NodeId, age: Duration) -> anyhow::Result<()> {
    let directory = devnet.config.get_data_directory(node);
    let backup = directory.with_extension("backup");
    let answers = Answers::read(devnet, node).await?;
    devnet.kill_nodes(&[node]);
    copy_directory(&directory, &backup)?;
    start_and_recover(devnet, node, answers).await?;
    sleep(age).await;
    let answers = Answers::read(devnet, node).await?;
    devnet.kill_nodes(&[node]);
    devnet.erase_data(node)?;
    std::fs::rename(backup, directory)?;
    start_and_recover(devnet, node, answers).await
}

/// Disks are lost one at a time: data that every node loses at once is beyond any promise.
async fn start_and_recover(devnet: &Devnet, node: NodeId, earlier: Answers) -> anyhow::Result<()> {
    devnet.start_node(node)?;
    let answers = Answers::read(devnet, node).await?;
    ensure!(
        answers.nonce >= earlier.nonce && answers.base_height >= earlier.base_height,
        "{node} answered {answers:?} after its restart, and {earlier:?} before"
    );
    wait_until_synced(devnet, node).await
}

pub(super) async fn wait_until_synced(devnet: &Devnet, node: NodeId) -> anyhow::Result<()> {
    let client = devnet.connect_node(node)?;
    let is_synced = async || Ok(client.call(&route::GET_STATUS, &[], &()).await?.is_synced);
    wait_until(&format!("{node} catches up"), RECOVERY_TIMEOUT, is_synced).await
}

/// The faucet does not rebroadcast, but its transactions are final before the first fault.
async fn reorganize_base(run: &Run, depth: u32, confirm_again: bool) -> anyhow::Result<()> {
    run.devnet.base_admin.reorganize(&Reorg { depth, confirm_again, ..Reorg::default() }).await?;
    run.devnet.base_admin.drop_transactions(None).await?;
    Ok(())
}

fn copy_directory(source: &Path, destination: &Path) -> std::io::Result<()> {
    std::fs::create_dir(destination)?;
    for entry in source.read_dir()? {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        match entry.file_type()?.is_dir() {
            true => copy_directory(&entry.path(), &target)?,
            false => drop(std::fs::copy(entry.path(), target)?),
        }
    }
    Ok(())
}
