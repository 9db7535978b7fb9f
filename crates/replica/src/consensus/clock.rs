//! Makes the engine's timeouts adjustable.
//!
//! The engine takes its timeouts once, when it starts, but reads the time from its runtime
//! context. So it gets a context whose clock can run slower, which lengthens every timeout, and
//! can fire the pending one early. Safety does not depend on time.

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::tokio::Context;
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor, signal,
};
use rand::{TryCryptoRng, TryRng};
use tokio::sync::watch;
use tokio::time::Instant;

use super::journal::{Section, Sections};

#[derive(Clone, Copy)]
struct Setting {
    /// When the setting took effect, and what the clock read then.
    start: (Instant, SystemTime),
    slowdown: u32,
    is_expired: bool,
}

#[derive(Clone)]
pub struct EngineClock(Arc<watch::Sender<Setting>>);

/// The runtime's context, except for its clock and its storage.
pub struct EngineContext {
    inner: Context,
    clock: EngineClock,
    /// What the voter gets. The engine's other actors keep real time, because they judge peers by it.
    voter_clock: EngineClock,
    sections: Arc<Sections>,
}

impl Setting {
    fn read_time(&self, now: Instant) -> SystemTime {
        self.start.1 + now.saturating_duration_since(self.start.0) / self.slowdown
    }
}

impl Default for EngineClock {
    fn default() -> Self {
        let start = (Instant::now(), SystemTime::now());
        Self(Arc::new(watch::Sender::new(Setting { start, slowdown: 1, is_expired: false })))
    }
}

impl EngineClock {
    pub fn set_slowdown(&self, slowdown: u32) {
        self.0.send_if_modified(|setting| {
            let (now, is_changed) = (Instant::now(), setting.slowdown != slowdown);
            *setting = Setting { start: (now, setting.read_time(now)), slowdown, ..*setting };
            is_changed
        });
    }

    /// Ends the voter's next sleep at once, or withdraws that request. The voter sleeps only after
    /// it has reported its view, so a request that is withdrawn on each report cannot hit a later
    /// view. Returns whether the value changed.
    pub fn set_expired(&self, is_expired: bool) -> bool {
        self.0.send_if_modified(|setting| {
            std::mem::replace(&mut setting.is_expired, is_expired) != is_expired
        })
    }

    fn read_time(&self) -> SystemTime {
        self.0.borrow().read_time(Instant::now())
    }

    async fn sleep_until(self, deadline: SystemTime) {
        let mut settings = self.0.subscribe();
        loop {
            let setting = *settings.borrow_and_update();
            if setting.is_expired && self.set_expired(false) {
                return;
            }
            let remaining = deadline.duration_since(setting.read_time(Instant::now()));
            let Some(remaining) = remaining.ok().filter(|value| !value.is_zero()) else { return };
            let duration = remaining.saturating_mul(setting.slowdown);
            tokio::time::timeout(duration, settings.changed()).await.ok();
        }
    }
}

impl EngineContext {
    pub fn new(inner: Context, voter_clock: EngineClock, sections: Arc<Sections>) -> Self {
        Self { inner, clock: EngineClock::default(), voter_clock, sections }
    }

    fn map_inner(self, map: impl FnOnce(Context) -> Context) -> Self {
        Self { inner: map(self.inner), ..self }
    }
}

impl Clock for EngineContext {
    fn current(&self) -> SystemTime {
        self.clock.read_time()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.clock.clone().sleep_until(self.current() + duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.clock.clone().sleep_until(deadline)
    }
}

impl governor::clock::Clock for EngineContext {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for EngineContext {}

impl Supervisor for EngineContext {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        let clock = if label == "voter" { &self.voter_clock } else { &self.clock }.clone();
        Self {
            inner: self.inner.child(label),
            clock,
            voter_clock: self.voter_clock.clone(),
            sections: Arc::clone(&self.sections),
        }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        self.map_inner(|inner| inner.with_attribute(key, value))
    }
}

impl Spawner for EngineContext {
    fn shared(self, blocking: bool) -> Self {
        self.map_inner(|inner| inner.shared(blocking))
    }

    fn dedicated(self) -> Self {
        self.map_inner(Spawner::dedicated)
    }

    fn spawn<F, Fut, T>(self, run: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, clock, voter_clock, sections } = self;
        inner.spawn(move |inner| run(Self { inner, clock, voter_clock, sections }))
    }

    fn stop(
        self,
        value: i32,
        timeout: Option<Duration>,
    ) -> impl Future<Output = Result<(), Error>> + Send {
        self.inner.stop(value, timeout)
    }

    fn stopped(&self) -> signal::Signal {
        self.inner.stopped()
    }
}

impl Metrics for EngineContext {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl Storage for EngineContext {
    type Blob = Section;

    async fn open_versioned(
        &self,
        _: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Section, u64, BlobVersion), Error> {
        let (section, length) = self.sections.open_section(name)?;
        Ok((section, length, *versions.end()))
    }

    async fn remove(&self, _: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.sections.remove_section(name.ok_or(Error::WriteFailed)?)
    }

    async fn scan(&self, _: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.sections.list_names())
    }
}

impl TryRng for EngineContext {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        rand::rng().try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        rand::rng().try_next_u64()
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        rand::rng().try_fill_bytes(destination)
    }
}

impl TryCryptoRng for EngineContext {}
