//! Moves the votes and blocks that version 0.1 kept in the library's partitions to the journal.

use std::error::Error;
use std::fs::{self, File};
use std::path::Path;

use commonware_codec::Encode;
use commonware_cryptography::sha256;
use commonware_runtime::tokio::Context;
use commonware_runtime::{Blob, ReadOptions, Storage, Supervisor};
use commonware_storage::archive::{Archive as _, MultiArchive, prunable};
use commonware_storage::translator::EightCap;
use commonware_utils::NZU64;

use super::{BUFFER_BYTES, DIRECTORY_PREFIX, Journal, Record, RecordKind, build_page_cache};
use crate::consensus::Block;

type BoxError = Box<dyn Error + Send + Sync>;
type Archive = prunable::Archive<EightCap, Context, sha256::Digest, Block>;

const VOTES_SUFFIX: &str = "-votes";

pub fn has_partitions(directory: &Path) -> bool {
    let mut entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.any(|entry| entry.file_name().to_string_lossy().ends_with(VOTES_SUFFIX))
}

/// Appends what `epoch` stored to `journal`, and deletes the partitions of all epochs. Returns the
/// new records. `context`'s storage is `directory`. After a crash, it can run again.
pub async fn migrate_partitions(
    context: &Context,
    directory: &Path,
    epoch: u64,
    journal: &Journal,
) -> Result<Vec<Record>, BoxError> {
    let prefix = format!("{DIRECTORY_PREFIX}{epoch}");
    let votes = format!("{prefix}{VOTES_SUFFIX}");
    if !directory.join(&votes).exists() {
        return Ok(Vec::new());
    }
    let mut records = read_sections(context, &votes).await?;
    records.extend(read_blocks(context, &format!("{prefix}-blocks"), ["keys", "values"]).await?);
    for cache in ["verified", "notarized", "certified"] {
        let name = format!("{prefix}-marshal-cache-cache-{epoch}-{cache}");
        records.extend(read_blocks(context, &name, ["key", "value"]).await?);
    }
    records.iter().for_each(|record| journal.append(record.clone()));
    journal.sync().await?;

    // The votes go first, and durably: a second migration would undo the votes cast since.
    fs::remove_dir_all(directory.join(votes))?;
    File::open(directory)?.sync_all()?;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        let is_earlier = |suffix: &str| {
            suffix.split('-').next().and_then(|number| number.parse().ok()) <= Some(epoch)
        };
        if name.strip_prefix(DIRECTORY_PREFIX).is_some_and(is_earlier)
            && !name.contains("-journal-")
        {
            fs::remove_dir_all(entry.path())?;
        }
    }
    tracing::info!(record_count = records.len(), "migrated the consensus partitions");
    Ok(records)
}

async fn read_sections(context: &Context, partition: &str) -> Result<Vec<Record>, BoxError> {
    let mut records = Vec::new();
    for name in context.scan(partition).await? {
        let (blob, length) = context.open(partition, &name).await?;
        let content = blob.read_at(0, length as usize, ReadOptions::default()).await?.coalesce();
        let view = u64::from_be_bytes(name.as_slice().try_into()?);
        records.push(Record {
            kind: RecordKind::Section,
            view,
            payload: content.as_ref().to_vec().into(),
        });
    }
    Ok(records)
}

async fn read_blocks(
    context: &Context,
    name: &str,
    [keys, values]: [&str; 2],
) -> Result<Vec<Record>, BoxError> {
    let config = prunable::Config {
        translator: EightCap,
        metadata_partition: format!("{name}-metadata"),
        key_partition: format!("{name}-{keys}"),
        value_partition: format!("{name}-{values}"),
        key_page_cache: build_page_cache(),
        compression: None,
        codec_config: (),
        items_per_section: NZU64!(128),
        key_write_buffer: BUFFER_BYTES,
        value_write_buffer: BUFFER_BYTES,
        replay_buffer: BUFFER_BYTES,
    };
    let context = context.child("archive").with_attribute("name", name);
    let archive = Archive::init(context, config).await?;
    let indexes: Vec<u64> = archive.ranges().flat_map(|(first, last)| first..=last).collect();
    let mut records = Vec::new();
    for index in indexes {
        for block in archive.get_all(index).await?.unwrap_or_default() {
            let view = block.header.view;
            records.push(Record { kind: RecordKind::Block, view, payload: block.encode() });
        }
    }
    Ok(records)
}
