//! `withdraw` and `exit`, up to the signatures.

use std::cell::RefCell;
use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use futures::{StreamExt as _, TryStreamExt as _, stream};
use serde_json::json;
use tovana_client::api::batch::MAX_BATCH_OPERATIONS;
use tovana_client::api::{Account, WithdrawalState};
use tovana_client::{
    Client, FinalConnector, IdempotencyKey, PaymentLabel, PendingWithdrawal, SpareConnector,
    Wallet, WatcherAccount, WithdrawalLocks, WithdrawalRow,
};
use tovana_protocol::Amount;
use tovana_protocol::base::OutputKey;
use tovana_spreadsheet::parse_amount;

use super::FileOptions;
use super::fee::explain_fee_error;
use super::label::LabelOptions;
use super::nonces::{NonceSet, wait_for_free_nonce};
use super::payout::{finish_runs, load_runs, recover_withdrawals};
use super::receipts::load_newest_receipt;
use super::repeats::{Row, RowKind, Search};
use super::session::{Session, build_wallet};
use super::spare::{ensure_spare, skip_nonces, take_spare};
use super::store::Store;
use super::withdrawal_identity::{Request, check_untracked_rows};
use super::withdrawal_store::{Run, list_withdrawals, merge_untracked};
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

struct Order<'a> {
    session: &'a Session,
    wallet: Wallet,
    store: Store,
    request: Request,
    /// Not split, and without keys. For the whole balance, one row whose amount is not yet known.
    rows: Vec<WithdrawalRow>,
    /// `None` stands for the quote. Only a row that is due needs one, so congestion stops no repeat.
    fee: Option<Amount>,
    is_forced: bool,
    /// The nonces with which earlier commands have withdrawn rows.
    earlier_nonces: RefCell<HashSet<u64>>,
}

pub async fn start_withdrawal(
    session: &Session,
    WithdrawArguments { amount, file, file_options, terms }: WithdrawArguments,
) -> anyhow::Result<()> {
    let client = session.get_client()?;
    let label = terms.label.build_label(&client)?;
    terms.label.check_key_text(session).await?;
    let file_rows =
        file.map(|path| read_file(&client, &path, &file_options, &label)).transpose()?;
    ensure!(
        label.key.is_none() || file_options.from_nonce.is_none(),
        "--idempotency-key decides which rows are withdrawn; omit --from-nonce"
    );
    let (wallet, store) = session.open_wallet()?;
    let request = match (label.key, &file_rows) {
        (Some(key), _) => Request::Keyed { key, is_file: file_rows.is_some() },
        (None, Some(_)) => Request::File { from_nonce: file_options.from_nonce },
        (None, None) => Request::Single,
    };
    let label = PaymentLabel { key: None, ..label };
    let build_row =
        |amount| vec![WithdrawalRow { destination: terms.get_destination(&wallet), amount, label }];
    let rows = file_rows.or(amount.map(build_row)).context("expected AMOUNT or --file")?;
    let (fee, is_forced, earlier_nonces) = (terms.fee, false, RefCell::default());
    Order { session, wallet, store, request, rows, fee, is_forced, earlier_nonces }.execute().await
}

pub async fn start_exit(session: &Session, arguments: ExitArguments) -> anyhow::Result<()> {
    let (key_file, client) = (session.load_key_file()?, session.get_client()?);
    let (store, client) = (session.open_store(&client), client.restrict_to_watchers()?);
    let wallet =
        build_wallet(client.clone(), store.clone(), &key_file, session.unlock_seed(&key_file)?);
    if let Some(receipt) = session.console.warn_on_error(load_newest_receipt(&store)).flatten() {
        client.offer_certificate(&receipt.certified_header).await;
    }
    let destination = arguments.terms.get_destination(&wallet);
    let fee = arguments.terms.fee.or(Some(client.get_parameters().min_withdrawal_fee));
    let label = arguments.terms.label.build_label(&client)?;
    arguments.terms.label.check_key_text(session).await?;
    let request = match arguments.amount {
        Some(_) => label.key.map_or(Request::Single, |key| Request::Keyed { key, is_file: false }),
        None => {
            ensure!(label.key.is_none(), "--idempotency-key needs an AMOUNT");
            let mut runs = load_runs(session, &store).await?;
            // A revocation needs a quorum, a comparison the history, and a final failure every live
            // watcher. An exit must need none of them.
            runs.retain(|run| !run.revocations.are_other_rows_finished);
            let untracked = recover_exits(&wallet, &store).await;
            let untracked =
                match untracked.context("cannot ask the watchers for unpaid withdrawals") {
                    result if runs.is_empty() => result?,
                    result => session.console.warn_on_error(result).unwrap_or_default(),
                };
            runs.extend(Run::from_network(untracked));
            if !runs.is_empty() {
                let mut withdrawals = runs.iter().flat_map(|run| &run.withdrawals);
                let check = withdrawals.try_for_each(|it| arguments.terms.check_signed_terms(it));
                runs.iter_mut().try_for_each(|run| run.force_exit(&store))?;
                return finish_runs(session, &wallet, &store, runs).await.and(check);
            }
            Request::WholeBalance
        }
    };
    let amount = arguments.amount.unwrap_or_default();
    let rows =
        vec![WithdrawalRow { destination, amount, label: PaymentLabel { key: None, ..label } }];
    let (is_forced, earlier_nonces) = (true, RefCell::default());
    Order { session, wallet, store, request, rows, fee, is_forced, earlier_nonces }.execute().await
}

/// Lists the unpaid withdrawals of other directories, with only the watchers' help.
async fn recover_exits(wallet: &Wallet, store: &Store) -> anyhow::Result<Vec<PendingWithdrawal>> {
    let posted = wallet.get_client().list_posted_exits(wallet.get_address()).await?;
    merge_untracked(store, posted, wallet.recover_from_watchers().await?)
}

impl ExitArguments {
    pub fn needs_era_2(&self) -> bool {
        let LabelOptions { reference, idempotency_key } = &self.terms.label;
        idempotency_key.is_some() || reference.as_ref().is_some_and(|text| !text.is_empty())
    }
}

impl Terms {
    /// Fails if an option differs from `pending`, whose signature fixes its terms.
    fn check_signed_terms(&self, pending: &PendingWithdrawal) -> anyhow::Result<()> {
        let PendingWithdrawal { withdrawal, label, .. } = pending;
        ensure!(
            self.destination.is_none_or(|destination| destination == withdrawal.destination)
                && self.fee.is_none_or(|fee| fee == withdrawal.fee)
                && self.label.reference.as_ref().is_none_or(|it| label.reference.starts_with(it)),
            "`exit` has finished the earlier withdrawal of {} to {} with fee {} and reference {:?}, \
             which --to, --fee and --reference cannot change; repeat it for the rest of the balance",
            withdrawal.amount,
            format_base_address(withdrawal.destination),
            withdrawal.fee,
            label.reference
        );
        Ok(())
    }

    fn get_destination(&self, wallet: &Wallet) -> OutputKey {
        self.destination.unwrap_or(wallet.get_base_key().get_output_key())
    }
}

impl Order<'_> {
    async fn execute(&self) -> anyhow::Result<()> {
        let Self { session, wallet, store, .. } = self;
        let mut has_result = false;
        while let Some(run) = self.prepare_run().await? {
            // The file may have gained rows since the interrupted command.
            let list_terms = |rows: &[_]| wallet.get_client().list_withdrawal_terms(rows);
            let is_last =
                !run.is_interrupted || list_terms(&run.list_rows()) == list_terms(&self.rows);
            let finish = finish_runs(session, wallet, store, vec![run]);
            tokio::join!(finish, ensure_spare(wallet, store)).0?;
            has_result = true;
            if is_last {
                break;
            }
        }
        if let Some(run) = self.recover_earlier_rows().await? {
            return finish_runs(session, wallet, store, vec![run]).await;
        }
        let (value, text) = (json!({ "is_repeat": true }), "Every row was withdrawn earlier.");
        if has_result { Ok(()) } else { session.console.print_result(&value, text) }
    }

    /// Returns the rows that another directory has withdrawn, and that are not paid yet. No process
    /// may be left to force their exits.
    async fn recover_earlier_rows(&self) -> anyhow::Result<Option<Run>> {
        if self.earlier_nonces.borrow().is_empty() {
            return Ok(None);
        }
        let mut unpaid = self.recover_untracked(&self.wallet).await?;
        unpaid.retain(|pending| self.earlier_nonces.borrow().contains(&pending.nonce));
        unpaid.iter_mut().for_each(|pending| pending.is_forced = self.is_forced);
        Ok(Run::from_network(unpaid).map(Run::mark_as_repeat))
    }

    async fn recover_untracked(&self, wallet: &Wallet) -> anyhow::Result<Vec<PendingWithdrawal>> {
        match self.is_forced {
            true => recover_exits(wallet, &self.store).await,
            false => recover_withdrawals(wallet, &self.store).await,
        }
    }

    /// The store is unlocked during the wait for connectors, so that other commands go on.
    /// Everything is therefore checked again before the signatures.
    async fn prepare_run(&self) -> anyhow::Result<Option<Run>> {
        let Self { session, store, .. } = self;
        let (mut spare, mut connectors) = (None::<SpareConnector>, Vec::new());
        let mut selected_fee = self.fee;
        loop {
            let lock = session.lock_store(store).await?;
            if let Some(run) = self.find_interrupted_run(!connectors.is_empty())? {
                return Ok(Some(run));
            }
            let (wallet, mut locks) = match connectors.is_empty() {
                true => (self.wallet.clone(), WithdrawalLocks::default()),
                false => self.select_row_locks().await.context("nothing was sent")?,
            };
            let client = wallet.get_client();
            let account = wait_for_free_nonce(session, client, store).await?;
            let rows = self.list_due_rows(&wallet, &account, &mut locks).await?;
            if rows.is_empty() {
                return Ok(None);
            }
            let fee = client.select_withdrawal_fee(selected_fee, &rows).await;
            let fee = *selected_fee.insert(fee.map_err(explain_fee_error)?);
            let total = self.wallet.check_withdrawals(&account, &rows, fee).await?;
            if connectors.is_empty() {
                self.confirm_rows(&rows, fee, total)?;
                spare = take_spare(store, account.nonce)?;
            } else if spare.take().is_none_or(|spare| spare.is_usable_at(account.nonce)) {
                if self.request == Request::WholeBalance {
                    // This may repeat an expired exit whose execution is hidden, so both share a lock.
                    let (mut concurrent, tip) =
                        (list_withdrawals(store)?, client.get_base_tip().await?);
                    concurrent.retain(|pending| pending.withdrawal.connector_deadline > tip);
                    locks = client.select_row_locks(account.address, &rows, &concurrent).await?;
                }
                return self.sign_run(&rows, fee, account.nonce, connectors, locks).await.map(Some);
            }
            drop(lock);
            let obtained = self.obtain_connectors(spare, account.nonce, &rows, fee).await;
            connectors = obtained.context("the withdrawal was not made, and no money has moved")?;
        }
    }

    /// Returns the locks of a request without a key, and the wallet with which to compare its rows with
    /// earlier withdrawals afterwards. A silent watcher stops only rows that the ledger could pay twice.
    async fn select_row_locks(&self) -> anyhow::Result<(Wallet, WithdrawalLocks)> {
        let (client, sender) = (self.wallet.get_client(), self.wallet.get_address());
        let concurrent = match self.request {
            Request::Single => list_withdrawals(&self.store)?,
            Request::File { .. } => Vec::new(),
            Request::Keyed { .. } | Request::WholeBalance => {
                return Ok((self.wallet.clone(), WithdrawalLocks::default()));
            }
        };
        let parts = client.split_withdrawals(&self.rows)?;
        let locks = client.select_row_locks(sender, &parts, &concurrent).await?;
        if client.has_payment_identities() && locks.has_first_row_locks() {
            return Ok((self.wallet.clone(), locks));
        }
        let wallet = self.wallet.clone().require_every_watcher();
        let locks = wallet.get_client().select_row_locks(sender, &parts, &concurrent).await?;
        Ok((wallet, locks))
    }

    /// Repeating an interrupted command finishes it. `is_quoted` says that this one began as a new payment.
    fn find_interrupted_run(&self, is_quoted: bool) -> anyhow::Result<Option<Run>> {
        let Self { session, wallet, store, .. } = self;
        let Some(mut run) = self.request.find_repeated_run(wallet, store, &self.rows)? else {
            return Ok(None);
        };
        ensure!(
            !(is_quoted && self.request == Request::Single),
            "nothing was sent: another command with an equal withdrawal has been interrupted; run \
             `tovana wallet resume` first"
        );
        session.console.print_progress(
            &json!({ "event": "resuming", "nonce": run.withdrawals[0].nonce }),
            "An interrupted command signed the same. Finishing it, and paying it once.",
        );
        if self.is_forced {
            run.force_exit(store)?;
        }
        Ok(Some(run))
    }

    /// Returns the parts that are not withdrawn yet, with their keys. A keyed request sets `locks`.
    async fn list_due_rows(
        &self,
        wallet: &Wallet,
        account: &Account,
        locks: &mut WithdrawalLocks,
    ) -> anyhow::Result<Vec<WithdrawalRow>> {
        let (client, mut rows) = (wallet.get_client(), self.rows.clone());
        match self.request {
            Request::Keyed { key, .. } => {
                let assign = client.assign_withdrawal_keys(account.address, key, &mut rows);
                *locks = assign.await.context("nothing was sent")?;
                Ok(self.partition_by_key_use(&rows).await?.0)
            }
            Request::WholeBalance => {
                let next_nonce = account.nonce;
                let WatcherAccount { account, min_balance } =
                    client.read_watcher_account(account.address).await?;
                ensure!(
                    account.nonce >= next_nonce,
                    "nothing was sent: the watchers' balance of {} lacks this wallet's payments with \
                     nonces {} to {}, whose funds the exit would take; try again once they have \
                     settled, or pass the AMOUNT that they left",
                    account.balance,
                    account.nonce,
                    next_nonce - 1
                );
                ensure!(
                    min_balance == account.balance,
                    "nothing was sent: the watchers report balances from {min_balance} to {}; pass \
                     the AMOUNT",
                    account.balance
                );
                let fee = client.select_withdrawal_fee(self.fee, &rows).await?;
                rows[0].amount =
                    client.compute_withdrawable_amount(account.balance, fee).max(Amount(1));
                Ok(client.split_withdrawals(&rows)?)
            }
            Request::Single => {
                let parts = client.split_withdrawals(&rows)?;
                let untracked = self.recover_untracked(wallet).await?;
                check_untracked_rows(&self.wallet, &parts, &untracked).map(|()| parts)
            }
            Request::File { from_nonce } => {
                self.list_due_file_rows(wallet, account, from_nonce).await
            }
        }
    }

    async fn list_due_file_rows(
        &self,
        wallet: &Wallet,
        account: &Account,
        from_nonce: Option<u64>,
    ) -> anyhow::Result<Vec<WithdrawalRow>> {
        let (client, mut rows) = (wallet.get_client(), self.rows.clone());
        // A withdrawal of era 2 outlives its nonce, so only a key stops devices that start at once.
        if client.has_payment_identities() {
            let key = from_nonce
                .map_or_else(|| WithdrawalRow::hash_rows(&rows), IdempotencyKey::from_first_nonce);
            let assign = client.assign_slots(account.address, key, &mut rows);
            assign.await.context("nothing was sent")?;
        }
        let (parts, keyed_parts, excluded) = match from_nonce {
            Some(_) => self.partition_by_key_use(&rows).await?,
            None => (client.split_withdrawals(&rows)?, Vec::new(), NonceSet::default()),
        };
        let posted = client.list_posted_exits(account.address).await?;
        let (first_nonce, kind, key, name) = (from_nonce, RowKind::Withdrawal, None, None);
        let search = Search {
            client,
            account,
            from_nonce,
            first_nonce,
            excluded,
            kind,
            key,
            name,
            cancellation: None,
        };
        let list_terms = |parts: &[WithdrawalRow]| Vec::from_iter(parts.iter().map(get_terms));
        let matches =
            search.match_withdrawals(&list_terms(&parts), &list_terms(&keyed_parts)).await?;
        let mut due_rows = Vec::new();
        for (part, sent) in parts.iter().zip(matches) {
            match sent {
                Some(sent) if !self.is_refunded(sent.action.nonce).await? => {
                    let references = [sent.action.action.get_reference(), &part.label.reference];
                    ensure!(
                        references[0] == references[1] || references.contains(&""),
                        "nothing was sent: the withdrawal with nonce {} equals a row, but their \
                         references are {references:?}; withdraw only the rows that `tovana wallet \
                         statement` lacks, under a new --idempotency-key",
                        sent.action.nonce
                    );
                    self.earlier_nonces.borrow_mut().insert(sent.action.nonce);
                }
                _ => due_rows.push(part.clone()),
            }
        }
        ensure!(
            from_nonce.is_some() || self.partition_by_key_use(&rows).await?.1.is_empty(),
            "nothing was sent: this account has withdrawn the same rows before; to pay them again, \
             pass a new --idempotency-key"
        );
        let untracked = merge_untracked(&self.store, posted, Vec::new())?;
        check_untracked_rows(&self.wallet, &due_rows, &untracked).map(|()| due_rows)
    }

    /// Splits `rows`. Returns the parts whose keys are unused, the others, and the others' nonces.
    async fn partition_by_key_use(
        &self,
        rows: &[WithdrawalRow],
    ) -> anyhow::Result<(Vec<WithdrawalRow>, Vec<WithdrawalRow>, NonceSet)> {
        let (client, sender) = (self.wallet.get_client(), self.wallet.get_address());
        let parts = client.split_withdrawals(rows)?;
        let reads = Vec::from_iter(parts.iter().map(|it| client.find_keyed_withdrawal(sender, it)));
        let nonces: Vec<_> = stream::iter(reads)
            .buffered(CONCURRENT_READ_COUNT)
            .try_collect()
            .await
            .context("nothing was sent")?;
        let (mut due_parts, mut keyed_parts) = (Vec::new(), Vec::new());
        for (part, &nonce) in parts.into_iter().zip(&nonces) {
            let Some(nonce) = nonce else {
                due_parts.push(part);
                continue;
            };
            ensure!(
                !self.is_refunded(nonce).await?,
                "nothing was sent: the withdrawal of {} with nonce {nonce} was refunded; withdraw \
                 it by itself, under a new key",
                part.amount
            );
            let value =
                json!({ "event": "withdrawn_earlier", "nonce": nonce, "amount": part.amount });
            self.session.console.print_progress(
                &value,
                format!("Nonce {nonce} has withdrawn {} under this key.", part.amount),
            );
            self.earlier_nonces.borrow_mut().insert(nonce);
            keyed_parts.push(part);
        }
        let mut used_nonces = NonceSet::default();
        used_nonces.insert_all(nonces.into_iter().flatten());
        Ok((due_parts, keyed_parts, used_nonces))
    }

    async fn is_refunded(&self, nonce: u64) -> anyhow::Result<bool> {
        let state = self.wallet.get_client().get_withdrawal_state(self.wallet.get_address(), nonce);
        Ok(state.await? == WithdrawalState::Refunded)
    }

    fn confirm_rows(
        &self,
        rows: &[WithdrawalRow],
        fee: Amount,
        total: Amount,
    ) -> anyhow::Result<()> {
        let (console, row_count) = (&self.session.console, rows.len());
        let fee = self.wallet.get_client().compute_withdrawal_fee(fee, &rows[0].label);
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
        rows: &[WithdrawalRow],
        fee: Amount,
    ) -> anyhow::Result<Vec<FinalConnector>> {
        let (mut spares, count) = (Vec::from_iter(spare), rows.len());
        spares.resize_with(count, || SpareConnector::generate(nonce));
        if !self.wallet.is_spare_final(&spares[count - 1]).await? {
            let text = "Waiting up to 6 base blocks for the withdrawal connector to be final.";
            self.session.console.print_progress(&json!({ "event": "requesting_connector" }), text);
        }
        Ok(self.wallet.obtain_connectors(&spares, rows, fee).await?)
    }

    async fn sign_run(
        &self,
        rows: &[WithdrawalRow],
        fee: Amount,
        mut first_nonce: u64,
        connectors: Vec<FinalConnector>,
        locks: WithdrawalLocks,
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
        let mut withdrawals = self.wallet.sign_rows(rows, connectors, fee, first_nonce).await?;
        withdrawals.iter_mut().for_each(|pending| pending.is_forced = self.is_forced);
        locks.assign_locks(&mut withdrawals);
        let run = Run::create(&self.store, withdrawals, self.request.get_identity())?;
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
    let rows: Vec<_> = rows.into_iter().map(build_row).collect();
    let (path, row_count) = (path.display(), rows.len());
    ensure!(
        (1..=MAX_BATCH_OPERATIONS).contains(&row_count),
        "{path} has {row_count} rows; expected 1 to {MAX_BATCH_OPERATIONS}"
    );
    Ok(rows)
}
