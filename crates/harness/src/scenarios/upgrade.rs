//! The network upgrades through each era up to the newest, each time under load and while a true
//! Claim is open. Then a false Claim on a new vault is defeated, and a true one is repaid.
//!
//! From the newest era, the one upgrade is a renewal.

use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use bitcoin::OutPoint;
use tovana_client::api::{ClaimState, VaultState, route};
use tovana_protocol::base::Tag;
use tovana_protocol::graph::CLAIM_CONNECTOR_VOUT;
use tovana_protocol::{Amount, Era, Vault, VaultIndex};

use super::disputes::{
    WAITING_INTERVAL_MS, WATCHER, deposit_signed_vaults, file_false_claims, is_repaid, is_resolved,
    list_vault_outpoints, redeem_vault, require_defeat, set_game_schedule, wait_for_claims,
    wait_until_slashed,
};
use super::{Options, Run};
use crate::check::{Chain, Claim, Report, list_claims};
use crate::devnet::{DevnetConfig, NodeId};
use crate::load::{BridgeWorkload, Load, LoadOptions, Workload};
use crate::wait::wait_for;

const CHEATER: NodeId = NodeId::Operator(0);
const HONEST_OPERATOR: NodeId = NodeId::Operator(1);
const VAULT_COUNT: usize = 5_000;
const MIN_VAULT_COUNT: usize = 4;
pub const VAULT_AMOUNT: Amount = Amount(5_000_000);
/// Deposited by the account that later pays for a new vault, which may merge several old ones.
const MAX_MERGED_AMOUNT: Amount = Amount(64 * VAULT_AMOUNT.0);
const PAYER_INDEX: u64 = 0;
const TRANSFER_RATE: usize = 3_000;
const DEPOSIT_INTERVAL_MS: u64 = 400;
const UPGRADE_INTERVAL_MS: u64 = 1_000;
const MAX_UPGRADE_BLOCKS: u32 = 600;
const MAX_RECEIPT_GAP_BLOCKS: u32 = 10;
const QUERY_TIMEOUT: Duration = Duration::from_secs(120);

/// Of one commit. The report has the largest times, and the sum of the sweeps.
struct UpgradeCost {
    commit_blocks: u64,
    upgrade_seconds: u64,
    sweep_count: u64,
}

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    run_with_epilogue(options, async |_| Ok(())).await
}

/// `run_epilogue` runs in the newest era, before the audit.
pub async fn run_with_epilogue(
    options: &Options,
    run_epilogue: impl AsyncFnOnce(&Run) -> anyhow::Result<()>,
) -> anyhow::Result<Report> {
    let mut config = options.build_bridge_config();
    config.misbehaviours.insert(HONEST_OPERATOR, "claims-only".into());
    run_upgrades(options, config, async |_| Ok(()), run_epilogue).await
}

/// `install_release` runs before the upgrades, and may use the lower half of the accounts.
pub async fn run_with_installer(
    options: &Options,
    config: DevnetConfig,
    install_release: impl AsyncFnOnce(&Run) -> anyhow::Result<()>,
) -> anyhow::Result<Report> {
    run_upgrades(options, config, install_release, async |_| Ok(())).await
}

async fn run_upgrades(
    options: &Options,
    mut config: DevnetConfig,
    install_release: impl AsyncFnOnce(&Run) -> anyhow::Result<()>,
    run_epilogue: impl AsyncFnOnce(&Run) -> anyhow::Result<()>,
) -> anyhow::Result<Report> {
    config.has_challenging_operators = false;
    config.misbehaviours.insert(CHEATER, "false-claims".into());
    let (mut costs, mut repayment_blocks) = (Vec::new(), None);
    let mut report = Run::execute(options, config, async |run| {
        assign_deposited_vault(run).await?;
        let mut old_claims = wait_for_true_claim(run).await?;
        install_release(run).await?;
        costs.push(upgrade_under_load(run).await?);
        while run.get_genesis().get_era() < Era::NEWEST {
            // A sweep returns the assigned amount, with which the operator redeems a new vault.
            old_claims.extend(wait_for_true_claim(run).await?);
            costs.push(upgrade_under_load(run).await?);
        }
        repayment_blocks =
            Some(resolve_claims(run, run.get_genesis().get_first_vault_index()).await?);
        check_old_claims(run, &old_claims).await?;
        run_epilogue(run).await
    })
    .await?;
    let measurements = [
        ("commit_blocks", costs.iter().map(|cost| cost.commit_blocks).max()),
        ("upgrade_seconds", costs.iter().map(|cost| cost.upgrade_seconds).max()),
        ("sweep_count", costs.iter().map(|cost| cost.sweep_count).reduce(u64::saturating_add)),
        ("redeem_to_repay_blocks", repayment_blocks.map(u64::from)),
    ];
    for (name, value) in measurements {
        value.into_iter().for_each(|value| report.add_measurement(name, value));
    }

    require_defeat(&mut report, 1, 1);
    let counts = (report.timeout_count, report.refused_count);
    report.require(
        counts == (Some(0), Some(0)),
        format_args!("(timeout_count, refused_count) is {counts:?}; expected 0 of each"),
    );
    let counts = (report.withdrawal_count, report.withdrawals_paid);
    report.require(
        counts.0 == counts.1,
        format_args!("(withdrawal_count, withdrawals_paid) is {counts:?}; expected them equal"),
    );
    let max_gap = options.scale_interval(UPGRADE_INTERVAL_MS) * MAX_RECEIPT_GAP_BLOCKS;
    let gap_ms = report.longest_receipt_gap_ms;
    report.require(
        gap_ms.is_some_and(|gap_ms| gap_ms <= max_gap.as_millis() as f64),
        format_args!("longest_receipt_gap_ms is {gap_ms:?}; expected at most {max_gap:?}"),
    );
    Ok(report)
}

async fn assign_deposited_vault(run: &Run) -> anyhow::Result<()> {
    run.set_block_interval(DEPOSIT_INTERVAL_MS).await?;
    let vault_count = run.options.scale_count(VAULT_COUNT).max(MIN_VAULT_COUNT);
    let mut deposits = std::iter::once((PAYER_INDEX, MAX_MERGED_AMOUNT))
        .chain((1..).map(|index| (index, VAULT_AMOUNT)));
    let plan_deposits = |missing_count| deposits.by_ref().take(missing_count).collect();
    let vaults = deposit_signed_vaults(run, &[HONEST_OPERATOR], vault_count, plan_deposits).await?;
    let vault = vaults.concat().pop().context("the deposits have no vault")?;
    run.set_block_interval(WAITING_INTERVAL_MS).await?;
    redeem_vault(run, PAYER_INDEX, HONEST_OPERATOR, &vault).await
}

/// Returns the honest operator's Claims on vaults of the current era, once it has one.
async fn wait_for_true_claim(run: &Run) -> anyhow::Result<Vec<Claim>> {
    let (genesis, mut claims) = (run.get_genesis(), Vec::new());
    // From era 2 on, a Release repays an operator that requests one.
    if genesis.get_era() == Era::One
        || run.devnet.config.misbehaviours.contains_key(&HONEST_OPERATOR)
    {
        run.set_block_interval(WAITING_INTERVAL_MS).await?;
        let is_current = |claim: &Claim| claim.vault_index >= genesis.get_first_vault_index();
        claims =
            wait_for_claims(run, "a true claim is open", &[HONEST_OPERATOR], 1, is_current).await?;
    }
    run.set_block_interval(UPGRADE_INTERVAL_MS).await?;
    Ok(claims)
}

/// Each of `claims` was true and open before an upgrade.
async fn check_old_claims(run: &Run, claims: &[Claim]) -> anyhow::Result<()> {
    let watcher = run.devnet.connect_node(WATCHER)?;
    for Claim { txid, .. } in claims {
        let read_claim = async || {
            Ok(watcher
                .call(&route::GET_BASE_TRANSACTION, &[txid], &Default::default())
                .await?
                .claim)
        };
        let state =
            wait_for("the watcher describes a Claim", QUERY_TIMEOUT, read_claim).await?.state;
        ensure!(
            matches!(state, ClaimState::Closed | ClaimState::Repaid),
            "the state of Claim {txid} is {state:?}; expected Closed or Repaid"
        );
    }
    Ok(())
}

/// Moves to the next era, or renews the newest one.
async fn upgrade_under_load(run: &Run) -> anyhow::Result<UpgradeCost> {
    let (options, accounts) = (&run.options, run.devnet.config.get_accounts());
    let timeout = options.scale_interval(UPGRADE_INTERVAL_MS) * MAX_UPGRADE_BLOCKS;
    let workload = Workload {
        accounts: accounts.account_count / 2..accounts.account_count,
        ..Workload::new(&accounts, options.get_transfer_rate(TRANSFER_RATE), 2 * timeout)
    };
    // One a block. They are small, so that no payer's balance reaches a vault's amount.
    let withdrawals = BridgeWorkload {
        starting_balance: Amount(VAULT_AMOUNT.0 / 200),
        ..BridgeWorkload::new(&workload, 0, 2 * MAX_UPGRADE_BLOCKS as usize)
    };
    let requests = withdrawals.merge_requests(workload.generate_requests()?)?;
    let load = Load::start(&run.client, &run.history, requests, LoadOptions::default()).await?;

    let (start_time, start_height) = (Instant::now(), run.base.get_tip_height().await?);
    let upgrade =
        run.upgrade_network(run.get_genesis().get_era().get_next().unwrap_or(Era::NEWEST));
    let genesis = (tokio::time::timeout(timeout, upgrade).await)
        .with_context(|| format!("the upgrade took more than {MAX_UPGRADE_BLOCKS} blocks"))??;
    let commit_blocks = genesis.get_era_height().count_blocks_since(start_height).into();
    let upgrade_seconds = start_time.elapsed().as_secs();

    let is_swept = |chain: &Chain| {
        let mut vaults = list_old_vaults(chain, genesis.get_first_vault_index());
        vaults.all(|outpoint| chain.get_spender(&outpoint).is_some())
    };
    run.wait_for_chain("every old vault is spent", MAX_UPGRADE_BLOCKS, is_swept).await?;
    run.wait_for_blocks(run.get_parameters().confirmations).await?;
    load.stop().await?;
    let chain = run.read_final_chain().await?;
    let sweeps = chain.list_transactions().iter().filter(|it| {
        it.height > genesis.get_era_height() && matches!(it.tag, Some(Tag::Sweep { .. }))
    });
    Ok(UpgradeCost { commit_blocks, upgrade_seconds, sweep_count: sweeps.count() as u64 })
}

/// Lists the vaults of every deposit, and those that the sweeps of earlier commits have created.
fn list_old_vaults(chain: &Chain, first_new_index: VaultIndex) -> impl Iterator<Item = OutPoint> {
    let swept_vaults = chain.list_transactions().iter().flat_map(move |transaction| {
        let vault_count = match transaction.tag {
            Some(Tag::Sweep { first_index, vault_count, .. }) if first_index < first_new_index => {
                vault_count.into()
            }
            _ => 0,
        };
        (0..vault_count).map(|vout| OutPoint::new(transaction.txid, vout))
    });
    list_vault_outpoints(chain).into_iter().chain(swept_vaults)
}

/// Returns the blocks from the Redeem of a vault with an absent signer to its Repay.
async fn resolve_claims(run: &Run, first_index: VaultIndex) -> anyhow::Result<u32> {
    let vault = find_free_vault(run, first_index).await?;
    set_game_schedule(run, WAITING_INTERVAL_MS, 0).await?;
    file_false_claims(run, CHEATER, vec![vault.clone()]).await?;
    wait_for_claims(run, "the false claim is resolved", &[CHEATER], 1, is_resolved).await?;
    wait_until_slashed(run, CHEATER).await?;
    // Without this signer there is no Release, so the presigned Repay must work.
    run.devnet.kill_nodes(&[CHEATER]);
    redeem_vault(run, PAYER_INDEX, HONEST_OPERATOR, &vault).await?;
    let redeem_height = run.base.get_tip_height().await?;
    wait_for_new_claim(run, first_index).await?;
    run.accelerate_claim_timeout().await?;
    let is_repayment = |claim: &Claim| claim.vault_index >= first_index && is_repaid(claim);
    let claims =
        wait_for_claims(run, "a new vault repays", &[HONEST_OPERATOR], 1, is_repayment).await?;
    let connector = OutPoint::new(claims[0].txid, CLAIM_CONNECTOR_VOUT);
    let chain = run.read_final_chain().await?;
    let repay = chain.get_spender(&connector).context("the claim connector is unspent")?;
    Ok(repay.height.count_blocks_since(redeem_height))
}

/// The Claim follows the settlement of its Redeem and a failed Release. Nodes need wall time for both,
/// so they run before the clock accelerates, and `claim_timeout` counts from the Claim.
async fn wait_for_new_claim(run: &Run, first_index: VaultIndex) -> anyhow::Result<()> {
    let (address, parameters) = (run.devnet.get_address(HONEST_OPERATOR), run.get_parameters());
    let member = run.devnet.network.genesis.members.iter().find(|it| it.address == address);
    let claim_root = member.context("the honest operator is no genesis member")?.claim_root;
    let is_new = |claim: &Claim| claim.claim_root == claim_root && claim.vault_index >= first_index;
    let block_count = 2 * parameters.availability_window + parameters.max_availability_delay;
    let has_claim = |chain: &Chain| list_claims(chain).iter().any(is_new);
    run.wait_for_chain("a new vault is claimed", block_count, has_claim).await
}

/// Returns a free vault of [`VAULT_AMOUNT`] that a sweep has created from `first_index` on.
pub async fn find_free_vault(run: &Run, first_index: VaultIndex) -> anyhow::Result<Vault> {
    let (watcher, mut index) = (run.devnet.connect_node(WATCHER)?, first_index);
    loop {
        let get_vault = async || Ok(Some(watcher.call(&route::GET_VAULT, &[&index], &()).await?));
        let status = wait_for(&format!("vault {index} exists"), QUERY_TIMEOUT, get_vault).await?;
        ensure!(status.state != VaultState::Registered, "vault {index} is not from a sweep");
        if status.state == VaultState::Credited
            && (VAULT_AMOUNT..MAX_MERGED_AMOUNT).contains(&status.vault.amount)
        {
            return Ok(status.vault);
        }
        index = VaultIndex(index.0 + 1);
    }
}
