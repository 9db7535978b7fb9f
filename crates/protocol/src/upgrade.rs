//! The transactions that move a live network to a new era.
//!
//! | Transaction | Inputs | Outputs |
//! |---|---|---|
//! | Commit | one zero-value coin of each participant | pay-to-anchor; one connector for each sweep; tag |
//! | Sweep | its connector, one block later; old vaults | new vaults; pay-to-anchor; tag |

use alloc::boxed::Box;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::base::{OutPoint, OutputKey, SEQUENCE_FINAL, Tag, Transaction, TxIn, TxOut, Txid};
use crate::registry::RegistryOrigin;
use crate::{
    Address, Amount, BaseHeight, Digest, Domain, EraParameters, Genesis, NetworkId, Parameters,
    Signature, VaultIndex,
};

/// The only output of a commit that anyone can spend.
pub const COMMIT_ANCHOR_VOUT: u32 = 0;
/// The relative timelock of a sweep's connector. The rules change after the commit's block, and
/// the old ones would slash the signers for a sweep in it.
pub const SWEEP_DELAY_BLOCKS: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct UpgradeTerms {
    pub era_parameters: EraParameters,
    /// The settled height whose roster certifies the commit.
    pub roster_height: BaseHeight,
    /// The digest of that roster's cosigning watchers, from which a wallet starts the registry.
    pub watcher_set: Digest,
    /// The new era's vaults start here. No earlier channel has a Reject signature from here on.
    pub first_vault_index: VaultIndex,
}

/// The tag of a commit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    pub terms: UpgradeTerms,
    /// By the signers of the new vaults, in ascending order of address.
    pub signatures: Vec<(Address, Signature)>,
}

/// What the schedule records about the last valid commit.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct EraStart {
    pub terms: UpgradeTerms,
    pub commit_txid: Txid,
    /// The block of the commit, which is the last one under the old rules.
    pub height: BaseHeight,
    /// The `height` of the last commit that changed the program, or else 0.
    pub program_height: BaseHeight,
    /// Set by the commit that ended era 1. `None` if the network has had a registry since genesis.
    pub registry_origin: Option<RegistryOrigin>,
}

/// The last upgrade of a network, and the fields of its [`Genesis`] that upgrades have replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Upgrade {
    pub start: EraStart,
    original_parameters: Parameters,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    original_era_2: Option<EraParameters>,
}

impl UpgradeTerms {
    pub fn hash_watchers(watchers: &[Address]) -> Digest {
        Digest::hash_value(Domain::UpgradeWatchers, watchers)
    }

    /// The signatures are public before the commit is signed. They cover its `coins`, so that no
    /// other transaction can carry them without each participant's consent.
    pub fn compute_signed_digest(&self, network_id: &NetworkId, coins: &[OutPoint]) -> Digest {
        Digest::hash_value(Domain::UpgradeTerms, &(network_id, self, coins))
    }
}

impl Commit {
    /// Output `i + 1` is the connector of sweep `i`.
    pub fn build_transaction(
        self,
        coins: &[OutPoint],
        connector_key: OutputKey,
        sweep_count: usize,
    ) -> Transaction {
        let mut outputs = alloc::vec![TxOut::to_anchor()];
        outputs.resize(1 + sweep_count, TxOut::to_key(connector_key, Amount::ZERO));
        outputs.push(Tag::Commit(Box::new(self)).to_output());
        let inputs = coins.iter().map(|coin| TxIn::new(*coin, SEQUENCE_FINAL));
        Transaction::new(inputs.collect(), outputs)
    }
}

impl Genesis {
    pub fn get_era_start(&self) -> Option<&EraStart> {
        self.upgrade.as_ref().map(|upgrade| &upgrade.start)
    }

    /// Returns the height of the last commit, or else 0.
    pub fn get_era_height(&self) -> BaseHeight {
        self.get_era_start().map_or(BaseHeight(0), |start| start.height)
    }

    /// Returns the index below which vaults belong to earlier eras.
    pub fn get_first_vault_index(&self) -> VaultIndex {
        self.get_era_start().map_or(VaultIndex(0), |start| start.terms.first_vault_index)
    }

    /// Returns the same network, with the same identifier, under the rules that follow `start`.
    #[must_use]
    pub fn to_upgraded(&self, start: EraStart) -> Self {
        let original = self.to_original();
        Self {
            parameters: original.parameters.clone().extend_for_era_2(),
            era_2: Some(start.terms.era_parameters),
            upgrade: Some(Box::new(Upgrade {
                start,
                original_parameters: original.parameters,
                original_era_2: original.era_2,
            })),
            ..original
        }
    }

    /// Returns the genesis as it was before any upgrade, from which the first state follows.
    #[must_use]
    pub fn to_original(&self) -> Self {
        let mut genesis = self.clone();
        if let Some(upgrade) = genesis.upgrade.take() {
            genesis.parameters = upgrade.original_parameters;
            genesis.era_2 = upgrade.original_era_2;
        }
        genesis
    }
}
