//! P1: a deposit is credited only after 6 confirmations, and always in the end.

use tovana_chain::ToBitcoin;
use tovana_protocol::base::TxOut;
use tovana_protocol::{Amount, BaseHeight};

use super::{AuditedRun, Chain, Evidence, Report};
use crate::history::DepositRecord;

pub(super) fn measure_deposits(evidence: &Evidence, report: &mut Report) {
    let deposits = &evidence.deposits;
    if deposits.is_empty() {
        return;
    }
    report.deposit_count = Some(deposits.len());
    report.deposits_credited =
        Some(deposits.iter().filter(|deposit| deposit.credited_tip.is_some()).count());
    let delays_us = deposits.iter().filter_map(|it| it.certified_us?.checked_sub(it.scheduled_us));
    if let Some(delay_us) = delays_us.max() {
        report.add_measurement("certification_max_ms", delay_us / 1_000);
    }
    if let Some(network) = &evidence.network {
        let certified = || deposits.iter().filter(|deposit| !deposit.vaults.is_empty());
        let dropouts = (network.genesis.members.iter())
            .filter(|member| certified().any(|deposit| !deposit.signers.contains(&member.address)));
        report.signer_dropout_count = Some(dropouts.count());
    }
}

pub(super) fn check_confirmations(run: &AuditedRun, report: &mut Report) {
    let (chain, required) = (run.chain, run.get_parameters().confirmations);
    for deposit in &run.evidence.deposits {
        let (Some(tip), recipient) = (deposit.credited_tip, deposit.recipient) else { continue };
        let confirmations = find_confirmation_height(chain, deposit)
            .map_or(0, |height| tip.next().count_blocks_since(height));
        report.require(
            confirmations >= required,
            format_args!(
                "P1: a deposit to {recipient} was credited at {confirmations} confirmations"
            ),
        );
    }
}

/// Returns the height of the transaction that locks the deposit's whole amount in its vaults.
pub(super) fn find_confirmation_height(
    chain: &Chain,
    deposit: &DepositRecord,
) -> Option<BaseHeight> {
    let is_locked = deposit.vaults.iter().all(|vault| {
        chain.get_output(&vault.outpoint.to_bitcoin())
            == Some(&TxOut::to_key(vault.key, vault.amount).to_bitcoin())
    });
    let total = Amount::checked_sum(deposit.vaults.iter().map(|vault| vault.amount));
    let transaction = chain.get_transaction(&deposit.vaults.first()?.outpoint.txid.to_bitcoin())?;
    (is_locked && total == Some(deposit.amount)).then_some(transaction.height)
}
