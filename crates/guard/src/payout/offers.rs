//! The withdrawals that the replica asks the guard to front.
//!
//! They come from the quorum's log, so they may never settle. The guard checks each connector
//! itself, and caps what it risks on them.

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::{Mutex, mpsc, oneshot};
use tovana_ledger::{PendingWithdrawal, WithdrawalId};

/// The most offers in one call, and the most that the guard holds.
pub const MAX_OFFER_COUNT: usize = 16_384;

/// It lapses after `fronting_timeout` blocks, unless it is repeated.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FrontingOffer {
    pub pending: PendingWithdrawal,
    /// This operator's turn, which has begun. Earlier turns are paid first.
    pub turn: u32,
}

pub(super) type Call = (Vec<FrontingOffer>, oneshot::Sender<Vec<WithdrawalId>>);

pub struct FrontingOffers {
    sender: mpsc::Sender<Call>,
    pub(super) receiver: Mutex<mpsc::Receiver<Call>>,
}

impl Default for FrontingOffers {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(1);
        Self { sender, receiver: Mutex::new(receiver) }
    }
}

impl FrontingOffers {
    /// Returns the offered withdrawals that the guard cannot afford.
    pub async fn submit(&self, mut offers: Vec<FrontingOffer>) -> Vec<WithdrawalId> {
        offers.truncate(MAX_OFFER_COUNT);
        let (reply, declined) = oneshot::channel();
        self.sender.send((offers, reply)).await.expect("`self` owns the receiver");
        declined.await.unwrap_or_default()
    }
}
