//! Times whole heights on a state with 2,000,000 accounts and 50,000,000 cold records, none of which
//! is in the page cache. It needs 9 GB in `TMPDIR`, which must be on a disk.

use std::fs::File;
use std::path::Path;
use std::time::Instant;

use rayon::prelude::*;
use tovana_ledger::cost::{MAX_HEIGHT_COST, compute_discounted_log_cost};
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_ledger::{
    PaymentRecord, Queries as _, get_payment_record_key, is_cold_record, schedule,
};
use tovana_protocol::{
    Action, BaseHeight, Digest, Domain, Era, MAX_SEGMENT_OPERATIONS, NetworkId, Operation, Segment,
    SignedAction, encode,
};
use tovana_prover::Position;
use tovana_state::{ColdPolicy, ColdStore, Overlay, Store, Tree};

use crate::fixture::Fixture;
use crate::height_cost::{build_keyed_payment, build_withdrawal, read_cpu_seconds};
use crate::scenarios::start_network;

const ACCOUNT_COUNT: u64 = 2_000_000;
const RECORD_COUNT: u64 = 50_000_000;
/// The records are those of the keys from this index on.
const FIRST_KEY_INDEX: u64 = 1 << 32;
const RECORDS_PER_EVICTION: usize = 500_000;

fn add_aged_entries(ledger: Tree, store: &ColdStore) -> Tree {
    let mut overlay = Overlay::new(ledger.with_cold_store(store));
    (0..ACCOUNT_COUNT)
        .for_each(|it| overlay.set(Digest::hash_value(Domain::StateKey, &it), &[0; 16]));
    let sender = Actor::User(1).get_address();
    let compute_key = |index: u64| {
        get_payment_record_key(sender, Digest::hash_value(Domain::IdempotencyKey, &index))
    };
    let indexes = (FIRST_KEY_INDEX..FIRST_KEY_INDEX + RECORD_COUNT).into_par_iter();
    let mut keys: Vec<_> = indexes.map(compute_key).collect();
    keys.par_sort_unstable();
    let record = PaymentRecord { nonce: 0, chain_digest: Digest([1; 32]), height: BaseHeight(0) };
    let mut tree = overlay.into_tree();
    // Sorted batches build the tree quickly. The last ones are spread, as those of a network are.
    let strides = [64, 512, 4_096];
    let select_keys = |class: Option<usize>| {
        let get_class = |index: usize| strides.iter().rposition(|it| index.is_multiple_of(*it));
        keys.iter()
            .enumerate()
            .filter(|(index, _)| get_class(*index) == class)
            .map(|it| *it.1)
            .collect::<Vec<_>>()
    };
    let bulk = select_keys(None);
    let spread = [0, 1, 2].map(|class| select_keys(Some(class)));
    let bulk_count = bulk.len().div_ceil(RECORDS_PER_EVICTION);
    for (index, keys) in
        bulk.chunks(RECORDS_PER_EVICTION).chain(spread.iter().map(Vec::as_slice)).enumerate()
    {
        let mut overlay = Overlay::new(tree);
        keys.iter().for_each(|key| overlay.put(*key, &record));
        tree = overlay.into_tree();
        tree.evict_cold_records().unwrap();
        if index >= bulk_count {
            store.compact_files().unwrap();
        }
    }
    tree
}

fn clear_page_cache(directory: &Path) {
    for entry in std::fs::read_dir(directory).unwrap() {
        let file = File::open(entry.unwrap().path()).unwrap();
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
}

fn sign_actions(actions: Vec<(u64, Action)>, network_id: NetworkId) -> Vec<Vec<u8>> {
    let key = Actor::User(1).derive_key();
    let sign = |(nonce, action)| SignedAction::sign(&network_id, &key, nonce, action);
    actions.into_par_iter().map(|it| encode(&Operation::from(sign(it)))).collect()
}

fn build_actions(
    network: &mut TestNetwork,
    count: u64,
    build_action: fn(&mut TestNetwork, u64) -> Action,
) -> Vec<Vec<u8>> {
    let actions = Vec::from_iter((0..count).map(|nonce| (nonce, build_action(network, nonce))));
    sign_actions(actions, network.config.network_id)
}

/// Each payment fails in the aged state, because its key has a cold record.
fn build_repeated_keys(network: &mut TestNetwork, count: u64) -> Vec<Vec<u8>> {
    let actions = (0..count).map(|it| (0, build_keyed_payment(network, FIRST_KEY_INDEX + it)));
    sign_actions(actions.collect(), network.config.network_id)
}

/// The network's own ledger does not execute them, which would take minutes.
fn log_operations(network: &mut TestNetwork, operations: &[Vec<u8>]) {
    for segment in operations.chunks(MAX_SEGMENT_OPERATIONS) {
        network.quorum.append_segment(Segment::Operations(segment.into()));
    }
}

#[test]
#[ignore = "a benchmark"]
fn print_the_duration_of_the_worst_heights_with_cold_records() {
    let mut network = start_network(Era::NEWEST, 4, 1);
    network.fund_genesis();
    network.settle_log();
    let directory = tempfile::tempdir().unwrap();
    let policy = ColdPolicy::new(is_cold_record, |_| Vec::new());
    let store = ColdStore::open(directory.path().into(), policy).unwrap();
    let mut aged = Fixture::new(&network).settle_to(network.get_height());
    let new = aged.clone();
    aged.settlement.ledger = add_aged_entries(aged.settlement.ledger, &store);
    println!("{} files", std::fs::read_dir(&directory).unwrap().count());

    // With the sender's nonce in the aged state afterwards.
    let inputs = [
        ("keyed payments", build_actions(&mut network, 700_000, build_keyed_payment), 700_000),
        ("withdrawals", build_actions(&mut network, 480_000, build_withdrawal), 480_000),
        ("repeated keys", build_repeated_keys(&mut network, 700_000), 0),
    ];
    for (name, operations, expected_nonce) in inputs {
        let mut network = network.clone();
        log_operations(&mut network, &operations);
        network.settle_log();
        let mut fixture = Fixture::new(&network);
        // A guard verifies the signatures when it downloads a checkpoint.
        fixture.archive = tovana_prover::testing::TestArchive::new(&network, true).into();
        for (state_name, before) in [("new", &new), ("aged", &aged)] {
            clear_page_cache(directory.path());
            let (started, start_cpu_seconds) = (Instant::now(), read_cpu_seconds());
            let after = before
                .clone()
                .advance_to(&*fixture.archive, Position::at_end(fixture.tip))
                .unwrap();
            let (duration, cpu_seconds) =
                (started.elapsed(), read_cpu_seconds() - start_cpu_seconds);
            let nonce = after.settlement.ledger.get_account(&Actor::User(1).get_address()).nonce;
            assert!(nonce == expected_nonce || state_name == "new", "the nonce is {nonce}");
            let [first, last] =
                [before, &after].map(|it| schedule::get_settled_position(&it.settlement.records));
            let segment_count = last.log.get_leaf_count() - first.log.get_leaf_count();
            let cost = compute_discounted_log_cost(last.weight - first.weight, segment_count);
            let share = cost as f64 / MAX_HEIGHT_COST as f64;
            println!(
                "{name}, {state_name} state: {duration:.1?} and {cpu_seconds:.1} CPU s for {share:.2} of a height"
            );
        }
    }
}
