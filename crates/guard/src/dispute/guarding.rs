//! Drives the [`ClaimantGuard`] of one guilty claimant.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::ensure;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, block_in_place};
use tovana_bridge::compute_claim_txid;
use tovana_circuit::Player;
use tovana_dispute::guarding::{Action, ClaimantGuard, Event, GuardedChannel, RejectTurn, View};
use tovana_dispute::setup::ChannelId;
use tovana_dispute::{FalseClaim, FinalizedChain, Inclusion, Rejecter};
use tovana_protocol::base::Tag;
use tovana_protocol::graph::{ClaimTree, FanOutTree};
use tovana_protocol::{Amount, BaseHeight, Signature, VaultIndex};

use super::borrower::has_posted_bond;
use super::chain_view::ChainView;
use super::challenger::play_challenger;
use super::exposure::Exposure;
use super::games::submit_rejects;
use super::records::HeldChannel;
use super::rejects::{fetch_signatures, find_signature};
use super::roles::get_reject_turn;
use super::tasks::TaskSet;
use crate::Guard;

const CLAIM_OUTPUT_COUNT: usize = 3;
/// A restart scans from the first false Claim again, and acts between these many blocks.
const SCAN_BLOCKS: u32 = 512;

struct Driver {
    guard: Guard,
    claim_tree: ClaimTree,
    machine: ClaimantGuard,
    exposure: Exposure,
    channels: BTreeMap<ChannelId, Arc<HeldChannel>>,
    next_scan_height: BaseHeight,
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
        claim_tree,
        machine: ClaimantGuard::new(guard.genesis.parameters.clone(), first_claim_height),
        exposure: Exposure::new(claim_tree),
        channels: BTreeMap::new(),
        next_scan_height: first_claim_height,
        games: TaskSet::new(),
        fetches: JoinSet::new(),
        fetch_events,
    };
    let (mut heights, mut settled_views) = (guard.base.subscribe(), guard.settlement.watch_view());
    let mut channel_changes = guard.channels.subscribe();
    let mut event = None;
    loop {
        let was_synced = guard.base.is_synced();
        let result = driver.run_step(event.take().unwrap_or(Event::ViewChanged)).await;
        guard.channels.reject_failures.report_result(&guard.health, claim_tree.root, result);
        let mut forecast = guard.broadcaster.start_forecast();
        forecast.add_transactions(driver.machine.count_open_claims());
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
        for held in self.guard.channels.list_held() {
            if held.is_playable()
                && held.channel.get_claim_tree() == self.claim_tree
                && self.channels.insert(held.channel.id, held.clone()).is_none()
            {
                self.process_event(self.describe_channel(&held)).await?;
            }
        }
        self.process_event(event).await?;
        while let Some(claims) = block_in_place(|| self.scan_false_claims())? {
            if !claims.is_empty() {
                self.process_event(Event::ClaimsJudgedFalse(claims)).await?;
            }
        }
        ensure!(
            !self.machine.is_challenge_delayed(),
            "the Challenge waits for settlement to catch up with the base ledger"
        );
        let claim_count = self.machine.count_unprotected_claims();
        ensure!(
            claim_count == 0,
            "{claim_count} false Claims have no Reject signature in a usable channel; restore the \
             mirror, or run `tovana challenge`"
        );
        Ok(())
    }

    async fn process_event(&mut self, event: Event) -> anyhow::Result<()> {
        let actions = block_in_place(|| {
            let view = NodeView {
                guard: &self.guard,
                chain: ChainView::new(&self.guard),
                claim_tree: self.claim_tree,
                exposure: RefCell::new(&mut self.exposure),
                is_borrower: self.channels.values().any(|held| held.is_borrowed()),
            };
            self.machine.process_event(&view, event)
        })?;
        for action in actions {
            match action {
                Action::PlayGame { channel, challenge_deadline } => {
                    self.start_game(channel, challenge_deadline);
                }
                Action::SendRejects(moves) => submit_rejects(&self.guard, moves).await,
                Action::FetchSignatures(channel, indexes) => self.start_fetch(channel, indexes),
            }
        }
        Ok(())
    }

    fn start_game(&mut self, id: ChannelId, challenge_deadline: BaseHeight) {
        let (guard, held) = (self.guard.clone(), self.channels[&id].clone());
        self.games.start(id, async move {
            let statement = held.channel.offer.terms.statement;
            let player = Player::new(statement, guard.settlement.get_prover());
            let outcome = play_challenger(&guard, &held, player, challenge_deadline).await?;
            tracing::info!(channel = %id, ?outcome, "the game against a guilty claimant has ended");
            Ok(())
        });
    }

    fn start_fetch(&mut self, id: ChannelId, indexes: Vec<VaultIndex>) {
        let (guard, events) = (self.guard.clone(), self.fetch_events.clone());
        let trees = (self.claim_tree, self.channels[&id].channel.get_reject_tree());
        self.fetches.spawn(async move {
            let receive = |signatures| drop(events.send(Event::SignaturesFetched(id, signatures)));
            fetch_signatures(&guard, trees, &indexes, receive).await
        });
    }

    fn describe_channel(&self, held: &HeldChannel) -> Event {
        let (channel, key) = (&held.channel, held.derive_seed(&self.guard.keys).derive_key());
        let claim_timeout = self.guard.genesis.parameters.claim_timeout;
        let guarded = GuardedChannel {
            root: channel.get_root(),
            challenge_txid: channel.challenge_txid,
            rejecter: Rejecter::new(self.claim_tree, channel.get_reject_tree(), key, claim_timeout),
        };
        Event::ChannelHeld(channel.id, guarded.into())
    }

    /// Returns `None` once the scan has reached settlement's height.
    fn scan_false_claims(&mut self) -> anyhow::Result<Option<Vec<FalseClaim>>> {
        let view = self.guard.settlement.get_view();
        let chain = ChainView::new(&self.guard);
        let first_height = self.next_scan_height;
        let last_height = view.height.min(chain.height).min(first_height.add_blocks(SCAN_BLOCKS));
        if last_height < first_height {
            return Ok(None);
        }
        let tags = chain.scan_tags(first_height.0..=last_height.0, CLAIM_OUTPUT_COUNT)?;
        self.next_scan_height = last_height.next();
        let to_false_claim = |(Inclusion { txid, height }, tag)| {
            let Tag::Claim { claim_root, vault_index } = tag else { return None };
            let is_false = claim_root == self.claim_tree.root
                && compute_claim_txid(&self.claim_tree, vault_index) == Some(txid)
                && view.get_claim_verdict(&claim_root, vault_index) != Some(true);
            is_false.then_some(FalseClaim { txid, vault_index, height, reject_signature: None })
        };
        Ok(Some(tags.into_iter().filter_map(to_false_claim).collect()))
    }
}

struct NodeView<'a> {
    guard: &'a Guard,
    chain: ChainView,
    claim_tree: ClaimTree,
    exposure: RefCell<&'a mut Exposure>,
    is_borrower: bool,
}

impl NodeView<'_> {
    fn read_exposed_amount(&self, index: VaultIndex) -> anyhow::Result<Option<Amount>> {
        let amount = self.exposure.borrow_mut().find_amount(self.guard, &self.chain, index)?;
        // A borrower's bond returns only once its Claim is rejected, vault or not.
        let has_bond = self.is_borrower && has_posted_bond(self.guard, &self.claim_tree, index)?;
        Ok(amount.or(has_bond.then_some(self.guard.genesis.parameters.channel_bond)))
    }
}

impl View for NodeView<'_> {
    fn get_chain(&self) -> &impl FinalizedChain {
        &self.chain
    }

    fn get_finalized_height(&self) -> BaseHeight {
        self.chain.height
    }

    fn get_settlement_lag_blocks(&self) -> Option<u32> {
        let settled_height = self.guard.settlement.get_view().height;
        let base = &self.guard.base;
        base.is_synced().then(|| base.get_finalized_height().count_blocks_since(settled_height))
    }

    /// A failed read is never evidence that there is no vault.
    fn find_exposed_amount(&self, index: VaultIndex) -> Option<Amount> {
        self.read_exposed_amount(index).unwrap_or_else(|error| {
            tracing::warn!(%index, "cannot look up the vault of a false Claim: {error:#}");
            Some(self.guard.genesis.parameters.max_vault_amount)
        })
    }

    fn find_reject_signature(&self, tree: &FanOutTree, index: VaultIndex) -> Option<Signature> {
        find_signature(self.guard, (self.claim_tree, *tree), index)
    }

    fn get_reject_turn(&self) -> Option<RejectTurn> {
        get_reject_turn(self.guard)
    }
}
