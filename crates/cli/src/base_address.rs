//! The checksummed text form of a base ledger key: a regtest taproot address, `bcrt1p…`.

use anyhow::Context as _;
use bitcoin::{Address, Network};
use serde_json::{Value, json};
use tovana_chain::ToProtocol as _;
pub use tovana_keys::format_base_address;
use tovana_protocol::base::OutputKey;

pub fn parse_base_address(text: &str) -> anyhow::Result<OutputKey> {
    let parse_key = || {
        let address = text.parse::<Address<_>>().ok()?.require_network(Network::Regtest).ok()?;
        let output =
            bitcoin::TxOut { value: bitcoin::Amount::ZERO, script_pubkey: address.script_pubkey() };
        output.to_protocol().get_key()
    };
    parse_key()
        .context("expected a base ledger address that starts with bcrt1p and has a valid checksum")
}

/// Returns a party's side and base addresses, as JSON and as text.
pub fn describe_addresses(
    address: tovana_protocol::Address,
    base_key: OutputKey,
) -> (Value, String) {
    let base_address = format_base_address(base_key);
    let text = format!("Address       {address}\nBase address  {base_address}");
    (json!({ "address": address, "base_address": base_address }), text)
}
