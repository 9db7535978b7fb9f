//! Detects the start of a new era, stores it, and times the guard's restart in that era.

use std::time::Duration;

use anyhow::ensure;
use tokio::time::timeout;
use tovana_ledger::{Queries, schedule};
use tovana_protocol::{BaseHeight, Era, EraStart, Genesis};
use tovana_state::ReadStore;
use tovana_storage::{Database, Table};
use tovana_transport::run_blocking;

use super::calls;
use crate::Guard;

/// If it is lost, the node starts in an earlier era and finds the commit again.
const ERA_START: Table<(), EraStart> = Table::new("era_start_v1");

/// Separates the restarts of the operators' guards, so that some always serve withdrawals.
const RESTART_INTERVAL: Duration = Duration::from_secs(2);
/// Ends that interval early on a fast base chain, because the protocol's deadlines count blocks.
const RESTART_INTERVAL_BLOCKS: u32 = 2;
/// Covers the short replay of settlement after a restart.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(5);

const EXPORT_REMEDY: &str =
    "use the file of genesis, or a new one from `tovana member export-network`";

/// The network identifier covers only the parameters that preceded the first upgrade.
pub(crate) fn check_upgraded_parameters(genesis: &Genesis) -> anyhow::Result<()> {
    ensure!(
        genesis.get_era_start().is_none_or(|start| genesis.to_upgraded(start.clone()) == *genesis),
        "parameters or era_2 of the network file do not follow from its upgrade; {EXPORT_REMEDY}"
    );
    Ok(())
}

/// Moves `genesis` to the last era that this node has seen begin.
pub(crate) fn apply_stored_era(genesis: &mut Genesis, database: &Database) -> anyhow::Result<()> {
    if let Some(start) = database.get(ERA_START, &())?
        && start.height > genesis.get_era_height()
    {
        *genesis = genesis.to_upgraded(start);
    }
    Ok(())
}

impl Guard {
    /// Completes once a commit is final and stored, and it is this guard's turn to restart.
    pub async fn wait_for_new_era(&self) -> anyhow::Result<()> {
        loop {
            // The eras before the current one may have programs that this binary lacks.
            self.base.wait_until_synced().await;
            let height = self.base.get_finalized_height();
            let tip = self.base.get_tip_height().max(self.base.estimate_server_tip());
            let view = self.settlement.wait_for_height(height).await;
            check_era_start(&self.genesis, &view.records, tip)?;
            drop(view);
            if let Some(start) = self.find_new_era() {
                tracing::info!(commit = %start.commit_txid, height = %start.height, "a new era has begun");
                let era_height = start.height;
                run_blocking(self, move |guard| Ok(guard.database.put(ERA_START, &(), &start)?))
                    .await?;
                let turn = self.find_committee_index().map_or(0, |index| index + 1);
                let last_height = get_restart_height(&self.genesis, era_height, turn);
                timeout(RESTART_INTERVAL * turn, self.base.wait_for_tip(last_height)).await.ok();
                return Ok(());
            }
            self.upgrader.has_replayed.send_replace(true);
            self.settlement.wait_for_height(height.next()).await;
        }
    }

    /// Fails if the network may run later rules than this guard. Only a renewal, which keeps the
    /// rules, can follow the newest era.
    pub async fn check_rules_known(&self) -> anyhow::Result<()> {
        if self.genesis.get_era() == Era::NEWEST {
            return Ok(());
        }
        let mut has_replayed = self.upgrader.has_replayed.subscribe();
        timeout(REPLAY_TIMEOUT, has_replayed.wait_for(|it| *it)).await.ok();
        self.check_era_known()
    }

    /// Fails while the base ledger may hold a commit that settlement has yet to execute. A restored
    /// node starts in the era of its network file or its backup.
    pub fn check_era_known(&self) -> anyhow::Result<()> {
        let may_lack_commit = self.has_head_of_new_era()
            || (self.has_signed_commit() && calls::check_current_view(self).is_err());
        ensure!(
            *self.upgrader.has_replayed.borrow()
                && (!may_lack_commit || self.find_new_era().is_some()),
            "the network's era is unknown until this node's settlement has caught up"
        );
        Ok(())
    }

    pub(super) fn has_signed_commit(&self) -> bool {
        self.upgrader.decided_era.lock().is_some()
    }

    pub(super) fn has_head_of_new_era(&self) -> bool {
        self.side_chain.get_head().first_vault_index > self.genesis.get_first_vault_index()
    }

    /// Whether an honest guard may still wait for its turn to restart in this guard's era.
    pub(crate) fn are_peers_restarting(&self, tip: BaseHeight) -> bool {
        self.genesis.get_era_start().is_some_and(|start| {
            let committee = self.settlement.get_view().ledger.get_committee();
            let last_turn = committee.get_operators().len() as u32;
            tip < get_restart_height(&self.genesis, start.height, last_turn)
        })
    }

    pub(super) fn find_committee_index(&self) -> Option<u32> {
        let committee = self.settlement.get_view().ledger.get_committee();
        let index = committee.get_operators().iter().position(|it| *it == self.keys.get_address());
        index.map(|index| index as u32)
    }

    /// Returns the settled era, if it is later than the one in which this guard started.
    pub fn find_new_era(&self) -> Option<EraStart> {
        let start = schedule::get_era_start(&self.settlement.get_view().records);
        start.filter(|start| start.height > self.genesis.get_era_height())
    }
}

/// The network identifier does not cover the upgrade in a network file, so settlement verifies it.
fn check_era_start(
    genesis: &Genesis,
    records: &impl ReadStore,
    tip: BaseHeight,
) -> anyhow::Result<()> {
    let (height, settled) = (genesis.get_era_height(), schedule::get_era_start(records));
    ensure!(
        height <= tip,
        "the upgrade in the network file has height {height}, above the base tip {tip}; {EXPORT_REMEDY}"
    );
    ensure!(
        schedule::get_progress(records).height < height
            || settled.as_ref().is_some_and(|start| start.height > height)
            || settled.as_ref() == genesis.get_era_start(),
        "the upgrade in the network file is not that of base block {height}; {EXPORT_REMEDY}"
    );
    Ok(())
}

/// Returns the tip at which the guard with `turn` restarts at the latest.
fn get_restart_height(genesis: &Genesis, era_height: BaseHeight, turn: u32) -> BaseHeight {
    era_height.add_blocks(genesis.parameters.get_finality_depth() + RESTART_INTERVAL_BLOCKS * turn)
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::TestNetwork;

    use super::*;

    #[test]
    fn altered_upgrade_in_a_network_file_is_refused() {
        let mut network = TestNetwork::start(Era::One);
        let replayed_state = network.state.clone();
        network.mine_commit();
        network.mine_blocks(1);
        let upgraded =
            network.genesis.to_upgraded(schedule::get_era_start(&network.state).unwrap());
        let tip = network.get_height();
        check_era_start(&upgraded, &replayed_state, tip).unwrap();
        check_era_start(&network.genesis, &network.state, tip).unwrap();
        let alterations: [fn(&mut Genesis); 8] = [
            |_| {},
            |it| it.parameters.claim_timeout += 1,
            |it| it.era_2.as_mut().unwrap().fees.transfer_fee.0 += 1,
            |it| it.upgrade.as_mut().unwrap().start.terms.first_vault_index.0 += 1,
            |it| it.upgrade.as_mut().unwrap().start.height.0 += 1,
            |it| it.upgrade.as_mut().unwrap().start.height.0 += 1_000,
            |it| it.upgrade.as_mut().unwrap().start.registry_origin = None,
            |it| it.upgrade.as_mut().unwrap().start.registry_origin.as_mut().unwrap().height.0 += 1,
        ];
        let are_accepted = alterations.map(|alter_genesis| {
            let mut genesis = upgraded.clone();
            alter_genesis(&mut genesis);
            check_upgraded_parameters(&genesis).is_ok()
                && check_era_start(&genesis, &network.state, tip).is_ok()
        });
        assert_eq!(are_accepted, [true, false, false, false, false, false, false, false]);
    }
}
