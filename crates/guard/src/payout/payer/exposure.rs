//! The final Payouts that count toward the fronting cap.
//!
//! One stops counting when the settled ledger credits it. One that the ledger imports without a
//! credit keeps counting, or a quorum could take the whole cap again with each fork.

use tovana_ledger::{Queries, WithdrawalId, WithdrawalState};
use tovana_protocol::base::Txid;
use tovana_protocol::{Amount, BaseHeight, Parameters};

use super::sum_amounts;

/// How long a loss counts, in multiples of `inclusion_timeout`: about a week. It must end, because
/// the credit can also be only late, after an outage.
const LOSS_RETENTION_FACTOR: u32 = 4;

struct FrontedPayout {
    height: BaseHeight,
    txid: Txid,
    offers: Vec<(WithdrawalId, Amount)>,
}

pub(super) struct Exposure {
    /// Each amount counts until the settled ledger imports its height.
    amounts: Vec<(BaseHeight, Amount)>,
    fronted_payouts: Vec<FrontedPayout>,
}

impl FrontedPayout {
    fn sum_uncredited(mut self, ledger: &impl Queries) -> Amount {
        self.offers.sort();
        sum_amounts(self.offers.chunk_by(|left, right| left.0 == right.0).flat_map(|offers| {
            let is_credited = matches!(
                ledger.get_withdrawal(&offers[0].0),
                Some(WithdrawalState::Paid { txid, .. }) if txid == self.txid
            );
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

    pub fn add_payout(
        &mut self,
        height: BaseHeight,
        txid: Txid,
        total: Amount,
        offers: Vec<(WithdrawalId, Amount)>,
    ) {
        self.amounts.push((height, total));
        self.fronted_payouts.push(FrontedPayout { height, txid, offers });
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
