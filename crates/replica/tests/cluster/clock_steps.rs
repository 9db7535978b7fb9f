//! Steps of the system clock. The test runs again in a process that preloads `fast_clock.c`.

use std::process::Command;

use crate::cluster::{Cluster, wait_until};

const MARKER_VARIABLE: &str = "FAST_CLOCK_MARKER";

fn run_with_adjustable_clock() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let library = directory.path().join("fast_clock.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/fast_clock.c");
    let arguments = ["-Wall", "-Wextra", "-Werror", "-shared", "-fPIC", source, "-o"];
    let status = Command::new("cc").args(arguments).arg(&library).status();
    assert!(status.unwrap().success());
    let output = Command::new(std::env::current_exe().unwrap())
        .arg("clock_steps::")
        .env("LD_PRELOAD", library)
        .env(MARKER_VARIABLE, directory.path().join("marker"))
        .output();
    let stdout = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(stdout.contains("ok. 1 passed"), "{stdout}");
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_that_started_an_hour_fast_issue_receipts_after_the_correction() {
    let Some(marker) = std::env::var_os(MARKER_VARIABLE) else {
        return run_with_adjustable_clock();
    };
    let mut cluster = Cluster::configure(Default::default(), 4).await;
    // Two operators exchange messages, but are too few to certify a future timestamp.
    std::fs::write(&marker, []).unwrap();
    cluster.start_node(0).await;
    cluster.start_node(1).await;
    let peer = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", peer.local_addr().unwrap());
    // They start their engines only once a third has reported that it saw no vote.
    let report = tovana_protocol::encode(&(0u64, None::<u8>, Vec::<u8>::new()));
    let router = axum::Router::new().route("/v1/sync/votes", axum::routing::get(async || report));
    tokio::spawn(axum::serve(peer, router).into_future());
    cluster.peers.send_modify(|peers| peers[3].url = url);
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;

    std::fs::remove_file(marker).unwrap();
    cluster.start_node(2).await;
    let receipts = cluster.execute_transfers(0, 1).await;
    cluster.assert_proved(1, &receipts).await;
    wait_until(|| (0..3).all(|index| cluster.get_replica(index).is_voting())).await;
}
