//! Availability, abused from both sides.
//!
//! First a malicious watcher keeps demanding honest data under peak load, and the operators must
//! post all of it in time. Then the operators' keys certify a checkpoint whose last segment nobody
//! serves. It holds a valid Redeem, so its Claims would be true if the checkpoint settled. The
//! honest watcher must void it and defeat the Claims, and the real log must settle in its place.

use std::time::Duration;

use anyhow::{Context as _, ensure};
use tovana_client::api::route;
use tovana_ledger::schedule::Availability;
use tovana_protocol::base::Tag;
use tovana_protocol::{Action, Amount, Operation, Segment, Vault, encode};

use super::checkpoint_tracker::{CheckpointState, CheckpointTracker, TrackedCheckpoint};
use super::disputes::{
    WAITING_INTERVAL_MS, WATCHER, deposit_vaults, file_false_claims, is_resolved, require_defeat,
    set_game_schedule, sign_action, wait_for_claims,
};
use super::{Options, Run};
use crate::check::{Chain, Report};
use crate::devnet::NodeId;
use crate::load::{Load, LoadOptions, Workload};
use crate::misbehaviour::forged_checkpoint::ForgeCheckpoint;
use crate::misbehaviour::spurious_demands::DemandAllCheckpoints;
use crate::wait::wait_until;

const CHEATER: NodeId = NodeId::Operator(0);
const MALICIOUS_WATCHER: NodeId = NodeId::Watcher(1);
const ACCOMPLICE_INDEX: u64 = 0;
const VAULT_COUNT: usize = 5;
const VAULT_AMOUNT: Amount = Amount(5_000_000);
const TRANSFER_RATE: usize = 3_000;
const LOAD_DURATION: Duration = Duration::from_secs(60);
const LOAD_BLOCK_INTERVAL_MS: u64 = 1_000;
const CALL_TIMEOUT: Duration = Duration::from_secs(180);

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    let mut config = options.build_devnet_config();
    config.has_challenging_operators = false;
    config.watcher_count = 2;
    config.misbehaviours.insert(CHEATER, "colluding".into());
    config.misbehaviours.insert(MALICIOUS_WATCHER, "spurious-demands".into());
    let mut measurements = Vec::new();
    let mut report = Run::execute(options, config, async |run| {
        let mut tracker = CheckpointTracker::new(&run.devnet.network.genesis);
        let deposits = vec![(ACCOMPLICE_INDEX, VAULT_AMOUNT); VAULT_COUNT];
        let vaults = deposit_vaults(run, &deposits).await?;
        demand_honest_data(run, &mut tracker).await?;
        measurements = measure_posting(run, &tracker, &*run.read_final_chain().await?)?;
        claim_against_withheld_data(run, &mut tracker, vaults).await?;
        let void =
            tracker.checkpoints.values().filter(|tracked| tracked.state == CheckpointState::Void);
        measurements.push(("void_checkpoint_count", void.count() as u64));
        Ok(())
    })
    .await?;
    measurements.into_iter().for_each(|(name, value)| report.add_measurement(name, value));
    report.require(report.timeout_count == Some(0), "transfers timed out");
    require_defeat(&mut report, VAULT_COUNT, 1);
    Ok(report)
}

/// Returns once every transfer of the load has settled.
async fn demand_honest_data(run: &Run, tracker: &mut CheckpointTracker) -> anyhow::Result<()> {
    run.set_block_interval(LOAD_BLOCK_INTERVAL_MS).await?;
    let duration = LOAD_DURATION.mul_f64(run.options.scale.clamp(0.2, 1.0));
    let rate = run.options.get_transfer_rate(TRANSFER_RATE);
    let workload = Workload::new(&run.devnet.config.get_accounts(), rate, duration);
    let mut load = Load::start(
        &run.client,
        &run.history,
        workload.generate_requests()?,
        LoadOptions::default(),
    )
    .await?;
    let demand_data =
        async || run.devnet.call_node(MALICIOUS_WATCHER, &DemandAllCheckpoints, CALL_TIMEOUT).await;
    let keep_demanding = async {
        loop {
            demand_data().await?;
        }
    };
    tokio::select! {
        result = load.wait() => result?,
        result = keep_demanding => return result,
    }

    set_game_schedule(run, WAITING_INTERVAL_MS, 0).await?;
    wait_for_next_checkpoints(run, tracker).await?;
    demand_data().await?;
    // The demand also covers newer checkpoints, which may be posted after older ones settle early.
    tracker.follow_chain(&*run.read_final_chain().await?);
    let last_index = tracker.get_end_index() - 1;
    wait_for_state(run, tracker, last_index, CheckpointState::Settled).await
}

/// Requires that no checkpoint is void, and that the demanded ones were posted before they settled.
fn measure_posting(
    run: &Run,
    tracker: &CheckpointTracker,
    chain: &Chain,
) -> anyhow::Result<Vec<(&'static str, u64)>> {
    let (mut margins, mut demanded_bytes) = (Vec::new(), 0);
    for tracked in tracker.checkpoints.values().filter(|it| it.state != CheckpointState::Pending) {
        let record = &tracked.record;
        ensure!(
            tracked.state != CheckpointState::Void,
            "honest checkpoint {} is void",
            record.index
        );
        if record.availability != Availability::NotDemanded {
            let posted_height = tracked
                .posted_height
                .with_context(|| format!("checkpoint {} is not posted", record.index))?;
            margins.push(
                record.get_posting_deadline(run.get_parameters()).count_blocks_since(posted_height),
            );
            demanded_bytes += record.get_data_weight();
        }
    }
    let posts = chain
        .list_transactions()
        .iter()
        .filter(|entry| matches!(entry.tag, Some(Tag::PostedSegments(_))));
    let post_sizes: Vec<_> = posts.map(|post| post.transaction.total_size() as u64).collect();
    Ok(vec![
        ("demanded_checkpoint_count", margins.len() as u64),
        ("demanded_bytes", demanded_bytes),
        ("post_count", post_sizes.len() as u64),
        ("posted_bytes", post_sizes.iter().sum()),
        (
            "min_posting_margin_blocks",
            margins.into_iter().min().context("no data was demanded")?.into(),
        ),
    ])
}

async fn claim_against_withheld_data(
    run: &Run,
    tracker: &mut CheckpointTracker,
    vaults: Vec<Vault>,
) -> anyhow::Result<()> {
    let parameters = run.get_parameters();
    let request =
        ForgeCheckpoint::new(&run.devnet, vec![build_redemption(run, &vaults).await?], true);
    let segment_count = run.devnet.call_node(CHEATER, &request, CALL_TIMEOUT).await?;
    tracker.follow_chain(&*run.read_final_chain().await?);
    let forged =
        tracker.checkpoints.values().find(|tracked| tracked.record.segment_count == segment_count);
    let forged = forged.context("the forged checkpoint is not admitted")?.record.clone();
    if run.options.era_2.is_some() {
        // Era 2 admits the real log behind a fork, as it would an honest checkpoint in flight.
        let request = ForgeCheckpoint::new(&run.devnet, Vec::new(), true);
        run.devnet.call_node(CHEATER, &request, CALL_TIMEOUT).await?;
    }

    let window_end = forged.get_window_end(parameters);
    let is_over = |chain: &Chain| chain.get_tip_height() >= window_end;
    run.wait_for_chain("the forged checkpoint is due", 2 * parameters.availability_window, is_over)
        .await?;
    file_false_claims(run, CHEATER, vaults).await?;
    wait_for_state(run, tracker, forged.index, CheckpointState::Void).await?;
    let is_void = |tracked: &&TrackedCheckpoint| tracked.state == CheckpointState::Void;
    let void_count = match run.options.era_2 {
        Some(_) => tracker.checkpoints.values().filter(is_void).count() as u64,
        None => 1,
    };
    wait_for_claims(run, "the claims are resolved", &[CHEATER], VAULT_COUNT, is_resolved).await?;
    wait_for_state(run, tracker, forged.index + void_count, CheckpointState::Settled).await?;

    let watcher = run.devnet.connect_node(WATCHER)?;
    wait_until("the honest watcher has executed the real log", CALL_TIMEOUT, async || {
        let status = watcher.call(&route::GET_SETTLEMENT, &[], &()).await?;
        Ok(status.segment_count >= tracker.get_settled_segment_count())
    })
    .await
}

/// The accomplice pays the cheater for `vaults`, and the cheater redeems them.
async fn build_redemption(run: &Run, vaults: &[Vault]) -> anyhow::Result<Segment> {
    let accomplice = run.devnet.config.get_accounts().derive_account_key(ACCOMPLICE_INDEX);
    let cheater = run.devnet.config.derive_keys(CHEATER).identity;
    let amount =
        Amount::checked_sum(vaults.iter().map(|vault| vault.amount)).context("amount overflow")?;
    let balance = run.client.get_unproved_account(accomplice.get_address()).await?.balance;
    ensure!(balance >= amount, "the accomplice has {balance}; the vaults hold {amount}");
    let vault_indexes = vaults.iter().map(|vault| vault.index).collect();
    let actions = [
        sign_action(
            run,
            &accomplice,
            Action::Transfer { recipient: cheater.get_address(), amount },
        )
        .await?,
        sign_action(run, &cheater, Action::Redeem { vault_indexes }).await?,
    ];
    Ok(Segment::Operations(actions.map(|action| encode(&Operation::from(action))).into()))
}

/// Waits for a checkpoint that was built after this call began. One that is not final
/// yet may have been built before, so it waits for two.
async fn wait_for_next_checkpoints(
    run: &Run,
    tracker: &mut CheckpointTracker,
) -> anyhow::Result<()> {
    tracker.follow_chain(&*run.read_final_chain().await?);
    let index = tracker.get_end_index() + 1;
    wait_for_state(run, tracker, index, CheckpointState::Pending).await
}

async fn wait_for_state(
    run: &Run,
    tracker: &mut CheckpointTracker,
    index: u64,
    expected: CheckpointState,
) -> anyhow::Result<()> {
    let description = format!("checkpoint {index} is {expected:?}");
    run.wait_for_chain(&description, run.get_parameters().inclusion_timeout, |chain| {
        tracker.follow_chain(chain);
        // The index of a prefix that settled at once is missing.
        let next = tracker.checkpoints.range(index..).next();
        next.is_some_and(|(_, tracked)| tracked.state == expected)
    })
    .await
}
