//! An upgrade, with one honest participant that signs every old vault and crashes at most once.
//!
//! The adversary signs the commit last, so it may publish it in any block until the honest coin is
//! spent. Two old vaults are funded, and a third may be certified and funded at any time.

use stateright::{Model, Property};
use tovana_models::{assert_properties_hold, find_counterexample};

/// No false Claim is repaid.
const VAULT_GUARDED: &str = "vault_guarded";
/// After the commit, the honest participant holds a valid sweep of every unspent old vault.
const VAULT_SWEEPABLE: &str = "vault_sweepable";
/// A swept vault's deposit has been credited exactly once.
const CREDITED_ONCE: &str = "credited_once";

const FINALITY_DELAY: u8 = 1;
const INCLUSION_DELAY: u8 = 1;
const SWEEP_DELAY: u8 = FINALITY_DELAY + INCLUSION_DELAY;
const ABORT_TIMEOUT: u8 = 1;
const MAX_DOWNTIME: u8 = 1;
const MAX_ATTEMPT_BLOCKS: u8 = ABORT_TIMEOUT + MAX_DOWNTIME + INCLUSION_DELAY;
const GAME_BLOCKS: u8 = 2;

#[derive(Clone, Copy)]
struct Design {
    claim_timeout: u8,
    isolates_assigned_vaults: bool,
    sweeps_unfunded_vaults: bool,
    credits_deposit_after_commit: bool,
    opens_channels_before_commit: bool,
    checks_false_claims: bool,
    pauses_vaults: bool,
    pauses_releases: bool,
    stores_decision: bool,
    stores_sweeps: bool,
    has_abort_timeout: bool,
    waits_for_final_abort: bool,
    connectors_need_all_signers: bool,
}

const BUILT: Design = Design {
    claim_timeout: MAX_ATTEMPT_BLOCKS + FINALITY_DELAY + GAME_BLOCKS,
    isolates_assigned_vaults: true,
    sweeps_unfunded_vaults: true,
    credits_deposit_after_commit: false,
    opens_channels_before_commit: true,
    checks_false_claims: true,
    pauses_vaults: true,
    pauses_releases: true,
    stores_decision: true,
    stores_sweeps: true,
    has_abort_timeout: true,
    waits_for_final_abort: true,
    connectors_need_all_signers: true,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Output {
    #[default]
    Uncertified,
    Unfunded,
    Unspent,
    Swept,
    /// By a Repay or a Release.
    Paid,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Sweep {
    Shared,
    Separate,
}

/// A true one stands for the vault's assignment too.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Claim {
    is_true: bool,
    age: u8,
    game_blocks: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Vault {
    output: Output,
    claim: Option<Claim>,
    has_release: bool,
    sweep: Option<Sweep>,
    /// Blocks for which the honest participant has been able to broadcast the sweep.
    sweep_age: u8,
    credit_count: u8,
    is_credited_by_sweep: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Phase {
    #[default]
    Idle,
    Paused,
    Decided,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Commit {
    #[default]
    Invalid,
    Signed,
    Confirmed,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    vaults: [Vault; 3],
    phase: Phase,
    commit: Commit,
    attempt_age: u8,
    /// Blocks since the abort was broadcast.
    abort_age: Option<u8>,
    has_sweeps: bool,
    has_crashed: bool,
    remaining_downtime: u8,
}

/// An index is that of a vault.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    MineBlock,
    CertifyVault(usize),
    FundVault(usize),
    FileClaim { index: usize, is_true: bool },
    RejectClaim(usize),
    SignRelease(usize),
    PayVault(usize),
    PauseSigning,
    SignCommit,
    ConfirmCommit,
    BroadcastAbort,
    ConfirmAbort,
    ConfirmSweep(usize),
    SpendConnector(usize),
    CrashParticipant,
}

impl Vault {
    fn has_final_claim(&self, is_true: bool) -> bool {
        self.claim.is_some_and(|claim| claim.is_true == is_true && claim.age >= FINALITY_DELAY)
    }
}

impl State {
    fn list_sweep_inputs(&self, index: usize) -> impl Iterator<Item = usize> {
        let is_shared = |index: usize| self.vaults[index].sweep == Some(Sweep::Shared);
        (0..self.vaults.len()).filter(move |&it| it == index || (is_shared(it) && is_shared(index)))
    }

    fn is_sweep_valid(&self, index: usize) -> bool {
        self.commit == Commit::Confirmed
            && self.vaults[index].sweep.is_some()
            && self.list_sweep_inputs(index).all(|it| self.vaults[it].output == Output::Unspent)
    }
}

impl Design {
    fn plan_sweep(&self, vault: &Vault) -> Option<Sweep> {
        let is_isolated = self.isolates_assigned_vaults && vault.has_final_claim(true);
        match vault.output {
            Output::Unspent if is_isolated => Some(Sweep::Separate),
            Output::Unspent => Some(Sweep::Shared),
            Output::Unfunded if self.sweeps_unfunded_vaults => Some(Sweep::Separate),
            _ => None,
        }
    }

    fn advance_ages(&self, state: &State, next: &mut State) {
        let is_running = state.remaining_downtime == 0;
        let has_channel = state.commit != Commit::Confirmed || self.opens_channels_before_commit;
        for (index, vault) in next.vaults.iter_mut().enumerate() {
            let is_disputed = is_running && has_channel && vault.has_final_claim(false);
            if let Some(claim) = &mut vault.claim {
                claim.age = self.claim_timeout.min(claim.age + 1);
                claim.game_blocks += u8::from(is_disputed);
            }
            vault.sweep_age +=
                u8::from(is_running && state.has_sweeps && state.is_sweep_valid(index));
        }
        next.attempt_age = ABORT_TIMEOUT.min(state.attempt_age + 1);
        next.abort_age = state.abort_age.map(|age| age + 1);
        next.remaining_downtime = state.remaining_downtime.saturating_sub(1);
        if next.phase == Phase::Paused && next.attempt_age == ABORT_TIMEOUT {
            next.phase = Phase::Idle;
        }
    }
}

impl Model for Design {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let funded = Vault { output: Output::Unspent, credit_count: 1, ..Vault::default() };
        vec![State { vaults: [funded, funded, Vault::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let mut allow = |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
        let is_running = state.remaining_downtime == 0;
        let (is_idle, is_signed) = (state.phase == Phase::Idle, state.commit == Commit::Signed);
        let can_abort =
            is_running && is_signed && state.phase == Phase::Decided && state.abort_age.is_none();
        let mut has_due_transaction = state.abort_age == Some(INCLUSION_DELAY)
            || (can_abort && self.has_abort_timeout && state.attempt_age == ABORT_TIMEOUT);

        for (index, vault) in state.vaults.iter().enumerate() {
            let is_unspent = vault.output == Output::Unspent;
            let is_claimable =
                vault.claim.is_none() && (is_unspent || vault.output == Output::Unfunded);
            let is_mature = vault.claim.is_some_and(|claim| claim.age == self.claim_timeout);
            let is_defeated = vault.claim.is_some_and(|claim| claim.game_blocks == GAME_BLOCKS);
            let can_sign = |is_pausable: bool| is_running && (is_idle || !is_pausable);
            has_due_transaction |=
                is_defeated || (state.is_sweep_valid(index) && vault.sweep_age == SWEEP_DELAY);

            allow(
                vault.output == Output::Uncertified && can_sign(self.pauses_vaults),
                Action::CertifyVault(index),
            );
            allow(vault.output == Output::Unfunded, Action::FundVault(index));
            allow(is_claimable, Action::FileClaim { index, is_true: false });
            allow(
                is_claimable && vault.credit_count > 0,
                Action::FileClaim { index, is_true: true },
            );
            allow(is_defeated, Action::RejectClaim(index));
            allow(
                vault.has_final_claim(true) && can_sign(self.pauses_releases),
                Action::SignRelease(index),
            );
            allow(is_unspent && (is_mature || vault.has_release), Action::PayVault(index));
            allow(state.is_sweep_valid(index), Action::ConfirmSweep(index));
            allow(
                state.is_sweep_valid(index) && !self.connectors_need_all_signers,
                Action::SpendConnector(index),
            );
        }
        allow(!has_due_transaction, Action::MineBlock);
        allow(is_running && is_idle && state.commit == Commit::Invalid, Action::PauseSigning);
        let has_false_claim =
            self.checks_false_claims && state.vaults.iter().any(|it| it.has_final_claim(false));
        allow(state.phase == Phase::Paused && !has_false_claim, Action::SignCommit);
        allow(is_signed, Action::ConfirmCommit);
        allow(can_abort, Action::BroadcastAbort);
        allow(state.abort_age.is_some(), Action::ConfirmAbort);
        allow(!state.has_crashed, Action::CrashParticipant);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::MineBlock => self.advance_ages(state, &mut next),
            Action::CertifyVault(index) => next.vaults[index].output = Output::Unfunded,
            Action::FundVault(index) => {
                let is_credited =
                    state.commit != Commit::Confirmed || self.credits_deposit_after_commit;
                next.vaults[index].output = Output::Unspent;
                next.vaults[index].credit_count = is_credited.into();
                next.vaults[index].is_credited_by_sweep = state.commit == Commit::Confirmed;
            }
            Action::FileClaim { index, is_true } => {
                next.vaults[index].claim = Some(Claim { is_true, age: 0, game_blocks: 0 });
            }
            Action::RejectClaim(index) => next.vaults[index].claim = None,
            Action::SignRelease(index) => next.vaults[index].has_release = true,
            Action::PayVault(index) => next.vaults[index].output = Output::Paid,
            Action::PauseSigning => {
                (next.phase, next.attempt_age, next.has_sweeps) = (Phase::Paused, 0, true);
                next.vaults.iter_mut().for_each(|vault| vault.sweep = self.plan_sweep(vault));
            }
            Action::SignCommit => (next.phase, next.commit) = (Phase::Decided, Commit::Signed),
            Action::ConfirmCommit => {
                (next.commit, next.abort_age) = (Commit::Confirmed, None);
                // A game with the old program cannot continue.
                next.vaults
                    .iter_mut()
                    .flat_map(|it| &mut it.claim)
                    .for_each(|it| it.game_blocks = 0);
            }
            Action::BroadcastAbort => {
                next.abort_age = Some(0);
                if !self.waits_for_final_abort {
                    next.phase = Phase::Idle;
                }
            }
            Action::ConfirmAbort => {
                (next.phase, next.commit, next.abort_age) = (Phase::Idle, Commit::Invalid, None);
            }
            Action::ConfirmSweep(index) => {
                for input in state.list_sweep_inputs(index) {
                    let old = state.vaults[input];
                    let credit_count = old.credit_count + u8::from(old.is_credited_by_sweep);
                    next.vaults[input] =
                        Vault { output: Output::Swept, credit_count, ..Vault::default() };
                }
            }
            Action::SpendConnector(index) => next.vaults[index].sweep = None,
            Action::CrashParticipant => {
                (next.has_crashed, next.remaining_downtime) = (true, MAX_DOWNTIME);
                next.has_sweeps &= self.stores_sweeps;
                if state.phase == Phase::Paused || !self.stores_decision {
                    next.phase = Phase::Idle;
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(VAULT_GUARDED, |_, state: &State| {
                !state
                    .vaults
                    .iter()
                    .any(|it| it.output == Output::Paid && it.has_final_claim(false))
            }),
            Property::always(VAULT_SWEEPABLE, |_, state: &State| {
                let is_sweepable = |index: usize| {
                    state.vaults[index].output != Output::Unspent
                        || (state.has_sweeps && state.is_sweep_valid(index))
                };
                state.commit != Commit::Confirmed || (0..state.vaults.len()).all(is_sweepable)
            }),
            Property::always(CREDITED_ONCE, |_, state: &State| {
                state.vaults.iter().all(|it| it.output != Output::Swept || it.credit_count == 1)
            }),
            Property::sometimes("all_swept_after_a_crash", |_, state: &State| {
                state.has_crashed && state.vaults.iter().all(|it| it.output == Output::Swept)
            }),
        ]
    }
}

#[test]
fn built_design_keeps_every_property() {
    assert_properties_hold(BUILT);
}

#[test]
fn false_claim_is_repaid_without_early_channels_or_the_check_at_signing() {
    find_counterexample(Design { opens_channels_before_commit: false, ..BUILT }, VAULT_GUARDED);
    find_counterexample(Design { checks_false_claims: false, ..BUILT }, VAULT_GUARDED);
}

#[test]
fn repayment_invalidates_a_shared_sweep_unless_it_cannot_come_first() {
    for design in [
        Design { isolates_assigned_vaults: false, ..BUILT },
        Design { pauses_releases: false, ..BUILT },
        Design { has_abort_timeout: false, ..BUILT },
        Design { claim_timeout: MAX_ATTEMPT_BLOCKS + SWEEP_DELAY, ..BUILT },
    ] {
        find_counterexample(design, VAULT_SWEEPABLE);
    }
}

#[test]
fn vault_has_no_sweep_if_the_participant_signs_while_the_commit_is_valid() {
    for design in [
        Design { pauses_vaults: false, ..BUILT },
        Design { stores_decision: false, ..BUILT },
        Design { waits_for_final_abort: false, ..BUILT },
    ] {
        find_counterexample(design, VAULT_SWEEPABLE);
    }
}

#[test]
fn sweeps_must_be_complete_durable_and_irrevocable() {
    for design in [
        Design { sweeps_unfunded_vaults: false, ..BUILT },
        Design { stores_sweeps: false, ..BUILT },
        Design { connectors_need_all_signers: false, ..BUILT },
    ] {
        find_counterexample(design, VAULT_SWEEPABLE);
    }
}

#[test]
fn late_deposit_is_credited_twice_if_its_import_credits_it() {
    find_counterexample(Design { credits_deposit_after_commit: true, ..BUILT }, CREDITED_ONCE);
}
