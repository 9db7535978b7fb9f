//! A seated operator signs well-formed peer requests with arbitrary contents.

use std::collections::BTreeSet;
use std::io::Read;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use rand_chacha::ChaCha8Rng;
use tovana_harness::devnet::NodeId;
use tovana_harness::scenarios::Run;
use tovana_harness::scenarios::disputes::{WATCHER, deposit_vaults};
use tovana_node::peer_requests as requests;
use tovana_transport::peer::{PeerError, PeerRequest, Peers};

use crate::support::{Fixture, assert_passed, get_fees};

const SENDER: NodeId = NodeId::Operator(0);
const RECIPIENTS: [NodeId; 2] = [NodeId::Operator(1), WATCHER];
const REQUESTS_PER_CALL: usize = 200;
/// A handler that waits for a height or a vault must give up by itself before this.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);

/// Declares the list of names and the calls from one table.
macro_rules! peer_requests {
    ($($name:ident,)+) => {
        const REQUEST_TYPES: &[&str] = &[$(stringify!($name)),+];

        async fn fuzz_all_calls(peer: &mut HostilePeer<'_>) -> Result<()> {
            $(peer.fuzz_call::<requests::$name>().await?;)+
            Ok(())
        }
    };
}

peer_requests! {
    AnnounceChannels,
    AssignPermits,
    Backup,
    BorrowChannel,
    CancelAttempt,
    ConfirmChannel,
    DeleteBackup,
    FetchBackup,
    FetchLabels,
    FetchRejects,
    FindSpare,
    GetConflictProofs,
    GetGraph,
    GetHighestReservation,
    GetReadiness,
    GetResults,
    GetTakeoverVote,
    Handover,
    InsertSweeps,
    JoinPlan,
    JointCall,
    ListBackups,
    ListSweeps,
    OpenChannel,
    PauseSigning,
    Ping,
    PrepareCommit,
    PresignCall,
    PresignSweeps,
    ProbeRelease,
    ReadState,
    RelayCall,
    ResendBackups,
    ShareRepays,
    SignCommit,
    SignPermits,
    SignRejects,
    SignSnapshot,
    StoreLabels,
    WaitUntilReady,
}

/// Borsh reads one field at a time, so the length of a read tells which values are worth trying.
struct FieldGenerator {
    rng: ChaCha8Rng,
    /// Addresses, keys and txids that the network knows, which pass a handler's first checks.
    identifiers: Vec<[u8; 32]>,
}

impl Read for FieldGenerator {
    fn read(&mut self, field: &mut [u8]) -> std::io::Result<usize> {
        field.fill(0);
        match (field.len(), self.rng.random_range(0..10)) {
            (0, _) => {}
            (1, 0..5) => {}
            (1..=8, 0..8) => field[0] = self.rng.random_range(0..5),
            (_, 8) => field.fill(0xff),
            (32, 0..8) => field.copy_from_slice(self.identifiers.choose(&mut self.rng).unwrap()),
            _ => self.rng.fill_bytes(field),
        }
        Ok(field.len())
    }
}

struct HostilePeer<'a> {
    run: &'a Run,
    peers: Peers,
    generator: FieldGenerator,
}

impl<'a> HostilePeer<'a> {
    fn connect(run: &'a Run) -> Result<Self> {
        let (devnet, genesis) = (&run.devnet, &run.devnet.network.genesis);
        let network_id = genesis.compute_network_id();
        let peers = devnet.connect_peers(devnet.config.derive_keys(SENDER).identity)?;
        let members = genesis.members.iter();
        let identifiers = members
            .flat_map(|member| [member.address.0, member.claim_key.0, member.claim_root.txid.0]);
        let identifiers = identifiers.chain([network_id.0]).collect();
        let generator = FieldGenerator { rng: run.options.build_rng(), identifiers };
        Ok(Self { run, peers, generator })
    }

    async fn fuzz_call<R: PeerRequest>(&mut self) -> Result<()> {
        // The limit ends a list whose length came out large.
        let generate = || R::deserialize_reader(&mut (&mut self.generator).take(1 << 14)).ok();
        let attempts = std::iter::repeat_with(generate).take(1_000 * REQUESTS_PER_CALL);
        let requests: Vec<R> = attempts.flatten().take(REQUESTS_PER_CALL).collect();
        assert!(!requests.is_empty(), "no {} request was generated", R::NAME);

        let recipients = RECIPIENTS.map(|node| self.run.devnet.get_address(node));
        let calls = (requests.iter().zip(recipients.iter().cycle()))
            .map(|(request, recipient)| self.peers.call(recipient, request, CALL_TIMEOUT));
        let mut is_served = false;
        for result in futures::future::join_all(calls).await {
            match result {
                Ok(_) | Err(PeerError::Refused { status: 409, .. }) => is_served = true,
                // Some calls go only to operators, or only to watchers.
                Err(PeerError::Refused { status: 404, .. }) => {}
                Err(error) => bail!("a {} request got no proper answer: {error}", R::NAME),
            }
        }
        ensure!(is_served, "no recipient has a handler for {}", R::NAME);
        Ok(())
    }
}

/// Lists the types that implement [`PeerRequest`] under `path`, outside the harness and the tests.
fn find_request_types(path: &Path) -> BTreeSet<String> {
    if ["harness", "tests", "tests.rs", "node_modules"].iter().any(|name| path.ends_with(name)) {
        BTreeSet::new()
    } else if let Ok(entries) = std::fs::read_dir(path) {
        entries.flat_map(|entry| find_request_types(&entry.unwrap().path())).collect()
    } else {
        let source = std::fs::read_to_string(path).unwrap_or_default();
        let suffixes = source.split("PeerRequest for ").skip(1);
        suffixes
            .map(|text| text.chars().take_while(char::is_ascii_alphanumeric).collect())
            .collect()
    }
}

#[test]
fn every_peer_request_is_fuzzed() {
    let implemented = find_request_types(&Path::new(env!("CARGO_MANIFEST_DIR")).join(".."));
    assert_eq!(Vec::from_iter(implemented), REQUEST_TYPES, "update the table of peer_requests!");
}

#[tokio::test(flavor = "multi_thread")]
async fn arbitrary_peer_requests_panic_no_node_and_stop_no_deposit() {
    let fixture = Fixture::acquire().await;
    let config = fixture.options.build_devnet_config();
    let log_files = RECIPIENTS.map(|node| config.get_log_file(node));
    let report = Run::execute(&fixture.options, config, async |run| {
        run.set_block_interval(200).await?;
        let mut peer = HostilePeer::connect(run)?;
        fuzz_all_calls(&mut peer).await?;
        deposit_vaults(run, &[(0, get_fees(&run.devnet).min_vault_amount)]).await.map(drop)
    });
    assert_eq!(assert_passed(report.await.unwrap()).deposits_credited, Some(1));
    for log_file in log_files {
        let log = std::fs::read_to_string(&log_file).unwrap();
        assert!(!log.contains("panic"), "{} reports a panic", log_file.display());
    }
}
