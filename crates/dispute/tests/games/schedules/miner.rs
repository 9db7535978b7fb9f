//! A hostile miner. It evicts, delays, reorders and reorganizes as it likes, and keeps one promise:
//! a valid honest move confirms by its deadline. The adversary wins every race within a block.

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tovana_dispute::{FinalizedChain, Move};
use tovana_simulation::{Coverage, Random};

use super::chain::{Entry, ModelChain};
use crate::support::PARAMETERS;

pub struct Miner {
    /// With their deadlines, parents first.
    honest_entries: Vec<(Entry, u32)>,
    hostile_entries: Vec<Entry>,
    /// The chance that a block takes an honest move before its deadline.
    honest_probability: f64,
    /// The chance that a block takes a hostile transaction that races no honest move.
    hostile_probability: f64,
    reorg_probability: f64,
    /// A planted bug: the blocks by which every honest deadline is too late.
    pub deadline_error_blocks: u32,
}

impl Miner {
    pub fn new(random: &mut Random) -> Self {
        let mut choose = |probabilities: &[f64]| *probabilities.choose(random).unwrap();
        Self {
            honest_entries: Vec::new(),
            hostile_entries: Vec::new(),
            honest_probability: choose(&[0.0, 0.0, 0.1, 1.0]),
            hostile_probability: choose(&[0.02, 0.3, 1.0]),
            reorg_probability: choose(&[0.0, 0.1, 0.5]),
            deadline_error_blocks: 0,
        }
    }

    pub fn submit_honest(&mut self, next_move: &Move) {
        let deadline = next_move.deadline.0 + self.deadline_error_blocks;
        self.honest_entries.push((Entry::new(next_move.transaction.clone()), deadline));
    }

    /// A node that has lost its state no longer rebroadcasts its earlier moves.
    pub fn evict_honest(&mut self) {
        self.honest_entries.clear();
    }

    pub fn submit_hostile(&mut self, transaction: bitcoin::Transaction) {
        self.hostile_entries.push(Entry::new(transaction));
    }

    /// The adversary reads the mempool.
    pub fn list_honest_entries(&self) -> impl Iterator<Item = &Entry> {
        self.honest_entries.iter().map(|(entry, _)| entry)
    }

    /// Adds one block, or replaces the last few by a branch that is one longer.
    pub fn extend_chain(
        &mut self,
        chain: &mut ModelChain,
        random: &mut Random,
        coverage: &Coverage,
    ) {
        let max_depth = PARAMETERS.get_finality_depth();
        let is_reorg = chain.is_active()
            && chain.get_tip_height() > 2 * max_depth
            && random.random_bool(self.reorg_probability);
        let depth = if is_reorg { random.random_range(1..=max_depth) } else { 0 };
        let removed = chain.remove_blocks(depth);
        for _ in 0..=depth {
            self.mine_block(chain, random, coverage);
        }
        let is_replaced = |old: &Entry| {
            let mut entries = chain.list_unfinalized_entries();
            entries.any(|(_, new)| new.txid == old.txid && new.transaction != old.transaction)
        };
        coverage.record_case_if(removed.iter().any(is_replaced), "replaced witness");

        let is_open = |entry: &Entry| {
            entry.list_spent_outpoints().all(|it| chain.find_spender(it).unwrap().is_none())
        };
        if chain.is_active() {
            self.honest_entries.retain(|(entry, _)| is_open(entry));
            self.hostile_entries.retain(is_open);
        }
    }

    /// Repeats, so that a transaction can follow its parent in one block.
    fn mine_block(&mut self, chain: &mut ModelChain, random: &mut Random, coverage: &Coverage) {
        chain.start_block();
        let height = chain.get_tip_height();
        let is_due = |deadline| deadline <= height || random.random_bool(self.honest_probability);
        let due_entries = select_entries(&self.honest_entries, is_due);
        self.hostile_entries.shuffle(random);
        loop {
            let is_race = |entry: &Entry| due_entries.iter().any(|due| due.conflicts_with(entry));
            let hostile = self.hostile_entries.iter().find(|entry| {
                chain.is_valid(entry)
                    && (is_race(entry) || random.random_bool(self.hostile_probability))
            });
            coverage.record_case_if(hostile.is_some_and(is_race), "front-run");
            let honest = due_entries.iter().copied().find(|entry| chain.is_valid(entry));
            let Some(entry) = hostile.or(honest) else { return };
            chain.append_entry(entry.clone());
        }
    }
}

fn select_entries(entries: &[(Entry, u32)], mut is_due: impl FnMut(u32) -> bool) -> Vec<&Entry> {
    entries.iter().filter(|(_, deadline)| is_due(*deadline)).map(|(entry, _)| entry).collect()
}
