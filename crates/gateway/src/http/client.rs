//! The client for requests to a configured URL.

use std::time::Duration;

use reqwest::{Client, Url, redirect};

/// Only the configuration decides where a request goes, so it uses no proxy and no redirect.
pub fn build_http_client(url: &Url, timeout: Duration) -> reqwest::Result<Client> {
    let builder = Client::builder().redirect(redirect::Policy::none()).no_proxy().timeout(timeout);
    let builder = builder.user_agent(concat!("tovana/", env!("CARGO_PKG_VERSION")));
    // The system's verifier fails on a machine with no CA certificates, which `http` does not need.
    if url.scheme() == "http" { builder.tls_certs_only([]) } else { builder }.build()
}
