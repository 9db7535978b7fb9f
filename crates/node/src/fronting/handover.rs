//! An operator that cannot afford a withdrawal passes its turn to the next one at once.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::ensure;
use axum::Router;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tovana_guard::payout::{MAX_OFFER_COUNT, list_successors};
use tovana_ledger::WithdrawalId;
use tovana_transport::peer::{self, PeerRequest};

use crate::replica_process::ReplicaContext;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Handover(Vec<WithdrawalId>);

impl PeerRequest for Handover {
    const NAME: &str = "handover";

    type Response = ();
}

/// The turns that other operators have passed to this one. A lost handover only costs time.
#[derive(Default)]
pub(crate) struct Inbox {
    ids: Mutex<HashSet<WithdrawalId>>,
    pub arrival: Notify,
}

impl Inbox {
    pub fn take_ids(&self) -> HashSet<WithdrawalId> {
        std::mem::take(&mut self.ids.lock())
    }

    fn insert_ids(&self, ids: Vec<WithdrawalId>) -> anyhow::Result<()> {
        ensure!(ids.len() <= MAX_OFFER_COUNT, "{} withdrawals exceed {MAX_OFFER_COUNT}", ids.len());
        extend_bounded(&mut self.ids.lock(), ids);
        self.arrival.notify_one();
        Ok(())
    }
}

pub(crate) fn build_routes(context: &ReplicaContext) -> Router {
    peer::route(context, async |context: ReplicaContext, _, Handover(ids)| {
        context.fronting.handovers.insert_ids(ids)
    })
}

/// A peer can name withdrawals that never appear, so a full set starts again.
pub(super) fn extend_bounded(
    set: &mut HashSet<WithdrawalId>,
    ids: impl IntoIterator<Item = WithdrawalId>,
) {
    if set.len() > MAX_OFFER_COUNT {
        set.clear();
    }
    set.extend(ids);
}

/// Tells the first successor that answers.
pub(super) async fn hand_over(context: ReplicaContext, mut ids: Vec<WithdrawalId>) {
    ids.truncate(MAX_OFFER_COUNT);
    let (request, committee) = (Handover(ids), context.replica.get_view().committee.clone());
    for successor in list_successors(committee.get_operators(), context.address) {
        if context.peers.call(&successor, &request, CALL_TIMEOUT).await.is_ok() {
            return;
        }
    }
}
