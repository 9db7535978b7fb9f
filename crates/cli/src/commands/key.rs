//! `tovana key`: the key file of a node or of a challenger.

use std::os::unix::fs::{MetadataExt as _, chown};
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use tovana_node::key_file::{create_key_file, create_secret_file};
use tovana_storage::{FileAccess, write_file_atomically};

use crate::base_address::describe_addresses;
use crate::files::read_passphrase_file;
use crate::node_key::{encrypt_seed, read_addresses, unlock_seed};
use crate::output::print_result;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Print the addresses as JSON.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Generate a seed, and show the addresses to fund.
    New {
        key_file: PathBuf,
        /// Encrypt the seed under the passphrase in this file.
        #[arg(long, value_name = "FILE")]
        passphrase_file: Option<PathBuf>,
    },
    /// Show the side address, which takes a stake, and the base address, which takes base coins.
    Show { key_file: PathBuf },
    /// Encrypt a key file in place, or change its passphrase.
    Encrypt {
        key_file: PathBuf,
        /// Holds the new passphrase.
        #[arg(long, value_name = "FILE")]
        passphrase_file: PathBuf,
        /// Holds the passphrase of a key file that is already encrypted.
        #[arg(long, value_name = "FILE")]
        old_passphrase_file: Option<PathBuf>,
    },
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let key_file = match &arguments.command {
        Command::New { key_file, passphrase_file: None } => {
            create_key_file(key_file, rand::random())?;
            key_file
        }
        Command::New { key_file, passphrase_file: Some(path) } => {
            let text = encrypt_seed(rand::random(), &read_passphrase_file(path)?)?;
            create_secret_file(key_file, &text)?;
            key_file
        }
        Command::Show { key_file } => key_file,
        Command::Encrypt { key_file, passphrase_file, old_passphrase_file } => {
            let seed = unlock_seed(key_file, || {
                let path = old_passphrase_file.as_ref().context("pass --old-passphrase-file")?;
                read_passphrase_file(path)
            })?;
            let text = encrypt_seed(seed, &read_passphrase_file(passphrase_file)?)?;
            replace_file(key_file, &text)
                .with_context(|| format!("cannot write key file {}", key_file.display()))?;
            key_file
        }
    };
    let (address, base_key) = read_addresses(key_file)?;
    let (value, text) = describe_addresses(address, base_key);
    if arguments.json { print_result(value) } else { print_result(text) }
}

/// Follows a symbolic link, whose target would keep the seed in the clear. Keeps the owner, so that
/// the node can still read the file after root has run this.
fn replace_file(path: &Path, text: &str) -> std::io::Result<()> {
    let (path, owner) = (path.canonicalize()?, path.metadata()?.uid());
    write_file_atomically(&path, FileAccess::OwnerOnly, |file| file.write_all(text.as_bytes()))?;
    chown(path, Some(owner), None)
}
