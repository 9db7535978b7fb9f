//! What the engine tells a front end, during a call and at its end.

use std::any::Any;

use serde::Serialize;
use tovana_client::{DepositProgress, WithdrawalProgress};
use tovana_protocol::Receipt;
use tovana_protocol::base::Txid;

use crate::{Error, Failure, Record};

pub type OnEvent<'a> = &'a (dyn Fn(Event) + Sync);

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "event")]
pub enum Event {
    /// The payment is open under `id` from here on, even if the call is dropped before it is stored.
    Storing {
        id: String,
    },
    /// The payment is durable under `id`, and nothing that moves money has been sent for it yet.
    Stored {
        id: String,
    },
    /// Another process or thread holds a lock that this call needs.
    Waiting,
    Progress {
        paid_count: usize,
        row_count: usize,
    },
    /// A withdrawal has no final spare connector, so it waits for one.
    RequestingConnector,
    /// The attempts of a withdrawal are stored. `nonce` is that of the first.
    Signed {
        nonce: u64,
    },
    /// `index` is that of the row.
    Withdrawal {
        index: usize,
        nonce: u64,
        progress: WithdrawalProgress,
    },
    Certifying,
    Registered {
        signer_count: usize,
    },
    Deposit {
        progress: DepositProgress,
    },
    /// The confirmations of a base payment, of a cancellation, or of the funding of a key.
    Confirmed {
        txid: Txid,
        confirmation_count: u32,
    },
}

#[derive(Debug)]
pub enum Outcome {
    Paid,
    /// A row may still be paid. The error says why the call stopped.
    Open(Error),
    /// No row is open, and at least one has this failure. Others may be paid.
    Failed(Failure),
}

#[derive(Debug)]
#[must_use = "the outcome may be open or failed"]
pub struct Report {
    pub record: Record,
    pub outcome: Outcome,
    /// The number of rows that this call's own operations have paid.
    pub paid_count: usize,
    /// The last receipt that the call saw for a row.
    pub receipt: Option<Receipt>,
    /// While the creator of a payment holds its report, an equal request is another payment.
    pub(crate) _origin_lock: Option<Box<dyn Any + Send + Sync>>,
}

impl Report {
    /// Whether an earlier call may have reported the same payment.
    pub fn is_repeat(&self) -> bool {
        self.paid_count == 0
    }
}
