//! Lends spare channels, and settles each borrower's bond. The lender executes nothing: it reads
//! the outcome from the base chain. See [`loan`](super::loan).

use std::sync::Arc;

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_broadcaster::{Broadcast, Class};
use tovana_chain::{BaseKey, ToBitcoin};
use tovana_dispute::setup::ChannelId;
use tovana_dispute::{FinalizedChain, Outcome};
use tovana_protocol::base::{OutPoint, OutputKey, SEQUENCE_FINAL, Transaction, TxIn, TxOut, Txid};
use tovana_protocol::{Address, Amount, BaseHeight, Signature};
use tovana_storage::Table;

use super::chain_view::ChainView;
use super::loan::{
    BOND_VOUT, BorrowChannel, FinalClaim, FindSpare, LentChannel, read_final_transaction,
};
use super::prefetcher::get_prefetched_signature;
use super::records::{ChannelKind, HeldChannel};
use super::seed_cipher::SeedCipher;
use crate::{Guard, NodeKind, Service, peer};
use tovana_transport::run_blocking;

/// By bond txid. A loan is removed once the spend of its bond is final.
const LOANS: Table<Txid, Loan> = Table::new("dispute_loans");
const LENT_CHANNELS: Table<ChannelId, ()> = Table::new("dispute_lent_channels");

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Loan {
    /// `None` if no spare was left.
    channel_id: Option<ChannelId>,
    refund_key: OutputKey,
    /// After this, the lender takes back a channel that has not been used.
    expiry_height: BaseHeight,
}

pub fn build_service(guard: &Guard) -> Service {
    let find = async |guard: Guard, _, FindSpare { claim_txid }| {
        let claim = FinalClaim::read(&guard, claim_txid)?;
        claim.check_open(&guard, claim_txid)?;
        ensure!(find_spare(&guard, &claim)?.is_some(), "no spare covers Claim {claim_txid}");
        Ok(())
    };
    let borrow = async |guard: Guard, sender, request: BorrowChannel| {
        run_blocking(&guard, move |guard| lend_channel(guard, sender, &request)).await
    };
    Service::from_task("lender", settle_bonds)
        .with_routes(peer::route(guard, find).merge(peer::route(guard, borrow)))
}

pub fn is_lent(guard: &Guard, id: &ChannelId) -> anyhow::Result<bool> {
    Ok(guard.database.get(LENT_CHANNELS, id)?.is_some())
}

fn find_spare(guard: &Guard, claim: &FinalClaim) -> anyhow::Result<Option<Arc<HeldChannel>>> {
    let chain = ChainView::new(guard);
    for held in guard.channels.list_held() {
        if held.channel.kind == ChannelKind::Spare
            && !held.is_borrowed()
            && held.channel.get_claim_root() == claim.tree.root
            && !is_lent(guard, &held.channel.id)?
            && chain.is_live(&held.channel)?
            && find_reject_signature(guard, &held, claim)?.is_some()
        {
            return Ok(Some(held));
        }
    }
    Ok(None)
}

fn find_reject_signature(
    guard: &Guard,
    held: &HeldChannel,
    claim: &FinalClaim,
) -> anyhow::Result<Option<Signature>> {
    get_prefetched_signature(guard, &held.channel.get_reject_tree(), claim.vault_index)
}

fn lend_channel(
    guard: &Guard,
    sender: Address,
    request: &BorrowChannel,
) -> anyhow::Result<Option<LentChannel>> {
    let BorrowChannel { terms, bond_txid } = *request;
    ensure!(sender == terms.borrower, "the loan is for {}, not {sender}", terms.borrower);
    let cipher = SeedCipher::new(&guard.keys.claim, terms.refund_key, bond_txid)?;
    let (_, bond) = read_final_transaction(guard, bond_txid)?;
    let [payment, commitment] = terms.build_bond_outputs(guard, guard.keys.claim.get_output_key());
    ensure!(
        (bond.output.first(), bond.output.last()) == (Some(&payment), Some(&commitment)),
        "transaction {bond_txid} is not a bond for these terms"
    );
    let bond_spend =
        guard.base.get_spend(&OutPoint { txid: bond_txid, vout: BOND_VOUT }.to_bitcoin())?;
    ensure!(bond_spend.is_none(), "bond {bond_txid} is already settled");

    let claim = FinalClaim::read(guard, terms.claim_txid)?;
    let is_open = claim.check_open(guard, terms.claim_txid).is_ok();
    let spare = find_spare(guard, &claim)?.filter(|_| is_open);
    let mut loan = Loan {
        channel_id: spare.map(|held| held.channel.id),
        refund_key: terms.refund_key,
        expiry_height: claim.height.add_blocks(guard.genesis.parameters.claim_timeout),
    };
    let loan = guard.database.write(|batch| {
        if let Some(existing) = batch.get(LOANS, &bond_txid)? {
            return Ok(existing);
        }
        match loan.channel_id {
            Some(id) if batch.get(LENT_CHANNELS, &id)?.is_none() => {
                batch.put(LENT_CHANNELS, &id, &())?
            }
            _ => loan.channel_id = None,
        }
        batch.put(LOANS, &bond_txid, &loan).map(|()| loan)
    })?;
    let Some(held) = loan.channel_id.and_then(|id| guard.channels.get_held(&id)) else {
        return Ok(None);
    };
    tracing::info!(channel = %held.channel.id, borrower = %sender, "lent a spare channel");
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
    if guard.kind != NodeKind::Watcher {
        return Ok(());
    }
    loop {
        let chain = ChainView::new(&guard);
        for (bond_txid, loan) in guard.database.list(LOANS)? {
            let bond = OutPoint { txid: bond_txid, vout: BOND_VOUT };
            if chain.find_spender(bond)?.is_some() {
                guard.database.remove(LOANS, &bond_txid)?;
            } else if let Some(broadcast) = plan_settlement(&guard, &chain, bond, &loan)? {
                guard.broadcaster.submit(vec![broadcast]).await;
            }
        }
        heights.changed().await?;
    }
}

/// Each result spends a fixed output, so a bond is paid out once however often this runs.
fn plan_settlement(
    guard: &Guard,
    chain: &ChainView,
    bond: OutPoint,
    loan: &Loan,
) -> anyhow::Result<Option<Broadcast>> {
    let amount = guard.genesis.parameters.channel_bond;
    let pay_bond = |recipient| Some(build_sweep(bond, amount, &guard.keys.claim, recipient));
    let Some(held) = loan.channel_id.and_then(|id| guard.channels.get_held(&id)) else {
        return Ok(pay_bond(loan.refund_key));
    };
    let root = held.channel.get_root();
    Ok(match chain.find_spender(root)? {
        // The borrower keeps the seed, so the channel is closed before its bond goes back.
        None if chain.height >= loan.expiry_height => {
            let key = held.derive_seed(&guard.keys).derive_key();
            Some(build_sweep(root, Amount::ZERO, &key, key.get_output_key()))
        }
        None => None,
        Some(spender) if spender.txid != held.channel.challenge_txid => pay_bond(loan.refund_key),
        Some(_) => match chain.find_outcome(&held.channel)? {
            Some(Outcome::Dismissed(_)) => pay_bond(guard.keys.payout.get_output_key()),
            Some(Outcome::Forfeited(_)) => pay_bond(loan.refund_key),
            None => None,
        },
    })
}

/// Moves an output under `key` to `recipient`.
fn build_sweep(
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
