//! Which claims are true: those whose vault a successful Redeem had assigned, and settled, in time.

use std::collections::HashMap;

use tovana_protocol::base::{OutPoint, Tag};
use tovana_protocol::{Action, BaseHeight, Operation, SignedAction, VaultIndex};

use super::{Chain, Claim, Evidence};
use crate::audit::LedgerAudit;

/// For each claim root and vault, the earliest base height at which its Redeem can have settled.
pub(super) struct Redemptions(HashMap<(OutPoint, VaultIndex), BaseHeight>);

impl Redemptions {
    pub fn collect(evidence: &Evidence, chain: &Chain, ledger: &LedgerAudit) -> Self {
        let network_id = evidence.network.as_ref().map(|it| it.genesis.compute_network_id());
        let posted = list_posted_actions(chain).filter(|(signed, height)| {
            matches!(signed.action, Action::Redeem { .. })
                && network_id.is_none_or(|network_id| signed.verify_signature(&network_id))
                && (*height > ledger.totals.base_height || has_taken_nonce(signed, ledger))
        });
        // Forced progress executes a posted operation with no checkpoint.
        let posted = posted.map(|(signed, height)| (signed, height.next()));

        let (checkpoints, window) =
            (list_checkpoints(chain), evidence.get_parameters().availability_window);
        let logged = ledger.member_actions.iter().filter_map(|signed| {
            let id = Operation::from(signed.clone()).compute_id();
            let segment_index = ledger.action_segments.get(&id).copied().unwrap_or(0);
            let (height, _) = checkpoints.iter().find(|(_, count)| *count > segment_index)?;
            Some((signed.clone(), height.add_blocks(window)))
        });

        let mut heights = HashMap::new();
        for (signed, height) in posted.chain(logged) {
            let member = ledger.members.iter().find(|member| member.address == signed.sender);
            if let (Some(member), Action::Redeem { vault_indexes }) = (member, signed.action) {
                for index in vault_indexes {
                    let earliest = heights.entry((member.claim_root, index)).or_insert(height);
                    *earliest = height.min(*earliest);
                }
            }
        }
        Self(heights)
    }

    pub fn is_true(&self, claim: &Claim) -> bool {
        let settled_height = self.0.get(&(claim.claim_root, claim.vault_index));
        settled_height.is_some_and(|height| *height <= claim.height)
    }
}

/// An action that fails leaves its nonce unused, or to another action.
fn has_taken_nonce(posted: &SignedAction, ledger: &LedgerAudit) -> bool {
    let is_rival = |logged: &SignedAction| {
        (logged.sender, logged.nonce) == (posted.sender, posted.nonce)
            && logged.action != posted.action
    };
    ledger.member_nonces.get(&posted.sender).is_none_or(|next_nonce| posted.nonce < *next_nonce)
        && !ledger.member_actions.iter().any(is_rival)
}

pub(super) fn list_posted_actions(
    chain: &Chain,
) -> impl Iterator<Item = (SignedAction, BaseHeight)> {
    chain.list_transactions().iter().flat_map(|transaction| {
        let operations = match &transaction.tag {
            Some(Tag::Operations(operations)) => operations.as_slice(),
            _ => &[],
        };
        operations.iter().filter_map(|bytes| match Operation::decode(bytes) {
            Ok(Operation::Signed(signed)) => Some((signed, transaction.height)),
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
