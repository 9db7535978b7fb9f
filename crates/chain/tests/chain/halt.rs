//! The base ledger returns to an older copy of its disk, and finalizes other blocks.

use tovana_base::{BaseConfig, BaseNode};
use tovana_chain::{Follower, StoreError};
use tovana_protocol::BaseHeight;
use tovana_protocol::base::OutputKey;

use crate::fixture::{Fixture, TIMEOUT, start_follower, wait_until};

#[tokio::test]
async fn reorg_past_finality_halts_the_follower_until_the_evidence_is_deleted() {
    for fork_block_count in [1, 20, 100] {
        let fixture = Fixture::start().await;
        let tip = fixture.mine_blocks(20).await;
        let Fixture { config, node, client, follower, directory, .. } = fixture;
        node.stop().await;
        let fork_config = BaseConfig { data_directory: None, ..config.clone() };
        let fork = BaseNode::start(fork_config).await.unwrap();
        fork.get_admin().mine_blocks(fork_block_count).await.unwrap();

        let error = tokio::time::timeout(TIMEOUT, follower.wait_for_failure()).await.unwrap();
        assert!(matches!(error, StoreError::FinalityViolated { .. }), "{error}");
        assert!(!follower.is_synced());
        drop(follower);
        fork.stop().await;

        let _node = BaseNode::start(config.clone()).await.unwrap();
        let key = OutputKey(config.finality_key.get_public_key().serialize());
        let restart = Follower::start_with(
            client.clone(),
            config.genesis.block_hash(),
            key,
            directory.path(),
        );
        let Err(StoreError::FinalityViolated { evidence_path }) = restart.await else {
            panic!("the follower did not stay halted");
        };
        std::fs::remove_file(evidence_path).unwrap();
        let follower = start_follower(&config, &client, directory.path()).await;
        follower.wait_until_synced().await;
        assert_eq!(follower.get_tip_height(), tip);
    }
}

#[tokio::test]
async fn chain_of_another_network_does_not_halt_the_follower() {
    let Fixture { config, node, follower, directory: _directory, .. } = Fixture::start().await;
    node.stop().await;
    let other_config = BaseConfig { listen: config.listen, ..BaseConfig::for_test(Vec::new()) };
    let other = BaseNode::start(other_config).await.unwrap();
    other.get_admin().mine_blocks(50).await.unwrap();
    wait_until(async || follower.get_status().lag_blocks >= 50).await;
    other.stop().await;

    let node = BaseNode::start(config).await.unwrap();
    let tip = BaseHeight(node.get_admin().mine_blocks(1).await.unwrap());
    wait_until(async || follower.is_synced() && follower.get_tip_height() == tip).await;
}
