//! What the account's owner intends, does on several devices, and is told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::seq::SliceRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use tovana_keys::{BaseKey, Keys};
use tovana_protocol::{Amount, Era};
use tovana_wallet::{
    Error, Event, Kind, Outcome, Payee, Report, Request, ResumeOptions, State, Store as _, Terms,
};

use crate::process::TestEngine;
use crate::world::{SharedWorld, World};

/// One payment that the user wants to be made once.
pub struct Intent {
    /// Each version of its file. The first is the original.
    pub versions: Vec<Request>,
    /// The user's key, or the identifier that a command has shown.
    pub id: Option<String>,
    device_index: usize,
    running_count: usize,
    /// The most rows with each terms that one report has shown as paid, and the fewest that one
    /// with a failed row has left payable.
    paid_counts: BTreeMap<Terms, usize>,
    payable_counts: BTreeMap<Terms, usize>,
    /// The rows that calls have reported as paid by themselves.
    first_report_count: usize,
    pub is_finished: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Command {
    Pay,
    Resume(ResumeOptions),
    Cancel,
    Lookup,
}

pub struct User {
    pub rng: ChaCha8Rng,
    pub intents: Vec<Intent>,
    pub outcome_counts: BTreeMap<String, usize>,
    payee_count: u32,
}

pub type SharedUser = Arc<Mutex<User>>;

/// Each `index` gives a payee of its own.
pub fn build_terms(kind: Kind, index: u32, amount: u64) -> Terms {
    let mut seed = [1; 32];
    seed[..4].copy_from_slice(&index.to_le_bytes());
    let payee = match kind {
        Kind::Transfer => Payee::Account(Keys::derive_identity(&seed).get_address()),
        _ => Payee::Base(BaseKey::from_secret(&seed).get_output_key()),
    };
    Terms::new(payee, Amount(amount))
}

fn count_terms<'a>(rows: impl Iterator<Item = &'a Terms>) -> BTreeMap<Terms, usize> {
    let mut counts = BTreeMap::new();
    rows.for_each(|terms| *counts.entry(terms.clone()).or_default() += 1);
    counts
}

impl Intent {
    fn count_intended(&self, terms: &Terms) -> usize {
        let count_rows = |it: &Request| it.rows.iter().filter(|row| *row == terms).count();
        self.versions.iter().map(count_rows).max().unwrap_or(0)
    }
}

impl User {
    pub fn new(seed: u64) -> SharedUser {
        let (rng, (intents, outcome_counts, payee_count)) =
            (ChaCha8Rng::seed_from_u64(!seed), Default::default());
        Arc::new(Self { rng, intents, outcome_counts, payee_count }.into())
    }

    fn generate_terms(&mut self, kind: Kind) -> Terms {
        self.payee_count += 1;
        build_terms(kind, self.payee_count, self.rng.random_range(1_000..20_000))
    }

    pub fn add_intent(&mut self, request: Request, device_index: usize) -> usize {
        let (running_count, paid_counts, payable_counts, first_report_count, is_finished) =
            Default::default();
        let (id, versions) = (request.key.clone(), vec![request]);
        let intent = Intent {
            versions,
            id,
            device_index,
            running_count,
            paid_counts,
            payable_counts,
            first_report_count,
            is_finished,
        };
        self.intents.push(intent);
        self.intents.len() - 1
    }

    /// The new intent may have the terms of an earlier one, and a file may have equal rows.
    pub fn generate_intent(&mut self, era: Era, device_index: usize) -> usize {
        let kinds = [Kind::Transfer, Kind::Transfer, Kind::Transfer, Kind::Withdrawal, Kind::Exit];
        let (kind, has_key) = (
            kinds[self.rng.random_range(..kinds.len())],
            era >= Era::Two && self.rng.random_bool(0.6),
        );
        let row_count =
            if has_key && self.rng.random_bool(0.5) { self.rng.random_range(2..6) } else { 1 };
        let mut request =
            Request::new(kind, (0..row_count).map(|_| self.generate_terms(kind)).collect());
        request.key = has_key.then(|| format!("key {}", self.intents.len()));
        let is_comparable = |it: &&Intent| it.id.is_some() && it.versions[0].kind == kind;
        if row_count > 2 && self.rng.random_bool(0.3) {
            request.rows[1] = request.rows[0].clone();
        } else if let Some(earlier) =
            self.intents.iter().rfind(is_comparable).filter(|_| self.rng.random_bool(0.2))
        {
            (request.rows[0], request.allows_equal) = (earlier.versions[0].rows[0].clone(), true);
        }
        let index = self.add_intent(request, device_index);
        if self.rng.random_bool(0.4) {
            self.edit_file(index);
        }
        index
    }

    /// Changes, adds or removes a row of a file, and keeps its key.
    pub fn edit_file(&mut self, index: usize) {
        let mut request = self.intents[index].versions[0].clone();
        let (terms, row_count) = (self.generate_terms(request.kind), request.rows.len());
        match self.rng.random_range(0..3) {
            _ if row_count < 3 => return,
            0 => request.rows[row_count - 1] = terms,
            1 => request.rows.push(terms),
            _ => request.rows.truncate(row_count - 1),
        }
        self.intents[index].versions.push(request);
    }

    /// Returns the request with which the user repeats an intent on a device, if that is safe.
    fn build_request(&mut self, index: usize, device_index: usize) -> Option<Request> {
        let intent = &self.intents[index];
        let mut request = intent.versions[self.rng.random_range(..intent.versions.len())].clone();
        request.rows.shuffle(&mut self.rng);
        request.key.clone_from(&intent.id);
        // A user who has seen no identifier types the same command again, in the same directory.
        let is_first = intent.running_count == 0 && intent.device_index == device_index;
        (intent.id.is_some() || is_first).then_some(request)
    }

    fn record_report(&mut self, world: &World, index: usize, report: &Report) {
        let (intent, rows) = (&mut self.intents[index], &report.record.rows);
        let list_terms = |is_match: fn(&State) -> bool| {
            rows.iter().filter(move |it| is_match(&it.state)).map(|it| &it.terms)
        };
        for (terms, count) in count_terms(list_terms(|it| matches!(it, State::Paid(_)))) {
            let paid_count = intent.paid_counts.entry(terms).or_default();
            *paid_count = count.max(*paid_count);
        }
        let mut failed_terms =
            BTreeSet::from_iter(list_terms(|it| matches!(it, State::Failed(_))).cloned());
        if matches!(report.record.unlisted_state, Some(State::Failed(_))) {
            failed_terms.extend(intent.versions.iter().flat_map(|it| it.rows.clone()));
        }
        let payable = count_terms(list_terms(|it| !matches!(it, State::Failed(_))));
        for terms in failed_terms {
            let count = payable.get(&terms).copied().unwrap_or(0);
            let payable_count = intent.payable_counts.entry(terms).or_insert(count);
            *payable_count = count.min(*payable_count);
        }
        intent.first_report_count += report.paid_count;
        intent.is_finished |= !matches!(report.outcome, Outcome::Open(_));
        let name = format!("{} {:?}", intent.versions[0].kind, report.outcome);
        *self
            .outcome_counts
            .entry(name.split([' ', '(', '{', ')']).take(3).collect::<Vec<_>>().join(" "))
            .or_default() += 1;
        self.check_promises(world);
    }

    /// # Panics
    /// If the ledger contradicts an intent or a report.
    pub fn check_promises(&self, world: &World) {
        let all_rows = self.intents.iter().flat_map(|it| &it.versions).flat_map(|it| &it.rows);
        for terms in BTreeSet::from_iter(all_rows) {
            let sum =
                |count: &dyn Fn(&Intent) -> usize| self.intents.iter().map(count).sum::<usize>();
            let (execution_count, payment_count) =
                (world.count_executions(terms), world.count_payments(terms));
            let owners = self.intents.iter().filter(|it| it.count_intended(terms) > 0);
            let ids = Vec::from_iter(owners.map(|it| &it.id));
            assert!(
                execution_count <= sum(&|it| it.count_intended(terms)),
                "a payment was made twice: {ids:?}"
            );
            let paid_count = sum(&|it| it.paid_counts.get(terms).copied().unwrap_or(0));
            assert!(
                paid_count <= payment_count,
                "a payment was reported as paid, and not made: {ids:?}"
            );
            let payable_count = sum(&|it| {
                it.payable_counts.get(terms).copied().unwrap_or(it.count_intended(terms))
            });
            assert!(
                execution_count <= payable_count,
                "a payment was reported as failed, and executed: {ids:?}"
            );
        }
        for intent in &self.intents {
            let paid_count: usize = intent.paid_counts.values().sum();
            assert!(
                intent.first_report_count <= paid_count,
                "a payment was reported as new twice: {:?}",
                intent.id
            );
        }
    }

    /// Finds the intent of a stored payment, and learns its identifier.
    fn find_intent(&mut self, id: &str, terms: &Terms) -> usize {
        let known = self.intents.iter().position(|it| it.id.as_deref() == Some(id));
        let unknown = || {
            self.intents.iter().position(|it| it.id.is_none() && it.versions[0].rows[0] == *terms)
        };
        let index = known
            .or_else(unknown)
            .unwrap_or_else(|| panic!("a payment was made twice: {id} is a second record"));
        self.intents[index].id = Some(id.to_owned());
        index
    }
}

/// Counts a command as running until it ends or is killed.
struct RunningCommand<'a>(&'a SharedUser, usize);

impl Drop for RunningCommand<'_> {
    fn drop(&mut self) {
        self.0.lock().intents[self.1].running_count -= 1;
    }
}

pub struct Session<'a> {
    pub world: &'a SharedWorld,
    pub user: &'a SharedUser,
    pub engine: &'a TestEngine,
    pub device_index: usize,
}

impl Session<'_> {
    pub async fn run_command(&self, index: usize, command: Command) {
        let Self { world, user, engine, device_index } = *self;
        let (request, id) = {
            let user = &mut *user.lock();
            let request = user.build_request(index, device_index);
            let intent = &mut user.intents[index];
            intent.running_count += 1;
            // With `--new`, only its identifier can repeat it.
            if request.as_ref().is_some_and(|it| it.allows_equal && it.key.is_none())
                && matches!(command, Command::Pay)
            {
                intent.device_index = usize::MAX;
            }
            (request, intent.id.clone())
        };
        let _running = RunningCommand(user, index);
        let learn_id = |event| {
            if let Event::Stored { id } = event {
                let known_id = user.lock().intents[index].id.replace(id.clone());
                assert!(
                    known_id.is_none_or(|it| it == id),
                    "a payment was made twice: {id} is a second record"
                );
            }
        };
        let result = match (command, request, &id) {
            (Command::Pay, Some(request), _) => engine.pay(request, &learn_id).await,
            (Command::Resume(options), _, Some(id)) => engine.resume(id, options, &learn_id).await,
            (Command::Cancel, _, Some(id)) => engine.cancel(id, &learn_id).await,
            (Command::Lookup, _, Some(id)) => engine.lookup(id).await,
            _ => return,
        };
        if std::env::var_os("TOVANA_TRACE").is_some() {
            let (tip, summary) =
                (world.lock().get_tip(), result.as_ref().map(|it| (&it.outcome, it.paid_count)));
            eprintln!(
                "{tip}: device {device_index}, {command:?} {:?}: {summary:?}",
                user.lock().intents[index].id
            );
        }
        match result {
            Ok(report) => {
                // A payment whose write has failed is open, and its report shows its identifier.
                user.lock().intents[index].id.get_or_insert(report.record.id.clone());
                user.lock().record_report(&world.lock(), index, &report);
                // A repeat that the user typed before this report must still find the payment.
                if user.lock().intents[index].running_count == 1 {
                    engine.acknowledge(&report.record.id).await.ok();
                }
            }
            Err(Error::Unreported { id }) => {
                let terms = user.lock().intents[index].versions[0].rows[0].clone();
                user.lock().find_intent(&id, &terms);
            }
            Err(_) => {}
        }
    }

    /// Resumes each unfinished payment of the device, and the withdrawals that it lacks.
    pub async fn resume_all(&self) {
        for record in self.engine.get_store().list_unfinished().await.unwrap() {
            if !self.engine.is_running(&record.id).await.unwrap() {
                let index = self.user.lock().find_intent(&record.id, &record.rows[0].terms);
                self.run_command(index, Command::Resume(ResumeOptions::default())).await;
            }
        }
        for plan in self.engine.list_untracked(false).await.unwrap_or_default() {
            drop(self.engine.execute(plan, &|_| {}).await);
        }
    }
}
