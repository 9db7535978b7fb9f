//! A header that moves the connection of an unsigned request to the capacity reserved for peers.
//!
//! It grants nothing else. Like a signed request, it can be replayed by whoever reads it in transit.

use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::http::HeaderName;
use axum::middleware::map_request;
use tovana_http_server::ConnectionMeter;
use tovana_protocol::{Address, NetworkId, SecretKey};

use super::Peers;
use super::envelope::Subject;

/// Its value is the sender's address, a space, and the sender's signature.
pub const CREDENTIAL_HEADER: HeaderName = HeaderName::from_static("tovana-peer-credential");

/// Returns the value of [`CREDENTIAL_HEADER`] for requests to `recipient`.
pub fn sign_credential(network_id: NetworkId, key: &SecretKey, recipient: Address) -> String {
    let sender = key.get_address();
    let digest = Subject::Connection { network_id, recipient }.compute_digest(&sender, &[]);
    format!("{sender} {}", key.sign_digest(&digest))
}

/// Makes every route of `router` honour the credentials of known peers. A request with any other
/// credential is served as a client's.
pub fn recognize_peers<C>(context: &C, router: Router) -> Router
where
    C: AsRef<Peers> + Clone + Send + Sync + 'static,
{
    let context = context.clone();
    router.layer(map_request(move |request: Request| {
        if let Some(credential) = request.headers().get(CREDENTIAL_HEADER)
            && let Some(meter) = request.extensions().get::<Arc<ConnectionMeter>>()
            && meter.get_peer().is_none()
            && let Ok(credential) = credential.to_str()
            && let Some(sender) = verify_credential(context.as_ref(), credential)
        {
            meter.set_peer(sender.0);
        }
        std::future::ready(request)
    }))
}

fn verify_credential(peers: &Peers, credential: &str) -> Option<Address> {
    let (sender, signature) = credential.split_once(' ')?;
    let (sender, signature) = (sender.parse::<Address>().ok()?, signature.parse().ok()?);
    peers.get_api_url(&sender)?;
    let (network_id, recipient) = (peers.network_id, peers.key.get_address());
    let digest = Subject::Connection { network_id, recipient }.compute_digest(&sender, &[]);
    sender.verify_signature(&digest.0, &signature).then_some(sender)
}
