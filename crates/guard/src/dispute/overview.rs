//! The running games and the recent false Claims, for whoever runs the node.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tovana_api::Dispute;
use tovana_chain::ToProtocol;
use tovana_protocol::base::Txid;
use tovana_protocol::game::Verdict;
use tovana_protocol::{Address, BaseHeight};

use super::chain_view::ChainView;
use super::index::{list_newest_challenges, read_dispute};
use super::loan::read_final_transaction;
use crate::Guard;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Party {
    Claimant,
    Challenger,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NextMove {
    /// The claimant must assert, and must win before Forfeit is valid.
    Assert,
    /// The challenger must select or disprove before Dismiss is valid.
    Answer,
    /// The challenger wins once Forfeit is valid.
    Forfeit,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningGame {
    pub challenge_txid: Txid,
    pub challenger: Address,
    pub claimant: Option<Address>,
    /// `None` if this node has no part in the game's channel.
    pub own_party: Option<Party>,
    /// Whether the claimant had filed a false Claim; `None` until settlement reaches the Challenge.
    pub is_claimant_guilty: Option<bool>,
    pub round_count: usize,
    /// As of the finalized chain.
    pub next_move: NextMove,
    /// From the tip to the height that [`NextMove`] names.
    pub remaining_blocks: u32,
}

/// A claimant's first false Claim, until its Repay can become valid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentFalseClaim {
    pub claimant: Address,
    pub height: BaseHeight,
    pub remaining_blocks: u32,
}

pub fn list_recent_false_claims(guard: &Guard) -> Vec<RecentFalseClaim> {
    let (view, tip) = (guard.settlement.get_view(), guard.base.get_heights().tip);
    let summary = view.get_summary();
    let claims = summary.members.iter().filter_map(|record| {
        let height = view.get_first_false_claim(&record.member.claim_root)?;
        let repay_height = height.add_blocks(guard.genesis.get_claim_terms().timeout);
        let remaining_blocks = repay_height.count_blocks_since(tip);
        Some(RecentFalseClaim { claimant: record.member.address, height, remaining_blocks })
    });
    claims.filter(|claim| claim.remaining_blocks > 0).collect()
}

/// Reads from disk. The node's own games come from its channels, because anyone can post
/// Challenges that name the node, or that fill the index.
pub fn list_running_games(guard: &Guard) -> anyhow::Result<Vec<RunningGame>> {
    let mut parties: BTreeMap<_, _> =
        list_newest_challenges(guard)?.into_iter().map(|txid| (txid, None)).collect();
    let (chain, view) = (ChainView::new(guard), guard.settlement.get_view());
    let (held, accepted) = (guard.channels.list_held(), guard.channels.list_accepted());
    for (channel, party) in (held.iter().map(|record| (&record.channel, Party::Challenger)))
        .chain(accepted.iter().map(|record| (&record.channel, Party::Claimant)))
    {
        if let Some(challenge) = chain.find_challenge(channel)? {
            let is_lent = party == Party::Challenger && guard.channels.is_lent(&channel.id);
            parties.insert(challenge.txid, (!is_lent).then_some(party));
        }
    }
    let (tip, mut games) = (guard.base.get_heights().tip, Vec::new());
    for (challenge_txid, own_party) in parties {
        let dispute = read_dispute(guard, challenge_txid)?;
        let overdue_blocks = tip.count_blocks_since(dispute.forfeit_height);
        let is_abandoned = overdue_blocks > guard.genesis.parameters.reject_window;
        if is_abandoned || dispute.dismiss.or(dispute.forfeit).is_some() {
            continue;
        }
        let (next_move, end_height) = find_next_move(&dispute, tip);
        let inputs = read_final_transaction(guard, challenge_txid)?.1.to_protocol().inputs;
        let record = inputs
            .first()
            .and_then(|it| view.get_challenge(&it.previous_output, &dispute.claim_root));
        games.push(RunningGame {
            challenge_txid,
            challenger: dispute.challenger,
            claimant: dispute.claimant,
            own_party,
            is_claimant_guilty: record.map(|record| record.verdict == Verdict::Guilty),
            round_count: dispute.rounds.len(),
            next_move,
            remaining_blocks: end_height.count_blocks_since(tip),
        });
    }
    games.sort_by_key(|game| (game.own_party.is_none(), game.remaining_blocks));
    Ok(games)
}

fn find_next_move(dispute: &Dispute, tip: BaseHeight) -> (NextMove, BaseHeight) {
    match dispute.rounds.iter().find(|round| round.select.is_none()) {
        _ if dispute.disprove.is_some() || tip >= dispute.forfeit_height => {
            (NextMove::Forfeit, dispute.forfeit_height)
        }
        Some(round) => (NextMove::Answer, round.dismiss_height),
        None => (NextMove::Assert, dispute.forfeit_height),
    }
}
