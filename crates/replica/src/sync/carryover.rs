//! Collects the other operators' lists of the operations that a takeover dropped.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use tovana_protocol::{Address, Committee};

use super::Peers;
use crate::chain::Chain;
use crate::{run_blocking, runtime};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns once the operations that the takeover of `epoch` dropped have executed or failed.
pub async fn collect_carryover(chain: &Arc<Chain>, peers: &Peers, epoch: u64) {
    while !chain.carryover.is_finished() {
        let committee = chain.get_view().committee.clone();
        runtime::select! {
            never = collect_lists(chain, peers, &committee, epoch) => never,
            () = wait_for_execution(chain, peers.get_own_address()) => {}
            _ = chain.wait_for_view(|view| view.committee != committee) => {}
        }
    }
}

/// Continues after a quorum has answered, because some of its operators may lie.
async fn collect_lists(chain: &Arc<Chain>, peers: &Peers, committee: &Committee, epoch: u64) -> ! {
    let operators = committee.get_operators().iter();
    let mut lists: FuturesUnordered<_> =
        operators.map(|it| fetch_list(peers, *it, epoch)).collect();
    let mut list_count = 0;
    while let Some(operations) = lists.next().await {
        let owner = Arc::clone(chain);
        run_blocking(move || owner.carryover.insert_operations(&owner.network_id, operations))
            .await;
        list_count += 1;
        if list_count == committee.get_quorum() {
            chain.carryover.allow_proposals();
        }
    }
    std::future::pending().await
}

/// This operator's own list is inserted already, so it is empty here.
async fn fetch_list(peers: &Peers, operator: Address, epoch: u64) -> Vec<Vec<u8>> {
    while operator != peers.get_own_address() {
        if let Some(peer) = peers.list_shuffled().into_iter().find(|peer| peer.address == operator)
            && let Some(operations) = peers.fetch_carryover(&peer, epoch).await
        {
            return operations;
        }
        runtime::sleep(POLL_INTERVAL).await;
    }
    Vec::new()
}

async fn wait_for_execution(chain: &Arc<Chain>, own_address: Address) {
    while !chain.carryover.is_finished() {
        runtime::sleep(POLL_INTERVAL).await;
        let chain = Arc::clone(chain);
        run_blocking(move || chain.carryover.finish_if_executed(&chain, own_address)).await;
    }
}
