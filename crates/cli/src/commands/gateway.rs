//! `tovana gateway`: a wallet behind authenticated HTTP.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context as _;
use reqwest::Url;
use tokio::net::TcpListener;
use tovana_gateway::{Config, Gateway, PublicCertificate, Tokens, Webhook};

use super::wallet::service::ServiceOptions;
use crate::files::read_json;
use crate::output::print_result;
use crate::process::{ignore_hangups, wait_for_shutdown};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    wallet: ServiceOptions,
    /// The address of the HTTP API. Port 0 selects a free one.
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// One bearer token a line, each with the optional settings access=read, max_amount=N and
    /// daily_limit=N.
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// Accept only TLS, with the PEM certificate chain and private key in this file.
    #[arg(long, value_name = "FILE")]
    tls_file: Option<PathBuf>,
    /// Post every event to this URL, in the Standard Webhooks format.
    #[arg(long, value_name = "URL", requires = "webhook_secret_file")]
    webhook_url: Option<Url>,
    /// The secrets that sign webhooks, one a line: whsec_, and 24 to 64 bytes in Base64.
    #[arg(long, value_name = "FILE", requires = "webhook_url")]
    webhook_secret_file: Option<PathBuf>,
    /// Serve this account of `tovana joint create` in place of the wallet's own.
    #[arg(long, value_name = "FILE")]
    joint_account: Option<PathBuf>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        wallet,
        listen,
        token_file,
        tls_file,
        webhook_url,
        webhook_secret_file,
        joint_account,
    } = arguments;
    ignore_hangups()?;
    let tokens = Tokens::load(&token_file)?;
    let certificate = tls_file.as_deref().map(PublicCertificate::load).transpose()?;
    let webhook = webhook_url.zip(webhook_secret_file);
    let webhook = webhook.map(|(url, path)| Webhook::load(url, &path)).transpose()?;
    let joint_account = joint_account.as_deref().map(read_json).transpose()?;
    if certificate.is_none() && !listen.ip().is_loopback() {
        tracing::warn!("tokens reach {listen} unencrypted; pass --tls-file, or use a TLS proxy");
    }
    let (engine, directory) = wallet.open_engine().await?;
    let gateway = Gateway::open(engine, Config { directory, tokens, webhook, joint_account })?;
    let listener =
        TcpListener::bind(listen).await.with_context(|| format!("cannot listen on {listen}"))?;
    let scheme = if certificate.is_some() { "https" } else { "http" };
    print_result(format!("Listening on {scheme}://{}", listener.local_addr()?))?;
    // Every answer was durable, so nothing needs to finish.
    tokio::select! {
        error = gateway.serve(listener, certificate) => Err(error),
        () = wait_for_shutdown() => Ok(()),
    }
}
