//! A gateway for a joint account. It holds no share, and only passes FROST's messages between the
//! signers that have approved a payment.
//!
//! The engine may sign a payment several times, so each signer repeats one exchange until the
//! payment has ended. The exchange offers a commitment, and returns an action if the engine has one.

mod approver;
mod signer;

use std::fmt::Display;
use std::sync::Arc;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tovana_api::ErrorCode;
use tovana_client::IdempotencyKey;
use tovana_joint::{Commitments, Encoded};
use tovana_protocol::{Action, Address, Amount};
use tovana_wallet::{Error as EngineError, Method, Plan, Store as _, Subject};

pub use self::approver::{Approval, Approver};
pub use self::signer::{AccountSigner, Coordinator};
use crate::Gateway;
use crate::error::{Error, Result};
use crate::payments::{Order, Payment, PaymentKind, Signal};
use crate::store::StoredPayment;
use crate::tokens::Token;

/// What a signer is asked to approve.
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Proposal {
    pub account: Address,
    pub payment: Payment,
    /// It is null for an identifier that is only being cancelled.
    pub order: Option<Order>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Exchange {
    pub signer_index: u16,
    /// Whether the signer approves the payment's cancellation, and not the payment.
    pub is_cancellation: bool,
    /// The commitment to nonces that the signer has never used.
    pub commitment: Encoded,
    /// The answer to the request of the previous exchange.
    pub signature_part: Option<Encoded>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
pub struct ExchangeResult {
    /// It has no rows.
    pub payment: Payment,
    /// The signers that are present.
    pub approval_count: usize,
    /// It is null if the engine has needed no signature for about 2 s.
    pub request: Option<SigningRequest>,
}

#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub struct SigningRequest {
    pub nonce: u64,
    pub action: Action,
    pub commitments: Commitments,
}

impl Gateway {
    pub(crate) async fn get_proposal(&self, id: &str) -> Result<Proposal> {
        self.get_coordinator()?;
        let StoredPayment { payment, mut order, .. } =
            self.store.load_payment(id).await?.ok_or_else(|| {
                Error::new(ErrorCode::NotFound, format_args!("this gateway has no payment {id:?}"))
            })?;
        // The engine keeps its first quote, which may be above any limit that today's fees give.
        if let Some(Order::Withdrawal(order)) = &mut order
            && let Some(record) = self.engine.get_store().load_record(id).await?
            && let Method::Withdrawal { fee, .. } = record.method
        {
            order.fee = order.fee.or(Some(fee).filter(|&fee| fee > Amount::ZERO));
        }
        Ok(Proposal {
            account: self.get_address(),
            payment: Payment { rows: Vec::new(), ..payment },
            order,
        })
    }

    pub(crate) async fn exchange_approval(
        self: &Arc<Self>,
        token: Token,
        id: &str,
        exchange: Exchange,
    ) -> Result<ExchangeResult> {
        let coordinator = self.get_coordinator()?;
        let payment = self.store.load_summary(id).await?.ok_or_else(|| {
            Error::new(ErrorCode::NotFound, format_args!("this gateway has no payment {id:?}"))
        })?;
        if !payment.is_open() {
            return Ok(ExchangeResult { payment, approval_count: 0, request: None });
        }
        let subject = Subject {
            key: IdempotencyKey::from_text(id)?,
            is_cancellation: exchange.is_cancellation,
        };
        let is_idle = exchange.signature_part.is_none();
        let request = coordinator.accept_exchange(subject, exchange)?;
        if is_idle && coordinator.check_approvals(subject).is_ok() {
            // A cancellation cannot be undone, so it starts only when enough signers are present.
            if subject.is_cancellation
                && !payment.is_cancelling
                && let Some(stored) = self.store.load_payment(id).await?
            {
                self.start_cancellation(token, &stored).await?;
                self.signal_driver(id, Signal::Cancel);
            } else {
                self.signal_driver(id, Signal::Retry);
            }
        }
        let request = request.await;
        Ok(ExchangeResult {
            payment,
            approval_count: coordinator.count_approvals(subject),
            request,
        })
    }

    pub(crate) fn check_joint_kind(&self, kind: PaymentKind) -> Result<()> {
        match kind {
            PaymentKind::Link | PaymentKind::Deposit => self.check_unshared_key(kind),
            PaymentKind::Payment | PaymentKind::Batch | PaymentKind::Withdrawal => Ok(()),
        }
    }

    /// Guards each `feature` that puts money under a key of the gateway's own seed, which could
    /// spend it with no approval.
    pub(crate) fn check_unshared_key(&self, feature: impl Display) -> Result<()> {
        if self.coordinator.is_some() {
            let message =
                format!("a joint account has no {feature}; use the gateway of an ordinary wallet");
            return Err(Error::new(ErrorCode::InvalidOperation, message));
        }
        Ok(())
    }

    /// A withdrawal that began long before its approval would at once become a forced exit.
    pub(crate) async fn check_first_approval(
        &self,
        plan: &Plan,
    ) -> std::result::Result<(), EngineError> {
        let id = &plan.get_record().id;
        if let Some(coordinator) = &self.coordinator
            && plan.quote.due_count > 0
            && self.engine.get_store().load_record(id).await?.is_none()
        {
            coordinator.check_approvals(Subject {
                key: IdempotencyKey::from_text(id)?,
                is_cancellation: false,
            })?;
        }
        Ok(())
    }

    fn get_coordinator(&self) -> Result<&Coordinator> {
        let error =
            || Error::new(ErrorCode::InvalidOperation, "the gateway has no --joint-account");
        self.coordinator.as_deref().ok_or_else(error)
    }
}
