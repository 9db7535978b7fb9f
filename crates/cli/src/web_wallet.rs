//! Serves the web wallet for `tovana devnet`. No node serves it, because a faulty operator could
//! then serve a page that steals keys.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use axum::Router;
use axum::routing::get;
use tokio::net::TcpListener;
use tovana_client::{Currency, Network};
use tower_http::services::ServeDir;

const SOURCE_BUNDLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/web/dist");
/// A browser keeps a wallet for each origin, so a resumed devnet takes the port in this file again.
const PORT_FILE_NAME: &str = "web-wallet.port";

/// Returns `None` if no directory is given, and the source tree has no built wallet.
pub fn find_bundle(given_directory: Option<&Path>) -> anyhow::Result<Option<PathBuf>> {
    let directory = given_directory.unwrap_or(SOURCE_BUNDLE.as_ref());
    let is_built = directory.join("index.html").exists();
    ensure!(
        is_built || given_directory.is_none(),
        "--web-wallet is {}, which has no index.html",
        directory.display()
    );
    Ok(is_built.then(|| directory.to_owned()))
}

/// Serves the files of `bundle_directory` and `network.toml` until the process ends. Returns the URL.
pub async fn start_server(
    bundle_directory: &Path,
    network: &Network,
    data_directory: &Path,
) -> anyhow::Result<String> {
    let port_path = data_directory.join(PORT_FILE_NAME);
    let last_port = std::fs::read_to_string(&port_path).ok().and_then(|it| it.parse().ok());
    let listener = match TcpListener::bind((Ipv4Addr::LOCALHOST, last_port.unwrap_or(0))).await {
        Ok(listener) => listener,
        Err(error) => {
            tracing::warn!("the web wallet's port {last_port:?} is unavailable: {error}");
            TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?
        }
    };
    let address = listener.local_addr()?;
    std::fs::write(&port_path, address.port().to_string())
        .with_context(|| format!("cannot write {}", port_path.display()))?;

    let currency = Some(Currency { code: "USD".to_owned(), decimals: 3 });
    let network_text = toml::to_string(&Network { currency, ..network.clone() })?;
    let router = Router::new()
        .route("/network.toml", get(network_text))
        .fallback_service(ServeDir::new(bundle_directory).precompressed_br());
    tokio::spawn(axum::serve(listener, router).into_future());
    Ok(format!("http://{address}/"))
}
