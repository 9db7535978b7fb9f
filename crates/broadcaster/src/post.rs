//! A transaction that the broadcaster funds, and signs again at each higher fee.

use std::collections::HashSet;

use bitcoin::{OutPoint, TxIn, TxOut, Txid};
use tokio::sync::watch;
use tovana_protocol::BaseHeight;
use tovana_protocol::base::Tag;

use super::bid::Bid;
use super::package::Payment;
use tovana_chain::{Confirmation, Follower, RejectReason, Rejection, StoreError, ToBitcoin};

/// Its versions conflict with each other. If a reorg destroys its coins, it is funded anew, so
/// its effect must be idempotent or be guarded by `inputs`.
#[derive(Clone, Debug)]
pub struct Post {
    /// Inputs signed with `ANYONECANPAY`, with the outputs that they spend. They come first.
    pub inputs: Vec<(TxIn, TxOut)>,
    /// They keep their indexes, except that a final `OP_RETURN` stays last, after the change.
    pub outputs: Vec<TxOut>,
    pub deadline: Option<BaseHeight>,
    pub class: crate::Class,
    pub fee_cap: Option<bitcoin::Amount>,
}

impl Post {
    pub fn new(class: crate::Class, inputs: Vec<(TxIn, TxOut)>, outputs: Vec<TxOut>) -> Self {
        Self { inputs, outputs, deadline: None, class, fee_cap: None }
    }

    pub fn from_outputs(class: crate::Class, outputs: Vec<TxOut>) -> Self {
        Self::new(class, Vec::new(), outputs)
    }

    pub fn from_tag(class: crate::Class, tag: &Tag) -> Self {
        Self::from_outputs(class, vec![tag.to_output().to_bitcoin()])
    }

    #[must_use]
    pub fn with_fee_cap(self, fee_cap: bitcoin::Amount) -> Self {
        Self { fee_cap: Some(fee_cap), ..self }
    }

    #[must_use]
    pub fn with_deadline(self, deadline: BaseHeight) -> Self {
        Self { deadline: Some(deadline), ..self }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PostError {
    #[error("transaction {0} spends one of the presigned inputs")]
    Conflicted(Txid),
    #[error(transparent)]
    Rejected(Rejection),
    #[error("the broadcaster has stopped")]
    Stopped,
}

pub(super) type Progress = Result<Option<Confirmation>, PostError>;

/// Dropping the last clone ends the rebroadcasts. A version in the mempool may still confirm.
#[derive(Clone)]
pub struct PostHandle {
    progress: watch::Receiver<Progress>,
    latest_txid: watch::Receiver<Option<Txid>>,
}

impl PostHandle {
    /// Returns the current confirmation, if there is one.
    pub fn get_progress(&self) -> Result<Option<Confirmation>, PostError> {
        self.progress.borrow().clone()
    }

    /// Waits until the post has been sent, and returns its confirmed version or else its latest.
    pub async fn wait_for_txid(&mut self) -> Result<Txid, PostError> {
        let latest_txid =
            self.latest_txid.wait_for(Option::is_some).await.ok().and_then(|txid| *txid);
        let confirmed_txid = self.get_progress()?.map(|confirmation| confirmation.txid);
        confirmed_txid.or(latest_txid).ok_or(PostError::Stopped)
    }

    /// After a reorg, the post may confirm with another txid.
    pub async fn wait_for_confirmation(&mut self) -> Result<Confirmation, PostError> {
        self.wait_until(|_| true).await
    }

    pub async fn wait_for_finality(&mut self) -> Result<Confirmation, PostError> {
        self.wait_until(|confirmation| confirmation.is_final).await
    }

    /// Keeps the post going until it is final, and only logs a failure.
    pub fn detach(mut self) {
        tokio::spawn(async move {
            if let Err(error) = self.wait_for_finality().await {
                tracing::warn!(%error, "base transaction was not posted");
            }
        });
    }

    async fn wait_until(
        &mut self,
        is_expected: fn(&Confirmation) -> bool,
    ) -> Result<Confirmation, PostError> {
        loop {
            if let Some(confirmation) =
                self.progress.borrow_and_update().clone()?.filter(is_expected)
            {
                return Ok(confirmation);
            }
            self.progress.changed().await.map_err(|_| PostError::Stopped)?;
        }
    }
}

pub(super) struct PostJob {
    pub post: Post,
    pub progress: watch::Sender<Progress>,
    pub bid: Bid,
    latest_txid: watch::Sender<Option<Txid>>,
    /// Every version that was sent, and the first inputs that they have.
    txids: HashSet<Txid>,
    first_inputs: HashSet<OutPoint>,
}

impl PostJob {
    pub fn new(post: Post) -> (Self, PostHandle) {
        let (progress, latest_txid) = (watch::Sender::new(Ok(None)), watch::Sender::new(None));
        let handle =
            PostHandle { progress: progress.subscribe(), latest_txid: latest_txid.subscribe() };
        let (bid, txids, first_inputs) = Default::default();
        (Self { post, progress, bid, latest_txid, txids, first_inputs }, handle)
    }

    /// Reads the post's confirmation or conflict from the chain, and sends it to the handle.
    pub fn update_progress(&self, follower: &Follower) -> Result<(), StoreError> {
        let mut progress = Ok(None);
        for (input, _) in &self.post.inputs {
            if let Some(spend) = follower.get_spend(&input.previous_output)? {
                progress = Err(PostError::Conflicted(spend.txid));
                break;
            }
        }
        for outpoint in &self.first_inputs {
            if let Some(spend) =
                follower.get_spend(outpoint)?.filter(|spend| self.txids.contains(&spend.txid))
            {
                progress = Ok(Some(spend));
            }
        }
        self.progress.send_if_modified(|current| {
            current.is_ok() && std::mem::replace(current, progress.clone()) != progress
        });
        Ok(())
    }

    pub fn has_version(&self, txid: &Txid) -> bool {
        self.txids.contains(txid)
    }

    pub fn is_unconfirmed(&self) -> bool {
        *self.progress.borrow() == Ok(None)
    }

    pub fn is_finished(&self) -> bool {
        let is_decided = match &*self.progress.borrow() {
            Ok(confirmation) => confirmation.is_some_and(|confirmation| confirmation.is_final),
            Err(_) => true,
        };
        is_decided || self.progress.is_closed()
    }

    pub fn record_version(&mut self, payment: &Payment) {
        self.txids.insert(payment.txid);
        self.latest_txid.send_replace(Some(payment.txid));
        self.first_inputs.insert(payment.transaction.input[0].previous_output);
    }

    /// A problem with a presigned input ends the post, so that its owner can leave that input out.
    pub fn apply_rejection(&mut self, rejection: Rejection) {
        let is_presigned =
            |outpoint| self.post.inputs.iter().any(|(input, _)| input.previous_output == outpoint);
        let error = match rejection.reason {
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
        self.progress.send_modify(|progress| *progress = Err(error));
    }
}
