//! An account's balance and nonce, proved against the newest certified state root.

use std::time::Duration;

use axum::extract::State;
use tokio::time::timeout;
use tovana_api::server::{ApiResult, Json, Path, Query};
use tovana_api::{AccountProof, AccountProofQuery, ApiError, ErrorCode};
use tovana_ledger::{Queries, get_account_key};
use tovana_protocol::Address;

use crate::{Replica, View};

/// Several idle block intervals.
const NEXT_BLOCK_TIMEOUT: Duration = Duration::from_millis(1_500);

pub async fn prove_account(
    State(replica): State<Replica>,
    Path(address): Path<Address>,
    Query(AccountProofQuery { min_height }): Query<AccountProofQuery>,
) -> ApiResult<AccountProof> {
    let refuse = |reason| ApiError::new(ErrorCode::Unavailable, reason);
    let find_view = async {
        let (height, account) = {
            let head = replica.wait_for_view(|view| view.header.height >= min_height).await;
            (head.header.height, head.state.get_account(&address))
        };
        // A root trails by one block, so a change in the head block is proved by the next one.
        let covers_head = |view: &View| {
            (view.parent_tree.as_ref()).is_some_and(|tree| {
                view.header.height > height || tree.get_account(&address) == account
            })
        };
        replica.wait_for_view(covers_head).await
    };
    let view = timeout(NEXT_BLOCK_TIMEOUT, find_view).await.ok();
    let proof = view.and_then(|view| build_proof(&view, &address));
    proof.map(Json).ok_or_else(|| refuse("no certified root covers the account's newest state yet"))
}

fn build_proof(view: &View, address: &Address) -> Option<AccountProof> {
    let (record, tree) = (view.get_record()?, view.parent_tree.as_ref()?);
    let path = tree.prove(&get_account_key(address));
    Some(AccountProof { certified_header: record.certified, state: record.parent_state, path })
}
