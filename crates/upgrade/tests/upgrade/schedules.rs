//! Seeded schedules: any member crashes or aborts at any step, the coordinator alters its plan and
//! withholds the commit, and users and claimants go on meanwhile.

use rand::RngExt;
use rand::seq::IndexedRandom;
use tovana_ledger::testkit::Actor;
use tovana_ledger::{Queries, schedule};
use tovana_protocol::base::TxOut;
use tovana_protocol::{Era, Vault};
use tovana_simulation::{Coverage, Random, expect_failure, run_schedules};
use tovana_upgrade::Plan;

use crate::attempt::{Coordinator, Step};
use crate::world::World;

const BLOCK_COUNT: u32 = 300;
const CLAIMANT: Actor = Actor::Operator(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum PlantedBug {
    SignsVaultsWhilePaused,
    LosesDecisionInCrash,
}

struct Schedule {
    world: World,
    random: Random,
    coordinator: Option<Coordinator>,
    /// The vaults of the first era that the claimant has yet to claim.
    unclaimed_vaults: Vec<Vault>,
    bug: Option<PlantedBug>,
}

fn run_schedule(mut random: Random, coverage: &Coverage, bug: Option<PlantedBug>) {
    let mut world = World::new(Era::ALL[usize::from(random.random_ratio(1, 4))]);
    world.honest_delay_blocks = random.random_range(0..=world.get_parameters().challenge_window);
    let unclaimed_vaults = [(); 3].map(|()| world.fund_claimant(CLAIMANT)).into();
    let mut schedule = Schedule { world, random, coordinator: None, unclaimed_vaults, bug };
    for _ in 0..BLOCK_COUNT {
        for _ in 0..schedule.random.random_range(0..4) {
            schedule.advance_attempt(coverage);
            schedule.inject_fault(coverage);
        }
        schedule.act_as_user(coverage);
        schedule.act_as_claimant(coverage);
        let previous_commit = schedule.world.find_commit();
        schedule.world.mine_blocks(1);
        if schedule.world.find_commit() != previous_commit {
            coverage.record_case(if previous_commit.is_none() {
                "upgrade"
            } else {
                "second upgrade"
            });
        }
    }
    // A withheld commit or a late deposit may still be due.
    schedule.world.mine_blocks(200);
    schedule.world.check_invariants();
}

impl Schedule {
    fn advance_attempt(&mut self, coverage: &Coverage) {
        let Self { world, random, .. } = self;
        let Some(mut coordinator) = self.coordinator.take() else {
            self.coordinator =
                random.random_ratio(1, 15).then(|| Coordinator::new(world).ok()).flatten();
            return;
        };
        if (coordinator.step, coordinator.node_index) == (Step::Join, 0) && random.random() {
            alter_plan(coordinator.plan.as_mut().unwrap(), random);
        }
        match (coordinator.call_next_node(world), coordinator.step) {
            (Err(_), step) => {
                coverage.record_case_if(step == Step::Join, "refused plan");
                coverage.record_case_if(step == Step::SignCommit, "partly signed commit");
            }
            (Ok(()), Step::Finished) => {
                let delay_blocks =
                    if random.random_ratio(1, 3) { random.random_range(60..160) } else { 0 };
                coverage.record_case_if(delay_blocks > 0, "withheld commit");
                let is_shared =
                    coordinator.plan.as_ref().unwrap().sweeps.iter().any(|it| it.len() > 1);
                coverage.record_case_if(is_shared, "shared sweep");
                if let Some(commit) = coordinator.get_commit(world) {
                    world.broadcast_after(delay_blocks, commit);
                }
            }
            (Ok(()), _) => self.coordinator = Some(coordinator),
        }
    }

    fn inject_fault(&mut self, coverage: &Coverage) {
        let Self { world, random, .. } = self;
        let (index, height) = (random.random_range(0..world.nodes.len()), world.get_height());
        let node = &mut world.nodes[index];
        let has_decided = node.participant.get_decision().is_some();
        if random.random_ratio(1, 40) {
            coverage.record_case_if(has_decided, "crash after the decision");
            coverage.record_case_if(
                node.participant.is_paused() && !has_decided,
                "crash before the decision",
            );
            node.stored_decision.take_if(|_| self.bug == Some(PlantedBug::LosesDecisionInCrash));
            world.restart_node(index);
        } else if random.random_ratio(1, 200) {
            node.participant.cancel_attempt(height);
            if let Some(coin) = node.participant.process_tip(height) {
                coverage.record_case("early abort");
                let abort = world.network.build_spend(&[coin], vec![TxOut::to_anchor()]);
                world.broadcast_after(random.random_range(0..5), abort);
            }
        }
    }

    /// A wallet funds a vault only once it is registered, but then at any time or never.
    fn act_as_user(&mut self, coverage: &Coverage) {
        let Self { world, random, .. } = self;
        let may_sign = !world.is_paused() || self.bug == Some(PlantedBug::SignsVaultsWhilePaused);
        if may_sign && random.random_ratio(1, 20) {
            world.certify_deposit();
        }
        if let Some(deposit) =
            world.deposits.choose(random).filter(|_| random.random_ratio(1, 4)).cloned()
            && world.network.execute_operation(&deposit.registration).is_ok()
        {
            coverage.record_case_if(world.is_paused(), "registration during an attempt");
            let input = deposit.transaction.inputs[0].previous_output;
            let transaction = match random.random_range(0..6) {
                0 => return,
                1 => world.network.build_spend(&[input], vec![TxOut::to_anchor()]),
                _ => deposit.transaction,
            };
            world.broadcast_after(random.random_range(0..150), transaction);
        }
    }

    fn act_as_claimant(&mut self, coverage: &Coverage) {
        let Self { world, random, unclaimed_vaults, .. } = self;
        let Some(vault) = unclaimed_vaults.last().filter(|_| random.random_ratio(1, 10)) else {
            return;
        };
        let progress = schedule::get_progress(&world.settlement.records);
        let record = world.settlement.ledger.get_vault(vault.index);
        if record.is_some_and(|record| record.status.is_claimable(&progress)) {
            coverage.record_case_if(world.is_paused(), "Claim during an attempt");
            world.claim_vault(CLAIMANT, vault);
            unclaimed_vaults.pop();
        } else {
            world.redeem_vault(CLAIMANT, vault);
        }
    }
}

fn alter_plan(plan: &mut Plan, random: &mut Random) {
    let mut sweep = plan.sweeps.swap_remove(random.random_range(0..plan.sweeps.len()));
    let other_index = random.random_range(0..plan.sweeps.len());
    match random.random_range(0..8) {
        0 => return,
        1 => sweep[0].vault.recipient = CLAIMANT.get_address(),
        2 => plan.terms.first_vault_index.0 -= 1,
        3 => plan.terms.roster_height.0 = random.random_range(0..2 * plan.terms.roster_height.0),
        4 => plan.sweeps[other_index].extend(sweep.clone()),
        _ => return plan.sweeps[other_index].extend(sweep),
    }
    plan.sweeps.push(sweep);
}

#[test]
fn every_schedule_ends_in_one_era_with_every_vault_guarded_and_credited_once() {
    let cases = [
        "upgrade",
        "second upgrade",
        "shared sweep",
        "refused plan",
        "partly signed commit",
        "withheld commit",
        "crash before the decision",
        "crash after the decision",
        "early abort",
        "registration during an attempt",
        "Claim during an attempt",
    ];
    run_schedules(30..=300, &cases, |random, coverage| run_schedule(random, coverage, None));
}

#[test]
fn schedules_find_each_planted_bug() {
    for bug in [PlantedBug::SignsVaultsWhilePaused, PlantedBug::LosesDecisionInCrash] {
        expect_failure(100, |random, coverage| run_schedule(random, coverage, Some(bug)));
    }
}
