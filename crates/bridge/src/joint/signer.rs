//! A signer's open sessions.

use std::collections::{BTreeMap, VecDeque};

use secp256k1::Keypair;
use tovana_keys::BaseKey;
use tovana_protocol::{Address, Digest, Domain};

use super::{Group, MAX_SESSION_SIGHASHES, Request, Response};
use crate::musig::{NonceBytes, SecretNonces, convert_key};
use crate::presign::Refusal;

/// A further session replaces that coordinator's oldest, so it cannot displace another's.
const MAX_SESSIONS_PER_COORDINATOR: usize = 4;

pub struct Signer {
    address: Address,
    key: Keypair,
    sessions: BTreeMap<Address, VecDeque<Session>>,
}

struct Session {
    secret_nonces: Vec<SecretNonces<Group>>,
    public_nonces: Vec<Vec<NonceBytes>>,
}

impl Signer {
    pub fn new(address: Address, musig_key: &BaseKey) -> Self {
        Self { address, key: convert_key(musig_key), sessions: BTreeMap::new() }
    }

    /// `groups` is what the caller's policy allows `coordinator` to have signed at this moment.
    /// `entropy` must be secret and must never repeat.
    pub fn handle_request(
        &mut self,
        coordinator: Address,
        mut groups: Vec<Group>,
        request: Request,
        entropy: [u8; 32],
    ) -> Response {
        groups.retain(|group| group.needs_signer(&self.address));
        let result = match request {
            Request::Open => self.open_session(coordinator, groups, entropy),
            Request::Sign { first_nonce, aggregate_nonces } => {
                self.sign_session(coordinator, &groups, first_nonce, &aggregate_nonces)
            }
        };
        result.unwrap_or_else(Response::Refused)
    }

    fn open_session(
        &mut self,
        coordinator: Address,
        groups: Vec<Group>,
        entropy: [u8; 32],
    ) -> Result<Response, Refusal> {
        let count = groups.iter().map(|group| group.sighashes.len()).sum();
        if !(1..=MAX_SESSION_SIGHASHES).contains(&count) {
            return Err(Refusal::InvalidRequest(format!(
                "the signer has {count} sighashes; expected 1 to {MAX_SESSION_SIGHASHES}"
            )));
        }
        let sessions = self.sessions.entry(coordinator).or_default();
        // A replayed request must not invalidate the nonces that the coordinator holds.
        if let Some(session) = sessions.iter().find(|session| session.has_groups(&groups)) {
            return Ok(Response::Nonces(session.public_nonces.clone()));
        }
        let generate_nonces = |(group, group_index): (Group, u32)| {
            let seed = Digest::hash_value(Domain::NonceSeed, &(entropy, group_index));
            SecretNonces::generate(group, &self.key, seed.0)
        };
        let (secret_nonces, public_nonces): (_, Vec<_>) =
            groups.into_iter().zip(0..).map(generate_nonces).unzip();
        sessions.truncate(MAX_SESSIONS_PER_COORDINATOR - 1);
        sessions.push_front(Session { secret_nonces, public_nonces: public_nonces.clone() });
        Ok(Response::Nonces(public_nonces))
    }

    fn sign_session(
        &mut self,
        coordinator: Address,
        groups: &[Group],
        first_nonce: NonceBytes,
        aggregate_nonces: &[Vec<NonceBytes>],
    ) -> Result<Response, Refusal> {
        let is_requested = |session: &Session| {
            session.public_nonces[0][0] == first_nonce && session.has_groups(groups)
        };
        let session = (self.sessions.get_mut(&coordinator))
            .and_then(|sessions| sessions.remove(sessions.iter().position(is_requested)?))
            .ok_or(Refusal::UnknownSession)?;
        let sign_group = |(index, nonces): (usize, SecretNonces<Group>)| {
            Some(nonces.sign(&self.key, aggregate_nonces.get(index)?)?.1)
        };
        let partials = session.secret_nonces.into_iter().enumerate().map(sign_group);
        partials.collect::<Option<_>>().map(Response::Partials).ok_or_else(|| {
            Refusal::from_reason("aggregate_nonces must have one valid nonce for each sighash")
        })
    }
}

impl Session {
    fn has_groups(&self, groups: &[Group]) -> bool {
        self.secret_nonces.iter().map(SecretNonces::get_batch).eq(groups)
    }
}
