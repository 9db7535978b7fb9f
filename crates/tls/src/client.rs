//! HTTP clients that know whom an `https` URL must reach.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use reqwest::{Client, ClientBuilder};
use tovana_protocol::Address;
use tovana_protocol::base::OutputKey;

/// Several times the members and standing watchers of a network.
const MAX_CACHED_CLIENTS: usize = 1_024;

/// Who may endorse a server's certificate. A public certificate for the URL's host is always valid.
#[derive(Clone, Copy, Debug)]
pub enum Identity {
    Member(Address),
    BaseLedger(OutputKey),
    /// Nobody.
    Host,
}

/// A JavaScript host makes its own connections, so it accepts only public certificates.
#[cfg(target_family = "wasm")]
impl Identity {
    pub fn build_client(self) -> ClientBuilder {
        Client::builder()
    }

    pub fn build_http2_client(self) -> ClientBuilder {
        Client::builder()
    }
}

#[cfg(not(target_family = "wasm"))]
impl Identity {
    /// Starts an HTTP/1.1 client. No redirect or proxy variable can point it at another host.
    pub fn build_client(self) -> ClientBuilder {
        // A server closes a connection after 30 idle seconds, and a request at that instant fails.
        self.build_client_for("http/1.1").pool_idle_timeout(std::time::Duration::from_secs(20))
    }

    /// As [`Self::build_client`], for HTTP/2 with or without TLS.
    pub fn build_http2_client(self) -> ClientBuilder {
        self.build_client_for("h2").http2_prior_knowledge()
    }

    fn build_client_for(self, protocol: &str) -> ClientBuilder {
        use reqwest::redirect::Policy;
        use rustls::ClientConfig;
        use rustls::client::Resumption;

        use crate::ENDORSEMENT_PROTOCOL;
        use crate::verifier::PROVIDER;

        let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default versions")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(self))
            .with_no_client_auth();
        config.alpn_protocols = vec![protocol.into()];
        if !matches!(self, Self::Host) {
            config.alpn_protocols.push(ENDORSEMENT_PROTOCOL.into());
        }
        // It would save no round trip.
        config.resumption = Resumption::disabled();
        Client::builder().tls_backend_preconfigured(config).no_proxy().redirect(Policy::none())
    }
}

/// A client for each member, because members can share a host, or publish each other's URL.
#[derive(Clone)]
pub struct MemberClients {
    start_client: fn(Identity) -> ClientBuilder,
    clients: Arc<Mutex<HashMap<Address, Client>>>,
}

impl MemberClients {
    pub fn new(start_client: fn(Identity) -> ClientBuilder) -> Self {
        Self { start_client, clients: Arc::default() }
    }

    pub fn get_client(&self, address: Address) -> Client {
        let mut clients = self.clients.lock();
        if clients.len() > MAX_CACHED_CLIENTS {
            clients.clear();
        }
        let build_client = || {
            let builder = (self.start_client)(Identity::Member(address));
            builder.build().expect("the options are constant")
        };
        clients.entry(address).or_insert_with(build_client).clone()
    }
}
