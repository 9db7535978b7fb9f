//! `tovana genesis`: sets up a network in which no party sees another's secret keys.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use tovana_chain::{BaseKey, ToBitcoin};
use tovana_node::genesis::{Candidate, GenesisPlan, Participant};
use tovana_node::key_file::create_key_file;
use tovana_protocol::base::{OutputKey, TxOut};
use tovana_protocol::{Amount, Parameters, Role};
use tovana_storage::{FileAccess, write_file_atomically};

use crate::base_address::parse_base_address;
use crate::files::read_toml;
use crate::http_url::parse_http_url;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Generate the base ledger's finality key, and print its public key.
    NewBaseKey {
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
    },
    /// Generate a node's seed, and write the public file that the others need.
    NewMember(NewMember),
    /// Build the genesis from public files. Every party can repeat this and compare the identifier.
    Assemble(Assemble),
}

#[derive(clap::Args)]
pub struct NewMember {
    /// Receives the secret seed. Back it up: it is all that the node needs to recover.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// Where others reach the node's API, such as http://operator.example:8080.
    #[arg(long, value_name = "URL", value_parser = parse_http_url)]
    api_url: String,
    /// Where other operators reach the node's consensus port.
    #[arg(long, value_name = "IP:PORT", required_unless_present = "watcher")]
    p2p_address: Option<SocketAddr>,
    /// Make a cosigning watcher, not an operator.
    #[arg(long, conflicts_with = "p2p_address")]
    watcher: bool,
    /// Receives the public keys and addresses.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct Assemble {
    /// The public files of all operators and cosigning watchers, in any order.
    #[arg(required = true, value_name = "MEMBER_FILE")]
    members: Vec<PathBuf>,
    #[arg(long, value_name = "URL", value_parser = parse_http_url)]
    base_url: String,
    /// What `new-base-key` printed.
    #[arg(long, value_name = "HEX")]
    base_public_key: OutputKey,
    /// A TOML file with the parameters that differ from the defaults.
    #[arg(long, value_name = "FILE")]
    parameters: Option<PathBuf>,
    /// Each member's base coins, for its stake, payouts and fees.
    #[arg(long, value_name = "AMOUNT", default_value = "100000000000")]
    capital: Amount,
    /// Give base coins to a wallet's base address, bcrt1p…, or to a key in hex. May be repeated.
    #[arg(long, value_name = "KEY=AMOUNT", value_parser = parse_coin)]
    coin: Vec<TxOut>,
    /// Receives network.toml, balances.bin and base-genesis.hex.
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::NewBaseKey { key_file } => create_base_key(&key_file),
        Command::NewMember(arguments) => create_member(arguments),
        Command::Assemble(arguments) => assemble_genesis(arguments),
    }
}

fn create_base_key(path: &Path) -> anyhow::Result<()> {
    ensure!(!path.exists(), "key file {} already exists", path.display());
    let secret: [u8; 32] = rand::random();
    write_file_atomically(path, FileAccess::OwnerOnly, |file| {
        writeln!(file, "{}", hex::encode(secret))
    })
    .with_context(|| format!("cannot write key file {}", path.display()))?;
    println!("{}", BaseKey::from_secret(&secret).get_output_key());
    Ok(())
}

fn create_member(arguments: NewMember) -> anyhow::Result<()> {
    let NewMember { key_file, api_url, p2p_address, watcher, output } = arguments;
    let role = if watcher { Role::CosigningWatcher } else { Role::Operator };
    let keys = create_key_file(&key_file, rand::random())?;
    let text = toml::to_string(&Candidate::new(&keys, role, api_url, p2p_address))?;
    std::fs::write(&output, text).with_context(|| format!("cannot write {}", output.display()))?;
    println!("{}", keys.get_address());
    Ok(())
}

fn assemble_genesis(arguments: Assemble) -> anyhow::Result<()> {
    let mut candidates: Vec<Candidate> =
        arguments.members.iter().map(|path| read_toml(path)).collect::<Result<_, _>>()?;
    candidates.sort_by_key(|candidate| candidate.address);
    let parameters: Option<Parameters> =
        arguments.parameters.as_deref().map(read_toml).transpose()?;
    let plan = GenesisPlan {
        base_url: arguments.base_url,
        base_finality_key: arguments.base_public_key,
        parameters: parameters.unwrap_or_default(),
        participants: (candidates.into_iter())
            .map(|candidate| Participant { candidate, capital: arguments.capital, is_seated: true })
            .collect(),
        balances: Vec::new(),
        extra_outputs: arguments.coin.iter().map(ToBitcoin::to_bitcoin).collect(),
    };
    let files = plan.assemble()?;
    files.write_to(&arguments.output_dir)?;
    println!("{}", files.network.genesis.compute_network_id());
    Ok(())
}

fn parse_coin(text: &str) -> anyhow::Result<TxOut> {
    let (key, amount) = text.split_once('=').context("expected KEY=AMOUNT")?;
    let key = key.parse().or_else(|_| parse_base_address(key))?;
    Ok(TxOut::to_key(key, amount.parse()?))
}
