//! The final Payouts that count toward the fronting cap.
//!
//! One stops counting when the settled ledger credits it. One that the ledger imports without a
//! credit keeps counting, or a quorum could take the whole cap again with each fork.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_ledger::{Queries, WithdrawalId, WithdrawalState};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::{Amount, BaseHeight, Parameters};

use super::sum_amounts;

/// How long a loss counts, in multiples of `inclusion_timeout`: about a week. It must end, because
/// the credit can also be only late, after an outage.
const LOSS_RETENTION_FACTOR: u32 = 4;

/// The offers of one Payout. It is stored, so that a restart does not hide their loss.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct FrontedPayout {
    pub(super) first_connector: OutPoint,
    /// The Payout's block or, until it is final, the first that can hold it.
    pub(super) height: BaseHeight,
    /// `None` until the Payout is final.
    pub(super) txid: Option<Txid>,
    pub(super) offers: Vec<(WithdrawalId, Amount)>,
}

pub type FrontedPayoutKey = (OutPoint, BaseHeight, Option<Txid>);

pub(super) struct Exposure {
    /// Each amount counts until the settled ledger imports its height.
    amounts: Vec<(BaseHeight, Amount)>,
    pub fronted_payouts: Vec<FrontedPayout>,
}

impl FrontedPayout {
    pub fn get_key(&self) -> FrontedPayoutKey {
        (self.first_connector, self.height, self.txid)
    }

    fn sum_uncredited(mut self, ledger: &impl Queries) -> Amount {
        self.offers.sort();
        sum_amounts(self.offers.chunk_by(|left, right| left.0 == right.0).flat_map(|offers| {
            let is_credited = match (ledger.get_withdrawal(&offers[0].0), self.txid) {
                (Some(WithdrawalState::Paid { txid, .. }), Some(expected)) => txid == expected,
                (_, Some(_)) => false,
                // The node stopped before the Payout was final, so another payer may have paid.
                (state, None) => state.is_some(),
            };
            // Forks can give one identifier to several withdrawals, and settle the smallest.
            offers.iter().skip(is_credited.into()).map(|(_, amount)| *amount)
        }))
    }
}

impl Exposure {
    /// `amounts` is from [`Self::list_amounts`].
    pub fn new(amounts: Vec<(BaseHeight, Amount)>) -> Self {
        Self { amounts, fronted_payouts: Vec::new() }
    }

    pub fn list_amounts(&self) -> impl Iterator<Item = (BaseHeight, Amount)> {
        self.amounts.iter().copied()
    }

    pub fn add_payout(&mut self, total: Amount, payout: FrontedPayout) {
        self.amounts.push((payout.height, total));
        self.fronted_payouts.push(payout);
    }

    pub fn record_settled_ledger(
        &mut self,
        ledger: &impl Queries,
        parameters: &Parameters,
        tip: BaseHeight,
    ) {
        let imported_height = ledger.get_imported_height();
        self.amounts.retain(|(height, _)| *height > imported_height);
        let imported =
            self.fronted_payouts.extract_if(.., |payout| payout.height <= imported_height);
        let loss = sum_amounts(imported.map(|payout| payout.sum_uncredited(ledger)));
        if loss > Amount::ZERO {
            tracing::error!(%loss, "the settled ledger did not credit fronted withdrawals");
            let retention_blocks = LOSS_RETENTION_FACTOR * parameters.inclusion_timeout;
            self.amounts.push((tip.add_blocks(retention_blocks), loss));
        }
    }

    /// Only a loss counts until a height that no Payout can have yet.
    pub fn sum_losses(&self, parameters: &Parameters, tip: BaseHeight) -> Amount {
        let max_payout_height = tip.add_blocks(parameters.confirmations);
        let losses = self.list_amounts().filter(|(height, _)| *height > max_payout_height);
        sum_amounts(losses.map(|(_, amount)| amount))
    }
}
