//! The claimant's side of a game: assert each stage that the challenger selects, and dismiss the
//! challenge as soon as an Assert goes unanswered.

use std::collections::HashSet;

use tovana_circuit::{Asserter, Assertion, Labels, Selection, StageId};
use tovana_keys::{BaseKey, Keys};
use tovana_protocol::{BaseHeight, MAX_STAGE_COUNT};

use crate::graph::{Graph, SOLE_ANCHOR_VOUT, assert};
use crate::moves::compute_deadline;
use crate::setup::{Confirmation, Offer, derive_labels};
use crate::{FinalizedChain, GameError, Move, MoveKind, Round, Transcript};

/// Blocks from a Select to the next Assert: the Select becomes final, then the Assert confirms.
const ASSERT_DELAY_BLOCKS: u32 = 6;

pub struct Claimant<A> {
    graph: Graph,
    confirmation: Confirmation,
    key: BaseKey,
    labels: Labels,
    asserter: A,
    /// The finalized Asserts that have been read, in the order of play.
    history: Vec<Assertion>,
    returned_moves: HashSet<MoveKind>,
}

impl<A: Asserter> Claimant<A> {
    /// `graph` is the result of [`Confirmation::verify`].
    pub fn new(
        graph: Graph,
        offer: &Offer,
        confirmation: Confirmation,
        keys: &Keys,
        asserter: A,
    ) -> Self {
        Self {
            graph,
            confirmation,
            key: keys.claim,
            labels: derive_labels(keys, offer),
            asserter,
            history: Vec::new(),
            returned_moves: HashSet::new(),
        }
    }

    /// Returns a move that is due and that this value has not returned before.
    pub fn take_move(&mut self, chain: &impl FinalizedChain) -> Result<Option<Move>, GameError> {
        let Some(transcript) = self.graph.read_transcript(chain)? else { return Ok(None) };
        if transcript.outcome.is_some() || transcript.disprove.is_some() {
            return Ok(None);
        }
        let next_move = match transcript.rounds.last() {
            None => self.build_assert(chain, &transcript, None)?,
            Some(Round { stage, select: None, .. }) => self.build_dismiss(&transcript, *stage),
            Some(Round { stage, select: Some(select), .. }) => {
                let selection =
                    self.graph.read_select(*stage, &chain.get_transaction(select.txid)?)?;
                self.build_assert(chain, &transcript, Some(&selection))?
            }
        };
        self.returned_moves.extend(next_move.as_ref().map(|it| it.kind));
        Ok(next_move)
    }

    fn build_assert(
        &mut self,
        chain: &impl FinalizedChain,
        transcript: &Transcript,
        selection: Option<&Selection>,
    ) -> Result<Option<Move>, GameError> {
        let call = selection.map(|selection| selection.call);
        let kind = MoveKind::Assert(call.map_or(StageId::FIRST, |call| call.get_callee()));
        if self.returned_moves.contains(&kind) {
            return Ok(None);
        }
        for round in transcript.rounds.iter().skip(self.history.len()) {
            let transaction = chain.get_transaction(round.assert.txid)?;
            self.history.push(self.graph.read_assert(round.stage, &transaction)?.assertion);
        }
        let assertion = self.asserter.assert_stage(&self.history, call)?;
        Ok(Some(Move {
            kind,
            transaction: self.graph.sign_assert(&self.labels, &assertion, selection, &self.key),
            anchor_vout: assert::ANCHOR_VOUT,
            anchor_key: self.key,
            deadline: self.compute_assert_deadline(transcript),
            weight: 1,
            value: 1,
        }))
    }

    fn build_dismiss(&self, transcript: &Transcript, stage: StageId) -> Option<Move> {
        let kind = MoveKind::Dismiss(stage);
        let signatures = &self.confirmation.dismiss_signatures[usize::from(stage.0)];
        (!self.returned_moves.contains(&kind)).then(|| Move {
            kind,
            transaction: self.graph.sign_dismiss(stage, signatures, &self.key),
            anchor_vout: SOLE_ANCHOR_VOUT,
            anchor_key: self.key,
            deadline: self.compute_dismiss_deadline(transcript),
            weight: 1,
            value: 1,
        })
    }

    /// A Select is valid until Dismiss confirms. So Dismiss, too, must leave time for the longest
    /// rest of the game, with every Select as late as possible.
    fn compute_dismiss_deadline(&self, transcript: &Transcript) -> BaseHeight {
        let terms = self.graph.get_terms();
        let round_blocks = u32::from(terms.select_timeout) + ASSERT_DELAY_BLOCKS;
        let remaining_rounds = MAX_STAGE_COUNT.saturating_sub(transcript.rounds.len() as u32);
        let game_deadline =
            compute_deadline(transcript.challenge.height, terms.game_timeout.into());
        BaseHeight(game_deadline.0.saturating_sub(remaining_rounds * round_blocks))
    }

    /// Allows for a Select that confirmed at the deadline of the Dismiss that it raced.
    fn compute_assert_deadline(&self, transcript: &Transcript) -> BaseHeight {
        self.compute_dismiss_deadline(transcript).add_blocks(ASSERT_DELAY_BLOCKS)
    }
}
