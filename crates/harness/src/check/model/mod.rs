//! A second implementation of the ledger, as `journal/design-ledger.md` specifies it.
//!
//! Only its test may import `tovana_ledger`. It keeps plain maps and no counters: a total is summed
//! from the records when it is needed, so an accounting error in the nodes has no counterpart here.
//!
//! Each file holds the state and the rules of one subject. This one dispatches to them.

mod bonds;
mod claims;
mod costly_operations;
mod data_posts;
mod deferred_actions;
mod equivocations;
mod members;
mod payments;
mod proofs;
mod releases;
mod rewards;
mod seats;
#[cfg(test)]
mod tests;
mod upgrades;
mod vaults;
mod withdrawals;

use std::collections::{BTreeMap, HashMap, HashSet};

use rayon::prelude::*;
use tovana_chain::ToProtocol;
use tovana_client::api::Totals;
use tovana_protocol::base::Tag;
use tovana_protocol::{
    Action, Address, Amount, BaseHeight, Digest, Era, Fees, Genesis, NetworkId, Operation,
    Parameters, Segment, Signature, SignedAction,
};

use self::costly_operations::Kind;
use super::cost::{ITEM_COST, MAX_DUE_TASKS, MAX_POSTED_COST};
use super::registry::Registry;
use super::schedule::Schedule;
use super::{Chain, ChainTransaction};

/// The most vaults, payments or operations of one base transaction that count.
const MAX_TAG_ITEMS: usize = 256;

/// The error is a code of `LedgerError`. A rule changes nothing before its last check.
type RuleResult<T = ()> = Result<T, &'static str>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Account {
    pub balance: u64,
    pub nonce: u64,
}

/// What executed an operation, which decides when it settles.
#[derive(Clone, Copy)]
enum Origin {
    Segment(u64),
    ForcedImport(BaseHeight),
}

/// How an operation reached the ledger.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Route {
    Logged,
    Posted,
}

#[derive(Clone)]
pub(super) struct Model<'a> {
    network_id: NetworkId,
    era: Era,
    parameters: Parameters,
    fees: Fees,
    chain: &'a Chain,
    /// Settlement advances it ahead of the imports. In the head, they do.
    pub schedule: Schedule,
    /// The last imported base block.
    pub height: BaseHeight,
    /// The last import that was not forced. In era 1 it equals `height`.
    logged_height: BaseHeight,
    /// Since `logged_height`, by sender and signed nonce: whether a forced exit used that nonce.
    forced_exits: HashMap<(Address, u64), bool>,
    /// By sender and first nonce: the exclusive end of the unused nonces that an action skipped.
    skipped_nonce_ranges: HashMap<(Address, u64), u64>,
    retry_queue: Option<deferred_actions::RetryQueue>,
    /// During a retry: the height against which the action expires.
    retry_height: Option<BaseHeight>,
    pub segment_count: u64,
    /// The error code of each failure, by segment index and operation index.
    pub failures: BTreeMap<(u64, u64), &'static str>,
    /// What each account has paid into the fee account.
    pub paid_fees: HashMap<Address, u64>,
    /// Each account's nonce minus the number of its actions that took effect. An exit may use no nonce,
    /// and an overtaken action may share one, skip one, or use one although it fails.
    pub nonce_offsets: HashMap<Address, i128>,
    pub equivocators: HashSet<Address>,
    /// From each Redeem to its Release or Repay.
    pub repayment_blocks: Vec<u32>,
    /// Of the operation that is executing.
    origin: Origin,
    route: Route,
    /// Of the last logged operation: its segment index and operation index.
    log_position: (u64, u64),
    /// All timeouts up to this height have run.
    due_height: BaseHeight,
    initial_balances: &'a HashMap<Address, Amount>,
    changed_accounts: HashMap<Address, Account>,
    reserve: u64,
    unfunded_allocation: u64,
    is_open: bool,
    members: members::Members,
    seats: seats::Seats,
    registry: Registry,
    upgrades: upgrades::Upgrades,
    vaults: vaults::Vaults,
    claims: claims::Claims,
    withdrawals: withdrawals::Withdrawals,
    payments: payments::Payments,
    proofs: proofs::Proofs,
    /// Since the last import began.
    costly_operation_cost: u64,
    rewards: rewards::Rewards,
}

impl<'a> Model<'a> {
    pub fn new(
        genesis: &'a Genesis,
        initial_balances: &'a HashMap<Address, Amount>,
        chain: &'a Chain,
    ) -> Self {
        let genesis = &genesis.to_original();
        let mut model = Self {
            network_id: genesis.compute_network_id(),
            era: genesis.get_era(),
            parameters: genesis.parameters.clone(),
            fees: genesis.era_2.map(|era| era.fees).unwrap_or_default(),
            chain,
            schedule: Schedule::new(genesis),
            height: BaseHeight(0),
            logged_height: BaseHeight(0),
            forced_exits: HashMap::new(),
            skipped_nonce_ranges: HashMap::new(),
            retry_queue: None,
            retry_height: None,
            segment_count: 0,
            failures: BTreeMap::new(),
            paid_fees: HashMap::new(),
            nonce_offsets: HashMap::new(),
            equivocators: HashSet::new(),
            repayment_blocks: Vec::new(),
            origin: Origin::Segment(0),
            route: Route::Logged,
            log_position: (0, 0),
            due_height: BaseHeight(0),
            initial_balances,
            changed_accounts: HashMap::new(),
            reserve: 0,
            unfunded_allocation: genesis.allocation.total.0,
            is_open: false,
            members: members::Members::new(genesis),
            seats: seats::Seats::new(genesis),
            registry: Registry::new(genesis),
            upgrades: upgrades::Upgrades::default(),
            vaults: vaults::Vaults::default(),
            claims: claims::Claims::default(),
            withdrawals: withdrawals::Withdrawals::default(),
            payments: payments::Payments::default(),
            proofs: proofs::Proofs::default(),
            costly_operation_cost: 0,
            rewards: rewards::Rewards::default(),
        };
        model.record_roster();
        model.open_if_funded();
        model
    }

    pub fn get_account(&self, address: &Address) -> Account {
        self.changed_accounts.get(address).copied().unwrap_or_else(|| Account {
            balance: self.initial_balances.get(address).map_or(0, |balance| balance.0),
            nonce: 0,
        })
    }

    pub fn compute_totals(&self) -> Totals {
        let unchanged: u64 = (self.initial_balances.par_iter())
            .filter(|(address, _)| !self.changed_accounts.contains_key(address))
            .map(|(_, balance)| balance.0)
            .sum();
        let changed: u64 = self.changed_accounts.values().map(|account| account.balance).sum();
        let expiry_height =
            self.retry_queue.as_ref().map_or(self.logged_height, |it| it.logged_height);
        Totals {
            base_height: self.height,
            forced_import_count: self.height.count_blocks_since(expiry_height),
            is_open: self.is_open,
            balances: Amount(unchanged + changed),
            stakes: Amount(self.members.sum_stakes()),
            reserve: Amount(self.reserve),
            pending_withdrawals: Amount(self.withdrawals.sum_pending()),
            assigned_vaults: Amount(self.vaults.sum_assignments()),
            unspent_vaults: Amount(self.vaults.sum_live()),
        }
    }

    /// `is_verified` says that every action's signature is known to be valid. An import at or above
    /// `end_height` fails.
    pub fn execute_segment(
        &mut self,
        segment: &Segment,
        is_verified: bool,
        end_height: BaseHeight,
    ) {
        let segment_index = self.segment_count;
        self.segment_count += 1;
        self.origin = Origin::Segment(segment_index);
        if let Segment::Import(height) = *segment {
            if height == self.height.next() && height < end_height {
                self.request_retry_pass(true);
                self.logged_height = height;
                self.forced_exits.clear();
                self.import_next_block();
            } else {
                self.failures.insert((segment_index, 0), "import_out_of_order");
            }
        }
        for (index, bytes) in (0..).zip(segment.get_operations()) {
            self.log_position = (segment_index, index);
            if let Err(code) = self.execute_operation(bytes, Route::Logged, is_verified) {
                self.failures.insert((segment_index, index), code);
            }
        }
    }

    /// Passes over a segment that its checkpoint's `byte_count` does not cover.
    pub fn skip_segment(&mut self, segment: &Segment) {
        for index in 0..segment.get_operations().len().max(1) as u64 {
            self.failures.insert((self.segment_count, index), "undeclared_segment");
        }
        self.segment_count += 1;
    }

    /// Ends the schedule's current height.
    pub fn scan_block(&mut self) {
        let block = self.chain.get_block(self.schedule.height);
        let registry = self.schedule.registry.clone();
        let settled_height = self.schedule.steps.last().map_or(0, |step| step.forced_height.0);
        let roster = self.seats.rosters.get(settled_height as usize);
        self.schedule.scan_block(block, roster.map_or(&[], |roster| &roster.operators));
        if let Some(commit) = self.find_commit(block, registry) {
            self.schedule.start_era(commit);
        }
    }

    pub fn force_imports(&mut self, last_height: BaseHeight) {
        while self.height < last_height {
            self.origin = Origin::ForcedImport(self.height.next());
            self.request_retry_pass(false);
            self.import_next_block();
        }
    }

    fn import_next_block(&mut self) {
        self.height = self.height.next();
        if self.era > Era::One {
            self.origin = Origin::ForcedImport(self.height);
        } else {
            self.logged_height = self.height;
        }
        if self.schedule.height < self.height {
            self.schedule.begin_height();
            self.scan_block();
        }
        (self.proofs, self.costly_operation_cost) = Default::default();
        for entry in self.chain.get_block(self.height).iter().skip(1) {
            self.import_sweep(entry);
            for (index, input) in entry.transaction.input.iter().enumerate() {
                let outpoint = input.previous_output.to_protocol();
                self.spend_vault(outpoint, entry);
                self.reject_claim(outpoint);
                self.spend_verdict(input);
                self.spend_connector(outpoint, entry, index);
            }
            self.import_tag(entry);
        }
        self.run_due_tasks();
        self.update_seats();
        self.start_committed_era();
    }

    /// Completing a height counts as a task too.
    fn run_due_tasks(&mut self) {
        for task_count in 0..if self.era == Era::One { u64::MAX } else { MAX_DUE_TASKS } {
            if self.resolve_deferred_spend() {
                continue;
            }
            let height = self.due_height.next();
            if height > self.height {
                return self.retry_deferred_actions(task_count);
            }
            let has_refunded = self.era == Era::One && self.expire_withdrawal(height);
            if !has_refunded && !self.expire_assignment(height) {
                self.due_height = height;
            }
        }
    }

    fn import_tag(&mut self, entry: &ChainTransaction) {
        match entry.get_tag(self.era) {
            Some(&Tag::Deposit { vault_count, .. }) => {
                self.import_deposit(entry, MAX_TAG_ITEMS.min(vault_count.into()));
            }
            Some(&Tag::Payout { payer, payment_count }) => {
                self.import_payout(entry, payer, MAX_TAG_ITEMS.min(payment_count.into()));
            }
            Some(Tag::Claim { .. }) => self.import_claim(entry),
            Some(Tag::Challenge { claim_root, bond }) => {
                self.import_challenge(entry, *claim_root, bond)
            }
            Some(Tag::LeaseRenewal(renewal)) => self.renew_lease(renewal),
            Some(Tag::Registry(tag)) => self.registry.read_tag(entry, tag).unwrap_or_default(),
            Some(Tag::PostedSegments(_)) => self.repay_poster(entry),
            Some(Tag::Operations(operations)) => self.execute_posted(operations),
            _ => {}
        }
    }

    fn execute_posted(&mut self, operations: &[Vec<u8>]) {
        self.proofs.posted_cost = 0;
        for bytes in operations.iter().take(MAX_TAG_ITEMS) {
            self.proofs.posted_cost += ITEM_COST + bytes.len() as u64;
            if self.era > Era::One && self.proofs.posted_cost > MAX_POSTED_COST {
                return;
            }
            // Anyone can post an operation that fails.
            self.execute_operation(bytes, Route::Posted, false).ok();
        }
    }

    fn execute_operation(&mut self, bytes: &[u8], route: Route, is_verified: bool) -> RuleResult {
        self.route = route;
        let operation = Operation::decode(bytes).ok().filter(|it| it.get_first_era() <= self.era);
        let operation = operation.ok_or("malformed_operation")?;
        let kind = Kind::from_operation(&operation);
        let result = self.dispatch_operation(operation, is_verified);
        self.charge_quota(kind, bytes.len(), result.is_err());
        result
    }

    fn dispatch_operation(&mut self, operation: Operation, is_verified: bool) -> RuleResult {
        if !matches!(operation, Operation::Signed(_)) {
            self.check_quota(Kind::from_operation(&operation))?;
        }
        match operation {
            Operation::Signed(signed) => {
                require(
                    is_verified || signed.verify_signature(&self.network_id),
                    "invalid_signature",
                )?;
                match self.route {
                    Route::Posted => self.execute_exit(signed),
                    Route::Logged if self.logged_height < self.height => {
                        self.execute_overtaken(signed, self.log_position)
                    }
                    _ => self.execute_action(signed),
                }
            }
            Operation::RegisterVault(certificate) => self.register_vault(&certificate),
            Operation::ProveConnector { sender, nonce, position } => {
                self.prove_connector((sender, nonce), position)
            }
            Operation::RedeemAmount(signed) => self.redeem_amount(&signed),
            Operation::SkipAction(signed) => self.skip_action(*signed),
            Operation::Heartbeat(heartbeat) => self.record_heartbeat(&heartbeat),
            Operation::ReportEquivocation(evidence) => self.slash_equivocators(&evidence),
            Operation::CancelRegistration(conflict) => self.cancel_registration(&conflict),
        }
    }

    fn execute_action(&mut self, signed: SignedAction) -> RuleResult {
        let SignedAction { sender, nonce, action, .. } = signed;
        let next_nonce = self.get_account(&sender).nonce;
        let is_exit = self.route == Route::Posted && action.get_withdrawal().is_some();
        let is_forced = self.logged_height < self.height;
        let is_overtaken = is_forced && self.route == Route::Logged;
        let find_exit = |nonce| self.forced_exits.get(&(sender, nonce)).filter(|_| is_overtaken);
        let is_shared = nonce < next_nonce && find_exit(nonce) == Some(&true);
        let advances =
            nonce == next_nonce || (nonce > next_nonce && find_exit(nonce - 1).is_some());
        let ignores_nonce = is_exit && matches!(action, Action::Pay(_));
        let is_skipped = !ignores_nonce
            && self.retry_height.is_some()
            && self.skipped_nonce_ranges.contains_key(&(sender, nonce));
        if !is_shared && !ignores_nonce && !is_skipped {
            require(nonce >= next_nonce, "nonce_used")?;
            require(advances, "nonce_gap")?;
        }
        require(self.is_open || matches!(action, Action::Announce { .. }), "not_open")?;
        let id_nonce =
            if advances || is_skipped { nonce } else { self.withdrawals.get_substitute_nonce() };
        let is_copy = action.get_withdrawal().is_some_and(|it| self.has_used_connector(sender, it));
        let result = self.apply_action(sender, id_nonce, action, 0);
        if result.is_err() && !is_overtaken {
            return result;
        }
        if advances && nonce > next_nonce {
            self.skipped_nonce_ranges.insert((sender, next_nonce), nonce);
        }
        let new_nonce = if advances { nonce.saturating_add(1) } else { next_nonce };
        self.get_account_mut(sender).nonce = new_nonce;
        let offset = i128::from(new_nonce - next_nonce) - i128::from(result.is_ok() && !is_copy);
        if offset != 0 {
            *self.nonce_offsets.entry(sender).or_default() += offset;
        }
        if is_shared {
            self.forced_exits.remove(&(sender, nonce));
        } else if is_exit && is_forced {
            *self.forced_exits.entry((sender, nonce)).or_default() |= advances;
        }
        result
    }

    fn skip_action(&mut self, signed: SignedAction) -> RuleResult {
        let is_recent = |height: &BaseHeight| {
            // Settlement's schedule is ahead of the imports.
            *height <= self.height
                && self.logged_height <= height.add_blocks(self.parameters.inclusion_timeout)
        };
        let is_allowed = self.route == Route::Logged
            && self.schedule.takeover_heights.iter().any(is_recent)
            && self.has_account(&signed.sender)
            && self.get_account(&signed.sender).nonce == signed.nonce;
        require(is_allowed, "invalid_skip")?;
        require(signed.verify_signature(&self.network_id), "invalid_signature")?;
        let SignedAction { sender, nonce, action, .. } = signed;
        require(self.clone().apply_action(sender, nonce, action, 0).is_err(), "invalid_skip")?;
        self.get_account_mut(sender).nonce = nonce.saturating_add(1);
        *self.nonce_offsets.entry(sender).or_default() += 1;
        Ok(())
    }

    /// A transfer also pays `extra_fee`.
    fn apply_action(
        &mut self,
        sender: Address,
        nonce: u64,
        action: Action,
        extra_fee: u64,
    ) -> RuleResult {
        self.check_quota(Kind::from_action(&action))?;
        match action {
            Action::Transfer { recipient, amount } => {
                self.transfer_funds(sender, recipient, amount, extra_fee)?
            }
            Action::Withdraw(withdrawal) => {
                self.create_withdrawal((sender, nonce), *withdrawal, None)?
            }
            Action::Redeem { vault_indexes } => self.redeem_vaults(sender, &vault_indexes)?,
            Action::Join(application) => self.queue_member(sender, *application, None)?,
            Action::JoinWithProof { application, key_proof, root_proof } => {
                self.queue_member(sender, *application, Some((key_proof, *root_proof)))?
            }
            Action::Leave => self.give_notice(sender)?,
            Action::ReleaseStake => self.release_stake(sender)?,
            Action::BondWatcher { endpoint } => self.bond_watcher(sender, &endpoint)?,
            Action::Announce { endpoint } => self.record_announcement(&sender, &endpoint)?,
            Action::Pay(payment) => self.execute_payment(sender, nonce, *payment, extra_fee)?,
        }
        Ok(())
    }

    /// Returns the height against which the executing operation expires.
    fn get_execution_height(&self) -> BaseHeight {
        let height = if self.route == Route::Logged { self.logged_height } else { self.height };
        self.retry_height.unwrap_or(height)
    }

    fn get_account_mut(&mut self, address: Address) -> &mut Account {
        let account = self.get_account(&address);
        self.changed_accounts.entry(address).or_insert(account)
    }

    fn debit_account(&mut self, address: Address, amount: u64) -> RuleResult {
        require(self.get_account(&address).balance >= amount, "insufficient_balance")?;
        self.get_account_mut(address).balance -= amount;
        Ok(())
    }

    /// An `amount` of zero creates no account.
    fn credit_account(&mut self, address: Address, amount: u64) {
        if amount > 0 {
            self.get_account_mut(address).balance += amount;
        }
    }

    fn open_if_funded(&mut self) {
        self.is_open = self.unfunded_allocation == 0
            && self.members.claimants.values().all(|claimant| claimant.unfunded_stake == 0);
    }
}

fn require(condition: bool, error_code: &'static str) -> RuleResult {
    condition.then_some(()).ok_or(error_code)
}

fn verify_signatures(signatures: &[(Address, Signature)], digest: Digest) -> RuleResult {
    let is_valid =
        |(signer, signature): &(Address, _)| signer.verify_signature(&digest.0, signature);
    require(signatures.par_iter().all(is_valid), "invalid_signature")
}
