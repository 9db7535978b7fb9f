//! Keeps channels against each claimant, and replaces one when it is lent, used or old.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use prometheus_client::metrics::gauge::Gauge;
use rand::seq::SliceRandom as _;
use tokio::sync::Semaphore;
use tovana_dispute::FinalizedChain as _;
use tovana_dispute::setup::{ChannelSeed, Offer, RootBond};
use tovana_ledger::Rules;
use tovana_protocol::base::OutPoint;
use tovana_protocol::graph::ClaimTree;
use tovana_protocol::{Amount, BaseHeight, Digest, Member, Role};
use tovana_transport::run_blocking;

use super::acceptor::is_offer_outdated;
use super::backup::replicate_held;
use super::calls;
use super::chain_view::ChainView;
use super::games::build_statement;
use super::records::{Channel, ChannelKind, REPLACEMENT_AGE_BLOCKS};
use super::roles::{ChallengerRole, find_role, is_ledger_open, list_targets};
use super::root_bonds::{
    ChannelRoot, count_affordable_roots, create_roots, has_retired, plan_root_spends,
};
use super::root_recovery::RootSalt;
use super::setup::{ChannelSetup, LimitReached, OfferedChannel, SetupAction, SetupEvent};
use super::tasks::{TaskSet, retry_with_backoff, run_with_soft_timeout};
use crate::health::Duty;
use crate::{Guard, NodeKind, Service};

/// By kind. Bounds the memory of acceptances in flight. Spares have their own permits, so that they
/// never hold up the channels that deposits wait for.
const MAX_CONCURRENT_CALLS: [usize; 2] = [16, 2];
/// A slower call gives up its permit. Each claimant still has only one call open at a time.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// A setup takes about 0.6 s of CPU, and 40 operators need 1,560 among them. At this interval for each
/// claimant, all members together start 2 a second. [`super::priority`] lowers that rate under load.
const BACKGROUND_INTERVAL_PER_CLAIMANT: Duration = Duration::from_millis(500);
const MIN_BACKGROUND_INTERVAL: Duration = Duration::from_secs(3);

/// One channel that this node has, or is opening.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Slot {
    claim_tree: ClaimTree,
    program_root: Digest,
    kind: ChannelKind,
}

struct MissingChannel {
    claimant: Member,
    kind: ChannelKind,
    /// No deposit waits for it, and the claimant has other challengers meanwhile.
    is_background: bool,
}

struct Opener {
    guard: Guard,
    permits: Arc<[Semaphore; 2]>,
    /// Both by channel root.
    setups: HashMap<OutPoint, Slot>,
    tasks: TaskSet<OutPoint>,
    uncovered_count: Gauge,
}

impl Slot {
    fn from_channel(channel: &Channel) -> Self {
        Self {
            claim_tree: channel.get_claim_tree(),
            program_root: channel.get_program_root(),
            kind: channel.kind,
        }
    }
}

pub fn build_service(guard: &Guard) -> Service {
    let help = "Claimants against which this node should have a channel, and has none";
    let gauge = guard.metrics.register_gauge("dispute_uncovered_claimants", help);
    Service::from_task("channel-opener", move |guard| maintain_channels(guard, gauge.clone()))
}

async fn maintain_channels(guard: Guard, uncovered_count: Gauge) -> anyhow::Result<()> {
    guard.channels.wait_until_recovered().await;
    guard.base.wait_until_synced().await;
    let (mut heights, start_height) = (guard.base.subscribe(), guard.base.get_tip_height());
    let mut opener = Opener {
        guard: guard.clone(),
        permits: Arc::new(MAX_CONCURRENT_CALLS.map(Semaphore::new)),
        setups: HashMap::new(),
        tasks: TaskSet::new(),
        uncovered_count,
    };
    let replay_end_height = guard.base.get_finalized_height();
    loop {
        guard.base.wait_until_synced().await;
        let final_height = guard.base.get_finalized_height();
        let settled_height = guard.settlement.get_view().height;
        let is_settled = settled_height >= replay_end_height
            && final_height.count_blocks_since(settled_height)
                <= guard.genesis.parameters.select_timeout;
        let result = opener.start_setups(is_settled).await;
        guard.health.report(Duty::Channels, result.and(opener.recover_bonds(start_height).await));
        tokio::select! {
            result = heights.changed() => result?,
            _ = guard.settlement.wait_for_height(final_height), if !is_settled => {}
        }
    }
}

impl Opener {
    async fn recover_bonds(&self, start_height: BaseHeight) -> anyhow::Result<()> {
        let offered_roots = self.setups.keys().copied().collect();
        let spends = run_blocking(&self.guard, move |guard| {
            plan_root_spends(guard, offered_roots, start_height)
        });
        self.guard.broadcaster.submit(spends.await?).await;
        Ok(())
    }

    /// Funds no root unless `is_settled`. An old settled ledger lists claimants that have since been
    /// slashed, and a seat that this node may have left.
    async fn start_setups(&mut self, is_settled: bool) -> anyhow::Result<()> {
        let guard = self.guard.clone();
        let role = find_role(&guard, &guard.keys.get_address());
        let Some(role) = role.filter(|_| guard.genesis.era_2.is_none() || !has_retired(&guard))
        else {
            self.resume_setups(&[]);
            self.uncovered_count.set(0);
            return Ok(());
        };
        let targets = list_targets(&guard);
        self.resume_setups(&targets);
        for rules in guard.list_channel_rules() {
            let missing = self.list_missing_channels(&rules, role, &targets)?;
            if is_settled && !missing.is_empty() {
                self.open_channels(&rules, missing, &targets).await?;
            }
        }
        Ok(())
    }

    async fn open_channels(
        &mut self,
        rules: &Rules,
        mut missing: Vec<MissingChannel>,
        targets: &[Member],
    ) -> anyhow::Result<()> {
        let guard = self.guard.clone();
        let amount = rules.get_root_amount(&guard.genesis.parameters);
        // No deposit is signed, not even a stake, without a cosigning watcher's primary channels.
        let is_required = |channel: &&MissingChannel| {
            (guard.kind, channel.kind) == (NodeKind::Watcher, ChannelKind::Primary)
        };
        let required_count = missing.iter().filter(is_required).count();
        // Otherwise all members would call the same claimant at the same time.
        missing.shuffle(&mut rand::rng());
        missing.sort_by_key(|it| (it.kind == ChannelKind::Spare, it.is_background));
        missing.truncate(count_affordable_roots(&guard, amount, required_count, missing.len())?);
        let salt = RootSalt(rand::random());
        let build_root = |(channel, vout): (&MissingChannel, u32)| {
            let (claim_root, kind) = (channel.claimant.claim_root, channel.kind);
            let nonce = salt.derive_nonce(&guard.keys, vout, claim_root, kind);
            ChannelRoot { nonce, amount, claim_root, kind }
        };
        let roots: Vec<_> = missing.iter().zip(0..).map(build_root).collect();
        let txid = create_roots(&guard, salt, roots.clone()).await;
        let txid = txid.context("cannot create channel roots; check the node's base coins")?;

        let address = guard.keys.get_address();
        let member_index = targets.iter().filter(|target| target.address < address).count();
        let mut background_delays = list_background_delays(member_index, targets.len());
        for ((vout, ChannelRoot { nonce, .. }), channel) in (0..).zip(roots).zip(missing) {
            let MissingChannel { claimant, kind, is_background } = channel;
            let root = OutPoint { txid, vout };
            let offer = build_offer(&guard, rules, &claimant, root, &nonce).await?;
            let offered = OfferedChannel { claimant: claimant.address, kind, nonce, offer };
            let delay = if is_background { background_delays.next() } else { None };
            let slot = Slot {
                claim_tree: claimant.get_claim_tree(),
                program_root: rules.get_program_root(),
                kind,
            };
            self.start_setup(root, slot, ChannelSetup::Offering(offered.into()), delay);
        }
        Ok(())
    }

    /// Runs each stored setup against one of `targets`, and stops every setup against anyone else.
    fn resume_setups(&mut self, targets: &[Member]) {
        let is_target =
            |slot: &Slot| targets.iter().any(|it| it.get_claim_tree() == slot.claim_tree);
        self.tasks.reap_tasks("channel setup");
        let is_obsolete = |root: &_, slot: &mut _| !is_target(slot) || !self.tasks.is_running(root);
        for (root, _) in self.setups.extract_if(is_obsolete) {
            self.guard.channels.spare_refusals.remove_channel(root);
        }
        self.tasks.retain(|root| self.setups.contains_key(root));
        for pending in self.guard.channels.list_pending() {
            let channel = &pending.channel;
            let slot = Slot::from_channel(channel);
            // The claimant refuses a replaced program, and that must not count as a refused spare.
            if is_target(&slot) && !channel.is_retired(&self.guard.genesis) {
                self.start_setup(
                    channel.get_root(),
                    slot,
                    ChannelSetup::from_pending(pending),
                    None,
                );
            }
        }
    }

    fn list_missing_channels(
        &self,
        rules: &Rules,
        role: ChallengerRole,
        targets: &[Member],
    ) -> anyhow::Result<Vec<MissingChannel>> {
        let guard = &self.guard;
        // A channel counts as used only once settlement has judged the claims before its Challenge.
        // Otherwise a node that is catching up would open another against the same cheater.
        let mut chain = ChainView::new(guard);
        chain.height = chain.height.min(guard.settlement.get_view().height);
        // If an upgrade was just cancelled, its channels would all look missing.
        if !chain.program_roots.contains(&rules.get_program_root()) {
            return Ok(Vec::new());
        }
        let mut slots = HashMap::new();
        for held in guard.channels.list_held() {
            let channel = &held.channel;
            if chain.height.count_blocks_since(channel.get_start_height()) < REPLACEMENT_AGE_BLOCKS
                // A game on a channel from before this node's snapshot depends on peers.
                && guard.get_snapshot_height() <= Some(channel.get_start_height())
                && chain.is_live(channel)?
                && guard.channels.is_intact(&channel.id)
                && !guard.channels.is_lent(&channel.id)
            {
                let slot = Slot::from_channel(channel);
                slots.insert(channel.get_root(), slot);
            }
        }
        let count_slots = |slots: &HashMap<OutPoint, Slot>, claimant: &Member, kind| {
            let expected = Slot {
                claim_tree: claimant.get_claim_tree(),
                program_root: rules.get_program_root(),
                kind,
            };
            slots.values().filter(|slot| **slot == expected).count()
        };
        let is_uncovered = |it: &&Member| count_slots(&slots, it, ChannelKind::Primary) == 0;
        let is_current = *rules == Rules::from_genesis(&guard.genesis);
        if is_current {
            self.uncovered_count.set(targets.iter().filter(is_uncovered).count() as i64);
        }
        // Ahead of an upgrade, only the channels that its vaults require.
        let get_channel_count = |kind| match is_current {
            true => role.get_channel_count(kind),
            false => usize::from(
                (role, kind) == (ChallengerRole::CosigningWatcher, ChannelKind::Primary),
            ),
        };

        slots.extend(&self.setups);
        let mut missing = Vec::new();
        for claimant in targets {
            let is_between_operators =
                (role, claimant.role) == (ChallengerRole::Operator, Role::Operator);
            for kind in [ChannelKind::Primary, ChannelKind::Spare] {
                for index in count_slots(&slots, claimant, kind)..get_channel_count(kind) {
                    let is_background = is_between_operators || index > 0;
                    missing.push(MissingChannel {
                        claimant: claimant.clone(),
                        kind,
                        is_background,
                    });
                }
            }
        }
        Ok(missing)
    }

    /// `delay` counts from the end of the genesis deposits.
    fn start_setup(
        &mut self,
        root: OutPoint,
        slot: Slot,
        mut setup: ChannelSetup,
        delay: Option<Duration>,
    ) {
        let (guard, permits) = (self.guard.clone(), self.permits.clone());
        self.setups.insert(root, slot);
        self.tasks.start(root, async move {
            if let Some(delay) = delay {
                while !is_ledger_open(&guard) {
                    tokio::time::sleep(MIN_BACKGROUND_INTERVAL).await;
                }
                tokio::time::sleep(delay).await;
                let member_count = list_targets(&guard).len() as u32 + 1;
                guard.channels.setup_scheduler.wait_for_turn(member_count).await;
            }
            while setup.get_action().is_some() {
                // A channel takes megabytes, and defends no vault that the node has signed so far.
                guard.disk_space.wait_until_available().await;
                let permits = &permits[slot.kind as usize];
                let attempt = || advance_setup(&guard, permits, root, slot, setup.clone());
                setup = retry_with_backoff("channel setup", attempt).await;
            }
            Ok(())
        });
    }
}

/// Returns the delay of each background setup. All genesis members begin at once, so `member_index`,
/// which is at most `target_count`, gives each its own offset in the interval.
fn list_background_delays(
    member_index: usize,
    target_count: usize,
) -> impl Iterator<Item = Duration> {
    let member_count = target_count as u32 + 1;
    let interval = (BACKGROUND_INTERVAL_PER_CLAIMANT * member_count).max(MIN_BACKGROUND_INTERVAL);
    let offset = interval * member_index as u32 / member_count;
    (1..).map(move |setup_count| offset + interval * setup_count)
}

async fn build_offer(
    guard: &Guard,
    rules: &Rules,
    claimant: &Member,
    root: OutPoint,
    nonce: &Digest,
) -> anyhow::Result<Offer> {
    let start_height = guard.settlement.get_view().height;
    let offer = Offer::new(
        &guard.network_id,
        &guard.genesis.parameters,
        build_statement(guard, rules, start_height, root, claimant.claim_root).await?,
        claimant.claim_key,
        &guard.keys.identity,
        &ChannelSeed::derive(&guard.keys, nonce),
    )?;
    let amount = rules.get_root_amount(&guard.genesis.parameters);
    let root_bond = (amount != Amount::ZERO).then(|| RootBond {
        amount,
        claimant_key: claimant.payout_key,
        challenger_key: guard.keys.payout.get_output_key(),
    });
    Ok(Offer { root_bond, ..offer })
}

/// Performs the action of `setup` once, and returns the next state.
async fn advance_setup(
    guard: &Guard,
    permits: &Semaphore,
    root: OutPoint,
    slot: Slot,
    setup: ChannelSetup,
) -> anyhow::Result<ChannelSetup> {
    let action = setup.get_action().context("the setup has finished")?;
    let is_call = matches!(action, SetupAction::SendOffer(_) | SetupAction::SendConfirmation(_));
    let event = if !is_call {
        perform_action(guard, action).await
    } else if ChainView::new(guard).find_spender(root)?.is_some() {
        Ok(SetupEvent::RootSpent)
    } else {
        let permit = permits.acquire().await?;
        run_with_soft_timeout(perform_action(guard, action), PERMIT_TIMEOUT, || drop(permit)).await
    };
    run_blocking(guard, move |guard| {
        let result = event
            .and_then(|event| Ok(setup.process_event(&guard.network_id, &guard.keys, event)?));
        if is_call && slot.kind == ChannelKind::Spare {
            let is_refused = result.as_ref().is_err_and(|error| !names_lost_channel(guard, error));
            guard.channels.spare_refusals.record_call(guard, slot.claim_tree, root, is_refused);
        }
        result
    })
    .await
}

async fn perform_action(guard: &Guard, action: SetupAction) -> anyhow::Result<SetupEvent> {
    match action {
        SetupAction::SendOffer(offered) => {
            let answer = calls::open_channel(guard, offered.claimant, &offered.offer).await;
            let event = answer.map(|answer| SetupEvent::OfferAccepted(answer.into()));
            return detect_outdated_offer(guard, &offered.offer, event);
        }
        SetupAction::SendConfirmation(pending) => {
            let answer = calls::confirm_channel(guard, pending.claimant, pending.request.clone());
            let event = answer.await.map(|receipt| SetupEvent::ReceiptReceived(receipt.into()));
            return detect_outdated_offer(guard, &pending.request.offer, event);
        }
        SetupAction::StorePending(pending, acceptance) => {
            run_blocking(guard, move |it| it.channels.insert_pending(pending, &acceptance)).await?;
        }
        SetupAction::StoreHeld(held) => {
            replicate_held(guard, held.clone()).await?;
            run_blocking(guard, move |guard| guard.channels.complete_pending(held)).await?;
        }
        SetupAction::RemovePending(id) => {
            run_blocking(guard, move |guard| {
                guard.channels.prune_pending(&ChainView::new(guard))?;
                guard.channels.remove_pending(&id)
            })
            .await?;
        }
    }
    Ok(SetupEvent::StoreUpdated)
}

fn detect_outdated_offer(
    guard: &Guard,
    offer: &Offer,
    result: anyhow::Result<SetupEvent>,
) -> anyhow::Result<SetupEvent> {
    match result {
        Err(error) if is_offer_outdated(guard, offer, &error) => Ok(SetupEvent::OfferOutdated),
        result => result,
    }
}

/// Whether the claimant's limit is taken up by a channel that this node itself has lost.
fn names_lost_channel(guard: &Guard, error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|LimitReached(receipt)| {
        let root = receipt.terms.channel_root;
        guard.channels.list_held().iter().all(|held| held.channel.get_root() != root)
            && !matches!(ChainView::new(guard).find_spender(root), Ok(Some(_)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_members_together_start_at_most_two_background_setups_a_second() {
        for target_count in [4, 7, 40] {
            let mut delays: Vec<_> = (0..=target_count)
                .flat_map(|index| list_background_delays(index, target_count).take(target_count))
                .collect();
            delays.sort();
            for window in delays.windows(3) {
                assert!(window[2] - window[0] >= Duration::from_secs(1), "{window:?}");
            }
        }
    }
}
