//! Seeded schedules of appends, syncs, releases and power losses.
//!
//! A power loss keeps any subset of the sectors that were written since their file's last sync.

use std::collections::HashMap;

use rand::RngExt;
use tovana_simulation::{Coverage, Random, run_schedules};

use super::*;

const SECTOR_BYTES: usize = 512;
const STEP_COUNT: usize = 150;

struct Simulation {
    directory: tempfile::TempDir,
    files: Files,
    /// Each file's content when it was last synced.
    durable_contents: HashMap<PathBuf, Vec<u8>>,
    /// Every record that a restart may return, oldest first.
    records: Vec<Record>,
    synced_count: usize,
    view: u64,
    first_live_view: u64,
    random: Random,
}

impl Simulation {
    fn new(random: Random) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut simulation = Self {
            files: Files::open(directory.path()).unwrap().0,
            directory,
            durable_contents: HashMap::new(),
            records: Vec::new(),
            synced_count: 0,
            view: 1,
            first_live_view: 1,
            random,
        };
        simulation.record_closed_files();
        simulation
    }

    fn record_closed_files(&mut self) {
        for ClosedFile { path, .. } in &self.files.closed {
            self.durable_contents.insert(path.clone(), fs::read(path).unwrap());
        }
    }

    /// Most records have one length, so that stale ones line up with the end of new ones.
    fn append_record(&mut self) {
        self.view += self.random.random_range(0..2);
        let length = if self.random.random_bool(0.8) {
            1_000
        } else {
            self.random.random_range(8..FILE_BYTES)
        };
        let mut payload = vec![0; length];
        self.random.fill(&mut payload[..8]);
        let view = self.view.saturating_sub(self.random.random_range(0..3)).max(1);
        let record = Record { kind: RecordKind::Section, view, payload: payload.into() };
        let sequence = self.files.next_sequence;
        self.files.append(&record).unwrap();
        if self.files.next_sequence > sequence {
            self.record_closed_files();
        }
        self.records.push(record);
    }

    fn sync_files(&mut self) {
        self.files.sync().unwrap();
        self.synced_count = self.records.len();
        if let Some(OpenFile { summary: ClosedFile { path, .. }, .. }) = &self.files.open {
            self.durable_contents.insert(path.clone(), fs::read(path).unwrap());
        }
    }

    fn cut_power(&mut self) {
        let Some(path) = self.files.open.take().map(|file| file.summary.path) else { return };
        let mut content = fs::read(&path).unwrap();
        let mut durable = self.durable_contents.get(&path).cloned().unwrap_or_default();
        durable.resize(content.len(), 0);
        for (sector, old) in content.chunks_mut(SECTOR_BYTES).zip(durable.chunks(SECTOR_BYTES)) {
            if self.random.random_bool(0.2) {
                sector.copy_from_slice(old);
            }
        }
        fs::write(path, content).unwrap();
    }

    /// The live records must be a prefix of those appended, with every synced one.
    fn restart_and_check(&mut self, coverage: &Coverage) {
        let recovered;
        (self.files, recovered) = Files::open(self.directory.path()).unwrap();
        assert!(
            recovered.iter().all(|record| self.records.contains(record)),
            "a record is unknown"
        );
        let list_live = |records: &[Record]| -> Vec<Record> {
            records.iter().filter(|record| record.view >= self.first_live_view).cloned().collect()
        };
        let (live, appended) = (list_live(&recovered), list_live(&self.records));
        assert!(appended.starts_with(&live), "the live records are not a prefix");
        assert!(
            live.len() >= list_live(&self.records[..self.synced_count]).len(),
            "a synced record is lost"
        );
        coverage.record_case_if(live.len() < appended.len(), "lost unsynced record");
        coverage.record_case_if(recovered.first() != self.records.first(), "reused file");
        (self.synced_count, self.records) = (recovered.len(), recovered);
        self.record_closed_files();
    }
}

#[test]
fn a_power_loss_keeps_a_prefix_with_every_synced_record() {
    run_schedules(50..=300, &["lost unsynced record", "reused file"], |random, coverage| {
        let mut simulation = Simulation::new(random);
        for _ in 0..STEP_COUNT {
            match simulation.random.random_range(0..100) {
                0..80 => simulation.append_record(),
                80..87 => simulation.sync_files(),
                87..95 => {
                    simulation.first_live_view = simulation.view.saturating_sub(5).max(1);
                    simulation.files.release_below(simulation.first_live_view);
                }
                _ => {
                    simulation.cut_power();
                    simulation.restart_and_check(coverage);
                }
            }
        }
    });
}
