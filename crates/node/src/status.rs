//! What a node reports about itself to whoever runs it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tovana_chain::ToProtocol;
use tovana_guard::disk_space::DiskUsage;
use tovana_guard::dispute::compute_dispute_capital;
use tovana_guard::dispute::overview::{
    RecentFalseClaim, RunningGame, list_recent_false_claims, list_running_games,
};
use tovana_guard::health::Duty;
use tovana_guard::lease::count_remaining_lease_blocks;
use tovana_guard::repayment::DrainPlan;
use tovana_guard::settlement::SettledView;
use tovana_ledger::MemberStatus;
use tovana_protocol::{Address, Amount, BaseHeight, Era, NetworkId, SideHeight};

use crate::checkpoint::seal::AwaitedSeal;
use crate::treasury::Location;
use crate::treasury::capital::{CapitalInUse, fetch_capital_in_use};
use crate::{Context, NodeKind};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub address: Address,
    pub network_id: NetworkId,
    /// The node has caught up with both ledgers, votes if it is a seated operator, holds every copy
    /// in full, and has no failing duty.
    pub is_ready: bool,
    pub unready_reason: Option<String>,
    pub is_voting: bool,
    /// `None` for a node that is not a member.
    pub membership: Option<MemberStatus>,
    pub stake: Amount,
    pub side_height: SideHeight,
    pub side_balance: Amount,
    pub base_tip_height: BaseHeight,
    /// Final base blocks that the side ledger has not imported.
    pub import_lag_blocks: u32,
    /// Final base blocks that this node's settlement has not executed.
    pub settlement_lag_blocks: u32,
    /// Base blocks that this node has skipped for a snapshot, and has yet to replay.
    #[serde(default)]
    pub skipped_blocks: u32,
    /// Of the limit at which receipts stop. Above 75, nodes ration operations.
    #[serde(default)]
    pub unsettled_data_percent: u64,
    /// For a watcher that must renew its lease, as of the last final block that it has read.
    pub lease_remaining_blocks: Option<u32>,
    /// Set while forced progress needs a seal that is due.
    #[serde(default)]
    pub awaited_seal: Option<AwaitedSeal>,
    pub base_balance: Amount,
    /// The base coins that no duty needs.
    #[serde(default)]
    pub spare_coins: Amount,
    /// What the node has paid out and has yet to get back. Empty while its replica does not answer.
    #[serde(default)]
    pub capital_in_use: CapitalInUse,
    /// For a watcher: the base coins with which outbidding its Rejects costs more than all vaults hold.
    #[serde(default)]
    pub dispute_capital: Option<Amount>,
    /// The lowest fee per slot that wins the next base block.
    pub base_fee_rate: u64,
    /// What the pending base transactions would cost if the fee rate rose fourfold.
    pub required_fee_reserve: Amount,
    pub pending_transaction_count: usize,
    /// The fewest blocks that an unconfirmed move or Reject has left.
    pub min_deadline_margin_blocks: Option<i64>,
    /// The node takes part in presigning.
    #[serde(default)]
    pub is_signing: bool,
    /// The node has a `mirror_dir`.
    #[serde(default)]
    pub is_mirrored: bool,
    /// The space on the volume of `data_dir`.
    #[serde(default)]
    pub disk: DiskUsage,
    /// The free space on the volume of `mirror_dir`.
    #[serde(default)]
    pub mirror_free_bytes: Option<u64>,
    /// Live vaults that this node signed, and whose presigned transactions it cannot recover.
    #[serde(default)]
    pub missing_graph_count: usize,
    /// The cause of each failure, and its remedy.
    #[serde(default)]
    pub failing_duties: BTreeMap<Duty, String>,
    /// The node's own games come first.
    #[serde(default)]
    pub running_games: Vec<RunningGame>,
    #[serde(default)]
    pub false_claims: Vec<RecentFalseClaim>,
    /// In era 2, the members that do not sign Releases for this node.
    #[serde(default)]
    pub unavailable_signers: Vec<Address>,
    /// Those of `unavailable_signers` whose vaults this node drains.
    #[serde(default)]
    pub drained_signers: Vec<Address>,
    /// Set while the network runs an era before the newest one. It does not affect `is_ready`.
    #[serde(default)]
    pub upgrade_notice: Option<String>,
}

impl Context {
    pub(crate) fn get_upgrade_notice(&self) -> Option<String> {
        let state = match self.genesis.get_era() {
            Era::NEWEST => return None,
            Era::One => "era 1, whose rules can lose money".to_owned(),
            era => format!("{era}, and this release has {}", Era::NEWEST),
        };
        Some(format!(
            "the network runs {state}; every member must run `tovana upgrade` (see docs/upgrades.md)"
        ))
    }

    /// Whether settlement lags by more than the time that a dispute leaves for a move.
    pub(crate) fn is_settlement_behind(&self, settled: &SettledView) -> bool {
        let lag_blocks = self.base.get_finalized_height().count_blocks_since(settled.height);
        lag_blocks > self.genesis.parameters.select_timeout
    }

    /// The reason is public, so it does not say which duty is failing.
    pub fn find_unready_reason(&self) -> Option<&'static str> {
        let replica = self.replica.get_status();
        let member = self.replica.get_head().get_member(&self.keys.get_address());
        let must_vote = self.kind == NodeKind::Operator && member.is_some_and(|it| it.has_seat());
        [
            (
                self.health.list_failures().into_keys().any(Duty::affects_readiness),
                "a duty is failing",
            ),
            (!self.base.is_synced(), "catching up with the base ledger"),
            (self.is_settlement_behind(&self.settlement.get_view()), "settlement is catching up"),
            (self.has_channel_before_snapshot(), "replaying the history of its old channels"),
            (!replica.is_current, "catching up with the side ledger, or no quorum is up"),
            (replica.is_rebuilding_history, "rebuilding the history"),
            (must_vote && !replica.is_voting, "seated, but not exchanging votes"),
            (!replica.is_history_complete, "completing its log, or verifying the log's archive"),
        ]
        .into_iter()
        .find_map(|(applies, reason)| applies.then_some(reason))
        .or_else(|| self.find_incomplete_copy())
    }

    pub async fn fetch_status(&self) -> NodeStatus {
        let capital_in_use = fetch_capital_in_use(self).await;
        let DrainPlan { unavailable_signers, drained_signers, .. } = self.get_drain_plan();
        let address = self.keys.get_address();
        let (replica, heights) = (self.replica.get_status(), self.base.get_heights());
        let (member, coins) =
            (self.replica.get_head().get_member(&address), self.broadcaster.get_status());
        let imported_height = replica.imported_height;
        let (unready_reason, mut failing_duties) =
            (self.find_unready_reason(), self.health.list_failures());
        let running_games = block_in_place(|| list_running_games(self)).unwrap_or_else(|error| {
            let message = format!("cannot read the running games: {error:#}");
            failing_duties.entry(Duty::BaseView).or_insert(message);
            Vec::new()
        });
        let (settled, terms) = (self.settlement.get_view(), self.genesis.get_claim_terms());
        let dispute_capital = match self.kind {
            NodeKind::Watcher => block_in_place(|| compute_dispute_capital(&settled.ledger, terms)),
            NodeKind::Operator => None,
        };
        let side_balance = capital_in_use[&Location::Credit].amount;
        NodeStatus {
            address,
            network_id: self.network_id,
            is_ready: unready_reason.is_none(),
            unready_reason: unready_reason.map(String::from),
            is_voting: replica.is_voting,
            membership: member.as_ref().map(|record| record.status),
            stake: member.map_or(Amount::ZERO, |record| record.stake),
            side_height: replica.height,
            side_balance,
            base_tip_height: heights.tip,
            import_lag_blocks: heights.finalized.count_blocks_since(imported_height),
            settlement_lag_blocks: heights.finalized.count_blocks_since(settled.height),
            skipped_blocks: self.count_skipped_blocks(),
            unsettled_data_percent: replica.unsettled_data_percent,
            lease_remaining_blocks: count_remaining_lease_blocks(self),
            awaited_seal: self.find_awaited_seal(),
            base_balance: coins.balance.to_protocol(),
            spare_coins: self.get_spare_coins(),
            capital_in_use,
            dispute_capital,
            base_fee_rate: coins.fee_rate,
            required_fee_reserve: coins.required_fee_reserve.to_protocol(),
            pending_transaction_count: coins.pending_count,
            min_deadline_margin_blocks: coins.min_deadline_margin_blocks,
            is_signing: self.get_signer().is_some() && !self.is_slashed(),
            is_mirrored: self.is_mirrored(),
            disk: self.disk_space.get_usage(),
            mirror_free_bytes: self.disk_space.get_mirror_free_bytes(),
            missing_graph_count: self.count_missing_graphs(),
            failing_duties,
            running_games,
            false_claims: list_recent_false_claims(self),
            unavailable_signers,
            drained_signers,
            upgrade_notice: self.get_upgrade_notice(),
        }
    }
}
