//! `tovana check` on exits that do not have their account's next nonce.

use tovana_client::Wallet;
use tovana_harness::history::{Record, WithdrawalRecord, WithdrawalRequest};
use tovana_harness::load::withdrawals::{compute_operation_id, follow_withdrawal, sign_withdrawal};
use tovana_harness::scenarios::Run;
use tovana_protocol::Amount;
use tovana_wallet::Outcome;

use crate::dispute_steps::TIMEOUT;
use crate::support::{Fixture, assert_passed};

async fn record_exit(run: &Run, nonce: u64, amount: Amount) -> anyhow::Result<()> {
    let keys = run.devnet.config.get_accounts().derive_account_keys(0);
    let mut wallet = Wallet::new(run.client.clone().with_timeout(TIMEOUT), keys);
    let (destination, fee) =
        (wallet.get_base_key().get_output_key(), run.client.quote_withdrawal_fee(1, amount).await?);
    let mut pending = sign_withdrawal(&mut wallet, destination, amount, fee).await?;
    (pending.nonce, pending.is_forced) = (nonce, true);
    let outcome = follow_withdrawal(&wallet, pending.clone(), |_| {}).await?;
    anyhow::ensure!(matches!(outcome, Outcome::Paid), "{outcome:?}");
    let request = Some(WithdrawalRequest {
        id: compute_operation_id(&wallet, &pending),
        nonce,
        withdrawal: pending.withdrawal,
        submitted_tip: pending.signed_height,
    });
    let record =
        WithdrawalRecord { request, ..WithdrawalRecord::new(wallet.get_address(), amount) };
    run.history.append_records(&[Record::Withdrawal(record.into())])
}

#[tokio::test(flavor = "multi_thread")]
async fn check_accepts_exits_with_a_used_or_future_nonce() {
    let fixture = Fixture::acquire().await;
    let script = async |run: &Run| {
        run.set_block_interval(200).await?;
        for (nonce, amount) in [(0, 20_000), (0, 30_000), (7, 40_000)] {
            tokio::time::timeout(TIMEOUT, record_exit(run, nonce, Amount(amount))).await??;
        }
        Ok(())
    };
    let config = fixture.options.build_devnet_config();
    let report = assert_passed(Run::execute(&fixture.options, config, script).await.unwrap());
    assert_eq!(report.withdrawals_paid, Some(3));
}
