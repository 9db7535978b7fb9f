//! A block of sorted index entries.
//!
//! Each entry is stored as its difference from the previous one, and the bytes are transposed, so
//! that the compressor sees long runs of zeros.

use super::IndexEntry;

const ENTRY_BYTES: usize = 32;

pub fn encode_block(entries: &[IndexEntry]) -> Vec<u8> {
    let (mut block, mut previous) = (vec![0; entries.len() * ENTRY_BYTES], IndexEntry::default());
    for (index, entry) in entries.iter().enumerate() {
        let base = select_base(previous, entry.subject);
        let mut bytes = [0; ENTRY_BYTES];
        bytes[..16].copy_from_slice(&entry.subject.wrapping_sub(previous.subject).to_le_bytes());
        bytes[16..24].copy_from_slice(&entry.position.wrapping_sub(base.position).to_le_bytes());
        bytes[24..].copy_from_slice(&entry.value.wrapping_sub(base.value).to_le_bytes());
        for (column, byte) in bytes.into_iter().enumerate() {
            block[column * entries.len() + index] = byte;
        }
        previous = *entry;
    }
    block
}

pub fn decode_block(block: &[u8]) -> impl Iterator<Item = IndexEntry> {
    let entry_count = block.len() / ENTRY_BYTES;
    (0..entry_count).scan(IndexEntry::default(), move |previous, index| {
        let read_word = |first_column: usize| {
            u64::from_le_bytes(std::array::from_fn(|it| {
                block[(first_column + it) * entry_count + index]
            }))
        };
        let difference = u128::from(read_word(8)) << 64 | u128::from(read_word(0));
        let subject = previous.subject.wrapping_add(difference);
        let base = select_base(*previous, subject);
        let position = base.position.wrapping_add(read_word(16));
        *previous = IndexEntry { subject, position, value: base.value.wrapping_add(read_word(24)) };
        Some(*previous)
    })
}

/// The position and the value of a subject's first entry are stored whole.
fn select_base(previous: IndexEntry, subject: u128) -> IndexEntry {
    if subject == previous.subject { previous } else { IndexEntry::default() }
}
