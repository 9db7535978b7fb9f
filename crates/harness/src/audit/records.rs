//! What the audit adds to the history. The checker verifies all that comes from a node.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tovana_client::api::{Totals, WithdrawalState};
use tovana_protocol::{Address, Amount, Committee, Equivocation, Member, OperationId, SideHeight};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditRecord {
    Ledger(Box<LedgerAudit>),
    Account(AccountAudit),
}

/// How much of a devnet's life a history covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Coverage {
    /// Other operations may have changed its accounts, so those are not read. The nodes prove one
    /// acknowledged operation of each segment.
    Partial,
    /// It holds every operation of its accounts since genesis.
    #[default]
    Complete,
}

/// The fields with a default are absent from a record that has no side log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerAudit {
    #[serde(default)]
    pub coverage: Coverage,
    /// The number of requests in the history.
    #[serde(default)]
    pub request_count: usize,
    /// The members that the run made misbehave.
    #[serde(default)]
    pub faulty_members: BTreeSet<Address>,
    /// Every audited node had this side block before the first reading.
    #[serde(default)]
    pub start_height: SideHeight,
    pub totals: Totals,
    pub members: Vec<Member>,
    pub member_stakes: BTreeMap<Address, Amount>,
    #[serde(default)]
    pub seated_members: BTreeSet<Address>,
    /// Every committee after the first.
    #[serde(default)]
    pub committees: Vec<Committee>,
    /// The state of each recorded withdrawal that the ledger knows.
    pub withdrawals: BTreeMap<OperationId, WithdrawalState>,
    /// Acknowledged, but no node gave a valid proof of that position against its newest state root.
    pub unproven_operations: BTreeSet<OperationId>,
    /// The conflicting votes that any audited node holds.
    #[serde(default)]
    pub equivocations: Vec<Equivocation>,
    /// The nodes that stopped answering or gave a wrong answer, each with its first failure.
    #[serde(default)]
    pub failed_nodes: BTreeMap<Address, String>,
    /// The nodes that did not answer the first request, and were not audited.
    #[serde(default)]
    pub unreachable_nodes: BTreeSet<Address>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountAudit {
    pub address: Address,
    pub balance: Amount,
    pub nonce: u64,
}
