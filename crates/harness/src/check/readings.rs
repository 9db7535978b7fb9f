//! What the nodes told the audit. Each reading must equal the model at some point of the audit.

use std::collections::BTreeSet;
use std::fmt::{Debug, Display};

use tovana_protocol::{Address, Amount, Member};

use super::model::Model;
use super::{AuditedRun, Report};
use crate::audit::{AccountAudit, LedgerAudit};
use crate::history::WithdrawalRequest;

pub(super) struct Readings<'a> {
    ledger: &'a LedgerAudit,
    unmatched: Vec<Reading<'a>>,
}

enum Reading<'a> {
    Totals,
    MemberAddresses,
    Member(&'a Member),
    Account(&'a AccountAudit),
    Withdrawal(Address, &'a WithdrawalRequest),
}

impl<'a> Readings<'a> {
    pub fn collect(&AuditedRun { evidence, ledger, .. }: &AuditedRun<'a>) -> Self {
        let withdrawals = evidence.list_withdrawal_requests();
        let readings = ([Reading::Totals, Reading::MemberAddresses].into_iter())
            .chain(ledger.members.iter().map(Reading::Member))
            .chain(evidence.accounts.iter().map(Reading::Account))
            .chain(withdrawals.map(|(sender, request)| Reading::Withdrawal(sender, request)));
        Self { ledger, unmatched: readings.collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.unmatched.is_empty()
    }

    pub fn remove_matches(&mut self, model: &Model) {
        self.unmatched.retain(|reading| {
            // The totals take a pass over all accounts.
            matches!(reading, Reading::Totals) && model.height != self.ledger.totals.base_height
                || reading.describe_mismatch(self.ledger, model).is_some()
        });
    }

    pub fn report_mismatches(self, model: &Model, report: &mut Report) {
        let mismatches =
            self.unmatched.iter().filter_map(|it| it.describe_mismatch(self.ledger, model));
        mismatches.for_each(|mismatch| report.add_violation(mismatch));
    }
}

impl Reading<'_> {
    fn describe_mismatch(&self, ledger: &LedgerAudit, model: &Model) -> Option<String> {
        match *self {
            Self::Totals => compare_values("the totals", &ledger.totals, &model.compute_totals()),
            Self::MemberAddresses => compare_values::<BTreeSet<_>>(
                "the members",
                ledger.members.iter().map(|member| &member.address).collect(),
                model.get_claimants().keys().collect(),
            ),
            Self::Member(member @ Member { address, .. }) => {
                let claimant = model.get_claimants().get(address);
                let (stake, has_seat) =
                    (ledger.member_stakes.get(address), ledger.seated_members.contains(address));
                compare_values(
                    format_args!("the stake and seat of {address}"),
                    stake.map(|stake| (*stake, has_seat)),
                    claimant.map(|claimant| (Amount(claimant.stake), claimant.has_seat())),
                )
                .or_else(|| {
                    compare_values("a member's keys", Some(member), claimant.map(|it| &it.member))
                })
            }
            Self::Account(audit @ AccountAudit { address, .. }) => compare_values(
                format_args!("the account {address}"),
                audit.into(),
                model.get_account(address),
            ),
            Self::Withdrawal(sender, request) => compare_values(
                format_args!("the state of withdrawal {}", request.id),
                ledger.withdrawals.get(&request.id).copied(),
                model.find_withdrawal(sender, request).map(|(_, state)| state),
            ),
        }
    }
}

fn compare_values<T: PartialEq + Debug>(
    subject: impl Display,
    reported: T,
    replayed: T,
) -> Option<String> {
    (reported != replayed).then(|| {
        format!("a node reports {subject} as {reported:?}, but the replay gives {replayed:?}")
    })
}
