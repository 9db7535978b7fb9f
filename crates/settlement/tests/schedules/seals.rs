//! Members that seal early, late or without the right to, from era 3 on.

use rand::RngExt;
use rand::seq::IndexedRandom;
use tovana_ledger::schedule;
use tovana_ledger::testkit::Actor::{Operator, Watcher};
use tovana_protocol::BaseHeight;

use crate::watchers::COSIGNING_WATCHER;
use crate::world::World;

/// Sometimes broadcasts a seal of about the height that the next deadline needs. It draws no random
/// number before era 3, so the histories of eras 1 and 2 stay the same.
pub fn broadcast_seal(world: &mut World) {
    let records = &world.get_settlement().records;
    let Some(height) = schedule::find_unsealed_height(records, world.get_parameters()) else {
        return;
    };
    if height > world.get_height() || !world.random.random_ratio(1, 20) {
        return;
    }
    let signers = [COSIGNING_WATCHER, COSIGNING_WATCHER, Operator(0), Watcher(1)];
    let signer = *signers.choose(&mut world.random).unwrap();
    let heights = [BaseHeight(height.0 - 1), height, world.get_height().next()];
    let sealed_height = *heights.choose(&mut world.random).unwrap();
    let seal = world.network.build_seal(signer, sealed_height);
    world.broadcast_transaction(seal);
}
