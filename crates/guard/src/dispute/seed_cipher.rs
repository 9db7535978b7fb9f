//! Encrypts a lent channel's seed, since peers speak plain HTTP and whoever has the seed can lose
//! the borrower's game on purpose.
//!
//! The key comes from Diffie-Hellman between the two base keys that the bond commits to. One bond
//! gets one seed, so a key encrypts one message, and the nonce can be fixed.

use anyhow::{Context as _, anyhow};
use chacha20poly1305::aead::Aead as _;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit as _, Nonce};
use tovana_chain::BaseKey;
use tovana_dispute::setup::ChannelSeed;
use tovana_protocol::base::{OutputKey, Txid};
use tovana_protocol::{decode, encode};

pub struct SeedCipher(ChaCha20Poly1305);

impl SeedCipher {
    pub fn new(own_key: &BaseKey, other_key: OutputKey, bond_txid: Txid) -> anyhow::Result<Self> {
        let secret = own_key.derive_shared_secret(other_key, "lent seed", &bond_txid.0);
        let secret = secret.with_context(|| format!("key {other_key} is not on the curve"))?;
        Ok(Self(ChaCha20Poly1305::new(&secret.into())))
    }

    pub fn encrypt_seed(&self, seed: &ChannelSeed) -> anyhow::Result<Vec<u8>> {
        let encrypted = self.0.encrypt(&Nonce::default(), encode(seed).as_slice());
        encrypted.map_err(|error| anyhow!("cannot encrypt the channel's seed: {error}"))
    }

    pub fn decrypt_seed(&self, encrypted: &[u8]) -> anyhow::Result<ChannelSeed> {
        let encoded = self.0.decrypt(&Nonce::default(), encrypted).ok();
        Ok(decode(&encoded.context("the channel's seed is not encrypted for this key and bond")?)?)
    }
}

#[cfg(test)]
mod tests {
    use tovana_chain::Keys;
    use tovana_protocol::Digest;

    use super::*;

    #[test]
    fn only_the_borrower_of_that_bond_decrypts_the_seed() -> anyhow::Result<()> {
        // Several keys, so that points of both parities occur.
        for byte in 0..8 {
            let [lender, borrower, stranger] =
                [0, 10, 20].map(|offset| Keys::from_seed([offset + byte; 32]));
            let (seed, txid) = (ChannelSeed::derive(&lender, &Digest([1; 32])), Txid([2; 32]));
            let cipher = SeedCipher::new(&lender.claim, borrower.payout.get_output_key(), txid)?;
            let encrypted = cipher.encrypt_seed(&seed)?;
            let decrypt = |keys: &Keys, txid| {
                SeedCipher::new(&keys.payout, lender.claim.get_output_key(), txid)?
                    .decrypt_seed(&encrypted)
            };
            assert_eq!(encode(&decrypt(&borrower, txid)?), encode(&seed));
            assert!(
                decrypt(&stranger, txid).is_err() && decrypt(&borrower, Txid([3; 32])).is_err()
            );
        }
        Ok(())
    }
}
