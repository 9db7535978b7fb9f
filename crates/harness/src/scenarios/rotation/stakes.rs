//! Checks that no genesis operator gets its stake back early.

use std::convert::Infallible;

use anyhow::{Context as _, ensure};
use tovana_ledger::MemberStatus;
use tovana_protocol::Amount;

use super::seats::{CHANGE_TIMEOUT, connect_admin};
use super::{CHEATER, LEAVER, count_open_claims};
use crate::devnet::NodeId;
use crate::scenarios::Run;
use crate::scenarios::disputes::list_members;
use crate::wait::wait_for;

/// Fails if a stake shrinks while the chain shows an open claim of its owner, unless that is the
/// cheater and the stake is forfeited.
pub(super) async fn watch_stakes(run: &Run) -> anyhow::Result<Infallible> {
    // Releasing what a claim locks leaves at most half. Rollover fees take less than an eighth,
    // and only era 2 lets a leaver with open claims take a quarter.
    let min_eighths = if run.options.era_2.is_some() { 5 } else { 6 };
    let minimum = Amount(run.get_parameters().operator_stake.0 / 8 * min_eighths);
    let operators = run.devnet.list_operators().into_iter();
    let mut locked: Vec<_> = operators.map(|node| (node, run.devnet.get_address(node))).collect();
    // The watcher is paused at times, so this asks the leaver's own node, which is honest.
    loop {
        let mut members = list_members(run, LEAVER).await?;
        members.retain(|status| status.stake < minimum);
        let released: Vec<_> = locked
            .extract_if(.., |(_, address)| {
                members.iter().any(|status| status.member.address == *address)
            })
            .collect();
        for (node, _) in released {
            check_release(run, node).await?;
        }
        run.wait_for_blocks(5).await?;
    }
}

async fn check_release(run: &Run, node: NodeId) -> anyhow::Result<()> {
    if node == CHEATER {
        let (client, stake) = (connect_admin(run, node), run.get_parameters().operator_stake);
        let read_record = async || {
            let record =
                client.get_membership().await?.member.context("the cheater is no member")?;
            Ok((record.stake < stake).then_some(record))
        };
        let status =
            wait_for("the cheater sees its loss", CHANGE_TIMEOUT, read_record).await?.status;
        ensure!(status == MemberStatus::Slashed, "the cheater's stake was released as {status:?}");
        return Ok(());
    }
    let claim_count = count_open_claims(run, node).await?;
    ensure!(claim_count == 0, "the stake of {node} was released with {claim_count} open claims");
    Ok(())
}
