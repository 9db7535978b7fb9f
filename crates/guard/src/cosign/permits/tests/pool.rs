use std::collections::BTreeSet;

use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::{Address, BaseHeight, PERMIT_LIFETIME_BLOCKS, VaultIndex};

use crate::cosign::permits::pool::PermitError::{Exhausted, NotAssigned, OverCap};
use crate::cosign::permits::{MAX_UNFUNDED_VAULTS, PermitPool, SignedDeposit};

const COORDINATOR: Address = Address([1; 32]);
const OTHER: Address = Address([2; 32]);
const START: BaseHeight = BaseHeight(10);
const EXPIRY: BaseHeight = BaseHeight(START.0 + PERMIT_LIFETIME_BLOCKS);
const ISSUANCE: Txid = Txid([5; 32]);
const DEPOSIT: Txid = Txid([6; 32]);
const COIN: OutPoint = OutPoint { txid: Txid([7; 32]), vout: 0 };
const CAP: usize = MAX_UNFUNDED_VAULTS as usize;

fn build_pool(permit_count: u32) -> PermitPool {
    let mut pool = PermitPool::default();
    pool.add_issuance(BaseHeight(1), ISSUANCE, (0..permit_count).collect());
    pool
}

#[test]
fn deposit_needs_exactly_one_unexpired_permit_of_its_coordinator() {
    let mut pool = build_pool(4);
    let own = pool.assign_permits(COORDINATOR, 2, START).unwrap();
    let foreign = pool.assign_permits(OTHER, 1, START).unwrap()[0];
    let free = OutPoint { txid: ISSUANCE, vout: 3 };
    for (inputs, tip) in [
        (vec![COIN], START),
        (vec![COIN, foreign], START),
        (vec![COIN, free], START),
        (own.clone(), START),
        (vec![COIN, own[0]], EXPIRY),
    ] {
        assert_eq!(pool.charge_vaults(COORDINATOR, &inputs, 1, tip), Err(NotAssigned));
        assert_eq!(pool.mark_signed(COORDINATOR, &inputs, DEPOSIT, tip), Err(NotAssigned));
    }
    let last_height = BaseHeight(EXPIRY.0 - 1);
    assert_eq!(pool.charge_vaults(COORDINATOR, &[COIN, own[0]], 1, last_height), Ok(()));
    assert_eq!([last_height, EXPIRY].map(|tip| pool.list_expired(tip).len()), [0, 3]);
}

#[test]
fn permit_is_reused_until_it_is_signed_and_is_signed_for_one_deposit() {
    let mut pool = build_pool(2);
    let permits = pool.assign_permits(COORDINATOR, 1, START).unwrap();
    pool.charge_vaults(COORDINATOR, &permits, 1, START).unwrap();
    assert_eq!(pool.assign_permits(COORDINATOR, 1, START), Ok(permits.clone()));
    for tip in [START.next(), EXPIRY] {
        let expected = Ok((permits[0], EXPIRY.next()));
        assert_eq!(pool.mark_signed(COORDINATOR, &permits, DEPOSIT, tip), expected);
    }
    assert_eq!(pool.mark_signed(COORDINATOR, &permits, COIN.txid, START), Err(NotAssigned));
    assert_eq!(pool.charge_vaults(COORDINATOR, &permits, 1, START), Err(NotAssigned));
    assert_ne!(pool.assign_permits(COORDINATOR, 1, START).unwrap(), permits);
    assert_eq!(pool.assign_permits(OTHER, 1, START), Err(Exhausted));
}

#[test]
fn only_a_final_spend_frees_the_cap() {
    let mut pool = build_pool(8);
    let permits = pool.assign_permits(COORDINATOR, 2, START).unwrap();
    let mut charge = |count| pool.charge_vaults(COORDINATOR, &permits[..1], count, START);
    let over_cap = OverCap(MAX_UNFUNDED_VAULTS + 1);
    assert_eq!(charge(MAX_UNFUNDED_VAULTS), Err(over_cap));
    assert_eq!(
        [charge(MAX_UNFUNDED_VAULTS - 3), charge(2), charge(1)],
        [Ok(()), Ok(()), Err(over_cap)]
    );
    assert_eq!(pool.assign_permits(COORDINATOR, 2, START), Ok(permits.clone()));
    assert_eq!(pool.assign_permits(COORDINATOR, 1, EXPIRY), Err(over_cap));
    pool.remove_spent(&permits[0]);
    assert_eq!(pool.list_assigned(), permits[1..]);
    assert!(pool.assign_permits(COORDINATOR, 1, EXPIRY).is_ok());
}

#[test]
fn forty_coordinators_at_their_caps_leave_the_last_one_its_permits() {
    let missing_count = PermitPool::default().count_missing(41, START);
    let (mut pool, mut permits) = (build_pool(missing_count as u32), BTreeSet::new());
    for coordinator in (0..41).map(|index| Address([index; 32])) {
        permits.extend(pool.assign_permits(coordinator, CAP, START).unwrap());
        assert!(matches!(pool.assign_permits(coordinator, CAP + 1, START), Err(OverCap(_))));
        assert_eq!(pool.count_missing(41, START), 0);
    }
    assert_eq!([permits.len(), pool.count_missing(41, EXPIRY)], [41 * CAP; 2]);
}

#[test]
fn reload_in_any_order_frees_no_signed_permit() {
    let [permit, unsigned] = [0, 1].map(|vout| OutPoint { txid: ISSUANCE, vout });
    let deposit = SignedDeposit {
        coordinator: COORDINATOR,
        permit,
        expiry_height: EXPIRY,
        txid: DEPOSIT,
        first_index: VaultIndex(0),
        vault_count: 1,
        certificate_height: START,
    };
    for mut pool in [PermitPool::default(), build_pool(2)] {
        pool.restore_signed(&deposit);
        pool.add_issuance(BaseHeight(1), ISSUANCE, vec![0, 1]);
        assert_eq!(pool.list_expired(EXPIRY), [permit]);
        assert_eq!(pool.assign_permits(COORDINATOR, 1, START), Ok(vec![unsigned]));
        assert_eq!(pool.assign_permits(OTHER, 1, START), Err(Exhausted));
    }
}
