//! Slashing for double votes.
//!
//! An honest operator cannot tell a restored disk from an intact one, and may then contradict a
//! vote that it has lost. So a double vote costs the stake only if the tolerated faults cannot
//! explain it: both votes finalize, or more than a third of the operators voted twice in one view.

use alloc::vec::Vec;

use tovana_protocol::base::Takeover;
use tovana_protocol::{Amount, Equivocation, MAX_OPERATORS, Role};
use tovana_state::Store;

use super::membership::check_limit;
use crate::{Host, Ledger, LedgerError, MemberStatus, Queries};

/// More than a third of the largest committee. Further reports can name the other operators.
pub const MAX_REPORTED_EQUIVOCATIONS: usize = MAX_OPERATORS / 2;

impl<S: Store, H: Host> Ledger<'_, S, H> {
    /// `evidence` is of one view, in ascending order of operator.
    pub(crate) fn slash_equivocators(
        &mut self,
        evidence: &[Equivocation],
    ) -> Result<(), LedgerError> {
        let (first, others) = evidence.split_first().ok_or(LedgerError::NoEquivocation)?;
        check_limit("equivocations", others.len(), MAX_REPORTED_EQUIVOCATIONS)?;
        if !evidence.is_sorted_by(|left, right| left.operator < right.operator) {
            return Err(LedgerError::UnorderedSigners);
        }
        let committee = self.store.get_committee();
        let (mut suspects, mut committee_count, mut staked_count) = (Vec::new(), 0, 0);
        for entry @ Equivocation { operator, epoch, view, votes } in evidence {
            let record = (self.store.get_member(operator))
                .filter(|record| record.member.role == Role::Operator)
                .ok_or(LedgerError::NotAMember(*operator))?;
            // An operator signs each takeover that becomes due, of which only one is admitted.
            let is_conflict = *view != Takeover::VIEW && votes[0].0.conflicts_with(&votes[1].0);
            if !is_conflict || (*epoch, *view) != (first.epoch, first.view) {
                return Err(LedgerError::NoEquivocation);
            }
            let is_in_committee = committee.get_operators().contains(operator);
            committee_count += usize::from(is_in_committee);
            // A former operator with no stake could otherwise add to the count at no cost.
            staked_count += u32::from(is_in_committee || record.stake > Amount::ZERO);
            suspects.extend((record.status != MemberStatus::Slashed).then_some(entry));
        }
        // Former operators count against all seats. Otherwise faulty operators could lower the
        // threshold by leaving.
        if 3 * committee_count < committee.get_operators().len()
            && 3 * staked_count < self.config.seat_count
        {
            suspects.retain(|entry| entry.is_double_finalize());
        }
        if suspects.is_empty() {
            return Err(LedgerError::NoEquivocation);
        }
        evidence.iter().try_for_each(|entry| self.check_vote_signatures(entry))?;
        self.slash_members(&suspects.iter().map(|entry| entry.operator).collect::<Vec<_>>());
        Ok(())
    }

    fn check_vote_signatures(&mut self, evidence: &Equivocation) -> Result<(), LedgerError> {
        let &Equivocation { operator, epoch, view, ref votes } = evidence;
        let is_signed = votes.iter().all(|(vote, signature)| {
            let message = vote.build_message(&self.config.network_id, epoch, view);
            self.host.verify_signature(&operator, &message, signature)
        });
        is_signed.then_some(()).ok_or(LedgerError::InvalidSignature(operator))
    }
}
