//! Replaces operators through the admin ports, as the people who run them would.
//!
//! Seats are named by the index of their genesis operator. Each has one spare node as successor.

use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use futures::future::try_join_all;
use tovana_node::NodeAdminClient;
use tovana_node::membership::{Approval, MembershipChange};
use tovana_protocol::Endpoint;

use super::{CHEATER, LEAVER};
use crate::devnet::NodeId;
use crate::scenarios::Run;
use crate::wait::{wait_for, wait_until};

/// Covers a newcomer's start and its replay of the side chain.
pub(super) const CHANGE_TIMEOUT: Duration = Duration::from_secs(300);

pub(super) fn get_successor(run: &Run, seat: usize) -> NodeId {
    NodeId::Operator(run.options.operator_count + seat)
}

/// Replaces as many as one epoch boundary allows at a time, and stops those that have left.
pub(super) async fn replace_operators(run: &Run, seats: Range<usize>) -> anyhow::Result<()> {
    let group_size = run.options.get_fault_count();
    for start in seats.clone().step_by(group_size) {
        let group = start..seats.end.min(start + group_size);
        stop_idle_leavers(run, 0..start).await?;
        queue_newcomers(run, group.clone()).await?;
        give_notice(run, group.clone()).await?;
        wait_for_newcomers(run, group).await?;
    }
    stop_idle_leavers(run, 0..seats.end).await
}

pub(super) async fn queue_newcomers(run: &Run, seats: Range<usize>) -> anyhow::Result<()> {
    let joins = seats.map(async |seat| {
        let node = get_successor(run, seat);
        run.devnet.start_node(node)?;
        let addresses = run.devnet.get_listen_addresses(node);
        let endpoint = Endpoint {
            url: format!("http://{}", addresses.api),
            consensus_address: Some(addresses.p2p.to_string()),
        };
        let approvals = wait_for(&format!("{node} is approved"), CHANGE_TIMEOUT, async || {
            collect_approvals(run, node).await.map(Some)
        })
        .await?;
        apply_change(run, node, MembershipChange::Join { endpoint, approvals }).await
    });
    try_join_all(joins).await.map(drop)
}

/// Asks the honest operators that have a seat. Era 1 takes no approvals.
async fn collect_approvals(run: &Run, applicant: NodeId) -> anyhow::Result<Vec<Approval>> {
    if run.options.era_2.is_none() {
        return Ok(Vec::new());
    }
    let (member, mut approvals) =
        (connect_admin(run, applicant).prepare_application().await?, Vec::new());
    let is_honest_operator =
        |node: &NodeId| matches!(node, NodeId::Operator(_)) && *node != CHEATER;
    for node in run.devnet.list_running_nodes().into_iter().filter(is_honest_operator) {
        let client = connect_admin(run, node);
        if client.get_membership().await?.member.is_some_and(|record| record.has_seat()) {
            approvals.push(client.approve_watcher(&member).await?);
        }
    }
    Ok(approvals)
}

pub(super) async fn give_notice(run: &Run, seats: Range<usize>) -> anyhow::Result<()> {
    let notices =
        seats.map(|seat| apply_change(run, NodeId::Operator(seat), MembershipChange::Leave));
    try_join_all(notices).await.map(drop)
}

pub(super) async fn wait_for_newcomers(run: &Run, seats: Range<usize>) -> anyhow::Result<()> {
    let max_block_count = (seats.len() as u32 + 2) * run.get_parameters().epoch_length;
    let deadline = run.base.get_tip_height().await?.add_blocks(max_block_count);
    for node in seats.map(|seat| get_successor(run, seat)) {
        let client = connect_admin(run, node);
        while !client.get_membership().await?.member.is_some_and(|record| record.has_seat()) {
            ensure!(
                run.base.get_tip_height().await? < deadline,
                "{node} has no seat at {deadline}"
            );
            run.wait_for_blocks(2).await?;
        }
    }
    Ok(())
}

/// A leaver with unrepaid vaults keeps running, because it must claim them and defend the claims.
async fn stop_idle_leavers(run: &Run, seats: Range<usize>) -> anyhow::Result<()> {
    let running = run.devnet.list_running_nodes();
    let is_stoppable = |node: &NodeId| running.contains(node) && ![LEAVER, CHEATER].contains(node);
    for node in seats.map(NodeId::Operator).filter(is_stoppable) {
        let status = connect_admin(run, node).get_membership().await?;
        let is_idle =
            status.member.is_some_and(|record| !record.has_seat() && record.assignment_count == 0);
        if is_idle && status.balance.0 == 0 {
            run.devnet.kill_nodes(&[node]);
        }
    }
    Ok(())
}

async fn apply_change(run: &Run, node: NodeId, change: MembershipChange) -> anyhow::Result<()> {
    let client = connect_admin(run, node);
    let apply = async || client.apply_change(&change).await.map(|_| true);
    wait_until(&format!("{node} has applied {change:?}"), CHANGE_TIMEOUT, apply).await
}

pub(super) fn connect_admin(run: &Run, node: NodeId) -> NodeAdminClient {
    NodeAdminClient::new(run.devnet.get_listen_addresses(node).admin, None).accept_stale()
}
