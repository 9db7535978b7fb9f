//! Reading a balance and a nonce.
//!
//! One node is enough if it proves them against a recent certified root. A halted ledger has no
//! such root, and forced exits change it without one, so a balance is then refused,
//! unless the caller asks for an unproved one, on which nodes agree.

use std::time::Duration;

use serde::Serialize;
use tovana_ledger::get_payment_record_key;
use tovana_platform::time::{Instant, get_unix_time_ms, sleep};
use tovana_protocol::{Address, BaseHeight, Header, SideHeight, decode};

use crate::api::{Account, AccountProof, AccountProofQuery, PaymentRecord, route};
use crate::poll::Poll;
use crate::{Client, ClientError, IdempotencyKey, NodeClient, NodeError, PathParameters};

/// How stale a lying node can make a proved read. It also allows for the error of the local clock.
const MAX_ROOT_AGE: Duration = Duration::from_secs(5);
const IMPORT_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AccountRead {
    #[serde(flatten)]
    pub account: Account,
    /// If false, no node had a recent certified root, and the account may be out of date.
    pub is_proved: bool,
}

/// Bounds the staleness of a read without the local clock.
#[derive(Clone, Copy)]
struct ImportBound {
    base_height: BaseHeight,
    /// The height of an earlier header that had imported `base_height`.
    import_height: Option<SideHeight>,
}

impl ImportBound {
    fn is_satisfied_by(self, header: &Header) -> bool {
        header.base_height >= self.base_height && Some(header.height) > self.import_height
    }
}

impl Client {
    /// Returns an account that a node has proved against a recent root. It fails with
    /// [`ClientError::Unproved`] if none does within the timeout.
    pub async fn get_account(&self, address: Address) -> Result<Account, ClientError> {
        let build_error = |reason| ClientError::Unproved { address, reason };
        if !self.trusts_quorum {
            return Err(build_error("this client accepts no proof from the operators".to_owned()));
        }
        let ask = |node| self.request_proved_account(node, address);
        let poll = Poll { timeout: self.get_timeout(), ..Poll::for_proof(self) };
        poll.run(self, ask, |_, _| true).await.map_err(|error| build_error(error.to_string()))
    }

    /// Returns an account that may be out of date. It suits a caller that only selects a nonce or
    /// checks funds, which the ledger checks again.
    pub async fn get_unproved_account(&self, address: Address) -> Result<Account, ClientError> {
        Ok(self.read_account(address).await?.account)
    }

    /// Tries one pass over the nodes for a proof, and otherwise marks the account as unproved.
    pub async fn read_account(&self, address: Address) -> Result<AccountRead, ClientError> {
        let ask = |node| self.request_proved_account(node, address);
        if self.trusts_quorum
            && let Ok(account) = Poll::for_proof(self).run(self, ask, |_, _| true).await
        {
            return Ok(AccountRead { account, is_proved: true });
        }
        Ok(AccountRead { account: self.get_agreed_account(address).await?, is_proved: false })
    }

    /// Returns the account as `f + 1` nodes report it, or else the watchers. It has no proof.
    pub async fn get_agreed_account(&self, address: Address) -> Result<Account, ClientError> {
        if !self.trusts_quorum {
            return Ok(self.read_watcher_account(address).await?.account);
        }
        let ask = |node: NodeClient| async move {
            node.call(&route::GET_ACCOUNT, &[&address], &()).await
        };
        let is_equal = |left: &Account, right: &Account| {
            (left.address, left.balance, left.nonce) == (right.address, right.balance, right.nonce)
        };
        // The ledger checks the balance and the nonce of each payment.
        let poll = Poll::for_read(self, self.get_honest_threshold());
        poll.run_with_fallback(self, ask, is_equal, |_| true).await
    }

    /// Whether one node says that `sender` has never used `key`. It costs far less than a proof, and
    /// suits a caller that then submits a payment, which the ledger refuses if the answer is false.
    pub async fn is_key_reported_unused(&self, sender: Address, key: IdempotencyKey) -> bool {
        let parameters: PathParameters = &[&sender, &key.0];
        let ask = |node: NodeClient| async move {
            node.call(&route::GET_PAYMENT_RECORD, parameters, &()).await
        };
        matches!(Poll::for_proof(self).run(self, ask, |_, _| true).await, Ok(None))
    }

    /// Reads the record of `sender`'s payments under `key`, and whether the answer has a proof. A stale
    /// answer is safe, because the ledger refuses a payment that does not continue the current record.
    pub async fn read_key_record(
        &self,
        sender: Address,
        key: IdempotencyKey,
    ) -> Result<(Option<PaymentRecord>, bool), ClientError> {
        let parameters: PathParameters = &[&sender, &key.0];
        let poll = Poll::for_proof(self);
        let ask = |node| self.request_proved_record(node, sender, key, None);
        if self.trusts_quorum
            && let Ok((record, _)) = poll.run(self, ask, |_, _| true).await
        {
            return Ok((record, true));
        }
        let ask = |node: NodeClient| async move {
            node.call(&route::GET_PAYMENT_RECORD, parameters, &()).await
        };
        let poll = Poll::for_read(self, self.get_honest_threshold());
        Ok((poll.run_with_fallback(self, ask, Option::eq, Option::is_none).await?, false))
    }

    /// Reads the record of `key` from a proved state that has imported the base block `height`. A
    /// watcher's word is not enough, because its ledger may lack the operators' last blocks.
    pub async fn read_key_record_after_import(
        &self,
        sender: Address,
        key: IdempotencyKey,
        height: BaseHeight,
    ) -> Result<Option<PaymentRecord>, ClientError> {
        let (start, mut import_height) = (Instant::now(), None);
        loop {
            let bound = Some(ImportBound { base_height: height, import_height });
            let ask = |node| self.request_proved_record(node, sender, key, bound);
            let last_error = match Poll::for_proof(self).run(self, ask, |_, _| true).await {
                Ok((record, header))
                    if header.base_height >= height
                        // A root trails its header by one block.
                        && header.height > *import_height.get_or_insert(header.height) =>
                {
                    return Ok(record);
                }
                Ok(_) => format!("no proved state has imported base block {height}"),
                Err(error) => error.to_string(),
            };
            if start.elapsed() >= self.get_timeout() {
                return Err(ClientError::Unavailable { elapsed: start.elapsed(), last_error });
            }
            sleep(IMPORT_POLL_INTERVAL).await;
        }
    }

    async fn request_proved_record(
        &self,
        node: NodeClient,
        sender: Address,
        key: IdempotencyKey,
        bound: Option<ImportBound>,
    ) -> Result<(Option<PaymentRecord>, Header), NodeError> {
        let parameters: PathParameters = &[&sender, &key.0];
        let proof =
            self.request_proof(node, &route::GET_PAYMENT_RECORD_PROOF, parameters, bound).await?;
        let value =
            self.get_verifier().verify_value(&get_payment_record_key(sender, key.0), &proof)?;
        let record = value.map(decode).transpose().map_err(NodeError::from_invalid)?;
        Ok((record, proof.certified_header.header))
    }

    async fn request_proved_account(
        &self,
        node: NodeClient,
        address: Address,
    ) -> Result<Account, NodeError> {
        let proof = self.request_proof(node, &route::GET_ACCOUNT_PROOF, &[&address], None).await?;
        Ok(self.get_verifier().verify_account_proof(address, &proof)?)
    }

    /// Returns a proof whose header is certified, and is recent or satisfies `bound`.
    async fn request_proof(
        &self,
        node: NodeClient,
        route: &route::Route<AccountProofQuery, AccountProof>,
        parameters: PathParameters<'_>,
        bound: Option<ImportBound>,
    ) -> Result<AccountProof, NodeError> {
        // Reads never go back, so a committee that is known to have retired cannot answer them.
        let min_height = self.get_verifier().get_newest_height();
        let query = AccountProofQuery { min_height };
        let mut proof = node.call(route, parameters, &query).await?;
        let header = &proof.certified_header.header;
        if header.height < min_height {
            let reason = format_args!("height {} is below {min_height}", header.height);
            return Err(NodeError::from_invalid(reason));
        }
        if !bound.is_some_and(|it| it.is_satisfied_by(header)) {
            check_age(header)?;
        }
        self.certify_header(&node, &mut proof.certified_header).await?;
        Ok(proof)
    }
}

fn check_age(header: &Header) -> Result<(), NodeError> {
    let now = Duration::from_millis(get_unix_time_ms());
    match now.abs_diff(Duration::from_millis(header.timestamp_ms)) {
        offset if offset <= MAX_ROOT_AGE => Ok(()),
        offset => Err(NodeError::from_invalid(format_args!(
            "the root's time is {offset:.1?} from the local clock; the limit is {MAX_ROOT_AGE:?}"
        ))),
    }
}
