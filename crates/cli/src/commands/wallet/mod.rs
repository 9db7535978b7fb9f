//! `tovana wallet`: the user's side.

mod account;
mod base_coins;
mod cancel;
mod console;
mod deposit;
mod era;
mod fee;
mod hints;
mod history;
pub mod key_file;
mod keyed_send;
mod label;
mod new_watchers;
mod nonces;
mod payout;
mod payroll;
mod payroll_identity;
mod payroll_store;
mod receipts;
mod refused_transfers;
mod registry;
mod repeats;
mod send;
mod session;
mod setup;
mod spare;
pub mod statement;
mod store;
mod withdraw;
mod withdrawal_identity;
mod withdrawal_store;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context as _;
use futures::FutureExt as _;
use futures::stream::FuturesUnordered;
use tovana_protocol::Digest;

use self::session::Session;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten, next_help_heading = "Wallet options")]
    options: Options,
}

#[derive(clap::Args)]
struct Options {
    /// The wallet's directory [default: ~/.tovana/wallet]
    #[arg(long = "wallet", global = true, env = "TOVANA_WALLET", value_name = "DIR")]
    directory: Option<PathBuf>,
    /// The network file [default: the one given to `wallet new`]
    #[arg(long, global = true, env = "TOVANA_NETWORK", value_name = "FILE")]
    network: Option<PathBuf>,
    /// Read the passphrase from this file, not from TOVANA_PASSPHRASE or the terminal.
    #[arg(long, global = true, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
    /// Print the result as JSON, and progress and errors as JSON lines on standard error.
    #[arg(long, global = true)]
    json: bool,
    /// Do not ask for confirmation. Without a terminal, the wallet never asks.
    #[arg(long, short, global = true)]
    yes: bool,
    /// How long to retry a request to the side ledger.
    #[arg(long, global = true, value_name = "D", value_parser = humantime::parse_duration, default_value = "30s")]
    timeout: Duration,
    /// Accept this committee's takeover without a third of its predecessor, or without the watchers.
    #[arg(
        long,
        global = true,
        env = "TOVANA_TRUST_COMMITTEE",
        value_name = "DIGEST",
        value_delimiter = ','
    )]
    trust_committee: Vec<Digest>,
}

/// How `send` and `withdraw` read their `--file`. `clap` waives `requires` when the required option
/// conflicts with a given one, so each option also names that conflict.
#[derive(clap::Args)]
struct FileOptions {
    /// Count the account's payments from this nonce on, and no earlier ones, as rows of the file.
    #[arg(long, value_name = "NONCE", requires = "file", conflicts_with = "amount")]
    from_nonce: Option<u64>,
    /// Read "1,500" or "1.500" in the file as 1500. Without it, such an amount is an error.
    #[arg(long, value_name = "CHARACTER", requires = "file", conflicts_with = "amount", value_parser = label::parse_separator)]
    thousands_separator: Option<char>,
    /// Take each row's public reference from this column. Needs era 2.
    #[arg(long, value_name = "NAME", requires = "file", conflicts_with_all = ["amount", "reference"], value_parser = label::parse_column_name)]
    reference_column: Option<String>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a wallet, or restore one from its mnemonic.
    New(setup::NewArguments),
    /// Show the wallet's side and base addresses.
    Address,
    /// Show the mnemonic, from which `new --restore` recreates the wallet.
    Backup,
    /// Show the secret descriptor with which another wallet can spend the base coins.
    Descriptor,
    /// Replace the stored list of nodes with the network's current members.
    Refresh,
    /// Show the side balance, the base coins and unfinished work.
    Balance(account::BalanceArguments),
    /// Take base coins from a devnet's faucet.
    Faucet(deposit::FaucetArguments),
    /// Move base coins to the side balance.
    Deposit(deposit::DepositArguments),
    /// Pay an address, or every row of a payroll CSV.
    Send(send::Arguments),
    /// Pay a base ledger address from the base coins. Needs only the base ledger.
    SendBase(base_coins::SendArguments),
    /// Move side balance to the base ledger. It becomes a forced exit if no operator pays.
    Withdraw(withdraw::WithdrawArguments),
    /// Withdraw with only the base ledger and a watcher.
    Exit(withdraw::ExitArguments),
    /// Finish every interrupted transfer, deposit and withdrawal.
    Resume(deposit::Limits),
    /// End an unfinished payroll, so that its unpaid rows are never paid.
    Cancel(cancel::Arguments),
    /// List sent and received operations, newest first.
    History(history::HistoryArguments),
    /// List every change of the balance, oldest first, or export it as CSV.
    Statement(statement::Arguments),
    /// Print incoming payments as they become final.
    Watch(account::WatchArguments),
    /// Download an operation's receipt to a file.
    Receipt(receipts::ReceiptArguments),
    /// Verify a receipt file with no wallet. Only one that follows a takeover needs the network.
    Verify(receipts::VerifyArguments),
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let session = Session::new(arguments.options)?;
    use Command::{Balance, Cancel, Deposit, Exit, Refresh, Resume, Send, Withdraw};
    match &arguments.command {
        Send(arguments) if arguments.is_plain_transfer() => {
            era::follow_upgrade_if_due(&session).await
        }
        Balance(_) => era::follow_upgrade_if_due(&session).await,
        // With the rules of era 1, they would miss the keys and posted exits of era 2.
        Send(_) | Withdraw(_) | Cancel(_) => {
            era::follow_upgrade(&session).await.map_err(|it| session.console.report_error(it))?
        }
        Exit(arguments) if arguments.needs_era_2() => {
            era::follow_upgrade(&session).await.map_err(|it| session.console.report_error(it))?
        }
        // Any other exit must not depend on a node's answer.
        Refresh | Deposit(_) | Exit(_) | Resume(_) => drop(era::follow_upgrade(&session).await),
        _ => {}
    }
    let result = run_command(&session, arguments.command).await;
    session.save_hints();
    result.map_err(|error| session.console.report_error(error))
}

async fn run_command(session: &Session, command: Command) -> anyhow::Result<()> {
    match command {
        Command::New(arguments) => setup::create_wallet(session, &arguments).await,
        Command::Address => setup::show_addresses(session),
        Command::Backup => setup::show_mnemonic(session),
        Command::Descriptor => base_coins::show_descriptor(session),
        Command::Refresh => setup::refresh_nodes(session).await,
        Command::Balance(arguments) => account::show_balance(session, arguments).await,
        Command::Faucet(arguments) => deposit::request_coins(session, arguments).await,
        Command::Deposit(arguments) => deposit::start_deposit(session, arguments).await,
        Command::Send(arguments) => send::send_transfers(session, arguments).await,
        Command::SendBase(arguments) => base_coins::send_coins(session, arguments).await,
        Command::Withdraw(arguments) => withdraw::start_withdrawal(session, arguments).await,
        Command::Exit(arguments) => withdraw::start_exit(session, arguments).await,
        Command::Resume(limits) => resume_work(session, &limits).await,
        Command::Cancel(arguments) => cancel::cancel_payroll(session, arguments).await,
        Command::History(arguments) => history::show_history(session, arguments).await,
        Command::Statement(arguments) => statement::show_statement(session, arguments).await,
        Command::Watch(arguments) => account::watch_payments(session, arguments).await,
        Command::Receipt(arguments) => receipts::download_receipt(session, arguments).await,
        Command::Verify(arguments) => receipts::verify_receipt(session, &arguments).await,
    }
}

/// The kinds of work run side by side, and a failure of one does not abandon the others.
async fn resume_work(session: &Session, limits: &deposit::Limits) -> anyhow::Result<()> {
    let (address, client) = (session.load_key_file()?.address, session.get_client()?);
    let store = session.open_store(&client);
    let posted = client.list_posted_exits(address).await.map_err(Into::into);
    let posted = session.console.warn_on_error(posted).unwrap_or_default();
    let posted = withdrawal_store::merge_untracked(&store, posted, Vec::new())?;
    let has_work = !posted.is_empty() || !store.list_unfinished()?.is_empty();
    let unpaid = client.list_unpaid_withdrawals(address, client.get_honest_threshold()).await;
    let unpaid = match unpaid.context("cannot ask the network for unpaid withdrawals") {
        result if has_work => session.console.warn_on_error(result).unwrap_or_default(),
        result => result?,
    };
    let untracked =
        withdrawal_store::select_untracked(&store, unpaid, |it| (it.nonce, &it.withdrawal))?;
    if !has_work && untracked.is_empty() {
        return session.console.print_result(&serde_json::json!({}), "Nothing to resume.");
    }
    let (wallet, store) = session.open_wallet()?;
    let results = FuturesUnordered::from_iter([
        send::resume_transfers(session, wallet.clone(), &store).boxed_local(),
        base_coins::resume_payments(session, &wallet, &store).boxed_local(),
        deposit::resume_deposits(session, &wallet, &store, limits).boxed_local(),
        payout::resume_withdrawals(session, &wallet, &store, untracked, posted).boxed_local(),
    ]);
    session.console.merge_results(results).await
}
