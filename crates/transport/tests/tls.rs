//! Whom a client accepts at an `https` URL, and what else the public port serves.

use std::net::SocketAddr;

use axum::Router;
use axum::routing::get;
use reqwest::{Certificate, Client, ClientBuilder, Method};
use tempfile::NamedTempFile;
use tokio::net::TcpListener;
use tovana_protocol::{Digest, SecretKey};
use tovana_transport::{Identity, PublicCertificate, build_server_config, serve_public_router};

fn get_identity(seed: u8) -> Identity {
    Identity::Member(SecretKey::from_seed([seed; 32]).get_address())
}

fn sign_digest(digest: [u8; 32]) -> [u8; 64] {
    SecretKey::from_seed([1; 32]).sign_digest(&Digest(digest)).0
}

async fn start_server(
    sign_digest: impl FnOnce([u8; 32]) -> [u8; 64],
    public: Option<PublicCertificate>,
) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, tls) = (listener.local_addr().unwrap(), build_server_config(sign_digest, public));
    tokio::spawn(serve_public_router(listener, Router::new().route("/", get("body")), tls));
    address
}

async fn fetch_body(
    client: ClientBuilder,
    scheme: &str,
    address: SocketAddr,
) -> Result<(), String> {
    let response = client.build().unwrap().get(format!("{scheme}://{address}")).send().await;
    assert_eq!(response.map_err(|error| format!("{error:?}"))?.text().await.unwrap(), "body");
    Ok(())
}

fn load_certificate(text: String) -> anyhow::Result<PublicCertificate> {
    let file = NamedTempFile::new()?;
    std::fs::write(&file, text)?;
    Ok(PublicCertificate::load(file.path())?)
}

#[tokio::test]
async fn one_port_serves_both_http_versions_with_and_without_tls() {
    let (address, identity) = (start_server(sign_digest, None).await, get_identity(1));
    for scheme in ["http", "https"] {
        for client in [identity.build_client(), identity.build_http2_client()] {
            fetch_body(client, scheme, address).await.unwrap();
        }
    }
}

#[tokio::test]
async fn another_identity_and_a_copied_endorsement_are_refused() {
    let mut endorsement = None;
    let address = start_server(|digest| *endorsement.insert(sign_digest(digest)), None).await;
    let impostor = start_server(|_| endorsement.unwrap(), None).await;
    for (identity, address) in
        [(get_identity(2), address), (Identity::Host, address), (get_identity(1), impostor)]
    {
        let error = fetch_body(identity.build_client(), "https", address).await.unwrap_err();
        assert!(error.contains("certificate is not signed by"), "{error}");
    }
}

#[tokio::test]
async fn public_certificate_serves_browsers_and_members_do_not_depend_on_it() {
    let issued = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let public = load_certificate(issued.cert.pem() + &issued.signing_key.serialize_pem()).unwrap();
    let address = start_server(sign_digest, Some(public)).await;
    let root = Certificate::from_der(issued.cert.der()).unwrap();
    fetch_body(Client::builder().no_proxy().tls_certs_only([root]), "https", address)
        .await
        .unwrap();
    fetch_body(get_identity(1).build_client(), "https", address).await.unwrap();
    // The system does not trust its issuer.
    fetch_body(Identity::Host.build_client(), "https", address).await.unwrap_err();
}

#[test]
fn file_with_a_byte_order_mark_and_crlf_is_read() {
    let issued = rcgen::generate_simple_self_signed([]).unwrap();
    let text = issued.cert.pem() + &issued.signing_key.serialize_pem();
    load_certificate(format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
}

#[test]
fn file_without_a_matching_key_is_refused() {
    let [first, second] = [(); 2].map(|()| rcgen::generate_simple_self_signed([]).unwrap());
    let (chain, other_key) = (first.cert.pem(), second.signing_key.serialize_pem());
    for text in [chain.clone(), other_key.clone(), chain + &other_key] {
        assert!(load_certificate(text).unwrap_err().to_string().contains("tls_file"));
    }
}

#[tokio::test]
async fn page_of_any_origin_may_call_the_public_port() {
    let url = format!("http://{}", start_server(sign_digest, None).await);
    for method in [Method::GET, Method::OPTIONS] {
        let request = Identity::Host.build_client().build().unwrap().request(method, &url);
        let response = request.header("origin", "https://shop.example").send().await.unwrap();
        assert!(response.status().is_success());
        assert_eq!(response.headers()["access-control-allow-origin"], "*");
    }
}
