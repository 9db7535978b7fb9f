//! Remittances while seeded reorgs of every depth below finality replace their base blocks.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use futures::future::try_join_all;
use rand::seq::SliceRandom as _;
use tovana_base::Reorg;
use tovana_chain::ToProtocol;
use tovana_harness::devnet::NodeId;
use tovana_harness::load::{Load, LoadOptions, Users, Workload};
use tovana_harness::scenarios::Run;
use tovana_harness::scenarios::forced_exit::withdraw_all;
use tovana_protocol::base::{Tag, Transaction};
use tovana_protocol::{Amount, BaseHeight};

use crate::support::{Fixture, assert_passed};

const BLOCK_INTERVAL: Duration = Duration::from_millis(60);
const USER_COUNT: u64 = 4;
const MAX_ROUND_COUNT: usize = 100;
const AMOUNT: Amount = Amount(400_000);

type Selector = fn(&Transaction) -> bool;

const TARGETS: [Selector; 5] = [
    |it| matches!(Tag::from_transaction(it), Some(Tag::Deposit { .. })),
    |it| matches!(Tag::from_transaction(it), Some(Tag::Payout { .. })),
    |it| matches!(Tag::from_transaction(it), Some(Tag::Checkpoint(_))),
    |it| matches!(Tag::from_transaction(it), Some(Tag::Claim { .. })),
    is_release,
];

/// The test ends before a Repay is valid, so nothing else pays out a vault's amount with no tag.
fn is_release(transaction: &Transaction) -> bool {
    Tag::from_transaction(transaction).is_none()
        && transaction.outputs.first().is_some_and(|output| output.amount == AMOUNT)
}

/// What becomes of the transactions of the replaced blocks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    ConfirmAll,
    DropTarget,
    DropAll,
}

/// Mines one block, and returns its transactions.
async fn mine_block(run: &Run) -> anyhow::Result<Vec<bitcoin::Transaction>> {
    let height = BaseHeight(run.devnet.base_admin.mine_blocks(1).await?);
    tokio::time::sleep(BLOCK_INTERVAL).await;
    Ok(run.base.get_block(height).await?.context("the mined block is missing")?.txdata)
}

/// Replaces a block with each kind of target at each depth, in a seeded order.
async fn inject_reorgs(run: &Run) -> anyhow::Result<()> {
    let (admin, mut rng) = (&run.devnet.base_admin, run.options.build_rng());
    let depths = 1..run.get_parameters().confirmations;
    let mut cases: Vec<_> =
        depths.flat_map(|depth| TARGETS.map(|target| (target, depth))).collect();
    cases.shuffle(&mut rng);
    let modes = [Mode::ConfirmAll, Mode::DropTarget, Mode::DropAll].into_iter().cycle();
    let mut targets = HashSet::new();
    admin.set_block_interval(None).await?;
    for ((is_target, depth), mode) in cases.into_iter().zip(modes) {
        let target = loop {
            let transactions = mine_block(run).await?.into_iter();
            let matching = transactions.filter(|it| is_target(&it.to_protocol()));
            if let Some(txid) = matching.map(|it| it.compute_txid()).find(|it| targets.insert(*it))
            {
                break txid;
            }
        };
        for _ in 1..depth {
            mine_block(run).await?;
        }
        let dropped = Vec::from_iter((mode == Mode::DropTarget).then_some(target));
        let confirm_again = mode != Mode::DropAll;
        admin.reorganize(&Reorg { depth, dropped, confirm_again, ..Reorg::default() }).await?;
        if mode == Mode::DropAll {
            admin.drop_transactions(None).await?;
        }
    }
    Ok(admin.set_block_interval(Some(BLOCK_INTERVAL)).await?)
}

#[tokio::test(flavor = "multi_thread")]
async fn remittances_keep_every_promise_under_reorgs() {
    let fixture = Fixture::acquire().await;
    let script = async |run: &Run| {
        let (users, accounts) =
            (Users::new(&run.client, &run.history)?, run.devnet.config.get_accounts());
        // The faucet does not broadcast again, so its coins are final before the first reorg.
        let fund_user =
            async |account| users.fund_deposits(&[(account, AMOUNT); MAX_ROUND_COUNT]).await;
        let coins = try_join_all((0..USER_COUNT).map(fund_user)).await?;
        run.devnet.base_admin.mine_blocks(run.get_parameters().confirmations + 1).await?;

        let transfers = Workload {
            accounts: USER_COUNT..accounts.account_count,
            ..Workload::new(&accounts, 20, Duration::from_secs(600))
        };
        let load = Load::start(
            &run.client,
            &run.history,
            transfers.generate_requests()?,
            LoadOptions::default(),
        )
        .await?;
        let has_ended = std::cell::Cell::new(false);
        let remittances = (0..).zip(coins).map(async |(account, coins)| {
            for coin in coins.into_iter().take_while(|_| !has_ended.get()) {
                let error = users.deposit_coin(account, AMOUNT, coin).await?.error;
                ensure!(error.is_none(), "a deposit failed: {error:?}");
                withdraw_all(run, &users, &[(account, AMOUNT)]).await?;
            }
            ensure!(has_ended.get(), "a reorg found no target in {MAX_ROUND_COUNT} rounds");
            Ok(())
        });
        let reorgs = async { inject_reorgs(run).await.inspect(|()| has_ended.set(true)) };
        tokio::try_join!(try_join_all(remittances), reorgs)?;
        load.stop().await
    };
    let mut config = fixture.options.build_devnet_config();
    config
        .misbehaviours
        .extend([0, 1].map(|index| (NodeId::Operator(index), "claims-only".into())));
    let report = assert_passed(Run::execute(&fixture.options, config, script).await.unwrap());
    assert_eq!(report.deposits_credited, report.deposit_count);
    assert_eq!(report.withdrawals_paid, report.deposit_count);
    assert_eq!(report.false_claim_count, Some(0));
}
