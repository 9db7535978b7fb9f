//! The challenger's side of a game: answer every Assert before the claimant can dismiss, and
//! take the verdict output after `game_timeout`.

use std::collections::HashSet;

use bitcoin::Transaction;
use tovana_circuit::{Assertion, CallId, Evidence, Player, Selections, StrategyError, Trace};
use tovana_keys::BaseKey;
use tovana_protocol::BaseHeight;

use crate::graph::{Graph, SOLE_ANCHOR_VOUT, challenge, forfeit};
use crate::moves::compute_deadline;
use crate::setup::{Acceptance, ChannelSeed};
use crate::{FinalizedChain, GameError, Inclusion, Move, MoveKind, Round, Transcript};

/// A reorg of 5 blocks can confirm an Assert of the last block this much earlier.
const MAX_ADVANCE_BLOCKS: u32 = 4;

/// Chooses the call to dispute in the last of the assertions in `history`.
pub trait Selector {
    /// Must return the same call for the same history: a claimant that learns two selection
    /// preimages of one stage picks the call that suits it.
    fn select_call(&mut self, history: &[Assertion]) -> Result<Option<CallId>, StrategyError>;
}

impl<T: Trace> Selector for Player<T> {
    fn select_call(&mut self, history: &[Assertion]) -> Result<Option<CallId>, StrategyError> {
        Player::select_call(self, history)
    }
}

pub struct Challenger<S> {
    graph: Graph,
    acceptance: Acceptance,
    key: BaseKey,
    selections: Selections,
    selector: S,
    challenge_deadline: BaseHeight,
    /// The finalized Asserts that have been read, in the order of play.
    history: Vec<Assertion>,
    /// Every label seen, including those in blocks that a reorg removed.
    evidence: Evidence,
    /// The last Assert that was seen before it was final, and its height, until it is examined.
    observed: Option<(Assertion, BaseHeight)>,
    /// The call to select if that assertion becomes final.
    prepared: Option<(Assertion, Option<CallId>)>,
    returned_moves: HashSet<MoveKind>,
}

impl<S: Selector> Challenger<S> {
    /// The first move is the Challenge, so the caller must already have decided to dispute.
    /// `graph` is the result of [`Acceptance::verify`].
    pub fn new(
        graph: Graph,
        acceptance: Acceptance,
        seed: &ChannelSeed,
        selector: S,
        challenge_deadline: BaseHeight,
    ) -> Self {
        Self {
            selections: seed.derive_selections(&graph.get_terms().statement),
            graph,
            acceptance,
            key: seed.derive_key(),
            selector,
            challenge_deadline,
            history: Vec::new(),
            evidence: Evidence::default(),
            observed: None,
            prepared: None,
            returned_moves: HashSet::new(),
        }
    }

    /// Shows the challenger a transaction in a block that is not final, and ignores all but Asserts.
    ///
    /// It is optional and saves time. A contradiction is disproved at once, as is a reorg that
    /// replaces the witness. A Select is computed early, but not revealed before finality.
    pub fn observe_transaction(&mut self, inclusion: Inclusion, transaction: &Transaction) {
        if let Some(stage) = self.graph.find_asserted_stage(inclusion.txid)
            && let Ok(opening) = self.graph.read_assert(stage, transaction)
        {
            self.evidence.insert_opening(&opening);
            self.observed = Some((opening.assertion, inclusion.height));
        }
    }

    /// Returns a move that is due and that this value has not returned before.
    pub fn take_move(&mut self, chain: &impl FinalizedChain) -> Result<Option<Move>, GameError> {
        let next_move = match self.graph.read_transcript(chain)? {
            None => self.is_new(MoveKind::Challenge).then(|| self.build_challenge()),
            Some(transcript) if transcript.outcome.is_some() => None,
            Some(transcript) if self.is_new(MoveKind::Forfeit) => {
                Some(self.build_forfeit(&transcript))
            }
            Some(transcript) => self.answer_assert(chain, &transcript)?,
        };
        self.returned_moves.extend(next_move.as_ref().map(|it| it.kind));
        Ok(next_move)
    }

    /// Several rounds can be open at once: a claimant may read a selection from the mempool, and
    /// confirm its next Assert ahead of that Select.
    fn answer_assert(
        &mut self,
        chain: &impl FinalizedChain,
        transcript: &Transcript,
    ) -> Result<Option<Move>, GameError> {
        self.read_asserts(chain, &transcript.rounds)?;
        if transcript.disprove.is_some() || !self.is_new(MoveKind::Disprove) {
            return Ok(None);
        }
        let rounds = &transcript.rounds;
        let needs_answer =
            |it: &Round| it.select.is_none() && self.is_new(MoveKind::Select(it.stage));
        let Some(round_index) = rounds.iter().position(needs_answer) else {
            return Ok(self.examine_observed_assert());
        };
        let Round { stage, assert, .. } = rounds[round_index];
        if let Some(disprove) = self.build_disprove(assert.height) {
            return Ok(Some(disprove));
        }
        let history = &self.history[..=round_index];
        let call = match &self.prepared {
            Some((assertion, call)) if history.last() == Some(assertion) => *call,
            _ => self.selector.select_call(history)?,
        };
        let (call, signature) = call
            .zip(self.acceptance.get_select_signature(stage))
            .ok_or(GameError::NoAnswer { stage: stage.get_name() })?;
        let select =
            self.graph.sign_select(&self.selections.reveal_call(call), signature, &self.key);
        let deadline = compute_deadline(assert.height, self.get_select_timeout());
        Ok(Some(self.build_move(MoveKind::Select(stage), select, deadline)))
    }

    /// An error is left for when the Assert is final, since a reorg may yet remove it.
    fn examine_observed_assert(&mut self) -> Option<Move> {
        let (assertion, height) = self.observed.take()?;
        let disprove = self.build_disprove(BaseHeight(height.0.saturating_sub(MAX_ADVANCE_BLOCKS)));
        if disprove.is_none() && self.history.last().is_none_or(|it| it.stage.0 < assertion.stage.0)
        {
            let history = [self.history.as_slice(), std::slice::from_ref(&assertion)].concat();
            self.prepared = self.selector.select_call(&history).ok().map(|call| (assertion, call));
        }
        disprove
    }

    fn build_disprove(&self, assert_height: BaseHeight) -> Option<Move> {
        let transaction = self.graph.sign_disprove(&self.evidence, &self.key)?;
        let deadline = compute_deadline(assert_height, self.get_select_timeout());
        Some(self.build_move(MoveKind::Disprove, transaction, deadline))
    }

    fn read_asserts(
        &mut self,
        chain: &impl FinalizedChain,
        rounds: &[Round],
    ) -> Result<(), GameError> {
        for round in rounds.iter().skip(self.history.len()) {
            let transaction = chain.get_transaction(round.assert.txid)?;
            let opening = self.graph.read_assert(round.stage, &transaction)?;
            self.evidence.insert_opening(&opening);
            self.history.push(opening.assertion);
        }
        Ok(())
    }

    fn build_challenge(&self) -> Move {
        let transaction = self.graph.sign_challenge(&self.key);
        let challenge = self.build_move(MoveKind::Challenge, transaction, self.challenge_deadline);
        Move { anchor_vout: challenge::ANCHOR_VOUT, ..challenge }
    }

    /// No timelock races Forfeit, but each block of delay is taken from the Rejects. So it gets
    /// the same time as any other move.
    fn build_forfeit(&self, transcript: &Transcript) -> Move {
        let game_timeout = self.graph.get_terms().game_timeout.into();
        let earliest_height = transcript.challenge.height.add_blocks(game_timeout);
        let deadline = compute_deadline(earliest_height, self.get_select_timeout());
        let transaction = self.graph.sign_forfeit(&self.acceptance.forfeit_signature, &self.key);
        let forfeit = self.build_move(MoveKind::Forfeit, transaction, deadline);
        Move { anchor_vout: forfeit::ANCHOR_VOUT, ..forfeit }
    }

    fn build_move(&self, kind: MoveKind, transaction: Transaction, deadline: BaseHeight) -> Move {
        Move { kind, transaction, anchor_vout: SOLE_ANCHOR_VOUT, anchor_key: self.key, deadline }
    }

    fn is_new(&self, kind: MoveKind) -> bool {
        !self.returned_moves.contains(&kind)
    }

    fn get_select_timeout(&self) -> u32 {
        self.graph.get_terms().select_timeout.into()
    }
}
