//! Wallets whose files or binary are from before an upgrade.

use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context as _, Result};
use futures::future::join_all;
use tokio::io::{AsyncBufReadExt as _, BufReader};
use tokio::process::Command;
use tokio::time::timeout;
use tovana_client::Client;
use tovana_harness::devnet::{Devnet, DevnetConfig};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::wait_until;
use tovana_protocol::{Amount, Era};

use crate::support::Fixture;
use crate::wallet_user::{TIMEOUT, User, derive_recipient, start_devnet};

const BLOCK_INTERVAL: Duration = Duration::from_millis(200);
/// Era 2 pays this in two parts.
const LARGE_AMOUNT: u64 = 15_000_000_000;
/// Twice the time after which the wallet subscribes again.
const WATCH_TIMEOUT: Duration = Duration::from_secs(30);

#[tokio::test(flavor = "multi_thread")]
async fn repeated_withdrawal_above_the_limit_of_era_2_is_paid_once() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let devnet = Devnet::start(DevnetConfig {
        account_count: 4,
        starting_balance: Amount(3 * LARGE_AMOUNT),
        block_interval: Some(BLOCK_INTERVAL),
        ..fixture.options.build_devnet_config()
    })
    .await?;
    let client = Client::new(devnet.network.clone())?;
    let fee = devnet.config.parameters.min_withdrawal_fee.0;
    let interrupt_withdrawal = async |(index, command): (u64, &str)| {
        let options = [&format!("--devnet-account={index}"), "--no-passphrase"];
        let (user, _) = User::create(&devnet, &format!("user-{index}"), &options).await;
        let arguments = vec![command.to_owned(), LARGE_AMOUNT.to_string(), format!("--fee={fee}")];
        let mut child = user.build_command(&[]).args(&arguments).spawn()?;
        let address = devnet.config.get_accounts().derive_account_keys(index).get_address();
        // The command cannot end, because its Payout gets fewer than 6 confirmations.
        wait_until("the withdrawal has executed", TIMEOUT, async || {
            devnet.base_admin.mine_blocks(1).await?;
            tokio::time::sleep(BLOCK_INTERVAL).await;
            Ok(client.get_unproved_account(address).await?.nonce == 1)
        })
        .await?;
        child.kill().await?;
        anyhow::Ok((user, arguments))
    };
    let commands = ["withdraw", "exit"];
    let mut cases = Vec::new();
    devnet.base_admin.set_block_interval(None).await?;
    for case in (0..).zip(commands) {
        cases.push(interrupt_withdrawal(case).await?);
    }
    devnet.base_admin.set_block_interval(Some(BLOCK_INTERVAL)).await?;
    devnet.upgrade_network(Era::Two).await?;

    let repeat_withdrawal = async |(user, arguments): &(User, Vec<String>)| {
        let repeat = user.start_command(&Vec::from_iter(arguments.iter().map(String::as_str)));
        assert!(repeat.wait_for_refusal().await, "{arguments:?}");
        let result = user.run_wallet(&["resume"]).await;
        assert_eq!(result["amount"], LARGE_AMOUNT, "{arguments:?}");
        user.wait_for_balance("balance", 2 * LARGE_AMOUNT - fee).await;
        user.wait_for_balance("base_balance", LARGE_AMOUNT).await;
    };
    join_all(cases.iter().map(repeat_withdrawal)).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn wallet_with_a_file_of_era_1_pays_a_key_once_while_the_watcher_is_down() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let devnet = start_devnet(&fixture).await;
    let first = User::restore_funded(&devnet, "first").await;
    let second = User::restore_funded(&devnet, "second").await;
    devnet.upgrade_network(Era::Two).await?;

    let recipient = derive_recipient(1);
    let file = first.write_file("rows.csv", &format!("recipient,amount\n{recipient},2500\n"));
    let arguments = ["send", "--file", &file, "--name=2027-05"];
    assert_eq!(first.run_wallet(&arguments).await["paid_count"], 1);
    devnet.kill_nodes(&[WATCHER]);
    assert_eq!(second.run_wallet(&arguments).await["paid_count"], 0);
    let client = Client::new(devnet.network.clone())?;
    let is_paid =
        async || Ok(client.get_unproved_account(recipient).await?.balance == Amount(2_500));
    wait_until("the recipient is paid once", TIMEOUT, is_paid).await
}

/// Returns whether `wallet watch` of `executable` prints a payment of era 2, or fails.
pub async fn watch_payment_of_era_2(executable: PathBuf) -> Result<bool> {
    let fixture = Fixture::acquire_era_1().await;
    let devnet = start_devnet(&fixture).await;
    let (sender, recipient) =
        (User::restore_funded(&devnet, "sender").await, derive_recipient(1).to_string());
    let mut command = Command::new(executable);
    command.args(["wallet", "watch", &recipient, "--after=0", "--wallet"]);
    command.arg(devnet.config.directory.join("recipient"));
    command.arg("--network").arg(devnet.config.get_network_file());
    let mut child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let mut lines = BufReader::new(child.stdout.take().context("stdout is not piped")?).lines();
    sender.run_wallet(&["send", &recipient, "100"]).await;
    timeout(TIMEOUT, lines.next_line()).await??.context("watch has ended in era 1")?;

    devnet.upgrade_network(Era::Two).await?;
    sender.run_wallet(&["send", &recipient, "200", "--reference=invoice"]).await;
    let Ok(line) = timeout(WATCH_TIMEOUT, lines.next_line()).await else { return Ok(false) };
    match line? {
        Some(line) => Ok(line.starts_with("Received 200")),
        None => Ok(!child.wait().await?.success()),
    }
}
