//! One copy of the archive, behind the `object_store` library.

use std::fmt::{self, Display};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::channel::oneshot;
use object_store::aws::AmazonS3Builder;
use object_store::client::{HttpClient, HttpConnector};
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::{ClientOptions, ObjectStore, ObjectStoreExt as _, PutMode, RetryConfig};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;
use tokio::time::timeout_at;

use crate::{ArchiveError, Location, S3Location};

/// The longest that a client or a move waits for one copy.
pub const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// For a whole file, which has up to 512 MiB.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(300);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// After a timeout, requests fail at once for this long, so that a series of reads waits only once.
const STALL_DURATION: Duration = Duration::from_secs(5);
/// The archive's directory in a data directory or a mirror.
pub const DEFAULT_PREFIX: &str = "archive";
/// The threads that one directory can block. A system call on a hung volume cannot be cancelled, so
/// without this limit one copy would take the threads of all others.
const MAX_DIRECTORY_REQUESTS: usize = 32;

/// Separate from the node's runtime, so that a volume that hangs takes none of that one's threads.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(2).thread_name("archive").enable_all();
    builder.build().expect("the process can start two threads")
});

pub type BackendResult<T> = Result<T, BackendError>;

pub struct BackendError {
    pub cause: String,
    /// The location has answered that it has no such file.
    pub is_absent: bool,
}

impl<T: Into<String>> From<T> for BackendError {
    fn from(cause: T) -> Self {
        Self { cause: cause.into(), is_absent: false }
    }
}

pub struct Backend {
    name: String,
    prefix: ObjectPath,
    kind: Kind,
    last_timeout: Mutex<Option<Instant>>,
    directory_requests: Arc<Semaphore>,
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
            Location::Directory(root) => Self::new(
                root.display().to_string(),
                ObjectPath::ROOT,
                Kind::Directory(root.clone()),
            ),
            Location::S3(location @ S3Location { endpoint, bucket, prefix, .. }) => {
                let name = format!("{}/{bucket}/{prefix}", endpoint.trim_end_matches('/'));
                let to_error = |cause| ArchiveError::Config(format!("archive {name}: {cause}"));
                let prefix = parse_prefix(prefix).map_err(to_error)?;
                let store = build_s3_store(location).map_err(to_error)?;
                Self::new(name, prefix, Kind::S3(store))
            }
        })
    }

    /// Returns the keys that releases up to `cec27684` used, if they differ: those percent-encoded
    /// the prefix twice.
    pub fn find_legacy_location(&self) -> Option<Self> {
        let encoded = ObjectPath::from(self.prefix.as_ref());
        let prefix = ObjectPath::from(encoded.as_ref());
        (prefix != self.prefix).then(|| Self::new(self.name.clone(), prefix, self.kind.clone()))
    }

    /// The default location in `parent`, which the first write creates.
    pub fn from_parent(parent: &Path) -> Self {
        let name = parent.join(DEFAULT_PREFIX).display().to_string();
        Self::new(name, DEFAULT_PREFIX.into(), Kind::Directory(parent.to_owned()))
    }

    fn new(name: String, prefix: ObjectPath, kind: Kind) -> Self {
        Self {
            name,
            prefix,
            kind,
            last_timeout: Mutex::default(),
            directory_requests: Arc::new(Semaphore::new(MAX_DIRECTORY_REQUESTS)),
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

    pub async fn read_size(&self, path: &str) -> BackendResult<u64> {
        let read =
            |store: Arc<dyn ObjectStore>, path| async move { Ok(store.head(&path).await?.size) };
        self.send_request(path, READ_TIMEOUT, read).await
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
            return Err("no response to an earlier request".into());
        }
        let path = path.split('/').fold(self.prefix.clone(), ObjectPath::join);
        let (kind, permits) = (self.kind.clone(), self.directory_requests.clone());
        let deadline = tokio::time::Instant::now() + timeout;
        let run = async move {
            let root = match kind {
                Kind::S3(store) => return request(store, path).await.map_err(convert_error),
                Kind::Directory(root) => root,
            };
            let permit = permits.acquire_owned().await;
            // This task outlives the timeout, and so holds the permit for as long as the thread.
            let access = tokio::spawn(async move {
                let _permit = permit;
                let store = open_directory(root).await.map_err(|error| error.to_string())?;
                if deadline <= tokio::time::Instant::now() {
                    return Err(describe_timeout(timeout));
                }
                request(store, path).await.map_err(convert_error)
            });
            access.await.map_err(|error| error.to_string())?
        };
        let (sender, receiver) = oneshot::channel();
        RUNTIME.spawn(async move { sender.send(timeout_at(deadline, run).await).ok() });
        match receiver.await {
            Ok(Ok(result)) => result,
            Ok(Err(_)) => {
                *self.last_timeout.lock() = Some(Instant::now());
                Err(describe_timeout(timeout))
            }
            Err(_) => Err("the request panicked".into()),
        }
    }
}

fn describe_timeout(timeout: Duration) -> BackendError {
    format!("no response within {} s", timeout.as_secs()).into()
}

/// S3 answers 403 for an absent key, unless the credentials may also list the bucket.
fn convert_error(error: object_store::Error) -> BackendError {
    use object_store::Error::{NotFound, PermissionDenied};
    let is_absent = matches!(error, NotFound { .. } | PermissionDenied { .. });
    BackendError { cause: error.to_string(), is_absent }
}

/// A directory is resolved for each request, which fails if it is missing. The library would
/// otherwise create it, also in the mount point of a volume that is not mounted.
async fn open_directory(root: PathBuf) -> object_store::Result<Arc<dyn ObjectStore>> {
    let open = || LocalFileSystem::new_with_prefix(root);
    Ok(Arc::new(tokio::task::spawn_blocking(open).await??.with_fsync(true)))
}

impl Display for Backend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}

/// Unlike the library's client, it ignores proxy variables and follows no redirect.
#[derive(Debug)]
struct DirectConnector(reqwest::Client);

impl DirectConnector {
    fn new(endpoint: &url::Url) -> Result<Self, String> {
        let mut builder = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .http1_only()
            .connect_timeout(CONNECT_TIMEOUT);
        if endpoint.scheme() == "http" {
            // Loading the system's certificates fails on a machine that has none.
            builder = builder.tls_certs_only([]);
        }
        builder.build().map(Self).map_err(|error| {
            let cause = std::error::Error::source(&error).unwrap_or(&error);
            format!("cannot set up TLS: {cause}; install the system's CA certificates")
        })
    }
}

impl HttpConnector for DirectConnector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}

/// The result is the start of each key, with no encoding.
pub fn parse_prefix(prefix: &str) -> Result<ObjectPath, String> {
    let segments = prefix.split('/').filter(|segment| !segment.is_empty());
    ObjectPath::parse(Vec::from_iter(segments).join("/")).map_err(|_| {
        format!("prefix is {prefix:?}; expected no control character, and no segment '.' or '..'")
    })
}

fn build_s3_store(location: &S3Location) -> Result<Arc<dyn ObjectStore>, String> {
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
    let retry = RetryConfig { max_retries: 3, retry_timeout: READ_TIMEOUT, ..Default::default() };
    let builder = AmazonS3Builder::new()
        .with_http_connector(DirectConnector::new(&url)?)
        .with_endpoint(url)
        .with_region(region)
        .with_bucket_name(bucket)
        .with_access_key_id(credentials.access_key_id)
        .with_secret_access_key(credentials.secret_access_key)
        .with_disable_bulk_delete(true)
        .with_allow_http(true)
        .with_retry(retry);
    Ok(Arc::new(builder.build().map_err(|error| error.to_string())?))
}
