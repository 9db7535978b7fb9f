//! Statements: every change of a balance, in the order of the log.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
pub use tovana_ledger::statement::{BalanceChange, Cause, EntryKind};
use tovana_protocol::base::Txid;
use tovana_protocol::{Address, Digest, Domain};

pub const MAX_STATEMENT_ENTRIES: usize = 4_096;
/// A cursor is `CURSORS_PER_SEGMENT * segment index + index of the entry in the segment`.
pub const CURSORS_PER_SEGMENT: u64 = 1 << 24;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StatementEntry {
    /// It ascends along the log, and is the same at every node.
    pub cursor: u64,
    /// The time of the first block with the entry whose certificate this node stores.
    pub timestamp_ms: u64,
    pub change: BalanceChange,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StatementQuery {
    /// Lists only this account's entries.
    pub account: Option<Address>,
    /// Lists only the entries that this base transaction caused.
    pub txid: Option<Txid>,
    /// The first cursor to list.
    #[serde(default)]
    pub start: u64,
    /// Lists only lower cursors. A node that has not reached it answers `unavailable`.
    pub end: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StatementPage {
    /// Oldest first.
    pub entries: Vec<StatementEntry>,
    /// The `start` of the next page, or null on the last page.
    pub next_start: Option<u64>,
}

/// What a client compares between nodes, so that it downloads each page once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StatementDigest {
    /// Covers all of the page but its times, in which honest nodes may differ.
    pub digest: Digest,
    pub timestamps_ms: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BalanceQuery {
    /// The balance reflects the entries below this cursor.
    #[serde(default)]
    pub cursor: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct HeaderQuery {
    /// Considers only blocks with an earlier time.
    pub before_ms: Option<u64>,
}

impl StatementPage {
    pub fn compute_digest(&self) -> StatementDigest {
        let contents: Vec<_> =
            self.entries.iter().map(|it| (it.cursor, &it.change, &it.cause)).collect();
        StatementDigest {
            digest: Digest::hash_value(Domain::StatementPage, &(contents, self.next_start)),
            timestamps_ms: self.entries.iter().map(|entry| entry.timestamp_ms).collect(),
        }
    }
}
