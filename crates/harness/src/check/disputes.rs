//! What the honest side of each game paid, and how close to a timeout it came.
//!
//! The honest side is the challenger if the claimant had made a false claim by the height of the
//! Challenge, and otherwise the claimant. A move's margin is the number of later blocks in which it
//! could still have confirmed before the other side's timelock expired.

use std::collections::{BTreeSet, HashMap};

use anyhow::Context as _;
use bitcoin::OutPoint;
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_dispute::graph::{SOLE_ANCHOR_VOUT, assert, challenge, forfeit};
use tovana_dispute::{ChainError, FinalizedChain, Inclusion, Outcome, Transcript};
use tovana_protocol::base::{self, Tag};
use tovana_protocol::graph::FAN_OUT_ANCHOR_VOUT;
use tovana_protocol::{BaseHeight, Genesis, Parameters};

use super::{AuditedRun, Chain, ChainTransaction, Claim, ClaimOutcome, Report};

#[derive(Clone, Debug)]
pub struct Game {
    pub claim_root: base::OutPoint,
    pub transcript: Transcript,
}

/// The honest moves of all games.
struct Defence<'a> {
    chain: &'a Chain,
    genesis: &'a Genesis,
    /// The moves and their fee children.
    txids: BTreeSet<bitcoin::Txid>,
    /// The least margin of each kind of move.
    margins: HashMap<&'static str, i64>,
}

impl FinalizedChain for Chain {
    fn find_spender(&self, outpoint: base::OutPoint) -> Result<Option<Inclusion>, ChainError> {
        Ok(self.get_spender(&outpoint.to_bitcoin()).map(to_inclusion))
    }

    fn get_transaction(&self, txid: base::Txid) -> Result<bitcoin::Transaction, ChainError> {
        let found = Chain::get_transaction(self, &txid.to_bitcoin());
        Ok(found
            .ok_or_else(|| ChainError::new(format!("no transaction {txid}")))?
            .transaction
            .clone())
    }
}

/// For a scenario that waits on games. If one is unreadable it sees none, and its check fails.
pub fn list_games(chain: &Chain) -> Vec<Game> {
    read_games(chain).unwrap_or_default()
}

/// Returns one game for each Challenge, and fails if any cannot be read.
fn read_games(chain: &Chain) -> anyhow::Result<Vec<Game>> {
    let read_game = |challenge: &ChainTransaction| {
        let Some(Tag::Challenge { claim_root, .. }) = challenge.tag else { return None };
        let transcript = Transcript::read(chain, to_inclusion(challenge))
            .with_context(|| format!("cannot read the game of Challenge {}", challenge.txid));
        Some(transcript.map(|transcript| Game { claim_root, transcript }))
    };
    chain.list_transactions().iter().filter_map(read_game).collect()
}

pub(super) fn check_games(
    run: &AuditedRun,
    false_claims: &[Claim],
    report: &mut Report,
) -> anyhow::Result<()> {
    let (chain, genesis, games) = (run.chain, &run.network.genesis, read_games(run.chain)?);
    let mut defence = Defence { chain, genesis, txids: BTreeSet::new(), margins: HashMap::new() };
    for Game { claim_root, transcript } in &games {
        let claims: Vec<_> =
            false_claims.iter().filter(|it| it.claim_root == *claim_root).collect();
        let first_height = claims.first().map(|claim| claim.height);
        let guilty_height = first_height.filter(|height| *height <= transcript.challenge.height);
        let challenge_txid = transcript.challenge.txid;
        match (guilty_height, transcript.outcome) {
            (Some(_), Some(Outcome::Dismissed(_))) => {
                report.add_violation(format!(
                    "P3: a guilty claimant dismissed challenge {challenge_txid}"
                ));
            }
            (None, Some(Outcome::Forfeited(_))) => {
                report
                    .add_violation(format!("an innocent claimant lost challenge {challenge_txid}"));
            }
            _ => {}
        }
        match guilty_height {
            Some(height) => defence.add_challenger_moves(transcript, height, &claims),
            None => defence.add_claimant_moves(transcript),
        }
    }
    if games.is_empty() {
        return Ok(());
    }
    let transactions = defence.txids.iter().filter_map(|txid| chain.get_transaction(txid));
    report.watcher_fee_total =
        Some(transactions.map(|it| chain.compute_fee(&it.transaction).0).sum());
    report.dispute_transaction_count = Some(defence.txids.len());
    report.min_timeout_margin_blocks = defence.margins.values().copied().min();
    // A late answer wins only if the claimant fails to use its Dismiss.
    if let Some(margin) = defence.margins.get("select").filter(|margin| **margin < 0) {
        report.add_violation(format!("P3: an answer to an Assert was {} blocks late", -margin));
    }
    for (name, margin) in defence.margins {
        report.add_measurement(&format!("min_{name}_margin_blocks"), margin);
    }
    let round_counts = games.iter().map(|game| game.transcript.rounds.len());
    report.add_measurement("max_stage_count", round_counts.max());
    report.add_measurement("game_count", games.len());
    report.add_measurement(
        "disprove_count",
        games.iter().filter_map(|it| it.transcript.disprove).count(),
    );
    Ok(())
}

impl Defence<'_> {
    fn add_challenger_moves(
        &mut self,
        transcript: &Transcript,
        guilty_height: BaseHeight,
        claims: &[&Claim],
    ) {
        let Parameters { challenge_window, select_timeout, .. } = self.genesis.parameters;
        self.add_transaction(transcript.challenge, challenge::ANCHOR_VOUT);
        self.add_margin(
            "challenge",
            transcript.challenge,
            guilty_height.add_blocks(challenge_window),
        );
        for round in &transcript.rounds {
            if let Some(answer) = round.select.or(transcript.disprove) {
                self.add_transaction(answer, SOLE_ANCHOR_VOUT);
                self.add_margin("select", answer, round.assert.height.add_blocks(select_timeout));
            }
        }
        if let Some(Outcome::Forfeited(forfeit)) = transcript.outcome {
            self.add_transaction(forfeit, forfeit::ANCHOR_VOUT);
            claims.iter().for_each(|claim| self.add_reject(claim, forfeit));
        }
    }

    /// Does nothing unless the claim was defeated from the reject tree under `forfeit`.
    fn add_reject(&mut self, claim: &Claim, forfeit: Inclusion) {
        let ClaimOutcome::Defeated { txid, .. } = claim.outcome else { return };
        let chain = self.chain;
        let get_parent = |child: &ChainTransaction| {
            chain.get_transaction(&child.transaction.input.last()?.previous_output.txid)
        };
        let lineage = std::iter::successors(chain.get_transaction(&txid), |it| get_parent(it));
        let lineage: Vec<_> = lineage.map(to_inclusion).take(5).collect();
        if let [reject, nodes @ .., root] = lineage.as_slice()
            && *root == forfeit
        {
            self.add_transaction(*reject, tovana_bridge::REJECT_ANCHOR_VOUT);
            if let Some(repay_height) = claim.find_repay_height(self.genesis) {
                self.add_margin("reject", *reject, repay_height);
            }
            nodes.iter().for_each(|node| self.add_transaction(*node, FAN_OUT_ANCHOR_VOUT));
        }
    }

    fn add_claimant_moves(&mut self, transcript: &Transcript) {
        for round in &transcript.rounds {
            self.add_transaction(round.assert, assert::ANCHOR_VOUT);
        }
        if let Some(Outcome::Dismissed(dismiss)) = transcript.outcome {
            self.add_transaction(dismiss, SOLE_ANCHOR_VOUT);
            let forfeit_height =
                transcript.challenge.height.add_blocks(self.genesis.parameters.game_timeout);
            self.add_margin("dismiss", dismiss, forfeit_height);
        }
    }

    fn add_transaction(&mut self, inclusion: Inclusion, anchor_vout: u32) {
        let txid = inclusion.txid.to_bitcoin();
        let fee_child = self.chain.get_spender(&OutPoint::new(txid, anchor_vout));
        self.txids.extend(fee_child.map(|child| child.txid).into_iter().chain([txid]));
    }

    /// `timeout_height` is the first height at which the move is too late.
    fn add_margin(&mut self, name: &'static str, inclusion: Inclusion, timeout_height: BaseHeight) {
        let margin = i64::from(timeout_height.0) - 1 - i64::from(inclusion.height.0);
        self.margins.entry(name).and_modify(|least| *least = margin.min(*least)).or_insert(margin);
    }
}

fn to_inclusion(transaction: &ChainTransaction) -> Inclusion {
    Inclusion { txid: transaction.txid.to_protocol(), height: transaction.height }
}
