//! Shares permits among the sources of requests, so that a flood delays mostly its own source.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Weak};

use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

use crate::eviction::mask_address;

/// Grants permits round-robin by source. The server's byte budget bounds the requests that wait.
pub struct FairSemaphore {
    permits: Arc<Semaphore>,
    /// Only the first request of each source's queue waits for a permit.
    queues: parking_lot::Mutex<HashMap<IpAddr, Weak<Mutex<()>>>>,
}

impl FairSemaphore {
    pub fn new(permit_count: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(permit_count)), queues: Default::default() }
    }

    pub async fn acquire_permit(&self, source: IpAddr) -> OwnedSemaphorePermit {
        let _first = self.get_queue(source).lock_owned().await;
        Arc::clone(&self.permits).acquire_owned().await.expect("the semaphore is never closed")
    }

    fn get_queue(&self, source: IpAddr) -> Arc<Mutex<()>> {
        let (mut queues, source) = (self.queues.lock(), mask_address(source));
        queues.get(&source).and_then(Weak::upgrade).unwrap_or_else(|| {
            queues.retain(|_, queue| queue.strong_count() > 0);
            let queue = Arc::default();
            queues.insert(source, Arc::downgrade(&queue));
            queue
        })
    }
}
