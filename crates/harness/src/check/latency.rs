//! Throughput and latency of the transfer load.

use std::collections::HashMap;

use super::Report;
use super::report::get_percentile;
use crate::history::{Outcome, TransferRecord};

/// Latency runs from the scheduled time, and a timeout counts with the time at which it ended. A
/// refusal is counted apart, since a quick refusal would otherwise improve the percentiles.
pub(super) fn measure_transfers(transfers: &[TransferRecord], report: &mut Report) {
    let scheduled_times = || transfers.iter().map(|transfer| transfer.scheduled_us);
    let (Some(start_us), Some(end_us)) = (scheduled_times().min(), scheduled_times().max()) else {
        return;
    };
    let (mut latencies_us, mut receipts) = (Vec::new(), Vec::new());
    for transfer in transfers {
        if !matches!(transfer.outcome, Outcome::Refused(_)) {
            latencies_us.push(get_latency_us(transfer));
        }
        if matches!(transfer.outcome, Outcome::Acknowledged(_)) {
            receipts.push((transfer.completed_us, transfer.scheduled_us));
        }
    }
    latencies_us.sort_unstable();
    receipts.sort_unstable();

    // A backlog that drains after the last request lengthens the run.
    let last_receipt_us = receipts.last().map_or(end_us, |(completed_us, _)| *completed_us);
    report.transfer_count = Some(transfers.len());
    report.offered_per_second = compute_rate(transfers.len(), end_us - start_us);
    report.acknowledged_per_second =
        compute_rate(receipts.len(), last_receipt_us.max(end_us) - start_us);
    report.timeout_count = Some(latencies_us.len() - receipts.len());
    report.refused_count = Some(transfers.len() - latencies_us.len());
    report.latency_p50_ms = get_percentile(&latencies_us, 50).map(to_milliseconds);
    report.latency_p99_ms = get_percentile(&latencies_us, 99).map(to_milliseconds);
    report.latency_max_ms = latencies_us.last().copied().map(to_milliseconds);
    report.longest_receipt_gap_ms = find_longest_gap_us(&receipts, transfers).map(to_milliseconds);
    if receipts.len() < transfers.len() {
        measure_overload(transfers, report);
    }
}

/// Says who bore the failures: the latency of each outcome, and the fate of the transfers that do
/// not involve the busiest account.
fn measure_overload(transfers: &[TransferRecord], report: &mut Report) {
    let is_acknowledged = |it: &&TransferRecord| matches!(it.outcome, Outcome::Acknowledged(_));
    let is_refused = |it: &&TransferRecord| matches!(it.outcome, Outcome::Refused(_));
    measure_subset("acknowledged", transfers.iter().filter(is_acknowledged), report);
    measure_subset("refusal", transfers.iter().filter(is_refused), report);

    let mut counts = HashMap::<_, usize>::new();
    for address in transfers.iter().flat_map(|transfer| [transfer.sender, transfer.recipient]) {
        *counts.entry(address).or_default() += 1;
    }
    let busiest = counts.into_iter().max_by_key(|&(address, count)| (count, address));
    let others = transfers.iter().filter(|transfer| {
        busiest.is_none_or(|(address, _)| ![transfer.sender, transfer.recipient].contains(&address))
    });
    report.add_measurement("without_busiest_count", others.clone().count());
    measure_subset("without_busiest_acknowledged", others.filter(is_acknowledged), report);
}

fn measure_subset<'a>(
    name: &str,
    transfers: impl Iterator<Item = &'a TransferRecord>,
    report: &mut Report,
) {
    let mut latencies_us: Vec<_> = transfers.map(get_latency_us).collect();
    latencies_us.sort_unstable();
    report.add_measurement(&format!("{name}_count"), latencies_us.len());
    for percent in [50, 99] {
        if let Some(latency_us) = get_percentile(&latencies_us, percent) {
            report.add_measurement(&format!("{name}_p{percent}_ms"), to_milliseconds(latency_us));
        }
    }
}

fn get_latency_us(transfer: &TransferRecord) -> u64 {
    transfer.completed_us.saturating_sub(transfer.scheduled_us)
}

/// Returns the longest time between two receipts, less any part before the next request was due.
fn find_longest_gap_us(receipts: &[(u64, u64)], transfers: &[TransferRecord]) -> Option<u64> {
    let mut scheduled: Vec<_> = transfers.iter().map(|transfer| transfer.scheduled_us).collect();
    scheduled.sort_unstable();
    let gaps = receipts.array_windows().map(|&[(previous_us, _), (completed_us, scheduled_us)]| {
        let next_request = scheduled.get(scheduled.partition_point(|time| *time < previous_us));
        let first_due_us = next_request.map_or(scheduled_us, |time| scheduled_us.min(*time));
        completed_us.saturating_sub(previous_us.max(first_due_us))
    });
    gaps.max()
}

fn compute_rate(count: usize, duration_us: u64) -> Option<f64> {
    (duration_us > 0).then(|| (count as f64 * 1e7 / duration_us as f64).round() / 10.0)
}

fn to_milliseconds(duration_us: u64) -> f64 {
    (duration_us as f64 / 100.0).round() / 10.0
}
