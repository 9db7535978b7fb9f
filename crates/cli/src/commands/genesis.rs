//! `tovana genesis`: sets up a network in which no party sees another's secret keys.

use std::collections::HashMap;
use std::fs::File;
use std::io::Write as _;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, bail, ensure};
use tovana_bridge::{MAX_DEPOSIT_VAULTS, round_up_last_vault};
use tovana_chain::{BaseKey, ToBitcoin};
use tovana_client::api::HostPort;
use tovana_ledger::Rules;
use tovana_node::genesis::{Candidate, GenesisPlan, Participant};
use tovana_node::key_file::{create_base_key_file, create_key_file};
use tovana_protocol::base::{OutputKey, TxOut};
use tovana_protocol::{Amount, Genesis, Parameters, Role};

use crate::base_address::parse_base_address;
use crate::era_flags::EraFlags;
use crate::files::read_toml;
use crate::http_url::parse_http_url;
use crate::output::print_result;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Generate the base ledger's finality key, and print its public key.
    NewBaseKey {
        /// Receives the secret key.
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
    /// Where others reach the node's API, such as operator.example:8080.
    #[arg(long, value_name = "URL", value_parser = parse_http_url)]
    api_url: String,
    /// Where other operators reach the node's consensus port.
    #[arg(long, value_name = "HOST:PORT", required_unless_present = "watcher")]
    p2p_address: Option<HostPort>,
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
    /// Where nodes and wallets reach the base ledger, such as base.example:3000.
    #[arg(long, value_name = "URL", value_parser = parse_http_url)]
    base_url: String,
    /// What `new-base-key` printed.
    #[arg(long, value_name = "HEX")]
    base_public_key: OutputKey,
    /// A TOML file with the parameters that differ from the defaults.
    #[arg(long, value_name = "FILE")]
    parameters: Option<PathBuf>,
    #[command(flatten)]
    era: EraFlags,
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
    let secret = rand::random();
    create_base_key_file(path, secret)?;
    print_result(BaseKey::from_secret(&secret).get_output_key())
}

/// Creates both files or neither, and replaces none: a mistyped `output` may be a key file.
fn create_member(arguments: NewMember) -> anyhow::Result<()> {
    let NewMember { key_file, api_url, p2p_address, watcher, output } = arguments;
    let role = if watcher { Role::CosigningWatcher } else { Role::Operator };
    let keys = create_key_file(&key_file, rand::random())?;
    let text = toml::to_string(&Candidate::new(&keys, role, api_url, p2p_address))?;
    if let Err(error) = File::create_new(&output).and_then(|mut file| write!(file, "{text}")) {
        std::fs::remove_file(key_file)?;
        return Err(error).with_context(|| format!("cannot create --output {}", output.display()));
    }
    print_result(keys.get_address())
}

fn assemble_genesis(arguments: Assemble) -> anyhow::Result<()> {
    let candidates = read_candidates(&arguments.members)?;
    let parameters: Parameters =
        arguments.parameters.as_deref().map(read_toml).transpose()?.unwrap_or_default();
    let era_2 = arguments.era.build_era_parameters();
    if era_2.is_some() {
        parameters.validate_demand_window()?;
    }
    let capital = arguments.capital;
    let plan = GenesisPlan {
        base_url: arguments.base_url,
        base_finality_key: arguments.base_public_key,
        parameters,
        era_2,
        participants: (candidates.into_iter())
            .map(|candidate| Participant { candidate, capital, is_seated: true })
            .collect(),
        balances: Vec::new(),
        extra_outputs: arguments.coin.iter().map(ToBitcoin::to_bitcoin).collect(),
    };
    let files = plan.assemble()?;
    check_stakes(&files.network.genesis, capital)?;
    files.write_to(&arguments.output_dir)?;
    print_result(files.network.genesis.compute_network_id())
}

/// The ledger opens only once each member has made one deposit of its stake. No deposit is signed
/// before each watcher has locked a channel bond against every other member.
fn check_stakes(genesis: &Genesis, capital: Amount) -> anyhow::Result<()> {
    let parameters = &genesis.parameters;
    let limit = Amount(parameters.max_vault_amount.0.saturating_mul(MAX_DEPOSIT_VAULTS.into()));
    let [operator_stake, watcher_stake] = [parameters.operator_stake, parameters.watcher_stake]
        .map(|stake| round_up_last_vault(stake, parameters, genesis.get_min_vault_amount()));
    let stake = operator_stake.max(watcher_stake);
    ensure!(
        stake <= limit,
        "a stake is {stake}; expected at most {limit} ({MAX_DEPOSIT_VAULTS} * max_vault_amount)"
    );
    ensure!(capital > stake, "--capital is {capital}; expected more than the stake of {stake}");
    let bond = Rules::from_genesis(genesis).get_root_amount(parameters);
    let bonds = Amount(bond.0.saturating_mul(genesis.members.len() as u64 - 1));
    let working_capital = tovana_guard::payout::compute_min_watcher_capital(parameters);
    let required = [bonds, parameters.challenge_reward, working_capital]
        .into_iter()
        .fold(watcher_stake, Amount::saturating_add);
    ensure!(
        capital > required,
        "--capital is {capital}; expected more than {required}, which a watcher needs for its \
         stake, its channel bonds of {bonds}, its fee reserve, and {working_capital} for exits and \
         the bids of its moves"
    );
    Ok(())
}

/// Sorts them, so that the genesis does not depend on the order of `paths`.
fn read_candidates(paths: &[PathBuf]) -> anyhow::Result<Vec<Candidate>> {
    let (mut candidates, mut owners) = (Vec::new(), HashMap::new());
    for path in paths {
        let (candidate, name) = (read_toml::<Candidate>(path)?, path.display());
        let url = &candidate.api_url;
        let url = parse_http_url(url).with_context(|| format!("api_url in {name} is {url:?}"))?;
        let p2p_address = candidate.p2p_address.clone().map(String::from);
        for endpoint in p2p_address.into_iter().chain([url]) {
            if let Some(owner) = owners.insert(endpoint.clone(), path) {
                bail!("{} and {name} both publish {endpoint}", owner.display());
            }
        }
        candidates.push(candidate);
    }
    candidates.sort_by_key(|candidate| candidate.address);
    Ok(candidates)
}

fn parse_coin(text: &str) -> anyhow::Result<TxOut> {
    let (key, amount) = text.split_once('=').context("expected KEY=AMOUNT")?;
    let key = key.parse().or_else(|_| parse_base_address(key))?;
    tovana_keys::check_destination(key)?;
    Ok(TxOut::to_key(key, amount.parse()?))
}
