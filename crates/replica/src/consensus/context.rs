//! The runtime context that the library's actors get.
//!
//! The library measures rate limits and timeouts on the system clock. After a step back of an hour,
//! it would send nothing for that hour.

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Network, Resolver, SinkOf, Spawner, Storage,
    StreamOf, Supervisor, signal,
};
use rand::{TryCryptoRng, TryRng};

use super::clock::EngineClock;
use super::journal::{Section, Sections};
use crate::runtime;

pub type EngineContext = MonotonicContext<Arc<Sections>>;
pub type Context = MonotonicContext<()>;

/// The runtime's context, except for its clock and its storage.
pub struct MonotonicContext<S> {
    inner: runtime::Context,
    clock: EngineClock,
    /// What the voter gets. The engine's other actors keep real time, because they judge peers by it.
    voter_clock: EngineClock,
    storage: S,
}

impl Context {
    pub fn new(inner: runtime::Context) -> Self {
        let clock = EngineClock::default();
        Self { inner, voter_clock: clock.clone(), clock, storage: () }
    }

    /// Starts the clock again from the system time.
    pub fn reset_clock(self) -> Self {
        Self::new(self.inner)
    }

    pub fn into_engine_context(
        self,
        voter_clock: EngineClock,
        storage: Arc<Sections>,
    ) -> EngineContext {
        EngineContext { inner: self.inner, clock: EngineClock::default(), voter_clock, storage }
    }
}

impl<S> MonotonicContext<S> {
    fn map_inner(self, map: impl FnOnce(runtime::Context) -> runtime::Context) -> Self {
        Self { inner: map(self.inner), ..self }
    }
}

impl<S: Clone + Send + Sync + 'static> Clock for MonotonicContext<S> {
    fn current(&self) -> SystemTime {
        self.clock.read_time()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<S> {
        self.clock.clone().sleep_until(self.current() + duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<S> {
        self.clock.clone().sleep_until(deadline)
    }
}

impl<S: Clone + Send + Sync + 'static> governor::clock::Clock for MonotonicContext<S> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<S: Clone + Send + Sync + 'static> governor::clock::ReasonablyRealtime for MonotonicContext<S> {}

impl<S: Clone + Send + Sync + 'static> Supervisor for MonotonicContext<S> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        let clock = if label == "voter" { &self.voter_clock } else { &self.clock }.clone();
        Self {
            inner: self.inner.child(label),
            clock,
            voter_clock: self.voter_clock.clone(),
            storage: self.storage.clone(),
        }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        self.map_inner(|inner| inner.with_attribute(key, value))
    }
}

impl<S: Clone + Send + Sync + 'static> Spawner for MonotonicContext<S> {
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
        let Self { inner, clock, voter_clock, storage } = self;
        runtime::spawn_actor(inner, move |inner| run(Self { inner, clock, voter_clock, storage }))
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

impl<S: Clone + Send + Sync + 'static> Metrics for MonotonicContext<S> {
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
        let (section, length) = self.storage.open_section(name)?;
        Ok((section, length, *versions.end()))
    }

    async fn remove(&self, _: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.storage.remove_section(name.ok_or(Error::WriteFailed)?)
    }

    async fn scan(&self, _: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.storage.list_names())
    }
}

impl Network for Context {
    type Listener = runtime::Listener;

    async fn bind(&self, socket: SocketAddr) -> Result<Self::Listener, Error> {
        runtime::bind(socket).await
    }

    async fn dial(&self, socket: SocketAddr) -> Result<(SinkOf<Self>, StreamOf<Self>), Error> {
        runtime::dial(socket).await
    }
}

impl Resolver for Context {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.inner.resolve(host).await
    }
}

impl<S> TryRng for MonotonicContext<S> {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        runtime::get_rng().try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        runtime::get_rng().try_next_u64()
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        runtime::get_rng().try_fill_bytes(destination)
    }
}

impl<S> TryCryptoRng for MonotonicContext<S> {}
