//! The network file lists only the members of its time, so the ledger must confirm the role too.

use anyhow::bail;
use tovana_guard::health::Duty;
use tovana_guard::side_chain::LedgerSummary;
use tovana_protocol::{Address, Role};

use super::MIN_CHECK_INTERVAL;
use crate::Context;

pub(super) async fn monitor_role(context: Context) -> anyhow::Result<()> {
    let (address, role) = (context.keys.get_address(), context.get_role());
    loop {
        let result =
            context.list_ledgers().iter().try_for_each(|it| check_role(it, &address, role));
        context.health.report(Duty::Role, result);
        tokio::time::sleep(MIN_CHECK_INTERVAL).await;
    }
}

fn check_role(ledger: &LedgerSummary, address: &Address, role: Role) -> anyhow::Result<()> {
    let standing_role = ledger.get_standing_watcher(address).map(|_| Role::CosigningWatcher);
    let expected = ledger.get_member(address).map(|record| record.member.role).or(standing_role);
    match expected.filter(|expected| *expected != role) {
        Some(Role::Operator) => bail!("{address} joined as an operator; run `tovana operator`"),
        Some(Role::CosigningWatcher) => bail!("{address} is a watcher; run `tovana watcher`"),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::{Action, Era};

    use super::*;

    #[test]
    fn role_must_be_that_of_the_ledgers_record() {
        let (mut network, standing) = (TestNetwork::start(Era::One), Actor::User(0));
        let endpoint = standing.build_endpoint();
        network.execute_action(standing, Action::BondWatcher { endpoint }).unwrap();
        let ledger = LedgerSummary::from_head(&network.state);
        for (actor, expected) in [
            (Actor::Operator(0), [true, false]),
            (Actor::Watcher(0), [false, true]),
            (standing, [false, true]),
            (Actor::User(1), [true, true]),
        ] {
            let is_valid = |role| check_role(&ledger, &actor.get_address(), role).is_ok();
            assert_eq!([Role::Operator, Role::CosigningWatcher].map(is_valid), expected);
        }
    }
}
