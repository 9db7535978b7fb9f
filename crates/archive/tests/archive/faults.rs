//! A corrupt, missing or slow copy gives an error or the right answer, and is reported.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::sync::mpsc;

use tovana_archive::{Archive, ArchiveError, ChunkTree, Location, Order, Scrubber, SortedRuns};

use crate::fixture::*;
use crate::s3::build_location;

/// Reads every file of `tree`.
pub fn read_log(archive: &Archive, tree: &ChunkTree) -> Result<(), ArchiveError> {
    for index in 0..tree.count_segments() {
        assert_eq!(tree.read_segment(archive, index)?, build_segment(index));
        assert_eq!(archive.read_row(tree.find_rows(archive, index)?, index)?, Some(2 * index));
        let proof = tree.prove_segment(archive, index, tree.count_segments())?;
        let root = tree.compute_root(archive, tree.count_segments())?;
        assert_eq!(proof.compute_root(build_segment(index).compute_digest()), Some(root));
    }
    Ok(())
}

pub fn scrub_tree(archive: &Archive, tree: &ChunkTree) -> Vec<Result<(), ArchiveError>> {
    let mut scrubber = Scrubber::new(archive.clone(), 7);
    let run_step = |_| scrubber.run_step(tree.count_chunks(), |it| tree.list_packs(archive, it));
    (0..tree.count_chunks()).map(run_step).collect()
}

#[test]
fn any_flipped_bit_or_truncation_is_an_error_until_the_file_is_restored() {
    let directory = tempfile::tempdir().unwrap();
    let open = || open_directories(&[directory.path()]);
    let (tree, entries) = (build_tree(&open(), 1), build_entries(0..20));
    let runs = SortedRuns::default().append_run(&open(), 0..20, &entries).unwrap();
    let read_all = |archive: &Archive| {
        let mut scan = runs.scan_subject(archive, entries[0].subject, 0..20, Order::Ascending);
        assert_eq!(scan.next().expect("a scan ends with its error")?, entries[0]);
        read_log(archive, &tree)
    };
    for path in list_files(directory.path()) {
        let bytes = fs::read(&path).unwrap();
        for index in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[index] ^= 1 << (index % 8);
            for corrupt in [&flipped, &bytes[..index]] {
                fs::write(&path, corrupt).unwrap();
                let archive = open();
                assert!(matches!(read_all(&archive), Err(ArchiveError::Read { .. })));
                archive.check_faults().unwrap_err();
            }
        }
        fs::remove_file(&path).unwrap();
        let archive = open();
        let message = read_all(&archive).unwrap_err().to_string();
        assert!(message.contains(path.file_name().unwrap().to_str().unwrap()), "{message}");
        scrub_tree(&archive, &tree).remove(0).unwrap_err();
        fs::write(&path, bytes).unwrap();
        scrub_tree(&archive, &tree).remove(0).unwrap();
        read_all(&archive).unwrap();
    }
}

#[test]
fn either_copy_serves_reads_and_refills_the_other() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let paths = directories.each_ref().map(|directory| directory.path());
    let tree = build_tree(&open_directories(&paths), 65);
    let damages: [fn(&Path); 2] =
        [|path| fs::remove_file(path).unwrap(), |path| fs::write(path, [1; 999]).unwrap()];
    for (path, damage) in paths.into_iter().zip(damages) {
        list_files(path).iter().for_each(|file| damage(file));
        read_log(&open_directories(&paths), &tree).unwrap();
        let archive = open_directories(&paths);
        let results = scrub_tree(&archive, &tree);
        assert!(results.iter().all(|result| result.is_err()), "{results:?}");
        scrub_tree(&archive, &tree).into_iter().for_each(Result::unwrap);
        read_log(&open_directories(&[path]), &tree).unwrap();
    }
}

/// A restart in the middle of a fill leaves such a copy.
#[test]
fn a_copy_that_has_half_of_the_chunks_is_noticed_within_a_few_steps() {
    const CHUNK_COUNT: u64 = 60;
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let paths = directories.each_ref().map(|directory| directory.path());
    build_tree(&open_directories(&paths[1..]), CHUNK_COUNT / 2);
    let (tree, archive) =
        (build_tree(&open_directories(&paths[..1]), CHUNK_COUNT), open_directories(&paths));
    let results = scrub_tree(&archive, &tree);
    assert!(results[..8].iter().any(Result::is_err), "{results:?}");
    scrub_tree(&archive, &tree);
    read_log(&open_directories(&paths[1..]), &tree).unwrap();
}

#[test]
fn a_missing_directory_is_not_created_and_fails_the_write() {
    let parent = tempfile::tempdir().unwrap();
    let missing = parent.path().join("unmounted");
    let archive = open_directories(&[parent.path(), &missing]);
    let result = append_chunk(&archive, &ChunkTree::new(&archive));
    assert!(
        matches!(&result, Err(ArchiveError::Write { location, .. }) if location.ends_with("unmounted"))
    );
    assert!(!missing.exists());
}

/// The server accepts connections, and never answers.
#[test]
fn a_copy_that_hangs_blocks_few_threads_and_times_out() {
    const READER_COUNT: usize = 80;
    let directory = tempfile::tempdir().unwrap();
    let tree = build_tree(&open_directories(&[directory.path()]), 1);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let hanging = build_location(listener.local_addr().unwrap(), directory.path(), "secret");
    let archive = open_archive(vec![hanging.clone()]).unwrap();
    let with_copy =
        open_archive(vec![hanging, Location::Directory(directory.path().into())]).unwrap();
    let (sender, receiver) = mpsc::channel();
    std::thread::scope(|scope| {
        for _ in 0..READER_COUNT {
            scope.spawn(|| sender.send(tree.read_segment(&archive, 0).unwrap_err()));
        }
        read_log(&with_copy, &tree).unwrap();
    });
    let errors: Vec<_> = receiver.try_iter().collect();
    assert!(matches!(errors[0], ArchiveError::Busy), "{errors:?}");
    for archive in [archive, with_copy] {
        let message = archive.check_faults().unwrap_err().to_string();
        assert!(message.contains("no response"), "{message}");
    }
}
