//! What an epoch keeps on disk. The log holds everything that outlives the epoch.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use super::Operator;
use super::journal::{Journal, Record, Sections};
use crate::{Failure, run_blocking};

pub struct Storage {
    pub journal: Arc<Journal>,
    pub sections: Arc<Sections>,
    /// What the journal held when it was opened.
    pub records: Vec<Record>,
}

impl Storage {
    pub async fn open(operator: &Operator, directory: &Path, epoch: u64) -> Result<Self, Failure> {
        let sync_seconds = operator.chain.metrics.journal_sync_seconds.0.clone();
        let participation = Arc::clone(&operator.participation);
        let record_sync = move |duration: Duration| {
            sync_seconds.observe(duration.as_secs_f64());
            participation.record_sync(duration);
        };
        let (path, failure) = (directory.to_owned(), operator.failure.clone());
        let opened = run_blocking(move || Journal::open(&path, epoch, record_sync, failure)).await;
        let (journal, records) = opened.map_err(describe_failure)?;
        let journal = Arc::new(journal);
        let sections = Arc::new(Sections::new(Arc::clone(&journal), &records));
        Ok(Self { journal, sections, records })
    }
}

pub fn describe_failure(error: impl Display) -> Failure {
    Failure::Task { task: "consensus storage", reason: error.to_string() }
}
