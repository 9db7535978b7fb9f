//! TLS with no certificate authority.
//!
//! A server makes a TLS key at each start. Its certificate carries an *endorsement*: a signature of
//! that key by the server's identity, which clients know from the ledger or the genesis. So the
//! identity key signs no handshake, and may be of a kind that TLS lacks, as the base ledger's is.

#[cfg(feature = "client")]
pub mod client;
#[cfg(feature = "server")]
pub mod server;
#[cfg(all(feature = "client", not(target_family = "wasm")))]
mod verifier;

use sha2::{Digest as _, Sha256};

/// The certificate extension that holds the 64 bytes of the endorsement. The last seven arcs are
/// a random UUID, which needs no registration under this prefix.
pub const ENDORSEMENT_OID: [u64; 14] = [
    1, 2, 840, 113_556, 1, 8_000, 2_554, 3_687, 11_256, 50_960, 18_751, 34_819, 2_436_886,
    1_411_974,
];

/// Returns the message that an identity signs, given the DER `SubjectPublicKeyInfo` of a TLS key.
pub fn compute_endorsed_digest(public_key_info: &[u8]) -> [u8; 32] {
    Sha256::new_with_prefix("tovana/tls-key").chain_update(public_key_info).finalize().into()
}

/// A client that offers this ALPN protocol asks for the endorsed certificate. HTTP follows as usual.
pub const ENDORSEMENT_PROTOCOL: &str = "tovana";
