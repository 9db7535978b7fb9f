//! The ledger's rules: checkpoints, demands, prefixes, seals and the start of forced progress.

use crate::design::{AVAILABILITY_WINDOW, CUTOFF_AGE, Design, INCLUSION_TIMEOUT, MAX_RECEIPT_AGE};
use crate::design::{Trigger, VOID_AGE};

/// The honest watchers have the slots below this one.
pub const FAULTY_SLOT: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Header {
    pub segment_count: u8,
    /// How many of the posted exits the log imports.
    pub exit_count: u8,
    /// It differs in any field from the header of this length that honest nodes can download.
    pub is_fork: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub enum Availability {
    #[default]
    NotDemanded,
    Demanded,
    Posted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Checkpoint {
    pub header: Header,
    pub age: u8,
    pub availability: Availability,
    /// The longest shorter header whose data is posted.
    pub prefix: Option<Header>,
    pub is_attested: bool,
    /// Only a design with `has_prefix_slots` sets it.
    pub has_named_prefix: [bool; FAULTY_SLOT],
    /// Only a conditional seal waits for it.
    pub is_protected: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Seal {
    /// It applies to this many of the posted exits.
    pub exit_count: u8,
    /// Zero unless the seal is conditional.
    pub min_segment_count: u8,
}

/// An `index` is that of a pending checkpoint.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Transaction {
    Exit,
    Commit,
    Checkpoint(Header),
    Attestation { index: usize },
    Demand { index: usize },
    Data { index: usize },
    Prefix { index: usize, slot: usize, header: Header },
    Seal { slot: usize, seal: Seal },
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Schedule {
    pub is_era_3: bool,
    /// The number of exits that were posted before the commit.
    pub era_2_exit_count: u8,
    pub exit_ages: Vec<u8>,
    pub settled: Header,
    pub pending: Vec<Checkpoint>,
    pub seals: [Option<Seal>; FAULTY_SLOT + 1],
    pub is_forced: bool,
}

impl Schedule {
    pub fn get_admitted_header(&self) -> Header {
        self.get_start(self.pending.len())
    }

    pub fn get_start(&self, index: usize) -> Header {
        index.checked_sub(1).map_or(self.settled, |previous| self.pending[previous].header)
    }

    pub fn count_exits(&self, min_age: u8) -> u8 {
        let uncovered_ages = &self.exit_ages[usize::from(self.settled.exit_count)..];
        self.settled.exit_count + uncovered_ages.iter().filter(|age| **age >= min_age).count() as u8
    }

    /// Returns the age of the oldest exit that the settled log does not import.
    pub fn get_exit_age(&self) -> Option<u8> {
        self.exit_ages.get(usize::from(self.settled.exit_count)).copied()
    }

    pub fn allows_receipts(&self) -> bool {
        self.get_exit_age().is_none_or(|age| age <= MAX_RECEIPT_AGE)
    }

    pub fn is_exit_from_era_2(&self) -> bool {
        !self.is_era_3 || self.settled.exit_count < self.era_2_exit_count
    }

    fn is_exit_sealed(&self, design: &Design) -> bool {
        design.trigger == Trigger::Timeout
            || !self.is_era_3
            || (design.keeps_timeout_of_era_2 && self.is_exit_from_era_2())
            || self.seals.iter().flatten().any(|seal| seal.exit_count > self.settled.exit_count)
    }

    /// Returns `None` if the transaction has no effect.
    pub fn apply(&self, design: &Design, transaction: Transaction) -> Option<Self> {
        let mut next = self.clone();
        match transaction {
            Transaction::Exit => next.exit_ages.push(0),
            Transaction::Commit => {
                (next.is_era_3, next.era_2_exit_count) = (true, self.count_exits(0));
            }
            Transaction::Checkpoint(header) => next.admit_checkpoint(design, header)?,
            Transaction::Attestation { index } => {
                (self.pending[index].age > 0).then_some(())?;
                next.pending[..=index].iter_mut().for_each(|it| it.is_attested = true);
            }
            Transaction::Demand { index } => {
                let checkpoint = &mut next.pending[index];
                (checkpoint.availability == Availability::NotDemanded
                    && (1..AVAILABILITY_WINDOW).contains(&checkpoint.age))
                .then(|| checkpoint.availability = Availability::Demanded)?;
            }
            Transaction::Data { index } => {
                let checkpoint = next.get_demanded(index, self.pending[index].header)?;
                (checkpoint.availability, checkpoint.prefix) = (Availability::Posted, None);
                checkpoint.has_named_prefix = Default::default();
            }
            Transaction::Prefix { index, slot, header } => {
                next.accept_prefix(design, index, slot, header)?;
            }
            Transaction::Seal { slot, seal } => next.accept_seal(design, slot, seal)?,
        }
        (next != *self).then_some(next)
    }

    fn admit_checkpoint(&mut self, design: &Design, header: Header) -> Option<()> {
        let admitted = self.get_admitted_header();
        if header.segment_count <= admitted.segment_count || header.exit_count < admitted.exit_count
        {
            return None;
        }
        let is_protected = design.trigger == Trigger::ConditionalSeal
            && (!self.is_exit_sealed(design) || self.get_exit_age() <= Some(CUTOFF_AGE));
        // A longer checkpoint replaces one of the same block.
        self.pending.retain(|checkpoint| checkpoint.age > 0);
        self.pending.push(Checkpoint { header, is_protected, ..Checkpoint::default() });
        Some(())
    }

    /// Returns checkpoint `index` if it is demanded, and `header`'s log extends its start.
    fn get_demanded(&mut self, index: usize, header: Header) -> Option<&mut Checkpoint> {
        let start = self.get_start(index);
        let is_extension =
            header.segment_count > start.segment_count && (header.is_fork || !start.is_fork);
        let checkpoint = &mut self.pending[index];
        (is_extension && checkpoint.availability == Availability::Demanded).then_some(checkpoint)
    }

    fn accept_prefix(
        &mut self,
        design: &Design,
        index: usize,
        slot: usize,
        header: Header,
    ) -> Option<()> {
        let has_prefix_rule = design.has_prefix_rule && self.is_era_3;
        let checkpoint = self.get_demanded(index, header).filter(|_| has_prefix_rule)?;
        let posted_count = checkpoint.prefix.map_or(0, |prefix| prefix.segment_count);
        if !(posted_count + 1..checkpoint.header.segment_count).contains(&header.segment_count) {
            return None;
        }
        if design.has_prefix_slots
            && let Some(has_named_prefix) = checkpoint.has_named_prefix.get_mut(slot)
            && std::mem::replace(has_named_prefix, true)
        {
            return None;
        }
        checkpoint.prefix = Some(header);
        Some(())
    }

    fn accept_seal(&mut self, design: &Design, slot: usize, seal: Seal) -> Option<()> {
        let is_replacement = self.seals[slot].is_none_or(|stored| {
            seal.exit_count > stored.exit_count
                || seal.exit_count == stored.exit_count
                    && (design.accepts_older_seal
                        || seal.min_segment_count < stored.min_segment_count)
        });
        (self.is_era_3 && is_replacement && self.is_seal_valid(seal))
            .then(|| self.seals[slot] = Some(seal))
    }

    fn is_seal_valid(&self, seal: Seal) -> bool {
        seal.exit_count > self.settled.exit_count
            && seal.min_segment_count <= self.get_admitted_header().segment_count
    }

    /// Settles and voids checkpoints, and then starts forced progress if it is due.
    pub fn begin_block(&mut self, design: &Design) {
        let can_settle_early = self.allows_receipts() || !self.is_exit_sealed(design);
        self.pending.iter_mut().for_each(|checkpoint| checkpoint.age += 1);
        while let Some(&first) = self.pending.first() {
            match first.availability {
                Availability::Demanded if first.age >= VOID_AGE => {
                    self.pending.clear();
                    first.prefix.into_iter().for_each(|prefix| self.settle_header(prefix));
                }
                Availability::Demanded => break,
                _ if first.is_attested && can_settle_early => self.settle_first_checkpoint(),
                _ if first.age < AVAILABILITY_WINDOW => break,
                _ => self.settle_first_checkpoint(),
            }
        }
        for (index, age) in self.exit_ages.iter_mut().enumerate() {
            let is_covered = index < usize::from(self.settled.exit_count);
            *age = if is_covered { 0 } else { INCLUSION_TIMEOUT.min(*age + 1) };
        }
        self.seals = self.seals.map(|seal| seal.filter(|seal| self.is_seal_valid(*seal)));
        self.is_forced = self.get_exit_age() == Some(INCLUSION_TIMEOUT)
            && self.is_exit_sealed(design)
            && !self.pending.iter().any(|checkpoint| checkpoint.is_protected);
    }

    /// Ends forced progress, which has imported every exit.
    pub fn admit_takeover(&mut self) {
        self.settled.exit_count = self.count_exits(0);
        self.exit_ages.fill(0);
        (self.seals, self.is_forced) = Default::default();
    }

    fn settle_first_checkpoint(&mut self) {
        let first = self.pending.remove(0);
        self.settle_header(first.header);
    }

    fn settle_header(&mut self, header: Header) {
        self.settled = Header {
            segment_count: header.segment_count,
            exit_count: header.exit_count.max(self.settled.exit_count),
            is_fork: header.is_fork || self.settled.is_fork,
        };
    }
}
