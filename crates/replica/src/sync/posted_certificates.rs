//! Commits the last blocks of a stalled chain with the certificates in checkpoints.
//!
//! When a quorum vanishes, only a user may hold its last certificate. A checkpoint of it keeps all
//! shorter ones out, and no node could supply its data. Repeating it after each voiding would keep
//! earlier receipts from settling, and a takeover from becoming due.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tovana_chain::FinalBlock;
use tovana_protocol::CertifiedHeader;
use tovana_protocol::base::Tag;
use tovana_signatures::verify_certificates;

use super::{SyncError, commit_proposals};
use crate::chain::Chain;
use crate::runtime::{self, Instant};
use crate::{StoreError, run_blocking};

const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RETRIED_CERTIFICATES: usize = 16;

/// Returns only if the disk fails.
pub async fn follow_checkpoints(chain: Arc<Chain>) -> StoreError {
    loop {
        runtime::sleep(STALL_TIMEOUT).await;
        let is_stalled = chain.get_view().commit_time.elapsed() >= STALL_TIMEOUT;
        if is_stalled && let Err(error) = scan_base_blocks(&chain).await {
            return error;
        }
    }
}

/// Reads the blocks that the head has not imported, until the head changes. Retries their
/// certificates, because shards may arrive later, and consensus may start later.
async fn scan_base_blocks(chain: &Arc<Chain>) -> Result<(), StoreError> {
    let head = chain.get_view().header.clone();
    let (mut height, mut certificates) = (head.base_height.next(), BTreeMap::new());
    let mut retry_time = Instant::now() + STALL_TIMEOUT;
    loop {
        let new_certificates = runtime::select! {
            biased;
            _ = chain.wait_for_view(|view| view.header != head) => return Ok(()),
            () = runtime::sleep_until(retry_time) => {
                for certified in certificates.values() {
                    offer_certificate(chain, certified).await?;
                }
                retry_time = Instant::now() + STALL_TIMEOUT;
                continue;
            }
            block = chain.executor.base.wait_for_finalized_block(height) => {
                let (block, reader) = (block?, Arc::clone(chain));
                run_blocking(move || list_new_certificates(&reader, &block)).await
            }
        };
        height = height.next();
        for certified in new_certificates {
            offer_certificate(chain, &certified).await?;
            certificates.insert(certified.header.height, certified);
            // The commit of a lower one starts a new scan.
            if certificates.len() > MAX_RETRIED_CERTIFICATES {
                certificates.pop_last();
            }
        }
    }
}

async fn offer_certificate(
    chain: &Arc<Chain>,
    certified: &CertifiedHeader,
) -> Result<(), StoreError> {
    match commit_proposals(chain, certified.clone()).await {
        Err(SyncError::Store(error)) => Err(error),
        _ => Ok(()),
    }
}

fn list_new_certificates(chain: &Chain, block: &FinalBlock) -> Vec<CertifiedHeader> {
    let view = chain.get_view();
    let outputs = block.block.txdata.iter().filter_map(|transaction| transaction.output.last());
    let certificates =
        outputs.filter_map(|output| match Tag::from_script(output.script_pubkey.as_bytes())? {
            Tag::Checkpoint(checkpoint) => Some(checkpoint.certified_header),
            _ => None,
        });
    let is_new = |certified: &CertifiedHeader| {
        certified.header.epoch == view.epoch
            && certified.header.segment_count > view.header.segment_count
            && verify_certificates([certified], &chain.network_id, &view.committee).is_ok()
    };
    certificates.filter(is_new).collect()
}
