//! The `tovana` command: argument parsing and output.

mod base_address;
mod commands;
mod era_flags;
mod files;
mod http_url;
mod node_key;
mod output;
mod output_queue;
mod process;
mod time_argument;
mod web_wallet;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use tovana_node::NodeKind;

/// The state tree copies many small nodes in each block. With this allocator a transfer takes
/// about a third of the time that it takes with glibc's (journal/transfer-execution.md).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A fast side ledger for remittances, and its bridge to a slow base ledger.
#[derive(Parser)]
#[command(name = "tovana", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    process: process::Arguments,
}

#[derive(Subcommand)]
enum Command {
    /// Watch a remittance, a repayment and a defeated false claim on a small cluster.
    Demo(commands::demo::Arguments),
    /// Run a whole network on this machine, each node as its own process.
    Devnet(commands::devnet::Arguments),
    /// Hold, send, deposit and withdraw money.
    Wallet(commands::wallet::Arguments),
    /// Serve a wallet over HTTP, for a company's payouts and collections.
    Gateway(commands::gateway::Arguments),
    /// Create a joint account, or approve its payments together with other signers.
    #[command(subcommand)]
    Joint(commands::joint::Command),
    /// Borrow a spare dispute channel with any funded key, and defeat a false claim.
    Challenge(commands::challenge::Arguments),
    /// Set up a real deployment, in which each party generates its own keys.
    #[command(subcommand)]
    Genesis(commands::genesis::Command),
    /// Make, inspect or encrypt the key file of a node or a challenger.
    Key(commands::key::Arguments),
    /// Run the simulated base ledger.
    Base(commands::base::Arguments),
    /// Run an operator: order side blocks, cosign vaults and front withdrawals.
    Operator(commands::node::Arguments),
    /// Run a watcher: re-execute the ledger, cosign vaults and defeat false claims.
    Watcher(commands::node::Arguments),
    /// The child process of an operator or watcher.
    #[command(hide = true)]
    Replica(commands::node::ReplicaArguments),
    /// Manage the seat and the money of a running node.
    Member(commands::member::Arguments),
    /// Consent to moving the network to the newest era, and wait for it.
    Upgrade(commands::upgrade::Arguments),
    /// Show the state of a running operator or watcher.
    Status(commands::status::Arguments),
    /// Offer open-loop load to a devnet, and verify every receipt.
    Bench(commands::bench::Arguments),
    /// Merge benchmark histories, add a devnet's final state and base chain, and check them.
    Audit(commands::audit::Arguments),
    /// Run a named scenario on real processes, and check the promises.
    Scenario(commands::scenario::Arguments),
    /// Check a recorded history against the promises.
    Check(commands::check::Arguments),
    /// Print the OpenAPI document of the nodes' HTTP API.
    Openapi,
    /// Print a completion script for a shell.
    Completions { shell: clap_complete::Shell },
}

impl Command {
    async fn run(self, process: &process::Arguments) -> anyhow::Result<()> {
        match self {
            Self::Demo(arguments) => commands::demo::run(arguments).await,
            Self::Devnet(arguments) => commands::devnet::run(arguments).await,
            Self::Wallet(arguments) => commands::wallet::run(arguments).await,
            Self::Gateway(arguments) => commands::gateway::run(arguments).await,
            Self::Joint(command) => commands::joint::run(command).await,
            Self::Challenge(arguments) => commands::challenge::run(arguments, process).await,
            Self::Genesis(command) => commands::genesis::run(command),
            Self::Key(arguments) => commands::key::run(&arguments),
            Self::Base(arguments) => commands::base::run(arguments).await,
            Self::Operator(arguments) => {
                commands::node::run(NodeKind::Operator, arguments, process).await
            }
            Self::Watcher(arguments) => {
                commands::node::run(NodeKind::Watcher, arguments, process).await
            }
            Self::Replica(arguments) => commands::node::run_replica(arguments).await,
            Self::Member(arguments) => commands::member::run(arguments).await,
            Self::Upgrade(arguments) => commands::upgrade::run(arguments).await,
            Self::Status(arguments) => commands::status::run(arguments).await,
            Self::Bench(arguments) => commands::bench::run(arguments).await,
            Self::Audit(arguments) => commands::audit::run(arguments).await,
            Self::Scenario(arguments) => commands::scenario::run(arguments).await,
            Self::Check(arguments) => commands::check::run(&arguments),
            Self::Openapi => commands::openapi::run(),
            Self::Completions { shell } => commands::completions::run(shell, Arguments::command()),
        }
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    process::run_command(&arguments.process, arguments.command.run(&arguments.process))
}
