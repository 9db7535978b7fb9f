//! Statement entries: every change of a balance, with its cause. They are not part of the state.
//!
//! The rules report each [`BalanceChange`] to their host. [`record_segment`] executes a segment,
//! and adds to each change the operation or base transaction that caused it.

mod recorder;

use alloc::boxed::Box;
use alloc::string::String;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_protocol::base::{OutputKey, Txid};
use tovana_protocol::{Address, Amount, Operation, OperationId, Segment, SignedAction};

pub use self::recorder::record_segment;

/// New variants go last, because nodes store the encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    Transfer,
    Deposit,
    Withdrawal,
    /// A withdrawal that was posted on the base ledger. It debits nothing if it had executed before.
    Exit,
    /// The base payment of the account's withdrawal. It does not change the balance.
    Payout,
    /// A withdrawal that was not paid.
    Refund,
    /// The amount and fee of a withdrawal that the account paid on the base ledger.
    Reimbursement,
    /// Vaults that were assigned to the account, or whose assignment ended unpaid.
    Redeem,
    Stake,
    Bond,
    /// A challenge reward, premium, rollover fee or forfeited bond.
    Reward,
    /// A fee that is no part of another entry, or a member's share of the collected fees.
    Fees,
    /// The difference that settlement's order of execution made, when forced progress ended.
    Adjustment,
}

/// `balance` is the previous balance plus `credit`, less `debit` and `fee`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct BalanceChange {
    pub account: Address,
    pub kind: EntryKind,
    pub credit: Amount,
    pub debit: Amount,
    pub fee: Amount,
    pub balance: Amount,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Cause {
    /// The other account of a transfer.
    pub counterparty: Option<Address>,
    /// The base key that a withdrawal pays.
    pub destination: Option<OutputKey>,
    /// Any text that the sender signed. Empty if there is none.
    pub reference: String,
    /// The sender's nonce. An exit that did not use its account's nonce has a unique one from 2^52
    /// on. A payout or refund has that of its withdrawal.
    pub nonce: Option<u64>,
    /// The operation in the log, which has a receipt.
    pub operation_id: Option<OperationId>,
    pub txid: Option<Txid>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub change: BalanceChange,
    pub cause: Cause,
}

/// The entries of one segment, without what the segment itself says about its transfers.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct SegmentEntries(Vec<Record>);

#[derive(Debug, BorshSerialize, BorshDeserialize)]
enum Record {
    /// The sender's entry and the recipient's.
    Transfer {
        operation_index: u16,
        fee: Amount,
        balances: [Amount; 2],
    },
    Other(Box<Entry>),
}

impl core::fmt::Display for EntryKind {
    fn fmt(&self, formatter: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

impl BalanceChange {
    /// Returns a change of zero.
    pub fn new(account: Address, kind: EntryKind, balance: Amount) -> Self {
        let [credit, debit, fee] = [Amount::ZERO; 3];
        Self { account, kind, credit, debit, fee, balance }
    }

    /// Returns `None` if the amounts are inconsistent.
    pub fn get_previous_balance(&self) -> Option<Amount> {
        Amount::checked_sum([self.balance, self.debit, self.fee])?.checked_sub(self.credit)
    }
}

impl Cause {
    fn describe_action(&mut self, account: Address, signed: &SignedAction) {
        let select_other =
            |(recipient, _)| if account == recipient { signed.sender } else { recipient };
        self.counterparty = signed.action.get_transfer().map(select_other);
        self.reference = signed.action.get_reference().into();
        self.nonce.get_or_insert(signed.nonce);
    }
}

impl SegmentEntries {
    pub fn push(&mut self, change: BalanceChange, cause: Cause) {
        self.0.push(Record::Other(Box::new(Entry { change, cause })));
    }

    pub fn append(&mut self, later: Self) {
        self.0.extend(later.0);
    }

    /// Lists the entries that are not those of a transfer in the segment.
    pub fn list_other_entries(&self) -> impl Iterator<Item = &Entry> {
        self.0.iter().filter_map(|record| match record {
            Record::Transfer { .. } => None,
            Record::Other(entry) => Some(&**entry),
        })
    }

    /// Returns the entries of `account`, or of all accounts, each with its index among all.
    /// Returns `None` if they were not recorded from `segment`.
    pub fn expand(self, segment: &Segment, account: Option<Address>) -> Option<Vec<(u32, Entry)>> {
        let is_selected = |address| account.is_none_or(|account| account == address);
        let (mut entries, mut indexes) = (Vec::new(), 0..);
        for record in self.0 {
            match record {
                Record::Other(entry) => {
                    let index = indexes.next()?;
                    entries.extend(is_selected(entry.change.account).then_some((index, *entry)));
                }
                Record::Transfer { operation_index, fee, balances } => {
                    let bytes = segment.get_operations().get(usize::from(operation_index))?;
                    let Ok(Operation::Signed(signed)) = Operation::decode(bytes) else {
                        return None;
                    };
                    let changes = build_transfer_changes(&signed, fee, balances)?;
                    for (change, index) in changes.into_iter().zip(&mut indexes) {
                        if is_selected(change.account) {
                            let operation_id = Some(OperationId::from_encoded(bytes));
                            let mut cause = Cause { operation_id, ..Cause::default() };
                            cause.describe_action(change.account, &signed);
                            entries.push((index, Entry { change, cause }));
                        }
                    }
                }
            }
        }
        Some(entries)
    }
}

fn build_transfer_changes(
    signed: &SignedAction,
    fee: Amount,
    [sender_balance, recipient_balance]: [Amount; 2],
) -> Option<[BalanceChange; 2]> {
    let (recipient, amount) = signed.action.get_transfer()?;
    let sent = BalanceChange::new(signed.sender, EntryKind::Transfer, sender_balance);
    let received = BalanceChange::new(recipient, EntryKind::Transfer, recipient_balance);
    Some([
        BalanceChange { debit: amount, fee, ..sent },
        BalanceChange { credit: amount, ..received },
    ])
}
