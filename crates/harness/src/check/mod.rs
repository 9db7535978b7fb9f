//! Checks a recorded run against the promises, and measures it.
//!
//! The inputs are what clients recorded, the base chain, the certified log, and what nodes reported
//! at the end. Only the clients' records and the genesis are trusted. The checker shares data formats
//! and cryptography with the nodes, and none of their ledger logic. [`Check`] lists what it does.

mod balances;
mod base_rules;
mod chain;
mod claims;
mod cost;
mod deposits;
mod disputes;
mod evidence;
mod latency;
mod log;
mod model;
mod readings;
mod registry;
mod replay;
mod report;
mod schedule;
mod settlement;
mod stakes;
mod transfers;
mod votes;
mod withdrawals;

use std::path::Path;

use anyhow::{Context as _, ensure};
pub use chain::{BASE_BLOCKS_FILE_NAME, Chain, ChainTransaction};
pub use claims::{Claim, ClaimOutcome, VaultPayment, list_claims, list_vault_payments};
pub use disputes::{Game, list_games};
use evidence::AuditedRun;
pub use evidence::{Evidence, mark_unaudited};
pub(crate) use log::Prefixes;
use log::VerifiedLog;
pub use log::{Commit, SIDE_LOG_FILE_NAME, read_commits};
pub use replay::SETTLED_FORK_FILE_NAME;
pub(crate) use replay::save_settled_fork;
pub(crate) use report::get_percentile;
pub use report::{Check, REPORT_FILE_NAME, Report};
use tovana_protocol::Role;

use crate::audit::Coverage;

/// What a run writes beside its history, without regard to the previous content.
pub(crate) const OUTPUT_FILE_NAMES: [&str; 5] = [
    BASE_BLOCKS_FILE_NAME,
    REPORT_FILE_NAME,
    SETTLED_FORK_FILE_NAME,
    SIDE_LOG_FILE_NAME,
    evidence::UNAUDITED_FILE_NAME,
];

/// Checks the output directory of a scenario or a benchmark.
pub fn check_directory(directory: &Path) -> anyhow::Result<Report> {
    Ok(check_evidence(&Evidence::load(directory)?))
}

pub fn check_evidence(evidence: &Evidence) -> Report {
    let mut report = Report::default();
    if let Some(network) = &evidence.network {
        report.operator_count = Some(network.genesis.list_members(Role::Operator).count());
        report.account_count = network.devnet.map(|devnet| devnet.account_count);
    }
    latency::measure_transfers(&evidence.transfers, &mut report);
    deposits::measure_deposits(evidence, &mut report);
    withdrawals::count_withdrawals(evidence, &mut report);
    transfers::check_order(evidence, report.start_check(Check::ReceiptOrder));

    if evidence.is_unaudited {
        report.skip_other_checks("the run was not audited");
    } else if let Err(error) = AuditedRun::new(evidence).and_then(|it| check_run(&it, &mut report))
    {
        report.add_cause(format!("{error:#}"));
        report.skip_other_checks("the evidence is missing or invalid");
    }
    report
}

/// Fails if the evidence is too damaged for the remaining checks.
fn check_run(run: &AuditedRun, report: &mut Report) -> anyhow::Result<()> {
    run.check_completeness(report.start_check(Check::Completeness));
    base_rules::check_base_chain(run, report.start_check(Check::BaseChain));
    deposits::check_confirmations(run, report.start_check(Check::DepositConfirmations));
    withdrawals::check_withdrawals(run, report.start_check(Check::Withdrawals));
    claims::check_vault_spends(run, report.start_check(Check::VaultSpends));
    claims::check_solvency(run, report.start_check(Check::Solvency));
    votes::check_votes(run, report.start_check(Check::DoubleVotes));
    let log = check_log(run, report.start_check(Check::CertifiedLog))
        .with_context(|| format!("invalid {SIDE_LOG_FILE_NAME}"))?;

    let (state, true_claims) =
        replay::replay_ledger(run, &log, report.start_check(Check::LedgerReplay))
            .context("the replay failed")?;

    let executed =
        transfers::check_inclusion(run, &log, &state, report.start_check(Check::ReceiptInclusion));
    if run.ledger.coverage == Coverage::Partial {
        report
            .skipped_checks
            .insert(Check::HistoryBalances, "the audit was partial, and read no account");
    } else {
        balances::check_balances(run, &state, executed, report.start_check(Check::HistoryBalances));
    }
    let false_claims = claims::check_claims(
        run,
        &state.vault_indexes,
        &true_claims,
        report.start_check(Check::Claims),
    );
    stakes::check_stakes(run, &log, &state, &false_claims, report.start_check(Check::Stakes));
    disputes::check_games(run, &false_claims, report.start_check(Check::Games))
}

fn check_log(run: &AuditedRun, report: &mut Report) -> anyhow::Result<VerifiedLog> {
    let log = run.verify_log()?;
    let (head, start_height, tip) =
        (log.get_head(), run.ledger.start_height, run.chain.get_tip_height());
    ensure!(
        head.height >= start_height,
        "it ends at side block {}, before the audit began at {start_height}",
        head.height
    );
    ensure!(
        head.base_height.add_blocks(run.get_parameters().get_finality_depth()) <= tip,
        "P1: it imports base block {}, which is not final in a chain that ends at {tip}",
        head.base_height
    );
    for index in &log.forged_segments {
        report.add_violation(format!(
            "P2: certified segment {index} has a malformed operation or an invalid signature"
        ));
    }
    Ok(log)
}
