//! A stranger checkpoints the next old header in every block.

use anyhow::Result;
use tovana_client::api::route;
use tovana_harness::devnet::NodeId;
use tovana_protocol::base::{Checkpoint, OutputKey, Tag};
use tovana_protocol::{
    Action, Amount, BaseHeight, Digest, Header, Operation, Segment, SignedAction, encode, merkle,
};

use crate::payout_network::{Network, STRANGER};
use crate::support::Fixture;

const STALE_HEADER_COUNT: u64 = 100;
const STRANGER_FEE: u64 = 10_000;

async fn mine_until_checkpoint(network: &Network) -> Result<Header> {
    loop {
        network.mine_blocks(1).await?;
        let tip = network.devnet.base.get_tip_height().await?;
        for tag in network.list_tags(tip.0).await? {
            if let Tag::Checkpoint(found) = tag {
                return Ok(found.certified_header.header);
            }
        }
    }
}

/// Returns consecutive checkpoints after `start`, built from nothing but a user's receipts.
async fn build_stale_checkpoints(network: &Network, start: &Header) -> Result<Vec<Checkpoint>> {
    let key = network.devnet.config.get_accounts().derive_account_key(0);
    let (mut previous, mut checkpoints) = (start.clone(), Vec::new());
    for nonce in 0..STALE_HEADER_COUNT {
        let action = Action::Transfer { recipient: STRANGER, amount: Amount(1) };
        let signed = SignedAction::sign(network.client.get_network_id(), &key, nonce, action);
        let operation = Operation::from(signed);
        let certified_header = network.client.submit(&operation).await?.certified_header;
        // An extension depends only on the length of the log that it extends.
        let mut prefix = merkle::Accumulator::default();
        (0..previous.segment_count).for_each(|_| prefix.append(Digest::ZERO));
        let mut log = merkle::Tree::from_accumulator(&prefix);
        for height in previous.base_height.next().0..=certified_header.header.base_height.0 {
            log.append(Segment::Import(BaseHeight(height)).compute_digest());
        }
        log.append(Segment::Operations(vec![encode(&operation)]).compute_digest());
        previous = certified_header.header.clone();
        checkpoints.push(Checkpoint {
            certified_header,
            committee: network.devnet.network.genesis.get_committee(),
            extension: log.prove_extension(),
            poster_key: OutputKey([1; 32]),
        });
    }
    Ok(checkpoints)
}

/// Only in era 1 does a shorter checkpoint make a longer one inadmissible.
#[tokio::test(flavor = "multi_thread")]
async fn operators_overtake_stale_checkpoints_in_every_block() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let network = Network::start(fixture.options.build_devnet_config()).await?;
    // The first one may be a duplicate from start-up, which the schedule refuses.
    mine_until_checkpoint(&network).await?;
    network.mine_blocks(2).await?;
    let start = mine_until_checkpoint(&network).await?;
    let checkpoints = build_stale_checkpoints(&network, &start).await?;
    let get_count = |checkpoint: &Checkpoint| checkpoint.certified_header.header.segment_count;
    let stale_counts: Vec<_> = checkpoints.iter().map(get_count).collect();

    let watcher = network.devnet.connect_node(NodeId::Watcher(0))?;
    for checkpoint in checkpoints {
        network.post_tag(&Tag::Checkpoint(Box::new(checkpoint)), STRANGER_FEE).await?;
        network.mine_blocks(1).await?;
        let admitted = watcher.call(&route::GET_SETTLEMENT, &[], &()).await?.pending_checkpoints;
        if admitted.last().map(|last| &last.segment_count) > stale_counts.last() {
            assert!(admitted.iter().any(|pending| pending.segment_count == stale_counts[5]));
            return Ok(());
        }
    }
    panic!("{STALE_HEADER_COUNT} stale checkpoints kept out every other one");
}
