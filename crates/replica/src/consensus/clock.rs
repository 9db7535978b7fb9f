//! Makes the engine's timeouts adjustable.
//!
//! The engine takes its timeouts once, when it starts, but reads the time from its runtime
//! context. So it gets a context whose clock can run slower, which lengthens every timeout, and
//! can fire the pending one early. Safety does not depend on time.

use std::sync::Arc;
use std::time::SystemTime;

use tokio::sync::watch;

use crate::runtime::{self, Instant};

#[derive(Clone, Copy)]
struct Setting {
    /// When the setting took effect, and what the clock read then.
    start: (Instant, SystemTime),
    slowdown: u32,
    is_expired: bool,
}

/// Starts at the system time, and ignores its later steps.
#[derive(Clone)]
pub struct EngineClock(Arc<watch::Sender<Setting>>);

impl Setting {
    fn read_time(&self, now: Instant) -> SystemTime {
        self.start.1 + now.saturating_duration_since(self.start.0) / self.slowdown
    }
}

impl Default for EngineClock {
    fn default() -> Self {
        let start = (Instant::now(), runtime::read_system_time());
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

    pub fn read_time(&self) -> SystemTime {
        self.0.borrow().read_time(Instant::now())
    }

    pub async fn sleep_until(self, deadline: SystemTime) {
        let mut settings = self.0.subscribe();
        loop {
            let setting = *settings.borrow_and_update();
            if setting.is_expired && self.set_expired(false) {
                return;
            }
            let remaining = deadline.duration_since(setting.read_time(Instant::now()));
            let Some(remaining) = remaining.ok().filter(|value| !value.is_zero()) else { return };
            let duration = remaining.saturating_mul(setting.slowdown);
            runtime::timeout(duration, settings.changed()).await.ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3_600);

    #[test]
    fn a_slowdown_stretches_only_the_time_after_it() {
        let clock = EngineClock::default();
        let before = clock.read_time();
        clock.set_slowdown(4);
        let setting = *clock.0.borrow();
        assert!(setting.start.1 >= before);
        assert_eq!(setting.read_time(setting.start.0 + 4 * HOUR), setting.start.1 + HOUR);
    }

    #[tokio::test]
    async fn an_expiry_ends_one_sleep_unless_it_is_withdrawn() {
        let clock = EngineClock::default();
        let ends_sleep = || clock.clone().sleep_until(clock.read_time() + HOUR).now_or_never();
        clock.set_expired(true);
        assert_eq!([ends_sleep(), ends_sleep()], [Some(()), None]);
        clock.set_expired(true);
        clock.set_expired(false);
        assert_eq!(ends_sleep(), None);
    }
}
