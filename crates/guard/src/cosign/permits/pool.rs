//! A watcher's unspent permits, and the cap on the vaults that depend on them. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};

use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::{Address, BaseHeight, PERMIT_LIFETIME_BLOCKS};

use super::registration::SignedDeposit;

/// For each coordinator, so that a faulty one cannot use up another's share.
pub const MAX_UNFUNDED_VAULTS: u32 = 1_024;
const UNKNOWN_COORDINATOR: Address = Address([0; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum PermitError {
    #[error("the coordinator would have {0} unfunded vaults; the limit is {MAX_UNFUNDED_VAULTS}")]
    OverCap(u32),
    #[error("the watcher has no free permit; its next ones are not final yet")]
    Exhausted,
    #[error("a deposit must spend exactly one of the coordinator's unused, unexpired permits")]
    NotAssigned,
}

#[derive(Default)]
pub(super) struct PermitPool {
    issuances: BTreeSet<Txid>,
    /// Oldest first. A restart forgets unsigned assignments, and this order spends those next.
    free: BTreeSet<(BaseHeight, OutPoint)>,
    assigned: BTreeMap<Address, Assignments>,
}

#[derive(Default)]
struct Assignments(BTreeMap<OutPoint, Assignment>);

struct Assignment {
    expiry_height: BaseHeight,
    /// The certified vaults whose deposits spend the permit, those of failed attempts included.
    vault_count: u32,
    signed_txid: Option<Txid>,
}

impl Assignment {
    fn can_sign(&self, txid: Option<Txid>, tip: BaseHeight) -> bool {
        tip < self.expiry_height && (self.signed_txid.is_none() || self.signed_txid == txid)
    }
}

impl Assignments {
    /// A permit with no vault counts as one, so the cap also bounds the permits.
    fn count_vaults(&self) -> u32 {
        self.0.values().map(|assignment| assignment.vault_count.max(1)).sum()
    }

    fn find_permit(
        &mut self,
        inputs: &[OutPoint],
        txid: Option<Txid>,
        tip: BaseHeight,
    ) -> Result<(OutPoint, &mut Assignment), PermitError> {
        let permits: Vec<_> = inputs.iter().filter(|input| self.0.contains_key(input)).collect();
        let [&permit] = permits[..] else { return Err(PermitError::NotAssigned) };
        let assignment = self.0.get_mut(&permit).filter(|it| it.can_sign(txid, tip));
        Ok((permit, assignment.ok_or(PermitError::NotAssigned)?))
    }
}

fn check_cap(vault_count: u32) -> Result<(), PermitError> {
    if vault_count <= MAX_UNFUNDED_VAULTS { Ok(()) } else { Err(PermitError::OverCap(vault_count)) }
}

impl PermitPool {
    /// Adds the unspent outputs of a final transaction, unless they were added before.
    pub fn add_issuance(&mut self, height: BaseHeight, txid: Txid, vouts: Vec<u32>) {
        if self.issuances.insert(txid) {
            let is_free = |it: &_| !self.assigned.values().any(|held| held.0.contains_key(it));
            let permits = vouts.into_iter().map(|vout| OutPoint { txid, vout }).filter(is_free);
            self.free.extend(permits.map(|permit| (height, permit)));
        }
    }

    pub fn restore_signed(&mut self, deposit: &SignedDeposit) {
        let SignedDeposit { coordinator, permit, expiry_height, vault_count, txid, .. } = *deposit;
        let assignment = Assignment { expiry_height, vault_count, signed_txid: Some(txid) };
        self.set_assignment(coordinator, permit, assignment);
    }

    /// Starts a lifetime for a permit of the registered deposit `txid`, if its record is lost.
    pub fn restore_registered(&mut self, permit: OutPoint, txid: Txid, tip: BaseHeight) {
        if !self.assigned.values().any(|held| held.0.contains_key(&permit)) {
            let expiry_height = tip.add_blocks(PERMIT_LIFETIME_BLOCKS);
            let assignment = Assignment { expiry_height, vault_count: 0, signed_txid: Some(txid) };
            self.set_assignment(UNKNOWN_COORDINATOR, permit, assignment);
        }
    }

    fn set_assignment(&mut self, coordinator: Address, permit: OutPoint, assignment: Assignment) {
        self.free.retain(|(_, free)| *free != permit);
        self.remove_spent(&permit);
        self.assigned.entry(coordinator).or_default().0.insert(permit, assignment);
    }

    /// Returns the coordinator's unsigned permits first, so that a failed attempt uses up none.
    pub fn assign_permits(
        &mut self,
        coordinator: Address,
        count: usize,
        tip: BaseHeight,
    ) -> Result<Vec<OutPoint>, PermitError> {
        let held = self.assigned.entry(coordinator).or_default();
        let unsigned = held.0.iter().filter(|(_, assignment)| assignment.can_sign(None, tip));
        let mut permits: Vec<_> = unsigned.map(|(permit, _)| *permit).take(count).collect();
        check_cap(held.count_vaults() + (count - permits.len()) as u32)?;
        let expiry_height = tip.add_blocks(PERMIT_LIFETIME_BLOCKS);
        while permits.len() < count {
            let (_, permit) = self.free.pop_first().ok_or(PermitError::Exhausted)?;
            held.0.insert(permit, Assignment { expiry_height, vault_count: 0, signed_txid: None });
            permits.push(permit);
        }
        Ok(permits)
    }

    /// Counts the vaults of a deposit that the watcher is about to certify.
    pub fn charge_vaults(
        &mut self,
        coordinator: Address,
        inputs: &[OutPoint],
        vault_count: u32,
        tip: BaseHeight,
    ) -> Result<(), PermitError> {
        let held = self.assigned.get_mut(&coordinator).ok_or(PermitError::NotAssigned)?;
        let total = held.count_vaults();
        let (_, assignment) = held.find_permit(inputs, None, tip)?;
        check_cap(total + vault_count - u32::from(assignment.vault_count == 0))?;
        assignment.vault_count += vault_count;
        Ok(())
    }

    /// Binds the permit among `inputs` to `txid`, and returns it with its expiry height. Only the
    /// first call restarts the lifetime.
    pub fn mark_signed(
        &mut self,
        coordinator: Address,
        inputs: &[OutPoint],
        txid: Txid,
        tip: BaseHeight,
    ) -> Result<(OutPoint, BaseHeight), PermitError> {
        let held = self.assigned.get_mut(&coordinator).ok_or(PermitError::NotAssigned)?;
        let (permit, assignment) = held.find_permit(inputs, Some(txid), tip)?;
        if assignment.signed_txid.replace(txid).is_none() {
            assignment.expiry_height = tip.add_blocks(PERMIT_LIFETIME_BLOCKS);
        }
        Ok((permit, assignment.expiry_height))
    }

    pub fn list_assigned(&self) -> Vec<OutPoint> {
        self.iterate_assignments().map(|(permit, _)| *permit).collect()
    }

    pub fn list_expired(&self, tip: BaseHeight) -> Vec<OutPoint> {
        let expired = self.iterate_assignments().filter(|(_, it)| it.expiry_height <= tip);
        expired.map(|(permit, _)| *permit).collect()
    }

    /// Frees the cap. The spend must be final.
    pub fn remove_spent(&mut self, permit: &OutPoint) {
        for held in self.assigned.values_mut() {
            held.0.remove(permit);
        }
    }

    /// Returns how many more permits it takes for every coordinator to reach its cap.
    pub fn count_missing(&self, coordinator_count: usize, tip: BaseHeight) -> usize {
        let unexpired_count = self.iterate_assignments().count() - self.list_expired(tip).len();
        (coordinator_count * MAX_UNFUNDED_VAULTS as usize)
            .saturating_sub(self.free.len() + unexpired_count)
    }

    fn iterate_assignments(&self) -> impl Iterator<Item = (&OutPoint, &Assignment)> {
        self.assigned.values().flat_map(|held| &held.0)
    }
}
