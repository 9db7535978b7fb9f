//! Options, keys, amounts and addresses that the wallet must refuse, because they would pay wrongly.

use tovana_client::{Client, IdempotencyKey, Wallet};
use tovana_keys::format_base_address;
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Action, Amount, Payment, PaymentIdentity, PaymentKind};

use crate::support::{EXECUTABLE, Fixture};
use crate::wallet_user::{User, derive_recipient, start_devnet};

#[track_caller]
fn expect_usage_error(command_line: &str, expected: &str) {
    expect_exit_code(command_line, 2, expected);
}

#[track_caller]
fn expect_exit_code(command_line: &str, exit_code: i32, expected: &str) {
    let directory = tempfile::tempdir().unwrap();
    let mut command = std::process::Command::new(EXECUTABLE);
    command.args(command_line.split(' ')).current_dir(&directory).env_clear();
    let output = command.env("TOVANA_WALLET", directory.path()).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(exit_code), "{command_line}: {message}");
    assert!(message.contains(expected), "{command_line}: {message}");
}

#[test]
fn option_without_an_effect_is_a_usage_error() {
    for command in [format!("wallet send {} 5", derive_recipient(1)), "wallet withdraw 5".into()] {
        for option in ["--thousands-separator=,", "--reference-column=invoice"] {
            expect_usage_error(&format!("{command} {option}"), "cannot be used with");
        }
    }
    expect_usage_error("wallet withdraw 5 --from-nonce=0", "unexpected argument");
    expect_usage_error("wallet withdraw --all --thousands-separator=,", "cannot be used with");
    expect_usage_error("wallet resume --fee=5", "<PAYMENT>");
    expect_usage_error("wallet send --file=a --thousands-separator=x", "a comma or a period");
    for command_line in [
        "wallet new --no-passphrase --passphrase-file=a",
        "bench --network=a --output-dir=b --trace=c --duration=1s",
    ] {
        expect_usage_error(command_line, "cannot be used with");
    }
}

#[test]
fn wallet_option_that_cannot_apply_is_refused_before_and_after_the_command() {
    expect_exit_code("wallet --passphrase-file=. new --no-passphrase", 1, "cannot be used with");
    expect_exit_code("wallet backup --network=a", 1, "--network is a, which does not exist");
    expect_exit_code("wallet address --passphrase-file=a", 1, "a, which does not exist");
}

#[test]
fn destination_that_nobody_or_anybody_owns_is_a_usage_error() {
    let off_curve = format_base_address(OutputKey([0; 32]));
    for (address, expected) in [("bcrt1pfeesnyr2tx", "anyone"), (&off_curve, "nobody")] {
        expect_usage_error(&format!("wallet send-base {address} 5"), expected);
        for command in ["withdraw", "exit", "faucet"] {
            expect_usage_error(&format!("wallet {command} 5 --to={address}"), expected);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn key_that_looks_like_another_is_refused_unless_it_has_been_used() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    let (user, recipient) = (User::restore_funded(&devnet, "user").await, derive_recipient(1));
    let file = user.write_file("may.csv", &format!("recipient,amount\n{recipient},5000\n"));
    user.run_wallet(&["send", "--file", &file, "--name", "M\u{e4}rz"]).await;
    for option in ["--max-fee=5".to_owned(), format!("--trust-watcher={recipient}")] {
        user.expect_error(&["resume", &option], "applies to a deposit").await;
        user.expect_error(&["resume", "M\u{e4}rz", &option], "applies to a deposit").await;
    }
    for name in ["Ma\u{308}rz", "M\u{e4}rz\r", "M\u{e4}rz "] {
        user.expect_error(&["send", "--file", &file, "--name", name], "looks like").await;
        user.expect_error(&["withdraw", "5000", "--idempotency-key", name], "looks like").await;
        user.expect_error(&["exit", "5000", "--idempotency-key", name], "looks like").await;
    }

    // A released wallet accepted any spelling.
    let keys = devnet.config.get_accounts().derive_account_keys(0);
    let mut wallet = Wallet::new(Client::new(devnet.network.clone()).unwrap(), keys);
    let identity = PaymentIdentity::from_key(IdempotencyKey::from_text("Aou\u{302}t").unwrap().0);
    let kind = PaymentKind::Transfer { recipient, amount: Amount(5_000) };
    let payment = Payment { identity, reference: String::new(), kind };
    wallet.execute_action(Action::Pay(payment.into())).await.unwrap();
    let repeat = user.run_wallet(&["send", "--file", &file, "--name", "Aou\u{302}t"]).await;
    assert_eq!(repeat["is_repeat"], true);
    user.expect_error(&["send", "--file", &file, "--name", "Ao\u{fb}t"], "form NFD").await;
    let balance = user.run_wallet(&["balance", &recipient.to_string()]).await;
    assert_eq!(balance["balance"], 10_000);
}
