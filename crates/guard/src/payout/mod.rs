//! Paying withdrawals.
//!
//! Operators front acknowledged withdrawals in turns. A cosigning watcher pays whatever is still
//! pending once it has settled, which needs no operator.

pub(crate) mod handover;
mod pacer;
mod payer;
mod proofs;
mod selection;
mod transaction;
mod turns;

pub use self::pacer::Pacer;
pub use self::transaction::build_payout;
pub(crate) use self::turns::list_successors;
use crate::{Guard, Service};

pub(crate) fn build_services(guard: &Guard) -> Vec<Service> {
    vec![
        payer::build_service(guard),
        Service::from_task("connector-proofs", proofs::prove_connectors),
    ]
}
