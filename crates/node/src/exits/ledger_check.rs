//! What a ledger must show before the node pays a base fee for a request. The guard checks the
//! settled ledger, and asks the replica to check the head.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_api::{ApiError, ErrorCode};
use tovana_ledger::{Config, Host, Ledger, LedgerError, Origin, Queries, WithdrawalId};
use tovana_protocol::base::{Transaction, TransactionPosition};
use tovana_protocol::{Address, Amount, BaseHeight, Operation, SignedAction, Withdrawal};
use tovana_state::Tree;

/// How far a relayed withdrawal's nonce may be ahead of its account's.
const MAX_NONCE_GAP: u64 = 64;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum LedgerCheck {
    Balance(Address, Amount),
    Withdrawal(Box<SignedAction>),
    Registration(Operation),
    /// A watcher's Join or bond, before it has its registry entry.
    Admission(Operation),
}

impl LedgerCheck {
    pub fn apply_to(&self, ledger: &Tree) -> Result<(), ApiError> {
        match self {
            Self::Balance(address, required) => check_balance(ledger, address, *required),
            Self::Withdrawal(signed) => check_payable(ledger, signed),
            Self::Registration(operation) => check_registration(ledger, operation),
            Self::Admission(operation) => try_operation(ledger, operation, Some("not_registered")),
        }
    }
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
/// Its wallet may have signed it again with another deadline.
fn check_payable(ledger: &Tree, signed: &SignedAction) -> Result<(), ApiError> {
    let SignedAction { sender, nonce, action, .. } = signed;
    let withdrawal = action.get_withdrawal().expect("the route accepts only withdrawals");
    let pending = ledger.get_pending_withdrawal(&WithdrawalId { sender: *sender, nonce: *nonce });
    let connector_deadline = withdrawal.connector_deadline;
    if pending.is_some_and(|it| Withdrawal { connector_deadline, ..it.withdrawal } == *withdrawal) {
        return Ok(());
    }
    let total = withdrawal.amount.saturating_add(withdrawal.fee);
    if let Some(nonce) = ledger.find_connector_use(*sender, withdrawal.connector.outpoint) {
        let pending = ledger.get_pending_withdrawal(&WithdrawalId { sender: *sender, nonce });
        let error = LedgerError::DuplicateWithdrawal { nonce };
        return pending.map(drop).ok_or_else(|| ApiError::new(ErrorCode::InvalidOperation, error));
    }
    let Config { rules, parameters, .. } = ledger.get_config();
    let (amount, limit) = (withdrawal.amount, rules.get_max_withdrawal_amount(&parameters));
    if amount > limit {
        let error = LedgerError::WithdrawalTooLarge { amount, limit };
        return Err(ApiError::new(ErrorCode::InvalidOperation, error));
    }
    let (deadline, imported) = (connector_deadline, ledger.get_imported_height());
    if deadline <= imported {
        let error = LedgerError::DeadlinePassed { deadline, imported };
        return Err(ApiError::new(ErrorCode::InvalidOperation, error));
    }
    if rules.ignores_posted_nonce(action) {
        return check_balance(ledger, sender, total);
    }
    let next_nonce = ledger.get_account(sender).nonce;
    let code = match nonce.checked_sub(next_nonce) {
        Some(..=MAX_NONCE_GAP) => {
            return check_balance(ledger, sender, total);
        }
        Some(_) => ErrorCode::NonceTooHigh,
        None => ErrorCode::NonceUsed,
    };
    Err(ApiError::new(code, format_args!("nonce is {nonce}; the account's next is {next_nonce}")))
}

fn check_registration(ledger: &Tree, operation: &Operation) -> Result<(), ApiError> {
    try_operation(ledger, operation, Some("vault_registered"))
}

/// Executes `operation` on a copy of the ledger. An error with `allowed_code` counts as a success.
fn try_operation(
    ledger: &Tree,
    operation: &Operation,
    allowed_code: Option<&str>,
) -> Result<(), ApiError> {
    let (config, mut ledger) = (ledger.get_config(), ledger.clone());
    let origin = Origin::ForcedImport(ledger.get_imported_height());
    match Ledger::new(&config, &mut ledger, &mut BlocklessHost).execute_operation(origin, operation)
    {
        Err(error) if Some(error.get_code()) != allowed_code => {
            Err(ApiError::new(ErrorCode::InvalidOperation, error))
        }
        _ => Ok(()),
    }
}

/// Those operations read no base block.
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
    use tovana_protocol::{Action, Era, Parameters};

    use super::*;

    #[test]
    fn pending_withdrawal_is_relayed_with_any_deadline() {
        let (mut network, user) = (TestNetwork::start(Era::NEWEST), Actor::User(0));
        network.deposit(user, Amount(100_000));
        let [(mut pending, _), (other, _)] =
            [(); 2].map(|()| network.build_withdrawal(user, Amount(5_000)));
        let operation = network.sign_action(user, Action::Withdraw(Box::new(pending.clone())));
        network.execute_operation(&operation).unwrap();

        pending.connector_deadline = pending.connector_deadline.next();
        let check =
            |withdrawal| check_first_nonce(&network, Action::Withdraw(Box::new(withdrawal)));
        assert_eq!([pending, other].map(check), [Ok(()), Err(ErrorCode::NonceUsed)]);
    }

    #[test]
    fn era_2_relays_only_withdrawals_that_it_executes() {
        let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
        network.fund_genesis();
        let (user, limit) = (Actor::User(0), network.config.parameters.max_vault_amount);
        network.deposit(user, limit);
        let transfer = Action::Transfer { recipient: user.get_address(), amount: Amount(1) };
        network.execute_action(user, transfer).unwrap();
        let [small, large] =
            [0, 1].map(|it| network.build_withdrawal(user, Amount(limit.0 + it)).0);
        let actions = [
            Action::Withdraw(small.clone().into()),
            TestNetwork::build_exit(&small),
            TestNetwork::build_exit(&large),
        ];
        assert_eq!(
            actions.map(|action| check_first_nonce(&network, action)),
            [Err(ErrorCode::NonceUsed), Ok(()), Err(ErrorCode::InvalidOperation)]
        );
    }

    fn check_first_nonce(network: &TestNetwork, action: Action) -> Result<(), ErrorCode> {
        let key = Actor::User(0).derive_key();
        let signed = SignedAction::sign(&network.config.network_id, &key, 0, action);
        check_payable(&network.state, &signed).map_err(|error| error.code)
    }
}
