//! The JSON of a request, in which each amount is a decimal string.

use serde::Deserialize;
use tovana_keys::{parse_base_address, parse_recipient};
use tovana_protocol::{Amount, NetworkId};
use tovana_wallet::{Kind, LinkRequest, Payee, PaymentRequest, Request, Terms};

use crate::error::{Error, Result, parse_argument};

const WHOLE_BALANCE: &str = "all";

pub enum AnyRequest {
    Payment(Request),
    Link(LinkRequest),
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct RequestFields {
    kind: String,
    /// The payee, the amount and the reference.
    #[serde(default)]
    rows: Vec<(String, String, String)>,
    /// The amount of a link, or that for a payment request without one.
    amount: Option<String>,
    request: Option<String>,
    idempotency_key: Option<String>,
    fee: Option<String>,
    max_fee: Option<String>,
    #[serde(default)]
    allow_equal: bool,
}

pub fn parse_request(
    text: &str,
    network_id: &NetworkId,
    allows_local_key: bool,
) -> Result<AnyRequest> {
    let fields: RequestFields = serde_json::from_slice(text.as_bytes())
        .map_err(|error| Error::from_argument("request", error))?;
    let (key, allows_equal) = (fields.idempotency_key, fields.allow_equal);
    let check_allows_equal = |key: &Option<String>| match key {
        Some(key) if allows_equal => Err(Error::from_argument(
            "allowEqual",
            format_args!("the request has the key {key:.100?}, which pays once"),
        )),
        _ => Ok(()),
    };
    check_allows_equal(&key)?;
    let amount = parse_amount("amount", fields.amount)?;
    let kind = match fields.kind.as_str() {
        "transfer" => Kind::Transfer,
        "withdrawal" => Kind::Withdrawal,
        "exit" => Kind::Exit,
        "deposit" => Kind::Deposit,
        "base_payment" => Kind::BasePayment,
        "link" => {
            let amount = amount.unwrap_or_default();
            return Ok(AnyRequest::Link(LinkRequest { amount, key, allows_equal }));
        }
        "request" => {
            let request: PaymentRequest = fields.request.unwrap_or_default().parse()?;
            let request = request.build_request(network_id, amount)?;
            let key = match (request.key, key) {
                (Some(own_key), Some(key)) if key != own_key => {
                    return Err(Error::from_argument(
                        &format!("idempotencyKey {key:.100?}"),
                        format_args!("the payment request has its own key {own_key:?}; pass none"),
                    ));
                }
                (own_key, key) => own_key.or(key),
            };
            check_allows_equal(&key)?;
            return Ok(AnyRequest::Payment(Request {
                key,
                allows_equal,
                allows_local_key,
                ..request
            }));
        }
        other => return Err(Error::from_argument("kind", format_args!("{other:?} is unknown"))),
    };
    let is_whole_balance = fields.rows.iter().any(|(_, amount, _)| amount == WHOLE_BALANCE);
    let rows = fields.rows.into_iter().enumerate().map(|(index, row)| parse_row(kind, index, row));
    Ok(AnyRequest::Payment(Request {
        key,
        is_whole_balance,
        fee: parse_amount("fee", fields.fee)?,
        max_fee: parse_amount("maxFee", fields.max_fee)?,
        allows_equal,
        allows_local_key,
        ..Request::new(kind, rows.collect::<Result<_>>()?)
    }))
}

fn parse_row(kind: Kind, index: usize, row: (String, String, String)) -> Result<Terms> {
    let (text, amount, reference) = row;
    let payee = match kind {
        Kind::Transfer | Kind::Deposit => {
            parse_recipient(&text).map(Payee::Account).map_err(|it| it.to_string())
        }
        _ => parse_base_address(&text).map(Payee::Base).map_err(|it| format!("{text:.100?}: {it}")),
    };
    let payee = payee.map_err(|it| Error::from_argument(&format!("payee at index {index}"), it))?;
    let amount = parse_amount("amount", Some(amount).filter(|it| it != WHOLE_BALANCE))?;
    Ok(Terms { payee, amount: amount.unwrap_or_default(), reference })
}

fn parse_amount(name: &str, text: Option<String>) -> Result<Option<Amount>> {
    text.map(|text| parse_argument(name, &text).map(Amount)).transpose()
}
