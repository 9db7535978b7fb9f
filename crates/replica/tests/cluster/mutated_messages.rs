//! A seated operator that returns mutated copies of the messages that it receives.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use commonware_p2p::{Receiver, Recipients, Sender};
use futures::future::join_all;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, wait_for};
use crate::mock_operator::spawn_mock_operator;

const MUTATOR_INDEX: usize = 3;
/// Channels below this carry votes and certificates. The consensus library decodes those, and
/// disconnects the sender of the first bad one.
const FIRST_OWN_CHANNEL: usize = 3;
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
    let mutator = spawn_mock_operator(&cluster, MUTATOR_INDEX, async |channels| {
        let own_channels = (0..).zip(channels).skip(FIRST_OWN_CHANNEL);
        join_all(own_channels.map(|(seed, channel)| send_mutations(seed, channel))).await;
    });

    let mut receipts = Vec::new();
    for count in [1, 20, 300].into_iter().cycle().take_while(|_| !mutator.is_finished()) {
        receipts.extend(cluster.execute_transfers(0, count).await.pop());
    }
    wait_for(mutator).await.unwrap();
    receipts.extend(cluster.execute_transfers(1, 1).await);
    cluster.assert_proved(2, &receipts).await;
    assert!(!HAS_PANICKED.load(Ordering::Relaxed), "a task panicked");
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
