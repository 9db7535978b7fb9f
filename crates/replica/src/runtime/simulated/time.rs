//! The monotonic and the system clock of the current process.

use std::ops::{Add, AddAssign, Sub};
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use commonware_runtime::Clock;

use super::Process;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(SystemTime);

#[derive(Debug)]
pub struct Elapsed;

impl Instant {
    pub fn now() -> Self {
        Self(Process::find_current().map_or_else(SystemTime::now, |it| it.context.current()))
    }

    pub fn elapsed(&self) -> Duration {
        Self::now() - *self
    }

    pub fn checked_sub(&self, duration: Duration) -> Option<Self> {
        self.0.checked_sub(duration).map(Self)
    }

    pub fn saturating_duration_since(&self, earlier: Self) -> Duration {
        *self - earlier
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration)
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, duration: Duration) {
        self.0 += duration;
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0 - duration)
    }
}

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.duration_since(earlier.0).unwrap_or_default()
    }
}

pub fn read_system_time() -> SystemTime {
    let offset_ms =
        Process::find_current().map_or(0, |it| it.clock_offset_ms.load(Ordering::Relaxed));
    let (now, offset) = (Instant::now().0, Duration::from_millis(offset_ms.unsigned_abs()));
    if offset_ms < 0 { now - offset } else { now + offset }
}

pub async fn sleep_until(deadline: Instant) {
    match Process::find_current() {
        Some(process) => process.context.sleep_until(deadline.0).await,
        None => tokio::time::sleep(deadline - Instant::now()).await,
    }
}

pub fn sleep(duration: Duration) -> impl Future<Output = ()> {
    sleep_until(Instant::now() + duration)
}

pub async fn timeout_at<F: Future>(deadline: Instant, future: F) -> Result<F::Output, Elapsed> {
    tokio::select! {
        biased;
        output = future => Ok(output),
        () = sleep_until(deadline) => Err(Elapsed),
    }
}

pub fn timeout<F: Future>(
    duration: Duration,
    future: F,
) -> impl Future<Output = Result<F::Output, Elapsed>> {
    timeout_at(Instant::now() + duration, future)
}
