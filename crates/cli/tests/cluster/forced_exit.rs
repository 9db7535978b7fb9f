//! Withdrawals that no operator pays.

use std::time::Duration;

use tovana_chain::ToBitcoin;
use tovana_client::Wallet;
use tovana_harness::check::{ClaimOutcome, Report, list_claims};
use tovana_harness::devnet::NodeId;
use tovana_harness::history::WithdrawalRecord;
use tovana_harness::load::Users;
use tovana_harness::scenarios::Run;
use tovana_harness::scenarios::disputes::{deposit_vaults, redeem_vault};
use tovana_harness::scenarios::forced_exit::*;
use tovana_harness::wait::wait_until;
use tovana_protocol::{Amount, DepositPurpose};

use crate::dispute_steps::{SPARE_COUNT, wait_for_spares};
use crate::support::{Fixture, assert_passed, build_gameless_parameters};

const BLOCK_INTERVAL_MS: u64 = 30;
const TIMEOUT: Duration = Duration::from_secs(120);

async fn wait_for_credits(run: &Run) -> anyhow::Result<()> {
    let is_credited = async || Ok(fetch_totals(run).await?.pending_withdrawals == Amount::ZERO);
    wait_until("the payers are credited", TIMEOUT, is_credited).await
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_pays_every_exit_and_is_repaid_with_all_operators_gone() {
    let mut fixture = Fixture::acquire().await;
    fixture.options.parameters = build_gameless_parameters();
    fixture.pass_scenario("forced-exit").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn scenario_passes_beside_a_faulty_watcher() {
    let mut fixture = Fixture::acquire().await;
    (fixture.options.parameters, fixture.options.has_faulty_watcher) =
        (build_gameless_parameters(), true);
    fixture.pass_scenario("forced-exit").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn censored_and_unpaid_withdrawals_become_forced_exits() {
    let fixture = Fixture::acquire().await;
    let config = fixture.options.build_devnet_config();
    let censored = config.get_accounts().derive_account_key(0).get_address();
    let config = configure_operators(config, &format!("censor:{censored}"));
    let script = async |run: &Run| {
        run.set_block_interval(BLOCK_INTERVAL_MS).await?;
        let users = Users::new(&run.client, &run.history)?;
        let records = withdraw_all(run, &users, &list_withdrawals(run, 0..2)).await?;
        assert!(records.iter().all(|record| record.forced_tip.is_some()));
        assert!(records[0].acknowledgement.is_none());
        wait_for_credits(run).await
    };
    let report = assert_passed(Run::execute(&fixture.options, config, script).await.unwrap());
    assert_eq!(report.withdrawals_paid, Some(2));
}

/// The operators are down for `outage_blocks` after the first exits, and then serve users again.
async fn exit_during_outage(get_outage_blocks: fn(u32) -> u32) {
    let fixture = Fixture::acquire().await;
    let script = async |run: &Run| {
        run.set_block_interval(BLOCK_INTERVAL_MS).await?;
        let (users, operators) =
            (Users::new(&run.client, &run.history)?, run.devnet.list_operators());
        run.devnet.kill_nodes(&operators);
        let restart_operators = async {
            run.wait_for_blocks(get_outage_blocks(run.get_parameters().inclusion_timeout)).await?;
            operators.iter().try_for_each(|operator| run.devnet.start_node(*operator))
        };
        let (exits, withdrawals) =
            (users.clone().with_forced_exits()?, list_withdrawals(run, 0..4));
        tokio::try_join!(withdraw_all(run, &exits, &withdrawals), restart_operators)?;

        // The same accounts withdraw again, with nonces that follow those of their exits.
        let is_resumed = async || {
            let accounts = run.devnet.config.get_accounts();
            let address = accounts.derive_account_key(0).get_address();
            let mut wallet = Wallet::new(run.client.clone(), accounts.derive_account_keys(99));
            wallet.transfer(wallet.get_address(), Amount(1)).await?;
            Ok(run.client.get_unproved_account(address).await?.nonce == 1)
        };
        wait_until("operators issue receipts again", TIMEOUT, is_resumed).await?;
        let withdrawals: Vec<_> = (0..4).map(|account| (account, Amount(1_000))).collect();
        let records = withdraw_all(run, &users, &withdrawals).await?;
        assert!(records.iter().all(|record| record.acknowledgement.is_some()));
        wait_for_credits(run).await
    };
    let report =
        Run::execute(&fixture.options, fixture.options.build_devnet_config(), script).await;
    assert_eq!(assert_passed(report.unwrap()).withdrawals_paid, Some(8));
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_return_before_the_inclusion_timeout() {
    exit_during_outage(|inclusion_timeout| inclusion_timeout / 8).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_return_after_the_inclusion_timeout() {
    exit_during_outage(|inclusion_timeout| inclusion_timeout + 100).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn exits_beyond_the_capital_are_paid_oldest_first_and_a_late_deposit_is_credited() {
    let mut fixture = Fixture::acquire().await;
    fixture.options.parameters = build_gameless_parameters();
    assert_passed(exit_beyond_capital(&fixture).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn exits_beyond_the_capital_are_paid_within_the_limit_in_era_1() {
    assert_passed(exit_beyond_capital(&Fixture::acquire_era_1().await).await);
}

async fn exit_beyond_capital(fixture: &Fixture) -> Report {
    const AMOUNT: Amount = Amount(600_000);
    let config = fixture.options.build_devnet_config();
    // A Release would return the watcher's capital while the operators still run.
    let mut config = configure_operators(config, "without:payer,release-signer");
    // Enough for the stake, the channel bonds, the coins kept for fees and bids, and two withdrawals.
    let bond_count = config.era_2.map_or(0, |_| config.operator_count * (1 + SPARE_COUNT)) as u64;
    let capital = config.parameters.watcher_stake.0
        + config.parameters.channel_bond.0 * bond_count
        + config.parameters.challenge_reward.0 * 5 / 4
        + config.parameters.max_vault_amount.0
        + AMOUNT.0 * 5 / 2;
    config.capital.insert(NodeId::Watcher(0), Amount(capital));
    let script = async |run: &Run| {
        run.set_block_interval(BLOCK_INTERVAL_MS).await?;
        deposit_vaults(run, &[(10, AMOUNT), (11, AMOUNT)]).await?;
        // The bond of an unfinished channel would return to the capital.
        for operator in run.devnet.list_operators() {
            wait_for_spares(&run.devnet, operator).await?;
        }
        let users = Users::new(&run.client, &run.history)?;
        let coins = users.fund_deposits(&[(12, AMOUNT)]).await?;
        let wallet = Wallet::new(
            run.client.clone(),
            run.devnet.config.get_accounts().derive_account_keys(12),
        );

        let withdrawals: Vec<_> = (0..4).map(|account| (account, AMOUNT)).collect();
        // The first may be paid before the last is signed, so they are never all pending.
        let wait_for_execution = async |account_count: usize| {
            let (watchers, accounts) =
                (run.client.restrict_to_watchers()?, run.devnet.config.get_accounts());
            for index in 0..account_count as u64 {
                let address = accounts.derive_account_key(index).get_address();
                let has_executed =
                    async || Ok(watchers.get_unproved_account(address).await?.nonce > 0);
                wait_until("the withdrawal has executed", TIMEOUT, has_executed).await?;
            }
            anyhow::Ok(())
        };
        let withdraw_in_order = (0..4).map(async |index| {
            wait_for_execution(index).await?;
            withdraw_all(run, &users, &withdrawals[index..=index]).await
        });
        let kill_operators = async {
            wait_for_execution(withdrawals.len()).await?;
            // The test mines each block until the deposit confirms, so that its permit stays valid.
            let admin = &run.devnet.base_admin;
            admin.set_block_interval(None).await?;
            let deposit =
                wallet.certify_deposit(AMOUNT, Amount(10), DepositPurpose::Balance, &coins).await?;
            run.devnet.kill_nodes(&run.devnet.list_operators());
            for _ in 0..2 * run.get_parameters().availability_window {
                admin.mine_blocks(1).await?;
                tokio::time::sleep(Duration::from_millis(BLOCK_INTERVAL_MS / 3)).await;
            }
            run.devnet.kill_nodes(&[NodeId::Watcher(0)]);
            run.devnet.start_node(NodeId::Watcher(0))?;
            let watchers = run.client.restrict_to_watchers()?;
            let wallet = Wallet::new(watchers.clone(), wallet.get_keys().clone());
            let complete_deposit = async { Ok(wallet.complete_deposit(&deposit, |_| {}).await?) };
            let resume_mining = async {
                let is_spent = async || Ok(run.base.get_spend(coins[0].outpoint).await?.is_some());
                wait_until("the deposit is broadcast", TIMEOUT, is_spent).await?;
                run.set_block_interval(BLOCK_INTERVAL_MS / 3).await
            };
            tokio::try_join!(complete_deposit, resume_mining)?;
            anyhow::Ok(watchers)
        };
        let (records, watchers) =
            tokio::try_join!(futures::future::try_join_all(withdraw_in_order), kill_operators)?;
        wait_for_credits(run).await?;
        let balance = watchers.get_unproved_account(wallet.get_address()).await?.balance;
        assert_eq!(balance.0, run.devnet.config.starting_balance.0 + AMOUNT.0);

        let chain = run.read_final_chain().await?;
        let get_height = |record: &WithdrawalRecord| {
            chain.get_transaction(&record.payout_txid.unwrap().to_bitcoin()).unwrap().height
        };
        let heights: Vec<_> = records.concat().iter().map(get_height).collect();
        assert!(heights.is_sorted(), "Payouts are out of order: {heights:?}");
        let claim_timeout = run.get_genesis().get_claim_terms().timeout;
        assert!(heights[2].count_blocks_since(heights[1]) > claim_timeout, "{heights:?}");
        assert!(heights[3].count_blocks_since(heights[1]) < 2 * claim_timeout, "{heights:?}");
        Ok(())
    };
    let report = Run::execute(&fixture.options, config, script).await.unwrap();
    assert_eq!(report.withdrawals_paid, Some(4), "{report}");
    report
}

#[tokio::test(flavor = "multi_thread")]
async fn peers_complete_the_claim_of_a_dead_operator() {
    let (mut fixture, operator) = (Fixture::acquire().await, NodeId::Operator(0));
    fixture.options.parameters = build_gameless_parameters();
    let script = async |run: &Run| {
        let parameters = run.get_parameters();
        run.set_block_interval(BLOCK_INTERVAL_MS).await?;
        let vaults = deposit_vaults(run, &[(0, Amount(50_000))]).await?;
        redeem_vault(run, 0, operator, &vaults[0]).await?;
        let block_count = parameters.inclusion_timeout;
        run.wait_for_chain("the operator claims", block_count, |chain| {
            !list_claims(chain).is_empty()
        })
        .await?;
        run.wait_for_blocks(parameters.availability_window).await?;
        run.devnet.kill_nodes(&[operator]);
        run.set_block_interval(BLOCK_INTERVAL_MS / 3).await?;
        run.wait_for_chain("the claim is repaid", 2 * parameters.claim_timeout, |chain| {
            matches!(list_claims(chain)[0].outcome, ClaimOutcome::Repaid { .. })
        })
        .await
    };
    let mut config = fixture.options.build_devnet_config();
    config.misbehaviours.insert(operator, "claims-only".into());
    let report = Run::execute(&fixture.options, config, script).await;
    assert_eq!(assert_passed(report.unwrap()).true_claims_repaid, Some(1));
}
