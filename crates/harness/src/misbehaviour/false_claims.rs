//! A claimant that claims vaults which it has not redeemed, and fights every challenge.
//!
//! It files claims on request, and broadcasts each Repay, so a claim that nobody rejects steals
//! its vault. In a game it asserts a false trace that is consistent down to one gate.

use std::sync::{Arc, OnceLock};

use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_broadcaster::Broadcast;
use tovana_circuit::testing::{Fault, FaultyAsserter, Lie};
use tovana_circuit::{StageId, Statement};
use tovana_client::api::{VaultState, route};
use tovana_guard::dispute::build_claimant_service;
use tovana_guard::repayment::ClaimBatch;
use tovana_node::{Context, Node, Service};
use tovana_protocol::graph::VAULT_INDEX_COUNT;
use tovana_protocol::{BaseHeight, Member, Vault, VaultIndex};
use tovana_transport::peer::{self, PeerRequest};

use super::delayed::{Delayed, Pace};
use super::forged_checkpoint::add_forged_checkpoints;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct FileFalseClaims(pub Vec<Vault>);

impl PeerRequest for FileFalseClaims {
    const NAME: &str = "file-false-claims";
    const MAX_BYTES: usize = 4 << 20;
    const ALLOWS_STRANGERS: bool = true;
    type Response = ();
}

/// Files a Claim on each index with only that many Paddings. [`FileFalseClaims`] completes it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct StageFalseClaims(pub Vec<(VaultIndex, u8)>);

impl PeerRequest for StageFalseClaims {
    const NAME: &str = "stage-false-claims";
    const ALLOWS_STRANGERS: bool = true;
    type Response = ();
}

/// Claims this many of the last indexes of the claim tree, which have no vault.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FileVaultlessClaims(pub u32);

impl PeerRequest for FileVaultlessClaims {
    const NAME: &str = "file-vaultless-claims";
    const ALLOWS_STRANGERS: bool = true;
    type Response = ();
}

/// Selects the base height about which the misbehaviour `false-height` lies.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SetFalseHeight(pub BaseHeight);

impl PeerRequest for SetFalseHeight {
    const NAME: &str = "set-false-height";
    const ALLOWS_STRANGERS: bool = true;
    type Response = ();
}

/// `argument` is the number of blocks between its Asserts. If it is empty, they are not delayed.
pub fn add_false_claims(node: Node, argument: &str) -> anyhow::Result<Node> {
    let period_blocks = if argument.is_empty() { 0 } else { argument.parse()? };
    add_faulty_asserter(node, period_blocks, |seed, _| Lie::deepest(seed))
}

/// Needs no request: at the base height `argument`, it claims the first free vault.
pub(super) fn add_scheduled_false_claim(node: Node, argument: &str) -> anyhow::Result<Node> {
    let height = BaseHeight(argument.parse().context("expected false-claim-at:HEIGHT")?);
    let mut node = add_false_claims(node, "")?;
    node.add_service(Service::from_task("scheduled-false-claim", move |context| async move {
        context.replica.wait_for_status(|status| status.imported_height >= height).await;
        let vault = find_free_vault(&context).await?;
        let broadcasts = tokio::task::block_in_place(|| build_broadcasts(&context, &[vault]))?;
        context.broadcaster.submit(broadcasts).await;
        std::future::pending().await
    }));
    Ok(node)
}

async fn find_free_vault(context: &Context) -> anyhow::Result<Vault> {
    let client = super::connect_own_api(context)?;
    for index in 0..context.replica.get_head().next_vault_index.0 {
        if let Ok(status) = client.call(&route::GET_VAULT, &[&index], &()).await
            && status.state == VaultState::Credited
        {
            return Ok(status.vault);
        }
    }
    anyhow::bail!("no vault is free")
}

/// Also forges checkpoints. `argument` is the number of the stage at which it asserts the truth,
/// and so contradicts its earlier lie. If that is empty, it lies down to one gate.
pub(super) fn add_collusion(mut node: Node, argument: &str) -> anyhow::Result<Node> {
    let last_stage = (!argument.is_empty()).then(|| argument.parse().map(StageId)).transpose()?;
    add_forged_checkpoints(&mut node)?;
    add_faulty_asserter(node, 0, move |seed, _| {
        last_stage.map_or(Lie::deepest(seed), |stage| Lie::new(seed, stage, Fault::Port))
    })
}

/// Lies about one step of the height of [`SetFalseHeight`], until the challenger has had to run the
/// guest for that step. No later stage reads the challenger's history.
pub(super) fn add_false_height(mut node: Node) -> anyhow::Result<Node> {
    let mut stages = StageId::iterate_all().filter(|it| it.get_name().contains("instruction"));
    let stage = stages.nth(1).context("no two stages bisect the instructions")?;
    let false_height = Arc::new(OnceLock::new());
    let sender = false_height.clone();
    let routes = peer::route(node.get_context(), move |_: Context, _, SetFalseHeight(height)| {
        sender.set(height).ok();
        async { Ok(()) }
    });
    node.add_service(Service::from_routes("false-height", routes));
    add_faulty_asserter(node, 0, move |seed, statement| {
        let height_index = (false_height.get())
            .map(|height| height.count_blocks_since(statement.start_height.next()).into());
        Lie {
            stage,
            fault: Fault::Port,
            position: [height_index, None, None],
            ..Lie::deepest(seed)
        }
    })
}

fn add_faulty_asserter(
    mut node: Node,
    period_blocks: u32,
    create_lie: impl Fn(u64, &Statement) -> Lie + Clone + Send + Sync + 'static,
) -> anyhow::Result<Node> {
    node.remove_service("defender")?;
    node.add_guard_service(build_claimant_service(move |context, statement| {
        let seed =
            u64::from(statement.claim_root.vout) << 32 | u64::from(statement.channel_root.vout);
        let (trace, lie) =
            (context.settlement.get_prover(&statement), create_lie(seed, &statement));
        let inner = FaultyAsserter::new(statement, trace, lie);
        Delayed::new(context, inner, Pace::Period(period_blocks))
    }));
    let routes =
        peer::route(node.get_context(), async |context: Context, _, FileFalseClaims(vaults)| {
            let broadcasts = tokio::task::block_in_place(|| build_broadcasts(&context, &vaults))?;
            context.broadcaster.submit(broadcasts).await;
            Ok(())
        });
    node.add_service(Service::from_routes("false-claims", routes));
    let routes =
        peer::route(node.get_context(), async |context: Context, _, FileVaultlessClaims(count)| {
            let indexes = VAULT_INDEX_COUNT.saturating_sub(count)..VAULT_INDEX_COUNT;
            submit_chains(&context, indexes.map(|index| (VaultIndex(index), 0)).collect()).await
        });
    node.add_service(Service::from_routes("vaultless-claims", routes));
    let routes =
        peer::route(node.get_context(), async |context: Context, _, StageFalseClaims(chains)| {
            submit_chains(&context, chains).await
        });
    node.add_service(Service::from_routes("staged-claims", routes));
    Ok(node)
}

fn build_broadcasts(context: &Context, vaults: &[Vault]) -> anyhow::Result<Vec<Broadcast>> {
    let member = find_own_member(context)?;
    let mut batch = ClaimBatch::new(context, &member);
    for vault in vaults {
        batch.add_claim(vault)?.with_context(|| format!("vault {} has no graph", vault.index))?;
    }
    Ok(batch.into_broadcasts())
}

async fn submit_chains(context: &Context, chains: Vec<(VaultIndex, u8)>) -> anyhow::Result<()> {
    let member = find_own_member(context)?;
    let mut batch = ClaimBatch::new(context, &member);
    tokio::task::block_in_place(|| {
        chains.into_iter().try_for_each(|(index, padding_count)| {
            (batch.add_chain(index, padding_count))
                .with_context(|| format!("cannot claim index {index}"))
        })
    })?;
    context.broadcaster.submit(batch.into_broadcasts()).await;
    Ok(())
}

fn find_own_member(context: &Context) -> anyhow::Result<Member> {
    let record = context.replica.get_head().get_member(&context.keys.get_address());
    Ok(record.context("not a member")?.member)
}
