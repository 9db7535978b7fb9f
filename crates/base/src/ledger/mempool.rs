//! Unconfirmed transactions as a graph, and the order in which they get block space.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap, HashSet};
use std::sync::OnceLock;

use bitcoin::{OutPoint, Txid};

use super::candidate::Candidate;
use super::chain::list_spent_outpoints;
use crate::{BLOCK_SLOT_COUNT, FeeBand, FeeMarket};

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub candidate: Candidate,
    /// The order of admission. A parent's is below its children's.
    pub sequence: u64,
}

/// A transaction together with its ancestors that have no slot yet, parents first.
struct Chunk {
    txids: Vec<Txid>,
    fee_rate: u64,
}

#[derive(Default)]
pub(crate) struct Mempool {
    entries: HashMap<Txid, Entry>,
    spenders: BTreeMap<OutPoint, Txid>,
    byte_count: usize,
    next_sequence: u64,
    /// Every node asks for it after each block, so it is computed once per change.
    fee_bands: OnceLock<Vec<FeeBand>>,
}

impl Mempool {
    pub fn count_transactions(&self) -> usize {
        self.entries.len()
    }

    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    pub fn get(&self, txid: &Txid) -> Option<&Candidate> {
        self.entries.get(txid).map(|entry| &entry.candidate)
    }

    pub fn get_spender(&self, outpoint: &OutPoint) -> Option<Txid> {
        self.spenders.get(outpoint).copied()
    }

    /// Iterates in no particular order.
    pub fn list_entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }

    pub fn insert(&mut self, candidate: Candidate) {
        self.next_sequence += 1;
        self.restore(Entry { candidate, sequence: self.next_sequence });
    }

    pub fn restore(&mut self, entry: Entry) {
        let Candidate { txid, transaction, byte_count, .. } = &entry.candidate;
        self.spenders.extend(list_spent_outpoints(transaction).map(|outpoint| (outpoint, *txid)));
        self.byte_count += byte_count;
        self.fee_bands.take();
        self.entries.insert(*txid, entry);
    }

    /// Leaves the descendants, so the caller must confirm the transaction or remove them too.
    pub fn remove(&mut self, txid: &Txid) -> Option<Entry> {
        let entry = self.entries.remove(txid)?;
        for outpoint in list_spent_outpoints(&entry.candidate.transaction) {
            self.spenders.remove(&outpoint);
        }
        self.byte_count -= entry.candidate.byte_count;
        self.fee_bands.take();
        Some(entry)
    }

    pub fn remove_with_descendants(&mut self, txid: Txid) -> Vec<Entry> {
        self.list_descendants(&[txid]).iter().filter_map(|txid| self.remove(txid)).collect()
    }

    /// Removes everything, and returns it parents first.
    pub fn drain(&mut self) -> Vec<Candidate> {
        let mut entries: Vec<_> = std::mem::take(self).entries.into_values().collect();
        entries.sort_unstable_by_key(|entry| entry.sequence);
        entries.into_iter().map(|entry| entry.candidate).collect()
    }

    /// Counts `txid` and its unconfirmed ancestors.
    pub fn count_ancestors(&self, txid: Txid) -> usize {
        self.build_chunk(txid, &HashSet::new()).txids.len()
    }

    /// Returns the best fee per slot of any package that would confirm `txid`.
    pub fn compute_package_rate(&self, txid: Txid) -> u64 {
        let (descendants, selected) = (self.list_descendants(&[txid]), HashSet::new());
        let rates = descendants.iter().map(|txid| self.build_chunk(*txid, &selected).fee_rate);
        rates.max().unwrap_or(0)
    }

    /// Returns the transactions of the next block, parents first.
    pub fn select_block(&self) -> Vec<Txid> {
        self.select_chunks(BLOCK_SLOT_COUNT).into_iter().flat_map(|chunk| chunk.txids).collect()
    }

    /// Returns all transactions in the order in which blocks would take them.
    pub fn linearize(&self) -> Vec<Txid> {
        self.select_chunks(usize::MAX).into_iter().flat_map(|chunk| chunk.txids).collect()
    }

    pub fn get_fee_market(&self, tip_height: u32) -> FeeMarket {
        let bands = self.fee_bands.get_or_init(|| {
            let chunks = self.select_chunks(FeeMarket::SLOT_COUNT);
            let to_band = |chunks: &[Chunk]| FeeBand {
                fee_rate: chunks[0].fee_rate,
                slot_count: chunks.iter().map(|chunk| chunk.txids.len()).sum(),
            };
            chunks.chunk_by(|left, right| left.fee_rate == right.fee_rate).map(to_band).collect()
        });
        FeeMarket { tip_height, bands: bands.clone() }
    }

    /// Fills `slot_count` slots, each time with the chunk that pays most per slot, oldest first.
    fn select_chunks(&self, slot_count: usize) -> Vec<Chunk> {
        let rank = |txid: Txid, selected: &HashSet<Txid>| {
            (self.build_chunk(txid, selected).fee_rate, Reverse(self.entries[&txid].sequence), txid)
        };
        let (mut chunks, mut selected) = (Vec::new(), HashSet::new());
        let mut queue: BinaryHeap<_> = self.entries.keys().map(|id| rank(*id, &selected)).collect();
        while selected.len() < slot_count
            && let Some((fee_rate, _, txid)) = queue.pop()
        {
            let chunk = self.build_chunk(txid, &selected);
            let is_stale = chunk.txids.is_empty() || chunk.fee_rate != fee_rate;
            if is_stale || chunk.txids.len() > slot_count - selected.len() {
                continue;
            }
            selected.extend(&chunk.txids);
            for descendant in self.list_descendants(&chunk.txids) {
                if !selected.contains(&descendant) {
                    queue.push(rank(descendant, &selected));
                }
            }
            chunks.push(chunk);
        }
        chunks
    }

    fn build_chunk(&self, txid: Txid, selected: &HashSet<Txid>) -> Chunk {
        let mut members = BTreeMap::new();
        let mut stack = vec![txid];
        while let Some(txid) = stack.pop() {
            if let Some(Entry { candidate, sequence }) = self.entries.get(&txid)
                && !selected.contains(&txid)
                && members.insert(*sequence, candidate).is_none()
            {
                stack.extend(&candidate.parents);
            }
        }
        let fee = members.values().fold(0u64, |total, member| total.saturating_add(member.fee));
        // A child pays for its parents, but a parent's fee does not buy a slot for its child.
        let own_fee = members.values().next_back().map_or(0, |last| last.fee);
        let fee_rate = own_fee.min(fee / members.len().max(1) as u64);
        Chunk { txids: members.values().map(|member| member.txid).collect(), fee_rate }
    }

    /// Includes `roots`.
    fn list_descendants(&self, roots: &[Txid]) -> HashSet<Txid> {
        let (mut descendants, mut stack) = (HashSet::new(), roots.to_vec());
        while let Some(txid) = stack.pop() {
            if descendants.insert(txid) {
                let outputs = OutPoint { txid, vout: 0 }..=OutPoint { txid, vout: u32::MAX };
                stack.extend(self.spenders.range(outputs).map(|(_, child)| *child));
            }
        }
        descendants
    }
}
