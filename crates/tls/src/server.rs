//! A server's endorsed certificate, and its optional public one.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rcgen::{CertificateParams, CustomExtension, DnType, KeyPair, PublicKeyData as _};
pub use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject as _;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

use crate::{ENDORSEMENT_OID, ENDORSEMENT_PROTOCOL, compute_endorsed_digest};

type Cause = Box<dyn std::error::Error + Send + Sync>;

#[derive(Debug, thiserror::Error)]
#[error("cannot use tls_file {path}; expected a PEM certificate chain and its private key")]
pub struct CertificateFileError {
    path: PathBuf,
    source: Cause,
}

/// A certificate from an authority, for browsers and other clients that know no identity.
#[derive(Clone, Debug)]
pub struct PublicCertificate(Arc<CertifiedKey>);

impl PublicCertificate {
    pub fn load(path: &Path) -> Result<Self, CertificateFileError> {
        let read_file = || -> Result<_, Cause> {
            // The library would take a byte order mark for text, and skip the first section.
            let bytes = std::fs::read(path)?;
            let pem = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
            let chain = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?;
            let key = PrivateKeyDer::from_pem_slice(pem)?;
            Ok(Self(CertifiedKey::from_der(chain, key, &default_provider())?.into()))
        };
        read_file().map_err(|source| CertificateFileError { path: path.into(), source })
    }

    /// For a server that has no identity on the network.
    pub fn into_server_config(self) -> Arc<ServerConfig> {
        build_config(Arc::new(SingleCertAndKey::from(self.0)))
    }
}

#[derive(Debug)]
struct Certificates {
    endorsed: Arc<CertifiedKey>,
    public: Option<PublicCertificate>,
}

impl ResolvesServerCert for Certificates {
    /// An expired public certificate must not cut a node off from its peers and wallets.
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let mut protocols = hello.alpn().into_iter().flatten();
        let knows_identity = protocols.any(|name| name == ENDORSEMENT_PROTOCOL.as_bytes());
        let public = self.public.as_ref().filter(|_| !knows_identity);
        Some(public.map_or(&self.endorsed, |public| &public.0).clone())
    }
}

/// `sign_digest` signs with the server's identity key.
pub fn build_server_config(
    sign_digest: impl FnOnce([u8; 32]) -> [u8; 64],
    public: Option<PublicCertificate>,
) -> Arc<ServerConfig> {
    let endorsed = create_certificate(sign_digest).expect("the parameters are constant").into();
    build_config(Arc::new(Certificates { endorsed, public }))
}

fn build_config(certificates: Arc<dyn ResolvesServerCert>) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default versions")
        .with_no_client_auth()
        .with_cert_resolver(certificates);
    config.alpn_protocols = ["h2", "http/1.1"].map(Vec::from).into();
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config.into()
}

fn create_certificate(
    sign_digest: impl FnOnce([u8; 32]) -> [u8; 64],
) -> Result<CertifiedKey, Cause> {
    let key = KeyPair::generate()?;
    let endorsement = sign_digest(compute_endorsed_digest(&key.subject_public_key_info()));
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "Tovana");
    parameters.custom_extensions =
        vec![CustomExtension::from_oid_content(&ENDORSEMENT_OID, endorsement.into())];
    let chain = vec![parameters.self_signed(&key)?.into()];
    Ok(CertifiedKey::from_der(chain, key.into(), &default_provider())?)
}
