//! The checksummed text form of a base ledger key.

use bitcoin::{Address, Network};
use tovana_protocol::base::OutputKey;

use crate::key_path::build_script;

/// Returns a regtest taproot address, `bcrt1p…`.
pub fn format_base_address(key: OutputKey) -> String {
    Address::from_script(&build_script(key), Network::Regtest)
        .expect("a taproot script has an address")
        .to_string()
}
