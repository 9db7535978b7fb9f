//! The effect of each tag. Every rule makes all of its checks before its first write.

use super::{
    Change, Entry, Lease, MAX_STANDING_WATCHERS, Registry, RegistryError, RegistryTag, Renewal,
    SignedChange, WatcherKind,
};
use crate::base::{TxOut, limit_signed_height};
use crate::{
    Address, Amount, BaseHeight, Committee, Digest, MAX_COSIGNING_WATCHERS, MAX_OPERATORS,
    MAX_VAULT_SIGNERS, NetworkId, Parameters, Signature,
};

/// The entrant, and every member that may have approved it.
const MAX_CHANGE_SIGNATURES: usize = MAX_VAULT_SIGNERS + 1;

/// The network, and the base block that contains a tag.
#[derive(Clone, Copy)]
pub struct TagContext<'a> {
    pub network_id: &'a NetworkId,
    pub parameters: &'a Parameters,
    pub standing_fee_per_block: Amount,
    pub height: BaseHeight,
}

impl RegistryTag {
    pub fn check_limits(&self) -> Result<(), RegistryError> {
        match self {
            Self::Renewal(_) => Ok(()),
            Self::Announcement(watchers) => check_length(watchers.len(), MAX_COSIGNING_WATCHERS),
            Self::Change(SignedChange { signatures, committee, .. }) => {
                check_length(signatures.len(), MAX_CHANGE_SIGNATURES)?;
                committee
                    .iter()
                    .try_for_each(|it| check_length(it.get_operators().len(), MAX_OPERATORS))
            }
        }
    }
}

impl Registry {
    /// Applies the tag of a transaction with these `outputs`. An error changes nothing.
    pub fn apply_tag(
        &mut self,
        context: &TagContext,
        tag: &RegistryTag,
        outputs: &[TxOut],
        mut verify_signature: impl FnMut(&Address, &[u8], &Signature) -> bool,
    ) -> Result<(), RegistryError> {
        if context.height <= self.start_height {
            return Err(RegistryError::NotStarted(self.start_height));
        }
        tag.check_limits()?;
        let burned = match outputs {
            [first, .., last] if *first == tag.get_marker().to_output(context.network_id) => {
                last.amount
            }
            _ => return Err(RegistryError::MissingMarker),
        };
        match tag {
            RegistryTag::Renewal(Renewal { watcher, lease, signature }) => {
                let digest = lease.compute_signed_digest(context.network_id);
                if !verify_signature(watcher, &digest.0, signature) {
                    return Err(RegistryError::MissingSignature(*watcher));
                }
                self.renew_lease(context, *watcher, *lease, burned)
            }
            RegistryTag::Announcement(watchers) => self.announce_silence(context, watchers),
            RegistryTag::Change(signed) => {
                let digest =
                    signed.change.compute_signed_digest(context.network_id, signed.revision);
                self.apply_change(context, signed, |address| {
                    let found = signed.signatures.iter().find(|(signer, _)| signer == address);
                    found.is_some_and(|(_, it)| verify_signature(address, &digest.0, it))
                })
            }
        }
    }

    fn renew_lease(
        &mut self,
        context: &TagContext,
        watcher: Address,
        signed: Lease,
        burned: Amount,
    ) -> Result<(), RegistryError> {
        let &TagContext { parameters, standing_fee_per_block, height, .. } = context;
        let lease = limit_signed_height(signed.height, height, parameters.confirmations)
            .map(|height| Lease { height, ..signed })
            .ok_or(RegistryError::FutureLease(signed.height))?;
        let expected =
            self.compute_lease_fee(parameters, standing_fee_per_block, &watcher, lease.height);
        if burned < expected {
            return Err(RegistryError::UnderpaidLease { actual: burned, expected });
        }
        let entrant = Entry::new(watcher, WatcherKind::Standing, height, lease);
        match self.entries.iter_mut().find(|entry| entry.address == watcher) {
            Some(entry) if lease.height > entry.lease.height => entry.lease = lease,
            None if entrant.has_live_lease(parameters, height) => {
                let is_standing = |entry: &Entry| entry.kind == WatcherKind::Standing;
                let is_active = |entry: &Entry| entry.is_active(parameters, height);
                let holders = self.list_entries().filter(|it| is_standing(it) && is_active(it));
                check_vacancy(holders.count(), MAX_STANDING_WATCHERS)?;
                self.entries.retain(|entry| !is_standing(entry) || is_active(entry));
                self.entries.push(entrant);
            }
            _ => return Err(RegistryError::StaleLease(signed.height)),
        }
        Ok(())
    }

    fn announce_silence(
        &mut self,
        context: &TagContext,
        watchers: &[Address],
    ) -> Result<(), RegistryError> {
        let mut result = Err(RegistryError::NothingToAnnounce);
        for entry in self.entries.iter_mut().filter(|entry| watchers.contains(&entry.address)) {
            if entry.is_announceable(context.parameters, context.height) {
                (entry.announcement_height, result) = (Some(context.height), Ok(()));
            }
        }
        result
    }

    fn apply_change(
        &mut self,
        &TagContext { parameters, height, .. }: &TagContext,
        signed: &SignedChange,
        mut has_signed: impl FnMut(&Address) -> bool,
    ) -> Result<(), RegistryError> {
        let (actual, expected) = (signed.revision, self.revision);
        if actual != expected {
            return Err(RegistryError::WrongRevision { actual, expected });
        }
        let (Change::Admit(author)
        | Change::Retire(author)
        | Change::PassOver { survivor: author }) = signed.change;
        if !has_signed(&author) {
            return Err(RegistryError::MissingSignature(author));
        }
        let mut next = Self { revision: self.revision + 1, ..self.clone() };
        next.entries.retain(|entry| match entry.kind {
            WatcherKind::Cosigning => !entry.is_overdue(parameters, height),
            WatcherKind::Retired => entry.is_active(parameters, height),
            WatcherKind::Standing => entry.address != author,
        });
        match signed.change {
            Change::Admit(_) => {
                let settled = self.get_last_committee().ok_or(RegistryError::LastWatcher)?;
                next.check_approvals(signed.committee.as_ref(), settled.committee, has_signed)?;
                next.admit_watcher(author, Lease { height, settled, is_terminated: false })?;
            }
            _ if !next.is_cosigning(&author) => return Err(RegistryError::NotCosigning(author)),
            Change::Retire(_) => {
                let leavers = next.entries.iter_mut().filter(|entry| entry.address == author);
                leavers.for_each(|entry| entry.kind = WatcherKind::Retired);
                if next.list_live_cosigning(parameters, height).next().is_none() {
                    return Err(RegistryError::LastWatcher);
                }
            }
            Change::PassOver { .. } => {
                if next.list_cosigning().count() == self.list_cosigning().count() {
                    return Err(RegistryError::NothingToPassOver);
                }
            }
        }
        *self = next;
        Ok(())
    }

    fn check_approvals(
        &self,
        committee: Option<&Committee>,
        expected_committee: Digest,
        mut has_signed: impl FnMut(&Address) -> bool,
    ) -> Result<(), RegistryError> {
        if self.list_cosigning().next().is_some() {
            let missing = self.list_cosigning().find(|entry| !has_signed(&entry.address));
            return missing.map_or(Ok(()), |it| Err(RegistryError::MissingSignature(it.address)));
        }
        let has_quorum = committee.is_some_and(|committee| {
            let operators = committee.get_operators();
            committee.compute_digest() == expected_committee
                && operators.iter().filter(|it| has_signed(it)).count() >= committee.get_quorum()
        });
        has_quorum.then_some(()).ok_or(RegistryError::NoQuorum(expected_committee))
    }

    /// Retired watchers share the slots of cosigning ones, so retiring never needs a vacancy.
    fn admit_watcher(&mut self, entrant: Address, lease: Lease) -> Result<(), RegistryError> {
        if self.get_entry(&entrant).is_some() {
            return Err(RegistryError::AlreadyAdmitted(entrant));
        }
        let holders = self.list_entries().filter(|entry| entry.kind != WatcherKind::Standing);
        check_vacancy(holders.count(), MAX_COSIGNING_WATCHERS)?;
        self.entries.push(Entry::new(entrant, WatcherKind::Cosigning, lease.height, lease));
        Ok(())
    }
}

fn check_length(count: usize, limit: usize) -> Result<(), RegistryError> {
    (1..=limit).contains(&count).then_some(()).ok_or(RegistryError::ListLength { count, limit })
}

fn check_vacancy(holder_count: usize, limit: usize) -> Result<(), RegistryError> {
    (holder_count < limit).then_some(()).ok_or(RegistryError::NoVacancy(limit))
}
