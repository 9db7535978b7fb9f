//! The versions of one post, and which of them confirmed.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};
use tovana_chain::{Confirmation, RejectReason, Rejection, StoreError};

use super::ChainView;
use super::budget::sum_outputs;
use crate::{Post, PostError, PostState};

pub(super) struct PostJob {
    pub post: Post,
    /// What it takes from the wallet, besides its fee.
    pub value: u64,
    pub state: PostState,
    /// The state that its owner was last given.
    pub reported_state: PostState,
    /// Every version that was signed, and the first inputs that they have. Even a refused version
    /// confirms if its conflict disappears.
    txids: BTreeSet<Txid>,
    first_inputs: BTreeSet<OutPoint>,
}

impl PostJob {
    pub fn new(post: Post) -> Self {
        let input_total = sum_outputs(post.inputs.iter().map(|(_, spent)| spent));
        let value = sum_outputs(&post.outputs).saturating_sub(input_total);
        let (state, reported_state, txids, first_inputs) = Default::default();
        Self { post, value, state, reported_state, txids, first_inputs }
    }

    pub fn is_unconfirmed(&self) -> bool {
        self.state.progress == Ok(None)
    }

    /// Whether two versions with no common coin would pay its value twice.
    pub fn can_pay_twice(&self) -> bool {
        self.value > 0 && self.post.inputs.is_empty()
    }

    pub fn record_version(&mut self, txid: Txid, first_input: OutPoint) {
        self.txids.insert(txid);
        self.first_inputs.insert(first_input);
    }

    /// An error in the progress is permanent.
    pub fn update_progress(&mut self, chain: &dyn ChainView) -> Result<(), StoreError> {
        if self.state.progress.is_ok() {
            self.state.progress = self.read_progress(chain)?;
        }
        Ok(())
    }

    fn read_progress(
        &self,
        chain: &dyn ChainView,
    ) -> Result<Result<Option<Confirmation>, PostError>, StoreError> {
        let is_version = |spend: &Confirmation| self.txids.contains(&spend.txid);
        for (input, _) in &self.post.inputs {
            match chain.get_spend(&input.previous_output)? {
                Some(spend) if is_version(&spend) => return Ok(Ok(Some(spend))),
                Some(spend) => return Ok(Err(PostError::Conflicted(spend.txid))),
                None => {}
            }
        }
        for outpoint in &self.first_inputs {
            if let Some(spend) = chain.get_spend(outpoint)?.filter(is_version) {
                return Ok(Ok(Some(spend)));
            }
        }
        Ok(Ok(None))
    }

    /// A problem with a presigned input ends the post, so that its owner can leave that input out.
    pub fn apply_rejection(&mut self, rejection: Rejection) {
        let is_presigned =
            |outpoint| self.post.inputs.iter().any(|(input, _)| input.previous_output == outpoint);
        let error = match rejection.reason {
            _ if !self.is_unconfirmed() => return,
            RejectReason::ReplacementFee { conflict, .. }
                if !self.post.inputs.is_empty() && !self.txids.contains(&conflict) =>
            {
                PostError::Conflicted(conflict)
            }
            RejectReason::MissingInput { outpoint } | RejectReason::DuplicateInput { outpoint }
                if is_presigned(outpoint) =>
            {
                PostError::Rejected(rejection)
            }
            ref reason if reason.is_permanent() => PostError::Rejected(rejection),
            _ => return,
        };
        self.state.progress = Err(error);
    }
}
