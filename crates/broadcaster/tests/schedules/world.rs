//! One watcher on a base ledger, and the transactions that its duties need.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, TxIn};
use tovana_broadcaster::testing::chain::{Chain, build_open_output, build_transaction};
use tovana_broadcaster::testing::node::Node;
use tovana_broadcaster::{Broadcast, Class, Post};
use tovana_protocol::BaseHeight;

pub const CAPITAL: u64 = 80_000_000_000;
/// A Dismiss can confirm in the 30th block after an Assert.
pub const MOVE_TIMEOUT_BLOCKS: u32 = 29;
const REJECT_TREE_FAN_OUT: usize = 32;

pub struct World {
    pub chain: Chain,
    pub node: Node,
    /// What outsiders bid for every slot; 0 for no traffic.
    pub traffic_rate: u64,
}

impl World {
    pub fn new(coin_count: usize, traffic_rate: u64) -> Self {
        Self::with_capital(CAPITAL, coin_count, traffic_rate)
    }

    pub fn with_capital(capital: u64, coin_count: usize, traffic_rate: u64) -> Self {
        let node = Node::new(0);
        let chain = Chain::new(node.build_coins(coin_count, capital / coin_count as u64));
        let mut world = Self { chain, node, traffic_rate };
        world.add_traffic();
        world.chain.mine_block();
        world.run_node();
        world
    }

    pub fn add_traffic(&mut self) {
        if self.traffic_rate > 0 {
            self.chain.bid_for_block(self.traffic_rate);
        }
    }

    pub fn run_node(&mut self) {
        self.node.run_rounds(&mut self.chain);
    }

    pub fn run_blocks(&mut self, block_count: u32) {
        for _ in 0..block_count {
            self.add_traffic();
            self.run_node();
            self.chain.mine_block();
        }
        self.run_node();
    }

    pub fn get_highest_rate(&self) -> u64 {
        self.chain.ledger.get_fee_market().bands[0].fee_rate
    }

    /// Outbids the highest bid in each of `block_count` blocks, and returns what that costs.
    pub fn outbid_node(&mut self, block_count: u32) -> u64 {
        let mut cost = 0;
        for _ in 0..block_count {
            self.run_node();
            let rate = self.get_highest_rate();
            self.chain.bid_for_block(rate + 1);
            self.chain.mine_block();
            cost += 300 * rate;
        }
        cost
    }

    pub fn compute_deadline(&self, timeout_blocks: u32) -> BaseHeight {
        self.chain.get_height().add_blocks(timeout_blocks)
    }

    pub fn is_spent(&self, connector: &OutPoint) -> bool {
        self.chain.get_spend_height(connector).is_some()
    }

    /// Also returns the output that it spends.
    pub fn build_broadcast(&mut self, class: Class, timeout_blocks: u32) -> (OutPoint, Broadcast) {
        let connector = self.chain.take_connector();
        let transaction = build_transaction([connector], vec![build_open_output(0)]);
        let broadcast = Broadcast::new(class, transaction).with_open_anchor(0);
        (connector, broadcast.with_deadline(self.compute_deadline(timeout_blocks)))
    }

    pub fn submit_move(&mut self) -> OutPoint {
        let (connector, broadcast) = self.build_broadcast(Class::Move, MOVE_TIMEOUT_BLOCKS);
        self.node.submit_broadcasts(vec![broadcast]);
        connector
    }

    /// Returns their claim connectors. Each Reject also spends a leaf of an unconfirmed tree node.
    pub fn submit_rejects(&mut self, count: usize, timeout_blocks: u32) -> Vec<OutPoint> {
        self.submit_reject_groups(count, REJECT_TREE_FAN_OUT, timeout_blocks)
    }

    /// The same, with one tree node for each `group_length` Rejects.
    pub fn submit_reject_groups(
        &mut self,
        count: usize,
        group_length: usize,
        timeout_blocks: u32,
    ) -> Vec<OutPoint> {
        let connectors: Vec<_> = (0..count).map(|_| self.chain.take_connector()).collect();
        let mut transactions = Vec::new();
        for siblings in connectors.chunks(group_length) {
            let outputs = vec![build_open_output(0); 1 + siblings.len()];
            let tree_node = build_transaction([self.chain.take_connector()], outputs);
            let txid = tree_node.compute_txid();
            transactions.push(tree_node);
            transactions.extend(siblings.iter().zip(1..).map(|(connector, vout)| {
                build_transaction([*connector, OutPoint { txid, vout }], vec![build_open_output(0)])
            }));
        }
        let deadline = self.compute_deadline(timeout_blocks);
        let wrap = |transaction| {
            Broadcast::new(Class::Reject, transaction).with_open_anchor(0).with_deadline(deadline)
        };
        self.node.submit_broadcasts(transactions.into_iter().map(wrap).collect());
        connectors
    }

    /// The claimant spends one of the `connectors` under each fee child that has several.
    pub fn invalidate_shared_children(&mut self, connectors: &[OutPoint]) {
        let mut connectors_by_child = BTreeMap::<_, Vec<_>>::new();
        for connector in connectors.iter().filter(|connector| !self.is_spent(connector)) {
            if let Some(child) = self.node.last_package_ends.get(connector) {
                connectors_by_child.entry(*child).or_default().push(*connector);
            }
        }
        let shared = connectors_by_child.values().filter(|connectors| connectors.len() > 1);
        let targets: Vec<_> = shared.map(|connectors| connectors[0]).collect();
        self.chain.spend_connectors(&targets, CAPITAL);
    }

    pub fn build_payout(&mut self, amount: u64) -> Post {
        let input = TxIn { previous_output: self.chain.take_connector(), ..TxIn::default() };
        Post::new(Class::Exit, vec![(input, build_open_output(0))], vec![build_open_output(amount)])
            .with_deadline(self.compute_deadline(10))
    }
}
