//! One honest watcher beside one that lies.

use std::time::Duration;

use tovana_client::api::route;
use tovana_client::{Client, ClientError};
use tovana_protocol::Amount;

use crate::RECIPIENT;
use crate::fixture::{Fixture, WATCHER};
use crate::mock::Behaviour::{self, *};

const LYING_WATCHER: u8 = 50;
/// The balance and nonce after the transfers of [`start_with_faulty_watcher`].
const EXPECTED_ACCOUNT: (Amount, u64) = (Amount(998), 2);
/// A client asks the watchers in random order.
const READ_COUNT: usize = 12;

async fn start_with_faulty_watcher(behaviour: Behaviour) -> Fixture {
    add_faulty_watcher(Fixture::start().await, behaviour).await
}

/// Only in era 1 does an exit need the account's nonce, and the exact balance at that nonce.
async fn start_era_1_with_faulty_watcher(behaviour: Behaviour) -> Fixture {
    add_faulty_watcher(Fixture::start_in_era_1().await, behaviour).await
}

async fn add_faulty_watcher(mut fixture: Fixture, behaviour: Behaviour) -> Fixture {
    fixture.client = fixture.client.with_timeout(tovana_client::DEFAULT_TIMEOUT);
    fixture.add_watcher(LYING_WATCHER, behaviour).await;
    fixture.reverse_node_list();
    for _ in 0..2 {
        fixture.wallet.transfer(RECIPIENT, Amount(1)).await.unwrap();
    }
    fixture
}

impl Fixture {
    fn connect_watchers(&self) -> Client {
        self.client.restrict_to_watchers().unwrap()
    }

    async fn read_exit_account(&self) -> (Amount, u64) {
        let account =
            self.connect_watchers().get_unproved_account(self.wallet.get_address()).await.unwrap();
        (account.balance, account.nonce)
    }
}

#[tokio::test]
async fn lying_watcher_neither_selects_the_nonce_of_an_exit_nor_lowers_the_balance() {
    for (balance, nonce) in [(998, 3), (998, u64::MAX), (1_000, 0), (999, 1), (0, 2)] {
        let behaviour = MisreportsAccount(Amount(balance), nonce);
        for fixture in [
            start_with_faulty_watcher(behaviour).await,
            start_era_1_with_faulty_watcher(behaviour).await,
        ] {
            for _ in 0..READ_COUNT {
                assert_eq!(fixture.read_exit_account().await, EXPECTED_ACCOUNT);
            }
        }
    }
}

#[tokio::test]
async fn nonce_after_a_forced_exit_is_read_although_it_has_no_receipt() {
    let fixture = start_era_1_with_faulty_watcher(MisreportsAccount(Amount(998), 4)).await;
    fixture.chain.lock().accounts.insert(fixture.wallet.get_address(), (Amount(500), 3));
    assert_eq!(fixture.read_exit_account().await, (Amount(500), 3));
}

#[tokio::test]
async fn future_nonce_is_rejected_although_the_honest_watcher_lags() {
    let mut fixture = start_era_1_with_faulty_watcher(MisreportsAccount(Amount(998), 3)).await;
    fixture.client = fixture.client.with_timeout(Duration::from_millis(200));
    let address = fixture.wallet.get_address();
    fixture.chain.lock().accounts.insert(address, (Amount(999), 1));
    let error = fixture.connect_watchers().get_unproved_account(address).await.unwrap_err();
    assert!(error.to_string().contains("at nonce 2"), "{error}");
}

#[tokio::test]
async fn unproved_nonce_waits_for_a_watcher_that_missed_a_request() {
    let fixture = start_era_1_with_faulty_watcher(MisreportsAccount(Amount(998), 3)).await;
    fixture.chain.lock().behaviours[usize::from(WATCHER)] = Unavailable;
    let restore_watcher = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        fixture.chain.lock().behaviours[usize::from(WATCHER)] = Honest;
    };
    assert_eq!(tokio::join!(fixture.read_exit_account(), restore_watcher).0, EXPECTED_ACCOUNT);
}

#[tokio::test]
async fn watcher_that_is_gone_does_not_stop_an_exit() {
    for mut fixture in [
        start_with_faulty_watcher(Unavailable).await,
        start_era_1_with_faulty_watcher(Unavailable).await,
    ] {
        assert_eq!(fixture.read_exit_account().await, EXPECTED_ACCOUNT);
        fixture.client = fixture.client.with_timeout(Duration::from_millis(200));
        fixture.chain.lock().accounts.insert(fixture.wallet.get_address(), (Amount(500), 3));
        assert_eq!(fixture.read_exit_account().await, (Amount(500), 3));
    }
}

/// Without its receipt, a recovered withdrawal is never forced.
#[tokio::test]
async fn lying_watcher_cannot_hide_a_receipt() {
    let fixture = start_with_faulty_watcher(MisreportsAccount(Amount::ZERO, 0)).await;
    let (watchers, address) = (fixture.connect_watchers(), fixture.wallet.get_address());
    for _ in 0..READ_COUNT {
        assert!(watchers.get_receipt_by_nonce(address, 0).await.unwrap().is_some());
    }
}

/// After a refusal `send` forgets the transfer, and the user pays again.
#[tokio::test]
async fn lying_watcher_cannot_refuse_a_transfer_that_has_executed() {
    let mut fixture = start_with_faulty_watcher(Refuses).await;
    fixture.client = fixture.client.with_timeout(Duration::from_secs(8));
    fixture.restart_wallet(fixture.client.get_network().clone());
    fixture.wallet.advance_nonce(EXPECTED_ACCOUNT.1);
    fixture.chain.lock().behaviours[..=usize::from(WATCHER)].fill(LosesAnswers);
    let error = fixture.wallet.transfer(RECIPIENT, Amount(1)).await.unwrap_err();
    assert_eq!(fixture.chain.lock().receipts.len(), 3);
    assert!(matches!(error, ClientError::Unacknowledged { .. }), "{error:?}");
}

#[tokio::test]
async fn read_without_operators_waits_for_every_watcher_until_the_timeout() {
    let fixture = start_with_faulty_watcher(Refuses).await;
    let (chain, address) = (&fixture.chain, fixture.wallet.get_address());
    let client = fixture.client.clone().with_strict_timeout(Duration::from_secs(8));
    chain.lock().behaviours[..=usize::from(WATCHER)].fill(Unavailable);
    let restore_watcher = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        chain.lock().behaviours[usize::from(WATCHER)] = LacksQuorum;
    };
    let error = tokio::join!(client.get_unproved_account(address), restore_watcher).0.unwrap_err();
    assert!(error.to_string().contains("the watchers disagree"), "{error}");

    *chain.lock().behaviours.last_mut().unwrap() = Unavailable;
    assert_eq!(client.get_unproved_account(address).await.unwrap().nonce, EXPECTED_ACCOUNT.1);
}

#[tokio::test]
async fn faulty_watcher_denies_no_receipt_while_the_silent_watcher_has_a_lease() {
    let fixture = start_with_faulty_watcher(Refuses).await;
    let client = fixture.client.clone().with_timeout(Duration::from_secs(1));
    fixture.chain.lock().behaviours[..=usize::from(WATCHER)].fill(Unavailable);
    let error = client.get_receipt_by_nonce(RECIPIENT, 0).await.unwrap_err();
    assert!(error.to_string().contains("has a live lease"), "{error}");

    fixture.admin.mine_blocks(client.get_parameters().cosigner_lease + 1).await.unwrap();
    assert_eq!(client.get_receipt_by_nonce(RECIPIENT, 0).await.unwrap(), None);
}

#[tokio::test]
async fn faulty_watcher_selects_no_balance_while_the_silent_watcher_has_a_lease() {
    let fixture = start_with_faulty_watcher(MisreportsAccount(Amount(5), EXPECTED_ACCOUNT.1)).await;
    let client = fixture.client.clone().with_timeout(Duration::from_secs(1));
    fixture.chain.lock().behaviours[..=usize::from(WATCHER)].fill(Unavailable);
    let faulty_watcher_index = usize::from(WATCHER) + 1;
    fixture.chain.lock().set_response(
        faulty_watcher_index..faulty_watcher_index + 1,
        route::GET_ACCOUNT_PROOF.path,
        "",
    );
    let address = fixture.wallet.get_address();
    let error = client.get_account(address).await.unwrap_err();
    assert!(matches!(error, ClientError::Unproved { .. }), "{error}");
    assert!(!client.read_account(address).await.unwrap().is_proved);
}

/// Each withdrawal starts with this query.
#[tokio::test]
async fn empty_list_of_unpaid_withdrawals_needs_no_silent_watcher() {
    let fixture = start_with_faulty_watcher(Honest).await;
    let client = fixture.client.clone().with_timeout(Duration::from_secs(4));
    fixture.chain.lock().behaviours[..=usize::from(WATCHER)].fill(Unavailable);
    assert!(client.list_unpaid_withdrawals(RECIPIENT, 2).await.unwrap().is_empty());
}
