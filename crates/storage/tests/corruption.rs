//! A corrupt database never returns a wrong row, and never keeps a node down.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tovana_storage::{Database, StorageError, Table};

const ROWS: Table<u32, Vec<u8>> = Table::new("rows");

fn write_rows(database: &Database, row_count: u32, row_bytes: usize) {
    let value = vec![0xab; row_bytes];
    database
        .write(|batch| (0..row_count).try_for_each(|key| batch.put(ROWS, &key, &value)))
        .unwrap();
}

#[test]
fn a_corrupt_file_opens_with_all_rows_or_none() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("test.redb");
    write_rows(&Database::open(&path).unwrap(), 200, 20);
    let expected = Database::open(&path).unwrap().list(ROWS).unwrap();
    let original = fs::read(&path).unwrap();
    let used_offsets: Vec<_> = (0..original.len()).filter(|index| original[*index] != 0).collect();
    let (mut rng, mut reset_count) = (ChaCha8Rng::seed_from_u64(1), 0);
    for round in 0..60 {
        let mut bytes = original.clone();
        match round {
            0 => bytes.clear(),
            1..10 => bytes.truncate(rng.random_range(0..original.len())),
            _ => bytes[used_offsets[rng.random_range(0..used_offsets.len())]] ^= 1 << (round % 8),
        }
        fs::write(&path, bytes).unwrap();
        let rows = Database::open_or_reset(&path).unwrap().list(ROWS).unwrap();
        assert!(rows.is_empty() || rows == expected, "round {round}");
        reset_count += usize::from(rows.is_empty());
    }
    assert!(reset_count > 10, "{reset_count}");

    fs::write(&path, &original[..100]).unwrap();
    let error = Database::open(&path).err().unwrap();
    assert!(matches!(&error, StorageError::Corrupt { path: named, .. } if *named == path));
}

#[test]
fn a_corrupt_last_commit_before_a_kill_is_reported() {
    let directory = tempfile::tempdir().unwrap();
    let [path, copy_path] = ["test.redb", "copy.redb"].map(|name| directory.path().join(name));
    let database = Database::open(&path).unwrap();
    database.put(ROWS, &0, &vec![1]).unwrap();
    write_rows(&database, 1, 250_000);
    fs::copy(path, &copy_path).unwrap();
    flip_bit_in_each_value(&copy_path);
    assert!(matches!(Database::open(&copy_path), Err(StorageError::Corrupt { .. })));
}

fn flip_bit_in_each_value(path: &Path) {
    let file = fs::File::options().write(true).open(path).unwrap();
    let bytes = fs::read(path).unwrap();
    for (index, _) in bytes.chunks(1 << 16).enumerate().filter(|(_, it)| it[..64] == [0xab; 64]) {
        file.write_all_at(&[0xaa], (index as u64) << 16).unwrap();
    }
}

#[tokio::test]
async fn corruption_of_an_open_file_is_a_failure() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("test.redb");
    let database = Database::open(&path).unwrap();
    // More than the cache holds.
    write_rows(&database, 100, 250_000);
    flip_bit_in_each_value(&path);
    assert!(database.list(ROWS).is_err());
    assert!(database.wait_for_failure().await.contains("checksum mismatch"));
}

#[test]
fn a_row_without_a_checksum_is_readable() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("test.redb");
    let file = redb::Database::create(&path).unwrap();
    let transaction = file.begin_write().unwrap();
    let definition = redb::TableDefinition::<&[u8], &[u8]>::new("rows");
    let (key, row) = ([7, 0, 0, 0], [0, 1, 0, 0, 0, 9]);
    transaction.open_table(definition).unwrap().insert(&key[..], &row[..]).unwrap();
    transaction.commit().unwrap();
    drop(file);
    assert_eq!(Database::open(&path).unwrap().list(ROWS).unwrap(), [(7, vec![9])]);
}
