//! `tovana upgrade`: a member's part in moving the network to a new era.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use tovana_node::NodeAdminClient;
use tovana_node::genesis::build_era_2_parameters;
use tovana_protocol::{BaseHeight, EraParameters};

use crate::output::{print_progress, print_result};

const POLL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's `admin_listen` address.
    #[arg(long, env = "TOVANA_ADMIN", value_name = "IP:PORT")]
    admin: SocketAddr,
    /// The admin.token in the node's data directory. On loopback, the node says where that is.
    #[arg(long, env = "TOVANA_ADMIN_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Has no effect. Earlier releases required it.
    #[arg(long, hide = true)]
    accept_unaudited_era: bool,
    /// Start a new era even if it has the current program, which moves every vault.
    #[arg(long)]
    renew: bool,
    /// Only show what is missing.
    #[arg(long)]
    check: bool,
    /// Redeem the vaults of former members with this node's spare coins, until it restarts.
    #[arg(long, conflicts_with_all = ["check", "renew", "cancel"])]
    roll_over: bool,
    /// Withdraw the consent, end --roll-over, and abort any attempt whose commit has not confirmed.
    #[arg(long, conflicts_with_all = ["check", "renew"])]
    cancel: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = NodeAdminClient::new(arguments.admin, arguments.token_file);
    if arguments.cancel {
        let era_height = client.set_upgrade_consent(None).await?;
        client.set_full_rollover(false).await?;
        if let Some(era_height) = era_height {
            print_progress("This node has signed the commit. Waiting until its abort is final.");
            wait_for_abort(&client, era_height).await?;
        }
        return print_result("This node no longer consents to an upgrade.");
    }
    if arguments.roll_over {
        client.set_full_rollover(true).await?;
        return print_result(
            "This node now rolls over the vaults of former members. --check counts those that remain.",
        );
    }
    let (current, latest) = (client.get_network().await?.genesis.era_2, build_era_2_parameters());
    let target = EraParameters { program_root: latest.program_root, ..current.unwrap_or(latest) };
    if current == Some(target) && !arguments.renew {
        return print_result(format!("The network already runs program {}.", target.program_root));
    }
    let status = client.get_upgrade_status(target).await?;
    let obstacles = format_list(&status.obstacles);
    ensure!(
        obstacles.is_empty(),
        "the network cannot upgrade, and nothing has changed:{obstacles}"
    );
    if arguments.check {
        let waiting_for = format_list(&status.waiting_for);
        return print_result(format!(
            "Nothing prevents an upgrade. It would wait for:{waiting_for}"
        ));
    }
    client.set_upgrade_consent(Some(target)).await?;
    print_progress(format!(
        "This node consents to program {}. It goes on if this command ends. --cancel withdraws the \
         consent, but a confirmed upgrade cannot be undone.",
        target.program_root
    ));
    let height = wait_for_new_era(&client, target, status.era_height).await;
    print_result(format!("The new era began after base block {height}."))
}

/// The abort races the commit, and can lose.
async fn wait_for_abort(client: &NodeAdminClient, era_height: BaseHeight) -> anyhow::Result<()> {
    loop {
        // The node restarts at the commit.
        if let Ok(status) = client.get_upgrade_status(build_era_2_parameters()).await {
            ensure!(
                status.era_height == era_height,
                "too late: the commit confirmed in base block {}, and the new era has begun",
                status.era_height
            );
            if !status.has_signed_commit {
                return Ok(());
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn wait_for_new_era(
    client: &NodeAdminClient,
    target: EraParameters,
    old_height: BaseHeight,
) -> BaseHeight {
    let mut printed = String::new();
    loop {
        let reasons = match client.get_upgrade_status(target).await {
            Ok(status) if status.era_height > old_height => return status.era_height,
            Ok(status) => {
                let failure =
                    status.last_failure.map(|it| format!("a retry, after this failure: {it}"));
                [status.obstacles, status.waiting_for, Vec::from_iter(failure)].concat()
            }
            // The node restarts at the commit.
            Err(error) => vec![format!("{error:#}")],
        };
        let text = match reasons.is_empty() {
            true => "The members are signing.".to_owned(),
            false => format!("Waiting for:{}", format_list(&reasons)),
        };
        if text != printed {
            print_progress(&text);
            printed = text;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn format_list(items: &[String]) -> String {
    items.iter().map(|item| format!("\n- {item}")).collect()
}
