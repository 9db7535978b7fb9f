//! Two registered watchers, which attest, lag and vanish in turn.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tovana_ledger::schedule;
use tovana_ledger::testkit::Actor;
use tovana_protocol::registry::Lease;
use tovana_protocol::{Amount, BaseHeight, Digest};

use crate::world::World;

pub const COSIGNING_WATCHER: Actor = Actor::Watcher(0);
const STANDING_WATCHER: Actor = Actor::Watcher(1);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Conduct {
    #[default]
    Attesting,
    /// Renews its lease, and attests to nothing.
    Lagging,
    Stopped,
    Terminating,
}

#[derive(Default)]
pub struct Watchers {
    /// Each watcher's conduct, and the height at which that changes.
    phases: [(Conduct, BaseHeight); 2],
}

impl Watchers {
    pub fn act(&mut self, world: &mut World) {
        use Conduct::*;
        let height = world.get_height();
        for ((conduct, end), actor) in
            self.phases.iter_mut().zip([COSIGNING_WATCHER, STANDING_WATCHER])
        {
            if height >= *end {
                let conducts = [Attesting, Attesting, Attesting, Lagging, Stopped, Terminating];
                *conduct = *conducts.choose(&mut world.random).unwrap();
                *end = height.add_blocks(world.random.random_range(10..160));
            }
            if *conduct != Stopped && world.random.random_bool(0.1) {
                broadcast_renewal(world, actor, *conduct == Terminating);
            }
            if *conduct == Attesting && world.random.random_bool(0.4) {
                broadcast_attestation(world, actor);
            }
        }
    }
}

fn broadcast_renewal(world: &mut World, actor: Actor, is_terminated: bool) {
    let settled = schedule::get_settled_committee(&world.get_settlement().records);
    let lease = Lease { height: world.get_height(), settled, is_terminated };
    let tag = lease.sign(&world.network.config.network_id, &actor.derive_key());
    let transaction = world.network.build_registry_post(tag, Amount(u64::MAX));
    world.broadcast_transaction(transaction);
}

fn broadcast_attestation(world: &mut World, actor: Actor) {
    let records = world.get_settlement().records.clone();
    let pending = schedule::list_pending_checkpoints(&records);
    let checkpoint =
        if world.random.random() { pending.last() } else { pending.choose(&mut world.random) };
    let Some(mut checkpoint) = checkpoint else { return };
    if world.random.random_bool(0.1) {
        checkpoint.log_root = Digest::ZERO;
    }
    let transaction = world.network.build_attestation(actor, &checkpoint);
    world.broadcast_transaction(transaction);
}
