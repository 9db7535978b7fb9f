//! A watcher that challenges every claimant that has a claim, however true.
//!
//! It selects calls at random among those that make the game longest, each as late as it can.

use std::collections::HashSet;
use std::sync::Arc;

use tokio::task::JoinSet;
use tovana_client::api::route;
use tovana_dispute::testing::LongestPath;
use tovana_guard::dispute::{ChannelKind, HeldChannel, play_challenger};
use tovana_node::{Context, Node, Service};

use super::delayed::{Delayed, Pace};

/// `argument` is the most claimants that it challenges.
pub fn add_frivolous_challenges(mut node: Node, argument: &str) -> anyhow::Result<Node> {
    let limit = argument.parse()?;
    node.add_service(Service::from_task("frivolous-challenges", move |context| {
        challenge_claimants(context, limit)
    }));
    Ok(node)
}

/// Challenges in each channel as soon as it has it, and so asks for one channel after another.
pub fn add_endless_challenges(mut node: Node) -> Node {
    node.add_service(Service::from_task("endless-challenges", challenge_every_channel));
    node
}

async fn challenge_every_channel(context: Context) -> anyhow::Result<()> {
    let (mut challenged, mut games) = (HashSet::new(), JoinSet::new());
    let mut changes = context.channels.subscribe();
    loop {
        for held in context.channels.list_held() {
            if challenged.insert(held.channel.id) {
                games.spawn(play_slowly(context.clone(), held));
            }
        }
        changes.changed().await?;
    }
}

async fn play_slowly(context: Context, held: Arc<HeldChannel>) -> anyhow::Result<()> {
    // The delay starts when the Assert confirms, and a Select takes up to 3 blocks to confirm.
    let delay_blocks = context.genesis.parameters.select_timeout.saturating_sub(4);
    let path = LongestPath { seed: held.claimant.0[0].into() };
    let selector = Delayed::new(&context, path, Pace::Delay(delay_blocks));
    let deadline = context.base.get_tip_height().next();
    play_challenger(&context, &held, selector, deadline).await.map(drop)
}

async fn challenge_claimants(context: Context, limit: usize) -> anyhow::Result<()> {
    let (mut challenged, mut games) = (HashSet::new(), JoinSet::new());
    let client = super::connect_own_api(&context)?;
    while challenged.len() < limit {
        let height = context.replica.get_status().height;
        let claims = client.call(&route::LIST_CLAIMS, &[], &()).await.unwrap_or_default();
        let claimants: HashSet<_> = claims.iter().map(|claim| claim.claimant).collect();
        for held in context.channels.list_held() {
            if held.channel.kind == ChannelKind::Primary
                && claimants.contains(&held.claimant)
                && challenged.len() < limit
                && challenged.insert(held.claimant)
            {
                games.spawn(play_slowly(context.clone(), held));
            }
        }
        context.replica.wait_for_status(|status| status.height != height).await;
    }
    games.join_all().await.into_iter().collect()
}
