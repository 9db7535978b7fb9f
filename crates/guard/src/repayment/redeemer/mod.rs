//! Decides, from the settled ledger alone, which Redeems to post on the base ledger. It does no I/O.

mod alternatives;

use tovana_ledger::Queries;
use tovana_ledger::schedule::{Mode, Progress};
use tovana_protocol::{
    Action, Address, Amount, AmountRedeem, BaseHeight, MAX_AMOUNT_REDEEM_VAULTS, MAX_REDEEM_VAULTS,
    NetworkId, Operation, SecretKey, SignedAction,
};

pub(crate) use self::alternatives::Redeem;
use self::alternatives::plan_alternatives;
use super::DrainPlan;
use super::free_vaults::{Criteria, FreeVault, FreeVaults};

/// The nonces or counters of one post, for far more vaults than the base ledger has room to claim.
const MAX_NONCE_COUNT: usize = 64;
/// After a post that stalled, the next has this many times fewer nonces and more alternatives.
const NONCE_COUNT_FACTOR: usize = 4;

/// The Redeems of one base transaction, in order.
pub(crate) enum RedeemPost {
    Alternatives(Vec<Redeem>),
    Amounts(Vec<AmountRedeem>),
}

impl RedeemPost {
    pub fn sign(self, network_id: &NetworkId, key: &SecretKey) -> Vec<Operation> {
        let sign_alternative = |Redeem { nonce, vault_indexes }| {
            SignedAction::sign(network_id, key, nonce, Action::Redeem { vault_indexes }).into()
        };
        let sign_amount =
            |redeem: AmountRedeem| Operation::RedeemAmount(redeem.sign(network_id, key).into());
        match self {
            Self::Alternatives(redeems) => redeems.into_iter().map(sign_alternative).collect(),
            Self::Amounts(redeems) => redeems.into_iter().map(sign_amount).collect(),
        }
    }
}

#[derive(Clone, Copy)]
enum Phase {
    Idle,
    /// The balance has covered a vault since `height`, and the account has done nothing.
    Waiting {
        nonce: u64,
        height: BaseHeight,
    },
    /// `end_nonce` is the account's nonce if all of the post executes.
    Posted {
        end_nonce: u64,
        height: Option<BaseHeight>,
    },
}

pub(crate) struct Redeemer {
    address: Address,
    /// How long a Redeem that the replica submitted may take to settle after its credit.
    grace_blocks: u32,
    vaults: FreeVaults,
    phase: Phase,
    nonce_count: usize,
    /// The part of the settled balance that the node's unsettled transfers spend.
    reserved_amount: Amount,
}

impl Redeemer {
    pub fn new(address: Address, grace_blocks: u32) -> Self {
        let vaults = FreeVaults::new(address);
        Self {
            address,
            grace_blocks,
            vaults,
            phase: Phase::Idle,
            nonce_count: MAX_NONCE_COUNT,
            reserved_amount: Amount::ZERO,
        }
    }

    pub fn set_drain_plan(&mut self, drain_plan: DrainPlan) {
        self.vaults.set_drain_plan(drain_plan);
    }

    pub fn set_reserved_amount(&mut self, amount: Amount) {
        self.reserved_amount = amount;
    }

    /// After a post, it returns none until `ledger` has imported the height of [`Self::record_post`].
    pub fn process_ledger(
        &mut self,
        ledger: &impl Queries,
        progress: Progress,
        criteria: &Criteria,
    ) -> Option<RedeemPost> {
        let account = ledger.get_account(&self.address);
        let waiting_height = match self.phase {
            Phase::Posted { height, .. }
                if height.is_none_or(|it| it > ledger.get_imported_height()) =>
            {
                return None;
            }
            Phase::Posted { end_nonce, .. } => {
                self.nonce_count = match account.nonce < end_nonce {
                    true => self.nonce_count.div_ceil(NONCE_COUNT_FACTOR),
                    false => MAX_NONCE_COUNT.min(self.nonce_count * NONCE_COUNT_FACTOR),
                };
                progress.height
            }
            Phase::Waiting { nonce, height } if nonce == account.nonce => height,
            Phase::Waiting { .. } | Phase::Idle => progress.height,
        };
        self.vaults.update(ledger);
        let is_due = progress.mode != Mode::Normal
            || progress.height.count_blocks_since(waiting_height) >= self.grace_blocks;
        let is_by_amount = ledger.get_config().rules.redeems_by_amount();
        let max_count = match (is_due, is_by_amount) {
            (false, _) => 1,
            (true, false) => self.nonce_count * MAX_REDEEM_VAULTS,
            (true, true) => MAX_NONCE_COUNT * MAX_AMOUNT_REDEEM_VAULTS,
        };
        let balance = account.balance.saturating_sub(self.reserved_amount);
        let selected = self.vaults.select_vaults(ledger, criteria, balance, max_count);
        if selected.is_empty() {
            self.phase = Phase::Idle;
            return None;
        }
        if !is_due {
            self.phase = Phase::Waiting { nonce: account.nonce, height: waiting_height };
            return None;
        }
        if is_by_amount {
            self.phase = Phase::Posted { end_nonce: account.nonce, height: None };
            let (counter, min_amount) =
                (ledger.get_redeem_counter(&self.address), criteria.get_min_vault_amount());
            return Some(RedeemPost::Amounts(plan_amount_redeems(
                &selected, counter, balance, min_amount,
            )));
        }
        let redeems = plan_alternatives(
            &self.vaults,
            ledger,
            criteria,
            &selected,
            account.nonce,
            self.nonce_count,
        );
        let end_nonce = redeems.last().map_or(account.nonce, |last| last.nonce + 1);
        self.phase = Phase::Posted { end_nonce, height: None };
        Some(RedeemPost::Alternatives(redeems))
    }

    pub fn record_post(&mut self, final_height: BaseHeight) {
        if let Phase::Posted { height, .. } = &mut self.phase {
            *height = Some(final_height);
        }
    }
}

/// The last one names all of `balance`, so that the ledger can substitute a larger vault.
fn plan_amount_redeems(
    selected: &[FreeVault],
    first_counter: u64,
    balance: Amount,
    min_substitute_amount: Amount,
) -> Vec<AmountRedeem> {
    let groups = selected.chunks(MAX_AMOUNT_REDEEM_VAULTS);
    let end_counter = first_counter + groups.len() as u64;
    let build_redeem = |(group, counter): (&[FreeVault], u64)| {
        let total =
            group.iter().map(|vault| vault.amount).fold(Amount::ZERO, Amount::saturating_add);
        let amount = if counter + 1 == end_counter { balance } else { total };
        let vault_indexes = group.iter().map(|vault| vault.get_index()).collect();
        AmountRedeem { counter, amount, vault_indexes, min_substitute_amount }
    };
    groups.zip(first_counter..).map(build_redeem).collect()
}
