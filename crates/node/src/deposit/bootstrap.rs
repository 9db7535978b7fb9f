//! The start of a network: each genesis member deposits its own stake, as any wallet would.

use std::time::Duration;

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tovana_broadcaster::Outcome;
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_guard::health::Duty;
use tovana_protocol::base::Txid;
use tovana_protocol::{Address, Amount, DepositPurpose};
use tovana_storage::Table;

use super::deposit_funds;
use crate::Context;
use tovana_transport::peer::PeerRequest;

/// Keeps a restart from depositing twice. If it is lost, the excess goes to the member's balance.
const STAKE_DEPOSIT: Table<(), Txid> = Table::new("stake_deposit");

/// After this, the first vaults are signed without the members that are not ready.
const READINESS_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Is answered once the recipient is able to sign with every genesis member.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct WaitUntilReady;

impl PeerRequest for WaitUntilReady {
    const NAME: &str = "presign-readiness";
    type Response = ();
}

pub(super) async fn run(context: Context) -> anyhow::Result<()> {
    let result = deposit_stake(&context).await.context("cannot deposit the genesis stake");
    context.health.report(Duty::StakeDeposit, result.as_ref().copied());
    result
}

async fn deposit_stake(context: &Context) -> anyhow::Result<()> {
    context.replica.wait_until_synced().await;
    if let Some(txid) = context.database.get(STAKE_DEPOSIT, &())?
        && get_unfunded_stake(context) > Amount::ZERO
        && let Outcome::Finalized(_) = context.broadcaster.wait_for_outcome(txid.to_bitcoin()).await
    {
        return Ok(());
    }
    let amount = get_unfunded_stake(context);
    if amount > Amount::ZERO {
        let txid = deposit_funds(context, amount, DepositPurpose::Stake).await?;
        context.database.put(STAKE_DEPOSIT, &(), &txid.to_protocol())?;
        tracing::info!(%txid, %amount, "deposited the genesis stake");
        context.health.report(Duty::StakeDeposit, anyhow::Ok(()));
        // A watcher revokes its input of a late deposit, and the service's restart makes another.
        let outcome = context.broadcaster.wait_for_outcome(txid).await;
        ensure!(outcome != Outcome::Conflicted, "another transaction spent an input of {txid}");
    }
    Ok(())
}

fn get_unfunded_stake(context: &Context) -> Amount {
    let record = context.replica.get_head().get_member(&context.keys.get_address());
    record.map_or(Amount::ZERO, |record| record.unfunded_stake)
}

/// Members start at different times, and one that misses the first vaults can never claim them.
/// Returns at once when the ledger is open.
pub(super) async fn wait_for_genesis_members(context: &Context) {
    context.replica.wait_until_synced().await;
    if context.replica.get_head().is_open {
        return;
    }
    let wait_for_member = async |address| {
        while context.peers.call(address, &WaitUntilReady, READINESS_TIMEOUT).await.is_err() {
            sleep(RETRY_DELAY).await;
        }
    };
    let members = context.genesis.members.iter().map(|member| wait_for_member(&member.address));
    if timeout(READINESS_TIMEOUT, join_all(members)).await.is_err() {
        tracing::warn!("not all genesis members were ready to sign in {READINESS_TIMEOUT:?}");
    }
}

pub(super) async fn answer_readiness(
    context: Context,
    _: Address,
    _: WaitUntilReady,
) -> anyhow::Result<()> {
    context.wait_for_signer().await;
    tovana_guard::dispute::wait_until_covered(&context, &context.genesis.members).await;
    Ok(())
}
