//! An operator claims a vault that it is not owed, and lies at every stage down to one gate.
//!
//! It runs twice. First the cosigning watcher challenges, and an honest operator is later repaid
//! from the same vault. Then, in `stranger/`, the watcher only lends, and a party with a fresh key
//! challenges by running `tovana challenge`.

use std::fs::File;

use anyhow::{Context as _, ensure};
use tokio::process::Command;
use tovana_chain::{Keys, ToBitcoin};
use tovana_ledger::Rules;
use tovana_node::genesis::NETWORK_FILE_NAME;
use tovana_node::key_file::create_key_file;
use tovana_protocol::base::TxOut;
use tovana_protocol::{Amount, Vault};

use super::disputes::{
    WAITING_INTERVAL_MS, WATCHER, deposit_vaults, file_false_claims, is_resolved, redeem_vault,
    require_defeat, set_game_schedule, wait_for_channel, wait_for_claims, wait_until_slashed,
};
use super::{Options, Run};
use crate::check::{Claim, Report};
use crate::devnet::{DevnetConfig, NodeId};

const CHEATER: NodeId = NodeId::Operator(0);
const HONEST_OPERATOR: NodeId = NodeId::Operator(1);
const DEPOSITOR_INDEX: u64 = 0;
const VAULT_AMOUNT: Amount = Amount(5_000_000);
/// The stranger downloads and executes both ledgers before it challenges.
const STRANGER_INTERVAL_MS: u64 = 60;

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    let mut report = run_with_watcher(options).await?;
    let output_directory = options.output_directory.join("stranger");
    let stranger_options = Options { output_directory, ..options.clone() };
    let stranger_report = run_with_stranger(&stranger_options).await?;
    stranger_report.save(&stranger_options.output_directory)?;
    report.add_measurement("stranger_false_claims_defeated", stranger_report.false_claims_defeated);
    report.add_measurement(
        "stranger_min_timeout_margin_blocks",
        stranger_report.min_timeout_margin_blocks,
    );
    for violation in stranger_report.violations {
        report.add_violation(format!("with only a stranger challenging: {violation}"));
    }
    Ok(report)
}

async fn run_with_watcher(options: &Options) -> anyhow::Result<Report> {
    let mut report = Run::execute(options, build_config(options), async |run| {
        let vault = deposit_vault(run).await?;
        set_game_schedule(run, WAITING_INTERVAL_MS, 0).await?;
        file_claim(run, &vault).await?;
        redeem_vault(run, DEPOSITOR_INDEX, HONEST_OPERATOR, &vault).await?;
        wait_for_claims(run, "the false claim is resolved", &[CHEATER], 1, is_resolved).await?;
        let repayment = build_output(&run.devnet.config.derive_keys(HONEST_OPERATOR), vault.amount);
        let parameters = run.get_parameters();
        let max_block_count = parameters.claim_timeout + 2 * parameters.availability_window;
        run.wait_for_chain("the same vault repays", max_block_count, |chain| {
            let spender = chain.get_spender(&vault.outpoint.to_bitcoin());
            spender.is_some_and(|spender| spender.transaction.output.contains(&repayment))
        })
        .await?;
        wait_until_slashed(run, CHEATER).await
    })
    .await?;
    require_defeat(&mut report, 1, 1);
    Ok(report)
}

pub async fn run_with_stranger(options: &Options) -> anyhow::Result<Report> {
    let mut config = build_config(options);
    config.misbehaviours.insert(WATCHER, "without:challenger".into());
    let mut report = Run::execute(options, config, async |run| {
        let vault = deposit_vault(run).await?;
        wait_for_channel(run, WATCHER, CHEATER, true).await?;
        set_game_schedule(run, STRANGER_INTERVAL_MS, 0).await?;
        let claim = file_claim(run, &vault).await?;
        let keys = run_stranger(run, &claim).await?;

        let refund = build_output(&keys, get_loan_bond(run));
        run.wait_for_chain(
            "the bond is returned",
            run.get_parameters().challenge_window,
            |chain| {
                chain
                    .list_transactions()
                    .iter()
                    .any(|entry| entry.transaction.output.first() == Some(&refund))
            },
        )
        .await?;
        wait_until_slashed(run, CHEATER).await
    })
    .await?;
    require_defeat(&mut report, 1, 1);
    Ok(report)
}

fn build_config(options: &Options) -> DevnetConfig {
    let mut config = options.build_bridge_config();
    config.has_challenging_operators = false;
    config.misbehaviours.insert(CHEATER, "false-claims".into());
    config
}

async fn deposit_vault(run: &Run) -> anyhow::Result<Vault> {
    deposit_vaults(run, &[(DEPOSITOR_INDEX, VAULT_AMOUNT)])
        .await?
        .pop()
        .context("the deposit has no vault")
}

async fn file_claim(run: &Run, vault: &Vault) -> anyhow::Result<Claim> {
    file_false_claims(run, CHEATER, vec![vault.clone()]).await?;
    Ok(wait_for_claims(run, "the false claim is final", &[CHEATER], 1, |_| true).await?[0])
}

/// Funds a key that the network has never seen, and runs `tovana challenge` with it to the end.
pub async fn run_stranger(run: &Run, claim: &Claim) -> anyhow::Result<Keys> {
    let directory = run.devnet.config.directory.join("stranger");
    std::fs::create_dir_all(&directory)?;
    let (key_file, log_file) = (directory.join("stranger.key"), directory.join("stranger.log"));
    let keys =
        create_key_file(&key_file, run.devnet.config.get_accounts().derive_seed("stranger", 0))?;
    let coin = build_output(&keys, get_loan_bond(run).saturating_add(VAULT_AMOUNT));
    run.devnet.base_admin.request_coins(vec![coin; 2]).await?;

    let log = File::create(&log_file)?;
    let mut command = Command::new(&run.options.executable);
    command.arg("challenge").arg(claim.txid.to_string());
    command.arg("--network").arg(run.devnet.config.get_genesis_directory().join(NETWORK_FILE_NAME));
    command.arg("--key-file").arg(key_file).arg("--data-dir").arg(directory.join("data"));
    command.stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
    let status = tokio::select! {
        status = command.status() => status?,
        result = run.wait_for_blocks(run.get_parameters().claim_timeout) => {
            result?;
            anyhow::bail!("`tovana challenge` outlasted claim_timeout; see {}", log_file.display());
        }
    };
    ensure!(status.success(), "`tovana challenge` ended with {status}; see {}", log_file.display());
    Ok(keys)
}

fn get_loan_bond(run: &Run) -> Amount {
    Rules::from_genesis(&run.devnet.network.genesis).get_loan_bond(run.get_parameters())
}

fn build_output(keys: &Keys, amount: Amount) -> bitcoin::TxOut {
    TxOut::to_key(keys.payout.get_output_key(), amount).to_bitcoin()
}
