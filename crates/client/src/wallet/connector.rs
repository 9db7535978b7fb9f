//! Obtaining a withdrawal connector.
//!
//! The wallet signs only against a final one. Until then a reorg lets the supplier replace it, if
//! only to raise the fee, which would lock the withdrawal until its deadline. A spare connector,
//! requested in advance, is final by the time that it is needed.

use std::time::Duration;

use bitcoin::Transaction;
use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_protocol::base::{OutputKey, TxOut};
use tovana_protocol::{Amount, BaseHeight, Connector};

use super::Wallet;
use crate::api::{ConnectorRequest, ErrorCode, SpareConnectorRequest, route};
use crate::base_ledger::{PollTimer, count_confirmations};
use crate::{Client, ClientError, NodeClient, NodeError};

/// How long a supplier has before another is asked.
const SUPPLIER_BLOCKS: u32 = 3;

impl Client {
    /// Asks a node to create a connector under `key`, unless the base ledger has one. It is final
    /// 6 to 16 blocks later. If the node does nothing, the withdrawal asks again, and waits.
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
