//! The wallet of `c4f46e39`, which knows only eras 1 and 2, on a network of the newest era.

use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context as _, Result, ensure};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt as _, BufReader};
use tokio::process::Command;
use tokio::time::timeout;
use tovana_harness::devnet::Devnet;
use tovana_harness::wait::wait_until;
use tovana_protocol::Era;

use crate::release::Release;
use crate::support::get_fees;
use crate::wallet_user::{STARTING_BALANCE, TIMEOUT, start_devnet};

const AMOUNT: u64 = 50_000;

struct ReleasedWallet {
    executable: PathBuf,
    directory: PathBuf,
}

impl ReleasedWallet {
    /// Returns the wallet of a funded account, and its address.
    async fn create(devnet: &Devnet, release: &Release, index: u8) -> Result<(Self, String)> {
        let directory = devnet.config.directory.join(format!("wallet-{index}"));
        let wallet = Self { executable: release.executable.clone(), directory };
        let network = format!("--network={}", devnet.config.get_network_file().display());
        let arguments = ["new", "--no-passphrase", &format!("--devnet-account={index}"), &network];
        let created = wallet.run_command(&arguments).await?;
        Ok((wallet, created["address"].as_str().context("the wallet has no address")?.to_owned()))
    }

    fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.executable);
        command.args(["wallet", "--json", "--wallet"]).arg(&self.directory).args(arguments);
        command.env_remove("TOVANA_NETWORK").stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    async fn run_command(&self, arguments: &[&str]) -> Result<Value> {
        let output = timeout(TIMEOUT, self.build_command(arguments).output()).await??;
        let errors = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{arguments:?}: {errors}");
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    async fn wait_for_balance(&self, field: &str, expected: u64) -> Result<()> {
        wait_until(&format!("{field} is {expected}"), TIMEOUT, async || {
            let balance = self.run_command(&["balance"]).await?;
            ensure!(balance[field] == expected, "{balance}");
            Ok(true)
        })
        .await
    }
}

/// The wallets are created, and `watch` starts, while the network is in `first_era`.
async fn use_released_wallet(first_era: Era) -> Result<()> {
    let release = Release::find("c4f46e39", first_era)?;
    let fixture = release.acquire_fixture().await;
    let devnet = start_devnet(&fixture).await;
    let (payer, _) = ReleasedWallet::create(&devnet, &release, 0).await?;
    let (payee, address) = ReleasedWallet::create(&devnet, &release, 1).await?;
    let mut watch = payee.build_command(&["watch", "--after=0"]).stdout(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(watch.stdout.take().context("stdout is not piped")?).lines();
    let mut expect_payment = async |amount: u64| {
        let line = timeout(TIMEOUT, lines.next_line()).await??.context("watch has ended")?;
        ensure!(serde_json::from_str::<Value>(&line)?["amount"] == amount, "watch printed {line}");
        Ok(())
    };
    payer.run_command(&["send", &address, "1"]).await?;
    expect_payment(1).await?;
    if first_era < Era::NEWEST {
        devnet.upgrade_network(Era::NEWEST).await?;
    }

    payer.run_command(&["send", &address, "20", "--reference=invoice"]).await?;
    expect_payment(20).await?;
    let file = devnet.config.directory.join("payroll.csv");
    std::fs::write(&file, format!("recipient,amount\n{address},300\n"))?;
    for paid_count in [1, 0] {
        let arguments = ["send", &format!("--file={}", file.display()), "--name=2027-05"];
        let result = payer.run_command(&arguments).await?;
        ensure!(result["paid_count"] == paid_count, "the payroll printed {result}");
    }
    expect_payment(300).await?;
    let fees = get_fees(&devnet);
    let debit = 321 + 3 * fees.transfer_fee.0 + fees.record_fee.0;
    payer.wait_for_balance("balance", STARTING_BALANCE - debit).await?;

    let (amount, fee) = (AMOUNT.to_string(), devnet.config.parameters.min_withdrawal_fee.0);
    let leave_ledger = async |wallet: &ReleasedWallet, command, balance: u64| {
        wallet.run_command(&[command, &amount]).await?;
        wallet.wait_for_balance("base_balance", AMOUNT).await?;
        wallet.wait_for_balance("balance", balance - AMOUNT - fee).await
    };
    tokio::try_join!(
        leave_ledger(&payer, "withdraw", STARTING_BALANCE - debit),
        leave_ledger(&payee, "exit", STARTING_BALANCE + 321),
    )?;
    payer.run_command(&["deposit", "20000"]).await?;
    payer.wait_for_balance("balance", STARTING_BALANCE - debit - AMOUNT - fee + 20_000).await?;
    check_unnamed_payroll(&devnet, &release, &address).await
}

/// The released wallet pays a file without a name, and this one is given it under a name.
async fn check_unnamed_payroll(devnet: &Devnet, release: &Release, payee: &str) -> Result<()> {
    let (released, _) = ReleasedWallet::create(devnet, release, 2).await?;
    let file = devnet.config.directory.join("unnamed.csv");
    std::fs::write(&file, format!("recipient,amount\n{payee},40\n{payee},50\n"))?;
    let file = format!("--file={}", file.display());
    released.run_command(&["send", &file]).await?;
    let wallet = ReleasedWallet { executable: env!("CARGO_BIN_EXE_tovana").into(), ..released };
    let error = wallet.run_command(&["send", &file, "--name=may"]).await.unwrap_err();
    ensure!(error.to_string().contains("an earlier release may have paid this file"), "{error}");
    for options in [&["--name=june", "--new"][..], &["--name=july"]] {
        let result = wallet.run_command(&[&["send", &file], options].concat()).await?;
        ensure!(result["paid_count"] == 2, "{options:?} printed {result}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs TOVANA_RELEASED_DIRECTORY/c4f46e39/tovana"]
async fn wallet_from_release_c4f46e39_works_across_the_upgrade() -> Result<()> {
    use_released_wallet(Era::Two).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs TOVANA_RELEASED_DIRECTORY/c4f46e39/tovana"]
async fn wallet_from_release_c4f46e39_works_on_a_new_network() -> Result<()> {
    use_released_wallet(Era::NEWEST).await
}
