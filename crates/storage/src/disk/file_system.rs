//! A directory of the operating system.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use super::{Disk, DiskFile};

pub struct FileSystem {
    root: PathBuf,
}

impl FileSystem {
    /// Does not create `root`: a missing one may be a volume that is not mounted.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into() }
    }

    /// Durably creates `root` and its missing ancestors.
    pub fn create(root: impl Into<PathBuf>) -> io::Result<Self> {
        let root = std::path::absolute(root.into())?;
        let missing_count = root.ancestors().take_while(|path| !path.exists()).count();
        fs::create_dir_all(&root)?;
        for parent in root.ancestors().skip(1).take(missing_count) {
            File::open(parent)?.sync_all()?;
        }
        Ok(Self { root })
    }
}

fn ignore_error(result: io::Result<()>, kind: ErrorKind) -> io::Result<()> {
    result.or_else(|error| if error.kind() == kind { Ok(()) } else { Err(error) })
}

impl Disk for FileSystem {
    fn get_root(&self) -> &Path {
        &self.root
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn Read + Send>> {
        Ok(Box::new(File::open(self.root.join(path))?))
    }

    fn create_file(&self, path: &Path) -> io::Result<Box<dyn DiskFile>> {
        let mut options = File::options();
        options.write(true).create(true).truncate(true).mode(0o600);
        Ok(Box::new(options.open(self.root.join(path))?))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::rename(self.root.join(source), self.root.join(destination))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        ignore_error(fs::remove_file(self.root.join(path)), ErrorKind::NotFound)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        ignore_error(fs::create_dir(self.root.join(path)), ErrorKind::AlreadyExists)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let entries = match crate::list_directory(&self.root.join(path)) {
            Err(error) if error.kind() == ErrorKind::NotADirectory => Vec::new(),
            entries => entries?,
        };
        Ok(entries.iter().filter_map(|entry| entry.file_name().into_string().ok()).collect())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        File::open(self.root.join(path))?.sync_all()
    }
}

impl DiskFile for File {
    fn sync(&mut self) -> io::Result<()> {
        self.sync_all()
    }
}
