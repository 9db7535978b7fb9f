//! `tovana status`.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context as _;
use tovana_guard::dispute::overview::{NextMove, Party, RunningGame};
use tovana_node::treasury::{CapitalInUse, Location};
use tovana_node::{NodeAdminClient, NodeStatus};
use tovana_protocol::Amount;

use super::member::describe_member_status;
use crate::output::{format_rows, print_result};

const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's `admin_listen` address.
    #[arg(value_name = "IP:PORT")]
    admin_address: SocketAddr,
    /// Print the status as JSON.
    #[arg(long)]
    json: bool,
}

/// Fails if the node is not ready, so that a script can wait for it.
pub async fn run(Arguments { admin_address, json }: Arguments) -> anyhow::Result<()> {
    let client = NodeAdminClient::new(admin_address, None);
    let status = (tokio::time::timeout(TIMEOUT, client.get_node_status()).await)
        .with_context(|| format!("the admin port at {admin_address} does not answer"))??;
    print_result(if json {
        serde_json::to_string_pretty(&status)?
    } else {
        format_status(&status)
    })?;
    anyhow::ensure!(status.is_ready, "the node is not ready");
    Ok(())
}

fn format_status(status: &NodeStatus) -> String {
    let duties = status.failing_duties.iter();
    let duties = duties.map(|(duty, message)| format!("FAILING DUTY {duty}\n{message}"));
    let claims = status.false_claims.iter().map(|claim| {
        format!(
            "FALSE CLAIM by {}\nfiled at base height {}; it is repaid in {} blocks unless rejected",
            claim.claimant, claim.height, claim.remaining_blocks
        )
    });
    let signers = status.unavailable_signers.iter().map(|signer| {
        let action = match status.drained_signers.contains(signer) {
            true => "this node drains them, up to its drain_limit",
            false => "this node redeems them last",
        };
        format!("UNAVAILABLE SIGNER {signer}\nits vaults are repaid by Claims, not by Releases; {action}")
    });
    let mut sections = vec![format_summary(status)];
    sections.extend(format_capital(&status.capital_in_use));
    sections.extend(status.dispute_capital.filter(|it| *it > status.base_balance).map(|required| {
        format!(
            "REJECTS CAN BE OUTBID\nwith a base balance below {required}, outbidding this watcher may \
             cost less than the vaults hold; see docs/disputes.md"
        )
    }));
    sections.extend(duties.chain(claims).chain(status.running_games.iter().map(format_game)));
    sections.extend(signers);
    sections.extend(status.upgrade_notice.iter().map(|notice| format!("UPGRADE NEEDED\n{notice}")));
    sections.join("\n\n")
}

fn format_summary(status: &NodeStatus) -> String {
    let format_flag = |flag| if flag { "yes" } else { "no" }.to_owned();
    let readiness = match &status.unready_reason {
        Some(reason) => format!("NO: {reason}"),
        None => format_flag(status.is_ready),
    };
    let mut base_height = format!(
        "{} (final blocks not imported: {}, not settled: {})",
        status.base_tip_height, status.import_lag_blocks, status.settlement_lag_blocks
    );
    if status.skipped_blocks > 0 {
        base_height += &format!("; {} to replay behind the snapshot", status.skipped_blocks);
    }
    let base_balance = format!(
        "{} (spare {}, fee reserve {}, fee rate {})",
        status.base_balance, status.spare_coins, status.required_fee_reserve, status.base_fee_rate
    );
    let disk = format!(
        "{} MiB available (reserve left: {} of {} MiB)",
        status.disk.available_bytes >> 20,
        status.disk.remaining_reserve_bytes >> 20,
        status.disk.reserve_bytes >> 20
    );
    let seal = status.awaited_seal.as_ref().map(|seal| {
        let reason = seal.delay_reason.as_deref().unwrap_or("this node's seal is not final yet");
        format!("exits need one by base height {}: {reason}", seal.deadline)
    });
    let unsettled =
        format!("{}% of the limit (rationing starts above 75%)", status.unsettled_data_percent);
    format_rows([
        ("ready", Some(readiness)),
        ("address", Some(status.address.to_string())),
        ("network", Some(status.network_id.to_string())),
        ("seat", Some(status.membership.map_or("none".into(), describe_member_status))),
        ("stake", Some(status.stake.to_string())),
        ("voting", Some(format_flag(status.is_voting))),
        ("signing", Some(format_flag(status.is_signing))),
        ("mirrored", Some(format_flag(status.is_mirrored))),
        ("disk", Some(disk)),
        ("mirror disk", status.mirror_free_bytes.map(|it| format!("{} MiB available", it >> 20))),
        ("lease", status.lease_remaining_blocks.map(|count| format!("{count} blocks left"))),
        ("seal", seal),
        ("side height", Some(status.side_height.to_string())),
        ("side balance", Some(status.side_balance.to_string())),
        ("unsettled", Some(unsettled)),
        ("base height", Some(base_height)),
        ("base balance", Some(base_balance)),
        (
            "for disputes",
            status.dispute_capital.map(|it| format!("{it} makes outbidding unprofitable")),
        ),
        ("pending", Some(format!("{} base transactions", status.pending_transaction_count))),
        ("next deadline", status.min_deadline_margin_blocks.map(|it| format!("in {it} blocks"))),
    ])
}

/// Returns `None` if the replica has not answered.
fn format_capital(capital: &CapitalInUse) -> Option<String> {
    let total = capital.values().map(|part| part.amount).reduce(Amount::saturating_add)?;
    let mut text = format!("CAPITAL IN USE {total}");
    for (location, part) in capital.iter().filter(|(_, part)| part.amount != Amount::ZERO) {
        let next_step = match (location, part.due_heights) {
            (Location::Fronted, _) => "becomes credit once its Payout is final".to_owned(),
            (_, None) => "is redeemed once it covers a free vault".to_owned(),
            (Location::Claimed, Some((first, last))) => {
                format!("returns between base heights {first} and {last}")
            }
            (_, Some((_, last))) => {
                format!("returns by a Release, or else by a Claim at base height {last}")
            }
        };
        let name = location.to_string();
        let row = (name.as_str(), Some(format!("{} {next_step}", part.amount)));
        text = format!("{text}\n{}", format_rows([row]));
    }
    Some(text)
}

fn format_game(game: &RunningGame) -> String {
    let mark_own = |party, name: &str| {
        if game.own_party == Some(party) { format!("{name} (this node)") } else { name.to_owned() }
    };
    let (party, name, action) = match game.next_move {
        NextMove::Assert => (Party::Claimant, "the claimant", "must assert, and win within"),
        NextMove::Answer => (Party::Challenger, "the challenger", "must answer within"),
        NextMove::Forfeit => (Party::Challenger, "the challenger", "can post Forfeit in"),
    };
    let verdict = match game.is_claimant_guilty {
        Some(true) => "the claimant filed a false claim, and should lose",
        Some(false) => "the claimant filed no false claim, and should win",
        None => "pending: settlement has not reached the Challenge",
    };
    let claimant = game.claimant.map_or("unknown".into(), |address| address.to_string());
    let next_move = format!("{} {action} {} blocks", mark_own(party, name), game.remaining_blocks);
    let rows = format_rows([
        ("claimant", Some(mark_own(Party::Claimant, &claimant))),
        ("challenger", Some(mark_own(Party::Challenger, &game.challenger.to_string()))),
        ("verdict", Some(verdict.into())),
        ("rounds", Some(game.round_count.to_string())),
        ("next move", Some(next_move)),
    ]);
    format!("DISPUTE {}\n{rows}", game.challenge_txid)
}
