//! Slashing for two conflicting votes.

use tovana_protocol::{Equivocation, Role};

use super::members::Status;
use super::{Model, RuleResult, require};
use crate::check::votes::verify_equivocation;

impl Model<'_> {
    pub(super) fn slash_equivocator(&mut self, evidence: &Equivocation) -> RuleResult {
        let claimant = self.members.claimants.get(&evidence.operator);
        let operator =
            claimant.filter(|it| it.member.role == Role::Operator).ok_or("not_a_member")?;
        require(operator.status != Status::Slashed, "wrong_status")?;
        require(verify_equivocation(&self.network_id, evidence), "no_equivocation")?;
        self.equivocators.insert(evidence.operator);
        self.slash_member(evidence.operator);
        Ok(())
    }
}
