//! The public deposit routes.

use std::time::Duration;

use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::routing::{get, post};
use futures::future::try_join_all;
use tovana_api::server::{ApiResult, Json};
use tovana_api::{ApiError, ErrorCode, MAX_REQUEST_BYTES, SignerFault, route};
use tovana_bridge::{
    DepositError, DepositRequest, DepositResponse, DepositTerms, check_last_vault,
};
use tovana_chain::{Follower, ToBitcoin, ToProtocol};
use tovana_ledger::Rules;
use tovana_protocol::base::{OutPoint, TxOut};
use tovana_protocol::{Amount, BaseHeight, DepositPurpose};

use crate::Context;
use crate::budget::USAGE_WINDOW_BLOCKS;
use tovana_guard::cosign::{
    check_admission_delay, get_roster, get_settled_roster, list_settled_coordinators,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) fn build_routes(context: &Context) -> Router {
    Router::new()
        .route(route::REQUEST_DEPOSIT.path, post(request_deposit))
        .route(route::LIST_SIGNER_FAULTS.path, get(list_signer_faults))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .with_state(context.clone())
}

async fn request_deposit(
    State(context): State<Context>,
    Json(request): Json<DepositRequest>,
) -> ApiResult<DepositResponse> {
    let terms = &request.terms;
    let vault_count = terms.count_vaults(&context.genesis.parameters).map_err(convert_error)?;
    let genesis = &context.genesis;
    check_last_vault(terms.amount, &genesis.parameters, genesis.get_min_vault_amount())
        .map_err(convert_error)?;
    check_availability(&context, terms)?;
    let coins = try_join_all(terms.inputs.iter().map(|input| fetch_coin(&context, input))).await?;
    request.verify(&context.network_id, &coins).map_err(convert_error)?;
    let (queue, tip) = (&context.deposits.queue, context.base.get_tip_height());
    let weights: Vec<_> = (terms.inputs.iter().zip(&coins))
        .map(|(input, coin)| (*input, weigh_coin(&context.base, input, coin.amount, tip)))
        .collect();
    let response = (queue.push_request(request.terms, vault_count, &weights, tip))
        .map_err(|error| ApiError::new(ErrorCode::RateLimited, error))?;
    match tokio::time::timeout(REQUEST_TIMEOUT, response).await {
        Ok(Ok(response)) => Ok(Json(response)),
        Ok(Err(_)) => Err(ApiError::new(ErrorCode::Unavailable, "the coordinator restarted")),
        Err(_) => {
            let message = format!("the signers did not certify the deposit in {REQUEST_TIMEOUT:?}");
            Err(ApiError::new(ErrorCode::Timeout, message))
        }
    }
}

/// Moving money gives it a new outpoint with no usage, so a coin earns its weight with age.
fn weigh_coin(base: &Follower, outpoint: &OutPoint, amount: Amount, tip: BaseHeight) -> Amount {
    let Ok(Some(creation)) = base.get_confirmation(&outpoint.txid.to_bitcoin()) else {
        return Amount::ZERO;
    };
    let age_blocks =
        tip.next().count_blocks_since(creation.position.height).min(USAGE_WINDOW_BLOCKS);
    Amount(amount.0 / u64::from(USAGE_WINDOW_BLOCKS) * u64::from(age_blocks))
}

async fn list_signer_faults(State(context): State<Context>) -> Json<Vec<SignerFault>> {
    Json(context.deposits.faults.list_faults())
}

/// Refuses at once what this node could only time out on.
fn check_availability(context: &Context, terms: &DepositTerms) -> Result<(), ApiError> {
    let head = context.replica.get_head();
    let reason = if !context.replica.get_status().is_synced {
        "this node is catching up"
    } else if head.get_member(&context.keys.get_address()).is_none() {
        "this node is not a member, so it cannot coordinate"
    } else if Rules::from_genesis(&context.genesis).requires_permits()
        && !list_settled_coordinators(context).contains(&context.keys.get_address())
    {
        "this node has no seat in the settled ledger, so it cannot coordinate"
    } else if terms.purpose == DepositPurpose::Balance && !head.is_open {
        "the ledger is not open: its stakes and initial balances are not funded yet"
    } else if get_roster(context).is_none_or(|roster| roster.watchers.is_empty()) {
        "no cosigning watcher has a live lease"
    } else {
        return check_new_watchers(context);
    };
    Err(ApiError::new(ErrorCode::Unavailable, reason))
}

fn check_new_watchers(context: &Context) -> Result<(), ApiError> {
    let requires_permits = Rules::from_genesis(&context.genesis).requires_permits();
    let roster = get_settled_roster(context, BaseHeight(u32::MAX)).filter(|_| requires_permits);
    let view = context.settlement.get_view();
    (roster.iter().flat_map(|roster| &roster.watchers))
        .try_for_each(|watcher| check_admission_delay(&view.ledger, &watcher.address))
        .map_err(|error| ApiError::new(ErrorCode::Unavailable, error.to_string()))
}

async fn fetch_coin(context: &Context, input: &OutPoint) -> Result<TxOut, ApiError> {
    match find_unspent_output(&context.base, input.to_bitcoin()).await {
        Ok(Some(output)) => Ok(output.to_protocol()),
        Ok(None) => {
            let message = format!("input {input} does not exist on the base ledger, or is spent");
            Err(ApiError::new(ErrorCode::InvalidDeposit, message))
        }
        Err(error) => {
            Err(ApiError::new(ErrorCode::Unavailable, format!("cannot look up {input}: {error}")))
        }
    }
}

async fn find_unspent_output(
    base: &Follower,
    outpoint: bitcoin::OutPoint,
) -> anyhow::Result<Option<bitcoin::TxOut>> {
    if base.get_spend(&outpoint)?.is_some() {
        return Ok(None);
    }
    if let Some(output) = base.get_output(&outpoint)? {
        return Ok(Some(output));
    }
    // It may be in the mempool, or in a block that the follower does not have yet.
    let transaction = base.get_client().get_transaction(outpoint.txid).await?;
    Ok(transaction.and_then(|found| found.output.into_iter().nth(outpoint.vout as usize)))
}

fn convert_error(error: DepositError) -> ApiError {
    let code = match error {
        DepositError::Amount { .. } | DepositError::SmallVault { .. } => ErrorCode::InvalidAmount,
        DepositError::InvalidProof(_) => ErrorCode::InvalidSignature,
        _ => ErrorCode::InvalidDeposit,
    };
    ApiError::new(code, error)
}
