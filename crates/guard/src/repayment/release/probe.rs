//! Asks the signers whether they would sign, so that a Redeem can avoid the vaults of those that
//! would not. Finding out from a failed Release would tie up capital for a Claim's timeout.

use std::time::Duration;

use axum::Router;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use tovana_ledger::Queries;
use tovana_protocol::{Address, BaseHeight};

use super::policy::wait_until_ready;
use super::presence::Availability;
use crate::Guard;
use crate::joint::ROUND_TIMEOUT;
use crate::peer::{self, PeerRequest};

/// An absent signer is probed in every round.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
const ROUNDS_PER_FULL_PROBE: u32 = 20;

/// Is refused unless the recipient signs Releases that had settled by `settled_height`.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ProbeRelease {
    pub settled_height: BaseHeight,
}

impl PeerRequest for ProbeRelease {
    const NAME: &str = "probe-release";
    const MAX_BYTES: usize = size_of::<BaseHeight>();
    type Response = ();
}

pub(super) fn build_routes(guard: &Guard) -> Router {
    peer::route(guard, async |guard: Guard, _, ProbeRelease { settled_height }| {
        wait_until_ready(&guard, settled_height).await.map(drop)
    })
}

pub(super) async fn probe_signers(guard: Guard) -> anyhow::Result<()> {
    let max_lag_blocks = guard.genesis.parameters.select_timeout;
    for round in (0..ROUNDS_PER_FULL_PROBE).cycle() {
        tokio::time::sleep(ROUND_INTERVAL).await;
        // Honest signers would refuse for the same reason.
        let Ok(view) = wait_until_ready(&guard, BaseHeight(0)).await else { continue };
        // Until the ledger opens, members may still be starting.
        if !view.ledger.is_open() || view.ledger.get_member(&guard.keys.get_address()).is_none() {
            continue;
        }
        let tip = guard.base.get_tip_height();
        if guard.are_peers_restarting(tip) {
            continue;
        }
        let (summary, height) = (view.get_summary(), view.height.0.saturating_sub(max_lag_blocks));
        drop(view);
        let mut signers = Vec::new();
        for record in &summary.members {
            let (signer, mut presence) = (record.member.address, guard.signer_presence.lock());
            if record.live_signer_set_count == 0 && !record.has_seat() {
                presence.record_probe(signer, true, tip);
            } else if round == 0
                || matches!(
                    presence.get_availability(&signer, tip),
                    Availability::Absent | Availability::LastinglyAbsent
                )
            {
                signers.push(signer);
            }
        }
        join_all(signers.iter().map(|it| probe_signer(&guard, *it, BaseHeight(height)))).await;
    }
    Ok(())
}

/// Records and returns whether `signer` is ready.
pub(super) async fn probe_signer(
    guard: &Guard,
    signer: Address,
    settled_height: BaseHeight,
) -> bool {
    let result = guard.peers.call(&signer, &ProbeRelease { settled_height }, ROUND_TIMEOUT).await;
    let (tip, mut presence) = (guard.base.get_tip_height(), guard.signer_presence.lock());
    if let Err(error) = &result
        && presence.get_availability(&signer, tip) == Availability::Ready
    {
        tracing::info!(%signer, %tip, "a signer failed its Release probe: {error:#}");
    }
    presence.record_probe(signer, result.is_ok(), tip);
    result.is_ok()
}
