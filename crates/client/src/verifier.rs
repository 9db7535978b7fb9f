//! Verification of side ledger proofs against the genesis alone.
//!
//! The last header of a committee names the next committee, so the genesis and the chain of
//! [`CommitteeChange`]s determine who must have certified the header at any height.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tovana_ledger::{Rules, get_account_key};
use tovana_protocol::registry::SettledCommittee;
use tovana_protocol::{
    Address, CertificateError, CertifiedHeader, Committee, Digest, Genesis, NetworkId, OperationId,
    Receipt, ReceiptError, SideHeight, StateCommitment,
};

use crate::api::{Account, AccountProof, CommitteeChange, CustodyError, StateProof};

const MAX_CACHED_HEADERS: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerificationError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
    #[error(transparent)]
    Custody(#[from] CustodyError),
    #[error(transparent)]
    Path(#[from] tovana_state::ProofError),
    #[error("the header at height {height} names committee {expected}, not {actual}")]
    CommitteeMismatch { height: SideHeight, expected: Digest, actual: Digest },
    #[error("committee {0} took over with the votes of at most a third of its predecessor")]
    UntrustedTakeover(Digest),
    #[error("the header at height {0} follows no settled committee that a watcher signed")]
    RetiredCommittee(SideHeight),
    #[error(
        "not every live cosigning watcher confirms the takeover by committee {committee} at height \
         {height}"
    )]
    UnconfirmedTakeover { height: SideHeight, committee: Digest },
    #[error("the header names state root {expected}, not {actual}")]
    StateRootMismatch { expected: Digest, actual: Digest },
}

/// A receipt with everything that verifying it needs, besides the genesis.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OfflineReceipt {
    pub receipt: Receipt,
    /// Oldest first.
    #[serde(default)]
    pub committee_changes: Vec<CommitteeChange>,
}

pub struct Verifier {
    network_id: NetworkId,
    genesis_committee: Committee,
    accepts_takeovers: bool,
    changes: RwLock<BTreeMap<SideHeight, CommitteeChange>>,
    trusted_committees: RwLock<BTreeSet<Digest>>,
    /// Each cosigning watcher with the digest of a takeover header that it has listed.
    confirmed_takeovers: RwLock<BTreeSet<(Address, Digest)>>,
    /// By live cosigning watcher. Empty until the watcher registry has been read.
    settled_committees: RwLock<Vec<(Address, SettledCommittee)>>,
    /// Newest first. A block's receipts share a header, so its votes are checked once.
    verified_headers: Mutex<VecDeque<Arc<CertifiedHeader>>>,
    /// Newest first. Valid certificates that failed the check against the watchers' statements.
    refused_headers: Mutex<VecDeque<(CertifiedHeader, Committee)>>,
    newest_height: AtomicU64,
}

impl Verifier {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            network_id: genesis.compute_network_id(),
            genesis_committee: genesis.get_committee(),
            accepts_takeovers: Rules::from_genesis(genesis).lets_ledger_committee_resume(),
            changes: RwLock::default(),
            trusted_committees: RwLock::default(),
            confirmed_takeovers: RwLock::default(),
            settled_committees: RwLock::default(),
            verified_headers: Mutex::default(),
            refused_headers: Mutex::default(),
            newest_height: AtomicU64::new(0),
        }
    }

    pub fn get_network_id(&self) -> &NetworkId {
        &self.network_id
    }

    /// Returns the newest known committee at `height`, and the height at which it starts.
    pub fn get_committee(&self, height: SideHeight) -> (SideHeight, Committee) {
        match self.changes.read().range(..height).next_back() {
            Some((last_height, change)) => (last_height.next(), change.next_committee.clone()),
            None => (SideHeight(0), self.genesis_committee.clone()),
        }
    }

    /// The highest verified height, or the first of the newest known committee if that is higher.
    pub fn get_newest_height(&self) -> SideHeight {
        SideHeight(self.newest_height.load(Ordering::Relaxed))
    }

    /// Returns the highest of the recently verified headers.
    pub fn get_newest_header(&self) -> Option<Arc<CertifiedHeader>> {
        self.verified_headers.lock().iter().max_by_key(|it| it.header.height).cloned()
    }

    /// Lists the verified changes, oldest first, for a later verifier to apply.
    pub fn list_changes(&self) -> Vec<CommitteeChange> {
        self.changes.read().values().cloned().collect()
    }

    /// Ignores a change that precedes the newest verified committee, with which retired operators
    /// could replace their successors.
    pub fn apply_change(&self, change: CommitteeChange) -> Result<(), VerificationError> {
        let header = &change.certified_header.header;
        let (height, expected) = (header.height, header.next_committee);
        let actual = change.next_committee.compute_digest();
        if actual != expected {
            return Err(VerificationError::CommitteeMismatch { height, expected, actual });
        }
        // The lock keeps the changes constant while a header or another change is verified.
        let _exclusive = self.verified_headers.lock();
        // A header after an unknown change verifies if its voters have kept their indexes.
        let (first_height, _) = self.get_committee(self.get_newest_height());
        if height < first_height {
            return Ok(());
        }
        let (_, committee) = self.get_committee(height);
        if self.accepts_takeovers && change.certified_header.is_takeover() {
            // Each open request repeats the takeover until a later header is verified.
            if self.changes.read().get(&height) != Some(&change) {
                self.verify_takeover(&change, &committee)?;
            }
        } else {
            change.certified_header.verify(&self.network_id, &committee)?;
            if committee == change.next_committee {
                return Ok(());
            }
            self.newest_height.fetch_max(height.next().0, Ordering::Relaxed);
        }
        // A later takeover was verified against a predecessor that it no longer has.
        let mut changes = self.changes.write();
        changes.split_off(&height);
        changes.insert(height, change);
        Ok(())
    }

    /// Accepts a takeover by the committee with `digest`, whoever preceded it. That is needed after
    /// two thirds of the operators were slashed. Whoever supplies the digest can forge receipts,
    /// so the watchers' statements do not.
    pub fn trust_committee(&self, digest: Digest) {
        self.trusted_committees.write().insert(digest);
    }

    pub(crate) fn confirm_takeover(&self, watcher: Address, listed: &CommitteeChange) {
        let digest = listed.certified_header.header.compute_digest();
        let is_known = (self.changes.read().get(&listed.certified_header.header.height))
            .is_some_and(|known| known.certified_header.header.compute_digest() == digest);
        if is_known {
            self.confirmed_takeovers.write().insert((watcher, digest));
        }
    }

    /// Returns a verifier that knows no change, and trusts the same committees.
    pub(crate) fn copy_trust(&self, genesis: &Genesis) -> Self {
        let trusted_committees = self.trusted_committees.read().clone().into();
        Self { trusted_committees, ..Self::new(genesis) }
    }

    /// An honest operator votes only for the takeover that its own settlement has made due. The base
    /// ledger may never have admitted it, so it does not raise the newest height.
    fn verify_takeover(
        &self,
        CommitteeChange { certified_header, next_committee }: &CommitteeChange,
        previous: &Committee,
    ) -> Result<(), VerificationError> {
        let digest = next_committee.compute_digest();
        certified_header.verify(&self.network_id, next_committee)?;
        if !certified_header.has_honest_voter(next_committee, previous)
            && !self.trusted_committees.read().contains(&digest)
        {
            return Err(VerificationError::UntrustedTakeover(digest));
        }
        Ok(())
    }

    /// Returns the header with a valid certificate. If the header was verified before, that is
    /// the earlier certificate, and the given one is not checked.
    pub fn verify_header(
        &self,
        certified: &CertifiedHeader,
    ) -> Result<Arc<CertifiedHeader>, VerificationError> {
        // The lock is held throughout, so that concurrent callers do not repeat the check.
        let mut verified_headers = self.verified_headers.lock();
        if let Some(known) = verified_headers.iter().find(|known| known.header == certified.header)
        {
            return Ok(known.clone());
        }
        let committee = self.get_committee(certified.header.height).1;
        let mut refused_headers = self.refused_headers.lock();
        if !refused_headers.iter().any(|it| it.0 == *certified && it.1 == committee) {
            certified.verify(&self.network_id, &committee)?;
            if self.check_settled_committee(certified.header.height).is_err() {
                refused_headers.truncate(MAX_CACHED_HEADERS - 1);
                refused_headers.push_front((certified.clone(), committee));
            }
        }
        self.check_settled_committee(certified.header.height)?;
        self.newest_height.fetch_max(certified.header.height.0, Ordering::Relaxed);
        let certified = Arc::new(certified.clone());
        verified_headers.truncate(MAX_CACHED_HEADERS - 1);
        verified_headers.push_front(certified.clone());
        Ok(certified)
    }

    pub(crate) fn set_settled_committees(&self, statements: Vec<(Address, SettledCommittee)>) {
        *self.settled_committees.write() = statements;
        self.verified_headers
            .lock()
            .retain(|it| self.check_settled_committee(it.header.height).is_ok());
    }

    /// A retired committee can hide its last header, or sign one of its own time. Nodes prove
    /// everything under their newest header, so an older one than the settled state is refused.
    ///
    /// One watcher's statement is enough. Otherwise a single faulty watcher could make wallets
    /// refuse every receipt.
    fn check_settled_committee(&self, height: SideHeight) -> Result<(), VerificationError> {
        let statements = self.settled_committees.read().clone();
        if !statements.is_empty()
            && !statements.iter().any(|(_, statement)| self.follows_statement(height, statement))
        {
            return Err(VerificationError::RetiredCommittee(height));
        }
        self.check_takeovers(height)
    }

    fn follows_statement(&self, height: SideHeight, statement: &SettledCommittee) -> bool {
        let (_, known) = self.get_committee(height.min(statement.side_height.next()));
        height >= statement.side_height && known.compute_digest() == statement.committee
    }

    /// A third of a committee can sign a takeover that no base block holds, and only one watcher need
    /// be honest. So every live one must confirm the last takeover below `height`, or the user must.
    pub(crate) fn check_takeovers(&self, height: SideHeight) -> Result<(), VerificationError> {
        let last = (self.changes.read().range(..height))
            .rfind(|(_, change)| change.certified_header.is_takeover())
            .map(|(_, change)| change.certified_header.header.clone());
        let Some(takeover) = last else { return Ok(()) };
        let (digest, committee) = (takeover.compute_digest(), takeover.next_committee);
        let has_confirmed = |(watcher, statement): &(Address, SettledCommittee)| {
            (statement.side_height >= takeover.height && self.follows_statement(height, statement))
                || self.confirmed_takeovers.read().contains(&(*watcher, digest))
        };
        let statements = self.settled_committees.read();
        let is_confirmed = (!statements.is_empty() && statements.iter().all(has_confirmed))
            || self.trusted_committees.read().contains(&committee);
        let error = VerificationError::UnconfirmedTakeover { height: takeover.height, committee };
        is_confirmed.then_some(()).ok_or(error)
    }

    pub fn verify_state_proof(
        &self,
        id: OperationId,
        proof: &StateProof,
    ) -> Result<(), VerificationError> {
        self.verify_state(&proof.certified_header, &proof.state)?;
        Ok(proof.proof.verify(id, proof.state.log_root, proof.state.segment_count)?)
    }

    /// Does not check that the header is recent.
    pub fn verify_account_proof(
        &self,
        address: Address,
        proof: &AccountProof,
    ) -> Result<Account, VerificationError> {
        let value = self.verify_value(&get_account_key(&address), proof)?;
        let tovana_ledger::Account { balance, nonce } =
            value.and_then(tovana_ledger::Account::from_bytes).unwrap_or_default();
        let height = SideHeight(proof.certified_header.header.height.0.saturating_sub(1));
        Ok(Account { address, balance, nonce, height })
    }

    pub(crate) fn verify_value<'a>(
        &self,
        key: &Digest,
        proof: &'a AccountProof,
    ) -> Result<Option<&'a [u8]>, VerificationError> {
        self.verify_state(&proof.certified_header, &proof.state)?;
        Ok(proof.path.verify(&proof.state.tree_root, key)?)
    }

    fn verify_state(
        &self,
        certified: &CertifiedHeader,
        state: &StateCommitment,
    ) -> Result<(), VerificationError> {
        let expected = self.verify_header(certified)?.header.parent_state_root;
        let actual = state.compute_root();
        if actual != expected {
            return Err(VerificationError::StateRootMismatch { expected, actual });
        }
        Ok(())
    }

    pub fn export_receipt(&self, receipt: Receipt) -> OfflineReceipt {
        let changes = self.changes.read();
        let earlier_changes = changes.range(..receipt.certified_header.header.height);
        let committee_changes = earlier_changes.map(|(_, change)| change.clone()).collect();
        OfflineReceipt { receipt, committee_changes }
    }
}

impl OfflineReceipt {
    /// Refuses a receipt after a takeover, which needs [`Client::verify_offline_receipt`](crate::Client).
    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerificationError> {
        self.verify_with(&Verifier::new(genesis))
    }

    /// `verifier` must know no change.
    pub(crate) fn verify_with(&self, verifier: &Verifier) -> Result<(), VerificationError> {
        for change in &self.committee_changes {
            verifier.apply_change(change.clone())?;
        }
        let height = self.receipt.certified_header.header.height;
        self.receipt.verify(&verifier.network_id, &verifier.get_committee(height).1)?;
        verifier.check_takeovers(height)
    }
}
