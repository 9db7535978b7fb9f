//! Prints every verified payment to an address, as a merchant's server would receive it.
//!
//! `cargo run -p tovana-client --example accept_payments -- devnet/network.toml tov1…`

use std::pin::pin;

use anyhow::Context as _;
use futures::TryStreamExt as _;
use tovana_client::{Client, Network};

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let path = arguments.next().context("expected the path of network.toml")?;
    let recipient = arguments.next().context("expected an address")?.parse()?;
    let client = Client::new(Network::load(path.as_ref())?)?;

    // A server stores each position with the payment's effect, and resumes from the last one.
    let mut payments = pin!(client.stream_payments(recipient, 0));
    while let Some(payment) = payments.try_next().await? {
        println!("{}: {} from {}", payment.position, payment.amount, payment.sender);
    }
    Ok(())
}
