//! Reads, which need no keys.

use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tovana_client::api::CommitteeChange;
use tovana_client::{self as sdk, AccountRead, Network, NodeError, StatementFilter};
use tovana_keys::Keys;
use tovana_platform::time::timeout;
use tovana_protocol::{Amount, Digest, decode, encode};
use tovana_wallet::{ClientTransport, Engine, MemoryStore, PaymentRequest, json};
use wasm_bindgen::prelude::*;

use crate::call::Call;
use crate::error::{Error, Result, parse_argument};
use crate::offline::parse_network;
use crate::streams::{PaymentStream, Statement};

#[wasm_bindgen]
pub struct Client {
    pub(crate) sdk: sdk::Client,
}

/// What a client has verified, so that a later one reads only what has changed since.
#[derive(Serialize, Deserialize)]
struct Cache {
    network_id: String,
    #[serde(with = "hex")]
    registry: Vec<u8>,
    committee_changes: Vec<CommitteeChange>,
}

#[wasm_bindgen]
impl Client {
    pub async fn connect(
        network: String,
        timeout_ms: u32,
        trusted_committees: Vec<String>,
        cache: Option<String>,
        call: Call,
    ) -> Result<Client> {
        let digests = trusted_committees.iter().map(|it| parse_argument("trustedCommittees", it));
        let digests = digests.collect::<Result<Vec<Digest>>>()?;
        // Another version's cache costs only time.
        let cache: Option<Cache> =
            cache.and_then(|text| serde_json::from_slice(text.as_bytes()).ok());
        let build_client = |network| {
            let client = sdk::Client::new(network)?
                .with_strict_timeout(Duration::from_millis(timeout_ms.into()));
            digests.iter().for_each(|&digest| client.get_verifier().trust_committee(digest));
            cache.iter().for_each(|cache| cache.restore_into(&client));
            Ok::<_, Error>(client)
        };
        call.run_task(async {
            let mut sdk = build_client(parse_network(&network)?)?;
            if let Some(upgraded) = join(sdk.find_upgraded_network(), warm_up(&sdk)).await.0? {
                sdk = build_client(upgraded)?;
                warm_up(&sdk).await;
            }
            let watchers = sdk.find_new_watchers().await;
            if !watchers.is_empty() {
                let nodes = [sdk.get_network().nodes.clone(), watchers].concat();
                sdk = build_client(Network { nodes, ..sdk.get_network().clone() })?;
                warm_up(&sdk).await;
            }
            Ok(Self { sdk })
        })
        .await
    }

    #[wasm_bindgen(js_name = getNetworkId)]
    pub fn get_network_id(&self) -> String {
        self.sdk.get_network_id().to_string()
    }

    #[wasm_bindgen(js_name = getEra)]
    pub fn get_era(&self) -> u8 {
        self.sdk.get_rules().get_era().get_number()
    }

    #[wasm_bindgen(js_name = exportCache)]
    pub fn export_cache(&self) -> String {
        // A failure drops the changes, because those of a fork would make every honest node fail.
        let changes =
            self.sdk.get_preferred_operator().map(|_| self.sdk.get_verifier().list_changes());
        let cache = Cache {
            network_id: self.get_network_id(),
            registry: encode(&self.sdk.get_registry_snapshot()),
            committee_changes: changes.unwrap_or_default(),
        };
        serde_json::to_string(&cache).expect("a cache has no map")
    }

    #[wasm_bindgen(js_name = getAccount)]
    pub async fn get_account(
        &self,
        address: String,
        allows_unproved: bool,
        call: Call,
    ) -> Result<JsValue> {
        let address = parse_argument("address", &address)?;
        call.run_query(async {
            Ok(json!(match allows_unproved {
                true => self.sdk.read_account(address).await?,
                false =>
                    AccountRead { account: self.sdk.get_account(address).await?, is_proved: true },
            }))
        })
        .await
    }

    #[wasm_bindgen(js_name = getReceipt)]
    pub async fn get_receipt(&self, operation_id: String, call: Call) -> Result<Option<String>> {
        let id = parse_argument("operationId", &operation_id)?;
        let receipt = call.run_task(async { Ok(self.sdk.get_receipt(id).await?) }).await?;
        Ok(receipt.map(|it| json!(self.sdk.get_verifier().export_receipt(it)).to_string()))
    }

    /// Returns the identifier of the receipt's operation.
    #[wasm_bindgen(js_name = verifyReceipt)]
    pub async fn verify_receipt(&self, text: String, call: Call) -> Result<String> {
        let offline = serde_json::from_slice(text.as_bytes())
            .map_err(|error| Error::from_argument("receipt", error))?;
        call.run_task(async {
            match self.sdk.verify_offline_receipt(&offline).await {
                Ok(()) => Ok(offline.receipt.operation.compute_id().to_string()),
                Err(NodeError::InvalidProof(error)) => Err(Error::new("invalid_receipt", error)),
                Err(error) => Err(Error::new("unavailable", error)),
            }
        })
        .await
    }

    #[wasm_bindgen(js_name = quoteTransferFee)]
    pub async fn quote_transfer_fee(&self, recipients: Vec<String>, call: Call) -> Result<u64> {
        let recipients = recipients.iter().map(|text| parse_argument("recipient", text));
        let recipients = recipients.collect::<Result<Vec<_>>>()?;
        call.run_task(async { Ok(self.sdk.quote_transfers(&recipients, true).await?.fee.0) }).await
    }

    #[wasm_bindgen(js_name = quoteWithdrawalFee)]
    pub async fn quote_withdrawal_fee(
        &self,
        withdrawal_count: usize,
        amount: u64,
        call: Call,
    ) -> Result<u64> {
        let quote = self.sdk.quote_withdrawal_fee(withdrawal_count, Amount(amount));
        // Each withdrawal has a key, whose record the ledger charges for.
        let record_fee = self.sdk.get_rules().get_fees().record_fee;
        call.run_task(async { Ok(quote.await?.saturating_add(record_fee).0) }).await
    }

    #[wasm_bindgen(js_name = readLink)]
    pub async fn read_link(&self, link: String, call: Call) -> Result<JsValue> {
        let keys = Keys::from_seed(rand::random());
        let transport = ClientTransport::new(sdk::Wallet::new(self.sdk.clone(), keys.clone()));
        let (engine, link) = (Engine::new(MemoryStore::default(), transport, keys), link.parse()?);
        call.run_query(async {
            Ok(json::describe_link_status(&engine.read_unproved_link(&link).await?))
        })
        .await
    }

    #[wasm_bindgen(js_name = findRequestPayment)]
    pub async fn find_request_payment(&self, request: String, call: Call) -> Result<JsValue> {
        let request: PaymentRequest = request.parse()?;
        call.run_query(async { Ok(json!(request.find_payment(&self.sdk).await?)) }).await
    }

    #[wasm_bindgen(js_name = streamPayments)]
    pub fn stream_payments(&self, recipient: &str, after: u64) -> Result<PaymentStream> {
        let recipient = parse_argument("recipient", recipient)?;
        Ok(PaymentStream::new(self.sdk.stream_payments(recipient, after)))
    }

    #[wasm_bindgen(js_name = openStatement)]
    pub async fn open_statement(
        &self,
        account: Option<String>,
        txid: Option<String>,
        cursor: u64,
        start_ms: Option<u64>,
        end_ms: Option<u64>,
        call: Call,
    ) -> Result<Statement> {
        let account = account.map(|text| parse_argument("account", &text)).transpose()?;
        let txid = txid.map(|text| parse_argument("txid", &text)).transpose()?;
        let filter = StatementFilter { account, txid, cursor, start_ms, end_ms };
        call.run_task(async { Ok(Statement::new(self.sdk.open_statement(filter).await?)) }).await
    }
}

impl Cache {
    fn restore_into(&self, client: &sdk::Client) {
        if self.network_id != client.get_network_id().to_string() {
            return;
        }
        if let Ok(snapshot) = decode(&self.registry) {
            client.restore_registry(snapshot);
        }
        for change in &self.committee_changes {
            // The client reads a refused change from a node again.
            client.get_verifier().apply_change(change.clone()).ok();
        }
    }
}

/// Selects an operator, and reads the watcher registry. On a slow link the read outlasts the wait.
async fn warm_up(client: &sdk::Client) {
    let (reader, (sender, first_read)) = (client.clone(), oneshot::channel::<()>());
    tovana_platform::spawn(async move {
        // Each proof reads the registry again if this attempt fails, and reports the cause.
        reader.with_timeout(Duration::ZERO).connect_and_read_registry().await.ok();
        drop(sender);
    });
    let _ =
        join(timeout(sdk::REGISTRY_READ_TIMEOUT, first_read), client.select_near_operator()).await;
}
