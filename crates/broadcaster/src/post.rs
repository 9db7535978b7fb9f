//! A transaction that the broadcaster funds, and signs again at each higher fee.

use bitcoin::{Amount, TxIn, TxOut, Txid};
use tokio::sync::{mpsc, watch};
use tovana_chain::{Confirmation, Rejection, ToBitcoin};
use tovana_protocol::BaseHeight;
use tovana_protocol::base::Tag;

use crate::Class;
use crate::driver::Request;
use crate::machine::{Event, PostId};

/// How a post's bid starts and rises. Its class still decides which coins and slots it may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bidding {
    ByClass,
    /// It starts as its class does, and rises as a move does once a block has outbid it. This suits
    /// posts that fill most of a block: if those started above the market rate, they would double it
    /// in every block.
    Escalating,
    /// It starts and rises as a move does, and takes the first slots and fees of its class.
    Expedited,
}

/// Its versions conflict with each other. If a reorg destroys its coins, it is funded anew, so
/// its effect must be idempotent or be guarded by `inputs`.
#[derive(Clone, Debug)]
pub struct Post {
    /// Inputs signed with `ANYONECANPAY`, with the outputs that they spend. They come first.
    pub inputs: Vec<(TxIn, TxOut)>,
    /// They keep their indexes, except that a final `OP_RETURN` stays last, after the change.
    pub outputs: Vec<TxOut>,
    pub deadline: Option<BaseHeight>,
    pub class: Class,
    pub bidding: Bidding,
    /// The most that it may cost. At the cap it stays offered.
    pub fee_cap: Option<Amount>,
    /// Offered even while blocks have room, for an early position in the block.
    pub min_fee: Amount,
    /// What it may take from [`Reserves::posts`](crate::Reserves::posts) if the other coins are too few.
    pub reserved_fee: Amount,
}

impl Post {
    pub fn new(class: Class, inputs: Vec<(TxIn, TxOut)>, outputs: Vec<TxOut>) -> Self {
        let (bidding, min_fee, reserved_fee) = (Bidding::ByClass, Amount::ZERO, Amount::ZERO);
        Self {
            inputs,
            outputs,
            deadline: None,
            class,
            bidding,
            fee_cap: None,
            min_fee,
            reserved_fee,
        }
    }

    pub fn from_outputs(class: Class, outputs: Vec<TxOut>) -> Self {
        Self::new(class, Vec::new(), outputs)
    }

    pub fn from_tag(class: Class, tag: &Tag) -> Self {
        Self::from_outputs(class, vec![tag.to_output().to_bitcoin()])
    }

    #[must_use]
    pub fn with_bidding(self, bidding: Bidding) -> Self {
        Self { bidding, ..self }
    }

    #[must_use]
    pub fn with_fee_cap(self, fee_cap: Amount) -> Self {
        Self { fee_cap: Some(fee_cap), ..self }
    }

    #[must_use]
    pub fn with_min_fee(self, min_fee: Amount) -> Self {
        Self { min_fee, ..self }
    }

    #[must_use]
    pub fn with_reserved_fee(self, reserved_fee: Amount) -> Self {
        Self { reserved_fee, ..self }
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

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PostState {
    pub progress: Result<Option<Confirmation>, PostError>,
    /// The version that was sent last.
    pub latest_txid: Option<Txid>,
}

impl Default for PostState {
    fn default() -> Self {
        Self { progress: Ok(None), latest_txid: None }
    }
}

/// Dropping the last clone ends the rebroadcasts. A version in the mempool may still confirm.
#[derive(Clone)]
pub struct PostHandle {
    pub(crate) id: PostId,
    pub(crate) state: watch::Receiver<PostState>,
    pub(crate) requests: mpsc::UnboundedSender<Request>,
}

impl PostHandle {
    /// Returns the current confirmation, if there is one.
    pub fn get_progress(&self) -> Result<Option<Confirmation>, PostError> {
        self.state.borrow().progress.clone()
    }

    /// The post keeps its coins, so its versions still conflict. A lower cap is ignored.
    pub fn raise_fee_cap(&self, fee_cap: Amount) {
        self.requests.send(Request::Event(Event::RaiseFeeCap(self.id, fee_cap))).ok();
    }

    /// Waits until the post has been sent, and returns its confirmed version or else its latest.
    pub async fn wait_for_txid(&mut self) -> Result<Txid, PostError> {
        let is_sent = |state: &PostState| *state != PostState::default();
        let latest_txid =
            self.state.wait_for(is_sent).await.ok().and_then(|state| state.latest_txid);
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
                self.state.borrow_and_update().progress.clone()?.filter(is_expected)
            {
                return Ok(confirmation);
            }
            self.state.changed().await.map_err(|_| PostError::Stopped)?;
        }
    }
}
