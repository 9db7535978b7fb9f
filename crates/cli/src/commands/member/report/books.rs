//! Turns the histories of a node's coins and side account into a report. It does no I/O.
//!
//! The capital comes from the present state of both ledgers, and its sources from their histories.
//! So an entry that is missing or misread shows as an unexplained difference.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;

use serde::Serialize;
use tovana_client::api::{EntryKind, StatementEntry};
use tovana_node::treasury::{CoinEntry, CoinFlow, Holding, Location, Treasury, UnreportedPayment};
use tovana_protocol::base::Txid;
use tovana_protocol::{Address, Amount, BaseHeight};

/// The first side entry and the first base block after an instant.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Boundary {
    pub cursor: u64,
    pub base_height: BaseHeight,
}

/// Signed sums by item. Costs and outflows are negative.
pub type Sums = BTreeMap<String, i128>;

#[derive(Serialize)]
pub struct Report {
    pub address: Address,
    /// The last block that `capital` reflects.
    pub base_height: BaseHeight,
    pub capital: Vec<Holding>,
    pub period: Range<Boundary>,
    pub income: Sums,
    pub net_income: i128,
    pub base_ledger: Movements,
    pub side_ledger: Movements,
    pub reconciliation: Reconciliation,
    pub unreported_payments: Vec<UnreportedPayment>,
}

/// The node's balance on one ledger during the period.
#[derive(Default, Serialize)]
pub struct Movements {
    pub opening: i128,
    pub changes: Sums,
    pub closing: i128,
}

/// Covers the node's whole life. `capital` is the sum of the other fields.
#[derive(Serialize)]
pub struct Reconciliation {
    pub contributions: i128,
    pub income: i128,
    /// Slashing and charges. No ledger entry gives their dates.
    pub stake_losses: i128,
    pub unexplained: i128,
    pub capital: i128,
}

/// Relative to the period.
#[derive(Clone, Copy, PartialEq)]
enum Timing {
    Before,
    During,
    After,
}

pub struct Books {
    treasury: Treasury,
    period: Range<Boundary>,
    totals: Totals,
}

#[derive(Default)]
struct Totals {
    base_ledger: Movements,
    side_ledger: Movements,
    period_income: Sums,
    lifetime_income: i128,
    contributions: i128,
    /// Each Payout's height, and its credit less what it paid.
    payouts: HashMap<Txid, (BaseHeight, i128)>,
    own_deposits: HashSet<Txid>,
    uncredited_deposits: i128,
    channel_bonds: i128,
    /// What was locked, less what was released.
    staked: i128,
    /// What the statement shows as redeemed, less what was repaid.
    redeemed: i128,
    last_adjustment: Option<Timing>,
}

impl Timing {
    fn from_position<T: Ord>(position: T, period: Range<T>) -> Self {
        match (position < period.start, position < period.end) {
            (true, _) => Self::Before,
            (false, true) => Self::During,
            (false, false) => Self::After,
        }
    }
}

impl Movements {
    fn add_change(&mut self, timing: Timing, item: impl ToString, change: i128) {
        match timing {
            Timing::Before => self.opening += change,
            Timing::During => add_to_sum(&mut self.changes, item, change),
            Timing::After => return,
        }
        self.closing += change;
    }
}

impl Totals {
    fn add_income(&mut self, timing: Timing, item: impl ToString, change: i128) {
        self.lifetime_income += change;
        if timing == Timing::During {
            add_to_sum(&mut self.period_income, item, change);
        }
    }

    fn credit_deposit(&mut self, txid: Option<Txid>, amount: i128) {
        match txid.is_some_and(|txid| self.own_deposits.contains(&txid)) {
            true => self.uncredited_deposits -= amount,
            false => self.contributions += amount,
        }
    }
}

impl Books {
    pub fn open(mut treasury: Treasury, period: Range<Boundary>, genesis_balance: Amount) -> Self {
        let coin_entries = std::mem::take(&mut treasury.coin_entries);
        let mut books = Self { treasury, period, totals: Totals::default() };
        coin_entries.into_iter().for_each(|entry| books.record_coin_entry(entry));
        let (totals, genesis_balance) = (&mut books.totals, i128::from(genesis_balance.0));
        totals.side_ledger.add_change(Timing::Before, "genesis", genesis_balance);
        totals.contributions += genesis_balance;
        for &(txid, amount) in &books.treasury.stake_deposits {
            totals.staked += i128::from(amount.0);
            totals.credit_deposit(Some(txid), amount.0.into());
        }
        books
    }

    fn get_block_timing(&self, height: BaseHeight) -> Timing {
        Timing::from_position(height, self.period.start.base_height..self.period.end.base_height)
    }

    fn record_coin_entry(&mut self, CoinEntry { txid, height, flow, change }: CoinEntry) {
        let (timing, totals) = (self.get_block_timing(height), &mut self.totals);
        totals.base_ledger.add_change(timing, flow, change);
        match flow {
            CoinFlow::Received | CoinFlow::Sent => totals.contributions += change,
            CoinFlow::Payouts => drop(totals.payouts.insert(txid, (height, change))),
            CoinFlow::Deposits => {
                totals.own_deposits.insert(txid);
                totals.uncredited_deposits -= change;
            }
            CoinFlow::Disputes | CoinFlow::DemandsAndLeases | CoinFlow::BaseFees => {
                totals.add_income(timing, flow, change);
            }
            CoinFlow::ChannelBonds => totals.channel_bonds -= change,
            CoinFlow::Repayments => totals.redeemed -= change,
        }
    }

    pub fn record_side_entry(
        &mut self,
        StatementEntry { cursor, change, cause, .. }: &StatementEntry,
    ) {
        let timing =
            Timing::from_position(*cursor, self.period.start.cursor..self.period.end.cursor);
        let (totals, fee) = (&mut self.totals, i128::from(change.fee.0));
        let net = i128::from(change.credit.0) - i128::from(change.debit.0);
        let item = match change.kind {
            EntryKind::Transfer if net < 0 => CoinFlow::Sent.to_string(),
            EntryKind::Transfer => CoinFlow::Received.to_string(),
            kind => kind.to_string(),
        };
        totals.side_ledger.add_change(timing, item, net);
        totals.side_ledger.add_change(timing, "side_fees", -fee);
        totals.add_income(timing, "side_fees", -fee);

        let is_stake_excess =
            || self.treasury.stake_deposits.iter().any(|(txid, _)| Some(*txid) == cause.txid);
        match change.kind {
            EntryKind::Transfer | EntryKind::Withdrawal | EntryKind::Exit | EntryKind::Refund => {
                totals.contributions += net;
            }
            EntryKind::Deposit if !is_stake_excess() => totals.credit_deposit(cause.txid, net),
            EntryKind::Deposit | EntryKind::Stake | EntryKind::Bond => totals.staked -= net,
            EntryKind::Reimbursement => {
                match cause.txid.and_then(|txid| totals.payouts.get_mut(&txid)) {
                    Some((_, margin)) => *margin += net,
                    // Anyone can name this node as the payer of a Payout.
                    None => totals.contributions += net,
                }
            }
            EntryKind::Reward => totals.add_income(timing, "rewards", net),
            EntryKind::Fees => totals.add_income(timing, "fee_share", net),
            EntryKind::Adjustment => {
                totals.add_income(timing, "adjustments", net);
                totals.last_adjustment = Some(timing);
            }
            EntryKind::Redeem => totals.redeemed -= net,
            EntryKind::Payout => {}
        }
    }

    pub fn close(mut self) -> Report {
        // An adjustment that adds or undoes a Redeem only moves capital into or out of vaults.
        if let Some(timing) = self.totals.last_adjustment {
            let change = sum_holdings(&self.treasury.assignments) - self.totals.redeemed;
            self.totals.add_income(timing, "adjustments", change);
        }
        let mut capital = self.close_payouts();
        capital.extend(self.list_holdings());
        let capital = merge_holdings(capital);
        let Self { treasury, period, totals } = self;
        let Totals { contributions, lifetime_income: income, .. } = totals;
        let stake_losses = sum_holdings(&treasury.membership.stake_parts) - totals.staked;
        let total = sum_holdings(&capital);
        let unexplained = total - contributions - income - stake_losses;
        Report {
            address: treasury.membership.address,
            base_height: treasury.base_height,
            capital,
            period,
            net_income: totals.period_income.values().sum(),
            income: totals.period_income,
            base_ledger: totals.base_ledger,
            side_ledger: totals.side_ledger,
            reconciliation: Reconciliation {
                contributions,
                income,
                stake_losses,
                unexplained,
                capital: total,
            },
            unreported_payments: treasury.unreported_payments,
        }
    }

    /// Books the margin of each imported Payout as income, and returns the others.
    fn close_payouts(&mut self) -> Vec<Holding> {
        let mut fronted = Vec::new();
        for (height, margin) in std::mem::take(&mut self.totals.payouts).into_values() {
            if height > self.treasury.membership.imported_height {
                let next_step = "becomes credit, with its fees, once that block is final";
                let holding = Holding::new(Location::Fronted, clamp_amount(-margin), next_step);
                fronted.push(holding.with_due_height(height));
            } else {
                let item = if margin < 0 { "uncredited_payouts" } else { "withdrawal_fees" };
                self.totals.add_income(self.get_block_timing(height), item, margin);
            }
        }
        fronted
    }

    fn list_holdings(&self) -> impl Iterator<Item = Holding> {
        let Treasury { membership, assignments, coins, spare_coins, .. } = &self.treasury;
        let spare_coins = *spare_coins.min(coins);
        let [deposits, bonds] =
            [self.totals.uncredited_deposits, self.totals.channel_bonds].map(clamp_amount);
        let undated = [
            (Location::Coins, spare_coins, "can be taken out with `member send-base`"),
            (Location::Coins, coins.saturating_sub(spare_coins), "is needed for the node's duties"),
            (Location::Deposited, deposits, "becomes credit or stake once it is final"),
            (Location::Credit, membership.balance, "can be taken out with `member send`"),
            (Location::ChannelBonds, bonds, "becomes coins as each channel closes"),
        ];
        let undated = undated.map(|(location, amount, step)| Holding::new(location, amount, step));
        undated.into_iter().chain(assignments.iter().chain(&membership.stake_parts).cloned())
    }
}

/// Sorts by location and due height, and joins holdings that differ only in their amounts.
fn merge_holdings(holdings: Vec<Holding>) -> Vec<Holding> {
    let mut sums = BTreeMap::<_, Amount>::new();
    for Holding { location, amount, due_height, next_step } in holdings {
        let sum = sums.entry((location, due_height.is_none(), due_height, next_step)).or_default();
        *sum = sum.saturating_add(amount);
    }
    sums.retain(|_, amount| *amount != Amount::ZERO);
    let build_holding = |((location, _, due_height, next_step), amount)| Holding {
        location,
        amount,
        due_height,
        next_step,
    };
    sums.into_iter().map(build_holding).collect()
}

fn sum_holdings(holdings: &[Holding]) -> i128 {
    holdings.iter().map(|holding| i128::from(holding.amount.0)).sum()
}

/// A negative holding is an error of the books, which then shows as unexplained.
fn clamp_amount(value: i128) -> Amount {
    Amount(value.try_into().unwrap_or(0))
}

fn add_to_sum(sums: &mut Sums, item: impl ToString, change: i128) {
    if change != 0 {
        *sums.entry(item.to_string()).or_default() += change;
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tovana_ledger::BalanceChange;
    use tovana_protocol::SecretKey;

    use super::*;

    #[test]
    fn an_adjustment_that_undoes_a_redeem_is_no_income() {
        let address = SecretKey::from_seed([1; 32]).get_address();
        let treasury = json!({
            "membership": {
                "address": address, "balance": 107, "imported_height": 0, "next_epoch_height": 0,
            },
            "segment_count": 0, "assignments": [], "stake_deposits": [], "base_height": 0,
            "coins": 0, "spare_coins": 0, "coin_entries": [],
        });
        let period = Boundary::default()..Boundary::default();
        let mut books = Books::open(serde_json::from_value(treasury).unwrap(), period, Amount(100));
        for (kind, credit, debit) in [(EntryKind::Redeem, 0, 100), (EntryKind::Adjustment, 107, 0)]
        {
            let (credit, debit) = (Amount(credit), Amount(debit));
            let change =
                BalanceChange { credit, debit, ..BalanceChange::new(address, kind, credit) };
            books.record_side_entry(&StatementEntry {
                cursor: 0,
                timestamp_ms: 0,
                change,
                cause: Default::default(),
            });
        }
        let Reconciliation { income, unexplained, .. } = books.close().reconciliation;
        assert_eq!((income, unexplained), (7, 0));
    }
}
