//! `tovana openapi`: the document that nodes serve, for code generators that have no node.

use tovana_client::api::build_openapi_document;

use crate::output::print_result;

pub fn run() -> anyhow::Result<()> {
    print_result(format!("{:#}", build_openapi_document()))
}
