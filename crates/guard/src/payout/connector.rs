//! What the base chain says about a withdrawal's connector.

use tovana_chain::{Confirmation, Follower, StoreError, ToBitcoin};
use tovana_ledger::PendingWithdrawal;
use tovana_protocol::{BaseHeight, Parameters, Withdrawal};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectorState {
    /// It is unconfirmed, is not as stated, or is not signed into the payment.
    Unusable,
    Spendable {
        creation: Confirmation,
    },
    Spent {
        spend: Confirmation,
    },
}

/// Remembers whether a connector is as stated and its signature holds. A txid fixes both.
#[derive(Default)]
pub struct ConnectorCheck {
    is_valid: Option<bool>,
}

impl ConnectorCheck {
    /// A connector that does not exist costs one index lookup, and no signature check.
    pub fn read_state(
        &mut self,
        base: &Follower,
        withdrawal: &Withdrawal,
    ) -> Result<ConnectorState, StoreError> {
        let outpoint = withdrawal.connector.outpoint.to_bitcoin();
        let Some(creation) = base.get_confirmation(&outpoint.txid)? else {
            return Ok(ConnectorState::Unusable);
        };
        if let Some(spend) = base.get_spend(&outpoint)? {
            return Ok(ConnectorState::Spent { spend });
        }
        if self.is_valid.is_none() {
            let stated = withdrawal.connector.to_output().to_bitcoin();
            self.is_valid = match base.get_output(&outpoint)? {
                Some(output) => Some(output == stated && withdrawal.verify_connector_signature()),
                // Before finality, a reorg between the two lookups also gives no output.
                None => creation.is_final.then_some(false),
            };
        }
        Ok(match self.is_valid {
            Some(true) => ConnectorState::Spendable { creation },
            _ => ConnectorState::Unusable,
        })
    }
}

/// After this tip, the withdrawal could be refunded before a new Payout confirms, and the payer
/// would lose the payment. `challenge_window` is how long a node may be away.
pub fn get_last_payable_height(pending: &PendingWithdrawal, parameters: &Parameters) -> BaseHeight {
    let deadline = pending.withdrawal.connector_deadline;
    match pending.verified_height {
        Some(_) => BaseHeight(u32::MAX),
        None => BaseHeight(deadline.0.saturating_sub(parameters.challenge_window)),
    }
}
