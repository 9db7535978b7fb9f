//! An operator that holds the keys of the whole committee, and checkpoints blocks that consensus
//! never ordered.
//!
//! The forged log is a prefix of the real one plus segments that the scenario supplies, and its header has a
//! state root that no execution gives.

use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::task::block_in_place;
use tovana_broadcaster::{Class, Post};
use tovana_chain::ToBitcoin;
use tovana_guard::settlement::VerifiedSegments;
use tovana_guard::side_chain::{LogId, SegmentSource};
use tovana_ledger::schedule::{self, Quorum};
use tovana_ledger::{Queries, VaultRecord};
use tovana_node::{Context, Node, Service};
use tovana_protocol::base::Tag;
use tovana_protocol::{Address, Amount, Digest, SecretKey, Segment, VaultIndex, merkle};
use tovana_transport::peer::{self, PeerRequest};

use crate::devnet::Devnet;

pub const FORGED_STATE_ROOT: Digest = Digest([0xff; 32]);

/// Answers once settlement has admitted the checkpoint, with the length of the forged log.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct ForgeCheckpoint {
    /// The seeds of the identity keys of the genesis committee.
    pub committee_seeds: Vec<[u8; 32]>,
    pub segments: Vec<Segment>,
    /// Whether no node can download `segments`.
    pub is_withheld: bool,
    /// The number of real segments before `segments`. By default, all that the forger has.
    pub real_count: Option<u64>,
    /// By how much the header understates its `byte_count`.
    pub missing_byte_count: u64,
    /// A high one puts the checkpoint before the honest ones of its block.
    pub min_fee: Amount,
}

impl ForgeCheckpoint {
    pub fn new(devnet: &Devnet, segments: Vec<Segment>, is_withheld: bool) -> Self {
        let derive_seed = |operator| devnet.config.derive_keys(operator).identity.to_seed();
        let committee_seeds = devnet.list_operators().into_iter().map(derive_seed).collect();
        let (real_count, missing_byte_count, min_fee) = Default::default();
        Self { committee_seeds, segments, is_withheld, real_count, missing_byte_count, min_fee }
    }

    fn build_quorum(&self, context: &Context) -> Quorum {
        let keys = self.committee_seeds.iter().copied().map(SecretKey::from_seed).collect();
        Quorum::new(&context.genesis, keys)
    }
}

impl PeerRequest for ForgeCheckpoint {
    const NAME: &str = "forge-checkpoint";
    const ALLOWS_STRANGERS: bool = true;
    type Response = u64;
}

/// Posts the data of the checkpoint that this request forged, which is still not served.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PostWithheldSegments(pub ForgeCheckpoint);

impl PeerRequest for PostWithheldSegments {
    const NAME: &str = "post-withheld-segments";
    const ALLOWS_STRANGERS: bool = true;
    type Response = ();
}

/// Reads the settled ledger, which no public route shows.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ReadSettledLedger {
    pub addresses: Vec<Address>,
    pub vault_indexes: Vec<VaultIndex>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct SettledLedger {
    pub segment_count: u64,
    pub balances: Vec<Amount>,
    pub vaults: Vec<Option<VaultRecord>>,
}

impl PeerRequest for ReadSettledLedger {
    const NAME: &str = "read-settled-ledger";
    const ALLOWS_STRANGERS: bool = true;
    type Response = SettledLedger;
}

pub fn add_forged_checkpoints(node: &mut Node) -> anyhow::Result<()> {
    node.remove_service("checkpoint")?;
    let context = node.get_context();
    let routes = peer::route(context, forge_checkpoint)
        .merge(peer::route(context, post_withheld_segments))
        .merge(peer::route(context, read_ledger));
    node.add_service(Service::from_routes("forged-checkpoints", routes));
    Ok(())
}

/// Tries again whenever an honest checkpoint takes the range first. The gap between two honest
/// ones is a few blocks, so each attempt hashes only the segments that are new.
async fn forge_checkpoint(
    context: Context,
    _: Address,
    request: ForgeCheckpoint,
) -> anyhow::Result<u64> {
    let mut real_log = request.build_quorum(&context);
    loop {
        let real_count =
            request.real_count.unwrap_or(context.replica.get_status().log.segment_count);
        context.replica.wait_for_status(|status| status.log.segment_count >= real_count).await;
        copy_real_log(&context, &mut real_log, real_count).await?;
        let view = context.settlement.get_view();
        let start = schedule::get_admitted_position(&view.records).log.get_leaf_count();
        if request.real_count.is_none() && start > real_count {
            context.replica.wait_for_status(|status| status.log.segment_count >= start).await;
            continue;
        }
        let quorum = block_in_place(|| build_fork(&context, &request, real_log.clone(), start))?;
        let post = Post::from_tag(
            Class::Routine,
            &Tag::Checkpoint(Box::new(quorum.sign_checkpoint(start))),
        )
        .with_min_fee(request.min_fee.to_bitcoin());
        let confirmation = context.broadcaster.post(post).wait_for_finality().await?;
        let view = context.settlement.wait_for_height(confirmation.position.height).await;
        if view.list_pending_checkpoints().any(|it| it.log_root == quorum.header.log_root) {
            return Ok(quorum.header.segment_count);
        }
    }
}

async fn post_withheld_segments(
    context: Context,
    _: Address,
    PostWithheldSegments(request): PostWithheldSegments,
) -> anyhow::Result<()> {
    let checkpoint = context.settlement.get_view().list_pending_checkpoints().last();
    let checkpoint = checkpoint.context("no checkpoint is pending")?;
    let range = checkpoint.get_segment_range();
    let real_count = range.end.saturating_sub(request.segments.len() as u64);
    let mut real_log = request.build_quorum(&context);
    copy_real_log(&context, &mut real_log, real_count).await?;
    let quorum = build_fork(&context, &request, real_log, range.start)?;
    for post in quorum.build_posts(checkpoint.index, range) {
        context
            .broadcaster
            .post(Post::from_tag(Class::Routine, &Tag::PostedSegments(post)))
            .detach();
    }
    Ok(())
}

async fn copy_real_log(
    context: &Context,
    quorum: &mut Quorum,
    segment_count: u64,
) -> anyhow::Result<()> {
    let log = context.replica.get_status().log;
    while let start = quorum.header.segment_count
        && start < segment_count
    {
        let segments = context.replica.read_segments(log, start).await;
        anyhow::ensure!(!segments.is_empty(), "the replica has no segment {start}");
        for (segment, _) in segments.into_iter().take((segment_count - start) as usize) {
            quorum.append_segment(segment);
        }
    }
    Ok(())
}

/// Appends the forged segments to the real log in `quorum`. Unless the request withholds them, the
/// segments from index `start` on are stored for peers to download.
fn build_fork(
    context: &Context,
    request: &ForgeCheckpoint,
    mut quorum: Quorum,
    start: u64,
) -> anyhow::Result<Quorum> {
    request.segments.iter().for_each(|segment| quorum.append_segment(segment.clone()));
    quorum.header.parent_state_root = FORGED_STATE_ROOT;
    quorum.header.byte_count -= request.missing_byte_count;

    if !request.is_withheld {
        let log: merkle::Tree = quorum.segments.iter().map(Segment::compute_digest).collect();
        let prove_segment = |(index, segment): (u64, &Segment)| {
            Some((segment.clone(), log.prove(index, log.get_leaf_count())?))
        };
        let segments = (0..).zip(&quorum.segments).skip(start as usize).filter_map(prove_segment);
        let id = LogId { root: quorum.header.log_root, segment_count: log.get_leaf_count() };
        let segments = VerifiedSegments::verify(id, start, segments.collect());
        context
            .settlement
            .data
            .insert_segments(segments.context("a segment exceeds the limits")?)?;
    }
    Ok(quorum)
}

async fn read_ledger(
    context: Context,
    _: Address,
    request: ReadSettledLedger,
) -> anyhow::Result<SettledLedger> {
    let view = context.settlement.get_view();
    let get_balance = |address| view.ledger.get_account(address).balance;
    Ok(SettledLedger {
        segment_count: view.progress.segment_count,
        balances: request.addresses.iter().map(get_balance).collect(),
        vaults: request.vault_indexes.iter().map(|index| view.ledger.get_vault(*index)).collect(),
    })
}
