//! A watcher's answers to a coordinator, before and after the presigning rounds.

use anyhow::{Context as _, ensure};
use axum::Router;
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_bridge::SignedPermit;
use tovana_bridge::presign::{MAX_BATCH_VAULTS, Proposal, Refusal};
use tovana_chain::ToBitcoin;
use tovana_ledger::schedule;
use tovana_protocol::base::OutPoint;
use tovana_protocol::{Address, BaseHeight, Signature, VaultIndex};

use super::registration::{SignedDeposit, check_admission_delay, check_certificates};
use super::{SIGNED_BATCHES, issues_permits};
use crate::Guard;
use crate::cosign::signer::run_call;
use crate::cosign::{build_config, list_settled_coordinators};
use crate::peer::{self, PeerRequest};

const MAX_MESSAGE_BYTES: usize = 8 << 10;

/// Asks for one permit for each deposit of a batch.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct AssignPermits {
    pub count: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct AssignedPermits {
    pub permits: Vec<OutPoint>,
    /// The highest height that a certificate may name for this watcher.
    pub settled_height: BaseHeight,
}

impl PeerRequest for AssignPermits {
    const NAME: &str = "assign-permits";
    const MAX_BYTES: usize = MAX_MESSAGE_BYTES;
    type Response = AssignedPermits;
}

/// Completes the certificates of the batch that starts at `first_index`.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SignPermits {
    pub first_index: VaultIndex,
    /// Of the batch statement, by signer.
    pub signatures: Vec<Signature>,
}

impl PeerRequest for SignPermits {
    const NAME: &str = "sign-permits";
    const MAX_BYTES: usize = MAX_MESSAGE_BYTES;
    /// By deposit.
    type Response = Vec<SignedPermit>;
}

pub(super) fn build_routes(guard: &Guard) -> Router {
    let assign = async |guard: Guard, sender, request| {
        run_call(&guard, sender, move |guard| assign_permits(guard, sender, &request)).await
    };
    let sign = async |guard: Guard, sender, request| {
        run_call(&guard, sender, move |guard| sign_permits(guard, sender, request)).await
    };
    peer::route(guard, assign).merge(peer::route(guard, sign))
}

fn assign_permits(
    guard: &Guard,
    coordinator: Address,
    &AssignPermits { count }: &AssignPermits,
) -> anyhow::Result<AssignedPermits> {
    ensure!(count <= MAX_BATCH_VAULTS, "count is {count}; the limit is {MAX_BATCH_VAULTS}");
    ensure!(guard.get_signer().is_some(), Refusal::NotReady);
    guard.check_deposits_allowed()?;
    ensure!(
        list_settled_coordinators(guard).contains(&coordinator),
        "{coordinator} has no seat in the settled ledger"
    );
    let view = guard.settlement.get_view();
    check_admission_delay(&view.ledger, &guard.keys.get_address())?;
    let settled_height = view.get_summary().imported_height;
    let (mut pool, tip) = (guard.cosigner.permits.pool.lock(), guard.base.get_tip_height());
    let permits = pool.assign_permits(coordinator, count as usize, tip)?;
    Ok(AssignedPermits { permits, settled_height })
}

/// Must succeed before a watcher certifies `proposal`. A certified deposit with no permit could be
/// funded at any later time, when nobody guards its vaults any more.
pub(in crate::cosign) fn charge_proposal(
    guard: &Guard,
    proposal: &Proposal,
) -> Result<(), Refusal> {
    if !issues_permits(guard) {
        return Ok(());
    }
    guard.check_deposits_allowed().map_err(Refusal::from_reason)?;
    let (mut pool, tip) = (guard.cosigner.permits.pool.lock(), guard.base.get_tip_height());
    proposal.deposits.iter().try_for_each(|terms| {
        let vault_count = terms.get_vault_count(&guard.genesis.parameters);
        pool.charge_vaults(proposal.reservation.coordinator, &terms.inputs, vault_count, tip)
            .map_err(Refusal::from_reason)
    })
}

fn sign_permits(
    guard: &Guard,
    coordinator: Address,
    SignPermits { first_index, signatures }: SignPermits,
) -> anyhow::Result<Vec<SignedPermit>> {
    ensure!(guard.get_signer().is_some(), Refusal::NotReady);
    let graph = (guard.graphs.get_graph(first_index)?)
        .filter(|graph| graph.proposal.reservation.first_index == first_index)
        .with_context(|| format!("no certified batch starts at vault {first_index}"))?;
    let (proposal, tip) = (&graph.proposal, guard.base.get_tip_height());
    let deposits = proposal.build_deposits(&build_config(guard))?;
    let vaults: Vec<_> = deposits.iter().flat_map(|(_, vaults)| vaults.clone()).collect();
    let certificates = graph.build_certificates(&vaults, &signatures);
    let view = guard.settlement.get_view();
    check_admission_delay(&view.ledger, &guard.keys.get_address())?;
    check_certificates(&view.ledger, &schedule::get_registry(&view.records), certificates, tip)?;

    let (state, mut records, mut permits) = (&guard.cosigner.permits, Vec::new(), Vec::new());
    for ((transaction, vaults), terms) in deposits.iter().zip(&proposal.deposits) {
        let txid = vaults[0].outpoint.txid;
        let (permit, expiry_height) =
            state.pool.lock().mark_signed(coordinator, &terms.inputs, txid, tip)?;
        permits.extend(SignedPermit::sign(&transaction.to_bitcoin(), permit, &guard.keys.claim));
        records.push(SignedDeposit {
            coordinator,
            permit,
            expiry_height,
            txid,
            first_index: vaults[0].index,
            vault_count: vaults.len() as u32,
            certificate_height: proposal.base_height,
        });
    }
    // No signature leaves before every copy of the store can rebuild the certificates.
    guard.store.insert(SIGNED_BATCHES, &first_index, &(records.clone(), signatures))?;
    state.batches.lock().insert(first_index, records.into());
    Ok(permits)
}
