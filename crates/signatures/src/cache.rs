//! Single verification of signatures that recur.

use std::collections::HashSet;

use parking_lot::Mutex;
use tovana_protocol::{Address, Digest, Domain, Signature};

const MAX_CACHED_SIGNATURES: usize = 16_384;

/// Recent signatures that were valid.
#[derive(Default)]
pub struct SignatureCache(Mutex<HashSet<Digest>>);

impl SignatureCache {
    /// Gives the result of [`Address::verify_signature`].
    pub fn verify_signature(&self, signer: &Address, message: &[u8], value: &Signature) -> bool {
        let key = Digest::hash_parts(Domain::StateKey, &[&signer.0, &value.0, message]);
        if self.0.lock().contains(&key) {
            return true;
        }
        let is_valid = signer.verify_signature(message, value);
        if is_valid {
            let mut cache = self.0.lock();
            if cache.len() >= MAX_CACHED_SIGNATURES {
                cache.clear();
            }
            cache.insert(key);
        }
        is_valid
    }
}
