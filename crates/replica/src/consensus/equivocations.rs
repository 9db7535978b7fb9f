//! Signed evidence of double votes, which anyone can verify.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;

use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::simplex::types::{self, Attributable, Nullify};
use commonware_cryptography::certificate::Attestation;
use commonware_cryptography::sha256;
use parking_lot::Mutex;
use tovana_ledger::MAX_REPORTED_EQUIVOCATIONS;
use tovana_protocol::{
    Address, Committee, Digest, Equivocation, FormatVersion, NetworkId, Proposal, Signature, Vote,
    decode,
};
use tovana_storage::{FileAccess, write_file_atomically};

use super::Scheme;
use super::activity::Activity;
use crate::error::may_be_transient;

type Notarize = types::Notarize<Scheme, sha256::Digest>;
type Finalize = types::Finalize<Scheme, sha256::Digest>;

/// More views than the engine accepts votes for.
const MAX_RECENT_VIEWS: usize = 256;

/// The equivocations of one view, by operator.
type ViewEvidence = BTreeMap<Address, Equivocation>;

pub struct EquivocationLog {
    network_id: NetworkId,
    /// By epoch and view: the evidence, and whether it has grown since it was last taken.
    recent: Mutex<BTreeMap<(u64, u64), (ViewEvidence, bool)>>,
    /// The first of each operator, so that a faulty one cannot grow the file.
    entries: Mutex<Vec<Equivocation>>,
    /// Locked for the whole of a write.
    path: Mutex<PathBuf>,
}

impl EquivocationLog {
    pub fn open(path: PathBuf, network_id: NetworkId) -> io::Result<Arc<Self>> {
        let decode_file = |bytes: Vec<u8>| decode(&bytes).map_err(io::Error::other);
        let entries = match std::fs::read(&path).and_then(decode_file) {
            Ok((FormatVersion::V1, entries)) => entries,
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            Err(error) if may_be_transient(&error) => return Err(error),
            Err(error) => {
                tracing::warn!(%error, "ignoring the corrupt file of equivocations");
                Vec::new()
            }
        };
        Ok(Arc::new(Self {
            network_id,
            recent: Mutex::default(),
            entries: Mutex::new(entries),
            path: path.into(),
        }))
    }

    pub fn list_entries(&self) -> Vec<Equivocation> {
        self.entries.lock().clone()
    }

    /// Returns the thread that saves the log, if `equivocation` is signed and new.
    pub(super) fn insert(self: &Arc<Self>, equivocation: Equivocation) -> Option<JoinHandle<()>> {
        let Equivocation { operator, epoch, view, votes } = equivocation;
        let is_signed = |(vote, signature): &(Vote, _)| {
            operator.verify_signature(&vote.build_message(&self.network_id, epoch, view), signature)
        };
        if !votes.iter().all(is_signed) {
            return None;
        }
        self.insert_recent(equivocation.clone());
        let mut entries = self.entries.lock();
        if entries.iter().any(|entry| entry.operator == operator) {
            return None;
        }
        entries.push(equivocation);
        let log = Arc::clone(self);
        Some(std::thread::spawn(move || log.save()))
    }

    /// Returns a report for each view with new evidence. The ledger decides which of them slash.
    pub fn take_reports(&self) -> Vec<Vec<Equivocation>> {
        let mut reports = Vec::new();
        for (evidence, is_new) in self.recent.lock().values_mut().filter(|(_, is_new)| *is_new) {
            *is_new = false;
            // Two overlapping reports cover the largest committee, and each has enough operators.
            let excess = evidence.len().saturating_sub(MAX_REPORTED_EQUIVOCATIONS);
            for start in BTreeSet::from([0, excess]) {
                let entries = evidence.values().skip(start).take(MAX_REPORTED_EQUIVOCATIONS);
                reports.push(entries.cloned().collect());
            }
        }
        reports
    }

    fn insert_recent(&self, equivocation: Equivocation) {
        let mut recent = self.recent.lock();
        let (evidence, is_new) = recent.entry((equivocation.epoch, equivocation.view)).or_default();
        let known = evidence.get(&equivocation.operator).map(Equivocation::is_double_finalize);
        if known < Some(equivocation.is_double_finalize()) {
            evidence.insert(equivocation.operator, equivocation);
            *is_new = true;
        }
        if recent.len() > MAX_RECENT_VIEWS {
            recent.pop_first();
        }
    }

    fn save(&self) {
        let (path, contents) = (self.path.lock(), (FormatVersion::V1, self.list_entries()));
        if let Err(error) = write_file_atomically(&path, FileAccess::Public, |file| {
            borsh::to_writer(file, &contents)
        }) {
            tracing::warn!(%error, "cannot save the file of equivocations");
        }
    }
}

/// The library keeps the two votes of a conflict private, and encodes them one after the other.
pub(super) fn to_equivocation(activity: &Activity, committee: &Committee) -> Option<Equivocation> {
    let convert_proposal = |proposal: &types::Proposal<sha256::Digest>| Proposal {
        parent_view: proposal.parent.get(),
        header_digest: Digest(proposal.payload.0),
    };
    let convert_notarize =
        |it: Notarize| (Vote::Notarize(convert_proposal(&it.proposal)), it.attestation);
    let convert_finalize =
        |it: Finalize| (Vote::Finalize(convert_proposal(&it.proposal)), it.attestation);
    let (signer, round, [first, second]) = match activity {
        Activity::ConflictingNotarize(votes) => {
            let (first, second) = <(Notarize, Notarize)>::decode(votes.encode()).ok()?;
            (votes.signer(), first.proposal.round, [first, second].map(convert_notarize))
        }
        Activity::ConflictingFinalize(votes) => {
            let (first, second) = <(Finalize, Finalize)>::decode(votes.encode()).ok()?;
            (votes.signer(), first.proposal.round, [first, second].map(convert_finalize))
        }
        Activity::NullifyFinalize(votes) => {
            let (first, second) = <(Nullify<Scheme>, Finalize)>::decode(votes.encode()).ok()?;
            (
                votes.signer(),
                first.round,
                [(Vote::Nullify, first.attestation), convert_finalize(second)],
            )
        }
        _ => return None,
    };
    let convert_signature = |(vote, attestation): (Vote, Attestation<Scheme>)| {
        Some((vote, Signature(attestation.signature.get()?.as_ref().try_into().ok()?)))
    };
    Some(Equivocation {
        operator: *committee.get_operators().get(signer.get() as usize)?,
        epoch: round.epoch().get(),
        view: round.view().get(),
        votes: [convert_signature(first)?, convert_signature(second)?],
    })
}

#[cfg(test)]
mod tests {
    use commonware_consensus::types::{Epoch, Round, View};
    use commonware_cryptography::Signer;
    use tovana_ledger::Queries;
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::{Era, Operation, Parameters, SecretKey, get_consensus_namespace};

    use super::*;
    use crate::consensus::convert::to_private_key;

    #[test]
    fn each_kind_of_conflict_is_kept_once_across_a_restart() {
        let (network_id, key) = (NetworkId([1; 32]), SecretKey::from_seed([2; 32]));
        let participants = vec![to_private_key(&key).public_key()].try_into().unwrap();
        let namespace = get_consensus_namespace(&network_id);
        let scheme = Scheme::signer(&namespace, participants, to_private_key(&key)).unwrap();
        let round = Round::new(Epoch::new(3), View::new(300));
        let build_proposal =
            |byte| types::Proposal::new(round, View::new(200), sha256::Digest([byte; 32]));
        let sign_notarize = |byte| Notarize::sign(&scheme, build_proposal(byte)).unwrap();
        let sign_finalize = |byte| Finalize::sign(&scheme, build_proposal(byte)).unwrap();
        let nullify = Nullify::sign::<sha256::Digest>(&scheme, round).unwrap();
        for activity in [
            Activity::ConflictingNotarize(types::ConflictingNotarize::new(
                sign_notarize(4),
                sign_notarize(5),
            )),
            Activity::ConflictingFinalize(types::ConflictingFinalize::new(
                sign_finalize(4),
                sign_finalize(5),
            )),
            Activity::NullifyFinalize(types::NullifyFinalize::new(nullify, sign_finalize(4))),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let open_log =
                || EquivocationLog::open(directory.path().join("log"), network_id).unwrap();
            let (log, committee) = (open_log(), Committee::from_iter([key.get_address()]));
            let equivocation = to_equivocation(&activity, &committee).unwrap();
            assert!(log.insert(Equivocation { view: 301, ..equivocation.clone() }).is_none());
            log.insert(equivocation.clone()).unwrap().join().unwrap();
            assert!(log.insert(equivocation.clone()).is_none());
            assert_eq!(open_log().list_entries(), [equivocation]);
        }
    }

    #[test]
    fn reports_slash_all_who_equivocate_in_one_view_whatever_they_did_before() {
        let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 40, 1);
        let (directory, network_id) = (tempfile::tempdir().unwrap(), network.config.network_id);
        let log = EquivocationLog::open(directory.path().join("log"), network_id).unwrap();
        let finalize = Vote::Finalize(Proposal { parent_view: 0, header_digest: Digest::ZERO });
        for (view, operator_count, expected) in [(1, 13, 0), (2, 13, 0), (3, 35, 35)] {
            for key in (0..operator_count).map(|index| Actor::Operator(index).derive_key()) {
                let votes = [Vote::Nullify, finalize].map(|vote| {
                    (vote, key.sign_message(&vote.build_message(&network_id, 0, view)))
                });
                let equivocation =
                    Equivocation { operator: key.get_address(), epoch: 0, view, votes };
                log.insert(equivocation).map(JoinHandle::join);
            }
            for report in log.take_reports() {
                let _ = network.execute_operation(&Operation::ReportEquivocation(report));
            }
            let slashed_count = network.state.list_members().filter(|it| !it.has_seat()).count();
            assert_eq!((slashed_count, log.take_reports()), (expected, Vec::new()));
        }
    }
}
