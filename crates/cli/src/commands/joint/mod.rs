//! `tovana joint`: an account whose payments need the approval of several people.

mod ceremony;

use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use reqwest::Url;
use serde::{Deserialize, Serialize};
use tovana_client::{Client, Network};
use tovana_gateway::{Approver, read_first_token};
use tovana_joint::{JointAccount, Share};

use super::wallet::key_file::KeyFile;
use super::wallet::session::{prompt_secret, read_given_passphrase};
use crate::files::read_json;
use crate::output::{print_progress, print_result};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Take part in the ceremony that creates the account. Each signer runs it on their own computer.
    Create(ceremony::Arguments),
    /// Show a payment of the account's gateway, and sign it together with other signers.
    Approve(ApprovalArguments),
    /// Cancel a payment of the account's gateway, together with other signers.
    Reject(ApprovalArguments),
}

#[derive(clap::Args)]
pub struct ApprovalArguments {
    /// The identifier of the payment, batch or withdrawal.
    id: String,
    #[command(flatten)]
    share: ShareOptions,
    /// The URL of the gateway.
    #[arg(long, value_name = "URL")]
    gateway: Url,
    /// A file whose first line is a token of the gateway that may spend.
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// The network file.
    #[arg(long, env = "TOVANA_NETWORK", value_name = "FILE")]
    network: PathBuf,
}

#[derive(clap::Args)]
struct ShareOptions {
    /// The file with this signer's encrypted share.
    #[arg(long = "share", value_name = "FILE")]
    path: PathBuf,
    /// Read the passphrase from this file, not from TOVANA_PASSPHRASE or the terminal.
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
}

/// The share is encrypted as the seed of a wallet is.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ShareFile {
    account: JointAccount,
    signer_index: u16,
    secret: KeyFile,
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Create(arguments) => ceremony::run(arguments).await,
        Command::Approve(arguments) => sign_approval(arguments, false).await,
        Command::Reject(arguments) => sign_approval(arguments, true).await,
    }
}

async fn sign_approval(arguments: ApprovalArguments, is_cancellation: bool) -> anyhow::Result<()> {
    let ApprovalArguments { id, share, gateway, token_file, network } = arguments;
    let client = Client::new(Network::load(&network)?)?;
    let approver = Approver::new(gateway, read_first_token(&token_file)?, client)?;
    let share = load_share(&share.path, share.passphrase_file.as_deref())?;
    let approval = approver.load_approval(&share, &id, is_cancellation).await?;
    // No option skips this, because only the person's reading protects the account from the gateway.
    print_result(format!("{}Type yes to sign.", approval.description))?;
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(answer.trim() == "yes", "nothing was signed, because the answer is {answer:?}");
    approver.sign_until_end(&share, &approval, |status| print_progress(status)).await?;
    print_result(format!(
        "The gateway reports {id:?} as {}.",
        if is_cancellation { "failed" } else { "paid" }
    ))
}

fn load_share(path: &Path, passphrase_file: Option<&Path>) -> anyhow::Result<Share> {
    let ShareFile { account, signer_index, secret } = read_json(path)?;
    let passphrase = read_given_passphrase(passphrase_file)?
        .map_or_else(|| prompt_secret("Passphrase: "), Ok)?;
    let load = || {
        anyhow::Ok(Share::from_secret(account, signer_index, secret.decrypt_seed(&passphrase)?)?)
    };
    load().with_context(|| format!("cannot use the share {}", path.display()))
}
