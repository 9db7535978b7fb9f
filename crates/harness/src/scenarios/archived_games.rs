//! Every operator claims falsely, and lies about its own height of the archived history.
//!
//! The only watcher has just lost its data directory, so it plays all the games at once from the
//! snapshots and segments in its mirror.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use futures::future::try_join_all;
use tovana_client::api::route;
use tovana_protocol::{Amount, BaseHeight};

use super::disputes::{
    WAITING_INTERVAL_MS, WATCHER, deposit_signed_vault, file_false_claims, is_resolved,
    require_defeat, wait_for_channel, wait_for_claims,
};
use super::steps::STEP_TIMEOUT;
use super::{Options, Run};
use crate::check::{Report, list_games};
use crate::devnet::{BlockConsumer, NodeId};
use crate::load::{Load, LoadOptions, Workload};
use crate::misbehaviour::{EAGER_ARCHIVE, SetFalseHeight};
use crate::wait::{wait_for, wait_until};

/// The watcher writes a snapshot of them every 100 steps.
const MAX_ACCOUNT_COUNT: u64 = 2_000;
const TRANSFER_RATE: u64 = 200;
const VAULT_AMOUNT: Amount = Amount(5_000_000);
const HISTORY_INTERVAL_MS: u64 = 200;
const HISTORY_TIMEOUT: Duration = Duration::from_secs(900);
/// The watcher's moves of one round share its cores, so a block lasts this long for each game.
const INTERVAL_MS_PER_GAME: u64 = 20;
const MIN_MARGIN_BLOCKS: i64 = 20;

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    let account_count = options.account_count.min(MAX_ACCOUNT_COUNT);
    let options = &Options { account_count, ..options.clone() };
    let mut config = options.build_bridge_config();
    let operators = Vec::from_iter((0..options.operator_count).map(NodeId::Operator));
    config.misbehaviours.extend(operators.iter().map(|node| (*node, "false-height".into())));
    config.misbehaviours.insert(WATCHER, EAGER_ARCHIVE.into());
    let mut report =
        Run::execute(options, config, async |run| run_script(run, &operators).await).await?;
    require_defeat(&mut report, operators.len(), operators.len());
    let margin = report.min_timeout_margin_blocks;
    // A run in lockstep proves no deadline.
    report.require(
        margin >= Some(MIN_MARGIN_BLOCKS) || !options.lockstep_consumers.is_empty(),
        format_args!("a move had {margin:?} blocks to spare; expected {MIN_MARGIN_BLOCKS}"),
    );
    Ok(report)
}

async fn run_script(run: &Run, operators: &[NodeId]) -> anyhow::Result<()> {
    run.set_block_interval(HISTORY_INTERVAL_MS).await?;
    let deposit = async |(index, &operator)| {
        wait_for_channel(run, WATCHER, operator, false).await?;
        deposit_signed_vault(run, operator, (index..).step_by(operators.len()), VAULT_AMOUNT).await
    };
    let vaults = try_join_all((0..).zip(operators).map(deposit)).await?;
    let heights = archive_history(run, operators.len()).await?;

    run.devnet.kill_nodes(&[WATCHER]);
    std::fs::remove_dir_all(run.devnet.config.get_data_directory(WATCHER))?;
    let claims = operators.iter().zip(vaults).zip(heights).map(async |((&node, vault), height)| {
        run.devnet.call_node(node, &SetFalseHeight(height), STEP_TIMEOUT).await?;
        file_false_claims(run, node, vec![vault]).await
    });
    try_join_all(claims).await?;
    wait_for_claims(run, "every claim is final", operators, operators.len(), |_| true).await?;
    let interval_ms = HISTORY_INTERVAL_MS.max(INTERVAL_MS_PER_GAME * operators.len() as u64);
    run.set_block_interval(interval_ms).await?;
    let start_height = run.base.get_tip_height().await?;
    run.devnet.start_node(WATCHER)?;
    run.wait_for_chain("every lie is disproved", run.get_parameters().game_timeout, |chain| {
        let games = list_games(chain);
        games.iter().filter(|game| game.transcript.disprove.is_some()).count() >= operators.len()
    })
    .await?;
    // Nothing is due until the first Forfeit.
    run.stop_clock().await?;
    let game_blocks = run.base.get_tip_height().await?.count_blocks_since(start_height);
    let idle_blocks = run.get_parameters().game_timeout.saturating_sub(game_blocks);
    run.devnet.mine_in_lockstep(idle_blocks, &[BlockConsumer::Settlement]).await?;
    run.set_block_interval(WAITING_INTERVAL_MS).await?;
    let description = "every claim is resolved";
    wait_for_claims(run, description, operators, operators.len(), is_resolved).await.map(drop)
}

/// Sends transfers until `height_count` heights that settled some are only in the watcher's archive,
/// and returns those heights.
async fn archive_history(run: &Run, height_count: usize) -> anyhow::Result<Vec<BaseHeight>> {
    let accounts = run.devnet.config.get_accounts();
    let requests = Workload::new(&accounts, TRANSFER_RATE, HISTORY_TIMEOUT).generate_requests()?;
    let load = Load::start(&run.client, &run.history, requests, LoadOptions::default()).await?;
    let watcher = run.devnet.connect_node(WATCHER)?;
    let start_height = run.base.get_tip_height().await?;
    let (mut heights, mut segment_count) = (Vec::new(), 0);
    wait_until("enough checkpoints have settled", HISTORY_TIMEOUT, async || {
        let status = watcher.call(&route::GET_SETTLEMENT, &[], &()).await?;
        if status.imported_height > start_height && status.segment_count > segment_count {
            segment_count = status.segment_count;
            heights.push(status.height);
        }
        Ok(heights.len() == height_count)
    })
    .await?;

    let directory = run.devnet.config.get_data_directory(WATCHER);
    let pages = list_file_names(&directory.join("records/settlement-data"))?;
    let parse_height = |name: &String| {
        name.strip_suffix(".archived")?.split_once('-')?.0.parse::<BaseHeight>().ok()
    };
    let snapshot_count =
        wait_for("a later snapshot is kept for good", HISTORY_TIMEOUT, async || {
            let names = list_file_names(&directory.join("settlement/snapshots"))?;
            let snapshot_heights = BTreeSet::from_iter(names.iter().filter_map(parse_height));
            Ok((snapshot_heights.last() > heights.last()).then_some(snapshot_heights.len()))
        })
        .await?;
    load.stop().await?;

    // A start moves the due snapshots at once.
    run.devnet.restart_nodes(&[WATCHER])?;
    wait_until("the history is archived", HISTORY_TIMEOUT, async || {
        let local_pages = list_file_names(&directory.join("records/settlement-data"))?;
        ensure!(local_pages.is_disjoint(&pages), "an old page is still on the local disk");
        let records = list_file_names(&directory.join("records/settlement-snapshots"))?;
        Ok(records.len() >= snapshot_count)
    })
    .await?;
    Ok(heights)
}

fn list_file_names(directory: &Path) -> anyhow::Result<BTreeSet<String>> {
    let entries = std::fs::read_dir(directory)?;
    entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}
