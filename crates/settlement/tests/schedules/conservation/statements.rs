//! Every account's statement sums to its balance, after every segment of the search's histories.

use std::collections::BTreeMap;

use tovana_ledger::statement::{Entry, record_segment};
use tovana_ledger::{EntryKind, FEE_ACCOUNT, Queries, write_genesis_state};
use tovana_protocol::{Amount, Era, Operation};
use tovana_simulation::{Coverage, run_schedules};
use tovana_state::Tree;

use super::{create_search_world, list_actors, run_search};
use crate::world::World;

const KINDS: [&str; 11] = [
    "transfer",
    "deposit",
    "withdrawal",
    "exit",
    "payout",
    "refund",
    "reimbursement",
    "redeem",
    "stake",
    "reward",
    "fees",
];

/// A rule that writes a balance and reports no change fails here, even for an unknown account,
/// because the statements must also sum to the ledger's total.
fn check_statements(World { mut network, .. }: World, coverage: &Coverage) {
    let mut state = Tree::default();
    write_genesis_state(&mut state, &network.genesis, &network.balances).unwrap();
    let addresses = list_actors().map(|actor| actor.get_address()).chain([FEE_ACCOUNT]);
    let mut sums: BTreeMap<_, _> =
        addresses.map(|it| (it, state.get_account(&it).balance)).collect();
    for (index, segment) in (0..).zip(&network.quorum.segments) {
        let operations: Vec<_> =
            segment.get_operations().iter().map(|bytes| Operation::decode(bytes).ok()).collect();
        let entries = record_segment(&mut state, &mut network.chain, index, segment, &operations);
        for (_, Entry { change, cause }) in entries.expand(segment, None).unwrap() {
            let sum = sums.entry(change.account).or_default();
            sum.0 = sum.0 + change.credit.0 - change.debit.0 - change.fee.0;
            assert_eq!(*sum, change.balance, "{change:?}");
            let needs_txid =
                matches!(change.kind, EntryKind::Deposit | EntryKind::Exit | EntryKind::Payout);
            assert!(cause.txid.is_some() || !needs_txid, "{change:?}");
            let name = change.kind.to_string();
            KINDS.iter().for_each(|kind| coverage.record_case_if(name == *kind, kind));
        }
        for (address, sum) in &sums {
            assert_eq!(state.get_account(address).balance, *sum, "{address} at segment {index}");
        }
        assert_eq!(Amount::checked_sum(sums.values().copied()), Some(state.get_totals().balances));
    }
}

#[test]
fn statements_sum_to_every_balance() {
    for era in Era::ALL {
        let kinds = KINDS.into_iter().filter(|kind| era >= Era::Two || *kind != "fees");
        run_schedules(6..=48, &Vec::from_iter(kinds), |random, coverage| {
            check_statements(
                run_search(create_search_world(era, random), &Coverage::default()),
                coverage,
            );
        });
    }
}
