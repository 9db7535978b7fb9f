//! The checksummed text form of a base ledger key: a regtest taproot address, `bcrt1p…`.

use anyhow::Context as _;
use bitcoin::{Address, Network};
use tovana_chain::{ToBitcoin as _, ToProtocol as _};
use tovana_protocol::Amount;
use tovana_protocol::base::{OutputKey, TxOut};

pub fn format_base_address(key: OutputKey) -> String {
    let script = TxOut::to_key(key, Amount::ZERO).to_bitcoin().script_pubkey;
    Address::from_script(&script, Network::Regtest)
        .expect("a taproot script has an address")
        .to_string()
}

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
