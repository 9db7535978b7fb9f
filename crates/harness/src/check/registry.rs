//! A second implementation of the watcher registry, as `journal/watcher-registry.md` specifies it.

use std::collections::BTreeMap;

use tovana_chain::ToProtocol;
use tovana_protocol::registry::{Change, RegistryTag, Renewal, SignedChange, WatcherKind};
use tovana_protocol::{Address, BaseHeight, Digest, Fees, Genesis, NetworkId, Parameters, Role};

use super::ChainTransaction;

/// For standing watchers, and as many for all others.
const SLOT_COUNT: usize = 16;
const MAX_SIGNATURES: usize = 81;
const MAX_COMMITTEE_SIZE: usize = 64;

#[derive(Clone)]
pub(super) struct Registry {
    network_id: NetworkId,
    parameters: Parameters,
    fee_per_block: u64,
    pub start_height: BaseHeight,
    revision: u64,
    pub watchers: BTreeMap<Address, Watcher>,
}

#[derive(Clone, Copy)]
pub(super) struct Watcher {
    pub kind: WatcherKind,
    pub renewal_height: BaseHeight,
    committee: Digest,
    is_terminated: bool,
    announcement_height: Option<BaseHeight>,
}

impl Watcher {
    fn new(kind: WatcherKind, renewal_height: BaseHeight, committee: Digest) -> Self {
        Self { kind, renewal_height, committee, is_terminated: false, announcement_height: None }
    }

    fn is_renewed_within(&self, block_count: u32, height: BaseHeight) -> bool {
        height <= self.renewal_height.add_blocks(block_count)
            && !(self.is_terminated && self.kind != WatcherKind::Cosigning)
    }
}

impl Registry {
    pub fn new(genesis: &Genesis) -> Self {
        let mut registry = Self {
            network_id: genesis.compute_network_id(),
            parameters: genesis.parameters.clone(),
            fee_per_block: genesis.era_2.map_or(0, |era| era.fees.standing_fee_per_block.0),
            start_height: BaseHeight(0),
            revision: 0,
            watchers: BTreeMap::new(),
        };
        let watchers: Vec<_> =
            genesis.list_members(Role::CosigningWatcher).map(|it| it.address).collect();
        registry.pin_watchers(BaseHeight(0), &watchers, genesis.get_committee().compute_digest());
        registry
    }

    /// Pins the first cosigning watchers: at genesis, and at the commit that ends era 1.
    pub fn pin_watchers(&mut self, height: BaseHeight, addresses: &[Address], committee: Digest) {
        let watcher = Watcher::new(WatcherKind::Cosigning, height, committee);
        self.watchers = addresses.iter().map(|address| (*address, watcher)).collect();
        self.start_height = height;
    }

    pub fn set_rules(&mut self, parameters: &Parameters, fees: Fees) {
        (self.parameters, self.fee_per_block) = (parameters.clone(), fees.standing_fee_per_block.0);
    }

    pub fn has_live_lease(&self, address: &Address, kind: WatcherKind, height: BaseHeight) -> bool {
        let lease = self.parameters.cosigner_lease;
        self.watchers
            .get(address)
            .is_some_and(|it| it.kind == kind && it.is_renewed_within(lease, height))
    }

    pub fn is_active(&self, address: &Address, height: BaseHeight) -> bool {
        let block_count = self.parameters.cosigner_lease + self.parameters.availability_window;
        self.watchers.get(address).is_some_and(|it| it.is_renewed_within(block_count, height))
    }

    /// An invalid tag changes nothing.
    pub fn read_tag(&mut self, entry: &ChainTransaction, tag: &RegistryTag) -> Option<()> {
        let ([marker, .., last], height) = (entry.transaction.output.as_slice(), entry.height)
        else {
            return None;
        };
        require(height > self.start_height)?;
        require(marker.to_protocol() == tag.get_marker().to_output(&self.network_id))?;
        let mut next = self.clone();
        match tag {
            RegistryTag::Renewal(renewal) => next.renew_lease(renewal, last.value.to_sat(), height),
            RegistryTag::Announcement(addresses) => next.announce_silence(addresses, height),
            RegistryTag::Change(change) => next.apply_change(change, height),
        }?;
        *self = next;
        Some(())
    }

    pub fn list_addresses(&self, kind: WatcherKind) -> Vec<Address> {
        self.watchers
            .iter()
            .filter(|(_, it)| it.kind == kind)
            .map(|(address, _)| *address)
            .collect()
    }

    fn remove_inactive(&mut self, kind: WatcherKind, height: BaseHeight) {
        for address in self.list_addresses(kind) {
            if !self.is_active(&address, height) {
                self.watchers.remove(&address);
            }
        }
    }

    fn renew_lease(&mut self, renewal: &Renewal, burned: u64, height: BaseHeight) -> Option<()> {
        let Renewal { watcher: address, lease, signature } = *renewal;
        require(
            address.verify_signature(&lease.compute_signed_digest(&self.network_id).0, &signature),
        )?;
        require(lease.height <= height.add_blocks(self.parameters.confirmations))?;
        let (renewal_height, mut paid_blocks) =
            (lease.height.min(height), self.parameters.cosigner_lease);
        let mut watcher = Watcher {
            is_terminated: lease.is_terminated,
            ..Watcher::new(WatcherKind::Standing, renewal_height, lease.settled.committee)
        };
        if let Some(previous) = self.watchers.get(&address) {
            paid_blocks =
                paid_blocks.min(renewal_height.count_blocks_since(previous.renewal_height));
            require(paid_blocks > 0)?;
            watcher.kind = previous.kind;
            watcher.announcement_height =
                previous.announcement_height.filter(|it| renewal_height <= *it);
        } else {
            self.remove_inactive(WatcherKind::Standing, height);
            require(self.list_addresses(WatcherKind::Standing).len() < SLOT_COUNT)?;
            require(watcher.is_renewed_within(self.parameters.cosigner_lease, height))?;
        }
        let fee = self.fee_per_block.saturating_mul(paid_blocks.into());
        self.watchers.insert(address, watcher);
        require(watcher.kind != WatcherKind::Standing || burned >= fee)
    }

    fn announce_silence(&mut self, addresses: &[Address], height: BaseHeight) -> Option<()> {
        for address in self.list_addresses(WatcherKind::Cosigning) {
            if addresses.contains(&address)
                && !self.has_live_lease(&address, WatcherKind::Cosigning, height)
            {
                self.watchers.get_mut(&address)?.announcement_height.get_or_insert(height);
            }
        }
        require(addresses.len() <= SLOT_COUNT)
    }

    fn apply_change(&mut self, signed: &SignedChange, height: BaseHeight) -> Option<()> {
        require(signed.revision == self.revision && signed.signatures.len() <= MAX_SIGNATURES)?;
        self.revision += 1;
        let digest = signed.change.compute_signed_digest(&self.network_id, signed.revision);
        let has_signed = |address: &Address| {
            let found = signed.signatures.iter().find(|it| it.0 == *address);
            found.is_some_and(|it| address.verify_signature(&digest.0, &it.1))
        };
        let previous = self.list_addresses(WatcherKind::Cosigning);
        let watchers = previous.iter().map(|address| self.watchers[address]);
        let committee = watchers.max_by_key(|watcher| watcher.renewal_height)?.committee;
        let Parameters { inclusion_timeout, cosigner_lease, availability_window, .. } =
            self.parameters;
        let delay = inclusion_timeout.max(cosigner_lease) + availability_window;
        self.watchers.retain(|_, it| {
            it.kind != WatcherKind::Cosigning
                || it.announcement_height.is_none_or(|start| height < start.add_blocks(delay))
        });
        self.remove_inactive(WatcherKind::Retired, height);
        let remaining = self.list_addresses(WatcherKind::Cosigning);
        match signed.change {
            Change::Admit(entrant) => {
                if remaining.is_empty() {
                    let named =
                        signed.committee.as_ref().filter(|it| it.compute_digest() == committee)?;
                    let operators = named.get_operators();
                    require((1..=MAX_COMMITTEE_SIZE).contains(&operators.len()))?;
                    require(
                        operators.iter().filter(|it| has_signed(it)).count() >= named.get_quorum(),
                    )?;
                }
                require(has_signed(&entrant) && remaining.iter().all(has_signed))?;
                let holders = [remaining, self.list_addresses(WatcherKind::Retired)].concat();
                self.watchers
                    .insert(entrant, Watcher::new(WatcherKind::Cosigning, height, committee));
                require(holders.len() < SLOT_COUNT && !holders.contains(&entrant))
            }
            Change::Retire(leaver) => {
                require(remaining.contains(&leaver) && has_signed(&leaver))?;
                self.watchers.get_mut(&leaver)?.kind = WatcherKind::Retired;
                require(
                    remaining
                        .iter()
                        .any(|it| self.has_live_lease(it, WatcherKind::Cosigning, height)),
                )
            }
            Change::PassOver { survivor } => require(
                remaining.contains(&survivor) && has_signed(&survivor) && remaining != previous,
            ),
        }
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
