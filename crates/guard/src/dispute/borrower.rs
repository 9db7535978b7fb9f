//! Challenges one Claim with a borrowed channel, for a party with no stake and no registration.
//!
//! This module gets the channel and reports progress. The node's `challenger` service plays it,
//! as it plays any other. Each step is stored first, so running again resumes and never pays a
//! second bond.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, anyhow, bail, ensure};
use tovana_bridge::compute_claim_txid;
use tovana_broadcaster::{Broadcast, Class};
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_dispute::{FinalizedChain, Inclusion, Outcome, Transcript, verify_reject_signature};
use tovana_ledger::Rules;
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::graph::{CLAIM_CONNECTOR_VOUT, ClaimTree};
use tovana_protocol::{Address, Amount, BaseHeight, Endpoint, Member, Role, VaultIndex};
use tovana_storage::{RecordTable, Store};

use super::chain_view::ChainView;
use super::games::build_statement;
use super::loan::{
    BOND_VOUT, BorrowChannel, FinalClaim, FindSpare, LentChannel, LoanStep, LoanTerms,
};
use super::messages::{CALL_TIMEOUT, SETUP_TIMEOUT};
use super::prefetcher::SINGLES;
use super::records::{Channel, SeedSource};
use super::roles::{get_member, list_signers};
use super::seed_cipher::SeedCipher;
use super::tasks::retry_with_backoff;
use crate::Guard;
use crate::peer::PeerRequest;
use crate::settlement::SettledView;
use tovana_transport::run_blocking;

/// The only services that a borrower's node needs.
pub const BORROWER_SERVICES: &[&str] =
    &["store", "settlement", "settlement-files", "download", "snapshot", "challenger"];

/// By Claim txid.
pub const BONDS: RecordTable<Txid, Bond> = RecordTable::new("loan-bonds");

#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Bond {
    lender: Address,
    /// Signed, in Bitcoin's format.
    transaction: Vec<u8>,
    change_vout: u32,
}

#[derive(Clone, Debug)]
pub enum BorrowerEvent {
    /// The node is executing the chain.
    Verifying {
        height: BaseHeight,
    },
    BondPosted {
        lender: Address,
        amount: Amount,
        txid: Txid,
    },
    ChannelBorrowed,
    /// The finalized game has changed. Another challenger's `reject` can precede its end.
    GameAdvanced {
        transcript: Transcript,
        reject: Option<Inclusion>,
    },
}

/// Returns once the Claim's connector is spent by a Reject. With no `lender`, it asks each
/// cosigning watcher other than the claimant.
pub async fn challenge_claim(
    guard: &Guard,
    claim_txid: Txid,
    lender: Option<Address>,
    mut report: impl FnMut(BorrowerEvent),
) -> anyhow::Result<()> {
    guard.base.wait_until_synced().await;
    // A reorg can remove the Claim before it is final.
    loop {
        let tip = guard.base.get_tip_height();
        let confirmation = guard.base.get_confirmation(&claim_txid.to_bitcoin())?;
        if confirmation
            .with_context(|| format!("transaction {claim_txid} is not in the base chain"))?
            .is_final
        {
            break;
        }
        guard.base.wait_for_tip(tip.next()).await;
    }
    let claim = FinalClaim::read(guard, claim_txid)?;
    report(BorrowerEvent::Verifying { height: guard.base.get_finalized_height() });
    let view = wait_for_current_era(guard).await;
    ensure!(
        view.get_claim_verdict(&claim.tree.root, claim.vault_index) == Some(false),
        "Claim {claim_txid} is true: the claimant has redeemed vault {}",
        claim.vault_index
    );
    drop(view);

    let mut channels = guard.channels.list_held().into_iter();
    let channel = match channels.find(|held| held.channel.get_claim_tree() == claim.tree) {
        Some(held) => held.channel.clone(),
        None => borrow_channel(guard, claim_txid, &claim, lender, &mut report).await?,
    };
    report(BorrowerEvent::ChannelBorrowed);
    follow_game(guard, &channel, claim_txid, &claim, report).await?;

    // A lender that has lost its record of the loan returns the bond once it sees it again.
    if let Some(bond) = guard.store.get(BONDS, &claim_txid)? {
        let bond_txid = bond.decode_transaction()?.compute_txid().to_protocol();
        let request = BorrowChannel { terms: build_terms(guard, claim_txid), bond_txid };
        let _ = call_lender(guard, &bond.lender, &request, CALL_TIMEOUT).await;
    }
    Ok(())
}

/// The bond's amount and the Claim's deadline depend on the era, and a Challenge needs a current
/// settlement. If a later era has begun, this never returns, because the node restarts in it.
async fn wait_for_current_era(guard: &Guard) -> Arc<SettledView> {
    loop {
        let view = guard.settlement.wait_for_height(guard.base.get_finalized_height()).await;
        if guard.find_new_era().is_some() {
            return std::future::pending().await;
        }
        let lag_blocks = guard.base.get_finalized_height().count_blocks_since(view.height);
        if lag_blocks <= guard.genesis.parameters.confirmations {
            return view;
        }
    }
}

/// Tries the directory's URL, and then the one that the lender has announced in the settled ledger.
async fn call_lender<R: PeerRequest>(
    guard: &Guard,
    lender: &Address,
    request: &R,
    timeout: Duration,
) -> anyhow::Result<R::Response> {
    let result = guard.peers.call(lender, request, timeout).await;
    let record = guard.settlement.get_view().get_summary().get_member(lender);
    Ok(match record.and_then(|record| record.endpoint) {
        Some(Endpoint { url, .. })
            if result.is_err() && guard.peers.get_api_url(lender).as_ref() != Some(&url) =>
        {
            guard.peers.call_at(&url, lender, request, timeout).await?
        }
        _ => result?,
    })
}

/// Whether this node has borrowed a channel for the Claim on `index`.
pub fn has_posted_bond(store: &Store, tree: &ClaimTree, index: VaultIndex) -> anyhow::Result<bool> {
    let Some(claim_txid) = compute_claim_txid(tree, index) else { return Ok(false) };
    Ok(store.get(BONDS, &claim_txid)?.is_some())
}

impl Bond {
    fn decode_transaction(&self) -> anyhow::Result<bitcoin::Transaction> {
        Ok(bitcoin::consensus::deserialize(&self.transaction)?)
    }
}

fn build_terms(guard: &Guard, claim_txid: Txid) -> LoanTerms {
    let (borrower, refund_key) = (guard.keys.get_address(), guard.keys.payout.get_output_key());
    LoanTerms { claim_txid, borrower, refund_key }
}

async fn borrow_channel(
    guard: &Guard,
    claim_txid: Txid,
    claim: &FinalClaim,
    lender: Option<Address>,
    report: &mut impl FnMut(BorrowerEvent),
) -> anyhow::Result<Channel> {
    let terms = build_terms(guard, claim_txid);
    let bond = match guard.store.get(BONDS, &claim_txid)? {
        Some(bond) => bond,
        None => {
            claim.check_open(guard, claim_txid, LoanStep::BeforeBond)?;
            fund_bond(guard, &terms, &find_lender(guard, claim_txid, claim, lender).await?).await?
        }
    };
    let transaction = bond.decode_transaction()?;
    let (lender, bond_txid) = (bond.lender, transaction.compute_txid().to_protocol());
    let amount = transaction.output[BOND_VOUT as usize].value.to_protocol();
    let deadline = claim.height.add_blocks(guard.genesis.parameters.challenge_window);
    let broadcast =
        Broadcast::new(Class::Move, transaction).with_anchor(bond.change_vout, guard.keys.payout);
    guard.broadcaster.submit(vec![broadcast.with_deadline(deadline)]).await;
    report(BorrowerEvent::BondPosted { lender, amount, txid: bond_txid });
    if guard.broadcaster.wait_for_outcome(bond_txid.to_bitcoin()).await
        == tovana_broadcaster::Outcome::Conflicted
    {
        guard.store.remove(BONDS, &claim_txid)?;
        bail!(
            "another transaction spent an input of bond {bond_txid}, so none was paid; try again"
        );
    }

    let request = BorrowChannel { terms, bond_txid };
    let call = || request_loan(guard, &lender, &request, claim);
    let mut lent = retry_with_backoff("borrowing the channel", call).await?;
    let lender_key = get_member(guard, &lender)?.claim_key;
    let cipher = SeedCipher::new(&guard.keys.payout, lender_key, bond_txid)?;
    lent.held.seed_source = SeedSource::Borrowed(cipher.decrypt_seed(&lent.encrypted_seed)?);
    store_channel(guard, *claim, lent).await
}

/// The outer error is worth a retry, and the inner one is final.
async fn request_loan(
    guard: &Guard,
    lender: &Address,
    request: &BorrowChannel,
    claim: &FinalClaim,
) -> anyhow::Result<anyhow::Result<LentChannel>> {
    let (claim_txid, bond_txid) = (request.terms.claim_txid, request.bond_txid);
    let bond = OutPoint { txid: bond_txid, vout: BOND_VOUT };
    let refusal = match ChainView::new(guard).find_spender(bond)? {
        Some(Inclusion { txid, .. }) => {
            anyhow!("lender {lender} has settled bond {bond_txid} in transaction {txid}")
        }
        None => match call_lender(guard, lender, request, SETUP_TIMEOUT).await {
            Ok(Some(lent)) => return Ok(Ok(lent)),
            Ok(None) => {
                anyhow!("lender {lender} cannot lend a spare, and returns bond {bond_txid}")
            }
            Err(error) => {
                let Err(cause) = claim.check_open(guard, claim_txid, LoanStep::BondFinal) else {
                    return Err(error);
                };
                // The bond stays stored, because the lender returns it only on this request.
                return Ok(Err(anyhow!(
                    "{cause:#}, and lender {lender} does not answer: {error:#}; \
                     repeat this command once it is up, so that it settles bond {bond_txid}"
                )));
            }
        },
    };
    guard.store.remove(BONDS, &claim_txid)?;
    Ok(Err(refusal))
}

async fn find_lender(
    guard: &Guard,
    claim_txid: Txid,
    claim: &FinalClaim,
    lender: Option<Address>,
) -> anyhow::Result<Member> {
    let mut candidates = match lender {
        Some(address) => vec![get_member(guard, &address)?],
        None => list_signers(guard),
    };
    candidates.retain(|member| {
        member.role == Role::CosigningWatcher && member.claim_root != claim.tree.root
    });
    let mut refusals = String::new();
    for member in candidates {
        match call_lender(guard, &member.address, &FindSpare { claim_txid }, CALL_TIMEOUT).await {
            Ok(()) => return Ok(member),
            Err(error) => refusals += &format!("\n{}: {error}", member.address),
        }
    }
    bail!("no cosigning watcher lends a channel for Claim {claim_txid}{refusals}")
}

async fn fund_bond(guard: &Guard, terms: &LoanTerms, lender: &Member) -> anyhow::Result<Bond> {
    let outputs = terms.build_bond_outputs(guard, lender.claim_key);
    let funded = guard.broadcaster.fund(outputs.into()).await;
    let funded = funded
        .context("cannot pay the bond; fund the base address that `tovana key show` prints")?;
    let transaction = bitcoin::consensus::serialize(&funded.transaction);
    let bond = Bond { lender: lender.address, transaction, change_vout: funded.change_vout };
    guard.store.insert(BONDS, &terms.claim_txid, &bond)?;
    Ok(bond)
}

/// Checks the channel as its first challenger did: a wrong statement could not be won.
async fn store_channel(
    guard: &Guard,
    claim: FinalClaim,
    lent: LentChannel,
) -> anyhow::Result<Channel> {
    let LentChannel { mut held, acceptance, reject_signature, .. } = lent;
    let (start_height, root) = (held.channel.get_start_height(), held.channel.get_root());
    let statement = build_statement(
        guard,
        &Rules::from_genesis(&guard.genesis),
        start_height,
        root,
        claim.tree.root,
    )
    .await?;
    run_blocking(guard, move |guard| {
        let (offer, seed) = (held.channel.offer.clone(), held.derive_seed(&guard.keys));
        offer.verify(&guard.network_id, &guard.genesis.parameters, &statement, claim.tree.key)?;
        ensure!(offer.matches_seed(&seed), "the seed is not the channel's");
        let graph = acceptance.verify(&offer)?;
        held.channel = Channel::new(held.channel.kind, offer, &graph);
        let reject_tree = held.channel.get_reject_tree();
        ensure!(
            verify_reject_signature(
                (claim.tree, reject_tree),
                claim.vault_index,
                &reject_signature
            ),
            "the channel's Reject signature is invalid"
        );
        guard.store.insert(SINGLES, &(reject_tree.root, claim.vault_index), &reject_signature)?;
        let channel = held.channel.clone();
        guard.channels.restore_held(held, &acceptance).map(|()| channel)
    })
    .await
}

async fn follow_game(
    guard: &Guard,
    channel: &Channel,
    claim_txid: Txid,
    claim: &FinalClaim,
    mut report: impl FnMut(BorrowerEvent),
) -> anyhow::Result<()> {
    let connector = OutPoint { txid: claim_txid, vout: CLAIM_CONNECTOR_VOUT };
    let mut heights = guard.base.subscribe();
    let mut reported = None;
    loop {
        let chain = ChainView::new(guard);
        let challenge = chain.find_challenge(channel)?;
        ensure!(
            challenge.is_some() || chain.find_spender(channel.get_root())?.is_none(),
            "the lender closed the borrowed channel before its Challenge confirmed"
        );
        let transcript =
            challenge.map(|challenge| Transcript::read(&chain, challenge)).transpose()?;
        let outcome = transcript.as_ref().and_then(|game| game.outcome);
        let spender = chain.find_spender(connector)?;
        let reject = match spender {
            Some(it) if it.height < claim.read_repay_height(guard, claim_txid)? => Some(it),
            _ => None,
        };
        let progress = transcript.map(|transcript| (transcript, reject));
        if let Some(progress) = progress.filter(|latest| Some(latest) != reported.as_ref()) {
            let (transcript, reject) = reported.insert(progress).clone();
            report(BorrowerEvent::GameAdvanced { transcript, reject });
        }
        // The game is played to its end even if another challenger's Reject comes first, because
        // a Dismiss would cost the bond.
        match (outcome, spender) {
            (Some(Outcome::Dismissed(_)), _) => bail!("the claimant dismissed the challenge"),
            (Some(_), Some(_)) => {
                ensure!(reject.is_some(), "the Claim was not rejected in time");
                return Ok(());
            }
            _ => heights.changed().await?,
        }
    }
}
