//! Lets the guard read the replica's log while the replica process does not answer.
//!
//! A block can crash or hang every replica that executes it. The blocks before it have receipts, so
//! the guard checkpoints and posts them from a copy of the replica's files, and only then seals.

use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tovana_archive::Archive;
use tovana_chain::remove_directory;
use tovana_guard::side_chain::SideChain as _;
use tovana_replica::StoredLog;
use tovana_transport::link::LinkRequest;

use crate::Context;
use crate::replica_process::get_replica_directory;

const DIRECTORY_NAME: &str = "log-copy";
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
}

impl LogCopier {
    pub fn new(data_directory: &Path, archive: Archive) -> Self {
        Self {
            replica_directory: get_replica_directory(data_directory),
            copy_directory: data_directory.join(DIRECTORY_NAME),
            archive,
            copy_time: Mutex::default(),
        }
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
