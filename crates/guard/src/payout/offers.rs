//! The withdrawals that the replica asks the guard to front.
//!
//! They have not settled, and the guard relies on the replica for what a checkpoint holds. So it
//! checks each connector itself, and caps what it risks on them.

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::{Mutex, mpsc, oneshot};
use tovana_ledger::{PendingWithdrawal, WithdrawalId};
use tovana_protocol::{Amount, Parameters};

/// The most offers in one call, and the most that the guard holds.
pub const MAX_OFFER_COUNT: usize = 16_384;
/// An operator spends at most `challenge_reward` on each kind of subsidy in this many blocks.
const SUBSIDY_BLOCKS: u64 = 1_440;

/// Returns what an operator adds in one block to the fees of the waiting withdrawals, once for the
/// bid of their checkpoint and once for the bids of their Payouts.
pub fn compute_block_subsidy(parameters: &Parameters) -> Amount {
    Amount(parameters.challenge_reward.0 / SUBSIDY_BLOCKS)
}

/// It lapses after `fronting_timeout` blocks, unless it is repeated.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FrontingOffer {
    pub pending: PendingWithdrawal,
    /// This operator's turn, which has begun. Earlier turns are paid first.
    pub turn: u32,
    /// Whether a final checkpoint fixes its position in the settled log.
    pub is_checkpointed: bool,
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
    /// Returns the offered withdrawals that the guard declines to pay.
    pub async fn submit(&self, mut offers: Vec<FrontingOffer>) -> Vec<WithdrawalId> {
        offers.truncate(MAX_OFFER_COUNT);
        let (reply, declined) = oneshot::channel();
        self.sender.send((offers, reply)).await.expect("`self` owns the receiver");
        declined.await.unwrap_or_default()
    }
}
