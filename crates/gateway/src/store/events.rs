//! The log of events, which is also the outbox of the webhook.

use rusqlite::{Connection, Row};
use tovana_platform::time::get_unix_time_ms;

use super::{Result, Store, execute_statement, query_rows, read_number, to_integer};
use crate::events::Event;

/// A replay of many events must not hold up the writes of payments.
const EVENTS_PER_REPLAY_WRITE: u32 = 4_096;

pub struct Delivery {
    pub cursor: u64,
    pub id: String,
    pub body: String,
    /// The attempts that have failed.
    pub attempt_count: u32,
}

impl Store {
    /// Oldest first.
    pub async fn list_events(&self, after: u64, limit: u32) -> Result<Vec<Event>> {
        let statement = "SELECT body FROM events WHERE cursor > ? ORDER BY cursor LIMIT ?";
        let read_row = |row: &Row<'_>| Ok(serde_json::from_str(&row.get::<_, String>(0)?)?);
        self.0.read(move |it| query_rows(it, statement, (to_integer(after), limit), read_row)).await
    }

    pub async fn list_due_deliveries(&self, limit: u32) -> Result<Vec<Delivery>> {
        let statement = "SELECT cursor, id, body, attempt_count FROM events
            WHERE due_ms <= ? ORDER BY due_ms LIMIT ?";
        let read_row = |row: &Row<'_>| {
            let (id, body, attempt_count) = (row.get(1)?, row.get(2)?, row.get(3)?);
            Ok(Delivery { cursor: read_number(row, 0)?, id, body, attempt_count })
        };
        let values = (to_integer(get_unix_time_ms()), limit);
        self.0.read(move |connection| query_rows(connection, statement, values, read_row)).await
    }

    /// Records an attempt. Without `retry_time_ms`, it has succeeded.
    pub async fn finish_delivery(&self, cursor: u64, retry_time_ms: Option<u64>) -> Result<()> {
        let statement =
            "UPDATE events SET due_ms = ?, attempt_count = attempt_count + 1 WHERE cursor = ?";
        let values = (retry_time_ms.map(to_integer), to_integer(cursor));
        self.0.write(move |it| execute_statement(it, statement, values).map(drop)).await
    }

    /// Stops counting at `limit`.
    pub async fn count_undelivered_events(&self, limit: u32) -> Result<u64> {
        let statement =
            "SELECT count(*) FROM (SELECT 1 FROM events WHERE due_ms IS NOT NULL LIMIT ?)";
        let read =
            move |it: &Connection| query_rows(it, statement, [limit], |row| read_number(row, 0));
        Ok(self.0.read(read).await?.pop().unwrap_or_default())
    }

    /// Makes each event above the cursor `after` due, and returns their number.
    pub async fn replay_events(&self, mut after: u64) -> Result<u64> {
        let statement = "UPDATE events SET due_ms = ?1, attempt_count = 0 WHERE cursor IN
            (SELECT cursor FROM events WHERE cursor > ?2 ORDER BY cursor LIMIT ?3) RETURNING cursor";
        let mut event_count = 0;
        loop {
            let values =
                (to_integer(get_unix_time_ms()), to_integer(after), EVENTS_PER_REPLAY_WRITE);
            let write =
                move |it: &Connection| query_rows(it, statement, values, |row| read_number(row, 0));
            let cursors = self.0.write(write).await?;
            event_count += cursors.len() as u64;
            match cursors.iter().max() {
                Some(&last) if cursors.len() == EVENTS_PER_REPLAY_WRITE as usize => after = last,
                _ => return Ok(event_count),
            }
        }
    }
}

/// A cursor is at least the time in microseconds. So after a restore, new events come after every
/// cursor that a reader has seen.
pub(super) fn insert_event(connection: &Connection, event: Event) -> Result<()> {
    let (time_ms, statement) = (get_unix_time_ms(), "SELECT ifnull(max(cursor), 0) FROM events");
    let last = query_rows(connection, statement, [], |row| read_number(row, 0))?.pop();
    let event = Event { cursor: (last.unwrap_or_default() + 1).max(time_ms * 1_000), ..event };
    let body = serde_json::to_string(&event)?;
    let values = (to_integer(event.cursor), event.id, body, to_integer(time_ms));
    execute_statement(connection, "INSERT INTO events VALUES (?, ?, ?, 0, ?)", values).map(drop)
}

/// For an event of the statement, which may be read more than once.
pub(super) fn insert_event_once(connection: &Connection, event: Event) -> Result<()> {
    match execute_statement(
        connection,
        "INSERT OR IGNORE INTO incoming_ids VALUES (?)",
        [&event.id],
    )? {
        0 => Ok(()),
        _ => insert_event(connection, event),
    }
}
