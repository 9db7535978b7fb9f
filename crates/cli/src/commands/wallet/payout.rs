//! Follows signed withdrawals until they are paid, and reports them.

use std::collections::HashMap;

use anyhow::Context as _;
use futures::future::join_all;
use serde_json::json;
use tovana_client::api::UnpaidWithdrawal;
use tovana_client::{ClientError, PendingWithdrawal, Wallet, WithdrawalProgress};
use tovana_protocol::base::Txid;
use tovana_protocol::{Operation, Parameters};

use super::history::{TransactionKind, report_transaction};
use super::session::Session;
use super::store::Store;
use super::withdrawal_store::Run;
use crate::base_address::format_base_address;

pub async fn load_runs(session: &Session, store: &Store) -> anyhow::Result<Vec<Run>> {
    let _lock = session.lock_store(store).await?;
    Run::load_all(store)
}

/// `untracked` are the unpaid withdrawals that another device or an earlier directory signed.
pub async fn resume_withdrawals(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
    untracked: Vec<UnpaidWithdrawal>,
) -> anyhow::Result<()> {
    let runs = load_runs(session, store).await?;
    let (mut interrupted, running): (Vec<_>, _) = runs.into_iter().partition(Run::is_interrupted);
    for nonce in running.iter().map(|run| run.withdrawals[0].nonce) {
        let text = format!("Another process is following the withdrawal with nonce {nonce}.");
        session.console.print_warning(text);
    }
    if !untracked.is_empty() {
        interrupted.extend(Run::from_network(wallet.recover_withdrawals(untracked).await?));
    }
    finish_runs(session, wallet, store, interrupted).await
}

pub async fn finish_runs(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
    runs: Vec<Run>,
) -> anyhow::Result<()> {
    let results = join_all(runs.into_iter().map(|run| finish_run(session, wallet, store, run)));
    results.await.into_iter().collect()
}

async fn finish_run(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
    run: Run,
) -> anyhow::Result<()> {
    let parameters = wallet.get_client().get_parameters();
    let mut new_nonces = HashMap::new();
    let print_progress = |nonce, progress| {
        if let WithdrawalProgress::Acknowledged { receipt } = &progress
            && let Operation::Signed(signed) = &receipt.operation
        {
            new_nonces.insert(nonce, signed.nonce);
        }
        let (mut value, mut text) = (json!(progress), describe_progress(&progress, parameters));
        value["nonce"] = json!(nonce);
        if run.withdrawals.len() > 1 {
            text = format!("Nonce {nonce}: {text}");
        }
        session.console.print_progress(&value, text)
    };
    let results = wallet.complete_withdrawals(&run.withdrawals, print_progress).await;
    let mut errors = Vec::new();
    for (pending, result) in run.withdrawals.iter().zip(results) {
        match result {
            Ok(txid) => {
                let nonce = *new_nonces.get(&pending.nonce).unwrap_or(&pending.nonce);
                report_payout(
                    session,
                    store,
                    &PendingWithdrawal { nonce, ..pending.clone() },
                    txid,
                )?;
            }
            Err(error) => errors.push(error),
        }
    }
    let is_final = |error: &ClientError| {
        matches!(error, ClientError::Refused(_) | ClientError::Refunded { .. })
    };
    errors.sort_by_key(|error| !is_final(error));
    let last_error = errors.pop();
    errors.iter().for_each(|error| session.console.print_warning(error));
    match last_error {
        Some(error) if !is_final(&error) => {
            Err(error).context("the withdrawal is unfinished; run `tovana wallet resume`")
        }
        Some(error) => run.remove(store).and(Err(error.into())),
        None => run.remove(store),
    }
}

fn report_payout(
    session: &Session,
    store: &Store,
    PendingWithdrawal { nonce, withdrawal, label, .. }: &PendingWithdrawal,
    txid: Txid,
) -> anyhow::Result<()> {
    let (amount, address) = (withdrawal.amount, format_base_address(withdrawal.destination));
    let value = json!({
        "txid": txid,
        "amount": amount,
        "fee": withdrawal.fee,
        "destination": address,
        "nonce": nonce,
        "reference": label.reference,
    });
    let text = format!("Paid {amount} to {address} in transaction {txid}");
    let uses_connector = session.get_client()?.get_rules().identifies_withdrawals_by_connector();
    let connector_key = uses_connector.then_some(withdrawal.connector.key);
    let kind = TransactionKind::Payout { nonce: *nonce, connector_key };
    report_transaction(session, store, kind, txid, amount, value, text)
}

fn describe_progress(progress: &WithdrawalProgress, parameters: &Parameters) -> String {
    match progress {
        WithdrawalProgress::Acknowledged { receipt } => {
            format!("Debited on the side ledger by operation {}", receipt.operation.compute_id())
        }
        WithdrawalProgress::Escalating { tip } => format!("Forcing the exit at base height {tip}"),
        WithdrawalProgress::Posted { txid } => format!(
            "The exit is final in base transaction {txid}. With no operator left, payment takes \
             about {} blocks.",
            parameters.inclusion_timeout
        ),
        WithdrawalProgress::Paid { confirmation_count: 0, .. } => {
            "A payment is in the base ledger's mempool".to_owned()
        }
        WithdrawalProgress::Paid { confirmation_count, .. } => {
            format!("Confirmation {confirmation_count} of {}", parameters.confirmations)
        }
    }
}
