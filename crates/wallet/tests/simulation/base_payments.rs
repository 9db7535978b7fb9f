//! Base payments and deposits under names, on a base ledger that restarts and reorganizes, and whose
//! users broadcast again whatever they have seen.
//!
//! No node certifies a vault here, so a named deposit gets as far as its funding and its cancellation.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::{OutPoint, Sequence};
use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use tokio::time::{sleep, timeout};
use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_protocol::base::{Tag, TxOut};
use tovana_protocol::{Amount, BaseHeight, Digest, Era};
use tovana_wallet::{
    Error, Event, Failure, Kind, MemoryStore, Outcome, Payee, Report, Request, ResumeOptions,
    Store as _, Terms, Transport as _,
};

use crate::base_ledger::BaseLedger;
use crate::fixture::{BALANCE, Fixture, assert_paid};
use crate::process::{BLOCK_INTERVAL, Process};
use crate::users::build_terms;
use crate::world::{Mode, SharedWorld, World};
use crate::{run_in_world, run_schedules};

const SCHEDULE_COUNT: u64 = 60;
const EVENT_COUNT: usize = 40;
const NAME_COUNT: usize = 4;
const COIN_AMOUNTS: [u64; 4] = [900_000, 800_000, 700_000, 600_000];
const AMOUNT: u64 = 20_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Command {
    Pay,
    Resume,
    Cancel,
    Lookup,
}

struct History {
    world: SharedWorld,
    requests: Vec<Request>,
    /// For each name, whether its first final report was `paid`.
    final_states: Mutex<BTreeMap<usize, bool>>,
    outcome_counts: Mutex<BTreeMap<String, usize>>,
}

pub fn build_named(index: u32) -> Request {
    let rows = vec![build_terms(Kind::BasePayment, index, AMOUNT)];
    Request { key: Some(format!("name {index}")), ..Request::new(Kind::BasePayment, rows) }
}

pub fn with_base<R>(world: &SharedWorld, use_base: impl FnOnce(&mut BaseLedger) -> R) -> R {
    use_base(world.lock().base.as_mut().unwrap())
}

pub fn count_payments(world: &SharedWorld, request: &Request) -> usize {
    let Payee::Base(key) = request.rows[0].payee else { return 0 };
    with_base(world, |base| base.list_payments(key).len())
}

impl History {
    async fn run_command(&self, store: MemoryStore, index: usize, command: Command) {
        let (engine, request) =
            (Process::start(&self.world, &store, usize::MAX), &self.requests[index]);
        let (id, was_final) =
            (request.key.as_deref().unwrap(), self.final_states.lock().contains_key(&index));
        let result = match command {
            Command::Pay => engine.pay(request.clone(), &|_| {}).await,
            Command::Resume => engine.resume(id, ResumeOptions::default(), &|_| {}).await,
            Command::Cancel => engine.cancel(id, &|_| {}).await,
            Command::Lookup => engine.lookup(id).await,
        };
        if std::env::var_os("TOVANA_TRACE").is_some() {
            let outcome = result.as_ref().map(|it| &it.outcome);
            eprintln!("{}: {command:?} {id:?}: {outcome:?}", self.world.lock().get_tip());
        }
        let Ok(Report { outcome, .. }) = result else { return };
        let name = format!("{command:?} {outcome:?}");
        *self
            .outcome_counts
            .lock()
            .entry(name.split('(').next().unwrap().to_owned())
            .or_default() += 1;
        if let Outcome::Open(_) = outcome {
            let is_recent = command == Command::Lookup && self.world.lock().fault_rate == 0.0;
            assert!(!(was_final && is_recent), "a finished payment is open again: {id}");
            return;
        }
        let is_paid = matches!(outcome, Outcome::Paid);
        let was_paid = *self.final_states.lock().entry(index).or_insert(is_paid);
        assert_eq!(was_paid, is_paid, "a payment was reported as both paid and failed: {id}");
        self.check_promises();
    }

    fn check_promises(&self) {
        for (index, request) in self.requests.iter().enumerate() {
            let (count, id) = (count_payments(&self.world, request), &request.key);
            assert!(count <= 1, "a payment was made twice: {id:?}");
            match self.final_states.lock().get(&index) {
                Some(true) => {
                    assert_eq!(count, 1, "a payment was reported as paid, and not made: {id:?}")
                }
                Some(false) => {
                    assert_eq!(count, 0, "a payment was reported as failed, and made: {id:?}")
                }
                None => {}
            }
        }
    }

    fn apply_network_event(&self, rng: &mut ChaCha8Rng) {
        let world = &mut *self.world.lock();
        let (tip, has_quorum, base) =
            (world.get_tip(), world.has_quorum(), world.base.as_mut().unwrap());
        match rng.random_range(0..20) {
            _ if base.is_down => base.is_down = false,
            0..7 => base.ledger.clear_mempool(),
            7..10 => {
                base.reorganize_chain(rng.random_range(1..=5));
                world.mine_block();
            }
            10..13 => base.is_stalled = !base.is_stalled,
            13..15 => base.replay_transactions(rng.random_range(..base.seen_transactions.len())),
            15 => base.is_down = true,
            16 => world.replay_action(),
            17 if has_quorum => world.mode = Mode::Outage { since: tip },
            _ if !has_quorum => world.take_over(),
            _ => {}
        }
    }

    async fn run_with_faults(&self, rng: &mut ChaCha8Rng) -> Vec<MemoryStore> {
        let mut devices = vec![MemoryStore::default(), MemoryStore::default()];
        let mut processes = FuturesUnordered::new();
        for event_index in 0..EVENT_COUNT {
            let store = devices[rng.random_range(..devices.len())].clone();
            let index = (event_index * NAME_COUNT / EVENT_COUNT)
                .saturating_sub(rng.random_range(..4_usize) / 3);
            let max_life_ms = [1_000, 10_000, 100_000][rng.random_range(..3_usize)];
            let lifetime = Duration::from_millis(rng.random_range(..max_life_ms));
            let event = rng.random_range(0..20);
            let command = match event {
                0..6 => Some(Command::Pay),
                6 => Some(Command::Resume),
                7 => Some(Command::Cancel),
                8..10 => Some(Command::Lookup),
                _ => None,
            };
            match event {
                0..12 => processes.push(async move {
                    // A payment without a name changes which coins the next one selects.
                    if event % 2 == 0 || command.is_none() {
                        let rows = vec![build_terms(Kind::BasePayment, 1_000, 1_000)];
                        let request =
                            Request { allows_equal: true, ..Request::new(Kind::BasePayment, rows) };
                        let engine = Process::start(&self.world, &store, usize::MAX);
                        drop(timeout(BLOCK_INTERVAL / 4, engine.pay(request, &|_| {})).await);
                    }
                    if let Some(command) = command {
                        timeout(lifetime, self.run_command(store, index, command)).await.ok();
                    }
                }),
                12 if devices.len() < 4 => devices.push(store.create_backup()),
                _ => self.apply_network_event(rng),
            }
            let run_processes = async {
                while processes.next().await.is_some() {}
                std::future::pending::<()>().await;
            };
            let max_delay_ms = [1_000, 1_500, 6_000][rng.random_range(..3_usize)];
            timeout(Duration::from_millis(rng.random_range(..max_delay_ms)), run_processes)
                .await
                .ok();
            self.check_promises();
        }
        devices
    }

    /// Every payment ends, with the same state on every device.
    async fn recover(&self, mut devices: Vec<MemoryStore>) {
        self.world.lock().fault_rate = 0.0;
        self.world.lock().take_over();
        with_base(&self.world, |base| (base.is_down, base.is_stalled) = (false, false));
        for index in 0..NAME_COUNT {
            let is_deposit = self.requests[index].kind == Kind::Deposit;
            let command = if is_deposit { Command::Cancel } else { Command::Pay };
            for command in [command, Command::Cancel] {
                self.run_command(MemoryStore::default(), index, command).await;
            }
            assert!(self.final_states.lock().contains_key(&index), "a payment never ends: {index}");
        }
        with_base(&self.world, |base| base.replay_transactions(0));
        sleep(BLOCK_INTERVAL * 7).await;
        devices.push(MemoryStore::default());
        for (store, index) in
            devices.iter().flat_map(|it| (0..NAME_COUNT).map(move |index| (it, index)))
        {
            for command in [Command::Lookup, Command::Resume] {
                self.run_command(store.clone(), index, command).await;
            }
            let record = store.load_record(&format!("name {index}")).await.unwrap();
            assert!(
                record.is_none_or(|it| it.is_finished()),
                "a stored payment never ends: {index}"
            );
        }
        self.check_promises();
    }
}

fn run_schedule(seed: u64) -> BTreeMap<String, usize> {
    let (world, mut rng) =
        (World::start(seed, Era::NEWEST, BALANCE), ChaCha8Rng::seed_from_u64(!seed));
    let mut requests = Vec::from_iter((0..NAME_COUNT as u32).map(build_named));
    if seed.is_multiple_of(4) {
        let rows = vec![Terms::new(Payee::Account(world.lock().get_address()), Amount(AMOUNT))];
        requests[0] = Request { kind: Kind::Deposit, rows, ..build_named(0) };
    }
    let history = History {
        world,
        requests,
        final_states: Mutex::default(),
        outcome_counts: Mutex::default(),
    };
    run_in_world(&history.world, async {
        BaseLedger::start(&history.world, &COIN_AMOUNTS).await;
        with_base(&history.world, |base| base.is_stalled = seed % 4 < 2);
        history.world.lock().fault_rate = [0.0, 0.3][seed as usize % 2];
        let devices = history.run_with_faults(&mut rng).await;
        history.recover(devices).await;
    });
    history.outcome_counts.into_inner()
}

#[test]
fn each_name_pays_base_coins_once_and_has_one_final_state() {
    run_schedules(SCHEDULE_COUNT, run_schedule);
}

pub fn run_with_coins(test: impl AsyncFnOnce(&Fixture)) {
    Fixture::run(Era::NEWEST, async |fixture| {
        BaseLedger::start(&fixture.world, &COIN_AMOUNTS).await;
        test(fixture).await;
    });
}

/// Runs `request`, and kills it when it reports the `count`-th transaction.
pub async fn interrupt_at_transaction(fixture: &Fixture, request: Request, count: usize) {
    let (txids, reached) = (Mutex::new(Vec::new()), tokio::sync::Notify::new());
    let on_event = |event| {
        if let (Event::Confirmed { txid, .. }, txids) = (event, &mut *txids.lock()) {
            txids.push(txid);
            txids.dedup();
            (txids.len() == count).then(|| reached.notify_one());
        }
    };
    let engine = fixture.start_engine(&fixture.store);
    tokio::select! {
        biased;
        () = reached.notified() => {}
        result = engine.pay(request, &on_event) => panic!("it ended with {result:?}"),
    }
}

#[test]
fn another_device_cancels_an_unconfirmed_payment() {
    run_with_coins(async |fixture| {
        let request = build_named(0);
        interrupt_at_transaction(fixture, request.clone(), 2).await;
        with_base(&fixture.world, |base| base.market_fee = 5);
        let outcome = fixture.cancel(&MemoryStore::default(), "name 0").await;
        assert!(matches!(outcome, Outcome::Failed(Failure::Cancelled)), "{outcome:?}");
        assert_eq!(count_payments(&fixture.world, &request), 0);
    });
}

#[test]
fn funding_after_a_cancellation_leaves_the_name_failed() {
    run_with_coins(async |fixture| {
        interrupt_at_transaction(fixture, build_named(0), 1).await;
        with_base(&fixture.world, |base| base.ledger.clear_mempool());
        let outcome = fixture.cancel(&MemoryStore::default(), "name 0").await;
        assert!(matches!(outcome, Outcome::Failed(Failure::Cancelled)), "{outcome:?}");
        with_base(&fixture.world, |base| base.replay_transactions(0));
        for _ in 0..10 {
            for store in [&fixture.store, &MemoryStore::default()] {
                let outcome = fixture.start_engine(store).lookup("name 0").await.unwrap().outcome;
                assert!(matches!(outcome, Outcome::Failed(Failure::Cancelled)), "{outcome:?}");
            }
            sleep(BLOCK_INTERVAL).await;
        }
    });
}

/// The watchers' ledgers may lack a cancellation.
#[test]
fn only_a_name_makes_a_base_payment_wait_for_the_operators() {
    run_with_coins(async |fixture| {
        interrupt_at_transaction(fixture, build_named(0), 1).await;
        fixture.world.lock().mode = Mode::Outage { since: BaseHeight(u32::MAX) };
        let result = fixture.pay(build_named(1)).await;
        assert!(matches!(result, Err(Error::UnprovedKey(_))), "{result:?}");
        let outcome = fixture.resume(&fixture.store, "name 0").await.outcome;
        assert!(matches!(outcome, Outcome::Open(_)), "{outcome:?}");

        assert!(matches!(fixture.cancel(&fixture.store, "name 0").await, Outcome::Failed(_)));
        assert_paid(&fixture.pay(Request { key: None, ..build_named(0) }).await.unwrap(), 1);
    });
}

#[test]
fn higher_fee_replaces_a_stuck_funding_or_payment() {
    for transaction_count in [1, 2] {
        run_with_coins(async |fixture| {
            interrupt_at_transaction(fixture, build_named(0), transaction_count).await;
            with_base(&fixture.world, |base| base.market_fee = 500);
            let options = ResumeOptions { fee: Some(Amount(500)), ..ResumeOptions::default() };
            let report = fixture
                .start_engine(&fixture.store)
                .resume("name 0", options, &|_| {})
                .await
                .unwrap();
            assert!(matches!(report.outcome, Outcome::Paid), "{report:?}");
        });
    }
}

#[test]
fn deposit_raises_the_fee_of_its_funding_within_its_limit() {
    for (max_fee, expected) in [(1_001, true), (900, false)] {
        run_with_coins(async |fixture| {
            let rows = vec![Terms::new(
                Payee::Account(fixture.world.lock().get_address()),
                Amount(AMOUNT),
            )];
            let request = Request {
                kind: Kind::Deposit,
                rows,
                max_fee: Some(Amount(max_fee)),
                ..build_named(0)
            };
            interrupt_at_transaction(fixture, request, 1).await;
            with_base(&fixture.world, |base| base.market_fee = 500);
            let is_certifying = Mutex::new(false);
            let on_event = |event| *is_certifying.lock() |= event == Event::Certifying;
            let engine = fixture.start_engine(&fixture.store);
            drop(
                timeout(
                    BLOCK_INTERVAL * 12,
                    engine.resume("name 0", ResumeOptions::default(), &on_event),
                )
                .await,
            );
            assert_eq!(*is_certifying.lock(), expected, "max_fee {max_fee}");
        });
    }
}

#[test]
fn concurrent_names_take_no_coin_from_each_other() {
    run_with_coins(async |fixture| {
        let pay_later = async |index| {
            sleep(BLOCK_INTERVAL * index).await;
            let mut request = build_named(index);
            request.rows[0].amount = Amount(500_000);
            let store = if index % 2 == 0 { fixture.store.clone() } else { MemoryStore::default() };
            assert_paid(&fixture.start_engine(&store).pay(request, &|_| {}).await.unwrap(), 1);
        };
        futures::future::join_all([0, 2, 3, 5].map(pay_later)).await;
        // The genesis, and a funding and a payment for each name.
        assert_eq!(with_base(&fixture.world, |base| base.seen_transactions.len()), 9);
    });
}

#[test]
fn whole_base_balance_is_paid_on_every_device_after_more_coins_have_come() {
    run_with_coins(async |fixture| {
        let request = Request { is_whole_balance: true, ..build_named(0) };
        interrupt_at_transaction(fixture, request.clone(), 1).await;
        with_base(&fixture.world, |base| base.ledger.clear_mempool());
        let other = Request::new(Kind::BasePayment, vec![build_terms(Kind::BasePayment, 1, 5)]);
        assert_paid(&fixture.pay_elsewhere(other).await.unwrap(), 1);
        let first = fixture.pay_elsewhere(request.clone()).await.unwrap();
        for report in [
            fixture.start_engine(&fixture.store).lookup("name 0").await,
            fixture.pay(request).await,
        ] {
            assert_eq!(report.unwrap().record.rows, first.record.rows);
        }
    });
}

#[test]
fn deposit_with_a_permit_is_the_payment_under_its_name() {
    run_with_coins(async |fixture| {
        let rows =
            vec![Terms::new(Payee::Account(fixture.world.lock().get_address()), Amount(AMOUNT))];
        interrupt_at_transaction(
            fixture,
            Request { kind: Kind::Deposit, rows, ..build_named(0) },
            1,
        )
        .await;
        let (txid, _) = with_base(&fixture.world, |base| base.seen_transactions[1].clone());
        let engine = fixture.start_engine(&MemoryStore::default());
        let wallet = engine.get_transport().get_coin_wallet().unwrap();
        let anchor = bitcoin::TxOut {
            value: bitcoin::Amount::ZERO,
            script_pubkey: bitcoin::ScriptBuf::new_p2a(),
        };
        let permit = wallet.sign_base_payment(vec![anchor.clone()], Amount(1), &[]).await.unwrap();
        wallet.complete_base_payment(&permit, |_| {}).await.unwrap();

        let vault = TxOut::to_key(wallet.get_keys().claim.get_output_key(), Amount(AMOUNT));
        let tag = Tag::Deposit { vault_count: 1, terms: Digest::ZERO };
        let (outputs, coin) =
            (vec![vault.to_bitcoin(), tag.to_output().to_bitcoin()], OutPoint { txid, vout: 0 });
        let mut deposit =
            wallet.sign_replacement(&[coin], Sequence::MAX, outputs, Amount(1)).await.unwrap();
        let previous_output = OutPoint { txid: permit.compute_txid(), vout: 0 };
        deposit.input.push(bitcoin::TxIn { previous_output, ..Default::default() });
        let spent =
            with_base(&fixture.world, |base| base.ledger.get_unspent_output(&coin).unwrap());
        wallet.get_keys().get_descriptor_key().sign_input(&mut deposit, 0, &[spent, anchor]);
        wallet.complete_base_payment(&deposit, |_| {}).await.unwrap();
        let result = engine.prepare(build_named(0)).await;
        assert!(matches!(result, Err(Error::KeyReused { .. })), "{result:?}");
    });
}

/// An earlier release's deposit without a name may select the coin of a surplus funding.
#[test]
fn deposit_of_a_surplus_funding_does_not_change_a_paid_name() {
    run_with_coins(async |fixture| {
        let other = Request::new(Kind::BasePayment, vec![build_terms(Kind::BasePayment, 1, 5)]);
        interrupt_at_transaction(fixture, other, 1).await;
        interrupt_at_transaction(fixture, build_named(0), 1).await;
        let (txid, funding) = with_base(&fixture.world, |base| {
            base.ledger.clear_mempool();
            let is_funding = |it: &&(_, bitcoin::Transaction)| it.1.output.len() == 3;
            base.seen_transactions.iter().find(is_funding).unwrap().clone()
        });
        let paid = fixture.pay_elsewhere(build_named(0)).await.unwrap();
        let engine = fixture.start_engine(&fixture.store);
        let wallet = engine.get_transport().get_coin_wallet().unwrap();
        wallet.get_client().broadcast_transaction(&funding).await.unwrap();
        let vault = TxOut::to_key(wallet.get_keys().claim.get_output_key(), Amount(AMOUNT / 2));
        let tag = Tag::Deposit { vault_count: 1, terms: Digest::ZERO };
        let outputs = vec![vault.to_bitcoin(), tag.to_output().to_bitcoin()];
        let inputs = [OutPoint { txid, vout: 0 }];
        let deposit =
            wallet.sign_replacement(&inputs, Sequence::MAX, outputs, Amount(1)).await.unwrap();
        assert!(matches!(Tag::from_transaction(&deposit.to_protocol()), Some(Tag::Deposit { .. })));
        wallet.complete_base_payment(&deposit, |_| {}).await.unwrap();
        for store in [&fixture.store, &MemoryStore::default()] {
            let report = fixture.start_engine(store).lookup("name 0").await.unwrap();
            assert_eq!(report.record.rows, paid.record.rows);
        }
    });
}
