//! Slashing for two conflicting votes.

use tovana_protocol::{Equivocation, Role, Vote};

use super::members::Status;
use super::{Model, RuleResult, require};
use crate::check::votes::verify_equivocation;

const MAX_REPORTED_EQUIVOCATIONS: usize = 32;

impl Model<'_> {
    pub(super) fn slash_equivocators(&mut self, evidence: &[Equivocation]) -> RuleResult {
        require(evidence.len() <= MAX_REPORTED_EQUIVOCATIONS, "limit_reached")?;
        require(
            evidence.is_sorted_by(|left, right| left.operator < right.operator),
            "unordered_signers",
        )?;
        let (committee, mut voter_count) = (self.get_committee().get_operators(), 0);
        for entry in evidence {
            let claimant = self.members.claimants.get(&entry.operator);
            let operator =
                claimant.filter(|it| it.member.role == Role::Operator).ok_or("not_a_member")?;
            let is_same_view = (entry.epoch, entry.view) == (evidence[0].epoch, evidence[0].view);
            let is_proved = entry.view > 0 && verify_equivocation(&self.network_id, entry);
            require(is_same_view && is_proved, "no_equivocation")?;
            voter_count += usize::from(operator.stake > 0 || committee.contains(&entry.operator));
        }
        let current_count = evidence.iter().filter(|it| committee.contains(&it.operator)).count();
        let is_guilty = |entry: &&Equivocation| {
            self.members.claimants[&entry.operator].status != Status::Slashed
                && (3 * current_count >= committee.len()
                    || 3 * voter_count >= self.seats.seat_count
                    || entry.votes.iter().all(|(vote, _)| matches!(vote, Vote::Finalize(_))))
        };
        let guilty: Vec<_> =
            evidence.iter().filter(is_guilty).map(|entry| entry.operator).collect();
        require(!guilty.is_empty(), "no_equivocation")?;
        for operator in guilty {
            self.equivocators.insert(operator);
            self.slash_member(operator);
        }
        Ok(())
    }
}
