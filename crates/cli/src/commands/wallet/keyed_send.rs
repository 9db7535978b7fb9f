//! `send` under an idempotency key. The network's record says which rows are paid, and the stored
//! payroll tells `resume` what to finish.

use anyhow::Context as _;
use tovana_client::{ClientError, KeyedPayer, Wallet};
use tovana_protocol::Amount;

use super::cancel::revoke_signatures;
use super::nonces::load_min_nonce;
use super::payroll::Payroll;
use super::payroll_identity::{check_signed_rows, match_network_record};
use super::payroll_store::{finish_keyed_payroll, has_unfinished_record, save_payroll};
use super::send::{print_payroll_progress, record_nonces, report_payroll, report_transfer};
use super::session::Session;
use super::store::Store;

/// The history has been searched up to `searched_nonce`. The caller holds the store's lock.
pub async fn pay_keyed_payroll(
    session: &Session,
    mut wallet: Wallet,
    store: &Store,
    mut payroll: Payroll,
    mut searched_nonce: Option<u64>,
    fee: Option<Amount>,
) -> anyhow::Result<()> {
    let (mut payer, row_count) = (KeyedPayer::new(payroll.get_key()?), payroll.entries.len());
    if !payroll.has_user_name()
        || payroll.from_nonce.is_some()
        || has_unfinished_record(store, &payroll)?
    {
        payer = payer.with_exact_nonces();
    }
    wallet.advance_nonce(load_min_nonce(store)?.max(searched_nonce.unwrap_or_default()));
    // It is set when the payroll is stored, which is just before the first signature.
    let mut first_nonce = None;
    let pay_rows = async {
        // Whatever fails from here on, `resume` must not pay the rows that this version replaces.
        if has_unfinished_record(store, &payroll)? {
            save_payroll(store, &payroll)?;
        }
        if payroll.needs_revocation() {
            let reference = payroll.format_replacement().unwrap_or_default();
            revoke_signatures(&mut wallet, store, &payroll, reference).await?;
            payroll.has_removed_rows = false;
            save_payroll(store, &payroll)?;
        }
        loop {
            let account = payer.read_progress(&mut wallet, &mut payroll.entries).await?;
            let client = wallet.get_client();
            match_network_record(client, store, &account, &mut payroll, searched_nonce).await?;
            check_signed_rows(client, store, &account, &payroll).await?;
            searched_nonce = Some(account.nonce);
            let needs_marker = payroll.needs_key_marker() && !payer.has_marker(&payroll.entries);
            if payroll.count_unpaid() == 0 && !needs_marker {
                return anyhow::Ok(());
            }
            if payroll.from_nonce.is_none() {
                payer.check_marker(&wallet, &payroll.entries).await.context(
                    "nothing was sent: --from-nonce or `cancel` may have counted other payments as rows \
                     of this name; send its file with the same options, or with the --from-nonce \
                     that `cancel` printed",
                )?;
            }
            match needs_marker {
                true => payer.check_entries_and_marker(&wallet, &account, &payroll.entries).await?,
                false => payer.check_entries(&wallet, &account, &payroll.entries).await?,
            }
            if first_nonce.is_none() {
                save_payroll(store, &payroll)?;
                first_nonce = Some(account.nonce);
            }
            if needs_marker {
                payer.append_marker(&mut wallet).await.context(
                    "cannot record that rows were paid without this payroll's name; repeat the command",
                )?;
                continue;
            }
            let print_progress = |count| print_payroll_progress(session, count, row_count);
            if payer.pay_entries(&mut wallet, &mut payroll.entries, print_progress).await? {
                return Ok(());
            }
        }
    };
    if let Err(error) = pay_rows.await {
        let is_key_reused = matches!(error.downcast_ref(), Some(ClientError::KeyReused { .. }));
        // Another payment has the key, so the transfer can never execute.
        if is_key_reused && payroll.is_keyed_transfer {
            finish_keyed_payroll(store, &payroll)?;
        }
        return match has_unfinished_record(store, &payroll)? {
            true => Err(error).context(format!("the {payroll} is unfinished")),
            false => Err(error),
        };
    }
    payroll.has_removed_rows = false;
    record_nonces(session, store, &payroll, first_nonce.or(searched_nonce).unwrap_or_default());
    report_keyed_payroll(session, store, &payroll, Some(payer), fee).await
}

/// `payer` is `None` if every row was paid before this command.
pub async fn report_keyed_payroll(
    session: &Session,
    store: &Store,
    payroll: &Payroll,
    payer: Option<KeyedPayer>,
    fee: Option<Amount>,
) -> anyhow::Result<()> {
    let (paid_count, receipt) = payer.map_or((0, None), |it| (it.paid_count, it.receipt));
    match payroll.is_file() {
        true => report_payroll(session, payroll, paid_count)?,
        false => report_transfer(session, store, payroll, receipt, paid_count == 0, fee).await?,
    }
    session.console.warn_on_error(finish_keyed_payroll(store, payroll));
    Ok(())
}
