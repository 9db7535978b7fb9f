//! QR codes at the terminal, and in files.

use std::io::{self, IsTerminal as _, Read as _};
use std::path::PathBuf;

use anyhow::Context as _;
use tovana_storage::{ExistingFile, FileAccess, write_output_file};
use tovana_wallet::{render_qr_svg, render_qr_text};

/// The code needs these colors whatever the terminal's theme is.
const WHITE_ON_BLACK: &str = "\x1b[97;40m";
const DEFAULT_COLORS: &str = "\x1b[0m";

#[derive(clap::Args)]
pub struct QrFileOption {
    /// Write the QR code to this SVG file. It replaces only an earlier QR code.
    #[arg(long, value_name = "FILE")]
    qr_file: Option<PathBuf>,
}

impl QrFileOption {
    pub fn write_code(&self, text: &str) -> anyhow::Result<()> {
        let Some(path) = &self.qr_file else { return Ok(()) };
        let svg = render_qr_svg(text)?;
        let is_qr_code = |file: ExistingFile| {
            let mut start = String::new();
            file.take(256).read_to_string(&mut start).is_ok()
                && start.contains(r#"shape-rendering="crispEdges"><"#)
        };
        write_output_file(path, FileAccess::OwnerOnly, is_qr_code, |file| {
            file.write_all(svg.as_bytes())
        })
        .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Returns the lines of the QR code of `text`, or none unless standard output is a terminal.
pub fn format_for_terminal(text: &str) -> anyhow::Result<String> {
    if !io::stdout().is_terminal() {
        return Ok(String::new());
    }
    let format_line = |line| format!("{WHITE_ON_BLACK}{line}{DEFAULT_COLORS}\n");
    Ok(render_qr_text(text)?.lines().map(format_line).collect())
}
