//! The stream of an account's incoming payments.
//!
//! Receipts prove each payment, but not that a node left none out. A recipient that must see all
//! of them also reads [`Client::list_history`], on which several nodes must agree.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt as _};
use tovana_platform::time::{sleep, timeout};
use tovana_protocol::{
    Address, Amount, MAX_SEGMENT_OPERATIONS, Operation, OperationId, Receipt, SignedAction,
};

use crate::api::{CustodyRequest, HistoryQuery, PaymentQuery, ReceiptResponse, route};
use crate::directory::compute_retry_delay;
use crate::poll::Poll;
use crate::takeovers::Numbering::Positions;
use crate::{Client, ClientError, NodeClient, NodeError, Takeovers};

/// A silent node is replaced, because it cannot be told apart from a stalled one.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// A takeover that drops more of a stream's payments than this ends the stream with an error.
const MAX_REMEMBERED_PAYMENTS: usize = 16_384;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// It ascends along the log. Pass it as `after` to resume the stream.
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
    /// The position of the last payment that was yielded or skipped.
    after: u64,
    takeovers: Takeovers,
    /// The newest epoch of a receipt for which `takeovers` has been read. A takeover starts an epoch.
    checked_epoch: Option<u64>,
    /// Every payment of the stream above position `remembered_after`, oldest first.
    remembered: VecDeque<(u64, OperationId)>,
    remembered_after: u64,
    /// The yielded payments that a takeover dropped, and that have yet to execute again.
    dropped: Option<DroppedPayments>,
    connection: Option<Connection>,
}

struct Connection {
    node: NodeClient,
    custody: CustodyRequest,
    responses: BoxStream<'static, Result<ReceiptResponse, NodeError>>,
}

struct DroppedPayments {
    /// The last position that the takeover kept.
    after: u64,
    ids: HashSet<OperationId>,
}

enum StreamError {
    /// The stream connects again.
    Transient,
    /// The stream ends. The payments above `after` are void.
    Dropped { after: u64 },
}

impl Client {
    /// Streams the verified transfers to `recipient` above position `after`, in log order and
    /// each once. Pass 0 for all of them. The stream moves to another node when one fails.
    ///
    /// If a takeover drops payments that the stream has yielded, it skips them where they execute
    /// again. It ends with [`ClientError::DroppedPayments`] if they do not come first, or if the
    /// takeover dropped the block of `after` itself. It has no other error.
    pub fn stream_payments(
        &self,
        recipient: Address,
        after: u64,
    ) -> impl Stream<Item = Result<Payment, ClientError>> + use<> {
        let subscription = Subscription {
            client: self.clone(),
            recipient,
            after,
            takeovers: Takeovers::default(),
            checked_epoch: None,
            remembered: VecDeque::new(),
            remembered_after: after,
            dropped: None,
            connection: None,
        };
        stream::try_unfold(subscription, |mut subscription| async move {
            let mut failure_count = 0;
            loop {
                match timeout(IDLE_TIMEOUT, subscription.receive_payment()).await {
                    Ok(Ok(Some(payment))) => return Ok(Some((payment, subscription))),
                    Ok(Ok(None)) => continue,
                    Ok(Err(StreamError::Dropped { after })) => {
                        return Err(ClientError::DroppedPayments { after });
                    }
                    Ok(Err(StreamError::Transient)) | Err(_) => subscription.connection = None,
                }
                failure_count += 1;
                sleep(compute_retry_delay(failure_count)).await;
            }
        })
    }

    /// Returns the `after` with which [`Self::stream_payments`] yields only later payments.
    pub async fn find_last_position(&self, recipient: Address) -> Result<u64, ClientError> {
        // A node that lists the end of the history has a recent head, and so every takeover.
        let ask = |node: NodeClient| async move {
            let query = HistoryQuery { before: None, limit: Some(1) };
            // In this order, a takeover between the two reads causes an error, and no repeat.
            let scan = self.scan_takeovers(&node).await?;
            let page = node.call(&route::LIST_HISTORY, &[&recipient], &query).await?;
            Ok((page.entries.first().map(|entry| entry.position), scan))
        };
        let poll = Poll::for_read(self, self.get_honest_threshold());
        let (position, scan) = poll.run(self, ask, PartialEq::eq).await?;
        let takeovers = self.accept_scan(scan);
        Ok(position.map_or(0, |position| takeovers.add_gaps(Positions, position)))
    }
}

impl Subscription {
    /// Returns `None` if it must be called again.
    async fn receive_payment(&mut self) -> Result<Option<Payment>, StreamError> {
        let Some(Connection { node, custody, responses }) = &mut self.connection else {
            return self.connect().await.map(|()| None);
        };
        let response = responses.next().await.ok_or(StreamError::Transient)??;
        // A stream can outlive the registry with which it was opened.
        if *custody != self.client.build_custody_request().await? {
            return Err(StreamError::Transient);
        }
        let receipt = self.client.verify_receipt_response(node, custody, response).await?;
        // The node could have hidden a takeover.
        let epoch = Some(receipt.certified_header.header.epoch);
        if epoch > self.checked_epoch {
            self.update_takeovers().await?;
            self.checked_epoch = epoch;
            if self.connection.is_none() {
                return Ok(None);
            }
        }
        let position = self.takeovers.add_gaps(Positions, get_position(&receipt));
        if let Operation::Signed(SignedAction { sender, action, .. }) = &receipt.operation
            && let Some((recipient, amount)) = action.get_transfer()
            && recipient == self.recipient
            && position > self.after
        {
            let is_new = self.record_payment(position, receipt.operation.compute_id())?;
            let (sender, reference) = (*sender, action.get_reference().to_owned());
            return Ok(is_new.then_some(Payment { position, sender, amount, reference, receipt }));
        }
        Err(StreamError::Transient)
    }

    async fn connect(&mut self) -> Result<(), StreamError> {
        let nodes = self.client.get_nodes();
        let node = nodes[self.client.generate_affinity() % nodes.len()].clone();
        let listed = self.client.scan_takeovers(&node).await?.takeovers;
        if listed != self.takeovers {
            self.update_takeovers().await?;
        }
        if listed != self.takeovers {
            return Err(StreamError::Transient);
        }
        let start = self.takeovers.remove_gaps(Positions, self.after.saturating_add(1));
        let after = start.expect("update_takeovers leaves a valid position").saturating_sub(1);
        let query = PaymentQuery { after: Some(after) };
        let (route, custody) =
            (&route::STREAM_PAYMENTS, self.client.build_custody_request().await?);
        let responses =
            node.subscribe_with_custody(route, &[&self.recipient], &query, &custody).await?.boxed();
        self.connection = Some(Connection { node, custody, responses });
        Ok(())
    }

    /// After a new takeover, closes the connection, and moves back to the end of the kept log.
    async fn update_takeovers(&mut self) -> Result<(), StreamError> {
        let takeovers = self.client.list_takeovers().await.map_err(|_| StreamError::Transient)?;
        if takeovers == self.takeovers {
            return Ok(());
        }
        (self.takeovers, self.connection) = (takeovers, None);
        let start = self.after.saturating_add(1);
        let Err(first_dropped) = self.takeovers.remove_gaps(Positions, start) else {
            return Ok(());
        };
        let after = first_dropped.saturating_sub(1);
        if after < self.remembered_after {
            let after = self.dropped.as_ref().map_or(after, |dropped| dropped.after);
            return Err(StreamError::Dropped { after });
        }
        let kept_count = self.remembered.partition_point(|(position, _)| *position <= after);
        let dropped = self.dropped.get_or_insert(DroppedPayments { after, ids: HashSet::new() });
        dropped.ids.extend(self.remembered.drain(kept_count..).map(|(_, id)| id));
        self.after = after;
        Ok(())
    }

    /// Returns false for a dropped payment that has executed again. A new payment may not overtake
    /// one, because a stream that resumed from its position would yield that one a second time.
    fn record_payment(&mut self, position: u64, id: OperationId) -> Result<bool, StreamError> {
        let mut is_new = true;
        if let Some(dropped) = &mut self.dropped {
            is_new = !dropped.ids.remove(&id);
            if is_new && !dropped.ids.is_empty() {
                return Err(StreamError::Dropped { after: dropped.after });
            }
        }
        self.dropped.take_if(|_| is_new);
        self.after = position;
        self.remembered.push_back((position, id));
        if self.remembered.len() > MAX_REMEMBERED_PAYMENTS
            && let Some((oldest, _)) = self.remembered.pop_front()
        {
            self.remembered_after = oldest;
        }
        Ok(is_new)
    }
}

impl From<NodeError> for StreamError {
    fn from(error: NodeError) -> Self {
        tracing::debug!(%error, "the payment stream leaves its node");
        Self::Transient
    }
}

pub(crate) fn get_position(Receipt { proof, .. }: &Receipt) -> u64 {
    proof.segment_proof.leaf_index * MAX_SEGMENT_OPERATIONS as u64
        + proof.operation_proof.leaf_index
}
