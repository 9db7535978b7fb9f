//! The peer directory, and the calling side of a peer request.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::watch;
use tovana_api::HostPort;
use tovana_api::{BodyError, read_body};
use tovana_protocol::{Address, DecodeError, NetworkId, SecretKey, decode, encode};

use super::envelope::{Envelope, HEADER_BYTES, Subject};
use super::{PeerRequest, build_path};
use crate::{Identity, MemberClients};

const MAX_REASON_BYTES: usize = 1_000;

#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    #[error("the peer is not in the directory")]
    UnknownPeer,
    #[error("the peer is unreachable: {0}")]
    Unreachable(#[from] reqwest::Error),
    #[error("the peer refused with status {status}: {reason}")]
    Refused { status: u16, reason: String },
    #[error("the response exceeds the limit of {0} bytes")]
    Oversized(usize),
    #[error("the response is not signed by the peer")]
    Unauthenticated,
    #[error("the peer signed a {0}")]
    Malformed(#[from] DecodeError),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Peer {
    pub address: Address,
    pub p2p_address: Option<HostPort>,
    /// The origin of its HTTP routes, such as `http://host:port`.
    pub url: String,
}

pub struct Peers {
    pub(super) network_id: NetworkId,
    pub(super) key: SecretKey,
    directory: watch::Sender<Vec<Peer>>,
    clients: MemberClients,
}

impl Peers {
    pub fn new(network_id: NetworkId, key: SecretKey) -> Self {
        let clients = MemberClients::new(Identity::build_client);
        Self { network_id, key, directory: watch::Sender::default(), clients }
    }

    /// Adds a peer, or replaces its endpoints. The replica sees the change too.
    pub fn insert(&self, address: Address, api_url: &str, p2p_address: Option<HostPort>) {
        let peer = Peer { address, p2p_address, url: api_url.trim_end_matches('/').to_owned() };
        self.directory.send_if_modified(|peers| {
            let is_changed = !peers.contains(&peer);
            match peers.binary_search_by_key(&address, |peer| peer.address) {
                Ok(index) => peers[index] = peer,
                Err(index) => peers.insert(index, peer),
            }
            is_changed
        });
    }

    pub fn get_api_url(&self, address: &Address) -> Option<String> {
        let peers = self.directory.borrow();
        peers.iter().find(|peer| peer.address == *address).map(|peer| peer.url.clone())
    }

    pub fn list_addresses(&self) -> Vec<Address> {
        self.directory.borrow().iter().map(|peer| peer.address).collect()
    }

    pub fn watch_directory(&self) -> watch::Receiver<Vec<Peer>> {
        self.directory.subscribe()
    }

    pub async fn call<R: PeerRequest>(
        &self,
        recipient: &Address,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response, PeerError> {
        let url = self.get_api_url(recipient).ok_or(PeerError::UnknownPeer)?;
        self.call_at(&url, recipient, request, timeout).await
    }

    /// Calls `recipient` at `api_url`, whatever the directory says.
    pub async fn call_at<R: PeerRequest>(
        &self,
        api_url: &str,
        recipient: &Address,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response, PeerError> {
        let url = api_url.trim_end_matches('/').to_owned() + &build_path::<R>();
        let subject =
            Subject::Request { network_id: self.network_id, name: R::NAME, recipient: *recipient };
        let (frame, request_digest) = subject.seal_payload(&self.key, &encode(request));
        let client = self.clients.get_client(*recipient);
        let response = client.post(url).body(frame).timeout(timeout).send().await?;
        let status = response.status();
        let body = read_body(response, R::MAX_BYTES.max(MAX_REASON_BYTES) + HEADER_BYTES).await?;
        if !status.is_success() {
            let reason = String::from_utf8_lossy(&body[..body.len().min(MAX_REASON_BYTES)]).into();
            return Err(PeerError::Refused { status: status.as_u16(), reason });
        }
        let envelope = Envelope::parse(&body)
            .filter(|envelope| envelope.sender == *recipient)
            .filter(|envelope| {
                envelope.verify_signature(&Subject::Response { request_digest }).is_some()
            })
            .ok_or(PeerError::Unauthenticated)?;
        Ok(decode(envelope.payload)?)
    }
}

impl From<BodyError> for PeerError {
    fn from(error: BodyError) -> Self {
        match error {
            BodyError::Transport(error) => Self::Unreachable(error),
            BodyError::TooLarge(limit) => Self::Oversized(limit),
        }
    }
}
