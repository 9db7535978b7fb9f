//! Stores the labels of Asserts that are not final, so that a challenger can answer them at their
//! first confirmation.
//!
//! After such an answer, the labels are the only defence against a reorg that replaces the Assert.
//! So they first go to the challenger's disk and its mirror, and a watcher's also to a quorum of
//! operators. If any of them fails, the answer waits for finality. See `journal/early-select.md`.

mod holder;
mod keeper;
mod store;
mod tracker;

use anyhow::ensure;
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_dispute::AssertLabels;
use tovana_dispute::setup::ChannelId;
use tovana_protocol::Digest;

pub use self::holder::build_service;
pub use self::keeper::LabelKeeper;
pub use self::store::{insert_labels, read_labels};
pub use self::tracker::LabelTracker;
use crate::peer::PeerRequest;

/// A claimant that asserts in every block has 6 Asserts that are not final.
const MAX_ASSERTS_PER_CHANNEL: usize = 8;
/// The largest stage has 3,832 labels of 32 bytes.
const MAX_ASSERT_BYTES: usize = 128 << 10;

/// Every request concerns the sender's own labels.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct StoreLabels {
    pub channel: ChannelId,
    pub labels: AssertLabels,
    /// The digests of earlier labels that are now in a final block, and need no copy.
    pub final_digests: Vec<Digest>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct FetchLabels(pub ChannelId);

impl PeerRequest for StoreLabels {
    const NAME: &str = "store-assert-labels";
    const MAX_BYTES: usize = MAX_ASSERT_BYTES;
    type Response = ();
}

impl PeerRequest for FetchLabels {
    const NAME: &str = "fetch-assert-labels";
    const MAX_BYTES: usize = MAX_ASSERTS_PER_CHANNEL * MAX_ASSERT_BYTES;
    type Response = Vec<AssertLabels>;
}

impl StoreLabels {
    /// Never replaces labels by stage: a sender with a stale disk may not know the earlier ones.
    fn apply(&self, stored: Option<Vec<AssertLabels>>) -> anyhow::Result<Vec<AssertLabels>> {
        let mut stored = stored.unwrap_or_default();
        stored.retain(|labels| {
            *labels != self.labels && !self.final_digests.contains(&labels.compute_digest())
        });
        let (channel, count) = (self.channel, stored.len());
        ensure!(count < MAX_ASSERTS_PER_CHANNEL, "channel {channel} has {count} stored Asserts");
        stored.push(self.labels.clone());
        Ok(stored)
    }
}

#[cfg(test)]
mod tests {
    use tovana_protocol::{decode, encode};

    use super::*;

    pub fn build_request(byte: u8, final_digests: Vec<Digest>) -> StoreLabels {
        let labels = decode(&encode(&(0_u8, vec![[byte; 32]]))).unwrap();
        StoreLabels { channel: ChannelId(Digest::ZERO), labels, final_digests }
    }

    #[test]
    fn labels_of_one_stage_accumulate_up_to_the_limit_and_only_final_ones_are_dropped() {
        let mut stored = Vec::new();
        for byte in [0, 0, 1, 2, 3, 4, 5, 6, 7] {
            stored = build_request(byte, Vec::new()).apply(Some(stored)).unwrap();
        }
        assert_eq!(stored.len(), MAX_ASSERTS_PER_CHANNEL);
        assert!(build_request(8, Vec::new()).apply(Some(stored.clone())).is_err());

        let request = build_request(8, vec![stored[0].compute_digest()]);
        let expected = [&stored[1..], std::slice::from_ref(&request.labels)].concat();
        assert_eq!(request.apply(Some(stored)).unwrap(), expected);
    }
}
