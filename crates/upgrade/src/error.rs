//! What keeps an upgrade from going on.

use tovana_bridge::{DepositError, SignerSetError};
use tovana_ledger::LedgerError;
use tovana_protocol::{Address, BaseHeight, VaultIndex};

use crate::MAX_SWEEPS;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpgradeError {
    #[error("the genesis deposits have not settled, which takes availability_window blocks")]
    NotOpen,
    #[error("settlement is in forced progress; a quorum of operators must resume first")]
    ForcedProgress,
    #[error("the commit and the sweeps of the last upgrade have not settled")]
    UnsettledUpgrade,
    #[error("signer {0} has made a false Claim; its vaults must be rolled over first")]
    FalseClaimant(Address),
    #[error("the upgrade needs {0} sweeps; the limit is {MAX_SWEEPS}")]
    SweepCount(usize),
    #[error("the roster of settled height {0} would expire before an abort is final")]
    ExpiringRoster(BaseHeight),
    #[error("the signers cannot certify a vault: {0}")]
    Signers(#[from] LedgerError),
    #[error("the plan has no sweep of vault {0}, or misstates that vault")]
    MissingSweep(VaultIndex),
    #[error(
        "vault {0} of the plan is not in the settled ledger, and no earlier deposit creates it"
    )]
    UnknownVault(VaultIndex),
    #[error("vault {0} shares a sweep, but is not free in the settled ledger")]
    SharedSweep(VaultIndex),
    #[error("first_vault_index is {actual}; expected at least {minimum}")]
    UsedIndex { actual: VaultIndex, minimum: VaultIndex },
    #[error("sweep {0} does not exist, or the graph of its vaults is not stored")]
    UnknownSweep(u32),
    #[error("sweep {0} has a missing or invalid signature")]
    UnsignedSweep(u32),
    #[error("the attempt is unknown, has timed out, or is at another step")]
    WrongStep,
    #[error("an earlier commit is signed, and neither it nor its abort is final")]
    Undecided,
    #[error("the request is invalid: {0}")]
    InvalidRequest(&'static str),
    #[error(transparent)]
    SignerSet(#[from] SignerSetError),
    #[error(transparent)]
    Deposit(#[from] DepositError),
}

pub(crate) fn require(condition: bool, error: UpgradeError) -> Result<(), UpgradeError> {
    if condition { Ok(()) } else { Err(error) }
}
