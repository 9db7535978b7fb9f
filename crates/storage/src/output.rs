//! Files at a path that a user names. A mistyped path may be that of a key file, so an existing
//! file is replaced only if it is empty, or the caller's `is_replaceable` accepts its content.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read as _, Seek as _, Write};
use std::path::Path;

use crate::file::{FileAccess, create_file_atomically, write_file_atomically};

/// The content of an existing file, from its start.
pub type ExistingFile<'a> = BufReader<&'a File>;

/// Returns an `is_replaceable` for a format with a fixed header.
pub fn match_prefix(prefix: impl AsRef<[u8]>) -> impl FnOnce(ExistingFile) -> bool {
    move |mut content| {
        let mut start = vec![0; prefix.as_ref().len()];
        content.read_exact(&mut start).is_ok() && start == prefix.as_ref()
    }
}

/// Fails if [`write_output_file`] would refuse `path`. Returns whether it exists.
pub fn check_output_file(
    path: &Path,
    is_replaceable: impl FnOnce(ExistingFile) -> bool,
) -> io::Result<bool> {
    match path.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        Ok(metadata) if !metadata.is_file() => Err(build_refusal()),
        _ => check_content(&File::open(path)?, is_replaceable).map(|()| true),
    }
}

/// Writes the whole file or nothing.
pub fn write_output_file(
    path: &Path,
    access: FileAccess,
    is_replaceable: impl FnOnce(ExistingFile) -> bool,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    match check_output_file(path, is_replaceable)? {
        true => write_file_atomically(path, access, write),
        false => create_file_atomically(path, access, write),
    }
}

/// Returns an empty file, for output that is read while it grows. `path` may be a pipe or a device.
pub fn open_output_file(
    path: &Path,
    is_replaceable: impl FnOnce(ExistingFile) -> bool,
) -> io::Result<File> {
    if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        return File::options().write(true).open(path);
    }
    let mut file =
        File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    check_content(&file, is_replaceable)?;
    file.set_len(0)?;
    file.rewind()?;
    Ok(file)
}

fn check_content(file: &File, is_replaceable: impl FnOnce(ExistingFile) -> bool) -> io::Result<()> {
    match file.metadata()?.len() == 0 || is_replaceable(BufReader::new(file)) {
        true => Ok(()),
        false => Err(build_refusal()),
    }
}

fn build_refusal() -> io::Error {
    let message = "the file exists and is not an earlier version of this output; \
                   remove it, or choose another path";
    io::Error::new(ErrorKind::AlreadyExists, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_empty_file_or_an_earlier_output_is_replaced() {
        let writers: [fn(&Path) -> io::Result<()>; 2] = [
            |path| open_output_file(path, match_prefix("id,"))?.write_all(b"id,2"),
            |path| {
                let write = |file: &mut dyn Write| file.write_all(b"id,2");
                write_output_file(path, FileAccess::Public, match_prefix("id,"), write)
            },
        ];
        for write in writers {
            let directory = tempfile::tempdir().unwrap();
            let [path, link] = ["file", "link"].map(|name| directory.path().join(name));
            write(&path).unwrap();
            std::os::unix::fs::symlink(&path, &link).unwrap();
            for (content, expected) in [("", "id,2"), ("id,100", "id,2"), ("seed", "seed")] {
                std::fs::write(&path, content).unwrap();
                assert_eq!(write(&path).is_ok(), content != expected);
                assert_eq!(std::fs::read_to_string(&path).unwrap(), expected);
            }
            assert_eq!(write(&link).unwrap_err().kind(), ErrorKind::AlreadyExists);
        }
    }

    #[test]
    fn file_that_appears_during_the_write_is_kept() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        let write_key = |_: &mut dyn Write| std::fs::write(&path, "seed");
        let result = write_output_file(&path, FileAccess::Public, match_prefix("id,"), write_key);
        assert_eq!(result.unwrap_err().kind(), ErrorKind::AlreadyExists);
        assert_eq!(std::fs::read_to_string(&path).unwrap(), "seed");
    }
}
