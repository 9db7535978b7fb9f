//! An address for TCP connections, whose host may be a name.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

const MAX_NAME_LENGTH: usize = 253;
const MAX_LABEL_LENGTH: usize = 63;

/// `IP:PORT`, or `NAME:PORT` with a name that is resolved for each connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(try_from = "String", into = "String")]
pub enum HostPort {
    Socket(SocketAddr),
    Name(String, u16),
}

#[derive(Debug, thiserror::Error)]
#[error("address is {0:?}; expected IP:PORT or HOST_NAME:PORT")]
pub struct HostPortError(String);

impl FromStr for HostPort {
    type Err = HostPortError;

    fn from_str(text: &str) -> Result<Self, HostPortError> {
        let parse_name = || {
            let (name, port) = text.rsplit_once(':').filter(|(name, _)| is_host_name(name))?;
            Some(Self::Name(name.to_ascii_lowercase(), port.parse().ok()?))
        };
        (text.parse().ok().map(Self::Socket).or_else(parse_name))
            .ok_or_else(|| HostPortError(text.to_owned()))
    }
}

/// Follows RFC 1123, under which a last label of digits marks a mistyped IP address.
fn is_host_name(name: &str) -> bool {
    let is_label = |label: &str| {
        (1..=MAX_LABEL_LENGTH).contains(&label.len())
            && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
            && label.trim_matches('-') == label
    };
    let last_label = name.rsplit('.').next().unwrap_or_default();
    name.len() <= MAX_NAME_LENGTH
        && name.split('.').all(is_label)
        && !last_label.bytes().all(|byte| byte.is_ascii_digit())
}

impl fmt::Display for HostPort {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Socket(address) => address.fmt(formatter),
            Self::Name(name, port) => write!(formatter, "{name}:{port}"),
        }
    }
}

impl From<SocketAddr> for HostPort {
    fn from(address: SocketAddr) -> Self {
        Self::Socket(address)
    }
}

impl TryFrom<String> for HostPort {
    type Error = HostPortError;

    fn try_from(text: String) -> Result<Self, HostPortError> {
        text.parse()
    }
}

impl From<HostPort> for String {
    fn from(address: HostPort) -> Self {
        address.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_and_host_names_need_a_port() {
        for text in ["203.0.113.7:7001", "[::1]:1", "localhost:1", "node-7.example:65535"] {
            assert_eq!(text.parse::<HostPort>().unwrap().to_string(), text);
        }
        for text in ["", "node", ":1", "node:65536", "a..b:1", "-a:1", "203.0.113:1", "tcp://a:1"] {
            assert!(text.parse::<HostPort>().is_err(), "{text:?}");
        }
    }
}
