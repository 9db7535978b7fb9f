//! The entries for a takeover or the end of forced progress, when the replica adopts the settled
//! ledger. Earlier entries stay, and each account whose balance changes gets one more.

use std::collections::BTreeSet;
use std::ops::Range;

use tovana_ledger::statement::{BalanceChange, Cause, EntryKind, SegmentEntries};
use tovana_ledger::{FEE_ACCOUNT, Queries};
use tovana_protocol::base::{Tag, TransactionPosition};
use tovana_protocol::{Address, BaseHeight, Operation, Segment};
use tovana_state::{Overlay, Tree};

use crate::StoreError;
use crate::chain::Chain;
use crate::segment::{CheckedSegment, HashedSegment};

/// State keys are hashes, so the accounts to compare come from what executed in another order.
#[derive(Default)]
struct Accounts(BTreeSet<Address>);

/// `run` holds the entries from the end of `unsettled` up to the import that ends forced progress.
pub fn record_resumption(
    chain: &Chain,
    unsettled: Range<u64>,
    run: &mut [SegmentEntries],
    logged: &Overlay,
    resumed: &Tree,
) -> Result<(), StoreError> {
    let mut accounts = Accounts::default();
    for index in unsettled.start..unsettled.end + run.len() as u64 {
        match index.checked_sub(unsettled.end) {
            Some(offset) => accounts.insert_entries(&run[offset as usize]),
            None => accounts.insert_entries(&chain.index.access(|it| it.read_statements(index))?),
        }
        match chain.log.read_segment(index)? {
            Segment::Operations(operations) => accounts.insert_operations(&operations),
            Segment::Import(height) => accounts.insert_block(chain, height)?,
        }
    }
    if let Some(entries) = run.last_mut() {
        entries.append(accounts.compare_balances(logged, resumed));
    }
    Ok(())
}

/// Returns the entries of the base blocks that settlement has imported beyond the log, and indexes
/// their operations.
pub fn record_takeover(
    chain: &Chain,
    segment_index: u64,
    logged: Tree,
    settled: &Tree,
) -> Result<SegmentEntries, StoreError> {
    let (mut accounts, mut entries) = (Accounts::default(), SegmentEntries::default());
    let heights = logged.get_imported_height().next().0..=settled.get_imported_height().0;
    let (mut overlay, mut posted) = (Overlay::new(logged), Vec::new());
    for height in heights.map(BaseHeight) {
        let import = CheckedSegment {
            hashed: HashedSegment::new(Segment::Import(height)),
            operations: Vec::new(),
        };
        entries.append(chain.executor.record_segment(
            &mut overlay,
            segment_index,
            &import,
            &mut posted,
        )?);
        accounts.insert_block(chain, height)?;
    }
    chain.index.access(|index| index.insert_posted_operations(&posted))?;
    accounts.insert_entries(&entries);
    entries.append(accounts.compare_balances(&overlay, settled));
    Ok(entries)
}

impl Accounts {
    fn compare_balances(&mut self, logged: &Overlay, adopted: &Tree) -> SegmentEntries {
        self.insert_creditors(logged);
        self.insert_creditors(adopted);
        let mut entries = SegmentEntries::default();
        for account in &self.0 {
            let (old, new) =
                (logged.get_account(account).balance, adopted.get_account(account).balance);
            if old != new {
                let change = BalanceChange::new(*account, EntryKind::Adjustment, new);
                let (credit, debit) = (new.saturating_sub(old), old.saturating_sub(new));
                entries.push(BalanceChange { credit, debit, ..change }, Cause::default());
            }
        }
        entries
    }

    fn insert_creditors(&mut self, ledger: &impl Queries) {
        self.0.insert(FEE_ACCOUNT);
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
