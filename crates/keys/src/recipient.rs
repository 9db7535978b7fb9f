//! The addresses that a wallet agrees to pay. The ledger itself credits any 32 bytes.

use curve25519_dalek::edwards::CompressedEdwardsY;
use tovana_protocol::{Address, AddressError};

const CHECKSUM_LENGTH: usize = 6;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecipientError {
    #[error(transparent)]
    Malformed(#[from] AddressError),
    #[error("address {0:?} has nonzero padding bits; no wallet produces that spelling")]
    Padding(String),
    #[error("address {0} is not an Ed25519 public key, so nobody could spend a payment to it")]
    NotAKey(Address),
    #[error("address {0} is a key of small order, so anyone could spend a payment to it")]
    SmallOrder(Address),
}

/// Accepts only the canonical spelling, in either letter case, of an address that is safe to pay.
pub fn parse_recipient(text: &str) -> Result<Address, RecipientError> {
    let address: Address = text.parse()?;
    // That character has the key's last bit, then 4 bits of padding: `q` is 00000, and `s` is 10000.
    if !text[..text.len() - CHECKSUM_LENGTH].ends_with(['q', 's', 'Q', 'S']) {
        return Err(RecipientError::Padding(text.to_owned()));
    }
    check_recipient(address).map(|()| address)
}

pub fn check_recipient(address: Address) -> Result<(), RecipientError> {
    // A `y` coordinate of 2^255 - 19 or more is a second encoding of a point.
    let [low, middle @ .., high] = address.0;
    let is_reduced = low < 0xed || middle != [0xff; 30] || high & 0x7f != 0x7f;
    match CompressedEdwardsY(address.0).decompress() {
        Some(point) if point.is_small_order() => Err(RecipientError::SmallOrder(address)),
        Some(_) if is_reduced => Ok(()),
        _ => Err(RecipientError::NotAKey(address)),
    }
}

#[cfg(test)]
mod tests {
    use bech32::{Bech32m, ByteIterExt as _, Fe32, Fe32IterExt as _, Hrp};
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::Keys;

    #[test]
    fn key_has_one_spelling_in_each_letter_case() {
        let address = Keys::from_seed([1; 32]).get_address();
        assert_eq!(parse_recipient(&address.to_string()), Ok(address));
        assert_eq!(parse_recipient(&address.to_string().to_uppercase()), Ok(address));
        for padding in 1..16_u8 {
            let mut groups: Vec<_> = address.0.into_iter().bytes_to_fes().collect();
            groups[51] += Fe32::try_from(padding).unwrap();
            let prefix = Hrp::parse_unchecked("tov");
            let text: String =
                groups.into_iter().with_checksum::<Bech32m>(&prefix).chars().collect();
            assert!(parse_recipient(&text).is_err(), "{text}");
        }
    }

    #[test]
    fn keys_that_nobody_or_anybody_owns_are_refused() {
        for address in EIGHT_TORSION.map(|point| Address(point.compress().0)) {
            assert_eq!(check_recipient(address), Err(RecipientError::SmallOrder(address)));
        }
        let (mut off_curve, mut unreduced) = ([0; 32], [0xff; 32]);
        (off_curve[0], unreduced[0]) = (2, 0xf0);
        for address in [off_curve, unreduced].map(Address) {
            assert_eq!(check_recipient(address), Err(RecipientError::NotAKey(address)));
        }
    }
}
