use std::os::unix::fs::PermissionsExt;

use tovana_storage::{
    Database, FileAccess, StorageError, Table, remove_partial_files, write_file_atomically,
};

const NAMES: Table<[u8; 4], String> = Table::new("names");
const MISTYPED_NAMES: Table<[u8; 4], bool> = Table::new("names");

#[test]
fn rows_survive_reopening_in_key_order() -> Result<(), StorageError> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("test.redb");
    let database = Database::open(&path)?;
    assert_eq!(database.list(NAMES)?, []);
    for key in [300u32, 2, 70_000] {
        database.put(NAMES, &key.to_be_bytes(), &key.to_string())?;
    }
    database.remove(NAMES, &2u32.to_be_bytes())?;
    drop(database);

    let database = Database::open(&path)?;
    let names: Vec<_> = database.list(NAMES)?.into_iter().map(|(_, name)| name).collect();
    assert_eq!(names, ["300", "70000"]);
    assert_eq!(database.list_from(NAMES, &301u32.to_be_bytes(), 5)?.len(), 1);
    Ok(())
}

#[test]
fn failed_batch_changes_nothing() -> Result<(), StorageError> {
    let directory = tempfile::tempdir().unwrap();
    let database = Database::open(&directory.path().join("test.redb"))?;
    let result = database.write(|batch| {
        batch.put(NAMES, &[0; 4], &"first".to_owned())?;
        batch.get(MISTYPED_NAMES, &[0; 4])
    });
    assert!(matches!(result, Err(StorageError::Record { table: "names", .. })));
    assert_eq!(database.get(NAMES, &[0; 4])?, None);
    Ok(())
}

#[test]
fn failed_file_write_keeps_the_private_original() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("key");
    write_file_atomically(&path, FileAccess::OwnerOnly, |file| file.write_all(b"old")).unwrap();
    let result = write_file_atomically(&path, FileAccess::OwnerOnly, |file| {
        file.write_all(b"new")?;
        Err(std::io::Error::other("disk full"))
    });
    assert!(result.is_err());
    assert_eq!(std::fs::read(&path).unwrap(), b"old");
    assert_eq!(std::fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn only_partial_files_are_removed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("snapshot");
    let list_files = || std::fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
    let mut partial_paths = Vec::new();
    write_file_atomically(&path, FileAccess::Public, |_| {
        partial_paths.extend(list_files());
        Ok(())
    })
    .unwrap();
    std::fs::write(&partial_paths[0], b"partial").unwrap();
    remove_partial_files(directory.path()).unwrap();
    assert_eq!(list_files().collect::<Vec<_>>(), [path]);
}

#[test]
fn an_interrupted_creation_leaves_nothing_and_a_finished_one_is_kept() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("database");
    let interrupt =
        |path: &_| std::fs::write(path, b"half").and(Err(std::io::Error::other("crash")));
    tovana_storage::create_atomically(&path, interrupt).unwrap_err();
    assert!(!path.exists());
    for content in ["whole", "other"] {
        tovana_storage::create_atomically(&path, |path| std::fs::write(path, content)).unwrap();
    }
    assert_eq!(std::fs::read_to_string(&path).unwrap(), "whole");
}
