//! A seated operator that returns mutated copies of the messages that it receives.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use commonware_codec::DecodeExt as _;
use commonware_cryptography::ChaCha20Poly1305;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_p2p::authenticated::lookup;
use commonware_p2p::{AddressableManager as _, Receiver, Recipients, Sender};
use commonware_runtime::{Quota, Runner as _, Supervisor as _};
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::ordered::Map;
use commonware_utils::{NZU32, NZUsize};
use futures::future::join_all;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use tovana_ledger::testkit::Actor;
use tovana_protocol::get_consensus_namespace;
use tovana_replica::Peer;

use crate::cluster::{Cluster, wait_for};

const MUTATOR_INDEX: usize = 3;
/// Channels below this carry votes and certificates. The consensus library decodes those, and
/// disconnects the sender of the first bad one.
const FIRST_OWN_CHANNEL: u64 = 3;
const CHANNEL_COUNT: u64 = 7;
const MESSAGES_PER_CHANNEL: usize = 2_000;
/// Within the rate limit of a channel.
const SEND_INTERVAL: Duration = Duration::from_millis(3);

/// A panic in a spawned task would otherwise go unnoticed.
static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

#[tokio::test(flavor = "multi_thread")]
async fn mutated_consensus_messages_panic_no_replica_and_stop_no_transfer() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        HAS_PANICKED.store(true, Ordering::Relaxed);
        print_panic(info);
    }));
    let mut cluster = Cluster::configure(Default::default(), 4).await;
    // Small bursts then go out whole or in shards, and large ones as manifests.
    cluster.tuning.min_spread_bytes_per_second = 50_000;
    for index in 0..MUTATOR_INDEX {
        cluster.start_node(index).await;
    }
    let namespace = get_consensus_namespace(&cluster.ledger.config.network_id).to_vec();
    let (actor, peers) = (cluster.nodes[MUTATOR_INDEX].actor, cluster.peers.borrow().clone());
    let mutator = tokio::task::spawn_blocking(move || run_mutator(actor, &namespace, &peers));

    let mut receipts = Vec::new();
    for count in [1, 20, 300].into_iter().cycle().take_while(|_| !mutator.is_finished()) {
        receipts.extend(cluster.execute_transfers(0, count).await.pop());
    }
    wait_for(mutator).await.unwrap();
    receipts.extend(cluster.execute_transfers(1, 1).await);
    cluster.assert_proved(2, &receipts).await;
    assert!(!HAS_PANICKED.load(Ordering::Relaxed), "a task panicked");
}

fn run_mutator(actor: Actor, namespace: &[u8], peers: &[Peer]) {
    let handshake = Sake {
        signer: PrivateKey::decode(actor.derive_key().to_seed().to_vec()).unwrap(),
        synchrony_bound: Duration::from_secs(10),
        max_handshake_age: Duration::from_secs(20),
        version: sake::Version::V1,
    };
    let mut config = lookup::Config::local(
        Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
        namespace,
        peers[MUTATOR_INDEX].p2p_address.unwrap(),
        NZUsize!(8),
        1 << 20,
        NZUsize!(1_024),
    );
    config.bypass_ip_check = true;
    let addresses = Map::from_iter_dedup(peers.iter().filter_map(|peer| {
        Some((PublicKey::decode(peer.address.0.to_vec()).ok()?, peer.p2p_address?.into()))
    }));
    let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let runtime = commonware_runtime::tokio::Config::new().with_storage_directory(directory.path());
    commonware_runtime::tokio::Runner::new(runtime).start(async move |context| {
        let (mut network, mut oracle) = lookup::Network::new(context.child("network"), config);
        let mut channels: Vec<_> = (0..CHANNEL_COUNT)
            .map(|channel| (channel, network.register(channel, Quota::per_second(NZU32!(512)))))
            .collect();
        oracle.track(0, addresses);
        network.start();
        let own_channels = channels.drain(FIRST_OWN_CHANNEL as usize..);
        join_all(own_channels.map(|(seed, channel)| send_mutations(seed, channel))).await;
    });
}

async fn send_mutations(seed: u64, (mut sender, mut receiver): (impl Sender, impl Receiver)) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    // Zeros are valid on a channel that carries nothing: an epoch, a variant and a block identifier.
    let (mut originals, mut sent_count) = (vec![vec![0; 42], vec![0; 46]], 0);
    let mut ticks = tokio::time::interval(SEND_INTERVAL);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    while sent_count < MESSAGES_PER_CHANNEL {
        tokio::select! {
            Ok((_, bytes)) = receiver.recv() => originals.push(bytes.as_ref().to_vec()),
            _ = ticks.tick() => {
                // Only messages of nearby views get past the first check.
                let recent = &originals[originals.len().saturating_sub(8)..];
                let message = mutate_message(recent.choose(&mut rng).unwrap().clone(), &mut rng);
                let recipients = sender.send(Recipients::All, message, false);
                sent_count += usize::from(recipients.len() == MUTATOR_INDEX);
            }
        }
    }
}

fn mutate_message(mut bytes: Vec<u8>, rng: &mut ChaCha8Rng) -> Vec<u8> {
    for _ in 0..rng.random_range(0..4) {
        // Views, variants and lengths are near the start.
        let limit = [4, 64, bytes.len()][rng.random_range(0..3)].min(bytes.len());
        let index = rng.random_range(0..limit);
        match rng.random_range(0..6) {
            0 => bytes.truncate(index + 1),
            1 => bytes[index..].iter_mut().take(8).for_each(|byte| *byte = u8::MAX),
            2 => bytes[index] = rng.random(),
            _ => bytes[index] = bytes[index].wrapping_add(rng.random_range(1..32)),
        }
    }
    bytes
}
