//! Eras: the versions of the ledger's rules. Each has its own guest program.

use core::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Amount, Digest};

/// The root of era 1's guest image. Its genesis has no field that names it.
pub const ERA_1_PROGRAM_ROOT: Digest = Digest([
    0xde, 0x4c, 0x12, 0xd8, 0xb0, 0xf0, 0xf3, 0x68, 0x20, 0x09, 0x1a, 0x5d, 0x7e, 0x15, 0xfa, 0xbc,
    0xd4, 0xe2, 0x60, 0xa7, 0x9f, 0x2f, 0xf0, 0xeb, 0x1a, 0x0d, 0xec, 0xd0, 0x65, 0xf7, 0x80, 0xde,
]);

/// The root of era 2's guest image.
pub const ERA_2_PROGRAM_ROOT: Digest = Digest([
    0x3e, 0x5a, 0x09, 0xf0, 0xde, 0xb3, 0x14, 0x57, 0xd0, 0x57, 0xc6, 0xf2, 0xd9, 0x5a, 0x4d, 0x08,
    0x63, 0x5f, 0x2f, 0xe2, 0xb4, 0x34, 0x32, 0x67, 0x3a, 0x1a, 0x6a, 0xae, 0xb0, 0xcb, 0xf4, 0xc0,
]);

/// The root of era 3's guest image.
pub const ERA_3_PROGRAM_ROOT: Digest = Digest([
    0xfa, 0x0d, 0x7d, 0x70, 0x08, 0xba, 0xd9, 0x50, 0x56, 0xe6, 0x93, 0xba, 0x4d, 0xbe, 0x36, 0x45,
    0x38, 0x45, 0x5b, 0x18, 0x33, 0x07, 0x90, 0x49, 0x8f, 0xfc, 0xc1, 0x73, 0xd3, 0x0a, 0x86, 0x71,
]);

/// The number of a version of the rules. A network goes through the eras in ascending order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Era {
    #[default]
    One = 1,
    Two,
    Three,
}

/// The consensus constants that each era from 2 on has besides [`Parameters`](crate::Parameters).
///
/// Frozen guest images decode it from a commit, so it can never gain a field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct EraParameters {
    /// The root of the guest image that dispute games execute. It selects the era.
    pub program_root: Digest,
    /// A checkpoint settles this many blocks after every watcher has attested to it.
    pub early_window: u32,
    pub fees: Fees,
}

/// The prices of log space and lasting state. All are zero in era 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Fees {
    pub transfer_fee: Amount,
    /// What a standing watcher burns on the base ledger for each block of its lease.
    pub standing_fee_per_block: Amount,
    /// For each account or idempotency key that a payment adds to the state.
    pub record_fee: Amount,
    /// The part of a withdrawal's fee that a refund does not return.
    pub refund_fee: Amount,
    /// Claiming a smaller vault would cost more in base fees than it holds.
    pub min_vault_amount: Amount,
}

impl Era {
    pub const ALL: [Self; 3] = [Self::One, Self::Two, Self::Three];
    /// The era of a new network.
    pub const NEWEST: Self = Self::ALL[Self::ALL.len() - 1];

    /// Returns the era that `era_parameters` select. Only era 1 has none.
    pub fn from_parameters(era_parameters: Option<&EraParameters>) -> Self {
        era_parameters.map_or(Self::One, EraParameters::get_era)
    }

    pub fn from_number(number: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|era| era.get_number() == number)
    }

    pub fn get_number(self) -> u8 {
        self as u8
    }

    /// Returns `None` for the newest era.
    pub fn get_next(self) -> Option<Self> {
        Self::from_number(self.get_number() + 1)
    }

    /// Returns `None` for era 1.
    pub fn get_previous(self) -> Option<Self> {
        Self::from_number(self.get_number() - 1)
    }

    /// Returns the root of the era's guest image. An era whose image is still built from the
    /// sources needs a placeholder here, because an image cannot contain its own root.
    pub fn get_frozen_root(self) -> Digest {
        match self {
            Self::One => ERA_1_PROGRAM_ROOT,
            Self::Two => ERA_2_PROGRAM_ROOT,
            Self::Three => ERA_3_PROGRAM_ROOT,
        }
    }
}

impl fmt::Display for Era {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "era {}", self.get_number())
    }
}

impl EraParameters {
    pub fn new(program_root: Digest) -> Self {
        let fees = Fees {
            transfer_fee: Amount(10),
            standing_fee_per_block: Amount(1_000),
            record_fee: Amount(100),
            refund_fee: Amount(1_000),
            min_vault_amount: Amount(10_000),
        };
        Self { program_root, early_window: 20, fees }
    }

    /// Returns the era after era 1 whose frozen root is `program_root`, or else the newest one. A
    /// node separately refuses a `program_root` for which it has no image.
    pub fn get_era(&self) -> Era {
        let has_root = |era: &Era| era.get_frozen_root() == self.program_root;
        Era::ALL.into_iter().skip(1).find(has_root).unwrap_or(Era::NEWEST)
    }
}
