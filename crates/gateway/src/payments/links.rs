//! Payment links. A link is open until its holder collects it, and is then paid.
//!
//! A funded link may stay open for weeks, so it has no driver. One task reads the nonces of all
//! such links, and starts the driver of each whose account has signed anything.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tovana_protocol::Amount;
use tovana_wallet::{Error as EngineError, Failure, Link, LinkState, Outcome, Report};

use super::{Payment, PaymentKind, PaymentState, Signal};
use crate::Gateway;
use crate::error::{Error, Result};
use crate::store::StoredPayment;
use crate::tokens::Token;

/// One request for accounts takes this many addresses.
const LINKS_PER_POLL: u32 = 1_024;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Gateway {
    /// Adds the state of the link to the report of its funding. With `cancels`, it takes the funds
    /// back unless they are collected first.
    pub(super) async fn advance_link(
        &self,
        funding: Report,
        cancels: bool,
    ) -> std::result::Result<Payment, EngineError> {
        let link = self.engine.get_link(&funding.record);
        let mut payment = Payment::from_report(PaymentKind::Link, funding);
        let Some(link) = link else { return Ok(payment) };
        let (state, error) = match cancels {
            true => {
                let report = self.engine.cancel_link(&link).await?;
                let error =
                    if let Outcome::Open(error) = report.outcome { Some(error) } else { None };
                (report.status.state, error.map(Error::from))
            }
            false => (self.engine.read_link(&link).await?.state, None),
        };
        payment.link_address = Some(link.get_address());
        let summary = &mut payment.summary;
        (summary.state, summary.recipient, payment.error) = match state {
            LinkState::Unfunded | LinkState::Open => (PaymentState::Open, None, error),
            LinkState::Collected { recipient } => (PaymentState::Paid, recipient, None),
            LinkState::Cancelled => {
                (PaymentState::Failed, None, Some((&Failure::Cancelled).into()))
            }
        };
        Ok(payment.with_link_amount(link.get_amount()))
    }

    /// A link is its money. So a token with a limit sees only the links that it has paid for.
    pub(super) async fn add_link_code(
        &self,
        token: Token,
        StoredPayment { payment, token_digest, .. }: StoredPayment,
    ) -> Result<Payment> {
        if !token.controls_payment(token_digest) || !payment.is_collectable() {
            return Ok(payment);
        }
        let link = self.engine.get_link(&self.engine.lookup(&payment.id).await?.record);
        Ok(Payment { link: link.as_ref().map(Link::to_string), ..payment })
    }

    pub(crate) async fn poll_open_links(self: Arc<Self>) -> Infallible {
        let mut after = 0;
        loop {
            after = self.poll_links(after).await.unwrap_or_else(|error| {
                tracing::warn!(error = error.message, "cannot read the open links");
                after
            });
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Polls the links above the position `after`, and returns the position for the next call.
    async fn poll_links(self: &Arc<Self>, after: u64) -> Result<u64> {
        let links = self.store.list_open_links(after, LINKS_PER_POLL).await?;
        let Some(&(last, ..)) = links.last() else { return Ok(0) };
        let addresses = links.iter().map(|(.., address)| *address).collect();
        let nonces = self.get_client().list_nonces(&addresses).await?;
        for ((_, id, _), _) in links.iter().zip(nonces).filter(|(_, nonce)| *nonce > 0) {
            self.signal_driver(id, Signal::Resume);
        }
        Ok(last)
    }
}

impl Payment {
    /// Shows what the link's holder gets, in place of the terms of its funding.
    #[must_use]
    pub(super) fn with_link_amount(mut self, amount: Amount) -> Self {
        (self.summary.amount, self.summary.reference) = (amount, String::new());
        self.summary.recipient.take_if(|_| self.link_address.is_none());
        self
    }

    /// Whether it is a funded link that only waits for its holder.
    pub fn is_collectable(&self) -> bool {
        self.is_open() && self.link_address.is_some() && !self.is_cancelling
    }
}
