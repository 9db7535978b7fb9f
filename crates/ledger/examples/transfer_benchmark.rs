//! Times each phase of a block of transfers, without signatures.
//!
//! `cargo run --release -p tovana-ledger --example transfer_benchmark [ACCOUNT_COUNT]`
//!
//! With `RAYON_NUM_THREADS=1`, the times are processor times.

use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tovana_ledger::testkit::TestNetwork;
use tovana_ledger::{Account, Config, Host, Ledger, get_account_key};
use tovana_protocol::base::{Transaction, TransactionPosition};
use tovana_protocol::{
    Action, Address, Amount, BaseHeight, FormatVersion, MAX_SEGMENT_OPERATIONS, NetworkId,
    Operation, Segment, Signature, SignedAction, encode,
};
use tovana_state::{Overlay, Store, Tree};

/// The allocator of the `tovana` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// About 60 ms at 140,000 transfers a second.
const SEGMENTS_PER_BLOCK: usize = 32;
const BLOCK_COUNT: usize = 100;
const TRANSFER_COUNT: usize = BLOCK_COUNT * SEGMENTS_PER_BLOCK * MAX_SEGMENT_OPERATIONS;

/// Stands for a node that has verified the block's signatures in a batch.
struct VerifiedHost;

impl Host for VerifiedHost {
    fn count_transactions(&mut self, _: BaseHeight) -> u32 {
        0
    }

    fn read_transaction(&mut self, _: TransactionPosition) -> Option<Transaction> {
        None
    }

    fn verify_action(&mut self, _: &NetworkId, _: &SignedAction) -> bool {
        true
    }
}

fn add_time<T>(total: &mut Duration, run: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let output = run();
    *total += start.elapsed();
    output
}

/// `accounts` holds each address with its next nonce.
fn build_segments(
    config: &Config,
    accounts: &mut [(Address, u64)],
    mut pick_index: impl FnMut() -> usize,
) -> Vec<Segment> {
    let build_transfer = |_| {
        let action = Action::Transfer { recipient: accounts[pick_index()].0, amount: Amount(1) };
        let (sender, nonce) = &mut accounts[pick_index()];
        *nonce += 1;
        encode(&Operation::Signed(SignedAction {
            version: FormatVersion::V1,
            network_prefix: config.network_id.get_prefix(),
            sender: *sender,
            nonce: *nonce - 1,
            action,
            signature: Signature([0; 64]),
        }))
    };
    let transfers: Vec<_> = (0..TRANSFER_COUNT).map(build_transfer).collect();
    transfers
        .chunks(MAX_SEGMENT_OPERATIONS)
        .map(|chunk| Segment::Operations(chunk.into()))
        .collect()
}

/// Returns the time to execute, merge, hash, and free the parent state, which a node keeps.
fn run_blocks(config: &Config, state: &mut Tree, segments: &[Segment]) -> [Duration; 4] {
    let [mut execute, mut merge, mut hash, mut free] = [Duration::ZERO; 4];
    for block in segments.chunks(SEGMENTS_PER_BLOCK) {
        let (mut overlay, mut host) = (Overlay::new(state.clone()), VerifiedHost);
        let mut ledger = Ledger::new(config, &mut overlay, &mut host);
        add_time(&mut execute, || {
            block.iter().for_each(|segment| assert_eq!(ledger.execute_segment(0, segment), []));
        });
        let child = add_time(&mut merge, || overlay.into_tree());
        add_time(&mut hash, || child.compute_root());
        add_time(&mut free, || *state = child);
    }
    [execute, merge, hash, free]
}

fn main() {
    let argument = std::env::args().nth(1);
    let account_count = argument.map_or(2_000_000, |text| text.parse().expect("ACCOUNT_COUNT"));
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut accounts: Vec<_> = (0..account_count).map(|_| (Address(random.random()), 0)).collect();
    let TestNetwork { config, state, .. } = TestNetwork::start();
    let (mut overlay, account) =
        (Overlay::new(state), Account { balance: Amount(1 << 32), nonce: 0 });
    for (address, _) in &accounts {
        overlay.set(get_account_key(address), &account.to_bytes());
    }
    let mut state = overlay.into_tree();
    state.compute_root();

    for (name, is_skewed) in [("uniform", false), ("Zipf 1.0", true)] {
        let pick_index = || match is_skewed {
            true => (account_count as f64).powf(random.random()) as usize - 1,
            false => random.random_range(0..account_count),
        };
        let segments = build_segments(&config, &mut accounts, pick_index);
        let [execute, merge, hash, free] = run_blocks(&config, &mut state, &segments)
            .map(|total| 1e6 * total.as_secs_f64() / TRANSFER_COUNT as f64);
        println!(
            "{account_count} accounts, {name}, µs a transfer: \
             execute {execute:.2}, merge {merge:.2}, hash {hash:.2}, free {free:.2}"
        );
    }
}
