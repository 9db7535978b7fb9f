//! The URL at which others reach a node.

use anyhow::ensure;

/// Nodes and wallets have no TLS, so a node that published another scheme would be unreachable.
pub fn parse_http_url(text: &str) -> anyhow::Result<String> {
    let is_http = reqwest::Url::parse(text).is_ok_and(|url| url.scheme() == "http");
    ensure!(is_http, "expected http://HOST:PORT; nodes speak plain HTTP");
    Ok(text.to_owned())
}
