//! Sets the broadcaster's reserves, and reports failing broadcasts and too few coins while there is
//! still time to act.

use anyhow::ensure;
use tokio::task::block_in_place;
use tovana_broadcaster::{BroadcasterStatus, DisputeExposure, Reserves};
use tovana_chain::ToProtocol;
use tovana_ledger::Queries;
use tovana_protocol::Amount;
use tovana_protocol::base::MAX_BLOCK_TRANSACTIONS;
use tovana_protocol::graph::ClaimTerms;
use tovana_protocol::graph::padding::PADDING_COUNT;

use crate::health::Duty;
use crate::lease::is_seated_in_any;
use crate::settlement::compute_posting_reserve;
use crate::{Guard, NodeKind};

pub async fn watch_fee_reserve(guard: Guard) -> anyhow::Result<()> {
    tokio::try_join!(report_statuses(&guard), update_reserves(&guard)).map(drop)
}

async fn report_statuses(guard: &Guard) -> anyhow::Result<()> {
    let mut statuses = guard.broadcaster.watch_status();
    loop {
        let status = statuses.borrow_and_update().clone();
        // While the follower catches up, the balance is that of an old block.
        if status.is_wallet_loaded && guard.base.is_synced() {
            guard.health.report(Duty::FeeReserve, check_reserve(&status));
        }
        guard.health.report(Duty::Broadcast, status.failure.map_or(Ok(()), Err));
        statuses.changed().await?;
    }
}

async fn update_reserves(guard: &Guard) -> anyhow::Result<()> {
    let (mut heights, mut previous) = (guard.base.subscribe(), Reserves::default());
    loop {
        let (reserves, capital) = block_in_place(|| read_requirements(guard));
        if std::mem::replace(&mut previous, reserves) != reserves {
            guard.broadcaster.set_reserves(reserves);
        }
        if let Some(capital) = capital {
            let status = guard.broadcaster.fetch_status().await;
            if status.is_wallet_loaded && guard.base.is_synced() {
                let result = check_dispute_capital(status.balance.to_protocol(), capital);
                guard.health.report(Duty::DisputeCapital, result);
            }
        }
        heights.changed().await?;
    }
}

/// Also returns the coins that a watcher needs, which are 0 unless it is a cosigning one.
fn read_requirements(guard: &Guard) -> (Reserves, Option<Amount>) {
    let view = guard.settlement.get_view();
    match guard.kind {
        NodeKind::Operator => {
            (Reserves { disputes: 0, posts: compute_posting_reserve(guard, &view).0 }, None)
        }
        NodeKind::Watcher if is_seated_in_any(guard.list_ledgers(), &guard.keys.get_address()) => {
            let reserves = Reserves::for_watcher(guard.genesis.parameters.max_vault_amount.0);
            let capital = compute_dispute_capital(&view.ledger, guard.genesis.get_claim_terms());
            (reserves, Some(capital.unwrap_or_default().max(Amount(reserves.disputes))))
        }
        NodeKind::Watcher => (Reserves::default(), Some(Amount::ZERO)),
    }
}

/// Returns the coins with which a watcher makes it unprofitable to outbid its moves and Rejects. It is
/// an upper bound, for a watcher that is away twice while every operator claims every vault.
///
/// Returns `None` if the timeout leaves no block after such absences, as in era 1.
pub fn compute_dispute_capital(ledger: &impl Queries, terms: ClaimTerms) -> Option<Amount> {
    let parameters = ledger.get_config().parameters;
    let chain_length = if terms.is_padded { 1 + PADDING_COUNT } else { 1 };
    let max_claim_count =
        u64::from(terms.timeout) * MAX_BLOCK_TRANSACTIONS as u64 / u64::from(chain_length);
    let claimant_count = ledger.get_committee().get_operators().len() as u64;
    let exposure = DisputeExposure {
        vault_total: ledger.get_totals().vaults.0,
        claimant_count,
        // The ledger does not count its live vaults, but each has an index.
        claim_count: (u64::from(ledger.get_next_vault_index().0) * claimant_count)
            .min(max_claim_count),
        margin_blocks: (terms.timeout)
            .saturating_sub(3 * parameters.challenge_window + parameters.game_timeout),
    };
    exposure.compute_capital().map(Amount)
}

fn check_dispute_capital(balance: Amount, required: Amount) -> anyhow::Result<()> {
    ensure!(
        balance >= required,
        "the base balance is {balance}, and outbidding this watcher's moves and Rejects can be \
         profitable below {required}; send {} to the base address that `tovana key show` prints",
        required.saturating_sub(balance)
    );
    Ok(())
}

fn check_reserve(status: &BroadcasterStatus) -> anyhow::Result<()> {
    let (balance, reserve) = (status.balance.to_sat(), status.required_fee_reserve.to_sat());
    ensure!(
        balance >= reserve,
        "the base balance is {balance}, below the fee reserve of {reserve}; send base coins to the \
         base address that `tovana key show` prints"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::TestNetwork;
    use tovana_protocol::{Era, Parameters};

    use super::*;

    #[test]
    fn capital_covers_the_rejects_of_every_claim_and_the_games_of_every_operator() {
        let mut network = TestNetwork::from_era(Era::Three, Parameters::default(), 4, 1);
        network.fund_genesis();
        let (ledger, parameters) = (&network.state, &network.config.parameters);
        let (claim_count, total) =
            (4 * u64::from(ledger.get_next_vault_index().0), ledger.get_totals().vaults.0);
        let expected = Amount(total * claim_count / 40_500 + total / 25);
        assert!(total * claim_count > 40_500);
        let terms = ClaimTerms::new(Era::Three, parameters);
        assert_eq!(compute_dispute_capital(ledger, terms), Some(expected));
        let terms = ClaimTerms::new(Era::One, &Parameters::default());
        assert_eq!(compute_dispute_capital(ledger, terms), None);
    }

    #[test]
    fn failure_names_the_required_and_the_missing_coins() {
        check_dispute_capital(Amount(70), Amount(70)).unwrap();
        let message = check_dispute_capital(Amount(50), Amount(70)).unwrap_err().to_string();
        assert!(message.contains("below 70; send 20 "), "{message}");
    }
}
