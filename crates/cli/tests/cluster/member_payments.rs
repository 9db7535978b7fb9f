//! The owner's commands pay once, keep the node's reserve, and replace no key file.

use std::os::unix::fs::symlink;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::Value;
use tovana_chain::wallet::sum_coins;
use tovana_chain::{ToBitcoin as _, fund_transaction};
use tovana_client::{Client, Wallet};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::wait::{wait_for, wait_until};
use tovana_keys::{Keys, format_base_address};
use tovana_node::genesis::build_era_parameters;
use tovana_node::treasury::{PaymentCommand, PaymentOrder, PaymentRequest};
use tovana_protocol::base::TxOut;
use tovana_protocol::{Address, Amount, Era};

use crate::dispute_steps::{BLOCK_INTERVAL, TIMEOUT, build_config};
use crate::membership::run_member;
use crate::support::{EXECUTABLE, Fixture};

/// It has no seat, so it redeems no balance, and makes no base transaction by itself.
const NODE: NodeId = NodeId::Watcher(1);
const AMOUNT: Amount = Amount(1_234_567);

fn build_spare_config(fixture: &Fixture) -> DevnetConfig {
    DevnetConfig { spare_watcher_count: 1, parameters: Default::default(), ..build_config(fixture) }
}

async fn run_payment(devnet: &Devnet, arguments: &str) -> Result<Value> {
    Ok(serde_json::from_str(&run_member(devnet, NODE, &format!("{arguments} --json")).await?)?)
}

/// Returns the error of a command that must fail.
async fn expect_refusal(devnet: &Devnet, arguments: &str) -> String {
    run_payment(devnet, arguments).await.expect_err(arguments).to_string()
}

/// Acts as a command that ends before it has printed the answer. Returns the payment's identifier.
async fn send_unreported(
    devnet: &Devnet,
    recipient: Address,
    amount: Option<Amount>,
) -> Result<String> {
    let request = PaymentRequest::Side { recipient, amount };
    let order = PaymentOrder { request, idempotency_key: None, allows_equal: false };
    Ok(devnet.connect_admin(NODE).run_payment_command(&PaymentCommand::Send(order)).await?.id)
}

async fn list_unreported_ids(devnet: &Devnet) -> Result<Vec<String>> {
    let payments = devnet.connect_admin(NODE).read_treasury().await?.unreported_payments;
    Ok(payments.into_iter().map(|payment| payment.id).collect())
}

async fn fund_node(devnet: &Devnet) -> Result<()> {
    let client = Client::new(devnet.network.clone())?.with_timeout(TIMEOUT);
    let mut wallet = Wallet::new(client, devnet.config.get_accounts().derive_account_keys(0));
    wallet.transfer(devnet.get_address(NODE), Amount(10 * AMOUNT.0)).await?;
    let is_credited =
        async || Ok(devnet.connect_admin(NODE).get_membership().await?.balance > AMOUNT);
    wait_until("the node has the balance", TIMEOUT, is_credited).await
}

/// Returns the number of side payments of [`AMOUNT`] since [`fund_node`].
async fn count_side_payments(devnet: &Devnet) -> Result<u64> {
    Ok((10 * AMOUNT.0 - devnet.connect_admin(NODE).get_membership().await?.balance.0) / AMOUNT.0)
}

async fn restart_node(devnet: &Devnet) -> Result<()> {
    devnet.restart_nodes(&[NODE])?;
    wait_until_ready(devnet).await
}

async fn wait_until_ready(devnet: &Devnet) -> Result<()> {
    wait_until("the node is ready", TIMEOUT, async || {
        let status = devnet.connect_admin(NODE).get_node_status().await?;
        Ok(status.is_ready && status.settlement_lag_blocks == 0 && status.spare_coins > AMOUNT)
    })
    .await
}

async fn check_output_paths(devnet: &Devnet) -> Result<()> {
    let key_file = devnet.config.get_node_directory(NODE).join("node.key");
    let key = std::fs::read(&key_file)?;
    for (command, output) in [("export-network", "a.toml"), ("report --csv", "a.csv")] {
        for _ in 0..2 {
            run_member(devnet, NODE, &format!("{command} {output}")).await?;
        }
        let result = run_member(devnet, NODE, &format!("{command} {}", key_file.display())).await;
        ensure!(result.is_err() && std::fs::read(&key_file)? == key, "{command} replaced a key");
    }
    Ok(())
}

async fn repeat_side_payment(devnet: &Devnet, owner: &Keys) -> Result<()> {
    fund_node(devnet).await?;
    let (recipient, command) =
        (owner.get_address(), format!("send {} {AMOUNT}", owner.get_address()));
    // The balance does not cover the fee too.
    expect_refusal(devnet, &format!("send {recipient} {}", 10 * AMOUNT.0)).await;
    assert!(list_unreported_ids(devnet).await?.is_empty());
    let id = send_unreported(devnet, recipient, Some(AMOUNT)).await?;
    restart_node(devnet).await?;
    assert!(expect_refusal(devnet, &command).await.contains(&format!("member resume {id}")));
    assert_eq!(run_payment(devnet, &format!("{command} --new")).await?["is_repeat"], false);
    assert_eq!(run_payment(devnet, &format!("resume {id}")).await?["is_repeat"], true);
    assert_eq!(run_payment(devnet, &command).await?["is_repeat"], false);
    assert_eq!(count_side_payments(devnet).await?, 3);
    Ok(())
}

/// It runs before and after the loss of the node's disk, and pays once in all.
async fn use_idempotency_keys(devnet: &Devnet, is_repeat: bool) -> Result<()> {
    let command =
        format!("send {} {AMOUNT} --idempotency-key", Keys::from_seed([6; 32]).get_address());
    assert_eq!(run_payment(devnet, &format!("{command} may")).await?["is_repeat"], is_repeat);
    assert_eq!(run_payment(devnet, "lookup may").await?["state"], "paid");
    assert!(expect_refusal(devnet, "cancel may").await.contains("was paid"));
    let expected_state = if is_repeat { "failed" } else { "open" };
    assert_eq!(run_payment(devnet, "lookup june").await?["state"], expected_state);
    assert_eq!(run_payment(devnet, "cancel june").await?["state"], "failed");
    expect_refusal(devnet, &format!("{command} june")).await;
    assert_eq!(count_side_payments(devnet).await?, 4);
    Ok(())
}

async fn repeat_base_payment(devnet: &Devnet, owner: &Keys) -> Result<()> {
    let address = format_base_address(owner.payout.get_output_key());
    let (command, script) = (format!("send-base {address} {AMOUNT}"), owner.payout.build_script());
    let read_received = async || anyhow::Ok(sum_coins(&devnet.base.list_coins(&script).await?));
    devnet.base_admin.set_block_interval(None).await?;
    let is_sent = async || Ok(read_received().await?.to_sat() == AMOUNT.0);
    tokio::select! {
        result = run_payment(devnet, &command) => panic!("no block is mined, but got {result:?}"),
        result = wait_until("the payment is in the mempool", TIMEOUT, is_sent) => result?,
    }
    assert!(expect_refusal(devnet, &command).await.contains("is making an equal payment"));
    restart_node(devnet).await?;
    assert!(run_member(devnet, NODE, "report").await?.contains(&address));
    let resume_command = format!("resume {}", list_unreported_ids(devnet).await?.concat());
    assert!(expect_refusal(devnet, &command).await.contains(&resume_command));
    devnet.base_admin.set_block_interval(BLOCK_INTERVAL).await?;
    for (command, is_repeat, payment_count) in [(resume_command, true, 1), (command, false, 2)] {
        let sent = wait_for("the payment is final", TIMEOUT, async || {
            run_payment(devnet, &command).await.map(Some)
        });
        assert_eq!(sent.await?["is_repeat"], is_repeat);
        assert_eq!(read_received().await?.to_sat(), payment_count * AMOUNT.0);
    }
    assert!(!run_member(devnet, NODE, "report").await?.contains(&address));
    Ok(())
}

async fn repeat_payments_after_disk_loss(devnet: &Devnet, owner: &Keys) -> Result<()> {
    devnet.kill_nodes(&[NODE]);
    devnet.erase_data(NODE)?;
    devnet.start_node(NODE)?;
    wait_until_ready(devnet).await?;
    use_idempotency_keys(devnet, true).await?;
    let address = format_base_address(owner.payout.get_output_key());
    for command in
        [format!("send {} {AMOUNT}", owner.get_address()), format!("send-base {address} {AMOUNT}")]
    {
        let message = run_payment(devnet, &command).await.unwrap_err().to_string();
        let (_, id) = message.split_once("pass --after ").expect(&message);
        let report = run_payment(devnet, &format!("lookup {id:.64}")).await?;
        assert_eq!((&report["state"], &report["amount"]), (&"paid".into(), &AMOUNT.0.into()));
        assert!(expect_refusal(devnet, &format!("cancel {id:.64}")).await.contains("was paid"));
        let sent = run_payment(devnet, &format!("{command} --after {id:.64}")).await?;
        assert_eq!(sent["is_repeat"], false);
    }
    Ok(())
}

/// A payment that the node has lost is in the mempool, and another transaction takes its coin.
async fn repeat_replaced_payment(devnet: &Devnet) -> Result<()> {
    let [payer, payee] = [8, 9].map(|byte| Keys::from_seed([byte; 32]).payout);
    let payment = TxOut::to_key(payee.get_output_key(), AMOUNT).to_bitcoin();
    let funding = TxOut::to_key(payer.get_output_key(), Amount(2 * AMOUNT.0)).to_bitcoin();
    devnet.base_admin.request_coins(vec![funding.clone()]).await?;
    let coin = wait_for("the coin has confirmed", TIMEOUT, async || {
        let coins = devnet.base.list_coins(&funding.script_pubkey).await?;
        Ok(coins.into_iter().find(|coin| coin.height.is_some()))
    });
    let coins = [coin.await?];
    let spend_coin =
        |outputs, fee| fund_transaction(&payer, &coins, outputs, bitcoin::Amount::from_sat(fee));
    let mut lost = spend_coin(vec![payment], 10_000)?.transaction;
    lost.output[1].script_pubkey = devnet.config.derive_keys(NODE).payout.build_script();
    payer.sign_input(&mut lost, 0, &[funding]);

    devnet.base_admin.set_block_interval(None).await?;
    devnet.base.broadcast(&lost).await?;
    let command = format!("send-base {} {AMOUNT}", format_base_address(payee.get_output_key()));
    let replace_payment = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        devnet.base.broadcast(&spend_coin(Vec::new(), 100_000)?.transaction).await?;
        anyhow::Ok(devnet.base_admin.set_block_interval(BLOCK_INTERVAL).await?)
    };
    let send_payment =
        async { tokio::time::timeout(TIMEOUT, run_payment(devnet, &command)).await? };
    tokio::try_join!(send_payment, replace_payment)?;
    assert_eq!(sum_coins(&devnet.base.list_coins(&payee.build_script()).await?).to_sat(), AMOUNT.0);
    Ok(())
}

async fn repeat_payment_of_whole_balance(devnet: &Devnet, owner: &Keys) -> Result<()> {
    let id = send_unreported(devnet, owner.get_address(), None).await?;
    restart_node(devnet).await?;
    assert_eq!(devnet.connect_admin(NODE).get_membership().await?.balance, Amount::ZERO);
    expect_refusal(devnet, &format!("send {} --all", owner.get_address())).await;
    assert_eq!(run_payment(devnet, &format!("resume {id}")).await?["is_repeat"], true);
    Ok(())
}

/// Without a quorum, the node cannot know whether it has joined.
async fn send_all_without_quorum(devnet: &Devnet, owner: &Keys) -> Result<()> {
    devnet.kill_nodes(&devnet.list_operators());
    devnet.restart_nodes(&[NODE])?;
    let command = format!("send-base {} --all", format_base_address(owner.payout.get_output_key()));
    let send = async || run_payment(devnet, &command).await.map(Some);
    wait_for("the node sends its spare coins", TIMEOUT, send).await?;
    let script = devnet.config.derive_keys(NODE).payout.build_script();
    let kept = sum_coins(&devnet.base.list_coins(&script).await?).to_sat();
    assert_eq!(kept / devnet.network.genesis.parameters.max_vault_amount.0, 3);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_commands_of_the_owner_pay_once_and_keep_the_reserve() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let config = build_spare_config(&fixture);
    let (devnet, owner) = (Devnet::start(config).await?, Keys::from_seed([7; 32]));
    devnet.start_node(NODE)?;
    wait_until_ready(&devnet).await?;
    check_output_paths(&devnet).await?;
    repeat_side_payment(&devnet, &owner).await?;
    use_idempotency_keys(&devnet, false).await?;
    repeat_base_payment(&devnet, &owner).await?;
    repeat_payments_after_disk_loss(&devnet, &owner).await?;
    repeat_replaced_payment(&devnet).await?;
    repeat_payment_of_whole_balance(&devnet, &owner).await?;
    send_all_without_quorum(&devnet, &owner).await
}

/// Leaves a reported transfer, an unreported one, and a base payment in the mempool.
async fn pay_with_released_node(devnet: &Devnet, released: &Path, owner: &Keys) -> Result<()> {
    let start_command = |arguments: String, output: &str| {
        let admin = devnet.get_listen_addresses(NODE).admin.to_string();
        let mut command = tokio::process::Command::new(released);
        command.args(["member", "--admin", &admin]).args(arguments.split(' '));
        command
            .stdout(std::fs::File::options().write(true).open(output)?)
            .kill_on_drop(true)
            .spawn()
    };
    // A command that cannot print its payment does not acknowledge it.
    for (output, is_success) in [("/dev/null", true), ("/dev/full", false)] {
        let mut command = start_command(format!("send {} {AMOUNT}", owner.get_address()), output)?;
        assert_eq!(command.wait().await?.success(), is_success);
    }
    devnet.base_admin.set_block_interval(None).await?;
    let address = format_base_address(owner.payout.get_output_key());
    let _command = start_command(format!("send-base {address} {AMOUNT}"), "/dev/null")?;
    let is_sent =
        async || Ok(!devnet.base.list_coins(&owner.payout.build_script()).await?.is_empty());
    wait_until("the payment is in the mempool", TIMEOUT, is_sent).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs TOVANA_RELEASED_DIRECTORY/c4f46e39/tovana"]
async fn unreported_payments_from_release_c4f46e39_are_paid_once() -> Result<()> {
    let released = Path::new(&std::env::var("TOVANA_RELEASED_DIRECTORY")?).join("c4f46e39/tovana");
    let fixture = Fixture::acquire().await;
    let executable = fixture.options.output_directory.join("tovana");
    let install =
        |target: &Path| std::fs::remove_file(&executable).and(symlink(target, &executable));
    symlink(EXECUTABLE, &executable)?;
    let config = DevnetConfig {
        executable: executable.clone(),
        era_2: build_era_parameters(Era::Two),
        ..build_spare_config(&fixture)
    };
    let (devnet, owner) = (Devnet::start(config).await?, Keys::from_seed([7; 32]));
    install(&released)?;
    devnet.start_node(NODE)?;
    wait_until_ready(&devnet).await?;
    fund_node(&devnet).await?;
    pay_with_released_node(&devnet, &released, &owner).await?;

    install(Path::new(EXECUTABLE))?;
    restart_node(&devnet).await?;
    let ids = list_unreported_ids(&devnet).await?;
    assert_eq!(ids.len(), 2);
    let command = format!("send {} {AMOUNT}", owner.get_address());
    assert!(expect_refusal(&devnet, &command).await.contains(&ids[0]));
    devnet.base_admin.set_block_interval(BLOCK_INTERVAL).await?;
    for id in ids {
        assert_eq!(run_payment(&devnet, &format!("resume {id}")).await?["is_repeat"], true);
    }
    restart_node(&devnet).await?;
    assert!(list_unreported_ids(&devnet).await?.is_empty());
    assert_eq!(count_side_payments(&devnet).await?, 2);
    let coins = devnet.base.list_coins(&owner.payout.build_script()).await?;
    assert_eq!(sum_coins(&coins).to_sat(), AMOUNT.0);
    assert_eq!(run_payment(&devnet, &command).await?["is_repeat"], false);
    Ok(())
}
