//! The layout of the state: every kind of record, and the key under which it is stored.

mod list;
mod table;

use alloc::vec::Vec;

use list::Lists;
pub(crate) use table::{Cell, Table};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::{Address, Amount, BaseHeight, Committee, Digest, MusigKey, VaultIndex};

use crate::{
    Assignment, ClaimRecord, Config, ConnectorSpend, ConnectorUse, DeferredAction, DeferredList,
    ForcedExit, Game, MemberRecord, PaymentRecord, PayoutRecord, RetryQueue, Roster, Seats,
    SignerSet, StandingWatcher, Totals, VaultList, VaultOutput, VaultRecord, WithdrawalId,
    WithdrawalState,
};

/// The byte that separates the key spaces of the tables. New variants go last.
#[derive(Clone, Copy)]
pub(crate) enum Prefix {
    Account,
    Config,
    ImportedHeight,
    Totals,
    Vault,
    VaultList,
    VaultOutput,
    NextVaultIndex,
    VerifiedBatch,
    SignerSet,
    Withdrawal,
    WithdrawalCount,
    WithdrawalTerms,
    PendingWithdrawal,
    WithdrawalByConnector,
    WithdrawalByDeadline,
    Payout,
    Assignment,
    ClaimedLeaf,
    OpenClaim,
    OpenClaimList,
    FalseClaimant,
    Member,
    MemberList,
    ClaimRoot,
    MusigKey,
    Seats,
    Roster,
    RosterByHeight,
    StandingWatchers,
    ProofCount,
    DueHeight,
    ConnectorUse,
    DeferredSpend,
    DeferredSpendList,
    AssignmentDeadline,
    AssignmentByDeadline,
    FreeVaultBySize,
    RedeemCounter,
    Game,
    GameWinner,
    ClaimFloor,
    AnnouncementCount,
    PostedHeartbeat,
    ElectedCommittee,
    PostingBudget,
    PaymentKey,
    SweepSignerSet,
    Era1VaultEnd,
    ExpiredAssignee,
    ExpiredAssignment,
    ExpiredAssignmentTotal,
    OutageHeight,
    ForcedImportCount,
    ForcedExit,
    DeferredAction,
    DeferredActionList,
    RetryQueue,
    SkippedNonceRange,
    CostlyOperationCost,
}

pub(crate) const CONFIG: Table<(), Config> = Table::new(Prefix::Config);
pub(crate) const IMPORTED_HEIGHT: Cell<BaseHeight> = Cell::new(Prefix::ImportedHeight);
pub(crate) const TOTALS: Cell<Totals> = Cell::new(Prefix::Totals);

pub(crate) const VAULTS: Table<VaultIndex, VaultRecord> = Table::new(Prefix::Vault);
pub(crate) const VAULT_LISTS: Lists<VaultList, VaultIndex> = Lists::new(Prefix::VaultList);
pub(crate) const VAULT_OUTPUTS: Table<OutPoint, VaultOutput> = Table::new(Prefix::VaultOutput);
pub(crate) const NEXT_VAULT_INDEX: Cell<VaultIndex> = Cell::new(Prefix::NextVaultIndex);
/// The signed digests of the batch statements whose signatures were verified.
pub(crate) const VERIFIED_BATCHES: Table<Digest, ()> = Table::new(Prefix::VerifiedBatch);
pub(crate) const SIGNER_SETS: Table<Digest, SignerSet> = Table::new(Prefix::SignerSet);

pub(crate) const WITHDRAWALS: Table<WithdrawalId, WithdrawalState> = Table::new(Prefix::Withdrawal);
/// An imported height, and how much of its quota of proofs is used.
pub(crate) const PROOF_COUNT: Cell<(BaseHeight, u32)> = Cell::new(Prefix::ProofCount);
pub(crate) const WITHDRAWAL_COUNT: Cell<u64> = Cell::new(Prefix::WithdrawalCount);
/// The nonce of each pending or paid withdrawal, by the digest of its sender and terms.
pub(crate) const WITHDRAWAL_TERMS: Table<Digest, u64> = Table::new(Prefix::WithdrawalTerms);
pub(crate) const PENDING_WITHDRAWALS: Lists<(), WithdrawalId> =
    Lists::new(Prefix::PendingWithdrawal);
pub(crate) const WITHDRAWALS_BY_CONNECTOR: Lists<OutPoint, WithdrawalId> =
    Lists::new(Prefix::WithdrawalByConnector);
/// Holds only withdrawals of era 1 whose connector is not verified.
pub(crate) const WITHDRAWALS_BY_DEADLINE: Lists<BaseHeight, WithdrawalId> =
    Lists::new(Prefix::WithdrawalByDeadline);
/// By connector.
pub(crate) const PAYOUTS: Table<OutPoint, PayoutRecord> = Table::new(Prefix::Payout);

/// By claim tree root and vault index.
pub(crate) const ASSIGNMENTS: Table<(OutPoint, VaultIndex), Assignment> =
    Table::new(Prefix::Assignment);
pub(crate) const CLAIMED_LEAVES: Table<(OutPoint, VaultIndex), ()> =
    Table::new(Prefix::ClaimedLeaf);
pub(crate) const OPEN_CLAIMS: Table<Txid, ClaimRecord> = Table::new(Prefix::OpenClaim);
pub(crate) const OPEN_CLAIM_LIST: Lists<(), Txid> = Lists::new(Prefix::OpenClaimList);
/// The claim tree roots under which a false claim was made.
pub(crate) const FALSE_CLAIMANTS: Table<OutPoint, ()> = Table::new(Prefix::FalseClaimant);

pub(crate) const MEMBERS: Table<Address, MemberRecord> = Table::new(Prefix::Member);
pub(crate) const MEMBER_LIST: Lists<(), Address> = Lists::new(Prefix::MemberList);
pub(crate) const CLAIM_ROOTS: Table<OutPoint, Address> = Table::new(Prefix::ClaimRoot);
pub(crate) const MUSIG_KEYS: Table<MusigKey, ()> = Table::new(Prefix::MusigKey);
pub(crate) const SEATS: Cell<Seats> = Cell::new(Prefix::Seats);
pub(crate) const ROSTERS: Table<Digest, Roster> = Table::new(Prefix::Roster);
/// Era 1 keeps only the last `certificate_lifetime` heights.
pub(crate) const ROSTERS_BY_HEIGHT: Table<BaseHeight, Digest> = Table::new(Prefix::RosterByHeight);
pub(crate) const STANDING_WATCHERS: Cell<Vec<StandingWatcher>> =
    Cell::new(Prefix::StandingWatchers);

// Era 1 writes none of the following.

/// The last height all of whose timeouts have been handled.
pub(crate) const DUE_HEIGHT: Cell<BaseHeight> = Cell::new(Prefix::DueHeight);
/// The forced imports since the last import in the log.
pub(crate) const FORCED_IMPORT_COUNT: Cell<u32> = Cell::new(Prefix::ForcedImportCount);
/// By sender and signed nonce.
pub(crate) const FORCED_EXITS: Table<(Address, u64), ForcedExit> = Table::new(Prefix::ForcedExit);
/// The exclusive end of the unused nonces that an overtaken action skipped, by sender and first nonce.
pub(crate) const SKIPPED_NONCE_RANGES: Table<(Address, u64), u64> =
    Table::new(Prefix::SkippedNonceRange);
/// Exists from the first deferred action until the last pass.
pub(crate) const RETRY_QUEUE: Table<(), RetryQueue> = Table::new(Prefix::RetryQueue);
pub(crate) const DEFERRED_ACTIONS: Table<u64, DeferredAction> = Table::new(Prefix::DeferredAction);
/// By [`RetryQueue::logged_height`], so that the end of a queue drops its lists in one step.
pub(crate) const DEFERRED_ACTION_LISTS: Lists<(BaseHeight, DeferredList), u64> =
    Lists::new(Prefix::DeferredActionList);
/// By sender and connector.
pub(crate) const CONNECTOR_USES: Table<(Address, OutPoint), ConnectorUse> =
    Table::new(Prefix::ConnectorUse);
/// Spent connectors that pending withdrawals still name.
pub(crate) const DEFERRED_SPENDS: Table<OutPoint, ConnectorSpend> =
    Table::new(Prefix::DeferredSpend);
pub(crate) const DEFERRED_SPEND_LIST: Lists<(), OutPoint> = Lists::new(Prefix::DeferredSpendList);
/// The height at which the assignment of an assigned vault expires.
pub(crate) const ASSIGNMENT_DEADLINES: Table<VaultIndex, BaseHeight> =
    Table::new(Prefix::AssignmentDeadline);
pub(crate) const ASSIGNMENTS_BY_DEADLINE: Lists<BaseHeight, VaultIndex> =
    Lists::new(Prefix::AssignmentByDeadline);
/// The expired assignments that are neither paid nor refunded: by vault, by claimant, and their sum.
pub(crate) const EXPIRED_ASSIGNEES: Lists<VaultIndex, Address> =
    Lists::new(Prefix::ExpiredAssignee);
pub(crate) const EXPIRED_ASSIGNMENTS: Lists<Address, VaultIndex> =
    Lists::new(Prefix::ExpiredAssignment);
pub(crate) const EXPIRED_ASSIGNMENT_TOTAL: Cell<Amount> = Cell::new(Prefix::ExpiredAssignmentTotal);
/// By the base 2 logarithm of the amount, in the order in which they became free.
pub(crate) const FREE_VAULTS_BY_SIZE: Lists<u32, VaultIndex> = Lists::new(Prefix::FreeVaultBySize);
pub(crate) const REDEEM_COUNTERS: Table<Address, u64> = Table::new(Prefix::RedeemCounter);
/// By the txid of the Challenge.
pub(crate) const GAMES: Table<Txid, Game> = Table::new(Prefix::Game);
/// By claimant and challenger.
pub(crate) const GAME_WINNERS: Table<(Address, Address), ()> = Table::new(Prefix::GameWinner);
/// The imported height of each sender's last `Announce`, and how many it sent at that height.
pub(crate) const ANNOUNCEMENT_COUNTS: Table<Address, (BaseHeight, u8)> =
    Table::new(Prefix::AnnouncementCount);
/// By claimant.
pub(crate) const CLAIM_FLOORS: Table<Address, VaultIndex> = Table::new(Prefix::ClaimFloor);
/// The height of each member's last renewal on the base ledger.
pub(crate) const POSTED_HEARTBEATS: Table<Address, BaseHeight> =
    Table::new(Prefix::PostedHeartbeat);
/// The last epoch boundary at which no majority of the operators was live.
pub(crate) const OUTAGE_HEIGHT: Cell<BaseHeight> = Cell::new(Prefix::OutageHeight);
/// The committee that each epoch boundary elected, by the boundary's height.
pub(crate) const ELECTED_COMMITTEES: Table<BaseHeight, Committee> =
    Table::new(Prefix::ElectedCommittee);
/// By checkpoint index: what a paid demand has left to repay.
pub(crate) const POSTING_BUDGETS: Table<u64, Amount> = Table::new(Prefix::PostingBudget);
/// By sender and idempotency key.
pub(crate) const PAYMENT_KEYS: Table<(Address, Digest), PaymentRecord> =
    Table::new(Prefix::PaymentKey);
/// The signers of the vaults that the sweeps of the last commit create.
pub(crate) const SWEEP_SIGNER_SET: Cell<Digest> = Cell::new(Prefix::SweepSignerSet);
/// The index after the vaults of era 1.
pub(crate) const ERA_1_VAULT_END: Cell<VaultIndex> = Cell::new(Prefix::Era1VaultEnd);

// Only era 3 and later ones write the following.

/// An imported height, and how much of its quota of costly operations is used.
pub(crate) const COSTLY_OPERATION_COST: Table<(), (BaseHeight, u64)> =
    Table::new(Prefix::CostlyOperationCost);
