//! Every node dies under load, before a checkpoint of the last receipts, and returns after three days.
//!
//! Meanwhile users post exits that conflict with those receipts. Nobody seals, so no exit overtakes
//! a receipt. The conflicting exits fail, and the others are paid after the return.

use std::ops::Range;

use anyhow::ensure;
use futures::future::try_join_all;
use tovana_client::api::route;
use tovana_protocol::base::Tag;
use tovana_protocol::{
    Action, Amount, Digest, Operation, Parameters, Payment, PaymentIdentity, PaymentKind, Receipt,
    Salt, Withdrawal, encode,
};

use super::disputes::WATCHER;
use super::forced_exit::fetch_totals;
use super::steps::{
    STEP_TIMEOUT, is_paid, prepare_withdrawal, record_transfers, sign_first_action, start_load,
    stop_mining,
};
use super::{Options, Run};
use crate::check::{Chain, Report};
use crate::history::Acknowledgement;
use crate::wait::{wait_for, wait_until};

/// For each of the three kinds of user.
const USERS_PER_GROUP: usize = 100;
const OPERATIONS_PER_POST: usize = 20;
/// Three days of 60-second blocks. Shorter windows scale it with `inclusion_timeout`.
const OUTAGE_BLOCKS: u32 = 4_320;
const RESUMPTION_LIMIT_BLOCKS: u32 = 60;
const LOAD_BLOCK_COUNT: u32 = 10;
const LOAD_BLOCK_INTERVAL_MS: u64 = 1_000;
/// A real node restarts and reads three days of blocks within a few blocks.
const RETURN_BLOCK_INTERVAL_MS: u64 = 4_000;
const KEY: PaymentIdentity = PaymentIdentity::Key { key: Digest([1; 32]), previous: Digest::ZERO };
const SALT: PaymentIdentity = PaymentIdentity::Salt(Salt([0; 16]));

/// A withdrawal that the history does not record, because P4's limit does not count an outage.
struct Exit {
    account: u64,
    identity: PaymentIdentity,
    withdrawal: Withdrawal,
}

struct Exits {
    /// Acknowledged just before the outage, under a key.
    acknowledged: Vec<Exit>,
    /// Posted under the same keys.
    repeated: Vec<Exit>,
    /// Posted by users that transferred the same funds just before the outage.
    overdrawn: Vec<Exit>,
    /// Posted by users with no other operation.
    valid: Vec<Exit>,
}

impl Exit {
    fn sign_operation(&self, run: &Run) -> Operation {
        let (identity, kind) =
            (self.identity, PaymentKind::Withdraw(self.withdrawal.clone().into()));
        let payment = Payment { identity, reference: String::new(), kind };
        sign_first_action(run, self.account, Action::Pay(payment.into()))
    }
}

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    let group_size = options.scale_count(USERS_PER_GROUP) as u64;
    ensure!(
        12 * group_size <= options.account_count,
        "the scenario needs at least {} accounts",
        12 * group_size
    );
    let mut measurements = Vec::new();
    let script = async |run: &Run| run_outage(run, group_size, &mut measurements).await;
    let mut report = Run::execute(options, options.build_devnet_config(), script).await?;
    measurements.into_iter().for_each(|(name, value)| report.add_measurement(name, value));
    report.require(report.reordered_receipt_count == Some(0), "a receipt lost its position");
    report.require(report.operator_loss_total == Some(0), "an honest operator lost a Payout");
    Ok(report)
}

async fn run_outage(
    run: &Run,
    group_size: u64,
    measurements: &mut Vec<(&'static str, u64)>,
) -> anyhow::Result<()> {
    // Each load has a third of the accounts, because the outage leaves the first one's nonces unknown.
    let third = run.options.account_count / 3;
    run.set_block_interval(LOAD_BLOCK_INTERVAL_MS).await?;
    let exits = prepare_exits(run, 2 * third, group_size).await?;
    let receipts = kill_under_load(run, 0..third, &exits).await?;

    let posted = [&exits.repeated, &exits.overdrawn, &exits.valid].into_iter().flatten();
    let posted = Vec::from_iter(posted.map(|exit| encode(&exit.sign_operation(run))));
    for operations in posted.chunks(OPERATIONS_PER_POST) {
        run.devnet.broadcast_tag(&Tag::Operations(operations.to_vec())).await?;
    }
    let outage_blocks = OUTAGE_BLOCKS * run.get_parameters().inclusion_timeout
        / Parameters::default().inclusion_timeout;
    run.devnet.base_admin.mine_blocks(outage_blocks).await?;
    let checkpointed_count = count_checkpointed_segments(&*run.read_final_chain().await?);
    ensure!(
        receipts.iter().all(|it| it.proof.segment_proof.leaf_index >= checkpointed_count),
        "a checkpoint has one of the last receipts"
    );

    let resumption_blocks = restart_nodes(run, run.options.account_count - 1).await?;
    measurements.extend([
        ("outage_blocks", outage_blocks.into()),
        ("conflicting_exit_count", 2 * group_size),
        ("resumption_blocks", resumption_blocks.into()),
    ]);
    run.set_block_interval(LOAD_BLOCK_INTERVAL_MS).await?;
    let load = start_load(run, third..2 * third, STEP_TIMEOUT).await?;
    run.wait_for_blocks(LOAD_BLOCK_COUNT).await?;
    load.stop().await?;
    check_payouts(run, &exits).await?;
    check_positions(run, &receipts).await?;
    ensure!(
        resumption_blocks <= RESUMPTION_LIMIT_BLOCKS,
        "receipts resumed after {resumption_blocks} blocks; expected at most {RESUMPTION_LIMIT_BLOCKS}"
    );
    Ok(())
}

async fn prepare_exits(run: &Run, first_user: u64, group_size: u64) -> anyhow::Result<Exits> {
    // Two of them fit into a balance, so only its key can stop a repeated withdrawal.
    let amount = Amount(run.devnet.config.starting_balance.0 / 3);
    let prepare_group = |group_index: u64, identity| {
        let start = first_user + group_index * group_size;
        try_join_all((start..start + group_size).map(move |account| async move {
            let withdrawal = prepare_withdrawal(run, account, amount).await?;
            anyhow::Ok(Exit { account, identity, withdrawal })
        }))
    };
    let (acknowledged, overdrawn, valid) =
        tokio::try_join!(prepare_group(0, KEY), prepare_group(1, SALT), prepare_group(2, SALT))?;
    Ok(Exits { acknowledged, repeated: prepare_group(0, KEY).await?, overdrawn, valid })
}

/// Returns the receipts of the acknowledged withdrawals. The base ledger drops any checkpoint of
/// them and of the conflicting transfers, as if the outage had come just before its broadcast.
async fn kill_under_load(
    run: &Run,
    load_accounts: Range<u64>,
    exits: &Exits,
) -> anyhow::Result<Vec<Receipt>> {
    let load = start_load(run, load_accounts, STEP_TIMEOUT).await?;
    run.wait_for_blocks(LOAD_BLOCK_COUNT).await?;
    stop_mining(run, WATCHER).await?;

    let amount = Amount(run.devnet.config.starting_balance.0 / 10 * 9);
    let payee = run.options.account_count - 2;
    let transfers = exits.overdrawn.iter().map(|exit| (exit.account, payee, amount));
    record_transfers(run, transfers.collect(), STEP_TIMEOUT).await?;
    let client = run.client.clone().with_timeout(STEP_TIMEOUT);
    let submit_exit = async |exit: &Exit| client.submit(&exit.sign_operation(run)).await;
    let receipts = try_join_all(exits.acknowledged.iter().map(submit_exit)).await?;
    run.devnet.kill_nodes(&run.devnet.config.list_members());
    load.stop().await?;
    run.devnet.base_admin.drop_transactions(None).await?;
    Ok(receipts)
}

fn count_checkpointed_segments(chain: &Chain) -> u64 {
    let counts = chain.list_transactions().iter().filter_map(|entry| match &entry.tag {
        Some(Tag::Checkpoint(it)) => Some(it.certified_header.header.segment_count),
        _ => None,
    });
    counts.max().unwrap_or(0)
}

/// Returns the blocks from the restart until `account` gets a receipt.
async fn restart_nodes(run: &Run, account: u64) -> anyhow::Result<u32> {
    let return_height = run.base.get_tip_height().await?;
    run.devnet.restart_nodes(&run.devnet.config.list_members())?;
    run.set_block_interval(RETURN_BLOCK_INTERVAL_MS).await?;
    let recipient = run.devnet.config.get_accounts().derive_account_key(account).get_address();
    let transfer =
        sign_first_action(run, account, Action::Transfer { recipient, amount: Amount(1) });
    let submit_transfer = async || Ok(Some(run.client.submit(&transfer).await?));
    wait_for("receipts resume", 4 * STEP_TIMEOUT, submit_transfer).await?;
    Ok(run.base.get_tip_height().await?.count_blocks_since(return_height))
}

async fn check_payouts(run: &Run, exits: &Exits) -> anyhow::Result<()> {
    let timeout_blocks = run.get_parameters().inclusion_timeout;
    run.wait_for_chain("the valid withdrawals are paid", timeout_blocks, |chain| {
        exits.acknowledged.iter().chain(&exits.valid).all(|exit| is_paid(chain, &exit.withdrawal))
    })
    .await?;
    let is_credited = async || Ok(fetch_totals(run).await?.pending_withdrawals == Amount::ZERO);
    wait_until("no withdrawal is pending", STEP_TIMEOUT, is_credited).await?;
    let chain = run.read_final_chain().await?;
    let has_payout = |exits: &[Exit]| exits.iter().any(|exit| is_paid(&chain, &exit.withdrawal));
    ensure!(!has_payout(&exits.repeated), "a key paid twice");
    ensure!(!has_payout(&exits.overdrawn), "an exit took funds that a receipt had transferred");
    let is_sealed = chain.list_transactions().iter().any(|it| matches!(it.tag, Some(Tag::Seal(_))));
    ensure!(!is_sealed, "a node sealed, although every node had just returned");
    Ok(())
}

async fn check_positions(run: &Run, receipts: &[Receipt]) -> anyhow::Result<()> {
    let watcher = run.devnet.connect_node(WATCHER)?;
    let get_position = |receipt: &Receipt| Acknowledgement::from(receipt).get_position();
    for receipt in receipts {
        let id = receipt.operation.compute_id();
        let fetch = async || Ok(Some(watcher.call(&route::GET_RECEIPT, &[&id], &()).await?));
        let current = wait_for("the watcher proves the withdrawal", STEP_TIMEOUT, fetch).await?;
        ensure!(get_position(&current) == get_position(receipt), "withdrawal {id} has moved");
    }
    Ok(())
}
