//! The machine's inputs and outputs.

use std::sync::Arc;

use bitcoin::{Amount, OutPoint, Transaction, Txid};
use tovana_chain::{BaseBlock, Confirmation, Follower, Rejection, StoreError};
use tovana_protocol::BaseHeight;

use super::CoinIndex;
use super::market::MEDIAN_SLOT_COUNT;
use crate::{Broadcast, Class, Outcome, Post, PostState, Reserves, Weights};

/// The confirmed chain. It may be ahead of the last [`Tip`], and may change between two lookups.
pub trait ChainView {
    fn get_block(&self, height: BaseHeight) -> Result<Option<Arc<BaseBlock>>, StoreError>;

    fn get_confirmation(&self, txid: &Txid) -> Result<Option<Confirmation>, StoreError>;

    /// Returns the confirmation of the transaction that spends `outpoint`.
    fn get_spend(&self, outpoint: &OutPoint) -> Result<Option<Confirmation>, StoreError>;
}

impl ChainView for Follower {
    fn get_block(&self, height: BaseHeight) -> Result<Option<Arc<BaseBlock>>, StoreError> {
        self.get_block(height)
    }

    fn get_confirmation(&self, txid: &Txid) -> Result<Option<Confirmation>, StoreError> {
        self.get_confirmation(txid)
    }

    fn get_spend(&self, outpoint: &OutPoint) -> Result<Option<Confirmation>, StoreError> {
        self.get_spend(outpoint)
    }
}

/// Chosen by the caller, and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PostId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackageId(pub(super) u64);

#[derive(Clone, Debug)]
pub struct Tip {
    pub block: Arc<BaseBlock>,
    pub finalized_height: BaseHeight,
    /// The base ledger's own tip, which is above `block` while the node catches up.
    pub server_height: BaseHeight,
    /// The fee of each transaction after the coinbase, if they are known.
    pub fees: Option<Vec<u64>>,
}

impl Tip {
    /// The fees of a block that is less than half full change no bid.
    pub fn needs_fees(&self) -> bool {
        self.block.txids.len() > MEDIAN_SLOT_COUNT
    }
}

#[derive(Clone, Debug)]
pub enum Event {
    /// The chain has a new tip. Blocks may be skipped.
    Tip(Tip),
    Submit(Vec<Broadcast>),
    Post(PostId, Post),
    RaiseFeeCap(PostId, Amount),
    Cancel(PostId),
    /// A funded transaction will never be submitted.
    Release(Transaction),
    /// The weighted slots of Rejects that cannot be submitted yet.
    Forecast(Weights),
    Reserves(Reserves),
    /// Each [`Action::Send`] gets exactly one.
    Reply(PackageId, Reply),
    /// Enough time has passed to repeat failed uploads.
    Retry,
}

#[derive(Clone, Debug)]
pub enum Reply {
    Admitted,
    Rejected(Rejection),
    /// The package may or may not have arrived.
    Failed(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Package {
    pub id: PackageId,
    pub class: Class,
    /// Parents first, with all unconfirmed ancestors, so packages may be sent in any order.
    pub transactions: Vec<Transaction>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Send(Package),
    /// The broadcast need not be stored any longer.
    Finish(Txid, Outcome),
    UpdatePost(PostId, PostState),
    /// Storing it only speeds up the next start.
    SaveCoinIndex(CoinIndex),
}
