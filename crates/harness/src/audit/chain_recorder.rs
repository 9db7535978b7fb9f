//! Copies base blocks to an index and to `base-blocks.hex`.

use std::fs::File;
use std::io::Write as _;
use std::path::Path;

use anyhow::Context as _;
use bitcoin::consensus::encode::serialize_hex;
use futures::{StreamExt as _, stream};
use tovana_chain::BaseClient;
use tovana_protocol::BaseHeight;

use super::requests::retry_request;
use crate::check::{BASE_BLOCKS_FILE_NAME, Chain};

const CONCURRENT_BLOCK_REQUESTS: usize = 16;

pub(crate) struct ChainRecorder {
    pub chain: Chain,
    next_height: BaseHeight,
    file: File,
}

impl ChainRecorder {
    pub fn create(output_directory: &Path) -> anyhow::Result<Self> {
        let path = output_directory.join(BASE_BLOCKS_FILE_NAME);
        let file =
            File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { chain: Chain::default(), next_height: BaseHeight(0), file })
    }

    /// Appends the missing blocks up to `last_height`. It is cancellation safe.
    pub async fn record_blocks(
        &mut self,
        base: &BaseClient,
        last_height: BaseHeight,
    ) -> anyhow::Result<()> {
        let mut blocks = stream::iter(self.next_height.0..=last_height.0)
            .map(|height| retry_request(move || base.get_block(BaseHeight(height))))
            .buffered(CONCURRENT_BLOCK_REQUESTS);
        while let Some(block) = blocks.next().await {
            let block = block?.with_context(|| format!("no base block {}", self.next_height))?;
            self.file.write_all((serialize_hex(&block) + "\n").as_bytes())?;
            self.chain.append_block(block)?;
            self.next_height = self.next_height.next();
        }
        Ok(())
    }
}
