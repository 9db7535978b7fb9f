//! What the base chain says about a withdrawal's connector.

use bitcoin::TxOut;
use tovana_chain::{Confirmation, Follower, StoreError, ToBitcoin};
use tovana_ledger::PendingWithdrawal;
use tovana_protocol::{BaseHeight, Era, Parameters, Withdrawal};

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
        let spend = base.get_spend(&outpoint)?;
        self.decide_state(withdrawal, creation, spend, || base.get_output(&outpoint))
    }

    /// Calls `get_output` only for an unspent connector whose validity is not cached.
    fn decide_state(
        &mut self,
        withdrawal: &Withdrawal,
        creation: Confirmation,
        spend: Option<Confirmation>,
        get_output: impl FnOnce() -> Result<Option<TxOut>, StoreError>,
    ) -> Result<ConnectorState, StoreError> {
        if let Some(spend) = spend {
            return Ok(ConnectorState::Spent { spend });
        }
        if self.is_valid.is_none() {
            let stated = withdrawal.connector.to_output().to_bitcoin();
            self.is_valid = match get_output()? {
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
pub fn get_last_payable_height(
    pending: &PendingWithdrawal,
    parameters: &Parameters,
    era: Era,
) -> BaseHeight {
    let deadline = pending.withdrawal.connector_deadline;
    match can_expire(pending, era) {
        true => BaseHeight(deadline.0.saturating_sub(parameters.challenge_window)),
        false => BaseHeight(u32::MAX),
    }
}

/// `era` is that of the ledger that holds `pending`.
pub(super) fn can_expire(pending: &PendingWithdrawal, era: Era) -> bool {
    era == Era::One && pending.verified_height.is_none()
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::base::{TransactionPosition, Txid};
    use tovana_protocol::{Amount, Connector, Signature};

    use super::ConnectorState::{Spendable, Spent, Unusable};
    use super::*;

    fn build_withdrawal() -> Withdrawal {
        TestNetwork::start(Era::NEWEST).build_withdrawal(Actor::User(0), Amount(50_000)).0
    }

    fn build_confirmation(height: u32, is_final: bool) -> Confirmation {
        let position = TransactionPosition { height: BaseHeight(height), index: 0 };
        Confirmation { txid: Txid([1; 32]).to_bitcoin(), position, is_final }
    }

    fn build_output(connector: Connector) -> TxOut {
        connector.to_output().to_bitcoin()
    }

    #[test]
    fn connector_needs_the_stated_output_and_a_valid_signature_and_is_checked_once() {
        let (valid, creation) = (build_withdrawal(), build_confirmation(1, false));
        let unsigned = Withdrawal { connector_signature: Signature([1; 64]), ..valid.clone() };
        for (withdrawal, connector, expected) in [
            (&valid, valid.connector, Spendable { creation }),
            (&valid, Connector { amount: Amount(1), ..valid.connector }, Unusable),
            (&unsigned, valid.connector, Unusable),
        ] {
            let (mut check, output) = (ConnectorCheck::default(), build_output(connector));
            let first = check.decide_state(withdrawal, creation, None, || Ok(Some(output)));
            let cached = check.decide_state(withdrawal, creation, None, || unreachable!());
            assert_eq!([first.unwrap(), cached.unwrap()], [expected; 2]);
        }
    }

    #[test]
    fn missing_output_is_cached_only_if_its_transaction_is_final() {
        let withdrawal = build_withdrawal();
        for is_final in [false, true] {
            let (mut check, creation) =
                (ConnectorCheck::default(), build_confirmation(1, is_final));
            let states = [None, Some(build_output(withdrawal.connector))].map(|output| {
                check.decide_state(&withdrawal, creation, None, || Ok(output)).unwrap()
            });
            assert_eq!(
                states,
                [Unusable, if is_final { Unusable } else { Spendable { creation } }]
            );
        }
    }

    #[test]
    fn spend_overrides_the_cached_validity() {
        let withdrawal = build_withdrawal();
        let [creation, spend] = [1, 2].map(|height| build_confirmation(height, true));
        for is_valid in [None, Some(false), Some(true)] {
            let mut check = ConnectorCheck { is_valid };
            let state = check.decide_state(&withdrawal, creation, Some(spend), || unreachable!());
            assert_eq!(state.unwrap(), Spent { spend });
        }
    }
}
