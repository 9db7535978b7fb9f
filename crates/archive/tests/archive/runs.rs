//! Scans of sorted runs agree with a sorted list, at every step of their merges.

use std::ops::Range;
use std::path::Path;

use tovana_archive::{Archive, IndexEntry, Order, SortedRuns};

use crate::fixture::*;

#[track_caller]
pub fn assert_scans(archive: &Archive, runs: &SortedRuns, entries: &[IndexEntry]) {
    let end = entries.len() as u64;
    let ranges: [Range<u64>; 4] = [0..u64::MAX, end / 3..end * 9 / 10, end / 2..end / 2, 0..0];
    for subject in [0, 1, 7 << 80, 499 << 80, u128::MAX] {
        let mut all: Vec<_> = entries.iter().filter(|it| it.subject == subject).copied().collect();
        all.sort_unstable();
        for range in &ranges {
            let mut expected = all.clone();
            expected.retain(|entry| range.contains(&entry.position));
            for order in [Order::Ascending, Order::Descending] {
                let scan = runs.scan_subject(archive, subject, range.clone(), order);
                let actual: Vec<_> = scan.collect::<Result<_, _>>().unwrap();
                assert!(actual == expected, "subject {subject} in {range:?}, {order:?}");
                expected.reverse();
            }
        }
    }
}

#[track_caller]
fn assert_only_live_files(directory: &Path, runs: &SortedRuns) {
    let archive = open_directories(&[directory]);
    let packs = (0..).map_while(|index| runs.find_pack(&archive, index).unwrap());
    assert_eq!(
        packs.inspect(|id| assert!(!archive.scrub_pack(*id).unwrap())).count() as u64,
        runs.count_packs()
    );
    assert_eq!(list_files(directory).len() as u64, runs.count_packs());
}

/// The merged run has two packs, and new runs arrive between its steps.
#[test]
fn a_merge_of_several_steps_keeps_every_entry() {
    const RUN_ENTRIES: u64 = 70_000;
    let directory = tempfile::tempdir().unwrap();
    let archive = open_directories(&[directory.path()]);
    let (mut runs, mut entries) = (SortedRuns::default(), Vec::new());
    for index in 0..10 {
        let positions = index * RUN_ENTRIES..(index + 1) * RUN_ENTRIES;
        let new_entries = build_entries(positions.clone());
        runs = runs.append_run(&archive, positions, &new_entries).unwrap();
        entries.extend(new_entries);
        runs = advance_runs(&archive, &runs).unwrap().unwrap_or(runs);
        assert_scans(&archive, &runs, &entries);
    }
    while let Some(next) = advance_runs(&archive, &runs).unwrap() {
        runs = next;
    }
    assert_eq!(runs.count_packs(), 3 + 2 * 2);
    assert_only_live_files(directory.path(), &runs);
    assert_scans(&open_directories(&[directory.path()]), &runs, &entries);
}

/// Seven of each eight runs are empty, so a merged run has the same blocks as one of its inputs.
#[test]
fn the_number_of_runs_grows_with_the_logarithm_of_the_history() {
    let directory = tempfile::tempdir().unwrap();
    let archive = open_directories(&[directory.path()]);
    let (mut runs, mut entries) = (SortedRuns::default(), Vec::new());
    for index in 0..64 + 8 {
        let positions = index * 10..(index + 1) * 10;
        let new_entries =
            if index % 8 == 0 { build_entries(positions.clone()) } else { Vec::new() };
        runs = runs.append_run(&archive, positions, &new_entries).unwrap();
        entries.extend(new_entries);
        while let Some(next) = advance_runs(&archive, &runs).unwrap() {
            runs = next;
        }
    }
    assert_eq!(runs.count_packs(), 2 * 2);
    assert_only_live_files(directory.path(), &runs);
    assert_scans(&open_directories(&[directory.path()]), &runs, &entries);
}

#[test]
fn a_kill_at_any_request_of_a_merge_loses_no_entry_and_leaves_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let open = || open_directories(&[directory.path()]);
    let (mut runs, mut entries, mut kill_count) = (SortedRuns::default(), Vec::new(), 0);
    for positions in (0..8).map(|index| index * 100..(index + 1) * 100) {
        entries.extend(build_entries(positions.clone()));
        runs = runs.append_run(&open(), positions.clone(), &build_entries(positions)).unwrap();
    }
    let mut request_count = 0;
    loop {
        let archive = open();
        archive.limit_requests(request_count);
        match advance_runs(&archive, &runs) {
            Ok(None) => break,
            // The process dies once more, before it has stored the result.
            Ok(Some(_)) => {
                (runs, request_count) = (advance_runs(&open(), &runs).unwrap().unwrap(), 0)
            }
            Err(_) => (request_count, kill_count) = (request_count + 1, kill_count + 1),
        }
        assert_scans(&open(), &runs, &entries);
    }
    assert!(kill_count > 50, "{kill_count}");
    assert_only_live_files(directory.path(), &runs);
}
