//! Deposits of era 2, which spend a permit of each cosigning watcher.

use std::time::Duration;

use anyhow::{Result, bail};
use bitcoin::Transaction;
use tovana_bridge::presign::{Config, Coordinator, Progress, Roster};
use tovana_bridge::{DepositRequest, DepositResponse, DepositTerms, MAX_DEPOSIT_VAULTS};
use tovana_chain::{Keys, ToBitcoin, ToProtocol};
use tovana_client::api::{ErrorCode, route};
use tovana_client::{NodeClient, NodeError};
use tovana_guard::cosign::{AssignPermits, MAX_UNFUNDED_VAULTS, PresignCall, SignPermits};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::wait::wait_until;
use tovana_node::genesis::build_era_parameters;
use tovana_protocol::base::{OutPoint, TxOut};
use tovana_protocol::{Amount, DepositPurpose, Era, PERMIT_LIFETIME_BLOCKS, Parameters, Role};
use tovana_transport::peer::{PeerRequest, Peers};

use crate::support::Fixture;

const TIMEOUT: Duration = Duration::from_secs(120);
const AMOUNT: Amount = Amount(250_000);
const FIRST_COME_VAULTS: u32 = 256;
const WATCHER: NodeId = NodeId::Watcher(0);
/// The tests coordinate under this operator's identity.
const COORDINATOR: NodeId = NodeId::Operator(3);

struct Cluster {
    devnet: Devnet,
    coordinator: NodeId,
    peers: Peers,
    watcher: NodeClient,
    user: Keys,
    _fixture: Fixture,
}

impl Cluster {
    async fn start() -> Result<Self> {
        let fixture = Fixture::acquire().await;
        let config = fixture.options.build_devnet_config();
        let parameters = Parameters {
            availability_window: 60,
            max_availability_delay: 20,
            inclusion_timeout: 200,
            certificate_lifetime: 201,
            challenge_window: 16,
            ..config.parameters
        };
        let devnet =
            Devnet::start(DevnetConfig { block_interval: None, parameters, ..config }).await?;
        let peers = devnet.connect_peers(devnet.config.derive_keys(COORDINATOR).identity)?;
        let (watcher, user) = (devnet.connect_node(WATCHER)?, Keys::from_seed([7; 32]));
        Ok(Self { devnet, coordinator: COORDINATOR, peers, watcher, user, _fixture: fixture })
    }

    fn build_config(&self) -> Config {
        let genesis = &self.devnet.network.genesis;
        Config::from_genesis(genesis)
    }

    fn build_coin(&self, amount: Amount) -> bitcoin::TxOut {
        TxOut::to_key(self.user.payout.get_output_key(), amount).to_bitcoin()
    }

    async fn build_terms(&self, amount: Amount) -> Result<DepositTerms> {
        let txid = self.devnet.base_admin.request_coins(vec![self.build_coin(amount)]).await?;
        Ok(DepositTerms {
            inputs: vec![OutPoint { txid: txid.to_protocol(), vout: 0 }],
            amount,
            recipient: self.user.get_address(),
            purpose: DepositPurpose::Balance,
            change_key: self.user.payout.get_output_key(),
            change_amount: Amount::ZERO,
        })
    }

    async fn call_watcher<R: PeerRequest>(&self, request: &R) -> Result<R::Response> {
        Ok(self.peers.call(&self.devnet.get_address(WATCHER), request, TIMEOUT).await?)
    }

    async fn request_deposit(&self, terms: &DepositTerms) -> Result<DepositResponse, NodeError> {
        let network_id = self.build_config().network_id;
        let request = DepositRequest::sign(&network_id, terms.clone(), &self.user.payout);
        self.watcher.call(&route::REQUEST_DEPOSIT, &[], &request).await
    }

    /// Runs the presigning rounds, and registers nothing.
    async fn certify_deposit(&self, terms: DepositTerms) -> Result<DepositResponse> {
        let members = self.devnet.network.genesis.members.iter().cloned();
        let (operators, watchers) = members.partition(|member| member.role == Role::Operator);
        let base_height =
            self.watcher.call(&route::GET_SETTLEMENT, &[], &()).await?.imported_height;
        let roster = Roster { base_height, operators, quorum: 3, watchers };
        let mut coordinator =
            Coordinator::new(self.build_config(), self.devnet.get_address(self.coordinator));
        let mut attempt = coordinator.start_attempt(&roster, vec![terms], Duration::ZERO)?;
        loop {
            let (request, mut responses) = (PresignCall(attempt.get_request().clone()), Vec::new());
            for signer in attempt.get_recipients() {
                responses.push(Some(self.peers.call(&signer.address, &request, TIMEOUT).await?));
            }
            match coordinator.finish_round(attempt, responses, Duration::ZERO) {
                Progress::Continue(next) => attempt = next,
                Progress::Certified(mut responses) => return Ok(responses.remove(0)),
                Progress::Failed(faults) => bail!("presigning failed: {faults:?}"),
            }
        }
    }

    fn sign_deposit(
        &self,
        terms: &DepositTerms,
        response: &DepositResponse,
    ) -> Result<Transaction> {
        let Config { network_id, parameters, .. } = self.build_config();
        let mut deposit = response.verify(&network_id, &parameters, terms)?;
        response.sign_inputs(&mut deposit, &[self.build_coin(terms.amount)], &self.user.payout);
        Ok(deposit)
    }

    /// Mines one block at a time, each after the watcher has settled the last final one.
    async fn mine_until(
        &self,
        description: &str,
        is_done: impl AsyncFn() -> Result<bool>,
    ) -> Result<()> {
        let mine = async {
            while !matches!(is_done().await, Ok(true)) {
                let final_height = self.devnet.base_admin.mine_blocks(1).await? - 5;
                while !(self.watcher.call(&route::GET_SETTLEMENT, &[], &()).await)
                    .is_ok_and(|status| status.height.0 >= final_height)
                {
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            }
            Ok(())
        };
        tokio::time::timeout(2 * TIMEOUT, mine)
            .await
            .unwrap_or_else(|_| bail!("timeout until {description}"))
    }

    async fn is_credited(&self) -> Result<bool> {
        let address = self.user.get_address();
        Ok(self.watcher.call(&route::GET_ACCOUNT, &[&address], &()).await?.balance == AMOUNT)
    }
}

fn assert_fails<T>(result: Result<T>, expected: &str) {
    let message = format!("{:#}", result.map(drop).expect_err(expected));
    assert!(message.contains(expected), "{message}");
}

fn has_code<T>(result: &Result<T, NodeError>, code: ErrorCode) -> bool {
    matches!(result, Err(NodeError::Refused(error)) if error.code == code)
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_watcher_alone_has_a_funded_vault_credited() -> Result<()> {
    let cluster = Cluster::start().await?;
    let terms = cluster.build_terms(AMOUNT).await?;
    assert_fails(cluster.certify_deposit(terms.clone()).await, "permits");
    let permits = cluster.call_watcher(&AssignPermits { count: 1 }).await?.permits;
    let proposed = DepositTerms { inputs: [terms.inputs.clone(), permits].concat(), ..terms };
    let small = DepositTerms { amount: Amount(9_999), ..proposed.clone() };
    assert_fails(cluster.certify_deposit(small).await, "min_vault_amount");

    let mut response = cluster.certify_deposit(proposed).await?;
    let certificate = &response.certificates[0];
    let first_index = certificate.vault.index;
    let signatures: Vec<_> = certificate.signatures.iter().map(|(_, it)| *it).collect();
    let mut forged = signatures.clone();
    forged[0].0[0] ^= 1;
    for signatures in [forged, signatures[..4].to_vec()] {
        let result = cluster.call_watcher(&SignPermits { first_index, signatures }).await;
        assert_fails(result, "the settled ledger refuses");
    }
    response.permits = cluster.call_watcher(&SignPermits { first_index, signatures }).await?;

    cluster.devnet.kill_nodes(&cluster.devnet.list_operators());
    cluster.devnet.restart_nodes(&[WATCHER])?;
    cluster.devnet.base.broadcast(&cluster.sign_deposit(&terms, &response)?).await?;
    cluster.mine_until("the deposit is credited", async || cluster.is_credited().await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn unfunded_vault_becomes_unfundable_and_its_registration_ends() -> Result<()> {
    abandon_deposit(|_| Ok(())).await
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_that_lost_its_disk_and_mirror_revokes_a_registered_permit() -> Result<()> {
    abandon_deposit(|devnet| {
        devnet.kill_nodes(&[WATCHER]);
        devnet.erase_data(WATCHER)?;
        devnet.start_node(WATCHER)
    })
    .await
}

async fn abandon_deposit(inject_fault: impl FnOnce(&Devnet) -> Result<()>) -> Result<()> {
    let cluster = Cluster::start().await?;
    let (base, terms) = (&cluster.devnet.base, cluster.build_terms(AMOUNT).await?);
    let start = cluster.watcher.call(&route::GET_SETTLEMENT, &[], &()).await?.height;
    let response = cluster.request_deposit(&terms).await?;
    let index = response.certificates[0].vault.index;
    let get_vault = async || cluster.watcher.call(&route::GET_VAULT, &[&index], &()).await;
    wait_until("the vault is registered", TIMEOUT, async || Ok(get_vault().await.is_ok())).await?;
    inject_fault(&cluster.devnet)?;

    let permit = response.permits[0].outpoint.to_bitcoin();
    let is_revoked = async || Ok(base.get_spend(permit).await?.is_some());
    cluster.mine_until("the permit is revoked", is_revoked).await?;
    assert!(base.get_tip_height().await? >= start.add_blocks(PERMIT_LIFETIME_BLOCKS));
    let is_cancelled = async || Ok(has_code(&get_vault().await, ErrorCode::NotFound));
    cluster.mine_until("the registration is cancelled", is_cancelled).await?;
    assert!(base.broadcast(&cluster.sign_deposit(&terms, &response)?).await.is_err());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn deposit_needs_no_new_block_after_strangers_and_a_coordinator_use_up_their_shares()
-> Result<()> {
    let cluster = Cluster::start().await?;
    let terms = cluster.build_terms(AMOUNT).await?;
    let height = cluster.devnet.base.get_tip_height().await?.add_blocks(7);
    let has_aged = async || Ok(cluster.devnet.base.get_tip_height().await? >= height);
    cluster.mine_until("the coin has aged", has_aged).await?;

    let vault_amount = cluster.devnet.network.genesis.parameters.max_vault_amount;
    let unfunded =
        cluster.build_terms(Amount(vault_amount.0 * u64::from(MAX_DEPOSIT_VAULTS))).await?;
    let permits = cluster.call_watcher(&AssignPermits { count: 1 }).await?.permits;
    let proposed = DepositTerms { inputs: [unfunded.inputs.clone(), permits].concat(), ..unfunded };
    // The bootstrap may have left a few unfunded vaults, so the batch that just fits is optional.
    for _ in 1..MAX_UNFUNDED_VAULTS / MAX_DEPOSIT_VAULTS {
        cluster.certify_deposit(proposed.clone()).await?;
    }
    cluster.certify_deposit(proposed.clone()).await.ok();
    assert_fails(cluster.certify_deposit(proposed).await, "unfunded vaults");
    for _ in 1..FIRST_COME_VAULTS / MAX_DEPOSIT_VAULTS {
        cluster.request_deposit(&unfunded).await?;
    }
    cluster.request_deposit(&unfunded).await.ok();
    assert!(has_code(&cluster.request_deposit(&unfunded).await, ErrorCode::RateLimited));

    let response = cluster.request_deposit(&terms).await?;
    cluster.devnet.base.broadcast(&cluster.sign_deposit(&terms, &response)?).await?;
    cluster.mine_until("the deposit is credited", async || cluster.is_credited().await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn flood_of_deposits_is_paused_until_a_renewal_has_committed() -> Result<()> {
    let mut cluster = Cluster::start().await?;
    let members = cluster.devnet.config.list_members();
    let vault_amount = cluster.devnet.network.genesis.parameters.max_vault_amount;
    let unfunded =
        cluster.build_terms(Amount(vault_amount.0 * u64::from(MAX_DEPOSIT_VAULTS))).await?;
    let mut terms = unfunded.clone();
    // Together they exceed half of `MAX_SWEEPS`.
    for &member in &members {
        let identity = cluster.devnet.config.derive_keys(member).identity;
        (cluster.coordinator, cluster.peers) = (member, cluster.devnet.connect_peers(identity)?);
        let permits = cluster.call_watcher(&AssignPermits { count: 1 }).await?.permits;
        terms.inputs = [unfunded.inputs.clone(), permits].concat();
        for _ in 0..13 {
            cluster.certify_deposit(terms.clone()).await?;
        }
    }
    for member in members {
        let admin = cluster.devnet.connect_admin(member);
        admin.set_upgrade_consent(build_era_parameters(Era::NEWEST)).await?;
    }
    let request_permit = async || cluster.call_watcher(&AssignPermits { count: 1 }).await;
    let is_paused =
        async || Ok(request_permit().await.is_err_and(|it| it.to_string().contains("are paused")));
    cluster.mine_until("the watcher has paused deposits", is_paused).await?;
    assert_fails(cluster.certify_deposit(terms).await, "are paused");

    let has_resumed = async || {
        let era_start = cluster.watcher.call(&route::GET_ERA, &[], &()).await?;
        Ok(era_start.is_some() && request_permit().await.is_ok())
    };
    cluster.mine_until("deposits have resumed in the new era", has_resumed).await
}
