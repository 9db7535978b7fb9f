//! An operator that cannot afford a withdrawal passes its turn to the next one at once.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use axum::Router;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tovana_ledger::WithdrawalId;

use super::turns::list_successors;
use crate::Guard;
use crate::peer::{self, PeerRequest};

const MAX_HANDOVER_COUNT: usize = 16_384;
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Handover(Vec<WithdrawalId>);

impl PeerRequest for Handover {
    const NAME: &str = "handover";

    type Response = ();
}

/// The turns that other operators have passed to this one. A lost handover only costs time.
#[derive(Default)]
pub(super) struct Inbox {
    ids: Mutex<HashSet<WithdrawalId>>,
    pub arrival: Notify,
}

impl Inbox {
    pub fn take_turn(&self, id: &WithdrawalId) -> bool {
        self.ids.lock().remove(id)
    }

    pub fn build_routes(self: Arc<Self>, guard: &Guard) -> Router {
        peer::route(guard, move |_, _, Handover(ids)| {
            let inbox = Arc::clone(&self);
            async move {
                let count = ids.len();
                ensure!(
                    count <= MAX_HANDOVER_COUNT,
                    "{count} withdrawals exceed {MAX_HANDOVER_COUNT}"
                );
                let mut stored = inbox.ids.lock();
                if stored.len() > MAX_HANDOVER_COUNT {
                    stored.clear();
                }
                stored.extend(ids);
                inbox.arrival.notify_one();
                Ok(())
            }
        })
    }
}

/// Tells the first successor that answers.
pub(super) async fn hand_over(guard: Guard, mut ids: Vec<WithdrawalId>) {
    ids.truncate(MAX_HANDOVER_COUNT);
    let (request, committee) = (Handover(ids), guard.side_chain.get_head().committee.clone());
    for successor in list_successors(committee.get_operators(), guard.keys.get_address()) {
        if guard.peers.call(&successor, &request, CALL_TIMEOUT).await.is_ok() {
            return;
        }
    }
}
