//! Connectors that wallets request long before they withdraw.
//!
//! A new wallet has no balance yet, so anyone may ask. That is affordable because nothing here is
//! urgent: the node sends one transaction a block at most, and the next only once it has confirmed.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::routing::post;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tovana_api::server::{ApiResult, Json};
use tovana_api::{ApiError, ErrorCode, SpareConnectorRequest, route};
use tovana_broadcaster::{Class, Post};
use tovana_chain::ToBitcoin;
use tovana_protocol::Amount;
use tovana_protocol::base::{OutputKey, TxOut};

use crate::{Context, Service};

const MAX_QUEUE_LENGTH: usize = 256;

/// A restart loses the queue. Its wallets then wait for a connector when they withdraw.
#[derive(Default)]
struct Queue {
    keys: Mutex<BTreeSet<OutputKey>>,
    arrival: Notify,
}

pub(super) fn build_service() -> Service {
    let queue = Arc::new(Queue::default());
    let routes = Router::new()
        .route(route::REQUEST_SPARE_CONNECTOR.path, post(enqueue_request))
        .with_state(Arc::clone(&queue));
    let run = move |context| post_connectors(context, Arc::clone(&queue));
    Service::from_task("spare-connectors", run).with_routes(routes)
}

/// Returns a transaction with one connector for each key, in the same order.
pub(super) fn build_connectors(keys: impl IntoIterator<Item = OutputKey>) -> Post {
    let build_output = |key| TxOut::to_key(key, Amount::ZERO).to_bitcoin();
    Post::from_outputs(Class::Routine, keys.into_iter().map(build_output).collect())
}

async fn enqueue_request(
    State(queue): State<Arc<Queue>>,
    Json(request): Json<SpareConnectorRequest>,
) -> ApiResult<()> {
    let mut keys = queue.keys.lock();
    if keys.len() >= MAX_QUEUE_LENGTH {
        let message = format_args!("{MAX_QUEUE_LENGTH} spare connectors are queued");
        return Err(ApiError::new(ErrorCode::RateLimited, message));
    }
    keys.insert(request.key);
    queue.arrival.notify_one();
    Ok(Json(()))
}

async fn post_connectors(context: Context, queue: Arc<Queue>) -> anyhow::Result<()> {
    loop {
        queue.arrival.notified().await;
        let keys = std::mem::take(&mut *queue.keys.lock());
        if !keys.is_empty() {
            let mut handle = context.broadcaster.post(build_connectors(keys));
            handle.wait_for_confirmation().await?;
            handle.detach();
        }
    }
}
