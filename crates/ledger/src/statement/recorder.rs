//! Executes a segment step by step, and turns what each step reports into entries.

use alloc::vec::Vec;

use tovana_protocol::base::{Transaction, TransactionPosition, Txid};
use tovana_protocol::{
    Address, Amount, BaseHeight, DepositPurpose, NetworkId, Operation, Segment, Signature,
    SignedAction,
};
use tovana_state::Store;

use super::{BalanceChange, Cause, Entry, EntryKind, Record, SegmentEntries};
use crate::{Event, FEE_ACCOUNT, Host, Ledger, Origin, Queries};

/// Collects the reports of one step.
struct RecordingHost<'a, H> {
    inner: &'a mut H,
    changes: Vec<BalanceChange>,
    /// Each with the number of changes before it.
    events: Vec<(usize, Event)>,
}

struct Recorder<'a, 'b, S, H> {
    ledger: Ledger<'a, S, RecordingHost<'b, H>>,
    entries: SegmentEntries,
    /// The fees of consecutive transfers, which make one entry.
    collected_fees: Option<BalanceChange>,
    /// A transaction takes many steps, and is hashed once.
    last_txid: Option<(TransactionPosition, Txid)>,
}

/// Executes `segment` on `store`. `operations` are its decoded operations, with `None` for each
/// that is known to fail.
pub fn record_segment(
    store: &mut impl Store,
    host: &mut impl Host,
    segment_index: u64,
    segment: &Segment,
    operations: &[Option<Operation>],
) -> SegmentEntries {
    let (config, origin) = (store.get_config(), Origin::Segment(segment_index));
    let mut host = RecordingHost { inner: host, changes: Vec::new(), events: Vec::new() };
    let (ledger, entries) = (Ledger::new(&config, store, &mut host), SegmentEntries::default());
    let mut recorder = Recorder { ledger, entries, collected_fees: None, last_txid: None };
    if let Segment::Import(height) = segment {
        recorder.record_import(origin, *height);
    }
    for (index, operation) in (0..).zip(operations) {
        if let Some(operation) = operation {
            recorder.record_operation(origin, index, operation);
        }
    }
    recorder.flush_fees();
    recorder.entries
}

impl<S: Store, H: Host> Recorder<'_, '_, S, H> {
    fn record_import(&mut self, origin: Origin, height: BaseHeight) {
        let mut next = self.ledger.start_import(origin, height).ok();
        for Entry { change, cause } in self.take_entries() {
            self.entries.push(change, cause);
        }
        while let Some(cursor) = next {
            next = self.ledger.step_import(cursor);
            let deposit_txid = self.find_swept_deposit(cursor.position);
            for Entry { change, cause } in self.take_entries() {
                let txid = deposit_txid.or(cause.txid).or_else(|| self.find_txid(cursor.position));
                self.entries.push(change, Cause { txid, ..cause });
            }
        }
    }

    fn record_operation(&mut self, origin: Origin, operation_index: u16, operation: &Operation) {
        if self.ledger.execute_logged(origin, operation).is_err() {
            return;
        }
        if let [sent, received, fees @ ..] = self.ledger.host.changes.as_slice()
            && (sent.kind, received.kind) == (EntryKind::Transfer, EntryKind::Transfer)
            && received.account != FEE_ACCOUNT
            && fees.iter().all(|change| change.account == FEE_ACCOUNT)
        {
            let balances = [sent.balance, received.balance];
            self.entries.0.push(Record::Transfer { operation_index, fee: sent.fee, balances });
            for &change in fees {
                let collected = self.collected_fees.map_or(Amount::ZERO, |it| it.credit);
                let credit = collected.saturating_add(change.credit);
                self.collected_fees = Some(BalanceChange { credit, ..change });
            }
            return self.ledger.host.changes.clear();
        }
        self.flush_fees();
        let (mut entries, operation_id) = (self.take_entries(), Some(operation.compute_id()));
        describe_operation(&mut entries, operation);
        for Entry { change, cause } in entries {
            self.entries.push(change, Cause { operation_id, ..cause });
        }
    }

    fn flush_fees(&mut self) {
        if let Some(change) = self.collected_fees.take() {
            self.entries.push(change, Cause::default());
        }
    }

    /// Returns the entries of the last step. An event describes changes that precede it.
    fn take_entries(&mut self) -> Vec<Entry> {
        let changes = self.ledger.host.changes.drain(..);
        let mut entries: Vec<_> =
            changes.map(|change| Entry { change, cause: Cause::default() }).collect();
        for (change_count, event) in core::mem::take(&mut self.ledger.host.events) {
            if let Some((account, kind, cause)) = apply_event(&mut entries[..change_count], event) {
                let balance = self.ledger.store.get_account(&account).balance;
                entries.push(Entry { change: BalanceChange::new(account, kind, balance), cause });
            }
        }
        entries
    }

    /// Returns the txid of the user's deposit if the last step credited it from the sweep at
    /// `position`. Input 0 of a sweep is its connector.
    fn find_swept_deposit(&mut self, position: TransactionPosition) -> Option<Txid> {
        self.ledger.host.events.iter().find(|(_, event)| {
            matches!(event, Event::DepositCredited { vault } if vault.purpose == DepositPurpose::Sweep)
        })?;
        Some(self.ledger.host.read_transaction(position)?.inputs.get(1)?.previous_output.txid)
    }

    /// Returns `None` for the steps after the block's last transaction.
    fn find_txid(&mut self, position: TransactionPosition) -> Option<Txid> {
        if self.last_txid.is_none_or(|(last_position, _)| last_position != position) {
            let transaction = self.ledger.host.read_transaction(position)?;
            self.last_txid = Some((position, transaction.compute_txid()));
        }
        self.last_txid.map(|(_, txid)| txid)
    }
}

/// Describes `entries`. Returns a further one if the event concerns an account, and has not changed
/// its balance.
fn apply_event(entries: &mut [Entry], event: Event) -> Option<(Address, EntryKind, Cause)> {
    match event {
        Event::DepositCredited { vault } => {
            find_last(entries, EntryKind::Deposit)?.cause.txid = Some(vault.outpoint.txid);
        }
        Event::WithdrawalCreated { id, withdrawal } => {
            let Entry { change, cause } = find_last(entries, EntryKind::Withdrawal)?;
            change.fee = change.debit.saturating_sub(withdrawal.amount);
            (change.debit, cause.destination) = (withdrawal.amount, Some(withdrawal.destination));
            cause.nonce = Some(id.nonce);
        }
        Event::WithdrawalRefunded { id, .. } => {
            find_last(entries, EntryKind::Refund)?.cause.nonce = Some(id.nonce);
        }
        Event::WithdrawalPaid { id, txid, .. } => {
            let cause = Cause { nonce: Some(id.nonce), txid: Some(txid), ..Cause::default() };
            if let Some(entry) = find_last(entries, EntryKind::Reimbursement) {
                entry.cause = Cause { counterparty: Some(id.sender), ..cause.clone() };
            }
            return Some((id.sender, EntryKind::Payout, cause));
        }
        Event::PostedOperation { operation, error_code, .. } => {
            describe_operation(entries, &operation);
            if let Operation::Signed(signed) = *operation
                && error_code.as_deref() == Some("duplicate_withdrawal")
            {
                let mut cause = Cause::default();
                cause.describe_action(signed.sender, &signed);
                return Some((signed.sender, EntryKind::Exit, cause));
            }
            find_last(entries, EntryKind::Withdrawal)?.change.kind = EntryKind::Exit;
        }
        _ => {}
    }
    None
}

fn find_last(entries: &mut [Entry], kind: EntryKind) -> Option<&mut Entry> {
    entries.iter_mut().rfind(|entry| entry.change.kind == kind)
}

fn describe_operation(entries: &mut [Entry], operation: &Operation) {
    let Operation::Signed(signed) = operation else { return };
    for Entry { change, cause } in entries {
        if change.account == signed.sender || change.kind == EntryKind::Transfer {
            cause.describe_action(change.account, signed);
        }
    }
}

impl<H: Host> Host for RecordingHost<'_, H> {
    fn count_transactions(&mut self, height: BaseHeight) -> u32 {
        self.inner.count_transactions(height)
    }

    fn read_transaction(&mut self, position: TransactionPosition) -> Option<Transaction> {
        self.inner.read_transaction(position)
    }

    fn verify_action(&mut self, network_id: &NetworkId, action: &SignedAction) -> bool {
        self.inner.verify_action(network_id, action)
    }

    fn verify_signature(
        &mut self,
        signer: &Address,
        message: &[u8],
        signature: &Signature,
    ) -> bool {
        self.inner.verify_signature(signer, message, signature)
    }

    fn emit_event(&mut self, event: Event) {
        self.inner.emit_event(event.clone());
        self.events.push((self.changes.len(), event));
    }

    fn record_change(&mut self, change: BalanceChange) {
        self.changes.push(change);
    }
}
