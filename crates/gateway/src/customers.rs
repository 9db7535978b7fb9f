//! A receiving address for each customer, and the sweeps of its balance into the gateway's account.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use schemars::JsonSchema;
use serde::Serialize;
use tokio::time::sleep;
use tovana_api::{ErrorCode, StatementEntry};
use tovana_client::Wallet;
use tovana_keys::Keys;
use tovana_platform::time::get_unix_time_ms;
use tovana_protocol::{Address, Amount};
use tovana_wallet::{
    ClientTransport, Engine, Kind, MemoryStore, Outcome, Payee, Request, StoreError, Terms,
};

use crate::Gateway;
use crate::error::{Error, Result};

/// By then, the nodes that answer a new customer's check have every block that the gateway read
/// before it knew the customer.
const CHECK_DELAY_MS: u64 = 5_000;
const MAX_CONCURRENT_SWEEPS: u32 = 256;
const SWEEP_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A sweep is repeated after this long, unless the statement shows a new balance first.
const SWEEP_RETRY_DELAY_MS: u64 = 30_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct Customer {
    pub id: String,
    /// It depends only on the wallet's seed and `id`.
    pub address: Address,
}

impl Gateway {
    pub(crate) async fn put_customer(&self, id: String) -> Result<Customer> {
        self.check_unshared_key("customer")?;
        let customer = self.derive_customer(id);
        self.store.insert_customer(customer.clone(), get_unix_time_ms() + CHECK_DELAY_MS).await?;
        Ok(customer)
    }

    /// Gives out no address that the gateway does not follow.
    pub(crate) async fn get_customer(&self, id: String) -> Result<Customer> {
        self.check_unshared_key("customer")?;
        let customer = self.derive_customer(id);
        if self.store.find_customers(vec![customer.address]).await?.is_empty() {
            let message = format!("this gateway has no customer {:?}", customer.id);
            return Err(Error::new(ErrorCode::NotFound, message));
        }
        Ok(customer)
    }

    /// Whether `entry` credits a sweep. The test needs no store, so a restored gateway does not
    /// report a forgotten customer's sweep as a second payment.
    pub(crate) fn is_sweep(&self, entry: &StatementEntry) -> bool {
        (entry.cause.counterparty)
            .is_some_and(|sender| entry.cause.reference == self.format_sweep_reference(sender))
    }

    pub(crate) async fn sweep_customers(self: Arc<Self>) -> Infallible {
        loop {
            match self.run_due_sweeps().await {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => tracing::warn!(%error, "cannot schedule the sweeps"),
            }
            sleep(SWEEP_POLL_INTERVAL).await;
        }
    }

    /// Returns whether any sweep was due.
    async fn run_due_sweeps(&self) -> std::result::Result<bool, StoreError> {
        let due = self.store.list_due_sweeps(MAX_CONCURRENT_SWEEPS).await?;
        try_join_all(due.iter().map(|(cursor, customer)| self.sweep_customer(customer, *cursor)))
            .await?;
        Ok(!due.is_empty())
    }

    /// A repeated sweep finds nothing to move, so it needs no idempotency key and no record.
    async fn sweep_customer(
        &self,
        customer: &Customer,
        balance_cursor: u64,
    ) -> std::result::Result<(), StoreError> {
        let due_ms = get_unix_time_ms() + SWEEP_RETRY_DELAY_MS;
        self.store.postpone_sweep(customer.address, balance_cursor, due_ms).await?;
        let keys = Keys::from_seed(self.derive_customer_seed(&customer.id));
        let transport = ClientTransport::new(Wallet::new(self.get_client().clone(), keys.clone()));
        let (payee, reference) =
            (Payee::Account(self.get_address()), self.format_sweep_reference(customer.address));
        let rows = vec![Terms { payee, amount: Amount::ZERO, reference }];
        let request = Request { is_whole_balance: true, ..Request::new(Kind::Transfer, rows) };
        let engine = Engine::new(MemoryStore::default(), transport, keys);
        let outcome = engine.pay(request, &|_| {}).await.map(|report| report.outcome);
        tracing::debug!(customer.id, ?outcome, "swept a customer");
        self.monitor.record_sweep(matches!(outcome, Ok(Outcome::Paid)));
        Ok(())
    }

    fn derive_customer(&self, id: String) -> Customer {
        let address = Keys::derive_identity(&self.derive_customer_seed(&id)).get_address();
        Customer { id, address }
    }

    fn derive_customer_seed(&self, id: &str) -> [u8; 32] {
        self.get_wallet().get_keys().derive_secret("gateway customer", id.as_bytes())
    }

    /// No other sender can compute its own, and so hide a payment from the webhook.
    fn format_sweep_reference(&self, sender: Address) -> String {
        let tag = self.get_wallet().get_keys().derive_secret("gateway sweep", &sender.0);
        format!("sweep {}", hex::encode(&tag[..8]))
    }
}
