//! The command line of each process of a devnet.

use std::ffi::OsStr;
use std::process::Command;

use tovana_node::genesis::BASE_GENESIS_FILE_NAME;

use super::{DevnetConfig, NodeAddresses, NodeId};
use crate::aged_state::AGED_GENESIS;
use crate::misbehaviour::CHALLENGER_SERVICES;

const MAX_NODE_THREADS: usize = 8;
/// The operators of a small devnet keep their priority, or other programs could starve them.
const MAX_UNPRIORITIZED_MEMBERS: usize = 12;

impl DevnetConfig {
    pub(super) fn build_command(&self, node: NodeId, addresses: &NodeAddresses) -> Command {
        let directory = self.get_node_directory(node);
        let mut command = self.configure_executable(node);
        command.arg(node.split_kind().0);
        if node == NodeId::Base {
            let interval = (self.block_interval)
                .map_or("manual".to_owned(), |interval| format!("{}ms", interval.as_millis()));
            command
                .arg("--genesis-block")
                .arg(self.get_genesis_directory().join(BASE_GENESIS_FILE_NAME))
                .arg("--key-file")
                .arg(directory.join("base.key"))
                .arg("--data-dir")
                .arg(self.get_data_directory(node))
                .args(["--listen", &addresses.api.to_string()])
                .args(["--admin-listen", &addresses.admin.to_string()])
                .args(["--block-interval", &interval]);
            return command;
        }
        command.arg("--config").arg(directory.join("node.toml"));
        // An earlier release ignores the variable, and would refuse the option.
        command.env("TOVANA_DISK_RESERVE_MIB", self.disk_reserve_mib.to_string());
        if let (NodeId::Operator(_), Some(limit)) = (node, self.instant_fronting_limit) {
            command.args(["--instant-fronting-limit", &limit.to_string()]);
        }
        if let Some(specification) = self.get_misbehaviour(node) {
            command.args(["--misbehave", &specification]);
        }
        command
    }

    fn get_misbehaviour(&self, node: NodeId) -> Option<String> {
        match self.misbehaviours.get(&node) {
            None if self.aged_shard_count > 0 => Some(AGED_GENESIS.to_owned()),
            given if self.has_challenging_operators || !matches!(node, NodeId::Operator(_)) => {
                given.cloned()
            }
            None => Some(format!("without:{CHALLENGER_SERVICES}")),
            Some(given) if given.starts_with("without:") => {
                Some(format!("{given},{CHALLENGER_SERVICES}"))
            }
            Some(given) if given == "claims-only" => Some(format!("{given}:{CHALLENGER_SERVICES}")),
            given => given.cloned(),
        }
    }

    fn build_limited_command(&self, program: impl AsRef<OsStr>) -> Command {
        let Some(limit) = self.open_file_limit else { return Command::new(program) };
        let mut command = Command::new("sh");
        command.args(["-c", &format!(r#"ulimit -n {limit} && exec "$0" "$@""#)]).arg(program);
        command
    }

    /// Whether the devnet is large, and has more members than the one machine that runs it has cores.
    pub(super) fn is_short_of_cores(&self) -> bool {
        self.hosts.is_none()
            && self.list_members().len() > count_cores().max(MAX_UNPRIORITIZED_MEMBERS)
    }

    /// Returns the executable, set up for the node's share of a machine that runs every node.
    fn configure_executable(&self, node: NodeId) -> Command {
        let mut command = self.build_limited_command(&self.executable);
        if self.hosts.is_some() || node == NodeId::Base {
            return command;
        }
        let member_count = self.list_members().len();
        // Dozens of nodes with a thread per core each would spend their time switching.
        let mut thread_count = (2 * count_cores() / member_count).clamp(2, MAX_NODE_THREADS);
        if matches!(node, NodeId::Watcher(_)) {
            thread_count = MAX_NODE_THREADS;
        } else if self.is_short_of_cores() {
            // In a real network, operators cannot take CPU time from a watcher or the base ledger.
            command = self.build_limited_command("nice");
            command.args(["-n", "10"]).arg(&self.executable);
        }
        for name in ["TOKIO_WORKER_THREADS", "RAYON_NUM_THREADS"] {
            command.env(name, thread_count.to_string());
        }
        command
    }
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(2, usize::from)
}
