//! Imports the graphs of version 0.1.0, which kept them in a database and in other mirror tables.

use std::path::Path;

use tovana_bridge::presign::{BatchGraph, Record, Reservation};
use tovana_storage::{Database, RecordTable, Store, StoreError, Table};

use super::GraphStore;

const DATABASE_GRAPHS: Table<[u8; 4], Box<BatchGraph>> = Table::new("graphs");
const DATABASE_RANGES: Table<[u8; 4], u32> = Table::new("ranges");
const DATABASE_RESERVATION: Table<(), Reservation> = Table::new("highest_reservation");
const MIRROR_GRAPHS: RecordTable<[u8; 4], Box<BatchGraph>> = RecordTable::new("graphs");
const MIRROR_RESERVATION: RecordTable<(), Reservation> = RecordTable::new("reservation");

pub(super) fn import_database(graphs: &GraphStore, data_directory: &Path) -> anyhow::Result<()> {
    let path = data_directory.join("graphs.redb");
    if !path.try_exists()? {
        return Ok(());
    }
    let database = Database::open_or_reset(&path)?;
    for (key, _) in database.list(DATABASE_RANGES)? {
        if let Some(graph) = database.get(DATABASE_GRAPHS, &key)? {
            graphs.restore_record(&Record::Graph(graph))?;
        }
    }
    if let Some(reservation) = database.get(DATABASE_RESERVATION, &())? {
        graphs.restore_record(&Record::Reservation(reservation))?;
    }
    Ok(std::fs::remove_file(path)?)
}

pub(super) fn import_mirror(graphs: &GraphStore, store: &Store) -> Result<(), StoreError> {
    store.drain_table(MIRROR_GRAPHS, |_, graph| graphs.restore_record(&Record::Graph(graph)))?;
    store.drain_table(MIRROR_RESERVATION, |(), reservation| {
        graphs.restore_record(&Record::Reservation(reservation))
    })
}
