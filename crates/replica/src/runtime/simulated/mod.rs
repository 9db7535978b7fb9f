//! Simulated processes that share one thread and one virtual clock. Code outside a simulated
//! process uses the system clock.

pub(super) mod facade;
mod network;
mod time;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::task::{Poll, Wake, Waker};
use std::time::Duration;

use commonware_runtime::deterministic::Context;
use commonware_runtime::{Handle, Spawner, Supervisor};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::oneshot;

pub use self::network::Links;
use self::network::Sockets;

thread_local! {
    static CURRENT_PROCESS: RefCell<Option<Arc<Process>>> = const { RefCell::new(None) };
}

#[derive(Default)]
pub struct World {
    pub links: Mutex<Links>,
    sockets: Mutex<Sockets>,
    task_count: AtomicU64,
    /// By task index. Tokio's channels wake their receivers in a random order.
    woken_tasks: Mutex<BTreeMap<u64, Waker>>,
    dispatcher: AtomicWaker,
}

/// One start of a host, which the port of an address names.
pub struct Process {
    pub clock_offset_ms: AtomicI64,
    /// Each job of the execution thread takes up to this much longer.
    pub max_execution_delay: Mutex<Duration>,
    world: Arc<World>,
    host: u16,
    max_sync_duration: Duration,
    /// The ancestor of all its tasks.
    context: Context,
}

struct TaskWaker {
    world: Arc<World>,
    index: u64,
    inner: Waker,
}

impl World {
    pub fn start(context: &Context) -> Arc<Self> {
        let world = Arc::<Self>::default();
        let shared = Arc::clone(&world);
        let wake_in_order = std::future::poll_fn(move |task| {
            shared.dispatcher.register(task.waker());
            let wakers = std::mem::take(&mut *shared.woken_tasks.lock());
            wakers.into_values().for_each(Waker::wake);
            Poll::<()>::Pending
        });
        context.child("dispatcher").spawn(|_| wake_in_order);
        world
    }

    /// Aborting the handle kills the process.
    pub async fn start_process(
        self: &Arc<Self>,
        context: &Context,
        host: u16,
        max_sync_duration: Duration,
    ) -> (Arc<Process>, Handle<()>) {
        let ((sender, receiver), index) =
            (oneshot::channel(), self.task_count.fetch_add(1, Ordering::Relaxed));
        let handle =
            context.child("process").with_attribute("index", index).spawn(async |context| {
                sender.send(context.child("main")).ok();
                std::future::pending().await
            });
        let (world, context) = (Arc::clone(self), receiver.await.unwrap());
        (
            Process {
                clock_offset_ms: 0.into(),
                max_execution_delay: Mutex::default(),
                world,
                host,
                max_sync_duration,
                context,
            }
            .into(),
            handle,
        )
    }
}

impl Process {
    fn find_current() -> Option<Arc<Self>> {
        CURRENT_PROCESS.with_borrow(Clone::clone)
    }

    fn get_current() -> Arc<Self> {
        Self::find_current().expect("the caller is not a task of a simulated process")
    }

    pub fn spawn<F: Future<Output: Send> + Send + 'static>(
        self: &Arc<Self>,
        task: F,
    ) -> Handle<F::Output> {
        let task = self.enter(task);
        self.context.child("task").spawn(|_| task)
    }

    /// Makes this the current process whenever `task` is polled.
    fn enter<F: Future>(self: &Arc<Self>, task: F) -> impl Future<Output = F::Output> + use<F> {
        let (process, mut task) = (Arc::clone(self), Box::pin(task));
        let index = self.world.task_count.fetch_add(1, Ordering::Relaxed);
        std::future::poll_fn(move |outer| {
            let (world, inner) = (Arc::clone(&process.world), outer.waker().clone());
            let waker = Waker::from(Arc::new(TaskWaker { world, index, inner }));
            CURRENT_PROCESS.set(Some(Arc::clone(&process)));
            let _span = tracing::info_span!(
                "host",
                index = process.host,
                time_ms = crate::get_unix_time_ms() % 1_000_000
            )
            .entered();
            let result = task.as_mut().poll(&mut std::task::Context::from_waker(&waker));
            CURRENT_PROCESS.set(None);
            result
        })
    }
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.world.woken_tasks.lock().insert(self.index, self.inner.clone());
        self.world.dispatcher.wake();
    }
}
