//! Which cosigning watchers must have signed a vault, decided without trusting any quorum.
//!
//! A receipt for a vault's registration proves nothing against a quorum or a retired committee,
//! which can certify any log. In era 2 the watcher registry decides. In era 1 the client relies
//! only on the genesis, on the watchers' own signatures, and on the base ledger:
//!
//! - A watcher is *established* if the genesis lists it, or an established watcher approved it.
//! - Each watcher that is established or in the network file must sign, unless it has signed a
//!   `Leave` or its lease has lapsed.
//! - At least one established watcher with a live lease must sign.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt as _, TryStreamExt as _, stream};
use tovana_keys::ToProtocol as _;
use tovana_platform::time::Instant;
use tovana_protocol::base::{LeaseRenewal, Tag};
use tovana_protocol::registry::SignerError;
use tovana_protocol::{
    Action, Address, Application, BaseHeight, MAX_VAULT_SIGNERS, NetworkId, Role, SignedAction,
    VaultCertificate,
};

use crate::api::{MAX_WATCHER_ACTIONS, route};
use crate::{Client, ClientError, Network, NodeClient, NodeEntry, RegistrySnapshot};

const NODE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ROSTER_AGE: Duration = Duration::from_secs(60);
const CONCURRENT_BLOCK_REQUESTS: usize = 4;

/// Why a vault must not be funded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsafeVault {
    #[error("cosigning watcher {0} has a live lease, and did not sign the vault")]
    MissingWatcher(Address),
    #[error(
        "no signer is a live cosigning watcher that the genesis or another watcher vouches for"
    )]
    NoWatcher,
    #[error("the vault's certificate expired at base height {expiry}; the tip is {tip}")]
    Expired { expiry: BaseHeight, tip: BaseHeight },
}

impl From<SignerError> for UnsafeVault {
    fn from(error: SignerError) -> Self {
        match error {
            SignerError::MissingWatcher(watcher) => Self::MissingWatcher(watcher),
            SignerError::NoLiveWatcher => Self::NoWatcher,
        }
    }
}

pub(crate) struct Watchers {
    established: BTreeSet<Address>,
    /// The watchers in the network file. A listed watcher may be the only node that would reveal
    /// its own approval, so it is required even while it does not answer.
    listed: BTreeSet<Address>,
    leavers: BTreeSet<Address>,
    /// When the nodes were last asked for the watchers' actions.
    request_time: Option<Instant>,
    leases: BTreeMap<Address, LeaseSearch>,
}

/// What earlier searches of the base ledger found.
#[derive(Default)]
struct LeaseSearch {
    renewal_height: Option<BaseHeight>,
    /// No block below this has a renewal that is still live.
    next_height: BaseHeight,
}

impl Watchers {
    pub fn new(network: &Network) -> Self {
        let members = network.genesis.list_members(Role::CosigningWatcher);
        let established: BTreeSet<_> = members.map(|member| member.address).collect();
        let start_lease = |&watcher| {
            (watcher, LeaseSearch { renewal_height: Some(BaseHeight(0)), ..LeaseSearch::default() })
        };
        Self {
            leases: established.iter().map(start_lease).collect(),
            established,
            listed: list_watcher_entries(network).map(|entry| entry.address).collect(),
            leavers: BTreeSet::new(),
            request_time: None,
        }
    }

    fn is_roster_stale(&self, now: Instant) -> bool {
        self.request_time.is_none_or(|time| now - time > MAX_ROSTER_AGE)
    }

    /// Asks every node, because one honest answer is enough to reveal a watcher.
    async fn refresh_roster(&mut self, client: &Client) {
        let request_time = Instant::now();
        let ask = |node: NodeClient| async move {
            node.call(&route::LIST_WATCHER_ACTIONS, &[], &()).await
        };
        for actions in client.ask_all(NODE_TIMEOUT, ask).await {
            for action in actions.iter().take(MAX_WATCHER_ACTIONS) {
                self.apply_action(client.get_network_id(), action);
            }
        }
        self.request_time = Some(request_time);
    }

    fn apply_action(&mut self, network_id: &NetworkId, signed: &SignedAction) {
        match &signed.action {
            Action::Join(application) if self.is_approved(network_id, application) => {
                self.established.insert(application.member.address);
            }
            Action::Leave
                if (self.established.contains(&signed.sender)
                    || self.listed.contains(&signed.sender))
                    && signed.verify_signature(network_id) =>
            {
                self.leavers.insert(signed.sender);
            }
            _ => {}
        }
    }

    fn is_approved(&self, network_id: &NetworkId, application: &Application) -> bool {
        let digest = application.member.compute_approval_digest(network_id);
        let approvals: BTreeMap<_, _> =
            application.approvals.iter().take(MAX_VAULT_SIGNERS).copied().collect();
        let has_approved = |watcher: &Address| {
            approvals.get(watcher).is_some_and(|it| watcher.verify_signature(&digest.0, it))
        };
        application.member.role == Role::CosigningWatcher
            && self.established.iter().any(has_approved)
    }

    async fn check_signers(
        &mut self,
        client: &Client,
        certificate: &VaultCertificate,
        tip: BaseHeight,
    ) -> Result<(), ClientError> {
        // A signature on the certificate shows as much as a renewal at its height.
        let lease_blocks = client.get_parameters().cosigner_lease;
        let is_recent = tip <= certificate.statement.base_height.add_blocks(lease_blocks);
        let has_signed =
            |watcher: &Address| certificate.signatures.iter().any(|(it, _)| it == watcher);
        self.require_live_watchers(client, tip, is_recent, has_signed).await
    }

    /// Applies the rule for a vault's signers as of `height`, which may be long ago.
    pub async fn check_past_signers(
        client: &Client,
        height: BaseHeight,
        has_signed: impl Fn(&Address) -> bool,
    ) -> Result<(), ClientError> {
        let mut watchers = Self::new(client.get_network());
        watchers.refresh_roster(client).await;

        watchers.require_live_watchers(client, height, false, has_signed).await
    }

    async fn require_live_watchers(
        &mut self,
        client: &Client,
        tip: BaseHeight,
        is_recent: bool,
        has_signed: impl Fn(&Address) -> bool,
    ) -> Result<(), ClientError> {
        let mut has_live_signer = false;
        for watcher in &self.established | &self.listed {
            if has_signed(&watcher) {
                has_live_signer = has_live_signer
                    || self.established.contains(&watcher)
                        && (is_recent || self.has_live_lease(client, watcher, tip).await?);
            } else if self.is_required(client, watcher, tip).await? {
                return Err(UnsafeVault::MissingWatcher(watcher).into());
            }
        }
        has_live_signer.then_some(()).ok_or(UnsafeVault::NoWatcher.into())
    }

    async fn is_required(
        &mut self,
        client: &Client,
        watcher: Address,
        tip: BaseHeight,
    ) -> Result<bool, ClientError> {
        Ok(!self.leavers.contains(&watcher) && self.has_live_lease(client, watcher, tip).await?)
    }

    /// Reads blocks from the tip down, because only whole blocks show that no renewal exists.
    async fn has_live_lease(
        &mut self,
        client: &Client,
        watcher: Address,
        tip: BaseHeight,
    ) -> Result<bool, ClientError> {
        let (parameters, search) =
            (client.get_parameters(), self.leases.entry(watcher).or_default());
        let oldest_live = BaseHeight(tip.0.saturating_sub(parameters.cosigner_lease));
        let heights = (search.next_height.max(oldest_live).0..=tip.0).rev();
        let mut renewals = stream::iter(heights)
            .map(|height| find_renewal(client, watcher, BaseHeight(height)))
            .buffered(CONCURRENT_BLOCK_REQUESTS);
        while search.renewal_height < Some(oldest_live) {
            let Some(height) = renewals.try_next().await? else {
                // A reorg may still add a renewal to the blocks that are not final.
                search.next_height = BaseHeight(tip.0.saturating_sub(parameters.confirmations));
                return Ok(false);
            };
            search.renewal_height = search.renewal_height.max(height);
        }
        Ok(true)
    }
}

fn list_watcher_entries(network: &Network) -> impl Iterator<Item = &NodeEntry> {
    network.nodes.iter().filter(|entry| entry.role == Role::CosigningWatcher)
}

/// Returns the height that `watcher`'s best renewal in the block at `height` counts for.
async fn find_renewal(
    client: &Client,
    watcher: Address,
    height: BaseHeight,
) -> Result<Option<BaseHeight>, ClientError> {
    let block = client.retry_base_request(|| client.get_base_client().get_block(height)).await?;
    let block = block.ok_or_else(|| {
        tovana_base_client::ClientError::Malformed(format!("height {height} has no block"))
    })?;
    let read_renewal = |transaction: &bitcoin::Transaction| {
        let Tag::LeaseRenewal(renewal) = Tag::from_transaction(&transaction.to_protocol())? else {
            return None;
        };
        let digest = LeaseRenewal::compute_signed_digest(client.get_network_id(), renewal.height);
        let is_valid =
            renewal.watcher == watcher && watcher.verify_signature(&digest.0, &renewal.signature);
        let confirmations = client.get_parameters().confirmations;
        renewal.get_effective_height(height, confirmations).filter(|_| is_valid)
    };
    Ok(block.txdata.iter().filter_map(read_renewal).max())
}

impl Client {
    /// Treats `watcher` like one in the genesis. It is for a watcher that the operators appointed
    /// alone, after all others fell silent. The address must not come from the operators.
    ///
    /// It has no effect in era 2, whose registry records such an appointment.
    pub async fn trust_watcher(&self, watcher: Address) {
        self.watchers.lock().await.established.insert(watcher);
    }

    /// Lists the watchers in the network file that must still sign each vault.
    pub(crate) async fn list_required_watchers(&self) -> Result<Vec<NodeEntry>, ClientError> {
        let (tip, mut required) = (self.get_base_tip().await?, Vec::new());
        if let Some(RegistrySnapshot { registry, .. }) = self.read_registry().await? {
            // A retired watcher still guards its vaults, and serves exits.
            let is_live = |node: &&NodeEntry| {
                let entry = registry.get_entry(&node.address);
                entry.is_some_and(|entry| entry.has_live_lease(self.get_parameters(), tip))
            };
            return Ok(list_watcher_entries(self.get_network()).filter(is_live).cloned().collect());
        }
        let mut watchers = self.watchers.lock().await;
        watchers.refresh_roster(self).await;
        for entry in list_watcher_entries(self.get_network()) {
            if watchers.is_required(self, entry.address, tip).await? {
                required.push(entry.clone());
            }
        }
        Ok(required)
    }

    /// Fails if a cosigning watcher with a live lease is not among `responders`. It may be the only
    /// honest one, so the others' answers decide nothing.
    pub(crate) async fn check_responders(
        &self,
        responders: &[Address],
        elapsed: Duration,
    ) -> Result<(), ClientError> {
        let mut required = self.list_required_watchers().await?.into_iter();
        let Some(NodeEntry { address, api_url, .. }) =
            required.find(|watcher| !responders.contains(&watcher.address))
        else {
            return Ok(());
        };
        let last_error = format!(
            "watcher {address} at {api_url} has a live lease and does not answer, and the other \
             watchers may lie"
        );
        Err(ClientError::Unavailable { elapsed, last_error })
    }

    /// Checks that the vault may be funded now. The caller has verified `certificate`'s signatures.
    pub(crate) async fn check_vault(
        &self,
        certificate: &VaultCertificate,
    ) -> Result<(), ClientError> {
        let (call_time, tip) = (Instant::now(), self.get_base_tip().await?);
        // Leaves time to confirm the deposit, and to post a registration that was only on a fork.
        let parameters = self.get_parameters();
        let lifetime = parameters.certificate_lifetime;
        let usable_blocks = lifetime - parameters.challenge_window.min(lifetime / 2);
        let expiry = certificate.statement.base_height.add_blocks(usable_blocks);
        if tip >= expiry {
            return Err(UnsafeVault::Expired { expiry, tip }.into());
        }
        if let Some(RegistrySnapshot { registry, .. }) = self.read_registry().await? {
            let is_signer =
                |watcher: &_| certificate.signatures.iter().any(|(it, _)| it == watcher);
            let result = registry.check_vault_signers(self.get_parameters(), tip, is_signer);
            return Ok(result.map_err(UnsafeVault::from)?);
        }
        let mut watchers = self.watchers.lock().await;
        if watchers.is_roster_stale(Instant::now()) {
            watchers.refresh_roster(self).await;
        }
        match watchers.check_signers(self, certificate, tip).await {
            Err(ClientError::UnsafeVault(_)) if watchers.request_time < Some(call_time) => {
                watchers.refresh_roster(self).await;
                watchers.check_signers(self, certificate, tip).await
            }
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn roster_is_stale_after_a_minute() {
        let (start, (established, listed, leavers, leases)) = (Instant::now(), Default::default());
        let watchers = Watchers { established, listed, leavers, request_time: Some(start), leases };
        let is_stale = |seconds| watchers.is_roster_stale(start + Duration::from_secs(seconds));
        assert_eq!([0, 60, 61].map(is_stale), [false, false, true]);
    }
}
