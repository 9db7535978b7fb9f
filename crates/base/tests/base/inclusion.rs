//! A package that pays enough confirms, whatever others broadcast, withdraw or replace.

use std::collections::HashMap;

use bitcoin::{Amount, Block, ScriptBuf, Transaction, TxIn, TxOut, absolute, transaction};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tovana_base::{BLOCK_SLOT_COUNT, Ledger, RejectReason};

use crate::fixture::*;

/// Room for about 440 small transactions.
const SMALL_MEMPOOL_BYTES: usize = 2 << 20;

fn build_anchor(value: u64) -> TxOut {
    TxOut { value: Amount::from_sat(value), script_pubkey: ScriptBuf::new_p2a() }
}

fn start_anchor_ledger(coin_count: usize) -> (Ledger, Vec<Coin>) {
    start_ledger_with(vec![build_anchor(COIN_VALUE); coin_count])
}

/// No file can be created in a directory that was deleted.
fn disable_spill(ledger: &mut Ledger) {
    ledger.set_spill_directory(tempfile::tempdir().unwrap().path().to_owned());
}

/// Needs no signature. Output 0 holds the value, output 1 holds none, and `nonce` changes the txid.
fn spend_anchors(coins: &[&Coin], fee: u64, nonce: u32) -> Transaction {
    let total: u64 = coins.iter().map(|coin| coin.output.value.to_sat()).sum();
    let to_input = |coin: &&Coin| TxIn { previous_output: coin.outpoint, ..TxIn::default() };
    Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::from_consensus(nonce),
        input: coins.iter().map(to_input).collect(),
        output: vec![build_anchor(total.saturating_sub(fee)), build_anchor(0)],
    }
}

fn build_package(coins: &[&Coin], fee_rate: u64) -> Vec<Transaction> {
    let parent = spend_anchors(coins, 0, 0);
    let child = spend_anchors(&[&get_coin(&parent)], 2 * fee_rate, 0);
    vec![parent, child]
}

#[test]
fn standby_packages_that_replace_each_other_evict_nothing() {
    let (mut ledger, coins) = start_anchor_ledger(5);
    let [target, first, second, shared, released] = &coins[..] else { unreachable!() };
    let expected = spend_anchors(&[target], 100, 0);
    ledger.submit_transaction(expected.clone()).unwrap();
    ledger.submit_transaction(spend_anchors(&[first, second, released], 103, 0)).unwrap();
    ledger.submit_package(build_package(&[target, first, shared], 101)).unwrap_err();
    ledger.submit_transaction(spend_anchors(&[second, shared], 102, 0)).unwrap_err();
    ledger.submit_transaction(spend_anchors(&[released], 104, 0)).unwrap();
    assert!(ledger.mine_block().txdata.contains(&expected));
}

#[test]
fn free_conflicts_that_fill_standby_do_not_displace_a_replaced_package() {
    let (mut ledger, coins) = start_anchor_ledger(3);
    for nonce in 0..120_000 {
        let _ = ledger.submit_transaction(spend_anchors(&[&coins[2]], 0, nonce));
    }
    let expected = spend_anchors(&[&coins[0]], 100, 0);
    ledger.submit_transaction(expected.clone()).unwrap();
    ledger.submit_transaction(spend_anchors(&[&coins[0], &coins[1]], 101, 0)).unwrap();
    ledger.submit_transaction(spend_anchors(&[&coins[1]], 102, 0)).unwrap();
    assert!(ledger.mine_block().txdata.contains(&expected));
}

#[test]
fn higher_bids_that_conflict_with_each_other_evict_no_package_of_the_next_block() {
    let (mut ledger, coins) = start_anchor_ledger(2);
    ledger.set_max_mempool_bytes(SMALL_MEMPOOL_BYTES);
    let expected = build_package(&[&coins[0]], 1);
    ledger.submit_package(expected.clone()).unwrap();
    for nonce in 0..1_000 {
        let _ = ledger.submit_transaction(spend_anchors(&[&coins[1]], 9_000, nonce));
    }
    assert_eq!(ledger.mine_block().txdata[2..], expected);
}

#[test]
fn bids_with_a_common_ancestor_evict_no_independent_package() {
    let (mut ledger, coins) = start_anchor_ledger(2);
    disable_spill(&mut ledger);
    ledger.set_max_mempool_bytes(4 * SMALL_MEMPOOL_BYTES);
    let expected = build_package(&[&coins[0]], 1);
    ledger.submit_package(expected.clone()).unwrap();
    let mut root = spend_anchors(&[&coins[1]], 4 * 3_000, 0);
    root.output.extend(vec![build_anchor(4); 3_000]);
    ledger.submit_transaction(root.clone()).unwrap();
    for coin in list_coins(&root) {
        let _ = ledger.submit_transaction(spend_anchors(&[&coin], 4, 0));
    }
    ledger.submit_transaction(spend_anchors(&[&coins[1]], 5, 0)).unwrap();
    assert!(ledger.mine_block().txdata.contains(&expected[1]));
}

/// For each of 24 packages: replaces it, submits twice the capacity, and withdraws the replacement.
/// `early_count` of those 880 submissions precede the package.
fn count_confirmations_after_overflow(
    configure_ledger: fn(&mut Ledger),
    early_count: u32,
) -> usize {
    let (mut ledger, coins) = start_anchor_ledger(3 * 24);
    configure_ledger(&mut ledger);
    ledger.set_max_mempool_bytes(SMALL_MEMPOOL_BYTES);
    let mut confirmed_count = 0;
    for [target, released, filler] in coins.as_chunks().0 {
        for nonce in 0..early_count {
            let _ = ledger.submit_transaction(spend_anchors(&[filler], 101, nonce));
        }
        let expected = build_package(&[target], 100);
        ledger.submit_package(expected.clone()).unwrap();
        ledger.submit_transaction(spend_anchors(&[target, released], 101, 0)).unwrap();
        for nonce in early_count..880 {
            let _ = ledger.submit_transaction(spend_anchors(&[filler], 101, nonce));
        }
        ledger.submit_transaction(spend_anchors(&[released], 102, 0)).unwrap();
        confirmed_count += usize::from(ledger.mine_block().txdata.contains(&expected[1]));
    }
    confirmed_count
}

#[test]
fn evicted_package_confirms_after_its_conflict_is_withdrawn() {
    assert_eq!([0, 440].map(|count| count_confirmations_after_overflow(|_| {}, count)), [24; 2]);
}

#[test]
fn package_with_a_withdrawn_conflict_often_confirms_if_the_spill_file_fails() {
    let confirmed_count = count_confirmations_after_overflow(disable_spill, 0);
    assert!((5..24).contains(&confirmed_count), "{confirmed_count} of 24 packages confirmed");
}

#[test]
#[should_panic(expected = "an evicted package missed its block")]
fn every_evicted_package_confirms_if_the_spill_file_fails() {
    let counts = [0, 440].map(|count| count_confirmations_after_overflow(disable_spill, count));
    assert_eq!(counts, [24; 2], "an evicted package missed its block");
}

#[test]
fn evicted_parent_that_is_submitted_again_confirms_with_both_children() {
    let (mut ledger, coins) = start_anchor_ledger(601);
    ledger.set_max_mempool_bytes(SMALL_MEMPOOL_BYTES);
    let [parent, first_child] = build_package(&[&coins[0]], 100).try_into().unwrap();
    ledger.submit_package(vec![parent.clone(), first_child.clone()]).unwrap();
    let bid_coins: Vec<_> = coins[1..].iter().collect();
    for coin in &bid_coins {
        let _ = ledger.submit_transaction(spend_anchors(&[coin], 9_000, 0));
    }
    assert!(!ledger.is_known(&parent.compute_txid()));

    let withdrawal = spend_anchors(&bid_coins, 9_001, 0);
    ledger.submit_transaction(withdrawal.clone()).unwrap();
    let second_child = spend_anchors(&[&list_coins(&parent)[1]], 0, 0);
    ledger.submit_package(vec![parent.clone(), second_child.clone()]).unwrap();
    assert_eq!(ledger.mine_block().txdata[1..], [withdrawal, parent, first_child, second_child]);
    assert_eq!(ledger.mine_block().txdata.len(), 1);
}

#[test]
fn full_mempool_evicts_the_lowest_rates() {
    let (mut ledger, coins) = start_anchor_ledger(600);
    ledger.set_max_mempool_bytes(SMALL_MEMPOOL_BYTES);
    let submit = |(coin, fee)| ledger.submit_transaction(spend_anchors(&[coin], fee, 0)).unwrap();
    let txids: Vec<_> = coins.iter().zip(0..).map(submit).collect();
    let is_known: Vec<_> = txids.iter().map(|txid| ledger.is_known(txid)).collect();
    assert!(is_known.is_sorted() && !is_known[100] && is_known[250]);
}

#[test]
fn child_of_a_standby_parent_replaces_the_conflict() {
    let (mut ledger, coins) = start_anchor_ledger(1);
    let expected = build_package(&[&coins[0]], 100);
    ledger.submit_transaction(expected[0].clone()).unwrap();
    let conflict = spend_anchors(&[&coins[0]], 50, 0);
    ledger.submit_transaction(conflict.clone()).unwrap();

    let double_spend = spend_anchors(&[&get_coin(&expected[0]), &get_coin(&conflict)], 900, 0);
    let reason = ledger.submit_transaction(double_spend).unwrap_err().reason;
    assert_eq!(reason, RejectReason::DuplicateInput { outpoint: coins[0].outpoint });
    ledger.submit_transaction(expected[1].clone()).unwrap();
    assert_eq!(ledger.mine_block().txdata[1..], expected);
}

/// If each conflict visited the descendants, this would take many minutes.
#[test]
fn conflicts_of_a_transaction_with_many_descendants_take_linear_time() {
    const COUNT: u32 = 25_000;
    let (mut ledger, coins) = start_anchor_ledger(1);
    let mut root = spend_anchors(&[&coins[0]], 0, 0);
    root.output.resize(COUNT as usize, build_anchor(0));
    ledger.submit_transaction(root.clone()).unwrap();
    for coin in list_coins(&root) {
        ledger.submit_transaction(spend_anchors(&[&coin], 0, 0)).unwrap();
    }
    for nonce in 0..COUNT {
        ledger.submit_transaction(spend_anchors(&[&coins[0]], 0, nonce)).unwrap_err();
    }
    let expected = build_package(&[&coins[0]], 1);
    ledger.submit_package(expected.clone()).unwrap();
    assert_eq!(ledger.mine_block().txdata[1..], expected);
}

/// Sends conflicts, children, batches of bids and their withdrawals.
struct Adversary {
    random: ChaCha8Rng,
    coins: Vec<Coin>,
    /// Few enough that most transactions conflict. It includes the outputs of refused transactions.
    contested: Vec<Coin>,
}

impl Adversary {
    fn generate_packages(&mut self) -> Vec<Vec<Transaction>> {
        let Self { random, coins, contested } = self;
        let (fee_rate, input_count) = (random.random_range(90..110), random.random_range(1..4));
        let inputs: Vec<_> = contested.sample(random, input_count).collect();
        let batch: Vec<_> = coins[..random.random_range(1..coins.len())].iter().collect();
        let action = random.random_range(0..40);
        let mut build_single =
            |coins: &[&Coin]| vec![spend_anchors(coins, fee_rate, random.random())];
        let package = match action {
            0 => return batch.iter().map(|coin| build_single(&[coin])).collect(),
            1 => return batch.iter().map(|_| build_single(&inputs)).collect(),
            2..5 => build_single(&[batch, inputs].concat()),
            5 => {
                let mut root = build_single(&inputs).remove(0);
                let value = root.output[0].value.to_sat() / batch.len() as u64;
                root.output = vec![build_anchor(value); batch.len()];
                let build_child = |coin| vec![root.clone(), spend_anchors(&[&coin], fee_rate, 0)];
                return list_coins(&root).into_iter().map(build_child).collect();
            }
            6..20 => build_package(&inputs, fee_rate),
            _ => build_single(&inputs),
        };
        if random.random_ratio(1, 6) {
            contested.push(get_coin(&package[0]));
        }
        vec![package]
    }
}

/// Checks that `block` spends only outputs in `unspent`, and returns its total fee.
fn apply_block(unspent: &mut HashMap<bitcoin::OutPoint, Amount>, block: &Block) -> u64 {
    let mut total_fee = Amount::ZERO;
    for transaction in &block.txdata[1..] {
        for input in &transaction.input {
            total_fee += unspent.remove(&input.previous_output).expect("the input is unspent");
        }
        for coin in list_coins(transaction) {
            total_fee -= coin.output.value;
            unspent.insert(coin.outpoint, coin.output.value);
        }
    }
    total_fee.to_sat()
}

#[test]
fn package_confirms_unless_an_input_is_spent_or_every_slot_pays_its_rate() {
    check_inclusion(2_000, |_| usize::MAX);
}

#[test]
fn inclusion_holds_at_any_mempool_capacity() {
    check_inclusion(1_200, |seed| [0, 32 << 10, SMALL_MEMPOOL_BYTES][seed as usize % 3]);
}

fn check_inclusion(seed_count: u64, get_capacity_bytes: fn(u64) -> usize) {
    let (mut confirmed_count, mut conflicted_count, mut outbid_count) = (0, 0, 0);
    for seed in 0..seed_count {
        // Only a few seeds fill the block, because that is slow.
        let (batch_coin_count, step_count) = if seed % 40 == 0 { (600, 60) } else { (4, 25) };
        let (mut ledger, mut coins) = start_anchor_ledger(batch_coin_count + 10);
        ledger.set_max_mempool_bytes(get_capacity_bytes(seed));
        let mut unspent = coins.iter().map(|coin| (coin.outpoint, coin.output.value)).collect();
        let (mut random, contested) =
            (ChaCha8Rng::seed_from_u64(seed), coins.split_off(batch_coin_count));
        let generate_offer = |coin| {
            let fee_rate = random.random_range(90..110);
            (random.random_range(0..step_count), build_package(&[coin], fee_rate), fee_rate)
        };
        let offers: Vec<_> = contested[..5].iter().map(generate_offer).collect();
        let mut adversary = Adversary { random, coins, contested };
        for step in 0..step_count {
            for (_, package, _) in offers.iter().filter(|offer| offer.0 == step) {
                let _ = ledger.submit_package(package.clone());
                adversary.contested.push(get_coin(&package[0]));
            }
            for package in adversary.generate_packages() {
                let _ = ledger.submit_package(package);
            }
        }

        let block = ledger.mine_block();
        let total_fee = apply_block(&mut unspent, &block);
        assert_eq!(
            ledger.get_block_fees(&block.block_hash()).unwrap().iter().sum::<u64>(),
            total_fee
        );
        for (_, package, fee_rate) in offers {
            let is_conflicted = |transaction: &Transaction| {
                let spender = ledger.get_spender(&transaction.input[0].previous_output);
                spender.is_some_and(|spender| spender != transaction.compute_txid())
            };
            if ledger.get_confirmation_height(&package[1].compute_txid()).is_some() {
                confirmed_count += 1;
            } else if package.iter().any(is_conflicted) {
                conflicted_count += 1;
            } else {
                outbid_count += 1;
                let min_total_fee = fee_rate * (BLOCK_SLOT_COUNT - package.len() + 1) as u64;
                assert!(total_fee >= min_total_fee, "seed {seed}: {total_fee} < {min_total_fee}");
            }
        }
        // No remaining entry may conflict with a transaction that confirmed from the spill file.
        apply_block(&mut unspent, &ledger.mine_block());
    }
    let counts = [confirmed_count, conflicted_count, outbid_count];
    assert!(counts.iter().all(|count| *count >= 10), "an outcome is rare: {counts:?}");
}
