//! The guard's answers to the replica process.

use std::io::{self, BufWriter, Write};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use tokio::sync::{Semaphore, mpsc};
use tovana_guard::repayment::{accept_redeem_offer, has_repay};
use tovana_ledger::schedule::{Mode, get_settled_position, list_takeovers};
use tovana_ledger::{Account, Queries};
use tovana_protocol::{
    Action, Address, Amount, BaseHeight, MAX_REDEEM_VAULTS, Segment, VaultIndex, decode,
};
use tovana_replica::SettledState;
use tovana_transport::link::route;
use tovana_transport::run_blocking;

use super::messages::{
    FindUnsettledAccount, GetGuardStatus, GetSettlementSummary, GuardStatus, OfferVaults,
    OfferWithdrawals, ReadSettledSegments, ReleaseStake, SETTLED_LEDGER_PATH, SettledPrecedence,
};
use crate::Context;
use crate::checkpoint::takeover::{get_min_takeover_height, has_admissible_backlog};
use crate::fronting::audit::SettlementSummary;

/// For the parts of the status that signal no change.
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(100);
const SNAPSHOT_CHUNK_BYTES: usize = 1 << 20;

/// A replayed ledger may share no memory with the newest one.
static REPLAY_PERMIT: Semaphore = Semaphore::const_new(1);

/// Public requests cause these checks, and each verifies a certificate.
static BACKLOG_CHECK_PERMIT: Semaphore = Semaphore::const_new(1);

/// The finalized height when the base chain was first synced. A settlement that is still replaying
/// up to it may lack a checkpoint that this node knew before its restart.
static START_HEIGHT: OnceLock<BaseHeight> = OnceLock::new();

pub(super) fn build_routes(context: &Context) -> Router {
    let accept_withdrawals = async |context: Context, OfferWithdrawals { offers, tip }| {
        // Each process follows the base chain by itself, and the guard drops an offer whose
        // connector it has not seen.
        context.base.wait_for_tip(tip).await;
        Ok(context.fronting_offers.submit(offers).await)
    };
    let wait_for_summary = async |context: Context, GetSettlementSummary { known_height }| {
        let view = context.settlement.wait_for_view(|view| Some(view.height) != known_height).await;
        let summarize = move |context: &Context| {
            Ok(SettlementSummary::from_stores(&view.records, &view.ledger, &context.genesis))
        };
        run_blocking(&context, summarize).await
    };
    let release_stake = async |context: Context, ReleaseStake {}| {
        context.execute_action(Action::ReleaseStake).await.map(drop)
    };
    Router::new()
        .route(SETTLED_LEDGER_PATH, post(stream_settled_ledger))
        .with_state(context.clone())
        .merge(route(context, wait_for_status))
        .merge(route(context, wait_for_summary))
        .merge(route(context, read_settled_segments))
        .merge(route(context, find_unsettled_account))
        .merge(route(context, accept_withdrawals))
        .merge(route(context, accept_vaults))
        .merge(route(context, release_stake))
}

async fn wait_for_status(context: Context, request: GetGuardStatus) -> anyhow::Result<GuardStatus> {
    let (mut views, mut peers) = (context.settlement.watch_view(), context.peers.watch_directory());
    loop {
        let status = read_status(&context);
        if request.known.as_ref() != Some(&status) {
            return Ok(status);
        }
        tokio::select! {
            result = views.changed() => result?,
            result = peers.changed() => result?,
            () = tokio::time::sleep(STATUS_POLL_INTERVAL) => {}
        }
    }
}

fn read_status(context: &Context) -> GuardStatus {
    let settled = context.settlement.get_view();
    let is_current = context.base.is_synced()
        && settled.height >= *START_HEIGHT.get_or_init(|| context.base.get_finalized_height())
        && !context.is_settlement_behind(&settled);
    let has_settled_all =
        settled.progress.segment_count > 0 && settled.list_pending_checkpoints().next().is_none();
    let stored_counts = (settled.list_pending_checkpoints())
        .filter(|checkpoint| context.settlement.data.is_stored(checkpoint))
        .map(|checkpoint| checkpoint.segment_count);
    GuardStatus {
        stored_segment_count: is_current
            .then(|| stored_counts.fold(settled.progress.segment_count, u64::max)),
        pending_segment_count: (settled.list_pending_checkpoints())
            .map(|checkpoint| checkpoint.segment_count)
            .fold(0, u64::max),
        settled_position: get_settled_position(&settled.records),
        settled_state: (is_current && context.has_settlement_jumped()).then(|| SettledState {
            height: settled.height,
            ledger_root: settled.ledger.compute_root(),
            position: get_settled_position(&settled.records),
        }),
        takeovers: list_takeovers(&settled.records).collect(),
        min_takeover_height: get_min_takeover_height(context, &settled),
        precedence: match settled.progress.mode {
            _ if !is_current => SettledPrecedence::Never,
            Mode::Normal if has_settled_all => SettledPrecedence::UntilSynced,
            Mode::Normal => SettledPrecedence::Never,
            Mode::Forced { .. } | Mode::Resuming { .. } => {
                SettledPrecedence::UntilImported(settled.ledger.get_imported_height())
            }
        },
        peers: context.peers.watch_directory().borrow().clone(),
        base_fee: Amount(context.broadcaster.get_status().fee_rate),
        drain_plan: context.get_drain_plan(),
    }
}

/// A log that can never settle does not count, or its senders could never exit.
async fn find_unsettled_account(
    context: Context,
    FindUnsettledAccount { accounts, includes_credits }: FindUnsettledAccount,
) -> anyhow::Result<Option<Address>> {
    let view = context.settlement.get_view();
    // Anyone can credit an account, so with no limit a faulty quorum could block its exit for good.
    // A running node checkpoints every receipt before forced progress.
    let settlement_delay = view.ledger.get_config().parameters.get_settlement_delay();
    let includes_credits = includes_credits
        && START_HEIGHT.get().is_none_or(|start| view.height <= start.add_blocks(settlement_delay));
    let is_ahead = |&(address, head): &(Address, Account)| {
        let settled = view.ledger.get_account(&address);
        head.nonce > settled.nonce || (includes_credits && has_unsettled_credit(head, settled))
    };
    let Some((address, _)) = accounts.into_iter().find(is_ahead) else { return Ok(None) };
    if view.list_pending_checkpoints().next().is_some() {
        return Ok(Some(address));
    }
    let _permit = BACKLOG_CHECK_PERMIT.acquire().await?;
    Ok(has_admissible_backlog(&context, &view).await?.then_some(address))
}

/// A forced exit also leaves the `settled` balance below that of the `head`, but raises its nonce.
fn has_unsettled_credit(head: Account, settled: Account) -> bool {
    head.nonce == settled.nonce && head.balance > settled.balance
}

async fn accept_vaults(context: Context, offer: OfferVaults) -> anyhow::Result<Vec<VaultIndex>> {
    let count = offer.indexes.len();
    ensure!(count <= MAX_REDEEM_VAULTS, "{count} indexes exceed {MAX_REDEEM_VAULTS}");
    let check_offer = move |context: &Context| {
        let mut refused = offer.indexes.clone();
        refused.retain(|index| !has_repay(context, *index));
        let action = refused.is_empty().then(|| accept_redeem_offer(context, offer.indexes));
        Ok((refused, action.transpose()?))
    };
    let (refused, action) = run_blocking(&context, check_offer).await?;
    // Usually a failure means that another claimant took one of the vaults.
    if let Some(action) = action
        && let Err(error) = context.execute_action(action).await
    {
        tracing::debug!(%error, "Redeem did not execute");
    }
    Ok(refused)
}

async fn read_settled_segments(
    context: Context,
    ReadSettledSegments { log, start }: ReadSettledSegments,
) -> anyhow::Result<Vec<Segment>> {
    let permit = REPLAY_PERMIT.acquire().await?;
    let read = move |context: &Context| {
        let _permit = permit;
        let segments = context.settlement.data.read_settled_segments(log, start);
        segments.with_context(|| format!("segment {start} of log {} is not stored", log.root))
    };
    run_blocking(&context, read).await
}

async fn stream_settled_ledger(
    State(context): State<Context>,
    body: Bytes,
) -> Result<Body, StatusCode> {
    let height = decode(&body).map_err(|_| StatusCode::BAD_REQUEST)?;
    context.settlement.wait_for_height(height).await;
    let permit = REPLAY_PERMIT.acquire().await;
    let (sender, mut chunks) = mpsc::channel(1);
    // A replay cannot be cancelled, so it keeps the permit even if the replica process has died.
    tokio::spawn(async move {
        let ledger = context.settlement.build_ledger_reader()(height).await;
        tokio::task::spawn_blocking(move || {
            let _permit = permit;
            let mut writer = BufWriter::with_capacity(SNAPSHOT_CHUNK_BYTES, ChunkWriter(sender));
            ledger.write_snapshot(&mut writer).and_then(|()| writer.flush())
        });
    });
    Ok(Body::from_stream(futures::stream::poll_fn(move |task| chunks.poll_recv(task))))
}

struct ChunkWriter(mpsc::Sender<io::Result<Vec<u8>>>);

impl Write for ChunkWriter {
    fn write(&mut self, chunk: &[u8]) -> io::Result<usize> {
        self.0.blocking_send(Ok(chunk.to_vec())).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Applies a logged credit and a forced exit to an account. An amount of 0 stands for none.
    fn detect_credit(credit_amount: u64, exit_amount: u64) -> bool {
        has_unsettled_credit(
            Account { balance: Amount(9_000 + credit_amount), nonce: 0 },
            Account { balance: Amount(9_000 - exit_amount), nonce: (exit_amount > 0).into() },
        )
    }

    #[test]
    fn forced_exit_is_no_unsettled_credit() {
        let results = [(400, 0), (0, 0), (0, 5_000)].map(|it| detect_credit(it.0, it.1));
        assert_eq!(results, [true, false, false]);
    }

    #[test]
    #[should_panic(expected = "the settled balance omits a credit")]
    fn unsettled_credit_is_detected_after_a_forced_exit() {
        assert!(detect_credit(400, 5_000), "the settled balance omits a credit");
    }
}
