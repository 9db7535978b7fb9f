//! An outage that outlasts the limit on the lag of imports.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::Semaphore;
use tovana_protocol::{Operation, Parameters};
use tovana_replica::{Block, Interceptor};

use crate::cluster::{Cluster, wait_for};

/// Proposes no operation, and never finishes its verdict on a block that has one, or on its
/// descendants.
struct SlowVerifier {
    started_verdicts: Semaphore,
}

impl Interceptor for SlowVerifier {
    fn admits(&self, _: &Operation) -> bool {
        false
    }

    fn edit_verdict(&self, block: &Block, is_valid: bool) -> BoxFuture<'static, bool> {
        // The test imports nothing before the outage, so only the transfer adds a segment.
        if block.get_header().segment_count == 0 {
            return Box::pin(std::future::ready(is_valid));
        }
        self.started_verdicts.add_permits(block.list_segments().len());
        Box::pin(std::future::pending())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_half_had_certified_is_final_after_a_long_outage() {
    let parameters = Parameters::default();
    let outage_blocks = parameters.availability_window / 8 + 10;
    let mut cluster = Cluster::configure(parameters, 4).await;
    let verifier = Arc::new(SlowVerifier { started_verdicts: Semaphore::new(0) });
    for index in 2..4 {
        cluster.nodes[index].interceptor = Some(verifier.clone());
    }
    cluster.start_all().await;
    let (replica, transfer) = (cluster.get_replica(0).clone(), cluster.sign_transfer(0, 1));
    let submission = tokio::spawn(async move { replica.execute(transfer).await });
    wait_for(verifier.started_verdicts.acquire_many(2)).await.unwrap().forget();
    // Operators 0 and 1 now vote to finalize, after which they may not vote to skip the block.
    tokio::time::sleep(Duration::from_millis(500)).await;
    submission.abort();
    submission.await.unwrap_err();

    for index in 0..5 {
        cluster.stop_node(index).await;
        cluster.nodes[index].interceptor = None;
    }
    cluster.base.get_admin().mine_blocks(outage_blocks).await.unwrap();
    cluster.start_all().await;
    let receipts = cluster.execute_transfers(2, 1).await;
    cluster.assert_proved(4, &receipts).await;
}
