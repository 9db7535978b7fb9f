//! The distributed generation of a key, in two rounds of public messages. Nobody ever has the key.
//!
//! FROST's second round needs private channels. So each introduction has an encryption key, and each
//! dealing is encrypted under a digest of all introductions. Whoever carries the messages could
//! replace those keys, so the signers compare that digest, the *fingerprint*, in another way.

use std::collections::BTreeMap;

use chacha20poly1305::aead::Aead as _;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit as _};
use frost_ed25519::Identifier;
use frost_ed25519::keys::dkg::{self, round1, round2};
use rand_core::OsRng;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use tovana_keys::BaseKey;
use tovana_protocol::FormatVersion;
use tovana_protocol::base::OutputKey;

use crate::{Encoded, Error, JointAccount, Share, blame_signer, to_identifier};

const MAX_SIGNERS: u16 = 16;
/// Each key encrypts one message.
const CIPHER_NONCE: [u8; 12] = [0; 12];

/// One signer's part in a ceremony.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seat {
    pub signer_index: u16,
    pub signer_count: u16,
    pub threshold: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Introduction {
    seat: Seat,
    encryption_key: OutputKey,
    package: round1::Package,
}

/// One signer's encrypted contribution to each other signer's share, by index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dealing(BTreeMap<u16, Encoded>);

/// A signer that has introduced itself.
pub struct Ceremony {
    introduction: Introduction,
    encryption_key: BaseKey,
    secret: round1::SecretPackage,
}

/// A signer that has dealt.
pub struct DealtCeremony {
    channels: Channels,
    packages: BTreeMap<Identifier, round1::Package>,
    secret: round2::SecretPackage,
}

struct Channels {
    seat: Seat,
    encryption_key: BaseKey,
    introductions: Vec<Introduction>,
    digest: [u8; 32],
}

impl Ceremony {
    pub fn start(seat: Seat) -> Result<Self, Error> {
        let Seat { signer_index, signer_count, threshold } = seat;
        for (name, value, range) in [
            ("the number of signers", signer_count, 2..=MAX_SIGNERS),
            ("the threshold", threshold, 2..=signer_count),
            ("the signer's index", signer_index, 1..=signer_count),
        ] {
            if !range.contains(&value) {
                let (min, max) = range.into_inner();
                return Err(Error::InvalidInput(format!(
                    "{name} is {value}; expected {min} to {max}"
                )));
            }
        }
        let (secret, package) =
            dkg::part1(to_identifier(signer_index)?, signer_count, threshold, OsRng)?;
        let encryption_key = BaseKey::from_secret(&rand::random());
        let introduction =
            Introduction { seat, encryption_key: encryption_key.get_output_key(), package };
        Ok(Self { introduction, encryption_key, secret })
    }

    pub fn get_introduction(&self) -> &Introduction {
        &self.introduction
    }

    /// `introductions` has that of every signer, in the order of their indexes.
    pub fn deal_shares(
        self,
        introductions: Vec<Introduction>,
    ) -> Result<(DealtCeremony, Dealing), Error> {
        let Self { introduction: own, encryption_key, secret } = self;
        let (seat, mut packages) = (own.seat, BTreeMap::new());
        for (introduction, signer_index) in introductions.iter().zip(1..) {
            let expected = Seat { signer_index, ..seat };
            if introduction.seat != expected {
                let reason = format!("it has {:?}; expected {expected:?}", introduction.seat);
                return Err(blame_signer(signer_index)(reason));
            }
            if signer_index != seat.signer_index {
                packages.insert(to_identifier(signer_index)?, introduction.package.clone());
            } else if *introduction != own {
                return Err(blame_signer(signer_index)(
                    "it is not the one that this signer has made",
                ));
            }
        }
        let (secret, contributions) = dkg::part2(secret, &packages)?;
        let digest =
            Sha256::digest(serde_json::to_vec(&introductions).expect("JSON takes them")).into();
        let (channels, mut dealing) =
            (Channels { seat, encryption_key, introductions, digest }, BTreeMap::new());
        for peer in channels.list_peers() {
            let plaintext = contributions[&to_identifier(peer)?].serialize()?;
            let cipher = channels.derive_cipher(peer, seat.signer_index)?;
            let ciphertext = cipher.encrypt(&CIPHER_NONCE.into(), &*plaintext);
            dealing.insert(peer, Encoded(ciphertext.expect("the message is short")));
        }
        Ok((DealtCeremony { channels, packages, secret }, Dealing(dealing)))
    }
}

impl DealtCeremony {
    /// The account is safe only if every signer has this same text.
    pub fn format_fingerprint(&self) -> String {
        Vec::from_iter(self.channels.digest.chunks(4).map(hex::encode)).join(" ")
    }

    /// `dealings` has that of every signer, in the order of their indexes.
    pub fn finish(&self, dealings: &[Dealing]) -> Result<Share, Error> {
        let (Seat { signer_index, threshold, .. }, mut contributions) =
            (self.channels.seat, BTreeMap::new());
        for peer in self.channels.list_peers() {
            let cipher = self.channels.derive_cipher(peer, peer)?;
            let ciphertext =
                dealings.get(usize::from(peer) - 1).and_then(|it| it.0.get(&signer_index));
            let plaintext =
                ciphertext.and_then(|it| cipher.decrypt(&CIPHER_NONCE.into(), &*it.0).ok());
            let plaintext = plaintext.ok_or_else(|| {
                blame_signer(peer)("it is damaged, or that signer has seen other introductions")
            })?;
            let contribution =
                round2::Package::deserialize(&plaintext).map_err(blame_signer(peer))?;
            contributions.insert(to_identifier(peer)?, contribution);
        }
        let (key, keys) = dkg::part3(&self.secret, &self.packages, &contributions)?;
        let account = JointAccount { version: FormatVersion::V1, threshold, keys };
        Ok(Share { account, signer_index, key })
    }
}

impl Channels {
    fn list_peers(&self) -> impl Iterator<Item = u16> {
        (1..=self.seat.signer_count).filter(|&index| index != self.seat.signer_index)
    }

    /// `sender` is `peer` or this signer, so each direction has a key of its own.
    fn derive_cipher(&self, peer: u16, sender: u16) -> Result<ChaCha20Poly1305, Error> {
        let peer_key = self.introductions[usize::from(peer) - 1].encryption_key;
        let context = [&self.digest[..], &sender.to_le_bytes()].concat();
        let key = self.encryption_key.derive_shared_secret(peer_key, "joint dealing", &context);
        let key =
            key.ok_or_else(|| blame_signer(peer)("its encryption key is not on the curve"))?;
        Ok(ChaCha20Poly1305::new(&key.into()))
    }
}
