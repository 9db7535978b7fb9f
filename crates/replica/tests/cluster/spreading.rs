//! Proposals that name batches, while some operators lack them.

use crate::cluster::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_missed_a_batch_still_gets_the_block() {
    let mut cluster = Cluster::configure(Default::default(), 4).await;
    cluster.tuning.min_spread_bytes_per_second = 0;
    cluster.start_all().await;
    let receipts = cluster.execute_transfers(0, 600).await;
    cluster.assert_proved(3, &receipts[590..]).await;

    // These wait for nonce 600, and go out while operator 3 is down.
    cluster.stop_node(3).await;
    for nonce in 601..900 {
        cluster.get_replica(0).submit(cluster.sign_transfer(nonce, 1)).await.unwrap();
    }
    cluster.start_node(3).await;
    crate::cluster::wait_until(|| cluster.get_replica(3).is_voting()).await;
    // A quorum now needs its vote.
    cluster.stop_node(2).await;
    cluster.execute_transfers(0, 1).await;
    let last = cluster.get_replica(0).execute(cluster.sign_transfer(899, 1)).await.unwrap();
    cluster.assert_proved(3, &[last]).await;
}
