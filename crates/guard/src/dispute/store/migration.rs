//! Moves into the store what earlier versions kept in the node's database and in plain files.
//! Each source is removed only after its record is stored, so an interrupted run resumes.

use std::path::Path;

use anyhow::ensure;
use rayon::prelude::*;
use tovana_dispute::setup::{Acceptance, ChannelId};
use tovana_protocol::base::{OutputKey, Txid};
use tovana_protocol::{BaseHeight, FormatVersion, decode};
use tovana_storage::{Database, RecordTable, Store, StoreError, Table};

use super::{ACCEPTANCES, ACCEPTED, HELD, LOANS};
use crate::dispute::borrower::BONDS;
use crate::dispute::loan::Loan;
use crate::dispute::prefetcher::{PAGES, SINGLES};
use crate::dispute::records::HeldChannel;

const OLD_HELD: Table<ChannelId, HeldChannel> = Table::new("dispute_held_channels");
const OLD_MIRRORED_HELD: RecordTable<ChannelId, (HeldChannel, Acceptance)> =
    RecordTable::new("held-channels");
const OLD_LOANS: Table<Txid, (Option<ChannelId>, OutputKey, BaseHeight)> =
    Table::new("dispute_loans");

pub fn import_database(database: &Database, directory: &Path, store: &Store) -> anyhow::Result<()> {
    for (bond_txid, (channel_id, refund_key, expiry_height)) in database.list(OLD_LOANS)? {
        let loan = Loan { bond_txid, claim_txid: None, channel_id, refund_key, expiry_height };
        store.insert_best_effort(LOANS, &bond_txid, &loan).or_else(StoreError::ignore_conflict)?;
        database.remove(OLD_LOANS, &bond_txid)?;
    }
    store.import_table(database, Table::new("dispute_accepted_channels"), ACCEPTED)?;
    store.import_table(database, Table::new("dispute_reject_pages"), PAGES)?;
    store.import_table(database, Table::new("dispute_reject_singles"), SINGLES)?;
    store.import_table(database, Table::new("dispute_bonds"), BONDS)?;

    database.list(OLD_HELD)?.into_par_iter().try_for_each(|(id, held)| {
        let path = directory.join(format!("{id}.acceptance"));
        match read_acceptance(&path, &held) {
            Ok(acceptance) => insert_channel(store, &held, &acceptance)?,
            Err(_) if matches!(store.get(HELD, &id), Ok(Some(_))) => {}
            Err(error) => {
                let path = path.display();
                tracing::error!("only the mirror or a peer can restore {path}: {error:#}");
                return Ok(());
            }
        }
        database.remove(OLD_HELD, &id)?;
        // A file that remains only takes space.
        let _ = std::fs::remove_file(path);
        Ok(())
    })
}

/// A failure stops no other channel, and the next restore repeats the conversion.
pub fn convert_mirrored_channels(store: &Store) {
    let result = store.drain_table(OLD_MIRRORED_HELD, |_, (held, acceptance)| {
        insert_channel(store, &held, &acceptance)
    });
    if let Err(error) = result {
        tracing::warn!(%error, "cannot convert the mirror's channels");
    }
}

/// The file has no checksum, so the Challenge that it compiles to stands in for one.
fn read_acceptance(path: &Path, held: &HeldChannel) -> anyhow::Result<Acceptance> {
    let (FormatVersion::V1, acceptance): (_, Acceptance) = decode(&std::fs::read(path)?)?;
    let actual = acceptance.verify(&held.channel.offer)?.get_challenge_txid();
    let expected = held.channel.challenge_txid;
    ensure!(actual == expected, "it gives Challenge {actual}; expected {expected}");
    Ok(acceptance)
}

fn insert_channel(
    store: &Store,
    held: &HeldChannel,
    acceptance: &Acceptance,
) -> Result<(), StoreError> {
    (store.insert_best_effort(ACCEPTANCES, &held.channel.id, acceptance))
        .and_then(|()| store.insert_best_effort(HELD, &held.channel.id, held))
        .or_else(StoreError::ignore_conflict)
}
