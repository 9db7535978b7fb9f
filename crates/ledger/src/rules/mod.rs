//! The rules, one topic a file. Each extends [`Ledger`](crate::Ledger).

mod admission;
mod amount_redeem;
mod assignment_expiry;
mod challenge;
mod claim;
mod costly_operations;
mod data_posts;
mod deferred_actions;
mod deposit;
mod due_tasks;
mod equivocation;
mod membership;
mod netting;
pub(crate) mod nonces;
mod payment;
mod payout;
mod proofs;
mod repayment;
mod seats;
mod skipped_actions;
mod stake;
mod stake_locks;
mod standing_watcher;
mod upgrade;
mod watcher_seats;
mod withdrawal;

pub use admission::MAX_QUEUE_LENGTH;
pub(crate) use admission::insert_member;
pub use claim::judge_claim;
pub use equivocation::MAX_REPORTED_EQUIVOCATIONS;
pub use payment::FEE_ACCOUNT;
pub use proofs::MAX_PROOFS_PER_HEIGHT;
pub(crate) use seats::record_roster;
pub use standing_watcher::MAX_STANDING_WATCHERS;
