//! The records that a node may keep on disk: those that only accumulate, and that no transfer reads.
//!
//! Keys are digests, so these functions tell a record's kind from its value. A hot record that looks
//! like a cold one only costs a read. The exception is a free vault, which a Redeem expects in memory.

use alloc::vec::Vec;

use borsh::BorshDeserialize;
use tovana_protocol::{Action, BaseHeight, Operation, PaymentIdentity};
use tovana_state::{Key, ReadStore};

use crate::schedule::get_block_totals_key;
use crate::storage::{CONNECTOR_USES, PAYMENT_KEYS, PAYOUTS, ROSTERS_BY_HEIGHT};
use crate::{
    Assignment, ConnectorUse, PaymentRecord, PayoutRecord, Queries, VaultRecord, WithdrawalState,
};

const ACCOUNT_BYTES: usize = 16;
/// The records of this many of the last imported blocks stay in memory.
const RECENT_HEIGHT_COUNT: u32 = 64;
/// An eviction may take only some of the listed keys, so the list ends after this many absent ones.
const MAX_GAP_KEY_COUNT: usize = 8_192;

/// Whether `value` is a payment key's record, one of a finished withdrawal, or one of a spent vault.
pub fn is_cold_record(value: &[u8]) -> bool {
    if value.len() == ACCOUNT_BYTES {
        return false;
    } else if let Some(record) = parse::<VaultRecord>(value) {
        return record.status.get_list().is_none();
    }
    // The empty records are marks, such as those of claimed vaults. Era 1 has a nonce for each withdrawal.
    matches!(value.len(), 0 | 8)
        || parse::<PaymentRecord>(value).is_some()
        || parse::<ConnectorUse>(value).is_some()
        || parse::<PayoutRecord>(value).is_some()
        || parse::<Assignment>(value).is_some()
        || parse(value).is_some_and(|state| !matches!(state, WithdrawalState::Pending(_)))
}

fn parse<T: BorshDeserialize>(value: &[u8]) -> Option<T> {
    borsh::from_slice(value).ok()
}

/// Lists the keys of the records of old base blocks that are still in memory.
pub fn list_old_block_keys(store: &impl ReadStore) -> Vec<Key> {
    let end = store.get_imported_height().0.saturating_sub(RECENT_HEIGHT_COUNT);
    let heights = (0..end).rev().map(BaseHeight);
    let keys =
        heights.flat_map(|it| [ROSTERS_BY_HEIGHT.compute_key(&it), get_block_totals_key(it)]);
    let mut gap_key_count = 0;
    let check_key = |key| {
        let is_resident = store.read_hot(&key, |_| ()).is_some();
        gap_key_count = if is_resident { 0 } else { gap_key_count + 1 };
        (gap_key_count <= MAX_GAP_KEY_COUNT).then_some(is_resident.then_some(key))
    };
    keys.map_while(check_key).flatten().collect()
}

/// Lists the keys of the cold records that `operations` read, if those exist.
pub fn list_cold_read_keys<'a>(operations: impl IntoIterator<Item = &'a Operation>) -> Vec<Key> {
    let mut keys = Vec::new();
    for operation in operations {
        let Operation::Signed(signed) = operation else { continue };
        if let Some(withdrawal) = signed.action.get_withdrawal() {
            let connector = withdrawal.connector.outpoint;
            keys.push(CONNECTOR_USES.compute_key(&(signed.sender, connector)));
            keys.push(PAYOUTS.compute_key(&connector));
        }
        if let Action::Pay(payment) = &signed.action {
            let lock = match payment.identity {
                PaymentIdentity::Locked { lock, .. } => Some(lock),
                _ => None,
            };
            let names =
                payment.identity.get_chain_link().map(|(key, _)| key).into_iter().chain(lock);
            keys.extend(names.map(|name| PAYMENT_KEYS.compute_key(&(signed.sender, name))));
        }
    }
    keys
}
