//! Epoch changes.

use tovana_ledger::Queries;
use tovana_ledger::testkit::Actor;
use tovana_protocol::{Action, Era, Parameters};
use tovana_replica::CertifiedLog as _;

use crate::cluster::{Cluster, wait_for, wait_until};
use crate::custody::read_signed_count;

const EPOCH_LENGTH: u32 = 20;

#[tokio::test(flavor = "multi_thread")]
async fn newcomers_replace_operators_and_an_offline_client_verifies_their_receipts() {
    replace_operators(Era::NEWEST).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn newcomers_replace_operators_in_era_1() {
    replace_operators(Era::One).await;
}

async fn replace_operators(era: Era) {
    let parameters = Parameters { epoch_length: EPOCH_LENGTH, ..Parameters::default() };
    let mut cluster = Cluster::configure_era(era, parameters, 4).await;
    cluster.tuning.snapshot_interval_operations = 1;
    cluster.start_all().await;
    let mut receipts = cluster.execute_transfers(2, 5).await;

    for (epoch, leaver) in (1..=2).zip(0..) {
        let (newcomer, index) = (Actor::User(5 + leaver), cluster.nodes.len());
        cluster.add_node(newcomer);
        cluster.start_node(index).await;
        let mut approvers: Vec<_> =
            (leaver..4).map(Actor::Operator).chain([Actor::Watcher(0)]).collect();
        approvers.retain(|_| cluster.ledger.config.rules.verifies_applicants());
        let join = cluster.ledger.build_join(newcomer, &approvers);
        let replica = cluster.get_replica(2).clone();
        replica.execute(cluster.sign(newcomer, 0, join)).await.unwrap();
        replica.execute(cluster.sign(Actor::Operator(leaver), 0, Action::Leave)).await.unwrap();

        let admin = cluster.base.get_admin();
        let (during, _) =
            tokio::join!(cluster.execute_transfers(2, 50), admin.mine_blocks(EPOCH_LENGTH));
        receipts.extend(during.into_iter().step_by(10));
        let view = wait_for(replica.wait_for_view(|view| view.epoch == epoch)).await;
        assert!(view.state.get_committee().get_operators().contains(&newcomer.get_address()));
        wait_until(|| cluster.get_replica(index).is_voting()).await;
        wait_until(|| !cluster.get_replica(leaver as usize).is_voting()).await;
        cluster.stop_node(leaver as usize).await;
        receipts.extend(cluster.execute_transfers(2, 5).await);
    }

    // No checkpoint has the first change, so one header could not settle the later blocks.
    let first_end = cluster.get_replica(2).get_stored_log().get_epoch_end(0).unwrap().unwrap();
    let head_count = cluster.get_replica(2).get_view().header.segment_count;
    let watcher = cluster.get_replica(4);
    wait_for(watcher.wait_for_view(|view| view.header.segment_count >= head_count)).await;
    if era == Era::NEWEST {
        read_signed_count(&cluster, 4).await;
        assert!(read_signed_count(&cluster, 4).await <= Some(first_end.header.segment_count));
    }

    // An operator's jump to a snapshot and a watcher's replay both cross the epoch changes.
    receipts.extend(cluster.execute_transfers(2, 200).await.into_iter().step_by(50));
    cluster.peers.send_modify(|peers| drop(peers.drain(..2)));
    for (index, expected_snapshots) in [(3, 1), (4, 0)] {
        cluster.stop_node(index).await;
        std::fs::remove_dir_all(cluster.get_directory(index)).unwrap();
        cluster.start_node(index).await;
        wait_for(cluster.get_replica(index).wait_until_synced()).await;
        assert_eq!(cluster.read_counter(index, "installed_snapshots"), expected_snapshots);
    }
    cluster.stop_node(3).await;
    cluster.start_node(3).await;
    for index in 2..cluster.nodes.len() {
        cluster.assert_proved(index, &receipts).await;
    }
}
