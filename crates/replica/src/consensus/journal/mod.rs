//! One write-ahead log for an epoch's votes, certificates and blocks.
//!
//! Appending never waits for the disk. Instead, whatever would reveal a vote of this operator
//! waits: the vote until a sync covers it and all that came before it, and a certificate behind the
//! votes that it may contain. So a block costs two syncs, one for each vote, and they merge when
//! the disk is slow.

mod files;
mod gate;
mod sections;

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io};

use self::files::Files;
pub use self::files::{Record, RecordKind};
pub use self::gate::GatedSender;
pub use self::sections::{BUFFER_BYTES, JournalEntry, Section, Sections, build_page_cache};
use crate::runtime::{self, Instant};
use crate::tasks::FailureSignal;

/// Past this, callers block until the disk catches up.
const MAX_QUEUED_COMMANDS: usize = 1_024;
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
    commands: mpsc::SyncSender<Command>,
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
        let (commands, receiver) = mpsc::sync_channel(MAX_QUEUED_COMMANDS);
        let write = async move {
            failure.check(execute_commands(files, receiver, record_sync).await.map_err(Into::into));
        };
        let writer = runtime::spawn_thread("journal", write)?;
        Ok((Self { commands, writer: Some(writer) }, records))
    }

    pub fn append(&self, record: Record) {
        self.submit_command(Command::Append(record));
    }

    /// Runs `action` on the journal's thread, or never if the disk fails. It must not block.
    pub fn run_after(&self, barrier: Barrier, action: impl FnOnce() + Send + 'static) {
        self.submit_command(Command::Run(barrier, Box::new(action)));
    }

    /// Allows the records of earlier views to be overwritten.
    pub fn release_below(&self, view: u64) {
        self.submit_command(Command::ReleaseBelow(view));
    }

    /// A writer that stopped has reported why, and the node is about to exit.
    fn submit_command(&self, command: Command) {
        self.commands.send(command).ok();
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
    mut commands: mpsc::Receiver<Command>,
    record_sync: impl Fn(Duration),
) -> io::Result<()> {
    while let Some(first) = runtime::receive_blocking(&mut commands).await {
        let mut waiting = Vec::new();
        for command in std::iter::once(first).chain(commands.try_iter()).take(MAX_QUEUED_COMMANDS) {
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

    #[test]
    fn a_vote_follows_its_record_and_a_certificate_follows_the_vote() {
        let directory = tempfile::tempdir().unwrap();
        let (files, _) = Files::open(directory.path()).unwrap();
        let (commands, receiver) = mpsc::channel();
        let (observer, observations) = mpsc::channel();
        let record = Record { kind: RecordKind::Section, view: 1, payload: vec![1].into() };
        commands.send(Command::Append(record)).unwrap();
        for (index, barrier) in
            [Barrier::Actions, Barrier::Records, Barrier::Actions].into_iter().enumerate()
        {
            let (observer, path) = (observer.clone(), directory.path().to_owned());
            let observe =
                move || observer.send((index, Files::open(&path).unwrap().1.len())).unwrap();
            commands.send(Command::Run(barrier, Box::new(observe))).unwrap();
        }
        drop(commands);
        futures::executor::block_on(execute_commands(files, receiver, drop)).unwrap();
        assert_eq!(Vec::from_iter(observations.try_iter()), [(0, 0), (1, 1), (2, 1)]);
    }
}
