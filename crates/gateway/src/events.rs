//! Events: what webhooks deliver, and what `GET /v1/events` lists.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use tovana_client::format_time;
use tovana_platform::time::get_unix_time_ms;
use tovana_protocol::{Address, Amount, OperationId};

use crate::Gateway;
use crate::payments::Payment;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Event {
    /// It is the same in each delivery, after a restore, and at each copy of the gateway.
    pub id: String,
    /// It ascends in the order in which this gateway has stored its events.
    pub cursor: u64,
    /// `incoming.received`, `incoming.dropped`, or a payment's kind and final state, such as
    /// `payment.paid` or `withdrawal.failed`.
    #[serde(rename = "type")]
    pub event_type: String,
    /// RFC 3339, in UTC.
    pub timestamp: String,
    pub data: EventData,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(untagged)]
pub enum EventData {
    Payment(Payment),
    Incoming(IncomingPayment),
    Dropped(DroppedPayments),
}

/// A transfer to the gateway's account, or to a customer's address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct IncomingPayment {
    pub customer_id: Option<String>,
    pub sender: Address,
    pub recipient: Address,
    pub amount: Amount,
    /// Any text that the sender has signed.
    pub reference: String,
    /// It is null for a transfer that was posted on the base ledger.
    pub operation_id: Option<OperationId>,
    pub statement_cursor: u64,
}

/// A takeover has dropped the blocks from a cursor of the statement on. A payment in them is void
/// unless it executes again, so check its `operation_id` at a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DroppedPayments {
    pub first_statement_cursor: u64,
}

impl Gateway {
    pub(crate) fn build_payment_event(&self, payment: &Payment) -> Event {
        let event_type = format!("{}.{}", payment.kind, payment.summary.state);
        let data = EventData::Payment(Payment { rows: Vec::new(), ..payment.clone() });
        self.build_event(event_type, &payment.id, get_unix_time_ms(), data)
    }

    pub(crate) fn build_incoming_event(&self, payment: IncomingPayment, time_ms: u64) -> Event {
        // An operation keeps its identifier if it executes again after a takeover.
        let subject = (payment.operation_id)
            .map_or_else(|| payment.statement_cursor.to_string(), |id| id.to_string());
        self.build_event(
            "incoming.received".to_owned(),
            &subject,
            time_ms,
            EventData::Incoming(payment),
        )
    }

    pub(crate) fn build_drop_event(&self, first_statement_cursor: u64) -> Event {
        let data = EventData::Dropped(DroppedPayments { first_statement_cursor });
        let subject = first_statement_cursor.to_string();
        self.build_event("incoming.dropped".to_owned(), &subject, get_unix_time_ms(), data)
    }

    /// The store assigns the cursor.
    fn build_event(
        &self,
        event_type: String,
        subject: &str,
        time_ms: u64,
        data: EventData,
    ) -> Event {
        let (network_id, address) = (self.get_client().get_network_id(), self.get_address());
        let digest = Sha256::digest(format!("{network_id} {address} {event_type} {subject}"));
        let (id, timestamp) = (format!("evt_{}", hex::encode(&digest[..16])), format_time(time_ms));
        Event { id, cursor: 0, event_type, timestamp, data }
    }
}
