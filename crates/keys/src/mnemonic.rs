//! A wallet's mnemonic: the BIP 39 encoding of its 32-byte seed.

use bip39::Mnemonic;

use crate::unicode::{Form, normalize_text};

const WORD_COUNT: usize = 24;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MnemonicError {
    #[error("the mnemonic has {0} words; expected {WORD_COUNT}")]
    WordCount(usize),
    #[error("word {number} of the mnemonic, {word:?}, is not a BIP 39 word")]
    UnknownWord { number: usize, word: String },
    #[error("{0}; check the words and their order")]
    Invalid(bip39::Error),
}

pub fn format_mnemonic(seed: &[u8; 32]) -> String {
    Mnemonic::from_entropy(seed).expect("BIP 39 allows 32 bytes of entropy").to_string()
}

/// Returns the seed. Ignores letter case, punctuation and the numbers of a numbered list.
pub fn parse_mnemonic(text: &str) -> Result<[u8; 32], MnemonicError> {
    let text = text.to_lowercase();
    let words: Vec<_> = text
        .split(|character: char| !character.is_alphabetic())
        .filter(|word| !word.is_empty())
        .collect();
    if words.len() != WORD_COUNT {
        return Err(MnemonicError::WordCount(words.len()));
    }
    let normalized = normalize_text(&words.join(" "), Form::Nfkd);
    let mnemonic = Mnemonic::parse_normalized(&normalized).map_err(|error| match error {
        bip39::Error::UnknownWord(index) => {
            MnemonicError::UnknownWord { number: index + 1, word: words[index].to_owned() }
        }
        error => MnemonicError::Invalid(error),
    })?;
    Ok(mnemonic.to_entropy().as_slice().try_into().expect("24 words encode 32 bytes"))
}
