//! `tovana status`.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context as _;
use serde_json::Value;
use tovana_node::NodeAdminClient;

use crate::output::print_result;

const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's `admin_listen` address.
    #[arg(value_name = "IP:PORT")]
    admin_address: SocketAddr,
    /// Print the status as JSON.
    #[arg(long)]
    json: bool,
}

/// Fails if the node is not ready, so that a script can wait for it.
pub async fn run(Arguments { admin_address, json }: Arguments) -> anyhow::Result<()> {
    let client = NodeAdminClient::new(admin_address, None);
    let status = (tokio::time::timeout(TIMEOUT, client.get_node_status()).await)
        .with_context(|| format!("the admin port at {admin_address} does not answer"))??;
    match serde_json::to_value(&status)? {
        Value::Object(fields) if !json => {
            for (name, value) in fields.iter().filter(|(_, value)| !value.is_null()) {
                let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
                print_result(format!("{name:<28}{text}"))?;
            }
        }
        value => print_result(format!("{value:#}"))?,
    }
    anyhow::ensure!(status.is_ready, "the node is catching up, or a duty is failing");
    Ok(())
}
