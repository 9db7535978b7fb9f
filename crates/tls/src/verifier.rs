//! Accepts a certificate that the expected identity endorsed, or a public one for the host.

use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{self, CryptoProvider};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{DigitallySignedStruct, Error, SignatureScheme};
use rustls_platform_verifier::Verifier;
use tovana_protocol::Signature;
use x509_cert::Certificate;
use x509_cert::der::Decode as _;

use crate::client::Identity;
use crate::{ENDORSEMENT_OID, compute_endorsed_digest};

pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| crypto::aws_lc_rs::default_provider().into());
/// Reading the system's roots takes longer than a handshake, and most processes never need them.
static PUBLIC_VERIFIER: LazyLock<Result<Verifier, Error>> =
    LazyLock::new(|| Verifier::new(PROVIDER.clone()));

impl ServerCertVerifier for Identity {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        host: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let Some(endorsement) = find_endorsement(certificate) else {
            let verifier = PUBLIC_VERIFIER.as_ref().map_err(Error::clone)?;
            return verifier.verify_server_cert(
                certificate,
                intermediates,
                host,
                ocsp_response,
                now,
            );
        };
        // This parser also finds the key for the handshake's signature, so the two cannot differ.
        let key = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
        let digest = compute_endorsed_digest(&key);
        let expected = match self {
            Self::Member(address) if address.verify_signature(&digest, &endorsement) => None,
            Self::BaseLedger(key) if key.verify_signature(&digest, &endorsement) => None,
            Self::Member(address) => Some(format!("member {address}")),
            Self::BaseLedger(key) => Some(format!("the base ledger with finality key {key}")),
            Self::Host => Some("a certificate authority".into()),
        };
        expected.map_or(Ok(ServerCertVerified::assertion()), |expected| {
            Err(Error::General(format!("the server's certificate is not signed by {expected}")))
        })
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        crypto::verify_tls12_signature(message, certificate, signature, algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        crypto::verify_tls13_signature(message, certificate, signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}

fn find_endorsement(certificate: &[u8]) -> Option<Signature> {
    let certificate = Certificate::from_der(certificate).ok()?;
    let mut extensions = certificate.tbs_certificate().extensions()?.iter();
    let extension = extensions.find(|it| it.extn_id.arcs().map(u64::from).eq(ENDORSEMENT_OID))?;
    extension.extn_value.as_bytes().try_into().ok().map(Signature)
}
