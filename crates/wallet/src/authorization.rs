//! The actions that an approved payment needs, for a signer that does not trust the engine's host.
//!
//! The engine signs a payment with whatever nonces it takes. Each allowed action has the payment's
//! key, so the ledger executes each row once, however many signatures exist.

use tovana_client::IdempotencyKey;
use tovana_protocol::{Action, Address, Amount, Digest, PaymentIdentity};

use crate::chain::{build_chain, build_marker};
use crate::withdrawal::{derive_rows, read_row};
use crate::{Error, Kind, Request, Row};

/// What one approval covers: the payment under a key, or its cancellation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Subject {
    pub key: IdempotencyKey,
    pub is_cancellation: bool,
}

pub struct Authorization(Scope);

enum Scope {
    Transfers(Vec<Action>),
    Withdrawals { rows: Vec<Row>, max_fee: Amount },
    Cancellation { account: Address, key: IdempotencyKey },
}

impl Subject {
    /// Returns `None` if `action`, which is one of `account`, has no key.
    pub fn from_action(account: Address, action: &Action) -> Option<Self> {
        let Action::Pay(payment) = action else { return None };
        Some(match payment.identity {
            PaymentIdentity::Key { key, previous } => {
                let key = IdempotencyKey(key);
                Self { key, is_cancellation: *action == build_marker(account, key, previous) }
            }
            PaymentIdentity::Locked { lock, .. } => {
                Self { key: IdempotencyKey(lock), is_cancellation: false }
            }
            PaymentIdentity::Salt(_) => return None,
        })
    }
}

impl Authorization {
    /// The `fee` of a withdrawal's `request` is the most that the payer of each part may earn.
    /// `max_withdrawal_amount` is the ledger's, above which a withdrawal has several parts.
    pub fn for_payment(
        account: Address,
        request: &Request,
        max_withdrawal_amount: Amount,
    ) -> Result<Self, Error> {
        request.check_fields(account)?;
        let key = IdempotencyKey::from_text(request.key.as_deref().ok_or(Error::KeyRequired)?)?;
        Ok(Self(match request.kind {
            Kind::Transfer => Scope::Transfers(build_chain(key, Digest::ZERO, &request.rows)),
            Kind::Withdrawal | Kind::Exit => Scope::Withdrawals {
                rows: derive_rows(key, &request.rows, max_withdrawal_amount)?,
                max_fee: request.fee.unwrap_or_default(),
            },
            kind => return Err(Error::InvalidRequest(format!("a {kind} signs no action"))),
        }))
    }

    /// Each signature that it allows can cost the account one transfer's fee.
    pub fn for_cancellation(account: Address, key: IdempotencyKey) -> Self {
        Self(Scope::Cancellation { account, key })
    }

    pub fn allows_action(&self, action: &Action) -> bool {
        match self.0 {
            Scope::Transfers(ref actions) => actions.contains(action),
            Scope::Withdrawals { ref rows, max_fee } => {
                action.get_withdrawal().is_some_and(|withdrawal| withdrawal.fee <= max_fee)
                    && read_row(action).is_some_and(|row| rows.contains(&row))
            }
            Scope::Cancellation { account, key } => {
                Subject::from_action(account, action)
                    == Some(Subject { key, is_cancellation: true })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tovana_keys::Keys;
    use tovana_protocol::base::{OutPoint, Txid};
    use tovana_protocol::{BaseHeight, Connector, Payment, PaymentKind, Signature, Withdrawal};

    use super::*;
    use crate::chain::build_transfer;
    use crate::{Payee, Terms};

    const LIMIT: Amount = Amount(1_000);

    fn authorize(kind: Kind, rows: &[Terms], fee: Option<Amount>) -> Authorization {
        let request =
            Request { key: Some("may".to_owned()), fee, ..Request::new(kind, rows.into()) };
        Authorization::for_payment(Keys::from_seed([0; 32]).get_address(), &request, LIMIT).unwrap()
    }

    #[test]
    fn approved_transfers_allow_no_other_terms_key_or_repeat() {
        let [account, recipient] = [0, 1].map(|byte| Keys::from_seed([byte; 32]).get_address());
        let [key, other_key] = ["may", "june"].map(|text| IdempotencyKey::from_text(text).unwrap());
        let [row, other_row] =
            [5, 6].map(|amount| Terms::new(Payee::Account(recipient), Amount(amount)));
        let payment = authorize(Kind::Transfer, &[row.clone(), row.clone()], None);
        let cancellation = Authorization::for_cancellation(account, key);
        let chain = build_chain(key, Digest::ZERO, [&row; 3]);
        for (action, expected) in [
            (chain[0].clone(), (true, false)),
            (chain[1].clone(), (true, false)),
            (chain[2].clone(), (false, false)),
            (build_chain(other_key, Digest::ZERO, [&row]).remove(0), (false, false)),
            (build_chain(key, Digest::ZERO, [&other_row]).remove(0), (false, false)),
            (build_transfer(&row, None), (false, false)),
            (build_marker(account, key, Digest([1; 32])), (false, true)),
            (build_marker(recipient, key, Digest::ZERO), (false, false)),
            (build_marker(account, other_key, Digest::ZERO), (false, false)),
        ] {
            let allowed = (payment.allows_action(&action), cancellation.allows_action(&action));
            assert_eq!(allowed, expected, "{action:?}");
        }
    }

    #[test]
    fn approved_withdrawal_allows_only_its_parts_up_to_its_fee() {
        let [destination, other] =
            [1, 2].map(|byte| Keys::from_seed([byte; 32]).payout.get_output_key());
        let rows = [Terms::new(Payee::Base(destination), Amount(1_500))];
        let authorization = authorize(Kind::Exit, &rows, Some(Amount(10)));
        let part =
            derive_rows(IdempotencyKey::from_text("may").unwrap(), &rows, LIMIT).unwrap().remove(1);
        let is_allowed = |identity, destination, amount, fee| {
            let outpoint = OutPoint { txid: Txid([3; 32]), vout: 0 };
            let kind = PaymentKind::Withdraw(Box::new(Withdrawal {
                destination,
                amount: Amount(amount),
                fee: Amount(fee),
                connector: Connector { outpoint, key: other, amount: Amount::ZERO },
                connector_deadline: BaseHeight(9),
                connector_signature: Signature([0; 64]),
            }));
            let reference = part.terms.reference.clone();
            authorization.allows_action(&Action::Pay(Payment { identity, reference, kind }.into()))
        };
        let identity = part.identity.unwrap();
        assert!(is_allowed(identity, destination, 750, 10));
        assert!(!is_allowed(identity, destination, 750, 11));
        assert!(!is_allowed(identity, destination, 1_500, 10));
        assert!(!is_allowed(identity, other, 750, 10));
        assert!(!is_allowed(PaymentIdentity::from_key(Digest([4; 32])), destination, 750, 10));
    }
}
