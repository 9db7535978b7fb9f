//! Read-only routes over the bridge state of the finalized side ledger, and the base heights.

use axum::Router;
use axum::extract::State;
use axum::routing::get;
use tovana_api::server::{ApiResult, Json, Path};
use tovana_api::{self as api, ApiError, ErrorCode, route};
use tovana_ledger::{Queries, VaultStatus, WithdrawalId, WithdrawalState};
use tovana_protocol::{Address, VaultIndex};

use crate::{Context, Service};
use tovana_guard::lease::get_lease_end;

pub(crate) fn build_services(context: &Context) -> Vec<Service> {
    let routes = Router::new()
        .route(route::GET_BASE_STATUS.path, get(get_base_status))
        .route(route::GET_WITHDRAWAL.path, get(get_withdrawal))
        .route(route::GET_VAULT.path, get(get_vault))
        .route(route::LIST_MEMBERS.path, get(list_members))
        .route(route::GET_TOTALS.path, get(get_totals))
        .route(route::LIST_CLAIMS.path, get(list_claims));
    vec![Service::from_routes("query", routes.with_state(context.clone()))]
}

async fn get_withdrawal(
    State(context): State<Context>,
    Path((sender, nonce)): Path<(Address, u64)>,
) -> ApiResult<api::WithdrawalStatus> {
    let ledger = context.get_current_ledger()?;
    let state = match ledger.get_withdrawal(&WithdrawalId { sender, nonce }) {
        Some(WithdrawalState::Pending(_)) => api::WithdrawalState::Pending,
        Some(WithdrawalState::Paid { .. }) => api::WithdrawalState::Paid,
        Some(WithdrawalState::Refunded { .. }) => api::WithdrawalState::Refunded,
        None => {
            let message = format!("{sender} has no withdrawal with nonce {nonce}");
            return Err(ApiError::new(ErrorCode::NotFound, message));
        }
    };
    Ok(Json(api::WithdrawalStatus { sender, nonce, state }))
}

async fn get_vault(
    State(context): State<Context>,
    Path(index): Path<VaultIndex>,
) -> ApiResult<api::VaultStatus> {
    let record = (context.get_current_ledger()?.get_vault(index)).ok_or_else(|| {
        ApiError::new(ErrorCode::NotFound, format!("vault {index} is not registered"))
    })?;
    let state = match record.status {
        VaultStatus::Registered => api::VaultState::Registered,
        VaultStatus::Free => api::VaultState::Credited,
        VaultStatus::Assigned { .. } => api::VaultState::Assigned,
        VaultStatus::Repaid { .. } | VaultStatus::Lost => api::VaultState::Spent,
    };
    Ok(Json(api::VaultStatus { vault: record.vault, state }))
}

async fn list_members(State(context): State<Context>) -> ApiResult<Vec<api::MemberStatus>> {
    let ledger = context.get_current_ledger()?;
    let members = ledger.list_members().map(|record| api::MemberStatus {
        stake: record.stake,
        is_active: record.has_seat(),
        lease_end: get_lease_end(&record, &context.genesis.parameters),
        api_url: record.endpoint.map(|endpoint| endpoint.url),
        member: record.member,
    });
    Ok(Json(members.collect()))
}

async fn get_totals(State(context): State<Context>) -> ApiResult<api::Totals> {
    let ledger = context.get_current_ledger()?;
    let totals = ledger.get_totals();
    Ok(Json(api::Totals {
        base_height: ledger.get_imported_height(),
        is_open: ledger.is_open(),
        balances: totals.balances,
        stakes: totals.stakes,
        reserve: totals.reserve,
        pending_withdrawals: totals.pending_withdrawals,
        assigned_vaults: totals.assigned_vaults,
        unspent_vaults: totals.vaults,
    }))
}

async fn list_claims(State(context): State<Context>) -> ApiResult<Vec<api::ClaimStatus>> {
    let claim_timeout = context.genesis.parameters.claim_timeout;
    let ledger = context.get_current_ledger()?;
    let claims = ledger.list_open_claims().map(|claim| api::ClaimStatus {
        txid: claim.txid,
        claimant: claim.claimant,
        vault_index: claim.vault_index,
        height: claim.height,
        repay_height: claim.height.add_blocks(claim_timeout),
        is_true: claim.is_true,
    });
    Ok(Json(claims.collect()))
}

async fn get_base_status(State(context): State<Context>) -> Json<api::BaseStatus> {
    let heights = context.base.get_heights();
    Json(api::BaseStatus { tip: heights.tip, finalized_height: heights.finalized })
}
