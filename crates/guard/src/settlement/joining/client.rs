//! Downloads a settled state from any peer, and verifies it as it arrives.

use std::io::{self, Cursor, Read};
use std::time::{Duration, Instant};

use anyhow::Context as _;
use parking_lot::Mutex;
use rand::seq::SliceRandom as _;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tovana_protocol::registry::Registry;
use tovana_protocol::{Address, BaseHeight, NetworkId, SecretKey};
use tovana_prover::{ColdStores, HeightResult, State};

use super::messages::ReadState;
use crate::peer::{Peer, Peers};

const CALL_TIMEOUT: Duration = Duration::from_secs(20);
/// A peer may have to load a snapshot from its archive, and replay 80,000,000 transfers.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(600);
/// Each peer first gets this long, so that those that stall on purpose cost little.
const FIRST_REPLAY_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_BYTES_PER_SECOND: u64 = 2 << 20;

/// It has its own [`Peers`], because a replay inside the prover has no access to the guard.
pub struct SnapshotClient {
    runtime: Handle,
    caller: Peers,
    own_address: Address,
    directory: watch::Receiver<Vec<Peer>>,
    cosigning_watchers: Mutex<Vec<Address>>,
    cold_stores: ColdStores,
}

impl SnapshotClient {
    pub fn new(
        network_id: NetworkId,
        key: SecretKey,
        peers: &Peers,
        cold_stores: ColdStores,
    ) -> Self {
        let (runtime, own_address) = (Handle::current(), key.get_address());
        let caller = Peers::new(network_id, key);
        Self {
            runtime,
            caller,
            own_address,
            directory: peers.watch_directory(),
            cosigning_watchers: Mutex::default(),
            cold_stores,
        }
    }

    pub fn update_watchers(&self, registry: &Registry) {
        *self.cosigning_watchers.lock() = registry.list_cosigning().map(|it| it.address).collect();
    }

    /// As [`Self::fetch_state`], for a move. The cosigning watchers come first, because the operators
    /// may be the opponent's accomplices, and stall.
    pub fn fetch_disputed_state(
        &self,
        height: BaseHeight,
        expected: HeightResult,
    ) -> anyhow::Result<State> {
        let watchers = self.cosigning_watchers.lock().clone();
        (self.fetch_from_peers(height, expected, |peer| watchers.contains(peer)))
            .or_else(|_| self.fetch_from_peers(height, expected, |peer| !watchers.contains(peer)))
    }

    /// Blocks the thread. Tries the peers in a random order, which spreads the load.
    pub fn fetch_state(&self, height: BaseHeight, expected: HeightResult) -> anyhow::Result<State> {
        self.fetch_from_peers(height, expected, |_| true)
    }

    fn fetch_from_peers(
        &self,
        height: BaseHeight,
        expected: HeightResult,
        is_selected: impl Fn(&Address) -> bool,
    ) -> anyhow::Result<State> {
        let (mut peers, mut last_error) = (self.directory.borrow().clone(), None);
        peers.retain(|peer| peer.address != self.own_address && is_selected(&peer.address));
        peers.shuffle(&mut rand::rng());
        for replay_timeout in [FIRST_REPLAY_TIMEOUT, REPLAY_TIMEOUT] {
            for peer in std::mem::take(&mut peers) {
                let (deadline, chunk) = (Instant::now() + replay_timeout, Cursor::default());
                let reader =
                    StateReader { client: self, peer: &peer, height, offset: 0, deadline, chunk };
                let error = match State::receive_snapshot(reader, expected, &self.cold_stores) {
                    Ok(state) => return Ok(state),
                    Err(error) => error,
                };
                last_error = Some(format!("{}: {error}", peer.address));
                peers.extend((error.kind() == io::ErrorKind::TimedOut).then_some(peer));
            }
        }
        let reason = last_error.context("no peer is known")?;
        anyhow::bail!("no peer serves the state of base height {height}; the last was {reason}")
    }
}

struct StateReader<'a> {
    client: &'a SnapshotClient,
    peer: &'a Peer,
    height: BaseHeight,
    offset: u64,
    /// For the first byte. Each byte that arrives moves it.
    deadline: Instant,
    chunk: Cursor<Vec<u8>>,
}

impl Read for StateReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.chunk.position() == self.chunk.get_ref().len() as u64 {
            let Self { client, peer, height, offset, deadline, .. } = *self;
            if Instant::now() > deadline + Duration::from_secs(offset / MIN_BYTES_PER_SECOND) {
                return Err(io::ErrorKind::TimedOut.into());
            }
            let request = ReadState { height, offset };
            let call = client.caller.call_at(&peer.url, &peer.address, &request, CALL_TIMEOUT);
            self.chunk = Cursor::new(client.runtime.block_on(call).map_err(io::Error::other)?);
            self.offset += self.chunk.get_ref().len() as u64;
        }
        self.chunk.read(buffer)
    }
}
