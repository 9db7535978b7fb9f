//! The files of a devnet directory.
//!
//! ```text
//! network.toml      written once the devnet is ready
//! genesis/          network.toml, balances.bin and base-genesis.hex, as `tovana genesis` writes them
//! base/             base.key, data/, log
//! operator-N/       node.toml, node.key, data/, log; watcher-N/ likewise
//! ```

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context as _, ensure};
use rayon::prelude::*;
use tovana_base::FinalityKey;
use tovana_chain::BaseKey;
use tovana_client::Network;
use tovana_node::genesis::{
    Candidate, GenesisPlan, NETWORK_FILE_NAME, Participant, build_default_url,
};
use tovana_node::key_file::{create_base_key_file, create_key_file};
use tovana_protocol::{Amount, Role};
use tovana_storage::{FileAccess, match_prefix, write_output_file};

use super::{DevnetConfig, NodeAddresses, NodeId};
use crate::aged_state::write_aged_state;

/// Each vault costs a signing round, so `max_vault_amount` grows to keep the bootstrap short.
const MAX_ALLOCATION_VAULTS: u64 = 32;
const MAX_ALLOCATION: Amount = Amount(10_000_000_000_000_000);
const FAUCET_AMOUNT: Amount = Amount(200_000_000_000_000_000);
const CAPITAL_IN_VAULTS: u64 = 8;

impl DevnetConfig {
    pub fn get_network_file(&self) -> PathBuf {
        self.directory.join(NETWORK_FILE_NAME)
    }

    pub fn get_data_directory(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join("data")
    }

    pub fn get_log_file(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join("log")
    }

    pub fn get_node_directory(&self, node: NodeId) -> PathBuf {
        self.directory.join(node.to_string())
    }

    pub fn get_genesis_directory(&self) -> PathBuf {
        self.directory.join("genesis")
    }

    /// Returns the network of an earlier run in this directory, which must have the same shape.
    pub(super) fn load_network(&self) -> anyhow::Result<Option<Network>> {
        let path = self.get_genesis_directory().join(NETWORK_FILE_NAME);
        if !path.exists() {
            return Ok(None);
        }
        let network = Network::load(&path)?;
        let [operator_count, watcher_count] = [Role::Operator, Role::CosigningWatcher]
            .map(|role| network.genesis.list_members(role).count());
        let accounts = network.devnet.context("the directory holds a network that is no devnet")?;
        ensure!(
            (operator_count, watcher_count, accounts)
                == (self.operator_count, self.watcher_count, self.get_accounts()),
            "{} holds a devnet made with --operators {operator_count} --watchers {watcher_count} \
             --accounts {} --starting-balance {} --seed {}; pass those, or another directory",
            self.directory.display(),
            accounts.account_count,
            accounts.starting_balance,
            accounts.seed,
        );

        Ok(Some(network))
    }

    /// Writes the genesis last, so that an interrupted call is repeated whole.
    pub(super) fn create_files(
        &self,
        addresses: &BTreeMap<NodeId, NodeAddresses>,
    ) -> anyhow::Result<Network> {
        let plan = self.build_plan(addresses)?;
        for (&node, node_addresses) in addresses {
            self.create_node_files(node, node_addresses)?;
        }
        let mut files = plan.assemble()?;
        files.network.devnet = Some(self.get_accounts());
        files.network.base_admin_url = Some(format!("http://{}", addresses[&NodeId::Base].admin));
        files.write_to(&self.get_genesis_directory())?;
        if self.aged_shard_count > 0 {
            write_aged_state(
                &files.network.genesis,
                &self.get_genesis_directory(),
                self.aged_shard_count,
            )?;
        }
        Ok(files.network)
    }

    fn build_plan(
        &self,
        addresses: &BTreeMap<NodeId, NodeAddresses>,
    ) -> anyhow::Result<GenesisPlan> {
        let total = (self.starting_balance.checked_mul(self.account_count))
            .filter(|total| *total <= MAX_ALLOCATION)
            .with_context(|| {
                format!(
                    "{} accounts with starting balance {} exceed the total of {MAX_ALLOCATION}",
                    self.account_count, self.starting_balance
                )
            })?;
        let mut parameters = self.parameters.clone();
        parameters.max_vault_amount =
            parameters.max_vault_amount.max(Amount(total.0.div_ceil(MAX_ALLOCATION_VAULTS)));
        let default_capital =
            Amount(parameters.max_vault_amount.0.saturating_mul(CAPITAL_IN_VAULTS))
                .saturating_add(parameters.operator_stake.max(parameters.watcher_stake));

        let build_participant = |node: NodeId| Participant {
            candidate: self.build_candidate(node, &addresses[&node]),
            capital: self.capital.get(&node).copied().unwrap_or(default_capital),
            is_seated: !self.is_spare(node),
        };
        let accounts = self.get_accounts();
        let funded_count = if total == Amount::ZERO { 0 } else { self.account_count };
        let base_secret = self.derive_seed(NodeId::Base);
        let faucet = FinalityKey::from_secret(base_secret)?
            .build_faucet_output(bitcoin::Amount::from_sat(FAUCET_AMOUNT.0));
        Ok(GenesisPlan {
            base_url: build_default_url(addresses[&NodeId::Base].api),
            base_finality_key: BaseKey::from_secret(&base_secret).get_output_key(),
            participants: self.list_nodes().into_iter().map(build_participant).collect(),
            balances: (0..funded_count)
                .into_par_iter()
                .map(|index| {
                    (accounts.derive_account_key(index).get_address(), self.starting_balance)
                })
                .collect(),
            extra_outputs: vec![faucet],
            parameters,
            era_2: self.era_2,
        })
    }

    pub(super) fn build_candidate(&self, node: NodeId, addresses: &NodeAddresses) -> Candidate {
        let (role, p2p_address) = match node {
            NodeId::Operator(_) => (Role::Operator, Some(addresses.p2p)),
            _ => (Role::CosigningWatcher, None),
        };
        Candidate::new(
            &self.derive_keys(node),
            role,
            build_default_url(addresses.api),
            p2p_address.map(Into::into),
        )
    }

    fn create_node_files(&self, node: NodeId, addresses: &NodeAddresses) -> anyhow::Result<()> {
        let directory = self.get_node_directory(node);
        std::fs::create_dir_all(&directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let seed = self.derive_seed(node);
        if node == NodeId::Base {
            let path = directory.join("base.key");
            return if path.exists() { Ok(()) } else { create_base_key_file(&path, seed) };
        }
        let key_file = directory.join("node.key");
        if !key_file.exists() {
            create_key_file(&key_file, seed)?;
        }
        let NodeAddresses { api, p2p, admin } = addresses;
        let header =
            format!("network = \"../genesis/{NETWORK_FILE_NAME}\"\nkey_file = \"node.key\"\n");
        let mut text = format!(
            "{header}data_dir = \"data\"\nlisten = \"{api}\"\np2p_listen = \"{p2p}\"\n\
             admin_listen = \"{admin}\"\n"
        );
        if let Some(count) = self.max_replay_blocks {
            text += &format!("max_replay_blocks = {count}\n");
        }
        text += "\n[tuning]\n";
        if let Some(interval) = self.side_block_interval {
            text += &format!("block_interval_ms = {}\n", interval.as_millis());
        }
        if let Some(count) = self.snapshot_interval_operations {
            text += &format!("snapshot_interval_operations = {count}\n");
        }
        if self.is_short_of_cores() {
            // A second thread finds no free core, and waking it costs a twentieth of a replica's time.
            text += "consensus_threads = 1\n";
        }
        let write = |file: &mut dyn std::io::Write| file.write_all(text.as_bytes());
        let path = directory.join("node.toml");
        write_output_file(&path, FileAccess::Public, match_prefix(header), write)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
