//! `receipt` and `verify`.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use serde::Deserialize as _;
use serde_json::{Value, json};
use tovana_client::{Client, NodeError, OfflineReceipt, VerificationError, format_time};
use tovana_protocol::{OperationId, Receipt};
use tovana_storage::{ExistingFile, FileAccess, write_output_file};

use super::files::{NetworkFiles, RECEIPTS, create_private_directory};
use super::history::describe_operation;
use super::session::Session;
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
    let client = session.get_client()?;
    let get_default_path =
        || session.get_files(&client).get_path(RECEIPTS, &arguments.id.to_string());
    let path = arguments.output.unwrap_or_else(get_default_path);
    save_receipt(&client, arguments.id, None, &path).await?;
    session
        .console
        .print_result(&json!({ "id": arguments.id, "receipt_file": path }), path.display())
}

/// Downloads the receipt unless the caller has it.
pub async fn save_receipt(
    client: &Client,
    id: OperationId,
    receipt: Option<Receipt>,
    path: &Path,
) -> anyhow::Result<Receipt> {
    let receipt = if receipt.is_some() { receipt } else { client.get_receipt(id).await? };
    let receipt = receipt.with_context(|| format!("operation {id} has not executed"))?;
    let offline = client.get_verifier().export_receipt(receipt);
    let is_receipt =
        |file: ExistingFile| serde_json::from_reader::<_, OfflineReceipt>(file).is_ok();
    path.parent().map(create_private_directory).transpose()?;
    write_output_file(path, FileAccess::OwnerOnly, is_receipt, |file| {
        Ok(serde_json::to_writer_pretty(file, &offline)?)
    })
    .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(offline.receipt)
}

/// Returns the receipt that was saved last.
pub fn load_newest_receipt(files: &NetworkFiles) -> anyhow::Result<Option<Receipt>> {
    let names = files.list_names(RECEIPTS)?.into_iter();
    let newest = names.max_by_key(|name| files.get_modification_time(RECEIPTS, name));
    let read_receipt = |name: String| read_json::<OfflineReceipt>(&files.get_path(RECEIPTS, &name));
    Ok(newest.map(read_receipt).transpose()?.map(|offline| offline.receipt))
}

pub async fn verify_receipt(session: &Session, arguments: &VerifyArguments) -> anyhow::Result<()> {
    let client = session.get_client()?;
    let document: Value = read_json(&arguments.file)?;
    let verify = async || {
        let offline = OfflineReceipt::deserialize(&document)?;
        // One spelling for each receipt lets verifiers in other languages give the same verdict.
        let canonical = json!(offline);
        let is_canonical = |(name, value): (&String, &Value)| canonical[name] == *value;
        ensure!(
            document.as_object().is_some_and(|fields| fields.iter().all(is_canonical)),
            "a value is not spelled as nodes write it, such as hex in upper case"
        );
        match client.verify_offline_receipt(&offline).await {
            Err(NodeError::InvalidProof(error)) => Err(error.into()),
            result => Ok(result.map(|()| offline)?),
        }
    };
    let offline = verify().await.map_err(|error: anyhow::Error| {
        let is_undecided = error.is::<NodeError>()
            || matches!(error.downcast_ref(), Some(VerificationError::UnconfirmedTakeover { .. }));
        let verdict = match is_undecided {
            true => "follows a takeover, and cannot be confirmed as a receipt",
            false => "is not a valid receipt",
        };
        let (path, network_id) = (arguments.file.display(), client.get_network_id());
        error.context(format!("{path} {verdict} of network {network_id}"))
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
