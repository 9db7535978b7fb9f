//! Members' operations: joining, leaving, endpoints, heartbeats and lease renewals.

use alloc::vec::Vec;

use tovana_protocol::base::LeaseRenewal;
use tovana_protocol::{
    Address, Application, BaseHeight, Endpoint, MAX_COSIGNING_WATCHERS, MAX_ENDPOINT_BYTES, Role,
};
use tovana_state::Store;

use crate::storage::{CLAIM_ROOTS, MEMBER_LIST, MEMBERS, MUSIG_KEYS, SEATS};
use crate::{Event, Host, Ledger, LedgerError, MemberRecord, MemberStatus, Pool, Queries, Seats};

/// The most operators that may wait for a seat.
pub const MAX_QUEUE_LENGTH: usize = 64;

pub(crate) fn insert_member(store: &mut impl Store, record: &MemberRecord) {
    let member = &record.member;
    MEMBERS.set(store, &member.address, record);
    MEMBER_LIST.push_back(store, (), member.address);
    CLAIM_ROOTS.set(store, &member.claim_root, &member.address);
    MUSIG_KEYS.set(store, &member.musig_key, &());
}

pub(super) fn check_endpoint(endpoint: &Endpoint) -> Result<(), LedgerError> {
    let is_valid = |text: &str| {
        (1..=MAX_ENDPOINT_BYTES).contains(&text.len())
            && text.bytes().all(|byte| byte.is_ascii_graphic())
    };
    let url = &endpoint.url;
    if !is_valid(url) || !(url.starts_with("http://") || url.starts_with("https://")) {
        return Err(LedgerError::InvalidEndpoint("url"));
    }
    if !endpoint.consensus_address.as_deref().is_none_or(is_valid) {
        return Err(LedgerError::InvalidEndpoint("consensus_address"));
    }
    Ok(())
}

pub(super) fn check_limit(
    list: &'static str,
    count: usize,
    limit: usize,
) -> Result<(), LedgerError> {
    (count < limit).then_some(()).ok_or(LedgerError::LimitReached { list, limit })
}

impl<S: Store, H: Host> Ledger<'_, S, H> {
    pub(crate) fn queue_member(
        &mut self,
        sender: Address,
        application: &Application,
    ) -> Result<(), LedgerError> {
        let member = &application.member;
        self.check_application(&sender, application)?;
        let mut seats = SEATS.get(self.store);
        match member.role {
            Role::Operator => {
                check_limit("queued operators", seats.queued_operators.len(), MAX_QUEUE_LENGTH)?;
                seats.queued_operators.push(sender);
            }
            Role::CosigningWatcher => {
                self.check_watcher_approvals(application, &seats)?;
                seats.queued_watchers.push(sender);
            }
        }
        let stake = self.config.parameters.get_stake(member.role);
        self.debit_account(&sender, stake, Pool::Stakes)?;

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
    ) -> Result<(), LedgerError> {
        let member = &application.member;
        self.check_newcomer(sender)?;
        check_endpoint(&application.endpoint)?;
        let reason = if member.address != *sender {
            "member.address is not the sender"
        } else if MUSIG_KEYS.contains(self.store, &member.musig_key) {
            "musig_key belongs to another member"
        } else if CLAIM_ROOTS.contains(self.store, &member.claim_root) {
            "claim_root belongs to another member"
        } else if self.store.has_false_claim(&member.claim_root) {
            "a false claim was made under claim_root"
        } else if member.role == Role::Operator && !application.approvals.is_empty() {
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
        let digest = application.member.compute_approval_digest(&self.config.network_id);
        (application.approvals.iter())
            .try_for_each(|(signer, signature)| self.check_signature(signer, &digest, signature))
    }

    pub(crate) fn give_notice(&mut self, address: Address) -> Result<(), LedgerError> {
        let Some(record) = self.store.get_member(&address) else {
            return self.give_standing_notice(address);
        };
        let status = match record.status {
            MemberStatus::Seated => MemberStatus::Leaving,
            MemberStatus::Queued => {
                SEATS.update(self.store, |seats| seats.remove(&address));
                MemberStatus::Left { height: self.store.get_imported_height() }
            }
            status => return Err(LedgerError::WrongStatus(status)),
        };
        self.set_member_status(record, status);
        Ok(())
    }

    pub(crate) fn announce_endpoint(
        &mut self,
        address: Address,
        endpoint: &Endpoint,
    ) -> Result<(), LedgerError> {
        check_endpoint(endpoint)?;
        let set_endpoint = |record: &mut MemberRecord| record.endpoint = Some(endpoint.clone());
        if MEMBERS.update(self.store, &address, set_endpoint).is_none() {
            self.update_standing_watcher(&address, |watcher| watcher.endpoint = endpoint.clone())?;
        }
        self.host.emit_event(Event::EndpointAnnounced { address, endpoint: endpoint.clone() });
        Ok(())
    }

    /// Operators only: a watcher's lease must follow from the base chain alone.
    pub(crate) fn record_heartbeat(&mut self, heartbeat: &LeaseRenewal) -> Result<(), LedgerError> {
        let (height, imported) = (heartbeat.height, self.store.get_imported_height());
        if height > imported {
            return Err(LedgerError::HeightNotImported { height, imported });
        }
        let record = (self.store.get_member(&heartbeat.watcher))
            .filter(|record| record.member.role == Role::Operator)
            .ok_or(LedgerError::NotAMember(heartbeat.watcher))?;
        self.advance_last_seen(record, heartbeat, height)
    }

    /// Also accepts an operator's renewal, as a heartbeat that no quorum can censor.
    pub(crate) fn renew_lease(&mut self, renewal: &LeaseRenewal, block_height: BaseHeight) {
        let confirmations = self.config.parameters.confirmations;
        if let Some(height) = renewal.get_effective_height(block_height, confirmations)
            && let Some(record) = self.store.get_member(&renewal.watcher)
        {
            // A stale or forged renewal is a no-op.
            let _ = self.advance_last_seen(record, renewal, height);
        }
    }

    fn advance_last_seen(
        &mut self,
        mut record: MemberRecord,
        renewal: &LeaseRenewal,
        height: BaseHeight,
    ) -> Result<(), LedgerError> {
        if !record.has_seat() {
            return Err(LedgerError::WrongStatus(record.status));
        }
        if height <= record.last_seen {
            return Err(LedgerError::StaleHeartbeat { height, last_seen: record.last_seen });
        }
        let digest = LeaseRenewal::compute_signed_digest(&self.config.network_id, renewal.height);
        self.check_signature(&renewal.watcher, &digest, &renewal.signature)?;
        record.last_seen = height;
        MEMBERS.set(self.store, &renewal.watcher, &record);
        Ok(())
    }

    pub(super) fn set_member_status(&mut self, record: MemberRecord, status: MemberStatus) {
        let address = record.member.address;
        MEMBERS.set(self.store, &address, &MemberRecord { status, ..record });
        self.host.emit_event(Event::MemberStatusChanged { address, status });
    }
}
