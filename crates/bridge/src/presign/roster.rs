//! The choice of signers: everyone, except operators that failed recently.

use std::collections::BTreeMap;
use std::time::Duration;

use tovana_protocol::{Address, BaseHeight, Member};

use super::{Fault, StartError};
use crate::signer_set::parse_musig_key;

/// A first timeout or refusal may be a restart. Each further one multiplies the exclusion by 4.
const FIRST_EXCLUSION: Duration = Duration::from_secs(2);
/// Also the exclusion for a proven fault, and the time after which a record is forgotten.
const MAX_EXCLUSION: Duration = Duration::from_secs(300);

/// Who may and who must sign a vault whose certificate names `base_height`.
#[derive(Clone, Debug)]
pub struct Roster {
    pub base_height: BaseHeight,
    pub operators: Vec<Member>,
    /// The fewest operators that the ledger accepts.
    pub quorum: usize,
    /// The cosigning watchers with a live lease. All must sign, and the first allocates indexes.
    pub watchers: Vec<Member>,
}

impl Roster {
    pub(super) fn get_max_faulty_count(&self) -> usize {
        self.operators.len().saturating_sub(self.quorum)
    }
}

#[derive(Default)]
pub(super) struct Exclusions {
    by_signer: BTreeMap<Address, Exclusion>,
    /// The start of the last attempt that succeeded.
    success_time: Duration,
}

struct Exclusion {
    duration: Duration,
    end_time: Duration,
}

impl Exclusions {
    pub fn record_fault(&mut self, fault: &Fault, now: Duration) {
        self.by_signer.retain(|_, exclusion| now < exclusion.end_time + MAX_EXCLUSION);
        let previous = self.by_signer.get(&fault.signer);
        let duration = match previous {
            _ if fault.kind.is_proven() => MAX_EXCLUSION,
            Some(exclusion) => (exclusion.duration * 4).min(MAX_EXCLUSION),
            None => FIRST_EXCLUSION,
        };
        self.by_signer.insert(fault.signer, Exclusion { duration, end_time: now + duration });
    }

    pub fn record_success(&mut self, start_time: Duration) {
        self.success_time = start_time;
    }

    /// Whether an exclusion has ended, and no attempt has succeeded since.
    pub fn has_returning_signer(&self, now: Duration) -> bool {
        let mut end_times = self.by_signer.values().map(|exclusion| exclusion.end_time);
        end_times.any(|end_time| self.success_time < end_time && end_time <= now)
    }

    /// Returns the signers in ascending order of address. If too few operators remain, it takes
    /// back those whose exclusion ends first. Only the faulty ones fail again and move to the
    /// back, so a quorum of correct operators is always found.
    pub fn select_signers(
        &self,
        roster: &Roster,
        now: Duration,
    ) -> Result<Vec<Member>, StartError> {
        let get_end_time = |member: &Member| {
            self.by_signer
                .get(&member.address)
                .map_or(Duration::ZERO, |exclusion| exclusion.end_time)
        };
        let has_valid_key = |member: &&Member| parse_musig_key(member).is_ok();
        let mut signers: Vec<_> = roster.operators.iter().filter(has_valid_key).cloned().collect();
        if signers.len() < roster.quorum {
            return Err(StartError::NoQuorum {
                operator_count: signers.len(),
                quorum: roster.quorum,
            });
        }
        signers.sort_by_key(get_end_time);
        let eligible_count = signers.partition_point(|member| get_end_time(member) <= now);
        signers.truncate(eligible_count.max(roster.quorum));
        signers.extend_from_slice(&roster.watchers);
        signers.sort_by_key(|member| member.address);
        Ok(signers)
    }
}
