//! The stream of an account's incoming payments.
//!
//! Receipts prove each payment, but not that a node left none out. A recipient that must see all
//! of them also reads [`Client::list_history`], on which several nodes must agree.

use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt as _};
use tovana_platform::time::{sleep, timeout};
use tovana_protocol::{Address, Amount, MAX_SEGMENT_OPERATIONS, Operation, Receipt, SignedAction};

use crate::api::{PaymentQuery, route};
use crate::directory::compute_retry_delay;
use crate::{Client, NodeClient, NodeError};

/// A silent node is replaced, because it cannot be told apart from a stalled one.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// The position in the log. Pass it as `after` to resume the stream.
    pub position: u64,
    pub sender: Address,
    pub amount: Amount,
    /// Any text that the sender signed. Empty if there is none.
    pub reference: String,
    pub receipt: Receipt,
}

struct Subscription {
    client: Client,
    recipient: Address,
    after: u64,
    connection: Option<(NodeClient, BoxStream<'static, Result<Receipt, NodeError>>)>,
}

impl Client {
    /// Streams the verified transfers to `recipient` above position `after`, in log order and
    /// each once. Pass 0 for all of them. The stream moves to another node when one fails.
    pub fn stream_payments(
        &self,
        recipient: Address,
        after: u64,
    ) -> impl Stream<Item = Payment> + use<> {
        let subscription =
            Subscription { client: self.clone(), recipient, after, connection: None };
        stream::unfold(subscription, |mut subscription| async move {
            let mut failure_count = 0;
            loop {
                if let Ok(Ok(payment)) = timeout(IDLE_TIMEOUT, subscription.receive_payment()).await
                {
                    return Some((payment, subscription));
                }
                subscription.connection = None;
                failure_count += 1;
                sleep(compute_retry_delay(failure_count)).await;
            }
        })
    }
}

impl Subscription {
    async fn receive_payment(&mut self) -> Result<Payment, NodeError> {
        let (node, receipts) = match &mut self.connection {
            Some(connection) => connection,
            connection => {
                let nodes = self.client.get_nodes();
                let node = nodes[self.client.generate_affinity() % nodes.len()].clone();
                let query = PaymentQuery { after: Some(self.after) };
                let receipts =
                    node.subscribe(&route::STREAM_PAYMENTS, &[&self.recipient], &query).await?;
                connection.insert((node, receipts.boxed()))
            }
        };
        let receipt =
            receipts.next().await.ok_or(NodeError::from_invalid("the stream ended"))??;
        let receipt = self.client.verify_receipt(node, receipt).await?;
        let position = get_position(&receipt);
        if let Operation::Signed(SignedAction { sender, action, .. }) = &receipt.operation
            && let Some((recipient, amount)) = action.get_transfer()
            && recipient == self.recipient
            && position > self.after
        {
            self.after = position;
            let (sender, reference) = (*sender, action.get_reference().to_owned());
            return Ok(Payment { position, sender, amount, reference, receipt });
        }
        Err(NodeError::from_invalid("the receipt is not the recipient's next payment"))
    }
}

pub(crate) fn get_position(Receipt { proof, .. }: &Receipt) -> u64 {
    proof.segment_proof.leaf_index * MAX_SEGMENT_OPERATIONS as u64
        + proof.operation_proof.leaf_index
}
