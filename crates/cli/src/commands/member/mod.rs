//! `tovana member`: the seat and the money of a running node.

mod leave;
mod repeats;
mod report;
mod send;

use std::io::IsTerminal as _;
use std::net::SocketAddr;
use std::path::PathBuf;

use serde::Serialize;
use tovana_client::api::HostPort;
use tovana_ledger::MemberStatus;
use tovana_node::NodeAdminClient;
use tovana_node::membership::{MembershipChange, MembershipStatus};
use tovana_node::treasury::PaymentCommand;
use tovana_protocol::{Endpoint, Role};

use crate::files::read_json;
use crate::http_url::parse_http_url;
use crate::output::{confirm_on_terminal, format_rows, print_result};

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's `admin_listen` address.
    #[arg(long, env = "TOVANA_ADMIN", value_name = "IP:PORT")]
    admin: SocketAddr,
    /// The admin.token in the node's data directory. On loopback, the node says where that is.
    #[arg(long, env = "TOVANA_ADMIN_TOKEN_FILE", value_name = "FILE", global = true)]
    token_file: Option<PathBuf>,
    /// Print the result as JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the node's seat, stake and unresolved claims.
    Status,
    /// Lock a stake from the node's account, and queue for a seat.
    Join {
        #[command(flatten)]
        endpoint: EndpointArguments,
        /// Files from `approve`. For a cosigning watcher, and in era 2 for an operator.
        #[arg(long, value_name = "FILE", num_args = 1..)]
        approvals: Vec<PathBuf>,
        /// Lock the stake even if no seat is vacant.
        #[arg(long, short)]
        yes: bool,
    },
    /// Lock a bond from the node's account, and become a standing watcher.
    Bond(EndpointArguments),
    /// Publish a new address of the node.
    Announce(EndpointArguments),
    /// Give notice. Keep the node running: it completes its claims and releases its stake.
    Leave {
        /// Do not ask for confirmation at a terminal.
        #[arg(long, short)]
        yes: bool,
        /// Give notice even if too few of the remaining operators are running for a quorum.
        #[arg(long)]
        force: bool,
    },
    /// Show where the node's capital is, when it returns, and its income and costs.
    Report(report::Arguments),
    /// Transfer from the node's side balance, which holds its earnings and its released stake.
    Send(send::SideArguments),
    /// Send base coins that the node's duties do not need.
    SendBase(send::BaseArguments),
    /// Finish a payment whose command was interrupted.
    Resume {
        /// The payment's identifier or idempotency key. `report` lists the unfinished ones.
        id: String,
    },
    /// End a transfer that has not executed, so that it never does.
    Cancel {
        /// The payment's identifier or idempotency key.
        id: String,
    },
    /// Show whether a payment is open, paid or failed.
    Lookup {
        /// The payment's identifier or idempotency key.
        id: String,
    },
    /// Print this node's application, for the members to approve.
    Apply,
    /// Print this member's approval of an application.
    Approve {
        /// What `apply` printed.
        application: PathBuf,
    },
    /// Write a network.toml that lists the members seated now, for wallets and new nodes.
    ExportNetwork { file: PathBuf },
}

#[derive(clap::Args)]
struct EndpointArguments {
    /// Where others reach the node's `listen` port, such as node.example:8080.
    #[arg(long, value_parser = parse_http_url)]
    url: String,
    /// Where other operators reach the node's `p2p_listen` port. Operators only.
    #[arg(long, value_name = "HOST:PORT")]
    p2p_address: Option<HostPort>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = NodeAdminClient::new(arguments.admin, arguments.token_file);
    let is_json = arguments.json;
    let run_payment = |command| send::run_command(&client, command, is_json);
    let change = match arguments.command {
        Command::Apply => return print_json(&client.prepare_application().await?),
        Command::Approve { application } => {
            return print_json(&client.approve_watcher(&read_json(&application)?).await?);
        }
        Command::ExportNetwork { file } => return Ok(client.get_network().await?.save(&file)?),
        Command::Report(options) => return report::show_report(&client, options, is_json).await,
        Command::Send(payment) => return send::send_balance(&client, payment, is_json).await,
        Command::SendBase(payment) => return send::send_coins(&client, payment, is_json).await,
        Command::Resume { id } => return run_payment(PaymentCommand::Resume { id }).await,
        Command::Cancel { id } => return run_payment(PaymentCommand::Cancel { id }).await,
        Command::Lookup { id } => return run_payment(PaymentCommand::Lookup { id }).await,
        Command::Status => None,
        Command::Join { endpoint, approvals, yes } => {
            // Only an operator has a consensus address, and waits for a seat.
            if endpoint.p2p_address.is_some() {
                confirm_queueing(&client.get_membership().await?, yes)?;
            }
            let approvals =
                approvals.iter().map(|path| read_json(path)).collect::<Result<_, _>>()?;
            Some(MembershipChange::Join { endpoint: endpoint.into(), approvals })
        }
        Command::Bond(endpoint) => Some(MembershipChange::Bond { endpoint: endpoint.into() }),
        Command::Announce(endpoint) => {
            Some(MembershipChange::Announce { endpoint: endpoint.into() })
        }
        Command::Leave { yes, force } => {
            // A watcher can give notice without a quorum.
            let client = client.accept_stale();
            if !force {
                leave::check_remaining_quorum(&client).await?;
            }
            if !yes {
                let address = client.get_membership().await?.address;
                confirm_on_terminal(&format!(
                    "A notice cannot be withdrawn. Let {address} leave?"
                ))?;
            }
            Some(MembershipChange::Leave)
        }
    };
    let status = match &change {
        Some(change) => client.apply_change(change).await?,
        None => client.get_membership().await?,
    };
    if is_json {
        return print_json(&status);
    }
    print_result(format_status(&status))
}

fn confirm_queueing(status: &MembershipStatus, is_confirmed: bool) -> anyhow::Result<()> {
    if status.member.is_some() || status.missing_seat_count == 0 {
        return Ok(());
    }
    eprintln!(
        "No seat is vacant: {} of the operators must leave or fall silent first. The stake is locked \
         and earns nothing meanwhile, and for certificate_lifetime after `member leave`.",
        status.missing_seat_count
    );
    if is_confirmed {
        return Ok(());
    }
    anyhow::ensure!(
        std::io::stdin().is_terminal(),
        "nothing was locked; pass --yes to wait for a seat"
    );
    confirm_on_terminal("Lock the stake and wait?")
}

impl From<EndpointArguments> for Endpoint {
    fn from(EndpointArguments { url, p2p_address }: EndpointArguments) -> Self {
        Self { url, consensus_address: p2p_address.map(|address| address.to_string()) }
    }
}

fn format_status(status: &MembershipStatus) -> String {
    let heights =
        format!("{} (next epoch at {})", status.imported_height, status.next_epoch_height);
    let member = status.member.as_ref();
    let stake_parts = status.stake_parts.iter().map(|part| {
        ("of which", Some(format!("{} {}", part.amount, report::describe_next_step(part))))
    });
    let rows = [
        ("address", Some(status.address.to_string())),
        ("balance", Some(status.balance.to_string())),
        ("base height", Some(heights)),
        ("seat", Some(describe_seat(status))),
        ("unrepaid vaults", member.map(|record| record.assignment_count.to_string())),
        ("stake", member.map(|record| record.stake.to_string())),
        ("bond", status.standing_watcher.as_ref().map(|watcher| watcher.bond.to_string())),
    ];
    let lock_reason = ("locked because", status.lock_reason.clone());
    format_rows(rows.into_iter().chain(stake_parts).chain([lock_reason]))
}

fn describe_seat(status: &MembershipStatus) -> String {
    let left_height = status.standing_watcher.as_ref().map(|watcher| watcher.left_height);
    let is_operator = status.member.as_ref().is_some_and(|it| it.member.role == Role::Operator);
    match (status.member.as_ref().map(|record| record.status), left_height) {
        (Some(MemberStatus::Queued), _) if status.missing_seat_count > 0 && is_operator => {
            format!("queued, until {} of the operators leave", status.missing_seat_count)
        }
        (Some(status), _) => describe_member_status(status),
        (None, Some(Some(height))) => describe_member_status(MemberStatus::Left { height }),
        (None, Some(None)) => "standing watcher".into(),
        (None, None) => "none".into(),
    }
}

pub(super) fn describe_member_status(status: MemberStatus) -> String {
    match status {
        MemberStatus::Queued => "queued".into(),
        MemberStatus::Seated => "seated".into(),
        MemberStatus::Leaving => "leaving at an epoch boundary".into(),
        MemberStatus::Slashed => "slashed".into(),
        MemberStatus::Left { height } => format!("left at base height {height}"),
    }
}

fn print_json(value: &impl Serialize) -> anyhow::Result<()> {
    print_result(serde_json::to_string_pretty(value)?)
}
