//! The URL at which others reach a node.

use anyhow::{Context as _, ensure};
use reqwest::Url;
use tovana_node::genesis::build_default_url;

pub fn parse_http_url(text: &str) -> anyhow::Result<String> {
    const EXPECTED: &str = "expected HOST:PORT, https://HOST:PORT or http://HOST:PORT";
    let url = if text.contains("://") { text.to_owned() } else { build_default_url(text) };
    Url::parse(&url).context(EXPECTED)?;
    ensure!(url.starts_with("https://") || url.starts_with("http://"), EXPECTED);
    Ok(url)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_defaults_to_cleartext() {
        for (text, expected) in [
            ("node.example:8080", "https://node.example:8080"),
            ("203.0.113.7:1", "https://203.0.113.7:1"),
            ("localhost.example:1", "https://localhost.example:1"),
            ("localhost:1", "http://localhost:1"),
            ("127.0.0.1:1", "http://127.0.0.1:1"),
            ("[::1]:1", "http://[::1]:1"),
            ("http://node.example", "http://node.example"),
        ] {
            assert_eq!(parse_http_url(text).unwrap(), expected);
        }
        for text in ["", "ftp://node.example", "node.example:port"] {
            assert!(parse_http_url(text).is_err(), "{text:?}");
        }
    }
}
