//! Every operator stages false Claims with each number of Paddings, and completes them at once.
//!
//! The only watcher is away for `challenge_window` twice: from the first Claim on, and when its
//! Forfeits become valid. It returns to blocks that outside traffic fills at rising fees.

use anyhow::Context as _;
use futures::future::try_join_all;
use std::time::Duration;
use tovana_base::Congestion;
use tovana_protocol::graph::padding::PADDING_COUNT;
use tovana_protocol::{Amount, Vault};

use super::colluding_quorum::build_config;
use super::disputes::{
    GAME_INTERVAL_MS, WAITING_INTERVAL_MS, WATCHER, deposit_signed_vaults, file_false_claims,
    is_resolved, require_defeat, wait_for_claims,
};
use super::{Options, Run};
use crate::check::{Chain, Claim, Report, list_games};
use crate::devnet::NodeId;
use crate::misbehaviour::StageFalseClaims;

const CLAIM_COUNT: usize = 1_600;
const VAULT_AMOUNT: Amount = Amount(5_000_000);
const CONGESTION: Congestion =
    Congestion { initial_fee_rate: 1_000, fee_rate_increase_per_block: 200, max_fee_rate: 200_000 };
const CALL_TIMEOUT: Duration = Duration::from_secs(120);
const MIN_MARGIN_BLOCKS: i64 = 500;

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    let (config, operators) = build_config(options);
    let length_count = usize::from(PADDING_COUNT) + 1;
    let vault_count = (options.scale_count(CLAIM_COUNT) / operators.len()).max(length_count);
    let claim_count = vault_count * operators.len();
    let mut report = Run::execute(options, config, async |run| {
        run.set_block_interval(GAME_INTERVAL_MS).await?;
        let mut accounts = 0..;
        let plan_deposits =
            |count| accounts.by_ref().take(count).map(|it| (it, VAULT_AMOUNT)).collect();
        let mut vaults = deposit_signed_vaults(run, &operators, vault_count, plan_deposits).await?;
        vaults.iter_mut().for_each(|vaults| vaults.truncate(vault_count));
        let claimants: Vec<_> = operators.iter().copied().zip(vaults).collect();

        keep_watcher_away(run, async || {
            try_join_all(claimants.iter().map(|(node, vaults)| stage_claims(run, *node, vaults)))
                .await?;
            wait_for_claims(run, "every Claim is staged", &operators, claim_count, |_| true).await
        })
        .await?;
        wait_for_forfeit_height(run, operators.len()).await?;
        keep_watcher_away(run, async || {
            let calls =
                claimants.iter().map(|(node, it)| file_false_claims(run, *node, it.clone()));
            try_join_all(calls).await?;
            let has_deadline = |claim: &Claim| claim.find_repay_height(run.get_genesis()).is_some();
            wait_for_claims(run, "every Claim is complete", &operators, claim_count, has_deadline)
                .await
        })
        .await?;
        run.devnet.base_admin.set_congestion(Some(CONGESTION)).await?;
        wait_for_claims(run, "every Claim is resolved", &operators, claim_count, is_resolved)
            .await?;
        Ok(run.devnet.base_admin.set_congestion(None).await?)
    })
    .await?;
    require_defeat(&mut report, claim_count, operators.len());
    let margin = report.extra.get("min_reject_margin_blocks").and_then(|value| value.as_i64());
    report.require(
        margin >= Some(MIN_MARGIN_BLOCKS),
        format_args!("a Reject had {margin:?} blocks to spare; expected {MIN_MARGIN_BLOCKS}"),
    );
    // The margin counts from the end of the absence, and the timeouts allow as long again to catch up.
    let margin = report.extra.get("min_challenge_margin_blocks").and_then(|value| value.as_i64());
    let (delay_blocks, max_blocks) = (margin.map(|it| -it), options.parameters.challenge_window);
    report.add_measurement("watcher_catch_up_blocks", delay_blocks);
    report.require(
        delay_blocks.is_some_and(|blocks| blocks <= max_blocks.into()),
        format_args!("watcher_catch_up_blocks is {delay_blocks:?}; expected at most {max_blocks}"),
    );
    Ok(report)
}

async fn stage_claims(run: &Run, claimant: NodeId, vaults: &[Vault]) -> anyhow::Result<()> {
    let chains = vaults.iter().map(|vault| vault.index).zip((0..=PADDING_COUNT).cycle());
    run.devnet.call_node(claimant, &StageFalseClaims(chains.collect()), CALL_TIMEOUT).await
}

/// Runs `attack` at the start of the absence. The blocks are slow enough for a game afterwards.
async fn keep_watcher_away<T>(
    run: &Run,
    attack: impl AsyncFnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<()> {
    run.devnet.kill_nodes(&[WATCHER]);
    run.set_block_interval(GAME_INTERVAL_MS).await?;
    tokio::try_join!(attack(), run.wait_for_blocks(run.get_parameters().challenge_window))?;
    run.devnet.restart_nodes(&[WATCHER])
}

/// Returns once every game is decided, and the first Forfeit is `select_timeout` blocks away.
async fn wait_for_forfeit_height(run: &Run, game_count: usize) -> anyhow::Result<()> {
    let parameters = run.get_parameters();
    let are_decided = |chain: &Chain| {
        list_games(chain).iter().filter(|game| game.transcript.disprove.is_some()).count()
            == game_count
    };
    run.wait_for_chain("every game is decided", parameters.game_timeout, are_decided).await?;
    let games = list_games(&*run.read_final_chain().await?);
    let challenge = games.first().context("the chain has no game")?.transcript.challenge;
    let height = challenge.height.add_blocks(parameters.game_timeout - parameters.select_timeout);
    run.set_block_interval(WAITING_INTERVAL_MS).await?;
    run.wait_for_blocks(height.count_blocks_since(run.base.get_tip_height().await?)).await
}
