//! Which claims can be true in era 2, for which there is no model.
//!
//! A claim needs a signed Redeem that was posted, or that a checkpoint covered a whole
//! `availability_window` earlier. Whether the Redeem succeeded, or the checkpoint was admitted, is
//! not known.

use std::collections::{HashMap, HashSet};

use bitcoin::Txid;
use tovana_protocol::base::Tag;
use tovana_protocol::{Action, BaseHeight, Operation, SignedAction};

use super::log::VerifiedLog;
use super::{AuditedRun, Chain, Claim, list_claims};

pub(super) fn list_redeemed_claims(run: &AuditedRun, log: &VerifiedLog) -> HashSet<Txid> {
    // Forced progress executes a posted operation with no checkpoint.
    let posted = list_posted_actions(run).map(|(signed, height)| (signed, height.next()));
    let checkpoints = list_checkpoints(run.chain);
    let logged = log.member_actions.iter().filter_map(|(signed, segment_index)| {
        let (height, _) = checkpoints.iter().find(|(_, count)| count > segment_index)?;
        Some((signed.clone(), height.add_blocks(run.get_parameters().availability_window)))
    });

    let mut heights = HashMap::new();
    for (signed, height) in posted.chain(logged) {
        let member = run.ledger.members.iter().find(|member| member.address == signed.sender);
        if let (Some(member), Action::Redeem { vault_indexes }) = (member, signed.action) {
            for index in vault_indexes {
                let earliest = heights.entry((member.claim_root, index)).or_insert(height);
                *earliest = height.min(*earliest);
            }
        }
    }
    let is_redeemed = |claim: &Claim| {
        heights.get(&(claim.claim_root, claim.vault_index)).is_some_and(|it| *it <= claim.height)
    };
    list_claims(run.chain).into_iter().filter(is_redeemed).map(|claim| claim.txid).collect()
}

/// Lists those with a valid signature.
pub(super) fn list_posted_actions(
    run: &AuditedRun,
) -> impl Iterator<Item = (SignedAction, BaseHeight)> {
    let network_id = run.network.genesis.compute_network_id();
    run.chain.list_transactions().iter().flat_map(move |transaction| {
        let operations = match &transaction.tag {
            Some(Tag::Operations(operations)) => operations.as_slice(),
            _ => &[],
        };
        operations.iter().filter_map(move |bytes| match Operation::decode(bytes) {
            Ok(Operation::Signed(signed)) if signed.verify_signature(&network_id) => {
                Some((signed, transaction.height))
            }
            _ => None,
        })
    })
}

/// Returns the height and segment count of each checkpoint, admitted or not, in chain order.
fn list_checkpoints(chain: &Chain) -> Vec<(BaseHeight, u64)> {
    let checkpoints = chain.list_transactions().iter().filter_map(|transaction| {
        let Some(Tag::Checkpoint(checkpoint)) = &transaction.tag else { return None };
        Some((transaction.height, checkpoint.certified_header.header.segment_count))
    });
    checkpoints.collect()
}
