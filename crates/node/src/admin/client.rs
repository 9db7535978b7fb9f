//! The calling side of the admin port.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context as _, bail, ensure};
use reqwest::RequestBuilder;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tovana_api::{ACCEPT_STALE_HEADER, Network};
use tovana_guard::upgrade::UpgradeStatus;
use tovana_protocol::{EraParameters, Member};
use tovana_transport::Identity;

use super::token::{TOKEN_DIRECTORY_PATH, TOKEN_FILE_NAME, read_token};
use super::{STATUS_PATH, upgrade};
use crate::NodeStatus;
use crate::membership::{Approval, MembershipChange, MembershipStatus, messages};
use crate::treasury::messages::{
    ACKNOWLEDGEMENT_PATH, KNOWN_PAYMENTS_PATH, PAYMENT_PATH, TREASURY_PATH,
};
use crate::treasury::{KnownPayments, PaymentCommand, PaymentReport, Treasury};

/// Calls have no timeout, because creating a claim tree root takes 6 base blocks.
#[derive(Clone)]
pub struct NodeAdminClient {
    admin_address: SocketAddr,
    token_file: Option<PathBuf>,
    http: reqwest::Client,
    accepts_stale: bool,
}

impl NodeAdminClient {
    /// Without a `token_file`, a node on loopback is asked where its own is.
    pub fn new(admin_address: SocketAddr, token_file: Option<PathBuf>) -> Self {
        let http = Identity::Host.build_client().build().expect("the options are constant");
        Self { admin_address, token_file, http, accepts_stale: false }
    }

    /// Returns a client that also reads from a node that is catching up, or reaches no quorum.
    #[must_use]
    pub fn accept_stale(&self) -> Self {
        Self { accepts_stale: true, ..self.clone() }
    }

    pub async fn get_node_status(&self) -> anyhow::Result<NodeStatus> {
        self.send_query(STATUS_PATH).await
    }

    pub async fn get_membership(&self) -> anyhow::Result<MembershipStatus> {
        self.send_query(messages::STATUS_PATH).await
    }

    /// Returns the node's network file, with the members that are seated now.
    pub async fn get_network(&self) -> anyhow::Result<Network> {
        self.send_query(messages::NETWORK_PATH).await
    }

    /// Returns once the change is final on the side ledger.
    pub async fn apply_change(
        &self,
        change: &MembershipChange,
    ) -> anyhow::Result<MembershipStatus> {
        self.send_command(messages::CHANGE_PATH, change).await
    }

    /// Returns the keys under which the node would join, for others to approve.
    pub async fn prepare_application(&self) -> anyhow::Result<Member> {
        self.send_command(messages::APPLICATION_PATH, &()).await
    }

    pub async fn approve_watcher(&self, member: &Member) -> anyhow::Result<Approval> {
        self.send_command(messages::APPROVAL_PATH, member).await
    }

    /// The node reads the whole history of its coins.
    pub async fn read_treasury(&self) -> anyhow::Result<Treasury> {
        self.send_command(TREASURY_PATH, &()).await
    }

    /// Returns once the payment is final, or cannot continue. Until [`Self::acknowledge_payment`],
    /// an equal payment without a key is refused.
    pub async fn run_payment_command(
        &self,
        command: &PaymentCommand,
    ) -> anyhow::Result<PaymentReport> {
        self.send_command(PAYMENT_PATH, command).await
    }

    pub async fn list_known_payments(&self) -> anyhow::Result<KnownPayments> {
        self.send_command(KNOWN_PAYMENTS_PATH, &()).await
    }

    pub async fn acknowledge_payment(&self, id: &str) -> anyhow::Result<()> {
        self.send_command(ACKNOWLEDGEMENT_PATH, &id).await
    }

    /// Asks every member what an upgrade to `era_parameters` lacks. Changes nothing.
    pub async fn get_upgrade_status(
        &self,
        era_parameters: EraParameters,
    ) -> anyhow::Result<UpgradeStatus> {
        self.send_command(upgrade::STATUS_PATH, &era_parameters).await
    }

    /// `None` withdraws the consent, and aborts any attempt.
    /// Returns the height of the current era if a commit that the node has signed may still confirm.
    pub async fn set_upgrade_consent(
        &self,
        consent: Option<EraParameters>,
    ) -> anyhow::Result<Option<tovana_protocol::BaseHeight>> {
        self.send_command(upgrade::CONSENT_PATH, &consent).await
    }

    /// Returns once no commit can confirm that the node signed before it lost its record of that.
    pub async fn abort_unrecorded_commit(&self) -> anyhow::Result<()> {
        self.send_command(upgrade::ABORT_PATH, &()).await
    }

    /// Returns the height of the base ledger's last final block, even while the node catches up.
    pub async fn fetch_final_height(&self) -> anyhow::Result<tovana_protocol::BaseHeight> {
        self.send_command(upgrade::FINAL_HEIGHT_PATH, &()).await
    }

    /// Makes the node roll over every vault of a former member, until it restarts.
    pub async fn set_full_rollover(&self, is_enabled: bool) -> anyhow::Result<()> {
        self.send_command(upgrade::ROLLOVER_PATH, &is_enabled).await
    }

    async fn send_query<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        self.send_request(self.http.get(self.build_url(path))).await
    }

    async fn send_command<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> anyhow::Result<T> {
        let token = read_token(&self.find_token_file().await?)?;
        self.send_request(self.http.post(self.build_url(path)).bearer_auth(token).json(body)).await
    }

    async fn find_token_file(&self) -> anyhow::Result<PathBuf> {
        if let Some(path) = &self.token_file {
            return Ok(path.clone());
        }
        // Another machine could name the directory of a node on this one, and get its token.
        ensure!(
            self.admin_address.ip().is_loopback(),
            "{} is not a loopback address; pass --token-file with the node's {TOKEN_FILE_NAME}",
            self.admin_address
        );
        Ok(self.send_query::<PathBuf>(TOKEN_DIRECTORY_PATH).await?.join(TOKEN_FILE_NAME))
    }

    fn build_url(&self, path: &str) -> String {
        format!("http://{}{path}", self.admin_address)
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        mut request: RequestBuilder,
    ) -> anyhow::Result<T> {
        if self.accepts_stale {
            request = request.header(ACCEPT_STALE_HEADER, "true");
        }
        let describe = || format!("cannot reach the admin port at {}", self.admin_address);
        let response = request.send().await.with_context(describe)?;
        let status = response.status();
        if status.is_success() {
            return Ok(response.json().await?);
        }
        match response.text().await?.as_str() {
            "" => bail!("{} answered {status}; is it a node's admin port?", self.admin_address),
            reason => bail!("{reason}"),
        }
    }
}
