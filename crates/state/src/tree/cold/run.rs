//! An immutable file of sorted records, with its index in memory.
//!
//! | Item | Fields, with their bytes |
//! |---|---|
//! | file | pages, [`Index`] in Borsh, its offset (8), its checksum (8) |
//! | page | records in ascending order of key, and descending order of generation |
//! | record | key (32), generation (4), value length (2) or `ffff` for a removal, value |

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use core::ops::Range;
use core::sync::atomic::{AtomicBool, Ordering};
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use tempfile::NamedTempFile;
use tovana_protocol::{Digest, FormatVersion};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::{ColdError, ColdStore, Generation, compute_copy_budget, is_corruption};
use crate::tree::prefix::Prefix;
use crate::{Entry, Key};

/// A page of payment records has 4 kB, and its filter then has 0.7% of false positives.
const RECORDS_PER_PAGE: usize = 48;
const PAGES_PER_RANGE: usize = 4;
const FILTER_BITS_PER_KEY: usize = 7;
const REMOVAL_LENGTH: u16 = u16::MAX;
pub(super) const MAX_COLD_VALUE_BYTES: usize = 4_096;
const TRAILER_BYTES: i64 = 16;
const BUFFER_BYTES: usize = 1 << 20;
const MAX_PREFETCHED_GAP_BYTES: u64 = 16 << 10;
/// Linux may ignore the part of a hint beyond the device's read-ahead, which is 128 KiB by default.
const MAX_PREFETCH_BYTES: u64 = 124 << 10;

#[derive(Clone, Copy)]
pub(super) struct Record<'a> {
    pub key: Key,
    pub generation: Generation,
    /// `None` stands for a removal.
    pub value: Option<&'a [u8]>,
}

/// Names the file of the generations `first..=last` of a lineage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct RunId {
    pub lineage_id: u64,
    pub first: Generation,
    pub last: Generation,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Index {
    version: FormatVersion,
    id: RunId,
    /// A random number for each generation, which identifies it.
    tags: Vec<u64>,
    /// Secret, so that nobody can search for keys that pass the filters.
    filter_seed: u64,
    /// The first 64 bits of each page's first key. Keys that share them are in one page.
    page_starts: Vec<u64>,
    pages: Vec<Page>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Page {
    end_offset: u64,
    checksum: u64,
    /// A Bloom filter of the page's keys.
    filter: [u64; 8],
}

pub(super) struct Run {
    store: ColdStore,
    file: File,
    index: Index,
    /// For each of as many equal ranges of keys, the number of pages that start before it, and then
    /// the total. A binary search of all pages would miss the cache ten times for each absent key.
    range_starts: Vec<u32>,
    /// Whether a read has needed the mirror's copy.
    pub needs_repair: AtomicBool,
}

pub(in crate::tree) struct RunWriter {
    file: BufWriter<NamedTempFile>,
    filter_seed: u64,
    page_starts: Vec<u64>,
    pages: Vec<Page>,
    /// The unfinished page.
    page: Page,
    page_bytes: Vec<u8>,
    record_count: usize,
    last_start: u64,
}

impl RunId {
    pub fn to_file_name(self) -> String {
        format!("{:016x}-{}-{}.run", self.lineage_id, self.first, self.last)
    }

    pub fn parse(file_name: &str) -> Option<Self> {
        let (lineage_id, generations) = file_name.strip_suffix(".run")?.split_once('-')?;
        let (first, last) = generations.split_once('-')?;
        let lineage_id = u64::from_str_radix(lineage_id, 16).ok()?;
        Some(Self { lineage_id, first: first.parse().ok()?, last: last.parse().ok()? })
    }
}

impl Run {
    pub fn open(store: &ColdStore, id: RunId) -> io::Result<Self> {
        let file = File::open(store.get_path(id))?;
        let mut reader = BufReader::with_capacity(BUFFER_BYTES, &file);
        reader.seek(SeekFrom::End(-TRAILER_BYTES))?;
        let (offset, checksum) = <(u64, u64)>::deserialize_reader(&mut reader)?;
        reader.seek(SeekFrom::Start(offset))?;
        let mut index = Index::deserialize_reader(&mut reader)?;
        if index.compute_checksum() != checksum || index.id != id {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "its index has a wrong checksum",
            ));
        }
        index.pages.shrink_to_fit();
        Ok(Self::new(store, file, index))
    }

    fn new(store: &ColdStore, file: File, index: Index) -> Self {
        let range_count = index.page_starts.len() / PAGES_PER_RANGE + 1;
        let mut range_starts = alloc::vec![0; range_count + 1];
        for start in &index.page_starts {
            range_starts[compute_range_index(*start, range_count) + 1] += 1;
        }
        (0..range_count).for_each(|index| range_starts[index + 1] += range_starts[index]);
        let (store, needs_repair) = (store.clone(), AtomicBool::new(false));
        Self { store, file, index, range_starts, needs_repair }
    }

    pub fn get_id(&self) -> RunId {
        self.index.id
    }

    pub fn get_tags(&self) -> &[u64] {
        &self.index.tags
    }

    pub fn count_pages(&self) -> usize {
        self.index.pages.len()
    }

    pub fn count_bytes(&self) -> u64 {
        self.get_offset(self.count_pages())
    }

    /// Returns the page of `key`, unless its filter shows that the run has no such record.
    pub fn find_page(&self, key: &Key) -> Option<Range<usize>> {
        let page_index = self.count_pages_up_to(get_start(key)).checked_sub(1)?;
        let filter = &self.index.pages[page_index].filter;
        (list_filter_bits(key, self.index.filter_seed).all(|(word, mask)| filter[word] & mask != 0))
            .then_some(page_index..page_index + 1)
    }

    /// Returns the pages that may have keys with `prefix`.
    pub fn find_pages(&self, prefix: &Prefix) -> Range<usize> {
        let start = get_start(&prefix.start);
        let last = start | u64::MAX.unbounded_shr(prefix.depth as u32);
        let first_index = self.count_pages_up_to(start).saturating_sub(1);
        let starts = self.index.page_starts[first_index..].iter();
        first_index..first_index + starts.take_while(|page_start| **page_start <= last).count()
    }

    fn count_pages_up_to(&self, start: u64) -> usize {
        let range_index = compute_range_index(start, self.range_starts.len() - 1);
        let [first, end] = [0, 1].map(|offset| self.range_starts[range_index + offset] as usize);
        first + self.index.page_starts[first..end].partition_point(|it| *it <= start)
    }

    fn get_offset(&self, page_index: usize) -> u64 {
        page_index.checked_sub(1).map_or(0, |previous| self.index.pages[previous].end_offset)
    }

    /// Returns the verified bytes of `pages`, from the mirror if the local file fails.
    pub fn read_pages(&self, pages: Range<usize>) -> Result<Vec<u8>, ColdError> {
        let error = match self.read_copy(&self.file, pages.clone()) {
            Err(error) => error,
            Ok(bytes) => return Ok(bytes),
        };
        let path = self.store.get_path(self.get_id());
        let is_mirror_corrupt = match self.read_mirror(pages) {
            Some(Ok(bytes)) => {
                if !self.needs_repair.swap(true, Ordering::Relaxed) {
                    tracing::warn!("reading the mirror's copy of {}: {error}", path.display());
                }
                return Ok(bytes);
            }
            Some(Err(error)) => is_corruption(&error),
            None => false,
        };
        let cause = format!("{}: {error}", path.display());
        let mirror_path = self.store.get_mirror_path(self.get_id()).filter(|_| is_mirror_corrupt);
        let paths = is_corruption(&error).then_some(path).into_iter().chain(mirror_path);
        Err(self.store.report_failure(cause, paths))
    }

    /// Returns `None` if the mirror has no copy.
    pub fn read_mirror(&self, pages: Range<usize>) -> Option<io::Result<Vec<u8>>> {
        let file = File::open(self.store.get_mirror_path(self.get_id())?).ok()?;
        Some(self.read_copy(&file, pages))
    }

    fn read_copy(&self, file: &File, pages: Range<usize>) -> io::Result<Vec<u8>> {
        let start = self.get_offset(pages.start);
        let mut bytes = alloc::vec![0; (self.get_offset(pages.end) - start) as usize];
        file.read_exact_at(&mut bytes, start)?;
        for page_index in pages {
            let [from, to] =
                [page_index, page_index + 1].map(|index| (self.get_offset(index) - start) as usize);
            if xxh3_64(&bytes[from..to]) != self.index.pages[page_index].checksum {
                let message = format!("page {page_index} has a wrong checksum");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        Ok(bytes)
    }

    /// Asks the kernel to read the ascending `ranges` of pages in the background, so that many reads
    /// overlap. Nearby ranges share one request, which costs far more than its bytes do.
    pub fn prefetch_pages(&self, ranges: impl IntoIterator<Item = Range<usize>>) {
        let to_bytes =
            |pages: Range<usize>| self.get_offset(pages.start)..self.get_offset(pages.end);
        let mut ranges = ranges.into_iter().map(to_bytes).peekable();
        while let Some(Range { start, mut end }) = ranges.next() {
            while let Some(next) = ranges.next_if(|next| {
                next.start <= end + MAX_PREFETCHED_GAP_BYTES
                    && next.end <= start + MAX_PREFETCH_BYTES
            }) {
                end = end.max(next.end);
            }
            #[cfg(target_os = "linux")]
            if let length @ Some(_) = core::num::NonZero::new(end - start) {
                rustix::fs::fadvise(&self.file, start, length, rustix::fs::Advice::WillNeed).ok();
            }
        }
    }

    /// Writes a verified copy of the file to `path`.
    pub fn copy_to(&self, path: PathBuf) -> io::Result<()> {
        let mut file = BufWriter::new(create_temporary_file(&path)?);
        if self.count_bytes() > compute_copy_budget(file.get_ref().path())? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let (page_count, step) = (self.count_pages(), BUFFER_BYTES / MAX_COLD_VALUE_BYTES);
        for start in (0..page_count).step_by(step) {
            file.write_all(&self.read_pages(start..page_count.min(start + step))?)?;
        }
        self.index.finish_file(file, path).map(drop)
    }
}

impl RunWriter {
    pub(super) fn create(store: &ColdStore, id: RunId) -> io::Result<Self> {
        let file = create_temporary_file(&store.get_path(id))?;
        Ok(Self {
            file: BufWriter::with_capacity(BUFFER_BYTES, file),
            filter_seed: rand::random(),
            page_starts: Vec::new(),
            pages: Vec::new(),
            page: Page::default(),
            page_bytes: Vec::new(),
            record_count: 0,
            last_start: 0,
        })
    }

    /// Records arrive in the order of the file.
    pub(super) fn append(&mut self, Record { key, generation, value }: Record) -> io::Result<()> {
        let start = get_start(&key);
        if self.record_count >= RECORDS_PER_PAGE && start != self.last_start {
            self.finish_page()?;
        }
        if self.record_count == 0 {
            self.page_starts.push(start);
        }
        (self.record_count, self.last_start) = (self.record_count + 1, start);
        list_filter_bits(&key, self.filter_seed)
            .for_each(|(word, mask)| self.page.filter[word] |= mask);
        let length = value.map_or(REMOVAL_LENGTH, |value| value.len() as u16);
        for field in [&key.0[..], &generation.to_le_bytes(), &length.to_le_bytes()] {
            self.page_bytes.extend_from_slice(field);
        }
        self.page_bytes.extend_from_slice(value.unwrap_or_default());
        Ok(())
    }

    pub fn append_entry(&mut self, entry: &Entry, generation: Generation) -> io::Result<()> {
        entry
            .value
            .read(|value| self.append(Record { key: entry.key, generation, value: Some(value) }))
    }

    fn finish_page(&mut self) -> io::Result<()> {
        self.file.write_all(&self.page_bytes)?;
        let offset = self.pages.last().map_or(0, |page| page.end_offset);
        self.page.end_offset = offset + self.page_bytes.len() as u64;
        self.page.checksum = xxh3_64(&self.page_bytes);
        self.pages.push(core::mem::take(&mut self.page));
        self.page_bytes.clear();
        self.record_count = 0;
        Ok(())
    }

    /// Syncs the file, and only then gives it its name.
    pub(super) fn finish(
        mut self,
        store: &ColdStore,
        id: RunId,
        tags: Vec<u64>,
    ) -> io::Result<Run> {
        if self.record_count > 0 {
            self.finish_page()?;
        }
        let Self { file, filter_seed, mut page_starts, mut pages, .. } = self;
        page_starts.shrink_to_fit();
        pages.shrink_to_fit();
        let index = Index { version: FormatVersion::V1, id, tags, filter_seed, page_starts, pages };
        let file = index.finish_file(file, store.get_path(id))?;
        Ok(Run::new(store, file, index))
    }
}

impl Index {
    fn compute_checksum(&self) -> u64 {
        let mut hasher = BufWriter::new(Checksum(Xxh3::new()));
        self.serialize(&mut hasher).and_then(|()| hasher.flush()).expect("hashing cannot fail");
        hasher.get_ref().0.digest()
    }

    fn finish_file(&self, mut file: BufWriter<NamedTempFile>, path: PathBuf) -> io::Result<File> {
        let offset = self.pages.last().map_or(0, |page| page.end_offset);
        (self, offset, self.compute_checksum()).serialize(&mut file)?;
        persist_file(file.into_inner()?, path)
    }
}

struct Checksum(Xxh3);

impl Write for Checksum {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The file is beside `path`, and is deleted unless it is persisted.
pub(super) fn create_temporary_file(path: &std::path::Path) -> io::Result<NamedTempFile> {
    let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
    super::create_directory(directory)?;
    NamedTempFile::new_in(directory)
}

pub(super) fn persist_file(file: NamedTempFile, path: PathBuf) -> io::Result<File> {
    file.as_file().sync_all()?;
    let file = file.persist(&path)?;
    path.parent().map(|directory| File::open(directory)?.sync_all()).transpose()?;
    Ok(file)
}

/// `bytes` are whole pages whose checksums were verified.
pub(super) fn parse_records(mut bytes: &[u8]) -> impl Iterator<Item = Record<'_>> {
    core::iter::from_fn(move || {
        let (key, rest) = bytes.split_first_chunk()?;
        let (generation, rest) = rest.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let length = Some(u16::from_le_bytes(*length)).filter(|length| *length != REMOVAL_LENGTH);
        let value;
        (value, bytes) = rest.split_at(length.unwrap_or(0).into());
        let generation = Generation::from_le_bytes(*generation);
        Some(Record { key: Digest(*key), generation, value: length.map(|_| value) })
    })
}

fn compute_range_index(start: u64, range_count: usize) -> usize {
    ((u128::from(start) * range_count as u128) >> u64::BITS) as usize
}

fn get_start(key: &Key) -> u64 {
    u64::from_be_bytes(key.0.as_chunks().0[0])
}

/// Returns the index of a word and a mask for each of the key's bits in a filter.
fn list_filter_bits(key: &Key, seed: u64) -> impl Iterator<Item = (usize, u64)> {
    let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&key.0, seed);
    (0..FILTER_BITS_PER_KEY).map(move |index| {
        let bit = (hash >> (9 * index)) as usize % 512;
        (bit / 64, 1 << (bit % 64))
    })
}
