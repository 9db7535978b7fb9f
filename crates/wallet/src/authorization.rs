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

    /// Returns the number of actions that execute if nothing is repeated.
    pub fn count_actions(&self) -> usize {
        match &self.0 {
            Scope::Transfers(actions) => actions.len(),
            Scope::Withdrawals { rows, .. } => rows.len(),
            Scope::Cancellation { .. } => 1,
        }
    }

    /// The caller checks on the base ledger that a withdrawal's connector is final and unspent.
    pub fn allows_action(&self, action: &Action) -> bool {
        match self.0 {
            Scope::Transfers(ref actions) => actions.contains(action),
            Scope::Withdrawals { ref rows, max_fee } => {
                // The ledger debits a withdrawal whose signature lets nobody pay it.
                (action.get_withdrawal())
                    .is_some_and(|it| it.fee <= max_fee && it.verify_connector_signature())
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

    fn build_withdrawal(identity: PaymentIdentity, terms: &Terms, fee: Amount) -> Action {
        let (key, Payee::Base(destination)) = (Keys::from_seed([3; 32]).payout, terms.payee) else {
            panic!("the payee is {}; expected a base address", terms.payee);
        };
        let outpoint = OutPoint { txid: Txid([3; 32]), vout: 0 };
        let mut withdrawal = Withdrawal {
            destination,
            amount: terms.amount,
            fee,
            connector: Connector { outpoint, key: key.get_output_key(), amount: Amount::ZERO },
            connector_deadline: BaseHeight(9),
            connector_signature: Signature([0; 64]),
        };
        withdrawal.connector_signature =
            key.sign_sighash_with_entropy(withdrawal.compute_sighash().unwrap(), [0; 32]);
        let (reference, kind) = (terms.reference.clone(), PaymentKind::Withdraw(withdrawal.into()));
        Action::Pay(Payment { identity, reference, kind }.into())
    }

    /// Flips each bit of the encoding of `action`, and returns the results that are still allowed.
    fn list_allowed_changes(authorization: &Authorization, action: &Action) -> Vec<Action> {
        assert!(authorization.allows_action(action));
        let bytes = borsh::to_vec(action).unwrap();
        let changes = (0..bytes.len() * 8).filter_map(|index| {
            let mut bytes = bytes.clone();
            bytes[index / 8] ^= 1 << (index % 8);
            borsh::from_slice(&bytes).ok()
        });
        changes.filter(|action| authorization.allows_action(action)).collect()
    }

    #[test]
    fn no_changed_field_of_an_approved_action_moves_or_strands_money() {
        let (keys, key) = (Keys::from_seed([1; 32]), IdempotencyKey::from_text("may").unwrap());
        let build_terms = |payee| Terms { payee, amount: Amount(1_500), reference: "rent".into() };
        let rows = [(); 2].map(|()| build_terms(Payee::Account(keys.get_address())));
        for action in build_chain(key, Digest::ZERO, &rows) {
            assert_eq!(list_allowed_changes(&authorize(Kind::Transfer, &rows, None), &action), []);
        }

        let (rows, max_fee) =
            ([build_terms(Payee::Base(keys.payout.get_output_key()))], Amount(10));
        let authorization = authorize(Kind::Withdrawal, &rows, Some(max_fee));
        for part in derive_rows(key, &rows, LIMIT).unwrap() {
            let action = build_withdrawal(part.identity.unwrap(), &part.terms, max_fee);
            let approved = action.get_withdrawal().unwrap();
            // A lower fee and another deadline can only delay it.
            for changed in list_allowed_changes(&authorization, &action) {
                let withdrawal = changed.get_withdrawal().unwrap().clone();
                assert!(withdrawal.fee <= max_fee && read_row(&changed) == read_row(&action));
                let connector_deadline = approved.connector_deadline;
                assert_eq!(
                    &Withdrawal { fee: max_fee, connector_deadline, ..withdrawal },
                    approved
                );
            }
        }

        // Another `previous` cancels the same key after another row, or executes nothing.
        let account = keys.get_address();
        let marker = build_marker(account, key, Digest::ZERO);
        for changed in list_allowed_changes(&Authorization::for_cancellation(account, key), &marker)
        {
            let Action::Pay(payment) = &changed else { panic!("{changed:?}") };
            let (_, previous) = payment.identity.get_chain_link().unwrap();
            assert_eq!(changed, build_marker(account, key, previous));
        }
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
            let terms = Terms {
                payee: Payee::Base(destination),
                amount: Amount(amount),
                ..part.terms.clone()
            };
            authorization.allows_action(&build_withdrawal(identity, &terms, Amount(fee)))
        };
        let identity = part.identity.unwrap();
        assert!(is_allowed(identity, destination, 750, 10));
        assert!(!is_allowed(identity, destination, 750, 11));
        assert!(!is_allowed(identity, destination, 1_500, 10));
        assert!(!is_allowed(identity, other, 750, 10));
        assert!(!is_allowed(PaymentIdentity::from_key(Digest([4; 32])), destination, 750, 10));
    }
}
