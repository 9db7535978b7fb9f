//! Read-only routes over the base chain. The replica process serves them, so they delay no guard.

use axum::Router;
use axum::extract::State;
use axum::routing::get;
use tovana_api::server::{ApiResult, Json, Path, Query};
use tovana_api::{
    ApiError, BaseOutput, BaseTransaction, ClaimOutcome, ClaimState, ErrorCode, MAX_LISTED_OUTPUTS,
    OutputQuery, PostedExit, route,
};
use tovana_chain::{Follower, StoreError, ToBitcoin, ToProtocol};
use tovana_guard::run_public_read;
use tovana_keys::format_base_address;
use tovana_ledger::{Queries, VaultStatus};
use tovana_protocol::base::{OutPoint, Tag, Transaction, Txid};
use tovana_protocol::graph::{CLAIM_CONNECTOR_VOUT, ClaimTree};
use tovana_protocol::{NetworkId, Operation, decode};

use crate::replica_process::ReplicaContext;

pub(crate) fn build_routes(context: &ReplicaContext) -> Router {
    Router::new()
        .route(route::GET_BASE_TRANSACTION.path, get(get_transaction))
        .route(route::GET_BASE_ADDRESS.path, get(async |Path(key)| Json(format_base_address(key))))
        .with_state(context.clone())
}

async fn get_transaction(
    State(context): State<ReplicaContext>,
    Path(txid): Path<Txid>,
    Query(query): Query<OutputQuery>,
) -> ApiResult<BaseTransaction> {
    let transaction =
        run_public_read(&context, move |it| read_transaction(it, txid, query.first_vout)).await;
    (transaction.map_err(|error| ApiError::new(ErrorCode::Unavailable, error))?.map(Json))
        .ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("{txid} is in no base block")))
}

fn read_transaction(
    context: &ReplicaContext,
    txid: Txid,
    first_vout: u32,
) -> anyhow::Result<Option<BaseTransaction>> {
    let (base, id) = (&context.base, txid.to_bitcoin());
    let Some((confirmation, transaction)) =
        base.get_confirmation(&id)?.zip(base.get_transaction(&id)?)
    else {
        return Ok(None);
    };
    let (transaction, mut outputs) = (transaction.to_protocol(), Vec::new());
    for (vout, output) in
        (0..).zip(&transaction.outputs).skip(first_vout as usize).take(MAX_LISTED_OUTPUTS)
    {
        outputs.push(BaseOutput {
            amount: output.amount,
            address: output.get_key().map(format_base_address),
            spender: find_spender(base, OutPoint { txid, vout })?,
        });
    }
    let ledger = &context.replica.get_view().state;
    Ok(Some(BaseTransaction {
        txid,
        height: confirmation.position.height,
        is_final: confirmation.is_final,
        output_count: transaction.outputs.len(),
        outputs,
        claim: read_claim(base, ledger, txid, &transaction)?,
        exits: read_exits(base, &ledger.get_config().network_id, &transaction)?,
    }))
}

fn read_exits(
    base: &Follower,
    network_id: &NetworkId,
    transaction: &Transaction,
) -> Result<Vec<PostedExit>, StoreError> {
    let Some(Tag::Operations(operations)) = Tag::from_transaction(transaction) else {
        return Ok(Vec::new());
    };
    let mut exits = Vec::new();
    for bytes in &operations {
        if let Ok(Operation::Signed(signed)) = decode(bytes)
            && let Some(withdrawal) = signed.action.get_withdrawal()
            && signed.verify_signature(network_id)
        {
            let connector = withdrawal.connector.outpoint;
            exits.push(PostedExit {
                sender: signed.sender,
                nonce: signed.nonce,
                amount: withdrawal.amount,
                fee: withdrawal.fee,
                destination: format_base_address(withdrawal.destination),
                connector,
                payout: find_spender(base, connector)?,
            });
        }
    }
    Ok(exits)
}

fn read_claim(
    base: &Follower,
    ledger: &impl Queries,
    txid: Txid,
    transaction: &Transaction,
) -> Result<Option<ClaimOutcome>, StoreError> {
    let Some((tree, vault_index)) = ClaimTree::authenticate_claim(transaction) else {
        return Ok(None);
    };
    let Some(claimant) = ledger.find_claimant(&tree.root) else { return Ok(None) };
    let spender = find_spender(base, OutPoint { txid, vout: CLAIM_CONNECTOR_VOUT })?;
    let state = match ledger.get_vault(vault_index) {
        Some(record) if spender.is_none() && record.status == VaultStatus::Swept => {
            ClaimState::Closed
        }
        _ if spender.is_none() => ClaimState::Open,
        Some(record) if find_spender(base, record.vault.outpoint)? == spender => {
            match record.status {
                VaultStatus::Repaid { .. } => ClaimState::Repaid,
                VaultStatus::Lost => ClaimState::Stolen,
                _ => ClaimState::Unjudged,
            }
        }
        _ => ClaimState::Rejected,
    };
    Ok(Some(ClaimOutcome { claimant, vault_index, state, spender }))
}

fn find_spender(base: &Follower, outpoint: OutPoint) -> Result<Option<Txid>, StoreError> {
    Ok(base.get_spend(&outpoint.to_bitcoin())?.map(|spend| spend.txid.to_protocol()))
}
