//! The canonical binary encoding, and the version byte of top-level formats.

use alloc::string::{String, ToString};
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// First field of every top-level format. An unknown version fails to decode.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum FormatVersion {
    #[default]
    V1,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {type_name}: {reason}")]
pub struct DecodeError {
    pub type_name: &'static str,
    pub reason: String,
}

impl DecodeError {
    pub fn new(type_name: &'static str, reason: impl ToString) -> Self {
        Self { type_name, reason: reason.to_string() }
    }
}

pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(160);
    value.serialize(&mut bytes).expect("writing to a vector cannot fail");
    bytes
}

/// Decodes `bytes`, and rejects trailing bytes.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(|error| DecodeError::new(core::any::type_name::<T>(), error))
}

pub(crate) fn decode_hex<const N: usize>(
    type_name: &'static str,
    text: &str,
) -> Result<[u8; N], DecodeError> {
    let mut bytes = [0; N];
    hex::decode_to_slice(text, &mut bytes).map_err(|error| {
        DecodeError::new(type_name, format_args!("expected {} hex digits: {error}", 2 * N))
    })?;
    Ok(bytes)
}

/// The Borsh encoding of an optional field that a later era appends to a record. `None` takes no
/// bytes, so the earlier encoding and its digest stay valid. Nothing may follow the field.
pub mod trailing_option {
    use borsh::io::{Error, ErrorKind, Read, Result, Write};
    use borsh::{BorshDeserialize, BorshSerialize};

    pub fn serialize<T: BorshSerialize>(value: &Option<T>, writer: &mut impl Write) -> Result<()> {
        if value.is_some() { value.serialize(writer) } else { Ok(()) }
    }

    pub fn deserialize<T: BorshDeserialize>(reader: &mut impl Read) -> Result<Option<T>> {
        let mut marker = [0];
        match (reader.read(&mut marker)?, marker) {
            (0, _) => Ok(None),
            (_, [1]) => T::deserialize_reader(reader).map(Some),
            _ => Err(Error::new(ErrorKind::InvalidData, "a trailing field must start with 1")),
        }
    }
}
