//! Checks a recorded run against the promises, and measures it.
//!
//! The inputs are what clients recorded and the base chain. The checker shares the data formats
//! with the nodes, and none of their logic: it keeps its own model of balances and vaults.
//!
//! | Module | Promise |
//! |---|---|
//! | `deposits` | P1: credited after 6 confirmations |
//! | `transfers` | P2: acknowledged operations survive, in one total order |
//! | `balances` | P1 and P2: every credit and debit happened exactly once |
//! | `claims` | P3: no vault releases more than it locked, or to a false claim |
//! | `redemptions` | P3: which claims are false |
//! | `stakes` | A false claim costs its claimant the stake, and nobody else |
//! | `withdrawals` | P4: paid once and in time |

mod balances;
mod chain;
mod claims;
mod deposits;
mod disputes;
mod evidence;
mod latency;
mod redemptions;
mod report;
mod stakes;
mod transfers;
mod withdrawals;

use std::path::Path;

pub use chain::{BASE_BLOCKS_FILE_NAME, Chain, ChainTransaction};
pub use claims::{Claim, ClaimOutcome, list_claims};
pub use disputes::{Game, list_games};
pub use evidence::Evidence;
pub use report::{REPORT_FILE_NAME, Report};

/// Checks the output directory of a scenario or a benchmark.
pub fn check_directory(directory: &Path) -> anyhow::Result<Report> {
    Ok(check_evidence(&Evidence::load(directory)?))
}

pub fn check_evidence(evidence: &Evidence) -> Report {
    let mut report = Report::default();
    if let Some(network) = &evidence.network {
        let operators = network.genesis.list_members(tovana_protocol::Role::Operator);
        report.operator_count = Some(operators.count());
        report.account_count = network.devnet.map(|devnet| devnet.account_count);
    }
    latency::measure_transfers(&evidence.transfers, &mut report);
    transfers::check_order(evidence, &mut report);
    deposits::check_deposits(evidence, &mut report);
    withdrawals::check_withdrawals(evidence, &mut report);
    balances::check_balances(evidence, &mut report);
    claims::check_claims(evidence, &mut report);
    report
}
