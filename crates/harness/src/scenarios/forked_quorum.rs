//! One operator holds the keys of a quorum, and attacks the honest nodes' log in four ways.
//!
//! 1. It checkpoints the last receipts together with a block that it withholds, and reposts that.
//! 2. It understates the bytes of a checkpoint, so that settlement skips an accomplice's credit.
//! 3. It settles a fork in which another accomplice has spent what it withdrew.
//! 4. It withholds one checkpoint after another while users exit.
//!
//! The history records no accomplice, because no promise covers the quorum's own receipts.

use anyhow::{Context as _, ensure};
use tovana_ledger::schedule::SEGMENT_WEIGHT;
use tovana_protocol::{Action, Address, Amount, Operation, Segment, Withdrawal, encode};

use super::checkpoint_tracker::{CheckpointState, CheckpointTracker, TrackedCheckpoint};
use super::forced_exit::{EXIT_LIMIT_BLOCKS, fetch_totals, list_withdrawals, withdraw_all};
use super::steps::{
    STEP_TIMEOUT, admit_forged_checkpoint, is_paid, prepare_withdrawal, record_transfers,
    sign_first_action, start_load, stop_mining,
};
use super::{Options, Run};
use crate::check::Report;
use crate::devnet::NodeId;
use crate::load::Users;
use crate::misbehaviour::forged_checkpoint::ForgeCheckpoint;
use crate::wait::wait_until;

const FORGER: NodeId = NodeId::Operator(0);
const STRANGER: Address = Address([9; 32]);
/// Fronted before the attacks, and as many again that exit after them.
const WITHDRAWALS_PER_GROUP: usize = 100;
const LOAD_BLOCK_INTERVAL_MS: u64 = 1_000;
const WAITING_BLOCK_INTERVAL_MS: u64 = 100;

struct Attack<'a> {
    run: &'a Run,
    tracker: CheckpointTracker,
    /// The accounts of the accomplices and of the single transfers start here.
    next_account: u64,
}

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    let group_size = options.scale_count(WITHDRAWALS_PER_GROUP) as u64;
    ensure!(
        4 * group_size + 32 <= options.account_count,
        "the scenario needs at least {} accounts",
        4 * group_size + 32
    );
    let mut config = options.build_bridge_config();
    config.has_challenging_operators = false;
    config.misbehaviours.insert(FORGER, "colluding".into());
    let mut report =
        Run::execute(options, config, async |run| run_attacks(run, group_size).await).await?;

    let count = 2 * group_size as usize;
    report.require(report.operator_loss_total == Some(0), "an honest operator lost a Payout");
    report.require(report.reordered_receipt_count == Some(0), "a receipt lost its position");
    report.require(report.withdrawals_paid == Some(count), "a withdrawal was not paid");
    report.require(
        report.forced_exit_max_blocks.is_some_and(|blocks| blocks <= EXIT_LIMIT_BLOCKS),
        format_args!("an exit took more than {EXIT_LIMIT_BLOCKS} blocks"),
    );
    Ok(report)
}

async fn run_attacks(run: &Run, group_size: u64) -> anyhow::Result<()> {
    let first_user = run.options.account_count / 2;
    let (first_exit, next_account) = (first_user + group_size, first_user + 2 * group_size);
    let tracker = CheckpointTracker::new(run.get_genesis());
    let mut attack = Attack { run, tracker, next_account };
    let users = Users::new(&run.client, &run.history)?;

    run.set_block_interval(LOAD_BLOCK_INTERVAL_MS).await?;
    let load = start_load(run, 0..first_user, STEP_TIMEOUT).await?;
    withdraw_all(run, &users, &list_withdrawals(run, first_user..first_exit)).await?;
    run.stop_clock().await?;
    load.stop().await?;
    attack.withhold_block().await?;

    run.set_block_interval(LOAD_BLOCK_INTERVAL_MS).await?;
    let overdraft = attack.understate_bytes().await?;
    let (double_spend, mut fork) = attack.fork_log().await?;

    fork.segments.push(build_filler());
    fork.is_withheld = true;
    let (users, exits) =
        (users.with_forced_exits()?, list_withdrawals(run, first_exit..next_account));
    run.set_block_interval(WAITING_BLOCK_INTERVAL_MS).await?;
    tokio::select! {
        result = withdraw_all(run, &users, &exits) => drop(result?),
        result = attack.repost_checkpoint(&fork) => result?,
    }
    // A node on a fork of the settled log proves no state, so the audit reads the watcher alone.
    let is_credited = async || Ok(fetch_totals(run).await?.pending_withdrawals == Amount::ZERO);
    run.devnet.kill_nodes(&run.devnet.list_operators());
    wait_until("the payers are credited", STEP_TIMEOUT, is_credited).await?;
    let chain = run.read_final_chain().await?;
    ensure!(!is_paid(&chain, &overdraft), "an operator paid under an understated checkpoint");
    ensure!(!is_paid(&chain, &double_spend), "an operator paid a withdrawal that a fork dropped");
    Ok(())
}

/// A malformed operation is a no-op.
fn build_filler() -> Segment {
    Segment::Operations(vec![vec![0]])
}

impl Attack<'_> {
    fn take_account(&mut self) -> u64 {
        self.next_account += 1;
        self.next_account - 1
    }

    /// Returns a length of the real log that includes a new recorded transfer, once the forger's
    /// guard knows that log.
    async fn record_transfer(&mut self) -> anyhow::Result<u64> {
        let transfer = (self.take_account(), self.take_account(), Amount(7));
        record_transfers(self.run, vec![transfer], STEP_TIMEOUT).await?;
        let certified = self.run.history.get_newest_certificate();
        let header = certified.context("no transfer has a receipt")?.header;
        let admin = self.run.devnet.connect_admin(FORGER);
        let has_block = async || Ok(admin.get_node_status().await?.side_height >= header.height);
        wait_until("the forger has the transfer", STEP_TIMEOUT, has_block).await?;
        Ok(header.segment_count)
    }

    /// Returns the index of the segment that holds `operation`.
    async fn submit_operation(&self, operation: &Operation) -> anyhow::Result<u64> {
        let client = self.run.client.clone().with_timeout(STEP_TIMEOUT);
        Ok(client.submit(operation).await?.proof.segment_proof.leaf_index)
    }

    /// Waits until the newest checkpoint of `segment_count` segments is void. Returns the length of
    /// the log that the void leaves admitted.
    async fn wait_for_void(&mut self, segment_count: u64) -> anyhow::Result<u64> {
        let (run, tracker, mut admitted_count) = (self.run, &mut self.tracker, 0);
        tracker.follow_chain(&*run.read_final_chain().await?);
        let is_forged = |it: &&TrackedCheckpoint| it.record.segment_count == segment_count;
        let forged = tracker.checkpoints.values().rfind(is_forged);
        let index = forged.context("the forged checkpoint is not admitted")?.record.index;
        let timeout_blocks = run.get_parameters().inclusion_timeout;
        run.wait_for_chain("the withheld checkpoint is void", timeout_blocks, |chain| {
            tracker.follow_chain(chain);
            admitted_count = tracker.checkpoints[&index].admitted_count;
            tracker.checkpoints[&index].state == CheckpointState::Void
        })
        .await?;
        Ok(admitted_count)
    }

    /// The clock must be stopped.
    async fn withhold_block(&mut self) -> anyhow::Result<()> {
        let run = self.run;
        stop_mining(run, FORGER).await?;
        let receipted_count = self.record_transfer().await?;
        let request = ForgeCheckpoint::new(&run.devnet, vec![build_filler()], true);
        let interval_ms = WAITING_BLOCK_INTERVAL_MS;
        let count =
            admit_forged_checkpoint(run, FORGER, request.clone(), interval_ms, STEP_TIMEOUT)
                .await?;
        let admitted_count = self.wait_for_void(count).await?;
        ensure!(
            admitted_count >= receipted_count,
            "the void left {admitted_count} segments, and the receipts need {receipted_count}"
        );
        stop_mining(run, FORGER).await?;
        let count =
            admit_forged_checkpoint(run, FORGER, request, interval_ms, STEP_TIMEOUT).await?;
        self.wait_for_void(count).await.map(drop)
    }

    /// Returns a withdrawal that only the skipped credit funds.
    async fn understate_bytes(&mut self) -> anyhow::Result<Withdrawal> {
        let (run, sender, accomplice) = (self.run, self.take_account(), self.take_account());
        let balance = run.devnet.config.starting_balance.0;
        let amount = Amount(balance / 2);
        let recipient =
            run.devnet.config.get_accounts().derive_account_key(accomplice).get_address();
        let credit = sign_first_action(run, sender, Action::Transfer { recipient, amount });
        stop_mining(run, FORGER).await?;
        // The first segment of a checkpoint always executes.
        self.record_transfer().await?;
        let request = ForgeCheckpoint {
            real_count: Some(self.submit_operation(&credit).await? + 1),
            missing_byte_count: SEGMENT_WEIGHT
                + Segment::Operations(vec![encode(&credit)]).count_bytes() as u64,
            ..ForgeCheckpoint::new(&run.devnet, Vec::new(), false)
        };
        admit_forged_checkpoint(run, FORGER, request, LOAD_BLOCK_INTERVAL_MS, STEP_TIMEOUT).await?;
        let withdrawal = prepare_withdrawal(run, accomplice, Amount(balance / 5 * 6)).await?;
        let action = Action::Withdraw(withdrawal.clone().into());
        self.submit_operation(&sign_first_action(run, accomplice, action)).await?;
        run.wait_for_blocks(run.get_parameters().fronting_timeout).await?;
        Ok(withdrawal)
    }

    /// Returns a withdrawal that only the real log has, and the request that forged the fork.
    async fn fork_log(&mut self) -> anyhow::Result<(Withdrawal, ForgeCheckpoint)> {
        let (run, accomplice) = (self.run, self.take_account());
        let amount = Amount(run.devnet.config.starting_balance.0 / 4 * 3);
        let withdrawal = prepare_withdrawal(run, accomplice, amount).await?;
        stop_mining(run, FORGER).await?;
        let action = Action::Withdraw(withdrawal.clone().into());
        let index = self.submit_operation(&sign_first_action(run, accomplice, action)).await?;
        let transfer =
            sign_first_action(run, accomplice, Action::Transfer { recipient: STRANGER, amount });
        // The longest checkpoint of a block replaces the others.
        let mut segments = vec![build_filler(); 3];
        segments.push(Segment::Operations(vec![encode(&transfer)]));
        let request = ForgeCheckpoint {
            real_count: Some(index),
            ..ForgeCheckpoint::new(&run.devnet, segments, false)
        };
        admit_forged_checkpoint(run, FORGER, request.clone(), LOAD_BLOCK_INTERVAL_MS, STEP_TIMEOUT)
            .await?;
        run.wait_for_blocks(run.get_parameters().fronting_timeout).await?;
        Ok((withdrawal, request))
    }

    /// Posts the checkpoint again whenever it has become void. Returns only an error.
    async fn repost_checkpoint(&mut self, request: &ForgeCheckpoint) -> anyhow::Result<()> {
        loop {
            let count = self.run.devnet.call_node(FORGER, request, 4 * STEP_TIMEOUT).await?;
            self.wait_for_void(count).await?;
        }
    }
}
