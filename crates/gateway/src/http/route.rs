//! The table of routes, from which the OpenAPI document is generated.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tovana_api::DocumentBuilder;
use tovana_protocol::{Address, Amount};

use crate::customers::Customer;
use crate::error::Error;
use crate::events::Event;
use crate::joint::{Exchange, ExchangeResult, Proposal};
use crate::payments::{
    BaseAddress, BatchOrder, DepositOrder, LinkOrder, Payment, PaymentState, TransferOrder,
    WithdrawalOrder,
};
use crate::reconciliation::{Reconciliation, ReconciliationEntry};

tovana_api::routes! {
    /// Returns the account's addresses and its proved balance.
    GET_ACCOUNT: Get "/v1/account" (()) -> Account;

    /// Pays a recipient once under the identifier. It waits up to 10 s for the receipt.
    PUT_PAYMENT: Put "/v1/payments/{id}" (TransferOrder) -> Payment;
    /// Returns a payment.
    GET_PAYMENT: Get "/v1/payments/{id}" (WaitQuery) -> Payment;
    /// Cancels a payment, unless it is paid first.
    CANCEL_PAYMENT: Post "/v1/payments/{id}/cancel" (()) -> Payment;
    /// Lists payments, newest first.
    LIST_PAYMENTS: Get "/v1/payments" (PaymentQuery) -> Page<Payment>;

    /// Pays each row once under the identifier. It waits up to 10 s for the receipts.
    PUT_BATCH: Put "/v1/batches/{id}" (BatchOrder) -> Payment;
    /// Returns a batch with its rows.
    GET_BATCH: Get "/v1/batches/{id}" (WaitQuery) -> Payment;
    /// Cancels the rows of a batch that are not paid first.
    CANCEL_BATCH: Post "/v1/batches/{id}/cancel" (()) -> Payment;
    /// Lists batches, newest first.
    LIST_BATCHES: Get "/v1/batches" (PaymentQuery) -> Page<Payment>;

    /// Funds a payment link once under the identifier. It is open until its holder collects it.
    PUT_LINK: Put "/v1/links/{id}" (LinkOrder) -> Payment;
    /// Returns a link.
    GET_LINK: Get "/v1/links/{id}" (WaitQuery) -> Payment;
    /// Takes the funds of a link back, unless it is collected first.
    CANCEL_LINK: Post "/v1/links/{id}/cancel" (()) -> Payment;
    /// Lists links, newest first.
    LIST_LINKS: Get "/v1/links" (PaymentQuery) -> Page<Payment>;

    /// Starts a withdrawal to the base ledger, once under the identifier.
    PUT_WITHDRAWAL: Put "/v1/withdrawals/{id}" (WithdrawalOrder) -> Payment;
    /// Returns a withdrawal.
    GET_WITHDRAWAL: Get "/v1/withdrawals/{id}" (WaitQuery) -> Payment;
    /// Cancels a withdrawal, unless the ledger debits it first.
    CANCEL_WITHDRAWAL: Post "/v1/withdrawals/{id}/cancel" (()) -> Payment;
    /// Lists withdrawals, newest first.
    LIST_WITHDRAWALS: Get "/v1/withdrawals" (PaymentQuery) -> Page<Payment>;

    /// Starts a deposit of the wallet's base coins, once under the identifier.
    PUT_DEPOSIT: Put "/v1/deposits/{id}" (DepositOrder) -> Payment;
    /// Returns a deposit.
    GET_DEPOSIT: Get "/v1/deposits/{id}" (WaitQuery) -> Payment;
    /// Cancels a deposit, unless it confirms first.
    CANCEL_DEPOSIT: Post "/v1/deposits/{id}/cancel" (()) -> Payment;
    /// Lists deposits, newest first.
    LIST_DEPOSITS: Get "/v1/deposits" (PaymentQuery) -> Page<Payment>;

    /// Returns a payment of a joint account, as `tovana joint approve` shows it.
    GET_PROPOSAL: Get "/v1/approvals/{id}" (()) -> Proposal;
    /// Exchanges one signer's FROST messages for that payment.
    EXCHANGE_APPROVAL: Post "/v1/approvals/{id}" (Exchange) -> ExchangeResult;

    /// Returns a customer's receiving address, whose payments the gateway then reports and sweeps.
    PUT_CUSTOMER: Put "/v1/customers/{id}" (()) -> Customer;
    /// Returns a customer.
    GET_CUSTOMER: Get "/v1/customers/{id}" (()) -> Customer;
    /// Lists customers, newest first.
    LIST_CUSTOMERS: Get "/v1/customers" (PageQuery) -> Page<Customer>;

    /// Lists the events above a cursor, oldest first. `next_cursor` is null only on an empty page.
    LIST_EVENTS: Get "/v1/events" (PageQuery) -> Page<Event>;
    /// Delivers the events above a cursor to the webhook again.
    REPLAY_EVENTS: Post "/v1/events/replay" (Replay) -> ReplayResult;

    /// Sums the statement of a day in UTC, and checks it against the proved balance.
    GET_RECONCILIATION: Get "/v1/reconciliations/{date}" (()) -> Reconciliation;
    /// Lists up to 4,096 entries of that day with their identifiers, oldest first.
    LIST_RECONCILIATION_ENTRIES: Get "/v1/reconciliations/{date}/entries" (CursorQuery) -> Page<ReconciliationEntry>;
}

#[derive(Serialize, JsonSchema)]
pub struct Account {
    pub address: Address,
    /// The address of the base coins that deposits spend.
    pub base_address: BaseAddress,
    pub balance: Amount,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WaitQuery {
    /// Waits up to this long for an open payment to end. The limit is 60.
    #[serde(default)]
    pub wait_seconds: u64,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentQuery {
    pub state: Option<PaymentState>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<u64>,
    /// From 1 to 1,000. The default is 100.
    pub limit: Option<u32>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PageQuery {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<u64>,
    /// From 1 to 1,000. The default is 100.
    pub limit: Option<u32>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CursorQuery {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<u64>,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "{T}Page")]
pub struct Page<T> {
    pub items: Vec<T>,
    /// It is null on the last page.
    pub next_cursor: Option<u64>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Replay {
    /// The cursor of the last event that need not be delivered again, or 0.
    pub cursor: u64,
}

#[derive(Serialize, JsonSchema)]
pub struct ReplayResult {
    pub event_count: u64,
}

pub fn build_openapi_document() -> Value {
    let mut builder =
        DocumentBuilder::new::<Error>(|generator, _| generator.subschema_for::<String>());
    visit_routes(&mut builder);
    let mut document = builder.build_document("Tovana gateway API", "Served by `tovana gateway`.");
    document["security"] = json!([{ "token": [] }]);
    document["components"]["securitySchemes"] =
        json!({ "token": { "type": "http", "scheme": "bearer" } });
    let content =
        json!({ "application/json": { "schema": { "$ref": "#/components/schemas/Event" } } });
    document["webhooks"]["event"]["post"] = json!({
        "description": "Signed as Standard Webhooks specifies, and delivered at least once.",
        "requestBody": { "required": true, "content": content },
        "responses": { "2XX": { "description": "The event is stored" } },
    });
    document
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn documented_variants_form_one_enum_for_generated_clients() {
        let schemas = &build_openapi_document()["components"]["schemas"];
        assert_eq!(schemas["PaymentState"]["enum"], json!(["open", "paid", "failed"]));
        assert!(!schemas.to_string().contains(r#""const""#));
    }
}
