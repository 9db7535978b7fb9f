//! The records that make up the state.

mod account;
mod member;
mod roster;
mod totals;
mod vault;
mod withdrawal;

pub use account::{Account, PaymentRecord, get_account_key, get_payment_record_key};
pub(crate) use member::Seats;
pub use member::{MemberRecord, MemberStatus, StandingWatcher};
pub use roster::Roster;
pub(crate) use totals::Pool;
pub use totals::Totals;
pub(crate) use vault::{Assignment, Game, SignerSet, VaultList, VaultOutput};
pub use vault::{ClaimRecord, VaultRecord, VaultStatus};
pub(crate) use withdrawal::{
    ConnectorSpend, ConnectorUse, DeferredAction, DeferredList, DeferredStep, ForcedExit,
    PayoutRecord, RetryQueue,
};
pub use withdrawal::{PendingWithdrawal, RefundReason, WithdrawalId, WithdrawalState};
