//! Shows each game on the finalized chain, stage by stage, and this node's own channels.

use axum::Router;
use axum::extract::State;
use axum::routing::get;
use tovana_api::server::{ApiResult, Json, Path};
use tovana_api::{ApiError, ChannelStatus, Dispute, DisputeMove, DisputeRound, ErrorCode, route};
use tovana_chain::ToProtocol;
use tovana_dispute::graph::challenge;
use tovana_dispute::{Inclusion, Outcome, Transcript};
use tovana_protocol::BaseHeight;
use tovana_protocol::base::{Tag, Txid};
use tovana_storage::Table;

use super::backup::covers_all_vaults;
use super::chain_view::ChainView;
use super::loan::read_final_transaction;
use super::records::ChannelKind;
use super::roles::find_claimant;
use crate::{Guard, Service, run_public_read};
use tovana_transport::run_blocking;

/// Keyed by the complement of the height, so that the newest comes first.
const CHALLENGES: Table<([u8; 4], Txid), ()> = Table::new("dispute_challenges");
const NEXT_HEIGHT: Table<(), BaseHeight> = Table::new("dispute_index_height");

const MAX_LISTED_DISPUTES: usize = 100;
/// The most blocks in one scan, and between two writes of the scanned height.
const SCAN_BLOCKS: u32 = 1_024;

pub fn build_service(guard: &Guard) -> Service {
    let routes = Router::new()
        .route(route::LIST_DISPUTES.path, get(list_disputes))
        .route(route::GET_DISPUTE.path, get(get_dispute))
        .route(route::LIST_CHANNELS.path, get(list_channels))
        .with_state(guard.clone());
    Service::from_task("dispute-index", index_challenges).with_routes(routes)
}

async fn index_challenges(guard: Guard) -> anyhow::Result<()> {
    let mut next_height = guard.database.get(NEXT_HEIGHT, &())?.unwrap_or_default();
    loop {
        guard.base.wait_for_finalized_block(next_height).await?;
        next_height = run_blocking(&guard, move |guard| scan_blocks(guard, next_height)).await?;
    }
}

/// Returns the height at which to continue.
fn scan_blocks(guard: &Guard, start: BaseHeight) -> anyhow::Result<BaseHeight> {
    let chain = ChainView::new(guard);
    let end = chain.height.next().min(start.add_blocks(SCAN_BLOCKS));
    let mut tags = chain.scan_tags(start.0..=end.0 - 1, challenge::count_outputs())?;
    tags.retain(|(_, tag)| matches!(tag, Tag::Challenge { .. }));
    if !tags.is_empty() || start.0 / SCAN_BLOCKS != end.0 / SCAN_BLOCKS {
        guard.database.write(|batch| {
            batch.skip_sync()?;
            for (Inclusion { txid, height }, _) in tags {
                batch.put(CHALLENGES, &((!height.0).to_be_bytes(), txid), &())?;
            }
            batch.put(NEXT_HEIGHT, &(), &end)
        })?;
    }
    Ok(end)
}

async fn list_disputes(State(guard): State<Guard>) -> ApiResult<Vec<Dispute>> {
    let disputes = run_public_read(&guard, |guard| {
        list_newest_challenges(guard)?.into_iter().map(|txid| read_dispute(guard, txid)).collect()
    });
    disputes.await.map(Json).map_err(|error| build_error(ErrorCode::Unavailable, &error))
}

async fn get_dispute(State(guard): State<Guard>, Path(txid): Path<Txid>) -> ApiResult<Dispute> {
    let dispute = run_public_read(&guard, move |guard| read_dispute(guard, txid));
    dispute.await.map(Json).map_err(|error| build_error(ErrorCode::NotFound, &error))
}

async fn list_channels(State(guard): State<Guard>) -> ApiResult<Vec<ChannelStatus>> {
    let statuses = run_public_read(&guard, |guard| {
        let chain = ChainView::new(guard);
        let mut statuses = Vec::new();
        for held in guard.channels.list_held() {
            let channel = &held.channel;
            statuses.push(ChannelStatus {
                claimant: held.claimant,
                challenge_txid: channel.challenge_txid,
                start_height: channel.get_start_height(),
                is_spare: channel.kind == ChannelKind::Spare,
                is_unused: chain.is_live(channel)? && !guard.channels.is_lent(&channel.id),
                covers_all_vaults: covers_all_vaults(guard, &held),
            });
        }
        Ok(statuses)
    });
    statuses.await.map(Json).map_err(|error| build_error(ErrorCode::Unavailable, &error))
}

pub(super) fn list_newest_challenges(guard: &Guard) -> anyhow::Result<Vec<Txid>> {
    let rows = guard.database.list_from(CHALLENGES, &(), MAX_LISTED_DISPUTES)?;
    Ok(rows.into_iter().map(|((_, txid), ())| txid).collect())
}

pub(super) fn read_dispute(guard: &Guard, txid: Txid) -> anyhow::Result<Dispute> {
    let (height, transaction) = read_final_transaction(guard, txid)?;
    let Some(Tag::Challenge { claim_root, bond }) =
        Tag::from_transaction(&transaction.to_protocol())
    else {
        anyhow::bail!("transaction {txid} is not a Challenge");
    };
    let transcript = Transcript::read(&ChainView::new(guard), Inclusion { txid, height })?;
    let parameters = &guard.genesis.parameters;
    let to_move = |Inclusion { txid, height }| DisputeMove { txid, height };
    let rounds = transcript.rounds.iter().map(|round| DisputeRound {
        stage_index: round.stage.0,
        stage_name: round.stage.get_name().to_owned(),
        assert: to_move(round.assert),
        select: round.select.map(to_move),
        dismiss_height: round.assert.height.add_blocks(parameters.select_timeout),
    });
    let (dismiss, forfeit) = match transcript.outcome {
        Some(Outcome::Dismissed(dismiss)) => (Some(dismiss), None),
        Some(Outcome::Forfeited(forfeit)) => (None, Some(forfeit)),
        None => (None, None),
    };
    Ok(Dispute {
        challenger: bond.challenger,
        claimant: find_claimant(guard, &claim_root),
        claim_root,
        challenge: to_move(transcript.challenge),
        rounds: rounds.collect(),
        disprove: transcript.disprove.map(to_move),
        dismiss: dismiss.map(to_move),
        forfeit: forfeit.map(to_move),
        forfeit_height: height.add_blocks(parameters.game_timeout),
    })
}

fn build_error(code: ErrorCode, error: &anyhow::Error) -> ApiError {
    ApiError::new(code, format!("{error:#}"))
}
