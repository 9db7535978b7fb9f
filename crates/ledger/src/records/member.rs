//! Members, standing watchers and seats.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_protocol::{Address, Amount, BaseHeight, Endpoint, Member, Parameters};

/// A present or former claimant. Its keys never change, and its address never joins again.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct MemberRecord {
    pub member: Member,
    pub status: MemberStatus,
    pub stake: Amount,
    /// What a genesis member has yet to deposit.
    pub unfunded_stake: Amount,
    /// The height of its last lease renewal or heartbeat, or else of its seating.
    pub last_seen: BaseHeight,
    /// `None` until a genesis member announces one.
    pub endpoint: Option<Endpoint>,
    /// Vaults assigned to it and not yet repaid.
    pub assignment_count: u32,
    /// Signer sets that list it and have a live vault.
    pub live_signer_set_count: u32,
    /// What is left of its forfeited stake to pay rewards from.
    pub reward_budget: Amount,
    /// Who earns `reject_reward` for its rejected claims.
    pub challenger: Option<Address>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum MemberStatus {
    Queued,
    Seated,
    /// Gave notice, and keeps its seat and duties until an epoch boundary.
    Leaving,
    Left {
        height: BaseHeight,
    },
    Slashed,
}

/// A watcher that joined by bond. It challenges claims, and signs no vault.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct StandingWatcher {
    pub address: Address,
    pub bond: Amount,
    pub endpoint: Endpoint,
    /// The height of its notice. Claimants owe it no Reject after that.
    pub left_height: Option<BaseHeight>,
}

/// Who holds a seat or waits for one. Each list is bounded.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Seats {
    /// The operators at the last epoch boundary. One that was slashed since is still listed.
    pub committee: Vec<Address>,
    pub operators: Vec<Address>,
    pub cosigning_watchers: Vec<Address>,
    /// Oldest first.
    pub queued_operators: Vec<Address>,
    /// Approved, and seated at the end of the next import.
    pub queued_watchers: Vec<Address>,
}

impl MemberRecord {
    pub(crate) fn new(member: Member, status: MemberStatus) -> Self {
        Self {
            member,
            status,
            stake: Amount::ZERO,
            unfunded_stake: Amount::ZERO,
            last_seen: BaseHeight(0),
            endpoint: None,
            assignment_count: 0,
            live_signer_set_count: 0,
            reward_budget: Amount::ZERO,
            challenger: None,
        }
    }

    pub fn has_seat(&self) -> bool {
        matches!(self.status, MemberStatus::Seated | MemberStatus::Leaving)
    }

    pub fn has_live_lease(&self, parameters: &Parameters, height: BaseHeight) -> bool {
        height.count_blocks_since(self.last_seen) <= parameters.cosigner_lease
    }
}

impl Seats {
    /// Leaves the committee alone, because it changes only at an epoch boundary.
    pub fn remove(&mut self, address: &Address) {
        for list in [
            &mut self.operators,
            &mut self.cosigning_watchers,
            &mut self.queued_operators,
            &mut self.queued_watchers,
        ] {
            list.retain(|listed| listed != address);
        }
    }
}
