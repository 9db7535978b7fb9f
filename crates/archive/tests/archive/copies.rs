//! A verifier reports a complete archive only if each copy alone has every file.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use tovana_archive::{
    Archive, ArchiveError, ChunkTree, Config, Location, Order, SortedRuns, Verifier,
};
use tovana_protocol::NetworkId;

use crate::faults::read_log;
use crate::fixture::*;

/// A data directory, a mirror and three volumes.
struct Node {
    root: TempDir,
    archive: Archive,
    verifier: Verifier,
    tree: ChunkTree,
    copies: Vec<PathBuf>,
    start_count: u64,
}

fn open_node_archive(root: &Path, tables: &[&str]) -> Archive {
    let locations = tables.iter().map(|name| Location::Directory(root.join(name))).collect();
    let config = Config { locations, chunk_segments: CHUNK_SEGMENTS, ..Config::default() };
    Archive::open(&config, NetworkId([1; 32]), &root.join("data"), Some(&root.join("mirror")))
        .unwrap()
}

fn replace_directory(source: Option<&Path>, target: &Path) {
    fs::remove_dir_all(target).ok();
    fs::create_dir(target).unwrap();
    let Some(source) = source else { return };
    for file in list_files(source) {
        let path = target.join(file.strip_prefix(source).unwrap());
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::copy(file, path).unwrap();
    }
}

impl Node {
    fn new(tables: &[&str], chunk_count: u64) -> Self {
        let root = TempDir::new().unwrap();
        for name in ["data", "mirror", "a", "b", "c"] {
            fs::create_dir(root.path().join(name)).unwrap();
        }
        let archive = open_node_archive(root.path(), tables);
        let (tree, verifier) =
            (build_tree(&archive, chunk_count), Verifier::open(archive.clone(), "log", 0));
        let mut node = Self { root, archive, verifier, tree, copies: Vec::new(), start_count: 0 };
        node.restart(tables);
        node
    }

    fn restart(&mut self, tables: &[&str]) {
        self.start_count += 1;
        self.archive = open_node_archive(self.root.path(), tables);
        self.verifier = Verifier::open(self.archive.clone(), "log", self.start_count << 32);
        let names = match tables {
            [] => vec!["data/archive", "mirror/archive"],
            [table] => vec![*table, "mirror/archive"],
            _ => tables.to_vec(),
        };
        self.copies = names.iter().map(|name| self.root.path().join(name)).collect();
    }

    fn run_step(&mut self) -> Result<bool, ArchiveError> {
        let (tree, archive) = (self.tree.clone(), self.archive.clone());
        self.verifier.run_step(tree.count_chunks(), move |index| tree.list_packs(&archive, index))
    }

    /// Returns the number of steps until the verifier has reported a complete archive.
    #[track_caller]
    fn assert_completes(&mut self) -> usize {
        let step_count = (1..10).find(|_| matches!(self.run_step(), Ok(true))).unwrap();
        for copy in &self.copies {
            read_log(&open_directories(&[copy]), &self.tree).unwrap();
        }
        step_count
    }
}

#[test]
fn each_copy_is_complete_whenever_the_verifier_says_so() {
    for seed in 0..3 {
        let (mut rng, mut tables) = (ChaCha8Rng::seed_from_u64(seed), &["a", "b"][..]);
        let mut node = Node::new(tables, 3);
        let backup = node.root.path().join("backup");
        for _ in 0..12 {
            node.assert_completes();
            let copy = node.copies[rng.random_range(0..node.copies.len())].clone();
            replace_directory(Some(&copy), &backup);
            for _ in 0..rng.random_range(0..3) {
                node.tree = append_chunk(&node.archive, &node.tree).unwrap();
            }
            node.assert_completes();
            match rng.random_range(0..4) {
                0 => replace_directory(None, &copy),
                1 => replace_directory(Some(&backup), &copy),
                2 => {
                    let lists: [&[&str]; 4] = [&["a"], &["a", "b"], &["c", "a"], &["a", "b", "c"]];
                    tables = lists[rng.random_range(0..lists.len())];
                    node.restart(tables);
                }
                _ => {
                    node.archive.set_mirror_writable(false);
                    node.tree = append_chunk(&node.archive, &node.tree).unwrap();
                    assert_eq!(node.run_step().unwrap(), tables.len() > 1);
                    node.archive.set_mirror_writable(true);
                }
            }
            // The newest chunk is then in every copy, as it is on a busy node.
            node.tree = append_chunk(&node.archive, &node.tree).unwrap();
            if rng.random() {
                node.restart(tables);
            }
        }
    }
}

#[test]
fn a_restart_or_a_second_loss_during_a_fill_starts_it_again() {
    let mut node = Node::new(&["a"], 140);
    node.assert_completes();
    node.restart(&["a", "b"]);
    for interruption in 0..2 {
        while node.run_step().is_ok_and(|is_complete| !is_complete) {}
        assert!(node.verifier.is_in_pass());
        replace_directory(None, &node.copies[1]);
        if interruption == 0 {
            node.restart(&["a", "b"]);
        }
    }
    node.assert_completes();
}

#[test]
fn a_restart_after_a_pass_needs_one_request_to_each_copy() {
    let mut node = Node::new(&["a", "b"], 70);
    node.assert_completes();
    node.restart(&["a", "b"]);
    node.archive.limit_requests(1);
    assert!(node.run_step().unwrap());
}

#[test]
fn the_first_tables_are_served_and_filled_from_the_default_archive() {
    for (tables, lost_name) in [(&["a"][..], "mirror"), (&["a", "b"], "data")] {
        let mut node = Node::new(&[], 5);
        replace_directory(None, &node.root.path().join(lost_name));
        node.restart(tables);
        read_log(&node.archive, &node.tree).unwrap();
        node.assert_completes();
    }
}

#[test]
fn a_file_that_no_location_has_stops_a_pass_unless_its_owner_recomputes_it() {
    let mut node = Node::new(&["a", "b"], 2);
    node.copies.iter().for_each(|copy| replace_directory(None, copy));
    assert!(node.run_step().unwrap_err().is_absent());
    // A volume that is not mounted may have the file.
    fs::remove_dir(node.root.path().join("mirror")).unwrap();
    assert!(!node.run_step().unwrap_err().is_absent());
    fs::create_dir(node.root.path().join("mirror")).unwrap();
    node.verifier = Verifier::open(node.archive.clone(), "log", 9).skip_absent_files();
    assert!(node.run_step().unwrap());
    assert!(node.archive.remove_absent_faults());
    node.archive.check_faults().unwrap();
}

/// Opening a named pipe blocks its thread for good, as a hung volume does.
#[test]
fn a_hung_directory_takes_no_threads_from_another_copy() {
    const RUN_COUNT: u64 = 16;
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let paths = directories.each_ref().map(TempDir::path);
    let append_run = |runs: SortedRuns, index| {
        let positions = index * 100..(index + 1) * 100;
        let entries = build_entries(positions.clone());
        runs.append_run(&open_directories(&paths), positions, &entries).unwrap()
    };
    let runs = (0..RUN_COUNT).fold(SortedRuns::default(), append_run);
    let files = list_files(paths[0]);
    files.iter().for_each(|file| fs::remove_file(file).unwrap());
    assert!(Command::new("mkfifo").args(files).status().unwrap().success());
    let archive = open_directories(&paths);
    std::thread::scope(|scope| {
        for _ in 0..48 {
            scope.spawn(|| {
                let scan = runs.scan_subject(&archive, 0, 0..RUN_COUNT * 100, Order::Ascending);
                assert!(!scan.collect::<Result<Vec<_>, _>>().unwrap().is_empty());
            });
        }
    });
}
