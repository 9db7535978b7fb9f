//! What a ledger must show before the node pays a base fee for a request. The guard checks the
//! settled ledger, and asks the replica to check the head.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_api::{ApiError, ErrorCode};
use tovana_ledger::{Host, Ledger, LedgerError, Origin, Queries, WithdrawalId};
use tovana_protocol::base::{Transaction, TransactionPosition};
use tovana_protocol::{Address, Amount, BaseHeight, Operation, Withdrawal};
use tovana_state::Tree;

/// How far a relayed withdrawal's nonce may be ahead of its account's.
const MAX_NONCE_GAP: u64 = 64;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum LedgerCheck {
    Balance(Address, Amount),
    Withdrawal(WithdrawalId, Box<Withdrawal>),
    Registration(Operation),
}

impl LedgerCheck {
    pub fn apply_to(&self, ledger: &Tree) -> Result<(), ApiError> {
        match self {
            Self::Balance(address, required) => check_balance(ledger, address, *required),
            Self::Withdrawal(id, withdrawal) => check_payable(ledger, id, withdrawal),
            Self::Registration(operation) => check_registration(ledger, operation),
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
    let total = withdrawal.amount.saturating_add(withdrawal.fee);
    if ledger.get_config().rules.identifies_withdrawals_by_connector() {
        let connector = withdrawal.connector.outpoint;
        let Some(nonce) = ledger.find_connector_use(*sender, connector) else {
            return check_balance(ledger, sender, total);
        };
        let pending = ledger.get_pending_withdrawal(&WithdrawalId { sender: *sender, nonce });
        let error = LedgerError::DuplicateWithdrawal { nonce };
        return pending.map(drop).ok_or_else(|| ApiError::new(ErrorCode::InvalidOperation, error));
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
    use tovana_protocol::Action;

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
