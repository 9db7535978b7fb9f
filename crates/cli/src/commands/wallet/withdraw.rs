//! `withdraw` and `exit`, up to the signatures.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, bail, ensure};
use futures::future::try_join_all;
use futures::{StreamExt as _, TryStreamExt as _, stream};
use serde_json::json;
use tovana_client::api::batch::MAX_BATCH_OPERATIONS;
use tovana_client::api::{Account, UnpaidWithdrawal, WithdrawalState};
use tovana_client::{
    Client, FinalConnector, PaymentLabel, PendingWithdrawal, SpareConnector, Wallet,
    WatcherAccount, WithdrawalRow,
};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Amount, Withdrawal};
use tovana_spreadsheet::parse_amount;

use super::FileOptions;
use super::fee::explain_fee_error;
use super::history::has_payout_record;
use super::label::LabelOptions;
use super::nonces::{NonceSet, wait_for_free_nonce};
use super::payout::{finish_runs, load_runs};
use super::receipts::load_newest_receipt;
use super::repeats::{Row, RowKind, Search};
use super::session::{Session, build_wallet};
use super::spare::{ensure_spare, skip_nonces, take_spare};
use super::store::Store;
use super::withdrawal_store::{Run, list_withdrawals, select_untracked};
use crate::base_address::{format_base_address, parse_base_address};

const CONCURRENT_READ_COUNT: usize = 16;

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
    #[command(flatten)]
    label: LabelOptions,
}

/// How the wallet tells a repeat from a new withdrawal.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Request {
    Single,
    WholeBalance,
    File {
        from_nonce: Option<u64>,
    },
    /// The user gave an idempotency key.
    Keyed,
}

struct Order<'a> {
    session: &'a Session,
    wallet: Wallet,
    store: Store,
    request: Request,
    /// Within the ledger's limit. For the whole balance, one row whose amount is not yet known.
    rows: Vec<WithdrawalRow>,
    fee: Amount,
    is_forced: bool,
}

pub async fn start_withdrawal(
    session: &Session,
    WithdrawArguments { amount, file, file_options, terms }: WithdrawArguments,
) -> anyhow::Result<()> {
    let client = session.get_client()?;
    let label = terms.label.build_label(&client)?;
    let file_rows =
        file.map(|path| read_file(&client, &path, &file_options, &label)).transpose()?;
    let (wallet, store) = session.open_wallet()?;
    let request = match (label.key, &file_rows) {
        (Some(_), _) => Request::Keyed,
        (None, Some(_)) => Request::File { from_nonce: file_options.from_nonce },
        (None, None) => Request::Single,
    };
    let build_row =
        |amount| vec![WithdrawalRow { destination: terms.get_destination(&wallet), amount, label }];
    let rows = client.split_withdrawals(
        &file_rows.or(amount.map(build_row)).context("expected AMOUNT or --file")?,
    )?;
    let fee = client.select_withdrawal_fee(terms.fee, &rows).await.map_err(explain_fee_error)?;
    Order { session, wallet, store, request, rows, fee, is_forced: false }.execute().await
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
    let label = arguments.terms.label.build_label(&client)?;
    let request = match arguments.amount {
        Some(_) if label.key.is_some() => Request::Keyed,
        Some(_) => Request::Single,
        None => {
            ensure!(label.key.is_none(), "--idempotency-key needs an AMOUNT");
            let mut runs = load_runs(session, &store).await?;
            let unpaid = wallet.recover_from_watchers().await;
            let unpaid = match unpaid.context("cannot ask the watchers for unpaid withdrawals") {
                result if runs.is_empty() => result?,
                result => session.console.warn_on_error(result).unwrap_or_default(),
            };
            runs.extend(Run::from_network(select_untracked(&store, unpaid, |it| {
                (it.nonce, &it.withdrawal)
            })?));
            if !runs.is_empty() {
                runs.iter_mut().try_for_each(|run| run.force_exit(&store))?;
                return finish_runs(session, &wallet, &store, runs).await;
            }
            Request::WholeBalance
        }
    };
    let amount = arguments.amount.unwrap_or_default();
    let rows = client.split_withdrawals(&[WithdrawalRow { destination, amount, label }])?;
    Order { session, wallet, store, request, rows, fee, is_forced: true }.execute().await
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
            return session
                .console
                .print_result(&json!({ "is_repeat": true }), "Every row was withdrawn earlier.");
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
            let total = self.wallet.check_withdrawals(&account, &rows, self.fee).await?;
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
        if self.request == Request::WholeBalance {
            return Ok(None);
        }
        let mut rows = self.rows.clone();
        rows.sort_unstable();
        let row_set: HashSet<_> = rows.iter().map(get_terms).collect();
        for mut run in Run::load_all(&self.store)? {
            let mut signed: Vec<_> =
                run.withdrawals.iter().map(PendingWithdrawal::get_row).collect();
            signed.sort_unstable();
            let PendingWithdrawal { nonce, ref withdrawal, .. } = run.withdrawals[0];
            if run.is_interrupted()
                && signed == rows
                && !has_payout_record(&self.store, nonce, withdrawal)
            {
                self.session.console.print_progress(
                    &json!({ "event": "resuming", "nonce": nonce }),
                    "An interrupted command signed the same. Finishing it, and paying nothing more.",
                );
                if self.is_forced {
                    run.force_exit(&self.store)?;
                }
                return Ok(Some(run));
            }
            let may_be_repeat = match self.request {
                Request::Keyed => false,
                Request::File { .. } => true,
                // Two single withdrawals that run side by side are two payments.
                Request::Single | Request::WholeBalance => run.is_interrupted(),
            };
            ensure!(
                !(may_be_repeat && signed.iter().any(|it| row_set.contains(&get_terms(it)))),
                "nothing was sent: an unfinished command has signed an equal withdrawal, from nonce \
                 {nonce} on; run `tovana wallet resume` first"
            );
        }
        Ok(None)
    }

    async fn list_due_rows(&self, account: &Account) -> anyhow::Result<Vec<WithdrawalRow>> {
        let (client, rows) = (self.wallet.get_client(), &self.rows);
        match self.request {
            Request::Keyed => self.list_rows_with_unused_keys().await,
            Request::WholeBalance => {
                let WatcherAccount { account, min_balance } =
                    client.read_watcher_account(account.address).await?;
                ensure!(
                    min_balance == account.balance,
                    "nothing was sent: the watchers report balances from {min_balance} to {}; pass \
                     the AMOUNT",
                    account.balance
                );
                let amount =
                    client.compute_withdrawable_amount(account.balance, self.fee).max(Amount(1));
                Ok(client.split_withdrawals(&[WithdrawalRow { amount, ..rows[0].clone() }])?)
            }
            Request::Single => {
                let unpaid = self.list_unpaid_withdrawals().await?;
                let untracked =
                    select_untracked(&self.store, unpaid, |it| (it.nonce, &it.withdrawal))?;
                let is_equal =
                    |it: &Withdrawal| (it.destination.0, it.amount) == get_terms(&rows[0]);
                if let Some(equal) = untracked.iter().find(|it| is_equal(&it.withdrawal)) {
                    bail!(
                        "nothing was sent: the network has an equal withdrawal with nonce {}, which \
                         is not paid yet; run `tovana wallet resume` first",
                        equal.nonce
                    );
                }
                Ok(rows.clone())
            }
            Request::File { from_nonce } => {
                let (terms, excluded) =
                    (Vec::from_iter(rows.iter().map(get_terms)), NonceSet::default());
                let search =
                    Search { client, account, from_nonce, excluded, kind: RowKind::Withdrawal };
                let mut due_rows = Vec::new();
                for (row, sent) in rows.iter().zip(search.match_rows(&terms).await?) {
                    match sent {
                        Some(sent) if !self.is_refunded(sent.action.nonce).await? => {}
                        _ => due_rows.push(row.clone()),
                    }
                }
                ensure!(
                    self.list_rows_with_unused_keys().await?.len() == rows.len(),
                    "nothing was sent: this account has withdrawn the same rows before; to pay them \
                     again, pass a new --idempotency-key"
                );
                Ok(due_rows)
            }
        }
    }

    async fn list_rows_with_unused_keys(&self) -> anyhow::Result<Vec<WithdrawalRow>> {
        let (client, sender) = (self.wallet.get_client(), self.wallet.get_address());
        let reads =
            Vec::from_iter(self.rows.iter().map(|row| client.find_keyed_withdrawal(sender, row)));
        let nonces: Vec<_> = stream::iter(reads)
            .buffered(CONCURRENT_READ_COUNT)
            .try_collect()
            .await
            .context("nothing was sent")?;
        let mut due_rows = Vec::new();
        for (row, nonce) in self.rows.iter().zip(nonces) {
            let Some(nonce) = nonce else {
                due_rows.push(row.clone());
                continue;
            };
            ensure!(
                !self.is_refunded(nonce).await?,
                "nothing was sent: the withdrawal with this key and nonce {nonce} was refunded; \
                 withdraw it by itself, under a new key"
            );
            let value =
                json!({ "event": "withdrawn_earlier", "nonce": nonce, "amount": row.amount });
            self.session.console.print_progress(
                &value,
                format!("Nonce {nonce} has withdrawn {} under this key.", row.amount),
            );
        }
        Ok(due_rows)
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

    fn confirm_rows(&self, rows: &[WithdrawalRow], total: Amount) -> anyhow::Result<()> {
        let (console, row_count) = (&self.session.console, rows.len());
        let fee = self.wallet.get_client().compute_withdrawal_fee(self.fee, &rows[0].label);
        let &[WithdrawalRow { destination, amount, .. }] = rows else {
            return console.confirm_payment(
                &json!({ "row_count": row_count, "fee": fee, "total": total }),
                format!("Making {row_count} withdrawals. Fee: {fee} each. Total debit: {total}."),
            );
        };
        let address = format_base_address(destination);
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
        rows: &[WithdrawalRow],
        mut first_nonce: u64,
        connectors: Vec<FinalConnector>,
    ) -> anyhow::Result<Run> {
        ensure!(rows.len() <= connectors.len(), "the account's history changed; try again");
        // Exits of era 2 need not wait for each other, but a pending one blocks its own nonce.
        if self.is_forced
            && self.wallet.get_client().get_rules().identifies_withdrawals_by_connector()
        {
            first_nonce = list_withdrawals(&self.store)?
                .iter()
                .map(|it| it.nonce + 1)
                .fold(first_nonce, u64::max);
        }
        let mut withdrawals =
            self.wallet.sign_rows(rows, connectors, self.fee, first_nonce).await?;
        withdrawals.iter_mut().for_each(|pending| pending.is_forced = self.is_forced);
        let run = Run::create(&self.store, withdrawals)?;
        let console = &self.session.console;
        let nonces = first_nonce..first_nonce + rows.len() as u64;
        console.warn_on_error(skip_nonces(&self.store, nonces));
        let text = "Signed. If interrupted, run `tovana wallet resume`.";
        console.print_progress(&json!({ "event": "signed", "nonce": first_nonce }), text);
        Ok(run)
    }
}

fn get_terms(row: &WithdrawalRow) -> Row {
    (row.destination.0, row.amount)
}

fn read_file(
    client: &Client,
    path: &Path,
    options: &FileOptions,
    label: &PaymentLabel,
) -> anyhow::Result<Vec<WithdrawalRow>> {
    let rows = options.read_payments(client, path, &label.reference, "destination", |text| {
        Ok(parse_base_address(text)?)
    })?;
    let build_row = |(destination, amount, reference)| WithdrawalRow {
        destination,
        amount,
        label: PaymentLabel { reference, key: None },
    };
    let mut rows: Vec<_> = rows.into_iter().map(build_row).collect();
    let (path, row_count) = (path.display(), rows.len());
    ensure!(
        (1..=MAX_BATCH_OPERATIONS).contains(&row_count),
        "{path} has {row_count} rows; expected 1 to {MAX_BATCH_OPERATIONS}"
    );
    // With no key from the user, the rows are the key, which stops two devices that start at once.
    let is_keyed = client.has_payment_identities() && options.from_nonce.is_none();
    if let Some(key) = label.key.or(is_keyed.then(|| WithdrawalRow::hash_rows(&rows))) {
        WithdrawalRow::assign_keys(&mut rows, key);
    }
    Ok(rows)
}
