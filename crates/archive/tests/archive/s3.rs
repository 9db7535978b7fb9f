//! The settings of an S3 location, and a real server: SeaweedFS, on loopback.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use tovana_archive::{ArchiveError, ChunkTree, Config, Location, S3Location, SortedRuns};

use crate::faults::{read_log, scrub_tree};
use crate::fixture::*;
use crate::runs::assert_scans;

const START_TIMEOUT: Duration = Duration::from_secs(300);
const SECRET: &str = "loopback-secret";

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// Writes the credentials file into `directory`.
pub fn build_location(address: SocketAddr, directory: &Path, secret: &str) -> Location {
    let credentials_file = directory.join(format!("{secret}.toml"));
    let credentials = format!("access_key_id = \"node\"\r\nsecret_access_key = \"{secret}\"\r\n");
    fs::write(&credentials_file, credentials).unwrap();
    Location::S3(S3Location {
        endpoint: format!("http://{address}"),
        region: "us-east-1".into(),
        bucket: "history".into(),
        prefix: "tests/one".into(),
        credentials_file,
    })
}

/// The server creates a bucket at its administrator's first upload.
fn start_server(directory: &Path) -> (Server, SocketAddr) {
    let config = format!(
        r#"{{"identities": [{{"name": "node", "actions": ["Admin", "Read", "Write"],
            "credentials": [{{"accessKey": "node", "secretKey": "{SECRET}"}}]}}]}}"#
    );
    fs::write(directory.join("s3.json"), config).unwrap();
    let listeners = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses = listeners.map(|listener| listener.local_addr().unwrap());
    let options = ["s3", "master", "volume", "filer"]
        .into_iter()
        .flat_map(|name| [format!("-{name}.port"), format!("-{name}.port.grpc")]);
    let child = Command::new(std::env::var_os("TOVANA_WEED").unwrap_or("weed".into()))
        .args(["server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"])
        .args([
            "-dir=.",
            "-master.volumeSizeLimitMB=64",
            "-volume.max=32",
            "-volume.minFreeSpace=0",
        ])
        .args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"])
        .args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"])
        .args(options.zip(addresses).map(|(name, address)| format!("{name}={}", address.port())))
        .current_dir(directory)
        .stdin(Stdio::null())
        .spawn();
    (Server(child.expect("set TOVANA_WEED to the program `weed` of SeaweedFS")), addresses[0])
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_real_server_stores_merges_and_repairs_the_archive() {
    let [server_directory, directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (mut server, address) = start_server(server_directory.path());
    let location = build_location(address, server_directory.path(), SECRET);
    let open = || open_archive(vec![location.clone()]).unwrap();
    let start = Instant::now();
    while let Err(error) = open().write_rows([]) {
        assert_eq!(server.0.try_wait().unwrap(), None, "the server has exited");
        assert!(start.elapsed() < START_TIMEOUT, "the server has not started: {error}");
        std::thread::sleep(Duration::from_millis(200));
    }

    // The second tree finds the files of the first.
    build_tree(&open(), 2);
    let tree = build_tree(&open(), 3);
    read_log(&open(), &tree).unwrap();

    let (archive, mut runs, mut entries) = (open(), SortedRuns::default(), Vec::new());
    for positions in (0..8).map(|index| index * 5_000..(index + 1) * 5_000) {
        entries.extend(build_entries(positions.clone()));
        runs = runs.append_run(&archive, positions.clone(), &build_entries(positions)).unwrap();
    }
    let input = runs.find_pack(&archive, 0).unwrap().unwrap();
    while let Some(next) = advance_runs(&archive, &runs).unwrap() {
        runs = next;
    }
    assert_scans(&open(), &runs, &entries);
    open().scrub_pack(input).expect_err("an input of the merge was not deleted");

    // A bucket that is added to a directory is filled from it.
    let tree = build_tree(&open_directories(&[directory.path()]), 5);
    read_log(&open(), &tree).unwrap_err();
    let both = vec![location.clone(), Location::Directory(directory.path().into())];
    scrub_tree(&open_archive(both).unwrap(), &tree);
    read_log(&open(), &tree).unwrap();

    let refused = open_archive(vec![build_location(address, directory.path(), "wrong")]).unwrap();
    let result = append_chunk(&refused, &ChunkTree::new(&refused));
    assert!(matches!(result, Err(ArchiveError::Write { .. })), "{result:?}");
    drop(server);
    assert!(matches!(read_log(&open(), &tree), Err(ArchiveError::Read { .. })));
}

#[test]
fn a_setting_that_cannot_work_is_refused_by_name() {
    let directory = tempfile::tempdir().unwrap();
    let location = build_location(([127, 0, 0, 1], 1).into(), directory.path(), SECRET);
    let Location::S3(valid) = location.clone() else { unreachable!() };
    let partial_file = directory.path().join("partial.toml");
    fs::write(&partial_file, format!("secret_access_key = \"{SECRET}\"")).unwrap();
    let cases = [
        ("endpoint", S3Location { endpoint: "localhost:9000".into(), ..valid.clone() }),
        ("bucket", S3Location { bucket: "s3://history".into(), ..valid.clone() }),
        ("region", S3Location { region: String::new(), ..valid.clone() }),
        ("credentials_file", S3Location { credentials_file: "absent".into(), ..valid.clone() }),
        ("access_key_id", S3Location { credentials_file: partial_file, ..valid }),
    ];
    let cases = cases.into_iter().map(|(name, location)| (name, vec![Location::S3(location)]));
    for (name, locations) in cases.chain([("twice", vec![location; 2])]) {
        let message = Config { locations, ..Config::default() }.validate().unwrap_err().to_string();
        assert!(message.contains(name) && !message.contains(SECRET), "{message}");
    }
    for chunk_segments in [0, 3, 8_192] {
        let error = Config { chunk_segments, ..Config::default() }.validate().unwrap_err();
        assert!(error.to_string().contains("archive_chunk_segments"), "{error}");
    }
}
