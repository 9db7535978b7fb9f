//! `tovana key`: the key file of a node that joins after genesis, or of a challenger.

use std::path::PathBuf;

use serde_json::json;
use tovana_node::key_file::{create_key_file, read_key_file};

use crate::base_address::format_base_address;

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
    New { key_file: PathBuf },
    /// Show the side address, which takes a stake, and the base address, which takes base coins.
    Show { key_file: PathBuf },
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let keys = match &arguments.command {
        Command::New { key_file } => create_key_file(key_file, rand::random())?,
        Command::Show { key_file } => read_key_file(key_file)?,
    };
    let address = keys.get_address();
    let base_address = format_base_address(keys.payout.get_output_key());
    if arguments.json {
        println!("{}", json!({ "address": address, "base_address": base_address }));
    } else {
        println!("Address       {address}\nBase address  {base_address}");
    }
    Ok(())
}
