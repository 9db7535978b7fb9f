//! What every party of a network agrees on before its first block.

use alloc::boxed::Box;
use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::base::{BlockHash, OutputKey};
use crate::graph::ClaimTerms;
use crate::{
    Address, Amount, Committee, Digest, Domain, Era, EraParameters, FormatVersion, MAX_OPERATORS,
    MAX_VAULT_SIGNERS, Member, NetworkId, ParameterError, Parameters, Role, Upgrade,
    trailing_option,
};

/// A commitment to the initial balances. The ledger opens once deposits back all of them.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Allocation {
    pub account_count: u64,
    pub total: Amount,
    /// The digest of the `(address, balance)` list.
    pub digest: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub version: FormatVersion,
    pub base_genesis_hash: BlockHash,
    /// The BIP 340 key with which the base ledger signs finality.
    pub base_finality_key: OutputKey,
    pub parameters: Parameters,
    pub allocation: Allocation,
    pub members: Vec<Member>,
    /// Set from era 2 on, and its `program_root` selects the era. Released programs read this name.
    #[borsh(
        serialize_with = "trailing_option::serialize",
        deserialize_with = "trailing_option::deserialize"
    )]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub era_2: Option<EraParameters>,
    /// Set once the network has upgraded. `parameters` and `era_2` are then the current ones.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upgrade: Option<Box<Upgrade>>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error(transparent)]
    Parameter(#[from] ParameterError),
    #[error("min_vault_amount is {minimum}, which exceeds max_vault_amount of {maximum}")]
    VaultAmountRange { minimum: Amount, maximum: Amount },
    #[error("genesis lists {0} operators; expected 1 to {MAX_OPERATORS}")]
    OperatorCount(usize),
    #[error("genesis lists {0} cosigning watchers; expected 1 to {MAX_COSIGNING_WATCHERS}")]
    WatcherCount(usize),
    #[error("member {0} repeats the address, MuSig2 key or claim root of another member")]
    DuplicateMember(Address),
    #[error("the initial balances and stakes add up to more than {}", u64::MAX)]
    AllocationOverflow,
    #[error("the initial balances have digest {actual}, but genesis commits to {expected}")]
    AllocationMismatch { expected: Digest, actual: Digest },
}

pub const MAX_COSIGNING_WATCHERS: usize = MAX_VAULT_SIGNERS - MAX_OPERATORS;

impl Allocation {
    pub fn from_balances(balances: &[(Address, Amount)]) -> Result<Self, GenesisError> {
        Ok(Self {
            account_count: balances.len() as u64,
            total: Amount::checked_sum(balances.iter().map(|(_, balance)| *balance))
                .ok_or(GenesisError::AllocationOverflow)?,
            digest: Digest::hash_value(Domain::Allocation, balances),
        })
    }
}

impl Genesis {
    pub fn get_era(&self) -> Era {
        Era::from_parameters(self.era_2.as_ref())
    }

    /// Returns the terms of the current era's vaults.
    pub fn get_claim_terms(&self) -> ClaimTerms {
        ClaimTerms::new(self.get_era(), &self.parameters)
    }

    /// Returns zero in era 1.
    pub fn get_min_vault_amount(&self) -> Amount {
        self.era_2.map_or(Amount::ZERO, |era| era.fees.min_vault_amount)
    }

    pub fn compute_network_id(&self) -> NetworkId {
        NetworkId(Digest::hash_value(Domain::Genesis, &self.to_original()).0)
    }

    pub fn list_members(&self, role: Role) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.role == role)
    }

    pub fn get_committee(&self) -> Committee {
        self.list_members(Role::Operator).map(|member| member.address).collect()
    }

    pub fn validate(&self) -> Result<(), GenesisError> {
        self.parameters.validate()?;
        if let Some(era) = self.era_2 {
            self.parameters.validate_for_era_2(&era)?;
            let (minimum, maximum) = (era.fees.min_vault_amount, self.parameters.max_vault_amount);
            if minimum > maximum {
                return Err(GenesisError::VaultAmountRange { minimum, maximum });
            }
        }
        let operator_count = self.list_members(Role::Operator).count();
        if !(1..=MAX_OPERATORS).contains(&operator_count) {
            return Err(GenesisError::OperatorCount(operator_count));
        }
        let watcher_count = self.members.len() - operator_count;
        if !(1..=MAX_COSIGNING_WATCHERS).contains(&watcher_count) {
            return Err(GenesisError::WatcherCount(watcher_count));
        }
        let (mut addresses, mut keys, mut roots) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for member in &self.members {
            let is_unique = addresses.insert(member.address)
                && keys.insert(member.musig_key)
                && roots.insert(member.claim_root);
            if !is_unique {
                return Err(GenesisError::DuplicateMember(member.address));
            }
        }
        Ok(())
    }
}
