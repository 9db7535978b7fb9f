//! `new`, `address`, `backup` and `refresh`.

use std::io::{self, IsTerminal as _};

use anyhow::{Context as _, ensure};
use serde_json::json;
use tovana_client::{Network, Wallet};
use tovana_keys::{Keys, format_mnemonic, parse_mnemonic};
use tovana_node::genesis::NETWORK_FILE_NAME;
use tovana_node::key_file::create_secret_file;
use tovana_wallet::Engine;

use super::files::create_private_directory;
use super::key_file::KeyFile;
use super::session::{Session, prompt_new_passphrase, prompt_secret};
use crate::base_address::describe_addresses;

#[derive(clap::Args)]
pub struct NewArguments {
    /// Read the 24 words of a mnemonic from the terminal or standard input.
    #[arg(long)]
    restore: bool,
    /// Use the keys of this funded devnet account.
    #[arg(long, value_name = "INDEX", conflicts_with = "restore")]
    devnet_account: Option<u64>,
    /// Leave the key file readable by anyone who can read your files.
    #[arg(long, conflicts_with = "passphrase_file")]
    no_passphrase: bool,
}

pub async fn create_wallet(session: &Session, arguments: &NewArguments) -> anyhow::Result<()> {
    let key_path = session.get_key_path();
    ensure!(!key_path.exists(), "{} already exists; pass another --wallet DIR", key_path.display());
    // `clap` misses this conflict if `--passphrase-file` precedes the command.
    ensure!(
        !(arguments.no_passphrase && session.has_passphrase_file()),
        "--no-passphrase cannot be used with --passphrase-file"
    );
    let network = session.load_given_network()?;
    let seed = match arguments.devnet_account {
        Some(index) => derive_devnet_seed(network.as_ref(), index)?,
        None if arguments.restore => read_mnemonic()?,
        None => rand::random(),
    };
    let passphrase =
        if arguments.no_passphrase { String::new() } else { choose_passphrase(session)? };
    let key_file = KeyFile::encrypt_seed(seed, &passphrase)?;
    create_private_directory(&session.directory)?;
    create_secret_file(&key_path, &serde_json::to_string_pretty(&key_file)?)?;
    if let Some(network) = &network {
        let result = network.replace_network_file(&session.directory.join(NETWORK_FILE_NAME));
        // Nobody has seen the mnemonic or the address yet.
        result.inspect_err(|_| drop(std::fs::remove_file(&key_path)))?;
    }
    let (mut value, mut text) = describe_addresses(key_file.address, key_file.get_receiving_key());
    if !arguments.restore {
        let mnemonic = format_mnemonic(&seed);
        let grid = format_word_grid(&mnemonic);
        text += &format!(
            "\n\nWrite down this mnemonic. It is the only backup, and anyone who has it can \
             spend:\n{grid}"
        );
        value["mnemonic"] = mnemonic.into();
    }
    session.console.print_result(&value, text)?;
    if network.is_some() {
        let wallet = Wallet::new(session.get_client()?, Keys::from_seed(seed));
        Engine::open(session.open_store().await?, wallet).request_spares(1).await;
    }
    Ok(())
}

pub fn show_addresses(session: &Session) -> anyhow::Result<()> {
    let key_file = session.load_key_file()?;
    let (mut value, mut text) = describe_addresses(key_file.address, key_file.get_receiving_key());
    if let Some(network) = session.find_network()? {
        let network_id = network.genesis.compute_network_id();
        text += &format!("\nNetwork       {network_id}");
        value["network_id"] = json!(network_id);
    }
    session.console.print_result(&value, text)
}

pub fn show_mnemonic(session: &Session) -> anyhow::Result<()> {
    let seed = session.unlock_seed(&session.load_key_file()?)?;
    let mnemonic = format_mnemonic(&seed);
    session.console.print_result(&json!({ "mnemonic": mnemonic }), format_word_grid(&mnemonic))
}

pub async fn refresh_nodes(session: &Session) -> anyhow::Result<()> {
    session.load_key_file()?;
    let network = session.get_client()?.discover_nodes().await?;
    network.replace_network_file(&session.directory.join(NETWORK_FILE_NAME))?;
    session.console.print_result(
        &json!({ "nodes": network.nodes }),
        format!("Stored {} nodes.", network.nodes.len()),
    )
}

fn derive_devnet_seed(network: Option<&Network>, index: u64) -> anyhow::Result<[u8; 32]> {
    let devnet = network.and_then(|network| network.devnet);
    let devnet = devnet.context("--devnet-account needs the --network FILE of a devnet")?;
    let count = devnet.account_count;
    ensure!(index < count, "--devnet-account is {index}; the devnet has {count} accounts");
    Ok(devnet.derive_seed("account", index))
}

/// Numbers the words, and keeps lines short, so that a terminal splits none of them.
fn format_word_grid(mnemonic: &str) -> String {
    let cells: Vec<_> = mnemonic
        .split(' ')
        .zip(1..)
        .map(|(word, number)| format!("{number:2}. {word:10}"))
        .collect();
    cells.chunks(4).map(|row| row.concat().trim_end().to_owned()).collect::<Vec<_>>().join("\n")
}

fn choose_passphrase(session: &Session) -> anyhow::Result<String> {
    let passphrase = match session.read_given_passphrase()? {
        Some(passphrase) => passphrase,
        None => prompt_new_passphrase()
            .context("cannot encrypt the key file (--no-passphrase skips that)")?,
    };
    ensure!(!passphrase.is_empty(), "the passphrase is empty; pass --no-passphrase to have none");
    Ok(passphrase)
}

fn read_mnemonic() -> anyhow::Result<[u8; 32]> {
    let text = match io::stdin().is_terminal() {
        true => prompt_secret("Mnemonic: ")?,
        false => io::read_to_string(io::stdin())?,
    };
    Ok(parse_mnemonic(&text)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mnemonic_is_read_from_a_numbered_list_and_a_typo_is_named() {
        let mnemonic = format_mnemonic(&[9; 32]);
        assert_eq!(parse_mnemonic(&format_word_grid(&mnemonic).to_uppercase()).unwrap(), [9; 32]);
        let error = parse_mnemonic(&format!("{mnemonic}xx")).unwrap_err();
        assert!(error.to_string().starts_with("word 24 "), "{error}");
    }
}
