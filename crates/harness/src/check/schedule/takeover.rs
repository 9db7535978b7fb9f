//! Which committee may checkpoint, and when the ledger's committee replaces it.

use tovana_protocol::base::{Checkpoint, Takeover};
use tovana_protocol::{BaseHeight, Committee, Digest};
use tovana_signatures::verify_certificates;

use super::{Mode, Schedule};

impl Schedule {
    /// `named` is the digest of the committee that the previous header names.
    pub(super) fn is_authorized(&self, posted: &Checkpoint, named: Digest) -> bool {
        let (signers, certified) = (posted.committee.get_operators(), &posted.certified_header);
        let is_seated = self.find_election().is_none_or(|(_, elected)| {
            let operators = elected.get_operators();
            let elected_voters = certified.certificate.votes.iter().filter(|(index, _)| {
                signers.get(usize::from(*index)).is_some_and(|voter| operators.contains(voter))
            });
            elected.compute_digest() == self.settled.next_committee
                || elected_voters.count() + elected.get_quorum() > operators.len()
        });
        posted.committee.compute_digest() == named
            && is_seated
            && Some(certified.header.epoch) > self.takeover_epoch
    }

    pub(super) fn admit_takeover(&mut self, posted: &Takeover) -> Option<()> {
        let ((boundary, elected), certified) = (self.find_election()?, &posted.certified_header);
        let header = &certified.header;
        let is_admissible = matches!(self.mode, Mode::Forced { .. })
            && self.step.forced_height.next() == self.height
            && self.pending.is_empty()
            && posted.committee == *elected
            && header.next_committee == elected.compute_digest()
            && header.next_committee != self.settled.next_committee
            && header.log_root == self.settled.log.compute_root()
            && (header.epoch, certified.certificate.view) == (boundary.0.into(), 0);
        is_admissible.then_some(())?;
        verify_certificates([certified], &self.network_id, elected).ok()?;
        self.takeover_heights.push(self.height);
        (self.settled.next_committee, self.takeover_epoch) =
            (header.next_committee, Some(header.epoch));
        Some(())
    }

    fn find_election(&self) -> Option<(&BaseHeight, &Committee)> {
        self.elected_committees.range(..=self.step.forced_height).next_back()
    }
}
