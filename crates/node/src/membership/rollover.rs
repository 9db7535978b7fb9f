//! Moves the value of vaults that are short of claimants, or cannot be released, under the current
//! signers. It also merges small vaults, if there are too many for an upgrade.
//!
//! A survivor deposits the amount from its own coins. The redeemer, which prefers such vaults,
//! then spends the new balance on them. Survivors take turns so that they do not all deposit for
//! the same vault; if two do, the second only redeems another vault.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};

use anyhow::{bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::task::block_in_place;
use tovana_broadcaster::Outcome;
use tovana_guard::repayment::{Criteria, FreeVault, FreeVaults, has_repay};
use tovana_ledger::{MemberStatus, Queries, Rules};
use tovana_protocol::{
    Address, Amount, DepositPurpose, Digest, MAX_REDEEM_VAULTS, Role, VaultIndex,
};
use tovana_state::Tree;

use crate::deposit::deposit_funds;
use crate::link::messages::ListRollovers;
use crate::{Context, NodeKind, ReplicaStatus};

/// Longer than a deposit takes to be credited.
const TURN_BLOCKS: u32 = 30;
/// The most that one deposit moves, in multiples of `max_vault_amount`.
const MAX_DEPOSIT_VAULTS: u64 = 16;
/// Leaves room for vaults whose Repay the guard lacks.
const MAX_LISTED_VAULTS: usize = 16 * MAX_REDEEM_VAULTS;

/// The vaults that are this node's turn in one ledger, largest first, and its balance there. Both
/// are what remains once the redeemer has spent that balance.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Rollovers {
    balance: Amount,
    vaults: Vec<(VaultIndex, Amount)>,
}

pub(crate) struct RolloverIndex {
    address: Address,
    vaults: Mutex<FreeVaults>,
}

pub(super) async fn roll_over_vaults(context: Context) -> anyhow::Result<()> {
    let settled_index = RolloverIndex::new(context.keys.get_address());
    let get_turn = |status: &ReplicaStatus| status.imported_height.0 / TURN_BLOCKS;
    let mut previous_turn = None;
    loop {
        let is_new_turn =
            |status: &ReplicaStatus| status.is_synced && Some(get_turn(status)) != previous_turn;
        let turn = get_turn(&context.replica.wait_for_status(is_new_turn).await);
        previous_turn = Some(turn);
        let base_fee = Amount(context.broadcaster.get_status().fee_rate);
        let (spare_capital, drain_plan) = (get_max_deposit(&context), context.get_drain_plan());
        let is_full = context.is_full_rollover_enabled();
        let request = ListRollovers { turn, spare_capital, base_fee, drain_plan, is_full };
        let compute_deposit =
            |rollovers: Rollovers| rollovers.compute_deposit(&context, request.spare_capital);
        let rollovers = context.replica.call(&request).await?;
        let mut amount = block_in_place(|| compute_deposit(rollovers));
        // A fork must not tie up the coins that back the forced exits.
        if context.kind == NodeKind::Watcher && amount != Amount::ZERO {
            let ledger = &context.settlement.get_view().ledger;
            amount = amount.min(block_in_place(|| {
                compute_deposit(settled_index.list_rollovers(ledger, &request))
            }));
        }
        if amount != Amount::ZERO {
            tracing::info!(%amount, "depositing to roll vaults over");
            let txid = deposit_funds(&context, amount, DepositPurpose::Balance).await?;
            // A watcher revokes its input of a late deposit. The next turn then makes another.
            if let Outcome::Finalized(found) = context.broadcaster.wait_for_outcome(txid).await {
                let height = found.position.height;
                context.replica.wait_for_status(|status| status.imported_height >= height).await;
            }
        }
    }
}

impl Rollovers {
    /// Returns what the balance lacks to redeem them, which is at most `spare_capital`.
    fn compute_deposit(&self, context: &Context, spare_capital: Amount) -> Amount {
        let limit = self.balance.saturating_add(spare_capital);
        let vaults = self.vaults.iter().filter(|(index, _)| has_repay(context, *index));
        // A Claim takes base slots for each vault, and a Release one for hundreds.
        let allows_releases = Rules::from_genesis(&context.genesis).allows_releases();
        let max_count = if allows_releases { MAX_LISTED_VAULTS } else { MAX_REDEEM_VAULTS };
        let total = vaults.take(max_count).fold(Amount::ZERO, |total, (_, amount)| {
            total.checked_add(*amount).filter(|sum| *sum <= limit).unwrap_or(total)
        });
        total.saturating_sub(self.balance)
    }
}

impl RolloverIndex {
    pub fn new(address: Address) -> Self {
        Self { address, vaults: Mutex::new(FreeVaults::new(address)) }
    }

    pub fn list_rollovers(&self, ledger: &Tree, request: &ListRollovers) -> Rollovers {
        let (address, &ListRollovers { turn, spare_capital, base_fee, .. }) =
            (self.address, request);
        let Some(member) = ledger.get_member(&address).filter(|record| record.has_seat()) else {
            return Rollovers::default();
        };
        // A watcher's coins back the forced exits, and a deposit can lock them for a Claim's timeout.
        let yields_to_operators = member.member.role != Role::Operator && !request.is_full;
        let is_operator = |address: &Address| {
            ledger.get_member(address).is_some_and(|it| it.member.role == Role::Operator)
        };
        let roster = ledger.get_roster(ledger.get_imported_height());
        if roster.is_none_or(|roster| roster.operators.len() < roster.quorum as usize) {
            // Slashing has left nobody who could sign the deposit.
            return Rollovers::default();
        }
        let survivors = RefCell::new(HashMap::new());
        let is_own_turn = |vault: &FreeVault| {
            let Some(record) = ledger.get_vault(vault.get_index()) else { return false };
            let mut survivors = survivors.borrow_mut();
            let survivors = (survivors.entry(record.signer_set))
                .or_insert_with(|| list_survivors(ledger, &record.signer_set));
            let position =
                (record.vault.index.0 as usize + turn as usize).checked_rem(survivors.len());
            position.is_some_and(|position| survivors[position] == address)
                && !(yields_to_operators && survivors.iter().any(is_operator))
        };
        let (balance, parameters) =
            (ledger.get_account(&address).balance, &ledger.get_config().parameters);
        let criteria = Criteria { parameters, base_fee, has_repay: Box::new(|_| true) };
        let mut vaults = self.vaults.lock();
        vaults.set_drain_plan(request.drain_plan.clone());
        vaults.update(ledger);
        // The redeemer does not save up for a vault. A deposit of only what the whole balance lacks
        // would go to a smaller one, and so would the deposit of every later turn.
        let affordable = vaults.select_vaults(ledger, &criteria, balance, MAX_LISTED_VAULTS);
        let balance = affordable.iter().map(|it| it.amount).fold(balance, Amount::saturating_sub);
        let affordable = BTreeSet::from_iter(affordable);
        let max_amount = balance.saturating_add(spare_capital);
        let others = request
            .is_full
            .then(|| vaults.list_with_departed_signer(ledger, &criteria, max_amount));
        let rollovers = vaults
            .list_rollovers(ledger, &criteria, max_amount)
            .chain(others.into_iter().flatten());
        let rollovers = rollovers.filter(is_own_turn);
        let rollovers = rollovers
            .chain(vaults.list_drainable(ledger, &criteria, is_own_turn))
            .chain(vaults.list_mergeable(ledger, &criteria, max_amount))
            .filter(|vault| !affordable.contains(vault))
            .take(MAX_LISTED_VAULTS);
        Rollovers {
            balance,
            vaults: rollovers.map(|vault| (vault.get_index(), vault.amount)).collect(),
        }
    }
}

/// Fails if this node would never have a turn for any vault of a former or leaving member. Blocks.
pub(crate) fn check_rollover_role(context: &Context) -> anyhow::Result<()> {
    let (address, ledgers) = (context.keys.get_address(), context.list_ledgers());
    let list_records = |address| ledgers.iter().filter_map(move |it| it.get_member(&address));
    ensure!(
        list_records(address).any(|record| record.has_seat()),
        "node {address} has no seat, so it cannot roll vaults over; run this on a seated member"
    );
    let is_departing = |signer: &Address| {
        list_records(*signer)
            .any(|it| !matches!(it.status, MemberStatus::Seated | MemberStatus::Queued))
    };
    check_signed_vault(&context.settlement.get_view().ledger, address, is_departing)
}

fn check_signed_vault(
    ledger: &Tree,
    address: Address,
    is_departing: impl Fn(&Address) -> bool,
) -> anyhow::Result<()> {
    let signer_sets: BTreeSet<_> = ledger.list_free_vaults().map(|it| it.signer_set).collect();
    let signers: BTreeSet<_> = (signer_sets.iter().map(|set| ledger.get_signers(set)))
        .filter(|signers| signers.iter().any(&is_departing))
        .flatten()
        .filter(|signer| *signer == address || !is_departing(signer))
        .collect();
    if let Some(signer) = signers.first().filter(|_| !signers.contains(&address)) {
        bail!(
            "node {address} has signed no vault of a former member, and only a signer can move one; \
             run this on another member, such as {signer}"
        );
    }
    Ok(())
}

fn list_survivors(ledger: &Tree, signer_set: &Digest) -> Vec<Address> {
    let mut signers = ledger.get_signers(signer_set);
    signers.retain(|signer| ledger.get_member(signer).is_some_and(|record| record.has_seat()));
    signers
}

fn get_max_deposit(context: &Context) -> Amount {
    let vault_amount = context.genesis.parameters.max_vault_amount;
    context.get_spare_coins().min(Amount(vault_amount.0.saturating_mul(MAX_DEPOSIT_VAULTS)))
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::{Action, Era, Parameters};

    use super::*;

    const WATCHER: Actor = Actor::Watcher(0);

    /// Returns the amounts of the vaults of all turns, and the balance that counts toward them.
    fn list_all_turns(network: &TestNetwork) -> (Vec<Amount>, Amount) {
        let (index, mut amounts) = (RolloverIndex::new(WATCHER.get_address()), Vec::new());
        let mut balance = Amount::ZERO;
        for turn in 0..network.list_seated_actors().len() as u32 {
            let (spare_capital, base_fee) = (Amount(100_000), Amount::ZERO);
            let drain_plan = Default::default();
            let request =
                ListRollovers { turn, spare_capital, base_fee, drain_plan, is_full: true };
            let rollovers = index.list_rollovers(&network.state, &request);
            amounts.extend(rollovers.vaults.iter().map(|(_, amount)| *amount));
            balance = rollovers.balance;
        }
        (amounts, balance)
    }

    #[test]
    fn watcher_leaves_a_rollover_to_the_surviving_operators() {
        let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
        network.fund_genesis();
        let signers = [Actor::Operator(1), Actor::Operator(2), Actor::Operator(3), WATCHER];
        let recipient = Actor::User(0).get_address();
        let (vault, deposit) =
            network.build_deposit(recipient, Amount(20_000), DepositPurpose::Balance);
        let registration = network.certify_vault(&vault, &signers, network.get_height());
        network.execute_operation(&registration).unwrap();
        network.mine_block(vec![deposit]);
        network.mine_block(vec![network.build_claim(Actor::Operator(3), VaultIndex(999))]);
        let count_vaults = |actor: Actor| -> usize {
            let index = RolloverIndex::new(actor.get_address());
            let build_request = |turn| ListRollovers {
                turn,
                spare_capital: Amount(100_000),
                base_fee: Amount::ZERO,
                drain_plan: Default::default(),
                is_full: false,
            };
            (0..3)
                .map(|it| index.list_rollovers(&network.state, &build_request(it)).vaults.len())
                .sum()
        };
        assert_eq!([WATCHER, Actor::Operator(2)].map(count_vaults), [0, 1]);
    }

    #[test]
    fn member_that_signed_no_vault_of_a_leaver_is_refused() {
        let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
        network.fund_genesis();
        let (leaver, newcomer) = (Actor::Operator(0).get_address(), Actor::User(0).get_address());
        check_signed_vault(&network.state, WATCHER.get_address(), |it| *it == leaver).unwrap();
        check_signed_vault(&network.state, newcomer, |_| false).unwrap();
        let error = check_signed_vault(&network.state, newcomer, |it| *it == leaver).unwrap_err();
        assert!(error.to_string().contains("only a signer can move one"), "{error}");
    }

    #[test]
    fn balance_that_redeems_a_smaller_vault_does_not_count_toward_a_rollover() {
        let parameters = Parameters { epoch_length: 20, ..Parameters::default() };
        let mut network = TestNetwork::from_era(Era::NEWEST, parameters, 5, 1);
        network.fund_genesis();
        let user = Actor::Operator(1);
        network.deposit(user, Amount(20_000));
        network.execute_action(Actor::Operator(0), Action::Leave).unwrap();
        network.mine_blocks(20);
        assert_eq!(list_all_turns(&network), (vec![Amount(20_000)], Amount::ZERO));

        network.deposit(WATCHER, Amount(10_000));
        assert_eq!(list_all_turns(&network), (vec![Amount(20_000)], Amount::ZERO));

        // This balance redeems the old vault, so no turn deposits for it again.
        network.deposit(WATCHER, Amount(20_000));
        assert_eq!(list_all_turns(&network), (Vec::new(), Amount::ZERO));
    }
}
