//! A seated operator that runs no replica, and sends whatever a test chooses.

use std::time::Duration;

use commonware_codec::DecodeExt as _;
use commonware_cryptography::ChaCha20Poly1305;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_p2p::AddressableManager as _;
use commonware_p2p::authenticated::lookup;
use commonware_runtime::{Quota, Runner as _, Supervisor as _};
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::ordered::Map;
use commonware_utils::{NZU32, NZUsize};
use tokio::task::JoinHandle;
use tovana_ledger::testkit::Actor;
use tovana_protocol::get_consensus_namespace;
use tovana_replica::Peer;

use crate::cluster::Cluster;

const CHANNEL_COUNT: u64 = 7;

type Channel =
    (lookup::Sender<PublicKey, commonware_runtime::tokio::Context>, lookup::Receiver<PublicKey>);

/// Connects as the operator at `index`, and passes `run` the p2p channels in order.
pub fn spawn_mock_operator(
    cluster: &Cluster,
    index: usize,
    run: impl AsyncFnOnce(Vec<Channel>) + Send + 'static,
) -> JoinHandle<()> {
    let namespace = get_consensus_namespace(&cluster.ledger.config.network_id).to_vec();
    let (actor, peers) = (cluster.nodes[index].actor, cluster.peers.borrow().clone());
    tokio::task::spawn_blocking(move || run_mock_operator(actor, index, &namespace, &peers, run))
}

fn run_mock_operator(
    actor: Actor,
    index: usize,
    namespace: &[u8],
    peers: &[Peer],
    run: impl AsyncFnOnce(Vec<Channel>),
) {
    let handshake = Sake {
        signer: PrivateKey::decode(actor.derive_key().to_seed().to_vec()).unwrap(),
        synchrony_bound: Duration::from_secs(10),
        max_handshake_age: Duration::from_secs(20),
        version: sake::Version::V1,
    };
    let mut config = lookup::Config::local(
        Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
        namespace,
        get_socket_address(&peers[index]).unwrap(),
        NZUsize!(8),
        1 << 20,
        NZUsize!(1_024),
    );
    config.bypass_ip_check = true;
    let addresses = Map::from_iter_dedup(peers.iter().filter_map(|peer| {
        Some((PublicKey::decode(peer.address.0.to_vec()).ok()?, get_socket_address(peer)?.into()))
    }));
    let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let runtime = commonware_runtime::tokio::Config::new().with_storage_directory(directory.path());
    commonware_runtime::tokio::Runner::new(runtime).start(async move |context| {
        let (mut network, mut oracle) = lookup::Network::new(context.child("network"), config);
        let quota = Quota::per_second(NZU32!(512));
        let channels = (0..CHANNEL_COUNT).map(|channel| network.register(channel, quota)).collect();
        oracle.track(0, addresses);
        network.start();
        run(channels).await;
    });
}

fn get_socket_address(peer: &Peer) -> Option<std::net::SocketAddr> {
    peer.p2p_address.as_ref()?.to_string().parse().ok()
}
