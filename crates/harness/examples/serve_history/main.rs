//! Plays a devnet's committee at peak load, many times faster than real time, to give
//! `operator-0` hours of history from which a watcher can catch up.
//!
//! `cargo run --release -p tovana-harness --example serve_history DEVNET_DIRECTORY TRANSFER_COUNT`
//!
//! Stop all operators first. This program continues the log of `operator-1`, and answers in place
//! of every operator but `operator-0`, which follows it once it is started again.

mod producer;

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context as _;
use axum::Router;
use axum::extract::{Query, State};
use axum::routing::get;
use serde::Deserialize;
use tokio::net::TcpListener;
use tokio::sync::{Mutex, mpsc, watch};
use tovana_client::Network;
use tovana_node::genesis::{BALANCES_FILE_NAME, NETWORK_FILE_NAME};
use tovana_node::key_file::read_key_file;
use tovana_node::{Config, NodeKind, Tuning, open_replica};
use tovana_protocol::{SideHeight, encode};

use self::producer::{Commit, Producer};

/// About 4 MB.
const BLOCKS_PER_RESPONSE: usize = 256;
/// A follower that fails asks again for the responses that it has not committed.
const RETAINED_RESPONSES: usize = 16;

struct Responses {
    upcoming: mpsc::Receiver<Vec<Commit>>,
    /// The height of the last block of each response, and its encoding.
    recent: VecDeque<(SideHeight, Vec<u8>)>,
}

#[derive(Deserialize)]
struct CommitQuery {
    height: SideHeight,
}

async fn list_commits(
    State(responses): State<Arc<Mutex<Responses>>>,
    Query(query): Query<CommitQuery>,
) -> Vec<u8> {
    let mut responses = responses.lock().await;
    loop {
        if let Some((_, body)) = responses.recent.iter().find(|(end, _)| *end > query.height) {
            return body.clone();
        }
        let commits = responses.upcoming.recv().await.unwrap_or_default();
        let Some(last) = commits.last() else { return encode(&commits) };
        responses.recent.push_back((last.certified.header.height, encode(&commits)));
        if responses.recent.len() > RETAINED_RESPONSES {
            responses.recent.pop_front();
        }
    }
}

/// Opens the files of `operator-1`, with no consensus.
fn build_config(directory: &Path) -> anyhow::Result<Config> {
    Ok(Config {
        kind: NodeKind::Operator,
        network: Network::load(&directory.join(NETWORK_FILE_NAME))?,
        keys: read_key_file(&directory.join("operator-1/node.key"))?,
        data_directory: directory.join("operator-1/data"),
        mirror_directory: None,
        archive: Default::default(),
        max_replay_blocks: tovana_guard::settlement::DEFAULT_MAX_REPLAY_BLOCKS,
        disk_reserve_bytes: tovana_guard::disk_space::DEFAULT_RESERVE_BYTES,
        instant_fronting_limit: Default::default(),
        drain_limit: None,
        balances_file: directory.join("genesis").join(BALANCES_FILE_NAME),
        api_listen: ([127, 0, 0, 1], 0).into(),
        tls_file: None,
        p2p_listen: None,
        admin_listen: None,
        tuning: Tuning::default(),
        replica_arguments: Vec::new(),
    })
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let [_, directory, transfer_count] = &std::env::args().collect::<Vec<_>>()[..] else {
        anyhow::bail!("expected the arguments DEVNET_DIRECTORY TRANSFER_COUNT");
    };
    let transfer_count = transfer_count.parse().context("invalid TRANSFER_COUNT")?;
    let config = build_config(Path::new(directory))?.build_replica_config();
    let (peers, network) = (watch::Sender::default(), &config.network);
    let (_, replica) = open_replica(&config, peers.subscribe(), None, None).await?;
    replica.stop().await;
    let producer = Producer::new(network, &replica)?;

    let (sender, upcoming) = mpsc::channel(2);
    let responses = Arc::new(Mutex::new(Responses { upcoming, recent: VecDeque::new() }));
    let router = Router::new().route("/v1/sync/commits", get(list_commits)).with_state(responses);
    for node in &network.nodes[1..network.genesis.get_committee().get_operators().len()] {
        let listener = TcpListener::bind(node.api_url.trim_start_matches("http://")).await?;
        tokio::spawn(axum::serve(listener, router.clone()).into_future());
    }
    tokio::task::block_in_place(|| producer.run(transfer_count, BLOCKS_PER_RESPONSE, sender));
    println!("produced {transfer_count} transfers; stop this program once operator-0 has them");
    std::future::pending().await
}
