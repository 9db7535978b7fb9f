//! The two calls to the cosigning watchers that enclose the presigning rounds in era 2.

use anyhow::{Context as _, ensure};
use futures::future::try_join_all;
use tovana_bridge::presign::Roster;
use tovana_bridge::{DepositResponse, DepositTerms};
use tovana_guard::cosign::{AssignPermits, SignPermits, get_settled_roster};
use tovana_protocol::{BaseHeight, Member};
use tovana_transport::peer::PeerRequest;

use super::round::ROUND_TIMEOUT;
use crate::Context;

/// Appends a permit of each watcher to the inputs of each deposit, and returns who signs.
pub(super) async fn assign_permits(
    context: &Context,
    deposits: &mut [DepositTerms],
) -> anyhow::Result<Roster> {
    let roster = get_settled_roster(context, BaseHeight(u32::MAX))
        .context("the settled ledger has no roster")?;
    let request = AssignPermits { count: deposits.len() as u32 };
    let mut height = roster.base_height;
    for assigned in call_watchers(context, roster.watchers.iter(), &request).await? {
        let count = assigned.permits.len();
        ensure!(count == deposits.len(), "got {count} permits; expected {}", deposits.len());
        for (terms, permit) in deposits.iter_mut().zip(assigned.permits) {
            terms.inputs.push(permit);
        }
        height = height.min(assigned.settled_height);
    }
    // A watcher whose settlement lags can judge only a height that it has reached.
    get_settled_roster(context, height)
        .filter(|older| older.watchers == roster.watchers)
        .with_context(|| format!("a watcher has settled only height {height}, with other watchers"))
}

/// Adds the watchers' signatures to the `responses` of one batch.
pub(super) async fn sign_permits(
    context: &Context,
    responses: &mut [DepositResponse],
) -> anyhow::Result<()> {
    let certificate = &responses[0].certificates[0];
    let request = SignPermits {
        first_index: certificate.vault.index,
        signatures: certificate.signatures.iter().map(|(_, signature)| *signature).collect(),
    };
    let answers = call_watchers(context, responses[0].list_watchers(), &request).await?;
    for permits in answers {
        for (response, permit) in responses.iter_mut().zip(permits) {
            response.permits.push(permit);
        }
    }
    Ok(())
}

async fn call_watchers<R: PeerRequest>(
    context: &Context,
    watchers: impl Iterator<Item = &Member>,
    request: &R,
) -> anyhow::Result<Vec<R::Response>> {
    let addresses: Vec<_> = watchers.map(|watcher| watcher.address).collect();
    try_join_all(addresses.into_iter().map(|address| async move {
        let response = context.peers.call(&address, request, ROUND_TIMEOUT).await;
        response.with_context(|| format!("{} failed at watcher {address}", R::NAME))
    }))
    .await
}
