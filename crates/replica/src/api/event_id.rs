//! The `id` of a payment stream's events, which a client returns as `Last-Event-ID`.

use std::fmt;

use axum::http::HeaderValue;
use tovana_api::{ApiError, ErrorCode};
use tovana_protocol::Header;

use crate::segment::Position;

/// Its text is the last position before `start`. After a takeover, which reuses the positions of the
/// blocks that it dropped, a slash and `takeover_count` follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EventId {
    /// The first position that the client has yet to read.
    pub start: u64,
    /// The number of takeovers of the log that `start` refers to.
    pub takeover_count: usize,
}

impl EventId {
    pub fn parse_header(value: &HeaderValue) -> Result<Self, ApiError> {
        let parse = |text: &str| {
            let (position, count) = text.split_once('/').unwrap_or((text, "0"));
            let start = position.parse::<i128>().ok()?.checked_add(1)?.try_into().ok()?;
            Some(Self { start, takeover_count: count.parse().ok()? })
        };
        value.to_str().ok().and_then(parse).ok_or_else(|| {
            let message = format!("Last-Event-ID is {value:.100?}; expected the id of an event");
            ApiError::new(ErrorCode::MalformedRequest, message)
        })
    }

    /// Fails unless the log with `takeovers` has everything that the client has read.
    pub fn check_takeovers(self, takeovers: &[Header]) -> Result<(), ApiError> {
        let Some(later) = takeovers.get(self.takeover_count..) else {
            let message = format!("Last-Event-ID {self} follows a takeover that this node lacks");
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        };
        match later.first().map(|takeover| Position::new(takeover.segment_count, 0).0) {
            Some(start) if start < self.start => {
                let last_kept = Self { start, ..self };
                let message = format!(
                    "a takeover has dropped the block of Last-Event-ID {self}; discard the payments \
                     after id {last_kept}, and resume from that id"
                );
                Err(ApiError::new(ErrorCode::DroppedByTakeover, message))
            }
            _ => Ok(()),
        }
    }
}

impl fmt::Display for EventId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", i128::from(self.start) - 1)?;
        match self.takeover_count {
            0 => Ok(()),
            count => write!(formatter, "/{count}"),
        }
    }
}
