//! `tovana key`: the key file of a node that joins after genesis, or of a challenger.

use std::path::PathBuf;

use tovana_node::key_file::{create_key_file, read_key_file};

use crate::base_address::describe_addresses;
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
    New { key_file: PathBuf },
    /// Show the side address, which takes a stake, and the base address, which takes base coins.
    Show { key_file: PathBuf },
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let keys = match &arguments.command {
        Command::New { key_file } => create_key_file(key_file, rand::random())?,
        Command::Show { key_file } => read_key_file(key_file)?,
    };
    let (value, text) = describe_addresses(keys.get_address(), keys.payout.get_output_key());
    if arguments.json { print_result(value) } else { print_result(text) }
}
