//! An operator that misbehaves at random, as a leader, as a voter and as a server.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse as _, Response};
use futures::FutureExt as _;
use futures::future::BoxFuture;
use rand::seq::IndexedRandom as _;
use tovana_client::api::{ApiError, ErrorCode, MAX_RESPONSE_BYTES};
use tovana_node::ReplicaProcess;
use tovana_protocol::{
    Action, Amount, Digest, Header, Operation, SecretKey, Segment, SignedAction, encode, merkle,
};
use tovana_replica::{Block, Interceptor};

/// The node is honest unless it starts with this file in its data directory, so that a scenario
/// can set the network up first.
pub const MARKER_FILE_NAME: &str = "byzantine";
const MAX_PROPOSAL_DELAY_MS: u64 = 1_500;
const FALSE_CODES: [ErrorCode; 4] = [
    ErrorCode::InsufficientBalance,
    ErrorCode::NonceUsed,
    ErrorCode::NotFound,
    ErrorCode::InvalidSignature,
];

struct Byzantine {
    /// A transfer to this operator from another account, under the wrong signature.
    theft: Vec<u8>,
}

impl Interceptor for Byzantine {
    /// Censors half of all accounts.
    fn admits(&self, operation: &Operation) -> bool {
        !matches!(operation, Operation::Signed(signed) if signed.sender.0[0] % 2 == 0)
    }

    fn edit_proposal(
        &self,
        block: Block,
        parent_log: &merkle::Accumulator,
    ) -> BoxFuture<'static, Option<Block>> {
        let header = block.get_header().clone();
        let (proposal, delay_ms) = match rand::random_range(0..6) {
            0 => (None, 0),
            1 => (
                Some(block.replace_segments(
                    parent_log,
                    vec![Segment::Operations(vec![self.theft.clone()])],
                )),
                0,
            ),
            2 => (block.replace_header(Header { parent_state_root: Digest([1; 32]), ..header }), 0),
            3 => (Some(block), rand::random_range(0..MAX_PROPOSAL_DELAY_MS)),
            _ => (Some(block), 0),
        };
        tokio::time::sleep(Duration::from_millis(delay_ms)).map(|()| proposal).boxed()
    }

    fn edit_verdict(&self, _: &Block, _: bool) -> BoxFuture<'static, bool> {
        Box::pin(std::future::ready(true))
    }
}

pub(super) fn configure_replica(process: &mut ReplicaProcess) {
    let config = &process.config;
    if !Path::new(&config.data_directory).join(MARKER_FILE_NAME).exists() {
        return;
    }
    let (genesis, key) = (&config.network.genesis, SecretKey::from_seed(config.identity_seed));
    let action = Action::Transfer { recipient: key.get_address(), amount: Amount(1) };
    let signed = SignedAction::sign(&genesis.compute_network_id(), &key, 0, action);
    let victim = config.network.devnet.map_or(signed.sender, |devnet| {
        devnet.derive_account_key(devnet.account_count - 1).get_address()
    });
    let theft = encode(&Operation::from(SignedAction { sender: victim, ..signed }));
    process.interceptor = Some(Arc::new(Byzantine { theft }));
    process.wrap_routes = |routes| routes.layer(from_fn(falsify_response));
}

/// Lies to clients, and to nodes that catch up from this one.
async fn falsify_response(request: Request, next: Next) -> Response {
    match rand::random_range(0..8) {
        0 => std::future::pending().await,
        1 | 2 => {
            let code = FALSE_CODES[rand::random_range(0..FALSE_CODES.len())];
            ApiError::new(code, "false refusal").into_response()
        }
        3..=5 => {
            let (parts, body) = next.run(request).await.into_parts();
            let mut bytes = to_bytes(body, MAX_RESPONSE_BYTES).await.unwrap_or_default().to_vec();
            // Changing a digit keeps JSON well formed, and corrupts a binary body just as well.
            let digit_indexes: Vec<_> =
                (0..bytes.len()).filter(|&index| (b'2'..=b'9').contains(&bytes[index])).collect();
            if let Some(&index) = digit_indexes.choose(&mut rand::rng()) {
                bytes[index] ^= 1;
            }
            Response::from_parts(parts, Body::from(bytes))
        }
        _ => next.run(request).await,
    }
}
