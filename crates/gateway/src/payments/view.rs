//! A payment as callers see it, built from the engine's record.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tovana_protocol::base::Txid;
use tovana_protocol::{Address, Amount, OperationId};
use tovana_wallet::{Outcome, Payee, Record, Report, Row, State};

use super::BaseAddress;
use crate::error::Error;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentKind {
    Payment,
    Batch,
    Withdrawal,
    Deposit,
    Link,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentState {
    /// It may still be paid. Do not pay it in another way.
    Open,
    /// It is final.
    Paid,
    /// It is final. Some rows of a batch may be paid.
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Payment {
    pub id: String,
    pub kind: PaymentKind,
    /// For several rows, only their total amount and their state.
    #[serde(flatten)]
    pub summary: PaymentRow,
    /// The rows of a batch, or the parts of a withdrawal above the ledger's limit. Lists and events
    /// omit them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rows: Vec<PaymentRow>,
    /// The account of a link, once it is funded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub link_address: Option<Address>,
    /// The secret with which anyone can collect an open link. Lists and events omit it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub link: Option<String>,
    /// Whether it is open, and a caller has asked to cancel it.
    pub is_cancelling: bool,
    /// Why it has failed, or why its last attempt has left it open.
    pub error: Option<Error>,
    /// When the gateway accepted it. It is null if only the ledger knows the payment.
    pub created_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PaymentRow {
    pub state: PaymentState,
    pub amount: Amount,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recipient: Option<Address>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub destination: Option<BaseAddress>,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub reference: String,
    /// The account's nonce under which the ledger has debited it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nonce: Option<u64>,
    /// The operation of a transfer, whose receipt any node serves.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operation_id: Option<OperationId>,
    /// The base transaction of a withdrawal or a deposit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub txid: Option<Txid>,
}

impl Payment {
    /// Returns an open payment.
    pub fn from_record(kind: PaymentKind, record: &Record) -> Self {
        let mut rows: Vec<_> = record.rows.iter().map(PaymentRow::from_row).collect();
        let amount = rows.iter().map(|row| row.amount).fold(Amount::ZERO, Amount::saturating_add);
        let is_single = rows.len() == 1 && kind != PaymentKind::Batch;
        let row = rows.pop_if(|_| is_single).unwrap_or(PaymentRow::from_amount(amount));
        let summary = PaymentRow { state: PaymentState::Open, ..row };
        Self { summary, rows, ..Self::from_id(kind, &record.id) }
    }

    /// Returns an open payment whose terms are unknown.
    pub fn from_id(kind: PaymentKind, id: &str) -> Self {
        let (rows, link_address, link, is_cancelling, error, created_ms) = Default::default();
        let summary = PaymentRow::from_amount(Amount::ZERO);
        Self {
            id: id.to_owned(),
            kind,
            summary,
            rows,
            link_address,
            link,
            is_cancelling,
            error,
            created_ms,
        }
    }

    pub fn from_report(kind: PaymentKind, report: Report) -> Self {
        let mut payment = Self::from_record(kind, &report.record);
        (payment.summary.state, payment.error) = match report.outcome {
            Outcome::Paid => (PaymentState::Paid, None),
            Outcome::Open(error) => (PaymentState::Open, Some(error.into())),
            Outcome::Failed(failure) => (PaymentState::Failed, Some(Error::from(&failure))),
        };
        payment
    }

    pub fn is_open(&self) -> bool {
        self.summary.state == PaymentState::Open
    }

    /// Ends the payment and each of its open rows.
    #[must_use]
    pub fn into_failed(mut self, error: Option<Error>) -> Self {
        for row in self.rows.iter_mut().chain([&mut self.summary]) {
            if row.state == PaymentState::Open {
                row.state = PaymentState::Failed;
            }
        }
        Self { error, ..self }
    }
}

impl PaymentRow {
    fn from_amount(amount: Amount) -> Self {
        let (recipient, destination, reference, nonce, operation_id, txid) = Default::default();
        let state = PaymentState::Open;
        Self { state, amount, recipient, destination, reference, nonce, operation_id, txid }
    }

    fn from_row(Row { terms, state, .. }: &Row) -> Self {
        let mut row =
            Self { reference: terms.reference.clone(), ..Self::from_amount(terms.amount) };
        match terms.payee {
            Payee::Account(address) => row.recipient = Some(address),
            Payee::Base(key) => row.destination = Some(BaseAddress(key)),
        }
        match *state {
            State::Paid(proof) => {
                (row.state, row.nonce) = (PaymentState::Paid, proof.nonce);
                (row.operation_id, row.txid) = (proof.operation_id, proof.txid);
            }
            State::Failed(_) => row.state = PaymentState::Failed,
            State::Executed { nonce, .. } => row.nonce = Some(nonce),
            _ => {}
        }
        row
    }
}

impl PaymentKind {
    pub fn waits_for_base_blocks(self) -> bool {
        matches!(self, Self::Withdrawal | Self::Deposit)
    }
}

impl fmt::Display for PaymentKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl fmt::Display for PaymentState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
