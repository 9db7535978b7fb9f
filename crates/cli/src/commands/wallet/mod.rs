//! `tovana wallet`: the user's side.

mod account;
mod base_coins;
mod console;
mod deposit;
mod era;
mod error;
mod files;
mod hints;
mod history;
mod import;
pub mod key_file;
mod link;
mod lookup;
mod new_watchers;
mod options;
mod payment;
mod progress;
mod qr_code;
mod receipts;
mod registry;
mod report;
mod request;
mod resume;
mod send;
pub mod service;
pub mod session;
mod setup;
pub mod statement;
mod timer;
mod withdraw;

use std::path::PathBuf;
use std::time::Duration;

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
    /// How long `send`, `cancel` and `lookup` wait in all. Other commands wait this long for each
    /// request to the side ledger, and without limit for base blocks.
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
    /// Pay an address, a payment request, or every row of a payroll CSV.
    Send(send::Arguments),
    /// Ask for a payment with a `tovana:` URI or a QR code.
    #[command(subcommand)]
    Request(request::Command),
    /// Pay someone who has no account, with a link that she collects or you cancel.
    #[command(subcommand)]
    Link(link::Command),
    /// Pay a base ledger address from the base coins. Without --name, it needs only the base ledger.
    SendBase(base_coins::SendArguments),
    /// Move side balance to the base ledger. It becomes a forced exit if no operator pays.
    Withdraw(withdraw::WithdrawArguments),
    /// Withdraw with only the base ledger and a watcher.
    Exit(withdraw::ExitArguments),
    /// Finish one interrupted payment, or all of them.
    Resume(resume::Arguments),
    /// End a payment on every device, so that what is unpaid is never paid.
    Cancel(lookup::Arguments),
    /// Show whether a payment is open, paid or failed.
    Lookup(lookup::Arguments),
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
    let result = async {
        follow_era(&session, &arguments.command).await?;
        run_command(&session, arguments.command).await
    };
    let result = result.await;
    session.save_caches().await;
    result.map_err(|error| session.console.report_error(error))
}

async fn follow_era(session: &Session, command: &Command) -> anyhow::Result<()> {
    use Command::{Balance, Cancel, Deposit, Exit, Link, Lookup, Refresh, Resume, Send, Withdraw};
    let follow_upgrade = era::follow_upgrade(session);
    let follow_if_due = async |needs_keys| {
        session.timer.run_if(true, era::follow_upgrade_if_due(session, needs_keys)).await?
    };
    match command {
        Send(arguments) => follow_if_due(!arguments.is_plain_transfer()).await?,
        Link(link::Command::Exit { .. }) => drop(follow_upgrade.await),
        Link(_) | Cancel(_) | Lookup(_) => follow_if_due(true).await?,
        Balance(_) | Command::Request(request::Command::Lookup { .. }) => {
            follow_if_due(false).await?
        }
        Command::SendBase(arguments) if arguments.has_name() => follow_upgrade.await?,
        Withdraw(_) => follow_upgrade.await?,
        Exit(arguments) if arguments.needs_era_2() => follow_upgrade.await?,
        // Any other exit must not depend on a node's answer.
        Refresh | Deposit(_) | Exit(_) | Resume(_) => drop(follow_upgrade.await),
        _ => {}
    }
    Ok(())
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
        Command::Request(command) => request::run_command(session, command).await,
        Command::Link(command) => link::run_command(session, command).await,
        Command::SendBase(arguments) => base_coins::send_coins(session, arguments).await,
        Command::Withdraw(arguments) => withdraw::start_withdrawal(session, arguments).await,
        Command::Exit(arguments) => withdraw::start_exit(session, arguments).await,
        Command::Resume(arguments) => resume::resume_payments(session, arguments).await,
        Command::Cancel(arguments) => lookup::cancel_payment(session, arguments).await,
        Command::Lookup(arguments) => lookup::show_payment(session, arguments).await,
        Command::History(arguments) => history::show_history(session, arguments).await,
        Command::Statement(arguments) => statement::show_statement(session, arguments).await,
        Command::Watch(arguments) => account::watch_payments(session, arguments).await,
        Command::Receipt(arguments) => receipts::download_receipt(session, arguments).await,
        Command::Verify(arguments) => receipts::verify_receipt(session, &arguments).await,
    }
}
