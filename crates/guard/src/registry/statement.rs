//! The settled committee that a watcher last signed into its lease.
//!
//! After a start, settlement executes again from a snapshot or from genesis, and a renewal cannot
//! wait for it. An old committee in the newest lease would be one that wallets accept, and the only
//! one that can appoint the watcher's successor. The base ledger has the last statement, whatever
//! happened to the disk, and so also shows that a disk is stale.

use tovana_chain::{BaseClient, ClientError, ScriptHistory, ToBitcoin as _};
use tovana_protocol::base::Tag;
use tovana_protocol::registry::{Lease, Marker, RegistryTag, Renewal};
use tovana_protocol::{Address, BaseHeight, NetworkId};
use tovana_storage::{Database, Table};

/// The height of the last renewal at which this disk had everything that the watcher had signed.
const CURRENT_HEIGHT: Table<(), BaseHeight> = Table::new("current_lease_height_v1");

/// A failed disk stops no renewal. It only counts as stale at the next start.
pub(super) fn mark_disk_current(database: &Database, height: BaseHeight) {
    if let Err(error) = database.put(CURRENT_HEIGHT, &(), &height) {
        tracing::warn!(%error, "cannot store the height of the lease");
    }
}

pub(super) fn precedes_lease(database: &Database, lease: &Lease) -> bool {
    database.get(CURRENT_HEIGHT, &()).ok().flatten() < Some(lease.height)
}

/// Anyone can replay an old renewal, so the search ends only at a block before the newest lease.
pub(super) async fn fetch_last_lease(
    base: &BaseClient,
    network_id: &NetworkId,
    watcher: Address,
) -> Result<Option<Lease>, ClientError> {
    let marker = Marker::Renewals(watcher).to_output(network_id).to_bitcoin();
    let (mut history, mut newest) =
        (ScriptHistory::new(&marker.script_pubkey, None), None::<Lease>);
    while let Some(entry) = history.read_entry(base).await?
        && newest.is_none_or(|lease| entry.height >= lease.height)
    {
        if let Some(output) = entry.outputs.last()
            && let Some(Tag::Registry(tag)) = Tag::from_script(output.script_pubkey.as_bytes())
            && let RegistryTag::Renewal(Renewal { lease, signature, .. }) = *tag
            && newest.is_none_or(|newest| lease.height > newest.height)
            && watcher.verify_signature(&lease.compute_signed_digest(network_id).0, &signature)
        {
            newest = Some(lease);
        }
    }
    Ok(newest)
}

#[cfg(test)]
mod tests {
    use tovana_base::{BaseConfig, BaseNode};
    use tovana_chain::{Keys, ToProtocol as _};
    use tovana_protocol::base::{SEQUENCE_FINAL, Transaction, TxIn, TxOut};
    use tovana_protocol::registry::SettledCommittee;
    use tovana_protocol::{Amount, Digest, SideHeight};

    use super::*;

    #[test]
    fn disk_is_stale_unless_it_has_the_last_lease() {
        let directory = tempfile::tempdir().unwrap();
        let database = Database::open(&directory.path().join("node.redb")).unwrap();
        let settled = SettledCommittee { side_height: SideHeight(0), committee: Digest::ZERO };
        let lease = Lease { height: BaseHeight(60), settled, is_terminated: false };
        assert!(precedes_lease(&database, &lease));
        for (height, expected) in [(30, true), (60, false), (90, false)] {
            mark_disk_current(&database, BaseHeight(height));
            assert_eq!(precedes_lease(&database, &lease), expected, "height {height}");
        }
    }

    #[tokio::test]
    async fn watcher_with_an_empty_disk_finds_its_last_statement_behind_replays_and_forgeries() {
        let (keys, network_id) = (Keys::from_seed([1; 32]), NetworkId([0; 32]));
        let coin = TxOut::to_key(keys.payout.get_output_key(), Amount(100_000)).to_bitcoin();
        let node = BaseNode::start(BaseConfig::for_test(vec![coin.clone(); 4])).await.unwrap();
        let base = BaseClient::new(&node.get_url());
        let sign_lease = |height: u32, signer: &Keys| {
            let settled = SettledCommittee {
                side_height: SideHeight(height.into()),
                committee: Digest::ZERO,
            };
            let lease = Lease { height: BaseHeight(height), settled, is_terminated: false };
            let signature = signer.identity.sign_digest(&lease.compute_signed_digest(&network_id));
            RegistryTag::Renewal(Renewal { watcher: keys.get_address(), lease, signature })
        };
        let renewals = [(1, &keys), (2, &keys), (1, &keys), (4, &Keys::from_seed([2; 32]))];
        let coins = base.list_coins(&coin.script_pubkey).await.unwrap();
        let mut side_heights = Vec::new();
        for ((height, signer), input) in renewals.into_iter().zip(coins) {
            let inputs = vec![TxIn::new(input.outpoint.to_protocol(), SEQUENCE_FINAL)];
            let outputs = sign_lease(height, signer).into_outputs(&network_id, Amount::ZERO);
            let mut transaction = Transaction::new(inputs, outputs.into()).to_bitcoin();
            keys.payout.sign_input(&mut transaction, 0, std::slice::from_ref(&coin));
            base.broadcast(&transaction).await.unwrap();
            node.get_admin().mine_blocks(1).await.unwrap();
            let statement = fetch_last_lease(&base, &network_id, keys.get_address()).await;
            side_heights.extend(statement.unwrap().map(|it| it.settled.side_height.0));
        }
        assert_eq!(side_heights, [1, 2, 2, 2]);
    }
}
