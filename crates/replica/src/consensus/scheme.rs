//! The consensus library's Ed25519 scheme, with votes verified by [`tovana_signatures`].
//!
//! Votes and certificates are unchanged. Both verifiers follow ZIP 215, so their verdicts are equal,
//! but this one uses AVX-512 where the processor has it (journal/processor-time.md).

use commonware_codec::Read;
use commonware_consensus::simplex::scheme::Namespace;
use commonware_consensus::simplex::types::Subject;
use commonware_cryptography::Digest;
use commonware_cryptography::certificate::{
    self, AssemblyError, Attestation, Membership, Subject as _, Verification, Verifier,
};
use commonware_cryptography::ed25519::certificate::{Certificate, Generic};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey, Signature};
use commonware_parallel::Strategy;
use commonware_utils::N3f1;
use commonware_utils::iter::NonEmpty;
use commonware_utils::ordered::{Quorum as _, Set};
use rand::CryptoRng;
use tovana_signatures::{SignedMessage, has_vector_backend};

#[derive(Clone, Debug)]
pub struct Scheme(Generic<Namespace>);

impl Scheme {
    /// Returns `None` unless `participants` has the public key of `key`.
    pub fn signer(namespace: &[u8], participants: Set<PublicKey>, key: PrivateKey) -> Option<Self> {
        Generic::signer(namespace, participants, key).map(Self)
    }

    fn are_all_valid<D: Digest>(&self, subject: &Subject<D>, votes: &[Attestation<Self>]) -> bool {
        let message = subject.message();
        let to_signed_message = |vote: &Attestation<Self>| {
            let key = self.0.participants.key(vote.signer)?.as_ref().as_array()?;
            Some(SignedMessage::new(key, vote.signature.get()?.as_ref().as_array()?, &message[..]))
        };
        let batch: Option<Vec<_>> = votes.iter().map(to_signed_message).collect();
        let namespace = subject.namespace(&self.0.namespace);
        batch.is_some_and(|batch| SignedMessage::verify_batch(namespace, &batch))
    }
}

impl Verifier for Scheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = PublicKey;
    type Certificate = Certificate;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        certificate: &Certificate,
        strategy: &impl Strategy,
    ) -> bool {
        self.0.verify_certificate::<Self, _>(rng, subject, certificate, strategy)
    }

    fn is_batchable() -> bool {
        true
    }

    fn max_certificate_size(participant_count: u32) -> usize {
        Generic::<Namespace>::max_certificate_size(participant_count)
    }

    fn certificate_codec_config(&self) -> <Certificate as Read>::Cfg {
        self.0.certificate_codec_config()
    }

    fn certificate_codec_config_unbounded() -> <Certificate as Read>::Cfg {
        Generic::<Namespace>::certificate_codec_config_unbounded()
    }
}

impl certificate::Scheme for Scheme {
    type Signature = Signature;

    fn me(&self) -> Option<Membership> {
        self.0.signer_index().map(Membership::Signer)
    }

    fn participants(&self) -> &Set<PublicKey> {
        &self.0.participants
    }

    fn sign<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        self.0.sign(subject)
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        _: &mut R,
        subject: Subject<'_, D>,
        vote: &Attestation<Self>,
        _: &impl Strategy,
    ) -> bool {
        self.are_all_valid(&subject, std::slice::from_ref(vote))
    }

    fn verify_attestations<R: CryptoRng, D: Digest, I: IntoIterator<Item = Attestation<Self>>>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        votes: I,
        strategy: &impl Strategy,
    ) -> Verification<Self> {
        let votes = Vec::from_iter(votes);
        if has_vector_backend() && self.are_all_valid(&subject, &votes) {
            return Verification::new(votes, Vec::new());
        }
        // The library keeps the keys decompressed, and names the signers of invalid votes.
        self.0.verify_attestations(rng, subject, votes, strategy)
    }

    fn optimistic_assemble<'a, R: CryptoRng, D: Digest, I, J>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Certificate, Verification<Self>>
    where
        I: IntoIterator<Item = Attestation<Self>, IntoIter: ExactSizeIterator + Send>,
        J: IntoIterator<Item = &'a Attestation<Self>, IntoIter: Send>,
    {
        certificate::verify_then_assemble(self, rng, subject, pending, verified, strategy)
    }

    fn assemble<I: Iterator<Item = Attestation<Self>> + Send>(
        &self,
        votes: NonEmpty<I>,
        _: &impl Strategy,
    ) -> Result<Certificate, AssemblyError> {
        self.0.assemble::<Self, _>(votes)
    }

    fn is_attributable() -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use commonware_codec::{DecodeExt as _, Encode as _};
    use commonware_consensus::simplex::scheme::ed25519::Scheme as LibraryScheme;
    use commonware_consensus::types::{Epoch, Round, View};
    use commonware_cryptography::certificate::Scheme as _;
    use commonware_cryptography::{Signer as _, sha256};
    use commonware_parallel::Sequential;
    use commonware_utils::Participant;

    use super::*;

    fn build_subject(view: u64) -> Subject<'static, sha256::Digest> {
        Subject::Nullify { round: Round::new(Epoch::new(1), View::new(view)) }
    }

    #[test]
    fn votes_of_the_library_verify_and_forgeries_name_their_signers() {
        let keys: Vec<_> = (0..7).map(PrivateKey::from_seed).collect();
        let participants = Set::from_iter_dedup(keys.iter().map(PrivateKey::public_key));
        let sign = |index: usize, view| {
            let signer = LibraryScheme::signer(b"test", participants.clone(), keys[index].clone());
            let vote = signer.unwrap().sign(build_subject(view)).unwrap();
            Attestation::<Scheme>::decode(vote.encode()).unwrap()
        };
        let scheme = Scheme::signer(b"test", participants.clone(), keys[0].clone()).unwrap();
        let mut votes: Vec<_> = (0..7).map(|index| sign(index, 5)).collect();
        assert!(scheme.are_all_valid(&build_subject(5), &votes));
        assert_eq!(scheme.sign(build_subject(5)).as_ref(), votes.first());

        votes[2] = sign(2, 6);
        votes[4].signer = Participant::new(7);
        let mut expected = vec![votes[2].signer, votes[4].signer];
        expected.sort();
        let rng = &mut rand::rng();
        for (index, vote) in votes.iter().enumerate() {
            let is_valid = scheme.verify_attestation(rng, build_subject(5), vote, &Sequential);
            assert_eq!(is_valid, index != 2 && index != 4);
        }
        let result = scheme.verify_attestations(rng, build_subject(5), votes, &Sequential);
        assert_eq!((result.verified.len(), result.invalid), (5, expected));
    }
}
