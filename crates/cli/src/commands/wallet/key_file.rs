//! `key.json`: the seed, encrypted with XChaCha20-Poly1305 under an Argon2id key.
//!
//! The public keys are in the clear, so that commands that only read need no passphrase.

use std::collections::BTreeSet;

use anyhow::{anyhow, ensure};
use argon2::{Algorithm, Argon2, Params, Version};
use chacha20poly1305::aead::Aead as _;
use chacha20poly1305::{KeyInit as _, XChaCha20Poly1305};
use serde::{Deserialize, Serialize};
use tovana_keys::Keys;
use tovana_keys::key_path::tweak_key;
use tovana_protocol::base::OutputKey;
use tovana_protocol::{Address, FormatVersion};
use unicode_normalization::UnicodeNormalization as _;

/// The second recommended option of RFC 9106, section 4. `version` fixes these values.
const ARGON2_MEMORY_KIB: u32 = 64 * 1024;
const ARGON2_PASSES: u32 = 3;
const ARGON2_LANES: u32 = 4;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyFile {
    version: FormatVersion,
    pub address: Address,
    base_key: OutputKey,
    /// Whether the base address is the descriptor's. Older wallets keep that of `base_key`.
    #[serde(default)]
    pub has_descriptor_address: bool,
    /// If false, the passphrase is empty.
    pub has_passphrase: bool,
    #[serde(with = "hex")]
    salt: [u8; 16],
    #[serde(with = "hex")]
    nonce: [u8; 24],
    #[serde(with = "hex")]
    encrypted_seed: Vec<u8>,
}

impl KeyFile {
    pub fn encrypt_seed(seed: [u8; 32], passphrase: &str) -> anyhow::Result<Self> {
        let (keys, salt, nonce) =
            (Keys::from_seed(seed), rand::random(), rand::random::<[u8; 24]>());
        // Keyboards differ in how they compose an accented letter. BIP 39 uses this form too.
        let passphrase: String = passphrase.nfkd().collect();
        let encrypted_seed =
            derive_cipher(&passphrase, &salt)?.encrypt(&nonce.into(), seed.as_slice());
        Ok(Self {
            version: FormatVersion::V1,
            address: keys.get_address(),
            base_key: keys.payout.get_output_key(),
            has_descriptor_address: true,
            has_passphrase: !passphrase.is_empty(),
            salt,
            nonce,
            encrypted_seed: encrypted_seed
                .map_err(|error| anyhow!("cannot encrypt the seed: {error}"))?,
        })
    }

    /// Returns the keys that may hold the wallet's base coins.
    pub fn list_base_keys(&self) -> impl Iterator<Item = OutputKey> {
        [self.base_key].into_iter().chain(tweak_key(self.base_key))
    }

    pub fn get_receiving_key(&self) -> OutputKey {
        tweak_key(self.base_key).filter(|_| self.has_descriptor_address).unwrap_or(self.base_key)
    }

    /// Older key files are encrypted under the passphrase as it was typed, or with the byte order mark
    /// of its file, so each form is tried.
    pub fn decrypt_seed(&self, passphrase: &str) -> anyhow::Result<[u8; 32]> {
        let normalized: String = passphrase.nfkd().collect();
        let mut others = BTreeSet::from([
            passphrase.to_owned(),
            passphrase.nfc().collect(),
            passphrase.nfd().collect(),
            format!("\u{feff}{passphrase}"),
            format!("\u{feff}{normalized}"),
        ]);
        others.remove(&normalized);
        let try_form = |result: anyhow::Result<_>, form: &String| {
            result.or_else(|error| self.decrypt_with_exact(form).or(Err(error)))
        };
        others.iter().fold(self.decrypt_with_exact(&normalized), try_form)
    }

    fn decrypt_with_exact(&self, passphrase: &str) -> anyhow::Result<[u8; 32]> {
        let seed = derive_cipher(passphrase, &self.salt)?
            .decrypt(&self.nonce.into(), self.encrypted_seed.as_slice());
        let seed = seed.ok().and_then(|seed| seed.try_into().ok());
        let seed = seed.ok_or(anyhow!("the passphrase is wrong, or the key file is damaged"))?;
        let keys = Keys::from_seed(seed);
        ensure!(
            (keys.get_address(), keys.payout.get_output_key()) == (self.address, self.base_key),
            "the key file's address {} or base_key does not belong to its seed",
            self.address
        );
        Ok(seed)
    }
}

fn derive_cipher(passphrase: &str, salt: &[u8; 16]) -> anyhow::Result<XChaCha20Poly1305> {
    let mut key = [0; 32];
    Params::new(ARGON2_MEMORY_KIB, ARGON2_PASSES, ARGON2_LANES, None)
        .map(|parameters| Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters))
        .and_then(|argon2| argon2.hash_password_into(passphrase.as_bytes(), salt, &mut key))
        .map_err(|error| anyhow!("cannot derive a key from the passphrase: {error}"))?;
    Ok(XChaCha20Poly1305::new(&key.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passphrase_opens_new_and_older_files_in_either_normalization_form() {
        let forms = ["Zo\u{eb}", "Zoe\u{308}"];
        for (chosen, typed) in [(forms[0], forms[1]), (forms[1], forms[0])] {
            let mut key_file = KeyFile::encrypt_seed([7; 32], chosen).unwrap();
            assert_eq!(key_file.decrypt_seed(typed).unwrap(), [7; 32]);
            let cipher = derive_cipher(chosen, &key_file.salt).unwrap();
            key_file.encrypted_seed = cipher.encrypt(&key_file.nonce.into(), &[7; 32][..]).unwrap();
            assert_eq!(key_file.decrypt_seed(typed).unwrap(), [7; 32]);
        }
    }

    #[test]
    fn passphrase_opens_an_older_file_that_included_a_byte_order_mark() {
        let key_file = KeyFile::encrypt_seed([7; 32], "\u{feff}secret").unwrap();
        assert_eq!(key_file.decrypt_seed("secret").unwrap(), [7; 32]);
    }

    #[test]
    fn decryption_requires_the_passphrase_and_the_original_address() {
        let mut key_file = KeyFile::encrypt_seed([7; 32], "correct").unwrap();
        assert_eq!(key_file.decrypt_seed("correct").unwrap(), [7; 32]);
        assert!(key_file.decrypt_seed("Correct").is_err());
        key_file.address = Address([1; 32]);
        assert!(key_file.decrypt_seed("correct").is_err());
    }
}
