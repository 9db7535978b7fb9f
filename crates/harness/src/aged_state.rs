//! Makes years of cold records in minutes, and adds them to a genesis state.
//!
//! Independent ledgers in memory run the real rules, without verifying signatures. Only their keys,
//! finished withdrawals and spent vaults are kept, so the state owes nothing more than before.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, BufRead as _, BufReader, BufWriter, Seek as _, Write as _};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize as _, BorshSerialize as _};
use parking_lot::Mutex;
use rayon::prelude::*;
use tovana_ledger::testkit::{Actor, TestChain, TestNetwork};
use tovana_ledger::{
    Host, Ledger, Origin, Queries, VaultStatus, WithdrawalId, WithdrawalState, is_cold_record,
    list_cold_read_keys,
};
use tovana_node::genesis::{BALANCES_FILE_NAME, build_genesis_loader};
use tovana_protocol::base::{OutPoint, Transaction, TransactionPosition, Txid};
use tovana_protocol::graph::VAULT_INDEX_COUNT;
use tovana_protocol::{
    Action, Address, Amount, BaseHeight, DepositPurpose, Digest, Domain, Era, Genesis,
    MAX_REDEEM_VAULTS, Operation, Parameters, Payment, PaymentIdentity, PaymentKind, Signature,
    SignedAction, VaultIndex,
};
use tovana_replica::GenesisLoader;
use tovana_state::{ColdPolicy, ColdStore, Key, Overlay, ReadStore, Store, Tree};
use tovana_storage::{FileAccess, write_file_atomically};

/// The specification with which a node starts from the aged state.
pub const AGED_GENESIS: &str = "aged-genesis";
const STATE_FILE_NAME: &str = "aged-state.snapshot";
/// Each shard is one ledger, with this many keys, withdrawals and vaults.
pub const SHARD_KEY_COUNT: u64 = 4_750;
pub const SHARD_WITHDRAWAL_COUNT: u64 = 200;
pub const SHARD_VAULT_COUNT: u32 = 50;
pub const SHARD_RECORD_COUNT: u64 =
    SHARD_KEY_COUNT + SHARD_WITHDRAWAL_COUNT + SHARD_VAULT_COUNT as u64;
/// The records pass through one file for each range of keys, so that they reach the tree in order.
const PARTITION_COUNT: usize = 64;
const OPERATOR: Actor = Actor::Operator(0);
const VAULT_AMOUNT: Amount = Amount(100_000_000);

/// Accepts every signature.
struct GeneratorHost<'a>(&'a mut TestChain);

/// Remembers the key of the last read.
struct KeyRecorder<'a>(&'a Tree, Cell<Key>);

/// The keys and withdrawals of a shard are those of one sender. Each has the index of its nonce.
pub fn derive_sender(shard_index: u32) -> Address {
    Address(Digest::hash_value(Domain::IdempotencyKey, &shard_index).0)
}

pub fn derive_payment_key(nonce: u64) -> Digest {
    Digest::hash_value(Domain::IdempotencyKey, &nonce)
}

/// Far above the indexes that the network will use.
pub fn list_vault_indexes(shard_index: u32) -> Range<u32> {
    let start = VAULT_INDEX_COUNT / 2 + shard_index * SHARD_VAULT_COUNT;
    start..start + SHARD_VAULT_COUNT
}

/// Returns a loader of the state that [`write_aged_state`] has written beside `balances_file`.
pub fn build_aged_loader(balances_file: &Path) -> GenesisLoader {
    let path = balances_file.with_file_name(STATE_FILE_NAME);
    Arc::new(move |related| {
        related.read_related_snapshot(BufReader::new(File::open(&path)?)).map_err(io::Error::other)
    })
}

/// Adds a snapshot of the genesis state, with the records of `shard_count` shards, to the files of
/// `genesis` in `genesis_directory`.
pub fn write_aged_state(
    genesis: &Genesis,
    genesis_directory: &Path,
    shard_count: u32,
) -> anyhow::Result<()> {
    let directory = tempfile::tempdir_in(genesis_directory)?;
    let create_partition = |_| Ok(Mutex::new(BufWriter::new(tempfile::tempfile_in(&directory)?)));
    let partitions =
        (0..PARTITION_COUNT).map(create_partition).collect::<anyhow::Result<Vec<_>>>()?;
    let mut template = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 1, 1);
    template.fund_genesis();
    (0..shard_count).into_par_iter().try_for_each(|shard_index| {
        for record in run_shard(template.clone(), shard_index)? {
            let partition = &partitions[usize::from(record.0.0[0]) * PARTITION_COUNT / 256];
            record.serialize(&mut *partition.lock())?;
        }
        anyhow::Ok(())
    })?;

    let policy = ColdPolicy::new(is_cold_record, |_| Vec::new());
    let load_state =
        build_genesis_loader(genesis.clone().into(), genesis_directory.join(BALANCES_FILE_NAME));
    let mut tree = load_state(&Tree::default())?
        .with_cold_store(&ColdStore::open(directory.path().join("cold"), policy)?);
    for partition in partitions {
        tree = insert_records(tree, partition.into_inner())?;
        tree.evict_cold_records()?;
    }
    let path = genesis_directory.join(STATE_FILE_NAME);
    Ok(write_file_atomically(&path, FileAccess::Public, |file| tree.write_snapshot(file))?)
}

fn insert_records(tree: Tree, mut partition: BufWriter<File>) -> anyhow::Result<Tree> {
    partition.flush()?;
    let (mut reader, mut overlay) = (BufReader::new(partition.into_inner()?), Overlay::new(tree));
    reader.rewind()?;
    while !reader.fill_buf()?.is_empty() {
        let (key, value) = <(Key, Vec<u8>)>::deserialize_reader(&mut reader)?;
        overlay.set(key, &value);
    }
    Ok(overlay.into_tree())
}

/// Deposits, pays, withdraws, fronts and releases. Returns the entries that this leaves for good.
fn run_shard(mut network: TestNetwork, shard_index: u32) -> anyhow::Result<Vec<(Key, Vec<u8>)>> {
    let sender = derive_sender(shard_index);
    let (mut vaults, mut deposits, mut registrations) = (Vec::new(), Vec::new(), Vec::new());
    for index in list_vault_indexes(shard_index) {
        let (mut vault, deposit) =
            network.build_deposit(sender, VAULT_AMOUNT, DepositPurpose::Balance);
        vault.index = VaultIndex(index);
        let signers = network.list_seated_actors();
        registrations.push(network.certify_vault(&vault, &signers, network.get_height()));
        vaults.push(vault);
        deposits.push(deposit);
    }
    execute_operations(&mut network, &registrations)?;
    network.mine_block(deposits);

    let Operation::Signed(signed) =
        network.sign_action(OPERATOR, Action::Redeem { vault_indexes: Vec::new() })
    else {
        unreachable!("an action is a signed operation")
    };
    let build_operation =
        |sender, nonce, action| Operation::from(SignedAction { sender, nonce, action, ..signed });
    let (template, _) = network.build_withdrawal(Actor::User(0), Amount(10_000));
    let build_withdrawal = |vout| {
        let mut withdrawal = template.clone();
        withdrawal.connector.outpoint = OutPoint { txid: Txid(sender.0), vout };
        withdrawal
    };
    let withdrawals: Vec<_> = (0..SHARD_WITHDRAWAL_COUNT as u32).map(build_withdrawal).collect();
    let build_payment = |nonce: u64| {
        let kind = match withdrawals.get(nonce as usize) {
            Some(withdrawal) => PaymentKind::Withdraw(withdrawal.clone().into()),
            None => PaymentKind::Transfer { recipient: OPERATOR.get_address(), amount: Amount(1) },
        };
        let identity = PaymentIdentity::from_key(derive_payment_key(nonce));
        let payment = Payment { identity, reference: String::new(), kind };
        build_operation(sender, nonce, Action::Pay(payment.into()))
    };
    let payments: Vec<_> = (0..SHARD_KEY_COUNT).map(build_payment).collect();
    execute_operations(&mut network, &payments)?;

    let amount = Amount(VAULT_AMOUNT.0 * u64::from(SHARD_VAULT_COUNT));
    network.deposit(OPERATOR, amount);
    const _: () = assert!(SHARD_VAULT_COUNT as usize <= MAX_REDEEM_VAULTS);
    let vault_indexes = vaults.iter().map(|vault| vault.index).collect();
    network.execute_action(OPERATOR, Action::Redeem { vault_indexes })?;
    let block = vec![
        network.build_payout(OPERATOR, &withdrawals),
        network.build_release(OPERATOR, &vaults),
    ];
    network.mine_block(block);

    let (mut keys, recorder) =
        (list_cold_read_keys(&payments), KeyRecorder(&network.state, Cell::default()));
    for nonce in 0..SHARD_WITHDRAWAL_COUNT {
        let state = recorder.get_withdrawal(&WithdrawalId { sender, nonce });
        ensure!(matches!(state, Some(WithdrawalState::Paid { .. })), "a withdrawal is {state:?}");
        keys.push(recorder.1.get());
    }
    for vault in &vaults {
        let status = recorder.get_vault(vault.index).map(|record| record.status);
        ensure!(matches!(status, Some(VaultStatus::Repaid { .. })), "a vault is {status:?}");
        keys.push(recorder.1.get());
    }
    let read_entry = |key| Some((key, network.state.read(&key, <[u8]>::to_vec)?));
    keys.into_iter().map(read_entry).collect::<Option<_>>().context("a record is missing")
}

fn execute_operations(network: &mut TestNetwork, operations: &[Operation]) -> anyhow::Result<()> {
    let (mut overlay, mut host) =
        (Overlay::new(network.state.clone()), GeneratorHost(&mut network.chain));
    let mut ledger = Ledger::new(&network.config, &mut overlay, &mut host);
    let origin = Origin::Segment(network.quorum.header.segment_count);
    operations.iter().try_for_each(|operation| ledger.execute_operation(origin, operation))?;
    network.state = overlay.into_tree();
    Ok(())
}

impl Host for GeneratorHost<'_> {
    fn count_transactions(&mut self, height: BaseHeight) -> u32 {
        self.0.count_transactions(height)
    }

    fn read_transaction(&mut self, position: TransactionPosition) -> Option<Transaction> {
        self.0.read_transaction(position)
    }

    fn verify_signature(&mut self, _: &Address, _: &[u8], _: &Signature) -> bool {
        true
    }
}

impl ReadStore for KeyRecorder<'_> {
    fn read<T>(&self, key: &Key, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        self.1.set(*key);
        self.0.read(key, read)
    }
}
