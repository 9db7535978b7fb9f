//! Authenticated connections between operators.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use commonware_cryptography::ChaCha20Poly1305;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_p2p::authenticated::lookup::{self, Oracle};
use commonware_p2p::utils::mux::{self, MuxHandle, Muxer};
use commonware_p2p::{AddressableManager, AddressableTrackedPeers, Ingress};
use commonware_runtime::{Quota, Spawner, Supervisor};
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::ordered::Map;
use commonware_utils::{Hostname, NZU32, NZUsize};
use rand::RngExt as _;
use tovana_api::HostPort;
use tovana_protocol::{MAX_OPERATORS, get_consensus_namespace};

use super::block::MAX_BLOCK_BYTES;
use super::channels::{ChannelReceiver, Channels};
use super::context::Context;
use super::convert::{to_address, to_private_key, to_public_key};
use super::handshake::SystemClockHandshake;
use super::{Operator, gossip};
use crate::Failure;
use crate::runtime::{self, Instant};

/// The committee, and candidates that connect ahead of their epoch.
const MAX_PEERS: usize = MAX_OPERATORS + 16;
/// A block and its framing.
const MAX_MESSAGE_BYTES: usize = MAX_BLOCK_BYTES + 4_096;
/// Two peers that dial each other at once refuse both connections, and across regions they do so
/// again and again. So an operator dials the peers with lower keys only during this time after its
/// start, and then once in each [`MUTUAL_DIALING_PERIOD`], for those that cannot reach it.
const MUTUAL_DIALING_TIME: Duration = Duration::from_millis(600);
const MUTUAL_DIALING_PERIOD: Duration = Duration::from_secs(10);

pub type Sender = lookup::Sender<PublicKey, Context>;

pub struct Network {
    pub oracle: Oracle<PublicKey>,
    pub operations: Sender,
    multiplexers: [MuxHandle<Sender>; 6],
}

impl Network {
    pub fn start(context: Context, operator: &Arc<Operator>, listen_address: SocketAddr) -> Self {
        let config = build_config(context.child("handshake"), operator, listen_address);
        let (mut network, oracle) = lookup::Network::new(context.child("network"), config);
        // Each mailbox holds one burst from every peer, so the burst size sets the memory use.
        let quota = Quota::per_second(NZU32!(512)).allow_burst(NZU32!(64));
        let (operations, forwarded) = network.register(5, quota);
        let multiplexers = [0, 1, 2, 3, 4, 6].map(|channel| {
            let (sender, receiver) = network.register(channel, quota);
            let context = context.child("multiplexer").with_attribute("channel", channel);
            let (multiplexer, handle) = Muxer::new(context, sender, receiver);
            multiplexer.start();
            handle
        });
        network.start();

        let (tracker, chain) = (Arc::clone(operator), Arc::clone(&operator.chain));
        let tracker_oracle = oracle.clone();
        context.child("tracker").spawn(async move |_| track_peers(&tracker, tracker_oracle).await);
        context.child("operations").spawn(|_| gossip::receive_operations(chain, forwarded));
        Self { oracle, operations, multiplexers }
    }

    pub async fn open_channels(&mut self, epoch: u64) -> Result<Channels, Failure> {
        let mut open = async |index: usize| {
            let channel = self.multiplexers[index].register(epoch).await;
            channel
                .map(|(sender, receiver)| (sender, ChannelReceiver::new(receiver)))
                .map_err(|error| Failure::Task { task: "p2p", reason: error.to_string() })
        };
        Ok(Channels {
            epoch,
            votes: open(0).await?,
            certificates: open(1).await?,
            certificate_requests: open(2).await?,
            blocks: open(3).await?,
            block_requests: open(4).await?,
            objections: open(5).await?,
        })
    }
}

type Handshake = Cups<SystemClockHandshake<Sake<PrivateKey>>, ChaCha20Poly1305>;

fn build_config(
    context: Context,
    operator: &Operator,
    listen_address: SocketAddr,
) -> lookup::Config<Handshake> {
    let handshake = Sake {
        signer: to_private_key(&operator.key),
        synchrony_bound: Duration::from_secs(10),
        max_handshake_age: Duration::from_secs(20),
        version: sake::Version::V1,
    };
    let local = lookup::Config::local(
        Cups::new(
            SystemClockHandshake { inner: handshake, context: context.into() },
            cups::Version::V1,
        ),
        &get_consensus_namespace(&operator.chain.network_id),
        listen_address,
        NZUsize!(MAX_PEERS),
        mux::prefixed(MAX_MESSAGE_BYTES) as u32,
        NZUsize!(1_024),
    );
    lookup::Config {
        // Peers authenticate by key. Their source address may differ from the one they listen on.
        bypass_ip_check: true,
        tracked_peer_sets: NZUsize!(1),
        // A restarted operator must reconnect at once, also when all of them share one address.
        dial_frequency: Duration::from_millis(5),
        peer_connection_cooldown: Duration::from_millis(500),
        dial_timeout: Duration::from_secs(3),
        allowed_handshake_rate_per_ip: Quota::per_second(NZU32!(256)),
        allowed_handshake_rate_per_subnet: Quota::per_second(NZU32!(256)),
        ping_frequency: Duration::from_secs(2),
        block_duration: Duration::from_secs(60),
        ..local
    }
}

fn to_p2p_address(address: &HostPort) -> Option<commonware_p2p::Address> {
    Some(match *address {
        HostPort::Socket(address) => address.into(),
        HostPort::Name(ref name, port) => commonware_p2p::Address::Asymmetric {
            ingress: Ingress::Dns { host: Hostname::new(name.clone()).ok()?, port },
            // `bypass_ip_check` makes it unused.
            egress: SocketAddr::from(([0, 0, 0, 0], 0)),
        },
    })
}

/// Keeps the set of permitted peers equal to the directory, with the committee first.
async fn track_peers(operator: &Operator, mut oracle: Oracle<PublicKey>) {
    let mut directory = operator.peers.watch_directory();
    let (mut dials_all, mut phase_end) = (true, Instant::now() + MUTUAL_DIALING_TIME);
    for index in 0.. {
        let view = operator.chain.get_view();
        let mut peers = directory.borrow_and_update().clone();
        peers.retain(|peer| peer.address != operator.address);
        peers.sort_by_key(|peer| !view.committee.get_operators().contains(&peer.address));
        let addresses = peers.iter().filter_map(|peer| {
            Some((to_public_key(&peer.address)?, to_p2p_address(peer.p2p_address.as_ref()?)?))
        });
        // The set includes this node, which never dials itself.
        let own_address = SocketAddr::from(([127, 0, 0, 1], 0)).into();
        let own = to_public_key(&operator.address).map(|key| (key, own_address));
        let (dialed, accepted): (Vec<_>, Vec<_>) =
            (own.into_iter().chain(addresses).take(MAX_PEERS))
                .partition(|(key, _)| dials_all || to_address(key) >= operator.address);
        let [dialed, accepted] = [dialed, accepted].map(Map::from_iter_dedup);
        oracle.track(index, AddressableTrackedPeers::new(dialed, accepted));
        let epoch = view.epoch;
        drop(view);
        runtime::select! {
            Ok(()) = directory.changed() => {}
            _ = operator.chain.wait_for_view(|next| next.epoch > epoch) => {}
            () = runtime::sleep_until(phase_end) => {
                dials_all = !dials_all;
                let duration = if dials_all { MUTUAL_DIALING_TIME } else { MUTUAL_DIALING_PERIOD };
                // Operators that started together would otherwise stay in phase.
                phase_end = Instant::now() + duration.mul_f64(runtime::get_rng().random_range(1.0..1.5));
            }
        }
    }
}
