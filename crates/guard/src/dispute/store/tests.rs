use tempfile::TempDir;
use tovana_dispute::setup::{ChannelSeed, Offer};
use tovana_keys::Keys;
use tovana_protocol::game::Statement;
use tovana_protocol::{BaseHeight, Digest, FormatVersion, NetworkId, Parameters, encode};
use tovana_storage::{FailureRates, MemoryDisk, MirrorConfig, Scrubber};

use super::*;
use crate::dispute::records::{Channel, ChannelKind, SeedSource};

/// Every result has the same offer. The claimant's labels, and so the Challenge, follow `label_seed`.
fn build_channel(label_seed: u8) -> (HeldChannel, Acceptance) {
    let (network_id, root) = (NetworkId([0; 32]), OutPoint { txid: Txid([0; 32]), vout: 0 });
    let [challenger, mut claimant] = [0, label_seed].map(|byte| Keys::from_seed([byte; 32]));
    claimant.claim = challenger.claim;
    let statement = Statement {
        program_root: Digest::ZERO,
        start_height: BaseHeight(0),
        start_state: Digest::ZERO,
        channel_root: root,
        claim_root: root,
    };
    let (key, seed) =
        (claimant.claim.get_output_key(), ChannelSeed::derive(&challenger, &Digest::ZERO));
    let offer = Offer::new(
        &network_id,
        &Parameters::default(),
        statement,
        key,
        &challenger.identity,
        &seed,
    )
    .unwrap();
    let (acceptance, graph) = Acceptance::sign(&offer, &claimant).unwrap();
    let channel = Channel::new(ChannelKind::Primary, offer, &graph);
    let terms = channel.build_receipt_terms(challenger.get_address());
    let signature = terms.sign(&network_id, &challenger);
    let receipt =
        ChannelReceipt { terms, challenger_signature: signature, claimant_signature: signature };
    let seed_source = SeedSource::Derived { nonce: Digest::ZERO };
    (HeldChannel { channel, claimant: terms.claimant, receipt, seed_source }, acceptance)
}

fn create_disks() -> (TempDir, Database, Store) {
    let directory = TempDir::new().unwrap();
    let database = Database::open(&directory.path().join("node.redb")).unwrap();
    (directory, database, Store::open(Arc::new(MemoryDisk::new(0)), None))
}

#[test]
fn pages_that_are_not_needed_leave_the_disk_and_the_index() {
    let ((held, acceptance), (directory, database, store)) = (build_channel(1), create_disks());
    let open_channels = || Channels::open(&database, directory.path(), &store).unwrap();
    let (channels, reject_root) = (open_channels(), held.channel.reject_root);
    channels.restore_held(held, &acceptance).unwrap();
    (0..4).for_each(|page| channels.insert_page(reject_root, RejectPage(page), &vec![]).unwrap());
    channels.retain_pages(|page| page.0 % 2 == 1).unwrap();
    for channels in [channels, open_channels()] {
        assert_eq!(channels.list_pages(reject_root), [1, 3].map(RejectPage).into());
    }
}

#[test]
fn a_held_channel_is_never_replaced_by_another_challenge() {
    let (directory, database, store) = create_disks();
    let [(held, acceptance), (other, other_acceptance)] = [1, 2].map(build_channel);
    assert_eq!(held.channel.id, other.channel.id);
    let channels = Channels::open(&database, directory.path(), &store).unwrap();
    channels.restore_held(held.clone(), &acceptance).unwrap();
    assert!(channels.restore_held(other, &other_acceptance).is_err());

    for channels in [channels, Channels::open(&database, directory.path(), &store).unwrap()] {
        assert_eq!(channels.list_held()[0].channel.challenge_txid, held.channel.challenge_txid);
        assert!(
            encode(&channels.read_acceptance(&held.channel.id).unwrap()) == encode(&acceptance)
        );
    }
}

#[test]
fn earlier_channels_and_loans_are_imported_and_a_damaged_file_yields_to_the_mirror() {
    let (held, acceptance) = build_channel(1);
    let id = held.channel.id;
    for is_damaged in [false, true] {
        let (directory, database, store) = create_disks();
        let mut bytes = encode(&(FormatVersion::V1, &acceptance));
        if is_damaged {
            bytes[1_000] ^= 1;
            store.insert(RecordTable::new("held-channels"), &id, &(&held, &acceptance)).unwrap();
        }
        std::fs::create_dir(directory.path().join("channels")).unwrap();
        std::fs::write(directory.path().join(format!("channels/{id}.acceptance")), bytes).unwrap();
        database.put(Table::new("dispute_held_channels"), &id, &held).unwrap();
        let loan = (Some(id), held.channel.offer.terms.claim_key, BaseHeight(9));
        database.put(Table::new("dispute_loans"), &Txid([1; 32]), &loan).unwrap();

        let channels = Channels::open(&database, directory.path(), &store).unwrap();
        assert!(channels.is_intact(&id) && channels.is_lent(&id));
        assert!(encode(&channels.read_acceptance(&id).unwrap()) == encode(&acceptance));
    }
}

#[test]
fn read_errors_at_a_start_neither_hide_nor_delete_a_held_channel() {
    let ((held, acceptance), (directory, database, _)) = (build_channel(1), create_disks());
    let mut failed_seeds = Vec::new();
    for seed in 0..100 {
        let [primary, mirror] = [0, 1].map(|index| MemoryDisk::new(2 * seed + index));
        let open_store = || {
            let (disk, owner) = (Arc::new(mirror.clone()), (NetworkId([0; 32]), held.claimant));
            let mirror = (seed % 2 == 0).then(|| MirrorConfig { disk, owner, is_mountable: true });
            Store::open(Arc::new(primary.clone()), mirror)
        };
        // The mirror has an earlier channel, and was away while this one was stored.
        let (store, id) = (open_store(), held.channel.id);
        store.insert(HELD, &ChannelId(Digest::ZERO), &held).unwrap();
        mirror.unmount();
        store.insert_best_effort(ACCEPTANCES, &id, &acceptance).unwrap();
        store.insert_best_effort(HELD, &id, &held).unwrap();
        mirror.mount();

        primary.set_failure_rates(FailureRates { read: 0.3, ..FailureRates::default() });
        let (restores, channels, store) = loop {
            let store = open_store();
            if let Ok(channels) = Channels::open(&database, directory.path(), &store) {
                break (store.subscribe_to_restores(), channels, store);
            }
        };

        channels.read_acceptance(&id).ok();
        channels.handle_lost_records().ok();
        primary.set_failure_rates(FailureRates::default());
        Scrubber::new(store.clone(), 0).run_tick().unwrap();
        if restores.has_changed().unwrap() {
            channels.load_records().unwrap();
        }
        if !channels.is_intact(&id) || channels.read_acceptance(&id).is_err() {
            failed_seeds.push(seed);
        }
    }
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} lose the channel");
}

#[test]
fn a_corrupt_pending_channel_is_removed_unless_the_mirror_may_have_its_acceptance() {
    let ((directory, database, _), id) = (create_disks(), ChannelId(Digest::ZERO));
    let [primary, mirror] = [0, 1].map(MemoryDisk::new);
    let (disk, owner) = (Arc::new(mirror.clone()), (NetworkId([0; 32]), Address([0; 32])));
    let config = MirrorConfig { disk, owner, is_mountable: true };
    let store = Store::open(Arc::new(primary.clone()), Some(config));
    for table in ["pending-channels", "channel-acceptances"] {
        store.insert(RecordTable::new(table), &id, &0u8).unwrap();
        let path = primary.list_files().into_iter().find(|path| path.starts_with(table)).unwrap();
        [&primary, &mirror].iter().try_for_each(|disk| disk.corrupt_file(&path)).unwrap();
    }
    let channels = Channels::open(&database, directory.path(), &store).unwrap();
    let mut scrubber = Scrubber::new(store.clone(), 0);

    mirror.unmount();
    scrubber.run_tick().unwrap();
    channels.handle_lost_records().unwrap();
    assert_eq!(store.list_keys(ACCEPTANCES).unwrap(), [id]);

    mirror.mount();
    scrubber.run_tick().unwrap();
    channels.handle_lost_records().unwrap();
    store.check_redundancy().unwrap();
    assert_eq!(store.list_keys(PENDING).unwrap(), []);
    assert_eq!(store.list_keys(ACCEPTANCES).unwrap(), []);
}

#[test]
fn loan_that_the_mirror_cannot_store_lends_nothing_also_after_the_repair() {
    let ((directory, database, _), id) = (create_disks(), ChannelId(Digest::ZERO));
    let [primary, mirror] = [0, 1].map(MemoryDisk::new);
    let (disk, owner) = (Arc::new(mirror.clone()), (NetworkId([0; 32]), Address([0; 32])));
    let store =
        Store::open(Arc::new(primary), Some(MirrorConfig { disk, owner, is_mountable: true }));
    let channels = Channels::open(&database, directory.path(), &store).unwrap();
    let loan = Loan {
        bond_txid: Txid([1; 32]),
        claim_txid: Some(Txid([2; 32])),
        channel_id: Some(id),
        refund_key: Keys::from_seed([1; 32]).payout.get_output_key(),
        expiry_height: BaseHeight(9),
    };
    for write in [1.0, 0.0] {
        mirror.set_failure_rates(FailureRates { write, ..FailureRates::default() });
        let stored = channels.get_or_insert_loan(loan.bond_txid, || Ok(loan)).unwrap();
        assert!(stored.channel_id.is_none() && !channels.is_lent(&id));
    }
}
