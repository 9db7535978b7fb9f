//! What a `[[archive]]` table means: its keys, its host, and whether it repeats another.

use std::fs;
use std::io::{BufRead as _, BufReader, Write as _};
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::process::Command;
use std::sync::mpsc;

use tovana_archive::{Archive, Config, Location, S3Location};
use tovana_protocol::NetworkId;

use crate::fixture::*;
use crate::s3::build_location;

/// Gives every request the same `response`, and reports its first line.
fn start_server(response: String) -> (SocketAddr, mpsc::Receiver<String>) {
    let (listener, (sender, requests)) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            sender.send(head[0].clone()).ok();
            write!(stream, "HTTP/1.1 {response}\r\nconnection: close\r\n\r\n").ok();
        }
    });
    (address, requests)
}

fn build_bucket(address: SocketAddr, directory: &Path, prefix: &str) -> Location {
    let Location::S3(location) = build_location(address, directory, "secret") else {
        unreachable!()
    };
    Location::S3(S3Location { prefix: prefix.into(), ..location })
}

/// Tries to read one segment from a server that gives `response`, and returns its requests.
fn list_requests(prefix: &str, response: &str) -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    let tree = build_tree(&open_directories(&[directory.path()]), 1);
    let (address, requests) = start_server(response.into());
    let locations = vec![build_bucket(address, directory.path(), prefix)];
    let config = Config { locations, ..Config::default() };
    let archive = Archive::open(&config, NetworkId([1; 32]), directory.path(), None).unwrap();
    let is_absent = tree.read_segment(&archive, 0).unwrap_err().is_absent();
    assert_eq!(is_absent, response.starts_with("40"), "{response}");
    requests.try_iter().collect()
}

#[test]
fn a_prefix_is_the_start_of_each_key_and_the_keys_of_earlier_releases_are_still_read() {
    let requests = list_requests("/histórico//a/", "404 Not Found");
    assert_eq!(requests.len(), 2, "{requests:?}");
    // The request line encodes each key once more.
    assert!(requests[0].starts_with("GET /history/hist%C3%B3rico/a/01"), "{requests:?}");
    assert!(requests[1].starts_with("GET /history/hist%2525C3%2525B3rico/a/01"), "{requests:?}");
    assert_eq!(list_requests("historico", "403 Forbidden").len(), 1);
}

#[test]
fn a_bucket_cannot_redirect_the_node() {
    let (other, requests) = start_server("404 Not Found".into());
    let response = format!("307 Temporary Redirect\r\nlocation: http://{other}/");
    assert!(!list_requests("", &response).is_empty());
    assert_eq!(requests.try_iter().count(), 0);
}

/// The test runs itself again, because a process cannot safely change its own environment.
#[test]
fn a_plain_bucket_needs_no_certificates_and_ignores_proxy_variables() {
    const CHILD_VARIABLE: &str = "TOVANA_TEST_IS_CHILD";
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        return assert_eq!(list_requests("", "404 Not Found").len(), 1);
    }
    let (empty, (proxy, requests)) =
        (tempfile::tempdir().unwrap(), start_server("404 Not Found".into()));
    let output = Command::new(std::env::current_exe().unwrap())
        .arg("a_plain_bucket_needs_no_certificates_and_ignores_proxy_variables")
        .env(CHILD_VARIABLE, "1")
        .envs(["http_proxy", "HTTP_PROXY"].map(|name| (name, format!("http://{proxy}"))))
        .envs(["no_proxy", "NO_PROXY"].map(|name| (name, "")))
        .envs([("SSL_CERT_FILE", Path::new("/dev/null")), ("SSL_CERT_DIR", empty.path())])
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    assert_eq!(requests.try_iter().count(), 0);
}

#[test]
fn an_option_below_a_table_is_named() {
    let parse = |text| toml::from_str::<Location>(text).unwrap_err().message().to_owned();
    assert!(parse("directory = 'a'\nmirror_dir = 'b'").contains("mirror_dir"));
    assert!(parse("").contains("either `directory` or `s3`"));
}

#[test]
fn two_spellings_of_one_location_are_not_two_copies() {
    let root = tempfile::tempdir().unwrap();
    let [first, second, link] = ["archive", "other", "link"].map(|name| root.path().join(name));
    [&first, &second].into_iter().try_for_each(fs::create_dir).unwrap();
    std::os::unix::fs::symlink(&first, &link).unwrap();
    let [first, second, link] = [first, second, link].map(Location::Directory);
    let build_bucket = |prefix| build_bucket(([127, 0, 0, 1], 1).into(), root.path(), prefix);
    let is_accepted = |locations| {
        Config { locations, ..Config::default() }.check_distinct_copies(Some(root.path())).is_ok()
    };
    assert!(is_accepted(vec![first.clone(), second]));
    assert!(is_accepted(vec![build_bucket("a"), build_bucket("b")]));
    assert!(!is_accepted(vec![first.clone(), link]));
    assert!(!is_accepted(vec![build_bucket("a"), build_bucket("/a/")]));
    // With one table, the second copy is the directory `archive` in the mirror.
    assert!(!is_accepted(vec![first]));
}
