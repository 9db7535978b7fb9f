//! The fee of a command that was given no `--fee`.

use anyhow::ensure;
use tovana_client::{Client, ClientError};
use tovana_protocol::Amount;

/// Other users' bids set `quote`, and a script is never asked to confirm it. So only a `given` fee
/// may exceed both `amount` and the network's minimum withdrawal fee.
pub async fn select_fee(
    client: &Client,
    given: Option<Amount>,
    quote: impl Future<Output = Result<Amount, ClientError>>,
    amount: Amount,
) -> anyhow::Result<Amount> {
    if let Some(fee) = given {
        return Ok(fee);
    }
    let fee = quote.await?;
    ensure!(
        fee <= amount.max(client.get_parameters().min_withdrawal_fee),
        "nothing was sent: the base ledger is congested, and the fee of {fee} would exceed the \
         amount {amount}; try again later, or pass --fee"
    );
    Ok(fee)
}
