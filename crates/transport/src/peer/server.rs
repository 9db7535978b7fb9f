//! The answering side of a peer request.

use std::sync::Arc;

use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Extension, Router};
use bytes::Bytes;
use tovana_http_server::ConnectionMeter;
use tovana_protocol::{Address, Digest, decode, encode};

use super::envelope::{Envelope, HEADER_BYTES, Subject};
use super::{PeerRequest, Peers, build_path};

type Refusal = (StatusCode, String);

/// Marks a response to a known peer, for the process that holds the connection.
#[derive(Clone)]
pub(crate) struct AuthenticatedPeer(pub Address);

/// Returns the route of `R`. `handler` gets the authenticated sender; its error becomes a refusal.
pub fn route<C, R, F>(
    context: &C,
    handler: impl Fn(C, Address, R) -> F + Clone + Send + Sync + 'static,
) -> Router
where
    C: AsRef<Peers> + Clone + Send + Sync + 'static,
    R: PeerRequest,
    F: Future<Output = anyhow::Result<R::Response>> + Send + 'static,
{
    let context = context.clone();
    let serve = move |meter: Option<Extension<Arc<ConnectionMeter>>>, frame: Bytes| async move {
        let (sender, request, request_digest) = open_request::<R>(context.as_ref(), &frame)?;
        let is_known = context.as_ref().get_api_url(&sender).is_some();
        if let Some(meter) = meter.filter(|_| is_known) {
            meter.set_peer(sender.0);
        }
        drop(frame);
        let subject = Subject::Response { request_digest };
        let response = (handler(context.clone(), sender, request).await)
            .map(|response| subject.seal_payload(&context.as_ref().key, &encode(&response)).0)
            .map_err(|error| (StatusCode::CONFLICT, format!("{error:#}")));
        Ok::<_, Refusal>((is_known.then_some(Extension(AuthenticatedPeer(sender))), response))
    };
    let limit = DefaultBodyLimit::max(R::MAX_BYTES + HEADER_BYTES);
    Router::new().route(&build_path::<R>(), post(serve).layer(limit))
}

fn open_request<R: PeerRequest>(
    peers: &Peers,
    frame: &[u8],
) -> Result<(Address, R, Digest), Refusal> {
    let envelope = Envelope::parse(frame)
        .ok_or_else(|| (StatusCode::BAD_REQUEST, "malformed peer envelope".to_owned()))?;
    let sender = envelope.sender;
    if !R::ALLOWS_STRANGERS && peers.get_api_url(&sender).is_none() {
        return Err((StatusCode::FORBIDDEN, format!("sender {sender} is not a known peer")));
    }
    let recipient = peers.key.get_address();
    let subject = Subject::Request { network_id: peers.network_id, name: R::NAME, recipient };
    let digest = envelope
        .verify_signature(&subject)
        .ok_or_else(|| (StatusCode::UNAUTHORIZED, format!("invalid signature by {sender}")))?;
    let request =
        decode(envelope.payload).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    Ok((sender, request, digest))
}
