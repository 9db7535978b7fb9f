//! The first message: the challenger proposes the terms of a channel.

use std::fmt::{self, Display};

use bitcoin::XOnlyPublicKey;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use tovana_circuit::{SelectionHashes, Statement};
use tovana_protocol::base::{ChannelBond, OutputKey};
use tovana_protocol::graph::ClaimTree;
use tovana_protocol::{Amount, Digest, Domain, NetworkId, Parameters, SecretKey};

use super::{ChannelSeed, SetupError};

/// The digest of a channel's offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize)]
pub struct ChannelId(pub Digest);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    pub statement: Statement,
    pub claim_key: OutputKey,
    /// The challenger's key for this channel alone. The channel root is an output to it.
    pub channel_key: OutputKey,
    /// Names the side account that is rewarded if the claimant is guilty. In era 1 it pays otherwise.
    pub bond: ChannelBond,
    pub select_timeout: u16,
    pub game_timeout: u16,
}

/// The value of the channel root, which the winner of the game receives. The Challenge is invalid
/// without it, so no ledger has to lock it or to know of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RootBond {
    pub amount: Amount,
    /// Paid by Dismiss.
    pub claimant_key: OutputKey,
    /// Paid by Forfeit.
    pub challenger_key: OutputKey,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// `None` in era 1. Its first byte is the version of the format.
    pub root_bond: Option<RootBond>,
    pub terms: Terms,
    pub selection_hashes: SelectionHashes,
}

impl Terms {
    pub fn get_claim_tree(&self) -> ClaimTree {
        ClaimTree { root: self.statement.claim_root, key: self.claim_key }
    }

    /// Returns the claimant's key and the challenger's.
    pub(crate) fn parse_keys(&self) -> Result<(XOnlyPublicKey, XOnlyPublicKey), SetupError> {
        if self.channel_key == self.claim_key {
            return Err(SetupError::SharedKey(self.claim_key));
        }
        Ok((parse_key("claim_key", self.claim_key)?, parse_key("channel_key", self.channel_key)?))
    }
}

impl Offer {
    pub fn new(
        network_id: &NetworkId,
        parameters: &Parameters,
        statement: Statement,
        claim_key: OutputKey,
        identity: &SecretKey,
        seed: &ChannelSeed,
    ) -> Result<Self, SetupError> {
        let Statement { channel_root, claim_root, .. } = statement;
        let terms = Terms {
            statement,
            claim_key,
            channel_key: seed.derive_key().get_output_key(),
            bond: ChannelBond::sign(network_id, identity, channel_root, claim_root),
            select_timeout: narrow_timeout("select_timeout", parameters.select_timeout)?,
            game_timeout: narrow_timeout("game_timeout", parameters.game_timeout)?,
        };
        let selection_hashes = seed.derive_selections(&statement).compute_hashes();
        Ok(Self { root_bond: None, terms, selection_hashes })
    }

    pub fn get_root_amount(&self) -> Amount {
        self.root_bond.map_or(Amount::ZERO, |bond| bond.amount)
    }

    /// The claimant's check that Dismiss pays `amount` to `payout_key`.
    pub fn verify_root_bond(
        &self,
        amount: Amount,
        payout_key: OutputKey,
    ) -> Result<(), SetupError> {
        check_term("root_bond.amount", self.get_root_amount(), amount)?;
        let claimant_key = self.root_bond.map_or(payout_key, |bond| bond.claimant_key);
        check_term("root_bond.claimant_key", claimant_key, payout_key)
    }

    pub fn compute_id(&self) -> ChannelId {
        ChannelId(Digest::hash_value(Domain::ChannelOffer, self))
    }

    /// Whether `seed` holds the challenger's secrets for this offer.
    pub fn matches_seed(&self, seed: &ChannelSeed) -> bool {
        let selection_hashes = seed.derive_selections(&self.terms.statement).compute_hashes();
        self.terms.channel_key == seed.derive_key().get_output_key()
            && self.selection_hashes == selection_hashes
    }

    /// The claimant's check. `expected` is the statement that it built itself, from its own
    /// program, claim root and settlement state at the offered start height.
    pub fn verify(
        &self,
        network_id: &NetworkId,
        parameters: &Parameters,
        expected: &Statement,
        claim_key: OutputKey,
    ) -> Result<(), SetupError> {
        let (terms, statement) = (&self.terms, &self.terms.statement);
        check_term("program_root", statement.program_root, expected.program_root)?;
        check_term("start_height", statement.start_height, expected.start_height)?;
        check_term("start_state", statement.start_state, expected.start_state)?;
        check_term("channel_root", statement.channel_root, expected.channel_root)?;
        check_term("claim_root", statement.claim_root, expected.claim_root)?;
        check_term("claim_key", terms.claim_key, claim_key)?;
        check_term("select_timeout", terms.select_timeout.into(), parameters.select_timeout)?;
        check_term("game_timeout", terms.game_timeout.into(), parameters.game_timeout)?;
        terms.parse_keys()?;
        if !terms.bond.verify_signature(network_id, statement.channel_root, statement.claim_root) {
            return Err(SetupError::InvalidBond(terms.bond.challenger));
        }
        Ok(())
    }
}

impl Display for ChannelId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

fn narrow_timeout(field: &'static str, value: u32) -> Result<u16, SetupError> {
    value.try_into().map_err(|_| SetupError::TimeoutTooLong { field, value })
}

fn check_term<T: PartialEq + Display>(
    field: &'static str,
    actual: T,
    expected: T,
) -> Result<(), SetupError> {
    if actual == expected {
        return Ok(());
    }
    Err(SetupError::WrongTerm { field, actual: actual.to_string(), expected: expected.to_string() })
}

fn parse_key(field: &'static str, key: OutputKey) -> Result<XOnlyPublicKey, SetupError> {
    XOnlyPublicKey::from_slice(&key.0).map_err(|_| SetupError::InvalidKey { field, key })
}
