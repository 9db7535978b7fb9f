//! `withdraw` and `exit`, up to the signatures.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, bail, ensure};
use futures::future::try_join_all;
use serde_json::json;
use tovana_client::api::batch::MAX_BATCH_OPERATIONS;
use tovana_client::api::{Account, UnpaidWithdrawal, WithdrawalState};
use tovana_client::{FinalConnector, PendingWithdrawal, SpareConnector, Wallet, WatcherAccount};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Amount, Withdrawal};
use tovana_spreadsheet::{parse_amount, read_rows};

use super::FileOptions;
use super::fee::select_fee;
use super::history::has_payout_record;
use super::nonces::{NonceSet, wait_for_free_nonce};
use super::payout::{finish_runs, load_runs};
use super::receipts::load_newest_receipt;
use super::repeats::{Row, RowKind, Search};
use super::session::{Session, build_wallet};
use super::spare::{ensure_spare, skip_nonces, take_spare};
use super::store::Store;
use super::withdrawal_store::{Run, select_untracked};
use crate::base_address::{format_base_address, parse_base_address};

#[derive(clap::Args)]
pub struct WithdrawArguments {
    /// In minor units. The fee is debited on top.
    #[arg(value_parser = parse_amount, required_unless_present = "file")]
    amount: Option<Amount>,
    /// Withdraw to each row of a CSV with the columns destination and amount.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["amount", "destination"])]
    file: Option<PathBuf>,
    #[command(flatten)]
    file_options: FileOptions,
    #[command(flatten)]
    terms: Terms,
}

#[derive(clap::Args)]
pub struct ExitArguments {
    /// In minor units [default: the unfinished withdrawals, or else the whole balance]
    #[arg(value_parser = parse_amount)]
    amount: Option<Amount>,
    #[command(flatten)]
    terms: Terms,
}

#[derive(clap::Args)]
struct Terms {
    /// The base ledger address to pay, bcrt1p… [default: the wallet's]
    #[arg(long = "to", value_name = "ADDRESS", value_parser = parse_base_address)]
    destination: Option<OutputKey>,
    /// What the payer of each withdrawal earns [default: the least that gets it paid]
    #[arg(long, value_parser = parse_amount)]
    fee: Option<Amount>,
}

enum Request {
    Single(Row),
    WholeBalance(OutputKey),
    File { rows: Vec<Row>, from_nonce: Option<u64> },
}

struct Order<'a> {
    session: &'a Session,
    wallet: Wallet,
    store: Store,
    request: Request,
    fee: Amount,
    is_forced: bool,
}

pub async fn start_withdrawal(
    session: &Session,
    WithdrawArguments { amount, file, file_options, terms }: WithdrawArguments,
) -> anyhow::Result<()> {
    let rows = file.map(|path| read_file(&path, file_options.thousands_separator)).transpose()?;
    let (wallet, store) = session.open_wallet()?;
    let destination = terms.get_destination(&wallet);
    let (amounts, request) = match rows {
        Some(rows) => {
            (list_amounts(&rows), Request::File { rows, from_nonce: file_options.from_nonce })
        }
        None => {
            let amount = amount.context("expected AMOUNT or --file")?;
            (vec![amount], Request::Single((destination.0, amount)))
        }
    };
    let (client, row_count) = (wallet.get_client(), amounts.len());
    let total = amounts.into_iter().fold(Amount::ZERO, Amount::saturating_add);
    let mean_amount = Amount(total.0 / row_count as u64);
    let fee =
        select_fee(client, terms.fee, client.quote_withdrawal_fee(row_count), mean_amount).await?;
    Order { session, wallet, store, request, fee, is_forced: false }.execute().await
}

pub async fn start_exit(session: &Session, arguments: ExitArguments) -> anyhow::Result<()> {
    let (key_file, client) = (session.load_key_file()?, session.get_client()?);
    let (store, client) = (session.open_store(&client), client.restrict_to_watchers()?);
    let wallet = build_wallet(client.clone(), &key_file, session.unlock_seed(&key_file)?);
    if let Some(receipt) = session.console.warn_on_error(load_newest_receipt(&store)).flatten() {
        client.offer_certificate(&receipt.certified_header).await;
    }
    let destination = arguments.terms.get_destination(&wallet);
    let fee = arguments.terms.fee.unwrap_or(client.get_parameters().min_withdrawal_fee);
    let request = match arguments.amount {
        Some(amount) => Request::Single((destination.0, amount)),
        None => {
            let mut runs = load_runs(session, &store).await?;
            let unpaid = wallet.recover_from_watchers().await;
            let unpaid = match unpaid.context("cannot ask the watchers for unpaid withdrawals") {
                result if runs.is_empty() => result?,
                result => session.console.warn_on_error(result).unwrap_or_default(),
            };
            runs.extend(Run::from_network(select_untracked(&store, unpaid, |it| it.nonce)?));
            if !runs.is_empty() {
                runs.iter_mut().try_for_each(|run| run.force_exit(&store))?;
                return finish_runs(session, &wallet, &store, runs).await;
            }
            Request::WholeBalance(destination)
        }
    };
    Order { session, wallet, store, request, fee, is_forced: true }.execute().await
}

impl Terms {
    fn get_destination(&self, wallet: &Wallet) -> OutputKey {
        self.destination.unwrap_or(wallet.get_base_key().get_output_key())
    }
}

impl Order<'_> {
    async fn execute(&self) -> anyhow::Result<()> {
        let Self { session, wallet, store, .. } = self;
        let Some(run) = self.prepare_run().await? else {
            return session.console.print_result(&json!({}), "Every row was withdrawn earlier.");
        };
        tokio::join!(finish_runs(session, wallet, store, vec![run]), ensure_spare(wallet, store)).0
    }

    /// The store is unlocked during the wait for connectors, so that other commands go on.
    /// Everything is therefore checked again before the signatures.
    async fn prepare_run(&self) -> anyhow::Result<Option<Run>> {
        let Self { session, store, .. } = self;
        let (mut spare, mut connectors) = (None::<SpareConnector>, Vec::new());
        loop {
            let lock = session.lock_store(store).await?;
            if let Some(run) = self.find_interrupted_run()? {
                return Ok(Some(run));
            }
            let account = wait_for_free_nonce(session, self.wallet.get_client(), store).await?;
            let rows = self.list_due_rows(&account).await?;
            if rows.is_empty() {
                return Ok(None);
            }
            let total =
                self.wallet.check_withdrawals(&account, &list_amounts(&rows), self.fee).await?;
            if connectors.is_empty() {
                self.confirm_rows(&rows, total)?;
                spare = take_spare(store, account.nonce)?;
            } else if spare.take().is_none_or(|spare| spare.is_usable_at(account.nonce)) {
                return self.sign_run(&rows, account.nonce, connectors).await.map(Some);
            }
            drop(lock);
            let obtained = self.obtain_connectors(spare, account.nonce, rows.len()).await;
            connectors = obtained.context("the withdrawal was not made, and no money has moved")?;
        }
    }

    /// Repeating an interrupted command finishes it.
    fn find_interrupted_run(&self) -> anyhow::Result<Option<Run>> {
        let (mut rows, is_file) = match &self.request {
            Request::Single(row) => (vec![*row], false),
            Request::File { rows, .. } => (rows.clone(), true),
            Request::WholeBalance(_) => return Ok(None),
        };
        rows.sort_unstable();
        let row_set: HashSet<_> = rows.iter().collect();
        for mut run in Run::load_all(&self.store)? {
            let mut signed: Vec<_> =
                run.withdrawals.iter().map(|pending| get_row(&pending.withdrawal)).collect();
            signed.sort_unstable();
            let nonce = run.withdrawals[0].nonce;
            if run.is_interrupted() && signed == rows && !has_payout_record(&self.store, nonce) {
                self.session.console.print_progress(
                    &json!({ "event": "resuming", "nonce": nonce }),
                    "An interrupted command signed the same. Finishing it, and paying nothing more.",
                );
                if self.is_forced {
                    run.force_exit(&self.store)?;
                }
                return Ok(Some(run));
            }
            // Two single withdrawals that run side by side are two payments.
            ensure!(
                !((is_file || run.is_interrupted())
                    && signed.iter().any(|it| row_set.contains(it))),
                "nothing was sent: an unfinished command has signed an equal withdrawal, from nonce \
                 {nonce} on; run `tovana wallet resume` first"
            );
        }
        Ok(None)
    }

    async fn list_due_rows(&self, account: &Account) -> anyhow::Result<Vec<Row>> {
        let client = self.wallet.get_client();
        match &self.request {
            Request::WholeBalance(destination) => {
                let WatcherAccount { account, min_balance } =
                    client.read_watcher_account(account.address).await?;
                ensure!(
                    min_balance == account.balance,
                    "nothing was sent: the watchers report balances from {min_balance} to {}; pass \
                     the AMOUNT",
                    account.balance
                );
                Ok(vec![(destination.0, account.balance.saturating_sub(self.fee).max(Amount(1)))])
            }
            Request::Single(row) => {
                let unpaid = self.list_unpaid_withdrawals().await?;
                let untracked = select_untracked(&self.store, unpaid, |it| it.nonce)?;
                if let Some(equal) = untracked.iter().find(|it| get_row(&it.withdrawal) == *row) {
                    bail!(
                        "nothing was sent: the network has an equal withdrawal with nonce {}, which \
                         is not paid yet; run `tovana wallet resume` first",
                        equal.nonce
                    );
                }
                Ok(vec![*row])
            }
            Request::File { rows, from_nonce } => {
                let (from_nonce, excluded) = (*from_nonce, NonceSet::default());
                let search =
                    Search { client, account, from_nonce, excluded, kind: RowKind::Withdrawal };
                let mut due_rows = Vec::new();
                for (row, sent) in rows.iter().zip(search.match_rows(rows).await?) {
                    match sent {
                        Some(sent) if !self.is_refunded(sent.action.nonce).await? => {}
                        _ => due_rows.push(*row),
                    }
                }
                Ok(due_rows)
            }
        }
    }

    async fn list_unpaid_withdrawals(&self) -> anyhow::Result<Vec<UnpaidWithdrawal>> {
        let (client, address) = (self.wallet.get_client(), self.wallet.get_address());
        if !self.is_forced {
            return Ok(client
                .list_unpaid_withdrawals(address, client.get_honest_threshold())
                .await?);
        }
        let recovered = self.wallet.recover_from_watchers().await?.into_iter();
        Ok(recovered
            .map(|it| UnpaidWithdrawal { nonce: it.nonce, withdrawal: it.withdrawal })
            .collect())
    }

    async fn is_refunded(&self, nonce: u64) -> anyhow::Result<bool> {
        let state = self.wallet.get_client().get_withdrawal_state(self.wallet.get_address(), nonce);
        Ok(state.await? == WithdrawalState::Refunded)
    }

    fn confirm_rows(&self, rows: &[Row], total: Amount) -> anyhow::Result<()> {
        let (console, fee, row_count) = (&self.session.console, self.fee, rows.len());
        let &[(key, amount)] = rows else {
            return console.confirm_payment(
                &json!({ "row_count": row_count, "fee": fee, "total": total }),
                format!("Withdrawing to {row_count} rows. Fee: {fee} each. Total debit: {total}."),
            );
        };
        let address = format_base_address(OutputKey(key));
        console.confirm_payment(
            &json!({ "amount": amount, "fee": fee, "destination": address }),
            format!("Withdrawing {amount} to {address}. Fee: {fee}. Total debit: {total}."),
        )
    }

    async fn obtain_connectors(
        &self,
        spare: Option<SpareConnector>,
        nonce: u64,
        count: usize,
    ) -> anyhow::Result<Vec<FinalConnector>> {
        let mut spares = Vec::from_iter(spare);
        spares.resize_with(count, || SpareConnector::generate(nonce));
        if !self.wallet.is_spare_final(&spares[count - 1]).await? {
            let text = "Waiting up to 6 base blocks for the withdrawal connector to be final.";
            self.session.console.print_progress(&json!({ "event": "requesting_connector" }), text);
        }
        Ok(try_join_all(spares.iter().map(|spare| self.wallet.obtain_connector(spare))).await?)
    }

    async fn sign_run(
        &self,
        rows: &[Row],
        first_nonce: u64,
        connectors: Vec<FinalConnector>,
    ) -> anyhow::Result<Run> {
        ensure!(rows.len() <= connectors.len(), "the account's history changed; try again");
        let tip = self.wallet.get_client().get_base_tip().await?;
        let mut withdrawals = Vec::new();
        for ((&(key, amount), connector), nonce) in rows.iter().zip(connectors).zip(first_nonce..) {
            let pending = self.wallet.sign_connector(
                connector,
                OutputKey(key),
                amount,
                self.fee,
                nonce,
                tip,
            )?;
            withdrawals.push(PendingWithdrawal { is_forced: self.is_forced, ..pending });
        }
        let run = Run::create(&self.store, withdrawals)?;
        let console = &self.session.console;
        let nonces = first_nonce..first_nonce + rows.len() as u64;
        console.warn_on_error(skip_nonces(&self.store, nonces));
        let text = "Signed. If interrupted, run `tovana wallet resume`.";
        console.print_progress(&json!({ "event": "signed", "nonce": first_nonce }), text);
        Ok(run)
    }
}

fn list_amounts(rows: &[Row]) -> Vec<Amount> {
    rows.iter().map(|(_, amount)| *amount).collect()
}

fn get_row(withdrawal: &Withdrawal) -> Row {
    (withdrawal.destination.0, withdrawal.amount)
}

fn read_file(path: &Path, thousands_separator: Option<char>) -> anyhow::Result<Vec<Row>> {
    let rows = read_rows(path, &["destination", "amount"], |row| {
        let destination = row.parse_cell_with("destination", parse_base_address)?;
        Ok((destination.0, row.parse_grouped_amount("amount", thousands_separator)?))
    })?;
    let (path, row_count) = (path.display(), rows.len());
    ensure!(
        (1..=MAX_BATCH_OPERATIONS).contains(&row_count),
        "{path} has {row_count} rows; expected 1 to {MAX_BATCH_OPERATIONS}"
    );
    Ok(rows)
}
