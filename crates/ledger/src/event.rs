//! What the ledger reports as it executes. Events are not part of the state.

use alloc::boxed::Box;
use alloc::string::String;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_protocol::base::{OutPoint, TransactionPosition, Txid};
use tovana_protocol::{
    Address, Amount, Committee, Endpoint, Operation, Vault, VaultIndex, Withdrawal,
};

use crate::{MemberStatus, RefundReason, WithdrawalId};

/// A transfer in a segment has no event, because the segment already records it.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// Deposits now fund everything that genesis lists.
    LedgerOpened,
    /// An operation ran from a base transaction. It follows the events that it caused.
    PostedOperation {
        position: TransactionPosition,
        operation: Box<Operation>,
        error_code: Option<String>,
    },
    VaultRegistered {
        vault: Vault,
    },
    DepositCredited {
        vault: Vault,
    },
    WithdrawalCreated {
        id: WithdrawalId,
        withdrawal: Box<Withdrawal>,
    },
    ConnectorVerified {
        id: WithdrawalId,
    },
    /// The payer was credited `amount`, which includes the fee, and `premium`.
    WithdrawalPaid {
        id: WithdrawalId,
        payer: Option<Address>,
        txid: Txid,
        amount: Amount,
        premium: Amount,
    },
    WithdrawalRefunded {
        id: WithdrawalId,
        amount: Amount,
        reason: RefundReason,
    },
    VaultAssigned {
        vault_index: VaultIndex,
        claimant: Address,
        amount: Amount,
    },
    ClaimJudged {
        txid: Txid,
        claim_root: OutPoint,
        vault_index: VaultIndex,
        is_true: bool,
    },
    /// A claim connector was spent by anything but Repay.
    ClaimRejected {
        txid: Txid,
        claimant: Address,
        vault_index: VaultIndex,
    },
    VaultRepaid {
        vault_index: VaultIndex,
        claimant: Address,
        amount: Amount,
        rollover_fee: Amount,
    },
    AssignmentRestored {
        vault_index: VaultIndex,
        claimant: Address,
        amount: Amount,
    },
    VaultLost {
        vault_index: VaultIndex,
        amount: Amount,
    },
    MemberSlashed {
        address: Address,
        amount: Amount,
    },
    ChallengerRewarded {
        challenger: Address,
        claimant: Address,
        amount: Amount,
    },
    ChannelBondForfeited {
        challenger: Address,
        claimant: Address,
        amount: Amount,
    },
    MemberStatusChanged {
        address: Address,
        status: MemberStatus,
    },
    CommitteeChanged {
        committee: Committee,
    },
    StandingWatcherBonded {
        address: Address,
    },
    StandingWatcherLeft {
        address: Address,
    },
    StakeReleased {
        address: Address,
        amount: Amount,
    },
    EndpointAnnounced {
        address: Address,
        endpoint: Endpoint,
    },
    AssignmentExpired {
        vault_index: VaultIndex,
        claimant: Address,
    },
}
