//! Times each phase of a block of transfers, without signatures.
//!
//! `cargo run --release -p tovana-ledger --example transfer_benchmark [ACCOUNT_COUNT]`
//!
//! With `RAYON_NUM_THREADS=1`, the times are processor times.

use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tovana_ledger::testkit::TestNetwork;
use tovana_ledger::{Account, Config, Host, Ledger, Origin, get_account_key, list_transfer_keys};
use tovana_protocol::base::{Transaction, TransactionPosition};
use tovana_protocol::{
    Action, Address, Amount, BaseHeight, Era, FormatVersion, MAX_SEGMENT_OPERATIONS, NetworkId,
    Operation, Signature, SignedAction,
};
use tovana_state::{Overlay, Store, Tree};

/// The allocator of the `tovana` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// About 60 ms at 140,000 transfers a second.
const TRANSFERS_PER_BLOCK: usize = 8_192;
const TRANSFER_COUNT: usize = 100 * TRANSFERS_PER_BLOCK;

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
fn build_transfers(
    config: &Config,
    accounts: &mut [(Address, u64)],
    mut pick_index: impl FnMut() -> usize,
) -> Vec<Operation> {
    let build_transfer = |_| {
        let action = Action::Transfer { recipient: accounts[pick_index()].0, amount: Amount(1) };
        let (sender, nonce) = &mut accounts[pick_index()];
        *nonce += 1;
        Operation::Signed(SignedAction {
            version: FormatVersion::V1,
            network_prefix: config.network_id.get_prefix(),
            sender: *sender,
            nonce: *nonce - 1,
            action,
            signature: Signature([0; 64]),
        })
    };
    (0..TRANSFER_COUNT).map(build_transfer).collect()
}

/// Returns the time to load, execute, merge and hash, and to free the parent, which a node keeps.
fn run_blocks(config: &Config, state: &mut Tree, transfers: &[Operation]) -> [Duration; 4] {
    let [mut load, mut execute, mut merge, mut free] = [Duration::ZERO; 4];
    for block in transfers.chunks(TRANSFERS_PER_BLOCK) {
        let (mut overlay, mut host) = (Overlay::new(state.clone()), VerifiedHost);
        let keys = block.par_chunks(MAX_SEGMENT_OPERATIONS).flat_map_iter(list_transfer_keys);
        add_time(&mut load, || overlay.load_values(keys.collect()));
        let mut ledger = Ledger::new(config, &mut overlay, &mut host);
        add_time(&mut execute, || {
            for transfer in block {
                assert_eq!(ledger.execute_logged(Origin::Segment(0), transfer), Ok(()));
            }
        });
        let child = add_time(&mut merge, || overlay.into_tree());
        add_time(&mut merge, || child.compute_root());
        add_time(&mut free, || *state = child);
    }
    [load, execute, merge, free]
}

fn main() {
    let argument = std::env::args().nth(1);
    let account_count = argument.map_or(2_000_000, |text| text.parse().expect("ACCOUNT_COUNT"));
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut accounts: Vec<_> = (0..account_count).map(|_| (Address(random.random()), 0)).collect();
    let TestNetwork { config, state, .. } = TestNetwork::start(Era::NEWEST);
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
        let transfers = build_transfers(&config, &mut accounts, pick_index);
        let [load, execute, merge, free] = run_blocks(&config, &mut state, &transfers)
            .map(|total| 1e6 * total.as_secs_f64() / TRANSFER_COUNT as f64);
        println!(
            "{account_count} accounts, {name}, µs a transfer: \
             load {load:.2}, execute {execute:.2}, merge and hash {merge:.2}, free {free:.2}"
        );
    }
}
