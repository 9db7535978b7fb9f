//! `tovana upgrade`: a member's part in moving the network to a new era.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use tovana_node::genesis::build_next_era_parameters;
use tovana_node::{NodeAdminClient, UpgradeStatus};
use tovana_protocol::{BaseHeight, Era, EraParameters};

use crate::output::{print_progress, print_result};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Covers a restart of the guard, at one retry in each [`POLL_INTERVAL`].
const MAX_ABORT_RETRIES: u32 = 30;
/// 62 days, as for a repeated `member send`.
const REPEAT_WINDOW_BLOCKS: u32 = 89_280;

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
    /// Stop at this era. By default, the network goes through each era up to the newest one.
    #[arg(long, value_name = "N", value_parser = parse_era, conflicts_with_all = ["renew", "cancel", "roll_over"])]
    era: Option<Era>,
    /// Start a new era with the current program, which moves every vault.
    #[arg(long)]
    renew: bool,
    /// With --renew: the base block after which the current era began. A second renewal within
    /// 89,280 blocks needs it.
    #[arg(long, requires = "renew", conflicts_with_all = ["cancel", "roll_over"], value_name = "HEIGHT")]
    after: Option<u32>,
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
        } else {
            abort_unrecorded_commit(&client).await?;
        }
        return print_result("This node no longer consents to an upgrade.");
    }
    if arguments.roll_over {
        client.set_full_rollover(true).await?;
        return print_result(
            "This node now rolls over the vaults of former members. --check counts those that remain.",
        );
    }
    let mut status = wait_for_current_era(&client, arguments.check).await?;
    let current = Era::from_parameters(status.era_parameters.as_ref());
    let target = if arguments.renew { current } else { arguments.era.unwrap_or(Era::NEWEST) };
    if let Some(era_parameters) = status.era_parameters.filter(|_| current >= target) {
        if !arguments.renew {
            let root = era_parameters.program_root;
            return print_result(format!("The network already runs program {root}, of {current}."));
        }
        if !arguments.check || arguments.after.is_some() {
            check_not_repeated(&status, arguments.after.map(BaseHeight))?;
        }
    }
    loop {
        let next = build_next_era_parameters(status.era_parameters, target);
        let (era, prospect) = (next.get_era(), client.get_upgrade_status(next).await?);
        let obstacles = format_list(&prospect.obstacles);
        // The members restart after a commit, so the next step waits for its obstacles to end.
        ensure!(
            obstacles.is_empty() || Era::from_parameters(status.era_parameters.as_ref()) > current,
            "the network cannot upgrade, and nothing has changed:{obstacles}"
        );
        if arguments.check {
            let waiting_for = format_list(&prospect.waiting_for);
            return print_result(format!(
                "Nothing prevents an upgrade to {era}. It would wait for:{waiting_for}"
            ));
        }
        client.set_upgrade_consent(Some(next)).await?;
        print_progress(format!(
            "This node consents to program {}, of {era}. It goes on if this command ends. --cancel \
             withdraws the consent, but a confirmed upgrade cannot be undone.",
            next.program_root
        ));
        let height = wait_for_new_era(&client, next, status.era_height).await;
        if era >= target {
            return print_result(format!("The new era began after base block {height}."));
        }
        print_progress(format!(
            "The network runs {era} after base block {height}. If this command ends before it has \
             consented to {target}, run it again."
        ));
        status = wait_for_current_era(&client, false).await?;
    }
}

fn parse_era(text: &str) -> Result<Era, String> {
    let era = text.parse().ok().and_then(Era::from_number).filter(|era| *era > Era::One);
    era.ok_or_else(|| format!("expected a number from 2 to {}", Era::NEWEST.get_number()))
}

/// Returns the fields that do not depend on the era that is asked about.
async fn fetch_era_status(client: &NodeAdminClient) -> anyhow::Result<UpgradeStatus> {
    client.get_upgrade_status(build_next_era_parameters(None, Era::Two)).await
}

/// Returns the status of a node that runs the network's current era. A consent belongs to the era
/// in which the node gets it.
async fn wait_for_current_era(
    client: &NodeAdminClient,
    is_check: bool,
) -> anyhow::Result<UpgradeStatus> {
    let mut status = fetch_era_status(client).await?;
    if status.is_era_stale {
        let reasons = format_list(&status.waiting_for);
        ensure!(!is_check, "the node cannot check an upgrade yet. It waits for:{reasons}");
        print_progress(format!("This command has not consented yet. Waiting for:{reasons}"));
    }
    while status.is_era_stale {
        tokio::time::sleep(POLL_INTERVAL).await;
        // The node restarts if it finds a commit.
        status = fetch_era_status(client).await.unwrap_or(status);
    }
    Ok(status)
}

/// A renewal goes on after its command ends, so a repeat of that command must not start another.
fn check_not_repeated(status: &UpgradeStatus, after: Option<BaseHeight>) -> anyhow::Result<()> {
    let height = status.era_height;
    let is_recent = status.renewal_age_blocks.is_some_and(|age| age < REPEAT_WINDOW_BLOCKS);
    ensure!(
        after.map_or(!is_recent, |after| after == height),
        "the current era began after base block {height}, and this command has changed nothing; \
         to renew that era too, pass --after {height}"
    );
    Ok(())
}

/// Fails for a commit that was not final at the start. A replay also finds the earlier ones.
async fn abort_unrecorded_commit(client: &NodeAdminClient) -> anyhow::Result<()> {
    let final_height = client.fetch_final_height().await?;
    print_progress("Waiting until no commit that an earlier process signed can confirm.");
    let mut retry_count = 0;
    let era_height = loop {
        match fetch_era_height_after_abort(client).await {
            // The node restarts if it finds a commit.
            Err(_) if retry_count < MAX_ABORT_RETRIES => retry_count += 1,
            result => break result?,
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    ensure!(
        era_height <= final_height,
        "too late: the commit confirmed in base block {era_height}"
    );
    if era_height > BaseHeight(0) {
        print_progress(format!(
            "The upgrade in base block {era_height} was final before this command, and stays in effect."
        ));
    }
    Ok(())
}

async fn fetch_era_height_after_abort(client: &NodeAdminClient) -> anyhow::Result<BaseHeight> {
    client.abort_unrecorded_commit().await?;
    loop {
        let status = fetch_era_status(client).await?;
        if !status.is_era_stale {
            return Ok(status.era_height);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// The abort races the commit, and can lose.
async fn wait_for_abort(client: &NodeAdminClient, era_height: BaseHeight) -> anyhow::Result<()> {
    loop {
        // The node restarts at the commit.
        if let Ok(status) = fetch_era_status(client).await {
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
