//! The first state, and the constants of a network.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::{
    Address, Allocation, Amount, BaseHeight, Genesis, GenesisError, NetworkId, Parameters, Role,
};
use tovana_state::Store;

use crate::rules::{insert_member, record_roster};
use crate::storage::{CONFIG, SEATS, TOTALS};
use crate::{Account, MemberRecord, MemberStatus, Rules, Seats, Totals, schedule};

/// The constants that the rules read. The state holds a copy, which the guest opens by digest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Config {
    pub network_id: NetworkId,
    pub parameters: Parameters,
    /// The number of operator seats.
    pub seat_count: u32,
    pub rules: Rules,
}

impl Config {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self {
            network_id: genesis.compute_network_id(),
            parameters: genesis.parameters.clone(),
            seat_count: genesis.list_members(Role::Operator).count() as u32,
            rules: Rules::from_genesis(genesis),
        }
    }
}

/// Writes the state in which base block 0 is imported, every member is seated with a live lease
/// and no stake, and `balances` are frozen until deposits back them.
pub fn write_genesis_state(
    store: &mut impl Store,
    genesis: &Genesis,
    balances: &[(Address, Amount)],
) -> Result<Config, GenesisError> {
    let allocation = Allocation::from_balances(balances)?;
    if allocation != genesis.allocation {
        let (expected, actual) = (genesis.allocation.digest, allocation.digest);
        return Err(GenesisError::AllocationMismatch { expected, actual });
    }
    write_checked_genesis_state(store, genesis, balances.iter().copied())
}

/// The same as [`write_genesis_state`], for `balances` that the caller has checked against the
/// allocation of `genesis`. Their order does not matter.
pub fn write_checked_genesis_state(
    store: &mut impl Store,
    genesis: &Genesis,
    balances: impl IntoIterator<Item = (Address, Amount)>,
) -> Result<Config, GenesisError> {
    let genesis = &genesis.to_original();
    genesis.validate()?;
    let Genesis { parameters, allocation, .. } = genesis;
    let stakes = genesis.members.iter().map(|member| parameters.get_stake(member.role));
    let unfunded_stakes = Amount::checked_sum(stakes)
        .filter(|stakes| stakes.checked_add(allocation.total).is_some())
        .ok_or(GenesisError::AllocationOverflow)?;

    let config = Config::from_genesis(genesis);
    CONFIG.set(store, &(), &config);
    let totals = Totals {
        balances: allocation.total,
        unfunded_allocation: allocation.total,
        unfunded_stakes,
        ..Totals::default()
    };
    TOTALS.set(store, &totals);
    for (address, balance) in balances {
        Account::add_balance(store, &address, balance);
    }
    seat_members(store, genesis);
    schedule::initialize(store, genesis);
    Ok(config)
}

fn seat_members(store: &mut impl Store, genesis: &Genesis) {
    for member in &genesis.members {
        let mut record = MemberRecord::new(member.clone(), MemberStatus::Seated);
        record.unfunded_stake = genesis.parameters.get_stake(member.role);
        insert_member(store, &record);
    }
    let list_addresses = |role| genesis.list_members(role).map(|member| member.address).collect();
    let seats = Seats {
        committee: genesis.get_committee().get_operators().into(),
        operators: list_addresses(Role::Operator),
        cosigning_watchers: list_addresses(Role::CosigningWatcher),
        ..Seats::default()
    };
    SEATS.set(store, &seats);
    record_roster(store, &genesis.parameters, &seats, BaseHeight(0));
}
