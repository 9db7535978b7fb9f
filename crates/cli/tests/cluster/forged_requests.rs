//! Checkpoints, posts and proposals that have valid signatures, and that no honest node would make.

use anyhow::{Context as _, Result, bail};
use tovana_bridge::DepositTerms;
use tovana_bridge::presign::{Proposal, Refusal, Request, Response};
use tovana_chain::Keys;
use tovana_client::api::route;
use tovana_guard::peer_requests::PresignCall;
use tovana_harness::devnet::Devnet;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::wait_for;
use tovana_ledger::schedule::Quorum;
use tovana_protocol::base::{Checkpoint, PostedSegments, Tag};
use tovana_protocol::merkle::{self, Accumulator};
use tovana_protocol::{
    Amount, BaseHeight, DepositPurpose, Digest, Member, Role, Segment, decode, encode,
};

use crate::dispute_adversary::{create_output, file_claims, finalize_package, sign_spend};
use crate::dispute_steps::{
    CHEATER, TIMEOUT, build_config, deposit_vault, find_challenge, get_member,
};
use crate::support::Fixture;

async fn finalize_tag(devnet: &Devnet, tag: Tag) -> Result<()> {
    let (key, amount) = (devnet.config.derive_keys(CHEATER).payout, Amount(1_000));
    let coin = (create_output(devnet, &key, amount).await?, amount);
    finalize_package(devnet, &[sign_spend(coin, &key, vec![tag.to_output()])]).await
}

async fn read_admitted_log(devnet: &Devnet) -> Result<Accumulator> {
    let mut log = Accumulator::default();
    for height in 0..=devnet.base.get_tip_height().await?.0 {
        let block = devnet.base.get_block(BaseHeight(height)).await?.context("no block")?;
        let outputs = block.txdata.iter().filter_map(|transaction| transaction.output.last());
        let checkpointed = outputs.filter_map(|output| {
            let Tag::Checkpoint(checkpoint) = Tag::from_script(output.script_pubkey.as_bytes())?
            else {
                return None;
            };
            let header = &checkpoint.certified_header.header;
            checkpoint.extension.apply(&Accumulator::default(), header.segment_count)
        });
        log = checkpointed.chain([log]).max_by_key(Accumulator::get_leaf_count).unwrap();
    }
    Ok(log)
}

/// Extends `prefix` to a log that ends with a subtree whose digest is zero, and `segment` twice.
fn forge_log(
    devnet: &Devnet,
    prefix: &Accumulator,
    segment: &Segment,
    base_height: BaseHeight,
) -> Result<(Checkpoint, merkle::Tree)> {
    let (leaf, mut padded) = (segment.compute_digest(), merkle::Tree::from_accumulator(prefix));
    while !padded.get_leaf_count().is_multiple_of(4) {
        padded.append(leaf);
    }
    let mut peaks: Vec<Digest> = decode(&encode(&padded.prove_peaks()))?;
    peaks.push(Digest::ZERO);
    let accumulator = decode(&encode(&(padded.get_leaf_count() + 2, peaks)))?;
    let mut log = merkle::Tree::from_accumulator(&accumulator);
    [leaf; 2].into_iter().for_each(|leaf| log.append(leaf));

    let keys = devnet.list_operators().into_iter().map(|it| devnet.config.derive_keys(it).identity);
    let mut quorum = Quorum::new(&devnet.network.genesis, keys.collect());
    (0..log.get_leaf_count()).for_each(|_| quorum.append_segment(segment.clone()));
    (quorum.header.log_root, quorum.header.byte_count) = (log.compute_root(), 10_000_000);
    quorum.header.base_height = base_height;
    Ok((Checkpoint { extension: log.prove_peaks(), ..quorum.sign_checkpoint(0) }, log))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_claim_is_challenged_after_a_post_beside_the_zero_digest() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = Devnet::start(build_config(&fixture)).await?;
    let vault = deposit_vault(&devnet).await?;
    devnet.base_admin.set_block_interval(None).await?;
    devnet.kill_nodes(&devnet.list_operators());
    devnet.base_admin.mine_blocks(1).await?;

    let segment = Segment::Operations(vec![vec![1]]);
    // A checkpoint must declare no fewer imports than the previous one.
    let (prefix, tip) = (read_admitted_log(&devnet).await?, devnet.base.get_tip_height().await?);
    let (checkpoint, log) = forge_log(&devnet, &prefix, &segment, tip)?;
    finalize_tag(&devnet, Tag::Checkpoint(checkpoint.into())).await?;
    let watcher = devnet.connect_node(WATCHER)?;
    let forged = wait_for("the forged checkpoint is admitted", TIMEOUT, async || {
        let pending = watcher.call(&route::GET_SETTLEMENT, &[], &()).await?.pending_checkpoints;
        Ok(pending.into_iter().find(|pending| pending.log_root == log.compute_root()))
    });
    let index = log.get_leaf_count() - 2;
    let post = PostedSegments {
        checkpoint_index: forged.await?.index,
        first_segment_index: index,
        segments: vec![segment],
        proof: log.prove_range(index..index + 1).context("the segment is pruned")?,
    };
    finalize_tag(&devnet, Tag::PostedSegments(post)).await?;

    file_claims(&devnet, [vault.index]).await?;
    wait_for("the watcher challenges", TIMEOUT, async || find_challenge(&devnet).await).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_cosigner_refuses_signers_with_no_quorum_of_operators() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = Devnet::start(build_config(&fixture)).await?;
    deposit_vault(&devnet).await?;
    let (cheater, watcher) = (get_member(&devnet, CHEATER)?, get_member(&devnet, WATCHER)?);
    let keys = devnet.config.derive_keys(CHEATER);
    let terms = DepositTerms {
        inputs: vec![create_output(&devnet, &keys.payout, Amount(1_000_000)).await?],
        amount: Amount(1_000_000),
        recipient: cheater.address,
        purpose: DepositPurpose::Balance,
        change_key: cheater.payout_key,
        change_amount: Amount::ZERO,
    };
    let peers = devnet.connect_peers(keys.identity)?;
    let call = async |request| peers.call(&watcher.address, &PresignCall(request), TIMEOUT).await;
    let members = devnet.network.genesis.members.iter();
    let others: Vec<_> = members.filter(|member| ![cheater, watcher].contains(member)).collect();
    let stranger = Keys::from_seed([9; 32]).build_member(Role::Operator, terms.inputs[0]);
    let impostor = Member { address: others[1].address, ..stranger.clone() };

    for (operators, has_quorum) in [
        (vec![cheater], false),
        (vec![cheater, others[0]], false),
        (vec![cheater, others[0], others[0]], false),
        (vec![cheater, others[0], &stranger], false),
        (vec![cheater, others[0], &impostor], false),
        (vec![cheater, others[0], others[1]], true),
    ] {
        let response = call(Request::Reserve { vault_count: 1, highest: None }).await?;
        let Response::Reserved(reservation) = response else { bail!("got {response:?}") };
        let mut signers: Vec<_> = operators.into_iter().chain([watcher]).cloned().collect();
        signers.sort_by_key(|signer| signer.address);
        let (base_height, deposits) = (devnet.base.get_tip_height().await?, vec![terms.clone()]);
        let proposal = Proposal { reservation, attempt_number: 0, base_height, signers, deposits };
        let response = call(Request::Propose(proposal)).await?;
        let lacks_quorum = matches!(
            &response,
            Response::Refused(Refusal::InvalidRequest(reason)) if reason.contains("no quorum")
        );
        assert_eq!(lacks_quorum, !has_quorum, "got {response:?}");
    }
    Ok(())
}
