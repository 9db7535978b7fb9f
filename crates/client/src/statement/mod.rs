//! Statements: every change of a balance, for one account or for all.
//!
//! Entries are not in the certified state. So `f + 1` nodes must agree on the digest of each page,
//! which is then downloaded from one node.

mod export;

use std::time::Duration;

use futures::future::join;
use futures::{Stream, TryStreamExt as _, stream};
use parking_lot::Mutex;
use tovana_platform::time::{get_unix_time_ms, sleep};
use tovana_protocol::base::Txid;
use tovana_protocol::{Address, Amount, Header, Receipt};

#[cfg(not(target_family = "wasm"))]
pub use self::export::open_statement_file;
pub use self::export::{StatementCsv, format_time};
use crate::api::{
    BalanceChange, BalanceQuery, CURSORS_PER_SEGMENT, HeaderQuery, StatementDigest, StatementEntry,
    StatementPage, StatementQuery, route,
};
use crate::poll::Poll;
use crate::queries::MAX_TIME_DIFFERENCE_MS;
use crate::takeovers::Numbering::Cursors;
use crate::takeovers::TakeoverScan;
use crate::{Client, ClientError, NodeClient, NodeError, Takeovers, VerificationError};

const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);
/// A full page takes a node much longer than a receipt does.
const PAGE_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// How long the boundary of a past period waits for the nodes beyond the first `f + 1`.
const BOUNDARY_TIMEOUT: Duration = Duration::from_secs(3);

/// The default selects all entries of all accounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StatementFilter {
    pub account: Option<Address>,
    /// The base transaction of a deposit, exit or payout.
    pub txid: Option<Txid>,
    /// The first cursor, such as [`Statement::get_next_cursor`] of an earlier statement.
    pub cursor: u64,
    /// Unix time, inclusive.
    pub start_ms: Option<u64>,
    /// Unix time, exclusive.
    pub end_ms: Option<u64>,
}

/// Reads a statement page by page, oldest first, so its memory does not grow with the length.
///
/// It fails with [`ClientError::DroppedEntries`] once a takeover has dropped a block below its cursor.
pub struct Statement {
    client: Client,
    /// Its cursor advances with each page. It keeps `start_ms` only until that time.
    filter: StatementFilter,
    end_cursor: u64,
    /// Those of the log that the cursors refer to.
    takeovers: Takeovers,
    balance: Option<Amount>,
}

impl Client {
    /// The statement ends at `filter.end_ms`, or at the newest block if that is earlier.
    pub async fn open_statement(
        &self,
        mut filter: StatementFilter,
    ) -> Result<Statement, ClientError> {
        let mut start = None;
        if let Some(start_ms) = filter.start_ms {
            // Blocks before a future `start_ms` are yet to come, so its cursor is not final.
            // The newest header also decides, because this device's clock may be slow.
            let is_future = start_ms > get_unix_time_ms()
                && self.find_header(None).await?.is_none_or(|it| it.timestamp_ms < start_ms);
            filter.start_ms = is_future.then_some(start_ms);
            start = self.find_header(Some(start_ms)).await?;
        }
        let end = match filter.start_ms {
            Some(_) => None,
            None => self.find_header(filter.end_ms).await?,
        };
        let epoch = start.iter().chain(&end).map(|header| header.epoch).max();
        let takeovers = self.list_takeovers_up_to(epoch.unwrap_or(0)).await?;
        let get_cursor =
            |it: Option<Header>| it.map_or(0, |it| takeovers.get_cursor(it.segment_count));
        filter.cursor = filter.cursor.max(get_cursor(start));
        let end_cursor = if filter.start_ms.is_some() { filter.cursor } else { get_cursor(end) };
        let query = BalanceQuery { cursor: convert_cursor(&takeovers, filter.cursor)? };
        let mut balance = None;
        if let (Some(account), None) = (filter.account, filter.txid) {
            let (route, vote_count) = (&route::GET_PAST_BALANCE, self.get_honest_threshold());
            balance = Some(self.read_agreed(route, &[&account], &query, vote_count).await?);
        }
        Ok(Statement { client: self.clone(), filter, end_cursor, takeovers, balance })
    }

    /// Returns [`Self::find_header`]'s header, and every takeover before it.
    pub async fn find_header_with_takeovers(
        &self,
        before_ms: Option<u64>,
    ) -> Result<(Option<Header>, Takeovers), ClientError> {
        let header = self.find_header(before_ms).await?;
        let epoch = header.as_ref().map_or(0, |header| header.epoch);
        Ok((header, self.list_takeovers_up_to(epoch).await?))
    }

    /// Returns the last block before `before_ms`. A faulty node cannot name a later block, because
    /// the header needs a certificate, nor an earlier one, because an honest node answers too.
    pub async fn find_header(&self, before_ms: Option<u64>) -> Result<Option<Header>, ClientError> {
        let headers = &Mutex::new(Vec::new());
        let ask = |node: NodeClient| async move {
            if let Some(certified) =
                node.call(&route::FIND_HEADER, &[], &HeaderQuery { before_ms }).await?
            {
                match self.verify_header(&node, &certified).await {
                    // The certificate is valid, and only the present needs a header as new as the
                    // settled state.
                    Err(NodeError::InvalidProof(VerificationError::RetiredCommittee(_)))
                        if before_ms.is_some() => {}
                    result => drop(result?),
                }
                let header = &certified.header;
                if before_ms.is_some_and(|before_ms| header.timestamp_ms >= before_ms) {
                    return Err(NodeError::from_invalid("the header is not before before_ms"));
                }
                headers.lock().push(header.clone());
            }
            Ok(())
        };
        let poll = self.build_page_poll(self.get_honest_threshold());
        if before_ms.is_some_and(|before_ms| before_ms <= get_unix_time_ms()) {
            // A node that missed a block's own certificate names an earlier block. Adjacent periods
            // need the same boundary, so it must not depend on which nodes answer first.
            let ask_all = self.ask_all(BOUNDARY_TIMEOUT, ask);
            join(poll.run(self, ask, |_, _| true), ask_all).await.0?;
        } else {
            poll.run(self, ask, |_, _| true).await?;
        }
        // A receipt that this client has seen is covered, even if the nodes that answered lag.
        if let Some(newest) = self.get_verifier().get_newest_header()
            && before_ms.is_none()
        {
            headers.lock().push(newest.header.clone());
        }
        Ok(headers.lock().drain(..).max_by_key(|header| header.segment_count))
    }

    /// Returns the entry in which the operation of `receipt` has debited `account`. It reads only that
    /// operation's segment.
    pub async fn find_debit(
        &self,
        account: Address,
        receipt: &Receipt,
    ) -> Result<Option<BalanceChange>, ClientError> {
        let start = receipt.proof.segment_proof.leaf_index.saturating_mul(CURSORS_PER_SEGMENT);
        let end = Some(start.saturating_add(CURSORS_PER_SEGMENT));
        let query = StatementQuery { account: Some(account), txid: None, start, end };
        let ((page, _), id) =
            (self.read_statement_page(&query).await?, receipt.operation.compute_id());
        let entries = page.entries.into_iter().filter(|it| it.cause.operation_id == Some(id));
        Ok(entries.map(|entry| entry.change).find(|change| change.debit > Amount::ZERO))
    }

    /// Returns the cursor after the last block before `before_ms`.
    async fn find_cursor(
        &self,
        takeovers: &Takeovers,
        before_ms: Option<u64>,
    ) -> Result<u64, ClientError> {
        let header = self.find_header(before_ms).await?;
        Ok(header.map_or(0, |header| takeovers.get_cursor(header.segment_count)))
    }

    /// Also returns the takeovers of the log that the page is from.
    async fn read_statement_page(
        &self,
        query: &StatementQuery,
    ) -> Result<(StatementPage, Takeovers), ClientError> {
        let ask = |node: NodeClient| async move {
            let digest = node.call(&route::GET_STATEMENT_DIGEST, &[], query).await?;
            Ok((digest, self.scan_takeovers(&node).await?))
        };
        type Answer = (StatementDigest, TakeoverScan);
        let is_equal =
            |left: &Answer, right: &Answer| is_same_page(&left.0, &right.0) && left.1 == right.1;
        let (expected, scan) =
            self.build_page_poll(self.get_honest_threshold()).run(self, ask, is_equal).await?;
        let (expected, takeovers) = (&expected, scan.takeovers.clone());
        self.accept_scan(scan);
        let ask = |node: NodeClient| async move {
            let page = node.call(&route::LIST_STATEMENT_ENTRIES, &[], query).await?;
            let is_expected = is_same_page(&page.compute_digest(), expected);
            is_expected
                .then_some(page)
                .ok_or(NodeError::from_invalid("other nodes have another page"))
        };
        Ok((self.build_page_poll(1).run(self, ask, |_, _| true).await?, takeovers))
    }

    fn build_page_poll(&self, vote_count: usize) -> Poll {
        Poll { get_hedge_delay: |_| PAGE_HEDGE_DELAY, ..Poll::for_read(self, vote_count) }
    }
}

impl Statement {
    /// Returns the account's balance after the entries that were read: the opening balance at
    /// first, and the closing balance at the end. `None` unless the statement is of one account.
    pub fn get_balance(&self) -> Option<Amount> {
        self.balance
    }

    /// Returns the cursor from which a later statement continues this one.
    pub fn get_next_cursor(&self) -> u64 {
        self.filter.cursor
    }

    /// Whether every page has been read.
    pub fn is_at_end(&self) -> bool {
        self.filter.cursor >= self.end_cursor
    }

    /// Returns `None` at the end. After an error, it can be called again.
    pub async fn read_page(&mut self) -> Result<Option<Vec<StatementEntry>>, ClientError> {
        let StatementFilter { account, txid, cursor, .. } = self.filter;
        let StatementPage { mut entries, next_start } = loop {
            if self.is_at_end() {
                return Ok(None);
            }
            let start = convert_cursor(&self.takeovers, cursor)?;
            let end = Some(convert_cursor(&self.takeovers, self.end_cursor)?);
            let query = StatementQuery { account, txid, start, end };
            let result = self.client.read_statement_page(&query).await;
            // No node answers for an `end` that a takeover has left beyond the log.
            let takeovers = match &result {
                Ok((_, takeovers)) => Some(takeovers.clone()),
                Err(_) => {
                    self.client.clone().with_timeout(Duration::ZERO).list_takeovers().await.ok()
                }
            };
            if let Some(takeovers) = takeovers
                && self.follow_takeovers(takeovers).await?
            {
                continue;
            }
            break result?.0;
        };
        let add_gaps = |log_cursor| self.takeovers.add_gaps(Cursors, log_cursor);
        entries.iter_mut().for_each(|entry| entry.cursor = add_gaps(entry.cursor));
        let next_start = next_start.map(add_gaps);
        self.balance = self
            .balance
            .map(|balance| entries.iter().try_fold(balance, apply_entry))
            .transpose()?;
        self.filter.cursor = next_start.unwrap_or(self.end_cursor);
        Ok(Some(entries))
    }

    /// Waits until the log has grown, and moves the end of the statement there.
    pub async fn wait_for_blocks(&mut self) -> Result<(), ClientError> {
        while self.filter.start_ms.is_some_and(|start_ms| start_ms > get_unix_time_ms()) {
            sleep(FOLLOW_INTERVAL).await;
        }
        if self.filter.start_ms.is_some() {
            *self = self.client.open_statement(self.filter).await?;
        }
        while self.end_cursor <= self.filter.cursor {
            sleep(FOLLOW_INTERVAL).await;
            self.end_cursor = self.client.find_cursor(&self.takeovers, self.filter.end_ms).await?;
            if self.end_cursor < self.filter.cursor {
                self.follow_takeovers(self.client.list_takeovers().await?).await?;
            }
        }
        Ok(())
    }

    /// Returns whether `takeovers` has a new one. The end of the statement is then in the new log.
    async fn follow_takeovers(&mut self, takeovers: Takeovers) -> Result<bool, ClientError> {
        if takeovers == self.takeovers {
            return Ok(false);
        }
        convert_cursor(&takeovers, self.filter.cursor)?;
        self.end_cursor = self.client.find_cursor(&takeovers, self.filter.end_ms).await?;
        self.takeovers = takeovers;
        Ok(true)
    }

    /// Streams the remaining entries, and then new ones as they become final. It ends only with an
    /// error, after which a new statement can continue from the last entry's cursor plus one.
    pub fn stream_entries(self) -> impl Stream<Item = Result<StatementEntry, ClientError>> {
        let pages = stream::try_unfold(self, async |mut statement| {
            statement.wait_for_blocks().await?;
            let entries = statement.read_page().await?.unwrap_or_default();
            Ok::<_, ClientError>(Some((stream::iter(entries.into_iter().map(Ok)), statement)))
        });
        pages.try_flatten()
    }
}

/// Returns the cursor that nodes use for the caller's `cursor`.
fn convert_cursor(takeovers: &Takeovers, cursor: u64) -> Result<u64, ClientError> {
    takeovers.remove_gaps(Cursors, cursor).map_err(|cursor| ClientError::DroppedEntries { cursor })
}

fn apply_entry(balance: Amount, entry: &StatementEntry) -> Result<Amount, ClientError> {
    let is_continuous = entry.change.get_previous_balance() == Some(balance);
    let error = ClientError::InconsistentStatement { cursor: entry.cursor, balance };
    is_continuous.then_some(entry.change.balance).ok_or(error)
}

fn is_same_page(left: &StatementDigest, right: &StatementDigest) -> bool {
    let mut times = left.timestamps_ms.iter().zip(&right.timestamps_ms);
    (left.digest, left.timestamps_ms.len()) == (right.digest, right.timestamps_ms.len())
        && times.all(|(left_ms, right_ms)| left_ms.abs_diff(*right_ms) <= MAX_TIME_DIFFERENCE_MS)
}
