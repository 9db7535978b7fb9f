//! Early settlement, with demands, leases and forced progress. One node is honest, and every other
//! watcher attests to anything.
//!
//! Time is the final base chain. A reorg delays the honest node's reaction, and shows it checkpoints
//! that never become final. Each checkpoint takes two heights to execute.

use stateright::{Model, Property};
use tovana_models::{assert_properties_hold, find_counterexample};

/// Nothing executes that the honest node lacks, once it has a vault or a Claim to defend.
const DATA_AVAILABILITY: &str = "data_availability";
/// No checkpoint becomes void after a part of it has executed.
const SETTLED_LOG_AGREEMENT: &str = "settled_log_agreement";
/// A forced exit never overtakes an honest quorum's receipt.
const RECEIPT_FINALITY: &str = "receipt_finality";
/// A posted exit executes within `INCLUSION_TIMEOUT`.
const EXIT_BOUND: &str = "exit_bound";

const REORG_DEPTH: u8 = 1;
const INCLUSION_DELAY: u8 = 1;
const AVAILABILITY_WINDOW: u8 = 6;
const MAX_AVAILABILITY_DELAY: u8 = 1;
/// An honest quorum checkpoints a receipt in fewer blocks than this.
const CHECKPOINT_SLACK: u8 = 2;
const SETTLEMENT_DELAY: u8 = CHECKPOINT_SLACK + AVAILABILITY_WINDOW + MAX_AVAILABILITY_DELAY;
const INCLUSION_TIMEOUT: u8 = 14;
const LEASE_BLOCKS: u8 = 1;
const EXECUTION_HEIGHTS: u8 = 2;
const MAX_PENDING_COUNT: u8 = 2;

/// The role of the honest node.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    Watcher,
    JoiningWatcher,
    Operator,
    /// An operator whose quorum is honest too. Only this configuration has an exit and a receipt.
    HonestQuorum,
}

#[derive(Clone, Copy)]
struct Design {
    role: Role,
    early_window: u8,
    /// How long a lapsed lease still counts.
    grace_blocks: u8,
    receipt_margin: u8,
    attestation_names_index: bool,
    attests_only_when_final: bool,
    entrant_stores_predecessors: bool,
    demands_after_last_attestation: bool,
    refuses_demand_during_execution: bool,
    attestation_stops_timeout: bool,
}

const BUILT: Design = Design {
    role: Role::Watcher,
    early_window: REORG_DEPTH + INCLUSION_DELAY + 1,
    grace_blocks: AVAILABILITY_WINDOW,
    receipt_margin: SETTLEMENT_DELAY + MAX_PENDING_COUNT * EXECUTION_HEIGHTS,
    attestation_names_index: true,
    attests_only_when_final: true,
    entrant_stores_predecessors: true,
    demands_after_last_attestation: true,
    refuses_demand_during_execution: true,
    attestation_stops_timeout: false,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Availability {
    #[default]
    NotDemanded,
    Demanded,
    Posted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Checkpoint {
    age: u8,
    /// For how many consecutive heights every active watcher has attested to it.
    attested_age: u8,
    executed_heights: u8,
    availability: Availability,
    /// The honest node holds the data that this many heights execute.
    stored_heights: u8,
    has_honest_attestation: bool,
    has_other_attestations: bool,
    imports_exit: bool,
    has_transfer: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Exit {
    #[default]
    Absent,
    Posted {
        age: u8,
    },
    Imported,
    Forced,
}

/// A transfer of the funds that the exit also spends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Transfer {
    #[default]
    Absent,
    Acknowledged {
        age: u8,
    },
    Checkpointed,
    Settled,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    pending: Vec<Checkpoint>,
    /// `None` unless the honest node is in the registry.
    lease_age: Option<u8>,
    needs_data: bool,
    has_missed_data: bool,
    /// An honest attestation exists that is valid for a later checkpoint, whose data is withheld.
    has_stray_attestation: bool,
    has_voided_execution: bool,
    exit: Exit,
    transfer: Transfer,
}

/// An index is that of a pending checkpoint.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    MineBlock,
    AdmitCheckpoint { imports_exit: bool },
    StoreData(usize),
    AttestHonestly(usize),
    AttestByOthers(usize),
    AttestToOrphan,
    DemandData(usize),
    PostData(usize),
    RenewLease,
    SignVault,
    PostExit,
    AcknowledgeTransfer,
}

impl Checkpoint {
    fn is_stored(&self) -> bool {
        self.stored_heights == EXECUTION_HEIGHTS
    }
}

impl State {
    fn is_forced_within(&self, block_count: u8) -> bool {
        match self.exit {
            Exit::Posted { age } => age + block_count >= INCLUSION_TIMEOUT,
            exit => exit == Exit::Forced,
        }
    }

    fn has_stored_through(&self, index: usize) -> bool {
        self.pending[..=index].iter().all(|checkpoint| checkpoint.is_stored())
    }
}

impl Design {
    fn is_demandable(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.availability == Availability::NotDemanded
            && checkpoint.age < AVAILABILITY_WINDOW
            && (checkpoint.executed_heights == 0 || !self.refuses_demand_during_execution)
    }

    /// Whether this is the last block in which an honest demand or post can confirm.
    fn has_due_transaction(&self, checkpoint: &Checkpoint) -> bool {
        let is_reaction_due = self.demands_after_last_attestation
            && checkpoint.attested_age >= REORG_DEPTH + INCLUSION_DELAY;
        let is_demand_due = is_reaction_due || checkpoint.age + 1 == AVAILABILITY_WINDOW;
        let is_post_due = checkpoint.availability == Availability::Demanded
            && checkpoint.age == AVAILABILITY_WINDOW + MAX_AVAILABILITY_DELAY;
        (is_demand_due && !checkpoint.is_stored() && self.is_demandable(checkpoint))
            || (is_post_due && self.role == Role::HonestQuorum)
    }

    fn advance_ages(&self, state: &mut State) {
        state.lease_age = state.lease_age.map(|age| age + 1);
        let is_active = state.lease_age.is_some_and(|age| age <= LEASE_BLOCKS + self.grace_blocks);
        for checkpoint in &mut state.pending {
            checkpoint.age =
                (checkpoint.age + 1).min(AVAILABILITY_WINDOW + MAX_AVAILABILITY_DELAY + 1);
            let is_attested = checkpoint.has_other_attestations
                && (checkpoint.has_honest_attestation || !is_active);
            checkpoint.attested_age =
                if is_attested { self.early_window.min(checkpoint.attested_age + 1) } else { 0 };
        }
        if let Transfer::Acknowledged { age } = &mut state.transfer {
            *age += 1;
        }
        if let Exit::Posted { age } = &mut state.exit {
            *age += 1;
            let is_stopped = self.attestation_stops_timeout
                && state.pending.iter().any(|it| it.imports_exit && it.attested_age > 0);
            if *age == INCLUSION_TIMEOUT && !is_stopped {
                state.exit = Exit::Forced;
            }
        }
    }

    fn execute_first_checkpoint(&self, state: &mut State) {
        let allows_early = !state.is_forced_within(SETTLEMENT_DELAY);
        let Some(first) = state.pending.first_mut() else { return };
        if first.availability == Availability::Demanded {
            if first.age > AVAILABILITY_WINDOW + MAX_AVAILABILITY_DELAY {
                state.has_voided_execution = first.executed_heights > 0;
                state.has_stray_attestation |=
                    first.has_honest_attestation && !self.attestation_names_index;
                state.pending.clear();
            }
        } else if first.age >= AVAILABILITY_WINDOW
            || first.executed_heights > 0
            || (allows_early && first.attested_age == self.early_window)
        {
            state.has_missed_data = first.stored_heights <= first.executed_heights;
            first.executed_heights += 1;
            if first.executed_heights == EXECUTION_HEIGHTS {
                let settled = state.pending.remove(0);
                if settled.imports_exit && state.exit != Exit::Forced {
                    state.exit = Exit::Imported;
                }
                if settled.has_transfer && state.exit != Exit::Forced {
                    state.transfer = Transfer::Settled;
                }
            }
        }
    }
}

impl Model for Design {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (lease_age, needs_data) =
            ((self.role == Role::Watcher).then_some(0), self.role != Role::JoiningWatcher);
        vec![State { lease_age, needs_data, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // A node that has missed data cannot settle, and so never signs a vault.
        if state.has_missed_data || state.exit == (Exit::Posted { age: INCLUSION_TIMEOUT }) {
            return;
        }
        let mut allow = |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
        // The honest watcher may be cut off past its lease, but not for a whole window.
        let is_renewal_due = state.lease_age == Some(AVAILABILITY_WINDOW - 1);
        let is_checkpoint_due =
            state.transfer == Transfer::Acknowledged { age: CHECKPOINT_SLACK - 1 };
        let is_other_due = state.pending.iter().any(|it| self.has_due_transaction(it));
        allow(!(is_renewal_due || is_checkpoint_due || is_other_due), Action::MineBlock);

        let is_registered = state.lease_age.is_some();
        for (index, checkpoint) in state.pending.iter().enumerate() {
            let is_attestable = state.has_stored_through(index) || state.has_stray_attestation;
            allow(!checkpoint.is_stored(), Action::StoreData(index));
            allow(is_registered && is_attestable, Action::AttestHonestly(index));
            allow(!checkpoint.has_other_attestations, Action::AttestByOthers(index));
            allow(self.is_demandable(checkpoint), Action::DemandData(index));
            allow(checkpoint.availability == Availability::Demanded, Action::PostData(index));
        }
        let has_all_data = state.pending.iter().all(|checkpoint| checkpoint.is_stored());
        allow(matches!(self.role, Role::Watcher | Role::JoiningWatcher), Action::RenewLease);
        allow(
            is_registered && (has_all_data || !self.entrant_stores_predecessors),
            Action::SignVault,
        );
        allow(is_registered && !self.attests_only_when_final, Action::AttestToOrphan);

        let has_room = state.pending.len() < MAX_PENDING_COUNT.into()
            && state.pending.iter().all(|it| it.age > 0);
        let is_exit_logged =
            state.exit == Exit::Imported || state.pending.iter().any(|it| it.imports_exit);
        let is_importable = matches!(state.exit, Exit::Posted { age: 1.. }) && !is_exit_logged;
        allow(has_room, Action::AdmitCheckpoint { imports_exit: false });
        allow(has_room && is_importable, Action::AdmitCheckpoint { imports_exit: true });
        if self.role == Role::HonestQuorum {
            let is_safe =
                has_room && !is_exit_logged && !state.is_forced_within(self.receipt_margin);
            allow(state.exit == Exit::Absent, Action::PostExit);
            allow(state.transfer == Transfer::Absent && is_safe, Action::AcknowledgeTransfer);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::MineBlock => {
                self.advance_ages(&mut next);
                self.execute_first_checkpoint(&mut next);
            }
            Action::AdmitCheckpoint { imports_exit } => {
                let has_transfer = matches!(next.transfer, Transfer::Acknowledged { .. });
                let stored_heights = EXECUTION_HEIGHTS * u8::from(self.role == Role::HonestQuorum);
                next.pending.push(Checkpoint {
                    imports_exit,
                    has_transfer,
                    stored_heights,
                    ..Checkpoint::default()
                });
                if has_transfer {
                    next.transfer = Transfer::Checkpointed;
                }
            }
            Action::StoreData(index) => next.pending[index].stored_heights += 1,
            Action::AttestHonestly(index) => {
                next.pending[..=index].iter_mut().for_each(|it| it.has_honest_attestation = true);
            }
            Action::AttestByOthers(index) => {
                next.pending[..=index].iter_mut().for_each(|it| it.has_other_attestations = true);
            }
            Action::AttestToOrphan => next.has_stray_attestation = true,
            Action::DemandData(index) => next.pending[index].availability = Availability::Demanded,
            Action::PostData(index) => {
                let checkpoint = &mut next.pending[index];
                (checkpoint.availability, checkpoint.stored_heights) =
                    (Availability::Posted, EXECUTION_HEIGHTS);
            }
            Action::RenewLease => next.lease_age = Some(0),
            Action::SignVault => next.needs_data = true,
            Action::PostExit => next.exit = Exit::Posted { age: 0 },
            Action::AcknowledgeTransfer => next.transfer = Transfer::Acknowledged { age: 0 },
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(DATA_AVAILABILITY, |_, state| {
                !(state.needs_data && state.has_missed_data)
            }),
            Property::<Self>::always(SETTLED_LOG_AGREEMENT, |_, state| !state.has_voided_execution),
            Property::<Self>::always(RECEIPT_FINALITY, |_, state| {
                state.exit != Exit::Forced
                    || matches!(state.transfer, Transfer::Absent | Transfer::Settled)
            }),
            Property::<Self>::always(EXIT_BOUND, |_, state| {
                state.exit != Exit::Posted { age: INCLUSION_TIMEOUT }
            }),
            Property::<Self>::sometimes("checkpoint_executes_early", |_, state| {
                state.needs_data
                    && state
                        .pending
                        .iter()
                        .any(|it| it.executed_heights > 0 && it.age < AVAILABILITY_WINDOW)
            }),
        ]
    }
}

/// A watcher may be away for hours, so its safety must not rely on a quick demand.
const ABSENT_WATCHER: Design = Design { demands_after_last_attestation: false, ..BUILT };
const ENTRANT: Design = Design { role: Role::JoiningWatcher, ..ABSENT_WATCHER };
const OPERATOR: Design = Design { role: Role::Operator, ..BUILT };
const QUORUM: Design = Design { role: Role::HonestQuorum, ..BUILT };

#[test]
fn built_design_is_safe_for_each_role() {
    [ABSENT_WATCHER, ENTRANT, OPERATOR, QUORUM].into_iter().for_each(assert_properties_hold);
}

#[test]
fn each_weaker_design_has_a_counterexample() {
    let early_margin = CHECKPOINT_SLACK + BUILT.early_window + EXECUTION_HEIGHTS;
    for (design, property) in [
        (Design { grace_blocks: 0, ..ABSENT_WATCHER }, DATA_AVAILABILITY),
        (Design { attestation_names_index: false, ..ABSENT_WATCHER }, DATA_AVAILABILITY),
        (Design { attests_only_when_final: false, ..ABSENT_WATCHER }, DATA_AVAILABILITY),
        (Design { entrant_stores_predecessors: false, ..ENTRANT }, DATA_AVAILABILITY),
        (Design { demands_after_last_attestation: false, ..OPERATOR }, DATA_AVAILABILITY),
        (Design { early_window: BUILT.early_window - 1, ..OPERATOR }, DATA_AVAILABILITY),
        (Design { refuses_demand_during_execution: false, ..OPERATOR }, SETTLED_LOG_AGREEMENT),
        (Design { receipt_margin: SETTLEMENT_DELAY, ..QUORUM }, RECEIPT_FINALITY),
        (Design { receipt_margin: early_margin, ..QUORUM }, RECEIPT_FINALITY),
        (Design { attestation_stops_timeout: true, ..QUORUM }, EXIT_BOUND),
    ] {
        find_counterexample(design, property);
    }
}
