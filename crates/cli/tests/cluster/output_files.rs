//! No command replaces a file that it did not write. These tests need no cluster.

use std::path::Path;
use std::process::{Child, Command, Stdio};

use tovana_harness::history::HistoryWriter;

use crate::support::EXECUTABLE;

fn start_command(directory: &Path, arguments: &str) -> Child {
    let mut command = Command::new(EXECUTABLE);
    command.current_dir(directory).args(arguments.split(' ')).stdout(Stdio::piped());
    command.stderr(Stdio::null()).spawn().unwrap()
}

/// Returns the standard output if the command succeeds.
fn read_output(child: Child) -> Option<String> {
    let output = child.wait_with_output().unwrap();
    output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
}

#[test]
fn only_one_of_several_parallel_commands_creates_a_key_file() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("passphrase"), "secret").unwrap();
    for (create, show) in [
        ("wallet --wallet w --json new --no-passphrase", "wallet --wallet w --json address"),
        ("key --json new k --passphrase-file passphrase", "key --json show k"),
    ] {
        let parse_address = |text: String| {
            serde_json::from_str::<serde_json::Value>(&text).unwrap()["address"].take()
        };
        let children = [(); 4].map(|()| start_command(directory.path(), create));
        let created: Vec<_> =
            children.into_iter().filter_map(read_output).map(parse_address).collect();
        let stored = read_output(start_command(directory.path(), show)).map(parse_address);
        assert_eq!(created, [stored.unwrap()], "{create}");
    }
}

#[test]
fn assemble_refuses_foreign_files_and_a_genesis_that_cannot_open() {
    let directory = tempfile::tempdir().unwrap();
    let run_command = |arguments: &str| read_output(start_command(directory.path(), arguments));
    let base_key = run_command("genesis new-base-key --key-file base.key").unwrap();
    for options in [
        "--key-file o.key --output o.toml --api-url a:1 --p2p-address 127.0.0.1:2",
        "--key-file w.key --output w.toml --api-url b:1 --watcher",
    ] {
        run_command(&format!("genesis new-member {options}")).unwrap();
    }
    let assemble = |options: &str| {
        let key = base_key.trim();
        run_command(&format!(
            "genesis assemble o.toml w.toml --base-url c:1 --base-public-key {key} {options}"
        ))
    };
    let network_id = assemble("--output-dir first").unwrap();
    assert_eq!(assemble("--output-dir first"), Some(network_id));
    let read_block = || std::fs::read(directory.path().join("first/base-genesis.hex")).unwrap();
    let block = read_block();
    assert_eq!(assemble("--output-dir first --capital 200000000000"), None);
    assert_eq!(read_block(), block);

    std::fs::write(directory.path().join("small.toml"), "max_vault_amount = 10000000").unwrap();
    for options in ["--parameters small.toml", "--capital 1000000001"] {
        assert_eq!(assemble(&format!("--output-dir closed {options}")), None, "{options}");
    }

    let key = std::fs::read(directory.path().join("base.key")).unwrap();
    for name in ["network.toml", "balances.bin", "base-genesis.hex"] {
        let path = directory.path().join(name).join(name);
        std::fs::create_dir(path.parent().unwrap()).unwrap();
        std::fs::write(&path, &key).unwrap();
        assert_eq!(assemble(&format!("--output-dir {name}")), None);
        assert_eq!(std::fs::read(path).unwrap(), key);
    }
}

#[test]
fn run_refuses_an_output_directory_with_files_that_no_run_wrote() {
    for name in ["history.jsonl", "report.json"] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(name);
        std::fs::write(&path, "{}").unwrap();
        assert!(HistoryWriter::create(directory.path()).is_err());
        assert_eq!(std::fs::read_to_string(&path).unwrap(), "{}");
        std::fs::remove_file(&path).unwrap();
        HistoryWriter::create(directory.path()).unwrap();
        std::fs::write(directory.path().join("report.json"), "{}").unwrap();
        HistoryWriter::create(directory.path()).unwrap();
    }
}
