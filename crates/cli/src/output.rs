//! Standard output, which a reader such as `head` may close at any time.

use std::fmt::Display;
use std::io::{self, IsTerminal as _, Write as _};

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

/// Ignores write errors, so that a closed pipe does not end a devnet.
pub fn print_progress(text: impl Display) {
    let _ = print_result(text);
}

/// Aligns names and values in two columns, and omits the rows with no value.
pub fn format_rows<'a>(rows: impl IntoIterator<Item = (&'a str, Option<String>)>) -> String {
    let lines = rows.into_iter().filter_map(|(name, value)| Some(format!("{name:<17}{}", value?)));
    lines.collect::<Vec<_>>().join("\n")
}

/// At a terminal, fails unless the user agrees. A script is never asked.
pub fn confirm_on_terminal(question: &str) -> anyhow::Result<()> {
    if io::stdin().is_terminal() {
        eprint!("{question} [y/N] ");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        let is_confirmed = matches!(answer.to_lowercase().trim(), "y" | "yes");
        anyhow::ensure!(is_confirmed, "cancelled; nothing was sent");
    }
    Ok(())
}
