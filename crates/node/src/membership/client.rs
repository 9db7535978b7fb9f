//! The calling side of the membership routes.

use std::net::SocketAddr;

use anyhow::{Context as _, bail};
use reqwest::RequestBuilder;
use serde::de::DeserializeOwned;
use tovana_api::Network;
use tovana_protocol::Member;

use super::messages::{APPLICATION_PATH, APPROVAL_PATH, CHANGE_PATH, NETWORK_PATH, STATUS_PATH};
use super::{Approval, MembershipChange, MembershipStatus};

/// Calls have no timeout, because creating a claim tree root takes 6 base blocks.
pub struct MembershipClient {
    admin_address: SocketAddr,
    http: reqwest::Client,
}

impl MembershipClient {
    pub fn new(admin_address: SocketAddr) -> Self {
        Self { admin_address, http: reqwest::Client::new() }
    }

    pub async fn get_status(&self) -> anyhow::Result<MembershipStatus> {
        self.send_request(self.http.get(self.build_url(STATUS_PATH))).await
    }

    /// Returns the node's network file, with the members that are seated now.
    pub async fn get_network(&self) -> anyhow::Result<Network> {
        self.send_request(self.http.get(self.build_url(NETWORK_PATH))).await
    }

    /// Returns once the change is final on the side ledger.
    pub async fn apply_change(
        &self,
        change: &MembershipChange,
    ) -> anyhow::Result<MembershipStatus> {
        self.send_request(self.http.post(self.build_url(CHANGE_PATH)).json(change)).await
    }

    /// Returns the keys under which the node would join, for others to approve.
    pub async fn prepare_application(&self) -> anyhow::Result<Member> {
        self.send_request(self.http.post(self.build_url(APPLICATION_PATH)).json(&())).await
    }

    pub async fn approve_watcher(&self, member: &Member) -> anyhow::Result<Approval> {
        self.send_request(self.http.post(self.build_url(APPROVAL_PATH)).json(member)).await
    }

    fn build_url(&self, path: &str) -> String {
        format!("http://{}{path}", self.admin_address)
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
    ) -> anyhow::Result<T> {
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
