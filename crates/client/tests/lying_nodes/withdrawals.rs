//! Forced exits on a real base ledger. No mock node relays, so the wallet posts with its own coins.
//!
//! Only in era 1 does an exit need its nonce, and is its outcome read by that nonce.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::Uri;
use parking_lot::Mutex;
use serde_json::json;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::task::JoinHandle;
use tovana_base::Reorg;
use tovana_client::api::{Account, ErrorCode, WithdrawalState, WithdrawalStatus, route};
use tovana_client::{ClientError, Network, Wallet, WithdrawalProgress};
use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_protocol::*;
use tovana_transport::serve_router;
use tovana_wallet::legacy::SignedWithdrawal;
use tovana_wallet::{Error, Failure, Outcome, Report};

use crate::fixture::{Fixture, WATCHER};
use crate::mock::Behaviour::{
    DropsExits, Honest, MisreportsAccount, MisreportsBridge, Overloaded, Unavailable,
};
use crate::mock::derive_keys;

const SECOND_WATCHER: u8 = 50;

#[track_caller]
pub fn expect_open(report: Report) -> Error {
    let Outcome::Open(error) = report.outcome else { panic!("it has ended: {report:?}") };
    error
}

pub struct RunningExits {
    pub task: JoinHandle<Report>,
    progress: UnboundedReceiver<(u64, WithdrawalProgress)>,
}

impl Fixture {
    /// The watcher's coin stands in for each connector.
    async fn build_exits(&self, exit_count: u64) -> Vec<SignedWithdrawal> {
        let key = derive_keys(WATCHER).payout.get_output_key();
        let outpoint = self.client.list_coins(key).await.unwrap()[0].outpoint.to_protocol();
        let withdrawal = Withdrawal {
            destination: key,
            amount: Amount(100),
            fee: Amount(100),
            connector: Connector { outpoint, key, amount: Amount::ZERO },
            connector_deadline: self.get_deadline(),
            connector_signature: Signature([0; 64]),
        };
        let build_exit = |nonce| SignedWithdrawal {
            label: Default::default(),
            lock: None,
            nonce,
            withdrawal: withdrawal.clone(),
            signed_height: BaseHeight(0),
            is_forced: true,
            is_watch_only: false,
        };
        (0..exit_count).map(build_exit).collect()
    }

    pub async fn start_exits(&self, exit_count: u64) -> RunningExits {
        let (sender, progress) = unbounded_channel();
        let report = move |nonce, progress| drop(sender.send((nonce, progress)));
        let task = self.follow_withdrawals(self.build_exits(exit_count).await, report);
        RunningExits { task, progress }
    }

    fn set_parameters(&mut self, parameters: Parameters) {
        let mut network = self.client.get_network().clone();
        network.genesis.parameters = parameters;
        self.restart_wallet(network);
    }

    fn get_deadline(&self) -> BaseHeight {
        BaseHeight(2 * self.client.get_parameters().inclusion_timeout)
    }

    /// Returns the nonce and the block of the next exit whose post is final.
    async fn mine_until_posted(&self, exits: &mut RunningExits) -> (u64, BaseHeight) {
        loop {
            let event = self.mine_until(exits.progress.recv()).await;
            if let (nonce, WithdrawalProgress::Posted { txid }) =
                event.expect("the exit is still running")
            {
                let height =
                    self.client.get_base_client().get_confirmation_height(txid.to_bitcoin());
                return (nonce, height.await.unwrap().unwrap());
            }
        }
    }

    /// Routes the wallet's reads through a proxy, which passes each spend's body to `edit_spend`.
    async fn start_base_proxy<Body: Future<Output = String> + Send>(
        &mut self,
        edit_spend: impl Fn(String) -> Body + Clone + Send + Sync + 'static,
    ) {
        let network = self.client.get_network().clone();
        let (http, target) =
            (reqwest::Client::builder().no_proxy().build().unwrap(), network.base_url.clone());
        let forward_request = move |uri: Uri| async move {
            let response = http.get(format!("{target}{}", uri.path())).send().await.unwrap();
            match (response.status(), uri.path().contains("outspend")) {
                (status, true) => (status, edit_spend(response.text().await.unwrap()).await.into()),
                (status, false) => (status, response.bytes().await.unwrap()),
            }
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let base_url = format!("http://{}", listener.local_addr().unwrap());
        let router = Router::new().fallback(forward_request);
        tokio::spawn(serve_router(listener, router, Default::default()));
        self.restart_wallet(Network { base_url, ..network });
    }

    async fn wait_for_replaced_responses(&self, count: usize) {
        while self.chain.lock().replaced_response_count < count {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// The mock ledger executes no posted operation.
    async fn import_blocks(&self) {
        let tip = self.client.get_base_tip().await.unwrap();
        self.chain.lock().imported_height = tip;
    }
}

#[tokio::test]
async fn lying_watcher_cannot_end_an_exit_although_the_honest_one_misses_a_request() {
    let mut fixture = Fixture::start_in_era_1().await;
    fixture.add_watcher(SECOND_WATCHER, MisreportsBridge).await;
    fixture.chain.lock().behaviours[usize::from(WATCHER)] = Unavailable;
    let mut exits = fixture.start_exits(1).await;
    fixture.mine_until_posted(&mut exits).await;

    // Each post fails, and the honest watcher's answer has it repeated.
    fixture.chain.lock().behaviours[usize::from(WATCHER)] = Honest;
    for _ in 0..4 {
        fixture.import_blocks().await;
        let (_, height) = fixture.mine_until_posted(&mut exits).await;
        assert!(height > fixture.chain.lock().imported_height);
    }
}

#[tokio::test]
async fn lying_watcher_cannot_end_an_exit_while_the_silent_one_has_a_lease() {
    let mut fixture = Fixture::start_in_era_1().await;
    fixture.add_watcher(SECOND_WATCHER, MisreportsBridge).await;
    fixture.chain.lock().behaviours[usize::from(WATCHER)] = Unavailable;
    let end_height = BaseHeight(8 * fixture.client.get_parameters().fronting_timeout);
    let exits = fixture.start_exits(1).await;
    let wait_for_height = async {
        while fixture.client.get_base_tip().await.unwrap() < end_height {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    fixture.mine_until(wait_for_height).await;
    assert!(!exits.task.is_finished(), "{:?}", exits.task.await);
}

#[tokio::test]
async fn exit_is_reposted_at_growing_intervals_if_a_watcher_denies_each_post() {
    let fixture = Fixture::start().await;
    fixture.chain.lock().imported_height = BaseHeight(u32::MAX);
    let mut exits = fixture.start_exits(1).await;
    let mut heights = Vec::new();
    while heights.len() < 4 {
        let (_, event) = fixture.mine_until(exits.progress.recv()).await.unwrap();
        if let WithdrawalProgress::Escalating { tip } = event {
            heights.push(tip);
        }
    }
    let min_interval = 3 * fixture.client.get_parameters().fronting_timeout;
    assert!(heights[3] >= heights[2].add_blocks(min_interval), "{heights:?}");
}

#[tokio::test]
async fn exit_without_coins_reaches_the_honest_relay_although_the_first_watcher_drops_it() {
    let mut fixture = Fixture::start().await;
    fixture.add_watcher(SECOND_WATCHER, DropsExits).await;
    fixture.reverse_node_list();
    fixture.wallet = Wallet::new(fixture.client.restrict_to_watchers().unwrap(), derive_keys(201));
    let _exits = fixture.start_exits(1).await;
    let wait_for_request = async {
        while !fixture.chain.lock().relay_indexes.contains(&WATCHER.into()) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    fixture.mine_until(wait_for_request).await;
}

#[tokio::test]
async fn refund_is_reported_although_a_watcher_is_gone() {
    let mut fixture = Fixture::start_in_era_1().await;
    fixture.chain.lock().behaviours.fill(MisreportsBridge);
    fixture.add_watcher(SECOND_WATCHER, Unavailable).await;
    let report = fixture.mine_until(fixture.start_exits(1).await.task).await.unwrap();
    assert!(matches!(report.outcome, Outcome::Failed(Failure::Refunded)), "{report:?}");
}

#[tokio::test]
async fn exits_are_posted_in_order_of_nonce() {
    let fixture = Fixture::start_in_era_1().await;
    let mut exits = fixture.start_exits(3).await;
    // Posts that start together compete for one coin, and may confirm in order by chance.
    let mut heights = Vec::new();
    while heights.len() < 3 {
        let event = fixture.mine_until(exits.progress.recv()).await.unwrap();
        if let (nonce, WithdrawalProgress::Escalating { tip }) = event {
            assert_eq!(nonce, heights.len() as u64);
            heights.push(tip);
        }
    }
    // The wallet first waits 6 blocks for a relay, so no post confirms sooner.
    assert!(heights.is_sorted_by(|earlier, later| earlier.add_blocks(6) <= *later), "{heights:?}");
}

#[tokio::test]
async fn running_exit_ends_at_its_deadline() {
    let fixture = Fixture::start().await;
    let mut exits = fixture.start_exits(1).await;
    fixture.mine_until_posted(&mut exits).await;
    fixture.admin.mine_blocks(fixture.get_deadline().0).await.unwrap();
    fixture.import_blocks().await;
    let error = expect_open(fixture.mine_until(exits.task).await.unwrap());
    assert!(matches!(error, Error::Expired { .. }), "{error}");
}

/// A copy in the unsettled log may still execute, so a failure would make the user pay twice.
#[tokio::test]
async fn exit_of_era_2_stays_open_past_its_deadline() {
    let run_exit = async |(balance, forced_import_count)| {
        let mut fixture = Fixture::start().await;
        fixture.set_parameters(Parameters { inclusion_timeout: 200, ..Parameters::default() });
        fixture.chain.lock().accounts.insert(fixture.wallet.get_address(), (Amount(balance), 0));
        let mut exits = fixture.start_exits(1).await;
        fixture.mine_until_posted(&mut exits).await;
        fixture.admin.mine_blocks(fixture.get_deadline().0).await.unwrap();
        fixture.chain.lock().forced_import_count = forced_import_count;
        fixture.import_blocks().await;
        let error = expect_open(fixture.mine_until(exits.task).await.unwrap());
        assert!(balance == 1 || matches!(error, Error::Expired { .. }), "{error}");
    };
    futures::future::join_all([(1_000, 400), (1, 400), (1, 0)].map(run_exit)).await;
}

/// A copy of it may be in the unsettled log, and the user may have repeated it since.
#[tokio::test]
async fn expired_withdrawal_is_neither_renewed_nor_failed_whatever_a_watcher_reports() {
    for (is_forced, honest_watcher) in [(false, Honest), (false, Unavailable), (true, Honest)] {
        let mut fixture = Fixture::start().await;
        fixture.add_watcher(SECOND_WATCHER, Honest).await;
        let mut stored = SignedWithdrawal { is_forced, ..fixture.build_exits(1).await.remove(0) };
        stored.withdrawal.connector_deadline = BaseHeight(10);
        fixture.admin.mine_blocks(20).await.unwrap();
        fixture.import_blocks().await;
        // The second watcher reports a log that has not reached the deadline.
        fixture.chain.lock().forced_import_count = 15;
        let totals =
            fixture.client.get_nodes()[0].call(&route::GET_TOTALS, &[], &()).await.unwrap();
        fixture.chain.lock().set_response(5..6, route::GET_TOTALS.path, json!(totals));
        fixture.chain.lock().forced_import_count = 0;
        fixture.chain.lock().behaviours[usize::from(WATCHER)] = honest_watcher;

        let report = fixture.follow_withdrawals(vec![stored.clone()], |_, _| {}).await.unwrap();
        assert!(matches!(report.outcome, Outcome::Open(Error::Expired { .. })), "{report:?}");
        assert_eq!(
            report.record.rows[0].state.get_attempt().unwrap().withdrawal,
            stored.withdrawal
        );
    }
}

#[tokio::test]
async fn unexecuted_exit_above_the_limit_of_era_2_is_refused() {
    let mut fixture = Fixture::start().await;
    fixture.set_parameters(Parameters { max_vault_amount: Amount(99), ..Parameters::default() });
    let report = fixture.mine_until(fixture.start_exits(1).await.task).await.unwrap();
    let error = expect_open(report);
    assert_eq!(error.get_code(), Some(ErrorCode::InvalidAmount));
    assert!(error.to_string().contains("exceeds the limit of 99"), "{error}");
}

#[tokio::test]
#[should_panic(expected = "the exit stays open")]
async fn unexecuted_exit_above_the_limit_of_era_2_ends_without_a_cancellation() {
    let mut fixture = Fixture::start().await;
    fixture.set_parameters(Parameters { max_vault_amount: Amount(99), ..Parameters::default() });
    let report = fixture.mine_until(fixture.start_exits(1).await.task).await.unwrap();
    assert!(report.record.is_finished(), "the exit stays open");
}

/// The first exit used nonce 0 with no receipt, so nothing proves that the faulty watcher's answer
/// is stale.
#[tokio::test]
async fn watcher_that_reports_an_earlier_nonce_cannot_hide_the_balance_in_era_2() {
    let mut fixture = Fixture::start().await;
    fixture.add_watcher(SECOND_WATCHER, MisreportsAccount(Amount::ZERO, 0)).await;
    let address = fixture.wallet.get_address();
    fixture.chain.lock().accounts.insert(address, (Amount(700), 1));
    let read = fixture.client.read_watcher_account(address).await.unwrap();
    assert_eq!(
        (read.min_balance, read.account.balance, read.account.nonce),
        (Amount::ZERO, Amount(700), 0)
    );
}

#[tokio::test]
#[should_panic(expected = "the faulty watcher has hidden the balance")]
async fn watcher_that_reports_an_earlier_nonce_cannot_hide_the_balance_in_era_1() {
    let mut fixture = Fixture::start_in_era_1().await;
    fixture.add_watcher(SECOND_WATCHER, MisreportsAccount(Amount::ZERO, 0)).await;
    let address = fixture.wallet.get_address();
    fixture.chain.lock().accounts.insert(address, (Amount(700), 1));
    let read = fixture.client.read_watcher_account(address).await.unwrap();
    assert_eq!(read.account.balance, Amount(700), "the faulty watcher has hidden the balance");
}

#[tokio::test]
async fn exit_after_an_unfunded_one_ends_without_a_refusal() {
    let fixture = Fixture::start_in_era_1().await;
    fixture.chain.lock().accounts.insert(fixture.wallet.get_address(), (Amount(1), 0));
    let mut exits = fixture.start_exits(2).await;
    fixture.mine_until_posted(&mut exits).await;
    fixture.import_blocks().await;
    let report = fixture.mine_until(exits.task).await.unwrap();
    assert!(report.record.rows.iter().all(|row| row.state.is_open()));
    assert_eq!(expect_open(report).get_code(), Some(ErrorCode::InsufficientBalance));
}

#[tokio::test]
async fn reorg_between_two_reads_does_not_make_a_payout_final() {
    let mut fixture = Fixture::start().await;
    let payer = Wallet::new(fixture.client.clone(), derive_keys(WATCHER));
    let payout = payer.sign_base_payment(Vec::new(), Amount(100), &[]).await.unwrap();

    // The proxy delays the reply that shows the Payout confirmed until a longer chain lacks it.
    let reorg = Reorg { depth: 1, dropped: vec![payout.compute_txid()], ..Reorg::default() };
    let (reorg, admin) = (Arc::new(Mutex::new(Some(reorg))), fixture.admin.clone());
    let (client, dropped) = (fixture.client.clone(), payout.clone());
    let delay_spend = move |body: String| {
        let reorg = reorg.lock().take_if(|_| body.contains(r#""confirmed":true"#));
        let (admin, client, payout) = (admin.clone(), client.clone(), dropped.clone());
        async move {
            if let Some(reorg) = reorg {
                admin.reorganize(&reorg).await.unwrap();
                admin.mine_blocks(6).await.unwrap();
                client.broadcast_transaction(&payout).await.unwrap();
            }
            body
        }
    };
    fixture.start_base_proxy(delay_spend).await;
    let (mut signed, (sender, mut progress)) = (fixture.build_exits(1).await, unbounded_channel());
    signed[0].withdrawal.connector_signature =
        Signature(payout.input[0].witness[0].try_into().unwrap());
    let _task = fixture.follow_withdrawals(signed, move |_, event| drop(sender.send(event)));
    payer.get_client().broadcast_transaction(&payout).await.unwrap();
    fixture.admin.mine_blocks(1).await.unwrap();
    loop {
        let event = progress.recv().await.unwrap();
        if let WithdrawalProgress::Paid { confirmation_count: count @ 1.., .. } = event {
            break assert_eq!(count, 1);
        }
    }
}

#[tokio::test]
async fn quoted_fee_covers_the_base_transactions_and_the_capital() {
    let fixture = Fixture::start().await;
    let quote_fee = async |count, amount| {
        fixture.client.quote_withdrawal_fee(count, Amount(amount)).await.unwrap().0
    };
    assert_eq!(quote_fee(1, 5_000_000).await, fixture.client.get_parameters().min_withdrawal_fee.0);
    fixture.set_fee_rate(40_000).await;
    let base_fee = fixture.client.quote_base_fee().await.unwrap().0;
    assert!(base_fee > 30_000, "base_fee is {base_fee}");
    for (count, base_fee_count) in [(1, 1 + 5), (3, 3 + 5), (9, 9 + 10), (4_096, 128 + 2_560)] {
        let (total, expected) =
            (quote_fee(count, 0).await * count as u64, base_fee * base_fee_count);
        assert!((expected..expected + count as u64).contains(&total), "{count} pay {total}");
    }
    assert_eq!(quote_fee(1, 9_000_000_000).await, 6 * base_fee + 900_000);
}

#[tokio::test]
async fn failed_post_of_the_whole_balance_is_repeated() {
    let fixture = Fixture::start().await;
    fixture.chain.lock().accounts.insert(fixture.wallet.get_address(), (Amount(200), 0));
    let mut exits = fixture.start_exits(1).await;
    let (_, first_height) = fixture.mine_until_posted(&mut exits).await;
    fixture.import_blocks().await;
    assert!(fixture.mine_until_posted(&mut exits).await.1 > first_height);
}

#[tokio::test]
async fn failed_lookup_of_a_used_nonce_does_not_end_an_exit() {
    let fixture = Fixture::start_in_era_1().await;
    fixture.chain.lock().behaviours[usize::from(WATCHER)] = Overloaded;
    let mut exits = fixture.start_exits(1).await;
    fixture.mine_until_posted(&mut exits).await;
    assert!(!exits.task.is_finished());
}

#[tokio::test]
async fn failed_read_of_the_payout_does_not_let_a_lying_watcher_decide() {
    let mut fixture = Fixture::start_in_era_1().await;
    fixture.add_watcher(SECOND_WATCHER, MisreportsBridge).await;
    let (sender, state) = (fixture.wallet.get_address(), WithdrawalState::Paid);
    let status = json!(WithdrawalStatus { sender, nonce: 0, state });
    fixture.chain.lock().accounts.insert(sender, (Amount(800), 1));
    fixture.chain.lock().set_response(4..5, route::GET_WITHDRAWAL.path, status);
    // Once the honest watcher has answered, each read of the connector's spend fails.
    let (chain, (failure_sender, mut failures)) = (fixture.chain.clone(), unbounded_channel());
    let truncate_spend = move |mut body: String| {
        if chain.lock().replaced_response_count > 0 && failure_sender.send(()).is_ok() {
            body.clear();
        }
        std::future::ready(body)
    };
    fixture.start_base_proxy(truncate_spend).await;
    let mut exits = fixture.start_exits(1).await;
    // The second read belongs to the next poll.
    for _ in 0..2 {
        tokio::select! {
            _ = failures.recv() => {}
            results = &mut exits.task => panic!("the exit ended with {results:?}"),
        }
    }
}

#[tokio::test]
async fn post_has_failed_only_once_a_later_block_is_imported() {
    let fixture = Fixture::start().await;
    let address = fixture.wallet.get_address();
    let account = Account { address, balance: Amount(1), nonce: 0, height: SideHeight(0) };
    fixture.chain.lock().set_response(4..5, route::GET_ACCOUNT.path, json!(account));
    let mut exits = fixture.start_exits(1).await;
    let (_, height) = fixture.mine_until_posted(&mut exits).await;
    fixture.chain.lock().imported_height = height;
    // Each check reads the account once, so three reads include a whole check.
    fixture.chain.lock().replaced_response_count = 0;
    fixture.mine_until(fixture.wait_for_replaced_responses(3)).await;
    assert!(!exits.task.is_finished());
}

#[tokio::test]
async fn own_connector_has_a_fee_limit_and_is_broadcast_again() {
    let fixture = Fixture::start().await;
    let (wallet, max_fee) =
        (fixture.wallet.clone(), fixture.client.get_parameters().min_withdrawal_fee);
    let [first_key, second_key] =
        [210, 211].map(|index| derive_keys(index).payout.get_output_key());
    let task = tokio::spawn(async move { wallet.wait_for_connector(first_key, max_fee).await });
    while fixture.wallet.list_coins().await.unwrap()[0].height.is_some() {
        assert!(!task.is_finished(), "no node supplies a connector, and the wallet funds none");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    fixture.admin.drop_transactions(None).await.unwrap();
    fixture.mine_until(task).await.unwrap().unwrap();

    fixture.set_fee_rate(50_000).await;

    let error = fixture
        .mine_until(fixture.wallet.wait_for_connector(second_key, max_fee))
        .await
        .unwrap_err();
    assert!(matches!(error, ClientError::FeeExceedsAmount { .. }), "{error}");
}
