//! The entries for the end of forced progress, when the replica adopts settlement's order of
//! execution. Earlier entries stay, and each account whose balance changes gets one more.

use std::collections::BTreeSet;
use std::ops::Range;

use tovana_ledger::statement::{BalanceChange, Cause, EntryKind, SegmentEntries};
use tovana_ledger::{FEE_ACCOUNT, Queries};
use tovana_protocol::base::{Tag, TransactionPosition};
use tovana_protocol::{Address, BaseHeight, Operation, Segment};
use tovana_state::{Overlay, Tree};

use crate::StoreError;
use crate::chain::Chain;

/// State keys are hashes, so the accounts to compare come from what executed in another order.
struct Accounts(BTreeSet<Address>);

/// `run` holds the entries from the end of `unsettled` up to the import that ends forced progress.
pub fn append_adjustments(
    chain: &Chain,
    unsettled: Range<u64>,
    run: &mut [SegmentEntries],
    logged: &Overlay,
    resumed: &Tree,
) -> Result<(), StoreError> {
    let mut accounts = Accounts([FEE_ACCOUNT].into());
    accounts.insert_creditors(logged);
    accounts.insert_creditors(resumed);
    for index in unsettled.start..unsettled.end + run.len() as u64 {
        match index.checked_sub(unsettled.end) {
            Some(offset) => accounts.insert_entries(&run[offset as usize]),
            None => accounts.insert_entries(&chain.index.read_statements(index)?),
        }
        match chain.log.read_segment(index)? {
            Segment::Operations(operations) => accounts.insert_operations(&operations),
            Segment::Import(height) => accounts.insert_block(chain, height)?,
        }
    }
    let Some(entries) = run.last_mut() else { return Ok(()) };
    for account in accounts.0 {
        let (old, new) =
            (logged.get_account(&account).balance, resumed.get_account(&account).balance);
        if old != new {
            let change = BalanceChange::new(account, EntryKind::Adjustment, new);
            let (credit, debit) = (new.saturating_sub(old), old.saturating_sub(new));
            entries.push(BalanceChange { credit, debit, ..change }, Cause::default());
        }
    }
    Ok(())
}

impl Accounts {
    fn insert_creditors(&mut self, ledger: &impl Queries) {
        self.0.extend(ledger.list_members().map(|record| record.member.address));
        self.0.extend(ledger.list_members().filter_map(|record| record.challenger));
        self.0.extend(ledger.list_pending_withdrawals().map(|pending| pending.id.sender));
    }

    fn insert_entries(&mut self, entries: &SegmentEntries) {
        self.0.extend(entries.list_other_entries().map(|entry| entry.change.account));
    }

    fn insert_operations(&mut self, operations: &[Vec<u8>]) {
        for operation in operations.iter().flat_map(|bytes| Operation::decode(bytes)) {
            match operation {
                Operation::Signed(signed) => {
                    self.0.insert(signed.sender);
                    self.0.extend(signed.action.get_transfer().map(|(recipient, _)| recipient));
                }
                Operation::RegisterVault(certificate) => {
                    self.0.extend([certificate.vault.recipient])
                }
                _ => {}
            }
        }
    }

    fn insert_block(&mut self, chain: &Chain, height: BaseHeight) -> Result<(), StoreError> {
        let mut position = TransactionPosition { height, index: 1 };
        while let Some(transaction) = chain.executor.base.get_finalized_transaction(position)? {
            match Tag::from_transaction(&transaction) {
                Some(Tag::Operations(operations)) => self.insert_operations(&operations),
                Some(Tag::Payout { payer, .. }) => self.0.extend([payer]),
                _ => {}
            }
            position.index += 1;
        }
        Ok(())
    }
}
