//! Replays the record in the model, and compares what the nodes reported with it.
//!
//! A node has two ledgers. The settled one executes forced imports and settled checkpoints, and
//! judges Claims. The head is the settled one as of the last resumption, plus the rest of the
//! certified log. A node answers from the head while a quorum extends it.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context as _, ensure};
use tovana_protocol::base::Tag;
use tovana_protocol::{BaseHeight, Digest, Role, Segment, decode, encode};

use super::balances::FinalState;
use super::log::{SIDE_LOG_FILE_NAME, VerifiedLog};
use super::model::Model;
use super::readings::Readings;
use super::settlement::Settlement;
use super::{AuditedRun, Evidence, Report, get_percentile, list_vault_payments};

/// The settled segments after the last checkpoint that the certified log contains, if there are any.
pub const SETTLED_FORK_FILE_NAME: &str = "settled-fork.bin";

/// Settles the audited run in `directory`, and writes its [`SETTLED_FORK_FILE_NAME`].
/// `fetch_segments` returns a range of the log with the given root.
pub(crate) fn save_settled_fork(
    directory: &Path,
    mut fetch_segments: impl FnMut(Digest, Range<u64>) -> anyhow::Result<Vec<Segment>>,
) -> anyhow::Result<()> {
    let evidence = Evidence::load(directory)?;
    let (run, mut fork) = (AuditedRun::new(&evidence)?, Vec::new());
    let log = run.verify_log()?;
    let source = |root, range| fetch_segments(root, range).inspect(|it| fork.extend_from_slice(it));
    let mut settlement = Settlement::new(&run, &log, Box::new(source))?;
    (0..run.chain.get_tip_height().0).try_for_each(move |_| settlement.settle_next_height())?;
    if fork.is_empty() {
        return Ok(());
    }
    let path = directory.join(SETTLED_FORK_FILE_NAME);
    std::fs::write(&path, encode(&fork)).with_context(|| format!("cannot write {}", path.display()))
}

/// Returns the audited ledger as the model has it, and the txids of the true Claims.
pub(super) fn replay_ledger(
    run: &AuditedRun,
    log: &VerifiedLog,
    report: &mut Report,
) -> anyhow::Result<(FinalState, HashSet<bitcoin::Txid>)> {
    // The audit takes time, so a reading may show any state from its start on.
    let start = log.headers.iter().rfind(|header| header.height <= run.ledger.start_height);
    let (start, imported_height) = (start.unwrap_or(log.get_head()), run.ledger.totals.base_height);
    let is_head_height =
        (start.base_height..=log.get_head().base_height).contains(&imported_height);
    let mut readings = Readings::collect(run);

    let (mut settled, mut true_claims) = (start_settlement(run, log)?, HashSet::new());
    let mut releases = VecDeque::from(list_vault_payments(run.chain));
    releases.retain(|payment| payment.is_release);
    report.released_vault_count = Some(releases.len());
    for height in (1..=run.chain.get_tip_height().0).map(BaseHeight) {
        settled.settle_next_height()?;
        let (model, block) = (&settled.model, run.chain.get_block(height));
        let claims = block.iter().filter(|it| matches!(it.tag, Some(Tag::Claim { .. })));
        true_claims.extend(claims.filter(|it| model.is_true_claim(it)).map(|claim| claim.txid));
        while let Some(release) = releases.pop_front_if(|release| release.height == height) {
            report.require(
                model.is_release_owed(&release),
                format_args!(
                    "P3: vault {} was released without a settled Redeem by its payee",
                    release.vault
                ),
            );
        }
        if model.height >= imported_height {
            readings.remove_matches(model);
        }
    }
    // Forced imports follow the base tip, so a lagging head can have the same height.
    let is_forced_reading = run.ledger.totals.forced_import_count > 0 && readings.is_empty();
    let is_head_audited = is_head_height && !is_forced_reading;
    let fork_index = settled.find_fork_index();
    report.operator_loss_total = Some(sum_operator_losses(run, &settled.model));
    let mut displaced_segments = std::mem::take(&mut settled.displaced_segments);
    let mut audited = if is_head_audited {
        let imported_steps =
            &settled.model.schedule.steps[..=log.get_head().base_height.0 as usize];
        let resumption = imported_steps.iter().rposition(|step| step.is_resumption);
        drop(settled);
        readings = Readings::collect(run);
        let resumption = BaseHeight(resumption.unwrap_or(0) as u32);
        let head = execute_head(run, log, resumption, report, |model| {
            if model.segment_count >= start.segment_count {
                readings.remove_matches(model);
            }
        })?;
        displaced_segments.extend(head.displaced_segments);
        head.model
    } else {
        settled.model
    };
    readings.report_mismatches(&audited, report);
    audited.repayment_blocks.sort_unstable();
    report.repayment_p99_blocks = get_percentile(&audited.repayment_blocks, 99);
    report.repayment_max_blocks = audited.repayment_blocks.last().copied();
    Ok((build_final_state(run.evidence, audited, fork_index, displaced_segments), true_claims))
}

fn sum_operator_losses(run: &AuditedRun, settled: &Model) -> u64 {
    let operators = run.ledger.members.iter().filter(|member| member.role == Role::Operator);
    let honest = operators.filter(|member| !run.ledger.faulty_members.contains(&member.address));
    honest.map(|member| settled.sum_uncredited_payments(member.address)).sum()
}

fn start_settlement<'a>(
    run: &'a AuditedRun,
    log: &'a VerifiedLog,
) -> anyhow::Result<Settlement<'a>> {
    let path = run.evidence.directory.join(SETTLED_FORK_FILE_NAME);
    let fork: Vec<Segment> =
        if path.exists() { decode(&std::fs::read(path)?)? } else { Vec::new() };
    let mut fork = fork.into_iter();
    let read_segments = move |log_root, range: Range<u64>| {
        ensure!(
            fork.len() > 0,
            "log {log_root} has settled, but is in neither {SIDE_LOG_FILE_NAME} nor {SETTLED_FORK_FILE_NAME}"
        );
        Ok(fork.by_ref().take(range.count()).collect())
    };
    Settlement::new(run, log, Box::new(read_segments))
}

/// Calls `observe` between segments, and reports what no honest quorum would have certified.
fn execute_head<'a>(
    run: &'a AuditedRun,
    log: &'a VerifiedLog,
    resumption: BaseHeight,
    report: &mut Report,
    mut observe: impl FnMut(&Model),
) -> anyhow::Result<Settlement<'a>> {
    let mut head = start_settlement(run, log)?;
    (0..resumption.0).try_for_each(|_| head.settle_next_height())?;
    observe(&head.model);
    for [previous, header] in log.headers.array_windows() {
        while head.model.segment_count < header.segment_count {
            let (segment, is_verified) = head.read_segment()?;
            head.model.execute_segment(&segment, is_verified, run.chain.get_tip_height());
            observe(&head.model);
        }
        // A block from before the resumption was certified for another order.
        if previous.base_height < resumption {
            continue;
        }
        let (model, height) = (&head.model, header.height);
        for (position, code) in model.failures.range((previous.segment_count, 0)..) {
            report.add_violation(format!(
                "P2: side block {height} certifies the entry at {position:?}, which fails with {code}"
            ));
        }
        let expected = (model.height, model.get_committee().compute_digest());
        report.require(
            (header.base_height, header.next_committee) == expected,
            format_args!(
                "side block {height} does not have the base_height and next_committee {expected:?}"
            ),
        );
    }
    Ok(head)
}

fn build_final_state(
    evidence: &Evidence,
    model: Model,
    fork_index: Option<u64>,
    displaced_segments: BTreeSet<u64>,
) -> FinalState {
    // A request that was signed again names the same withdrawal, which is debited once.
    let mut seen_ids = HashSet::new();
    let withdrawals = evidence.list_withdrawal_requests().filter_map(|(sender, request)| {
        let (id, state) = model.find_withdrawal(sender, request)?;
        seen_ids.insert(id).then_some((request.id, state))
    });
    let accounts = evidence.accounts.iter().map(|it| (it.address, model.get_account(&it.address)));
    FinalState {
        base_height: model.height,
        accounts: accounts.collect(),
        withdrawals: BTreeMap::from_iter(withdrawals),
        segment_count: fork_index.unwrap_or(model.segment_count),
        displaced_segments,
        vault_indexes: model.get_vault_indexes().clone(),
        failures: model.failures,
        paid_fees: model.paid_fees,
        nonce_offsets: model.nonce_offsets,
        equivocators: model.equivocators,
    }
}
