//! Standard output, which a reader such as `head` may close at any time.

use std::fmt::Display;
use std::io::{self, Write as _};

/// An error that the user needs no further message about.
#[derive(Debug, thiserror::Error)]
#[error("the error has been reported")]
pub struct SilentError;

pub fn print_result(text: impl Display) -> anyhow::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(SilentError.into()),
        result => Ok(result?),
    }
}

/// Ignores write errors, so that a closed pipe does not end a dispute or a devnet.
pub fn print_progress(text: impl Display) {
    let _ = print_result(text);
}
