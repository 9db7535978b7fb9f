//! `tovana joint create`: the signers exchange public files through a directory. The ceremony's
//! secrets stay in memory, so an interrupted one starts again.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tovana_joint::{Ceremony, Seat};
use tovana_node::key_file::create_secret_file;
use tovana_storage::{FileAccess, create_file_atomically};

use super::{ShareFile, ShareOptions};
use crate::commands::wallet::key_file::KeyFile;
use crate::commands::wallet::session::{prompt_new_passphrase, read_given_passphrase};
use crate::files::read_json;
use crate::output::{print_progress, print_result};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    share: ShareOptions,
    /// This signer's number, from 1 on. Each signer has another.
    #[arg(long, value_name = "N")]
    index: u16,
    /// The number of signers.
    #[arg(long, value_name = "N", default_value_t = 3)]
    signers: u16,
    /// The number of signers that a payment needs.
    #[arg(long, value_name = "N", default_value_t = 2)]
    threshold: u16,
    /// A new directory that the signers share, or between whose copies they send each file.
    #[arg(long, value_name = "DIR")]
    exchange: PathBuf,
}

pub async fn run(
    Arguments { share, index, signers, threshold, exchange }: Arguments,
) -> anyhow::Result<()> {
    let seat = Seat { signer_index: index, signer_count: signers, threshold };
    let ceremony = Ceremony::start(seat)?;
    ensure!(
        !share.path.exists(),
        "{} already exists; pass another --share FILE",
        share.path.display()
    );
    let passphrase = read_given_passphrase(share.passphrase_file.as_deref())?
        .map_or_else(prompt_new_passphrase, Ok)?;
    ensure!(!passphrase.is_empty(), "the passphrase is empty");
    std::fs::create_dir_all(&exchange)
        .with_context(|| format!("cannot create {}", exchange.display()))?;

    let introductions =
        exchange_messages(&exchange, "introduction", seat, ceremony.get_introduction()).await?;
    let (ceremony, dealing) = ceremony.deal_shares(introductions)?;
    let result =
        ceremony.finish(&exchange_messages(&exchange, "dealing", seat, &dealing).await?)?;
    let secret = KeyFile::encrypt_seed(result.to_secret(), &passphrase)?;
    let file = ShareFile { account: result.account, signer_index: index, secret };
    create_secret_file(&share.path, &serde_json::to_string_pretty(&file)?)?;
    let account_path = exchange.join(format!("account-{index}.json"));
    write_message(&account_path, &file.account)?;
    print_result(format!(
        "Address      {}\nFingerprint  {}\nPay this address only after all {signers} signers have read both \
         lines to each other, in person or in a call. The gateway needs {}.",
        file.account.get_address(),
        ceremony.format_fingerprint(),
        account_path.display()
    ))
}

/// Writes this signer's message of one round, and returns all signers' once their files exist.
async fn exchange_messages<T: Serialize + DeserializeOwned>(
    directory: &Path,
    round: &str,
    seat: Seat,
    own: &T,
) -> anyhow::Result<Vec<T>> {
    let get_path = |index| directory.join(format!("{round}-{index}.json"));
    write_message(&get_path(seat.signer_index), own)?;
    print_progress(format!(
        "Wrote {}, which every other signer needs.",
        get_path(seat.signer_index).display()
    ));
    let (mut messages, mut last_status) = (Vec::new(), String::new());
    for path in (1..=seat.signer_count).map(get_path) {
        loop {
            // A file that is being copied may be incomplete.
            let status = match read_json(&path) {
                Ok(message) => break messages.push(message),
                Err(error) if path.exists() => format!("Waiting for a valid file: {error:#}"),
                Err(_) => format!("Waiting for {}", path.display()),
            };
            if status != last_status {
                print_progress(&status);
                last_status = status;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(messages)
}

fn write_message(path: &Path, message: &impl Serialize) -> anyhow::Result<()> {
    create_file_atomically(path, FileAccess::Public, |file| {
        Ok(serde_json::to_writer_pretty(file, message)?)
    })
    .with_context(|| {
        format!("cannot create {}; each ceremony needs a new --exchange DIR", path.display())
    })
}
