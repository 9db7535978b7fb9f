//! Lends spare channels, and settles each borrower's bond. See [`loan`](super::loan).

use std::sync::Arc;

use anyhow::{Context as _, ensure};
use tovana_broadcaster::{Broadcast, Class};
use tovana_dispute::{ChannelPhase, FinalizedChain, Outcome};
use tovana_keys::{BaseKey, ToBitcoin, ToProtocol};
use tovana_protocol::base::{OutPoint, OutputKey, SEQUENCE_FINAL, Transaction, TxIn, TxOut, Txid};
use tovana_protocol::game::Verdict;
use tovana_protocol::{Address, Amount, Signature};
use tovana_transport::run_blocking;

use super::chain_view::ChainView;
use super::fair_queue::build_blocking_route;
use super::loan::{
    BOND_VOUT, BorrowChannel, FinalClaim, FindSpare, LentChannel, Loan, LoanAction, LoanStep,
    get_loan_bond, read_final_transaction,
};
use super::prefetcher::get_prefetched_signature;
use super::records::{Channel, ChannelKind, HeldChannel};
use super::seed_cipher::SeedCipher;
use super::tasks::retry_with_backoff;
use super::unrecorded_bonds::{list_unrecorded_loans, load_earlier_bonds};
use crate::{Guard, NodeKind, Service};

pub fn build_service(guard: &Guard) -> Service {
    let find = build_blocking_route(guard, |guard, _, FindSpare { claim_txid }| {
        let claim = FinalClaim::read(guard, claim_txid)?;
        claim.check_open(guard, claim_txid, LoanStep::BeforeBond)?;
        ensure!(
            guard.store.check_mirror().is_ok(),
            "its mirror is failing, so it cannot record a loan"
        );
        ensure!(find_spare(guard, &claim, None)?.is_some(), "no spare covers Claim {claim_txid}");
        Ok(())
    });
    let borrow = build_blocking_route(guard, lend_channel);
    Service::from_task("lender", settle_bonds).with_routes(find.merge(borrow))
}

fn find_spare(
    guard: &Guard,
    claim: &FinalClaim,
    bond_txid: Option<Txid>,
) -> anyhow::Result<Option<Arc<HeldChannel>>> {
    let chain = ChainView::require_current(guard)?;
    let mut unrecorded_heights = list_unrecorded_loans(guard, bond_txid)?;
    for held in guard.channels.list_held() {
        if held.channel.kind == ChannelKind::Spare
            && !held.is_borrowed()
            && held.channel.get_claim_tree() == claim.tree
            && guard.channels.is_intact(&held.channel.id)
            && !guard.channels.is_lent(&held.channel.id)
            && chain.is_live(&held.channel)?
            && find_reject_signature(guard, &held, claim)?.is_some()
        {
            let start_height = held.channel.get_start_height();
            match unrecorded_heights.iter().position(|height| start_height <= *height) {
                Some(index) => _ = unrecorded_heights.swap_remove(index),
                None => return Ok(Some(held)),
            }
        }
    }
    Ok(None)
}

fn find_reject_signature(
    guard: &Guard,
    held: &HeldChannel,
    claim: &FinalClaim,
) -> anyhow::Result<Option<Signature>> {
    get_prefetched_signature(&guard.store, &held.channel.get_reject_tree(), claim.vault_index)
}

fn lend_channel(
    guard: &Guard,
    sender: Address,
    request: BorrowChannel,
) -> anyhow::Result<Option<LentChannel>> {
    let BorrowChannel { terms, bond_txid } = request;
    ensure!(sender == terms.borrower, "the loan is for {}, not {sender}", terms.borrower);
    let cipher = SeedCipher::new(&guard.keys.claim, terms.refund_key, bond_txid)?;
    let (_, bond) = read_final_transaction(guard, bond_txid)?;
    let amount = (terms.verify_bond(guard, guard.keys.claim.get_output_key(), &bond))
        .with_context(|| format!("transaction {bond_txid} is not a bond for these terms"))?;
    let bond_spend =
        guard.base.get_spend(&OutPoint { txid: bond_txid, vout: BOND_VOUT }.to_bitcoin())?;
    ensure!(bond_spend.is_none(), "bond {bond_txid} is already settled");

    let claim = FinalClaim::read(guard, terms.claim_txid)?;
    let loan = guard.channels.get_or_insert_loan(bond_txid, || {
        let is_open = amount == get_loan_bond(guard)
            && claim.check_open(guard, terms.claim_txid, LoanStep::BondFinal).is_ok();
        let spare = find_spare(guard, &claim, Some(bond_txid))?.filter(|_| is_open);
        let challenge_window = guard.genesis.parameters.challenge_window;
        Ok(Loan {
            bond_txid,
            claim_txid: Some(terms.claim_txid),
            channel_id: spare.map(|held| held.channel.id),
            refund_key: terms.refund_key,
            expiry_height: guard.base.get_tip_height().add_blocks(challenge_window),
        })
    })?;
    let Some(held) = loan.channel_id.and_then(|id| guard.channels.get_held(&id)) else {
        return Ok(None);
    };
    tracing::info!(channel = %held.channel.id, borrower = %sender, "lent a spare channel");
    guard.joining.insert_borrower(sender);
    Ok(Some(LentChannel {
        acceptance: guard.channels.read_acceptance(&held.channel.id)?,
        reject_signature: find_reject_signature(guard, &held, &claim)?
            .context("the spare has no Reject signature for the Claim")?,
        encrypted_seed: cipher.encrypt_seed(&held.derive_seed(&guard.keys))?,
        held: held.as_ref().clone(),
    }))
}

async fn settle_bonds(guard: Guard) -> anyhow::Result<()> {
    let mut heights = guard.base.subscribe();
    retry_with_backoff("listing the bonds of loans", || load_earlier_bonds(&guard)).await;
    if guard.kind != NodeKind::Watcher {
        return Ok(());
    }
    loop {
        for loan in guard.channels.list_loans() {
            match run_blocking(&guard, move |guard| settle_loan(guard, &loan)).await {
                Ok(None) => {}
                Ok(Some(broadcast)) => guard.broadcaster.submit(vec![broadcast]).await,
                Err(error) => tracing::warn!("cannot settle a loan: {error:#}"),
            }
        }
        heights.changed().await?;
    }
}

/// Each result spends a fixed output, so a bond is paid out once however often this runs.
fn settle_loan(guard: &Guard, loan: &Loan) -> anyhow::Result<Option<Broadcast>> {
    let (chain, bond) = (ChainView::new(guard), OutPoint { txid: loan.bond_txid, vout: BOND_VOUT });
    if chain.find_spender(bond)?.is_some() {
        return guard.channels.remove_loan(&loan.bond_txid).map(|()| None);
    }
    let get_held = |id| guard.channels.get_held(&id).with_context(|| format!("no channel {id}"));
    let held = loan.channel_id.map(get_held).transpose()?;
    let is_expired = chain.height >= loan.expiry_height;
    let action = match (loan.claim_txid, &held) {
        (Some(txid), _) => {
            let phase = held.as_ref().map(|held| chain.read_phase(&held.channel)).transpose()?;
            // An upgrade ends a loan through no fault of its borrower.
            let is_retired = held.as_ref().is_some_and(|it| it.channel.is_retired(&guard.genesis));
            let phase = phase.filter(|it| !(is_retired && matches!(it, ChannelPhase::Closed(_))));
            let claim = FinalClaim::read(guard, txid)?.read_status(guard, txid)?;
            LoanAction::decide(phase, claim, is_expired)
        }
        (None, Some(held)) => decide_earlier_loan(guard, &held.channel, is_expired)?,
        (None, None) => Some(LoanAction::ReturnBond),
    };
    let amount = chain.get_transaction(bond.txid)?.output[BOND_VOUT as usize].value.to_protocol();
    let pay_bond = |recipient| Some(build_sweep(bond, amount, &guard.keys.claim, recipient));
    Ok(action.and_then(|action| match action {
        LoanAction::ReturnBond => pay_bond(loan.refund_key),
        LoanAction::KeepBond => pay_bond(guard.keys.payout.get_output_key()),
        LoanAction::CloseChannel => held.map(|held| build_root_spend(guard, &held)),
    }))
}

/// Closes an unused channel, so that it no longer counts toward the claimant's limit.
pub fn build_root_spend(guard: &Guard, held: &HeldChannel) -> Broadcast {
    let key = held.derive_seed(&guard.keys).derive_key();
    let amount = held.channel.offer.get_root_amount();
    build_sweep(held.channel.get_root(), amount, &key, guard.keys.payout.get_output_key())
}

/// Earlier versions promised the bond back unless the game was lost or the lender was charged.
fn decide_earlier_loan(
    guard: &Guard,
    channel: &Channel,
    is_expired: bool,
) -> anyhow::Result<Option<LoanAction>> {
    let (mut chain, settled) = (ChainView::new(guard), guard.settlement.get_view());
    chain.height = chain.height.min(settled.height);
    let challenge = settled.get_challenge(&channel.get_root(), &channel.get_claim_tree().root);
    let is_charged = challenge.is_some_and(|record| record.verdict == Verdict::Innocent);
    Ok(match chain.read_phase(channel)? {
        ChannelPhase::Unused => is_expired.then_some(LoanAction::CloseChannel),
        ChannelPhase::InPlay => None,
        ChannelPhase::Ended(Outcome::Dismissed(_)) => Some(LoanAction::KeepBond),
        _ => Some(if is_charged { LoanAction::KeepBond } else { LoanAction::ReturnBond }),
    })
}

/// Moves an output under `key` to `recipient`.
pub fn build_sweep(
    outpoint: OutPoint,
    amount: Amount,
    key: &BaseKey,
    recipient: OutputKey,
) -> Broadcast {
    let anchor = TxOut::to_key(key.get_output_key(), Amount::ZERO);
    let outputs = vec![TxOut::to_key(recipient, amount), anchor];
    let mut transaction =
        Transaction::new(vec![TxIn::new(outpoint, SEQUENCE_FINAL)], outputs).to_bitcoin();
    key.sign_input(
        &mut transaction,
        0,
        &[TxOut::to_key(key.get_output_key(), amount).to_bitcoin()],
    );
    Broadcast::new(Class::Routine, transaction).with_anchor(1, *key)
}
