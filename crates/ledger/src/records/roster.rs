//! The rule for who signs a vault or approves a new cosigning watcher.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_protocol::Address;

use crate::LedgerError;

/// The seats and leases after the import of one base height. Each list is in ascending order.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Roster {
    pub operators: Vec<Address>,
    /// How many of `operators` must sign.
    pub quorum: u32,
    pub cosigning_watchers: Vec<Address>,
    /// The cosigning watchers with a live lease. All of them must sign.
    pub live_watchers: Vec<Address>,
}

impl Roster {
    pub fn has_watcher(&self, address: &Address) -> bool {
        self.cosigning_watchers.contains(address)
    }

    /// Checks a set of signers, given in ascending order.
    pub fn check_signers(&self, signers: &[Address]) -> Result<(), LedgerError> {
        if !signers.is_sorted_by(|left, right| left < right) {
            return Err(LedgerError::UnorderedSigners);
        }
        let mut operator_count = 0;
        for signer in signers {
            if self.operators.binary_search(signer).is_ok() {
                operator_count += 1;
            } else if self.cosigning_watchers.binary_search(signer).is_err() {
                return Err(LedgerError::UnknownSigner(*signer));
            }
        }
        if operator_count < self.quorum {
            return Err(LedgerError::NoQuorum { operator_count, quorum: self.quorum });
        }
        let is_missing = |watcher: &&Address| signers.binary_search(watcher).is_err();
        if let Some(watcher) = self.live_watchers.iter().find(is_missing) {
            return Err(LedgerError::MissingWatcher(*watcher));
        }
        if signers.len() == operator_count as usize {
            return Err(LedgerError::NoWatcher);
        }
        Ok(())
    }
}
