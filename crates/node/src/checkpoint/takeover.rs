//! An operator's part in a takeover, by which the settled ledger's committee resumes the side chain.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tovana_broadcaster::{Class, Post};
use tovana_guard::health::Duty as HealthDuty;
use tovana_guard::settlement::{Duty, SettledView, get_round_blocks};
use tovana_ledger::schedule::{self, Mode};
use tovana_ledger::{Queries, Rules};
use tovana_protocol::base::{Checkpoint, Tag, Takeover};
use tovana_protocol::{BaseHeight, Signature};
use tovana_state::Tree;
use tovana_transport::peer::{self, PeerRequest};

use super::admit_checkpoint;
use super::draft::CheckpointLimit;
use crate::{Context, Service};

const VOTE_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the peer's vote for the takeover that is due in its own settlement.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct GetTakeoverVote;

impl PeerRequest for GetTakeoverVote {
    const NAME: &str = "takeover-vote";
    const MAX_BYTES: usize = 1_024;
    type Response = Signature;
}

pub(super) fn build_services(context: &Context) -> Vec<Service> {
    let (sender, votes) = watch::channel(None);
    let routes = peer::route(context, move |_, _, GetTakeoverVote| {
        std::future::ready(votes.borrow().context("this operator votes for no takeover"))
    });
    if !Rules::from_genesis(&context.genesis).lets_ledger_committee_resume() {
        return vec![Service::from_routes("takeover-vote", routes)];
    }
    vec![
        Service::from_task("forced-progress", start_forced_progress),
        Service::from_task("takeover-vote", move |context| cast_votes(context, sender.clone()))
            .with_routes(routes),
        Service::from_task("takeover", post_takeovers),
    ]
}

/// Once checkpoints stop, starts `inclusion_timeout`, which otherwise waits for a user's exit.
async fn start_forced_progress(context: Context) -> anyhow::Result<()> {
    let parameters = &context.genesis.parameters;
    let stall_blocks = parameters.inclusion_timeout / 8;
    let is_due = |view: &SettledView| {
        let (height, records) = (view.height, &view.records);
        let idle_blocks = height.count_blocks_since(schedule::get_last_checkpoint_height(records));
        let Some(late_blocks) = idle_blocks.checked_sub(stall_blocks) else { return false };
        let duty = Duty::new(&view.ledger.get_committee(), &context.keys.get_address());
        view.progress.mode == Mode::Normal
            && !schedule::has_posted_operation(records)
            && duty.is_on_duty(0, late_blocks / get_round_blocks(parameters))
    };
    loop {
        context.settlement.wait_for_view(is_due).await;
        if is_due(&*wait_for_current_view(&context).await) {
            let post = Post::from_tag(Class::Routine, &Tag::Operations(Vec::new()));
            let confirmation = context.broadcaster.post(post).wait_for_finality().await?;
            context.settlement.wait_for_height(confirmation.position.height).await;
        }
    }
}

/// A takeover abandons whatever has not settled. So an operator votes only once its replica has
/// recovered its blocks and had time to follow its peers', and no checkpoint of them is possible.
async fn cast_votes(
    context: Context,
    votes: watch::Sender<Option<Signature>>,
) -> anyhow::Result<()> {
    let (delay_blocks, mut first_tip) = (get_vote_delay_blocks(&context), None);
    loop {
        let (view, tip) = (wait_for_current_view(&context).await, context.base.get_tip_height());
        let mut vote = None;
        if let Some(takeover) = draft_own_takeover(&context, &view)
            && context.replica.get_status().has_recovered_journal
            && let Ok(false) = has_admissible_backlog(&context, &view).await
        {
            let is_due = tip.count_blocks_since(*first_tip.get_or_insert(tip)) >= delay_blocks;
            let message = takeover.build_vote_message(&context.network_id);
            vote = is_due.then(|| context.keys.identity.sign_message(&message));
        } else {
            first_tip = None;
        }
        votes.send_replace(vote);
        context.settlement.wait_for_height(view.height.next()).await;
    }
}

/// Whether the replica holds segments beyond the admitted log that a checkpoint could add to it.
pub(crate) async fn has_admissible_backlog(
    context: &Context,
    view: &SettledView,
) -> anyhow::Result<bool> {
    has_admissible_checkpoint(context, view, CheckpointLimit::Head).await
}

/// Whether the schedule would admit the replica's checkpoint that ends at `limit`.
pub(super) async fn has_admissible_checkpoint(
    context: &Context,
    view: &SettledView,
    limit: CheckpointLimit,
) -> anyhow::Result<bool> {
    let start = schedule::get_admitted_position(&view.records);
    let checkpoint = super::fetch_checkpoint(context, start, limit).await?;
    let tip = context.base.get_tip_height();
    Ok(checkpoint.is_some_and(|it| is_admissible(&view.records, &view.ledger, tip, it)))
}

/// The log of a slashed quorum is not, and waiting for it would halt the side chain for good.
fn is_admissible(
    records: &Tree,
    ledger: &impl Queries,
    tip: BaseHeight,
    checkpoint: Checkpoint,
) -> bool {
    let tag = Tag::Checkpoint(checkpoint.into());
    admit_checkpoint(&mut records.clone(), ledger, tip.next(), &tag).is_ok()
}

async fn post_takeovers(context: Context) -> anyhow::Result<()> {
    let round_blocks = get_round_blocks(&context.genesis.parameters);
    loop {
        context.health.report(HealthDuty::Takeover, anyhow::Ok(()));
        let is_due = |view: &SettledView| draft_own_takeover(&context, view).is_some();
        let start = context.settlement.wait_for_view(is_due).await.height;
        let mut height = start.add_blocks(get_vote_delay_blocks(&context)).next();
        let mut _handle = None;
        for round in 0.. {
            context.settlement.wait_for_height(height).await;
            let view = wait_for_current_view(&context).await;
            let Some(takeover) = draft_own_takeover(&context, &view) else { break };
            height = view.height.add_blocks(round_blocks);
            if Duty::new(&takeover.committee, &context.keys.get_address()).is_on_duty(0, round) {
                let result = collect_votes(&context, takeover).await;
                context.health.report(HealthDuty::Takeover, result.as_ref().map(drop));
                _handle = result.ok().map(|takeover| {
                    let post = Post::from_tag(Class::Routine, &Tag::Takeover(takeover.into()));
                    context.broadcaster.post(post.with_deadline(height))
                });
            }
        }
    }
}

async fn collect_votes(context: &Context, mut takeover: Takeover) -> anyhow::Result<Takeover> {
    let (message, quorum) =
        (&takeover.build_vote_message(&context.network_id), takeover.committee.get_quorum());
    let operators = takeover.committee.get_operators().iter().copied();
    let requests = (0..).zip(operators).map(|(index, operator)| async move {
        let vote = context.peers.call(&operator, &GetTakeoverVote, VOTE_TIMEOUT).await.ok()?;
        operator.verify_signature(message, &vote).then_some((index, vote))
    });
    let responses = FuturesUnordered::from_iter(requests).filter_map(std::future::ready);
    let mut votes: Vec<_> = responses.take(quorum).collect().await;
    ensure!(
        votes.len() == quorum,
        "{} operators vote for the takeover, which needs {quorum}; start the nodes of the others",
        votes.len()
    );
    votes.sort_unstable_by_key(|(index, _)| *index);
    takeover.certified_header.certificate.votes = votes;
    Ok(takeover)
}

fn draft_own_takeover(context: &Context, view: &SettledView) -> Option<Takeover> {
    schedule::draft_takeover(&view.records, &view.ledger)
        .filter(|takeover| takeover.committee.get_operators().contains(&context.keys.get_address()))
}

fn get_vote_delay_blocks(context: &Context) -> u32 {
    2 * get_round_blocks(&context.genesis.parameters)
}

/// Returns a lower bound on the height of the next takeover. The other half of the vote delay is
/// left for the checkpoint of a block that was served below that height.
pub(crate) fn get_min_takeover_height(context: &Context, view: &SettledView) -> BaseHeight {
    match schedule::draft_takeover(&view.records, &view.ledger) {
        Some(_) => BaseHeight(0),
        None => view.height.add_blocks(get_vote_delay_blocks(context) / 2),
    }
}

async fn wait_for_current_view(context: &Context) -> Arc<SettledView> {
    context.base.wait_until_synced().await;
    context.settlement.wait_for_height(context.base.get_finalized_height()).await
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::{Era, Parameters, VaultIndex};

    use super::*;

    #[test]
    fn unsettled_log_withholds_the_vote_unless_only_slashed_operators_certified_it() {
        let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 13, 1);
        network.fund_genesis();
        let claims = (0..9).map(|it| network.build_claim(Actor::Operator(it), VaultIndex(0)));
        network.mine_block(claims.collect());
        network.mine_tag(&Tag::Operations(Vec::new()));
        network.mine_blocks(2 * network.config.parameters.inclusion_timeout);

        let (state, honest) = (&network.state, network.quorum.sign_checkpoint(0));
        let (mut forged, seated) = (honest.clone(), state.get_committee());
        forged.certified_header.certificate.votes.retain(|(index, _)| {
            !seated.get_operators().contains(&honest.committee.get_operators()[usize::from(*index)])
        });
        let results =
            [honest, forged].map(|it| is_admissible(state, state, network.get_height(), it));
        assert_eq!(results, [true, false]);
    }
}
