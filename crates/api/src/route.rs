//! The table of routes. Servers, the SDK and the OpenAPI document all read it.

use std::marker::PhantomData;

use tovana_protocol::{
    Address, Amount, CertifiedHeader, Connector, Equivocation, EraStart, Genesis, Operation,
    Receipt, SideHeight, SignedAction,
};

use super::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// The request is the query string.
    Get,
    /// The request is the JSON body.
    Post,
    /// The request is the JSON body.
    Put,
    /// A GET whose response is server-sent events, each with one JSON response as its data.
    Subscribe,
}

#[derive(Debug)]
pub struct Route<Request, Response> {
    pub method: Method,
    /// Parameters are in braces, as in Axum and OpenAPI.
    pub path: &'static str,
    pub name: &'static str,
    pub description: &'static str,
    #[doc(hidden)]
    pub types: PhantomData<fn(Request) -> Response>,
}

/// Receives every route of the table.
pub trait Visitor {
    fn visit_route<Request: schemars::JsonSchema, Response: schemars::JsonSchema>(
        &mut self,
        route: &Route<Request, Response>,
    );
}

/// Declares a constant for each route, and `visit_routes`.
#[macro_export]
macro_rules! routes {
    ($(
        $(#[doc = $description:literal])+
        $name:ident: $method:ident $path:literal ($request:ty) -> $response:ty;
    )+) => {
        $(
            $(#[doc = $description])+
            pub const $name: $crate::route::Route<$request, $response> = $crate::route::Route {
                method: $crate::route::Method::$method,
                path: $path,
                name: stringify!($name),
                description: concat!($($description),+),
                types: std::marker::PhantomData,
            };
        )+

        pub fn visit_routes(visitor: &mut impl $crate::route::Visitor) {
            $(visitor.visit_route(&$name);)+
        }
    };
}

/// See [`batch`].
pub const SUBMIT_BATCH_PATH: &str = "/v1/operations/batch";
pub const OPENAPI_PATH: &str = "/v1/openapi.json";

routes! {
    /// Returns the node's view of the side chain.
    GET_STATUS: Get "/v1/status" (()) -> Status;
    /// Returns the node's view of the base ledger.
    GET_BASE_STATUS: Get "/v1/base-status" (()) -> BaseStatus;
    /// Returns a confirmed base transaction, and a Claim's outcome.
    GET_BASE_TRANSACTION: Get "/v1/base-transactions/{txid}" (OutputQuery) -> BaseTransaction;
    /// Returns the base ledger address of an output key.
    GET_BASE_ADDRESS: Get "/v1/base-addresses/{key}" (()) -> String;
    /// Returns what has settled on the base ledger, and the pending checkpoints.
    GET_SETTLEMENT: Get "/v1/settlement" (()) -> SettlementStatus;
    /// Returns the genesis, whose digest is the network identifier.
    GET_GENESIS: Get "/v1/genesis" (()) -> Genesis;
    /// Returns the start of the current era, or null if the network has never upgraded.
    GET_ERA: Get "/v1/era" (()) -> Option<EraStart>;
    /// Submits an operation, and answers once it is final and has custody. Submitting an executed
    /// operation again returns its receipt.
    SUBMIT_OPERATION: Post "/v1/operations" (Operation) -> Receipt;
    /// Gives a watcher the certified header of a receipt, after the operators have vanished. The
    /// watcher then settles that block and all before it. Returns the height of its log.
    SUBMIT_CERTIFICATE: Post "/v1/certificates" (CertifiedHeader) -> SideHeight;
    /// Returns the receipt of an executed operation.
    GET_RECEIPT: Get "/v1/operations/{id}" (()) -> Receipt;
    /// Proves an executed operation against the newest certified state root.
    GET_STATE_PROOF: Get "/v1/operations/{id}/state-proof" (()) -> StateProof;
    /// Returns an account's balance and nonce.
    GET_ACCOUNT: Get "/v1/accounts/{address}" (()) -> Account;
    /// Proves an account's balance and nonce against the newest certified state root.
    GET_ACCOUNT_PROOF: Get "/v1/accounts/{address}/proof" (AccountProofQuery) -> AccountProof;
    /// Returns up to 1,024 accounts, in the order of the request.
    LIST_ACCOUNTS: Post "/v1/accounts" (Vec<Address>) -> Vec<Account>;
    /// Returns the receipt of the action that the account executed with this nonce.
    GET_RECEIPT_BY_NONCE: Get "/v1/accounts/{address}/operations/{nonce}" (()) -> Receipt;
    /// Lists the operations that an account sent or received, newest first.
    LIST_HISTORY: Get "/v1/accounts/{address}/history" (HistoryQuery) -> HistoryPage;
    /// Streams the receipts of transfers to an account, in log order. To resume, send the last
    /// event's id as `Last-Event-ID`. Without `after`, the first event has only an id.
    STREAM_PAYMENTS: Subscribe "/v1/accounts/{address}/payments" (PaymentQuery) -> Receipt;
    /// Lists up to 4,096 changes of balances, oldest first.
    LIST_STATEMENT_ENTRIES: Get "/v1/statement" (StatementQuery) -> StatementPage;
    /// Returns the digest of the statement page with the same query.
    GET_STATEMENT_DIGEST: Get "/v1/statement/digest" (StatementQuery) -> StatementDigest;
    /// Returns an account's balance at a cursor of the statement.
    GET_PAST_BALANCE: Get "/v1/accounts/{address}/balance" (BalanceQuery) -> Amount;
    /// Returns the newest stored header that adds a segment, or null.
    FIND_HEADER: Get "/v1/header" (HeaderQuery) -> Option<CertifiedHeader>;
    /// Returns the record of the account's payments under an idempotency key, or null.
    GET_PAYMENT_RECORD: Get "/v1/accounts/{address}/keys/{key}" (()) -> Option<PaymentRecord>;
    /// Proves that record, or that there is none, against the newest certified state root.
    GET_PAYMENT_RECORD_PROOF: Get "/v1/accounts/{address}/keys/{key}/proof" (AccountProofQuery) -> AccountProof;
    /// Lists up to 64 committee changes, oldest first.
    LIST_COMMITTEE_CHANGES: Get "/v1/committees" (CommitteeQuery) -> Vec<CommitteeChange>;

    /// Lists the first two conflicting votes that this node received from each operator.
    LIST_EQUIVOCATIONS: Get "/v1/equivocations" (()) -> Vec<Equivocation>;
    /// Lists the `Join` and `Leave` actions of cosigning watchers, in log order.
    LIST_WATCHER_ACTIONS: Get "/v1/watcher-actions" (()) -> Vec<SignedAction>;
    /// Presigns the vaults of a deposit, and answers with their certificates.
    REQUEST_DEPOSIT: Post "/v1/deposits" (DepositRequest) -> DepositResponse;
    /// Lists the signers that failed this node's presigning rounds since it started.
    LIST_SIGNER_FAULTS: Get "/v1/signer-faults" (()) -> Vec<SignerFault>;

    /// Lists the newest 100 disputes, newest first.
    LIST_DISPUTES: Get "/v1/disputes" (()) -> Vec<Dispute>;
    /// Returns the dispute that a finalized Challenge started.
    GET_DISPUTE: Get "/v1/disputes/{challenge_txid}" (()) -> Dispute;
    /// Lists the dispute channels that this node holds as challenger.
    LIST_CHANNELS: Get "/v1/channels" (()) -> Vec<ChannelStatus>;

    /// Creates a base output for the user to withdraw with.
    REQUEST_CONNECTOR: Post "/v1/connectors" (ConnectorRequest) -> Connector;
    /// Queues a connector for a later withdrawal. The wallet finds it on the base ledger by its key.
    REQUEST_SPARE_CONNECTOR: Post "/v1/connectors/spare" (SpareConnectorRequest) -> ();
    /// Posts a withdrawal on the base ledger, at the node's expense.
    RELAY_EXIT: Post "/v1/exits" (Operation) -> RelayResponse;

    /// Lists up to 4,096 withdrawals of an account that are debited and not yet paid.
    LIST_WITHDRAWALS: Get "/v1/accounts/{address}/withdrawals" (()) -> Vec<UnpaidWithdrawal>;
    /// Lists up to 4,096 base transactions that post a withdrawal of an account, and that this
    /// node's settled ledger has not imported.
    LIST_EXIT_POSTS: Get "/v1/accounts/{address}/exits" (()) -> Vec<tovana_protocol::base::Txid>;
    /// Returns the state of the withdrawal with this sender and nonce.
    GET_WITHDRAWAL: Get "/v1/accounts/{address}/withdrawals/{nonce}" (()) -> WithdrawalStatus;
    /// Returns the withdrawal in which the account named this connector, or null. One of era 1 must be pending.
    GET_CONNECTOR_USE: Get "/v1/accounts/{address}/connectors/{txid}/{vout}" (()) -> Option<ConnectorUse>;
    /// Returns the state of a registered vault.
    GET_VAULT: Get "/v1/vaults/{vault_index}" (()) -> VaultStatus;
    /// Lists the vaults of a deposit that is registered, and is not credited yet.
    LIST_PENDING_VAULTS: Get "/v1/pending-deposits/{txid}" (()) -> Vec<tovana_protocol::Vault>;
    /// Lists operators and cosigning watchers.
    LIST_MEMBERS: Get "/v1/members" (()) -> Vec<MemberStatus>;
    /// Lists the watchers that joined by bond.
    LIST_STANDING_WATCHERS: Get "/v1/standing-watchers" (()) -> Vec<tovana_ledger::StandingWatcher>;
    /// Returns the terms of the ledger's invariant.
    GET_TOTALS: Get "/v1/totals" (()) -> Totals;
    /// Lists the oldest 32,768 unresolved claims.
    LIST_CLAIMS: Get "/v1/claims" (()) -> Vec<ClaimStatus>;
}
