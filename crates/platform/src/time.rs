//! Clocks and timers, with the names and behaviour of `tokio::time`.
//!
//! The clocks of `std::time` compile for WebAssembly, but panic there. `.ci/wasm` refuses them.

#[cfg(not(target_family = "wasm"))]
pub use std::time::SystemTime;

#[cfg(not(target_family = "wasm"))]
pub use tokio::time::{Instant, error::Elapsed, sleep, sleep_until, timeout, timeout_at};
#[cfg(target_family = "wasm")]
pub use web_time::{Instant, SystemTime};

#[cfg(target_family = "wasm")]
pub use self::web::{Elapsed, sleep, sleep_until, timeout, timeout_at};

/// Returns the local clock's milliseconds since 1970, or 0 if the clock is set before that.
pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

#[cfg(target_family = "wasm")]
mod web {
    use std::pin::pin;
    use std::time::Duration;

    use futures::future::{Either, select};
    use gloo_timers::future::TimeoutFuture;
    use send_wrapper::SendWrapper;
    use web_time::Instant;

    /// `setTimeout` fires at once for a longer delay.
    const MAX_TIMER_MS: u128 = i32::MAX as u128;
    /// Stands for any longer duration, which could overflow an [`Instant`].
    const MAX_DURATION: Duration = Duration::from_hours(30 * 365 * 24);

    #[derive(Debug, PartialEq, Eq)]
    pub struct Elapsed;

    pub fn sleep(duration: Duration) -> impl Future<Output = ()> {
        sleep_until(Instant::now() + duration.min(MAX_DURATION))
    }

    /// Yields to the event loop even if `deadline` has passed, so that a loop which retries with no
    /// delay does not block the page.
    pub async fn sleep_until(deadline: Instant) {
        loop {
            let remaining = deadline.saturating_duration_since(Instant::now());
            let delay_ms = remaining.as_micros().div_ceil(1_000).min(MAX_TIMER_MS);
            SendWrapper::new(TimeoutFuture::new(delay_ms as u32)).await;
            if Instant::now() >= deadline {
                return;
            }
        }
    }

    pub fn timeout<F: Future>(
        duration: Duration,
        future: F,
    ) -> impl Future<Output = Result<F::Output, Elapsed>> {
        timeout_at(Instant::now() + duration.min(MAX_DURATION), future)
    }

    pub async fn timeout_at<F: Future>(deadline: Instant, future: F) -> Result<F::Output, Elapsed> {
        match select(pin!(future), pin!(sleep_until(deadline))).await {
            Either::Left((output, _)) => Ok(output),
            Either::Right(_) => Err(Elapsed),
        }
    }
}
