//! The checksummed text form of a base ledger key: a regtest taproot address, `bcrt1p…`.

use serde_json::{Value, json};
pub use tovana_keys::{format_base_address, parse_base_address};
use tovana_protocol::base::OutputKey;

/// Returns a party's side and base addresses, as JSON and as text.
pub fn describe_addresses(
    address: tovana_protocol::Address,
    base_key: OutputKey,
) -> (Value, String) {
    let base_address = format_base_address(base_key);
    let text = format!("Address       {address}\nBase address  {base_address}");
    (json!({ "address": address, "base_address": base_address }), text)
}
