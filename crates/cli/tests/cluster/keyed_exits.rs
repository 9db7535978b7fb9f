//! An exit and another device's withdrawal under one idempotency key, both signed before either executes.

use futures::FutureExt as _;
use futures::future::join_all;
use tokio::sync::Notify;
use tovana_client::{
    Client, IdempotencyKey, PendingWithdrawal, RowOutcome, RunIdentity, Wallet, WithdrawalProgress,
    WithdrawalRun,
};

use crate::support::Fixture;
use crate::wallet_repeats::{Case, run_cases, start_devnet};
use crate::wallet_user::TIMEOUT;

const COMMAND: [&str; 3] = ["withdraw", "5000", "--idempotency-key=may"];

async fn sign_exit(case: &Case<'_>) -> PendingWithdrawal {
    case.first.store_command(&COMMAND).await;
    PendingWithdrawal { is_forced: true, ..case.first.list_stored_withdrawals().remove(0) }
}

/// Follows `exit` as the command `exit` does. Stops with `None` when its post begins.
async fn follow_until_post(case: &Case<'_>, exit: &PendingWithdrawal) -> Option<RowOutcome> {
    let client = Client::new(case.devnet.network.clone()).unwrap().with_timeout(TIMEOUT);
    let wallet = Wallet::new(client.restrict_to_watchers().unwrap(), case.get_keys());
    let run = WithdrawalRun {
        withdrawals: std::slice::from_ref(exit),
        identity: RunIdentity::Key(IdempotencyKey::from_text("may").unwrap()),
        is_resumed: false,
        dropped_rows: &[],
        is_distinct: &|_| false,
    };
    let post_start = Notify::new();
    let on_progress = |_, progress| {
        if let WithdrawalProgress::Escalating { .. } = progress {
            post_start.notify_one();
        }
    };
    tokio::select! {
        outcomes = wallet.follow_run(&run, on_progress) => outcomes.unwrap().pop(),
        () = post_start.notified() => None,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn log_decides_the_key_of_an_exit_before_its_post() {
    let fixture = Fixture::acquire().await;
    let devnet = start_devnet(&fixture).await;
    run_cases!(&devnet, check_exit_after_withdrawal, check_exit_before_withdrawal);
}

async fn check_exit_after_withdrawal(case: Case<'_>) {
    let exit = sign_exit(&case).await;
    case.second.run_wallet(&COMMAND).await;
    let outcome = follow_until_post(&case, &exit).await.expect("the exit is posted");
    assert!(matches!(outcome, RowOutcome::Repeated { nonce: 0 }));
}

async fn check_exit_before_withdrawal(case: Case<'_>) {
    let exit = sign_exit(&case).await;
    assert!(follow_until_post(&case, &exit).await.is_none(), "the exit is not posted");
    case.wait_for_nodes().await;
    let client = Client::new(case.devnet.network.clone()).unwrap();
    let receipt = client.get_receipt_by_nonce(case.get_keys().get_address(), 0).await.unwrap();
    assert!(receipt.is_some(), "the exit is not in the log");
    assert_eq!(case.second.run_wallet(&COMMAND).await["is_repeat"], true);
}
