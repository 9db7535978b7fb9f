//! The challenger's own copies of labels.

use tovana_dispute::AssertLabels;
use tovana_dispute::setup::ChannelId;
use tovana_protocol::{BaseHeight, Digest};
use tovana_storage::{RecordTable, Store, StoreError};

use super::StoreLabels;

/// By channel, digest, and the height by which the game must have ended.
const LABELS: RecordTable<(ChannelId, Digest, BaseHeight), AssertLabels> =
    RecordTable::new("labels");
/// In a mirror of version 0.1.0.
const LABEL_LISTS: RecordTable<ChannelId, Vec<AssertLabels>> = RecordTable::new("assert-labels");

/// Succeeds once every copy has the labels. Also removes those that are final or have expired.
pub fn insert_labels(
    store: &Store,
    StoreLabels { channel, labels, final_digests }: &StoreLabels,
    tip_height: BaseHeight,
    expiry_height: BaseHeight,
) -> Result<(), StoreError> {
    store.insert(LABELS, &(*channel, labels.compute_digest(), expiry_height), labels)?;
    (store.list_keys(LABELS)?.iter())
        .filter(|(id, digest, expiry_height)| {
            *expiry_height < tip_height || (id == channel && final_digests.contains(digest))
        })
        .try_for_each(|key| store.remove(LABELS, key))
}

/// Skips what it cannot read, which the store reports. `expiry_height` applies to converted labels.
pub fn read_labels(
    store: &Store,
    channel: ChannelId,
    expiry_height: BaseHeight,
) -> Vec<AssertLabels> {
    let convert = |channel: &ChannelId, list: Vec<AssertLabels>| {
        list.iter().try_for_each(|labels| {
            let key = (*channel, labels.compute_digest(), expiry_height);
            store.insert_best_effort(LABELS, &key, labels)
        })
    };
    if let Err(error) = store.drain_table(LABEL_LISTS, convert) {
        tracing::warn!("cannot convert the mirror's labels: {error}");
    }
    let keys = store.list_keys(LABELS).unwrap_or_default();
    keys.iter()
        .filter(|key| key.0 == channel)
        .filter_map(|key| store.get(LABELS, key).ok()?)
        .collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tovana_storage::MemoryDisk;

    use super::super::tests::build_request;
    use super::*;

    #[test]
    fn converted_and_new_labels_are_kept_until_they_are_final_or_expire() {
        let store = Store::open(Arc::new(MemoryDisk::new(0)), None);
        let StoreLabels { channel, labels: converted, .. } = build_request(0, Vec::new());
        store.insert(LABEL_LISTS, &channel, &vec![converted.clone()]).unwrap();
        let read = || read_labels(&store, channel, BaseHeight(10));
        assert_eq!(read(), std::slice::from_ref(&converted));

        for (byte, final_digests, tip, expected) in
            [(1, vec![], 0, 2), (2, vec![converted.compute_digest()], 0, 2), (3, vec![], 11, 1)]
        {
            let request = build_request(byte, final_digests);
            insert_labels(&store, &request, BaseHeight(tip), BaseHeight(tip + 10)).unwrap();
            assert!(read().contains(&request.labels));
            assert_eq!(read().len(), expected);
        }
    }
}
