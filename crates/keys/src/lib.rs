//! A party's keys, and their use on `bitcoin` transactions. The crate does no I/O.

mod base_address;
mod convert;
pub mod key_path;
mod key_spelling;
mod keys;
mod mnemonic;
mod recipient;
mod unicode;

pub use base_address::{
    BaseAddressError, check_destination, format_base_address, parse_base_address,
};
pub use convert::{ToBitcoin, ToProtocol};
pub use key_spelling::{KeySpellingError, check_key_spelling, decompose_key, normalize_key};
pub use keys::{BaseKey, Keys};
pub use mnemonic::{MnemonicError, format_mnemonic, parse_mnemonic};
pub use recipient::{RecipientError, check_recipient, parse_recipient};
