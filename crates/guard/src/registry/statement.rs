//! The settled committee that a watcher signs into its lease.
//!
//! After a start, settlement executes again from a snapshot, and a renewal cannot wait for it. An
//! old committee in the newest lease would be the one that wallets accept, and the only one that
//! can appoint the watcher's successor.

use tokio::task::block_in_place;
use tovana_protocol::registry::SettledCommittee;
use tovana_storage::{Database, Table};

const NEWEST_STATEMENT: Table<(), SettledCommittee> = Table::new("settled_committee_v1");

/// Returns the newest of `current` and those of earlier calls. A failed disk stops no renewal.
pub(super) fn select_newest(database: &Database, current: SettledCommittee) -> SettledCommittee {
    block_in_place(|| match database.get(NEWEST_STATEMENT, &()) {
        Ok(Some(stored)) if stored.side_height >= current.side_height => stored,
        _ => {
            if let Err(error) = database.put(NEWEST_STATEMENT, &(), &current) {
                tracing::warn!(%error, "cannot store the settled committee of the lease");
            }
            current
        }
    })
}

#[cfg(test)]
mod tests {
    use tovana_protocol::{Digest, SideHeight};

    use super::*;

    #[test]
    fn restarted_watcher_signs_no_older_committee() {
        let directory = tempfile::tempdir().unwrap();
        let signed_heights = [50, 0, 70, 60].map(|height: u8| {
            let database = Database::open(&directory.path().join("node.redb")).unwrap();
            let (side_height, committee) = (SideHeight(height.into()), Digest([height; 32]));
            select_newest(&database, SettledCommittee { side_height, committee }).side_height.0
        });
        assert_eq!(signed_heights, [50, 50, 70, 70]);
    }
}
