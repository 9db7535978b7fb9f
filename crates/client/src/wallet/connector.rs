//! Obtaining a withdrawal connector.
//!
//! The wallet signs only against a final one. Until then a reorg lets the supplier replace it, if
//! only to raise the fee, which would lock the withdrawal until its deadline. A spare connector,
//! requested in advance, is final by the time that it is needed.

use std::time::Duration;

use bitcoin::Transaction;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tovana_keys::{BaseKey, ToBitcoin as _, ToProtocol as _};
use tovana_protocol::base::{OutputKey, TxOut};
use tovana_protocol::{Amount, BaseHeight, Connector, Digest};

use super::{Wallet, WithdrawalRow};
use crate::api::{ConnectorRequest, ErrorCode, SpareConnectorRequest, route};
use crate::base_ledger::{PollTimer, count_confirmations};
use crate::{Client, ClientError, NodeClient, NodeError};

/// How long a supplier has before another is asked.
const SUPPLIER_BLOCKS: u32 = 3;

/// Names the connector of a future withdrawal. It is no secret, and losing it costs only time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SpareConnector {
    /// With the wallet's seed, it gives the connector's key.
    salt: Digest,
    /// The only account nonce at which the spare is used. Two withdrawals that share a connector
    /// can both be debited for one payment, and this rules that out even for a copied wallet.
    nonce: u64,
}

/// A final connector and its key. Signing consumes it, so it serves one withdrawal.
#[derive(Debug)]
pub struct FinalConnector {
    pub(super) connector: Connector,
    pub(super) key: BaseKey,
}

impl SpareConnector {
    /// `nonce` is the account's next.
    pub fn generate(nonce: u64) -> Self {
        Self { salt: Digest(rand::random()), nonce }
    }

    /// Keeps the spare usable after its holder has itself executed `transfer_count` transfers.
    #[must_use]
    pub fn skip_transfers(self, transfer_count: u64) -> Self {
        Self { nonce: self.nonce.saturating_add(transfer_count), ..self }
    }

    pub fn is_usable_at(&self, nonce: u64) -> bool {
        self.nonce == nonce
    }
}

impl Client {
    /// Asks a node to create a connector under `key`, unless the base ledger has one. It is final
    /// about 6 blocks later. If the node does nothing, the withdrawal asks again, and waits.
    pub async fn request_spare_key(&self, key: OutputKey) -> Result<(), ClientError> {
        if !self.summarize_coins(key).await?.coins.is_empty() {
            return Ok(());
        }
        let ask = |node: NodeClient| async move {
            node.call(&route::REQUEST_SPARE_CONNECTOR, &[], &SpareConnectorRequest { key }).await
        };
        self.ask_once(ask).await
    }
}

impl Wallet {
    /// Asks a node to create the connector, unless the base ledger has it. It is final about 6
    /// blocks later. If the node does nothing, the withdrawal asks again, and waits.
    pub async fn request_spare_connector(&self, spare: &SpareConnector) -> Result<(), ClientError> {
        self.client.request_spare_key(self.derive_key(spare).get_output_key()).await
    }

    /// Returns the connector under `key` if it is final.
    pub async fn find_final_connector(
        &self,
        key: OutputKey,
    ) -> Result<Option<Connector>, ClientError> {
        Ok(match self.find_connector(key).await? {
            ConnectorState::Final(connector) => Some(connector),
            _ => None,
        })
    }

    /// Whether the spare is final, so that a withdrawal can be signed at once.
    pub async fn is_spare_final(&self, spare: &SpareConnector) -> Result<bool, ClientError> {
        let found = self.find_connector(self.derive_key(spare).get_output_key()).await?;
        Ok(matches!(found, ConnectorState::Final(_)))
    }

    /// Has the connector created if needed, and waits until it is final. If `spare` was ever stored,
    /// sign the result only under a nonce at which `spare` is usable.
    pub async fn obtain_connector(
        &self,
        spare: &SpareConnector,
    ) -> Result<FinalConnector, ClientError> {
        self.obtain_connector_within(spare, self.client.get_parameters().min_withdrawal_fee).await
    }

    /// Like [`Self::obtain_connector`], for each of `rows`. If no node supplies one, the wallet pays
    /// a base fee of at most the row's amount or `fee`, whichever is more.
    pub async fn obtain_connectors(
        &self,
        spares: &[SpareConnector],
        rows: &[WithdrawalRow],
        fee: Amount,
    ) -> Result<Vec<FinalConnector>, ClientError> {
        let mut requests = Vec::new();
        for (spare, row) in spares.iter().zip(rows) {
            requests.push(self.obtain_connector_within(spare, row.amount.max(fee)));
        }
        try_join_all(requests).await
    }

    pub(super) async fn obtain_connector_within(
        &self,
        spare: &SpareConnector,
        max_fee: Amount,
    ) -> Result<FinalConnector, ClientError> {
        let key = self.derive_key(spare);
        Ok(FinalConnector {
            connector: self.wait_for_connector(key.get_output_key(), max_fee).await?,
            key,
        })
    }

    /// Has a connector under `key` created if needed, and waits until it is final. If no node
    /// supplies one, the wallet pays a base fee of at most `max_fee`.
    pub async fn wait_for_connector(
        &self,
        key: OutputKey,
        max_fee: Amount,
    ) -> Result<Connector, ClientError> {
        // Nodes do not read the request's nonce.
        let request =
            ConnectorRequest::sign(self.client.get_network_id(), &self.keys.identity, 0, key);
        let mut next_request_height = self.client.get_base_tip().await?.add_blocks(SUPPLIER_BLOCKS);
        let mut funding = None;
        // Operators that censor this account refuse too.
        if self.client.summarize_coins(request.key).await?.coins.is_empty()
            && let Err(error) = request_connector(&self.client, &request).await
            && self.ask_watchers(&request).await.is_err()
        {
            funding =
                Some(self.fund_connector(request.key, max_fee).await.map_err(|it| match it {
                    ClientError::FeeExceedsAmount { .. } => it,
                    _ => error,
                })?);
        }
        let timer = PollTimer::start(&self.client);
        loop {
            let connector =
                self.poll_connector(&request, funding.as_ref(), &mut next_request_height).await;
            if let Some(connector) = timer.finish_poll(connector).await? {
                return Ok(connector);
            }
        }
    }

    async fn poll_connector(
        &self,
        request: &ConnectorRequest,
        funding: Option<&Transaction>,
        next_request_height: &mut BaseHeight,
    ) -> Result<Option<Connector>, ClientError> {
        match self.find_connector(request.key).await? {
            ConnectorState::Final(connector) => return Ok(Some(connector)),
            ConnectorState::Unconfirmed { tip } if tip >= *next_request_height => {
                *next_request_height = tip.add_blocks(SUPPLIER_BLOCKS);
                if let Some(transaction) = funding {
                    self.client.broadcast_transaction(transaction).await.ok();
                }
                // The first supplier may have been a lying operator, and so may all the others.
                if self.ask_watchers(request).await.is_err() {
                    let _ = request_connector(&self.client, request).await;
                }
            }
            ConnectorState::Unconfirmed { .. } | ConnectorState::Confirmed => {}
        }
        Ok(None)
    }

    /// Looks the key up on the base ledger, so it does not matter what any supplier answered.
    async fn find_connector(&self, key: OutputKey) -> Result<ConnectorState, ClientError> {
        // In this order, a reorg in between cannot overstate the confirmations.
        let tip = self.client.get_base_tip().await?;
        let coins = self.client.summarize_coins(key).await?.coins;
        let confirmed = coins.iter().filter_map(|coin| Some((coin.height?, coin)));
        let Some((height, coin)) = confirmed.min_by_key(|(height, _)| *height) else {
            return Ok(ConnectorState::Unconfirmed { tip });
        };
        if count_confirmations(height, tip) < self.client.get_parameters().confirmations {
            return Ok(ConnectorState::Confirmed);
        }
        let (outpoint, amount) = (coin.outpoint.to_protocol(), coin.amount.to_protocol());
        Ok(ConnectorState::Final(Connector { outpoint, key, amount }))
    }

    fn derive_key(&self, spare: &SpareConnector) -> BaseKey {
        BaseKey::from_secret(&self.keys.derive_secret("connector", &spare.salt.0))
    }

    async fn ask_watchers(&self, request: &ConnectorRequest) -> Result<(), ClientError> {
        request_connector(
            &self.client.restrict_to_watchers()?.with_timeout(Duration::ZERO),
            request,
        )
        .await
    }

    async fn fund_connector(
        &self,
        key: OutputKey,
        max_fee: Amount,
    ) -> Result<Transaction, ClientError> {
        let fee = self.client.select_fee(None, self.client.quote_base_fee(), max_fee).await?;
        let outputs = vec![TxOut::to_key(key, Amount::ZERO).to_bitcoin()];
        let transaction = self.sign_base_payment(outputs, fee, &[]).await?;
        self.client.broadcast_transaction(&transaction).await.map(|()| transaction)
    }
}

enum ConnectorState {
    Unconfirmed { tip: BaseHeight },
    Confirmed,
    Final(Connector),
}

async fn request_connector(client: &Client, request: &ConnectorRequest) -> Result<(), ClientError> {
    let ask = |node: NodeClient| async move {
        match node.call(&route::REQUEST_CONNECTOR, &[], request).await {
            // The node has queued the request, and the base ledger will show the result.
            Err(NodeError::Refused(error)) if error.code == ErrorCode::Timeout => Ok(()),
            result => result.map(drop),
        }
    };
    client.ask_until_valid(ask).await
}
