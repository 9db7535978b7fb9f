//! An account or a payment record, proved against the newest certified state root.

use std::time::Duration;

use axum::extract::State;
use tokio::time::timeout;
use tovana_api::server::{ApiResult, Json, Path, Query};
use tovana_api::{AccountProof, AccountProofQuery, ApiError, ErrorCode};
use tovana_ledger::{get_account_key, get_payment_record_key};
use tovana_protocol::{Address, Digest, SideHeight};
use tovana_state::{Key, ReadStore, Tree, catch_cold_error};

use crate::client_pools::STATE_READS;
use crate::{Replica, View};

/// Several idle block intervals.
const NEXT_BLOCK_TIMEOUT: Duration = Duration::from_millis(1_500);

pub async fn prove_account(
    State(replica): State<Replica>,
    Path(address): Path<Address>,
    Query(AccountProofQuery { min_height }): Query<AccountProofQuery>,
) -> ApiResult<AccountProof> {
    prove_value(&replica, &get_account_key(&address), min_height).await
}

pub async fn prove_payment_record(
    State(replica): State<Replica>,
    Path((sender, key)): Path<(Address, Digest)>,
    Query(AccountProofQuery { min_height }): Query<AccountProofQuery>,
) -> ApiResult<AccountProof> {
    prove_value(&replica, &get_payment_record_key(sender, key), min_height).await
}

async fn prove_value(
    replica: &Replica,
    key: &Key,
    min_height: SideHeight,
) -> ApiResult<AccountProof> {
    let read_value = |tree: &Tree| tree.read(key, <[u8]>::to_vec);
    let refuse = |reason| ApiError::new(ErrorCode::Unavailable, reason);
    let find_view = async {
        let (height, value) = {
            let head = replica.wait_for_view(|view| view.header.height >= min_height).await;
            (head.header.height, read_value(&head.state))
        };
        // A root trails by one block, so a change in the head block is proved by the next one.
        let covers_head = |view: &View| {
            (view.parent_tree.as_ref())
                .is_some_and(|tree| view.header.height > height || read_value(tree) == value)
        };
        replica.wait_for_view(covers_head).await
    };
    let view = timeout(NEXT_BLOCK_TIMEOUT, find_view).await.ok();
    view.iter().try_for_each(|view| replica.chain.check_view_irrevocable(view))?;
    // The path of a cold or absent key may be on disk.
    let key = *key;
    let prove = move || Ok(catch_cold_error(|| build_proof(&*view?, &key))?);
    let proof = STATE_READS.run_work(prove).await?;
    proof.map(Json).ok_or_else(|| refuse("no certified root covers the account's newest state yet"))
}

fn build_proof(view: &View, key: &Key) -> Option<AccountProof> {
    let (record, tree) = (view.get_record()?, view.parent_tree.as_ref()?);
    let path = tree.prove(key);
    Some(AccountProof { certified_header: record.certified, state: record.parent_state, path })
}
