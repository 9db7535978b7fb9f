//! Members and standing watchers, and their stakes and bonds.

use std::collections::BTreeMap;

use tovana_protocol::base::{LeaseRenewal, OutPoint};
use tovana_protocol::registry::WatcherKind;
use tovana_protocol::{
    Address, Application, BaseHeight, Endpoint, Era, Genesis, MAX_COSIGNING_WATCHERS,
    MAX_ENDPOINT_BYTES, Member, Role, RootProof, Signature,
};

use super::{Model, RuleResult, require, verify_signatures};

const MAX_ANNOUNCEMENTS_PER_HEIGHT: usize = 4;
const MAX_QUEUED_OPERATORS: usize = 64;
const MAX_STANDING_WATCHERS: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Status {
    Queued,
    Seated,
    Leaving,
    Left(BaseHeight),
    Slashed,
}

/// A part of a full stake.
#[derive(Clone, Copy)]
pub(super) enum StakeLevel {
    /// Pays no reward after a slashing.
    Burned,
    /// Pays no rollover fee.
    RolloverFloor,
    /// Is not released while a vault locks it, and pays no premium or channel bond.
    Retained,
}

#[derive(Clone)]
pub(in crate::check) struct Claimant {
    pub member: Member,
    pub stake: u64,
    pub(super) unfunded_stake: u64,
    pub(super) status: Status,
    pub(super) last_seen: BaseHeight,
    /// The same, from base transactions alone.
    pub(super) last_posted: Option<BaseHeight>,
    /// The number of earlier members. Seats are given and taken in this order.
    pub(super) join_index: usize,
}

#[derive(Clone)]
pub(super) struct StandingWatcher {
    pub bond: u64,
    pub notice_height: Option<BaseHeight>,
}

#[derive(Clone)]
pub(super) struct Members {
    pub claimants: BTreeMap<Address, Claimant>,
    pub standing_watchers: BTreeMap<Address, StandingWatcher>,
    announcement_counts: BTreeMap<(Address, BaseHeight), usize>,
}

impl Claimant {
    pub fn has_seat(&self) -> bool {
        matches!(self.status, Status::Seated | Status::Leaving)
    }
}

impl Members {
    pub fn new(genesis: &Genesis) -> Self {
        let mut members = Self {
            claimants: BTreeMap::new(),
            standing_watchers: BTreeMap::new(),
            announcement_counts: BTreeMap::new(),
        };
        for member in &genesis.members {
            members.insert_claimant(member.clone(), Status::Seated).unfunded_stake =
                genesis.parameters.get_stake(member.role).0;
        }
        members
    }

    pub fn sum_stakes(&self) -> u64 {
        let bonds = self.standing_watchers.values().map(|watcher| watcher.bond);
        self.claimants.values().map(|claimant| claimant.stake).chain(bonds).sum()
    }

    pub fn find_owner(&self, claim_root: OutPoint) -> Option<Address> {
        let mut members = self.claimants.values().map(|claimant| &claimant.member);
        members.find(|member| member.claim_root == claim_root).map(|member| member.address)
    }

    /// `address` must come from a record of the model, which never removes a claimant.
    pub fn get_claimant_mut(&mut self, address: &Address) -> &mut Claimant {
        self.claimants.get_mut(address).expect("address belongs to a claimant")
    }

    fn contains_address(&self, address: &Address) -> bool {
        self.claimants.contains_key(address) || self.standing_watchers.contains_key(address)
    }

    fn insert_claimant(&mut self, member: Member, status: Status) -> &mut Claimant {
        let (address, join_index, last_seen) =
            (member.address, self.claimants.len(), BaseHeight(0));
        let claimant = Claimant {
            member,
            stake: 0,
            unfunded_stake: 0,
            status,
            last_seen,
            last_posted: None,
            join_index,
        };
        self.claimants.entry(address).or_insert(claimant)
    }
}

impl Model<'_> {
    pub fn get_claimants(&self) -> &BTreeMap<Address, Claimant> {
        &self.members.claimants
    }

    pub(super) fn queue_member(
        &mut self,
        sender: Address,
        application: Application,
        proofs: Option<(Signature, RootProof)>,
    ) -> RuleResult {
        let (key_proof, root_proof) = proofs.unzip();
        let Application { member, endpoint, mut approvals } = application;
        require(!self.members.contains_address(&sender), "already_member")?;
        check_endpoint(&endpoint)?;
        let is_valid = member.address == sender
            && self.members.claimants.values().all(|it| it.member.musig_key != member.musig_key)
            && self.members.find_owner(member.claim_root).is_none()
            && !self.claims.guilty_roots.contains(&member.claim_root)
            && (self.era == Era::One
                || key_proof.is_some_and(|it| member.verify_key_proof(&self.network_id, &it)));
        require(is_valid, "invalid_application")?;
        let queued_count = self.list_queued(member.role).len();
        if member.role == Role::Operator {
            self.check_operator_approvers(&approvals)?;
            require(queued_count < MAX_QUEUED_OPERATORS, "limit_reached")?;
        } else if self.era > Era::One {
            self.require_registration(&sender, WatcherKind::Cosigning)?;
            approvals.clear();
        } else {
            let watcher_count = queued_count + self.list_seated(member.role).len();
            require(watcher_count < MAX_COSIGNING_WATCHERS, "limit_reached")?;
            self.build_roster().count_signing_watchers(&approvals)?;
        }
        verify_signatures(&approvals, member.compute_approval_digest(&self.network_id))?;
        let owns_root = root_proof.is_none_or(|it| member.verify_root_proof(&self.network_id, &it));
        require(owns_root, "invalid_application")?;
        let stake = self.parameters.get_stake(member.role).0;
        self.debit_account(sender, stake)?;
        self.members.insert_claimant(member, Status::Queued).stake = stake;
        Ok(())
    }

    fn check_operator_approvers(&self, approvals: &[(Address, Signature)]) -> RuleResult {
        if self.era == Era::One {
            return require(approvals.is_empty(), "invalid_application");
        }
        let members = self.list_seated_members();
        require(approvals.is_sorted_by(|left, right| left.0 < right.0), "unordered_signers")?;
        require(approvals.iter().all(|(signer, _)| members.contains(signer)), "unknown_signer")?;
        require(approvals.len() > members.len() / 3, "invalid_application")
    }

    pub(super) fn bond_watcher(&mut self, sender: Address, endpoint: &Endpoint) -> RuleResult {
        require(!self.members.contains_address(&sender), "already_member")?;
        check_endpoint(endpoint)?;
        self.require_registration(&sender, WatcherKind::Standing)?;
        require(self.members.standing_watchers.len() < MAX_STANDING_WATCHERS, "limit_reached")?;
        let bond = self.parameters.channel_bond.0.checked_mul(self.seats.seat_count as u64);
        let bond = bond.ok_or("amount_overflow")?;
        self.debit_account(sender, bond)?;
        self.members
            .standing_watchers
            .insert(sender, StandingWatcher { bond, notice_height: None });
        Ok(())
    }

    pub(super) fn record_announcement(
        &mut self,
        sender: &Address,
        endpoint: &Endpoint,
    ) -> RuleResult {
        check_endpoint(endpoint)?;
        require(self.members.contains_address(sender), "not_a_member")?;
        let count = self.members.announcement_counts.entry((*sender, self.height)).or_default();
        require(*count < MAX_ANNOUNCEMENTS_PER_HEIGHT, "limit_reached")?;
        *count += usize::from(self.era > Era::One);
        Ok(())
    }

    pub(super) fn give_notice(&mut self, sender: Address) -> RuleResult {
        if let Some(watcher) = self.members.standing_watchers.get_mut(&sender) {
            require(watcher.notice_height.is_none(), "notice_given")?;
            watcher.notice_height = Some(self.height);
            return Ok(());
        }
        let claimant = self.members.claimants.get_mut(&sender).ok_or("not_a_member")?;
        claimant.status = match claimant.status {
            Status::Seated => Status::Leaving,
            Status::Queued => Status::Left(self.height),
            _ => return Err("wrong_status"),
        };
        Ok(())
    }

    pub(super) fn release_stake(&mut self, sender: Address) -> RuleResult {
        let (height, delay) = (self.height, self.parameters.certificate_lifetime);
        let check_delay =
            |start: BaseHeight| require(height >= start.add_blocks(delay), "stake_locked");
        let amount = if let Some(watcher) = self.members.standing_watchers.get(&sender) {
            check_delay(watcher.notice_height.ok_or("notice_missing")?)?;
            let bond = watcher.bond;
            self.members.standing_watchers.remove(&sender);
            bond
        } else {
            let claimant = self.members.claimants.get(&sender).ok_or("not_a_member")?;
            let Status::Left(left_height) = claimant.status else { return Err("wrong_status") };
            check_delay(left_height)?;
            let has_assignment =
                self.vaults.live.values().any(|it| it.get_assignee() == Some(sender));
            require(self.era > Era::One || !has_assignment, "claims_unresolved")?;
            let retained = self.get_stake_level(&sender, StakeLevel::Retained);
            let floor = if self.is_stake_locked(&sender) { retained } else { 0 };
            let amount = self.take_stake(&sender, u64::MAX, floor);
            require(amount > 0, "nothing_to_release")?;
            amount
        };
        self.credit_account(sender, amount);
        Ok(())
    }

    pub(super) fn record_heartbeat(&mut self, heartbeat: &LeaseRenewal) -> RuleResult {
        require(heartbeat.height <= self.height, "height_not_imported")?;
        let role = self.members.claimants.get(&heartbeat.watcher).map(|it| it.member.role);
        require(role == Some(Role::Operator), "not_a_member")?;
        self.update_last_seen(heartbeat)
    }

    pub(super) fn renew_lease(&mut self, renewal: &LeaseRenewal) {
        // A reorg can put a renewal below the tip that it names.
        if renewal.height <= self.height.add_blocks(self.parameters.confirmations)
            && self.update_last_seen(renewal).is_ok()
            && self.era > Era::One
        {
            let claimant = self.members.get_claimant_mut(&renewal.watcher);
            claimant.last_posted = Some(claimant.last_seen);
        }
    }

    fn update_last_seen(&mut self, renewal: &LeaseRenewal) -> RuleResult {
        let claimant = self.members.claimants.get_mut(&renewal.watcher).ok_or("not_a_member")?;
        let height = renewal.height.min(self.height);
        require(claimant.has_seat(), "wrong_status")?;
        require(height > claimant.last_seen, "stale_heartbeat")?;
        let digest = LeaseRenewal::compute_signed_digest(&self.network_id, renewal.height);
        verify_signatures(&[(renewal.watcher, renewal.signature)], digest)?;
        claimant.last_seen = height;
        Ok(())
    }

    pub(super) fn get_stake_level(&self, address: &Address, level: StakeLevel) -> u64 {
        let eighths = match (self.era, level) {
            (Era::One, StakeLevel::Burned | StakeLevel::RolloverFloor) => 0,
            (Era::One, _) | (_, StakeLevel::Burned) => 4,
            (_, StakeLevel::RolloverFloor) => 5,
            (_, StakeLevel::Retained) => 6,
        };
        let claimant = self.members.claimants.get(address);
        let stake = claimant.map_or(0, |it| self.parameters.get_stake(it.member.role).0);
        (u128::from(stake) * eighths / 8) as u64
    }

    /// Takes up to `amount` of the stake above `floor`, and returns what it took.
    pub(super) fn take_stake(&mut self, address: &Address, amount: u64, floor: u64) -> u64 {
        let Some(claimant) = self.members.claimants.get_mut(address) else { return 0 };
        let taken = amount.min(claimant.stake.saturating_sub(floor));
        claimant.stake -= taken;
        taken
    }

    /// Pays `recipient` in equal shares. What one stake cannot pay falls on the later ones.
    pub(super) fn charge_stakes(
        &mut self,
        payers: &[Address],
        recipient: Address,
        amount: u64,
        floor: StakeLevel,
    ) {
        let mut unpaid = amount;
        for (payer, payer_count) in payers.iter().zip((1..=payers.len() as u64).rev()) {
            unpaid -=
                self.take_stake(payer, unpaid / payer_count, self.get_stake_level(payer, floor));
        }
        self.credit_account(recipient, amount - unpaid);
    }
}

fn check_endpoint(Endpoint { url, consensus_address }: &Endpoint) -> RuleResult {
    let is_printable = consensus_address.iter().chain([url]).all(|text| {
        (1..=MAX_ENDPOINT_BYTES).contains(&text.len())
            && text.chars().all(|it| it.is_ascii_graphic())
    });
    let has_scheme = matches!(url.split_once("://"), Some(("http" | "https", _)));
    require(is_printable && has_scheme, "invalid_endpoint")
}
