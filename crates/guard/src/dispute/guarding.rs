//! Drives the [`ClaimantMonitor`] of one guilty claimant.

use std::sync::Arc;

use tokio::sync::mpsc;
use tokio::task::{JoinSet, block_in_place};
use tovana_circuit::Player;
use tovana_dispute::guarding::{Event, RejectTurn};
use tovana_dispute::setup::ChannelId;
use tovana_keys::Keys;
use tovana_ledger::Queries;
use tovana_protocol::graph::ClaimTree;
use tovana_protocol::{BaseHeight, Vault, VaultIndex};
use tovana_storage::Store;

use super::backup::GameBackup;
use super::chain_view::{BaseChain, ChainView};
use super::challenger::play_challenger;
use super::monitor::{ClaimantMonitor, MonitorAction, NodeState};
use super::records::{Channel, HeldChannel};
use super::rejects::fetch_signatures;
use super::tasks::TaskSet;
use super::{Channels, roles};
use crate::cosign::GraphStore;
use crate::settlement::SettledView;
use crate::{Guard, NodeKind};

struct Driver {
    guard: Guard,
    monitor: ClaimantMonitor,
    games: TaskSet<ChannelId>,
    /// Each ends within one call's timeout, and sends at most one event for each answer.
    fetches: JoinSet<anyhow::Result<()>>,
    fetch_events: mpsc::UnboundedSender<Event>,
}

/// Runs for as long as the node does, because the claimant can file Claims at any time.
pub async fn guard_claimant(
    guard: Guard,
    claim_tree: ClaimTree,
    first_claim_height: BaseHeight,
) -> anyhow::Result<()> {
    tracing::warn!(claim_root = %claim_tree.root, %first_claim_height, "disputing a false claim");
    let (fetch_events, mut fetched) = mpsc::unbounded_channel();
    let mut driver = Driver {
        guard: guard.clone(),
        monitor: ClaimantMonitor::new(&guard.genesis, claim_tree, first_claim_height),
        games: TaskSet::new(),
        fetches: JoinSet::new(),
        fetch_events,
    };
    let (mut heights, mut settled_views) = (guard.base.subscribe(), guard.settlement.watch_view());
    let mut channel_changes = guard.channels.subscribe();
    let (mut event, mut forecast) = (None, guard.broadcaster.start_forecast());
    loop {
        let was_synced = guard.base.is_synced();
        let result = driver.run_step(event.take().unwrap_or(Event::ViewChanged)).await;
        guard.channels.reject_failures.report_result(&guard.health, claim_tree.root, result);
        forecast.set_transactions(driver.monitor.sum_unsent_weights());
        tokio::select! {
            result = heights.changed() => result?,
            result = settled_views.changed() => result?,
            // A channel that a peer restores may be in the middle of a game.
            result = channel_changes.changed() => result?,
            () = guard.base.wait_until_synced(), if !was_synced => {}
            signatures = fetched.recv() => event = signatures,
        }
    }
}

impl Driver {
    /// Games start before the scan for Claims, so that a restarted node moves at once.
    async fn run_step(&mut self, event: Event) -> anyhow::Result<()> {
        self.games.reap_tasks("a game");
        while self.fetches.try_join_next().is_some() {}
        let result = block_in_place(|| self.monitor.process_event(&self.guard, event));
        let mut needs_scan = result.map(|()| true);
        loop {
            self.perform_actions().await;
            if !needs_scan? {
                return self.monitor.check_health(self.guard.kind);
            }
            needs_scan = block_in_place(|| self.monitor.scan_next_blocks(&self.guard));
        }
    }

    async fn perform_actions(&mut self) {
        for action in self.monitor.take_actions() {
            match action {
                MonitorAction::PlayGame { held, challenge_deadline } => {
                    self.start_game(held, challenge_deadline);
                }
                MonitorAction::Broadcast(rejects) => self.guard.broadcaster.submit(rejects).await,
                MonitorAction::FetchSignatures(held, indexes) => {
                    self.start_fetch(&held.channel, indexes);
                }
            }
        }
    }

    fn start_game(&mut self, held: Arc<HeldChannel>, challenge_deadline: BaseHeight) {
        let (guard, id) = (self.guard.clone(), held.channel.id);
        // Peers have an operator's acceptance only in a game, and its return starts that game again.
        // Otherwise the failure would have no remedy and no end.
        if guard.kind == NodeKind::Operator && !guard.channels.is_intact(&id) {
            return;
        }
        self.games.start(id, async move {
            let mut backup = GameBackup::start(&guard, &held);
            if let Some(backup) = &mut backup {
                backup.wait_for_copy(challenge_deadline).await;
            }
            let statement = held.channel.offer.terms.statement;
            let player = Player::new(statement, guard.settlement.get_prover(&statement));
            let outcome = play_challenger(&guard, &held, player, challenge_deadline).await?;
            tracing::info!(channel = %id, ?outcome, "the game against a guilty claimant has ended");
            Ok(())
        });
    }

    fn start_fetch(&mut self, channel: &Channel, indexes: Vec<VaultIndex>) {
        let (guard, events, id) = (self.guard.clone(), self.fetch_events.clone(), channel.id);
        let trees = (channel.get_claim_tree(), channel.get_reject_tree());
        self.fetches.spawn(async move {
            let receive = |signatures| drop(events.send(Event::SignaturesFetched(id, signatures)));
            fetch_signatures(&guard, trees, &indexes, receive).await
        });
    }
}

impl NodeState for Guard {
    fn get_keys(&self) -> &Keys {
        &self.keys
    }

    fn get_store(&self) -> &Store {
        &self.store
    }

    fn get_channels(&self) -> &Channels {
        &self.channels
    }

    fn get_graphs(&self) -> &GraphStore {
        &self.graphs
    }

    fn get_chain(&self) -> ChainView<impl BaseChain> {
        ChainView::new(self)
    }

    fn is_chain_synced(&self) -> bool {
        self.base.is_synced()
    }

    fn get_settled_view(&self) -> Arc<SettledView> {
        self.settlement.get_view()
    }

    fn get_reject_turn(&self) -> Option<RejectTurn> {
        roles::get_reject_turn(self)
    }

    fn is_standing_watcher(&self) -> bool {
        let ledger = &self.settlement.get_view().ledger;
        self.kind == NodeKind::Watcher && ledger.get_member(&self.keys.get_address()).is_none()
    }

    fn iterate_registered_vaults(
        &self,
        claim_tree: ClaimTree,
        index: VaultIndex,
    ) -> impl Iterator<Item = Vault> {
        roles::iterate_registered_vaults(self, claim_tree, index)
    }
}
