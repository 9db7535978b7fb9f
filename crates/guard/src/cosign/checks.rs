//! The conditions under which this node signs a vault, as pure functions.

use std::collections::BTreeSet;

use tovana_ledger::{MemberRecord, MemberStatus};
use tovana_protocol::{Address, BaseHeight, Member, Parameters, Role};

use crate::NodeKind;

pub(super) struct Readiness {
    pub kind: NodeKind,
    pub is_base_synced: bool,
    pub is_store_redundant: bool,
    pub missing_graph_count: usize,
}

impl Readiness {
    pub fn can_sign(&self) -> bool {
        // Balances are fungible, so a new deposit shares the risk of a vault with no Rejects, and
        // of any record that one more fault would destroy.
        let is_unprotected = self.kind == NodeKind::Watcher
            && (self.missing_graph_count > 0 || !self.is_store_redundant);
        // Without the base tip, the node cannot tell whether a claim tree leaf is spent.
        self.is_base_synced && !is_unprotected
    }
}

/// `records` has each ledger's record for the address of `claimant`.
pub(super) fn is_claimant_excluded(claimant: &Member, records: &[Option<MemberRecord>]) -> bool {
    // A newcomer is unknown to a lagging node. The ledger checks its keys at registration.
    let mut records = records.iter().flatten();
    records.any(|record| record.member != *claimant || record.status == MemberStatus::Slashed)
}

/// Returns the height at which a watcher's limit on vault indexes stops growing, unless it renews
/// a seat. A former watcher could otherwise reserve every new index, and stop deposits for good.
pub(super) fn compute_allocation_end(
    records: &[Option<MemberRecord>],
    parameters: &Parameters,
) -> BaseHeight {
    let last_seen = records.iter().flatten().map(|record| record.last_seen).max();
    last_seen.unwrap_or_default().add_blocks(parameters.certificate_lifetime)
}

/// The limit on vault indexes outgrows the allowances of 13 faulty coordinators, and not those of any
/// number of former members. `records` has each ledger's record of the coordinator.
pub(super) fn can_reserve_indexes(records: &[Option<MemberRecord>]) -> bool {
    records.iter().flatten().any(MemberRecord::has_seat)
}

/// Counts each operator in `signers` once, and only with the keys that `get_record` returns.
pub(super) fn has_operator_quorum(
    signers: &[Member],
    quorum: u32,
    get_record: impl Fn(&Address) -> Option<MemberRecord>,
) -> bool {
    let operators = signers.iter().filter(|signer| signer.role == Role::Operator);
    let is_known = |signer: &&Member| {
        get_record(&signer.address).is_some_and(|record| record.member == **signer)
    };
    let addresses: BTreeSet<_> = operators.filter(is_known).map(|it| it.address).collect();
    addresses.len() >= quorum as usize
}

#[cfg(test)]
mod tests {
    use tovana_ledger::Queries;
    use tovana_ledger::testkit::Actor::{self, Operator, Watcher};
    use tovana_ledger::testkit::TestNetwork;
    use tovana_protocol::Era;
    use tovana_protocol::base::OutputKey;
    use tovana_protocol::registry::Change;

    use super::*;

    fn build_with_other_key(actor: Actor) -> Member {
        Member { payout_key: OutputKey([9; 32]), ..actor.build_member() }
    }

    #[test]
    fn signing_needs_the_base_tip_and_a_watcher_also_needs_its_graphs_and_redundancy() {
        for (is_base_synced, is_store_redundant, missing_graph_count, expected) in [
            (true, true, 0, [true, true]),
            (false, true, 0, [false, false]),
            (true, false, 0, [true, false]),
            (true, true, 1, [true, false]),
        ] {
            let actual = [NodeKind::Operator, NodeKind::Watcher].map(|kind| {
                Readiness { kind, is_base_synced, is_store_redundant, missing_graph_count }
                    .can_sign()
            });
            assert_eq!(actual, expected);
        }
    }

    #[test]
    fn claimant_is_excluded_if_either_ledger_has_slashed_it_or_has_other_keys() {
        let record = TestNetwork::start(Era::NEWEST).get_member(Operator(0));
        let with_status = |status| Some(MemberRecord { status, ..record.clone() });
        let member = build_with_other_key(Operator(0));
        for (other_record, expected) in [
            (None, false),
            (with_status(MemberStatus::Seated), false),
            (with_status(MemberStatus::Leaving), false),
            (with_status(MemberStatus::Slashed), true),
            (Some(MemberRecord { member, ..record.clone() }), true),
        ] {
            for records in [[Some(record.clone()), other_record.clone()], [other_record, None]] {
                assert_eq!(is_claimant_excluded(&record.member, &records), expected, "{records:?}");
            }
        }
    }

    #[test]
    fn renewal_extends_the_allocation_of_a_seated_watcher_only() {
        let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 2);
        let change = Change::Retire(Watcher(0).get_address());
        let retirement = network.build_registry_change(change, &[Watcher(0)]);
        network.mine_block(vec![retirement]);
        let extensions = [0, 1].map(Watcher).map(|watcher| {
            network.mine_renewal(watcher);
            let parameters = &network.config.parameters;
            compute_allocation_end(&[Some(network.get_member(watcher)), None], parameters).0
                - parameters.certificate_lifetime
        });
        assert_eq!(extensions, [0, 2]);
    }

    #[test]
    fn only_a_seated_member_reserves_vault_indexes() {
        let record = TestNetwork::start(Era::NEWEST).get_member(Operator(0));
        for (status, expected) in [
            (MemberStatus::Seated, true),
            (MemberStatus::Leaving, true),
            (MemberStatus::Queued, false),
            (MemberStatus::Left { height: BaseHeight(1) }, false),
            (MemberStatus::Slashed, false),
        ] {
            let records = [None, Some(MemberRecord { status, ..record.clone() })];
            assert_eq!(can_reserve_indexes(&records), expected, "{status:?}");
        }
    }

    #[test]
    fn quorum_counts_distinct_operators_with_their_registered_keys() {
        let network = TestNetwork::start(Era::NEWEST);
        for (second_signer, expected) in [
            (Operator(1).build_member(), true),
            (Operator(0).build_member(), false),
            (Operator(99).build_member(), false),
            (build_with_other_key(Operator(1)), false),
            (network.get_member(Watcher(0)).member, false),
            (Member { role: Role::Operator, ..Watcher(0).build_member() }, false),
        ] {
            let signers = [Operator(0).build_member(), second_signer];
            let actual = has_operator_quorum(&signers, 2, |it| network.state.get_member(it));
            assert_eq!(actual, expected, "{signers:?}");
        }
    }
}
