//! What must hold in every schedule.

use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use futures::FutureExt;

use super::host::Host;
use super::{FAULTY_HOST, Schedule};
use crate::consensus::activity::Vote;
use crate::segment::Position;

impl Schedule<'_> {
    pub(super) fn check_honest_hosts(&self) {
        let faulty_operator = self.hosts[usize::from(FAULTY_HOST)].get_actor().get_address();
        for replica in self.list_honest_replicas() {
            if let Some(failure) = replica.wait_for_failure().now_or_never() {
                panic!("an honest replica failed: {failure}");
            }
            for evidence in replica.chain.equivocations.list_entries() {
                assert!(evidence.operator == faulty_operator, "an honest operator voted twice");
            }
        }
        for host in &self.hosts[..FAULTY_HOST.into()] {
            self.check_newest_vote(host);
        }
    }

    /// Every honest replica must have caught up.
    pub(super) fn check_receipts(&self) {
        for receipt in &*self.receipts.lock() {
            let (segment_index, index) =
                (receipt.proof.segment_proof.leaf_index, receipt.proof.operation_proof.leaf_index);
            for replica in self.list_honest_replicas() {
                let stored =
                    replica.chain.read_operation(Position::new(segment_index, index as usize));
                let is_ahead = segment_index >= replica.get_view().header.segment_count
                    && receipt.certified_header.header.view > replica.get_view().header.view;
                assert!(
                    is_ahead || stored.is_ok_and(|it| it == receipt.operation),
                    "a receipt is lost in segment {segment_index}"
                );
            }
        }
    }

    /// The last vote that any peer has received from `host` is on its disk.
    fn check_newest_vote(&self, host: &Host) -> Option<()> {
        let head = host.running.as_ref()?.replica.get_view();
        let index =
            head.committee.get_operators().binary_search(&host.get_actor().get_address()).ok()?;
        let (view, encoded) = (self.list_honest_replicas())
            .flat_map(|peer| {
                peer.participation.build_vote_report(&peer.get_view(), index as u32).recent_votes
            })
            .map(|encoded| (Vote::decode(encoded.clone()).unwrap().view().get(), encoded))
            .filter(|(view, _)| *view > head.header.view)
            .max()?;
        // The checksum of a page may split the signature, which ends the vote, in one half.
        let (halves, journal) = (&mut encoded.rchunks(32).take(2), host.read_journal());
        let is_stored = |half: &[u8]| {
            journal.iter().any(|(_, bytes)| memchr::memmem::find(bytes, half).is_some())
        };
        assert!(halves.any(is_stored), "a vote left before its sync in view {view}");
        Some(())
    }
}
