//! The journal's files. Each starts with a header, and holds checksummed records after it.
//!
//! A file whose records are all obsolete is overwritten in place. That changes no metadata, so a
//! sync does not wait for the file system's own journal. The checksums start from a random salt in
//! the header, which tells the new records from what follows them.

#[cfg(test)]
mod schedules;

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use bytes::{Buf, Bytes};
use commonware_cryptography::{Crc32, Hasher};

/// A file takes no further record once it has this length.
const FILE_BYTES: usize = if cfg!(test) { 8 << 10 } else { 4 << 20 };
const PREALLOCATED_FILE_COUNT: usize = 2;
/// The sequence number, the salt and their checksum.
const HEADER_BYTES: usize = 16;
/// A file with this extension is neither read nor overwritten. It is deleted with its epoch.
const DAMAGED_EXTENSION: &str = "corrupt";
const BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    /// All that the engine has stored for the view. It replaces the previous such record.
    Section = 1,
    Block = 2,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub kind: RecordKind,
    pub view: u64,
    pub payload: Bytes,
}

struct ClosedFile {
    path: PathBuf,
    highest_view: u64,
}

struct OpenFile {
    writer: BufWriter<File>,
    salt: u32,
    byte_count: usize,
    summary: ClosedFile,
}

pub struct Files {
    directory: PathBuf,
    /// Oldest first.
    closed: VecDeque<ClosedFile>,
    open: Option<OpenFile>,
    next_sequence: u64,
    first_live_view: u64,
}

impl Files {
    /// Returns the stored records too, oldest first.
    pub fn open(directory: &Path) -> io::Result<(Self, Vec<Record>)> {
        preallocate_files(directory)?;
        let mut contents = Vec::new();
        for path in list_files(directory)? {
            // A killed process leaves records in the page cache, and the engine will act on them.
            File::open(&path)?.sync_data()?;
            if let Some((sequence, records)) = read_file(&path)? {
                contents.push((sequence, path, records));
            }
        }
        contents.sort_by_key(|(sequence, ..)| *sequence);
        let mut files = Self {
            directory: directory.to_owned(),
            closed: VecDeque::new(),
            open: None,
            next_sequence: contents.last().map_or(0, |(sequence, ..)| sequence + 1),
            first_live_view: 1,
        };
        let mut all_records = Vec::new();
        for (_, path, records) in contents {
            let highest_view = records.iter().map(|record| record.view).max().unwrap_or(0);
            files.closed.push_back(ClosedFile { path, highest_view });
            all_records.extend(records);
        }
        Ok((files, all_records))
    }

    pub fn append(&mut self, record: &Record) -> io::Result<()> {
        let file = match self.open.take() {
            Some(file) if file.byte_count < FILE_BYTES => file,
            full => self.rotate_file(full)?,
        };
        self.open.insert(file).append(record)
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.open.as_mut().map_or(Ok(()), OpenFile::sync)
    }

    /// Allows the records of earlier views to be overwritten.
    pub fn release_below(&mut self, view: u64) {
        self.first_live_view = self.first_live_view.max(view);
    }

    fn rotate_file(&mut self, full: Option<OpenFile>) -> io::Result<OpenFile> {
        if let Some(mut full) = full {
            full.sync()?;
            self.closed.push_back(full.summary);
        }
        let obsolete = self.closed.pop_front_if(|file| file.highest_view < self.first_live_view);
        let path = match obsolete {
            Some(file) => file.path,
            None => create_file(&self.directory, 0)?,
        };
        self.next_sequence += 1;
        OpenFile::start(path, self.next_sequence)
    }
}

impl OpenFile {
    fn start(path: PathBuf, sequence: u64) -> io::Result<Self> {
        let file = File::options().write(true).open(&path)?;
        let (mut writer, salt) =
            (BufWriter::with_capacity(BUFFER_BYTES, file), rand::random::<u32>());
        let header = [sequence.to_le_bytes().as_slice(), &salt.to_le_bytes()].concat();
        writer.write_all(&header)?;
        writer.write_all(&compute_checksum(0, &header, &[]))?;
        Ok(Self { writer, salt, byte_count: 0, summary: ClosedFile { path, highest_view: 0 } })
    }

    fn append(&mut self, Record { kind, view, payload }: &Record) -> io::Result<()> {
        let length = u32::try_from(payload.len()).map_err(io::Error::other)?;
        let header = [&[*kind as u8][..], &view.to_le_bytes(), &length.to_le_bytes()].concat();
        for part in [&header[..], payload, &compute_checksum(self.salt, &header, payload)] {
            self.writer.write_all(part)?;
            self.byte_count += part.len();
        }
        self.summary.highest_view = self.summary.highest_view.max(*view);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.writer.flush()?;
        self.writer.get_ref().sync_data()
    }
}

fn preallocate_files(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    for _ in list_files(directory)?.len()..PREALLOCATED_FILE_COUNT {
        create_file(directory, FILE_BYTES)?;
    }
    // The node may have created the two parents just now.
    let mut directories = directory.ancestors().take(3).filter(|path| path.is_dir());
    directories.try_for_each(|path| File::open(path)?.sync_all())
}

fn create_file(directory: &Path, length: usize) -> io::Result<PathBuf> {
    let mut paths = (0u64..).map(|index| directory.join(index.to_string()));
    let path = paths
        .find(|path| !path.exists() && !path.with_extension(DAMAGED_EXTENSION).exists())
        .expect("the range is unbounded");
    let mut file = File::create_new(&path)?;
    file.write_all(&vec![0; length])?;
    file.sync_all()?;
    File::open(directory)?.sync_all()?;
    Ok(path)
}

fn compute_checksum(salt: u32, header: &[u8], payload: &[u8]) -> [u8; 4] {
    let mut hasher = Crc32::resume(salt);
    hasher.update(header).update(payload);
    hasher.finalize().1.0
}

fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = tovana_storage::list_directory(directory)?;
    Ok(entries.iter().map(|entry| entry.path()).filter(|path| path.extension().is_none()).collect())
}

/// Returns the sequence number, and the records before the first torn or stale one. Moves a file
/// whose header is beyond repair aside, and returns `None`.
fn read_file(path: &Path) -> io::Result<Option<(u64, Vec<Record>)>> {
    let mut bytes = Bytes::from(fs::read(path)?);
    // A power loss keeps the header's sector whole, so only an unused file has no header.
    let header = bytes.first_chunk::<HEADER_BYTES>().filter(|it| **it != [0; HEADER_BYTES]);
    let Some(&header) = header else { return Ok(Some(Default::default())) };
    let repair = || {
        tracing::error!(path = %path.display(), "a journal file has a damaged header");
        repair_header(header)
    };
    let Some((sequence, salt)) = parse_header(&header).or_else(repair) else {
        tracing::error!(path = %path.display(), "its votes and blocks are lost; moving it aside");
        return fs::rename(path, path.with_extension(DAMAGED_EXTENSION)).map(|()| None);
    };
    bytes.advance(HEADER_BYTES);
    Ok(Some((sequence, std::iter::from_fn(|| parse_record(&mut bytes, salt)).collect())))
}

/// Returns the sequence number and the salt.
fn parse_header(header: &[u8; HEADER_BYTES]) -> Option<(u64, u32)> {
    let (mut fields, checksum) = header.split_at(12);
    (checksum == compute_checksum(0, fields, &[]))
        .then(|| (fields.get_u64_le(), fields.get_u32_le()))
}

/// The checksum of so few bytes identifies a single damaged one.
fn repair_header(header: [u8; HEADER_BYTES]) -> Option<(u64, u32)> {
    itertools::iproduct!(0..HEADER_BYTES, 1..=u8::MAX).find_map(|(index, mask)| {
        let mut candidate = header;
        candidate[index] ^= mask;
        parse_header(&candidate)
    })
}

fn parse_record(bytes: &mut Bytes, salt: u32) -> Option<Record> {
    let header = take_bytes(bytes, 13)?;
    let mut fields = header.as_ref();
    let (tag, view, length) = (fields.get_u8(), fields.get_u64_le(), fields.get_u32_le());
    let kind =
        [RecordKind::Section, RecordKind::Block].into_iter().find(|kind| *kind as u8 == tag)?;
    let payload = take_bytes(bytes, length as usize)?;
    let is_intact = take_bytes(bytes, 4)? == compute_checksum(salt, &header, &payload)[..];
    is_intact.then_some(Record { kind, view, payload })
}

fn take_bytes(bytes: &mut Bytes, length: usize) -> Option<Bytes> {
    (length <= bytes.len()).then(|| bytes.split_to(length))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_record(view: u64, length: usize) -> Record {
        Record { kind: RecordKind::Block, view, payload: vec![view as u8; length].into() }
    }

    fn list_views(directory: &Path) -> Vec<u64> {
        Files::open(directory).unwrap().1.iter().map(|record| record.view).collect()
    }

    #[test]
    fn files_are_reused_and_live_records_survive() {
        let directory = tempfile::tempdir().unwrap();
        let (mut files, _) = Files::open(directory.path()).unwrap();
        for view in 1..=21 {
            files.append(&build_record(view, FILE_BYTES / 4)).unwrap();
            files.release_below(view.saturating_sub(6));
        }
        files.sync().unwrap();
        // Intact records of views 10 to 12 follow the newest one in its file.
        assert_eq!(list_views(directory.path()), Vec::from_iter(13..=21));
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 3);
    }

    #[test]
    fn a_deleted_file_does_not_prevent_new_ones() {
        let directory = tempfile::tempdir().unwrap();
        drop(Files::open(directory.path()).unwrap());
        fs::remove_file(directory.path().join("0")).unwrap();
        let (mut files, _) = Files::open(directory.path()).unwrap();
        (1..=4).for_each(|view| files.append(&build_record(view, FILE_BYTES)).unwrap());
        files.sync().unwrap();
        assert_eq!(list_views(directory.path()), [1, 2, 3, 4]);
    }

    #[test]
    fn a_damaged_header_is_repaired_or_else_its_file_is_retained() {
        let directory = tempfile::tempdir().unwrap();
        let (mut files, _) = Files::open(directory.path()).unwrap();
        (1..=2).for_each(|view| files.append(&build_record(view, FILE_BYTES)).unwrap());
        files.sync().unwrap();
        let path = files.open.take().unwrap().summary.path;
        let mut bytes = fs::read(&path).unwrap();
        for index in 0..HEADER_BYTES {
            bytes[index] ^= 0x5a;
            fs::write(&path, &bytes).unwrap();
            assert_eq!(list_views(directory.path()), [1, 2], "byte {index}");
            bytes[index] ^= 0x5a;
        }

        bytes[..HEADER_BYTES].fill(7);
        fs::write(&path, &bytes).unwrap();
        let (mut files, _) = Files::open(directory.path()).unwrap();
        (3..=5).for_each(|view| files.append(&build_record(view, FILE_BYTES)).unwrap());
        files.sync().unwrap();
        assert_eq!(list_views(directory.path()), [1, 3, 4, 5]);
        assert_eq!(fs::read(path.with_extension(DAMAGED_EXTENSION)).unwrap(), bytes);
    }

    #[test]
    fn a_torn_record_ends_its_file_for_good() {
        let directory = tempfile::tempdir().unwrap();
        let (mut files, _) = Files::open(directory.path()).unwrap();
        (1..=3).for_each(|view| files.append(&build_record(view, 100)).unwrap());
        files.sync().unwrap();
        let path = files.open.take().unwrap().summary.path;
        let mut bytes = fs::read(&path).unwrap();
        bytes[200] ^= 1;
        fs::write(&path, bytes).unwrap();

        let (mut files, records) = Files::open(directory.path()).unwrap();
        assert_eq!(records, [build_record(1, 100)]);
        files.append(&build_record(4, 100)).unwrap();
        files.sync().unwrap();
        assert_eq!(list_views(directory.path()), [1, 4]);
    }
}
