//! Takes acknowledged blocks from a journal without the engine, which starts only with a quorum.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use commonware_codec::DecodeExt as _;
use commonware_consensus::Viewable as _;
use commonware_runtime::Supervisor as _;
use tovana_protocol::{CertifiedHeader, Header, Segment};

use super::blocks::BlockId;
use super::clock::EngineClock;
use super::context::Context;
use super::convert::{Finalization, to_certificate, to_finalization};
use super::journal::{self, JournalEntry, RecordKind, Sections};
use super::storage::{Storage, describe_failure};
use super::{Block, Operator};
use crate::chain::Chain;
use crate::sync::{SyncError, commit_segments};
use crate::{Failure, StoreError, run_blocking};

/// What the journal of one epoch held when it was opened.
pub struct JournalContents {
    /// This operator's votes, and the certificates that it saw.
    pub entries: Vec<JournalEntry>,
    blocks: BTreeMap<BlockId, Block>,
}

impl JournalContents {
    /// Leaves out the blocks of views below `min_view`.
    pub async fn read(
        context: &Context,
        storage: &Storage,
        min_view: u64,
    ) -> Result<Self, Failure> {
        let sections = Arc::clone(&storage.sections);
        let context =
            context.child("recovery").into_engine_context(EngineClock::default(), sections);
        let entries = Sections::read_entries(context).await.map_err(describe_failure)?;
        let mut records = storage.records.clone();
        records.retain(|record| record.kind == RecordKind::Block && record.view >= min_view);
        let decode_blocks = move || {
            let blocks = records.into_iter().filter_map(|record| {
                let block = Block::decode(record.payload).ok()?;
                Some((BlockId { view: record.view, digest: block.get_digest() }, block))
            });
            blocks.collect()
        };
        Ok(Self { entries, blocks: run_blocking(decode_blocks).await })
    }

    /// Commits the final blocks that the log lost, or had not reached before a crash.
    pub async fn commit_final_blocks(&self, chain: &Arc<Chain>) -> Result<(), StoreError> {
        let finalizations = self.entries.iter().filter_map(|entry| match entry {
            JournalEntry::Finalization(finalization) => Some((finalization.view(), finalization)),
            _ => None,
        });
        for finalization in BTreeMap::from_iter(finalizations).into_values() {
            self.commit_finalization(chain, finalization).await?;
        }
        Ok(())
    }

    /// Commits the blocks whose certificates appear in checkpoints. Returns only if the disk fails.
    pub async fn commit_checkpointed_blocks(&self, chain: &Arc<Chain>) -> StoreError {
        let mut certificates = chain.posted_certificates.subscribe();
        loop {
            let Ok(certified) = certificates.recv().await else { continue };
            let finalization = to_finalization(&certified, &chain.get_view().committee);
            if let Some(finalization) = finalization
                && let Err(error) = self.commit_finalization(chain, &finalization).await
            {
                return error;
            }
        }
    }

    async fn commit_finalization(
        &self,
        chain: &Arc<Chain>,
        finalization: &Finalization,
    ) -> Result<(), StoreError> {
        let view = chain.get_view();
        let head_view = view.get_head_in_epoch().map_or(0, |head| head.header.view);
        let id = BlockId::new(finalization.view(), finalization.proposal.payload);
        let blocks = self.list_ancestry(id, |header| header.view > head_view);
        let (Some((last, ancestors)), Some(certificate)) =
            (blocks.split_last(), to_certificate(finalization))
        else {
            return Ok(());
        };
        let certified = CertifiedHeader { header: last.header.clone(), certificate };
        let ancestors = ancestors.iter().flat_map(|block| block.segments.clone()).collect();
        match commit_segments(chain, &view, certified, ancestors, last.list_segments()).await {
            Err(SyncError::Store(error)) => return Err(error),
            Err(error) => {
                tracing::debug!(view = id.view, %error, "cannot commit a journaled block")
            }
            Ok(()) => {}
        }
        Ok(())
    }

    /// Lists the operations after the first `segment_count` segments, up to the last block that this
    /// operator voted to finalize or saw finalized. That block descends from every earlier final one.
    fn list_voted_operations(&self, segment_count: u64) -> Vec<Vec<u8>> {
        let proposals = self.entries.iter().filter_map(|entry| match entry {
            JournalEntry::Finalize(vote) => Some(&vote.proposal),
            JournalEntry::Finalization(finalization) => Some(&finalization.proposal),
            _ => None,
        });
        let ids = proposals.map(|proposal| BlockId::new(proposal.view(), proposal.payload));
        let Some(id) = ids.filter(|id| self.blocks.contains_key(id)).max() else {
            return Vec::new();
        };
        let blocks = self.list_ancestry(id, |header| header.segment_count > segment_count);
        let segments = blocks.iter().flat_map(|block| &block.segments).map(|it| &it.segment);
        segments.flat_map(Segment::get_operations).cloned().collect()
    }

    /// Lists block `id` and its stored ancestors while `is_included` holds, oldest first.
    fn list_ancestry(&self, id: BlockId, is_included: impl Fn(&Header) -> bool) -> Vec<&Block> {
        let get_parent = |child: &&Block| self.blocks.get(&BlockId::from_parent(&child.header));
        let ancestry = std::iter::successors(self.blocks.get(&id), get_parent);
        let mut blocks: Vec<_> = ancestry.take_while(|block| is_included(&block.header)).collect();
        blocks.reverse();
        blocks
    }
}

/// Lists the operations that may have receipts, and that the log lost in a takeover.
pub async fn list_dropped_operations(
    context: &Context,
    operator: &Operator,
    directory: &Path,
) -> Result<Vec<Vec<u8>>, Failure> {
    let (takeovers, mut operations) = (operator.chain.list_takeover_headers(), Vec::new());
    for (journal_epoch, _) in journal::list_epochs(directory).map_err(describe_failure)? {
        if let Some(takeover) = takeovers.iter().find(|header| header.epoch >= journal_epoch) {
            let storage = Storage::open(operator, directory, journal_epoch).await?;
            let context = context.child("dropped").with_attribute("epoch", journal_epoch);
            let contents = JournalContents::read(&context, &storage, 0).await?;
            operations.extend(contents.list_voted_operations(takeover.segment_count));
        }
    }
    Ok(operations)
}
