//! Signed evidence of double votes, which anyone can verify.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;

use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::simplex::types::{self, Attributable, Nullify};
use commonware_cryptography::certificate::Attestation;
use commonware_cryptography::sha256;
use parking_lot::Mutex;
use tovana_protocol::{
    Committee, Digest, Equivocation, FormatVersion, NetworkId, Proposal, Signature, Vote, decode,
};
use tovana_storage::{FileAccess, write_file_atomically};

use super::Scheme;
use super::activity::Activity;

type Notarize = types::Notarize<Scheme, sha256::Digest>;
type Finalize = types::Finalize<Scheme, sha256::Digest>;

/// Holds the first equivocation of each operator, so that a faulty one cannot grow it.
pub struct EquivocationLog {
    network_id: NetworkId,
    entries: Mutex<Vec<Equivocation>>,
    /// Locked for the whole of a write.
    path: Mutex<PathBuf>,
}

impl EquivocationLog {
    pub fn open(path: PathBuf, network_id: NetworkId) -> Arc<Self> {
        let decode_file = |bytes: Vec<u8>| decode(&bytes).map_err(io::Error::other);
        let entries = match std::fs::read(&path).and_then(decode_file) {
            Ok((FormatVersion::V1, entries)) => entries,
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            Err(error) => {
                tracing::warn!(%error, "ignoring the unreadable file of equivocations");
                Vec::new()
            }
        };
        Arc::new(Self { network_id, entries: Mutex::new(entries), path: path.into() })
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
        let mut entries = self.entries.lock();
        if entries.iter().any(|entry| entry.operator == operator) || !votes.iter().all(is_signed) {
            return None;
        }
        entries.push(equivocation);
        let log = Arc::clone(self);
        Some(std::thread::spawn(move || log.save()))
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
    use tovana_protocol::{SecretKey, get_consensus_namespace};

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
            let open_log = || EquivocationLog::open(directory.path().join("log"), network_id);
            let (log, committee) = (open_log(), Committee::from_iter([key.get_address()]));
            let equivocation = to_equivocation(&activity, &committee).unwrap();
            assert!(log.insert(Equivocation { view: 301, ..equivocation.clone() }).is_none());
            log.insert(equivocation.clone()).unwrap().join().unwrap();
            assert!(log.insert(equivocation.clone()).is_none());
            assert_eq!(open_log().list_entries(), [equivocation]);
        }
    }
}
