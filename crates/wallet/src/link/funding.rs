//! Tells the funding of a link from a transfer that only has its reference.

use tovana_client::IdempotencyKey;
use tovana_protocol::{Action, Amount};

use super::Link;
use crate::chain::read_terms;
use crate::{Engine, Error, ExecutedAction, Record, Signer, Store, Transport};

impl<S: Store, T: Transport, G: Signer> Engine<S, T, G> {
    /// Returns what the collector receives, if `record` funds a link. It may still be open.
    pub fn get_link_amount(&self, record: &Record) -> Option<Amount> {
        self.derive_link(record).map(|link| link.get_amount())
    }

    /// Returns the link that this account's action with `nonce` has funded, if it has funded one.
    pub async fn read_funded_link(&self, nonce: u64) -> Result<Option<Link>, Error> {
        Ok(self.transport.read_nonce(nonce).await?.and_then(|it| self.derive_executed_link(&it)))
    }

    pub(super) fn derive_executed_link(&self, executed: &ExecutedAction) -> Option<Link> {
        let Action::Pay(payment) = &executed.signed.action else { return None };
        let key = IdempotencyKey(payment.identity.get_chain_link()?.0);
        self.derive_funded_link(key, &read_terms(&executed.signed.action)?)
    }
}
