//! Reads of the side ledger. Each answer is verified, or several nodes agree on it.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tovana_platform::time::timeout;
use tovana_protocol::{
    Action, Address, Amount, Member, Operation, OperationId, Receipt, Role, SignedAction,
};

use crate::api::route::{self, Route};
use crate::api::{
    ErrorCode, HistoryEntry, HistoryPage, HistoryQuery, MAX_PAGE_ENTRIES, MemberStatus, StateProof,
    UnpaidWithdrawal, WithdrawalState,
};
use crate::node::PathParameters;
use crate::payments::get_position;
use crate::poll::{Poll, READ_TIMEOUT};
use crate::{Client, ClientError, Network, NodeClient, NodeEntry, NodeError};

/// The most by which nodes that agree on a history entry may differ in its time.
pub(crate) const MAX_TIME_DIFFERENCE_MS: u64 = 86_400_000;

/// An action in the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SentAction {
    pub action: SignedAction,
    pub id: OperationId,
    pub timestamp_ms: u64,
}

impl Client {
    /// Reads up to 1,024 nonces, for a load generator. Only two nodes must agree, because a wrong
    /// nonce there costs a failed run, not money.
    pub async fn list_nonces(&self, addresses: &Vec<Address>) -> Result<Vec<u64>, ClientError> {
        let ask = |node: NodeClient| async move {
            let accounts = node.call(&route::LIST_ACCOUNTS, &[], addresses).await?;
            Ok(accounts.into_iter().map(|account| account.nonce).collect())
        };
        Poll::for_read(self, self.get_honest_threshold().min(2)).run(self, ask, Vec::eq).await
    }

    pub async fn list_history(
        &self,
        address: Address,
        query: &HistoryQuery,
    ) -> Result<HistoryPage, ClientError> {
        let ask = |node: NodeClient| async move {
            node.call(&route::LIST_HISTORY, &[&address], query).await
        };
        // A height and a time come from the first certified header that the node stores, so
        // honest nodes may differ in them.
        let get_content = |page: &HistoryPage| {
            let entries = page
                .entries
                .iter()
                .map(|entry| (entry.position, entry.id, entry.operation.compute_id()));
            (entries.collect::<Vec<_>>(), page.next_before)
        };
        let is_close = |(left, right): (&HistoryEntry, &HistoryEntry)| {
            left.timestamp_ms.abs_diff(right.timestamp_ms) <= MAX_TIME_DIFFERENCE_MS
        };
        let is_equal = |left: &HistoryPage, right: &HistoryPage| {
            get_content(left) == get_content(right)
                && left.entries.iter().zip(&right.entries).all(is_close)
        };
        Poll::for_read(self, self.get_honest_threshold()).run(self, ask, is_equal).await
    }

    /// Lists one page of `sender`'s actions, from the used `nonce` down. The page is empty if a
    /// forced exit, which has no position in the log, used that nonce. A skipped action has paid
    /// nothing, so it is listed as a transfer of 0 to `sender`.
    pub async fn list_sent_actions(
        &self,
        sender: Address,
        nonce: u64,
    ) -> Result<Vec<SentAction>, ClientError> {
        // Starting at the nonce's own position skips any number of incoming transfers.
        let position = match self.find_certified_action(sender, nonce).await? {
            Some(receipt) => get_position(&receipt),
            None if self.get_withdrawal_state(sender, nonce).await.is_ok() => return Ok(Vec::new()),
            None => self.find_skip_position(sender, nonce).await?,
        };
        let before = Some(position.saturating_add(1));
        let query = HistoryQuery { before, limit: Some(MAX_PAGE_ENTRIES) };
        let read_entry = |HistoryEntry { id, timestamp_ms, operation, .. }| match operation {
            Operation::Signed(action) if action.sender == sender => {
                Some(SentAction { action, id, timestamp_ms })
            }
            Operation::SkipAction(skipped) if skipped.sender == sender => {
                let action = Action::Transfer { recipient: sender, amount: Amount::ZERO };
                Some(SentAction { action: SignedAction { action, ..*skipped }, id, timestamp_ms })
            }
            _ => None,
        };
        let entries = self.list_history(sender, &query).await?.entries;
        let sent: Vec<_> = entries.into_iter().filter_map(read_entry).collect();
        let is_complete = sent.first().is_some_and(|first| first.action.nonce == nonce)
            && sent.is_sorted_by(|later, earlier| later.action.nonce > earlier.action.nonce);
        is_complete.then_some(sent).ok_or(ClientError::UnknownAction { nonce })
    }

    async fn find_skip_position(&self, sender: Address, nonce: u64) -> Result<u64, ClientError> {
        let mut query = HistoryQuery { before: None, limit: Some(MAX_PAGE_ENTRIES) };
        loop {
            let page = self.list_history(sender, &query).await?;
            for entry in page.entries {
                match entry.operation {
                    Operation::SkipAction(it) if (it.sender, it.nonce) == (sender, nonce) => {
                        return Ok(entry.position);
                    }
                    Operation::Signed(it) if it.sender == sender && it.nonce <= nonce => {
                        return Err(ClientError::UnknownAction { nonce });
                    }
                    _ => {}
                }
            }
            query.before = Some(page.next_before.ok_or(ClientError::UnknownAction { nonce })?);
        }
    }

    /// Lists the withdrawals that the ledger has debited and not seen paid. It has no proof, so
    /// `vote_count` nodes must agree.
    pub async fn list_unpaid_withdrawals(
        &self,
        sender: Address,
        vote_count: usize,
    ) -> Result<Vec<UnpaidWithdrawal>, ClientError> {
        let ask = |node: NodeClient| async move {
            node.call(&route::LIST_WITHDRAWALS, &[&sender], &()).await
        };
        // Each withdrawal reads this list, so a silent watcher would otherwise stop them all.
        match Poll::for_read(self, vote_count)
            .run_with_fallback(self, ask, Vec::eq, Vec::is_empty)
            .await
        {
            // Nodes that have not been upgraded lack the route.
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => Ok(Vec::new()),
            result => result,
        }
    }

    pub async fn get_withdrawal_state(
        &self,
        sender: Address,
        nonce: u64,
    ) -> Result<WithdrawalState, ClientError> {
        let vote_count = self.get_honest_threshold();
        Ok(self
            .read_agreed(&route::GET_WITHDRAWAL, &[&sender, &nonce], &(), vote_count)
            .await?
            .state)
    }

    /// Whether forced imports have overtaken the log. The ledger then retries payments that failed.
    pub async fn has_forced_imports(&self) -> Result<bool, ClientError> {
        let ask = |node: NodeClient| async move {
            Ok(node.call(&route::GET_TOTALS, &[], &()).await?.forced_import_count > 0)
        };
        Poll::for_read(self, self.get_honest_threshold()).run(self, ask, bool::eq).await
    }

    pub async fn get_receipt(&self, id: OperationId) -> Result<Option<Receipt>, ClientError> {
        let fetch =
            |node| async move { self.fetch_receipt(node, &route::GET_RECEIPT, &[&id]).await };
        self.find_receipt(fetch, |operation| operation.compute_id() == id).await
    }

    pub async fn get_receipt_by_nonce(
        &self,
        sender: Address,
        nonce: u64,
    ) -> Result<Option<Receipt>, ClientError> {
        let fetch = |node| async move {
            self.fetch_receipt(node, &route::GET_RECEIPT_BY_NONCE, &[&sender, &nonce]).await
        };
        self.find_receipt(fetch, |operation| has_nonce(operation, sender, nonce)).await
    }

    /// Like [`Self::get_receipt_by_nonce`], but needs no custody, which one watcher can withhold
    /// while no quorum is up. The result shows what `sender` signed and a quorum certified. It does
    /// not show that the action will settle, so never report it as a payment.
    pub async fn find_certified_action(
        &self,
        sender: Address,
        nonce: u64,
    ) -> Result<Option<Receipt>, ClientError> {
        let fetch = |node: NodeClient| async move {
            let receipt = node.call(&route::GET_RECEIPT_BY_NONCE, &[&sender, &nonce], &()).await?;
            self.verify_receipt(&node, receipt).await
        };
        self.find_receipt(fetch, |operation| has_nonce(operation, sender, nonce)).await
    }

    /// Whether a watcher answers, and none shows an action with `nonce`. Without a quorum that is all
    /// that a node can say, so it does not show that the log will never have one.
    pub async fn is_nonce_unlogged(&self, sender: Address, nonce: u64) -> bool {
        let Ok(watchers) = self.restrict_to_watchers() else { return false };
        let ask = |node: NodeClient| async move {
            match node.call(&route::GET_RECEIPT_BY_NONCE, &[&sender, &nonce], &()).await {
                Err(NodeError::Refused(refusal))
                    if matches!(refusal.code, ErrorCode::NotFound | ErrorCode::Unavailable) =>
                {
                    Ok(true)
                }
                receipt => self.verify_receipt(&node, receipt?).await.map(|_| false),
            }
        };
        let answers = watchers.ask_all(READ_TIMEOUT, ask).await;
        !answers.is_empty() && answers.into_iter().all(|is_absent| is_absent)
    }

    /// Returns a verified proof of the operation against one node's newest state root.
    pub async fn get_state_proof(&self, id: OperationId) -> Result<StateProof, ClientError> {
        let ask = |node: NodeClient| async move {
            let mut proof = node.call(&route::GET_STATE_PROOF, &[&id], &()).await?;
            self.certify_header(&node, &mut proof.certified_header).await?;
            self.get_verifier().verify_state_proof(id, &proof)?;
            Ok(proof)
        };
        self.ask_until_valid(ask).await
    }

    /// Returns the network with its current members as the nodes, so that a network file stays
    /// usable while operators are replaced. Their word alone does not remove a cosigning watcher.
    pub async fn discover_nodes(&self) -> Result<Network, ClientError> {
        let build_entry = |status: MemberStatus| {
            let Member { address, role, .. } = status.member;
            let known = self.get_network().find_node(&address);
            let api_url = status.api_url.or_else(|| Some(known?.api_url.clone()))?;
            let p2p_address = known.and_then(|node| node.p2p_address.clone());
            status.is_active.then_some(NodeEntry { address, role, api_url, p2p_address })
        };
        let ask = |node: NodeClient| async move {
            let members = node.call(&route::LIST_MEMBERS, &[], &()).await?;
            Ok(members.into_iter().filter_map(build_entry).collect())
        };
        let mut nodes: Vec<NodeEntry> =
            Poll::for_read(self, self.get_honest_threshold()).run(self, ask, Vec::eq).await?;
        // Operators could otherwise hide a watcher behind another URL.
        for node in &mut nodes {
            if let Some(known) =
                self.get_nodes().iter().find(|it| it.get_entry().address == node.address)
                && known.get_entry().role != Role::Operator
            {
                node.api_url = self.select_watcher_url(known, &node.api_url).await;
            }
        }
        let is_removed = |known: &NodeEntry| {
            known.role == Role::CosigningWatcher
                && !nodes
                    .iter()
                    .any(|node| (node.address, node.role) == (known.address, known.role))
        };
        if self.get_network().nodes.iter().any(is_removed) {
            let mut kept = self.list_required_watchers().await?;
            kept.retain(is_removed);
            nodes.retain(|node| kept.iter().all(|watcher| watcher.address != node.address));
            nodes.extend(kept);
        }
        Ok(Network { nodes, ..self.get_network().clone() })
    }

    /// A watcher that answers names its own URL. One that does not may have moved, so `listed_url`
    /// replaces the known one if the watcher has signed it.
    async fn select_watcher_url(&self, watcher: &NodeClient, listed_url: &str) -> String {
        let NodeEntry { address, api_url: known_url, .. } = watcher.get_entry().clone();
        let members = timeout(READ_TIMEOUT, watcher.call(&route::LIST_MEMBERS, &[], &()));
        if let Ok(Ok(members)) = members.await {
            let own = members.into_iter().find(|status| status.member.address == address);
            return own.and_then(|status| status.api_url).unwrap_or(known_url);
        }
        if listed_url == known_url || self.has_announced(address, listed_url).await.unwrap_or(false)
        {
            return listed_url.to_owned();
        }
        tracing::warn!(
            "no signature of watcher {address} confirms {listed_url:?}; keeping {known_url}"
        );
        known_url
    }

    async fn has_announced(&self, member: Address, url: &str) -> Result<bool, ClientError> {
        let mut end = self.get_unproved_account(member).await?.nonce;
        while let Some(nonce) = end.checked_sub(1) {
            let page = self.list_sent_actions(member, nonce).await?;
            // Only signed actions continue the search, so that lying nodes cannot make it endless.
            end = 0;
            for SentAction { action: signed, .. } in page {
                if !signed.verify_signature(self.get_network_id()) {
                    return Ok(false);
                }
                if let Action::Announce { endpoint } = &signed.action {
                    return Ok(endpoint.url == url);
                }
                end = signed.nonce;
            }
        }
        Ok(false)
    }

    /// Reads a route that has no proof, until `vote_count` nodes give the same answer. Pass
    /// [`Self::get_honest_threshold`] for an answer that lying operators cannot choose.
    pub async fn read_agreed<
        Request: Serialize + Sync,
        Body: DeserializeOwned + PartialEq + Send + 'static,
    >(
        &self,
        route: &Route<Request, Body>,
        parameters: PathParameters<'_>,
        request: &Request,
        vote_count: usize,
    ) -> Result<Body, ClientError> {
        let ask = |node: NodeClient| async move { node.call(route, parameters, request).await };
        Poll::for_read(self, vote_count).run(self, ask, Body::eq).await
    }

    async fn fetch_receipt(
        &self,
        node: NodeClient,
        route: &Route<(), Receipt>,
        parameters: PathParameters<'_>,
    ) -> Result<Receipt, NodeError> {
        let custody = self.build_custody_request().await?;
        let response = node.call_with_custody(route, parameters, &(), &custody).await?;
        self.verify_receipt_response(&node, &custody, response).await
    }

    async fn find_receipt<Answer: Future<Output = Result<Receipt, NodeError>> + Send>(
        &self,
        fetch: impl Fn(NodeClient) -> Answer + Sync,
        is_requested: impl Fn(&Operation) -> bool + Copy + Send + Sync,
    ) -> Result<Option<Receipt>, ClientError> {
        let ask = |node| {
            let answer = fetch(node);
            async move {
                let receipt = answer.await?;
                if !is_requested(&receipt.operation) {
                    return Err(NodeError::from_invalid("the receipt is for another operation"));
                }
                Ok(receipt)
            }
        };
        match self.ask_until_valid(ask).await {
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => Ok(None),
            result => result.map(Some),
        }
    }
}

fn has_nonce(operation: &Operation, sender: Address, nonce: u64) -> bool {
    matches!(operation, Operation::Signed(action) if (action.sender, action.nonce) == (sender, nonce))
}
