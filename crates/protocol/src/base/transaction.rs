//! A Bitcoin transaction without witnesses.

use alloc::vec::Vec;

use super::{OutPoint, OutputKey, Txid, hash_twice};
use crate::{Amount, DecodeError};

/// Disables the input's relative timelock.
pub const SEQUENCE_FINAL: u32 = u32::MAX;

const TAPROOT_PREFIX: [u8; 2] = [0x51, 0x20];
const PAY_TO_ANCHOR_SCRIPT: [u8; 4] = [0x51, 0x02, 0x4e, 0x73];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction {
    pub version: u32,
    pub inputs: Vec<TxIn>,
    pub outputs: Vec<TxOut>,
    pub lock_time: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TxIn {
    pub previous_output: OutPoint,
    /// Empty except in a coinbase.
    pub script_sig: Vec<u8>,
    pub sequence: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TxOut {
    pub amount: Amount,
    pub script: Vec<u8>,
}

impl TxIn {
    pub fn new(previous_output: OutPoint, sequence: u32) -> Self {
        Self { previous_output, script_sig: Vec::new(), sequence }
    }
}

impl TxOut {
    pub fn to_key(key: OutputKey, amount: Amount) -> Self {
        Self { amount, script: [TAPROOT_PREFIX.as_slice(), &key.0].concat() }
    }

    /// A zero-value output that anyone may spend to add a fee.
    pub fn to_anchor() -> Self {
        Self { amount: Amount::ZERO, script: PAY_TO_ANCHOR_SCRIPT.into() }
    }

    /// Returns the key of a taproot output.
    pub fn get_key(&self) -> Option<OutputKey> {
        self.script.strip_prefix(&TAPROOT_PREFIX)?.try_into().ok().map(OutputKey)
    }

    pub fn encode_into(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.amount.0.to_le_bytes());
        write_script(bytes, &self.script);
    }
}

impl Transaction {
    /// Returns a transaction with version 2 and locktime 0, as every protocol transaction has.
    pub fn new(inputs: Vec<TxIn>, outputs: Vec<TxOut>) -> Self {
        Self { version: 2, inputs, outputs, lock_time: 0 }
    }

    pub fn compute_txid(&self) -> Txid {
        Txid(hash_twice(&self.encode()))
    }

    pub fn spends_output(&self, outpoint: OutPoint) -> bool {
        self.inputs.iter().any(|input| input.previous_output == outpoint)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(16 + 41 * self.inputs.len() + 43 * self.outputs.len());
        bytes.extend(self.version.to_le_bytes());
        write_length(&mut bytes, self.inputs.len());
        for input in &self.inputs {
            bytes.extend(input.previous_output.txid.0);
            bytes.extend(input.previous_output.vout.to_le_bytes());
            write_script(&mut bytes, &input.script_sig);
            bytes.extend(input.sequence.to_le_bytes());
        }
        write_length(&mut bytes, self.outputs.len());
        for output in &self.outputs {
            output.encode_into(&mut bytes);
        }
        bytes.extend(self.lock_time.to_le_bytes());
        bytes
    }

    /// Time and memory are linear in `bytes`, whatever counts it declares.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader(bytes);
        match reader.read_transaction() {
            Some(transaction) if reader.0.is_empty() => Ok(transaction),
            Some(_) => Err(DecodeError::new("Transaction", "trailing bytes")),
            None => Err(DecodeError::new("Transaction", "truncated or non-minimal encoding")),
        }
    }
}

/// Writes a CompactSize. No length in a transaction reaches 2^32.
fn write_length(bytes: &mut Vec<u8>, length: usize) {
    match u16::try_from(length) {
        Ok(length @ ..0xfd) => bytes.push(length as u8),
        Ok(length) => bytes.extend([0xfd].into_iter().chain(length.to_le_bytes())),
        Err(_) => bytes.extend([0xfe].into_iter().chain((length as u32).to_le_bytes())),
    }
}

fn write_script(bytes: &mut Vec<u8>, script: &[u8]) {
    write_length(bytes, script.len());
    bytes.extend_from_slice(script);
}

struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    fn read_transaction(&mut self) -> Option<Transaction> {
        Some(Transaction {
            version: self.read_u32()?,
            inputs: self.read_list(Self::read_input)?,
            outputs: self.read_list(Self::read_output)?,
            lock_time: self.read_u32()?,
        })
    }

    fn read_input(&mut self) -> Option<TxIn> {
        Some(TxIn {
            previous_output: OutPoint { txid: Txid(self.read_array()?), vout: self.read_u32()? },
            script_sig: self.read_script()?,
            sequence: self.read_u32()?,
        })
    }

    fn read_output(&mut self) -> Option<TxOut> {
        let amount = Amount(u64::from_le_bytes(self.read_array()?));
        Some(TxOut { amount, script: self.read_script()? })
    }

    fn read_list<T>(&mut self, read_item: fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        (0..self.read_length()?).map(|_| read_item(self)).collect()
    }

    fn read_script(&mut self) -> Option<Vec<u8>> {
        let length = self.read_length()?;
        self.0.split_off(..length).map(Vec::from)
    }

    fn read_length(&mut self) -> Option<usize> {
        let (length, minimum) = match self.read_array()? {
            [0xff] => return None,
            [0xfe] => (self.read_u32()?, 0x1_0000),
            [0xfd] => (u16::from_le_bytes(self.read_array()?).into(), 0xfd),
            [length] => (length.into(), 0),
        };
        (length >= minimum).then_some(length as usize)
    }

    fn read_u32(&mut self) -> Option<u32> {
        self.read_array().map(u32::from_le_bytes)
    }

    fn read_array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.0.split_off(..N)?.try_into().ok()
    }
}
