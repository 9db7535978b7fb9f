//! Keeps the peer directory in step with the network file and the endpoints that the ledger records.
//!
//! Where the two differ, the file's address wins while the peer answers there. Correcting the
//! ledger's needs a quorum, which a wrong address may have cut off. Former members stay listed,
//! because they may still hold graphs and defend their claims.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::net::TcpStream;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tovana_api::{Network, NodeEntry};
use tovana_ledger::{MemberRecord, MemberStatus};
use tovana_protocol::{Action, Address, Endpoint};
use tovana_transport::peer::{self, Peer, PeerRequest};

use super::MIN_CHECK_INTERVAL;
use crate::{Context, Service};

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_FAILED_PROBES: u32 = 3;

/// Shows by its signed response that a URL reaches the peer.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Ping;

impl PeerRequest for Ping {
    const NAME: &str = "ping";
    const MAX_BYTES: usize = 0;
    const ALLOWS_STRANGERS: bool = true;
    type Response = ();
}

pub(super) fn build_service(context: &Context) -> Service {
    Service::from_task("directory", update_directory)
        .with_routes(peer::route(context, async |_, _, Ping| Ok(())))
}

/// Each peer has its own task, so that one member's announcements cannot delay another's.
async fn update_directory(context: Context) -> anyhow::Result<()> {
    let (mut tasks, mut tracked) =
        (JoinSet::new(), BTreeMap::<Address, (Peer, AbortHandle)>::new());
    loop {
        let announced = list_announced_peers(&context);
        let outdated =
            tracked.extract_if(.., |address, (peer, _)| announced.get(address) != Some(peer));
        outdated.for_each(|(_, (_, task))| task.abort());
        for (address, peer) in announced {
            let start_task = || (peer.clone(), tasks.spawn(track_peer(context.clone(), peer)));
            tracked.entry(address).or_insert_with(start_task);
        }
        while tasks.try_join_next().is_some() {}
        sleep(MIN_CHECK_INTERVAL).await;
    }
}

async fn track_peer(context: Context, announced: Peer) -> Infallible {
    let (mut listed_url, mut listed_p2p) = <(Reachability, Reachability)>::default();
    loop {
        let Peer { address, mut url, mut p2p_address } = announced.clone();
        if let Some(listed) = context.network.find_node(&address) {
            let ping = context.peers.call_at(&listed.api_url, &address, &Ping, PROBE_TIMEOUT);
            if listed.api_url != url && listed_url.record_probe(ping.await.is_ok()) {
                url = listed.api_url.clone();
            }
            if let Some(listed) =
                listed.p2p_address.clone().filter(|it| Some(it) != p2p_address.as_ref())
                && let result = timeout(PROBE_TIMEOUT, TcpStream::connect(listed.to_string())).await
                && listed_p2p.record_probe(matches!(result, Ok(Ok(_))))
            {
                p2p_address = Some(listed);
            }
        }
        context.peers.insert(address, &url, p2p_address);
        sleep(PROBE_INTERVAL).await;
    }
}

#[derive(Default)]
struct Reachability {
    remaining_failure_count: u32,
}

impl Reachability {
    /// Returns whether one of the last `MAX_FAILED_PROBES` probes succeeded.
    fn record_probe(&mut self, is_success: bool) -> bool {
        let count = &mut self.remaining_failure_count;
        *count = if is_success { MAX_FAILED_PROBES } else { count.saturating_sub(1) };
        *count > 0
    }
}

/// The head's endpoints replace the settled ones, which serve while the replica is down.
/// An endpoint with no consensus address keeps the one from the network file.
fn list_announced_peers(context: &Context) -> BTreeMap<Address, Peer> {
    let ledgers = context.list_ledgers();
    let members = (ledgers.iter().flat_map(|ledger| &ledger.members))
        .filter_map(|record| Some((record.member.address, record.endpoint.clone()?)));
    let watchers = (ledgers.iter().flat_map(|ledger| &ledger.standing_watchers))
        .map(|watcher| (watcher.address, watcher.endpoint.clone()));
    let build_peer = |(address, Endpoint { url, consensus_address })| {
        let p2p_address = (consensus_address.and_then(|text| text.parse().ok()))
            .or_else(|| context.network.find_node(&address)?.p2p_address.clone());
        (address, Peer { address, p2p_address, url })
    };
    members.chain(watchers).map(build_peer).collect()
}

/// Returns the node's network file, with the seated members and their announced endpoints.
pub(crate) async fn describe_network(context: &Context) -> anyhow::Result<Network> {
    context.check_rules_known().await?;
    let (head, mut announced) = (context.replica.get_head(), list_announced_peers(context));
    ensure!(!head.members.is_empty(), "the replica process has not started yet");
    let build_entry = |MemberRecord { member, .. }| match announced.remove(&member.address) {
        Some(Peer { address, p2p_address, url }) => {
            Some(NodeEntry { address, role: member.role, api_url: url, p2p_address })
        }
        None => context.network.find_node(&member.address).cloned(),
    };
    let nodes =
        head.members.iter().filter(|record| record.has_seat()).cloned().filter_map(build_entry);
    Ok(Network { nodes: nodes.collect(), ..context.network.clone() })
}

/// The ledger has no endpoint of a genesis member, and an exported file lists only seated ones. So
/// before it loses its seat, this node publishes the address in its own file.
pub(super) async fn announce_listed_endpoint(context: &Context) -> anyhow::Result<()> {
    let address = context.keys.get_address();
    let record = context.replica.get_head().get_member(&address);
    if record.is_some_and(|record| record.endpoint.is_none())
        && let Some(NodeEntry { api_url, p2p_address, .. }) = context.network.find_node(&address)
    {
        let consensus_address = p2p_address.clone().map(String::from);
        let endpoint = Endpoint { url: api_url.clone(), consensus_address };
        let result = context.execute_action(Action::Announce { endpoint }).await;
        result.context("cannot publish this node's address; run `member announce`")?;
    }
    Ok(())
}

/// For a member that lost its seat without `member leave`.
pub(super) async fn announce_after_eviction(context: Context) -> anyhow::Result<()> {
    let address = context.keys.get_address();
    loop {
        let height =
            context.replica.wait_for_status(|status| status.is_synced).await.imported_height;
        let record = context.replica.get_head().get_member(&address);
        if record.is_some_and(|record| matches!(record.status, MemberStatus::Left { .. })) {
            return announce_listed_endpoint(&context).await;
        }
        context.replica.wait_for_status(|status| status.imported_height != height).await;
    }
}

/// Keeps this node's consensus address if `endpoint` names none.
pub(super) fn complete_endpoint(context: &Context, mut endpoint: Endpoint) -> Endpoint {
    let address = context.keys.get_address();
    let current = match list_announced_peers(context).get(&address) {
        Some(peer) => peer.p2p_address.clone(),
        None => context.network.find_node(&address).and_then(|node| node.p2p_address.clone()),
    };
    endpoint.consensus_address =
        endpoint.consensus_address.or(current.map(|address| address.to_string()));
    endpoint
}
