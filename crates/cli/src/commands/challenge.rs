//! `tovana challenge`.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use tovana_client::Network;
use tovana_dispute::{Inclusion, Outcome, Transcript};
use tovana_guard::dispute::{BORROWER_SERVICES, BorrowerEvent, challenge_claim};
use tovana_guard::settlement::DEFAULT_MAX_REPLAY_BLOCKS;
use tovana_node::genesis::BALANCES_FILE_NAME;
use tovana_node::{Config, Node, NodeKind};
use tovana_protocol::Address;
use tovana_protocol::base::Txid;

use super::node::compute_reserve_bytes;
use crate::node_key::unlock_keys;
use crate::output_queue::OutputQueue;
use crate::process::{self, wait_for_shutdown};

#[derive(clap::Args)]
pub struct Arguments {
    /// The false Claim, as the explorer and /v1/claims list it.
    claim_txid: Txid,
    /// The network's network.toml.
    #[arg(long, value_name = "FILE", env = "TOVANA_NETWORK", default_value = "network.toml")]
    network: PathBuf,
    /// From `tovana key new`. Its base coins must cover the bond and the fees.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// Holds the passphrase of an encrypted key file. By default, the systemd credential
    /// tovana-passphrase does.
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
    /// Holds both ledgers and the borrowed channel. Pass the same one again to resume.
    #[arg(long, value_name = "DIR", default_value = "challenge-data")]
    data_dir: PathBuf,
    /// The space on the volume of --data-dir that is kept for the game. The default is 1024.
    #[arg(long, value_name = "MIB", env = "TOVANA_DISK_RESERVE_MIB")]
    disk_reserve_mib: Option<u32>,
    /// Start from a signed snapshot, if that skips more base blocks than this.
    #[arg(long, value_name = "BLOCKS", default_value_t = DEFAULT_MAX_REPLAY_BLOCKS)]
    max_replay_blocks: u32,
    /// The cosigning watcher to borrow from. By default, the first that has a spare channel.
    #[arg(long, value_name = "ADDRESS")]
    lender: Option<Address>,
}

pub async fn run(arguments: Arguments, process: &process::Arguments) -> anyhow::Result<()> {
    let mut node = Node::open(Config {
        kind: NodeKind::Watcher,
        network: Network::load(&arguments.network)?,
        keys: unlock_keys(&arguments.key_file, arguments.passphrase_file.as_deref())?,
        data_directory: arguments.data_dir,
        mirror_directory: None,
        archive: Default::default(),
        max_replay_blocks: arguments.max_replay_blocks,
        disk_reserve_bytes: compute_reserve_bytes(arguments.disk_reserve_mib),
        instant_fronting_limit: Default::default(),
        drain_limit: None,
        balances_file: arguments.network.with_file_name(BALANCES_FILE_NAME),
        api_listen: (Ipv4Addr::LOCALHOST, 0).into(),
        tls_file: None,
        p2p_listen: None,
        admin_listen: None,
        tuning: Default::default(),
        replica_arguments: process.build_replica_arguments(),
    })
    .await?;
    node.retain_services(&[BORROWER_SERVICES, &["guard-status", "directory"]].concat())?;
    let context = node.get_context().clone();
    let (output, mut printed_count) = (OutputQueue::start(std::io::stdout()), 0);
    let report = |event| print_event(&output, event, &mut printed_count);
    let mut result = None;
    let node_result = node.run(crate::process::flush_log, async {
        tokio::select! {
            finished = challenge_claim(&context, arguments.claim_txid, arguments.lender, report) => {
                result = Some(finished);
            }
            () = wait_for_shutdown() => {}
        }
    })
    .await;
    tokio::task::block_in_place(|| output.flush_lines());
    node_result?;
    result.unwrap_or_else(|| {
        anyhow::bail!(
            "interrupted; run the same command again at once, or a missed move loses the bond"
        )
    })
}

fn print_event(output: &OutputQueue, event: BorrowerEvent, printed_count: &mut usize) {
    let print_progress = |text: String| output.push_line(text + "\n");
    match event {
        BorrowerEvent::Verifying { height } => {
            print_progress(format!("Executing both ledgers up to base block {height}"))
        }
        BorrowerEvent::BondPosted { lender, amount, txid } => {
            print_progress(format!(
                "The Claim is false. Posted a bond of {amount} to {lender} in {txid}"
            ));
        }
        BorrowerEvent::ChannelBorrowed => print_progress("Verified the borrowed channel".into()),
        BorrowerEvent::GameAdvanced { transcript, reject } => {
            let lines = describe_moves(&transcript, reject);
            lines.iter().skip(*printed_count).cloned().for_each(print_progress);
            *printed_count = lines.len();
        }
    }
}

/// In chain order, so a later transcript only adds lines at the end.
fn describe_moves(transcript: &Transcript, reject: Option<Inclusion>) -> Vec<String> {
    let mut moves = vec![(transcript.challenge, "Challenge".to_owned())];
    for round in &transcript.rounds {
        moves.push((round.assert, format!("Assert {}", round.stage.get_name())));
        moves.extend(round.select.map(|select| (select, "Select".to_owned())));
    }
    moves.extend(transcript.disprove.map(|disprove| (disprove, "Disprove".to_owned())));
    moves.extend(transcript.outcome.map(|outcome| match outcome {
        Outcome::Dismissed(dismiss) => (dismiss, "Dismiss".to_owned()),
        Outcome::Forfeited(forfeit) => (forfeit, "Forfeit".to_owned()),
    }));
    moves.extend(reject.map(|it| (it, format!("Reject {} defeated the Claim", it.txid))));
    moves.sort_by_key(|(inclusion, _)| inclusion.height);
    moves.iter().map(|(inclusion, name)| format!("block {}: {name}", inclusion.height)).collect()
}

#[cfg(test)]
mod tests {
    use tovana_protocol::BaseHeight;

    use super::*;

    #[test]
    fn reject_of_another_challenger_is_listed_before_a_later_forfeit() {
        let [challenge, reject, forfeit] =
            [1, 2, 3].map(|height| Inclusion { txid: Txid([0; 32]), height: BaseHeight(height) });
        let outcome = Some(Outcome::Forfeited(forfeit));
        let transcript = Transcript { challenge, rounds: Vec::new(), disprove: None, outcome };
        let reject_line = format!("block 2: Reject {} defeated the Claim", reject.txid);
        assert_eq!(
            describe_moves(&transcript, Some(reject)),
            ["block 1: Challenge", &reject_line, "block 3: Forfeit"]
        );
    }
}
