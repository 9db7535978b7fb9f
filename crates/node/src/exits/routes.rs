//! Connectors and relayed operations, for users who own no base coin.
//!
//! The node pays the base fee, so it serves only requests that could lead to a valid operation.
//! Either copy of the ledger may vouch for one, because either may be behind.

use std::sync::Arc;

use axum::Router;
use axum::routing::post;
use tovana_api::server::{ApiResult, Json};
use tovana_api::{ApiError, ConnectorRequest, ErrorCode, RelayResponse, route};
use tovana_broadcaster::{Class, Post};
use tovana_chain::ToProtocol;
use tovana_ledger::{Host, Ledger, Origin, Queries, WithdrawalId};
use tovana_protocol::base::{OutPoint, OutputKey, Tag, Transaction, TransactionPosition};
use tovana_protocol::{
    Action, Address, Amount, BaseHeight, Connector, MAX_OPERATION_BYTES, Operation, SignedAction,
    encode,
};
use tovana_state::Tree;

use super::batcher::{Batcher, Request};
use super::spare_connectors::build_connectors;
use crate::{Context, Service};

/// How far a relayed withdrawal's nonce may be ahead of its account's.
const MAX_NONCE_GAP: u64 = 64;

#[derive(Clone, PartialEq, Eq, Hash)]
struct ConnectorKey(OutputKey);

impl Request for ConnectorKey {
    fn count_bytes(&self) -> usize {
        size_of::<Self>()
    }

    fn build_post(batch: Vec<Self>) -> Post {
        build_connectors(batch.iter().map(|key| key.0))
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct EncodedOperation(Arc<[u8]>);

impl Request for EncodedOperation {
    fn count_bytes(&self) -> usize {
        self.0.len()
    }

    fn build_post(batch: Vec<Self>) -> Post {
        Post::from_tag(
            Class::Routine,
            &Tag::Operations(batch.iter().map(|operation| operation.0.to_vec()).collect()),
        )
    }
}

pub(super) fn build_connector_service(context: &Context) -> Service {
    let (context, batcher) = (context.clone(), Arc::new(Batcher::new()));
    let service = build_batching_service("connector-supply", &batcher);
    let handler = async move |Json(request)| supply_connector(&context, &batcher, request).await;
    service.with_routes(Router::new().route(route::REQUEST_CONNECTOR.path, post(handler)))
}

pub(super) fn build_relay_service(context: &Context) -> Service {
    let (context, batcher) = (context.clone(), Arc::new(Batcher::new()));
    let service = build_batching_service("exit-relay", &batcher);
    let handler = async move |Json(operation)| relay_operation(&context, &batcher, operation).await;
    service.with_routes(Router::new().route(route::RELAY_EXIT.path, post(handler)))
}

fn build_batching_service<R: Request + Send + Sync + 'static>(
    name: &'static str,
    batcher: &Arc<Batcher<R>>,
) -> Service {
    let batcher = Arc::clone(batcher);
    Service::from_task(name, move |context| {
        let batcher = Arc::clone(&batcher);
        async move { batcher.run(context).await }
    })
}

/// The outpoint changes if the fee is raised, so the wallet finds its connector by the key.
async fn supply_connector(
    context: &Context,
    batcher: &Batcher<ConnectorKey>,
    request: ConnectorRequest,
) -> ApiResult<Connector> {
    if !request.verify_signature(&context.network_id) {
        let message = format_args!("signature is not by sender {}", request.sender);
        return Err(ApiError::new(ErrorCode::InvalidSignature, message));
    }
    let fee = context.genesis.parameters.min_withdrawal_fee;
    check_either_ledger(context, |ledger| check_balance(ledger, &request.sender, fee))?;
    let (txid, vout) = batcher.submit(request.sender, ConnectorKey(request.key)).await?;
    let outpoint = OutPoint { txid: txid.to_protocol(), vout };
    Ok(Json(Connector { outpoint, key: request.key, amount: Amount::ZERO }))
}

async fn relay_operation(
    context: &Context,
    batcher: &Batcher<EncodedOperation>,
    operation: Operation,
) -> ApiResult<RelayResponse> {
    let encoded = encode(&operation);
    if encoded.len() > MAX_OPERATION_BYTES {
        let message = format_args!(
            "operation has {} bytes; the limit is {MAX_OPERATION_BYTES}",
            encoded.len()
        );
        return Err(ApiError::new(ErrorCode::RequestTooLarge, message));
    }
    let account = match &operation {
        Operation::Signed(signed) => check_withdrawal(context, signed).map(|()| signed.sender)?,
        Operation::RegisterVault(certificate) => {
            check_either_ledger(context, |ledger| check_registration(ledger, &operation))?;
            certificate.vault.recipient
        }
        _ => return Err(refuse_operation()),
    };
    let (txid, _) = batcher.submit(account, EncodedOperation(encoded.into())).await?;
    Ok(Json(RelayResponse { txid: txid.to_protocol() }))
}

fn refuse_operation() -> ApiError {
    ApiError::new(
        ErrorCode::InvalidOperation,
        "only a withdrawal or a vault registration is relayed",
    )
}

fn check_either_ledger(
    context: &Context,
    check: impl Fn(&Tree) -> Result<(), ApiError>,
) -> Result<(), ApiError> {
    let [head, settled] = context.list_ledgers();
    check(&head).or_else(|error| check(&settled).or(Err(error)))
}

fn check_balance(ledger: &Tree, address: &Address, required: Amount) -> Result<(), ApiError> {
    let balance = ledger.get_account(address).balance;
    if balance < required {
        let message =
            format_args!("account {address} holds {balance}; at least {required} is required");
        return Err(ApiError::new(ErrorCode::InsufficientBalance, message));
    }
    Ok(())
}

/// A withdrawal that is already pending is relayed too: only a posted operation forces progress.
fn check_withdrawal(context: &Context, signed: &SignedAction) -> Result<(), ApiError> {
    let SignedAction { sender, nonce, action: Action::Withdraw(withdrawal), .. } = signed else {
        return Err(refuse_operation());
    };
    if !signed.verify_signature(&context.network_id) {
        let message = format_args!("signature is not by sender {sender} for this network");
        return Err(ApiError::new(ErrorCode::InvalidSignature, message));
    }
    let minimum = context.genesis.parameters.min_withdrawal_fee;
    if withdrawal.fee < minimum {
        let message = format_args!("fee is {}; the minimum is {minimum}", withdrawal.fee);
        return Err(ApiError::new(ErrorCode::FeeTooLow, message));
    }
    check_either_ledger(context, |ledger| {
        let pending =
            ledger.get_pending_withdrawal(&WithdrawalId { sender: *sender, nonce: *nonce });
        if pending.is_some_and(|pending| pending.withdrawal == **withdrawal) {
            return Ok(());
        }
        let next_nonce = ledger.get_account(sender).nonce;
        let code = match nonce.checked_sub(next_nonce) {
            Some(..=MAX_NONCE_GAP) => {
                return check_balance(
                    ledger,
                    sender,
                    withdrawal.amount.saturating_add(withdrawal.fee),
                );
            }
            Some(_) => ErrorCode::NonceTooHigh,
            None => ErrorCode::NonceUsed,
        };
        Err(ApiError::new(
            code,
            format_args!("nonce is {nonce}; the account's next is {next_nonce}"),
        ))
    })
}

/// Executes the registration on a copy of the ledger.
fn check_registration(ledger: &Tree, operation: &Operation) -> Result<(), ApiError> {
    let (config, mut ledger) = (ledger.get_config(), ledger.clone());
    let origin = Origin::ForcedImport(ledger.get_imported_height());
    match Ledger::new(&config, &mut ledger, &mut BlocklessHost).execute_operation(origin, operation)
    {
        Err(error) if error.get_code() != "vault_registered" => {
            Err(ApiError::new(ErrorCode::InvalidOperation, error))
        }
        _ => Ok(()),
    }
}

/// A registration reads no base block.
struct BlocklessHost;

impl Host for BlocklessHost {
    fn count_transactions(&mut self, _: BaseHeight) -> u32 {
        0
    }

    fn read_transaction(&mut self, _: TransactionPosition) -> Option<Transaction> {
        None
    }
}
