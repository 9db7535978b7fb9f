//! What a wallet accepts as the payment of a withdrawal, on a real base ledger.

use std::time::Duration;

use bitcoin::Transaction;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::task::JoinHandle;
use tovana_client::WithdrawalProgress;
use tovana_client::api::ErrorCode;
use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_protocol::base::TxOut;
use tovana_protocol::{Amount, BaseHeight, Connector, Signature, Withdrawal};
use tovana_wallet::legacy::SignedWithdrawal;
use tovana_wallet::{Error, Report};

use crate::fixture::Fixture;
use crate::mock::Behaviour::Refuses;
use crate::mock::derive_keys;
use crate::withdrawals::expect_open;

const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);

struct RunningWithdrawal {
    task: JoinHandle<Report>,
    progress: UnboundedReceiver<WithdrawalProgress>,
}

impl Fixture {
    /// The connector is the wallet's only coin, so any base payment spends it.
    async fn build_withdrawal(&self) -> SignedWithdrawal {
        let outpoint = self.wallet.list_coins().await.unwrap()[0].outpoint.to_protocol();
        let key = self.wallet.get_keys().payout.get_output_key();
        let withdrawal = Withdrawal {
            destination: derive_keys(201).payout.get_output_key(),
            amount: Amount(5_000),
            fee: self.client.get_parameters().min_withdrawal_fee,
            connector: Connector { outpoint, key, amount: Amount::ZERO },
            connector_deadline: BaseHeight(u32::MAX),
            connector_signature: Signature([0; 64]),
        };
        let signed_height = self.client.get_base_tip().await.unwrap();
        SignedWithdrawal {
            nonce: 0,
            withdrawal,
            signed_height,
            is_forced: false,
            is_watch_only: false,
            label: Default::default(),
            lock: None,
        }
    }

    async fn broadcast_payout(&self, payment: TxOut) -> Transaction {
        let outputs = vec![payment.to_bitcoin()];
        let payout = self.wallet.sign_base_payment(outputs, Amount(100), &[]).await.unwrap();
        self.client.broadcast_transaction(&payout).await.unwrap();
        payout
    }

    fn start_withdrawal(&self, pending: SignedWithdrawal) -> RunningWithdrawal {
        let (sender, progress) = unbounded_channel();
        let report = move |_, progress| drop(sender.send(progress));
        let task = self.follow_withdrawals(vec![pending], report);
        RunningWithdrawal { task, progress }
    }
}

impl RunningWithdrawal {
    async fn wait_for_confirmations(&mut self, expected_count: u32) {
        loop {
            let progress = tokio::time::timeout(PROGRESS_TIMEOUT, self.progress.recv()).await;
            if let WithdrawalProgress::Paid { confirmation_count, .. } =
                progress.unwrap().expect("the withdrawal is still running")
                && confirmation_count == expected_count
            {
                return;
            }
        }
    }

    /// One poll reports the payment and then the escalation, with no suspension between them.
    async fn is_escalated_at(&mut self, confirmation_count: u32) -> bool {
        self.wait_for_confirmations(confirmation_count).await;
        self.task.abort();
        matches!(self.progress.try_recv(), Ok(WithdrawalProgress::Escalating { .. }))
    }
}

#[tokio::test]
async fn withdrawal_completes_when_its_payout_is_final() {
    let fixture = Fixture::start().await;
    let mut pending = fixture.build_withdrawal().await;
    let payout = fixture.broadcast_payout(pending.withdrawal.build_payment().unwrap()).await;
    pending.withdrawal.connector_signature =
        Signature(payout.input[0].witness[0].try_into().unwrap());
    let mut running = fixture.start_withdrawal(pending);
    for confirmation_count in 1..=fixture.client.get_parameters().confirmations {
        fixture.admin.mine_blocks(1).await.unwrap();
        running.wait_for_confirmations(confirmation_count).await;
    }
    assert_eq!(
        running.task.await.unwrap().record.get_txid(),
        Some(payout.compute_txid().to_protocol())
    );
}

#[tokio::test]
async fn spend_of_the_connector_into_another_payment_is_no_payout() {
    // The last is the equal payment of a copied wallet, which has another signature.
    for (recipient, amount) in [(202, 5_000), (201, 4_999), (201, 5_000)] {
        let fixture = Fixture::start().await;
        let pending = fixture.build_withdrawal().await;
        let key = derive_keys(recipient).payout.get_output_key();
        fixture.broadcast_payout(TxOut::to_key(key, Amount(amount))).await;
        fixture.admin.mine_blocks(fixture.client.get_parameters().confirmations).await.unwrap();
        let error = expect_open(fixture.start_withdrawal(pending).task.await.unwrap());
        assert!(matches!(error, Error::ConnectorUsed), "{error}");
    }
}

#[tokio::test]
async fn exit_is_forced_at_the_fronting_timeout_unless_a_payout_has_confirmed() {
    let fixture = Fixture::start().await;
    let mut overdue = fixture.build_withdrawal().await;
    fixture.admin.mine_blocks(fixture.client.get_parameters().fronting_timeout).await.unwrap();
    let payout = fixture.broadcast_payout(overdue.withdrawal.build_payment().unwrap()).await;
    overdue.withdrawal.connector_signature =
        Signature(payout.input[0].witness[0].try_into().unwrap());
    let recent =
        SignedWithdrawal { signed_height: overdue.signed_height.next(), ..overdue.clone() };
    let forced = SignedWithdrawal { is_forced: true, ..recent.clone() };
    assert!(!fixture.start_withdrawal(recent).is_escalated_at(0).await);
    assert!(fixture.start_withdrawal(forced).is_escalated_at(0).await);
    assert!(fixture.start_withdrawal(overdue.clone()).is_escalated_at(0).await);
    fixture.admin.mine_blocks(1).await.unwrap();
    assert!(!fixture.start_withdrawal(overdue).is_escalated_at(1).await);
}

#[tokio::test]
async fn refusal_by_the_operators_ends_a_withdrawal_only_if_the_watcher_confirms_it() {
    let fixture = Fixture::start().await;
    fixture.chain.lock().behaviours[..4].fill(Refuses);
    let pending = fixture.build_withdrawal().await;
    let task = fixture.start_withdrawal(pending.clone()).task;
    let error = expect_open(fixture.mine_until(task).await.unwrap());
    assert_eq!(error.get_code(), Some(ErrorCode::InsufficientBalance));

    fixture.chain.lock().accounts.insert(fixture.wallet.get_address(), (Amount(10_000), 0));
    let progress = fixture.mine_until(fixture.start_withdrawal(pending).progress.recv()).await;
    assert!(progress.is_some(), "the withdrawal ended");
}
