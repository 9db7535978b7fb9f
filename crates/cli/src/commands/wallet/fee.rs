//! The fee of a command that was given no `--fee`.

use tovana_client::{Client, ClientError};
use tovana_protocol::Amount;

pub async fn select_fee(
    client: &Client,
    given: Option<Amount>,
    quote: impl Future<Output = Result<Amount, ClientError>>,
    amount: Amount,
) -> anyhow::Result<Amount> {
    client.select_fee(given, quote, amount).await.map_err(explain_fee_error)
}

pub fn explain_fee_error(error: ClientError) -> anyhow::Error {
    match error {
        ClientError::FeeExceedsAmount { .. } => {
            anyhow::anyhow!("nothing was sent: {error}; try again later, or pass --fee")
        }
        error => error.into(),
    }
}
