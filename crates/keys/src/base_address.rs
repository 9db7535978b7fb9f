//! The checksummed text form of a base ledger key, and the keys that a wallet agrees to pay. The
//! base ledger itself accepts any 32 bytes as a taproot key.

use bitcoin::{Address, Network, ScriptBuf, XOnlyPublicKey};
use tovana_protocol::base::OutputKey;

use crate::ToProtocol as _;
use crate::key_path::build_script;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BaseAddressError {
    #[error("expected a base ledger address that starts with bcrt1p and has a valid checksum")]
    Malformed,
    #[error("it is the pay-to-anchor address, so anyone could spend a payment to it")]
    Anchor,
    #[error("address {} is not a public key, so nobody could spend a payment to it", format_base_address(*.0))]
    NotAKey(OutputKey),
}

/// Accepts only an address that is safe to pay.
pub fn parse_base_address(text: &str) -> Result<OutputKey, BaseAddressError> {
    let address = text.parse::<Address<_>>().and_then(|it| it.require_network(Network::Regtest));
    let script_pubkey = address.map_err(|_| BaseAddressError::Malformed)?.script_pubkey();
    if script_pubkey == ScriptBuf::new_p2a() {
        return Err(BaseAddressError::Anchor);
    }
    let output = bitcoin::TxOut { value: bitcoin::Amount::ZERO, script_pubkey };
    let key = output.to_protocol().get_key().ok_or(BaseAddressError::Malformed)?;
    check_destination(key).map(|()| key)
}

/// Fails unless `key` is the `x` coordinate of a point on secp256k1.
pub fn check_destination(key: OutputKey) -> Result<(), BaseAddressError> {
    XOnlyPublicKey::from_slice(&key.0).map(drop).map_err(|_| BaseAddressError::NotAKey(key))
}

/// Returns a regtest taproot address, `bcrt1p…`.
pub fn format_base_address(key: OutputKey) -> String {
    Address::from_script(&build_script(key), Network::Regtest)
        .expect("a taproot script has an address")
        .to_string()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Keys;

    #[test]
    fn addresses_that_nobody_or_anybody_owns_are_refused() {
        let key = Keys::from_seed([1; 32]).payout.get_output_key();
        assert_eq!(parse_base_address(&format_base_address(key)), Ok(key));
        assert_eq!(parse_base_address("bcrt1pfeesnyr2tx"), Err(BaseAddressError::Anchor));
        for key in [[0; 32], [0xff; 32]].map(OutputKey) {
            let result = parse_base_address(&format_base_address(key));
            assert_eq!(result, Err(BaseAddressError::NotAKey(key)));
        }
        let segwit_v0_address = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";
        assert_eq!(parse_base_address(segwit_v0_address), Err(BaseAddressError::Malformed));
    }
}
