//! The watcher registry as a wallet sees it, with one honest cosigning watcher and two dishonest
//! ones. Time is the final base chain, and the wallet compares leases with the tip.
//!
//! Retired and standing watchers sign no vault, so the model omits them.

use stateright::{Model, Property};
use tovana_models::{assert_properties_hold, find_counterexample};

/// No vault is funded without the signature of the honest watcher, once it has been admitted.
const HONEST_SIGNER: &str = "vault_has_honest_signer";
/// After any watchers vanish, the others or the committee admit an entrant within a bound.
const PROGRESS: &str = "progress";

const HONEST: usize = 0;
const WATCHER_COUNT: usize = 3;
const REORG_DEPTH: u8 = 1;
/// `lease_renewal_interval`, `challenge_window` and the inclusion delay.
const MAX_RENEWAL_GAP: u8 = 2;
const PASS_OVER_DELAY: u8 = 4;

#[derive(Clone, Copy)]
struct Design {
    lease_blocks: u8,
    announces_only_members: bool,
    cancels_only_by_newer_lease: bool,
    passes_over_several: bool,
    lets_committee_appoint: bool,
    checks_before_broadcast: bool,
    requires_every_live_watcher: bool,
}

const BUILT: Design = Design {
    lease_blocks: MAX_RENEWAL_GAP + REORG_DEPTH,
    announces_only_members: true,
    cancels_only_by_newer_lease: true,
    passes_over_several: true,
    lets_committee_appoint: true,
    checks_before_broadcast: true,
    requires_every_live_watcher: true,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Watcher {
    is_member: bool,
    has_vanished: bool,
    lease_age: u8,
    announcement_age: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    watchers: [Watcher; WATCHER_COUNT],
    was_honest_admitted: bool,
    /// The wallet has accepted a certificate that the honest watcher did not sign.
    has_certificate: bool,
    has_lost_vault: bool,
    /// The blocks since some watchers vanished and all other parties began to cooperate.
    recovery_age: Option<u8>,
    has_recovered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    MineBlock,
    Renew(usize),
    ReplayOldRenewal(usize),
    Announce(usize),
    Admit(usize),
    Retire(usize),
    PassOver,
    AcceptCertificate,
    FundVault,
    Vanish { watcher_mask: u8 },
    AdmitEntrant,
}

impl Watcher {
    fn is_overdue(&self) -> bool {
        self.announcement_age == Some(PASS_OVER_DELAY)
    }
}

impl State {
    fn list_members(&self) -> impl Iterator<Item = &Watcher> {
        self.watchers.iter().filter(|watcher| watcher.is_member)
    }

    fn remove_overdue(&mut self) {
        let overdue = self.watchers.iter_mut().filter(|it| it.is_member && it.is_overdue());
        overdue.for_each(|watcher| *watcher = Watcher::default());
    }
}

impl Design {
    fn is_live(&self, watcher: &Watcher, lead_blocks: u8) -> bool {
        watcher.is_member && watcher.lease_age + lead_blocks <= self.lease_blocks
    }

    fn is_announceable(&self, watcher: &Watcher) -> bool {
        (watcher.is_member || !self.announces_only_members)
            && !self.is_live(watcher, 0)
            && watcher.announcement_age.is_none()
    }

    fn accepts_dishonest_signers(&self, state: &State) -> bool {
        let [is_honest_live, others @ ..] = state.watchers.map(|it| self.is_live(&it, REORG_DEPTH));
        others.contains(&true) && !(is_honest_live && self.requires_every_live_watcher)
    }

    fn list_adversary_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let mut allow = |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
        for (index, watcher) in state.watchers.iter().enumerate() {
            let has_successor =
                (0..WATCHER_COUNT).any(|it| it != index && self.is_live(&state.watchers[it], 0));
            allow(watcher.is_member, Action::Renew(index));
            allow(self.is_announceable(watcher), Action::Announce(index));
            allow(!watcher.is_member, Action::Admit(index));
            allow(watcher.is_member && index != HONEST && has_successor, Action::Retire(index));
        }
        allow(!state.list_members().all(Watcher::is_overdue), Action::PassOver);
        let is_accepted = self.accepts_dishonest_signers(state);
        allow(is_accepted, Action::AcceptCertificate);
        allow(
            state.has_certificate && (is_accepted || !self.checks_before_broadcast),
            Action::FundVault,
        );
        allow(state.watchers[HONEST].lease_age < MAX_RENEWAL_GAP, Action::MineBlock);
        actions.extend((0..1 << WATCHER_COUNT).map(|watcher_mask| Action::Vanish { watcher_mask }));
    }

    /// The cooperating parties act at once.
    fn select_recovery_action(&self, state: &State) -> Action {
        let is_unannounced = |it: &Watcher| it.has_vanished && self.is_announceable(it);
        if let Some(index) = state.watchers.iter().position(is_unannounced) {
            return Action::Announce(index);
        }
        let (silent, survivors): (Vec<&Watcher>, _) =
            state.list_members().partition(|it| it.has_vanished);
        let is_admissible = silent.iter().all(|watcher| watcher.is_overdue())
            && (silent.len() <= 1 || self.passes_over_several)
            && (!survivors.is_empty() || self.lets_committee_appoint);
        if is_admissible { Action::AdmitEntrant } else { Action::MineBlock }
    }

    fn mine_block(&self, state: &mut State) {
        for watcher in &mut state.watchers {
            watcher.lease_age =
                (watcher.lease_age + u8::from(watcher.is_member)).min(self.lease_blocks + 1);
            watcher.announcement_age =
                watcher.announcement_age.map(|age| PASS_OVER_DELAY.min(age + 1));
        }
        state.recovery_age = state.recovery_age.map(|age| age + 1);
    }

    fn is_recovery_late(&self, state: &State) -> bool {
        state.recovery_age > Some(self.lease_blocks + 1 + PASS_OVER_DELAY)
    }
}

impl Model for Design {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let admit_first = |index| self.next_state(&State::default(), Action::Admit(index));
        (0..WATCHER_COUNT).filter_map(admit_first).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.recovery_age.is_none() {
            self.list_adversary_actions(state, actions);
        } else if !state.has_recovered && !self.is_recovery_late(state) {
            actions.push(self.select_recovery_action(state));
            actions.extend((0..WATCHER_COUNT).map(Action::ReplayOldRenewal));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        if matches!(action, Action::Admit(_) | Action::Retire(_) | Action::PassOver) {
            next.remove_overdue();
        }
        match action {
            Action::MineBlock => self.mine_block(&mut next),
            Action::Renew(index) => {
                next.watchers[index] = Watcher { is_member: true, ..Watcher::default() }
            }
            Action::ReplayOldRenewal(_) if self.cancels_only_by_newer_lease => return None,
            Action::ReplayOldRenewal(index) => next.watchers[index].announcement_age = None,
            Action::Announce(index) => next.watchers[index].announcement_age = Some(0),
            Action::Admit(index) => {
                next.watchers[index].is_member = true;
                next.was_honest_admitted |= index == HONEST;
            }
            Action::Retire(index) => next.watchers[index] = Watcher::default(),
            Action::PassOver => {}
            Action::AcceptCertificate => next.has_certificate = true,
            Action::FundVault => next.has_lost_vault = next.was_honest_admitted,
            Action::Vanish { watcher_mask } => {
                next = State { watchers: next.watchers, recovery_age: Some(0), ..State::default() };
                for (index, watcher) in next.watchers.iter_mut().enumerate() {
                    watcher.has_vanished = watcher.is_member && watcher_mask >> index & 1 == 1;
                }
            }
            Action::AdmitEntrant => next.has_recovered = true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(HONEST_SIGNER, |_, state| !state.has_lost_vault),
            Property::<Self>::always(PROGRESS, |design, state| !design.is_recovery_late(state)),
            Property::<Self>::sometimes("committee_appoints_a_watcher", |_, state| {
                state.has_recovered && state.watchers.iter().all(|watcher| watcher.has_vanished)
            }),
        ]
    }
}

#[test]
fn built_registry_is_safe_and_live() {
    assert_properties_hold(BUILT);
}

#[test]
fn each_weaker_design_has_a_counterexample() {
    for (design, property) in [
        (Design { lease_blocks: BUILT.lease_blocks - 1, ..BUILT }, HONEST_SIGNER),
        (Design { announces_only_members: false, ..BUILT }, HONEST_SIGNER),
        (Design { checks_before_broadcast: false, ..BUILT }, HONEST_SIGNER),
        (Design { requires_every_live_watcher: false, ..BUILT }, HONEST_SIGNER),
        (Design { cancels_only_by_newer_lease: false, ..BUILT }, PROGRESS),
        (Design { passes_over_several: false, ..BUILT }, PROGRESS),
        (Design { lets_committee_appoint: false, ..BUILT }, PROGRESS),
    ] {
        find_counterexample(design, property);
    }
}
