//! Decides which assigned vaults to propose for a Release, and which to claim. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};

use tovana_ledger::{Config, Queries, VaultRecord};
use tovana_protocol::graph::ClaimTerms;
use tovana_protocol::graph::release::MAX_RELEASE_VAULTS;
use tovana_protocol::{Address, BaseHeight, Digest, Vault, VaultIndex};

use super::policy::{MAX_SIGNER_SETS, ReleaseProposal};
use super::presence::Availability;

/// From era 3 on, a vault waits this long after its Redeem for a signer that is lastingly absent.
/// With the default timeout, its Repay is then valid within 4,500 blocks of the Redeem.
const MAX_ABSENCE_BLOCKS: u32 = 120;

/// What the base chain, up to its tip, has spent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Spend {
    /// Only the assignee's leaf: its Claim has confirmed.
    Leaf,
    Vault,
}

pub(super) struct ReleasePlanner {
    assignee: Address,
    /// The vaults that are neither claimed nor known to be repaid, by signer set.
    groups: BTreeMap<Digest, Group>,
}

struct Group {
    signers: Vec<Address>,
    entries: BTreeMap<VaultIndex, Entry>,
}

struct Entry {
    vault: Vault,
    settled_height: BaseHeight,
    /// The earliest height at which it could have settled without attestations. Waiting until then
    /// for a Release delays no Claim beyond a network that has neither.
    claim_height: BaseHeight,
    /// It replaces `claim_height` while a signer is lastingly absent.
    absence_claim_height: BaseHeight,
    /// The tip at which one of its signers last failed a session.
    failure_height: Option<BaseHeight>,
    is_submitted: bool,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Plan {
    /// The planner forgets these.
    pub claims: Vec<Vault>,
    pub proposal: Option<ReleaseProposal>,
}

impl ReleasePlanner {
    pub fn new(assignee: Address) -> Self {
        Self { assignee, groups: BTreeMap::new() }
    }

    /// The assignment of `vault` has settled in `ledger`, which is that of `settled_height`.
    pub fn add_vault(&mut self, ledger: &impl Queries, vault: Vault, settled_height: BaseHeight) {
        let Some(VaultRecord { signer_set, .. }) = ledger.get_vault(vault.index) else { return };
        let Config { rules, parameters, .. } = ledger.get_config();
        let window = parameters.availability_window;
        // Without Paddings, a Claim locks the capital for so long that waiting costs less.
        let is_padded = ClaimTerms::new(rules.get_era(), &parameters).is_padded;
        let absence_blocks = if is_padded { window.min(MAX_ABSENCE_BLOCKS) } else { window };
        let assignment_height = ledger.get_assignment_height(vault.index);
        let [claim_height, absence_claim_height] = [window, absence_blocks]
            .map(|blocks| assignment_height.map_or(settled_height, |it| it.add_blocks(blocks)));
        let create_group =
            || Group { signers: ledger.get_signers(&signer_set), entries: BTreeMap::new() };
        let entry = Entry {
            vault,
            settled_height,
            claim_height,
            absence_claim_height,
            failure_height: None,
            is_submitted: false,
        };
        let group = self.groups.entry(signer_set).or_insert_with(create_group);
        group.entries.insert(entry.vault.index, entry);
    }

    /// The caller records the result of the proposal, and then asks again.
    pub fn plan_step<E>(
        &mut self,
        ledger: &impl Queries,
        tip: BaseHeight,
        get_availability: impl Fn(&Address) -> Availability,
        find_spend: impl Fn(&Vault) -> Result<Option<Spend>, E>,
    ) -> Result<Plan, E> {
        let (mut claims, mut vault_indexes) = (Vec::new(), Vec::new());
        let (mut settled_height, mut signer_sets) = (BaseHeight(0), BTreeSet::new());
        for (signer_set, Group { signers, entries }) in &mut self.groups {
            let availability = signers.iter().map(&get_availability).max();
            let is_ready = availability == Some(Availability::Ready);
            let has_room = signer_sets.len() < MAX_SIGNER_SETS;
            entries.retain(|index, _| {
                let assignee = ledger.get_vault(*index).and_then(|it| it.status.get_assignee());
                assignee == Some(self.assignee)
            });
            let mut due_indexes = Vec::new();
            for (index, entry) in entries.iter().filter(|(_, entry)| !entry.is_submitted) {
                let spend = find_spend(&entry.vault)?;
                if spend == Some(Spend::Vault) {
                    continue;
                }
                // A vault that settles after its `claim_height` still gets one attempt.
                let claim_height = match availability {
                    Some(Availability::LastinglyAbsent) => entry.absence_claim_height,
                    _ => entry.claim_height,
                };
                let is_late = tip >= claim_height && (!is_ready || entry.failure_height.is_some());
                if is_late || spend.is_some() || availability == Some(Availability::Refusing) {
                    due_indexes.push(*index);
                } else if is_ready
                    && has_room
                    && entry.failure_height < Some(tip)
                    && vault_indexes.len() < MAX_RELEASE_VAULTS
                {
                    vault_indexes.push(*index);
                    signer_sets.insert(*signer_set);
                    settled_height = settled_height.max(entry.settled_height);
                }
            }
            claims
                .extend(due_indexes.iter().filter_map(|index| Some(entries.remove(index)?.vault)));
        }
        self.groups.retain(|_, group| !group.entries.is_empty());
        let proposal = Some(ReleaseProposal { settled_height, vault_indexes });
        Ok(Plan { claims, proposal: proposal.filter(|it| !it.vault_indexes.is_empty()) })
    }

    /// Delays every vault of `signer` until the next block, and no other.
    pub fn record_fault(&mut self, signer: &Address, tip: BaseHeight) {
        let groups = self.groups.values_mut().filter(|group| group.signers.contains(signer));
        for entry in groups.flat_map(|group| group.entries.values_mut()) {
            entry.failure_height = Some(tip);
        }
    }

    /// A Release is submitted from its signing until it is final or can no longer confirm.
    pub fn set_submitted(&mut self, vault_indexes: &[VaultIndex], is_submitted: bool) {
        for index in vault_indexes {
            if let Some(entry) = self.groups.values_mut().find_map(|it| it.entries.get_mut(index)) {
                entry.is_submitted = is_submitted;
            }
        }
    }
}
