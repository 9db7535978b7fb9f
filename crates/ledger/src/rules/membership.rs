//! Members' operations: leaving, endpoints, heartbeats and lease renewals.

use tovana_protocol::base::LeaseRenewal;
use tovana_protocol::{Address, BaseHeight, Endpoint, MAX_ENDPOINT_BYTES, Role};
use tovana_state::Store;

use crate::storage::{ANNOUNCEMENT_COUNTS, MEMBERS, POSTED_HEARTBEATS, SEATS};
use crate::{Event, Host, Ledger, LedgerError, MemberRecord, MemberStatus, Queries};

const MAX_ANNOUNCEMENTS_PER_HEIGHT: usize = 4;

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
        let height = self.store.get_imported_height();
        let previous = ANNOUNCEMENT_COUNTS.get(self.store, &address).filter(|it| it.0 == height);
        let count = previous.map_or(0, |(_, count)| count);
        check_limit("announcements at this height", count.into(), MAX_ANNOUNCEMENTS_PER_HEIGHT)?;
        let set_endpoint = |record: &mut MemberRecord| record.endpoint = Some(endpoint.clone());
        if MEMBERS.update(self.store, &address, set_endpoint).is_none() {
            self.update_standing_watcher(&address, |watcher| watcher.endpoint = endpoint.clone())?;
        }
        if self.config.rules.limits_announcements() {
            ANNOUNCEMENT_COUNTS.set(self.store, &address, &(height, count + 1));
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
            && self.advance_last_seen(record, renewal, height).is_ok()
            && self.config.rules.protects_incumbents()
        {
            POSTED_HEARTBEATS.set(self.store, &renewal.watcher, &height);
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
