//! Keeps a notice from shrinking the committee to one whose quorum is not running.

use std::time::Duration;

use futures::future::join_all;
use tovana_client::NodeClient;
use tovana_client::api::route;
use tovana_ledger::MemberStatus;
use tovana_node::NodeAdminClient;
use tovana_protocol::{Address, Role};

/// Leavers keep their seats while the committee would otherwise be smaller.
const MIN_COMMITTEE_SIZE: usize = 4;
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// A queued operator does not count, because it may get no seat at the same boundary.
pub async fn check_remaining_quorum(admin: &NodeAdminClient) -> anyhow::Result<()> {
    let status = admin.get_membership().await?;
    let is_seated_operator = (status.member.as_ref())
        .is_some_and(|it| (it.member.role, it.status) == (Role::Operator, MemberStatus::Seated));
    if !is_seated_operator {
        return Ok(());
    }
    let (network, others) = (admin.get_network().await?, &status.other_staying_operators);
    let find_absent = async |address: &Address| {
        let Some(entry) = network.find_node(address) else { return Some(address.to_string()) };
        (!is_running(NodeClient::new(entry.clone())).await).then(|| address.to_string())
    };
    let absent: Vec<_> =
        join_all(others.iter().map(find_absent)).await.into_iter().flatten().collect();
    let seat_count = others.len().max(MIN_COMMITTEE_SIZE);
    let tolerated_count = (seat_count - 1) / 3;
    anyhow::ensure!(
        absent.len() <= tolerated_count,
        "no notice was given: the remaining {seat_count} seats tolerate {tolerated_count} absent \
         operators, and {} are down or catching up, so payments would stop: {}. Wait until they \
         return or are replaced, or pass --force",
        absent.len(),
        absent.join(", ")
    );
    Ok(())
}

async fn is_running(node: NodeClient) -> bool {
    let wait_until_synced = async {
        while !node.call(&route::GET_STATUS, &[], &()).await.is_ok_and(|it| it.is_synced) {
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    };
    tokio::time::timeout(PROBE_TIMEOUT, wait_until_synced).await.is_ok()
}
