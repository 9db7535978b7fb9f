//! A false claim costs its claimant the whole stake. No honest member loses its own.

use std::collections::HashSet;

use tovana_protocol::base::Tag;
use tovana_protocol::{Action, Amount, Operation, SignedAction};

use super::balances::FinalState;
use super::log::VerifiedLog;
use super::{AuditedRun, Claim, Report};

pub(super) fn check_stakes(
    run: &AuditedRun,
    log: &VerifiedLog,
    state: &FinalState,
    false_claims: &[Claim],
    report: &mut Report,
) {
    let (ledger, posted) = (run.ledger, list_posted_actions(run));
    let posted = posted.filter(|signed| signed.action == Action::ReleaseStake);
    let releasers: HashSet<_> =
        posted.map(|signed| signed.sender).chain(log.stake_releasers.iter().copied()).collect();
    for member in &ledger.members {
        let address = member.address;
        let Some(&stake) = ledger.member_stakes.get(&address) else { continue };
        match false_claims.iter().find(|claim| claim.claim_root == member.claim_root) {
            Some(Claim { txid, height, .. }) => report.require(
                stake == Amount::ZERO || *height > ledger.totals.base_height,
                format_args!("{address} keeps a stake of {stake} after its false claim {txid}"),
            ),
            None if state.equivocators.contains(&address) => report.require(
                ledger.faulty_members.contains(&address),
                format_args!("honest operator {address} was slashed for two conflicting votes"),
            ),
            None => report.require(
                stake > Amount::ZERO || releasers.contains(&address),
                format_args!("{address} lost its stake without a false claim"),
            ),
        }
    }
}

/// Lists those with a valid signature.
fn list_posted_actions(run: &AuditedRun) -> impl Iterator<Item = SignedAction> {
    let network_id = run.network.genesis.compute_network_id();
    run.chain.list_transactions().iter().flat_map(move |transaction| {
        let operations = match &transaction.tag {
            Some(Tag::Operations(operations)) => operations.as_slice(),
            _ => &[],
        };
        operations.iter().filter_map(move |bytes| match Operation::decode(bytes) {
            Ok(Operation::Signed(signed)) if signed.verify_signature(&network_id) => Some(signed),
            _ => None,
        })
    })
}
