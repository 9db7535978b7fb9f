//! The calls by which a node gets a snapshot. Anyone may make them, because a newcomer is no peer.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::base::BlockHash;
use tovana_protocol::{BaseHeight, Digest, Domain};
use tovana_prover::HeightResult;

use crate::peer::PeerRequest;

/// A page of results has 640 KiB.
pub(super) const PAGE_HEIGHTS: u32 = 16_384;
pub(super) const STATE_CHUNK_BYTES: usize = 4 << 20;

/// Asks for the digest of each page of the results from genesis to `height`. The signature of a
/// response covers its request, and so binds the network, the height and the base block.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SignSnapshot {
    pub height: BaseHeight,
    pub block_hash: BlockHash,
}

impl PeerRequest for SignSnapshot {
    const NAME: &str = "sign-snapshot";
    const ALLOWS_STRANGERS: bool = true;
    type Response = Vec<Digest>;
}

/// Asks for one page of the results from genesis to `height`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct GetResults {
    pub height: BaseHeight,
    pub page_index: u32,
}

impl PeerRequest for GetResults {
    const NAME: &str = "snapshot-results";
    const ALLOWS_STRANGERS: bool = true;
    type Response = Vec<HeightResult>;
}

impl GetResults {
    pub(super) fn list_pages(height: BaseHeight) -> impl Iterator<Item = Self> {
        (0..=height.0 / PAGE_HEIGHTS).map(move |page_index| Self { height, page_index })
    }

    pub(super) fn get_heights(self) -> Range<u32> {
        let start = self.page_index.saturating_mul(PAGE_HEIGHTS);
        start..start.saturating_add(PAGE_HEIGHTS).min(self.height.0.saturating_add(1))
    }
}

pub(super) fn hash_results(results: &[HeightResult]) -> Digest {
    Digest::hash_value(Domain::SettlementResults, results)
}

/// Asks for the next chunk of the state after `height`. An `offset` of 0 starts the export.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ReadState {
    pub height: BaseHeight,
    pub offset: u64,
}

impl PeerRequest for ReadState {
    const NAME: &str = "snapshot-state";
    const MAX_BYTES: usize = STATE_CHUNK_BYTES + 16;
    const ALLOWS_STRANGERS: bool = true;
    /// Empty while the state is being replayed.
    type Response = Vec<u8>;
}
