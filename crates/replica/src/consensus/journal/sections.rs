//! The storage that the engine sees: one small blob for each view, held in memory.
//!
//! A sync appends the whole blob to the journal and returns at once. A crash thus takes the engine
//! back to an earlier one of its own syncs, and [`GatedSender`](super::GatedSender) ensures that it
//! has sent no vote since.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;

use commonware_consensus::simplex::types::Artifact;
use commonware_cryptography::certificate::Verifier;
use commonware_cryptography::sha256;
use commonware_runtime::buffer::paged::{self, CacheRef};
use commonware_runtime::{
    Blob, Error, Handle, IoBufs, IoBufsMut, Metrics, ReadOptions, Storage, WriteOptions,
};
use commonware_storage::journal::{self, segmented::variable};
use commonware_utils::NZUsize;
use parking_lot::Mutex;

use super::{Journal, Record, RecordKind};
use crate::consensus::Scheme;

/// A view's votes and certificates take about 4.5 kB.
pub const BUFFER_BYTES: NonZeroUsize = NZUsize!(16 * 1024);

pub type JournalEntry = Artifact<Scheme, sha256::Digest>;

type Content = Arc<Mutex<Vec<u8>>>;

pub struct Sections {
    journal: Arc<Journal>,
    contents: Mutex<BTreeMap<u64, Content>>,
}

pub struct Section {
    journal: Arc<Journal>,
    view: u64,
    content: Content,
}

/// The page size is part of the stored format.
pub fn build_page_cache() -> CacheRef {
    CacheRef::new(paged::page_size(4_096), NZUsize!(64))
}

fn parse_view(name: &[u8]) -> Result<u64, Error> {
    name.try_into().map(u64::from_be_bytes).map_err(|_| Error::ReadFailed)
}

impl Sections {
    /// The engine has one partition, so any name will do.
    pub const PARTITION: &str = "votes";

    pub fn new(journal: Arc<Journal>, records: &[Record]) -> Self {
        let sections = records.iter().filter(|record| record.kind == RecordKind::Section);
        let contents =
            sections.map(|record| (record.view, Arc::new(record.payload.to_vec().into())));
        Self { journal, contents: Mutex::new(contents.collect()) }
    }

    /// Returns the section and its length.
    pub fn open_section(&self, name: &[u8]) -> Result<(Section, u64), Error> {
        let view = parse_view(name)?;
        let content = Arc::clone(self.contents.lock().entry(view).or_default());
        let length = content.lock().len() as u64;
        Ok((Section { journal: Arc::clone(&self.journal), view, content }, length))
    }

    /// The engine removes only views that are long final, so they may reappear after a restart.
    pub fn remove_section(&self, name: &[u8]) -> Result<(), Error> {
        self.contents.lock().remove(&parse_view(name)?);
        Ok(())
    }

    pub fn list_names(&self) -> Vec<Vec<u8>> {
        self.contents.lock().keys().map(|view| view.to_be_bytes().to_vec()).collect()
    }

    /// Decodes the votes and certificates in `context`'s storage. The engine must not be running.
    pub async fn read_entries(
        context: impl Storage + Metrics,
    ) -> Result<Vec<JournalEntry>, journal::Error> {
        let config = variable::Config {
            partition: Self::PARTITION.to_owned(),
            compression: None,
            codec_config: Scheme::certificate_codec_config_unbounded(),
            page_cache: build_page_cache(),
            write_buffer: BUFFER_BYTES,
        };
        let journal = variable::Journal::<_, JournalEntry>::init(context, config).await?;
        let mut replay = journal.replay(0, 0, BUFFER_BYTES, ReadOptions::default()).await?;
        let mut entries = Vec::new();
        while let Some(entry) = replay.next().await {
            entries.push(entry?.3);
        }
        Ok(entries)
    }
}

impl Section {
    fn append_to_journal(&self) {
        let payload = self.content.lock().clone().into();
        self.journal.append(Record { kind: RecordKind::Section, view: self.view, payload });
    }
}

impl Blob for Section {
    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let content = self.content.lock();
        let bytes = content.get(offset as usize..).and_then(|tail| tail.get(..length));
        Ok(bytes.ok_or(Error::BlobInsufficientLength)?.to_vec().into())
    }

    /// Allocates, because filling the caller's buffers would take unsafe code.
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        _: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, length, options).await
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let bytes = buffers.into().coalesce();
        let range = offset as usize..offset as usize + bytes.len();
        let mut content = self.content.lock();
        if content.len() < range.end {
            content.resize(range.end, 0);
        }
        content[range].copy_from_slice(bytes.as_ref());
        drop(content);
        if options.contains(WriteOptions::SYNC) {
            self.append_to_journal();
        }
        Ok(())
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.content.lock().resize(length as usize, 0);
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        self.append_to_journal();
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}
