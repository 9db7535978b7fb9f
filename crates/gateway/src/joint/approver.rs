//! One signer of a joint account. It trusts nothing of the gateway: it shows an order, and then signs
//! only the actions that it derives from that order itself.

use std::fmt::Write as _;
use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use reqwest::{Method, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::sleep;
use tovana_client::{Client, ClientError, IdempotencyKey, read_body};
use tovana_joint::{Encoded, Share, SigningNonces};
use tovana_keys::ToBitcoin as _;
use tovana_protocol::base::TxOut;
use tovana_protocol::{Amount, Connector, FormatVersion, Signature, SignedAction};
use tovana_wallet::{Authorization, Kind, Request};

use super::{Exchange, ExchangeResult, Proposal, SigningRequest};
use crate::error::Error;
use crate::http::build_http_client;
use crate::payments::PaymentState;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The base fees may rise between the approval and the signature.
const FEE_QUOTE_FACTOR: u64 = 2;
/// Each signed cancellation can cost the account a fee, and so can each refunded withdrawal.
const MAX_SIGNATURES_PER_ACTION: usize = 100;

pub struct Approver {
    gateway_url: Url,
    token: String,
    http: reqwest::Client,
    client: Client,
}

/// A payment or a cancellation for a person to confirm.
pub struct Approval {
    /// All that the signatures will allow.
    pub description: String,
    id: String,
    is_cancellation: bool,
    max_signature_count: usize,
    authorization: Authorization,
}

impl Approver {
    /// `client` names the network for which it signs.
    pub fn new(gateway_url: Url, token: String, client: Client) -> anyhow::Result<Self> {
        let scheme = gateway_url.scheme();
        ensure!(
            matches!(scheme, "http" | "https"),
            "the gateway's URL has the scheme {scheme:?}; expected http or https"
        );
        let http = build_http_client(&gateway_url, REQUEST_TIMEOUT)?;
        Ok(Self { gateway_url, token, http, client })
    }

    pub async fn load_approval(
        &self,
        share: &Share,
        id: &str,
        is_cancellation: bool,
    ) -> anyhow::Result<Approval> {
        let Proposal { account: served, payment, order } =
            self.send_request(Method::GET, &["approvals", id], &()).await??;
        let account = share.account.get_address();
        ensure!(
            served == account,
            "the gateway serves {served}, and the share belongs to {account}"
        );
        ensure!(payment.is_open(), "the state of {id:?} is already {}", payment.summary.state);
        let mut description =
            format!("Account {account}\nNetwork {}\n", self.client.get_network_id());
        let request = order.and_then(|order| order.build_request(id, account).ok());
        let authorization = match request {
            _ if is_cancellation => {
                let fees = self.client.get_rules().get_fees();
                let fee = fees.transfer_fee.saturating_add(fees.record_fee);
                writeln!(
                    description,
                    "Cancel {id:?}, whose total is {}. Fee: up to {fee}.",
                    payment.summary.amount
                )?;
                Authorization::for_cancellation(account, IdempotencyKey::from_text(id)?)
            }
            Some(mut request) => {
                let limit =
                    self.client.get_rules().get_max_withdrawal_amount(self.client.get_parameters());
                if request.kind != Kind::Transfer && request.fee.is_none() {
                    let amount = request.rows.iter().map(|row| row.amount.min(limit)).max();
                    let quote = self.client.quote_withdrawal_fee(1, amount.unwrap_or_default());
                    request.fee = quote.await?.checked_mul(FEE_QUOTE_FACTOR);
                }
                description += &describe_request(id, &request);
                Authorization::for_payment(account, &request, limit)?
            }
            None => bail!("{id:?} has no terms to approve"),
        };
        Ok(Approval {
            description,
            id: id.to_owned(),
            is_cancellation,
            max_signature_count: MAX_SIGNATURES_PER_ACTION * authorization.count_actions(),
            authorization,
        })
    }

    /// Signs for `approval` until its payment has ended, and fails unless it ends as approved.
    /// `on_status` gets each change in what it waits for.
    pub async fn sign_until_end(
        &self,
        share: &Share,
        approval: &Approval,
        on_status: impl Fn(&str),
    ) -> anyhow::Result<()> {
        let &Approval { ref id, is_cancellation, max_signature_count, .. } = approval;
        let (mut signature_part, mut signature_count, mut last_status) = (None, 0, String::new());
        loop {
            let (nonces, commitment) = share.generate_nonces()?;
            let (signer_index, previous_part) = (share.signer_index, signature_part.take());
            let exchange = Exchange {
                signer_index,
                is_cancellation,
                commitment,
                signature_part: previous_part,
            };
            let status = match self
                .send_request(Method::POST, &["approvals", id], &exchange)
                .await?
            {
                Ok(ExchangeResult { payment, .. }) if !payment.is_open() => {
                    let state = payment.summary.state;
                    let reason = payment.error.map(|error| format!(": {:?}", error.message));
                    let is_expected = (state == PaymentState::Failed) == is_cancellation;
                    ensure!(
                        is_expected,
                        "the state of {id:?} is {state}{}",
                        reason.unwrap_or_default()
                    );
                    return Ok(());
                }
                Ok(ExchangeResult { request: Some(request), .. }) => {
                    ensure!(
                        signature_count < max_signature_count,
                        "the gateway has asked for more than {max_signature_count} signatures"
                    );
                    match self.sign_request(share, approval, nonces, request).await? {
                        Ok(part) => {
                            (signature_part, signature_count) = (Some(part), signature_count + 1);
                            continue;
                        }
                        Err(error) => format!("Cannot check the withdrawal's connector: {error}"),
                    }
                }
                Ok(ExchangeResult { approval_count, payment, .. }) => match payment.error {
                    _ if payment.is_cancelling && !is_cancellation => bail!(
                        "{id:?} is being cancelled, which `tovana joint reject` finishes; request \
                         the payment again under another identifier after that"
                    ),
                    _ if approval_count < share.account.threshold.into() => {
                        format!(
                            "Waiting for other signers: {approval_count} of {} are present.",
                            share.account.threshold
                        )
                    }
                    Some(error) if !error.needs_approval() => {
                        format!("It is open: {:?}", error.message)
                    }
                    _ => "It is approved. Keep this command running until it has ended.".to_owned(),
                },
                Err(error) => {
                    sleep(RETRY_DELAY).await;
                    format!("Retrying: {error:#}")
                }
            };
            if status != last_status {
                on_status(&status);
                last_status = status;
            }
        }
    }

    /// The outer error means that the gateway lies. The inner one is the base ledger's.
    async fn sign_request(
        &self,
        share: &Share,
        approval: &Approval,
        nonces: SigningNonces,
        SigningRequest { nonce, action, commitments }: SigningRequest,
    ) -> anyhow::Result<Result<Encoded, ClientError>> {
        ensure!(
            approval.authorization.allows_action(&action),
            "refused to sign, because the gateway asks for an action that was not approved: {action:?}"
        );
        if let Some(withdrawal) = action.get_withdrawal()
            && let Err(error) = self.check_connector(&withdrawal.connector).await
        {
            return Ok(Err(error));
        }
        let network_id = self.client.get_network_id();
        let unsigned = SignedAction {
            version: FormatVersion::V1,
            network_prefix: network_id.get_prefix(),
            sender: share.account.get_address(),
            nonce,
            action,
            signature: Signature([0; 64]),
        };
        Ok(Ok(share.sign_message(
            nonces,
            &commitments,
            &unsigned.build_signed_message(network_id),
        )?))
    }

    /// The ledger debits a withdrawal whatever its connector. If that does not exist, nobody can
    /// pay. If it is spent, the ledger can take another withdrawal's Payout for this one's.
    async fn check_connector(
        &self,
        &Connector { outpoint, key, amount }: &Connector,
    ) -> Result<(), ClientError> {
        let transaction = self.client.read_transaction(outpoint.txid).await?;
        let is_valid = transaction.output.get(outpoint.vout as usize)
            == Some(&TxOut::to_key(key, amount).to_bitcoin())
            && self.client.is_transaction_final(outpoint.txid).await?
            && self.client.get_spend(outpoint.to_bitcoin()).await?.is_none();
        let last_error = format!("transaction {} has no such final, unspent output", outpoint.txid);
        is_valid
            .then_some(())
            .ok_or(ClientError::Unavailable { elapsed: Duration::ZERO, last_error })
    }

    /// The outer error is a refusal. After the inner one, a repeat may succeed.
    async fn send_request<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &[&str],
        body: &impl Serialize,
    ) -> anyhow::Result<anyhow::Result<T>> {
        let mut url = self.gateway_url.clone();
        url.path_segments_mut()
            .ok()
            .context("the gateway's URL has no path")?
            .pop_if_empty()
            .push("v1")
            .extend(path);
        let mut request = self.http.request(method.clone(), url).bearer_auth(&self.token);
        if method != Method::GET {
            request = request.json(body);
        }
        let read_response = async {
            let response = request.send().await?;
            anyhow::Ok((
                response.status(),
                read_body(response, tovana_api::MAX_RESPONSE_BYTES).await?,
            ))
        };
        let (status, body) = match read_response.await {
            Ok(answer) => answer,
            Err(error) => return Ok(Err(error)),
        };
        if status.is_success() {
            return Ok(Ok(
                serde_json::from_slice(&body).context("the gateway's answer is invalid")?
            ));
        }
        let message = serde_json::from_slice::<Error>(&body).map(|error| error.message);
        let error =
            anyhow::anyhow!("the gateway answers {status}: {:?}", message.unwrap_or_default());
        if status.is_server_error() { Ok(Err(error)) } else { Err(error) }
    }
}

/// The gateway chooses the references, so they are escaped. The total comes last, where it stays
/// on the screen.
fn describe_request(id: &str, Request { kind, rows, fee, .. }: &Request) -> String {
    let lines = rows
        .iter()
        .map(|row| format!("  {} to {}, reference {:?}\n", row.amount, row.payee, row.reference));
    let total = rows.iter().map(|row| row.amount).fold(Amount::ZERO, Amount::saturating_add);
    let fee = fee.map_or("The network's fees are added.".to_owned(), |fee| {
        format!(
            "The payer of each part earns up to {fee}, and the network's fee for a name is added."
        )
    });
    format!(
        "{}Pay the {kind} {id:?} once. Rows: {}. Total: {total}. {fee}\n",
        String::from_iter(lines),
        rows.len()
    )
}
