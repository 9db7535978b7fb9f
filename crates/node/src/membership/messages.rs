//! The JSON bodies of the membership routes on the admin port.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tovana_ledger::{MemberRecord, MemberStatus, Queries, StandingWatcher};
use tovana_protocol::{Address, Amount, BaseHeight, Endpoint, Role, Signature};
use tovana_state::Tree;

use crate::treasury::Holding;
use crate::treasury::positions::list_stake_parts;

pub(crate) const STATUS_PATH: &str = "/membership";
pub(crate) const NETWORK_PATH: &str = "/membership/network";
pub(crate) const CHANGE_PATH: &str = "/membership/changes";
pub(crate) const APPLICATION_PATH: &str = "/membership/application";
pub(crate) const APPROVAL_PATH: &str = "/membership/approvals";

/// Each change is idempotent: one that is already in effect succeeds.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "change", deny_unknown_fields)]
pub enum MembershipChange {
    /// An operator needs no approvals. A watcher node joins as a cosigning watcher.
    Join {
        endpoint: Endpoint,
        approvals: Vec<Approval>,
    },
    /// Becomes a standing watcher.
    Bond {
        endpoint: Endpoint,
    },
    Announce {
        endpoint: Endpoint,
    },
    Leave,
}

/// A member's consent to a new cosigning watcher.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    pub approver: Address,
    pub signature: Signature,
    /// In era 2, admits a cosigning watcher to the registry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registry_signature: Option<Signature>,
}

#[derive(Clone, Debug, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct MembershipStatus {
    pub address: Address,
    pub balance: Amount,
    pub imported_height: BaseHeight,
    pub next_epoch_height: BaseHeight,
    pub member: Option<MemberRecord>,
    pub standing_watcher: Option<StandingWatcher>,
    /// Why a leaver's stake or bond cannot be released yet.
    pub lock_reason: Option<String>,
    /// The stake or bond, by when each part returns.
    #[serde(default)]
    pub stake_parts: Vec<Holding>,
    /// For a node that has no operator's seat yet: how many operators must leave before it gets one.
    #[serde(default)]
    pub missing_seat_count: usize,
    /// The other operators that have a seat, and have given no notice.
    #[serde(default)]
    pub other_staying_operators: Vec<Address>,
}

impl MembershipStatus {
    pub(crate) fn from_ledger(ledger: &Tree, address: Address) -> Self {
        let config = ledger.get_config();
        let (parameters, height) = (&config.parameters, ledger.get_imported_height());
        let member = ledger.get_member(&address);
        let standing_watcher = ledger.get_standing_watcher(&address);
        let release = match (&member, &standing_watcher) {
            (Some(record), _) if matches!(record.status, MemberStatus::Left { .. }) => {
                (record.stake != Amount::ZERO).then(|| record.get_releasable_stake(&config, height))
            }
            (_, Some(watcher)) if watcher.left_height.is_some() => {
                Some(watcher.get_releasable_bond(parameters, height))
            }
            _ => None,
        };
        let status = Self {
            address,
            balance: ledger.get_account(&address).balance,
            imported_height: height,
            next_epoch_height: BaseHeight(
                height.next().0.next_multiple_of(parameters.epoch_length),
            ),
            member,
            standing_watcher,
            lock_reason: release.and_then(Result::err).map(|error| error.to_string()),
            stake_parts: Vec::new(),
            missing_seat_count: count_missing_seats(ledger, address),
            other_staying_operators: (ledger.list_members())
                .filter(|it| (it.member.role, it.status) == (Role::Operator, MemberStatus::Seated))
                .map(|record| record.member.address)
                .filter(|other| *other != address)
                .collect(),
        };
        Self { stake_parts: list_stake_parts(ledger, &status), ..status }
    }
}

/// A leaver's seat counts as vacant. A silent operator's does not, because it may yet return.
fn count_missing_seats(ledger: &Tree, address: Address) -> usize {
    if ledger.get_member(&address).is_some_and(|record| record.status != MemberStatus::Queued) {
        return 0;
    }
    // The list is in order of joining, like the queue.
    let earlier = ledger.list_members().take_while(|record| record.member.address != address);
    let operators = earlier.filter(|record| {
        record.member.role == Role::Operator
            && matches!(record.status, MemberStatus::Queued | MemberStatus::Seated)
    });
    (operators.count() + 1).saturating_sub(ledger.get_config().seat_count as usize)
}
