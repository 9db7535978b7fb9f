//! Turns statements into events.
//!
//! A node can leave a payment out of a stream of receipts, but `f + 1` nodes must agree on a page
//! of a statement. For the customers, the gateway reads the statement of all accounts. That is one
//! stream for any number of addresses, and it does not tell the nodes which they are.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tovana_api::{EntryKind, StatementEntry};
use tovana_client::{ClientError, StatementFilter};
use tovana_protocol::{Address, Amount};
use tovana_wallet::Error as EngineError;

use crate::Gateway;
use crate::events::IncomingPayment;
use crate::store::{CustomerBalance, Scope};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// One request for accounts takes this many addresses.
const CUSTOMERS_PER_CHECK: u32 = 1_024;

type Result<T> = std::result::Result<T, EngineError>;

impl Gateway {
    pub(crate) async fn follow_account(self: Arc<Self>) -> Infallible {
        self.follow_statement(Scope::Account).await
    }

    /// Reads nothing until the first customer exists.
    pub(crate) async fn follow_customers(self: Arc<Self>) -> Infallible {
        while !self.start_customers_cursor().await.unwrap_or_else(|error| {
            self.monitor.record_statement_error(&error);
            false
        }) {
            sleep(RETRY_DELAY).await;
        }
        let check_customers = async {
            loop {
                match self.check_new_customers().await {
                    Ok(true) => continue,
                    Ok(false) => {}
                    Err(error) => self.monitor.record_statement_error(&error),
                }
                sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            never = self.follow_statement(Scope::Customers) => never,
            never = check_customers => never,
        }
    }

    /// Returns whether the cursor exists. It starts at the log's end, because the check of each
    /// new customer covers what came before.
    async fn start_customers_cursor(&self) -> Result<bool> {
        if self.store.load_cursor(Scope::Customers).await?.is_some() {
            return Ok(true);
        }
        if self.store.list_customers(u64::MAX, 1).await?.is_empty() {
            return Ok(false);
        }
        let (header, takeovers) = self.get_client().find_header_with_takeovers(None).await?;
        let cursor = header.map_or(0, |header| takeovers.get_cursor(header.segment_count));
        self.store.save_statement(Vec::new(), Vec::new(), Some((Scope::Customers, cursor))).await?;
        Ok(true)
    }

    async fn follow_statement(&self, scope: Scope) -> Infallible {
        loop {
            let Err(mut error) = self.read_statement(scope).await;
            if let EngineError::Client(ClientError::DroppedEntries { cursor }) = error {
                let events = vec![self.build_drop_event(cursor)];
                let result = self.store.save_statement(events, Vec::new(), Some((scope, cursor)));
                error = result.await.err().map_or(error, Into::into);
            }
            self.monitor.record_statement_error(&error);
            sleep(RETRY_DELAY).await;
        }
    }

    async fn read_statement(&self, scope: Scope) -> Result<Infallible> {
        let account = (scope == Scope::Account).then(|| self.get_address());
        let cursor = self.store.load_cursor(scope).await?.unwrap_or_default();
        let filter = StatementFilter { account, cursor, ..StatementFilter::default() };
        let mut statement = self.get_client().open_statement(filter).await?;
        loop {
            statement.wait_for_blocks().await?;
            let entries = statement.read_page().await?.unwrap_or_default();
            self.save_entries(scope, entries, Some(statement.get_next_cursor())).await?;
        }
    }

    async fn save_entries(
        &self,
        scope: Scope,
        entries: Vec<StatementEntry>,
        next_cursor: Option<u64>,
    ) -> Result<()> {
        let accounts = entries.iter().filter(|_| scope == Scope::Customers);
        let customer_ids =
            self.store.find_customers(accounts.map(|it| it.change.account).collect()).await?;
        let transfer_fee = self.get_client().get_rules().get_fees().transfer_fee;
        let (mut events, mut balances) = (Vec::new(), Vec::new());
        for entry in entries {
            let (address, cursor) = (entry.change.account, entry.cursor);
            let customer_id = customer_ids.get(&address).cloned();
            if customer_id.is_some() {
                let needs_sweep = entry.change.balance > transfer_fee;
                balances.push(CustomerBalance { address, cursor, needs_sweep });
            } else if scope == Scope::Customers {
                continue;
            }
            // A sweep and a cancelled link only return the company's own money.
            if let Some(sender) = get_sender(&entry)
                && !self.is_sweep(&entry)
                && !self.engine.is_link_cancellation(sender, &entry.cause.reference)
            {
                let payment = IncomingPayment {
                    customer_id,
                    sender,
                    recipient: address,
                    amount: entry.change.credit,
                    reference: entry.cause.reference,
                    operation_id: entry.cause.operation_id,
                    statement_cursor: cursor,
                };
                events.push(self.build_incoming_event(payment, entry.timestamp_ms));
            }
        }
        let next_cursor = next_cursor.map(|cursor| (scope, cursor));
        Ok(self.store.save_statement(events, balances, next_cursor).await?)
    }

    /// Reads the past of new customers, whose addresses a lost database or another copy may have
    /// given out. Returns whether any was due.
    async fn check_new_customers(&self) -> Result<bool> {
        let (client, due) =
            (self.get_client(), self.store.list_due_checks(CUSTOMERS_PER_CHECK).await?);
        let addresses: Vec<_> = due.iter().map(|customer| customer.address).collect();
        // Nearly all are unused, so a bisection finds the others with few requests.
        let mut groups = vec![addresses.as_slice()];
        while let Some(group) = groups.pop().filter(|group| !group.is_empty()) {
            let new_count = client.count_new_accounts(group, client.get_honest_threshold()).await?;
            match group {
                _ if new_count == group.len() => {}
                &[address] => self.read_past_entries(address).await?,
                _ => {
                    groups.extend(<[_; 2]>::from(group.split_at(group.len() / 2)));
                    continue;
                }
            }
            self.store.finish_checks(group.to_vec()).await?;
        }
        Ok(!due.is_empty())
    }

    async fn read_past_entries(&self, customer: Address) -> Result<()> {
        let filter = StatementFilter { account: Some(customer), ..StatementFilter::default() };
        let mut statement = self.get_client().open_statement(filter).await?;
        while let Some(entries) = statement.read_page().await? {
            self.save_entries(Scope::Customers, entries, None).await?;
        }
        Ok(())
    }
}

/// Returns the sender if `entry` credits a transfer from another account.
pub fn get_sender(StatementEntry { change, cause, .. }: &StatementEntry) -> Option<Address> {
    let is_credit = change.kind == EntryKind::Transfer && change.credit > Amount::ZERO;
    cause.counterparty.filter(|&sender| is_credit && sender != change.account)
}
