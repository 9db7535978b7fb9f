//! Asks the base ledger which connectors another transaction already spends.

use futures::{StreamExt, stream};
use tovana_chain::{BaseClient, ClientError, ToBitcoin, ToProtocol};
use tovana_protocol::base::OutPoint;

use super::payer::Spend;

const MAX_CONCURRENT_LOOKUPS: usize = 32;

/// A connector whose lookup fails is left for the next round, since a round has thousands of them.
/// It gives up after [`MAX_CONCURRENT_LOOKUPS`] failures in a row, and fails if it has no answer.
pub(super) async fn fetch_spends(
    client: &BaseClient,
    connectors: Vec<OutPoint>,
) -> Result<Vec<(OutPoint, Option<Spend>)>, ClientError> {
    let mut lookups = stream::iter(connectors)
        .map(|connector| async move { (connector, client.get_spend(connector.to_bitcoin()).await) })
        .buffered(MAX_CONCURRENT_LOOKUPS);
    let (mut spends, mut errors) = (Vec::new(), Vec::new());
    while errors.len() < MAX_CONCURRENT_LOOKUPS
        && let Some((connector, result)) = lookups.next().await
    {
        match result {
            Ok(spend) => {
                errors.clear();
                let spend = spend.map(|spend| match spend.height {
                    Some(_) => Spend::Confirmed,
                    None => Spend::Unconfirmed(spend.txid.to_protocol()),
                });
                spends.push((connector, spend));
            }
            Err(error) => errors.push(error),
        }
    }
    errors.pop().filter(|_| spends.is_empty()).map_or(Ok(spends), Err)
}

#[cfg(test)]
mod tests {
    use axum::extract::Path;
    use axum::http::StatusCode;
    use axum::routing::get;
    use tovana_protocol::base::Txid;

    use super::*;

    #[tokio::test]
    async fn failed_lookup_delays_only_its_own_connector() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = BaseClient::new(&format!("http://{}", listener.local_addr().unwrap()));
        let reply = async |Path((_, vout)): Path<(String, u32)>| match vout % 100 {
            0 => Err(StatusCode::SERVICE_UNAVAILABLE),
            _ => Ok("{}"),
        };
        let routes = axum::Router::new().route("/tx/{txid}/outspend/{vout}", get(reply));
        tokio::spawn(axum::serve(listener, routes).into_future());

        let list_connectors =
            |count| (0..count).map(|vout| OutPoint { txid: Txid([0; 32]), vout }).collect();
        assert_eq!(fetch_spends(&client, list_connectors(500)).await.unwrap().len(), 495);
        assert!(fetch_spends(&client, list_connectors(1)).await.is_err());
    }
}
