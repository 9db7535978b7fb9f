//! Copies the certified log, and any fork of it that has settled, over the nodes' sync routes.

use std::fs::File;
use std::io::Write as _;
use std::path::Path;

use anyhow::{Context as _, bail};
use borsh::BorshDeserialize;
use rayon::prelude::*;
use tovana_client::NodeClient;
use tovana_protocol::{Genesis, Segment, SideHeight, decode, encode, merkle};

use super::requests::retry_request;
use crate::check::{Chain, Commit, Prefixes, SETTLED_FORK_FILE_NAME, SIDE_LOG_FILE_NAME, Schedule};

pub(super) struct LogRecorder<'a> {
    http: reqwest::Client,
    nodes: &'a [&'a NodeClient],
    /// Counts the failed requests. Each one moves on to the next node.
    failure_count: usize,
    output_directory: &'a Path,
    prefixes: Prefixes,
}

impl<'a> LogRecorder<'a> {
    pub fn new(nodes: &'a [&'a NodeClient], output_directory: &'a Path) -> anyhow::Result<Self> {
        let http = reqwest::Client::builder().no_proxy().build()?;
        Ok(Self { http, nodes, failure_count: 0, output_directory, prefixes: Prefixes::default() })
    }

    pub async fn record_commits(&mut self, min_height: SideHeight) -> anyhow::Result<()> {
        let (mut file, mut height) = (self.create_file(SIDE_LOG_FILE_NAME)?, SideHeight(0));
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

    /// Does nothing if the recorded commits hold all that has settled on `chain`.
    pub async fn record_fork(&mut self, genesis: &Genesis, chain: &Chain) -> anyhow::Result<()> {
        // Only the replay reads the fork, and it has no model of era 2.
        if genesis.era_2.is_some() {
            return Ok(());
        }
        let schedule = Schedule::compute(genesis, chain);
        let ((first_index, logs), mut segments) =
            (schedule.list_forked_logs(&self.prefixes), Vec::new());
        for (log_root, segment_count) in logs {
            while let start = first_index + segments.len() as u64
                && start < *segment_count
            {
                let query =
                    format!("log_root={log_root}&segment_count={segment_count}&start={start}");
                let page: Vec<(Segment, merkle::Proof)> =
                    self.fetch_page(&["segments", "checkpoint-segments"], &query).await?;
                segments.extend(page.into_iter().map(|(segment, _)| segment));
            }
        }
        if !segments.is_empty() {
            self.create_file(SETTLED_FORK_FILE_NAME)?.write_all(&encode(&segments))?;
        }
        Ok(())
    }

    fn create_file(&self, name: &str) -> anyhow::Result<File> {
        let path = self.output_directory.join(name);
        File::create(&path).with_context(|| format!("cannot create {}", path.display()))
    }

    /// Returns the first page that is not empty, from any of `routes` on any node.
    async fn fetch_page<T: BorshDeserialize>(
        &mut self,
        routes: &[&str],
        query: &str,
    ) -> anyhow::Result<Vec<T>> {
        let (http, mut attempts) = (&self.http, self.failure_count..);
        retry_request(|| {
            self.failure_count = attempts.next().unwrap_or_default();
            let api_url = &self.nodes[self.failure_count % self.nodes.len()].get_entry().api_url;
            async move {
                for route in routes {
                    let url = format!("{}/v1/sync/{route}?{query}", api_url.trim_end_matches('/'));
                    let body = http.get(url).send().await?.error_for_status()?.bytes().await?;
                    let page: Vec<T> = decode(&body)?;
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
