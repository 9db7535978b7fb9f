//! One copy of the archive, behind the `object_store` library.

use std::fmt::{self, Display};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::channel::oneshot;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::{ClientOptions, ObjectStore, ObjectStoreExt as _, PutMode, RetryConfig};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::runtime::Runtime;

use crate::{ArchiveError, Location, S3Location};

/// The longest that a client or a move waits for one copy.
pub const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// For a whole file, which has up to 512 MiB.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(300);
/// After a timeout, requests fail at once for this long, so that a series of reads waits only once.
const STALL_DURATION: Duration = Duration::from_secs(5);
/// The archive's directory in a data directory or a mirror.
const DEFAULT_PREFIX: &str = "archive";

/// Separate from the node's runtime, so that a volume that hangs takes none of that one's threads.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(2).max_blocking_threads(256).thread_name("archive").enable_all();
    builder.build().expect("the process can start two threads")
});

/// The error is a description of the cause.
pub type BackendResult<T> = Result<T, String>;

pub struct Backend {
    name: String,
    prefix: ObjectPath,
    kind: Kind,
    last_timeout: Mutex<Option<Instant>>,
    /// The number of requests that succeed before all others fail.
    #[cfg(feature = "testing")]
    pub request_limit: std::sync::atomic::AtomicU64,
}

#[derive(Clone)]
enum Kind {
    Directory(PathBuf),
    S3(Arc<dyn ObjectStore>),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Credentials {
    access_key_id: String,
    secret_access_key: String,
}

impl Backend {
    pub fn from_location(location: &Location) -> Result<Self, ArchiveError> {
        Ok(match location {
            Location::Directory(root) => {
                Self::new(root.display().to_string(), "", Kind::Directory(root.clone()))
            }
            Location::S3(location @ S3Location { endpoint, bucket, prefix, .. }) => {
                let name = format!("{}/{bucket}/{prefix}", endpoint.trim_end_matches('/'));
                let store = build_s3_store(location)
                    .map_err(|cause| ArchiveError::Config(format!("archive {name}: {cause}")))?;
                Self::new(name, prefix, Kind::S3(store))
            }
        })
    }

    /// The default location in `parent`, which the first write creates.
    pub fn from_parent(parent: &Path) -> Self {
        let name = parent.join(DEFAULT_PREFIX).display().to_string();
        Self::new(name, DEFAULT_PREFIX, Kind::Directory(parent.to_owned()))
    }

    fn new(name: String, prefix: &str, kind: Kind) -> Self {
        Self {
            name,
            prefix: prefix.into(),
            kind,
            last_timeout: Mutex::default(),
            #[cfg(feature = "testing")]
            request_limit: u64::MAX.into(),
        }
    }

    pub async fn read_range(
        &self,
        path: &str,
        range: Range<u64>,
        timeout: Duration,
    ) -> BackendResult<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let read =
            |store: Arc<dyn ObjectStore>, path| async move { store.get_range(&path, range).await };
        self.send_request(path, timeout, read).await
    }

    /// Returns once the file is durable. A bucket that has the file keeps it, unless `is_repair`, so
    /// it may be write-once. A directory's file is always replaced, because its sync may have failed.
    pub async fn write_file(&self, path: &str, bytes: Bytes, is_repair: bool) -> BackendResult<()> {
        let mode = match self.kind {
            Kind::S3(_) if !is_repair => PutMode::Create,
            _ => PutMode::Overwrite,
        };
        let write = |store: Arc<dyn ObjectStore>, path| async move {
            match store.put_opts(&path, bytes.into(), mode.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
                result => result.map(drop),
            }
        };
        self.send_request(path, TRANSFER_TIMEOUT, write).await
    }

    /// Succeeds if the file does not exist.
    pub async fn delete_file(&self, path: &str) -> BackendResult<()> {
        let delete = |store: Arc<dyn ObjectStore>, path| async move {
            match store.delete(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                result => result,
            }
        };
        self.send_request(path, READ_TIMEOUT, delete).await
    }

    /// The result may be awaited on any executor.
    async fn send_request<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send>(
        &self,
        path: &str,
        timeout: Duration,
        request: impl FnOnce(Arc<dyn ObjectStore>, ObjectPath) -> F + Send + 'static,
    ) -> BackendResult<T> {
        #[cfg(feature = "testing")]
        {
            use std::sync::atomic::Ordering::Relaxed;
            let result = self.request_limit.try_update(Relaxed, Relaxed, |it| it.checked_sub(1));
            result.map_err(|_| "injected failure")?;
        }
        if self.last_timeout.lock().is_some_and(|time| time.elapsed() < STALL_DURATION) {
            return Err("no response to an earlier request".to_owned());
        }
        let path = ObjectPath::from(format!("{}/{path}", self.prefix));
        let (kind, (sender, receiver)) = (self.kind.clone(), oneshot::channel());
        let run = async move { request(kind.open_store().await?, path).await };
        RUNTIME.spawn(async move { sender.send(tokio::time::timeout(timeout, run).await).ok() });
        match receiver.await {
            Ok(Ok(result)) => result.map_err(|error| error.to_string()),
            Ok(Err(_)) => {
                *self.last_timeout.lock() = Some(Instant::now());
                Err(format!("no response within {} s", timeout.as_secs()))
            }
            Err(_) => Err("the request panicked".to_owned()),
        }
    }
}

impl Kind {
    /// A directory is resolved for each request, which fails if it is missing. The library would
    /// otherwise create it, also in the mount point of a volume that is not mounted.
    async fn open_store(self) -> object_store::Result<Arc<dyn ObjectStore>> {
        match self {
            Self::Directory(root) => {
                let open = || LocalFileSystem::new_with_prefix(root);
                Ok(Arc::new(tokio::task::spawn_blocking(open).await??.with_fsync(true)))
            }
            Self::S3(store) => Ok(store),
        }
    }
}

impl Display for Backend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}

fn build_s3_store(location: &S3Location) -> BackendResult<Arc<dyn ObjectStore>> {
    let S3Location { endpoint, region, bucket, credentials_file, .. } = location;
    let url =
        url::Url::parse(endpoint).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
    let url = url.ok_or(format!("endpoint is {endpoint:?}; expected an http or https URL"))?;
    if bucket.is_empty()
        || !bucket.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
    {
        return Err(format!("bucket is {bucket:?}; expected letters, digits, '-', '.' and '_'"));
    }
    let file_name = credentials_file.display();
    let text = std::fs::read_to_string(credentials_file)
        .map_err(|error| format!("cannot read credentials_file {file_name}: {error}"))?;
    // The library's message would quote the secret.
    let credentials: Credentials = toml::from_str(&text).map_err(|_| {
        format!(
            "credentials_file {file_name} is not a TOML file with only access_key_id and \
             secret_access_key"
        )
    })?;
    // The library puts these two into a header, and panics if it cannot.
    for (name, value) in [("region", region), ("access_key_id", &credentials.access_key_id)] {
        if value.is_empty() || !value.chars().all(|it| it.is_ascii_graphic()) {
            return Err(format!("{name} is {value:?}; expected ASCII characters and no space"));
        }
    }
    let options = ClientOptions::new().with_allow_http(true).with_timeout(TRANSFER_TIMEOUT);
    let retry = RetryConfig { max_retries: 3, retry_timeout: READ_TIMEOUT, ..Default::default() };
    let builder = AmazonS3Builder::new()
        .with_endpoint(url)
        .with_region(region)
        .with_bucket_name(bucket)
        .with_access_key_id(credentials.access_key_id)
        .with_secret_access_key(credentials.secret_access_key)
        .with_disable_bulk_delete(true)
        .with_client_options(options)
        .with_retry(retry);
    Ok(Arc::new(builder.build().map_err(|error| error.to_string())?))
}
