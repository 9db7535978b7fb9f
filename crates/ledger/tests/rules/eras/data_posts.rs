//! What posters of demanded data are repaid.

use tovana_ledger::testkit::Actor::{self, Operator, User, Watcher};
use tovana_ledger::testkit::TestNetwork;
use tovana_ledger::{FEE_ACCOUNT, schedule};
use tovana_protocol::base::{PostedSegments, Tag, TxOut, WatcherDemand};
use tovana_protocol::{Action, Amount, Era, Segment};

use super::{ERA, start_network};

/// Returns the three equal posts that answer the demand, and what a paid demand burns.
fn demand_checkpoint(network: &mut TestNetwork, is_paid: bool) -> (Vec<PostedSegments>, u64) {
    network.deposit(User(0), Amount(20_000_000));
    let action = Action::Transfer { recipient: FEE_ACCOUNT, amount: Amount(10_000_000) };
    network.execute_action(User(0), action).unwrap();
    while network.quorum.segments.len() < 3 * schedule::MAX_POST_SEGMENTS {
        network.log_segment(Segment::Operations(vec![vec![0]]));
    }
    network.post_checkpoint();
    let (checkpoint, config) =
        (schedule::get_checkpoint(&network.state, 0).unwrap(), &network.config);
    let price = checkpoint.compute_demand_price(&config.rules, &config.parameters);
    let free_demand = WatcherDemand::sign(&config.network_id, &Watcher(0).derive_key(), 0, 0);
    let mut demand = network.build_tagged(Vec::new(), &Tag::WatcherDemand(free_demand));
    if is_paid {
        demand.outputs = checkpoint.build_demand_outputs(price).into();
    }
    network.mine_block(vec![demand]);
    (network.quorum.build_posts(0, checkpoint.get_segment_range()), price.burn.0)
}

fn measure_repayment(network: &mut TestNetwork, poster: Actor, post: &PostedSegments) -> u64 {
    let (balance, tag) = (network.get_balance(poster), Tag::PostedSegments(post.clone()));
    let mut transaction = network.build_tagged(Vec::new(), &tag);
    transaction.outputs.insert(0, TxOut::to_key(poster.build_member().payout_key, Amount(1)));
    network.mine_block(vec![transaction]);
    network.get_balance(poster).0 - balance.0
}

#[test]
fn first_poster_of_each_segment_shares_half_of_the_burned_price() {
    for (era, is_paid, share_count) in [(Era::One, true, 0), (ERA, false, 0), (ERA, true, 1)] {
        let network = &mut start_network(era, 4);
        let (posts, burn) = demand_checkpoint(network, is_paid);
        let share = share_count * burn / 6;
        for (poster, index, expected) in
            [(Operator(1), 0, share), (Operator(2), 0, 0), (User(1), 1, 0), (Watcher(0), 2, share)]
        {
            let repayment = measure_repayment(network, poster, &posts[index]);
            assert!(repayment.abs_diff(expected) <= expected.min(1), "{repayment}, not {expected}");
        }
    }
}
