//! Copies the certified log, and any fork of it that has settled, over the nodes' sync routes.

use std::fs::File;
use std::io::Write as _;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, bail};
use borsh::BorshDeserialize;
use rayon::prelude::*;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tovana_client::{NodeClient, NodeEntry};
use tovana_protocol::base::Tag;
use tovana_protocol::{Digest, Segment, SideHeight, encode, merkle};
use tovana_transport::{Identity, MemberClients, PageReader};

use super::requests::retry_request;
use crate::check::{Chain, Commit, Prefixes, SIDE_LOG_FILE_NAME, save_settled_fork};

/// Above the largest commit.
const MAX_PAGE_BYTES: usize = 256 << 20;

pub(super) struct LogRecorder {
    clients: MemberClients,
    pages: PageReader,
    nodes: Vec<NodeEntry>,
    /// Counts the failed requests. Each one moves on to the next node.
    failure_count: usize,
    output_directory: PathBuf,
    prefixes: Prefixes,
}

impl LogRecorder {
    pub fn new(nodes: &[&NodeClient], output_directory: &Path) -> Self {
        Self {
            clients: MemberClients::new(Identity::build_client),
            pages: PageReader::default(),
            nodes: nodes.iter().map(|node| node.get_entry().clone()).collect(),
            failure_count: 0,
            output_directory: output_directory.into(),
            prefixes: Prefixes::default(),
        }
    }

    pub async fn record_commits(&mut self, min_height: SideHeight) -> anyhow::Result<()> {
        let path = self.output_directory.join(SIDE_LOG_FILE_NAME);
        let mut file =
            File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
        let mut height = SideHeight(0);
        while height < min_height {
            let query =
                format!("height={height}&segment_count={}", self.prefixes.get_segment_count());
            let commits: Vec<Commit> = self.fetch_page(&["commits"], &query).await?;
            let segments = commits.par_iter().flat_map(|commit| &commit.segments);
            let digests: Vec<_> = segments.map(Segment::compute_digest).collect();
            digests.into_iter().for_each(|digest| self.prefixes.append(digest));
            for commit in commits {
                file.write_all(&encode(&commit))?;
                height = commit.certified.header.height;
            }
        }
        Ok(())
    }

    /// Does nothing if the recorded commits hold all that has settled on `chain`. The rest of the
    /// audit must be in the output directory.
    pub async fn record_fork(mut self, chain: &Chain) -> anyhow::Result<()> {
        let has_fork = chain.list_transactions().iter().any(|entry| {
            let Some(Tag::Checkpoint(checkpoint)) = &entry.tag else { return false };
            self.prefixes.find_segment_count(&checkpoint.certified_header.header.log_root).is_none()
        });
        if !has_fork {
            return Ok(());
        }
        let (runtime, directory) = (Handle::current(), self.output_directory.clone());
        let fetch_segments =
            move |log_root, range| runtime.block_on(self.fetch_segments(log_root, range));
        spawn_blocking(move || save_settled_fork(&directory, fetch_segments)).await?
    }

    /// `range` ends where the log with `log_root` does.
    async fn fetch_segments(
        &mut self,
        log_root: Digest,
        range: Range<u64>,
    ) -> anyhow::Result<Vec<Segment>> {
        let mut segments = Vec::new();
        while let start = range.start + segments.len() as u64
            && start < range.end
        {
            let query = format!("log_root={log_root}&segment_count={}&start={start}", range.end);
            let page: Vec<(Segment, merkle::Proof)> =
                self.fetch_page(&["segments", "checkpoint-segments"], &query).await?;
            segments.extend(page.into_iter().map(|(segment, _)| segment));
        }
        Ok(segments)
    }

    /// Returns the first page that is not empty, from any of `routes` on any node.
    async fn fetch_page<T: BorshDeserialize + Send + 'static>(
        &mut self,
        routes: &[&str],
        query: &str,
    ) -> anyhow::Result<Vec<T>> {
        let (clients, pages, mut attempts) = (&self.clients, &self.pages, self.failure_count..);
        retry_request(|| {
            self.failure_count = attempts.next().unwrap_or_default();
            let NodeEntry { address, api_url, .. } =
                &self.nodes[self.failure_count % self.nodes.len()];
            let http = clients.get_client(*address);
            async move {
                for route in routes {
                    let url = format!("{}/v1/sync/{route}?{query}", api_url.trim_end_matches('/'));
                    let page = pages.fetch_page(http.get(url), MAX_PAGE_BYTES).await?;
                    if !page.is_empty() {
                        return Ok(page);
                    }
                }
                bail!("{api_url} has no {} for {query}", routes[0])
            }
        })
        .await
    }
}
