//! The checksummed text form of a base ledger key.

use bitcoin::{Address, Network};
use tovana_protocol::base::OutputKey;

use crate::ToProtocol as _;
use crate::key_path::build_script;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a base ledger address that starts with bcrt1p and has a valid checksum")]
pub struct BaseAddressError;

pub fn parse_base_address(text: &str) -> Result<OutputKey, BaseAddressError> {
    let address = text.parse::<Address<_>>().and_then(|it| it.require_network(Network::Regtest));
    let script_pubkey = address.map_err(|_| BaseAddressError)?.script_pubkey();
    let output = bitcoin::TxOut { value: bitcoin::Amount::ZERO, script_pubkey };
    output.to_protocol().get_key().ok_or(BaseAddressError)
}

/// Returns a regtest taproot address, `bcrt1p…`.
pub fn format_base_address(key: OutputKey) -> String {
    Address::from_script(&build_script(key), Network::Regtest)
        .expect("a taproot script has an address")
        .to_string()
}
