//! Sends the registrations and cancellations that are due, once for each base block.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, anyhow};
use tokio::task::block_in_place;
use tovana_broadcaster::{Class, Post, PostHandle};
use tovana_chain::ToBitcoin;
use tovana_ledger::{Rules, schedule};
use tovana_protocol::base::{Tag, Transaction};
use tovana_protocol::{BaseHeight, Operation, Vault, VaultIndex, encode};

use super::SIGNED_BATCHES;
use super::cancellation::CancellationPlanner;
use super::registration::{RegistrationStep, SignedDeposit};
use super::supply::restore_permits;
use crate::Guard;
use crate::cosign::build_config;
use crate::health::Duty;

/// What this process has sent for one batch. Sending it again after a restart is harmless.
#[derive(Default)]
struct BatchProgress {
    submitted: BTreeSet<VaultIndex>,
    posted: BTreeSet<VaultIndex>,
    /// Each with the height at which it was posted.
    posts: Vec<(BaseHeight, PostHandle)>,
}

pub(super) async fn register_vaults(guard: Guard) -> anyhow::Result<()> {
    let mut progress = BTreeMap::<VaultIndex, BatchProgress>::new();
    let mut views = guard.settlement.watch_view();
    loop {
        guard.base.wait_until_synced().await;
        let tip = guard.base.get_tip_height();
        let batches = guard.cosigner.permits.batches.lock().clone();
        progress.retain(|index, _| batches.contains_key(index));
        let mut result = Ok(());
        block_in_place(|| {
            // One batch's failure must not hold up the others.
            for (index, deposits) in batches {
                let progress = progress.entry(index).or_default();
                if let Err(error) = progress.advance_batch(&guard, index, &deposits, tip) {
                    result = Err(error.context(format!("the batch of vault {index}")));
                }
            }
        });
        guard.health.report(Duty::Registration, result);
        // A post has a deadline, so it must not wait for a settlement that lags.
        tokio::select! {
            () = guard.base.wait_for_tip(tip.next()) => {}
            result = views.changed() => result?,
        }
    }
}

impl BatchProgress {
    fn advance_batch(
        &mut self,
        guard: &Guard,
        index: VaultIndex,
        deposits: &[SignedDeposit],
        tip: BaseHeight,
    ) -> anyhow::Result<()> {
        let (view, parameters) = (guard.settlement.get_view(), &guard.genesis.parameters);
        let (mut to_submit, mut to_post) = (Vec::new(), Vec::new());
        let (mut is_finished, mut result) = (true, Ok(()));
        let first_era_index = guard.genesis.get_first_vault_index();
        let registry = schedule::get_registry(&view.records);
        for deposit in deposits {
            let spend = guard.base.get_spend(&deposit.permit.to_bitcoin())?;
            let step = deposit.decide_step(
                &view.ledger,
                &registry,
                parameters,
                first_era_index,
                spend,
                tip,
            );
            is_finished &= step == RegistrationStep::Finished;
            match step {
                RegistrationStep::Submit if !self.submitted.contains(&deposit.first_index) => {
                    to_submit.push(deposit);
                }
                RegistrationStep::Post if !self.posted.contains(&deposit.first_index) => {
                    to_post.push(deposit);
                }
                RegistrationStep::Missed => {
                    let txid = deposit.txid;
                    result = Err(anyhow!("deposit {txid} is funded, but expired unregistered"));
                }
                _ => {}
            }
        }
        if is_finished {
            guard.store.remove(SIGNED_BATCHES, &index)?;
            guard.cosigner.permits.batches.lock().remove(&index);
            return Ok(());
        }
        if let Some(deposit) = to_post.first() {
            let operations = build_registrations(guard, index, &to_post)?;
            let deadline = deposit.get_post_deadline(&view.ledger, &registry, parameters, tip);
            for run in Rules::from_genesis(&guard.genesis).split_into_posts(&operations) {
                let post = build_post(Class::Exit, run).with_deadline(deadline);
                self.posts.push((tip, guard.broadcaster.post(post)));
            }
            self.posted.extend(to_post.iter().map(|deposit| deposit.first_index));
        }
        if !to_submit.is_empty() {
            guard.side_chain.offer_operations(build_registrations(guard, index, &to_submit)?);
            self.submitted.extend(to_submit.iter().map(|deposit| deposit.first_index));
        }
        result.and(self.check_posts(tip, parameters.select_timeout))
    }

    fn check_posts(&mut self, tip: BaseHeight, timeout_blocks: u32) -> anyhow::Result<()> {
        if let Some(error) = self.posts.iter().find_map(|(_, post)| post.get_progress().err()) {
            *self = Self::default();
            return Err(error).context("the registration's post failed, and will be repeated");
        }
        for (height, post) in &self.posts {
            anyhow::ensure!(
                post.get_progress() != Ok(None) || tip < height.add_blocks(timeout_blocks),
                "the registration is unconfirmed since height {height}; check the base coins"
            );
        }
        Ok(())
    }
}

fn build_registrations(
    guard: &Guard,
    index: VaultIndex,
    deposits: &[&SignedDeposit],
) -> anyhow::Result<Vec<Operation>> {
    let (_, signatures) =
        guard.store.get(SIGNED_BATCHES, &index)?.context("its signatures are missing")?;
    let graph = guard.graphs.get_graph(index)?.context("its graph is missing")?;
    let vaults = graph.proposal.build_vaults(&build_config(guard))?;
    let certificates = (graph.build_certificates(&vaults, &signatures).into_iter())
        .filter(|it| deposits.iter().any(|deposit| deposit.txid == it.vault.outpoint.txid));
    Ok(certificates.map(|certificate| Operation::RegisterVault(certificate.into())).collect())
}

pub(super) async fn cancel_registrations(guard: Guard) -> anyhow::Result<()> {
    let (mut planner, mut post) = (CancellationPlanner::default(), None::<PostHandle>);
    loop {
        guard.base.wait_until_synced().await;
        let tip = guard.base.get_tip_height();
        let view = guard.settlement.wait_for_height(guard.base.get_finalized_height()).await;
        let [settled_height, head_height] = guard.list_ledgers().map(|it| it.imported_height);
        let submissions = block_in_place(|| {
            planner.update_vaults(&view.ledger, |vault| {
                let deposit = find_deposit(&guard, vault)?;
                deposit.iter().try_for_each(|deposit| restore_permits(&guard, deposit))?;
                Ok(deposit)
            })?;
            planner.collect_submissions(tip, |input| {
                let spend = guard.base.get_spend(&input.to_bitcoin())?;
                Ok(spend.filter(|spend| {
                    spend.is_final && spend.position.height <= settled_height.max(head_height)
                }))
            })
        })?;
        guard.side_chain.offer_operations(submissions);
        // One post at a time bounds what a censoring quorum makes this watcher pay.
        post.take_if(|post| !post.get_progress().is_ok_and(|it| it.is_none_or(|it| !it.is_final)));
        if post.is_none() {
            let operations = planner.collect_post(&view.ledger, tip);
            post = (!operations.is_empty())
                .then(|| guard.broadcaster.post(build_post(Class::Routine, &operations)));
        }
        drop(view);
        guard.base.wait_for_tip(tip.next()).await;
    }
}

fn find_deposit(guard: &Guard, vault: &Vault) -> anyhow::Result<Option<Transaction>> {
    let Some(graph) = guard.graphs.get_graph(vault.index)? else { return Ok(None) };
    let mut deposits = graph.proposal.build_deposits(&build_config(guard))?.into_iter();
    Ok(deposits.find(|(_, vaults)| vaults.contains(vault)).map(|(deposit, _)| deposit))
}

fn build_post(class: Class, operations: &[Operation]) -> Post {
    Post::from_tag(class, &Tag::Operations(operations.iter().map(encode).collect()))
}
