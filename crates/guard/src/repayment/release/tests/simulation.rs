//! Seeded schedules in which every operator colludes, and chooses what confirms and when.
//!
//! It assumes that each false Claim is rejected in time, which the guard's simulation checks.

use rand::RngExt as _;
use rand::seq::IndexedRandom as _;
use tovana_bridge::Release;
use tovana_ledger::schedule::get_progress;
use tovana_ledger::testkit::Actor;
use tovana_protocol::graph::padding::iterate_paddings;
use tovana_protocol::{Vault, VaultIndex};
use tovana_simulation::{Coverage, Random, expect_failure, run_schedules};

use super::plan_step;
use super::world::{ACTORS, COLLUDER, HONEST, World, build_signer_set, list_indexes};
use crate::repayment::AssignedVaults;
use crate::repayment::release::planner::{Plan, ReleasePlanner};
use crate::repayment::release::presence::Availability;

const STEP_COUNT: usize = 250;

/// The honest signer's policy.
type Policy = fn(&World, Actor, &[VaultIndex]) -> anyhow::Result<Release>;

struct Schedule<'a> {
    world: World,
    random: Random,
    coverage: &'a Coverage,
    /// The honest assignee's memory.
    claimant: (AssignedVaults, ReleasePlanner),
    /// Everything ever signed stays available to the adversary.
    releases: Vec<(Actor, bitcoin::Transaction)>,
    honest_claims: Vec<Vault>,
    confirmed_claims: Vec<(Actor, Vault, bool)>,
}

fn start_claimant() -> (AssignedVaults, ReleasePlanner) {
    (AssignedVaults::new(HONEST.get_address()), ReleasePlanner::new(HONEST.get_address()))
}

impl Schedule<'_> {
    fn run_step(&mut self, policy: Policy) {
        let colluder = ACTORS[self.random.random_range(0..2)];
        match self.random.random_range(0..20) {
            0..2 => {
                let vault = self.world.vaults.choose(&mut self.random).unwrap().clone();
                self.world.redeem_vaults(*ACTORS.choose(&mut self.random).unwrap(), &[vault]);
            }
            2 => self.world.network.settle_log(),
            3..6 => self.request_release(colluder, policy),
            6..9 => {
                let are_others_signing = self.random.random_bool(0.7);
                self.run_claimant(are_others_signing);
            }
            9 => self.claimant = start_claimant(),
            10..12 => self.confirm_release(),
            12 => {
                if let Some(vault) = self.choose_vaults(colluder).pop() {
                    self.confirm_claim(colluder, vault);
                }
            }
            13 => {
                if let Some(vault) = self.honest_claims.choose(&mut self.random) {
                    self.confirm_claim(HONEST, vault.clone());
                }
            }
            14..16 => self.resolve_claim(),
            _ => _ = self.world.import_transaction(),
        }
    }

    /// Mostly vaults that `actor` is owed.
    fn choose_vaults(&mut self, actor: Actor) -> Vec<Vault> {
        let get_probability =
            |vault| if self.world.is_claim_true(actor, vault) { 0.6 } else { 0.02 };
        let vaults = self.world.vaults.iter();
        vaults.filter(|vault| self.random.random_bool(get_probability(vault))).cloned().collect()
    }

    fn request_release(&mut self, colluder: Actor, policy: Policy) {
        let indexes = list_indexes(&self.choose_vaults(colluder));
        match policy(&self.world, colluder, &indexes) {
            Ok(release) => {
                self.releases.push((colluder, self.world.sign_release(colluder, release)))
            }
            Err(_) => self.coverage.record_case_if(!indexes.is_empty(), "refused proposal"),
        }
    }

    fn run_claimant(&mut self, are_others_signing: bool) {
        let ((assigned, planner), ledger) = (&mut self.claimant, &self.world.network.state);
        let tip = self.world.network.get_height();
        for vault in assigned.update(ledger, get_progress(ledger)) {
            planner.add_vault(ledger, vault, tip);
        }
        let Plan { claims, proposal } = plan_step(planner, &self.world, tip, Availability::Ready);
        self.honest_claims.extend(claims);
        let Some(proposal) = proposal else { return };
        let release = self.world.authorize_release(HONEST, &proposal.vault_indexes).unwrap();
        if are_others_signing {
            self.releases.push((HONEST, self.world.sign_release(HONEST, release)));
            planner.set_submitted(&proposal.vault_indexes, true);
        } else {
            planner.record_fault(&COLLUDER.get_address(), tip);
        }
    }

    fn confirm_release(&mut self) {
        let Some((assignee, release)) = self.releases.choose(&mut self.random) else { return };
        self.coverage.record_case(match (self.world.confirm_release(release), *assignee) {
            (true, HONEST) => "honest Release",
            (true, _) => "colluder's Release",
            (false, _) => "obsolete Release",
        });
    }

    fn confirm_claim(&mut self, claimant: Actor, vault: Vault) {
        let is_true = self.world.is_claim_true(claimant, &vault);
        if self.world.confirm_transaction(self.world.build_claim(claimant, &vault)) {
            let txid = self.world.build_claim(claimant, &vault).compute_txid();
            for (_, padding) in iterate_paddings(txid, self.world.get_member(claimant).claim_key) {
                assert!(self.world.confirm_transaction(padding));
            }
            assert!(is_true || claimant != HONEST, "the honest Claim on {} is false", vault.index);
            self.coverage.record_case(if is_true { "true Claim" } else { "false Claim" });
            self.confirmed_claims.push((claimant, vault, is_true));
        }
    }

    fn resolve_claim(&mut self) {
        let Some((claimant, vault, is_true)) = self.confirmed_claims.choose(&mut self.random)
        else {
            return;
        };
        let (transaction, case) =
            if *is_true && (*claimant == HONEST || self.random.random_bool(0.3)) {
                (self.world.build_repay(*claimant, vault), "Repay")
            } else {
                let case = if *is_true { "refunded assignment" } else { "Reject" };
                (self.world.build_reject(*claimant, vault), case)
            };
        self.coverage.record_case_if(self.world.confirm_transaction(transaction), case);
    }

    /// The honest assignee must collect everything with no help.
    fn finish_without_signers(&mut self) {
        self.world.network.settle_log();
        self.claimant = start_claimant();
        (0..2).for_each(|_| self.run_claimant(false));
        for vault in std::mem::take(&mut self.honest_claims) {
            self.confirm_claim(HONEST, vault.clone());
            self.world.confirm_transaction(self.world.build_repay(HONEST, &vault));
        }
        for (_, release) in &self.releases {
            self.world.confirm_release(release);
        }
        self.world.check_holdings();
        assert_eq!(self.world.network.get_member(HONEST).assignment_count, 0);
    }
}

fn run_schedule(random: Random, coverage: &Coverage, policy: Policy) {
    let (world, claimant) = (World::new(), start_claimant());
    let (releases, honest_claims, confirmed_claims) = Default::default();
    let mut schedule =
        Schedule { world, random, coverage, claimant, releases, honest_claims, confirmed_claims };
    (0..STEP_COUNT).for_each(|_| schedule.run_step(policy));
    schedule.finish_without_signers();
}

#[test]
fn colluders_get_only_what_they_are_owed_and_the_honest_signer_loses_nothing() {
    let cases = [
        "refused proposal",
        "honest Release",
        "colluder's Release",
        "obsolete Release",
        "true Claim",
        "false Claim",
        "Repay",
        "Reject",
        "refunded assignment",
    ];
    run_schedules(32..=256, &cases, |random, coverage| {
        run_schedule(random, coverage, World::authorize_release);
    });
}

#[test]
fn simulation_finds_a_signer_that_skips_the_assignment_test() {
    let authorize_any: Policy = |world, actor, indexes| {
        let vaults = world.vaults.iter().filter(|vault| indexes.contains(&vault.index));
        let vaults = vaults.map(|vault| (vault.clone(), build_signer_set().into())).collect();
        anyhow::ensure!(!indexes.is_empty(), "vault_indexes is empty");
        Ok(Release::new(vaults, &world.get_member(actor)).unwrap())
    };
    expect_failure(32, |random, coverage| run_schedule(random, coverage, authorize_any));
}
