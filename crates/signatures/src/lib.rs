//! Batch verification of Ed25519 signatures, with the faster library for the processor.
//!
//! ZIP 215 makes the verdicts equal to those of the single verification in the dispute guest.

mod cache;

use commonware_codec::DecodeExt;
use commonware_cryptography::{BatchEntry, BatchVerifier, ed25519};
use commonware_cryptography_curve25519::signing::VerifyingKey;
use commonware_parallel::Sequential;
use tovana_protocol::{
    ACTION_NAMESPACE, Address, CertificateError, CertifiedHeader, Committee, NetworkId, Operation,
};

pub use self::cache::SignatureCache;

/// A failed batch of this size is verified singly, which bounds what forgeries can cost.
const MAX_UNSPLIT_BATCH: usize = 32;

/// Whether `commonware_cryptography_curve25519` has vector code for this processor. Its portable
/// code takes up to 2.4 times as long as the AVX2 code of `commonware_cryptography::ed25519`, which
/// therefore verifies the batches on other processors (journal/processor-time.md).
pub fn has_vector_backend() -> bool {
    cfg_select! {
        target_arch = "x86_64" => is_x86_feature_detected!("avx512ifma"),
        _ => true,
    }
}

/// A signature over `varint(namespace.len()) || namespace || message`.
pub struct SignedMessage<M> {
    key: [u8; 32],
    signature: [u8; 64],
    message: M,
}

impl<M: AsRef<[u8]> + Sync> SignedMessage<M> {
    pub fn new(key: &[u8; 32], signature: &[u8; 64], message: M) -> Self {
        Self { key: *key, signature: *signature, message }
    }

    fn decode<K: BatchVerifier + DecodeExt<()>>(&self) -> Option<(K, K::Signature, &[u8])> {
        let signature = K::Signature::decode(self.signature.to_vec()).ok()?;
        Some((K::decode(self.key.to_vec()).ok()?, signature, self.message.as_ref()))
    }

    fn verify(&self, namespace: &[u8]) -> bool {
        self.decode::<VerifyingKey>()
            .is_some_and(|(key, signature, message)| key.verify(namespace, message, &signature))
    }

    pub fn verify_batch(namespace: &[u8], batch: &[Self]) -> bool {
        match batch {
            [] => true,
            [single] => single.verify(namespace),
            _ if has_vector_backend() => Self::verify_batch_with::<VerifyingKey>(namespace, batch),
            _ => Self::verify_batch_with::<ed25519::PublicKey>(namespace, batch),
        }
    }

    fn verify_batch_with<K: BatchVerifier + DecodeExt<()> + Sync>(
        namespace: &[u8],
        batch: &[Self],
    ) -> bool {
        let decoded: Option<Vec<_>> = batch.iter().map(Self::decode::<K>).collect();
        decoded.is_some_and(|decoded| {
            K::verify_batch(
                &mut rand::rng(),
                &decoded,
                |_, (public_key, signature, message)| BatchEntry {
                    namespace,
                    message,
                    public_key,
                    signature,
                },
                &Sequential,
            )
        })
    }

    /// Returns the verdict on each signature.
    pub fn verify_each(namespace: &[u8], batch: &[Self]) -> Vec<bool> {
        if Self::verify_batch(namespace, batch) {
            vec![true; batch.len()]
        } else if batch.len() <= MAX_UNSPLIT_BATCH {
            batch.iter().map(|signed| signed.verify(namespace)).collect()
        } else {
            let chunks = batch.chunks(MAX_UNSPLIT_BATCH);
            chunks.flat_map(|chunk| Self::verify_each(namespace, chunk)).collect()
        }
    }
}

/// Returns `false` for each operation that is an action with an invalid signature.
pub fn verify_actions<'a>(
    network_id: &NetworkId,
    operations: impl Iterator<Item = &'a Operation>,
) -> Vec<bool> {
    let (mut verdicts, mut batch, mut indexes) = (Vec::new(), Vec::new(), Vec::new());
    for (index, operation) in operations.enumerate() {
        verdicts.push(true);
        if let Operation::Signed(action) = operation {
            verdicts[index] = action.network_prefix == network_id.get_prefix();
            let digest = action.compute_signed_digest(network_id);
            batch.push(SignedMessage::new(&action.sender.0, &action.signature.0, digest.0));
            indexes.push(index);
        }
    }
    let batch_verdicts = SignedMessage::verify_each(ACTION_NAMESPACE, &batch);
    for (index, is_valid) in indexes.into_iter().zip(batch_verdicts) {
        verdicts[index] &= is_valid;
    }
    verdicts
}

/// Gives the result of [`CertifiedHeader::verify`] on each header. All votes form one batch, in
/// which an operator's key is decompressed and multiplied once.
pub fn verify_certificates<'a>(
    headers: impl IntoIterator<Item = &'a CertifiedHeader, IntoIter: Clone>,
    network_id: &NetworkId,
    committee: &Committee,
) -> Result<(), CertificateError> {
    let (mut headers, mut namespace, mut batch) = (headers.into_iter(), Vec::new(), Vec::new());
    for certified in headers.clone() {
        certified.verify_with(network_id, committee, |signer: &Address, vote, signature| {
            // The namespace of a vote is shorter than 128 bytes, so its length is one byte.
            let (prefix, message) = vote[1..].split_at(usize::from(vote[0]));
            prefix.clone_into(&mut namespace);
            batch.push(SignedMessage::new(&signer.0, &signature.0, message.to_vec()));
            true
        })?;
    }
    if SignedMessage::verify_batch(&namespace, &batch) {
        return Ok(());
    }
    headers.try_for_each(|certified| certified.verify(network_id, committee))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use tovana_protocol::{Action, SecretKey, SignedAction};

    use super::*;

    #[test]
    fn batch_verdicts_equal_those_of_the_guest() {
        let network_id = NetworkId([3; 32]);
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(2);
        let build_action = |nonce| {
            let key = SecretKey::from_seed(rng.random());
            let mut action = SignedAction::sign(&network_id, &key, nonce, Action::Leave);
            match rng.random_range(0..100) {
                0 => action.signature.0[rng.random_range(0..64)] ^= 1,
                1 => action.sender.0 = rng.random(),
                2 => action.network_prefix = [0; 4],
                // A key and a nonce point of small order, which ZIP 215 accepts.
                3 => (action.sender.0, action.signature.0) = ([0; 32], [0; 64]),
                // The same, with encodings of the identity that are not canonical.
                4 => {
                    action.sender.0 = [0xff; 32];
                    (action.sender.0[0], action.signature.0) = (0xee, [0; 64]);
                    action.signature.0[..32].copy_from_slice(&action.sender.0);
                }
                _ => {}
            }
            action
        };
        let actions: Vec<_> = (0..600).map(build_action).collect();
        let expected: Vec<_> =
            actions.iter().map(|each| each.verify_signature(&network_id)).collect();
        let to_signed = |action: &SignedAction| {
            let digest = action.compute_signed_digest(&network_id);
            SignedMessage::new(&action.sender.0, &action.signature.0, digest.0)
        };
        // One processor selects only one of the libraries.
        for pair in actions.chunks(2) {
            let batch: Vec<_> = pair.iter().map(to_signed).collect();
            let is_valid = batch.iter().all(|signed| signed.verify(ACTION_NAMESPACE));
            let verifiers = [
                SignedMessage::verify_batch_with::<VerifyingKey>,
                SignedMessage::verify_batch_with::<ed25519::PublicKey>,
            ];
            assert_eq!(verifiers.map(|verify| verify(ACTION_NAMESPACE, &batch)), [is_valid; 2]);
        }
        let operations: Vec<Operation> = actions.into_iter().map(Into::into).collect();
        assert!(expected.contains(&false));
        assert_eq!(verify_actions(&network_id, operations.iter()), expected);
    }
}
