//! Settlement's own records, which share a tree with its instance of the schedule.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_ledger::schedule;
use tovana_protocol::base::OutPoint;
use tovana_protocol::game::Verdict;
use tovana_protocol::{BaseHeight, Digest, Domain, VaultIndex};
use tovana_state::{Key, ReadStore};

use crate::BlockRecord;
use crate::metering::Usage;

/// A [`ChallengeRecord`] is under the game's verdict key, which has its own domain.
#[derive(BorshSerialize)]
pub(crate) enum RecordKey {
    FinalityKey,
    Block(BaseHeight),
    Claim { claim_root: OutPoint, vault_index: VaultIndex },
    FirstFalseClaim { claim_root: OutPoint },
    Usage,
}

impl RecordKey {
    pub fn to_key(&self) -> Key {
        Digest::hash_value(Domain::SettlementKey, self)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChallengeRecord {
    pub height: BaseHeight,
    pub verdict: Verdict,
}

/// Reads the records tree. No record of a block, Claim or Challenge changes once it is written.
pub trait Records: ReadStore + Sized {
    /// Returns the length of the log that no forced import can overtake any more, after a finished
    /// height. It includes the executed part of a checkpoint that takes several heights.
    fn count_executed_segments(&self) -> u64 {
        let usage: Usage = self.get(&RecordKey::Usage.to_key()).unwrap_or_default();
        usage.get_next_segment().max(schedule::get_progress(self).segment_count)
    }

    fn get_block(&self, height: BaseHeight) -> Option<BlockRecord> {
        self.get(&RecordKey::Block(height).to_key())
    }

    /// Returns whether a Claim was true, and `None` if there has been no such Claim.
    fn get_claim_verdict(&self, claim_root: &OutPoint, vault_index: VaultIndex) -> Option<bool> {
        self.get(&RecordKey::Claim { claim_root: *claim_root, vault_index }.to_key())
    }

    /// Returns the height of the claimant's first false Claim.
    fn get_first_false_claim(&self, claim_root: &OutPoint) -> Option<BaseHeight> {
        self.get(&RecordKey::FirstFalseClaim { claim_root: *claim_root }.to_key())
    }

    /// Takes the result of [`compute_verdict_key`](tovana_protocol::game::compute_verdict_key).
    fn get_challenge(&self, verdict_key: &Digest) -> Option<ChallengeRecord> {
        self.get(verdict_key)
    }
}

impl<S: ReadStore> Records for S {}
