//! The transactions of one channel.
//!
//! ```text
//! channel root ─► Challenge ─┬─ commit outputs[s] ─► Assert[s] ─► select output ─┬─► Select[s]
//!                            │                                                   └─► Dismiss[s]
//!                            ├─ disprove output ─► Disprove, or any Dismiss
//!                            └─ verdict output ──► Forfeit, or any Dismiss
//! ```
//!
//! Stages form a directed acyclic graph, so no output links `Select[s]` to the next Assert. The
//! link is the selection preimage, which Select reveals and that Assert needs. Only the
//! [`RootBond`] has value. Every transaction has an anchor under the key of the party that sends it.

pub mod assert;
pub mod challenge;
mod dismiss;
mod disprove;
pub mod forfeit;
mod select;
mod template;
mod verdict;

use tovana_circuit::{LabelHashes, Scripts, StageId};
use tovana_protocol::base::Txid;

pub use dismiss::DismissSignatures;
use template::Template;
use verdict::VerdictOutput;

use crate::setup::{Offer, RootBond, SetupError, Terms};
use crate::{ChainError, FinalizedChain, Transcript};

/// The anchor of Select, Dismiss and Disprove, which is their first output.
pub const SOLE_ANCHOR_VOUT: u32 = 0;

/// Both parties compile the same graph from the offer and the claimant's label hashes.
#[derive(Clone)]
pub struct Graph {
    terms: Terms,
    root_bond: Option<RootBond>,
    scripts: Scripts,
    verdict: VerdictOutput,
    challenge: Template,
    /// One for each stage.
    asserts: Vec<Template>,
}

impl Graph {
    pub fn compile(offer: &Offer, label_hashes: LabelHashes) -> Result<Self, SetupError> {
        let terms = offer.terms.clone();
        let (claimant_key, challenger_key) = terms.parse_keys()?;
        let scripts = Scripts::compile(tovana_circuit::Terms {
            statement: terms.statement,
            claimant_key,
            challenger_key,
            select_timeout: terms.select_timeout,
            label_hashes,
            selection_hashes: offer.selection_hashes.clone(),
        });
        let verdict = VerdictOutput::new(claimant_key, challenger_key, terms.game_timeout);
        let challenge = challenge::build_template(offer, &scripts, &verdict);
        let asserts = StageId::iterate_all()
            .map(|stage| assert::build_template(&terms, &scripts, &challenge, stage))
            .collect();
        Ok(Self { terms, root_bond: offer.root_bond, scripts, verdict, challenge, asserts })
    }

    pub fn get_terms(&self) -> &Terms {
        &self.terms
    }

    pub fn get_challenge_txid(&self) -> Txid {
        self.challenge.get_txid()
    }

    /// Returns `None` until this channel's Challenge is final. Leaves out any spender of commit
    /// outputs that is not the stage's Assert.
    pub fn read_transcript(
        &self,
        chain: &impl FinalizedChain,
    ) -> Result<Option<Transcript>, ChainError> {
        let spender = chain.find_spender(self.terms.statement.channel_root)?;
        let Some(challenge) = spender.filter(|it| it.txid == self.get_challenge_txid()) else {
            return Ok(None);
        };
        let mut transcript = Transcript::read(chain, challenge)?;
        transcript.rounds.retain(|it| it.assert.txid == self.get_assert(it.stage).get_txid());
        Ok(Some(transcript))
    }

    fn get_assert(&self, stage: StageId) -> &Template {
        &self.asserts[usize::from(stage.0)]
    }
}
