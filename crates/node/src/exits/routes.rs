//! Connectors and relayed operations, for users who own no base coin.
//!
//! The node pays the base fee, so it serves only requests that could lead to a valid operation.
//! Either copy of the ledger may vouch for one, because either may be behind.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::routing::post;
use tovana_api::server::{ApiResult, Json};
use tovana_api::{
    ApiError, ConnectorRequest, ErrorCode, RelayResponse, SpareConnectorRequest, route,
};
use tovana_chain::ToBitcoin;
use tovana_ledger::{Host, Ledger, Origin, Queries, WithdrawalId};
use tovana_protocol::base::{Transaction, TransactionPosition};
use tovana_protocol::{
    Action, Address, Amount, BaseHeight, Connector, MAX_OPERATION_BYTES, Operation, SignedAction,
    Withdrawal, encode,
};
use tovana_state::Tree;

use super::relay::{Relay, Request};
use crate::Context;

/// How far a relayed withdrawal's nonce may be ahead of its account's.
const MAX_NONCE_GAP: u64 = 64;

type ApiState = State<(Context, Arc<Relay>)>;

pub(super) fn build_routes(context: Context, relay: Arc<Relay>) -> Router {
    Router::new()
        .route(route::REQUEST_SPARE_CONNECTOR.path, post(supply_spare_connector))
        .route(route::REQUEST_CONNECTOR.path, post(supply_connector))
        .route(route::RELAY_EXIT.path, post(relay_operation))
        .with_state((context, relay))
}

/// A wallet requests one long before it withdraws, and a new one has no balance, so anyone may ask.
async fn supply_spare_connector(
    State((context, relay)): ApiState,
    Json(request): Json<SpareConnectorRequest>,
) -> ApiResult<()> {
    relay.submit_request(Request::Connector(request.key), None, context.base.get_tip_height())?;
    Ok(Json(()))
}

/// The outpoint changes if the fee is raised, so the wallet finds its connector by the key.
async fn supply_connector(
    State((context, relay)): ApiState,
    Json(request): Json<ConnectorRequest>,
) -> ApiResult<Connector> {
    if !request.verify_signature(&context.network_id) {
        let message = format_args!("signature is not by sender {}", request.sender);
        return Err(ApiError::new(ErrorCode::InvalidSignature, message));
    }
    let fee = context.genesis.parameters.min_withdrawal_fee;
    check_either_ledger(&context, |ledger| check_balance(ledger, &request.sender, fee))?;
    let (sender, tip) =
        (read_settled_balance(&context, request.sender), context.base.get_tip_height());
    let ticket = relay.submit_request(Request::Connector(request.key), Some(sender), tip)?;
    let outpoint = ticket.wait_for_outpoint().await?;
    Ok(Json(Connector { outpoint, key: request.key, amount: Amount::ZERO }))
}

async fn relay_operation(
    State((context, relay)): ApiState,
    Json(operation): Json<Operation>,
) -> ApiResult<RelayResponse> {
    let encoded = encode(&operation);
    if encoded.len() > MAX_OPERATION_BYTES {
        let message = format_args!(
            "operation has {} bytes; the limit is {MAX_OPERATION_BYTES}",
            encoded.len()
        );
        return Err(ApiError::new(ErrorCode::RequestTooLarge, message));
    }
    let sender = match &operation {
        Operation::Signed(signed) => {
            check_withdrawal(&context, signed)?;
            Some(read_settled_balance(&context, signed.sender))
        }
        Operation::RegisterVault(certificate) => {
            check_either_ledger(&context, |ledger| check_registration(ledger, &operation))?;
            let vault = &certificate.vault;
            let deposit = context.base.get_confirmation(&vault.outpoint.txid.to_bitcoin());
            matches!(deposit, Ok(Some(_))).then_some((vault.recipient, vault.amount))
        }
        _ => return Err(refuse_operation()),
    };
    let (request, tip) = (Request::Operation(encoded.into()), context.base.get_tip_height());
    let outpoint = relay.submit_request(request, sender, tip)?.wait_for_outpoint().await?;
    Ok(Json(RelayResponse { txid: outpoint.txid }))
}

/// Transfers are free, so one balance in the head ledger could back any number of accounts in turn.
fn read_settled_balance(context: &Context, address: Address) -> (Address, Amount) {
    (address, context.settlement.get_view().ledger.get_account(&address).balance)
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
    check(&context.replica.get_view().state)
        .or_else(|error| check(&context.settlement.get_view().ledger).or(Err(error)))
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
    let id = WithdrawalId { sender: *sender, nonce: *nonce };
    check_either_ledger(context, |ledger| check_payable(ledger, &id, withdrawal))
}

/// A withdrawal that is already pending is relayed too: only a posted operation forces progress.
/// Its wallet may have signed it again with another deadline.
fn check_payable(
    ledger: &Tree,
    id: &WithdrawalId,
    withdrawal: &Withdrawal,
) -> Result<(), ApiError> {
    let WithdrawalId { sender, nonce } = id;
    let pending = ledger.get_pending_withdrawal(id);
    let connector_deadline = withdrawal.connector_deadline;
    if pending.is_some_and(|it| Withdrawal { connector_deadline, ..it.withdrawal } == *withdrawal) {
        return Ok(());
    }
    let next_nonce = ledger.get_account(sender).nonce;
    let code = match nonce.checked_sub(next_nonce) {
        Some(..=MAX_NONCE_GAP) => {
            return check_balance(ledger, sender, withdrawal.amount.saturating_add(withdrawal.fee));
        }
        Some(_) => ErrorCode::NonceTooHigh,
        None => ErrorCode::NonceUsed,
    };
    Err(ApiError::new(code, format_args!("nonce is {nonce}; the account's next is {next_nonce}")))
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

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::{Actor, TestNetwork};

    use super::*;

    #[test]
    fn pending_withdrawal_is_relayed_with_any_deadline() {
        let (mut network, user) = (TestNetwork::start(), Actor::User(0));
        network.deposit(user, Amount(100_000));
        let [(mut pending, _), (other, _)] =
            [(); 2].map(|()| network.build_withdrawal(user, Amount(5_000)));
        let operation = network.sign_action(user, Action::Withdraw(Box::new(pending.clone())));
        network.execute_operation(&operation).unwrap();

        let id = WithdrawalId { sender: user.get_address(), nonce: 0 };
        pending.connector_deadline = pending.connector_deadline.next();
        assert_eq!(check_payable(&network.state, &id, &pending), Ok(()));
        assert_eq!(
            check_payable(&network.state, &id, &other).unwrap_err().code,
            ErrorCode::NonceUsed
        );
    }
}
