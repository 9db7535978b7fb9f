//! Applications for a seat.

use alloc::vec::Vec;

use tovana_protocol::registry::WatcherKind;
use tovana_protocol::{Address, Application, MAX_COSIGNING_WATCHERS, Role, RootProof, Signature};
use tovana_state::Store;

use super::membership::{check_endpoint, check_limit};
use crate::storage::{CLAIM_ROOTS, MEMBER_LIST, MEMBERS, MUSIG_KEYS, SEATS};
use crate::{
    EntryKind, Event, Host, Ledger, LedgerError, MemberRecord, MemberStatus, Pool, Queries, Seats,
};

/// The most operators that may wait for a seat.
pub const MAX_QUEUE_LENGTH: usize = 64;

pub(crate) fn insert_member(store: &mut impl Store, record: &MemberRecord) {
    let member = &record.member;
    MEMBERS.set(store, &member.address, record);
    MEMBER_LIST.push_back(store, (), member.address);
    CLAIM_ROOTS.set(store, &member.claim_root, &member.address);
    MUSIG_KEYS.set(store, &member.musig_key, &());
}

impl<S: Store, H: Host> Ledger<'_, S, H> {
    pub(crate) fn queue_member(
        &mut self,
        sender: Address,
        application: &Application,
        proofs: Option<(&Signature, &RootProof)>,
    ) -> Result<(), LedgerError> {
        let member = &application.member;
        let (key_proof, root_proof) = proofs.unzip();
        self.check_application(&sender, application, key_proof)?;
        let mut seats = SEATS.get(self.store);
        match member.role {
            Role::Operator => {
                check_limit("queued operators", seats.queued_operators.len(), MAX_QUEUE_LENGTH)?;
                if self.config.rules.verifies_applicants() {
                    self.check_operator_approvals(application, &seats)?;
                }
                seats.queued_operators.push(sender);
            }
            Role::CosigningWatcher => {
                if self.config.rules.has_watcher_registry() {
                    self.check_registered(&sender, WatcherKind::Cosigning)?;
                } else {
                    self.check_watcher_approvals(application, &seats)?;
                }
                seats.queued_watchers.push(sender);
            }
        }
        // This follows the approvals, whose bytes pay for the verification.
        if root_proof.is_some_and(|it| !member.verify_root_proof(&self.config.network_id, it)) {
            return Err(LedgerError::InvalidApplication(
                "root_proof does not show that the holder of claim_key owns claim_root",
            ));
        }
        let stake = self.config.parameters.get_stake(member.role);
        self.debit_account(&sender, stake, Pool::Stakes, EntryKind::Stake)?;

        SEATS.set(self.store, &seats);
        let (status, endpoint) = (MemberStatus::Queued, application.endpoint.clone());
        let record = MemberRecord {
            stake,
            endpoint: Some(endpoint.clone()),
            ..MemberRecord::new(member.clone(), status)
        };
        insert_member(self.store, &record);
        self.host.emit_event(Event::MemberStatusChanged { address: sender, status });
        self.host.emit_event(Event::EndpointAnnounced { address: sender, endpoint });
        Ok(())
    }

    fn check_application(
        &self,
        sender: &Address,
        application: &Application,
        key_proof: Option<&Signature>,
    ) -> Result<(), LedgerError> {
        let member = &application.member;
        self.check_newcomer(sender)?;
        check_endpoint(&application.endpoint)?;
        let is_verified = self.config.rules.verifies_applicants();
        let is_valid_proof = |proof| member.verify_key_proof(&self.config.network_id, proof);
        let reason = if member.address != *sender {
            "member.address is not the sender"
        } else if MUSIG_KEYS.contains(self.store, &member.musig_key) {
            "musig_key belongs to another member"
        } else if CLAIM_ROOTS.contains(self.store, &member.claim_root) {
            "claim_root belongs to another member"
        } else if self.store.has_false_claim(&member.claim_root) {
            "a false claim was made under claim_root"
        } else if is_verified && !key_proof.is_some_and(is_valid_proof) {
            "key_proof is missing, or is not a signature by musig_key"
        } else if !is_verified && member.role == Role::Operator && !application.approvals.is_empty()
        {
            "an operator takes no approvals"
        } else {
            return Ok(());
        };
        Err(LedgerError::InvalidApplication(reason))
    }

    pub(super) fn check_newcomer(&self, address: &Address) -> Result<(), LedgerError> {
        let is_known = MEMBERS.contains(self.store, address)
            || self.store.get_standing_watcher(address).is_some();
        (!is_known).then_some(()).ok_or(LedgerError::AlreadyMember(*address))
    }

    fn check_watcher_approvals(
        &mut self,
        application: &Application,
        seats: &Seats,
    ) -> Result<(), LedgerError> {
        let watcher_count = seats.cosigning_watchers.len() + seats.queued_watchers.len();
        check_limit("cosigning watchers", watcher_count, MAX_COSIGNING_WATCHERS)?;
        let height = self.store.get_imported_height();
        let roster = super::seats::build_roster(self.store, &self.config.parameters, seats, height);
        let signers: Vec<_> = application.approvals.iter().map(|(signer, _)| *signer).collect();
        match roster.check_signers(&signers) {
            // With no live watcher left, the operators alone must be able to add one.
            Ok(()) | Err(LedgerError::NoWatcher) => {}
            Err(error) => return Err(error),
        }
        self.check_approval_signatures(application)
    }

    /// More than a third of the seated members must approve, so a stake alone buys no seat.
    fn check_operator_approvals(
        &mut self,
        application: &Application,
        seats: &Seats,
    ) -> Result<(), LedgerError> {
        let approvals = &application.approvals;
        if !approvals.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(LedgerError::UnorderedSigners);
        }
        let members = [seats.operators.as_slice(), &seats.cosigning_watchers].concat();
        if let Some((signer, _)) = approvals.iter().find(|(signer, _)| !members.contains(signer)) {
            return Err(LedgerError::UnknownSigner(*signer));
        }
        if 3 * approvals.len() <= members.len() {
            return Err(LedgerError::InvalidApplication("at most a third of the members approve"));
        }
        self.check_approval_signatures(application)
    }

    fn check_approval_signatures(&mut self, application: &Application) -> Result<(), LedgerError> {
        let digest = application.member.compute_approval_digest(&self.config.network_id);
        (application.approvals.iter())
            .try_for_each(|(signer, signature)| self.check_signature(signer, &digest, signature))
    }
}
