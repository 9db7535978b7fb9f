//! Paying withdrawals.
//!
//! ```text
//! settled ledger ─► tracker ─┬─► payer ─► Payout
//! the replica's offers ──────┘
//! ```
//!
//! Every member pays what is pending in its settled ledger, which needs no replica and no quorum.
//! An operator also fronts what its replica offers under a final checkpoint, up to a cap.

mod capital;
mod connector;
#[cfg(test)]
mod mass_exit;
mod offers;
mod pacer;
mod payer;
mod proofs;
mod recovery;
mod service;
mod spends;
mod tracker;
mod transaction;
mod turns;

pub use self::capital::{check_watcher_capital, compute_min_watcher_capital};
pub use self::connector::{ConnectorCheck, ConnectorState, get_last_payable_height};
pub use self::offers::{FrontingOffer, FrontingOffers, MAX_OFFER_COUNT, compute_block_subsidy};
pub use self::pacer::Pacer;
pub use self::proofs::{MAX_PROOFS_PER_BLOCK, build_proof};
pub use self::tracker::WithdrawalTracker;
pub use self::transaction::build_payout;
pub use self::turns::{compute_turn, list_successors};
use crate::{Guard, NodeKind, Service};

pub(crate) fn build_services(guard: &Guard) -> Vec<Service> {
    let mut services = vec![service::build_service(guard)];
    if guard.kind == NodeKind::Watcher {
        services.push(Service::from_task("posted-proofs", proofs::post_proofs));
    }
    services
}
