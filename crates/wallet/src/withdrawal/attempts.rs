//! Connectors, and their signature into the attempts of a withdrawal.
//!
//! An attempt needs a final connector, because a reorg lets its supplier replace any other. A
//! *spare* is requested in advance, so that it is final by the time that it is needed.

use futures::future::try_join_all;
use tovana_client::ClientError;
use tovana_keys::BaseKey;
use tovana_protocol::{Amount, Connector, Digest, Signature, Withdrawal};

use super::keys::get_destination;
use crate::call::Call;
use crate::store::SPARES_VALUE;
use crate::{Attempt, Error, Event, Signer, Store, Terms, Transport};

const SPARE_LOCK: &str = "spares";

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Waits for one final connector for each of `rows`.
    pub(super) async fn obtain_connectors(
        &self,
        rows: &[&Terms],
        fee: Amount,
    ) -> Result<Vec<(BaseKey, Connector)>, Error> {
        let mut spares =
            self.update_spares(|it| it.drain(..rows.len().min(it.len())).collect()).await?;
        let spare_count = Vec::len(&spares);
        spares.resize_with(rows.len(), || Digest(self.transport.generate_entropy()));
        let is_reported = &std::sync::Once::new();
        let obtain = async |mut salt, is_spare, max_fee| {
            let mut key = self.derive_connector_key(salt);
            if is_spare
                && let Some(connector) = self.transport.find_connector(key.get_output_key()).await?
            {
                // A copy of the store has the same spares. The ledger refuses their second use, so
                // this read only saves time.
                let read = self.transport.find_connector_nonce(connector.outpoint);
                if !matches!(self.run_within(self.get_exit_delay(), read).await, Some(Ok(Some(_))))
                {
                    return Ok((key, connector));
                }
                salt = Digest(self.transport.generate_entropy());
                key = self.derive_connector_key(salt);
            }
            is_reported.call_once(|| (self.on_event)(Event::RequestingConnector));
            Ok::<_, Error>((
                key,
                self.transport.obtain_connector(key.get_output_key(), max_fee).await?,
            ))
        };
        let mut requests = Vec::new();
        for (index, (salt, terms)) in spares.into_iter().zip(rows).enumerate() {
            requests.push(obtain(salt, index < spare_count, terms.amount.max(fee)));
        }
        try_join_all(requests).await
    }

    /// The attempts have consecutive nonces from `first_nonce` on.
    pub(super) async fn sign_attempts(
        &self,
        rows: &[&Terms],
        connectors: Vec<(BaseKey, Connector)>,
        fee: Amount,
        first_nonce: u64,
    ) -> Result<Vec<Attempt>, Error> {
        let height = self.transport.read_base_tip().await?;
        // A forced exit executes up to `inclusion_timeout` later, and must not have expired.
        let deadline = height.add_blocks(self.get_parameters().inclusion_timeout.saturating_mul(2));
        let mut attempts = Vec::new();
        for ((terms, (key, connector)), nonce) in rows.iter().zip(connectors).zip(first_nonce..) {
            let mut withdrawal = Withdrawal {
                destination: get_destination(terms),
                amount: terms.amount,
                fee,
                connector,
                connector_deadline: deadline,
                connector_signature: Signature([0; 64]),
            };
            let sighash =
                withdrawal.compute_sighash().ok_or(ClientError::InvalidAmount(terms.amount))?;
            // The Payout's witness then shows whose attempt it pays, if two share a spare.
            withdrawal.connector_signature =
                key.sign_sighash_with_entropy(sighash, self.transport.generate_entropy());
            attempts.push(Attempt { withdrawal, nonce, height, is_watch_only: false });
        }
        Ok(attempts)
    }

    /// Makes sure that the store has `count` spares, and that a node has been asked for each.
    pub(crate) async fn replenish_spares(&self, count: usize) -> Result<(), Error> {
        let add_spares = |spares: &mut Vec<Digest>| {
            spares
                .resize_with(count.max(spares.len()), || Digest(self.transport.generate_entropy()));
            spares.clone()
        };
        for salt in self.update_spares(add_spares).await? {
            let key = self.derive_connector_key(salt).get_output_key();
            self.transport.request_spare_connector(key).await?;
        }
        Ok(())
    }

    /// Era 1 has no spares, because it debits both of two withdrawals that share a connector.
    async fn update_spares(
        &self,
        update: impl FnOnce(&mut Vec<Digest>) -> Vec<Digest>,
    ) -> Result<Vec<Digest>, Error> {
        if !self.has_identities() {
            return Ok(Vec::new());
        }
        let (store, _lock) = (&self.engine.store, self.acquire_lock(SPARE_LOCK).await?);
        let text = store.load_value(SPARES_VALUE).await?.unwrap_or_default();
        let mut spares = text.split(' ').filter_map(|salt| salt.parse().ok()).collect();
        let result = update(&mut spares);
        let new_text = Vec::from_iter(spares.iter().map(Digest::to_string)).join(" ");
        if new_text != text {
            store.save_value(SPARES_VALUE, &new_text).await?;
        }
        Ok(result)
    }

    fn derive_connector_key(&self, salt: Digest) -> BaseKey {
        BaseKey::from_secret(&self.engine.signer.derive_secret("connector", &salt.0))
    }
}
