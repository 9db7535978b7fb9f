//! Reading a balance and a nonce.
//!
//! One node is enough if it proves them against a recent certified root. A halted ledger has no
//! such root, and forced exits change it without one, so the read then falls back on agreement.

use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use tovana_protocol::{Address, Header};

use crate::api::{Account, AccountProofQuery, route};
use crate::poll::Poll;
use crate::{Client, ClientError, NodeClient, NodeError};

/// How stale a lying node can make a proved read. It also allows for the error of the local clock.
const MAX_ROOT_AGE: Duration = Duration::from_secs(5);
const PROOF_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AccountRead {
    #[serde(flatten)]
    pub account: Account,
    /// If false, no node had a recent certified root, and the account may be out of date.
    pub is_proved: bool,
}

impl Client {
    pub async fn get_account(&self, address: Address) -> Result<Account, ClientError> {
        Ok(self.read_account(address).await?.account)
    }

    pub async fn read_account(&self, address: Address) -> Result<AccountRead, ClientError> {
        let poll = Poll { node_timeout: PROOF_TIMEOUT, ..Poll::for_single_pass(self, 1) };
        let ask = |node| self.request_proved_account(node, address);
        if self.trusts_quorum
            && let Ok(account) = poll.run(self, ask, |_, _| true).await
        {
            return Ok(AccountRead { account, is_proved: true });
        }
        Ok(AccountRead { account: self.get_agreed_account(address).await?, is_proved: false })
    }

    pub(crate) async fn get_agreed_account(
        &self,
        address: Address,
    ) -> Result<Account, ClientError> {
        if !self.trusts_quorum {
            return Ok(self.read_watcher_account(address).await?.account);
        }
        let ask = |node: NodeClient| async move {
            node.call(&route::GET_ACCOUNT, &[&address], &()).await
        };
        let is_equal = |left: &Account, right: &Account| {
            (left.address, left.balance, left.nonce) == (right.address, right.balance, right.nonce)
        };
        Poll::for_read(self, self.get_honest_threshold()).run(self, ask, is_equal).await
    }

    async fn request_proved_account(
        &self,
        node: NodeClient,
        address: Address,
    ) -> Result<Account, NodeError> {
        // Reads never go back, so a committee that is known to have retired cannot answer them.
        let min_height = self.get_verifier().get_newest_height();
        let query = AccountProofQuery { min_height };
        let mut proof = node.call(&route::GET_ACCOUNT_PROOF, &[&address], &query).await?;
        let header = &proof.certified_header.header;
        if header.height < min_height {
            let reason = format_args!("height {} is below {min_height}", header.height);
            return Err(NodeError::from_invalid(reason));
        }
        check_age(header)?;
        self.certify_header(&node, &mut proof.certified_header).await?;
        Ok(self.get_verifier().verify_account_proof(address, &proof)?)
    }
}

fn check_age(header: &Header) -> Result<(), NodeError> {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    match now.abs_diff(Duration::from_millis(header.timestamp_ms)) {
        offset if offset <= MAX_ROOT_AGE => Ok(()),
        offset => Err(NodeError::from_invalid(format_args!(
            "the root's time is {offset:.1?} from the local clock; the limit is {MAX_ROOT_AGE:?}"
        ))),
    }
}
