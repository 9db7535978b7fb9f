//! Reads of the stored statement entries. They block the thread.

use std::ops::Range;

use itertools::Itertools as _;
use tovana_api::{
    CURSORS_PER_SEGMENT, MAX_STATEMENT_ENTRIES, StatementEntry, StatementPage, StatementQuery,
};
use tovana_ledger::Queries;
use tovana_ledger::statement::{Entry, SegmentEntries};
use tovana_protocol::{Address, Amount, CertifiedHeader};

use crate::chain::Chain;
use crate::store::Index;
use crate::{StoreError, View};

/// Bounds the reads for an account that has one entry in each segment.
const MAX_SEGMENTS_PER_PAGE: usize = 512;

/// Returns the same entries at every node.
pub fn read_page(
    chain: &Chain,
    index: &Index,
    query: &StatementQuery,
    end: u64,
) -> Result<StatementPage, StoreError> {
    let mut page = StatementPage::default();
    for (offset, entries) in list_entries(chain, index, query, query.start..end).enumerate() {
        for entry in entries? {
            if offset == MAX_SEGMENTS_PER_PAGE || page.entries.len() == MAX_STATEMENT_ENTRIES {
                return Ok(StatementPage { next_start: Some(entry.cursor), ..page });
            }
            page.entries.push(entry);
        }
    }
    Ok(page)
}

/// The genesis balance has no entry, so this looks forward from `cursor`.
pub fn read_balance(
    chain: &Chain,
    index: &Index,
    view: &View,
    account: Address,
    cursor: u64,
) -> Result<Amount, StoreError> {
    let query = StatementQuery { account: Some(account), ..StatementQuery::default() };
    let range = cursor..view.header.segment_count * CURSORS_PER_SEGMENT;
    let next_entries = list_entries(chain, index, &query, range).next().transpose()?;
    let balance = next_entries.and_then(|entries| entries.first()?.change.get_previous_balance());
    // The state has the changes of a takeover, whose entries are stored with the next segment.
    let mut takeovers = chain.list_takeover_headers().into_iter();
    if balance.is_none() && takeovers.any(|it| it.segment_count == view.header.segment_count) {
        return Err(StoreError::IndexBehind { segment_count: 1 });
    }
    Ok(balance.unwrap_or_else(|| view.state.get_account(&account).balance))
}

/// Bisects the log for the last header before `before_ms`.
pub fn find_header(
    chain: &Chain,
    view: &View,
    before_ms: u64,
) -> Result<Option<CertifiedHeader>, StoreError> {
    let (mut range, mut found) = (0..view.header.segment_count, None);
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        let certified = read_covering_header(chain, middle)?;
        if certified.header.timestamp_ms < before_ms {
            range.start = certified.header.segment_count;
            found = Some(certified);
        } else {
            range.end = middle;
        }
    }
    Ok(found)
}

/// Lists the entries that match the filters of `query`, for each segment that has any.
fn list_entries(
    chain: &Chain,
    index: &Index,
    query: &StatementQuery,
    cursors: Range<u64>,
) -> impl Iterator<Item = Result<Vec<StatementEntry>, StoreError>> {
    let range = cursors.start / CURSORS_PER_SEGMENT..cursors.end.div_ceil(CURSORS_PER_SEGMENT);
    let indexes = match (&query.txid, &query.account) {
        (Some(txid), _) => index.list_txid_segments(txid, range),
        (None, Some(account)) => index.list_account_segments(account, range),
        (None, None) => Box::new(range.map(Ok)),
    };
    let read_segment = move |segment_index: Result<u64, StoreError>| {
        let segment_index = segment_index?;
        let stored = index.read_statements(segment_index)?;
        let mut entries = read_entries(chain, segment_index, stored, query.account)?;
        entries.retain(|entry| {
            cursors.contains(&entry.cursor)
                && query.txid.is_none_or(|txid| entry.cause.txid == Some(txid))
        });
        Ok(entries)
    };
    indexes.map(read_segment).filter_ok(|entries| !entries.is_empty())
}

fn read_entries(
    chain: &Chain,
    index: u64,
    stored: SegmentEntries,
    account: Option<Address>,
) -> Result<Vec<StatementEntry>, StoreError> {
    let timestamp_ms = read_covering_header(chain, index)?.header.timestamp_ms;
    let entries = stored.expand(&chain.log.read_segment(index)?, account);
    let entries =
        entries.ok_or(StoreError::Missing { kind: "valid statement entries of segment", index })?;
    let build_entry = |(offset, Entry { change, cause })| {
        let cursor = index * CURSORS_PER_SEGMENT + u64::from(offset);
        StatementEntry { cursor, timestamp_ms, change, cause }
    };
    Ok(entries.into_iter().map(build_entry).collect())
}

fn read_covering_header(chain: &Chain, index: u64) -> Result<CertifiedHeader, StoreError> {
    // The header of a takeover has no time.
    let record =
        chain.log.list_headers(index).filter_ok(|it| it.certified.header.timestamp_ms > 0).next();
    Ok(record.ok_or(StoreError::Missing { kind: "header of segment", index })??.certified)
}
