//! The node's own money: where it is, and what its owner can take out.

pub(crate) mod capital;
mod coin_history;
mod import;
mod lost_payments;
pub(crate) mod messages;
pub(crate) mod positions;
mod reserve;
mod sending;
mod spare_coins;

use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};

pub use self::capital::{CapitalInUse, CapitalPart};
pub use self::messages::{
    CoinEntry, CoinFlow, Holding, KnownPayments, Location, PaymentCommand, PaymentOrder,
    PaymentReport, PaymentRequest, PaymentState, Treasury, UnreportedPayment,
};
pub(crate) use self::sending::Payments;
use crate::Context;
use crate::admin::build_response;
use crate::link::messages::GetPositions;

pub(crate) fn build_admin_routes() -> Router<Context> {
    let read =
        async |State(context), Json(()): Json<()>| build_response(read_treasury(&context).await);
    let send = async |State(context), Json(command)| {
        build_response(sending::run_command(context, command).await)
    };
    let acknowledge = async |State(context), Json(id): Json<String>| {
        build_response(sending::acknowledge_payment(&context, &id).await)
    };
    let list_known = async |State(context), Json(()): Json<()>| {
        build_response(sending::list_known(&context).await)
    };
    Router::new()
        .route(messages::KNOWN_PAYMENTS_PATH, post(list_known))
        .route(messages::TREASURY_PATH, post(read))
        .route(messages::PAYMENT_PATH, post(send))
        .route(messages::ACKNOWLEDGEMENT_PATH, post(acknowledge))
}

async fn read_treasury(context: &Context) -> anyhow::Result<Treasury> {
    anyhow::ensure!(context.base.is_synced(), "the node is catching up with the base ledger");
    let positions = context.replica.call(&GetPositions {}).await?;
    context.base.wait_for_tip(positions.membership.imported_height).await;
    let assigned = positions.assignments.iter().map(|(outpoint, _)| *outpoint);
    let vaults = assigned.chain(positions.repaid_vaults).collect();
    let history = coin_history::read_history(context, vaults).await?;
    // A repayment is in the coins from its block on, and in the side ledger only once it is final.
    let mut assignments = positions.assignments;
    assignments.retain(|(outpoint, _)| history.unpaid_vaults.contains(outpoint));
    Ok(Treasury {
        membership: positions.membership,
        segment_count: positions.segment_count,
        assignments: assignments.into_iter().map(|(_, holding)| holding).collect(),
        stake_deposits: positions.stake_deposits,
        base_height: history.height,
        coins: history.balance,
        spare_coins: context.get_spare_coins(),
        coin_entries: history.entries,
        unreported_payments: sending::list_unreported(context).await?,
    })
}
