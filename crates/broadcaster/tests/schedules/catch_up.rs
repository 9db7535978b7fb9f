//! A node that reads old blocks, while the base ledger mines none.

use tovana_broadcaster::Class;
use tovana_broadcaster::machine::{Event, Tip};

use crate::world::World;

#[test]
fn old_blocks_raise_no_bid() {
    for class in [Class::Move, Class::Reject, Class::Exit] {
        let [online_fees, catch_up_fees] = [false, true].map(|is_catching_up| {
            let mut world = World::new(16, 10);
            let mut tips = Vec::new();
            for _ in 0..40 {
                world.add_traffic();
                world.chain.mine_block();
                tips.push(world.chain.get_tip());
            }
            let (connector, broadcast) = world.build_broadcast(class, 30);
            world.node.submit_broadcasts(vec![broadcast]);
            // The base ledger does not serve the fees of old blocks.
            let server_height = tips.pop().unwrap().server_height;
            for tip in tips.into_iter().filter(|_| is_catching_up) {
                world.node.events.push(Event::Tip(Tip { server_height, fees: None, ..tip }));
                world.node.process_events(&mut world.chain);
            }
            world.run_blocks(2);
            assert!(world.is_spent(&connector));
            world.node.sum_fees(&world.chain, |_| true)
        });
        assert!(catch_up_fees <= online_fees, "{class:?}: {catch_up_fees} > {online_fees}");
    }
}
