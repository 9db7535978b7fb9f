//! An operator earns, follows the manual's procedure for an exposed key, and takes everything out.
//! At each step, its report must agree with both ledgers.

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::{Context as _, Result, ensure};
use serde_json::Value;
use tovana_chain::wallet::sum_coins;
use tovana_client::api::route;
use tovana_harness::devnet::{BlockConsumer, DevnetConfig, NodeId};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_keys::{Keys, format_base_address};
use tovana_node::NodeAdminClient;
use tovana_node::genesis::build_era_parameters;
use tovana_node::membership::MembershipStatus;
use tovana_node::treasury::{Location, PaymentReport};
use tovana_protocol::{Amount, BaseHeight, Era, EraParameters};

use crate::dispute_steps::{TIMEOUT, build_config};
use crate::membership::run_member;
use crate::payout_network::{AMOUNT, Network};
use crate::support::Fixture;

/// A report's amounts, by `section.item`.
type Amounts = BTreeMap<String, i64>;

struct Cluster {
    network: Network,
    owner: Keys,
}

impl Cluster {
    fn connect_admin(&self, node: NodeId) -> NodeAdminClient {
        NodeAdminClient::new(self.network.devnet.get_listen_addresses(node).admin, None)
    }

    async fn run_member(&self, node: NodeId, arguments: &str) -> Result<String> {
        run_member(&self.network.devnet, node, arguments).await
    }

    /// Returns once every guard and replica has executed the blocks that became final.
    async fn mine_blocks(&self, block_count: u32) -> Result<()> {
        self.network.devnet.mine_in_lockstep(block_count, &BlockConsumer::ALL).await.map(drop)
    }

    async fn mine_until(
        &self,
        node: NodeId,
        step_blocks: u32,
        is_expected: impl Fn(&MembershipStatus) -> bool,
    ) -> Result<MembershipStatus> {
        wait_for("the membership changes", TIMEOUT, async || {
            self.mine_blocks(step_blocks).await?;
            let status = self.connect_admin(node).get_membership().await?;
            ensure!(is_expected(&status), "{status:?}");
            Ok(Some(status))
        })
        .await
    }

    async fn settle_log(&self) -> Result<()> {
        let segment_count = self.connect_admin(WATCHER).read_treasury().await?.segment_count;
        let watcher = self.network.devnet.connect_node(WATCHER)?;
        wait_until("the log has settled", TIMEOUT, async || {
            self.mine_blocks(10).await?;
            Ok(watcher.call(&route::GET_SETTLEMENT, &[], &()).await?.segment_count >= segment_count)
        })
        .await
    }

    async fn import_height(&self, height: u32) -> Result<()> {
        let devnet = &self.network.devnet;
        let tip = BaseHeight(height + devnet.config.parameters.get_finality_depth());
        while let count @ 1.. = tip.count_blocks_since(devnet.base.get_tip_height().await?) {
            self.mine_blocks(count.min(100)).await?;
        }
        Ok(())
    }

    async fn read_base_balance(&self, keys: &Keys) -> Result<i64> {
        let (url, address) = (
            self.network.devnet.get_api_url(NodeId::Base),
            format_base_address(keys.payout.get_output_key()),
        );
        let summary: Value = reqwest::get(format!("{url}/address/{address}")).await?.json().await?;
        let read_sum = |name| summary["chain_stats"][name].as_i64().context("no such statistic");
        Ok(read_sum("funded_txo_sum")? - read_sum("spent_txo_sum")?)
    }

    /// The command itself fails if anything is unexplained.
    async fn read_report(&self, node: NodeId, options: &str) -> Result<Amounts> {
        let text = self.run_member(node, &format!("report --csv -{options}")).await?;
        let mut amounts = Amounts::new();
        for row in csv::Reader::from_reader(text.as_bytes()).records() {
            let row = row?;
            *amounts.entry(format!("{}.{}", &row[0], &row[1])).or_default() +=
                row[2].parse::<i64>()?;
        }
        Ok(amounts)
    }

    /// Compares the report with the base ledger's own index, and with a proved side balance.
    async fn check_report(&self, node: NodeId) -> Result<Amounts> {
        let keys = self.network.devnet.config.derive_keys(node);
        loop {
            let before = self.connect_admin(node).get_membership().await?.balance;
            let amounts = self.read_report(node, "").await?;
            let balance =
                self.network.client.get_unproved_account(keys.get_address()).await?.balance;
            // A node may redeem at any time.
            if balance == before {
                assert_eq!(amounts["side_ledger.closing"], balance.0 as i64, "{amounts:?}");
                let coins = self.read_base_balance(&keys).await?;
                assert_eq!(amounts["base_ledger.closing"], coins, "{amounts:?}");
                assert_eq!(amounts.get("capital.coins").unwrap_or(&0), &coins, "{amounts:?}");
                assert_eq!(amounts["reconciliation.unexplained"], 0, "{amounts:?}");
                return Ok(amounts);
            }
        }
    }

    /// Returns the amount, once the payment is final.
    async fn send_spare_coins(&self, node: NodeId) -> Result<i64> {
        let address = format_base_address(self.owner.payout.get_output_key());
        let arguments = format!("send-base {address} --all --json");
        let output = tokio::select! {
            output = self.run_member(node, &arguments) => output?,
            Err(error) = self.mine_until(node, 1, |_| false) => return Err(error),
        };
        let PaymentReport { amount, .. } = serde_json::from_str(&output)?;
        self.mine_blocks(1).await.map(|()| amount.0 as i64)
    }

    async fn send_balance(&self, node: NodeId) -> Result<i64> {
        let arguments = format!("send {} --all --json", self.owner.get_address());
        let result: Value = serde_json::from_str(&self.run_member(node, &arguments).await?)?;
        assert_eq!(self.connect_admin(node).get_membership().await?.balance, Amount::ZERO);
        result["amount"].as_i64().context("the result has no amount")
    }

    /// Returns the operator that paid a withdrawal.
    async fn front_withdrawal(&self) -> Result<NodeId> {
        let Network { devnet, client } = &self.network;
        let [request] = self.network.submit_requests([1]).await?;
        let (_, address) = self.network.wait_for_payout(&request, None).await?;
        let payer =
            devnet.list_operators().into_iter().find(|it| devnet.get_address(*it) == address);
        let payer = payer.context("no operator paid")?;
        self.mine_blocks(1).await?;
        assert_eq!(self.check_report(payer).await?["capital.fronted"], AMOUNT.0 as i64);

        let time = humantime::format_rfc3339_millis(SystemTime::now());
        self.mine_blocks(6).await?;
        let fee = client.get_parameters().min_withdrawal_fee.0 as i64;
        let earlier = self.read_report(payer, &format!(" --to {time}")).await?;
        let later = self.read_report(payer, &format!(" --from {time}")).await?;
        let fees = [&earlier, &later].map(|amounts| amounts.get("income.withdrawal_fees"));
        assert_eq!(fees, [None, Some(&fee)]);
        assert_eq!(earlier["base_ledger.closing"], later["base_ledger.opening"]);
        assert_eq!(earlier["side_ledger.closing"], later["side_ledger.opening"]);
        let json: Value = serde_json::from_str(&self.run_member(payer, "report --json").await?)?;
        assert_eq!(json["income"]["withdrawal_fees"], fee);
        assert!(self.run_member(payer, "report").await?.contains("withdrawal_fees"));
        Ok(payer)
    }

    async fn take_out_spare_coins(&self, node: NodeId) -> Result<i64> {
        let parameters = self.network.client.get_parameters();
        let required = (parameters.max_vault_amount.0 + parameters.challenge_reward.0) as i64;
        let excess = self.check_report(node).await?["capital.coins"] - required + 1;
        let address = format_base_address(self.owner.payout.get_output_key());
        let refusal = self.run_member(node, &format!("send-base {address} {excess}")).await;
        assert!(refusal.unwrap_err().to_string().contains("its duties and fees need the rest"));
        let sent = self.send_spare_coins(node).await?;
        let amounts = self.check_report(node).await?;
        assert_eq!(amounts["base_ledger.sent"], -sent);
        assert!((required..required * 11 / 10).contains(&amounts["capital.coins"]), "{amounts:?}");
        Ok(sent)
    }

    /// The watcher's last Repay must confirm at the height that the leaver's status gives.
    async fn wait_for_claim_timeout(&self, leaver: NodeId) -> Result<()> {
        let watcher = self.connect_admin(WATCHER);
        wait_until("the watcher has claimed its vaults", TIMEOUT, async || {
            self.mine_blocks(10).await?;
            let assignments = watcher.read_treasury().await?.assignments;
            Ok(assignments.iter().all(|holding| holding.location == Location::Claimed))
        })
        .await?;
        let amounts = self.check_report(WATCHER).await?;
        assert_eq!(amounts["capital.claimed"], -amounts["side_ledger.redeem"]);
        let status = self.connect_admin(leaver).get_membership().await?;
        let due_height = status.stake_parts[0].due_height.context("the stake has no date")?;
        let confirmations = self.network.client.get_parameters().confirmations;
        self.import_height(due_height.0 - confirmations).await?;
        assert!(self.check_report(WATCHER).await?.contains_key("capital.claimed"));
        // The base ledger lists the coins that the mempool would create.
        let devnet = &self.network.devnet;
        let script = devnet.config.derive_keys(WATCHER).payout.build_script();
        let expected = amounts["capital.coins"] + amounts["capital.claimed"];
        wait_until("every Repay is broadcast", TIMEOUT, async || {
            let coins = sum_coins(&devnet.base.list_coins(&script).await?).to_sat();
            Ok(coins.abs_diff(expected as u64) < devnet.config.parameters.challenge_reward.0)
        })
        .await?;
        self.mine_blocks(1).await?;
        assert!(!self.check_report(WATCHER).await?.contains_key("capital.claimed"));
        Ok(())
    }
}

async fn retire_operator(era_2: Option<EraParameters>) -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = DevnetConfig { operator_count: 5, era_2, ..build_config(&fixture) };
    (config.parameters.epoch_length, config.side_block_interval) = (20, None);
    let cluster =
        Cluster { network: Network::start(config).await?, owner: Keys::from_seed([7; 32]) };
    cluster.mine_blocks(1).await?;
    // A node keeps the coins for its stake until that deposit has settled.
    cluster.settle_log().await?;
    let leaver = cluster.front_withdrawal().await?;
    let mut sent_coins = cluster.take_out_spare_coins(leaver).await?;

    cluster.run_member(leaver, "leave").await?;
    let status = cluster.mine_until(leaver, 10, |status| status.lock_reason.is_some()).await?;
    assert!(status.member.as_ref().is_some_and(|it| it.endpoint.is_some()), "{status:?}");
    let [first, second] = &status.stake_parts[..] else { panic!("{status:?}") };
    assert_eq!(
        (second.amount.0 / first.amount.0, second.due_height),
        (era_2.map_or(1, |_| 3), None)
    );
    let first_height = first.due_height.context("the first part has no date")?.0;
    cluster.import_height(first_height - 1).await?;
    let admin = cluster.connect_admin(leaver);
    assert_eq!(admin.get_membership().await?.stake_parts[0], *first);
    cluster.import_height(first_height).await?;
    let is_released = async || Ok(admin.get_membership().await?.balance >= first.amount);
    wait_until("the first part is released", TIMEOUT, is_released).await?;
    let mut sent_balance = cluster.send_balance(leaver).await?;
    sent_coins += cluster.send_spare_coins(leaver).await?;
    let fee_reserve = admin.get_node_status().await?.required_fee_reserve.0 as i64;
    let coins = cluster.check_report(leaver).await?["capital.coins"];
    assert!((fee_reserve..2 * fee_reserve).contains(&coins), "{coins}");

    cluster.connect_admin(WATCHER).set_full_rollover(true).await?;
    cluster.mine_until(leaver, 10, |status| status.stake_parts[0].due_height.is_some()).await?;
    let amounts = cluster.check_report(WATCHER).await?;
    assert_eq!(amounts.contains_key("capital.channel_bonds"), era_2.is_some(), "{amounts:?}");
    if era_2.is_none() {
        cluster.wait_for_claim_timeout(leaver).await?;
    }
    cluster.mine_until(leaver, 10, |status| status.stake_parts.is_empty()).await?;
    let amounts = cluster.check_report(WATCHER).await?;
    assert_eq!(amounts["base_ledger.repayments"], -amounts["side_ledger.redeem"]);

    sent_balance += cluster.send_balance(leaver).await?;
    // It keeps its reserve whenever a checkpoint of its own is pending.
    wait_until("the leaver has no coins", TIMEOUT, async || {
        cluster.mine_blocks(3).await?;
        sent_coins += cluster.send_spare_coins(leaver).await?;
        Ok(admin.read_treasury().await?.coins == Amount::ZERO)
    })
    .await?;
    let amounts = cluster.check_report(leaver).await?;
    assert_eq!(amounts["capital.total"], 0, "{amounts:?}");
    assert_eq!(
        [amounts["base_ledger.sent"], amounts["side_ledger.sent"]],
        [-sent_coins, -sent_balance]
    );
    assert_eq!(cluster.read_base_balance(&cluster.owner).await?, sent_coins);
    let account = cluster.network.client.get_unproved_account(cluster.owner.get_address()).await?;
    assert_eq!(account.balance.0 as i64, sent_balance);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn operator_takes_everything_out_and_its_report_reconciles_in_era_1() {
    retire_operator(None).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn operator_takes_everything_out_and_its_report_reconciles_in_era_2() {
    retire_operator(build_era_parameters(Era::NEWEST)).await.unwrap();
}
