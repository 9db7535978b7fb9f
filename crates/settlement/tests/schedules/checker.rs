//! The invariants. They read the chain and both ledgers, and change nothing.

use std::collections::{BTreeMap, HashSet};

use tovana_ledger::cost::MAX_HEIGHT_COST;
use tovana_ledger::schedule::{self, Mode, Progress, Workload};
use tovana_ledger::testkit::{Actor, USER_COUNT};
use tovana_ledger::{FEE_ACCOUNT, MemberStatus, Queries, VaultStatus};
use tovana_protocol::base::{OutPoint, Tag, Transaction};
use tovana_protocol::game::{Verdict, compute_verdict_key};
use tovana_protocol::{Address, Amount, BaseHeight, Digest, Era, VaultIndex};
use tovana_settlement::Records;
use tovana_settlement::testing::settle_height;
use tovana_simulation::Coverage;
use tovana_state::Tree;

use crate::quorum::{LedgerVersion, Operators};
use crate::schedule_model::ScheduleModel;
use crate::world::{OPERATOR_COUNT, World};

/// Forced imports clear 64 blocks a height, and the backlog is at most 4 inclusion timeouts.
const MAX_BACKLOG_HEIGHTS: u32 = 5;

#[derive(Default)]
pub struct Checker {
    model: ScheduleModel,
    posted_heights: Vec<BaseHeight>,
    /// The last block that follows the rules of era 2 after the commit of era 3.
    transition_end: BaseHeight,
    /// The last height at which a deadline had passed, and had no seal.
    unsealed_height: BaseHeight,
    guilty_roots: HashSet<OutPoint>,
    settled_roots: BTreeMap<LedgerVersion, Digest>,
}

impl Checker {
    pub fn check_height(&mut self, world: &World, operators: &Operators, coverage: &Coverage) {
        let (settlement, height) = (world.get_settlement(), world.get_height());
        let progress = schedule::get_progress(&settlement.records);
        if progress.mode == (Mode::Forced { since: height }) {
            coverage.record_case("forced progress");
            self.check_receipts_settled(world, operators);
        }
        self.follow_era(world);
        self.check_forced_progress(world, coverage);
        let previous_count = self.model.settled_count;
        let is_partial = self.advance_model(world, coverage);
        assert_eq!(progress.segment_count, self.model.settled_count, "at height {height}");
        if progress.mode == Mode::Normal && progress.segment_count > previous_count && !is_partial {
            let version = (progress.resumed_at, progress.segment_count);
            self.settled_roots.insert(version, settlement.ledger.compute_root());
        }
        for transaction in &world.network.chain.blocks[height.0 as usize] {
            self.check_transaction(world, transaction, coverage);
        }
        self.check_inclusion(world);
        assert!(settlement.ledger.get_totals().is_balanced(), "at height {height}");
        check_ledger_verdicts(world, &settlement.ledger);
        if is_in_step(world, operators, &progress) {
            check_ledger_verdicts(world, &world.network.state);
        }
    }

    fn follow_era(&mut self, world: &World) {
        let [.., previous, _] = &world.settlements[..] else { unreachable!() };
        let era = previous.get_tip_config().rules.get_era();
        if self.model.era == Era::Two && era == Era::Three {
            let commit_height = previous.cursor.get_height();
            self.model.sealed_height = commit_height;
            self.transition_end =
                commit_height.add_blocks(world.get_parameters().availability_window);
        }
        self.model.era = era;
    }

    /// Forced progress starts exactly when a deadline has passed and, from era 3 on, is sealed.
    fn check_forced_progress(&mut self, world: &World, coverage: &Coverage) {
        let [.., previous, current] = &world.settlements[..] else { unreachable!() };
        let timeout = previous.get_tip_config().parameters.inclusion_timeout;
        let [previous, current] = [previous, current].map(|it| schedule::get_progress(&it.records));
        if matches!(previous.mode, Mode::Forced { .. }) {
            return;
        }
        let uncovered = self.posted_heights.iter().filter(|it| **it > previous.covered_height);
        let oldest =
            uncovered.copied().fold(previous.covered_height.add_blocks(3 * timeout), Ord::min);
        let is_overdue = current.height >= oldest.add_blocks(timeout);
        let is_sealed = self.model.era < Era::Three || oldest <= self.model.sealed_height;
        if is_overdue && !is_sealed {
            coverage.record_case("deadline waits for a seal");
            self.unsealed_height = current.height;
        }
        let has_started = matches!(current.mode, Mode::Forced { .. })
            || current.mode == Mode::Resuming { until: current.height };
        assert_eq!(has_started, is_overdue && is_sealed, "at height {}", current.height);
    }

    /// Returns whether the settled ledger holds a part of a checkpoint that has not settled.
    fn advance_model(&mut self, world: &World, coverage: &Coverage) -> bool {
        let [.., previous, current] = &world.settlements[..] else { unreachable!() };
        let (parameters, height) = (world.get_parameters(), world.get_height());
        let Some(Workload { grants, .. }) = schedule::get_workload(&current.records) else {
            self.model.advance_first_checkpoint(parameters, height, coverage);
            return false;
        };
        self.model.count_attested_height(parameters, height, coverage);
        for checkpoint in schedule::list_pending_checkpoints(&previous.records) {
            if schedule::get_checkpoint(&current.records, checkpoint.index).is_none() {
                self.model.advance_first_checkpoint(parameters, height, coverage);
            }
        }
        if self.model.pending.front().is_some_and(|first| {
            first.is_prefix && schedule::get_checkpoint(&current.records, first.index).is_none()
        }) {
            self.model.advance_first_checkpoint(parameters, height, coverage);
        }
        // The last import of a height may exceed the budget, and no block here costs this much.
        let [start, end] = [previous, current].map(|it| it.ledger.get_imported_height());
        assert!(
            schedule::sum_import_costs(&current.records, start, end) < MAX_HEIGHT_COST * 21 / 20
        );
        let is_partial = grants.last().is_some_and(|grant| grant.cost_limit.is_some());
        if grants.last().is_some_and(|grant| grant.cost_limit > Some(0)) {
            self.model.start_first_checkpoint(parameters, height);
        }
        let is_idle = !is_partial
            && [previous, current]
                .iter()
                .all(|it| schedule::can_settle_early(&it.records, parameters));
        let is_early = schedule::list_pending_checkpoints(&previous.records)
            .next()
            .is_some_and(|first| height < first.get_window_end(parameters) && !grants.is_empty());
        coverage.record_case_if(
            is_early && schedule::is_forced_progress_near(&previous.records, parameters),
            "early settlement near an unsealed deadline",
        );
        let is_due = self.model.pending.front().is_some_and(|first| first.is_due_early());
        assert!(!(is_idle && is_due), "an attested checkpoint waits at height {height}");
        coverage.record_case_if(is_partial, "partly executed checkpoint");
        coverage.record_case_if(grants.len() > 1, "several checkpoints at one height");
        is_partial
    }

    pub fn check_end(&self, world: &World, operators: &Operators, coverage: &Coverage) {
        check_totals(&world.get_settlement().ledger);
        check_totals(&world.network.state);
        check_single_steps(world);
        for (version, root) in self.settled_roots.iter().filter(|_| !operators.has_false_headers) {
            if let Some(replica_root) = operators.roots.get(version) {
                assert_eq!(replica_root, root, "the ledgers differ at {version:?}");
                coverage.record_case("equal ledgers");
                coverage.record_case_if(version.0.is_some(), "equal ledgers after a resumption");
            }
        }
    }

    fn check_transaction(&mut self, world: &World, transaction: &Transaction, coverage: &Coverage) {
        let (height, records) = (world.get_height(), &world.get_settlement().records);
        match Tag::from_transaction(transaction) {
            None => {}
            Some(Tag::Operations(_)) => self.posted_heights.push(height),
            Some(Tag::Claim { claim_root, vault_index }) => {
                let is_true = check_claim(world, claim_root, vault_index, coverage);
                self.guilty_roots.extend((!is_true).then_some(claim_root));
            }
            Some(Tag::Challenge { claim_root, .. }) => {
                let key = compute_verdict_key(&transaction.inputs[0].previous_output, &claim_root);
                let is_guilty = records.get_challenge(&key).unwrap().verdict == Verdict::Guilty;
                assert_eq!(is_guilty, self.guilty_roots.contains(&claim_root));
                coverage.record_case(if is_guilty { "guilty verdict" } else { "innocent verdict" });
            }
            Some(tag) if tag.get_first_era() == Era::Three && height <= self.transition_end => {
                coverage.record_case("tag of era 3 soon after its commit");
            }
            Some(tag) => {
                let log = &world.network.quorum.segments;
                self.model.observe_tag(world.get_parameters(), height, log, &tag);
            }
        }
    }

    /// P4: the settled ledger imports a posted operation in time, whatever the quorum does.
    /// Only a missing seal delays it.
    fn check_inclusion(&self, world: &World) {
        let imported_height = world.get_settlement().ledger.get_imported_height();
        if let Some(&oldest) = self.posted_heights.iter().find(|it| **it > imported_height) {
            let deadline = oldest.add_blocks(world.get_parameters().inclusion_timeout);
            let start = deadline.max(self.unsealed_height.next());
            assert!(
                world.get_height() < start.add_blocks(MAX_BACKLOG_HEIGHTS),
                "{oldest} is censored"
            );
        }
    }

    /// P2: forced progress never overtakes a receipt that was checkpointed in time.
    fn check_receipts_settled(&self, world: &World, operators: &Operators) {
        let limit = world.get_parameters().availability_window / 4;
        for checkpoint in self.model.pending.iter().filter(|_| !operators.has_false_headers) {
            for (index, height) in operators.receipts.range(checkpoint.segments.clone()) {
                let delay_blocks = checkpoint.height.count_blocks_since(*height);
                assert!(delay_blocks >= limit, "forced progress overtook segment {index}");
            }
        }
    }
}

/// Replicas may differ from settlement only from the start of forced progress to its end.
fn is_in_step(world: &World, operators: &Operators, settled: &Progress) -> bool {
    let replicated = schedule::get_progress(&world.network.state);
    !operators.has_false_headers
        && [settled.mode, replicated.mode] == [Mode::Normal; 2]
        && settled.resumed_at == replicated.resumed_at
}

/// P3: a Claim is true exactly if the settled ledger has assigned the vault to its claimant.
fn check_claim(world: &World, root: OutPoint, index: VaultIndex, coverage: &Coverage) -> bool {
    let is_assigned = |ledger: &Tree| {
        let status = ledger.get_vault(index).map(|record| record.status);
        status.and_then(|status: VaultStatus| status.get_assignee()) == ledger.find_claimant(&root)
    };
    let (ledger, records) = (&world.get_settlement().ledger, &world.get_settlement().records);
    let is_true = records.get_claim_verdict(&root, index).unwrap();
    let progress = schedule::get_progress(records);
    let has_settled = ledger.get_vault(index).is_some_and(|it| it.status.is_claimable(&progress));
    assert_eq!(is_true, is_assigned(ledger) && has_settled, "the Claim of vault {index}");

    let is_replicated = is_assigned(&world.network.state);
    coverage.record_case(if is_true { "true Claim" } else { "false Claim" });
    coverage.record_case_if(is_true && !is_replicated, "true Claim that the replicas would refuse");
    coverage.record_case_if(!is_true && is_replicated, "false Claim that the replicas would allow");
    is_true
}

/// A ledger judges each Claim when it imports it, and must agree with settlement.
pub fn check_ledger_verdicts(world: &World, ledger: &Tree) {
    let records = &world.get_settlement().records;
    for claim in ledger.list_open_claims() {
        let root = ledger.get_member(&claim.claimant).unwrap().member.claim_root;
        assert_eq!(records.get_claim_verdict(&root, claim.vault_index), Some(claim.is_true));
    }
    for record in ledger.list_members() {
        let root = record.member.claim_root;
        let first_height = records.get_first_false_claim(&root);
        let is_guilty = first_height.is_some_and(|height| height <= ledger.get_imported_height());
        assert_eq!(ledger.has_false_claim(&root), is_guilty);
        assert!(!is_guilty || record.status == MemberStatus::Slashed);
    }
}

/// Recomputes from the records the totals that the balance invariant relates.
fn check_totals(ledger: &Tree) {
    let (totals, sum) = (ledger.get_totals(), |all: Vec<_>| Amount::checked_sum(all).unwrap());
    if !ledger.is_open() {
        return;
    }
    let actors = (0..USER_COUNT).map(Actor::User).chain((0..OPERATOR_COUNT).map(Actor::Operator));
    let addresses = actors.chain([Actor::Watcher(0)]).map(Actor::get_address);
    let balances =
        addresses.chain([Address([0; 32]), FEE_ACCOUNT]).map(|it| ledger.get_account(&it).balance);
    assert_eq!(totals.balances, sum(balances.collect()));
    assert_eq!(totals.stakes, sum(ledger.list_members().map(|record| record.stake).collect()));
    let pending = ledger.list_pending_withdrawals().map(|pending| pending.get_total());
    assert_eq!(totals.pending_withdrawals, sum(pending.collect()));
    let live = ledger.list_free_vaults().chain(ledger.list_assigned_vaults());
    assert_eq!(totals.vaults, sum(live.map(|record| record.vault.amount).collect()));
}

/// A dispute runs one step at a time, and must reach the state of a node that runs all at once.
fn check_single_steps(world: &World) {
    let mut settlement = world.settlements[world.settlements.len() * 3 / 4].clone();
    while settlement.cursor.get_height() < world.get_height() {
        settle_height(&mut settlement, &world.network, 1);
    }
    let expected = world.get_settlement();
    assert_eq!(settlement.ledger.compute_root(), expected.ledger.compute_root());
    assert_eq!(settlement.records.compute_root(), expected.records.compute_root());
}
