//! Connectors and relayed operations, for users who own no base coin.
//!
//! The node pays the base fee, so it serves only requests that could lead to a valid operation.
//! Either copy of the ledger may vouch for one, because either may be behind.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::routing::post;
use tovana_api::server::{ApiResult, Json};
use tovana_api::{
    ApiError, ConnectorRequest, ErrorCode, RelayResponse, SpareConnectorRequest, route,
};
use tovana_chain::ToBitcoin;
use tovana_ledger::Queries;
use tovana_protocol::{
    Address, Amount, Connector, MAX_OPERATION_BYTES, Operation, SignedAction, encode,
};

use super::LedgerCheck;
use super::relay::{Relay, Request};
use crate::Context;
use crate::link::messages::CheckHead;

type ApiState = State<(Context, Arc<Relay>)>;

pub(super) fn build_routes(context: Context, relay: Arc<Relay>) -> Router {
    Router::new()
        .route(route::REQUEST_SPARE_CONNECTOR.path, post(supply_spare_connector))
        .route(route::REQUEST_CONNECTOR.path, post(supply_connector))
        .route(route::RELAY_EXIT.path, post(relay_operation))
        .with_state((context, relay))
}

/// The route is open to any address, because a wallet requests a spare connector long before it
/// withdraws, and a new wallet has no balance.
async fn supply_spare_connector(
    State((context, relay)): ApiState,
    Json(request): Json<SpareConnectorRequest>,
) -> ApiResult<()> {
    relay.submit_spare(request.key, context.base.get_tip_height())?;
    Ok(Json(()))
}

/// The outpoint changes if the fee is raised, so the wallet finds its connector by the key.
async fn supply_connector(
    State((context, relay)): ApiState,
    Json(request): Json<ConnectorRequest>,
) -> ApiResult<Connector> {
    if !request.verify_signature(&context.network_id) {
        let message = format_args!("signature is not by sender {}", request.sender);
        return Err(ApiError::new(ErrorCode::InvalidSignature, message));
    }
    let fee = context.genesis.parameters.min_withdrawal_fee;
    check_either_ledger(&context, LedgerCheck::Balance(request.sender, fee)).await?;
    let (sender, tip) =
        (read_settled_balance(&context, request.sender), context.base.get_tip_height());
    let ticket = relay.submit_request(Request::Connector(request.key), Some(sender), tip)?;
    let outpoint = ticket.wait_for_outpoint().await?;
    Ok(Json(Connector { outpoint, key: request.key, amount: Amount::ZERO }))
}

async fn relay_operation(
    State((context, relay)): ApiState,
    Json(operation): Json<Operation>,
) -> ApiResult<RelayResponse> {
    let encoded = encode(&operation);
    if encoded.len() > MAX_OPERATION_BYTES {
        let message = format_args!(
            "operation has {} bytes; the limit is {MAX_OPERATION_BYTES}",
            encoded.len()
        );
        return Err(ApiError::new(ErrorCode::RequestTooLarge, message));
    }
    let sender = match &operation {
        Operation::Signed(signed) => {
            check_withdrawal(&context, signed).await?;
            Some(read_settled_balance(&context, signed.sender))
        }
        Operation::RegisterVault(certificate) => {
            check_either_ledger(&context, LedgerCheck::Registration(operation.clone())).await?;
            let vault = &certificate.vault;
            let deposit = context.base.get_confirmation(&vault.outpoint.txid.to_bitcoin());
            matches!(deposit, Ok(Some(_))).then_some((vault.recipient, vault.amount))
        }
        _ => return Err(refuse_operation()),
    };
    let (request, tip) = (Request::Operation(encoded.into()), context.base.get_tip_height());
    let outpoint = relay.submit_request(request, sender, tip)?.wait_for_outpoint().await?;
    Ok(Json(RelayResponse { txid: outpoint.txid }))
}

/// Transfers are free, so one balance in the head ledger could back any number of accounts in turn.
fn read_settled_balance(context: &Context, address: Address) -> (Address, Amount) {
    (address, context.settlement.get_view().ledger.get_account(&address).balance)
}

fn refuse_operation() -> ApiError {
    ApiError::new(
        ErrorCode::InvalidOperation,
        "only a withdrawal or a vault registration is relayed",
    )
}

async fn check_either_ledger(context: &Context, check: LedgerCheck) -> Result<(), ApiError> {
    let Err(error) = check.apply_to(&context.settlement.get_view().ledger) else { return Ok(()) };
    context.replica.call(&CheckHead { check }).await.unwrap_or_else(|cause| {
        Err(ApiError::new(
            ErrorCode::Unavailable,
            format_args!("{cause}, and in the settled ledger: {error}"),
        ))
    })
}

async fn check_withdrawal(context: &Context, signed: &SignedAction) -> Result<(), ApiError> {
    let SignedAction { sender, action, .. } = signed;
    let withdrawal = action.get_withdrawal().ok_or_else(refuse_operation)?;
    if !signed.verify_signature(&context.network_id) {
        let message = format_args!("signature is not by sender {sender} for this network");
        return Err(ApiError::new(ErrorCode::InvalidSignature, message));
    }
    let minimum = context.genesis.parameters.min_withdrawal_fee;
    if withdrawal.fee < minimum {
        let message = format_args!("fee is {}; the minimum is {minimum}", withdrawal.fee);
        return Err(ApiError::new(ErrorCode::FeeTooLow, message));
    }
    check_either_ledger(context, LedgerCheck::Withdrawal(signed.clone().into())).await
}
