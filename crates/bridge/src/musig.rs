//! MuSig2 (BIP 327) over the messages of a batch.

use rayon::prelude::*;
use secp256k1::Keypair;
use secp256k1::musig::{
    AggregatedNonce, PartialSignature, PublicNonce, SecretNonce, Session, SessionSecretRand,
    new_nonce_pair,
};
use tovana_keys::BaseKey;
use tovana_keys::key_path::verify_signature;
use tovana_protocol::{Digest, Domain, Signature};

use crate::SignerSet;

/// A public or an aggregate nonce.
pub type NonceBytes = [u8; 66];
pub type PartialBytes = [u8; 32];

/// Messages that one signer set signs together. There is at least one.
pub(crate) trait MessageBatch: Sync {
    fn get_signers(&self) -> &SignerSet;

    fn get_messages(&self) -> &[[u8; 32]];
}

/// The secret nonces of one batch. They cannot be cloned or serialized, signing consumes them, and
/// they own the batch, so each is used at most once and only for the message it was made for.
pub(crate) struct SecretNonces<B> {
    batch: B,
    nonces: Vec<SecretNonce>,
    first_public_nonce: NonceBytes,
}

/// Converts a key to the `secp256k1` version that has MuSig2.
pub(crate) fn convert_key(key: &BaseKey) -> Keypair {
    Keypair::from_secret_bytes(key.get_keypair().secret_bytes()).expect("the key is valid")
}

impl<B: MessageBatch> SecretNonces<B> {
    /// `entropy` must be secret and must never repeat.
    pub fn generate(batch: B, key: &Keypair, entropy: [u8; 32]) -> (Self, Vec<NonceBytes>) {
        let (secret_key, public_key) = (Some(key.secret_key()), key.public_key());
        let aggregate = Some(&batch.get_signers().aggregate);
        let generate_pair = |(index, message)| {
            let seed = Digest::hash_value(Domain::NonceSeed, &(entropy, index as u64));
            let seed = SessionSecretRand::assume_uniformly_random(seed.0);
            let (secret, public) =
                new_nonce_pair(seed, aggregate, secret_key, public_key, Some(message), None);
            (secret, public.serialize())
        };
        let (nonces, public_nonces): (_, Vec<_>) =
            batch.get_messages().iter().enumerate().map(generate_pair).unzip();
        (Self { batch, nonces, first_public_nonce: public_nonces[0] }, public_nonces)
    }

    pub fn is_listed(&self, first_nonces: &[NonceBytes]) -> bool {
        first_nonces.contains(&self.first_public_nonce)
    }

    pub fn get_batch(&self) -> &B {
        &self.batch
    }

    /// Returns `None` unless there is one well-formed aggregate nonce per message.
    pub fn sign(
        self,
        key: &Keypair,
        aggregate_nonces: &[NonceBytes],
    ) -> Option<(B, Vec<PartialBytes>)> {
        let Self { batch, nonces, .. } = self;
        if aggregate_nonces.len() != nonces.len() {
            return None;
        }
        let aggregate = &batch.get_signers().aggregate;
        let partials = (nonces.into_iter().zip(aggregate_nonces).zip(batch.get_messages()))
            .map(|((nonce, aggregate_nonce), message)| {
                let aggregate_nonce = AggregatedNonce::from_byte_array(aggregate_nonce).ok()?;
                let session = Session::new(aggregate, aggregate_nonce, message);
                Some(session.partial_sign(nonce, key, aggregate).serialize())
            })
            .collect::<Option<_>>()?;
        Some((batch, partials))
    }
}

/// The coordinator's side of one batch. Every list of lists is by signer, then by message, and
/// every error holds the indexes of the faulty signers.
pub(crate) struct Aggregator {
    nonces: Vec<Vec<NonceBytes>>,
    aggregate_nonces: Vec<AggregatedNonce>,
}

impl Aggregator {
    pub fn from_nonces(
        batch: &impl MessageBatch,
        nonces: Vec<Vec<NonceBytes>>,
    ) -> Result<Self, Vec<usize>> {
        let parse = |list: &Vec<_>, index| PublicNonce::from_byte_array(list.get(index)?).ok();
        let message_count = batch.get_messages().len();
        let aggregate = |index: usize| {
            let column: Option<Vec<_>> = nonces.iter().map(|list| parse(list, index)).collect();
            Some(AggregatedNonce::new(&column?.iter().collect::<Vec<_>>()))
        };
        match (0..message_count).into_par_iter().map(aggregate).collect() {
            Some(aggregate_nonces) => Ok(Self { nonces, aggregate_nonces }),
            None => Err(list_faulty_signers(nonces.len(), |signer| {
                (0..message_count).all(|index| parse(&nonces[signer], index).is_some())
            })),
        }
    }

    pub fn list_first_nonces(&self) -> Vec<NonceBytes> {
        self.nonces.iter().map(|nonces| nonces[0]).collect()
    }

    pub fn serialize_nonces(&self) -> Vec<NonceBytes> {
        self.aggregate_nonces.iter().map(AggregatedNonce::serialize).collect()
    }

    /// Verifies partial signatures only where an aggregate signature is invalid, and for at most
    /// one such message per signer, which bounds the work that a faulty signer can cause.
    pub fn aggregate_signatures(
        &self,
        batch: &impl MessageBatch,
        partials: &[Vec<PartialBytes>],
    ) -> Result<Vec<Signature>, Vec<usize>> {
        let (aggregate, vault_key) =
            (&batch.get_signers().aggregate, batch.get_signers().get_vault_key());
        let parse = |list: &Vec<_>, index| PartialSignature::from_byte_array(list.get(index)?).ok();
        let open_session = |index: usize| {
            Session::new(aggregate, self.aggregate_nonces[index], &batch.get_messages()[index])
        };
        let combine = |index: usize| {
            let column: Option<Vec<_>> = partials.iter().map(|list| parse(list, index)).collect();
            let signature =
                open_session(index).partial_sig_agg(&column?.iter().collect::<Vec<_>>());
            let signature = Signature(signature.assume_valid().to_byte_array());
            verify_signature(vault_key, batch.get_messages()[index], &signature)
                .then_some(signature)
        };
        let signatures: Vec<_> =
            (0..batch.get_messages().len()).into_par_iter().map(combine).collect();
        let failed_indexes = signatures.iter().enumerate().filter(|(_, result)| result.is_none());
        let failed_sessions: Vec<_> = (failed_indexes.take(partials.len()))
            .map(|(index, _)| (index, open_session(index)))
            .collect();
        let verify_partial = |signer: usize, index: usize, session: &Session| {
            let nonce = PublicNonce::from_byte_array(&self.nonces[signer][index]).ok()?;
            let (partial, key) =
                (parse(&partials[signer], index)?, batch.get_signers().musig_keys[signer]);
            session.partial_verify(aggregate, &partial, &nonce, key).then_some(())
        };
        signatures.into_iter().collect::<Option<_>>().ok_or_else(|| {
            list_faulty_signers(partials.len(), |signer| {
                let mut sessions = failed_sessions.iter();
                sessions.all(|(index, session)| verify_partial(signer, *index, session).is_some())
            })
        })
    }
}

pub(crate) fn list_faulty_signers(
    signer_count: usize,
    is_correct: impl Fn(usize) -> bool + Sync,
) -> Vec<usize> {
    (0..signer_count).into_par_iter().filter(|&signer| !is_correct(signer)).collect()
}
