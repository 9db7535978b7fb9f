//! The wallet under era 2: references, idempotency keys, fees and statements.

use std::time::Duration;

use serde_json::{Value, json};
use tovana_harness::devnet::{Devnet, DevnetConfig};
use tovana_harness::load::devices::Contention;
use tovana_harness::wait::wait_until;
use tovana_node::genesis::build_era_parameters;
use tovana_protocol::{Amount, Era};

use crate::support::Fixture;
use crate::wallet_user::{TIMEOUT, User, derive_recipient};

async fn start_devnet(fixture: &Fixture) -> Devnet {
    let config = fixture.options.build_devnet_config();
    let config = DevnetConfig {
        block_interval: Some(Duration::from_millis(200)),
        account_count: 4,
        starting_balance: Amount(2 * config.parameters.max_vault_amount.0),
        era_2: build_era_parameters(Era::NEWEST),
        ..config
    };
    Devnet::start(config).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn recipient_gets_exactly_what_killed_processes_on_several_devices_report() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    for (account_index, uses_keys) in [(0, true), (2, false)] {
        let contention = Contention { account_index, payment_count: 32, uses_keys, seed: 1 };
        assert!(contention.run(&devnet).await.unwrap().ids.len() >= 32);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn network_record_decides_whether_a_payment_or_payroll_is_a_repeat() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (first, second) = (
        User::restore_funded(&devnet, "first").await,
        User::restore_funded(&devnet, "second").await,
    );
    let [ana, ben, eva] = [1, 2, 3].map(|index| derive_recipient(index).to_string());

    let send = ["send", &ana, "500", "--reference==1+1", "--idempotency-key=invoice 7"];
    let (paid, repeated) = (first.run_wallet(&send).await, second.run_wallet(&send).await);
    assert_eq!((&paid["fee"], &paid["is_repeat"]), (&json!(210), &Value::Null));
    assert_eq!(repeated["id"], paid["id"]);
    second
        .expect_error(
            &["send", &ana, "501", "--idempotency-key=invoice 7"],
            "idempotency_key_reused",
        )
        .await;

    let write_rows = |name, rows: &str| {
        format!("--file={}", first.write_file(name, &format!("recipient,amount,Pay slip\n{rows}")))
    };
    let original = write_rows("original.csv", &format!("{ana},7,a\n{ben},8,b\n"));
    let extended = write_rows("extended.csv", &format!("{eva},9,e\n{ben},8,b\n{ana},7,a\n"));
    let corrected = write_rows("corrected.csv", &format!("{ana},7,a\n{ben},80,b\n"));
    let pay = |file, name| ["send", file, name, "--reference-column=pay slip"];
    assert_eq!(first.run_wallet(&pay(&original, "--name=may")).await["paid_count"], 2);
    second.expect_error(&pay(&corrected, "--name=may"), "idempotency_key_reused").await;
    for device in [&first, &second] {
        device.expect_error(&pay(&extended, "--name=may"), "idempotency_key_reused").await;
    }
    assert_eq!(second.run_wallet(&pay(&original, "--name=june")).await["paid_count"], 2);

    // Two devices pay one payroll at once, in opposite orders.
    let mut lines = Vec::from_iter((1..=100).map(|amount| format!("{eva},{amount},\n")));
    let file = write_rows("july.csv", &lines.concat());
    lines.reverse();
    let reversed = write_rows("reversed.csv", &lines.concat());
    let arguments = [pay(&file, "--name=july"), pay(&reversed, "--name=july")];
    let results = tokio::join!(first.run_wallet(&arguments[0]), second.run_wallet(&arguments[1]));
    let [rows, reversed] = [&results.0, &results.1].map(|it| it["rows"].as_array().unwrap());
    assert!(rows.iter().eq(reversed.iter().rev()));

    let (amounts, fees) = (500 + 2 * 15 + 5_050, 105 * 10 + (3 + 4) * 100);
    first.wait_for_balance("balance", devnet.config.starting_balance.0 - amounts - fees).await;
    let path = first.directory.join("statement.csv");
    first
        .list_results(&["statement", &ana, "--from=2020-01-01", "--csv", path.to_str().unwrap()])
        .await;
    let csv = std::fs::read_to_string(path).unwrap();
    let cells: Vec<Vec<_>> = csv.lines().map(|line| line.split(',').collect()).collect();
    let summary: Vec<_> = cells.iter().map(|row| [row[6], row[8]]).collect();
    assert_eq!(summary, [["balance", "reference"], ["500", "'=1+1"], ["507", "'a"], ["514", "'a"]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawals_are_split_paid_once_for_a_key_and_independent_of_their_nonce() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (first, second) = (
        User::restore_funded(&devnet, "first").await,
        User::restore_funded(&devnet, "second").await,
    );
    let parameters = &devnet.network.genesis.parameters;
    let (amount, fee) = (parameters.max_vault_amount.0 + 1, parameters.min_withdrawal_fee);

    // A transfer takes the nonce of a signed withdrawal, and of a signed exit.
    let third = User::restore_funded(&devnet, "third").await;
    let small = ["withdraw", "5000", &format!("--fee={fee}")];
    tokio::join!(first.store_command(&small), third.store_command(&small));
    second.run_wallet(&["send", &derive_recipient(1).to_string(), "1"]).await;
    // Either device may also report the other's withdrawal.
    tokio::join!(first.list_results(&["resume"]), third.list_results(&["exit"]));

    let withdraw = [
        "withdraw",
        &amount.to_string(),
        &format!("--fee={fee}"),
        "--idempotency-key=1",
        "--reference=rent",
    ];
    let parts = first.list_results(&withdraw).await;
    assert_eq!(
        Vec::from_iter(parts.iter().map(|it| &it["reference"])),
        ["rent (1/2)", "rent (2/2)"]
    );
    let has_payouts = async || {
        let entries = second.list_results(&["statement"]).await;
        Ok(entries.iter().filter(|entry| entry["change"]["kind"] == "payout").count() == 4)
    };
    wait_until("the statement has 4 payouts", TIMEOUT, has_payouts).await.unwrap();
    assert!(second.list_results(&withdraw).await.iter().all(|part| part["is_repeat"] == true));
    second
        .expect_error(&["withdraw", "5000", "--idempotency-key=1"], "idempotency_key_reused")
        .await;

    let debit = 111 + 10_000 + amount + 4 * fee.0 + 4 * 100;
    second.wait_for_balance("balance", devnet.config.starting_balance.0 - debit).await;
    let entries = second.list_results(&["statement"]).await;
    let exit = entries.iter().find(|entry| entry["change"]["kind"] == "exit").unwrap();
    let found = second
        .list_results(&["statement", "--all", "--txid", exit["cause"]["txid"].as_str().unwrap()])
        .await;
    assert!(found.iter().any(|entry| entry["cursor"] == exit["cursor"]));
}
