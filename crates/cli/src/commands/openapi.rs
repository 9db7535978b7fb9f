//! `tovana openapi`: the document that nodes serve, for code generators that have no node.

use std::io::{self, Write as _};

use tovana_client::api::build_openapi_document;

pub fn run() -> anyhow::Result<()> {
    Ok(writeln!(io::stdout(), "{:#}", build_openapi_document())?)
}
