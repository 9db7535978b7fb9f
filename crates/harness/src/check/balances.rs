//! Every credit and debit happened exactly once: each user's requests add up to its account.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use tovana_client::api::WithdrawalState;
use tovana_protocol::{Address, BaseHeight, OperationId, VaultIndex};

use super::deposits::find_confirmation_height;
use super::model::Account;
use super::{AuditedRun, Report};
use crate::audit::AccountAudit;

/// The ledger at the end of the run, as far as the history concerns it.
pub(super) struct FinalState {
    /// The last imported base block.
    pub base_height: BaseHeight,
    pub accounts: Vec<(Address, Account)>,
    pub withdrawals: BTreeMap<OperationId, WithdrawalState>,
    /// Later segments of the certified log have not executed, or a settled fork replaces them.
    pub segment_count: u64,
    /// The indexes of the segments that settlement skipped, or that a forced import overtook.
    pub displaced_segments: BTreeSet<u64>,
    /// The error code of each operation that failed, by position.
    pub failures: BTreeMap<(u64, u64), &'static str>,
    /// The fees that each account paid into the fee account.
    pub paid_fees: HashMap<Address, u64>,
    /// Each account's nonce minus the number of its actions that took effect.
    pub nonce_offsets: HashMap<Address, i128>,
    /// The indexes of the registered vaults.
    pub vault_indexes: HashSet<VaultIndex>,
    /// The operators that were slashed for conflicting votes.
    pub equivocators: HashSet<Address>,
}

impl From<&AccountAudit> for Account {
    fn from(audit: &AccountAudit) -> Self {
        Self { balance: audit.balance.0, nonce: audit.nonce }
    }
}

/// What the recorded operations did to one account.
#[derive(Clone, Copy, Default)]
struct Change {
    /// Before fees, which depend on the order of execution.
    balance: i128,
    max_fees: u64,
    action_count: u64,
}

/// `executed` holds the ids of the recorded operations that took effect.
pub(super) fn check_balances(
    run: &AuditedRun,
    state: &FinalState,
    executed: HashSet<OperationId>,
    report: &mut Report,
) {
    let changes = compute_changes(run, state, executed);
    let members: HashSet<_> = run.ledger.members.iter().map(|member| member.address).collect();
    let audited_fees =
        state.accounts.iter().filter_map(|(address, _)| state.paid_fees.get(address));
    let fee_total: u64 = state.paid_fees.values().sum();
    report.add_measurement("side_fee_total", fee_total);
    report.add_measurement(
        "unrecorded_sender_fee_total",
        fee_total.saturating_sub(audited_fees.sum()),
    );
    for (address, account) in &state.accounts {
        // Only the replay knows a member's fees, rewards and redemptions.
        if members.contains(address) {
            continue;
        }
        let change = changes.get(address).copied().unwrap_or_default();
        let initial_balance = run.initial_balances.get(address).copied().unwrap_or_default();
        let paid_fees = state.paid_fees.get(address).copied().unwrap_or_default();
        report.require(
            paid_fees <= change.max_fees,
            format_args!(
                "{address} paid {paid_fees} in fees, but owes at most {}",
                change.max_fees
            ),
        );
        let expected = i128::from(initial_balance.0) + change.balance - i128::from(paid_fees);
        report.require(
            i128::from(account.balance) == expected,
            format_args!(
                "P1/P2: {address} holds {}, but its history adds up to {expected}",
                account.balance
            ),
        );
        let nonce_offset = state.nonce_offsets.get(address).copied().unwrap_or_default();
        report.require(
            i128::from(account.nonce) == i128::from(change.action_count) + nonce_offset,
            format_args!(
                "P2: {address} has nonce {}, but executed {} actions",
                account.nonce, change.action_count
            ),
        );
    }
}

fn compute_changes(
    run @ &AuditedRun { evidence, chain, .. }: &AuditedRun,
    state: &FinalState,
    mut executed: HashSet<OperationId>,
) -> HashMap<Address, Change> {
    let mut changes = HashMap::<Address, Change>::new();
    let fees = run.get_fees();
    let mut debit = |sender, amount: i128, max_fee: u64| {
        let change = changes.entry(sender).or_default();
        change.balance -= amount;
        change.max_fees += max_fee;
        change.action_count += 1;
    };
    // A client may record one operation twice, by retrying it.
    let mut seen_ids = HashSet::new();
    let mut credits = Vec::new();
    for transfer in &evidence.transfers {
        if executed.remove(&transfer.id) {
            // It may add an account and an idempotency key.
            let max_fee = fees.transfer_fee.0 + 2 * fees.record_fee.0;
            debit(transfer.sender, transfer.amount.0.into(), max_fee);
            credits.push((transfer.recipient, transfer.amount));
        }
    }
    for record in &evidence.withdrawals {
        let Some(request) = record.request.as_ref().filter(|request| seen_ids.insert(request.id))
        else {
            continue;
        };
        let total = i128::from(request.withdrawal.amount.0) + i128::from(request.withdrawal.fee.0);
        match state.withdrawals.get(&request.id) {
            Some(WithdrawalState::Refunded) => {
                debit(record.sender, 0, fees.refund_fee.0 + fees.record_fee.0)
            }
            Some(_) => debit(record.sender, total, fees.record_fee.0),
            None => {}
        }
    }
    for deposit in &evidence.deposits {
        if find_confirmation_height(chain, deposit).is_some_and(|it| it <= state.base_height) {
            credits.push((deposit.recipient, deposit.amount));
        }
    }
    for (recipient, amount) in credits {
        changes.entry(recipient).or_default().balance += i128::from(amount.0);
    }
    changes
}
