//! Dates and times on the command line.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Context as _;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

/// Parses an RFC 3339 time. One without an offset is in UTC.
pub fn parse_time(text: &str) -> anyhow::Result<SystemTime> {
    let parse = |text: &str| OffsetDateTime::parse(text, &Rfc3339).ok();
    let time = parse(text).or_else(|| parse(&format!("{text}Z")));
    Ok(time.context("expected a time such as 2027-05-01T08:00:00Z, or with an offset")?.into())
}

/// A date with no time stands for `day_offset_ms` after the start of that day in UTC.
pub fn parse_time_ms(text: &str, day_offset_ms: u64) -> anyhow::Result<u64> {
    let (time, offset_ms) = match parse_time(&format!("{text}T00:00:00")) {
        Ok(time) => (Some(time), day_offset_ms),
        Err(_) => (parse_time(text).ok(), 0),
    };
    let time = time.context("expected a date such as 2027-05-01, or 2027-05-01T08:00:00Z")?;
    let elapsed = time.duration_since(UNIX_EPOCH).ok().context("expected 1970-01-01 or later")?;
    Ok(u64::try_from(elapsed.as_millis())? + offset_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offset_is_applied_and_other_trailing_text_is_refused() {
        let expected = parse_time_ms("2027-05-01", 0).unwrap() + 8 * 3_600_000 + 500;
        for text in [
            "2027-05-01T08:00:00.5",
            "2027-05-01 08:00:00.500Z",
            "2027-05-01T10:00:00.500000+02:00",
            "2027-04-30T23:00:00.5-09:00",
        ] {
            assert_eq!(parse_time_ms(text, 1).unwrap(), expected, "{text}");
        }
        for text in ["2027-05-01T08:00:00.5+02", "2027-05-01T08:00:00.5Z+02:00", "2027-02-30"] {
            assert!(parse_time_ms(text, 0).is_err(), "{text}");
        }
    }
}
