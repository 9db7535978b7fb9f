//! What differs between eras. There is one ledger, and it asks [`Rules`] at each difference.
//!
//! Era 1 must never change: nodes execute its log again, and its games run a frozen guest image.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::base::{Tag, Transaction};
use tovana_protocol::{
    DecodeError, Digest, ERA_1_PROGRAM_ROOT, Era, EraParameters, Genesis, Operation,
    trailing_option,
};

/// The rules of one era. Era 1 encodes as no bytes, so this must be the last field of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rules {
    #[borsh(
        serialize_with = "trailing_option::serialize",
        deserialize_with = "trailing_option::deserialize"
    )]
    era_2: Option<EraParameters>,
}

impl Rules {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self { era_2: genesis.era_2 }
    }

    pub fn get_era(&self) -> Era {
        if self.era_2.is_some() { Era::Two } else { Era::One }
    }

    /// Returns the root of the guest image that this era's games execute.
    pub fn get_program_root(&self) -> Digest {
        self.era_2.map_or(ERA_1_PROGRAM_ROOT, |era| era.program_root)
    }

    /// Returns `None` for a transaction with no tag, a malformed one, or one of a later era.
    pub fn decode_tag(&self, transaction: &Transaction) -> Option<Tag> {
        Tag::from_transaction(transaction).filter(|tag| tag.get_first_era() <= self.get_era())
    }

    pub fn decode_operation(&self, bytes: &[u8]) -> Result<Operation, DecodeError> {
        let operation = Operation::decode(bytes)?;
        self.check_variant(&operation).map(|()| operation)
    }

    /// Refuses an operation that this era's guest image cannot decode.
    pub fn check_variant(&self, operation: &Operation) -> Result<(), DecodeError> {
        if operation.get_first_era() > self.get_era() {
            return Err(DecodeError::new("Operation", "its variant belongs to a later era"));
        }
        Ok(())
    }
}
