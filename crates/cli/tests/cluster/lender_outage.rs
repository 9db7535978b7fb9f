//! `tovana challenge` when it or its lender stops after the bond is posted.

use std::fs::File;
use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tovana_harness::devnet::Devnet;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_node::genesis::NETWORK_FILE_NAME;
use tovana_node::key_file::create_key_file;
use tovana_protocol::Amount;

use crate::dispute_adversary::{create_output, file_claims};
use crate::dispute_steps::{
    BLOCK_INTERVAL, CHEATER, TIMEOUT, build_config, deposit_vault, wait_for_spares,
};
use crate::support::{EXECUTABLE, Fixture};

const KEY_FILE_NAME: &str = "stranger.key";
const LOG_FILE_NAME: &str = "stranger.log";

fn start_challenge(devnet: &Devnet, claim_txid: bitcoin::Txid) -> Result<Child> {
    let log = File::create(devnet.config.directory.join(LOG_FILE_NAME))?;
    let mut command = Command::new(EXECUTABLE);
    command.args(["challenge", &claim_txid.to_string(), "--key-file", KEY_FILE_NAME, "--network"]);
    command.arg(devnet.config.get_genesis_directory().join(NETWORK_FILE_NAME));
    command.current_dir(&devnet.config.directory).stdout(log.try_clone()?).stderr(log);
    Ok(command.kill_on_drop(true).spawn()?)
}

async fn require_failure(mut process: Child, log_path: &Path, expected: &str) -> Result<()> {
    let status = tokio::time::timeout(TIMEOUT, process.wait()).await;
    let status = status.context("`tovana challenge` still waits for its lender")??;
    let log = std::fs::read_to_string(log_path)?;
    ensure!(!status.success() && log.contains(expected), "{status}: {log}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_challenge_ends_at_its_deadline_without_its_lender_and_later_recovers_the_bond()
-> Result<()> {
    recover_bond(false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lender_that_lost_its_disk_and_its_mirror_returns_the_bond() -> Result<()> {
    recover_bond(true).await
}

async fn wait_for_bond(devnet: &Devnet, log_path: &Path) -> Result<bitcoin::Txid> {
    let bond_txid: bitcoin::Txid = wait_for("the bond is posted", TIMEOUT, async || {
        let log = std::fs::read_to_string(log_path)?;
        let line = log.lines().find(|line| line.contains("Posted a bond"));
        Ok(line.and_then(|line| line.rsplit(' ').next()?.parse().ok()))
    })
    .await?;
    let find_bond = async || Ok(devnet.base.get_transaction(bond_txid).await?);
    wait_for("the bond is in the mempool", TIMEOUT, find_bond).await?;
    Ok(bond_txid)
}

/// Funds a stranger, stops the base clock, and returns a false Claim that no member challenges.
pub async fn start_with_false_claim(fixture: &Fixture) -> Result<(Devnet, bitcoin::Txid)> {
    let mut config = build_config(fixture);
    config.misbehaviours.insert(WATCHER, "without:challenger".into());
    let devnet = Devnet::start(config).await?;
    let (parameters, directory) = (&devnet.network.genesis.parameters, &devnet.config.directory);
    let keys = create_key_file(&directory.join(KEY_FILE_NAME), [1; 32])?;
    for _ in 0..2 {
        create_output(&devnet, &keys.payout, Amount(3 * parameters.channel_bond.0)).await?;
    }
    let vault = deposit_vault(&devnet).await?;
    wait_for_spares(&devnet, CHEATER).await?;
    devnet.base_admin.set_block_interval(None).await?;
    let [claim] = file_claims(&devnet, [vault.index]).await?;
    Ok((devnet, claim.txid))
}

async fn recover_bond(is_lender_erased: bool) -> Result<()> {
    let fixture = Fixture::acquire().await;
    let (devnet, claim_txid) = start_with_false_claim(&fixture).await?;
    let (parameters, directory) = (&devnet.network.genesis.parameters, &devnet.config.directory);
    let (process, log_path) =
        (start_challenge(&devnet, claim_txid)?, directory.join(LOG_FILE_NAME));
    let bond_txid = wait_for_bond(&devnet, &log_path).await?;
    devnet.kill_nodes(&[WATCHER]);
    let claim_timeout = devnet.network.genesis.get_claim_terms().timeout;
    devnet.base_admin.mine_blocks(claim_timeout - parameters.game_timeout).await?;
    require_failure(process, &log_path, "had to be challenged before").await?;

    if is_lender_erased {
        devnet.erase_data(WATCHER)?;
    }
    devnet.restart_nodes(&[WATCHER])?;
    devnet.base_admin.set_block_interval(BLOCK_INTERVAL).await?;
    let bond = bitcoin::OutPoint::new(bond_txid, 0);
    wait_until("the lender answers", TIMEOUT, async || {
        require_failure(start_challenge(&devnet, claim_txid)?, &log_path, "returns bond").await?;
        Ok(true)
    })
    .await?;
    let find_spend = async || Ok(devnet.base.get_spend(bond).await?);
    let spend = wait_for("the bond is settled", TIMEOUT, find_spend).await?;
    let refund = devnet.base.get_transaction(spend.txid).await?.context("no transaction")?;
    let keys = tovana_keys::Keys::from_seed([1; 32]);
    ensure!(refund.output[0].script_pubkey == keys.payout.build_script(), "bond {bond} is lost");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_suspended_challenge_ends_once_its_lender_has_closed_the_channel() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let (devnet, claim_txid) = start_with_false_claim(&fixture).await?;
    let parameters = &devnet.network.genesis.parameters;
    let process = start_challenge(&devnet, claim_txid)?;
    let log_path = devnet.config.directory.join(LOG_FILE_NAME);
    let bond_txid = wait_for_bond(&devnet, &log_path).await?;
    // No block follows the bond's finality, so the Challenge cannot confirm.
    wait_until("the bond confirms", TIMEOUT, async || {
        devnet.base_admin.mine_blocks(1).await?;
        Ok(devnet.base.get_confirmation_height(bond_txid).await?.is_some())
    })
    .await?;
    devnet.base_admin.mine_blocks(parameters.confirmations - 1).await?;
    let is_borrowed = async || Ok(std::fs::read_to_string(&log_path)?.contains("borrowed channel"));
    wait_until("the channel is borrowed", TIMEOUT, is_borrowed).await?;

    let process_id = process.id().and_then(|id| Pid::from_raw(id as i32)).context("it exited")?;
    kill_process(process_id, Signal::STOP)?;
    // An upload that was under way reaches the mempool first.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    devnet.base_admin.drop_transactions(None).await?;
    devnet.base_admin.mine_blocks(parameters.challenge_window).await?;
    wait_until("the lender keeps the bond", TIMEOUT, async || {
        devnet.base_admin.mine_blocks(1).await?;
        Ok(devnet.base.get_spend(bitcoin::OutPoint::new(bond_txid, 0)).await?.is_some())
    })
    .await?;
    devnet.base_admin.set_block_interval(BLOCK_INTERVAL).await?;
    kill_process(process_id, Signal::CONT)?;
    require_failure(process, &log_path, "closed the borrowed channel").await
}
