//! Authenticated calls between nodes, over HTTP.
//!
//! A request is signed by its sender and names the network, the call and the recipient. A response
//! is signed by the recipient and names the request, so a faulty answer is attributable. Nothing is
//! encrypted and a request can be replayed, so handlers must be idempotent.

mod client;
mod credential;
mod envelope;
mod server;

use borsh::{BorshDeserialize, BorshSerialize};

pub use client::{Peer, PeerError, Peers};
pub use credential::{CREDENTIAL_HEADER, recognize_peers, sign_credential};
pub(crate) use server::AuthenticatedPeer;
pub use server::route;

pub trait PeerRequest: BorshSerialize + BorshDeserialize + Send + Sync + 'static {
    /// The last component of the route. It must be unique.
    const NAME: &str;
    /// Limits both the request and the response.
    const MAX_BYTES: usize = 1 << 20;
    /// Whether a sender outside the peer directory may call.
    const ALLOWS_STRANGERS: bool = false;

    type Response: BorshSerialize + BorshDeserialize + Send + 'static;
}

fn build_path<R: PeerRequest>() -> String {
    format!("/v1/peer/{}", R::NAME)
}
