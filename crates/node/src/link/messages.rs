//! Every call between the two processes. The guard trusts nothing that the replica sends, and the
//! replica can ask for no signature and no base transaction of its own choice.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_api::{ApiError, Network};
use tovana_guard::payout::FrontingOffer;
use tovana_guard::repayment::DrainPlan;
use tovana_guard::settlement::ProvedSegment;
use tovana_guard::settlement::custody_record::CustodyRecord;
use tovana_guard::settlement::log_audit::{LogEnd, LogIncrement};
use tovana_guard::side_chain::{HeadVaults, LedgerSummary, LogId};
use tovana_ledger::schedule::{LogPosition, TakeoverRecord};
use tovana_ledger::{Account, Rules, WithdrawalId};
use tovana_protocol::base::{Checkpoint, OutputKey};
use tovana_protocol::{
    Address, Amount, BaseHeight, Equivocation, Operation, Receipt, Segment, SideHeight, VaultIndex,
};
use tovana_replica::SettledState;
use tovana_transport::link::LinkRequest;
use tovana_transport::peer::Peer;

use crate::checkpoint::Backlog;
use crate::checkpoint::draft::CheckpointLimit;
use crate::exits::LedgerCheck;
use crate::fronting::audit::SettlementSummary;
use crate::membership::MembershipStatus;
use crate::membership::rollover::Rollovers;
use crate::treasury::CapitalInUse;
use crate::treasury::positions::Positions;
use crate::{NodeKind, Tuning};

/// Takes a `BaseHeight`, and streams a snapshot of the settled ledger after it.
pub(crate) const SETTLED_LEDGER_PATH: &str = "/ReadSettledLedger";

macro_rules! define_requests {
    ($($(#[$doc:meta])* $name:ident { $($field:ident: $type:ty),* } -> $response:ty
        $(, timeout_seconds: $seconds:expr)?;)*) => {$(
        $(#[$doc])*
        #[derive(BorshSerialize, BorshDeserialize)]
        pub(crate) struct $name { $(pub $field: $type),* }

        impl LinkRequest for $name {
            const PATH: &str = concat!("/", stringify!($name));
            $(const TIMEOUT: Duration = Duration::from_secs($seconds);)?
            type Response = $response;
        }
    )*};
}

// The guard calls the replica.
define_requests! {
    /// Is answered as soon as more than the side height differs from `known`, and soon in any case.
    GetHead { known: Option<ReplicaStatus> } -> (ReplicaStatus, LedgerSummary), timeout_seconds: 5;
    GetHeadVaults {} -> HeadVaults;
    CheckArchive {} -> Result<(), String>, timeout_seconds: 5;
    GetNonce {} -> u64;
    GetMembership {} -> MembershipStatus;
    GetPositions {} -> Positions, timeout_seconds: 60;
    /// Also returns the imported height.
    GetCapitalInUse {} -> (BaseHeight, CapitalInUse), timeout_seconds: 2;
    GetStandingBond {} -> Amount;
    GetMetrics {} -> String, timeout_seconds: 2;
    SubmitOperation { operation: Operation } -> ();
    ExecuteOperation { operation: Operation } -> Receipt, timeout_seconds: 40;
    ReadSegments { log: LogId, start: u64 } -> Vec<ProvedSegment>, timeout_seconds: 5;
    CheckHead { check: LedgerCheck } -> Result<(), ApiError>;
    /// Also returns the operators, or `None` if the replica's log does not extend `start`.
    GetBacklog { start: LogPosition } -> Option<(Backlog, Vec<Address>)>;
    /// `rules` are settlement's, which change before those of a head that has no quorum.
    ProveCheckpoint {
        start: LogPosition, limit: CheckpointLimit, poster_key: OutputKey, rules: Rules
    } -> Option<Checkpoint>;
    /// `recorded` is the guard's record. It counts as signed if the replica's log has it as a prefix.
    GetCustodyLog { recorded: LogId } -> (CustodyRecord, Option<LogEnd>), timeout_seconds: 5;
    /// Is false if the replica's log has other roots or another weight. It reads the segments.
    CheckIncrement { increment: LogIncrement } -> bool, timeout_seconds: 600;
    /// Returns the evidence of each view, with the operators that it would slash.
    TakeEquivocationReports {} -> Vec<(Vec<Equivocation>, Vec<Address>)>;
    ListRollovers {
        turn: u32, spare_capital: Amount, base_fee: Amount, drain_plan: DrainPlan, is_full: bool
    } -> Rollovers;
    /// Makes the replica outlive this link. Returns the name of the socket that accepts the next.
    PrepareReconnection {} -> String;
}

// The replica calls the guard.
define_requests! {
    /// Returns a [`ReplicaConfig`] as JSON.
    GetConfig {} -> Vec<u8>;
    /// Is answered as soon as the status differs from `known`.
    GetGuardStatus { known: Option<GuardStatus> } -> GuardStatus, timeout_seconds: u64::MAX;
    /// Is answered as soon as the settled height differs from `known_height`.
    GetSettlementSummary { known_height: Option<BaseHeight> } -> SettlementSummary,
        timeout_seconds: u64::MAX;
    /// The connectors are spendable at `tip`. Returns those that the guard declines to pay.
    OfferWithdrawals { offers: Vec<FrontingOffer>, tip: BaseHeight } -> Vec<WithdrawalId>,
        timeout_seconds: u64::MAX;
    /// Returns those whose presigned Repay the guard lacks. If there are none, it redeems all.
    OfferVaults { indexes: Vec<VaultIndex> } -> Vec<VaultIndex>, timeout_seconds: 90;
    ReleaseStake {} -> (), timeout_seconds: 90;
    /// Returns one stored page at most.
    ReadSettledSegments { log: LogId, start: u64 } -> Vec<Segment>;
    /// Takes the head's accounts, and returns one whose last action or credit is yet to settle.
    FindUnsettledAccount { accounts: Vec<(Address, Account)>, includes_credits: bool } -> Option<Address>;
    /// Says why the replica process is about to exit.
    ReportFailure { reason: String, is_duplicate_operator: bool } -> ();
}

/// Comes from the guard's memory, so that an edit of the node's files cannot split the node. Of the
/// node's keys it has only the identity key, which moves no base coin.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReplicaConfig {
    pub kind: NodeKind,
    pub network: Network,
    pub identity_seed: [u8; 32],
    pub data_directory: OsString,
    pub archive: tovana_archive::Config,
    pub balances_file: OsString,
    pub api_listen: SocketAddr,
    pub tls_file: Option<OsString>,
    pub p2p_listen: Option<SocketAddr>,
    pub tuning: Tuning,
    /// Whether the guard may pay a withdrawal that no final checkpoint has.
    pub fronts_instantly: bool,
    pub service_names: Vec<String>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplicaStatus {
    pub height: SideHeight,
    pub log: LogId,
    pub imported_height: BaseHeight,
    pub next_vault_index: VaultIndex,
    pub vault_total: Amount,
    /// It changes with each new withdrawal, which needs a checkpoint.
    pub withdrawal_count: u64,
    /// Of the node's own account.
    pub balance: Amount,
    pub unsettled_data_percent: u64,
    /// These four are those of [`tovana_replica::Replica`], and false while it does not answer.
    pub is_synced: bool,
    pub is_current: bool,
    pub is_voting: bool,
    pub has_recovered_journal: bool,
    pub is_rebuilding_history: bool,
    pub is_history_complete: bool,
    pub has_archive_fault: bool,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct GuardStatus {
    pub settled_position: LogPosition,
    /// The length of the longest checkpointed log whose data the guard has. `None` while the guard
    /// is behind the base ledger.
    pub stored_segment_count: Option<u64>,
    /// The length of the longest log that a pending checkpoint names, or 0 if none is pending.
    pub pending_segment_count: u64,
    /// Set if the replica may skip the log up to it, as settlement has.
    pub settled_state: Option<SettledState>,
    pub takeovers: Vec<TakeoverRecord>,
    /// No base block below it holds another takeover.
    pub min_takeover_height: BaseHeight,
    pub precedence: SettledPrecedence,
    pub peers: Vec<Peer>,
    pub base_fee: Amount,
    pub drain_plan: DrainPlan,
}

/// When the settled ledger is the network's current state, because no quorum extends the log.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum SettledPrecedence {
    Never,
    UntilSynced,
    UntilImported(BaseHeight),
}
