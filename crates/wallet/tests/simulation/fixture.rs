//! A world with one funded wallet, for single histories.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use tovana_protocol::{BaseHeight, Era};
use tovana_wallet::{
    Engine, Error, Event, Kind, MemoryStore, Outcome, Report, Request, ResumeOptions, Signer, Terms,
};

use crate::process::{Process, TestEngine};
use crate::run_in_world;
use crate::users::build_terms;
use crate::world::{Mode, SharedWorld, World};

pub const BALANCE: u64 = 1_000_000;

pub struct Fixture {
    pub world: SharedWorld,
    pub store: MemoryStore,
}

impl Fixture {
    pub fn run(era: Era, test: impl AsyncFnOnce(&Self)) {
        let fixture = Self { world: World::start(0, era, BALANCE), store: MemoryStore::default() };
        run_in_world(&fixture.world, test(&fixture));
    }

    pub fn start_engine(&self, store: &MemoryStore) -> TestEngine {
        Process::start(&self.world, store, usize::MAX)
    }

    pub async fn pay(&self, request: Request) -> Result<Report, Error> {
        self.start_engine(&self.store).pay(request, &|_| {}).await
    }

    pub async fn pay_elsewhere(&self, request: Request) -> Result<Report, Error> {
        self.start_engine(&MemoryStore::default()).pay(request, &|_| {}).await
    }

    pub async fn resume(&self, store: &MemoryStore, id: &str) -> Report {
        self.start_engine(store).resume(id, ResumeOptions::default(), &|_| {}).await.unwrap()
    }

    pub async fn cancel(&self, store: &MemoryStore, id: &str) -> Outcome {
        self.start_engine(store).cancel(id, &|_| {}).await.unwrap().outcome
    }

    /// Starts `request` while no operator is up, and kills it once a node holds its signature.
    pub async fn interrupt(&self, request: Request) -> String {
        self.interrupt_engine(self.start_engine(&self.store), request).await
    }

    pub async fn interrupt_engine(
        &self,
        engine: Engine<Process, Process, impl Signer>,
        request: Request,
    ) -> String {
        let id = Mutex::new(String::new());
        let seen_count = self.world.lock().seen_actions.len();
        self.world.lock().mode = Mode::Outage { since: BaseHeight(u32::MAX) };
        let save_id = |event| {
            if let Event::Stored { id: stored } = event {
                *id.lock() = stored;
            }
        };
        let wait_for_signature = async {
            while self.world.lock().seen_actions.len() == seen_count {
                sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
            biased;
            result = engine.pay(request, &save_id) => panic!("it ended with {result:?}"),
            () = wait_for_signature => {}
        }
        self.world.lock().mode = Mode::Normal;
        id.into_inner()
    }

    /// Executes the first signature that a node holds.
    pub fn log_first_action(&self) {
        let world = &mut *self.world.lock();
        world.log_action(&world.seen_actions[0].clone()).unwrap();
    }

    pub fn count_executions(&self, terms: &Terms) -> usize {
        self.world.lock().count_executions(terms)
    }

    pub fn get_balance(&self) -> u64 {
        self.world.lock().get_account().balance.0
    }
}

pub fn build_request(kind: Kind, key: Option<&str>, row_count: u32) -> Request {
    let rows = (0..row_count).map(|index| build_terms(kind, index, 5_000)).collect();
    Request { key: key.map(str::to_owned), ..Request::new(kind, rows) }
}

#[track_caller]
pub fn assert_paid(report: &Report, paid_count: usize) {
    assert!(matches!(report.outcome, Outcome::Paid), "{:?}", report.outcome);
    assert_eq!(report.paid_count, paid_count);
}
