//! Payment records that have left memory, through a restart, an export and a corrupt file.

use std::fs;
use std::path::PathBuf;

use tovana_api::{ErrorCode, route};
use tovana_client::{IdempotencyKey, NodeError};
use tovana_ledger::testkit::Actor;
use tovana_ledger::{LedgerError, Queries};
use tovana_protocol::{
    Action, Amount, Digest, Domain, Operation, Parameters, Payment, PaymentIdentity, PaymentKind,
};
use tovana_replica::{Failure, StoreError, SubmitError};

use crate::cluster::{Cluster, wait_for};

const SENDER: Actor = Actor::User(0);
/// More than an eviction waits for.
const PAYMENT_COUNT: u64 = 4_500;
const WATCHER: usize = 1;

fn derive_key(index: u64) -> Digest {
    Digest::hash_value(Domain::IdempotencyKey, &index)
}

fn sign_payment(cluster: &Cluster, nonce: u64, key_index: u64) -> Operation {
    let kind = PaymentKind::Transfer { recipient: Actor::User(1).get_address(), amount: Amount(1) };
    let (identity, reference) = (PaymentIdentity::from_key(derive_key(key_index)), String::new());
    cluster.sign(SENDER, nonce, Action::Pay(Payment { identity, reference, kind }.into()))
}

fn list_runs(cluster: &Cluster, index: usize) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.get_directory(index).join("cold-ledger")).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension() == Some("run".as_ref())).collect()
}

fn corrupt_runs(cluster: &Cluster, index: usize) {
    for path in list_runs(cluster, index) {
        fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    }
}

/// Waits until the node at `index` has every record, and most of them on disk.
async fn check_records(cluster: &Cluster, index: usize) {
    let has_evicted = |view: &tovana_replica::View| {
        view.state.get_account(&SENDER.get_address()).nonce >= PAYMENT_COUNT
            && view.state.count_resident_entries() < 1_000
    };
    wait_for(cluster.get_replica(index).wait_for_view(has_evicted)).await;
    wait_for(cluster.get_replica(index).wait_until_synced()).await;
    let client = cluster.build_client([index]);
    for key_index in [0, 2_000, PAYMENT_COUNT - 1, PAYMENT_COUNT] {
        let record = client
            .read_key_record(SENDER.get_address(), IdempotencyKey(derive_key(key_index)))
            .await;
        let expected = (key_index < PAYMENT_COUNT).then_some(key_index);
        let (record, is_proved) = record.unwrap();
        assert_eq!((record.map(|record| record.nonce), is_proved), (expected, true));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cold_keys_stay_provable_and_a_corrupt_file_is_unavailable_until_it_is_rebuilt() {
    let mut cluster = Cluster::configure(Parameters::default(), 1).await;
    cluster.tuning.snapshot_interval_operations = 100;
    cluster.start_all().await;
    for start in (0..PAYMENT_COUNT).step_by(250) {
        let payments = (start..start + 250).map(|nonce| sign_payment(&cluster, nonce, nonce));
        let receipts = payments.map(|payment| cluster.get_replica(0).execute(payment));
        wait_for(futures::future::try_join_all(receipts)).await.unwrap();
    }
    check_records(&cluster, 0).await;
    check_records(&cluster, WATCHER).await;

    // A snapshot of all records would have 360 kB.
    let snapshot_path = cluster.get_directory(0).join("snapshot");
    while !snapshot_path.metadata().is_ok_and(|it| it.len() < 150_000)
        || cluster.get_replica(0).get_view().state.has_temporary_cold_files()
    {
        cluster.execute_transfers(0, 20).await;
    }
    cluster.stop_node(0).await;
    cluster.start_node(0).await;
    check_records(&cluster, 0).await;
    let nonce = cluster.get_replica(0).get_view().state.get_account(&SENDER.get_address()).nonce;
    let repeat = wait_for(cluster.get_replica(0).execute(sign_payment(&cluster, nonce, 7))).await;
    // Behind a gap, it is refused without waiting for its nonce.
    let later =
        wait_for(cluster.get_replica(0).execute(sign_payment(&cluster, nonce + 2, 7))).await;
    for result in [repeat, later] {
        assert!(
            matches!(
                result,
                Err(SubmitError::Rejected(LedgerError::DuplicatePayment { nonce: 7 }))
            ),
            "{result:?}"
        );
    }

    corrupt_runs(&cluster, WATCHER);
    let (client, sender) = (cluster.build_client([WATCHER]), SENDER.get_address());
    let parameters: [&(dyn std::fmt::Display + Sync); 2] = [&sender, &derive_key(0)];
    let result = client.get_nodes()[0].call(&route::GET_PAYMENT_RECORD, &parameters, &()).await;
    assert!(
        matches!(&result, Err(NodeError::Refused(it)) if it.code == ErrorCode::Unavailable),
        "{result:?}"
    );
    // The new records lie below stubs, so the execution of their blocks reads the files.
    let payments = (0..50).map(|it| sign_payment(&cluster, nonce + it, 2 * PAYMENT_COUNT + it));
    let receipts = payments.map(|payment| cluster.get_replica(0).execute(payment));
    wait_for(futures::future::try_join_all(receipts)).await.unwrap();
    let failure = wait_for(cluster.get_replica(WATCHER).wait_for_failure()).await;
    assert!(matches!(failure, Failure::Store(_)), "{failure}");
    cluster.stop_node(WATCHER).await;
    cluster.start_node(WATCHER).await;
    check_records(&cluster, WATCHER).await;

    let response = reqwest::get(format!(
        "{}/v1/sync/snapshot?min_byte_count=0",
        cluster.peers.borrow()[0].url
    ));
    let exported = response.await.unwrap().bytes().await.unwrap();
    let start = exported.windows(4).position(|window| window == b"TVST").unwrap();
    let tree = tovana_state::Tree::read_snapshot(&exported[start..]).unwrap();
    assert!(tree.get_payment_record(sender, derive_key(0)).is_some());

    corrupt_runs(&cluster, 0);
    let repeat = sign_payment(&cluster, nonce + 50, 7);
    let result = wait_for(cluster.get_replica(0).execute(repeat)).await;
    assert!(matches!(result, Err(SubmitError::Store(StoreError::ColdRead(_)))), "{result:?}");
}
