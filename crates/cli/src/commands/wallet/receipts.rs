//! `receipt` and `verify`.

use std::path::{Path, PathBuf};

use anyhow::Context as _;
use serde_json::json;
use tovana_client::{Client, OfflineReceipt};
use tovana_protocol::OperationId;

use super::history::{describe_operation, format_time};
use super::session::Session;
use super::store::{RECEIPTS, write_json};
use crate::files::read_json;

#[derive(clap::Args)]
pub struct ReceiptArguments {
    /// The operation's identifier, as `send` and `history` print it.
    id: OperationId,
    /// Where to write the receipt [default: in the wallet's directory]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct VerifyArguments {
    /// A file from `send` or `receipt`.
    file: PathBuf,
}

pub async fn download_receipt(
    session: &Session,
    arguments: ReceiptArguments,
) -> anyhow::Result<()> {
    let client = session.create_client()?;
    let get_default_path =
        || session.open_store(&client).get_path(RECEIPTS, &arguments.id.to_string());
    let path = arguments.output.unwrap_or_else(get_default_path);
    save_receipt(&client, arguments.id, &path).await?;
    session
        .console
        .print_result(&json!({ "id": arguments.id, "receipt_file": path }), path.display())
}

pub async fn save_receipt(client: &Client, id: OperationId, path: &Path) -> anyhow::Result<()> {
    let receipt = client
        .get_receipt(id)
        .await?
        .with_context(|| format!("operation {id} has not executed"))?;
    write_json(path, &client.get_verifier().export_receipt(receipt))
}

pub fn verify_receipt(session: &Session, arguments: &VerifyArguments) -> anyhow::Result<()> {
    let genesis = session.load_network()?.genesis;
    let offline: OfflineReceipt = read_json(&arguments.file)?;
    offline.verify(&genesis).with_context(|| {
        format!(
            "{} is not a valid receipt of network {}",
            arguments.file.display(),
            genesis.compute_network_id()
        )
    })?;
    let (operation, header) =
        (&offline.receipt.operation, &offline.receipt.certified_header.header);
    let (id, height, timestamp_ms) = (operation.compute_id(), header.height, header.timestamp_ms);
    let value = json!({
        "is_valid": true,
        "id": id,
        "operation": operation,
        "height": height,
        "timestamp_ms": timestamp_ms,
    });
    let (description, time) = (describe_operation(operation, None), format_time(timestamp_ms));
    let text = format!(
        "Valid receipt: {description}\nId            {id}\nFinal by      side block {height}, \
         {time}"
    );
    session.console.print_result(&value, text)
}
