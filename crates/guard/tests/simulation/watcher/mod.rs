//! The honest node. This module replaces the guard's Tokio tasks with one loop over the same state
//! machines and stores. A step that fails is repeated in the next run, as theirs are.

mod games;
mod setup;
mod state;

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tovana_bridge::presign::{Request, Response, Signer};
use tovana_broadcaster::machine::Event as FeeEvent;
use tovana_broadcaster::testing::node::Node;
use tovana_dispute::guarding::Event;
use tovana_dispute::setup::ChannelId;
use tovana_dispute::{ChannelPhase, Move};
use tovana_guard::dispute::{ClaimantMonitor, HeldChannel, MonitorAction, build_move_broadcast};
use tovana_protocol::graph::ClaimTree;
use tovana_protocol::{Address, Member, VaultIndex};
use tovana_simulation::Random;
use tovana_storage::{Database, MemoryDisk};

use self::games::Game;
pub use self::setup::Claimants;
use self::setup::Opener;
use self::state::{NodeView, SignerView, Stores};
use crate::network::Network;

pub struct Disks {
    pub primary: MemoryDisk,
    pub mirror: MemoryDisk,
    pub settlement: MemoryDisk,
    /// Holds nothing that this simulation reads.
    database: Database,
    directory: TempDir,
}

pub struct Watcher {
    pub disks: Disks,
    pub broadcaster: Node,
    /// Including those made before a crash.
    pub moves: Vec<(ChannelId, Move)>,
    /// `None` while the node is down.
    pub process: Option<Process>,
    random: Random,
}

/// Everything that a crash loses.
pub struct Process {
    pub stores: Stores,
    /// The open request for Reject signatures of each channel.
    pub fetches: BTreeMap<ChannelId, (Arc<HeldChannel>, Vec<VaultIndex>)>,
    pub fetch_answers: BTreeMap<ClaimTree, Event>,
    pub has_sent_valued_reject: bool,
    signer: Signer,
    opener: Opener,
    monitors: BTreeMap<ClaimTree, ClaimantMonitor>,
    games: BTreeMap<ChannelId, Game>,
}

impl Watcher {
    pub fn new(random: &mut Random) -> Self {
        let [primary, mirror, settlement] = [(); 3].map(|()| MemoryDisk::new(random.random()));
        let directory = TempDir::new().unwrap();
        let database = Database::open(&directory.path().join("node.redb")).unwrap();
        Self {
            disks: Disks { primary, mirror, settlement, database, directory },
            broadcaster: Node::new(0),
            moves: Vec::new(),
            process: None,
            random: Random::seed_from_u64(random.random()),
        }
    }

    /// Lists the transactions of one channel's moves, newest first.
    pub fn list_moves(&self, channel: ChannelId) -> impl Iterator<Item = &bitcoin::Transaction> {
        let moves = self.moves.iter().rev().filter(move |(id, _)| *id == channel);
        moves.map(|(_, next_move)| &next_move.transaction)
    }

    pub fn kill_process(&mut self) {
        self.process = None;
        self.broadcaster.restart();
    }

    /// Starts the process if it is down, and runs only its settlement, scrubber and pruner.
    pub fn run_maintenance(&mut self, network: &Network) {
        if self.process.is_none() {
            self.process = Process::start(network, &self.disks).ok();
        }
        self.process.iter_mut().for_each(|process| process.stores.run_maintenance(network));
    }

    pub fn run_services(&mut self, network: &mut Network, claimants: &mut impl Claimants) {
        self.run_maintenance(network);
        let Some(process) = &mut self.process else { return };
        let Process { opener, stores, .. } = process;
        opener.start_setups(network, stores, &mut self.broadcaster, &mut self.random);
        opener.advance_setups(network, stores, claimants);
        process.run_monitors(network, &mut self.broadcaster);
        for (channel, next_move) in process.take_moves(network) {
            let (parameters, settled) = (&network.genesis.parameters, &process.stores.settled);
            let broadcast = build_move_broadcast(parameters, settled, next_move.clone());
            self.broadcaster.submit_broadcasts(vec![broadcast]);
            self.moves.push((channel, next_move));
        }
        self.broadcaster.run_rounds(&mut network.chain);
    }

    /// `members` are those of the head, which the operators choose.
    pub fn answer_presigning(
        &mut self,
        network: &Network,
        members: &[Member],
        coordinator: Address,
        request: Request,
    ) -> Option<Response> {
        let Process { stores, signer, .. } = self.process.as_ref()?;
        stores.store.check_redundancy().ok()?;
        let view = SignerView { network, stores, members, entropy: self.random.random() };
        let (response, record) = signer.handle_request(&view, coordinator, request);
        record.iter().try_for_each(|record| stores.graphs.write_record(record)).ok()?;
        Some(response)
    }
}

impl Process {
    fn start(network: &Network, disks: &Disks) -> anyhow::Result<Self> {
        let stores = Stores::open(network, disks)?;
        let reservation = stores.graphs.get_highest_reservation();
        let signer = Signer::new(network.config.clone(), stores.keys.clone(), reservation);
        let (fetches, fetch_answers, has_sent_valued_reject, opener, monitors, games) =
            Default::default();
        Ok(Self {
            stores,
            fetches,
            fetch_answers,
            has_sent_valued_reject,
            signer,
            opener,
            monitors,
            games,
        })
    }

    fn run_monitors(&mut self, network: &Network, broadcaster: &mut Node) {
        let node = NodeView { network, stores: &self.stores };
        for claim_tree in network.list_operators().iter().map(Member::get_claim_tree) {
            let Some(height) = self.stores.settled.get_first_false_claim(&claim_tree.root) else {
                continue;
            };
            let create_monitor = || ClaimantMonitor::new(&network.genesis, claim_tree, height);
            let monitor = self.monitors.entry(claim_tree).or_insert_with(create_monitor);
            let event = self.fetch_answers.remove(&claim_tree).unwrap_or(Event::ViewChanged);
            monitor.process_event(&node, event).unwrap();
            while monitor.scan_next_blocks(&node).unwrap() {}
            for action in monitor.take_actions() {
                match action {
                    MonitorAction::PlayGame { held, challenge_deadline } => {
                        if !self.games.contains_key(&held.channel.id)
                            && let Ok(game) =
                                Game::start_challenge(&self.stores, &held, challenge_deadline)
                        {
                            self.games.insert(held.channel.id, game);
                        }
                    }
                    MonitorAction::Broadcast(rejects) => {
                        self.has_sent_valued_reject |= rejects.iter().any(|it| it.value > 1);
                        broadcaster.submit_broadcasts(rejects);
                    }
                    MonitorAction::FetchSignatures(held, indexes) => {
                        self.fetches.insert(held.channel.id, (held, indexes));
                    }
                }
            }
        }
        let weights = self.monitors.values().map(ClaimantMonitor::sum_unsent_weights).sum();
        broadcaster.events.push(FeeEvent::Forecast(weights));
    }

    fn take_moves(&mut self, network: &Network) -> Vec<(ChannelId, Move)> {
        let read_phase = |channel: &_| network.get_view().read_phase(channel).unwrap();
        for accepted in self.stores.channels.list_accepted() {
            if read_phase(&accepted.channel) == ChannelPhase::InPlay {
                let start_game = || Game::start_defence(&self.stores, &accepted);
                self.games.entry(accepted.channel.id).or_insert_with(start_game);
            }
        }
        self.games.retain(|_, game| read_phase(&game.channel).is_open());
        let mut moves = Vec::new();
        for (id, game) in &mut self.games {
            moves.extend(std::iter::from_fn(|| Some((*id, game.take_move(network)?))));
        }
        moves
    }
}
