//! Archives again the chunks that no location has, as after a backup that copied the archive before
//! the records. The same segments give the same files, so the stored tree stays as it is.

use std::time::Duration;

use tokio::time::sleep;
use tovana_archive::ChunkTree;
use tovana_protocol::encode;
use tovana_settlement::LogId;
use tovana_transport::run_blocking;

use super::download::Downloader;
use crate::Guard;

const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// The duty `archive` reports the absent files meanwhile.
pub(super) async fn repair_chunks(guard: &Guard, downloader: &Downloader) -> anyhow::Result<()> {
    let archived = &guard.settlement.data.archived;
    loop {
        sleep(POLL_INTERVAL).await;
        let source = archived.get_tree();
        let mut tree = source.to_empty();
        while archived.archive.has_absent_files() && tree.count_chunks() < source.count_chunks() {
            archived.update_mirror_state();
            match repair_next_chunks(guard, downloader, tree.clone()).await {
                Ok(longer) => tree = longer,
                Err(error) => {
                    tracing::debug!("cannot archive a lost chunk again: {error:#}");
                    sleep(POLL_INTERVAL).await;
                }
            }
        }
    }
}

async fn repair_next_chunks(
    guard: &Guard,
    downloader: &Downloader,
    mut tree: ChunkTree,
) -> anyhow::Result<ChunkTree> {
    let copy_chunks = move |guard: &Guard| {
        let archived = &guard.settlement.data.archived;
        let (archive, source) = (&archived.archive, archived.get_tree());
        let is_absent = tree.copy_next_chunks(archive, &source)?;
        // The peaks of the whole tree are in its record, so this root needs no file.
        let segment_count = source.count_segments();
        let log = LogId { root: source.compute_root(archive, segment_count)?, segment_count };
        Ok((tree, is_absent.then_some(log)))
    };
    let (tree, log) = run_blocking(guard, copy_chunks).await?;
    let Some(log) = log else { return Ok(tree) };
    let range = tree.get_next_range();
    let mut segments = downloader.fetch_segments(log, range.start).await?;
    while segments.get_key().end < range.end {
        segments.append(downloader.fetch_segments(log, segments.get_key().end).await?);
    }
    run_blocking(guard, move |guard| {
        let (page, count) = (segments.into_page(&guard.network_id), range.clone().count());
        let verdicts = range.zip(&page.signature_verdicts).filter(|(_, it)| it.contains(&false));
        let rows = verdicts.map(|(index, verdicts)| (index, encode(verdicts))).collect();
        let (archive, segments) =
            (&guard.settlement.data.archived.archive, &page.segments[..count]);
        let longer = tree.append_segments(
            archive,
            segments.iter().map(encode),
            &page.digests[..count],
            rows,
        )?;
        tracing::warn!(chunk_index = tree.count_chunks(), "archived a lost chunk again");
        Ok(longer)
    })
    .await
}
