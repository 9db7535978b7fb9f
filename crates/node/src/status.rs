//! What a node reports about itself to whoever runs it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tovana_chain::ToProtocol;
use tovana_ledger::MemberStatus;
use tovana_protocol::{Address, Amount, BaseHeight, NetworkId, SideHeight};

use crate::Context;
use tovana_guard::health::Duty;
use tovana_guard::lease::get_lease_end;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub address: Address,
    pub network_id: NetworkId,
    /// The node has caught up with both ledgers, and no duty is failing.
    pub is_ready: bool,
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
    /// For a cosigning watcher, as of the last imported block.
    pub lease_remaining_blocks: Option<u32>,
    pub base_balance: Amount,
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
    /// Live vaults that this node signed, and whose presigned transactions it cannot recover.
    #[serde(default)]
    pub missing_graph_count: usize,
    /// The cause of each failure, and its remedy.
    #[serde(default)]
    pub failing_duties: BTreeMap<Duty, String>,
}

impl Context {
    pub fn is_ready(&self) -> bool {
        self.base.is_synced()
            && self.replica.get_status().is_current
            && self.health.list_failures().is_empty()
    }

    pub fn get_status(&self) -> NodeStatus {
        let address = self.keys.get_address();
        let (replica, heights) = (self.replica.get_status(), self.base.get_heights());
        let (member, coins) =
            (self.replica.get_head().get_member(&address), self.broadcaster.get_status());
        let imported_height = replica.imported_height;
        let lease_end =
            member.as_ref().and_then(|record| get_lease_end(record, &self.genesis.parameters));
        NodeStatus {
            address,
            network_id: self.network_id,
            is_ready: self.is_ready(),
            is_voting: replica.is_voting,
            membership: member.as_ref().map(|record| record.status),
            stake: member.map_or(Amount::ZERO, |record| record.stake),
            side_height: replica.height,
            side_balance: replica.balance,
            base_tip_height: heights.tip,
            import_lag_blocks: heights.finalized.count_blocks_since(imported_height),
            settlement_lag_blocks: heights
                .finalized
                .count_blocks_since(self.settlement.get_view().height),
            lease_remaining_blocks: lease_end.map(|end| end.count_blocks_since(imported_height)),
            base_balance: coins.balance.to_protocol(),
            base_fee_rate: coins.fee_rate,
            required_fee_reserve: coins.required_fee_reserve.to_protocol(),
            pending_transaction_count: coins.pending_count,
            min_deadline_margin_blocks: coins.min_deadline_margin_blocks,
            is_signing: self.get_signer().is_some(),
            is_mirrored: self.is_mirrored(),
            missing_graph_count: self.count_missing_graphs(),
            failing_duties: self.health.list_failures(),
        }
    }
}
