//! Downloads a Borsh list from an untrusted server, over a link of any speed.

use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use reqwest::RequestBuilder;
use tokio::task::{JoinError, spawn_blocking};
use tokio::time::{Instant, timeout};

/// A server that is slow on purpose delays a node with a fast link for this long.
const MIN_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_TIMEOUT: Duration = Duration::from_secs(3_600);
/// A node keeps about 250 bytes for each operation, however short. No valid one is shorter than this.
const MIN_BYTES_PER_LIST: usize = 48;
const FREE_LIST_COUNT: usize = 1 << 16;

#[derive(Debug, thiserror::Error)]
pub enum PageError {
    #[error(transparent)]
    Http(#[from] reqwest::Error),
    #[error("the first item of the response exceeds the limit of {0} bytes")]
    TooLarge(usize),
    #[error("the first item of the response did not arrive in {0:?}")]
    Timeout(Duration),
    #[error("malformed response: {0}")]
    Malformed(#[from] io::Error),
    #[error(transparent)]
    Task(#[from] JoinError),
}

/// Cheap to clone. Clones share the timeout, which follows the speed of the node's own link.
#[derive(Clone)]
pub struct PageReader {
    min_timeout: Duration,
    timeout: Arc<Mutex<Duration>>,
}

impl Default for PageReader {
    fn default() -> Self {
        Self::new(MIN_TIMEOUT)
    }
}

impl PageReader {
    pub fn new(min_timeout: Duration) -> Self {
        Self { min_timeout, timeout: Arc::new(Mutex::new(min_timeout)) }
    }

    /// Returns the items that arrived whole. A failure is an error only before the first of them.
    pub async fn fetch_page<T: BorshDeserialize + Send + 'static>(
        &self,
        request: RequestBuilder,
        max_byte_count: usize,
    ) -> Result<Vec<T>, PageError> {
        let (start, limit, mut body) = (Instant::now(), *self.timeout.lock(), Vec::new());
        let download = timeout(limit, download_body(request, &mut body, max_byte_count)).await;
        let download = download.unwrap_or(Err(PageError::Timeout(limit)));
        let duration = start.elapsed();
        let items = spawn_blocking(move || decode_prefix::<T>(&body)).await?;

        let item_count = items.as_ref().map_or(0, Vec::len).max(1) as u32;
        *self.timeout.lock() = (2 * duration / item_count).clamp(self.min_timeout, MAX_TIMEOUT);
        items.map_err(|error| download.err().unwrap_or(error.into()))
    }
}

async fn download_body(
    request: RequestBuilder,
    body: &mut Vec<u8>,
    max_byte_count: usize,
) -> Result<(), PageError> {
    let mut response = request.send().await?.error_for_status()?;
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > max_byte_count {
            return Err(PageError::TooLarge(max_byte_count));
        }
        body.extend_from_slice(&chunk);
    }
    Ok(())
}

/// Decodes the items of a list up to the first that is truncated, malformed or too costly.
pub fn decode_prefix<T: BorshDeserialize>(bytes: &[u8]) -> io::Result<Vec<T>> {
    let list_budget = FREE_LIST_COUNT + bytes.len() / MIN_BYTES_PER_LIST;
    let mut reader = MeteredReader { bytes, list_budget };
    let mut items = Vec::new();
    for _ in 0..u32::deserialize_reader(&mut reader)? {
        match T::deserialize_reader(&mut reader) {
            Ok(item) => items.push(item),
            Err(error) if items.is_empty() => return Err(error),
            Err(_) => break,
        }
    }
    Ok(items)
}

/// Bounds the number of nested lists. Borsh reads the 4 bytes of each one's length in one call.
struct MeteredReader<'a> {
    bytes: &'a [u8],
    list_budget: usize,
}

impl Read for MeteredReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if buffer.len() == size_of::<u32>() {
            self.list_budget = (self.list_budget.checked_sub(1)).ok_or_else(|| {
                io::Error::other(format!("its lists average under {MIN_BYTES_PER_LIST} bytes"))
            })?;
        }
        self.bytes.read(buffer)
    }
}
