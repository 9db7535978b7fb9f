//! Every node is down for longer than `inclusion_timeout`, and the last receipts have no checkpoint.
//! Meanwhile their senders post operations that spend the same funds, nonces and keys.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tovana_ledger::schedule::{self, Mode};
use tovana_ledger::testkit::Actor::{self, Operator, User};
use tovana_ledger::{Ledger, Queries};
use tovana_protocol::base::{Tag, Transaction};
use tovana_protocol::{
    Action, Amount, BaseHeight, Digest, Era, Parameters, Payment, PaymentIdentity, PaymentKind,
    Withdrawal,
};
use tovana_simulation::Random;

use crate::forced_exit::{mine_transactions, settle_log};
use crate::watchers::COSIGNING_WATCHER;
use crate::world::World;

const ACTORS: [Actor; 4] = [User(0), User(1), User(2), Operator(0)];
const PAYER: Actor = Operator(1);
const SEED_COUNT: u64 = 12;
/// Covers the fees of any one action.
const FEE_MARGIN: Amount = Amount(2_000);

#[derive(Clone, Copy)]
enum Sealer {
    /// It waits until the acknowledged log has settled.
    Honest,
    /// It seals while the other nodes are down.
    Faulty,
}

fn build_keyed_withdrawal(withdrawal: &Withdrawal) -> Action {
    let identity = PaymentIdentity::from_key(Digest([1; 32]));
    let kind = PaymentKind::Withdraw(withdrawal.clone().into());
    Action::Pay(Payment { identity, reference: String::new(), kind }.into())
}

/// Logs transfers of most of each balance, and withdrawals. Returns the Payouts of those.
fn issue_receipts(world: &mut World) -> Vec<Transaction> {
    let World { network, random, .. } = world;
    let mut payouts = Vec::new();
    for _ in 0..100 {
        let [sender, recipient] = [(); 2].map(|()| *ACTORS.choose(random).unwrap());
        let limit = network.get_balance(sender).saturating_sub(FEE_MARGIN).0;
        let amount = Amount(random.random_range(limit / 2..=limit));
        if random.random_ratio(1, 20) {
            let (withdrawal, _) = network.build_withdrawal(sender, Amount(amount.0 / 4));
            if network.execute_action(sender, build_keyed_withdrawal(&withdrawal)).is_ok() {
                payouts.push(network.build_payout(PAYER, &[withdrawal]));
            }
        } else {
            let recipient = recipient.get_address();
            let _ = network.execute_action(sender, Action::Transfer { recipient, amount });
        }
    }
    payouts
}

/// Each actor posts an exit, a transfer or a Redeem, as the settled ledger allows.
fn post_conflicts(world: &mut World) -> Vec<Transaction> {
    let mut settled = world.network.clone();
    settled.state = world.get_settlement().ledger.clone();
    let operations = ACTORS.map(|actor| {
        let amount = settled.get_balance(actor).saturating_sub(FEE_MARGIN);
        let action = match actor {
            Operator(_) => {
                let vault = settled.state.list_free_vaults().next().unwrap().vault;
                Action::Redeem { vault_indexes: vec![vault.index] }
            }
            _ if world.random.random_ratio(1, 4) => {
                Action::Transfer { recipient: User(3).get_address(), amount }
            }
            _ => build_keyed_withdrawal(&world.network.build_withdrawal(actor, amount).0),
        };
        settled.sign_action(actor, action)
    });
    vec![world.network.build_posted(&operations)]
}

/// Returns whether settlement ends with the ledger that the log gives in its own order.
fn run_outage(era: Era, sealer: Sealer, seed: u64) -> bool {
    let mut world = World::new(era, Parameters::default(), Random::seed_from_u64(seed));
    let parameters = world.get_parameters().clone();
    let recipient = Operator(0).get_address();
    let funding = Action::Transfer { recipient, amount: parameters.operator_stake };
    world.network.execute_action(User(4), funding).unwrap();
    settle_log(&mut world);
    let mut transactions = issue_receipts(&mut world);
    let receipt_count = world.network.quorum.header.segment_count;
    transactions.extend(post_conflicts(&mut world));
    mine_transactions(&mut world, transactions, 0);
    let posted_height = world.get_height();
    let seal = world.network.build_seal(COSIGNING_WATCHER, posted_height);
    let early_seals = Vec::from_iter(matches!(sealer, Sealer::Faulty).then(|| seal.clone()));
    // This also passes the idle deadline.
    mine_transactions(&mut world, early_seals, 5 * parameters.inclusion_timeout);

    // Only the watcher returns. It checkpoints its log, and seals once that has settled.
    let start = schedule::get_admitted_position(&world.get_settlement().records);
    let checkpoint = world.network.quorum.sign_checkpoint(start.log.get_leaf_count());
    let checkpoint = world.network.build_tagged(Vec::new(), &Tag::Checkpoint(checkpoint.into()));
    mine_transactions(&mut world, vec![checkpoint], parameters.availability_window);
    let progress = schedule::get_progress(&world.get_settlement().records);
    assert_eq!(progress.segment_count, receipt_count);
    mine_transactions(&mut world, vec![seal], 1);
    let settled = &world.get_settlement().ledger;
    let progress = schedule::get_progress(&world.get_settlement().records);
    assert!(
        matches!(progress.mode, Mode::Forced { .. }) && progress.forced_height >= posted_height
    );

    let mut expected = world.network.clone();
    for height in (expected.get_height().0 + 1..=progress.forced_height.0).map(BaseHeight) {
        let mut ledger = Ledger::new(&expected.config, &mut expected.state, &mut expected.chain);
        ledger.import_block(schedule::Origin::ForcedImport(height), height).unwrap();
    }
    let mut addresses = ACTORS.into_iter().chain([PAYER]).map(Actor::get_address);
    addresses.all(|address| settled.get_account(&address) == expected.state.get_account(&address))
        && settled.get_totals() == expected.state.get_totals()
}

fn count_reordered_histories(era: Era, sealer: Sealer) -> u64 {
    (0..SEED_COUNT).filter(|seed| !run_outage(era, sealer, *seed)).count() as u64
}

#[test]
fn total_outage_reorders_no_receipt_in_era_3() {
    assert_eq!(count_reordered_histories(Era::Three, Sealer::Honest), 0);
    assert_eq!(count_reordered_histories(Era::Two, Sealer::Honest), SEED_COUNT);
}

#[test]
#[should_panic(expected = "receipts were reordered")]
fn total_outage_reorders_no_receipt_if_a_faulty_watcher_seals() {
    let count = count_reordered_histories(Era::Three, Sealer::Faulty);
    assert_eq!(count, 0, "receipts were reordered");
}
