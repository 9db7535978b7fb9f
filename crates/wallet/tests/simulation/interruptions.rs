//! What a caller knows after a call was dropped, or a write or the operators have failed.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tovana_keys::{BaseKey, Keys};
use tovana_protocol::{BaseHeight, Era};
use tovana_wallet::{
    Engine, Error, Event, Kind, LinkState, MemoryStore, Outcome, Store as _, Transport as _,
};

use crate::fixture::{Fixture, assert_paid, build_request};
use crate::process::{Process, TIMEOUT, TestEngine};
use crate::world::{Mode, WriteFault};

#[test]
fn stored_payment_is_never_reported_as_unsent() {
    let faults = [WriteFault::SlowSync, WriteFault::FailedSync];
    let cases = [Kind::Transfer, Kind::Withdrawal].map(|kind| faults.map(|fault| (kind, fault)));
    for ((kind, fault), timeout_ms) in
        cases.concat().into_iter().flat_map(|it| (0..300).step_by(20).map(move |ms| (it, ms)))
    {
        Fixture::run(Era::NEWEST, async |fixture| {
            fixture.world.lock().write_fault = Some(fault);
            let (engine, has_id) = (fixture.start_engine(&fixture.store), Mutex::new(false));
            let on_event = |event| *has_id.lock() |= matches!(event, Event::Storing { .. });
            let pay = engine.pay(build_request(kind, None, 1), &on_event);
            let is_open = match timeout(Duration::from_millis(timeout_ms), pay).await {
                Ok(result) => result.is_ok(),
                Err(_) => *has_id.lock(),
            };
            let is_stored = !fixture.store.list_unfinished().await.unwrap().is_empty();
            assert!(is_open || !is_stored, "{kind}, {fault:?}, timeout {timeout_ms} ms");
        });
    }
}

fn start_agent(fixture: &Fixture, store: &MemoryStore, step_count: usize) -> TestEngine {
    let keys = Keys::from_seed([1; 32]);
    let process =
        Process::start(&fixture.world, store, step_count).get_transport().switch_account(&keys);
    Engine::new(process.clone(), process, keys)
}

#[test]
fn collection_is_new_once_on_its_own_device_if_its_call_is_killed_at_any_step() {
    for step_count in 0..12 {
        Fixture::run(Era::NEWEST, async |fixture| {
            let (link, store) = (fixture.create_link(None).await, MemoryStore::default());
            let engine = start_agent(fixture, &store, step_count);
            drop(engine.get_store().run(engine.collect_link(&link)).await);
            let seen_actions = fixture.world.lock().seen_actions.clone();
            seen_actions.iter().for_each(|signed| drop(fixture.world.lock().log_action(signed)));

            // The first call may have stored its salt and sent nothing, so either device may collect.
            let collect = async |store: &MemoryStore| {
                let engine = start_agent(fixture, store, usize::MAX);
                let report = engine.collect_link(&link).await.unwrap();
                assert!(matches!(report.outcome, Outcome::Paid), "{report:?}");
                engine.acknowledge_link(&link).await.unwrap();
                usize::from(!report.is_repeat)
            };
            let other_count = collect(&MemoryStore::default()).await;
            let own_counts = futures::future::join_all([&store; 2].map(&collect)).await;
            assert_eq!(other_count + own_counts.iter().sum::<usize>(), 1, "step {step_count}");
        });
    }
}

#[test]
fn links_are_listed_after_exits_without_the_operators() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let links = [fixture.create_link(None).await, fixture.create_link(None).await];
        fixture.world.lock().mode = Mode::Outage { since: BaseHeight(0) };
        assert_paid(&fixture.pay(build_request(Kind::Exit, Some("may"), 5)).await.unwrap(), 5);
        let (restored, start) = (fixture.start_engine(&MemoryStore::default()), Instant::now());
        let statuses = restored.list_links().await.unwrap();
        assert!(
            statuses
                .iter()
                .map(|it| (&it.link, it.state))
                .eq(links.iter().rev().map(|it| (it, LinkState::Open)))
        );
        assert!(start.elapsed() < TIMEOUT);

        assert!(matches!(restored.read_link(&links[0]).await, Err(Error::UnprovedLink)));

        let destination = BaseKey::from_secret(&[1; 32]).get_output_key();
        assert_paid(&restored.exit_link(&links[0], destination, &|_| {}).await.unwrap(), 1);
        let state = timeout(TIMEOUT, restored.read_link(&links[0])).await.unwrap().unwrap().state;
        assert_eq!(state, LinkState::Collected { recipient: None });
    });
}

#[test]
fn late_cancellation_leaves_a_debited_withdrawal_to_an_exit() {
    Fixture::run(Era::NEWEST, async |fixture| {
        let engine = fixture.start_engine(&fixture.store);
        let pay = engine.pay(build_request(Kind::Withdrawal, Some("may"), 1), &|_| {});
        let wait_for_debit = async {
            while fixture
                .store
                .load_record("may")
                .await
                .unwrap()
                .is_none_or(|it| it.rows[0].state.is_due())
            {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_debit => {}
            result = pay => panic!("it ended with {result:?}"),
        }
        fixture.cancel(&fixture.store, "may").await;
        assert!(!fixture.store.load_record("may").await.unwrap().unwrap().is_cancelling);
    });
}
