//! The import of one finalized base block, in bounded steps.
//!
//! For each transaction, the ledger first looks for inputs that it watches (vaults, claim
//! connectors and withdrawal connectors), then acts on the tag. After the last transaction it
//! runs the timeouts that are due and updates the seats. A step does at most one thing that touches
//! every member, so its cost does not depend on the size of the transaction or of the state.

use alloc::boxed::Box;
use core::cell::OnceCell;
use core::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::base::{Tag, Transaction, TransactionPosition, Txid};
use tovana_protocol::{BaseHeight, MAX_SEGMENT_OPERATIONS};
use tovana_state::Store;

use crate::cost::{MAX_DUE_TASKS, MAX_POSTED_COST, compute_posted_cost};
use crate::ledger::Route;
use crate::schedule::{self, BlockContext};
use crate::storage::{FORCED_IMPORT_COUNT, IMPORTED_HEIGHT, ROSTERS_BY_HEIGHT};
use crate::{Config, Event, Host, Ledger, LedgerError, Origin};

/// The most inputs that one step looks up, or Payout payments that it records.
const SLICE_LENGTH: usize = 32;

/// The most deposit outputs of one transaction that count, and the most payments that are kept for
/// a later withdrawal. It bounds the steps and the state that one base transaction can cause.
const MAX_TAG_ITEMS: usize = 256;

/// The next step of an import. No other step may run until the import is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ImportCursor {
    origin: Origin,
    pub(crate) position: TransactionPosition,
    transaction_count: u32,
    phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Phase {
    Inputs {
        input_index: u32,
    },
    Tag {
        item_index: u32,
    },
    /// A posted operation after the first of a metered import, with the cost of the earlier ones.
    Posted {
        item_index: u32,
        cost: u64,
    },
    /// The end of a metered import, after `task_count` due tasks.
    Due {
        task_count: u32,
    },
}

/// An imported transaction with its tag parsed.
pub(crate) struct TaggedTransaction {
    pub position: TransactionPosition,
    pub transaction: Transaction,
    pub tag: Option<Tag>,
    txid: OnceCell<Txid>,
}

impl TaggedTransaction {
    pub fn get_txid(&self) -> Txid {
        *self.txid.get_or_init(|| self.transaction.compute_txid())
    }
}

impl<S: Store, H: Host> Ledger<'_, S, H> {
    /// Runs every step of an import.
    pub fn import_block(&mut self, origin: Origin, height: BaseHeight) -> Result<(), LedgerError> {
        let mut cursor = self.start_import(origin, height)?;
        while let Some(next) = self.step_import(cursor) {
            cursor = next;
        }
        Ok(())
    }

    /// One step: begins the import of the block after the last imported one.
    pub fn start_import(
        &mut self,
        origin: Origin,
        height: BaseHeight,
    ) -> Result<ImportCursor, LedgerError> {
        let expected = IMPORTED_HEIGHT.get(self.store).next();
        if height != expected {
            return Err(LedgerError::ImportOutOfOrder { height, expected });
        }
        IMPORTED_HEIGHT.set(self.store, &height);
        schedule::begin_block(self.store, &self.config.parameters, height);
        let lifetime = self.config.parameters.certificate_lifetime;
        if self.config.rules.tolerates_outages() {
            self.count_forced_import(origin);
        } else if let Some(expired) = height.0.checked_sub(lifetime.saturating_add(1)) {
            ROSTERS_BY_HEIGHT.remove(self.store, &BaseHeight(expired));
        }
        let is_by_height = self.config.rules.settles_imports_by_height();
        Ok(ImportCursor {
            origin: if is_by_height { Origin::ForcedImport(height) } else { origin },
            // The coinbase spends nothing, and the base node alone chooses its outputs.
            position: TransactionPosition { height, index: 1 },
            transaction_count: self.host.count_transactions(height),
            phase: Phase::Inputs { input_index: 0 },
        })
    }

    fn count_forced_import(&mut self, origin: Origin) {
        let count = FORCED_IMPORT_COUNT.get(self.store);
        self.request_retry_pass(origin, count > 0);
        match (origin, count) {
            (Origin::ForcedImport(_), _) => FORCED_IMPORT_COUNT.set(self.store, &(count + 1)),
            (Origin::Segment(_), 0) => {}
            (Origin::Segment(_), _) => FORCED_IMPORT_COUNT.set(self.store, &0),
        }
    }

    /// One step. Returns `None` when the import is done.
    pub fn step_import(&mut self, mut cursor: ImportCursor) -> Option<ImportCursor> {
        let position = cursor.position;
        if position.index >= cursor.transaction_count {
            return self.step_block_end(cursor);
        }
        let cached = self.current_transaction.take().filter(|cached| cached.position == position);
        let tagged = cached.or_else(|| self.read_tagged_transaction(position));
        let next_phase = tagged.as_ref().and_then(|tagged| match cursor.phase {
            Phase::Inputs { input_index } => self.scan_inputs(tagged, input_index as usize),
            Phase::Tag { item_index } => self.apply_tag(cursor.origin, tagged, item_index as usize),
            Phase::Posted { item_index, cost } => {
                self.step_posted(cursor.origin, tagged, item_index as usize, cost)
            }
            Phase::Due { .. } => None,
        });
        if let Some(phase) = next_phase {
            cursor.phase = phase;
            self.current_transaction = tagged;
        } else {
            if let Some(tagged @ TaggedTransaction { transaction, tag, .. }) = &tagged {
                schedule::meter_transaction(self.store, position.height, transaction, tag.as_ref());
                self.observe_commit(tagged);
            }
            cursor.phase = Phase::Inputs { input_index: 0 };
            cursor.position.index += 1;
        }
        Some(cursor)
    }

    /// Runs one due task, or else ends the import.
    fn step_block_end(&mut self, cursor: ImportCursor) -> Option<ImportCursor> {
        let height = cursor.position.height;
        if self.config.rules.meters_settlement() {
            let task_count = match cursor.phase {
                Phase::Due { task_count } => task_count,
                _ => 0,
            };
            if task_count < MAX_DUE_TASKS
                && let Some(added_count) = (self.run_due_task(height).then_some(1))
                    .or_else(|| self.retry_deferred_actions(cursor.origin, task_count))
            {
                let task_count = task_count + added_count;
                return Some(ImportCursor { phase: Phase::Due { task_count }, ..cursor });
            }
        } else if self.expire_next_withdrawal(height) {
            return Some(cursor);
        }
        self.update_seats(height);
        self.start_committed_era(height);
        None
    }

    pub(crate) fn read_tagged_transaction(
        &mut self,
        position: TransactionPosition,
    ) -> Option<TaggedTransaction> {
        let transaction = self.host.read_transaction(position)?;
        let tag = schedule::decode_tag(self.store, self.config, position.height, &transaction);
        Some(TaggedTransaction { position, transaction, tag, txid: OnceCell::new() })
    }

    /// Handles the first watched input of a slice. Each handler removes what it matched, and one
    /// input may match several times, so the next step starts at the same input.
    fn scan_inputs(&mut self, tagged: &TaggedTransaction, start: usize) -> Option<Phase> {
        let input_count = tagged.transaction.inputs.len();
        let (slice, is_sweep) = (get_slice(start, input_count), self.is_sweep(tagged));
        for input_index in slice.clone() {
            let outpoint = tagged.transaction.inputs[input_index].previous_output;
            if self.handle_vault_spend(&tagged.transaction, input_index, is_sweep)
                || self.handle_claim_connector_spend(outpoint)
                || self.handle_verdict_spend(tagged, input_index)
                || self.handle_connector_spend(outpoint, tagged, input_index)
            {
                return Some(Phase::Inputs { input_index: input_index as u32 });
            }
        }
        if slice.end < input_count {
            Some(Phase::Inputs { input_index: slice.end as u32 })
        } else {
            tagged.tag.is_some().then_some(Phase::Tag { item_index: 0 })
        }
    }

    /// Applies the tag's item at `index`, and returns the phase of the next one.
    fn apply_tag(
        &mut self,
        origin: Origin,
        tagged: &TaggedTransaction,
        index: usize,
    ) -> Option<Phase> {
        if index == 0 {
            self.update_schedule(tagged);
        }
        let (next_index, item_count) = match tagged.tag.as_ref()? {
            &Tag::Deposit { vault_count, .. } => {
                let vault_count = MAX_TAG_ITEMS.min(vault_count.into());
                if index < vault_count {
                    self.record_deposit(tagged, tagged.transaction.outputs.get(index)?, index);
                }
                (index + 1, vault_count)
            }
            &Tag::Payout { payer, payment_count } => {
                let payment_count = MAX_TAG_ITEMS.min(payment_count.into());
                let slice = get_slice(index, payment_count);
                slice.clone().for_each(|index| self.record_payout(payer, tagged, index));
                (slice.end, payment_count)
            }
            Tag::Sweep { .. } => (index + 1, self.step_sweep(tagged, index)?),
            Tag::Operations(_) => return self.step_posted(origin, tagged, index, 0),
            _ => {
                self.apply_single_step_tag(tagged);
                return None;
            }
        };
        (next_index < item_count).then_some(Phase::Tag { item_index: next_index as u32 })
    }

    /// Executes the posted operation at `index`. The earlier ones have cost `cost`.
    fn step_posted(
        &mut self,
        origin: Origin,
        tagged: &TaggedTransaction,
        index: usize,
        mut cost: u64,
    ) -> Option<Phase> {
        let Some(Tag::Operations(operations)) = &tagged.tag else { return None };
        let (bytes, is_metered) = (operations.get(index)?, self.config.rules.meters_settlement());
        cost += compute_posted_cost(bytes);
        if is_metered && cost > MAX_POSTED_COST {
            return None;
        }
        cost += self.execute_posted(origin, tagged.position, bytes);
        let item_index = index as u32 + 1;
        let phase =
            if is_metered { Phase::Posted { item_index, cost } } else { Phase::Tag { item_index } };
        (index + 1 < operations.len().min(MAX_SEGMENT_OPERATIONS)).then_some(phase)
    }

    fn update_schedule(&mut self, tagged: &TaggedTransaction) {
        let Some(tag) = &tagged.tag else { return };
        let Config { network_id, parameters, .. } = self.config;
        let committee = schedule::find_ledger_committee(self.store, self.store, tag);
        let (height, ledger_committee) = (tagged.position.height, committee.as_ref());
        let block = BlockContext { network_id, parameters, height, ledger_committee };
        let missing_count = self.count_missing_segments(tag);
        let verify = |signer: &_, message: &_, signature: &_| {
            self.host.verify_signature(signer, message, signature)
        };
        // Anyone can write any tag, and a refused one is a no-op.
        if schedule::observe_tag(self.store, &block, &tagged.transaction, tag, verify).is_ok() {
            self.account_for_posting(&tagged.transaction, tag, missing_count);
        }
    }

    fn apply_single_step_tag(&mut self, tagged: &TaggedTransaction) {
        match &tagged.tag {
            Some(Tag::Claim { .. }) => self.record_claim(tagged),
            Some(Tag::Challenge { claim_root, bond }) => {
                self.record_challenge(tagged, *claim_root, bond);
            }
            Some(Tag::LeaseRenewal(renewal)) => self.renew_lease(renewal, tagged.position.height),
            _ => {}
        }
    }

    /// Returns the cost of the transaction that the operation read.
    fn execute_posted(
        &mut self,
        origin: Origin,
        position: TransactionPosition,
        bytes: &[u8],
    ) -> u64 {
        let Ok(operation) = self.config.rules.decode_operation(bytes) else { return 0 };
        let result = self.dispatch_logged(origin, Route::BaseTransaction, &operation);
        self.defer_exit(position, &operation, &result);
        let error_code = result.err().map(|error| error.get_code().into());
        let operation = Box::new(operation);
        self.host.emit_event(Event::PostedOperation { position, operation, error_code });
        self.proof_cost
    }
}

fn get_slice(start: usize, item_count: usize) -> Range<usize> {
    start..item_count.min(start.saturating_add(SLICE_LENGTH))
}
