//! This test has a process of its own, because it measures the resident set.
#![cfg(target_os = "linux")]

use bitcoin::{Amount, TxOut};
use tovana_base::{BaseConfig, BaseNode, Congestion};

fn read_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

#[tokio::test]
async fn memory_does_not_grow_with_the_chain() {
    const BLOCK_COUNT: usize = 300;
    const PADDING_BYTES: usize = 200_000;
    let directory = tempfile::tempdir().unwrap();
    let data_directory = Some(directory.path().to_owned());
    let config = BaseConfig { data_directory, ..BaseConfig::for_test(Vec::new()) };
    let node = BaseNode::start(config).await.unwrap();
    let admin = node.get_admin();
    let congestion =
        Congestion { initial_fee_rate: 9, fee_rate_increase_per_block: 0, max_fee_rate: 9 };
    admin.set_congestion(Some(congestion)).await.unwrap();
    let extend_chain = async || {
        for _ in 0..BLOCK_COUNT {
            let script_pubkey = vec![0x6a; PADDING_BYTES].into();
            admin.request_coins(vec![TxOut { value: Amount::ZERO, script_pubkey }]).await.unwrap();
            admin.mine_blocks(1).await.unwrap();
        }
        read_resident_bytes()
    };
    let (before, after) = (extend_chain().await, extend_chain().await);
    assert!(after < before + BLOCK_COUNT * PADDING_BYTES, "{before} bytes grew to {after}");
    node.stop().await;
}
