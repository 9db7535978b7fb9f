//! Which withdrawals a payer can afford, and how they are divided among Payouts.

use std::collections::{BTreeMap, HashSet};

use bitcoin::Txid;
use tovana_ledger::PendingWithdrawal;
use tovana_protocol::Amount;

/// The largest Payout for withdrawals that were in 0, 1, and 2 or more failed Payouts. Shrinking it
/// isolates a user who double-spends one connector after another.
const BATCH_LIMITS: [usize; 3] = [128, 8, 1];

#[derive(Clone, Copy, Debug)]
pub(super) struct Liquidity {
    /// Base coins beyond the fee reserve.
    pub available: Amount,
    /// Repayments that will arrive without any further payment.
    pub incoming: Amount,
}

/// Splits `withdrawals`, oldest first, into those to pay now and the rest. One that incoming
/// repayments will cover holds back all younger ones. One that they will not cover is passed over.
pub(super) fn select_affordable(
    withdrawals: Vec<PendingWithdrawal>,
    Liquidity { mut available, incoming }: Liquidity,
) -> (Vec<PendingWithdrawal>, Vec<PendingWithdrawal>) {
    let mut is_blocked = false;
    withdrawals.into_iter().partition(|pending| {
        let amount = pending.withdrawal.amount;
        let remainder = available.checked_sub(amount).filter(|_| !is_blocked);
        is_blocked |= remainder.is_none() && amount <= available.saturating_add(incoming);
        remainder.map(|remainder| available = remainder).is_some()
    })
}

pub(super) struct Candidate {
    pub pending: PendingWithdrawal,
    pub failure_count: usize,
    /// The mempool transaction that its Payout must replace.
    pub conflict: Option<Txid>,
}

/// Withdrawals share a Payout only if they have the same conflict and failure count.
pub(super) fn divide_into_batches(candidates: Vec<Candidate>) -> Vec<Vec<PendingWithdrawal>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    // Anyone can name any connector, but one transaction can spend it only once.
    let mut connectors = HashSet::new();
    for Candidate { pending, failure_count, conflict } in candidates {
        if connectors.insert(pending.withdrawal.connector.outpoint) {
            let limit = BATCH_LIMITS[failure_count.min(BATCH_LIMITS.len() - 1)];
            groups.entry((conflict, limit)).or_default().push(pending);
        }
    }
    groups.iter().flat_map(|((_, limit), group)| group.chunks(*limit)).map(<[_]>::to_vec).collect()
}

#[cfg(test)]
mod tests {
    use tovana_ledger::WithdrawalId;
    use tovana_protocol::base::{self, OutPoint, OutputKey};
    use tovana_protocol::{Address, BaseHeight, Connector, Signature, Withdrawal};

    use super::*;

    fn build_pending(amount: u64, vout: u32) -> PendingWithdrawal {
        let (key, outpoint) = (OutputKey([0; 32]), OutPoint { txid: base::Txid([0; 32]), vout });
        PendingWithdrawal {
            id: WithdrawalId { sender: Address([0; 32]), nonce: 0 },
            sequence: 0,
            withdrawal: Withdrawal {
                destination: key,
                amount: Amount(amount),
                fee: Amount::ZERO,
                connector: Connector { outpoint, key, amount: Amount::ZERO },
                connector_deadline: BaseHeight(0),
                connector_signature: Signature([0; 64]),
            },
            created_height: BaseHeight(0),
            is_forced: false,
            verified_height: None,
        }
    }

    fn select_amounts(amounts: &[u64], available: u64, incoming: u64) -> Vec<u64> {
        let withdrawals = amounts.iter().map(|amount| build_pending(*amount, 0)).collect();
        let liquidity = Liquidity { available: Amount(available), incoming: Amount(incoming) };
        let (selected, _) = select_affordable(withdrawals, liquidity);
        selected.iter().map(|pending| pending.withdrawal.amount.0).collect()
    }

    #[test]
    fn older_withdrawal_waits_for_repayments_ahead_of_younger_ones() {
        assert_eq!(select_amounts(&[4, 9, 1], 10, 3), [4]);
    }

    #[test]
    fn withdrawal_beyond_all_capital_blocks_nobody() {
        assert_eq!(select_amounts(&[4, 9, 1, u64::MAX, 5], 10, 2), [4, 1, 5]);
    }

    #[test]
    fn failed_withdrawals_are_isolated_and_connectors_are_unique() {
        let candidates = [(0, 0), (1, 0), (1, 0), (2, 2), (3, 7)].map(|(vout, failure_count)| {
            Candidate { pending: build_pending(1, vout), failure_count, conflict: None }
        });
        let lengths: Vec<_> = divide_into_batches(candidates.into()).iter().map(Vec::len).collect();
        assert_eq!(lengths, [1, 1, 2]);
    }
}
