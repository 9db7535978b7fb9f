use tovana_chain::{BaseKey, ToBitcoin};
use tovana_ledger::testkit::{Actor, TestNetwork};
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Action, Address, Connector, Signature};

use super::*;
use crate::payout::capital::subtract_bid_reserve;
use crate::payout::recovery::sum_paid_coins;

const TIP: BaseHeight = BaseHeight(100);
const FEE: u64 = 1_000;
const SUBSIDY: u64 = 69_444;
const VAULT: u64 = 10_000_000_000;

fn build_pending(index: u32, amount: u64) -> PendingWithdrawal {
    let (key, outpoint) = (OutputKey([0; 32]), OutPoint { txid: Txid([0; 32]), vout: index });
    PendingWithdrawal {
        id: WithdrawalId { sender: Address([0; 32]), nonce: index.into() },
        sequence: index.into(),
        withdrawal: Withdrawal {
            destination: key,
            amount: Amount(amount),
            fee: Amount(FEE),
            connector: Connector { outpoint, key, amount: Amount::ZERO },
            connector_deadline: BaseHeight(5_000),
            connector_signature: Signature([0; 64]),
        },
        created_height: BaseHeight(0),
        is_forced: false,
        verified_height: None,
    }
}

fn build_payer(source: Source, amounts: &[u64]) -> Payer {
    let mut payer = Payer::new(Era::One, Parameters::default(), Vec::new());
    for (index, amount) in (0..).zip(amounts) {
        payer.add_withdrawal(build_pending(index, *amount), source, 0, TIP);
    }
    payer
}

fn build_liquidity(available: u64, incoming: u64, base_fee: u64) -> Liquidity {
    Liquidity {
        available: Amount(available),
        incoming: Amount(incoming),
        base_fee: Amount(base_fee),
    }
}

fn run_round(payer: &mut Payer, liquidity: Liquidity, tip: BaseHeight) -> (Selection, Vec<Payout>) {
    let selection = payer.select_withdrawals(liquidity, tip);
    let spends = selection.connectors.iter().map(|connector| (*connector, None));
    let payouts = payer.build_payouts(spends, liquidity.base_fee, tip);
    (selection, payouts)
}

fn list_amounts(payouts: &[Payout]) -> Vec<u64> {
    payouts.iter().flat_map(|payout| &payout.withdrawals).map(|it| it.amount.0).collect()
}

#[test]
fn older_withdrawal_waits_for_repayments_ahead_of_younger_ones() {
    let mut payer = build_payer(Source::Settled, &[4, 9, 1]);
    let (selection, payouts) = run_round(&mut payer, build_liquidity(10, 3, 0), TIP);
    assert_eq!((list_amounts(&payouts), selection.unaffordable_count), (vec![4], 2));
}

#[test]
fn withdrawal_beyond_all_capital_blocks_nobody_and_is_counted_in_every_round() {
    let mut payer = build_payer(Source::Settled, &[4, 9, 1, u64::MAX, 5]);
    assert_eq!(list_amounts(&run_round(&mut payer, build_liquidity(10, 2, 0), TIP).1), [4, 1, 5]);
    for tip in [TIP, TIP, TIP.next()] {
        let selection = payer.select_withdrawals(build_liquidity(0, 2, 0), tip);
        assert_eq!(
            (selection.unaffordable_count, selection.min_unpayable_amount),
            (2, Some(Amount(9)))
        );
    }
    payer.remove_connector(&build_pending(1, 9).withdrawal.connector.outpoint);
    assert_eq!(payer.select_withdrawals(build_liquidity(0, 2, 0), TIP).unaffordable_count, 1);
}

#[test]
fn offers_wait_until_their_fees_and_the_subsidy_cover_the_base_fee() {
    let (mut payer, liquidity) =
        (build_payer(Source::Checkpointed, &[1, 2]), build_liquidity(9, 0, 3 * FEE + SUBSIDY));
    assert!(run_round(&mut payer, liquidity, TIP).1.is_empty());
    payer.add_withdrawal(build_pending(2, 3), Source::Checkpointed, 0, TIP);
    let (_, payouts) = run_round(&mut payer, liquidity, TIP);
    assert_eq!(
        (list_amounts(&payouts), payouts[0].fee_cap),
        (vec![1, 2, 3], Some(Amount(3 * FEE + SUBSIDY)))
    );
}

#[test]
fn subsidy_only_raises_the_bid_from_era_2_on() {
    let mut payer = Payer::new(Era::NEWEST, Parameters::default(), Vec::new());
    payer.add_withdrawal(build_pending(0, 1), Source::Checkpointed, 0, TIP);
    assert!(run_round(&mut payer, build_liquidity(9, 0, FEE + 1), TIP).1.is_empty());
    let (_, payouts) = run_round(&mut payer, build_liquidity(9, 0, FEE), TIP);
    assert_eq!(payouts[0].fee_cap, Some(Amount(2 * FEE)));
}

#[test]
fn stream_of_lone_offers_takes_one_subsidy_in_each_block() {
    let (mut payer, mut indexes) = (build_payer(Source::Checkpointed, &[]), 0..);
    for (tip, base_fee) in [(TIP, 10 * FEE), (TIP.next(), 20 * FEE)] {
        let mut subsidy = 0;
        for index in indexes.by_ref().take(100) {
            payer.add_withdrawal(build_pending(index, 1), Source::Checkpointed, 0, tip);
            for payout in run_round(&mut payer, build_liquidity(VAULT, 0, base_fee), tip).1 {
                subsidy += payout.fee_cap.unwrap().0 - FEE * payout.withdrawals.len() as u64;
            }
        }
        assert_eq!(subsidy, SUBSIDY);
    }
}

#[test]
fn settled_withdrawal_is_paid_at_any_base_fee_whatever_is_offered() {
    let mut payer = build_payer(Source::Checkpointed, &[1; 2 * MAX_OFFER_COUNT]);
    assert_eq!(payer.queue.len(), MAX_OFFER_COUNT);
    payer.add_withdrawal(build_pending(0, 7), Source::Settled, 3, TIP);
    payer.add_withdrawal(build_pending(0, 1), Source::Checkpointed, 0, TIP);
    let (_, payouts) = run_round(&mut payer, build_liquidity(100, 0, u64::MAX), TIP);
    assert_eq!((list_amounts(&payouts), payouts[0].fee_cap), (vec![7], None));
}

#[test]
fn offers_take_half_of_the_capital_until_settlement_also_across_a_restart() {
    let mut payer = build_payer(Source::Checkpointed, &[VAULT; 10]);
    let (selection, payouts) = run_round(&mut payer, build_liquidity(10 * VAULT, 0, 0), TIP);
    assert_eq!((list_amounts(&payouts).len(), selection.declined.len()), (5, 5));

    let mut payer =
        Payer::new(Era::One, Parameters::default(), payer.list_unsettled_payouts(TIP).collect());
    payer.add_withdrawal(build_pending(5, VAULT), Source::Checkpointed, 0, TIP);
    assert!(run_round(&mut payer, build_liquidity(5 * VAULT, 0, 0), TIP).1.is_empty());
    let mut settled = TestNetwork::start(Era::NEWEST);
    settled.mine_until(TIP.next());
    payer.record_settled_ledger(&settled.state, TIP);
    assert_eq!(run_round(&mut payer, build_liquidity(5 * VAULT, 0, 0), TIP).1.len(), 1);
}

#[test]
fn offers_leave_the_coins_that_post_the_pending_data() {
    let count_payouts = |weights: &[u64], amount: u64, capital: u64| {
        let mut payer = build_payer(Source::Checkpointed, &[amount; 100]);
        payer.posting_risk = PostingRisk::new(&Parameters::default(), 40, weights);
        list_amounts(&run_round(&mut payer, build_liquidity(capital, 0, 0), TIP).1).len()
    };
    // With little data, an operator with the least capital still fronts a whole vault.
    assert_eq!(count_payouts(&[1_000; 3], VAULT, VAULT), 1);
    assert_eq!(count_payouts(&[1_000; 3], VAULT, 8 * VAULT), 4);
    // These are 27 and 720 blocks of 3,000 keyed payments a second.
    assert_eq!(count_payouts(&[41_000_000; 27], VAULT / 100, VAULT), 29);
    assert_eq!(count_payouts(&[410_000_000; 72], VAULT / 1_000, 8 * VAULT), 8);
}

#[test]
fn lapsed_offer_and_expiring_withdrawal_are_not_paid() {
    for (source, last_height) in
        [(Source::Checkpointed, TIP.0 + 10), (Source::Settled, 5_000 - 480)]
    {
        for (tip, payout_count) in [(last_height, 1), (last_height + 1, 0)] {
            let mut payer = build_payer(source, &[1]);
            let (_, payouts) = run_round(&mut payer, build_liquidity(1, 0, 0), BaseHeight(tip));
            assert_eq!((payouts.len(), payer.ranks.len()), (payout_count, payout_count));
        }
    }
}

#[test]
fn failed_payouts_shrink_and_an_open_one_is_not_repeated() {
    let (mut payer, liquidity) =
        (build_payer(Source::Settled, &[1; 16]), build_liquidity(99, 0, 0));
    for payout_count in [1, 2, 16] {
        let (_, payouts) = run_round(&mut payer, liquidity, TIP);
        assert_eq!(payouts.len(), payout_count);
        payer.add_withdrawal(build_pending(0, 1), Source::Settled, 0, TIP);
        assert!(run_round(&mut payer, liquidity, TIP).1.is_empty());
        for payout in payouts {
            assert!(!payer.record_progress(payout.id, PayoutProgress::Failed, TIP));
        }
    }
}

#[test]
fn unconfirmed_conflict_gets_one_block() {
    let mut payer = build_payer(Source::Settled, &[1]);
    let payout_counts = [TIP, TIP, TIP.next()].map(|tip| {
        let connectors = payer.select_withdrawals(build_liquidity(1, 0, 0), tip).connectors;
        let spends = connectors.into_iter().map(|it| (it, Some(Spend::Unconfirmed(Txid([1; 32])))));
        payer.build_payouts(spends, Amount::ZERO, tip).len()
    });
    assert_eq!(payout_counts, [0, 0, 1]);
}

#[test]
fn mass_exit_is_paid_in_order_at_8192_withdrawals_a_round() {
    let amounts: Vec<_> = (1..=100_000).collect();
    let (mut payer, mut paid) = (build_payer(Source::Settled, &amounts), Vec::new());
    for _ in 0..amounts.len().div_ceil(8_192) {
        let (_, payouts) = run_round(&mut payer, build_liquidity(u64::MAX, 0, 0), TIP);
        paid.extend(list_amounts(&payouts));
        for payout in payouts {
            payer.record_progress(payout.id, PayoutProgress::Final(TIP, Txid([0; 32])), TIP);
        }
    }
    assert!(paid == amounts && payer.ranks.is_empty());
}

#[test]
fn offers_that_settle_without_a_credit_keep_counting_toward_the_cap() {
    let (mut settled, user) = (TestNetwork::start(Era::NEWEST), Actor::User(0));
    let mut payer = build_payer(Source::Checkpointed, &[]);
    // Only the first is in the log that settles. A fork has given its identifier to the second.
    for (nonce, amount) in [(0, 7), (0, 2 * VAULT), (1, 2 * VAULT)] {
        let (mut withdrawal, _) = settled.build_withdrawal(user, Amount(amount));
        withdrawal.connector_deadline = BaseHeight(5_000);
        if amount == 7 {
            settled.execute_action(user, Action::Withdraw(Box::new(withdrawal.clone()))).unwrap();
        }
        let id = WithdrawalId { sender: user.get_address(), nonce };
        let pending = PendingWithdrawal { id, withdrawal, ..build_pending(0, 0) };
        payer.add_withdrawal(pending, Source::Checkpointed, 0, TIP);
    }
    let payout = run_round(&mut payer, build_liquidity(10 * VAULT, 0, 0), TIP).1.remove(0);
    let transaction = settled.build_payout(Actor::Operator(0), &payout.withdrawals);
    let (txid, height) = (transaction.compute_txid(), settled.mine_block(vec![transaction]).height);
    payer.record_progress(payout.id, PayoutProgress::Final(height, txid), TIP);
    payer.record_settled_ledger(&settled.state, TIP);

    let mut payer =
        Payer::new(Era::One, Parameters::default(), payer.list_unsettled_payouts(TIP).collect());
    for index in 0..3 {
        payer.add_withdrawal(build_pending(index, VAULT), Source::Checkpointed, 0, TIP);
    }
    let (_, payouts) = run_round(&mut payer, build_liquidity(6 * VAULT, 0, 0), TIP);
    assert_eq!((list_amounts(&payouts), payer.sum_losses(TIP)), (vec![VAULT], Amount(4 * VAULT)));
}

#[test]
fn restart_before_the_import_hides_no_loss_and_invents_none() {
    for is_final in [false, true] {
        let (mut settled, user) = (TestNetwork::start(Era::NEWEST), Actor::User(0));
        let (mut payer, tip) = (build_payer(Source::Checkpointed, &[]), settled.get_height());
        for (nonce, amount) in [(0, 7), (1, VAULT)] {
            let (mut withdrawal, _) = settled.build_withdrawal(user, Amount(amount));
            withdrawal.connector_deadline = BaseHeight(5_000);
            // Only a fork has the second.
            if nonce == 0 {
                settled.execute_action(user, Action::Withdraw(withdrawal.clone().into())).unwrap();
            }
            let id = WithdrawalId { sender: user.get_address(), nonce };
            let pending = PendingWithdrawal { id, withdrawal, ..build_pending(0, 0) };
            payer.add_withdrawal(pending, Source::Checkpointed, 0, tip);
        }
        let payout = run_round(&mut payer, build_liquidity(10 * VAULT, 0, 0), tip).1.remove(0);
        let transaction = settled.build_payout(Actor::Operator(0), &payout.withdrawals);
        let txid = transaction.compute_txid();
        let height = settled.mine_block(vec![transaction]).height;
        if is_final {
            payer.record_progress(payout.id, PayoutProgress::Final(height, txid), tip);
        }

        let amounts = payer.list_unsettled_payouts(tip).collect();
        let mut restarted = Payer::new(Era::One, Parameters::default(), amounts);
        restarted.restore_fronted_payouts(payer.list_fronted_payouts().cloned().collect());
        restarted.record_settled_ledger(&settled.state, height);
        assert_eq!(restarted.sum_losses(height), Amount(VAULT), "is_final is {is_final}");
        assert_eq!(restarted.list_fronted_payouts().count(), 0);
    }
}

fn open_single_payout(payer: &mut Payer, tip: BaseHeight) -> PayoutId {
    let (_, payouts) = run_round(payer, build_liquidity(99, 0, 0), tip);
    assert_eq!(payouts.len(), 1);
    payouts[0].id
}

#[test]
fn withdrawal_is_queued_only_with_its_own_terms_and_until_it_is_in_a_payout() {
    let mut payer = build_payer(Source::Settled, &[1]);
    let [queued, other] = [1, 2].map(|amount| build_pending(0, amount).withdrawal);
    assert!(payer.has_queued_withdrawals() && payer.is_queued(&queued) && !payer.is_queued(&other));
    open_single_payout(&mut payer, TIP);
    assert!(!payer.has_queued_withdrawals() && !payer.is_queued(&queued));
}

#[test]
fn withdrawal_is_queued_up_to_its_last_payable_height() {
    for (tip, is_expected) in [(5_000 - 480, true), (5_000 - 479, false)] {
        let mut payer = build_payer(Source::Settled, &[]);
        payer.add_withdrawal(build_pending(0, 1), Source::Settled, 0, BaseHeight(tip));
        assert_eq!(payer.has_queued_withdrawals(), is_expected, "tip {tip}");
    }
}

#[test]
fn repeated_offer_takes_the_new_identifier_and_expiry() {
    let mut payer = build_payer(Source::Checkpointed, &[1]);
    let mut repeated = build_pending(0, 1);
    repeated.id.nonce = 7;
    payer.add_withdrawal(repeated.clone(), Source::Checkpointed, 0, TIP.next());
    let selection = payer.select_withdrawals(build_liquidity(0, 0, 0), TIP.add_blocks(11));
    assert_eq!(selection.declined, [repeated.id]);
    assert_eq!(selection.unaffordable_count, 1);
}

#[test]
fn removed_offer_makes_room_for_one_more() {
    let mut payer = build_payer(Source::Checkpointed, &[1; MAX_OFFER_COUNT]);
    payer.remove_connector(&build_pending(0, 1).withdrawal.connector.outpoint);
    for (index, is_expected) in [(0, true), (u32::MAX, false)] {
        payer.add_withdrawal(build_pending(index, 1), Source::Checkpointed, 0, TIP);
        assert_eq!(payer.is_queued(&build_pending(index, 1).withdrawal), is_expected);
    }
}

#[test]
fn only_an_unconfirmed_payout_is_cancelled_after_half_a_challenge_window() {
    let mut payer = build_payer(Source::Settled, &[1]);
    let id = open_single_payout(&mut payer, TIP);
    assert!(payer.record_progress(id, PayoutProgress::Unconfirmed, TIP.add_blocks(239)));
    assert!(payer.record_progress(id, PayoutProgress::Confirmed, TIP.add_blocks(240)));
    assert!(!payer.record_progress(id, PayoutProgress::Unconfirmed, TIP.add_blocks(240)));
    assert!(payer.has_queued_withdrawals());
}

#[test]
fn withdrawal_that_failed_alone_is_retried_in_the_next_block() {
    let mut payer = build_payer(Source::Settled, &[1]);
    for tip in (0..5).map(|block_count| TIP.add_blocks(block_count)) {
        let id = open_single_payout(&mut payer, tip);
        payer.record_progress(id, PayoutProgress::Failed, tip);
        assert!(run_round(&mut payer, build_liquidity(99, 0, 0), tip).1.is_empty());
    }
}

#[test]
fn withdrawal_that_repayments_cover_exactly_is_not_passed_over() {
    let mut payer = build_payer(Source::Settled, &[9, 1]);
    let (selection, payouts) = run_round(&mut payer, build_liquidity(5, 4, 0), TIP);
    assert_eq!((payouts.len(), selection.min_unpayable_amount), (0, None));
}

#[test]
fn new_conflict_after_a_failed_payout_gets_its_own_block() {
    let mut payer = build_payer(Source::Settled, &[1]);
    let connector = build_pending(0, 1).withdrawal.connector.outpoint;
    for byte in [1, 2] {
        let spends = [(connector, Some(Spend::Unconfirmed(Txid([byte; 32]))))];
        assert!(payer.build_payouts(spends, Amount::ZERO, TIP).is_empty());
        let id = payer.build_payouts(spends, Amount::ZERO, TIP.next())[0].id;
        payer.record_progress(id, PayoutProgress::Failed, TIP.next());
    }
}

#[test]
fn round_is_limited_in_length() {
    let mut payer = build_payer(Source::Settled, &[1; MAX_ROUND_LENGTH + 1]);
    let selection = payer.select_withdrawals(build_liquidity(u64::MAX, 0, 0), TIP);
    assert_eq!(selection.connectors.len(), MAX_ROUND_LENGTH);
}

#[test]
fn offers_with_the_highest_fees_share_the_first_payout() {
    let mut payer = build_payer(Source::Checkpointed, &[1; MAX_PAYOUT_LENGTH]);
    let mut last = build_pending(u32::MAX, 1);
    last.withdrawal.fee = Amount(100 * FEE);
    payer.add_withdrawal(last, Source::Checkpointed, 0, TIP);
    let (_, payouts) = run_round(&mut payer, build_liquidity(999, 0, 200 * FEE), TIP);
    let fees = payouts.iter().map(|payout| sum_amounts(payout.withdrawals.iter().map(|it| it.fee)));
    assert_eq!(Vec::from_iter(fees), [Amount(227 * FEE)]);
}

#[test]
fn only_an_uncredited_offer_is_a_loss_and_it_counts_for_four_inclusion_timeouts() {
    let loss = (TIP.add_blocks(4 * 2_640), Amount(1));
    for (era, source, expected) in [
        (Era::One, Source::Settled, vec![]),
        (Era::One, Source::Checkpointed, vec![loss]),
        (Era::Two, Source::Checkpointed, vec![loss]),
    ] {
        let settled = TestNetwork::from_era(era, Parameters::default(), 4, 1);
        let mut payer = build_payer(source, &[1]);
        let id = open_single_payout(&mut payer, TIP);
        payer.record_progress(id, PayoutProgress::Final(settled.get_height(), Txid([0; 32])), TIP);
        for tip in [TIP, TIP.next()] {
            payer.record_settled_ledger(&settled.state, tip);
            assert_eq!(Vec::from_iter(payer.list_unsettled_payouts(tip)), expected);
        }
    }
    let amounts = vec![(TIP.add_blocks(6), Amount(1)), (TIP.add_blocks(7), Amount(2))];
    assert_eq!(Payer::new(Era::One, Parameters::default(), amounts).sum_losses(TIP), Amount(2));
}

/// Returns a payer of era 2 with one offer for each amount and fee.
fn build_offers(offers: &[(u64, u64)]) -> Payer {
    let mut payer = Payer::new(Era::NEWEST, Parameters::default(), Vec::new());
    for (index, (amount, fee)) in (0..).zip(offers) {
        let mut pending = build_pending(index, *amount);
        pending.withdrawal.fee = Amount(*fee);
        payer.add_withdrawal(pending, Source::Checkpointed, 0, TIP);
    }
    payer
}

#[test]
fn underpriced_offer_takes_no_allowance_from_offers_that_cover_the_base_fee() {
    let liquidity = build_liquidity(VAULT, 0, 200 * FEE);
    for later_offers in [&[(7, 300 * FEE)][..], &[(7, 150 * FEE), (8, 150 * FEE)]] {
        let mut payer = build_offers(&[&[(VAULT, 199 * FEE)], later_offers].concat());
        let expected: Vec<_> = later_offers.iter().map(|(amount, _)| *amount).collect();
        assert_eq!(list_amounts(&run_round(&mut payer, liquidity, TIP).1), expected);
    }
}

#[test]
fn last_rows_of_a_file_share_a_payout_that_covers_the_base_fee() {
    // If two halves would not cover it, one full Payout is still better than none.
    for (base_fee, expected) in [(8 * FEE, &[65, 64][..]), (100 * FEE, &[128])] {
        let mut payer = build_offers(&[(1, FEE); MAX_PAYOUT_LENGTH + 1]);
        let (_, payouts) = run_round(&mut payer, build_liquidity(VAULT, 0, base_fee), TIP);
        assert_eq!(Vec::from_iter(payouts.iter().map(|it| it.withdrawals.len())), expected);
    }
}

/// The quorum certifies the withdrawal on a fork, and settles a log in which its sender has no funds.
#[test]
fn operator_is_credited_for_a_withdrawal_that_only_a_fork_holds() {
    let mut settled = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 4, 1);
    settled.fund_genesis();
    let (user, operator, amount) = (Actor::User(0), Actor::Operator(0), Amount(4_000_000_000));
    let action = TestNetwork::build_exit(&settled.build_withdrawal(user, amount).0);
    let (operation, mut fork) = (settled.sign_action(user, action), settled.clone());
    fork.execute_operation(&operation).unwrap();
    let recipient = Actor::Operator(1).get_address();
    settled.execute_action(user, Action::Transfer { recipient, amount }).unwrap();

    let (mut payer, tip) =
        (Payer::new(Era::NEWEST, Parameters::default(), Vec::new()), fork.get_height());
    let offer = fork.state.list_pending_withdrawals().next().unwrap();
    payer.add_withdrawal(offer, Source::Offered, 0, tip);
    let payouts = run_round(&mut payer, build_liquidity(VAULT, 0, 0), tip).1;
    let mut block: Vec<_> =
        payouts.iter().map(|it| settled.build_payout(operator, &it.withdrawals)).collect();
    block.push(settled.build_posted(&[operation]));
    settled.mine_block(block);
    let fronted = Amount(list_amounts(&payouts).iter().sum());
    assert!(settled.get_balance(operator) >= fronted, "the operator has lost what it fronted");
}

#[test]
fn offers_without_a_checkpoint_are_paid_only_within_the_instant_limit() {
    let (mut payer, liquidity) =
        (build_payer(Source::Offered, &[6, 5, 4]), build_liquidity(VAULT, 0, 0));
    payer.instant_limit = Amount(10);
    let (selection, payouts) = run_round(&mut payer, liquidity, TIP);
    assert_eq!(list_amounts(&payouts), [6, 4]);
    assert_eq!((selection.declined.len(), selection.unaffordable_count), (1, 0));
    assert!(run_round(&mut payer, liquidity, TIP.next()).1.is_empty());
    payer.add_withdrawal(build_pending(1, 5), Source::Checkpointed, 1, TIP.next());
    assert_eq!(list_amounts(&run_round(&mut payer, liquidity, TIP.next()).1), [5]);
}

#[test]
fn offer_without_a_checkpoint_cannot_alter_a_checkpointed_one() {
    let mut payer = build_payer(Source::Checkpointed, &[1]);
    payer.add_withdrawal(build_pending(0, 9), Source::Offered, 0, TIP);
    assert_eq!(list_amounts(&run_round(&mut payer, build_liquidity(99, 0, 0), TIP).1), [1]);
}

/// Returns the settled `amounts` that a watcher with `coins` pays.
fn list_watcher_payments(settled_era: Era, coins: u64, amounts: &[u64]) -> Vec<u64> {
    let mut payer = build_payer(Source::Settled, amounts);
    payer.settled_era = settled_era;
    let liquidity = subtract_bid_reserve(&payer.parameters, build_liquidity(coins, 0, 0));
    list_amounts(&run_round(&mut payer, liquidity, TIP).1)
}

#[test]
fn exits_leave_the_bid_reserve_in_every_era_and_with_any_capital() {
    for era in Era::ALL {
        // Only era 1 accepts the first, which may still be pending after an upgrade.
        let amounts = [3 * VAULT, VAULT, VAULT, VAULT - VAULT / 3, 1];
        assert_eq!(list_watcher_payments(era, 4 * VAULT - VAULT / 3, &amounts), amounts[1..4]);
        assert_eq!(list_watcher_payments(era, 2 * VAULT - VAULT / 3, &amounts), amounts[3..4]);
    }
}

#[test]
fn watcher_with_the_minimum_capital_pays_the_largest_exit_beside_unredeemable_credit() {
    let capital = crate::payout::compute_min_watcher_capital(&Parameters::default()).0;
    assert_eq!(
        list_watcher_payments(Era::NEWEST, capital, &[VAULT - 1, VAULT]),
        [VAULT - 1, VAULT]
    );
}

/// Returns what the base chain shows of `payout`, if `funder` has paid it from a coin of ten vaults.
fn recover_payout(payout: &Payout, funder: &BaseKey, own_key: &BaseKey) -> Amount {
    let address = Address([1; 32]);
    let post = crate::payout::build_payout(address, &payout.withdrawals);
    let outpoint = OutPoint { txid: Txid([1; 32]), vout: 0 }.to_bitcoin();
    let amount = Amount(10 * VAULT).to_bitcoin();
    let (inputs, outputs, fee) = (post.inputs, post.outputs, bitcoin::Amount::ZERO);
    let coins = [tovana_chain::Coin { outpoint, amount, height: None }];
    let funded = tovana_chain::wallet::Draft { inputs, outputs, fee }.sign(funder, &coins, 2);
    let get_output = |spent: &_| Ok(funded.spent.last().cloned().filter(|_| *spent == outpoint));
    sum_paid_coins(&funded.transaction, address, &own_key.build_script(), get_output).unwrap()
}

#[test]
fn fronting_cap_survives_the_loss_of_the_stored_payouts() {
    let [own_key, stranger] = [1, 2].map(|byte| BaseKey::from_secret(&[byte; 32]));
    let (mut available, mut recovered) = (8 * VAULT, Vec::new());
    for _ in 0..2 {
        let mut payer = build_offers(&[(VAULT, FEE); 8]);
        payer.exposure = Exposure::new(recovered.clone());
        for payout in run_round(&mut payer, build_liquidity(available, 0, 0), TIP).1 {
            available -= payout.withdrawals.iter().map(|it| it.amount.0).sum::<u64>();
            recovered.push((TIP.next(), recover_payout(&payout, &own_key, &own_key)));
            assert_eq!(recover_payout(&payout, &stranger, &own_key), Amount::ZERO);
        }
    }
    assert_eq!(available, 4 * VAULT, "the fronting cap was reset");
}
