//! An index of posted withdrawals by sender. Until forced progress starts, no ledger shows them, and
//! until it ends, no statement does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::routing::get;
use parking_lot::Mutex;
use tovana_api::server::{ApiResult, Json, Path};
use tovana_api::{ApiError, ErrorCode, MAX_LISTED_WITHDRAWALS, route};
use tovana_chain::{BaseBlock, ToProtocol};
use tovana_guard::run_public_read;
use tovana_ledger::Queries;
use tovana_protocol::base::{Tag, Txid};
use tovana_protocol::{Address, BaseHeight, MAX_SEGMENT_OPERATIONS, NetworkId, Operation, decode};

use crate::{Context, Service};

const TIP_TIMEOUT: Duration = Duration::from_secs(3);

/// The posts in each finalized block that the settled log has not imported.
type Index = Arc<Mutex<BTreeMap<BaseHeight, Vec<(Address, Txid)>>>>;

pub(super) fn build_service(context: &Context) -> Service {
    let index = Index::default();
    let routes = Router::new()
        .route(route::LIST_EXIT_POSTS.path, get(list_posts))
        .with_state((context.clone(), Arc::clone(&index)));
    Service::from_task("exit-posts", move |context| follow_blocks(context, Arc::clone(&index)))
        .with_routes(routes)
}

/// Keeps the index current, so that a request reads only the newest blocks.
async fn follow_blocks(context: Context, index: Index) -> anyhow::Result<()> {
    let mut heights = context.base.subscribe();
    loop {
        let (context, index) = (context.clone(), Arc::clone(&index));
        tokio::task::spawn_blocking(move || update_index(&context, &index)).await??;
        heights.changed().await?;
    }
}

async fn list_posts(
    State(state): State<(Context, Index)>,
    Path(sender): Path<Address>,
) -> ApiResult<Vec<Txid>> {
    // The wallet has searched the mempool, so this must cover each block that was mined before.
    let wait_for_tip = async {
        let tip = state.0.base.get_client().get_tip_height().await.ok()?;
        state.0.base.wait_for_tip(tip).await;
        Some(())
    };
    tokio::time::timeout(TIP_TIMEOUT, wait_for_tip).await.ok().flatten().ok_or_else(|| {
        ApiError::new(ErrorCode::Unavailable, "the node is behind the base ledger")
    })?;
    let read = move |(context, index): &(Context, Index)| {
        // In this order, a block that becomes final in between is not missed.
        let blocks = context.base.list_unfinalized_blocks();
        update_index(context, index)?;
        let mut posts: Vec<_> =
            index.lock().values().flatten().filter(|(it, _)| *it == sender).copied().collect();
        for block in blocks {
            posts.extend(find_posts(&context.network_id, &block, Some(sender)));
        }
        posts.dedup();
        Ok(posts.into_iter().rev().take(MAX_LISTED_WITHDRAWALS).map(|(_, txid)| txid).collect())
    };
    let result = run_public_read(&state, read).await;
    result.map(Json).map_err(|error| ApiError::new(ErrorCode::Unavailable, format!("{error:#}")))
}

fn update_index(context: &Context, index: &Index) -> anyhow::Result<()> {
    let first_height = context.settlement.get_view().ledger.get_logged_height().next();
    let mut index = index.lock();
    *index = index.split_off(&first_height);
    let mut height = index.last_key_value().map_or(first_height, |(last, _)| last.next());
    while let Some(block) = context.base.get_finalized_block(height)? {
        index.insert(height, find_posts(&context.network_id, &block, None));
        height = height.next();
    }
    Ok(())
}

/// Checks the signatures, so that no stranger can fill the list of an account.
fn find_posts(
    network_id: &NetworkId,
    block: &BaseBlock,
    sender: Option<Address>,
) -> Vec<(Address, Txid)> {
    let mut posts = Vec::new();
    for (txid, _, transaction) in block.list_transactions() {
        let script = transaction.output.last().map(|output| output.script_pubkey.as_bytes());
        let Some(Tag::Operations(operations)) = script.and_then(Tag::from_script) else { continue };
        for bytes in operations.iter().take(MAX_SEGMENT_OPERATIONS) {
            if let Ok(Operation::Signed(signed)) = decode(bytes)
                && signed.action.get_withdrawal().is_some()
                && sender.is_none_or(|sender| sender == signed.sender)
                && signed.verify_signature(network_id)
            {
                posts.push((signed.sender, txid.to_protocol()));
            }
        }
    }
    posts
}
