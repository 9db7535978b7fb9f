//! A false claim costs its claimant the whole stake. No other member loses its own.

use std::collections::HashSet;

use tovana_protocol::{Action, Amount};

use super::log::VerifiedLog;
use super::redemptions::list_posted_actions;
use super::{AuditedRun, Claim, Report};

pub(super) fn check_stakes(
    run: &AuditedRun,
    log: &VerifiedLog,
    false_claims: &[Claim],
    report: &mut Report,
) {
    let (ledger, posted) = (run.ledger, list_posted_actions(run).map(|(signed, _)| signed));
    let logged = log.member_actions.iter().map(|(signed, _)| signed.clone());
    let releasers: HashSet<_> = posted
        .chain(logged)
        .filter(|signed| signed.action == Action::ReleaseStake)
        .map(|signed| signed.sender)
        .collect();
    for member in &ledger.members {
        let address = member.address;
        let Some(&stake) = ledger.member_stakes.get(&address) else { continue };
        match false_claims.iter().find(|claim| claim.claim_root == member.claim_root) {
            Some(Claim { txid, height, .. }) => report.require(
                stake == Amount::ZERO || *height > ledger.totals.base_height,
                format_args!("{address} keeps a stake of {stake} after its false claim {txid}"),
            ),
            None => report.require(
                stake > Amount::ZERO || releasers.contains(&address),
                format_args!("{address} lost its stake without a false claim"),
            ),
        }
    }
}
