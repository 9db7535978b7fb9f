//! The capital of a cosigning watcher, which is both the payer of last resort and a challenger.

use anyhow::ensure;
use tovana_broadcaster::BroadcasterStatus;
use tovana_broadcaster::machine::compute_bid_reserve;
use tovana_chain::ToProtocol;
use tovana_protocol::{Amount, Parameters};

use super::payer::Liquidity;

/// Returns the capital, beyond the fee reserve, with which a watcher pays every exit in the end.
///
/// Up to one vault of it can be credit that is too small to redeem, the largest exit needs another
/// vault, and no exit may take the bid reserve.
pub fn compute_min_watcher_capital(parameters: &Parameters) -> Amount {
    let vault = parameters.max_vault_amount;
    vault.saturating_add(vault).saturating_add(Amount(compute_bid_reserve(vault.0)))
}

/// `receivables` is the watcher's credit for its Payouts, and the vaults that are assigned to it.
pub fn check_watcher_capital(
    parameters: &Parameters,
    status: &BroadcasterStatus,
    receivables: Amount,
) -> anyhow::Result<()> {
    let capital = status.balance.to_protocol().saturating_add(receivables);
    let required = compute_min_watcher_capital(parameters)
        .saturating_add(status.required_fee_reserve.to_protocol());
    let shortfall = required.saturating_sub(capital);
    ensure!(
        shortfall == Amount::ZERO,
        "the watcher's capital is {capital}, but exits, the bids of its moves and its fee reserve \
         need {required}; send {shortfall} in base coins to the node's payout address"
    );
    Ok(())
}

/// Returns the part of a watcher's `liquidity` that exits may take. An exit that waits is only late,
/// whereas a move that is outbid loses a vault.
pub(super) fn subtract_bid_reserve(parameters: &Parameters, liquidity: Liquidity) -> Liquidity {
    let Liquidity { available, incoming, base_fee } = liquidity;
    let reserve = Amount(compute_bid_reserve(parameters.max_vault_amount.0));
    // Repayments first refill the part of `reserve` that the coins lack.
    let incoming = incoming.saturating_sub(reserve.saturating_sub(available));
    Liquidity { available: available.saturating_sub(reserve), incoming, base_fee }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn watcher_needs_three_vaults_beyond_its_fee_reserve() {
        let status = BroadcasterStatus {
            balance: bitcoin::Amount::from_sat(20_000_000_000),
            required_fee_reserve: bitcoin::Amount::from_sat(7),
            ..BroadcasterStatus::default()
        };
        let check = |amount| check_watcher_capital(&Parameters::default(), &status, Amount(amount));
        check(10_000_000_007).unwrap();
        let message = check(10_000_000_005).unwrap_err().to_string();
        assert!(message.contains("need 30000000007; send 2 "), "{message}");
    }
}
