//! Wakes the payment streams of only those accounts that a block pays, so an idle one costs no read.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tovana_protocol::{Address, Operation};

use crate::chain::Chain;
use crate::runtime::Instant;
use crate::{StoreError, run_blocking};

/// After a longer step of the log, it is cheaper that each stream reads the index.
const MAX_DECODED_SEGMENTS: u64 = 256;

/// Each stream moves its position this often, so that its next payment needs no read of the archive.
const ADVANCE_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct PaymentWaiters(Mutex<HashMap<Address, watch::Sender<()>>>);

pub struct PaymentWaiter {
    chain: Arc<Chain>,
    address: Address,
    receiver: watch::Receiver<()>,
}

impl PaymentWaiter {
    /// It covers the blocks after any view that the caller gets from now on.
    pub fn register(chain: &Arc<Chain>, address: Address) -> Self {
        let receiver = chain.payment_waiters.0.lock().entry(address).or_default().subscribe();
        Self { chain: Arc::clone(chain), address, receiver }
    }

    /// Returns once the view may have a new payment, or belongs to another log.
    pub async fn wait_for_change(&mut self) {
        self.receiver.changed().await.expect("a sender stays until its last receiver is dropped");
    }
}

impl Drop for PaymentWaiter {
    fn drop(&mut self) {
        let mut senders = self.chain.payment_waiters.0.lock();
        // The count must fall under the lock, or two last waiters could both leave the entry.
        self.receiver = watch::channel(()).1;
        if senders.get(&self.address).is_some_and(watch::Sender::is_closed) {
            senders.remove(&self.address);
        }
    }
}

impl PaymentWaiters {
    /// Without `recipients`, it wakes all.
    fn wake_recipients(&self, recipients: Option<Vec<Address>>) {
        let (senders, wake) = (self.0.lock(), |sender: &watch::Sender<()>| sender.send_replace(()));
        match recipients {
            Some(addresses) => addresses.iter().filter_map(|it| senders.get(it)).for_each(wake),
            None => senders.values().for_each(wake),
        }
    }
}

/// It starts again after each rollback, takeover or jump.
pub async fn wake_payment_waiters(chain: Arc<Chain>) -> StoreError {
    let mut start = chain.get_view().header.segment_count;
    chain.payment_waiters.wake_recipients(None);
    let mut advance_time = Instant::now();
    loop {
        let end =
            chain.wait_for_view(|it| it.header.segment_count > start).await.header.segment_count;
        if advance_time.elapsed() >= ADVANCE_INTERVAL {
            advance_time = Instant::now();
            chain.payment_waiters.wake_recipients(None);
        } else if !chain.payment_waiters.0.lock().is_empty() {
            let reader = Arc::clone(&chain);
            let recipients = run_blocking(move || list_recipients(&reader, start..end)).await;
            chain.payment_waiters.wake_recipients(recipients);
        }
        start = end;
    }
}

/// Returns `None` if the segments are too many or unreadable. Each stream then reads for itself.
fn list_recipients(chain: &Chain, indexes: Range<u64>) -> Option<Vec<Address>> {
    if indexes.end - indexes.start > MAX_DECODED_SEGMENTS {
        return None;
    }
    let mut recipients = Vec::new();
    for index in indexes {
        for encoded in chain.log.read_segment(index).ok()?.get_operations() {
            if let Ok(Operation::Signed(signed)) = Operation::decode(encoded) {
                recipients.extend(signed.action.get_transfer().map(|(recipient, _)| recipient));
            }
        }
    }
    Some(recipients)
}
