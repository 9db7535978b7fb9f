//! What a signer keeps in memory between requests. All of it is bounded.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tovana_protocol::{Address, BaseHeight, Digest, Signature, VaultIndex};

use super::batch::Batch;
use super::reservation::{Allowance, UsedIndexes, get_end_index, get_index_limit};
use super::{ChannelRejects, Refusal, Reservation};
use crate::SignerSet;
use crate::musig::{NonceBytes, SecretNonces};

/// A coordinator has one attempt at a time. The others are room for its delayed requests.
const MAX_SESSIONS_PER_COORDINATOR: usize = 3;

/// The coordinator and the digest of its proposal.
pub(super) type SessionId = (Address, Digest);

pub(super) enum Session {
    Proposed(SecretNonces<Batch>),
    Signed { batch: Batch, rejects: Vec<Vec<ChannelRejects>>, attestation: Signature },
}

pub(super) struct State {
    pub highest: Option<Reservation>,
    /// Key aggregation costs as much as signing half a vault, and the set seldom changes.
    pub last_signers: Option<Arc<SignerSet>>,
    used_indexes: UsedIndexes,
    allowances: BTreeMap<Address, Allowance>,
    sessions: BTreeMap<Address, VecDeque<(Digest, Session)>>,
}

impl Session {
    /// Whether it waits for a Sign request, and `first_nonces` lists its nonces.
    pub fn has_listed_nonces(&self, first_nonces: &[NonceBytes]) -> bool {
        matches!(self, Self::Proposed(nonces) if nonces.is_listed(first_nonces))
    }
}

impl State {
    pub fn new(highest: Option<Reservation>) -> Self {
        Self {
            used_indexes: UsedIndexes::from_floor(get_end_index(highest.as_ref())),
            highest,
            last_signers: None,
            allowances: BTreeMap::new(),
            sessions: BTreeMap::new(),
        }
    }

    /// Charges `coordinator` for `vault_count` indexes, and returns the first free index.
    pub fn admit_reservation(
        &mut self,
        coordinator: Address,
        vault_count: u32,
        height: BaseHeight,
    ) -> Result<VaultIndex, Refusal> {
        let first_index = get_end_index(self.highest.as_ref());
        let is_admitted = first_index.saturating_add(vault_count) <= get_index_limit(height)
            && self.allowances.entry(coordinator).or_default().try_consume(vault_count, height);
        if is_admitted { Ok(VaultIndex(first_index)) } else { Err(Refusal::RateLimited) }
    }

    pub fn check_unused(&self, reservation: &Reservation) -> Result<(), Refusal> {
        if self.used_indexes.overlaps(&reservation.get_indexes()) {
            return Err(Refusal::IndexUsed { highest: self.highest.clone().map(Box::new) });
        }
        Ok(())
    }

    pub fn mark_used(&mut self, reservation: &Reservation) -> Result<(), Refusal> {
        self.check_unused(reservation)?;
        self.used_indexes.insert(reservation.get_indexes());
        reservation.replace_if_higher(&mut self.highest);
        Ok(())
    }

    /// A replayed proposal must not replace the nonces that the coordinator already holds, or an
    /// honest signer would be blamed for its partial signatures.
    pub fn insert_session(
        &mut self,
        (coordinator, digest): SessionId,
        session: Session,
    ) -> Result<(), Refusal> {
        let sessions = self.sessions.entry(coordinator).or_default();
        if sessions.iter().any(|(open_digest, _)| *open_digest == digest) {
            return Err(Refusal::from_reason("the proposal already has a session"));
        }
        if sessions.len() == MAX_SESSIONS_PER_COORDINATOR {
            sessions.pop_front();
        }
        sessions.push_back((digest, session));
        Ok(())
    }

    /// Leaves the session alone unless `is_expected`, so that a replayed request cannot end it.
    pub fn take_session(
        &mut self,
        (coordinator, digest): SessionId,
        is_expected: impl Fn(&Session) -> bool,
    ) -> Option<Session> {
        let sessions = self.sessions.get_mut(&coordinator)?;
        let index = (sessions.iter())
            .position(|(open_digest, session)| *open_digest == digest && is_expected(session))?;
        sessions.remove(index).map(|(_, session)| session)
    }
}
