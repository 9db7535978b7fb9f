//! When the Repay of a Claim becomes valid, which from era 3 on depends on its Paddings.

use tovana_protocol::base::OutputKey;
use tovana_protocol::graph::ClaimTerms;
use tovana_protocol::graph::padding::{PADDING_COUNT, build_padding, get_link};
use tovana_protocol::{Amount, BaseHeight, Era, Genesis, Parameters, VaultIndex};

use crate::{ChainError, FinalizedChain, Inclusion};

/// A Claim, and those of its Paddings that are final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClaimChain {
    claim_height: BaseHeight,
    last: Inclusion,
    padding_count: u8,
    /// Whether another transaction has spent a link, so that the chain can never be complete.
    is_broken: bool,
}

impl ClaimChain {
    pub fn new(claim: Inclusion) -> Self {
        Self { claim_height: claim.height, last: claim, padding_count: 0, is_broken: false }
    }

    pub fn is_broken(&self) -> bool {
        self.is_broken
    }

    pub fn is_complete(&self) -> bool {
        self.padding_count == PADDING_COUNT
    }

    /// Adds the Paddings that have become final since the last call.
    pub fn read_paddings(
        &mut self,
        chain: &impl FinalizedChain,
        claim_key: OutputKey,
    ) -> Result<(), ChainError> {
        while self.can_grow()
            && let Some(spender) = chain.find_spender(get_link(self.last.txid))?
        {
            self.is_broken =
                spender.txid != build_padding(self.last.txid, claim_key).compute_txid();
            if !self.is_broken {
                (self.last, self.padding_count) = (spender, self.padding_count + 1);
            }
        }
        Ok(())
    }

    fn can_grow(&self) -> bool {
        !self.is_broken && !self.is_complete()
    }
}

/// What decides the order and the fees of a Reject.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Urgency {
    /// The first height at which a Repay could be valid, or `None` if no timeout has started.
    pub repay_height: Option<BaseHeight>,
    /// The block slots that the claimant has paid for: the Claim and its final Paddings.
    pub chain_length: u8,
    /// The vault's amount, or 1 unless the vault is known to be funded. It is rounded up to a power of
    /// two, because only Rejects with equal bids share a fee child.
    pub value: u64,
}

impl Urgency {
    /// Of a Claim that has no Padding, that needs them, and that has no funded vault.
    pub const LOWEST: Self = Self { repay_height: None, chain_length: 1, value: 1 };

    #[must_use]
    pub fn with_vault_amount(self, amount: Option<Amount>) -> Self {
        let round_up = |amount: Amount| amount.0.checked_next_power_of_two().unwrap_or(u64::MAX);
        Self { value: amount.map_or(1, round_up), ..self }
    }
}

/// The timelocks of the Repays of a network's vaults.
#[derive(Clone, Copy, Debug)]
pub struct RepayTimelocks {
    terms: ClaimTerms,
    unpadded_timeout: u32,
    first_vault_index: VaultIndex,
}

impl RepayTimelocks {
    /// The vaults below `first_vault_index` belong to earlier eras.
    pub fn new(era: Era, parameters: &Parameters, first_vault_index: VaultIndex) -> Self {
        let terms = ClaimTerms::new(era, parameters);
        Self { terms, unpadded_timeout: parameters.claim_timeout, first_vault_index }
    }

    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self::new(genesis.get_era(), &genesis.parameters, genesis.get_first_vault_index())
    }

    /// Whether a later call of [`Self::read_urgency`] could return a higher urgency.
    pub fn awaits_paddings(&self, claim: &ClaimChain) -> bool {
        self.terms.is_padded && claim.can_grow()
    }

    /// Brings `claim` up to date, and returns its urgency without the vault's amount.
    ///
    /// An earlier era's vault may have either form of Repay, so the earlier timeout counts. Once
    /// that vault is swept, `is_exposed` is false, and a bare Claim on it precedes no other.
    pub fn read_urgency(
        &self,
        chain: &impl FinalizedChain,
        claim: &mut ClaimChain,
        (claim_key, index): (OutputKey, VaultIndex),
        is_exposed: impl FnOnce() -> bool,
    ) -> Result<Urgency, ChainError> {
        if self.terms.is_padded {
            claim.read_paddings(chain, claim_key)?;
        }
        let padded_height =
            claim.is_complete().then(|| claim.last.height.add_blocks(self.terms.timeout));
        let unpadded_height = (!self.terms.is_padded
            || (index < self.first_vault_index && is_exposed()))
        .then(|| claim.claim_height.add_blocks(self.unpadded_timeout));
        let repay_height = padded_height.into_iter().chain(unpadded_height).min();
        Ok(Urgency { repay_height, chain_length: 1 + claim.padding_count, ..Urgency::LOWEST })
    }
}
