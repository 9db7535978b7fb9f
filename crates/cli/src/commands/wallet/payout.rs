//! Follows signed withdrawals until they are paid, and reports them.

use std::collections::HashMap;

use anyhow::Context as _;
use futures::stream::FuturesUnordered;
use serde_json::json;
use tovana_client::api::{UnpaidWithdrawal, WithdrawalState};
use tovana_client::{
    ClientError, PendingWithdrawal, RowOutcome, Wallet, WithdrawalProgress, WithdrawalRun,
};
use tovana_protocol::base::Txid;
use tovana_protocol::{Operation, Parameters, Withdrawal};

use super::history::{TransactionKind, mark_repeated_report, report_transaction};
use super::session::Session;
use super::store::Store;
use super::withdrawal_store::{
    Revocations, Run, list_withdrawals, merge_untracked, select_untracked,
};
use crate::base_address::format_base_address;

pub async fn load_runs(session: &Session, store: &Store) -> anyhow::Result<Vec<Run>> {
    let _lock = session.lock_store(store).await?;
    Run::load_all(store)
}

/// Lists the unpaid withdrawals that another device or an earlier directory signed.
pub async fn recover_withdrawals(
    wallet: &Wallet,
    store: &Store,
) -> anyhow::Result<Vec<PendingWithdrawal>> {
    let (client, address) = (wallet.get_client(), wallet.get_address());
    let posted = client.list_posted_exits(address).await?;
    let unpaid = client.list_unpaid_withdrawals(address, client.get_honest_threshold()).await?;
    let unpaid = select_untracked(store, unpaid, |it| (it.nonce, &it.withdrawal))?;
    merge_untracked(store, posted, wallet.recover_withdrawals(unpaid).await?)
}

/// `untracked` and `posted` are those that another device or an earlier directory signed.
pub async fn resume_withdrawals(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
    untracked: Vec<UnpaidWithdrawal>,
    posted: Vec<PendingWithdrawal>,
) -> anyhow::Result<()> {
    let runs = load_runs(session, store).await?;
    let (mut interrupted, running): (Vec<_>, _) = runs.into_iter().partition(Run::is_locked);
    for nonce in running.iter().map(|run| run.withdrawals[0].nonce) {
        let text = format!("Another process is following the withdrawal with nonce {nonce}.");
        session.console.print_warning(text);
    }
    if !untracked.is_empty() || !posted.is_empty() {
        let untracked = wallet.recover_withdrawals(untracked).await?;
        interrupted.extend(Run::from_network(merge_untracked(store, posted, untracked)?));
    }
    finish_runs(session, wallet, store, interrupted).await
}

pub async fn finish_runs(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
    runs: Vec<Run>,
) -> anyhow::Result<()> {
    let results = FuturesUnordered::from_iter(
        runs.into_iter().map(|run| finish_run(session, wallet, store, run)),
    );
    session.console.merge_results(results).await
}

async fn finish_run(
    session: &Session,
    wallet: &Wallet,
    store: &Store,
    mut run: Run,
) -> anyhow::Result<()> {
    run.renew_deadlines(wallet, store).await?;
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
    // Each stored run was compared with this one before it was signed.
    let is_distinct = |withdrawal: &Withdrawal| {
        let stored = list_withdrawals(store).unwrap_or_default();
        stored.iter().any(|pending| pending.withdrawal.connector == withdrawal.connector)
    };
    let (withdrawals, identity, is_resumed) = (&run.withdrawals, run.identity, run.is_interrupted);
    let signed = WithdrawalRun {
        withdrawals,
        identity,
        is_resumed,
        dropped_rows: &run.revocations.rows,
        is_distinct: &is_distinct,
    };
    let outcomes = wallet
        .follow_run(&signed, print_progress)
        .await
        .context("the withdrawal is unfinished: cannot read what other devices have withdrawn")?;
    let mut revocations = Revocations::default();
    for (index, outcome) in outcomes.iter().enumerate() {
        if let RowOutcome::Followed(Err(ClientError::Unrevoked { nonce, .. })) = outcome {
            revocations.rows.push((index, *nonce));
        }
    }
    let mut errors = Vec::new();
    for (pending, outcome) in withdrawals.iter().zip(outcomes) {
        let result = match outcome {
            RowOutcome::Followed(result) => result,
            RowOutcome::Dropped(error) => Err(error),
            RowOutcome::Repeated { nonce } => {
                report_repeat(session, pending, nonce)?;
                continue;
            }
        };
        match result {
            Ok(txid) => {
                let nonce = *new_nonces.get(&pending.nonce).unwrap_or(&pending.nonce);
                report_payout(
                    session,
                    store,
                    &PendingWithdrawal { nonce, ..pending.clone() },
                    txid,
                    run.is_repeat,
                )?;
            }
            // Another device has used the key. An error would invite a second payment.
            Err(error @ ClientError::Refused(_)) => match find_repeat(wallet, pending).await {
                Ok(Some(nonce)) => report_repeat(session, pending, nonce)?,
                Err(read_error) if read_error.is_transient() => errors.push(read_error),
                _ => errors.push(error),
            },
            Err(error) => errors.push(error),
        }
    }
    let is_final = |error: &ClientError| {
        matches!(error, ClientError::Refused(_) | ClientError::Refunded { .. })
    };
    let is_suspended = |error: &ClientError| {
        matches!(
            error,
            ClientError::Unrevoked { .. }
                | ClientError::Uncompared { .. }
                | ClientError::DeadlinePassed { .. }
                | ClientError::UnconfirmedFailure { .. }
        )
    };
    if errors.iter().any(is_suspended) || run.revocations.are_other_rows_finished {
        revocations.are_other_rows_finished =
            errors.iter().all(|error| is_final(error) || is_suspended(error));
        run.save_revocations(store, revocations)?;
    }
    errors.sort_by_key(|error| !is_final(error));
    let last_error = errors.pop();
    errors.iter().for_each(|error| session.console.print_warning(error));
    match last_error {
        Some(error) if !is_final(&error) => {
            if run.revocations.are_other_rows_finished && run.is_locked() {
                session.console.print_warning(
                    "The next `tovana wallet exit` without an AMOUNT skips this withdrawal, and \
                     takes the whole balance.",
                );
            }
            Err(error).context("the withdrawal is unfinished; run `tovana wallet resume`")
        }
        Some(error) => run.remove(store).and(Err(error.into())),
        None => run.remove(store),
    }
}

/// Returns the nonce of an equal withdrawal under the key of `pending`, unless it was refunded.
async fn find_repeat(
    wallet: &Wallet,
    pending: &PendingWithdrawal,
) -> Result<Option<u64>, ClientError> {
    let (client, sender) = (wallet.get_client(), wallet.get_address());
    let Some(nonce) = client.find_keyed_withdrawal(sender, &pending.get_row()).await? else {
        return Ok(None);
    };
    let state = client.get_withdrawal_state(sender, nonce).await?;
    Ok((state != WithdrawalState::Refunded).then_some(nonce))
}

fn report_repeat(session: &Session, pending: &PendingWithdrawal, nonce: u64) -> anyhow::Result<()> {
    let (amount, destination) = (pending.withdrawal.amount, pending.withdrawal.destination);
    let address = format_base_address(destination);
    session.console.print_result(
        &json!({ "is_repeat": true, "amount": amount, "destination": address, "nonce": nonce }),
        format!("Another command has withdrawn {amount} to {address}, with nonce {nonce}."),
    )
}

fn report_payout(
    session: &Session,
    store: &Store,
    PendingWithdrawal { nonce, withdrawal, label, .. }: &PendingWithdrawal,
    txid: Txid,
    is_repeat: bool,
) -> anyhow::Result<()> {
    let (amount, address) = (withdrawal.amount, format_base_address(withdrawal.destination));
    let mut value = json!({
        "txid": txid,
        "amount": amount,
        "fee": session.get_client()?.compute_withdrawal_fee(withdrawal.fee, label),
        "destination": address,
        "nonce": nonce,
        "reference": label.reference,
    });
    let mut text = format!("Paid {amount} to {address} in transaction {txid}");
    if is_repeat {
        mark_repeated_report(&mut value, &mut text);
    }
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
