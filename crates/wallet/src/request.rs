//! What a user asks the engine to pay.

use std::fmt;

use serde::{Deserialize, Serialize};
use tovana_client::ClientError;
use tovana_client::api::batch::MAX_BATCH_OPERATIONS;
use tovana_keys::{check_destination, check_recipient, format_base_address};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Address, Amount, MAX_REFERENCE_BYTES};

use crate::Error;

const MAX_TRANSFER_ROWS: usize = 200_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Transfer,
    Withdrawal,
    /// A withdrawal that is posted on the base ledger at once, and that trusts only the watchers.
    Exit,
    Deposit,
    BasePayment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Payee {
    /// The recipient of a transfer, or the wallet's own account for a deposit.
    Account(Address),
    /// The destination of a withdrawal, an exit or a base payment.
    Base(OutputKey),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Terms {
    pub payee: Payee,
    pub amount: Amount,
    /// Public text for the payee, such as an invoice number.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub reference: String,
}

#[derive(Clone, Debug)]
pub struct Request {
    pub kind: Kind,
    pub rows: Vec<Terms>,
    /// The payment's identifier. The engine generates one if there is none.
    pub key: Option<String>,
    /// Whether the only row pays all that the fees leave of the balance, in place of its amount.
    pub is_whole_balance: bool,
    /// What the payer of each withdrawal earns, or the base fee of a deposit or a base payment.
    pub fee: Option<Amount>,
    /// The limit for all base fees of a deposit.
    pub max_fee: Option<Amount>,
    /// Whether the rows come from a user's file, which an earlier release may have paid without a name.
    pub is_file: bool,
    /// Whether this is a new payment even if it has no key and equals an unfinished one, or is a file
    /// whose rows equal payments without a name.
    pub allows_equal: bool,
    /// Whether era 1, whose ledger has no keys, accepts `key` as an identifier in the store alone.
    /// Another store then pays the same key again.
    pub allows_local_key: bool,
}

/// Each option applies to one kind of payment, and is an error for the others.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResumeOptions {
    /// Turns a withdrawal into an exit.
    pub is_forced: bool,
    /// Lets a withdrawal replace an attempt that can no longer execute, as a repeat does.
    pub renews: bool,
    /// Replaces an unconfirmed base payment by one with this higher fee.
    pub fee: Option<Amount>,
    /// Replaces the fee limit of a deposit.
    pub max_fee: Option<Amount>,
}

impl Terms {
    pub fn new(payee: Payee, amount: Amount) -> Self {
        Self { payee, amount, reference: String::new() }
    }
}

pub(crate) fn check_reference(reference: &str) -> Result<(), ClientError> {
    let (byte_count, max_count) = (reference.len(), MAX_REFERENCE_BYTES);
    let error = ClientError::InvalidLength { field: "the reference", byte_count, max_count };
    (byte_count <= max_count).then_some(()).ok_or(error)
}

impl Request {
    pub fn new(kind: Kind, rows: Vec<Terms>) -> Self {
        let (key, is_whole_balance, fee, max_fee, is_file, allows_equal, allows_local_key) =
            Default::default();
        Self {
            kind,
            rows,
            key,
            is_whole_balance,
            fee,
            max_fee,
            is_file,
            allows_equal,
            allows_local_key,
        }
    }

    /// Makes the checks that need no ledger. `account` is the wallet's address.
    pub(crate) fn check_fields(&self, account: Address) -> Result<(), Error> {
        let Self { kind, ref rows, .. } = *self;
        let max_row_count = match kind {
            _ if self.is_whole_balance => 1,
            Kind::Transfer => MAX_TRANSFER_ROWS,
            Kind::Withdrawal | Kind::Exit => MAX_BATCH_OPERATIONS,
            Kind::Deposit | Kind::BasePayment => 1,
        };
        if !(1..=max_row_count).contains(&rows.len()) {
            let message =
                format!("the request has {} rows; expected 1 to {max_row_count}", rows.len());
            return Err(Error::InvalidRequest(message));
        }
        if rows.len() > 1 && self.key.is_none() {
            return Err(Error::KeyRequired);
        }
        let spends_coins = matches!(kind, Kind::Deposit | Kind::BasePayment);
        let unsupported_fields = [
            ("fee", self.fee.is_some() && kind == Kind::Transfer),
            ("max_fee", self.max_fee.is_some() && kind != Kind::Deposit),
            ("is_whole_balance", self.is_whole_balance && kind == Kind::Deposit),
            ("reference", !rows[0].reference.is_empty() && spends_coins),
        ];
        refuse_fields(kind, &unsupported_fields)?;
        for (index, terms) in rows.iter().enumerate() {
            self.check_row(terms, account).map_err(|cause| match rows.len() {
                1 => cause,
                _ => Error::InvalidRow { index, cause: cause.into() },
            })?;
        }
        Ok(())
    }

    fn check_row(&self, terms: &Terms, account: Address) -> Result<(), Error> {
        if terms.amount == Amount::ZERO && !self.is_whole_balance {
            return Err(ClientError::InvalidAmount(terms.amount).into());
        }
        check_reference(&terms.reference)?;
        check_payee(self.kind, &terms.payee, account)
    }
}

impl ResumeOptions {
    pub(crate) fn check_fields(&self, kind: Kind) -> Result<(), Error> {
        let is_withdrawal = matches!(kind, Kind::Withdrawal | Kind::Exit);
        let unsupported_fields = [
            ("is_forced", self.is_forced && !is_withdrawal),
            ("renews", self.renews && !is_withdrawal),
            ("fee", self.fee.is_some() && kind != Kind::BasePayment),
            ("max_fee", self.max_fee.is_some() && kind != Kind::Deposit),
        ];
        refuse_fields(kind, &unsupported_fields)
    }
}

/// `fields` has each name, and whether that field is set although `kind` does not read it.
fn refuse_fields(kind: Kind, fields: &[(&str, bool)]) -> Result<(), Error> {
    match fields.iter().find(|(_, is_set)| *is_set) {
        Some((field, _)) => {
            Err(Error::InvalidRequest(format!("{field} does not apply to a {kind}")))
        }
        None => Ok(()),
    }
}

fn check_payee(kind: Kind, payee: &Payee, account: Address) -> Result<(), Error> {
    let result: Result<(), ClientError> = match (kind, payee) {
        (Kind::Transfer, &Payee::Account(address)) => check_recipient(address).map_err(Into::into),
        (Kind::Withdrawal | Kind::Exit | Kind::BasePayment, &Payee::Base(key)) => {
            check_destination(key).map_err(Into::into)
        }
        (Kind::Deposit, &Payee::Account(address)) if address == account => Ok(()),
        _ => return Err(Error::InvalidRequest(format!("a {kind} cannot pay {payee}"))),
    };
    Ok(result?)
}

impl fmt::Display for Kind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Transfer => "transfer",
            Self::Withdrawal => "withdrawal",
            Self::Exit => "forced exit",
            Self::Deposit => "deposit",
            Self::BasePayment => "base payment",
        })
    }
}

impl fmt::Display for Payee {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Account(address) => address.fmt(formatter),
            Self::Base(key) => format_base_address(*key).fmt(formatter),
        }
    }
}
