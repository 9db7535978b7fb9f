//! The challenger's side of a game: answer every Assert before the claimant can dismiss, and
//! take the verdict output after `game_timeout`.
//!
//! A reorg can replace an Assert's witness, and keep a Select that answered the old one. But the two
//! witnesses then give some wire both values, which is a contradiction. So a Select is safe as soon
//! as the labels that it answers cannot be lost: they are final, or the caller has stored them.

use std::collections::{BTreeMap, HashSet};

use bitcoin::Transaction;
use tovana_circuit::{
    Assertion, CallId, Evidence, Opening, Player, Selections, StageId, StrategyError, Trace,
};
use tovana_keys::BaseKey;
use tovana_protocol::BaseHeight;

use crate::graph::{Graph, SOLE_ANCHOR_VOUT, challenge, forfeit};
use crate::moves::compute_deadline;
use crate::setup::{Acceptance, ChannelSeed};
use crate::{
    AssertLabels, FinalizedChain, GameError, Inclusion, Move, MoveKind, Round, Transcript,
};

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
    /// Stages ascend in the order of play.
    asserts: BTreeMap<StageId, KnownAssert>,
    /// Every label seen, including those in blocks that a reorg removed.
    evidence: Evidence,
    has_new_evidence: bool,
    returned_moves: HashSet<MoveKind>,
}

struct KnownAssert {
    assertion: Assertion,
    /// The lowest height at which it can become final. `None` if only its stored labels are known.
    height: Option<BaseHeight>,
    is_final: bool,
    is_stored: bool,
    /// The selector's result, once computed.
    answer: Option<Option<CallId>>,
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
            asserts: BTreeMap::new(),
            evidence: Evidence::default(),
            has_new_evidence: false,
            returned_moves: HashSet::new(),
        }
    }

    /// Shows the challenger a transaction in a block that is not final, and ignores all but Asserts.
    ///
    /// It is optional and saves time. A contradiction is disproved at once. A Select is computed
    /// at once, and revealed at finality or after [`Self::mark_stored`] for the returned labels.
    pub fn observe_transaction(
        &mut self,
        inclusion: Inclusion,
        transaction: &Transaction,
    ) -> Option<AssertLabels> {
        let stage = self.graph.find_asserted_stage(inclusion.txid)?;
        let known = self.insert_opening(self.graph.read_assert(stage, transaction).ok()?);
        let is_first_sighting = known.height.is_none();
        known
            .height
            .get_or_insert(BaseHeight(inclusion.height.0.saturating_sub(MAX_ADVANCE_BLOCKS)));
        is_first_sighting.then(|| AssertLabels::from_transaction(stage, transaction))
    }

    /// Promises that every later challenger of this channel gets the labels of `stage`, through
    /// [`Self::restore_labels`], within `select_timeout`.
    pub fn mark_stored(&mut self, stage: StageId) {
        self.asserts.entry(stage).and_modify(|known| known.is_stored = true);
    }

    /// Ignores labels that are not the claimant's, so their source needs no trust.
    pub fn restore_labels(&mut self, labels: &AssertLabels) {
        if let Some(opening) = self.graph.read_labels(labels) {
            self.insert_opening(opening);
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
        if transcript.disprove.is_some() || !self.is_new(MoveKind::Disprove) {
            return Ok(None);
        }
        self.read_final_asserts(chain, &transcript.rounds)?;
        let open_rounds = self.list_open_rounds(transcript);
        if std::mem::take(&mut self.has_new_evidence)
            && let Some(disprove) = self.graph.sign_disprove(&self.evidence, &self.key)
        {
            let latest_height = self.asserts.values().filter_map(|known| known.height).max();
            let height = open_rounds.iter().map(|(_, height)| *height).min().or(latest_height);
            let deadline =
                self.compute_answer_deadline(height.unwrap_or(transcript.challenge.height));
            return Ok(Some(self.build_move(MoveKind::Disprove, disprove, deadline)));
        }
        for (stage, height) in open_rounds {
            let call = self.compute_answer(stage)?;
            let KnownAssert { is_final, is_stored, .. } = self.asserts[&stage];
            match call.zip(self.acceptance.get_select_signature(stage)) {
                Some((call, signature)) if is_final || is_stored => {
                    let selection = self.selections.reveal_call(call);
                    let select = self.graph.sign_select(&selection, signature, &self.key);
                    let deadline = self.compute_answer_deadline(height);
                    return Ok(Some(self.build_move(MoveKind::Select(stage), select, deadline)));
                }
                None if is_final => return Err(GameError::NoAnswer { stage: stage.get_name() }),
                _ => {}
            }
        }
        Ok(None)
    }

    /// Lists the stage and lowest height of each Assert that has been in a block and has no Select.
    fn list_open_rounds(&self, transcript: &Transcript) -> Vec<(StageId, BaseHeight)> {
        let is_open = |stage: StageId| {
            self.is_new(MoveKind::Select(stage))
                && !transcript.rounds.iter().any(|it| it.stage == stage && it.select.is_some())
        };
        let asserts = self.asserts.iter().filter(|(stage, _)| is_open(**stage));
        asserts.filter_map(|(stage, known)| Some((*stage, known.height?))).collect()
    }

    fn compute_answer(&mut self, stage: StageId) -> Result<Option<CallId>, StrategyError> {
        if let Some(answer) = self.asserts[&stage].answer {
            return Ok(answer);
        }
        let asserts = self.asserts.range(..=stage);
        let history: Vec<_> = asserts.map(|(_, known)| known.assertion.clone()).collect();
        let answer = self.selector.select_call(&history)?;
        self.asserts.entry(stage).and_modify(|known| known.answer = Some(answer));
        Ok(answer)
    }

    fn read_final_asserts(
        &mut self,
        chain: &impl FinalizedChain,
        rounds: &[Round],
    ) -> Result<(), GameError> {
        for Round { stage, assert, .. } in rounds {
            if !self.asserts.get(stage).is_some_and(|known| known.is_final) {
                let opening =
                    self.graph.read_assert(*stage, &chain.get_transaction(assert.txid)?)?;
                let known = self.insert_opening(opening);
                (known.height, known.is_final) = (Some(assert.height), true);
            }
        }
        Ok(())
    }

    /// Keeps the first assertion of a stage. A different one only adds a contradiction.
    fn insert_opening(&mut self, opening: Opening) -> &mut KnownAssert {
        self.evidence.insert_opening(&opening);
        self.has_new_evidence = true;
        let assertion = opening.assertion;
        self.asserts.entry(assertion.stage).or_insert(KnownAssert {
            assertion,
            height: None,
            is_final: false,
            is_stored: false,
            answer: None,
        })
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
        let deadline = self.compute_answer_deadline(earliest_height);
        let transaction = self.graph.sign_forfeit(&self.acceptance.forfeit_signature, &self.key);
        let forfeit = self.build_move(MoveKind::Forfeit, transaction, deadline);
        Move { anchor_vout: forfeit::ANCHOR_VOUT, ..forfeit }
    }

    fn build_move(&self, kind: MoveKind, transaction: Transaction, deadline: BaseHeight) -> Move {
        Move {
            kind,
            transaction,
            anchor_vout: SOLE_ANCHOR_VOUT,
            anchor_key: self.key,
            deadline,
            weight: 1,
            value: 1,
        }
    }

    fn is_new(&self, kind: MoveKind) -> bool {
        !self.returned_moves.contains(&kind)
    }

    fn compute_answer_deadline(&self, height: BaseHeight) -> BaseHeight {
        compute_deadline(height, self.graph.get_terms().select_timeout.into())
    }
}
