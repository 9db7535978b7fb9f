//! A real deployment, set up as docs/operating.md says: every party generates its own keys.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Output, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::process::{Child, Command};
use tovana_harness::devnet::{Devnet, Hosts, NodeAddresses, NodeId, PortBlock};
use tovana_harness::wait::wait_until;

use crate::dispute_steps::build_config;
use crate::support::{EXECUTABLE, Fixture};

const TIMEOUT: Duration = Duration::from_secs(300);
const MEMBERS: [NodeId; 3] = [NodeId::Operator(0), NodeId::Operator(1), NodeId::Watcher(0)];
const NODE_CONFIG: &str = include_str!("../../../../deploy/node.toml");

/// Runs `tovana` command lines in one directory.
struct Shell<'a>(&'a Path);

impl Shell<'_> {
    fn build_command(&self, line: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(line.split_whitespace()).current_dir(self.0).kill_on_drop(true);
        command.env("CREDENTIALS_DIRECTORY", self.0.join("credentials"));
        command
    }

    async fn run_line(&self, line: &str) -> Output {
        self.build_command(line).output().await.unwrap()
    }

    async fn read_output(&self, line: &str) -> String {
        let output = self.run_line(line).await;
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    async fn expect_error(&self, line: &str, expected: &str) {
        let output = self.run_line(line).await;
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected), "{line}: {message}");
    }

    fn spawn_line(&self, line: &str) -> Child {
        self.build_command(line).stderr(Stdio::null()).spawn().unwrap()
    }
}

fn build_node_line(node: NodeId, NodeAddresses { api, p2p, admin }: NodeAddresses) -> String {
    let command = if node == NodeId::Watcher(0) { "watcher" } else { "operator" };
    format!(
        "{command} --config node.toml --key-file {node}.key --data-dir {node} \
         --listen {api} --p2p-listen {p2p} --admin-listen {admin}"
    )
}

/// Returns the network identifier.
async fn create_genesis(shell: &Shell<'_>, addresses: &BTreeMap<NodeId, NodeAddresses>) -> String {
    let base_key = shell.read_output("genesis new-base-key --key-file base.key").await;
    for node in MEMBERS {
        let NodeAddresses { api, p2p, .. } = addresses[&node];
        let role = if node == NodeId::Watcher(0) {
            "--watcher".into()
        } else {
            format!("--p2p-address localhost:{}", p2p.port())
        };
        let line =
            format!("genesis new-member --key-file {node}.key --api-url https://{api} {role}");
        shell.expect_error(&format!("{line} --output base.key"), "--output base.key").await;
        let line = format!("{line} --output {node}.toml");
        shell.read_output(&line).await;
        shell.expect_error(&line, "already exists").await;
    }
    let base = addresses[&NodeId::Base].api;
    let assemble = format!(
        "genesis assemble --base-url https://{base} --base-public-key {base_key} --output-dir genesis"
    );
    for (arguments, expected) in [
        ("operator-0.toml", "0 cosigning watchers"),
        ("operator-0.toml operator-0.toml watcher-0.toml", "both publish"),
        ("operator-0.toml watcher-0.key", "it is a secret key file"),
        ("operator-0.toml watcher-0.toml --capital 5", "--capital is 5"),
        ("operator-0.toml watcher-0.toml --capital 30600000000", "30000000000 for exits"),
    ] {
        shell.expect_error(&format!("{assemble} {arguments}"), expected).await;
    }
    let ordered = format!("{assemble} operator-0.toml operator-1.toml watcher-0.toml");
    let reordered = format!("{assemble} watcher-0.toml operator-1.toml operator-0.toml");
    let read_era = |directory: &str| {
        let path = shell.0.join(directory).join("network.toml");
        tovana_client::Network::load(&path).unwrap().genesis.era_2
    };
    shell.read_output(&ordered.replace("dir genesis", "dir era-1 --era-1")).await;
    let network_id = shell.read_output(&ordered).await;
    assert!(read_era("era-1").is_none() && read_era("genesis").is_some(), "era 2 is the default");
    assert_eq!(shell.read_output(&reordered).await, network_id);
    network_id
}

#[tokio::test(flavor = "multi_thread")]
async fn independent_parties_open_a_network_and_can_monitor_it() {
    let fixture = Fixture::acquire().await;
    let shell = Shell(&fixture.options.output_directory);
    let ports = PortBlock::reserve(None).unwrap();
    let addresses =
        ports.assign_addresses(&[&[NodeId::Base], &MEMBERS[..]].concat(), None).unwrap();
    let base = addresses[&NodeId::Base].api;

    let network_id = create_genesis(&shell, &addresses).await;
    check_shipped_config(&shell).await;
    encrypt_watcher_key(&shell).await;

    let _base = shell.spawn_line(&format!(
        "base --genesis-block genesis/base-genesis.hex --key-file base.key --data-dir base \
         --listen {base} --block-interval 200ms"
    ));
    let nodes = MEMBERS.map(|node| shell.spawn_line(&build_node_line(node, addresses[&node])));
    let watcher = addresses[&NodeId::Watcher(0)];
    wait_until("the stakes are funded", TIMEOUT, async || {
        let totals: Value =
            reqwest::get(format!("http://{}/v1/totals", watcher.api)).await?.json().await?;
        let readiness = reqwest::get(format!("http://{}/ready", watcher.api)).await?;
        Ok(totals["is_open"] == true && readiness.status().is_success())
    })
    .await
    .unwrap();
    let status = shell.read_output(&format!("status --json {}", watcher.admin)).await;
    let status: Value = serde_json::from_str(&status).unwrap();
    assert_eq!(
        (&status["network_id"], &status["stake"]),
        (&network_id.into(), &1_000_000_000.into())
    );
    check_metrics(watcher).await;

    for mut node in nodes {
        for signal in [Signal::HUP, Signal::TERM] {
            kill_process(Pid::from_raw(node.id().unwrap().cast_signed()).unwrap(), signal).unwrap();
        }
        assert!(node.wait().await.unwrap().success(), "SIGHUP is ignored, and SIGTERM is clean");
    }
    let line = build_node_line(NodeId::Watcher(0), watcher);
    for (old, new, expected) in [
        ("--data-dir watcher-0", "--data-dir operator-0", "belongs to node"),
        ("--data-dir watcher-0", "--data-dir operator-0 --check", "belongs to node"),
        ("watcher-0.key", "operator-0.key", "run `tovana operator`"),
    ] {
        shell.expect_error(&line.replace(old, new), expected).await;
    }
    std::fs::set_permissions(shell.0.join("watcher-0.key"), PermissionsExt::from_mode(0o644))
        .unwrap();
    shell.expect_error(&line, "chmod 600").await;
}

/// Only the admin port serves metrics, each once.
async fn check_metrics(addresses: NodeAddresses) {
    let public = reqwest::get(format!("http://{}/metrics", addresses.api)).await.unwrap();
    assert_eq!(public.status(), 404);
    let text = reqwest::get(format!("http://{}/metrics", addresses.admin))
        .await
        .unwrap()
        .text()
        .await
        .unwrap();
    let mut names = BTreeSet::new();
    for name in text.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next()) {
        assert!(names.insert(name), "{name} is declared twice");
    }
}

/// `--check` accepts the shipped config, with the unit's state directory, and creates nothing.
async fn check_shipped_config(shell: &Shell<'_>) {
    std::fs::write(shell.0.join("node.toml"), NODE_CONFIG.replace("/var/lib/tovana", "state"))
        .unwrap();
    let line = "watcher --check --config node.toml --key-file watcher-0.key";
    assert!(shell.read_output(line).await.ends_with("is valid."));
    for (arguments, expected) in [
        ("--mirror-dir absent", "mirror_dir: absent is not a directory"),
        ("--mirror-dir state/data/mirror", "is inside data_dir"),
        ("--data-dir base.key", "base.key is not a directory"),
        ("--disk-reserve-mib 1", "disk_reserve_mib is 1; expected at least 32"),
        ("--disk-reserve-mib 4000000000", "MiB of the volume of data_dir"),
        ("--data-dir ~/data", "only a shell expands"),
        ("--network absent.toml", "absent.toml"),
        ("--admin-listen 127.0.0.1:8080", "expected different ports"),
        ("--drain-limit 5", "a watcher drains no vault"),
    ] {
        shell.expect_error(&format!("{line} {arguments}"), expected).await;
    }
    for (tuning, expected) in [
        ("max_block_operations = 0", "tuning.max_block_operations is 0"),
        ("block_interval_ms = 1000", "tuning.block_interval_ms is 1000"),
    ] {
        let text = format!("{NODE_CONFIG}[tuning]\n{tuning}");
        std::fs::write(shell.0.join("tuned.toml"), text).unwrap();
        shell.expect_error(&line.replace("node.toml", "tuned.toml"), expected).await;
    }
    // The nodes later start from these files, as an editor and a container platform leave them.
    for (name, mode) in [
        ("node.toml", 0o440),
        ("operator-0.key", 0o660),
        ("watcher-0.key", 0o440),
        ("base.key", 0o440),
        ("genesis/network.toml", 0o440),
    ] {
        let path = shell.0.join(name);
        let text = std::fs::read_to_string(&path).unwrap().replace('\n', "\r\n");
        std::fs::write(&path, format!("\u{feff}{text}")).unwrap();
        std::fs::set_permissions(&path, PermissionsExt::from_mode(mode)).unwrap();
    }
    shell.read_output("operator --check --config node.toml --key-file operator-0.key").await;
    assert!(!shell.0.join("state").exists());
}

/// Afterwards the watcher starts only with its credential.
async fn encrypt_watcher_key(shell: &Shell<'_>) {
    let read_key_file = || std::fs::read_to_string(shell.0.join("watcher-0.key")).unwrap();
    let seed = read_key_file().parse::<toml::Table>().unwrap()["seed"].as_str().unwrap().to_owned();
    let addresses = shell.read_output("key show watcher-0.key").await;
    for (name, text) in [("empty", "\n"), ("first", "first\n"), ("second", "\u{feff}second\r\n")] {
        std::fs::write(shell.0.join(name), text).unwrap();
    }
    let encrypt = "key encrypt watcher-0.key --passphrase-file";
    shell.expect_error(&format!("{encrypt} empty"), "the passphrase is empty").await;
    assert_eq!(shell.read_output(&format!("{encrypt} first")).await, addresses);
    shell.expect_error(&format!("{encrypt} second"), "--old-passphrase-file").await;
    shell.read_output(&format!("{encrypt} second --old-passphrase-file first")).await;
    assert!(!read_key_file().contains(&seed));
    assert_eq!(shell.read_output("key show watcher-0.key").await, addresses);

    shell.read_output("key new new.key --passphrase-file first").await;
    let check = "watcher --check --config node.toml --key-file";
    shell.read_output(&format!("{check} new.key --passphrase-file first")).await;
    for (arguments, expected) in [
        ("new.key", "systemd credential tovana-passphrase"),
        ("watcher-0.key --passphrase-file first", "the passphrase is wrong"),
        ("watcher-0.key --passphrase-file genesis", "not a regular file"),
    ] {
        shell.expect_error(&format!("{check} {arguments}"), expected).await;
    }
    std::fs::create_dir(shell.0.join("credentials")).unwrap();
    std::fs::write(shell.0.join("credentials/tovana-passphrase"), "second").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_devnet_machine_resumes_while_another_is_down() -> anyhow::Result<()> {
    let fixture = Fixture::acquire().await;
    drop(Devnet::start(build_config(&fixture)).await?);
    let mut config = build_config(&fixture);
    let mut local_nodes = [vec![NodeId::Base], config.list_nodes()].concat();
    let addresses = local_nodes.iter().map(|node| (*node, Ipv4Addr::LOCALHOST.into())).collect();
    local_nodes.retain(|node| *node != NodeId::Operator(3));
    let expected_count = local_nodes.len();
    config.hosts = Some(Hosts { addresses, local_nodes });
    let devnet = tokio::time::timeout(TIMEOUT, Devnet::start(config)).await??;
    assert_eq!(devnet.list_running_nodes().len(), expected_count);
    Ok(())
}
