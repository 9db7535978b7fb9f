//! P4: a withdrawal is fronted in time or becomes a forced exit, and is paid exactly once.

use std::collections::HashMap;

use tovana_chain::ToBitcoin;
use tovana_client::api::WithdrawalState;
use tovana_protocol::base::Tag;
use tovana_protocol::{Parameters, Withdrawal};

use super::report::get_percentile;
use super::{AuditedRun, Chain, ChainTransaction, Evidence, Report};
use crate::history::{WithdrawalRecord, WithdrawalRequest};

/// Two days of 60-second blocks.
const FORCED_EXIT_LIMIT_BLOCKS: u32 = 2_880;

/// Counts what the wallets saw. [`check_withdrawals`] replaces that with what the chain shows.
pub(super) fn count_withdrawals(evidence: &Evidence, report: &mut Report) {
    let records = &evidence.withdrawals;
    if !records.is_empty() {
        report.withdrawal_count = Some(records.len());
        report.withdrawals_paid = Some(records.iter().filter_map(|it| it.payout_txid).count());
    }
}

pub(super) fn check_withdrawals(run: &AuditedRun, report: &mut Report) {
    let (records, chain) = (&run.evidence.withdrawals, run.chain);
    if records.is_empty() {
        return;
    }
    let (mut fronting_blocks, mut forced_blocks) = (Vec::new(), Vec::new());
    for record in records {
        let Some(request) = &record.request else { continue };
        let payout = find_payout(chain, &request.withdrawal);
        check_outcome(run, record, request, payout.is_some(), report);
        if let Some(payout) = payout {
            let delays =
                if record.forced_tip.is_some() { &mut forced_blocks } else { &mut fronting_blocks };
            let delay_blocks = payout.height.count_blocks_since(request.submitted_tip);
            delays.push(delay_blocks);
            report.require(
                delay_blocks <= FORCED_EXIT_LIMIT_BLOCKS,
                format_args!(
                    "P4: withdrawal {} was paid late, after {delay_blocks} blocks",
                    request.id
                ),
            );
        }
    }
    fronting_blocks.sort_unstable();
    report.withdrawals_paid = Some(fronting_blocks.len() + forced_blocks.len());
    let is_prompt = |blocks: &&u32| **blocks <= run.get_parameters().fronting_timeout;
    report.withdrawals_paid_promptly =
        Some(fronting_blocks.iter().chain(&forced_blocks).filter(is_prompt).count());
    report.fronting_p99_blocks = get_percentile(&fronting_blocks, 99);
    report.fronting_max_blocks = fronting_blocks.last().copied();
    report.add_measurement("forced_exit_count", forced_blocks.len());
    report.forced_exit_max_blocks = forced_blocks.into_iter().max();
    check_single_payment(records, chain, report);
}

/// Returns the transaction that spends the connector into the payment.
fn find_payout<'a>(chain: &'a Chain, withdrawal: &Withdrawal) -> Option<&'a ChainTransaction> {
    let connector = withdrawal.connector.outpoint.to_bitcoin();
    let spender = chain.get_spender(&connector)?;
    let index =
        spender.transaction.input.iter().position(|input| input.previous_output == connector)?;
    (*spender.transaction.output.get(index)? == withdrawal.build_payment()?.to_bitcoin())
        .then_some(spender)
}

/// The chain and the side ledger agree on whether the user was paid, and nothing is left unpaid.
fn check_outcome(
    run: &AuditedRun,
    record: &WithdrawalRecord,
    request: &WithdrawalRequest,
    is_paid: bool,
    report: &mut Report,
) {
    let (id, chain) = (request.id, run.chain);
    report.require(
        is_paid || record.payout_txid.is_none(),
        format_args!("P4: the wallet saw withdrawal {id} paid, but the chain has no payout"),
    );
    match (run.ledger.withdrawals.get(&id), is_paid) {
        (Some(WithdrawalState::Refunded), true) => {
            report.add_violation(format!("P4: withdrawal {id} was both paid and refunded"));
        }
        (Some(WithdrawalState::Paid), false) => {
            report.add_violation(format!(
                "P4: the ledger credited a payer for withdrawal {id}, which is unpaid"
            ));
        }
        (Some(WithdrawalState::Refunded), false) => report.require(
            is_unpayable(chain, &request.withdrawal, run.get_parameters()),
            format_args!("P4: withdrawal {id} was refunded, although it could be paid"),
        ),
        (_, true) => {}
        (_, false) => {
            let was_accepted = record.acknowledgement.is_some() || record.forced_tip.is_some();
            let age_blocks = chain.get_tip_height().count_blocks_since(request.submitted_tip);
            report.require(
                !was_accepted || age_blocks <= FORCED_EXIT_LIMIT_BLOCKS,
                format_args!("P4: withdrawal {id} is unpaid after {age_blocks} blocks"),
            );
        }
    }
}

/// The connector of an unpaid withdrawal was spent, or was final too late to be proved in time.
fn is_unpayable(chain: &Chain, withdrawal: &Withdrawal, parameters: &Parameters) -> bool {
    let connector = withdrawal.connector.outpoint.to_bitcoin();
    let proof_blocks = parameters.confirmations + parameters.fronting_timeout;
    let is_late = |creator: &ChainTransaction| {
        creator.height.add_blocks(proof_blocks) > withdrawal.connector_deadline
    };
    chain.get_spender(&connector).is_some()
        || chain.get_transaction(&connector.txid).is_none_or(is_late)
}

/// Payouts hold no more copies of a recorded payment than there were withdrawals that ask for it.
fn check_single_payment(records: &[WithdrawalRecord], chain: &Chain, report: &mut Report) {
    let mut remaining_counts = HashMap::<_, i64>::new();
    let payments =
        records.iter().filter_map(|record| record.request.as_ref()?.withdrawal.build_payment());
    for payment in payments {
        *remaining_counts.entry(payment.to_bitcoin()).or_default() += 1;
    }
    // An earlier load on the same devnet may have asked for the same payments.
    let requests = records.iter().filter_map(|record| record.request.as_ref());
    let first_tip = requests.map(|request| request.submitted_tip).min().unwrap_or_default();
    let transactions = chain.list_transactions().iter().filter(|it| it.height >= first_tip);
    for ChainTransaction { txid, transaction, tag, .. } in transactions {
        let Some(Tag::Payout { payment_count, .. }) = tag else { continue };
        for output in transaction.output.iter().take(usize::from(*payment_count)) {
            if let Some(count) = remaining_counts.get_mut(output) {
                *count -= 1;
                report.require(
                    *count >= 0,
                    format_args!("P4: Payout {txid} pays a withdrawal a second time"),
                );
            }
        }
    }
}
