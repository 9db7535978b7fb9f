//! The Release beside Claim, Reject and Repay.
//!
//! Two vaults, an honest and a dishonest claimant, and one honest signer. The settled ledger imports
//! transactions in order and late, and a Redeem may settle between any two. The adversary withholds
//! a signed Release for any time. There is no clock: each false Claim is rejected before its Repay,
//! and an assignment of the first vault may expire at any time.

use std::collections::{BTreeSet, VecDeque};

use stateright::{Model, Property};
use tovana_models::{assert_properties_hold, find_counterexample};

use self::Claimant::{Dishonest, Honest};

const VAULT_COUNT: usize = 2;
const MAX_SIGNED_COUNT: usize = 2;
const MAX_UNIMPORTED_COUNT: usize = 2;

const PAYS_ONLY_ASSIGNEE: &str = "a vault pays only its assignee";
const NEVER_SLASHED: &str = "the honest signer is never slashed";
const REPAYABLE: &str = "the honest assignee is paid, or can still claim";
const SOLVENT: &str = "the ledger owes what the vaults hold";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Design {
    Built,
    VerdictReadsForcedProgress,
    /// At each input, the ledger requires every vault of the Release to be assigned still.
    VerdictReadsOtherVaults,
    /// A Release may have fee inputs, and one that is an unassigned vault invalidates all of it.
    OneVerdictWithFeeInputs,
    FeeInputs,
    LeafSignatureCoversOnlyItsInput,
    LeafIsNotSpent,
    SignerSkipsAssignmentTest,
    LedgerIgnoresRelease,
    ExpiryRefundsAssignee,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Claimant {
    Honest,
    Dishonest,
}

/// What the adversary presents as a coin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum FeeInput {
    UnimportedVault,
    HonestLeaf(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Release {
    payee: Claimant,
    vault_mask: u8,
    fee_input: Option<FeeInput>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Transaction {
    Claim(usize, Claimant),
    Reject(usize),
    Repay(usize, Claimant),
    LeafSpend(usize, Claimant),
    Release { release: Release, is_forced: bool },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Redeem(usize, Claimant),
    ExpireAssignment,
    Sign(Release),
    BroadcastHonestClaim(usize),
    Confirm(Transaction),
    Import,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Leaf {
    #[default]
    Unspent,
    Claimed {
        is_true: bool,
    },
    Spent,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Vault {
    // The base chain.
    payee: Option<Claimant>,
    leaves: [Leaf; 2],
    is_honest_claim_broadcast: bool,
    // The settled ledger.
    assignee: Option<Claimant>,
    has_expired_assignment: [bool; 2],
    has_claimed: [bool; 2],
    is_repaid: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    vaults: [Vault; VAULT_COUNT],
    signed: BTreeSet<Release>,
    unimported: VecDeque<Transaction>,
    is_honest_slashed: bool,
}

impl Release {
    fn list_vaults(self) -> impl Iterator<Item = usize> {
        (0..VAULT_COUNT).filter(move |index| self.vault_mask & (1 << index) != 0)
    }
}

impl Vault {
    fn is_debited(&self, claimant: Claimant) -> bool {
        self.assignee == Some(claimant) || self.has_expired_assignment[claimant as usize]
    }

    fn is_owed(&self, claimant: Claimant) -> bool {
        self.is_debited(claimant) && !self.is_repaid
    }

    /// The right to one true Claim outlives a Release.
    fn is_claim_true(&self, claimant: Claimant) -> bool {
        self.is_debited(claimant) && !self.has_claimed[claimant as usize]
    }
}

impl Design {
    fn list_leaves(self, release: Release) -> Vec<(usize, Claimant)> {
        let indexes = release.list_vaults().filter(|_| self != Self::LeafIsNotSpent);
        let mut leaves: Vec<_> = indexes.map(|index| (index, release.payee)).collect();
        if let Some(FeeInput::HonestLeaf(index)) = release.fee_input {
            leaves.push((index, Honest));
        }
        leaves
    }

    /// The honest signer reads only the settled ledger, so it may sign for a spent leaf or vault.
    fn list_signable(self, state: &State, payee: Claimant) -> impl Iterator<Item = Release> {
        let fee_input = match self {
            Self::OneVerdictWithFeeInputs => Some(FeeInput::UnimportedVault),
            Self::FeeInputs if payee == Honest => Some(FeeInput::HonestLeaf(0)),
            _ => None,
        };
        let is_signable = move |vault: Vault| {
            self == Self::SignerSkipsAssignmentTest
                || vault.is_owed(payee) && vault.is_claim_true(payee)
        };
        (1..1 << VAULT_COUNT)
            .map(move |vault_mask| Release { payee, vault_mask, fee_input })
            .filter(move |release| {
                release.list_vaults().all(|index| is_signable(state.vaults[index]))
            })
    }

    fn list_confirmable(self, state: &State) -> Vec<Transaction> {
        let mut transactions = Vec::new();
        for (index, claimant) in list_pairs() {
            let vault = state.vaults[index];
            let leaf = vault.leaves[claimant as usize];
            if leaf == Leaf::Unspent && (claimant == Dishonest || vault.is_honest_claim_broadcast) {
                transactions.push(Transaction::Claim(index, claimant));
            }
            if leaf == (Leaf::Claimed { is_true: true }) && vault.payee.is_none() {
                transactions.push(Transaction::Repay(index, claimant));
            }
            match (claimant, leaf) {
                (Dishonest, Leaf::Unspent) => {
                    transactions.push(Transaction::LeafSpend(index, claimant))
                }
                (Dishonest, Leaf::Claimed { .. }) => transactions.push(Transaction::Reject(index)),
                _ => {}
            }
        }
        let is_unspent = |&(index, owner): &(usize, Claimant)| {
            state.vaults[index].leaves[owner as usize] == Leaf::Unspent
        };
        for &release in &state.signed {
            let leaves = self.list_leaves(release);
            if self == Self::LeafSignatureCoversOnlyItsInput {
                let unspent = leaves.iter().copied().filter(is_unspent);
                transactions
                    .extend(unspent.map(|(index, owner)| Transaction::LeafSpend(index, owner)));
            }
            if leaves.iter().all(is_unspent)
                && release.list_vaults().all(|it| state.vaults[it].payee.is_none())
            {
                let is_forced = self == Self::VerdictReadsForcedProgress;
                transactions.push(Transaction::Release { release, is_forced });
            }
        }
        transactions
    }

    fn confirm_transaction(self, state: &mut State, transaction: Transaction) {
        let vaults = &mut state.vaults;
        match transaction {
            Transaction::Claim(index, claimant) => {
                let is_true = vaults[index].is_claim_true(claimant);
                vaults[index].leaves[claimant as usize] = Leaf::Claimed { is_true };
                state.is_honest_slashed |= claimant == Honest && !is_true;
            }
            Transaction::Reject(index) => vaults[index].leaves[Dishonest as usize] = Leaf::Spent,
            Transaction::Repay(index, claimant) => {
                vaults[index].leaves[claimant as usize] = Leaf::Spent;
                vaults[index].payee = Some(claimant);
            }
            Transaction::LeafSpend(index, owner) => {
                // The ledger does not watch leaves.
                vaults[index].leaves[owner as usize] = Leaf::Spent;
                return;
            }
            Transaction::Release { release, .. } => {
                for (index, owner) in self.list_leaves(release) {
                    vaults[index].leaves[owner as usize] = Leaf::Spent;
                }
                release.list_vaults().for_each(|index| vaults[index].payee = Some(release.payee));
            }
        }
        state.unimported.push_back(transaction);
    }

    fn import_transaction(self, state: &mut State, transaction: Transaction) {
        let vaults = &mut state.vaults;
        match transaction {
            Transaction::Claim(index, claimant) => {
                vaults[index].has_claimed[claimant as usize] = true
            }
            Transaction::Reject(index) if vaults[index].is_owed(Dishonest) => {
                vaults[index].assignee.take_if(|assignee| *assignee == Dishonest);
                vaults[index].has_expired_assignment[Dishonest as usize] = false;
            }
            Transaction::Repay(index, _) => vaults[index].is_repaid = true,
            Transaction::Release { release, is_forced } if self != Self::LedgerIgnoresRelease => {
                for index in release.list_vaults() {
                    let is_owed = |index: usize| vaults[index].is_owed(release.payee);
                    state.is_honest_slashed |= !is_owed(index)
                        || is_forced
                        || release.fee_input == Some(FeeInput::UnimportedVault)
                        || self == Self::VerdictReadsOtherVaults
                            && !release.list_vaults().all(is_owed);
                    vaults[index].is_repaid = true;
                }
            }
            _ => {}
        }
    }
}

fn list_pairs() -> impl Iterator<Item = (usize, Claimant)> {
    (0..VAULT_COUNT).flat_map(|index| [(index, Honest), (index, Dishonest)])
}

impl Model for Design {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Import, Action::ExpireAssignment]);
        for (index, claimant) in list_pairs() {
            let vault = state.vaults[index];
            let is_free = vault.assignee.is_none() && !vault.is_repaid;
            if is_free && !vault.has_claimed[claimant as usize] && !vault.is_debited(claimant) {
                actions.push(Action::Redeem(index, claimant));
            }
            if claimant == Honest && vault.is_claim_true(Honest) {
                actions.push(Action::BroadcastHonestClaim(index));
            }
        }
        if state.signed.len() < MAX_SIGNED_COUNT {
            for payee in [Honest, Dishonest] {
                actions.extend(self.list_signable(state, payee).map(Action::Sign));
            }
        }
        if state.unimported.len() < MAX_UNIMPORTED_COUNT {
            actions.extend(self.list_confirmable(state).into_iter().map(Action::Confirm));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Redeem(index, claimant) => state.vaults[index].assignee = Some(claimant),
            Action::ExpireAssignment => {
                let claimant = state.vaults[0].assignee.take()?;
                state.vaults[0].has_expired_assignment[claimant as usize] =
                    *self != Self::ExpiryRefundsAssignee;
            }
            Action::Sign(release) => _ = state.signed.insert(release),
            Action::BroadcastHonestClaim(index) => {
                state.vaults[index].is_honest_claim_broadcast = true
            }
            Action::Confirm(transaction) => self.confirm_transaction(&mut state, transaction),
            Action::Import => {
                let transaction = state.unimported.pop_front()?;
                self.import_transaction(&mut state, transaction);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PAYS_ONLY_ASSIGNEE, |_, state: &State| {
                state
                    .vaults
                    .iter()
                    .all(|vault| vault.payee.is_none_or(|payee| vault.is_debited(payee)))
            }),
            Property::always(NEVER_SLASHED, |_, state: &State| !state.is_honest_slashed),
            Property::always(REPAYABLE, |_, state: &State| {
                let mut unpaid =
                    state.vaults.iter().filter(|it| it.is_owed(Honest) && it.payee.is_none());
                unpaid.all(|it| {
                    matches!(
                        it.leaves[Honest as usize],
                        Leaf::Unspent | Leaf::Claimed { is_true: true }
                    )
                })
            }),
            Property::always(SOLVENT, |_, state: &State| {
                !state.unimported.is_empty()
                    || state.vaults.iter().all(|it| it.is_repaid == it.payee.is_some())
            }),
            Property::sometimes("every vault is released", |_, state: &State| {
                state.vaults.iter().all(|vault| vault.is_repaid && vault.has_claimed == [false; 2])
            }),
        ]
    }
}

#[test]
fn built_design_holds() {
    assert_properties_hold(Design::Built);
}

#[test]
fn each_other_design_has_a_counterexample() {
    for (design, property) in [
        (Design::VerdictReadsForcedProgress, NEVER_SLASHED),
        (Design::VerdictReadsOtherVaults, NEVER_SLASHED),
        (Design::OneVerdictWithFeeInputs, NEVER_SLASHED),
        (Design::FeeInputs, REPAYABLE),
        (Design::LeafSignatureCoversOnlyItsInput, REPAYABLE),
        (Design::LeafIsNotSpent, PAYS_ONLY_ASSIGNEE),
        (Design::LeafIsNotSpent, NEVER_SLASHED),
        (Design::SignerSkipsAssignmentTest, PAYS_ONLY_ASSIGNEE),
        (Design::LedgerIgnoresRelease, SOLVENT),
        (Design::ExpiryRefundsAssignee, PAYS_ONLY_ASSIGNEE),
    ] {
        find_counterexample(design, property);
    }
}
