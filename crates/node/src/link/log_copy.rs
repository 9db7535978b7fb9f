//! Lets the guard read the replica's log while the replica process does not answer.
//!
//! A block can crash or hang every replica that executes it. The blocks before it have receipts, so
//! the guard checkpoints and posts them from a copy of the replica's files, and only then seals.
//! It does the same with a log that the replica has retained because it cannot execute it.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tovana_archive::Archive;
use tovana_chain::remove_directory;
use tovana_guard::side_chain::SideChain as _;
use tovana_protocol::Genesis;
use tovana_replica::{CertifiedLog as _, StoredLog, list_retained_logs};
use tovana_transport::link::LinkRequest;

use crate::Context;
use crate::replica_process::get_replica_directory;

const DIRECTORY_NAME: &str = "log-copy";
const RETAINED_DIRECTORY_NAME: &str = "retained-log-copies";
/// A retained log that cannot be opened is tried again after this time, since a read may have failed.
const RETAINED_RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// A shorter outage of the replica, such as a restart, needs no copy.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// A replica that keeps crashing may still extend its log. A seal follows the last custody by 20 hours.
const MAX_COPY_AGE: Duration = Duration::from_secs(3_600);

/// A request that needs the replica's log and no ledger state.
pub(crate) trait LogQuery: LinkRequest {
    /// Blocks the thread.
    fn read_log(self, log: &StoredLog) -> anyhow::Result<Self::Response>;
}

pub(crate) struct LogCopier {
    replica_directory: PathBuf,
    copy_directory: PathBuf,
    archive: Archive,
    /// When the current copy was taken. Its lock is held while `copy_directory` changes.
    copy_time: Mutex<Option<Instant>>,
    retained_directory: PathBuf,
    /// The retained logs that were last copied, and when to try again if one of them failed. Its lock
    /// is held while `retained_directory` changes.
    retained_sources: Mutex<Option<(Vec<PathBuf>, Option<Instant>)>>,
}

impl LogCopier {
    pub fn new(data_directory: &Path, archive: Archive) -> Self {
        Self {
            replica_directory: get_replica_directory(data_directory),
            copy_directory: data_directory.join(DIRECTORY_NAME),
            archive,
            copy_time: Mutex::default(),
            retained_directory: data_directory.join(RETAINED_DIRECTORY_NAME),
            retained_sources: Mutex::default(),
        }
    }

    /// Returns the longest of `sources` with its segment count, and whether all could be opened.
    fn open_retained_copies(
        &self,
        sources: &[PathBuf],
        genesis: &Arc<Genesis>,
    ) -> anyhow::Result<(Option<(StoredLog, u64)>, bool)> {
        remove_directory(&self.retained_directory)?;
        let mut is_complete = true;
        let open_copy = |(index, source): (usize, &PathBuf)| {
            let directory = self.retained_directory.join(index.to_string());
            let open = || {
                std::fs::create_dir_all(&self.retained_directory)?;
                let log =
                    StoredLog::open_copy_of(source, &directory, &self.archive, genesis.clone())?;
                let segment_count = log.get_head()?.map_or(0, |head| head.header.segment_count);
                anyhow::Ok((log, segment_count))
            };
            // The library panics on some corrupt files.
            let result = catch_unwind(AssertUnwindSafe(open)).unwrap_or(Err(anyhow!("panic")));
            is_complete &= result.is_ok();
            result
                .inspect_err(|error| tracing::warn!(?source, %error, "cannot read a retained log"))
                .ok()
        };
        let longest = sources.iter().enumerate().filter_map(open_copy).max_by_key(|copy| copy.1);
        Ok((longest, is_complete))
    }
}

impl Context {
    /// Copies the replica's log, unless there is a recent copy. That copy then answers each
    /// [`LogQuery`] that the replica process does not.
    pub(crate) async fn update_log_copy(&self) -> anyhow::Result<()> {
        let mut copy_time = self.log_copier.copy_time.lock().await;
        if copy_time.is_some_and(|time| time.elapsed() < MAX_COPY_AGE) {
            return Ok(());
        }
        self.remove_log_copy(&mut copy_time).await?;
        let (copier, genesis) = (self.log_copier.clone(), self.genesis.clone());
        // The library panics on some corrupt files, which ends only this task.
        let copy = spawn_blocking(move || {
            let LogCopier { replica_directory, copy_directory, archive, .. } = &*copier;
            StoredLog::open_copy(replica_directory, copy_directory, archive, genesis)
        });
        self.replica.replace_log_copy(Some(copy.await??));
        *copy_time = Some(Instant::now());
        tracing::warn!("the replica does not answer, so the guard reads a copy of its log");
        Ok(())
    }

    /// Keeps a copy of the longest retained log open, until the replica has caught up with a quorum.
    pub(crate) async fn update_retained_copy(&self) -> anyhow::Result<()> {
        let mut known = self.log_copier.retained_sources.lock().await;
        let copier = self.log_copier.clone();
        let sources = match self.replica.get_status().is_synced {
            true => Vec::new(),
            false => {
                spawn_blocking(move || list_retained_logs(&copier.replica_directory)).await??
            }
        };
        if known.as_ref().is_some_and(|(known_sources, retry_time)| {
            *known_sources == sources && retry_time.is_none_or(|time| time > Instant::now())
        }) {
            return Ok(());
        }
        *known = None;
        let (copier, genesis, paths) =
            (self.log_copier.clone(), self.genesis.clone(), sources.clone());
        let previous = self.replica.replace_retained_copy(None);
        let open = spawn_blocking(move || {
            drop(previous);
            copier.open_retained_copies(&paths, &genesis)
        });
        let (copy, is_complete) = open.await??;
        self.replica.replace_retained_copy(copy);
        *known = Some((sources, (!is_complete).then(|| Instant::now() + RETAINED_RETRY_INTERVAL)));
        Ok(())
    }

    async fn remove_log_copy(&self, copy_time: &mut Option<Instant>) -> anyhow::Result<()> {
        *copy_time = None;
        let (copier, copy) = (self.log_copier.clone(), self.replica.replace_log_copy(None));
        let remove = spawn_blocking(move || {
            drop(copy);
            remove_directory(&copier.copy_directory)
        });
        Ok(remove.await??)
    }
}

pub(crate) async fn copy_silent_log(context: Context) -> anyhow::Result<()> {
    loop {
        if timeout(SILENCE_TIMEOUT, context.replica.wait_for_head()).await.is_ok() {
            context.remove_log_copy(&mut *context.log_copier.copy_time.lock().await).await?;
            sleep(SILENCE_TIMEOUT / 10).await;
            continue;
        }
        // The disk's reserve is for disputes. Only a seal that is near may use it for a copy.
        if !context.disk_space.get_usage().is_low()
            && let Err(error) = context.update_log_copy().await
        {
            tracing::warn!("cannot copy the log of the silent replica: {error:#}");
        }
    }
}
