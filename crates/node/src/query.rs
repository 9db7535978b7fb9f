//! Read-only routes over the bridge state of the finalized side ledger, and the base heights.

use axum::Router;
use axum::extract::State;
use axum::middleware::from_fn;
use axum::routing::get;
use tovana_api::server::{ApiResult, Json, Path};
use tovana_api::{self as api, ApiError, ErrorCode, route};
use tovana_guard::lease::get_lease_end;
use tovana_guard::run_public_read;
use tovana_ledger::schedule::get_settled_position;
use tovana_ledger::{
    MemberStatus, Queries, StandingWatcher, VaultStatus, WithdrawalId, WithdrawalState,
};
use tovana_protocol::base::Txid;
use tovana_protocol::graph::ClaimTerms;
use tovana_protocol::{Address, EraStart, Vault, VaultIndex};
use tovana_replica::{LedgerSource, build_ledger_router, catch_cold_errors};
use tovana_state::Tree;

use crate::{Context, Service};

/// A Claim on an index with no vault stays open for good.
const MAX_LISTED_CLAIMS: usize = 32_768;

/// The guard answers these from its settled ledger while no quorum extends the log.
pub(crate) fn build_services(context: &Context) -> Vec<Service> {
    let settlement = context.settlement.clone();
    let source = LedgerSource::new(move || {
        let view = settlement.get_view();
        Ok((view.ledger.clone(), get_settled_position(&view.records).side_height))
    });
    let refuse_proof = async || {
        let reason = "the ledger advances without a quorum, so no root is certified";
        ApiError::new(ErrorCode::Unavailable, reason)
    };
    let routes = Router::new()
        .route(route::GET_BASE_STATUS.path, get(get_base_status))
        .route(route::GET_ERA.path, get(get_era))
        .route(route::GET_ACCOUNT_PROOF.path, get(refuse_proof))
        .with_state(context.clone())
        .merge(build_ledger_router(source.clone()))
        .merge(build_routes(source));
    vec![Service::from_routes("query", routes)]
}

pub(crate) fn build_routes(source: LedgerSource) -> Router {
    Router::new()
        .route(route::GET_WITHDRAWAL.path, get(get_withdrawal))
        .route(route::GET_VAULT.path, get(get_vault))
        .route(route::LIST_PENDING_VAULTS.path, get(list_pending_vaults))
        .route(
            route::LIST_MEMBERS.path,
            get(async |State(source)| scan_ledger(&source, list_members).await),
        )
        .route(route::LIST_STANDING_WATCHERS.path, get(list_standing_watchers))
        .route(route::GET_TOTALS.path, get(get_totals))
        .route(
            route::LIST_CLAIMS.path,
            get(async |State(source)| scan_ledger(&source, list_claims).await),
        )
        .route_layer(from_fn(catch_cold_errors))
        .with_state(source)
}

async fn get_withdrawal(
    State(source): State<LedgerSource>,
    Path((sender, nonce)): Path<(Address, u64)>,
) -> ApiResult<api::WithdrawalStatus> {
    let (ledger, _) = source.get_ledger()?;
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
    State(source): State<LedgerSource>,
    Path(index): Path<VaultIndex>,
) -> ApiResult<api::VaultStatus> {
    let (ledger, _) = source.get_ledger()?;
    let record = ledger.get_vault(index).ok_or_else(|| {
        ApiError::new(ErrorCode::NotFound, format!("vault {index} is not registered"))
    })?;
    let state = match record.status {
        VaultStatus::Registered => api::VaultState::Registered,
        VaultStatus::Free => api::VaultState::Credited,
        VaultStatus::Assigned { .. } => api::VaultState::Assigned,
        VaultStatus::Repaid { .. } | VaultStatus::Lost | VaultStatus::Swept => {
            api::VaultState::Spent
        }
    };
    Ok(Json(api::VaultStatus { vault: record.vault, state }))
}

async fn list_pending_vaults(
    State(source): State<LedgerSource>,
    Path(txid): Path<Txid>,
) -> ApiResult<Vec<Vault>> {
    let list_vaults = move |ledger: &Tree| {
        let vaults = ledger.list_registered_vaults().map(|record| record.vault);
        vaults.filter(|vault| vault.outpoint.txid == txid).collect()
    };
    scan_ledger(&source, list_vaults).await
}

/// Runs a scan of the ledger off the async threads.
async fn scan_ledger<T: Send + 'static>(
    source: &LedgerSource,
    scan: impl FnOnce(&Tree) -> T + Send + 'static,
) -> ApiResult<T> {
    let result = run_public_read(&source.get_ledger()?.0, move |ledger| Ok(scan(ledger))).await;
    result.map(Json).map_err(|error| ApiError::new(ErrorCode::Unavailable, format!("{error:#}")))
}

fn list_members(ledger: &Tree) -> Vec<api::MemberStatus> {
    let parameters = ledger.get_config().parameters;
    let members = ledger.list_members().map(|record| api::MemberStatus {
        stake: record.stake,
        is_active: record.has_seat(),
        is_slashed: record.status == MemberStatus::Slashed,
        lease_end: get_lease_end(&record, &parameters),
        api_url: record.endpoint.map(|endpoint| endpoint.url),
        member: record.member,
    });
    members.collect()
}

async fn list_standing_watchers(
    State(source): State<LedgerSource>,
) -> ApiResult<Vec<StandingWatcher>> {
    Ok(Json(source.get_ledger()?.0.list_standing_watchers()))
}

async fn get_totals(State(source): State<LedgerSource>) -> ApiResult<api::Totals> {
    let (ledger, _) = source.get_ledger()?;
    let totals = ledger.get_totals();
    Ok(Json(api::Totals {
        base_height: ledger.get_imported_height(),
        forced_import_count: ledger
            .get_imported_height()
            .count_blocks_since(ledger.get_expiry_height()),
        is_open: ledger.is_open(),
        balances: totals.balances,
        stakes: totals.stakes,
        reserve: totals.reserve,
        pending_withdrawals: totals.pending_withdrawals,
        assigned_vaults: totals.assigned_vaults,
        unspent_vaults: totals.vaults,
    }))
}

fn list_claims(ledger: &Tree) -> Vec<api::ClaimStatus> {
    let config = ledger.get_config();
    let claim_timeout = ClaimTerms::new(config.rules.get_era(), &config.parameters).timeout;
    let claims = ledger.list_open_claims().map(|claim| api::ClaimStatus {
        txid: claim.txid,
        claimant: claim.claimant,
        vault_index: claim.vault_index,
        height: claim.height,
        repay_height: claim.height.add_blocks(claim_timeout),
        is_true: claim.is_true,
    });
    claims.take(MAX_LISTED_CLAIMS).collect()
}

async fn get_base_status(State(context): State<Context>) -> Json<api::BaseStatus> {
    let (heights, status) = (context.base.get_heights(), context.base.get_status());
    Json(api::BaseStatus {
        tip: heights.tip,
        finalized_height: heights.finalized,
        is_stale: !status.is_synced,
        tip_age_seconds: status.tip_age.as_secs(),
    })
}

/// Names a new era at once, although the guard may still wait for its turn to restart.
/// A client takes `None` for era 1, in which it ignores the ledger's idempotency keys.
async fn get_era(State(context): State<Context>) -> ApiResult<Option<EraStart>> {
    let check = context.check_era_known();
    let start = context.find_new_era().or_else(|| context.genesis.get_era_start().cloned());
    match (start, check) {
        (None, Err(error)) => Err(ApiError::new(ErrorCode::Unavailable, error.to_string())),
        (start, _) => Ok(Json(start)),
    }
}
