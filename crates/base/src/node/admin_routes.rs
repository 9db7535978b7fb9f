//! The admin port. Each route takes and returns JSON, and runs on the miner's thread.

use std::sync::mpsc::SyncSender;

use axum::extract::{DefaultBodyLimit, State};
use axum::routing::post;
use axum::{Json, Router};
use bitcoin::{TxOut, Txid};
use tokio::sync::oneshot;

use super::http::{HttpError, MAX_BODY_BYTES};
use super::miner::{Command, Miner};
use crate::{Congestion, Reorg, Schedule};

const MAX_MINED_BLOCKS: u32 = 100_000;

type Commands = SyncSender<Command>;
type Reply<T> = Result<Json<T>, HttpError>;

pub(super) fn build_router(commands: Commands) -> Router {
    Router::new()
        .route("/mine", post(mine_blocks))
        .route("/schedule", post(set_schedule))
        .route("/reorg", post(reorganize))
        .route("/congestion", post(set_congestion))
        .route("/drop", post(drop_transactions))
        .route("/faucet", post(request_coins))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(commands)
}

/// Replies once the blocks that `action` mined are on disk and published.
async fn run_on_miner<T: Send + 'static>(
    commands: &Commands,
    action: impl FnOnce(&mut Miner) -> Result<T, HttpError> + Send + 'static,
) -> Reply<T> {
    let (sender, receiver) = oneshot::channel();
    let command = Command::Run(Box::new(|miner| {
        let result = action(miner);
        miner.add_traffic();
        miner.publish_blocks()?;
        // The caller may have disconnected.
        let _ = sender.send(result);
        Ok(())
    }));
    commands.try_send(command).map_err(|_| HttpError::Unavailable)?;
    receiver.await.map_err(|_| HttpError::Unavailable)?.map(Json)
}

async fn mine_blocks(State(commands): State<Commands>, Json(block_count): Json<u32>) -> Reply<u32> {
    if block_count > MAX_MINED_BLOCKS {
        let message = format!("block count is {block_count}; the limit is {MAX_MINED_BLOCKS}");
        return Err(HttpError::BadRequest(message));
    }
    let mut remaining_count = block_count;
    loop {
        let action = move |miner: &mut Miner| {
            let mut remaining_count = remaining_count;
            while remaining_count > 0 && !miner.is_flush_due() {
                miner.mine_block();
                remaining_count -= 1;
            }
            Ok((miner.get_tip_height(), remaining_count))
        };
        match run_on_miner(&commands, action).await?.0 {
            (tip_height, 0) => return Ok(Json(tip_height)),
            (_, count) => remaining_count = count,
        }
    }
}

async fn set_schedule(
    State(commands): State<Commands>,
    Json(schedule): Json<Schedule>,
) -> Reply<()> {
    let action = |miner: &mut Miner| {
        miner.set_schedule(schedule);
        Ok(())
    };
    run_on_miner(&commands, action).await
}

async fn reorganize(State(commands): State<Commands>, Json(reorg): Json<Reorg>) -> Reply<u32> {
    let action = move |miner: &mut Miner| {
        miner.ledger.write().reorganize(&reorg).map_err(HttpError::from_display)?;
        Ok(miner.get_tip_height())
    };
    run_on_miner(&commands, action).await
}

async fn set_congestion(
    State(commands): State<Commands>,
    Json(congestion): Json<Option<Congestion>>,
) -> Reply<()> {
    let action = move |miner: &mut Miner| {
        miner.set_congestion(congestion);
        Ok(())
    };
    run_on_miner(&commands, action).await
}

async fn drop_transactions(
    State(commands): State<Commands>,
    Json(txids): Json<Option<Vec<Txid>>>,
) -> Reply<()> {
    let action = |miner: &mut Miner| {
        let mut ledger = miner.ledger.write();
        match txids {
            Some(txids) => txids.into_iter().for_each(|txid| ledger.drop_transaction(txid)),
            None => ledger.clear_mempool(),
        }
        Ok(())
    };
    run_on_miner(&commands, action).await
}

async fn request_coins(
    State(commands): State<Commands>,
    Json(outputs): Json<Vec<TxOut>>,
) -> Reply<Txid> {
    let action =
        |miner: &mut Miner| miner.pay_from_faucet(outputs).map_err(HttpError::from_display);
    run_on_miner(&commands, action).await
}
