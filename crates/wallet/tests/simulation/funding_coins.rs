//! Fundings after a rise of the base fee, and their coins in other payments.

use bitcoin::Transaction;
use tokio::time::{sleep, timeout};
use tovana_base::{Ledger, build_genesis_block};
use tovana_client::Wallet;
use tovana_keys::{Keys, ToBitcoin as _};
use tovana_protocol::Amount;
use tovana_protocol::base::TxOut;
use tovana_wallet::{
    Event, Failure, Kind, MemoryStore, Outcome, Payee, Request, ResumeOptions, Store as _, Terms,
    Transport as _,
};

use crate::base_payments::{
    build_named, count_payments, interrupt_at_transaction, run_with_coins, with_base,
};
use crate::fixture::{Fixture, assert_paid};
use crate::process::BLOCK_INTERVAL;

const MARKET_FEE: u64 = 300;
const TIMEOUT_BLOCKS: u32 = 40;
/// It needs all of the fixture's coins, so the next payment spends its change.
const LARGE_AMOUNT: Amount = Amount(2_500_000);

fn build_payment(index: u32, amount: Amount) -> Request {
    let mut request = build_named(index);
    request.rows[0].amount = amount;
    request
}

fn build_deposit(fixture: &Fixture, amount: Amount) -> Request {
    let address = fixture.world.lock().get_address();
    Request::new(Kind::Deposit, vec![Terms::new(Payee::Account(address), amount)])
}

/// Leaves the funding of each of `requests` in the mempool, below the market's fee.
async fn create_unconfirmed_fundings(fixture: &Fixture, requests: &[Request]) {
    with_base(&fixture.world, |base| base.is_stalled = true);
    for request in requests {
        interrupt_at_transaction(fixture, request.clone(), 1).await;
    }
    with_base(&fixture.world, |base| (base.is_stalled, base.market_fee) = (false, MARKET_FEE));
}

/// Leaves a funding and its payment in the mempool, as an earlier release did.
async fn create_unconfirmed_pair(fixture: &Fixture) {
    interrupt_at_transaction(fixture, build_named(0), 2).await;
    with_base(&fixture.world, |base| {
        let height = base.ledger.get_tip_height();
        base.ledger = Ledger::new(build_genesis_block(base.seen_transactions[0].1.output.clone()));
        base.ledger.mine_blocks(height);
        base.replay_transactions(1);
        base.market_fee = MARKET_FEE;
    });
}

async fn assert_paid_with_higher_fee(fixture: &Fixture) {
    let options = ResumeOptions { fee: Some(Amount(5_000)), ..ResumeOptions::default() };
    let engine = fixture.start_engine(&fixture.store);
    let resume = engine.resume("name 0", options, &|_| {});
    let report = timeout(BLOCK_INTERVAL * TIMEOUT_BLOCKS, resume).await.unwrap().unwrap();
    assert!(matches!(report.outcome, Outcome::Paid), "{report:?}");
    assert_eq!(count_payments(&fixture.world, &build_named(0)), 1);
}

async fn assert_cancelled(fixture: &Fixture, store: &MemoryStore, id: &str) {
    let outcome = timeout(BLOCK_INTERVAL * TIMEOUT_BLOCKS, fixture.cancel(store, id)).await;
    assert!(matches!(outcome, Ok(Outcome::Failed(Failure::Cancelled))), "{outcome:?}");
}

fn list_unreplaceable_cases() -> [Vec<Request>; 2] {
    [
        vec![build_payment(0, LARGE_AMOUNT), build_named(1)],
        vec![Request { is_whole_balance: true, ..build_named(0) }],
    ]
}

#[test]
fn higher_fee_confirms_a_funding_without_free_change() {
    for requests in list_unreplaceable_cases() {
        run_with_coins(async |fixture| {
            create_unconfirmed_fundings(fixture, &requests).await;
            assert_paid_with_higher_fee(fixture).await;
        });
    }
}

#[test]
fn cancellation_confirms_a_funding_without_free_change() {
    for requests in list_unreplaceable_cases() {
        run_with_coins(async |fixture| {
            create_unconfirmed_fundings(fixture, &requests).await;
            assert_cancelled(fixture, &fixture.store, "name 0").await;
        });
    }
}

#[test]
fn deposit_pays_for_a_funding_with_a_descendant_within_max_fee() {
    for (max_fee, expected) in [(2_000, true), (1_000, false)] {
        run_with_coins(async |fixture| {
            let (key, max_fee) = (Some("name 0".to_owned()), Some(Amount(max_fee)));
            let deposit = Request { key, max_fee, ..build_deposit(fixture, LARGE_AMOUNT) };
            create_unconfirmed_fundings(fixture, &[deposit, build_named(1)]).await;
            let is_certifying = std::sync::OnceLock::new();
            let on_event = |event| {
                (event == Event::Certifying).then(|| is_certifying.set(()));
            };
            let engine = fixture.start_engine(&fixture.store);
            let resume = engine.resume("name 0", ResumeOptions::default(), &on_event);
            drop(timeout(BLOCK_INTERVAL * 14, resume).await);
            assert_eq!(is_certifying.get().is_some(), expected, "max_fee {max_fee:?}");
        });
    }
}

#[test]
fn higher_fee_confirms_a_payment_with_an_unconfirmed_funding() {
    run_with_coins(async |fixture| {
        create_unconfirmed_pair(fixture).await;
        assert_paid_with_higher_fee(fixture).await;
    });
}

#[test]
fn cancellation_replaces_a_payment_with_an_unconfirmed_funding() {
    run_with_coins(async |fixture| {
        create_unconfirmed_pair(fixture).await;
        assert_cancelled(fixture, &fixture.store, "name 0").await;
    });
}

/// Raises the market's fee after the funding of `request` has confirmed. Returns whether it is paid.
async fn is_paid_after_fee_rise(fixture: &Fixture, request: Request) -> bool {
    interrupt_at_transaction(fixture, request, 1).await;
    sleep(BLOCK_INTERVAL * 2).await;
    with_base(&fixture.world, |base| base.market_fee = 150);
    let report = timeout(BLOCK_INTERVAL * 20, fixture.resume(&fixture.store, "name 0")).await;
    report.is_ok_and(|it| matches!(it.outcome, Outcome::Paid))
}

#[test]
fn default_fee_is_quoted_again_at_signing_within_its_limit() {
    for (amount, fee, expected) in
        [(20_000, None, true), (10_000, None, false), (20_000, Some(Amount(1)), false)]
    {
        run_with_coins(async |fixture| {
            let request = Request { fee, ..build_payment(0, Amount(amount)) };
            assert_eq!(
                is_paid_after_fee_rise(fixture, request).await,
                expected,
                "{amount} {fee:?}"
            );
        });
    }
}

#[test]
#[should_panic(expected = "the payment is unconfirmed")]
fn whole_base_balance_is_paid_after_a_fee_rise() {
    run_with_coins(async |fixture| {
        let request = Request { is_whole_balance: true, ..build_named(0) };
        assert!(is_paid_after_fee_rise(fixture, request).await, "the payment is unconfirmed");
    });
}

#[test]
fn coin_from_a_named_payment_of_another_wallet_needs_no_merge() {
    run_with_coins(async |fixture| {
        let engine = fixture.start_engine(&fixture.store);
        let wallet = engine.get_transport().get_coin_wallet().unwrap();
        let payer = Wallet::new(wallet.get_client().clone(), Keys::from_seed([8; 32]));
        let build_output = |keys: &Keys, amount| {
            TxOut::to_key(keys.get_descriptor_key().get_output_key(), Amount(amount)).to_bitcoin()
        };
        let send_outputs = async |sender: &Wallet, outputs| {
            let payment: Transaction =
                sender.sign_base_payment(outputs, Amount(1), &[]).await.unwrap();
            sender.complete_base_payment(&payment, |_| {}).await.unwrap();
        };
        send_outputs(wallet, vec![build_output(payer.get_keys(), 2_999_999)]).await;
        let marker = build_output(payer.get_keys(), 0);
        send_outputs(&payer, vec![build_output(wallet.get_keys(), 200_000), marker]).await;
        let request = Request { fee: Some(Amount(100)), ..build_deposit(fixture, Amount(199_900)) };
        engine.prepare(request).await.unwrap();
    });
}

/// The larger amount needs the named payment's coin, and the smaller one does not.
#[test]
fn cancellation_of_an_unnamed_payment_leaves_a_name_payable() {
    for (amount, expected_unspent) in [(3_000, true), (1_000_000, false)] {
        run_with_coins(async |fixture| {
            interrupt_at_transaction(fixture, build_payment(0, LARGE_AMOUNT), 1).await;
            sleep(BLOCK_INTERVAL).await;
            with_base(&fixture.world, |base| base.is_stalled = true);
            let (store, request) =
                (MemoryStore::default(), Request { key: None, ..build_payment(1, Amount(amount)) });
            let engine = fixture.start_engine(&store);
            timeout(BLOCK_INTERVAL, engine.pay(request, &|_| {})).await.unwrap_err();
            drop(engine);
            let (id, backup) =
                (store.list_unfinished().await.unwrap()[0].id.clone(), store.create_backup());
            with_base(&fixture.world, |base| (base.is_stalled, base.market_fee) = (false, 5));
            assert_cancelled(fixture, &store, &id).await;
            let outcome = fixture.resume(&backup, &id).await.outcome;
            assert!(matches!(outcome, Outcome::Failed(Failure::Cancelled)), "{outcome:?}");
            let is_unspent = with_base(&fixture.world, |base| {
                base.market_fee = 1;
                base.find_spender(bitcoin::OutPoint::new(base.seen_transactions[1].0, 0)).is_none()
            });
            assert_eq!(is_unspent, expected_unspent, "amount {amount}");
            assert_paid(&fixture.resume(&fixture.store, "name 0").await, 1);
        });
    }
}
