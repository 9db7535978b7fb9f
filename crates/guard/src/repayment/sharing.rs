//! A claimant gives its signed Repays to peers, so that its claims complete even if it leaves.
//!
//! A peer broadcasts one only when it is overdue, and only for a Claim that settlement found true.

use std::time::Duration;

use anyhow::{Context as _, ensure};
use axum::Router;
use bitcoin::Transaction;
use bitcoin::consensus::{deserialize, serialize};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use tovana_bridge::compute_claim_txid;
use tovana_broadcaster::{Broadcast, Class};
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_ledger::Queries;
use tovana_protocol::base::{OutPoint, TxOut};
use tovana_protocol::graph::repay::{CONNECTOR_INPUT_INDEX, VAULT_INPUT_INDEX, build_repay};
use tovana_protocol::{Address, Amount, BaseHeight, Member, Role, VaultIndex};
use tovana_state::Tree;
use tovana_storage::Table;
use tovana_transport::run_blocking;

use super::batch::{sum_outputs, wrap_repay};
use crate::Guard;
use crate::dispute::build_blocking_route;
use crate::payout::list_successors;
use crate::peer::PeerRequest;

/// Operators that get a copy, besides every cosigning watcher.
const OPERATOR_COPY_COUNT: usize = 3;
const REPAYS_PER_REQUEST: usize = 256;
const ATTEMPT_COUNT: u32 = 8;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A peer's Repay recovers nothing for this node, so it costs at most this fraction of
/// `challenge_reward`. Anyone can add a higher fee.
const PEER_FEE_DIVISOR: u64 = 100;

/// Claim tree root and vault index to serialized Repay.
const SHARED_REPAYS: Table<(OutPoint, VaultIndex), Vec<u8>> = Table::new("shared_repays");

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct SharedRepay {
    pub vault_index: VaultIndex,
    transaction: Vec<u8>,
}

impl SharedRepay {
    pub fn new(vault_index: VaultIndex, repay: &Transaction) -> Self {
        Self { vault_index, transaction: serialize(repay) }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ShareRepays(Vec<SharedRepay>);

impl PeerRequest for ShareRepays {
    const NAME: &str = "share-repays";

    type Response = ();
}

/// Best effort: the claimant also keeps the Repays, and shares them again after a restart.
pub(super) async fn share_repays(guard: Guard, repays: Vec<SharedRepay>) {
    let (address, view) = (guard.keys.get_address(), guard.settlement.get_view());
    let committee = view.ledger.get_committee();
    let watchers = view
        .ledger
        .list_members()
        .filter(|record| record.has_seat() && record.member.role == Role::CosigningWatcher);
    let watchers =
        watchers.map(|record| record.member.address).filter(|watcher| *watcher != address);
    let operators = list_successors(committee.get_operators(), address).take(OPERATOR_COPY_COUNT);
    let peers: Vec<_> = operators.chain(watchers).collect();
    drop(view);
    for chunk in repays.chunks(REPAYS_PER_REQUEST) {
        let request = ShareRepays(chunk.to_vec());
        join_all(peers.iter().map(|peer| deliver_repays(&guard, peer, &request))).await;
    }
}

async fn deliver_repays(guard: &Guard, peer: &Address, request: &ShareRepays) {
    for attempt in 0..ATTEMPT_COUNT {
        match guard.peers.call(peer, request, CALL_TIMEOUT).await {
            Ok(()) => return,
            Err(error) => tracing::debug!(%error, %peer, "cannot share Repays"),
        }
        tokio::time::sleep(FIRST_RETRY_DELAY * 2u32.pow(attempt)).await;
    }
}

pub(super) fn build_routes(guard: &Guard) -> Router {
    build_blocking_route(guard, |guard, sender, ShareRepays(repays)| {
        store_repays(guard, sender, &repays)
    })
}

fn store_repays(guard: &Guard, sender: Address, repays: &[SharedRepay]) -> anyhow::Result<()> {
    ensure!(
        repays.len() <= REPAYS_PER_REQUEST,
        "{} Repays exceed {REPAYS_PER_REQUEST}",
        repays.len()
    );
    let ledger = guard.settlement.get_view().ledger.clone();
    let claimant =
        ledger.get_member(&sender).with_context(|| format!("{sender} is not a member"))?.member;
    for repay in repays {
        verify_repay(guard, &ledger, &claimant, repay)
            .with_context(|| format!("Repay of vault {} is refused", repay.vault_index))?;
    }
    Ok(guard.database.write(|batch| {
        let mut rows = repays
            .iter()
            .map(|repay| ((claimant.claim_root, repay.vault_index), &repay.transaction));
        rows.try_for_each(|(key, transaction)| batch.put(SHARED_REPAYS, &key, transaction))
    })?)
}

fn verify_repay(
    guard: &Guard,
    ledger: &Tree,
    claimant: &Member,
    repay: &SharedRepay,
) -> anyhow::Result<()> {
    let record = ledger.get_vault(repay.vault_index).context("the vault is unknown")?;
    ensure!(ledger.is_owed_vault(claimant.address, repay.vault_index), "it is not the sender's");
    let claim_txid = compute_claim_txid(&claimant.get_claim_tree(), repay.vault_index)
        .context("the index is out of range")?;
    let terms = guard.genesis.get_claim_terms();
    let expected = build_repay(&record.vault, claim_txid, claimant, terms);
    let transaction: Transaction = deserialize(&repay.transaction)?;
    ensure!(transaction.to_protocol() == expected, "it is not the presigned transaction");
    let mut spent = vec![TxOut::to_key(record.vault.key, record.vault.amount).to_bitcoin()];
    spent.resize(
        expected.inputs.len(),
        TxOut::to_key(claimant.claim_key, Amount::ZERO).to_bitcoin(),
    );
    Ok(tovana_base::verify_scripts(&transaction, &spent)?)
}

pub(super) async fn broadcast_overdue_repays(guard: Guard) -> anyhow::Result<()> {
    loop {
        let tip = guard.base.get_tip_height();
        let overdue = run_blocking(&guard, move |guard| list_overdue_repays(guard, tip)).await?;
        guard.broadcaster.submit(overdue).await;
        guard.base.wait_for_tip(tip.add_blocks(guard.genesis.parameters.select_timeout)).await;
    }
}

/// Also deletes the Repays that can no longer confirm.
fn list_overdue_repays(guard: &Guard, tip: BaseHeight) -> anyhow::Result<Vec<Broadcast>> {
    let (parameters, settled) = (&guard.genesis.parameters, guard.settlement.get_view());
    let max_fee = Amount(parameters.challenge_reward.0 / PEER_FEE_DIVISOR);
    let (mut overdue, mut finished) = (Vec::new(), Vec::new());
    for (key @ (claim_root, vault_index), bytes) in guard.database.list(SHARED_REPAYS)? {
        let repay: Transaction = deserialize(&bytes)?;
        let [vault, connector] = [VAULT_INPUT_INDEX, CONNECTOR_INPUT_INDEX]
            .map(|index| repay.input[index].previous_output);
        let spend = guard.base.get_spend(&vault)?.or(guard.base.get_spend(&connector)?);
        let timelocked = repay.input.last().context("a shared Repay has no input")?;
        let age_blocks = (guard.base.get_confirmation(&timelocked.previous_output.txid)?)
            .map(|parent| tip.count_blocks_since(parent.position.height));
        if spend.is_some_and(|spend| spend.is_final) {
            finished.push(key);
        } else if age_blocks >= Some(timelocked.sequence.0 + parameters.select_timeout)
            && settled.get_claim_verdict(&claim_root, vault_index) == Some(true)
        {
            let fee_cap = sum_outputs(&repay).min(max_fee);
            overdue.push(wrap_repay(Class::Routine, repay, fee_cap));
        }
    }
    if !finished.is_empty() {
        guard
            .database
            .write(|batch| finished.iter().try_for_each(|key| batch.remove(SHARED_REPAYS, key)))?;
    }
    Ok(overdue)
}
