//! Steps that the dispute scenarios share.

use std::time::Duration;

use anyhow::{Context as _, ensure};
use bitcoin::OutPoint;
use futures::{StreamExt as _, TryStreamExt as _, stream};
use tovana_base::{Schedule, Trigger};
use tovana_client::api::{MemberStatus, route};
use tovana_protocol::base::Tag;
use tovana_protocol::{Action, Amount, MAX_STAGE_COUNT, Operation, SecretKey, SignedAction, Vault};

use super::Run;
use crate::check::{Chain, Claim, ClaimOutcome, Report, list_claims};
use crate::devnet::NodeId;
use crate::history::{DepositRecord, Outcome, Record, TransferRecord, get_unix_time_us};
use crate::load::Users;
use crate::misbehaviour::FileFalseClaims;
use crate::wait::{wait_for, wait_until};

/// While nothing has a deadline nearer than `challenge_window`.
pub const WAITING_INTERVAL_MS: u64 = 30;
/// While each move must be computed and confirmed within `select_timeout`.
pub const GAME_INTERVAL_MS: u64 = 200;

pub const WATCHER: NodeId = NodeId::Watcher(0);

/// The magic bytes, the format version and the variant.
const CHALLENGE_TAG_PREFIX: &[u8] = b"TVNA\x00\x03";
const CALL_TIMEOUT: Duration = Duration::from_secs(120);
/// Each of 40 operators opens a channel every 20 s.
const CHANNEL_TIMEOUT: Duration = Duration::from_secs(900);
/// All signers share this machine's cores. With many more vaults at once, signing rounds would
/// reach their timeout.
const MAX_OPEN_VAULTS_PER_CORE: u64 = 16;
const MAX_DEPOSIT_ROUNDS: usize = 100;

/// Fixes the block schedule: slow for as long as a game lasts whose parties together delay each
/// round by `delay_blocks`, and fast otherwise.
pub async fn set_game_schedule(
    run: &Run,
    waiting_ms: u64,
    delay_blocks: u32,
) -> anyhow::Result<()> {
    let to_milliseconds = |interval_ms| run.options.scale_interval(interval_ms).as_millis() as u64;
    let round_blocks = 2 * (run.get_parameters().confirmations + 1) + delay_blocks;
    let trigger = Trigger {
        tag_prefix: CHALLENGE_TAG_PREFIX.into(),
        block_count: MAX_STAGE_COUNT * round_blocks,
        interval_ms: to_milliseconds(GAME_INTERVAL_MS),
    };
    let interval_ms = Some(to_milliseconds(waiting_ms));
    let schedule = Schedule { interval_ms, phases: Vec::new(), triggers: vec![trigger] };
    Ok(run.devnet.base_admin.set_schedule(&schedule).await?)
}

/// Makes one deposit for each `(account_index, amount)`, and returns their vaults.
pub async fn deposit_vaults(run: &Run, deposits: &[(u64, Amount)]) -> anyhow::Result<Vec<Vault>> {
    Ok(make_deposits(run, deposits).await?.into_iter().flat_map(|record| record.vaults).collect())
}

/// Returns the vaults that each of `signers` can claim, at least `min_count` each.
///
/// A busy machine leaves a signer out of some vaults, so this deposits in rounds. `plan_deposits`
/// gets the number of missing vaults, and returns the `(account_index, amount)` of the next round.
pub async fn deposit_signed_vaults(
    run: &Run,
    signers: &[NodeId],
    min_count: usize,
    mut plan_deposits: impl FnMut(usize) -> Vec<(u64, Amount)>,
) -> anyhow::Result<Vec<Vec<Vault>>> {
    let (mut signed_vaults, mut missing_count) = (vec![Vec::new(); signers.len()], min_count);
    for _ in 0..MAX_DEPOSIT_ROUNDS {
        for record in make_deposits(run, &plan_deposits(missing_count)).await? {
            for (signer, vaults) in signers.iter().zip(&mut signed_vaults) {
                if record.signers.contains(&run.devnet.get_address(*signer)) {
                    vaults.extend_from_slice(&record.vaults);
                }
            }
        }
        missing_count = min_count - signed_vaults.iter().map(Vec::len).fold(min_count, usize::min);
        if missing_count == 0 {
            return Ok(signed_vaults);
        }
    }
    anyhow::bail!(
        "one of {signers:?} lacks {missing_count} vaults after {MAX_DEPOSIT_ROUNDS} rounds"
    )
}

/// Deposits `amount` from one of `depositors` after another, until `signer` has signed the vault.
pub async fn deposit_signed_vault(
    run: &Run,
    signer: NodeId,
    mut depositors: impl Iterator<Item = u64>,
    amount: Amount,
) -> anyhow::Result<Vault> {
    let plan_deposit = |_| Vec::from_iter(depositors.next().map(|account| (account, amount)));
    let vaults = deposit_signed_vaults(run, &[signer], 1, plan_deposit).await?;
    vaults.concat().pop().context("the deposit has no vault")
}

/// Makes one deposit for each `(account_index, amount)`, and fails unless all are credited.
async fn make_deposits(
    run: &Run,
    deposits: &[(u64, Amount)],
) -> anyhow::Result<Vec<DepositRecord>> {
    let users = Users::new(&run.client, &run.history)?;
    let coins = users.fund_deposits(deposits).await?;
    let flows = deposits
        .iter()
        .zip(coins)
        .map(|(&(account, amount), coin)| users.deposit_coin(account, amount, coin));
    let vault_amount = run.get_parameters().max_vault_amount.0;
    let vault_counts = deposits.iter().map(|(_, amount)| amount.0.div_ceil(vault_amount));
    let core_count = std::thread::available_parallelism().map_or(1, usize::from) as u64;
    let open_deposit_count =
        (MAX_OPEN_VAULTS_PER_CORE * core_count).div_ceil(vault_counts.max().unwrap_or(1).max(1));
    let check_record = async |record: DepositRecord| {
        ensure!(record.error.is_none(), "a deposit failed: {}", record.error.unwrap_or_default());
        Ok(record)
    };
    stream::iter(flows)
        .buffered(open_deposit_count as usize)
        .and_then(check_record)
        .try_collect()
        .await
}

/// Gives `vault`, which `account_index` deposited, to `operator` the honest way: the depositor pays
/// the operator, and the operator redeems the vault. Its node then claims by itself.
pub async fn redeem_vault(
    run: &Run,
    account_index: u64,
    operator: NodeId,
    vault: &Vault,
) -> anyhow::Result<()> {
    let depositor = run.devnet.config.get_accounts().derive_account_key(account_index);
    let operator = run.devnet.config.derive_keys(operator).identity;
    let (recipient, amount) = (operator.get_address(), vault.amount);
    let scheduled_us = get_unix_time_us();
    let transfer = sign_action(run, &depositor, Action::Transfer { recipient, amount }).await?;
    let receipt = run.client.submit(&transfer.clone().into()).await?;
    run.history.append_records(&[Record::Transfer(TransferRecord {
        scheduled_us,
        completed_us: get_unix_time_us(),
        id: Operation::from(transfer.clone()).compute_id(),
        sender: transfer.sender,
        nonce: transfer.nonce,
        recipient,
        amount,
        outcome: Outcome::Acknowledged((&receipt).into()),
    })])?;
    // This fails if the operator's node has redeemed the vault by itself, which is just as good.
    let redeem =
        sign_action(run, &operator, Action::Redeem { vault_indexes: vec![vault.index] }).await?;
    let _ = run.client.submit(&redeem.into()).await;
    Ok(())
}

pub async fn sign_action(
    run: &Run,
    key: &SecretKey,
    action: Action,
) -> anyhow::Result<SignedAction> {
    let nonce = run.client.get_unproved_account(key.get_address()).await?.nonce;
    Ok(SignedAction::sign(&run.devnet.network.genesis.compute_network_id(), key, nonce, action))
}

/// Reads a member's stake from the first watcher.
pub async fn get_stake(run: &Run, node: NodeId) -> anyhow::Result<Amount> {
    read_stake(run, WATCHER, node).await
}

/// Retries, because a node answers `unavailable` while its head is old.
pub async fn list_members(run: &Run, source: NodeId) -> anyhow::Result<Vec<MemberStatus>> {
    let node = run.devnet.connect_node(source)?;
    let fetch = async || Ok(Some(node.call(&route::LIST_MEMBERS, &[], &()).await?));
    wait_for(&format!("{source} lists the members"), CALL_TIMEOUT, fetch).await
}

/// Reads a member's stake from `source`.
pub async fn read_stake(run: &Run, source: NodeId, node: NodeId) -> anyhow::Result<Amount> {
    let members = list_members(run, source).await?;
    let address = run.devnet.get_address(node);
    Ok(members
        .iter()
        .find(|status| status.member.address == address)
        .context("no such member")?
        .stake)
}

pub async fn wait_until_slashed(run: &Run, cheater: NodeId) -> anyhow::Result<()> {
    let is_slashed = async || Ok(get_stake(run, cheater).await? == Amount::ZERO);
    wait_until(&format!("{cheater} has lost its stake"), CALL_TIMEOUT, is_slashed).await
}

/// Lists every vault that `chain` has created, spent or not.
pub fn list_vault_outpoints(chain: &Chain) -> Vec<OutPoint> {
    let vaults = chain.list_transactions().iter().flat_map(|transaction| {
        let count = match transaction.tag {
            Some(Tag::Deposit { vault_count, .. }) => vault_count.into(),
            _ => 0,
        };
        (0..count).map(|vout| OutPoint::new(transaction.txid, vout))
    });
    vaults.collect()
}

/// Waits until `challenger` has a channel against `claimant` that covers every vault.
pub async fn wait_for_channel(
    run: &Run,
    challenger: NodeId,
    claimant: NodeId,
    is_spare: bool,
) -> anyhow::Result<()> {
    let (node, address) = (run.devnet.connect_node(challenger)?, run.devnet.get_address(claimant));
    wait_until(
        &format!("{challenger} has a channel against {claimant}"),
        CHANNEL_TIMEOUT,
        async || {
            let channels = node.call(&route::LIST_CHANNELS, &[], &()).await?;
            Ok(channels.iter().any(|channel| {
                (channel.claimant, channel.is_spare) == (address, is_spare)
                    && channel.is_unused
                    && channel.covers_all_vaults
            }))
        },
    )
    .await
}

/// `cheater` must run the `false-claims` misbehaviour.
pub async fn file_false_claims(
    run: &Run,
    cheater: NodeId,
    vaults: Vec<Vault>,
) -> anyhow::Result<()> {
    run.devnet.call_node(cheater, &FileFalseClaims(vaults), CALL_TIMEOUT).await
}

/// Waits until `claimants` together have `count` final claims that satisfy `condition`.
pub async fn wait_for_claims(
    run: &Run,
    description: &str,
    claimants: &[NodeId],
    count: usize,
    condition: impl Fn(&Claim) -> bool,
) -> anyhow::Result<Vec<Claim>> {
    let addresses: Vec<_> = claimants.iter().map(|node| run.devnet.get_address(*node)).collect();
    let members = run.devnet.network.genesis.members.iter();
    let roots: Vec<_> = members
        .filter(|member| addresses.contains(&member.address))
        .map(|member| member.claim_root)
        .collect();
    let parameters = run.get_parameters();
    let mut claims = Vec::new();
    run.wait_for_chain(
        description,
        parameters.claim_timeout + 2 * parameters.availability_window,
        |chain| {
            claims = list_claims(chain);
            claims.retain(|claim| roots.contains(&claim.claim_root) && condition(claim));
            claims.len() >= count
        },
    )
    .await?;
    Ok(claims)
}

pub fn is_repaid(claim: &Claim) -> bool {
    matches!(claim.outcome, ClaimOutcome::Repaid { .. })
}

pub fn is_resolved(claim: &Claim) -> bool {
    claim.outcome != ClaimOutcome::Open
}

/// Requires that exactly `claim_count` claims were false, that all were defeated, and that each of
/// `game_count` games was played down to a Disprove.
pub fn require_defeat(report: &mut Report, claim_count: usize, game_count: usize) {
    let counts = (report.false_claim_count, report.false_claims_defeated);
    report.require(
        counts == (Some(claim_count), Some(claim_count)),
        format_args!("(false claims, defeated) is {counts:?}; expected {claim_count} of each"),
    );
    let disprove_count = report.extra.get("disprove_count").and_then(|value| value.as_u64());
    report.require(
        disprove_count == Some(game_count as u64),
        format_args!(
            "the chain has {disprove_count:?} Disprove transactions; expected {game_count}"
        ),
    );
}

#[cfg(test)]
mod tests {
    use tovana_protocol::NetworkId;
    use tovana_protocol::base::{ChannelBond, OutPoint, Txid};

    use super::*;

    #[test]
    fn the_trigger_matches_a_challenge_tag() {
        let root = OutPoint { txid: Txid([0; 32]), vout: 0 };
        let bond =
            ChannelBond::sign(&NetworkId([0; 32]), &SecretKey::from_seed([0; 32]), root, root);
        let script = Tag::Challenge { claim_root: root, bond }.to_output().script;
        assert!(script[3..].starts_with(CHALLENGE_TAG_PREFIX));
    }
}
