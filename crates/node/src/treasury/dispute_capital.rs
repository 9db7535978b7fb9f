//! The base coins with which a watcher makes it unprofitable to outbid its Rejects.
//!
//! No duty fails below that amount, because on a large network it exceeds the vaults' total. The
//! formula is derived in journal/padded-claims.md.

use tovana_ledger::Queries;
use tovana_protocol::Amount;
use tovana_protocol::base::MAX_BLOCK_TRANSACTIONS;
use tovana_protocol::graph::ClaimTerms;
use tovana_protocol::graph::padding::PADDING_COUNT;

/// A Reject, a private tree node, and a fee child for each.
const SLOTS_PER_REJECT: u128 = 4;

/// Returns an upper bound, for a watcher that is away twice while every operator claims every vault.
/// Returns `None` if the timeout leaves no block after such absences, as in era 1.
pub(crate) fn compute_dispute_capital(ledger: &impl Queries, terms: ClaimTerms) -> Option<Amount> {
    let parameters = ledger.get_config().parameters;
    let margin_blocks =
        terms.timeout.saturating_sub(3 * parameters.challenge_window + parameters.game_timeout);
    let chain_length = if terms.is_padded { 1 + PADDING_COUNT } else { 1 };
    let block_slots = MAX_BLOCK_TRANSACTIONS as u128;
    let max_claim_count = u128::from(terms.timeout) * block_slots / u128::from(chain_length);
    // The ledger does not count its live vaults, but each has an index.
    let claim_count = u128::from(ledger.get_next_vault_index().0)
        * ledger.get_committee().get_operators().len() as u128;
    let reject_slots = SLOTS_PER_REJECT * claim_count.min(max_claim_count);
    // The Rejects share half of the coins, and the attacker buys every slot of the margin.
    let coins = (2 * reject_slots * u128::from(ledger.get_totals().vaults.0))
        .checked_div(block_slots * u128::from(margin_blocks))?;
    Some(Amount(coins.try_into().unwrap_or(u64::MAX)))
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::TestNetwork;
    use tovana_protocol::{Era, Parameters};

    use super::*;

    #[test]
    fn capital_is_the_vaults_total_times_their_claims_divided_by_40_500_in_era_3() {
        let mut network = TestNetwork::from_era(Era::Three, Parameters::default(), 4, 1);
        network.fund_genesis();
        let (ledger, parameters) = (&network.state, &network.config.parameters);
        let claim_count = 4 * u64::from(ledger.get_next_vault_index().0);
        let expected = Amount(ledger.get_totals().vaults.0 * claim_count / 40_500);
        assert!(expected > Amount::ZERO);
        let terms = ClaimTerms::new(Era::Three, parameters);
        assert_eq!(compute_dispute_capital(ledger, terms), Some(expected));
        let terms = ClaimTerms::new(Era::One, &Parameters::default());
        assert_eq!(compute_dispute_capital(ledger, terms), None);
    }
}
