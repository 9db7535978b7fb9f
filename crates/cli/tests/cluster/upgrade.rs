//! This build takes over the files of each release. `.ci/upgrade` builds those and runs the tests.

use std::os::unix::fs::symlink;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use tokio::process::Command;
use tovana_harness::devnet::{DevnetConfig, NodeId};
use tovana_harness::load::{Load, LoadOptions, Workload};
use tovana_harness::scenarios::disputes::{
    WAITING_INTERVAL_MS, deposit_vaults, file_false_claims, is_resolved, redeem_vault,
    require_defeat, set_game_schedule, wait_for_claims,
};
use tovana_harness::scenarios::{Run, upgrade};
use tovana_protocol::{Amount, Era};

use crate::release::Release;
use crate::stored_files::defend_after_upgrade;
use crate::support::{EXECUTABLE, Fixture, assert_passed};
use crate::upgrade_unfinished::finish_work_across_commit;
use crate::upgrade_wallets::watch_payment_of_era_2;

const CHEATER: NodeId = NodeId::Operator(0);
const HONEST_OPERATOR: NodeId = NodeId::Operator(1);

/// The honest operator requests no Release, so that it files a Claim in every era.
fn build_released_config(fixture: &Fixture, release: &Release) -> Result<DevnetConfig> {
    let executable = fixture.options.output_directory.join("tovana");
    symlink(&release.executable, &executable)?;
    let mut config = DevnetConfig {
        executable,
        predates_custody: true,
        ..fixture.options.build_devnet_config()
    };
    if release.era > Era::One {
        config.misbehaviours.insert(HONEST_OPERATOR, "claims-only".into());
    }
    Ok(config)
}

async fn run_wallet(run: &Run, arguments: &[&str]) -> Result<serde_json::Value> {
    let config = &run.devnet.config;
    let mut command = Command::new(&config.executable);
    command.args(["wallet", "--json", "--wallet"]).arg(config.directory.join("wallet"));
    command.env("TOVANA_NETWORK", config.get_network_file()).env("TOVANA_PASSPHRASE", "passphrase");
    let output = command.args(arguments).output().await?;
    ensure!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// Kills every process under load, and starts it again from this build.
async fn install_under_load(run: &Run) -> Result<()> {
    let (config, duration) = (&run.devnet.config, Duration::from_secs(8));
    let accounts = config.get_accounts();
    let workload = Workload {
        accounts: 2..accounts.account_count / 2,
        ..Workload::new(&accounts, 300, duration)
    };
    let options =
        LoadOptions { transfer_timeout: Duration::from_secs(120), ..LoadOptions::default() };
    let mut load =
        Load::start(&run.client, &run.history, workload.generate_requests()?, options).await?;
    tokio::time::sleep(duration / 2).await;
    std::fs::remove_file(&config.executable)?;
    symlink(EXECUTABLE, &config.executable)?;
    run.devnet.restart_nodes(&run.devnet.list_running_nodes())?;
    load.wait().await
}

async fn use_released_files(release: Release) -> Result<()> {
    let fixture = release.acquire_fixture().await;
    let mut config = build_released_config(&fixture, &release)?;
    config.has_challenging_operators = false;

    config.misbehaviours.insert(CHEATER, "false-claims".into());

    let mut report = Run::execute(&fixture.options, config, async |run| {
        run.set_block_interval(200).await?;
        let vaults = deposit_vaults(run, &[(0, Amount(5_000_000))]).await?;
        let vault = vaults.first().context("the deposit has no vault")?;
        let address = run_wallet(run, &["new"]).await?["address"].clone();

        install_under_load(run).await?;
        ensure!(run_wallet(run, &["balance"]).await?["address"] == address, "the key has changed");
        let txid = format!("--txid={}", vault.outpoint.txid);
        let entry = run_wallet(run, &["statement", "--all", &txid, "--timeout=120s"]).await?;
        ensure!(entry["change"]["credit"] == vault.amount.0, "the replayed deposit is {entry}");
        // The game runs on the released channel, and the repayment on the released graph.
        set_game_schedule(run, WAITING_INTERVAL_MS, 0).await?;
        file_false_claims(run, CHEATER, vec![vault.clone()]).await?;
        wait_for_claims(run, "the false claim is final", &[CHEATER], 1, |_| true).await?;
        redeem_vault(run, 0, HONEST_OPERATOR, vault).await?;
        wait_for_claims(run, "both are resolved", &[CHEATER, HONEST_OPERATOR], 2, is_resolved)
            .await
            .map(drop)
    })
    .await?;
    require_defeat(&mut report, 1, 1);
    let report = assert_passed(report);
    assert_eq!((report.timeout_count, report.true_claims_repaid), (Some(0), Some(1)));
    Ok(())
}

async fn upgrade_with_open_claim(release: Release) -> Result<()> {
    let fixture = release.acquire_fixture().await;
    let config = build_released_config(&fixture, &release)?;
    let install_release = async |run: &Run| install_under_load(run).await;
    assert_passed(upgrade::run_with_installer(&fixture.options, config, install_release).await?);
    Ok(())
}

macro_rules! test_releases {
    ($($name:ident: $run:expr $(=> $newest_era:expr)?,)*) => {$(
        mod $name {
            use super::*;

            #[tokio::test(flavor = "multi_thread")]
            #[ignore = "needs TOVANA_RELEASED_DIRECTORY/fd3505e/tovana"]
            async fn from_release_fd3505e() -> Result<()> {
                ($run)(Release::find("fd3505e", Era::One)?).await
            }

            // Its own era 2 was only for tests.
            #[tokio::test(flavor = "multi_thread")]
            #[ignore = "needs TOVANA_RELEASED_DIRECTORY/2ed60bf/tovana"]
            async fn from_release_2ed60bf() -> Result<()> {
                ($run)(Release::find("2ed60bf", Era::One)?).await
            }

            #[tokio::test(flavor = "multi_thread")]
            #[ignore = "needs TOVANA_RELEASED_DIRECTORY/c4f46e39/tovana"]
            async fn from_release_c4f46e39() -> Result<()> {
                ($run)(Release::find("c4f46e39", Era::Two)?).await
            }

            $(
                #[tokio::test(flavor = "multi_thread")]
                #[ignore = "needs TOVANA_RELEASED_DIRECTORY/cec27684/tovana"]
                async fn from_release_cec27684() -> Result<()> {
                    ($run)(Release::find("cec27684", $newest_era)?).await
                }
            )?
        }
    )*};
}

// Tests start in alphabetical order, and the first two take longest. A release that is in the
// newest era runs only those that name the era, because the others need a later one.
test_releases! {
    channels_vaults_receipts_and_wallets_survive: use_released_files => Era::Three,
    claim_stays_open_into_the_newest_era: upgrade_with_open_claim,
    data_directory_is_enough: |release| defend_after_upgrade(release, false) => Era::Three,
    mirror_is_enough: |release| defend_after_upgrade(release, true) => Era::Three,
    unfinished_work_ends_once_in_later_eras: finish_work_across_commit,
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs TOVANA_RELEASED_DIRECTORY/fd3505e/tovana"]
#[should_panic(expected = "watch printed no payment and no error")]
async fn wallet_from_release_fd3505e_misses_no_payment_silently() {
    let release = Release::find("fd3505e", Era::One).unwrap();
    let is_reported = watch_payment_of_era_2(release.executable).await.unwrap();
    assert!(is_reported, "watch printed no payment and no error");
}
