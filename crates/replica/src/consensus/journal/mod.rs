//! One write-ahead log for an epoch's votes, certificates and blocks.
//!
//! Appending never waits for the disk. Instead, whatever would reveal a vote of this operator
//! waits: the vote until a sync covers it and all that came before it, and a certificate behind the
//! votes that it may contain. So a block costs two syncs, one for each vote, and they merge when
//! the disk is slow. Small records reach the writer's thread with the next vote, so that it wakes
//! only to sync.

mod files;
mod gate;
mod sections;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{fs, io};

use parking_lot::Mutex;

use self::files::Files;
pub use self::files::{Record, RecordKind};
pub use self::gate::GatedSender;
pub use self::sections::{BUFFER_BYTES, JournalEntry, Section, Sections, build_page_cache};
use crate::runtime::{self, Instant};
use crate::tasks::FailureSignal;

/// Past this, callers block until the disk catches up.
const MAX_QUEUED_BATCHES: usize = 1_024;
const MAX_BATCH_COMMANDS: usize = 32;
/// A record of this size goes to the writer at once, so that its write overlaps the block's checks.
const LARGE_RECORD_BYTES: usize = 64 * 1024;
const SLOW_SYNC_DURATION: Duration = Duration::from_millis(100);
const SYNC_DURATION_PER_PAUSE: u32 = 16;
const DIRECTORY_PREFIX: &str = "epoch-";

/// What an action waits for. Actions run in the order of their submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Barrier {
    /// Every record that was appended before it is durable.
    Records,
    /// The earlier actions have run.
    Actions,
}

type Action = Box<dyn FnOnce() + Send>;

enum Command {
    Append(Record),
    Run(Barrier, Action),
    ReleaseBelow(u64),
    Close,
}

pub struct Journal {
    batches: mpsc::SyncSender<Vec<Command>>,
    /// The commands that nothing waits for yet.
    batch: Mutex<Vec<Command>>,
    waiting_action_count: Arc<AtomicUsize>,
    writer: Option<runtime::Thread>,
}

impl Journal {
    /// Returns the stored records too, oldest first. Blocks the thread.
    pub fn open(
        directory: &Path,
        epoch: u64,
        record_sync: impl Fn(Duration) + Send + 'static,
        failure: FailureSignal,
    ) -> io::Result<(Self, Vec<Record>)> {
        let path = directory.join(format!("{DIRECTORY_PREFIX}{epoch}-journal-v1"));
        let (files, records) = Files::open(&path)?;
        let (batches, receiver) = mpsc::sync_channel(MAX_QUEUED_BATCHES);
        let write = async move {
            failure.check(execute_commands(files, receiver, record_sync).await.map_err(Into::into));
        };
        let writer = runtime::spawn_thread("journal", write)?;
        let (batch, waiting_action_count) = Default::default();
        Ok((Self { batches, batch, waiting_action_count, writer: Some(writer) }, records))
    }

    pub fn append(&self, record: Record) {
        self.submit_command(Command::Append(record));
    }

    /// Runs `action` at once or on the journal's thread, or never if the disk fails. It must not block.
    pub fn run_after(&self, barrier: Barrier, action: impl FnOnce() + Send + 'static) {
        if barrier == Barrier::Actions && self.waiting_action_count.load(Ordering::SeqCst) == 0 {
            return action();
        }
        let waiting_count = Arc::clone(&self.waiting_action_count);
        waiting_count.fetch_add(1, Ordering::SeqCst);
        let run_and_count = move || {
            action();
            waiting_count.fetch_sub(1, Ordering::SeqCst);
        };
        self.submit_command(Command::Run(barrier, Box::new(run_and_count)));
    }

    /// Allows the records of earlier views to be overwritten.
    pub fn release_below(&self, view: u64) {
        self.submit_command(Command::ReleaseBelow(view));
    }

    /// A writer that stopped has reported why, and the node is about to exit.
    fn submit_command(&self, command: Command) {
        let is_urgent = match &command {
            Command::Append(record) => record.payload.len() >= LARGE_RECORD_BYTES,
            Command::ReleaseBelow(_) => false,
            Command::Run(..) | Command::Close => true,
        };
        let mut batch = self.batch.lock();
        batch.push(command);
        if is_urgent || batch.len() >= MAX_BATCH_COMMANDS {
            self.batches.send(std::mem::take(&mut batch)).ok();
        }
    }
}

impl Drop for Journal {
    fn drop(&mut self) {
        self.submit_command(Command::Close);
        self.writer.take().map(runtime::Thread::join);
    }
}

async fn execute_commands(
    mut files: Files,
    mut batches: mpsc::Receiver<Vec<Command>>,
    record_sync: impl Fn(Duration),
) -> io::Result<()> {
    while let Some(first) = runtime::receive_blocking(&mut batches).await {
        let mut waiting = Vec::new();
        for command in
            std::iter::once(first).chain(batches.try_iter()).take(MAX_QUEUED_BATCHES).flatten()
        {
            match command {
                Command::Append(record) => files.append(&record)?,
                Command::Run(Barrier::Actions, action) if waiting.is_empty() => action(),
                Command::Run(_, action) => waiting.push(action),
                Command::ReleaseBelow(view) => files.release_below(view),
                Command::Close => return files.sync(),
            }
        }
        if !waiting.is_empty() {
            let start = Instant::now();
            runtime::sync_disk(|| files.sync()).await?;
            let duration = start.elapsed();
            record_sync(duration);
            waiting.into_iter().for_each(|action| action());
            if duration >= SLOW_SYNC_DURATION {
                // The votes that answer these would just miss the next sync, and wait for two.
                runtime::sleep_blocking(duration / SYNC_DURATION_PER_PAUSE).await;
            }
        }
    }
    Ok(())
}

/// Deletes what the epochs before the previous one stored. Its tasks may still be writing.
pub fn remove_old_epochs(directory: &Path, epoch: u64) -> io::Result<()> {
    let mut old_epochs = list_epochs(directory)?;
    old_epochs.retain(|(number, _)| number + 1 < epoch);
    old_epochs.into_iter().try_for_each(|(_, path)| fs::remove_dir_all(path))
}

/// Lists each stored epoch with its path, oldest first.
pub fn list_epochs(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut epochs = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name();
        let suffix = name.to_str().and_then(|name| name.strip_prefix(DIRECTORY_PREFIX));
        let number = suffix.and_then(|suffix| suffix.split('-').next()?.parse::<u64>().ok());
        epochs.extend(number.map(|number| (number, entry.path())));
    }
    epochs.sort_unstable();
    Ok(epochs)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a slow sync, the writer pauses on a timer of the runtime.
    #[tokio::test]
    async fn a_vote_follows_its_record_and_a_certificate_follows_the_vote() {
        let directory = tempfile::tempdir().unwrap();
        let (files, _) = Files::open(directory.path()).unwrap();
        let (commands, receiver) = mpsc::channel();
        let (observer, observations) = mpsc::channel();
        let record = Record { kind: RecordKind::Section, view: 1, payload: vec![1].into() };
        commands.send(vec![Command::Append(record)]).unwrap();
        for (index, barrier) in
            [Barrier::Actions, Barrier::Records, Barrier::Actions].into_iter().enumerate()
        {
            let (observer, path) = (observer.clone(), directory.path().to_owned());
            let observe =
                move || observer.send((index, Files::open(&path).unwrap().1.len())).unwrap();
            commands.send(vec![Command::Run(barrier, Box::new(observe))]).unwrap();
        }
        drop(commands);
        execute_commands(files, receiver, drop).await.unwrap();
        assert_eq!(Vec::from_iter(observations.try_iter()), [(0, 0), (1, 1), (2, 1)]);
    }
}
