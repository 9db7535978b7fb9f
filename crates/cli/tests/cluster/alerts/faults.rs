//! Each fault, with the alerts that it must fire and the blocks that there are to act on them.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use tovana_base::Congestion;
use tovana_bridge::compute_claim_txid;
use tovana_chain::wallet::sum_coins;
use tovana_chain::{ToBitcoin as _, fund_transaction};
use tovana_guard::payout::compute_min_watcher_capital;
use tovana_harness::devnet::NodeId;
use tovana_harness::misbehaviour::FileFalseClaims;
use tovana_harness::misbehaviour::forged_checkpoint::ForgeCheckpoint;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::base::TxOut;
use tovana_protocol::{Action, Amount, Operation, Parameters, Segment, SignedAction, encode};

use super::cluster::{Cluster, HOUR_BLOCKS};
use crate::dispute_steps::{
    CHEATER, TIMEOUT, deposit_vault, find_challenge, get_cheater, restart_as,
};
use crate::payout_network::{Network, STRANGER};
use crate::watcher_disk_loss::configure_mirror;

const OBSERVER: NodeId = NodeId::Operator(1);
const FAULTY: NodeId = NodeId::Operator(2);
const ABSENT: NodeId = NodeId::Operator(3);
const HALT_TIMEOUT: Duration = Duration::from_secs(20);

impl Cluster {
    /// Spends all coins of `node`, as a thief of its key would.
    async fn drain_coins(&self, node: NodeId) -> Result<()> {
        let devnet = self.get_devnet();
        let key = devnet.config.derive_keys(node).payout;
        wait_until("the coins are spent", TIMEOUT, async || {
            let coins = devnet.base.list_coins(&key.build_script()).await?;
            let output =
                bitcoin::TxOut { value: bitcoin::Amount::ZERO, script_pubkey: key.build_script() };
            let Ok(funded) = fund_transaction(&key, &coins, vec![output], sum_coins(&coins)) else {
                return Ok(true);
            };
            devnet.base.broadcast(&funded.transaction).await?;
            self.mine_blocks(1).await.map(|_| false)
        })
        .await
    }

    pub async fn stop_operators(&mut self) -> Result<()> {
        let Parameters { select_timeout, challenge_window, availability_window, .. } =
            self.parameters;
        self.begin_fault().await?;
        self.get_devnet().kill_nodes(&[ABSENT, FAULTY]);
        // The observer now needs its first channel against each of them.
        self.network.devnet.config.has_challenging_operators = true;
        self.restore_node(OBSERVER)?;
        self.network.devnet.config.has_challenging_operators = false;
        self.expect_alert("NodeDown", ABSENT, select_timeout).await?;
        self.expect_alert("ChannelCoverage", OBSERVER, challenge_window).await?;
        if self.get_devnet().config.era_2.is_some() {
            self.expect_alert("ReleasesBlocked", WATCHER, availability_window).await?;
        }
        self.expect_alert("NotReady", WATCHER, availability_window).await?;
        self.expect_alert("SideStalled", WATCHER, availability_window).await?;
        [ABSENT, FAULTY, OBSERVER].into_iter().try_for_each(|node| self.restore_node(node))
    }

    pub async fn stop_base_ledger(&mut self) -> Result<()> {
        self.mine_blocks(1).await?;
        self.begin_fault().await?;
        self.get_devnet().kill_nodes(&[NodeId::Base]);
        for selector in [r#"DutyFailing,duty="base_view""#, "BaseStalled"] {
            self.expect_alert(selector, WATCHER, self.parameters.select_timeout).await?;
        }
        self.restore_node(NodeId::Base)?;
        wait_for("the base ledger answers", TIMEOUT, async || self.get_tip().await.map(Some))
            .await?;
        Ok(())
    }

    pub async fn unmount_mirror(&mut self) -> Result<()> {
        let mirror = configure_mirror(self.get_devnet()).await?;
        let volume = mirror.with_extension("unmounted");
        self.begin_fault().await?;
        fs::rename(&mirror, &volume)?;
        self.restore_node(WATCHER)?;
        let selector = r#"StorageFailing,duty="mirror""#;
        self.expect_alert(selector, WATCHER, self.parameters.challenge_window).await?;
        Ok(fs::rename(volume, mirror)?)
    }

    pub async fn corrupt_replica(&mut self) -> Result<()> {
        let directory = self.get_devnet().config.get_data_directory(FAULTY).join("replica");
        let backup = directory.with_extension("backup");
        self.begin_fault().await?;
        self.get_devnet().kill_nodes(&[FAULTY]);
        fs::rename(&directory, &backup)?;
        fs::write(&directory, "corrupt")?;
        self.restore_node(FAULTY)?;
        for name in ["ReplicaDown", "ReplicaRestarts"] {
            self.expect_alert(name, FAULTY, self.parameters.silence_timeout).await?;
        }
        self.get_devnet().kill_nodes(&[FAULTY]);
        fs::remove_file(&directory)?;
        fs::rename(backup, directory)?;
        self.restore_node(FAULTY)
    }

    pub async fn fail_service(&mut self) -> Result<()> {
        self.begin_fault().await?;
        restart_as(&mut self.network.devnet, FAULTY, "failing-service")?;
        self.expect_alert("ServiceRestarts", FAULTY, self.parameters.challenge_window).await?;
        self.restore_node(FAULTY)
    }

    pub async fn stall_settlement(&mut self) -> Result<()> {
        self.begin_fault().await?;
        let misbehaviour = format!("stalled-settlement:{}", self.get_tip().await? - 6);
        restart_as(&mut self.network.devnet, FAULTY, &misbehaviour)?;
        self.wait_for_status(FAULTY, |status| status.is_ready && status.settlement_lag_blocks <= 1)
            .await?;
        wait_until("settlement lags", TIMEOUT, async || {
            let tip = self.mine_blocks(4).await?;
            let status = self.wait_for_status(FAULTY, |it| it.base_tip_height.0 >= tip).await?;
            Ok(status.settlement_lag_blocks > HOUR_BLOCKS)
        })
        .await?;
        self.expect_alert("SettlementLag", FAULTY, self.parameters.challenge_window).await?;
        self.restore_node(FAULTY)
    }

    /// The watcher cannot afford to renew its lease, which has the deadline of a move.
    pub async fn outbid_broadcasts(&mut self) -> Result<()> {
        let Parameters { select_timeout, cosigner_lease, .. } = self.parameters;
        let fee_rate = 100_000_000_000;
        let congestion = Congestion {
            initial_fee_rate: fee_rate,
            fee_rate_increase_per_block: 0,
            max_fee_rate: fee_rate,
        };
        self.get_devnet().base_admin.set_congestion(Some(congestion)).await?;
        self.begin_fault().await?;
        self.restore_node(WATCHER)?;
        self.wait_for_status(WATCHER, |it| it.min_deadline_margin_blocks.is_some()).await?;
        for missed_count in 1..=select_timeout / 3 {
            self.mine_blocks(1).await?;
            let margin = Some(i64::from(select_timeout - missed_count));
            self.wait_for_status(WATCHER, |it| it.min_deadline_margin_blocks <= margin).await?;
        }
        self.expect_alert(r#"DutyFailing,duty="broadcast""#, WATCHER, select_timeout).await?;
        self.expect_alert("DeadlineMargin", WATCHER, select_timeout).await?;
        self.mine_blocks(90).await?;
        self.expect_alert("Lease", WATCHER, cosigner_lease).await?;
        let devnet = self.get_devnet();
        devnet.base_admin.set_congestion(None).await?;
        // The bids leave the watcher with less than its working capital, which fails `payout`.
        let key = devnet.config.derive_keys(WATCHER).payout.get_output_key();
        let coin = TxOut::to_key(key, compute_min_watcher_capital(&self.parameters));
        devnet.base_admin.request_coins(vec![coin.to_bitcoin()]).await?;
        self.mine_blocks(select_timeout).await.map(drop)
    }

    pub async fn file_false_claim(&mut self) -> Result<()> {
        let vault = self.mine_during(deposit_vault(self.get_devnet())).await?;
        let tree = get_cheater(self.get_devnet())?.get_claim_tree();
        let txid = compute_claim_txid(&tree, vault.index).unwrap().to_bitcoin();
        restart_as(&mut self.network.devnet, CHEATER, "false-claims")?;
        self.wait_for_status(CHEATER, |status| status.is_ready).await?;
        self.begin_fault().await?;
        let (devnet, window) = (self.get_devnet(), self.parameters.challenge_window);
        devnet.call_node(CHEATER, &FileFalseClaims(vec![vault]), TIMEOUT).await?;
        let find_claim = async || Ok(devnet.base.get_transaction(txid).await?);
        wait_for("the Claim is broadcast", TIMEOUT, find_claim).await?;
        self.mine_blocks(self.parameters.confirmations).await?;
        self.expect_alert("FalseClaim", WATCHER, window).await?;
        self.expect_alert("Slashed", CHEATER, window).await?;
        let find = async || find_challenge(self.get_devnet()).await;
        wait_for("the Challenge is broadcast", TIMEOUT, find).await?;
        self.begin_fault().await?;
        self.mine_blocks(self.parameters.confirmations).await?;
        self.expect_alert("GameRunning", WATCHER, self.parameters.select_timeout).await?;
        self.restore_node(CHEATER)
    }

    pub async fn settle_fork(&mut self) -> Result<()> {
        restart_as(&mut self.network.devnet, FAULTY, "colluding")?;
        self.wait_for_status(FAULTY, |status| status.is_ready).await?;
        let Network { devnet, client } = &self.network;
        let key = devnet.config.get_accounts().derive_account_key(7);
        let action = Action::Transfer { recipient: STRANGER, amount: Amount(1) };
        let transfer =
            Operation::from(SignedAction::sign(client.get_network_id(), &key, 0, action));
        let request =
            ForgeCheckpoint::new(devnet, vec![Segment::Operations(vec![encode(&transfer)])], false);
        self.mine_during(devnet.call_node(FAULTY, &request, TIMEOUT)).await?;
        self.advance_chain(HOUR_BLOCKS).await?;
        self.mine_blocks(self.parameters.availability_window - HOUR_BLOCKS).await?;
        self.begin_fault().await?;
        self.expect_alert("Forked", WATCHER, self.parameters.select_timeout).await
    }

    /// Returns false if the fault did not occur. A Byzantine quorum may halt the chain first, by
    /// notarizing an invalid block that it does not finalize.
    pub async fn certify_invalid_block(&mut self) -> Result<bool> {
        self.begin_fault().await?;
        for node in [OBSERVER, FAULTY, ABSENT] {
            fs::write(self.get_devnet().config.get_data_directory(node).join("byzantine"), "")?;
            restart_as(&mut self.network.devnet, node, "byzantine")?;
        }
        let honest = NodeId::Operator(0);
        let log_file = self.get_devnet().config.get_log_file(honest);
        let is_logged =
            async || Ok(fs::read_to_string(&log_file)?.contains("certified an invalid block"));
        if wait_until("an invalid block is final", HALT_TIMEOUT, is_logged).await.is_err() {
            return Ok(false);
        }
        let window = self.parameters.availability_window;
        self.expect_alert("InvalidCertifiedBlock", honest, window).await.map(|()| true)
    }

    pub async fn force_unaffordable_exit(&mut self) -> Result<()> {
        let Parameters { select_timeout, inclusion_timeout, confirmations, .. } = self.parameters;
        self.get_devnet().kill_nodes(&self.get_devnet().list_operators());
        self.begin_fault().await?;
        self.drain_coins(WATCHER).await?;
        self.expect_alert("FeeReserve", WATCHER, select_timeout).await?;
        let request = self.network.sign_request(6, 5_000).await?;
        self.network.post_forced_exit(&request).await?;
        let deadline = self.get_tip().await? + inclusion_timeout;
        if self.get_devnet().config.era_2.is_some() {
            // The watcher has no coins for its seal.
            let margin_blocks = self.parameters.get_seal_margin();
            self.mine_blocks(inclusion_timeout - margin_blocks).await?;
            self.begin_fault().await?;
            self.mine_blocks(3 * confirmations).await?;
            self.expect_alert("SealAwaited", WATCHER, margin_blocks).await?;
            self.get_devnet().seal_next_block().await?;
        }
        self.mine_blocks(deadline - self.get_tip().await?).await?;
        self.begin_fault().await?;
        self.mine_blocks(3 * confirmations).await?;
        // An exit is promised within two days of its post.
        for name in ["ForcedProgress", "Liquidity"] {
            self.expect_alert(name, WATCHER, 48 * HOUR_BLOCKS - inclusion_timeout).await?;
        }
        Ok(())
    }

    pub async fn lose_graphs(&mut self) -> Result<()> {
        self.begin_fault().await?;
        let devnet = self.get_devnet();
        let members = devnet.config.list_members();
        let get_records = |node| devnet.config.get_data_directory(node).join("records");
        let records: Vec<_> = devnet.list_operators().into_iter().map(get_records).collect();
        devnet.kill_nodes(&members);
        devnet.erase_data(WATCHER)?;
        records.iter().try_for_each(|path| fs::rename(path, path.with_extension("hidden")))?;
        devnet.restart_nodes(&members)?;
        self.expect_alert("MissingGraphs", WATCHER, self.parameters.challenge_window).await?;
        self.get_devnet().kill_nodes(&members);
        for path in records {
            fs::remove_dir_all(&path).ok();
            fs::rename(path.with_extension("hidden"), path)?;
        }
        self.get_devnet().restart_nodes(&members)
    }
}
