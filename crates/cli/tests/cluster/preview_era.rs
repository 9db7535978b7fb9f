//! A network with the older rules of era 2 is refused, and its files stay as they are.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tokio::process::Command;
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_protocol::base::Txid;
use tovana_protocol::{BaseHeight, Digest, EraParameters, EraStart, UpgradeTerms, VaultIndex};
use tovana_storage::{Database, Table};

use crate::stored_files::list_files;
use crate::support::{EXECUTABLE, Fixture};

const PREVIEW_ROOT: &str = "a0525cbde87fbd92c010ee834789a35272b372b7d4efff3c4b8cd764e936f076";
const NODE: NodeId = NodeId::Operator(0);

fn read_files(directory: &Path) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    list_files(directory).into_iter().map(|path| Ok((path.clone(), std::fs::read(path)?))).collect()
}

/// Stores what a node of era 1 stores when a commit is final.
fn store_upgrade(config: &DevnetConfig, era_parameters: EraParameters) -> Result<Database> {
    let height = BaseHeight(100);
    let terms = UpgradeTerms {
        era_parameters,
        roster_height: BaseHeight(50),
        watcher_set: Digest::ZERO,
        first_vault_index: VaultIndex(10),
    };
    let start = EraStart {
        terms,
        commit_txid: Txid([1; 32]),
        height,
        program_height: height,
        registry_origin: None,
    };
    let directory = config.get_data_directory(NODE);
    std::fs::create_dir_all(&directory)?;
    let database = Database::open(&directory.join("node.redb"))?;
    database.put(Table::new("era_start_v1"), &(), &start)?;
    Ok(database)
}

#[tokio::test(flavor = "multi_thread")]
async fn node_check_and_devnet_refuse_the_older_era_2_and_change_no_file() -> Result<()> {
    let era_parameters = EraParameters::new(PREVIEW_ROOT.parse()?);
    for is_upgraded in [false, true] {
        let fixture = Fixture::acquire().await;
        let era_2 = (!is_upgraded).then_some(era_parameters);
        let config = DevnetConfig { era_2, ..fixture.options.build_devnet_config() };
        let devnet = Devnet::prepare(config.clone()).await?;
        devnet.network.save(&config.get_network_file())?;
        drop(devnet);
        // An open database has the file of a node that runs or was killed.
        let _database = is_upgraded.then(|| store_upgrade(&config, era_parameters)).transpose()?;
        let files = read_files(&config.directory)?;

        let mut messages = Vec::new();
        for options in [&[][..], &["--check"]] {
            let config_file = config.get_data_directory(NODE).with_file_name("node.toml");
            let mut command = Command::new(EXECUTABLE);
            let output = command
                .args(["operator", "--config"])
                .arg(config_file)
                .args(options)
                .output()
                .await?;
            assert!(!output.status.success(), "options are {options:?}");
            messages.push(String::from_utf8(output.stderr)?);
        }
        messages.extend(Devnet::start(config.clone()).await.err().map(|error| error.to_string()));
        let is_clear = |message: &&String| message.contains("the older era 2 of commit 2ed60bf");
        assert_eq!(messages.iter().filter(is_clear).count(), 3, "{messages:#?}");
        assert!(
            read_files(&config.directory)? == files,
            "a file changed; is_upgraded is {is_upgraded}"
        );
    }
    Ok(())
}
