//! What a caller asks to pay, and its translation into a request of the engine.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tovana_keys::{format_base_address, parse_base_address};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Address, Amount};
use tovana_wallet::{Error as EngineError, Kind, LinkRequest, Payee, Plan, Request, Terms};

use super::{Payment, PaymentKind};
use crate::Engine;
use crate::error::{Error, Result};

const MAX_BATCH_ROWS: usize = 10_000;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TransferOrder {
    pub recipient: Address,
    pub amount: Amount,
    /// Public text for the recipient, of up to 256 bytes.
    #[serde(default)]
    pub reference: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchOrder {
    /// From 1 to 10,000 transfers.
    pub rows: Vec<TransferOrder>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WithdrawalOrder {
    pub destination: BaseAddress,
    pub amount: Amount,
    /// Public text of up to 256 bytes.
    #[serde(default)]
    pub reference: String,
    /// What the operator that pays it earns. The default follows the base ledger's fees.
    pub fee: Option<Amount>,
    /// Posts a forced exit at once. Any withdrawal becomes one if no operator pays in 10 blocks.
    #[serde(default)]
    pub is_forced: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DepositOrder {
    pub amount: Amount,
    /// The limit to which the base fee is raised. The default is 4 times the first fee, or 1% of
    /// the amount if that is more.
    pub max_fee: Option<Amount>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LinkOrder {
    /// What the holder of the link receives. The gateway pays all fees.
    pub amount: Amount,
}

/// An address of the base ledger, `bcrt1p…`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "String", into = "String")]
pub struct BaseAddress(pub OutputKey);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    Transfer(TransferOrder),
    Batch(BatchOrder),
    Withdrawal(WithdrawalOrder),
    Deposit(DepositOrder),
    Link(LinkOrder),
}

impl Order {
    /// Replaces the terms of a link's funding in `payment` with those of the link.
    pub fn apply_terms(&self, payment: Payment) -> Payment {
        match self {
            Self::Link(order) => payment.with_link_amount(order.amount),
            _ => payment,
        }
    }

    pub fn get_kind(&self) -> PaymentKind {
        match self {
            Self::Transfer(_) => PaymentKind::Payment,
            Self::Batch(_) => PaymentKind::Batch,
            Self::Withdrawal(_) => PaymentKind::Withdrawal,
            Self::Deposit(_) => PaymentKind::Deposit,
            Self::Link(_) => PaymentKind::Link,
        }
    }

    pub fn check_row_count(&self) -> Result<()> {
        let Self::Batch(BatchOrder { rows }) = self else { return Ok(()) };
        if !(1..=MAX_BATCH_ROWS).contains(&rows.len()) {
            let message = format!("rows has {} items; expected 1 to {MAX_BATCH_ROWS}", rows.len());
            return Err(Error::from_malformed(message));
        }
        Ok(())
    }

    /// Returns what a token's `max_amount` limits. A deposit's amount stays with the account. Each
    /// of a withdrawal's `part_count` parts pays the fee.
    pub fn compute_outflow(&self, part_count: usize) -> Amount {
        match self {
            Self::Transfer(order) => order.amount,
            Self::Link(order) => order.amount,
            Self::Batch(order) => {
                order.rows.iter().map(|row| row.amount).fold(Amount::ZERO, Amount::saturating_add)
            }
            Self::Withdrawal(order) => {
                let fee = order.fee.unwrap_or_default().0.saturating_mul(part_count as u64);
                order.amount.saturating_add(Amount(fee))
            }
            Self::Deposit(order) => order.max_fee.unwrap_or_default(),
        }
    }

    pub async fn prepare(
        &self,
        engine: &Engine,
        id: &str,
    ) -> std::result::Result<Plan, EngineError> {
        match self.build_request(id, engine.get_address()) {
            Ok(request) => engine.prepare_unquoted(request).await,
            Err(request) => engine.prepare_link(request).await,
        }
    }

    /// A link has a request of another type. `account` is the gateway's address.
    pub fn build_request(
        &self,
        id: &str,
        account: Address,
    ) -> std::result::Result<Request, LinkRequest> {
        let key = Some(id.to_owned());
        let request = match self {
            &Self::Link(LinkOrder { amount }) => {
                return Err(LinkRequest { amount, key, allows_equal: false });
            }
            Self::Transfer(order) => Request::new(Kind::Transfer, vec![order.to_terms()]),
            Self::Batch(order) => {
                let rows = order.rows.iter().map(TransferOrder::to_terms);
                Request::new(Kind::Transfer, rows.collect())
            }
            &Self::Withdrawal(WithdrawalOrder {
                destination,
                amount,
                ref reference,
                fee,
                is_forced,
            }) => {
                let kind = if is_forced { Kind::Exit } else { Kind::Withdrawal };
                let (payee, reference) = (Payee::Base(destination.0), reference.clone());
                Request { fee, ..Request::new(kind, vec![Terms { payee, amount, reference }]) }
            }
            &Self::Deposit(DepositOrder { amount, max_fee }) => {
                let rows = vec![Terms::new(Payee::Account(account), amount)];
                Request { max_fee, ..Request::new(Kind::Deposit, rows) }
            }
        };
        Ok(Request { key, ..request })
    }
}

impl TransferOrder {
    fn to_terms(&self) -> Terms {
        let (payee, reference) = (Payee::Account(self.recipient), self.reference.clone());
        Terms { payee, amount: self.amount, reference }
    }
}

/// As for the engine, the order of the rows does not matter.
impl PartialEq for BatchOrder {
    fn eq(&self, other: &Self) -> bool {
        let [left, right] = [self, other].map(|order| {
            let mut rows = Vec::from_iter(&order.rows);
            rows.sort_unstable();
            rows
        });
        left == right
    }
}

impl Eq for BatchOrder {}

impl TryFrom<String> for BaseAddress {
    type Error = String;

    fn try_from(text: String) -> std::result::Result<Self, String> {
        parse_base_address(&text).map(Self).map_err(|error| format!("it is {text:.100?}: {error}"))
    }
}

impl From<BaseAddress> for String {
    fn from(address: BaseAddress) -> Self {
        format_base_address(address.0)
    }
}

macro_rules! convert_orders {
    ($($variant:ident($body:ty)),+) => {$(
        impl From<$body> for Order {
            fn from(body: $body) -> Self {
                Self::$variant(body)
            }
        }
    )+};
}

convert_orders!(
    Transfer(TransferOrder),
    Batch(BatchOrder),
    Withdrawal(WithdrawalOrder),
    Deposit(DepositOrder),
    Link(LinkOrder)
);
