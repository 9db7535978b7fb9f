//! The base transactions that create permits, and those that revoke expired ones.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::task::block_in_place;
use tovana_bridge::build_permit_output;
use tovana_broadcaster::{Broadcast, Class, Post};
use tovana_chain::{BaseKey, ToBitcoin, ToProtocol};
use tovana_protocol::base::{OutPoint, SEQUENCE_FINAL, Transaction, TxIn, TxOut, Txid};
use tovana_protocol::{Amount, BaseHeight};

use super::{ISSUANCES, SIGNED_BATCHES};
use crate::Guard;
use crate::cosign::list_settled_coordinators;
use crate::health::Duty;

/// A transaction of 176 kB.
const PERMITS_PER_ISSUANCE: u32 = 4_096;
/// Under 16 KiB without witnesses, so that a cancellation which names it is a small proof.
const PERMITS_PER_REVOCATION: usize = 384;
/// Lets a run of restored records cause one reload.
const RELOAD_DELAY: Duration = Duration::from_millis(200);

pub(super) async fn maintain_permits(guard: Guard) -> anyhow::Result<()> {
    guard.base.wait_until_synced().await;
    let mut restores = guard.store.subscribe_to_restores();
    block_in_place(|| load_records(&guard))?;
    let reload = async {
        while restores.changed().await.is_ok() {
            tokio::time::sleep(RELOAD_DELAY).await;
            block_in_place(|| load_records(&guard))?;
        }
        Ok(())
    };
    tokio::try_join!(reload, issue_permits(&guard), revoke_permits(&guard), remove_spent(&guard))
        .map(drop)
}

/// Signed permits come first, so that none of them is ever free.
fn load_records(guard: &Guard) -> anyhow::Result<()> {
    let state = &guard.cosigner.permits;
    for (index, (deposits, _)) in guard.store.list(SIGNED_BATCHES)? {
        if state.batches.lock().insert(index, deposits.as_slice().into()).is_none() {
            deposits.iter().for_each(|deposit| state.pool.lock().restore_signed(deposit));
        }
    }
    let issuances = guard.store.list_keys(ISSUANCES)?;
    issuances.into_iter().try_for_each(|(height, txid)| load_issuance(guard, height, txid))
}

fn load_issuance(guard: &Guard, height: BaseHeight, txid: Txid) -> anyhow::Result<()> {
    let mut vouts = Vec::new();
    for vout in 0..PERMITS_PER_ISSUANCE {
        if guard.base.get_spend(&OutPoint { txid, vout }.to_bitcoin())?.is_none() {
            vouts.push(vout);
        }
    }
    if vouts.is_empty() {
        guard.store.remove(ISSUANCES, &(height, txid))?;
    }
    guard.cosigner.permits.pool.lock().add_issuance(height, txid, vouts);
    Ok(())
}

/// Returns this watcher's permits of a registered `deposit` to the pool, which revokes them in time.
/// After a lost disk, only the recovered graph names them.
pub(super) fn restore_permits(guard: &Guard, deposit: &Transaction) -> anyhow::Result<()> {
    let expected = build_permit_output(guard.keys.claim.get_output_key());
    for permit in deposit.inputs.iter().map(|input| input.previous_output) {
        let Some(parent) = guard.base.get_transaction(&permit.txid.to_bitcoin())? else { continue };
        // Other outputs under the claim key are not part of an issuance.
        let is_permit = |vout: u32| parent.output.get(vout as usize) == Some(&expected);
        if is_permit(permit.vout) && is_permit(PERMITS_PER_ISSUANCE - 1) {
            let (txid, tip) = (deposit.compute_txid(), guard.base.get_tip_height());
            guard.cosigner.permits.pool.lock().restore_registered(permit, txid, tip);
        }
    }
    Ok(())
}

async fn issue_permits(guard: &Guard) -> anyhow::Result<()> {
    let (address, start_height) = (guard.keys.get_address(), guard.base.get_finalized_height());
    loop {
        let is_replaying = guard.settlement.get_view().height < start_height;
        let tip = guard.base.get_tip_height();
        // The head shows a new member first, so its permits are final before its seat has settled.
        let records = guard.list_ledgers().map(|ledger| ledger.get_member(&address));
        if records.iter().flatten().any(|record| record.has_seat()) {
            let coordinator_count = list_settled_coordinators(guard).len();
            let count = guard.cosigner.permits.pool.lock().count_missing(coordinator_count, tip);
            let issuance_count = count.div_ceil(PERMITS_PER_ISSUANCE as usize);
            let result = try_join_all((0..issuance_count).map(|_| post_issuance(guard, tip))).await;
            guard.health.report(Duty::Permits, result.as_ref().map(drop));
            result?;
        }
        tokio::select! {
            () = guard.base.wait_for_tip(tip.next()) => {}
            // A view from before the end of the replay can lack the seat or the coordinators.
            _ = guard.settlement.wait_for_height(start_height), if is_replaying => {}
        }
    }
}

async fn post_issuance(guard: &Guard, tip: BaseHeight) -> anyhow::Result<()> {
    let output = build_permit_output(guard.keys.claim.get_output_key());
    let post = Post::from_outputs(Class::Routine, vec![output; PERMITS_PER_ISSUANCE as usize]);
    let deadline = tip.add_blocks(guard.genesis.parameters.select_timeout);
    let mut handle = guard.broadcaster.post(post.with_deadline(deadline));
    tokio::select! {
        biased;
        _ = handle.wait_for_confirmation() => {}
        () = guard.base.wait_for_tip(deadline) => {
            let error = format!("new permits are unconfirmed at height {deadline}; check the base coins");
            guard.health.report(Duty::Permits, Err(error));
        }
    }
    // Until then a reorg could change the txid, and with it every deposit that names a permit.
    let confirmation = handle.wait_for_finality().await?;
    let (height, txid) = (confirmation.position.height, confirmation.txid.to_protocol());
    block_in_place(|| {
        guard.store.insert_best_effort(ISSUANCES, &(height, txid), &())?;
        load_issuance(guard, height, txid)
    })
}

/// A round lasts until its transactions are final, so a trickle of expiries shares one.
async fn revoke_permits(guard: &Guard) -> anyhow::Result<()> {
    loop {
        guard.base.wait_until_synced().await;
        let tip = guard.base.get_tip_height();
        let mut permits = guard.cosigner.permits.pool.lock().list_expired(tip);
        let deadline = tip.add_blocks(guard.genesis.parameters.select_timeout);
        let revocations: Vec<_> = block_in_place(|| {
            permits.retain(|permit| matches!(guard.base.get_spend(&permit.to_bitcoin()), Ok(None)));
            let sign = |chunk| sign_revocation(chunk, guard.keys.claim).with_deadline(deadline);
            permits.chunks(PERMITS_PER_REVOCATION).map(sign).collect()
        });
        if !revocations.is_empty() {
            let txids: Vec<_> =
                revocations.iter().map(|it| it.transaction.compute_txid()).collect();
            guard.broadcaster.submit(revocations).await;
            join_all(txids.into_iter().map(|txid| guard.broadcaster.wait_for_outcome(txid))).await;
        }
        guard.base.wait_for_tip(tip.next()).await;
    }
}

/// Each signature covers all inputs, so nobody can void the revocation by copying one of them.
fn sign_revocation(permits: &[OutPoint], claim_key: BaseKey) -> Broadcast {
    let inputs = permits.iter().map(|permit| TxIn::new(*permit, SEQUENCE_FINAL)).collect();
    let anchor = TxOut::to_key(claim_key.get_output_key(), Amount::ZERO);
    let mut transaction = Transaction::new(inputs, vec![anchor]).to_bitcoin();
    let spent = vec![build_permit_output(claim_key.get_output_key()); permits.len()];
    for input_index in 0..permits.len() {
        claim_key.sign_input(&mut transaction, input_index, &spent);
    }
    Broadcast::new(Class::Routine, transaction).with_anchor(0, claim_key)
}

async fn remove_spent(guard: &Guard) -> anyhow::Result<()> {
    let pool = &guard.cosigner.permits.pool;
    loop {
        let (tip, permits) = (guard.base.get_tip_height(), pool.lock().list_assigned());
        block_in_place(|| {
            for permit in permits {
                if guard.base.get_spend(&permit.to_bitcoin())?.is_some_and(|spend| spend.is_final) {
                    pool.lock().remove_spent(&permit);
                }
            }
            anyhow::Ok(())
        })?;
        guard.base.wait_for_tip(tip.next()).await;
    }
}
