//! The transport of real networks, over the verifying client.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tovana_client::api::{ErrorCode, PaymentRecord, StatementEntry};
use tovana_client::{
    AccountRead, Client, ClientError, IdempotencyKey, Posting, SentAction, StatementFilter, Wallet,
};
use tovana_keys::{Keys, ToBitcoin as _, ToProtocol as _};
use tovana_ledger::EntryKind;
use tovana_platform::time::{Instant, get_unix_time_ms, sleep};
use tovana_protocol::base::{OutPoint, OutputKey, Txid};
use tovana_protocol::{
    Address, Amount, BaseHeight, Connector, Genesis, NetworkId, Operation, Receipt, SignedAction,
    Withdrawal, encode,
};

use crate::call::CONCURRENT_READ_COUNT;
use crate::{
    AccountView, ExecutedAction, KeyRead, Payout, RecordedWithdrawal, Submitted, Transport,
    UnpaidWithdrawal,
};

#[derive(Clone)]
pub struct ClientTransport {
    wallet: Arc<Wallet>,
    address: Address,
    is_restricted: bool,
    /// All submissions go to one operator while it works, which keeps their nonces in order.
    affinity: usize,
    start: Instant,
}

impl ClientTransport {
    pub fn new(wallet: Wallet) -> Self {
        let (address, affinity) = (wallet.get_address(), rand::random::<u32>() as usize);
        Self {
            wallet: wallet.into(),
            address,
            is_restricted: false,
            affinity,
            start: Instant::now(),
        }
    }

    /// For an account whose signer is not the wallet. The wallet still obtains its connectors.
    #[must_use]
    pub fn with_account(self, address: Address) -> Self {
        Self { address, ..self }
    }

    pub fn get_client(&self) -> &Client {
        self.wallet.get_client()
    }

    /// Returns the fee of the account's transfer in `receipt`. `planned` has the account before that
    /// transfer, and the quote of its fee.
    pub async fn read_fee(
        &self,
        receipt: &Receipt,
        planned: Option<(AccountView, Amount)>,
    ) -> Option<Amount> {
        // Only this transfer can have lowered the balance, so one proof can show the highest fee.
        if let (Some((before, fee)), Operation::Signed(signed)) = (planned, &receipt.operation)
            && let Some((_, amount)) = signed.action.get_transfer()
            && let Ok(AccountRead { account, is_proved: true }) =
                self.get_client().read_account(self.address).await
            && (before.nonce, account.nonce.checked_sub(1)) == (signed.nonce, Some(signed.nonce))
            && Amount::checked_sum([account.balance, amount, fee]) == Some(before.balance)
        {
            return Some(fee);
        }
        Some(self.get_client().find_debit(self.address, receipt).await.ok()??.fee)
    }

    /// Searches all debits of the account.
    async fn find_entry(
        &self,
        mut is_match: impl FnMut(&StatementEntry) -> bool,
    ) -> Result<Option<StatementEntry>, ClientError> {
        let filter = StatementFilter { account: Some(self.address), ..Default::default() };
        let mut statement = self.get_client().open_statement(filter).await?;
        while let Some(entries) = statement.read_page().await? {
            let mut debits = entries.into_iter().filter(|entry| entry.change.debit > Amount::ZERO);
            if let Some(entry) = debits.find(&mut is_match) {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    async fn find_logged(&self, nonce: u64) -> Result<Option<ExecutedAction>, ClientError> {
        self.verify_action(
            nonce,
            self.get_client().get_receipt_by_nonce(self.address, nonce).await?,
        )
    }

    /// A quorum can certify any operation, but cannot forge the account's signature.
    fn verify_action(
        &self,
        nonce: u64,
        receipt: Option<Receipt>,
    ) -> Result<Option<ExecutedAction>, ClientError> {
        let Some(receipt) = receipt else { return Ok(None) };
        match receipt.operation.clone() {
            Operation::Signed(signed) if signed.verify_signature(self.get_network_id()) => {
                Ok(Some(ExecutedAction {
                    signed,
                    id: receipt.operation.compute_id(),
                    receipt: Some(receipt),
                }))
            }
            _ => Err(ClientError::UnknownAction { nonce }),
        }
    }

    /// Returns the account's actions in the base transaction of `entry`.
    async fn list_posted(
        &self,
        entry: Option<StatementEntry>,
    ) -> Result<Vec<SignedAction>, ClientError> {
        match entry.and_then(|entry| entry.cause.txid) {
            Some(txid) => self.get_client().read_posted_actions(self.address, txid).await,
            None => Ok(Vec::new()),
        }
    }

    async fn find_exit(
        &self,
        nonce: u64,
        is_pending: bool,
    ) -> Result<Option<SignedAction>, ClientError> {
        let candidates = match is_pending {
            true => self.get_client().list_signed_posts(self.address).await?,
            // This reads the whole statement, so it is the last resort.
            false => match self.find_entry(|it| it.cause.nonce == Some(nonce)).await {
                Ok(Some(entry)) => self.list_posted(Some(entry)).await?,
                // The statement ends with the log, which forced progress has overtaken.
                _ => self.get_client().list_unlogged_posts(self.address).await?,
            },
        };
        for signed in candidates {
            if let Some(withdrawal) = signed.action.get_withdrawal()
                && self.find_connector_nonce(withdrawal.connector.outpoint).await? == Some(nonce)
            {
                return Ok(Some(signed));
            }
        }
        Ok(None)
    }
}

impl Transport for ClientTransport {
    type Posting = Posting;

    fn get_genesis(&self) -> &Genesis {
        &self.get_client().get_network().genesis
    }

    fn get_network_id(&self) -> &NetworkId {
        self.get_client().get_network_id()
    }

    fn get_timeout(&self) -> Duration {
        self.get_client().get_timeout()
    }

    fn get_time(&self) -> Duration {
        self.start.elapsed()
    }

    fn get_unix_time_ms(&self) -> u64 {
        get_unix_time_ms()
    }

    async fn sleep(&self, duration: Duration) {
        sleep(duration).await;
    }

    fn generate_entropy(&self) -> [u8; 32] {
        rand::random()
    }

    fn restrict_to_watchers(&self) -> Result<Self, ClientError> {
        let wallet =
            Wallet::clone(&self.wallet).with_client(self.get_client().restrict_to_watchers()?);
        Ok(Self { wallet: wallet.into(), is_restricted: true, ..self.clone() })
    }

    fn switch_account(&self, keys: &Keys) -> Self {
        let wallet = Wallet::new(self.get_client().clone(), keys.clone());
        Self { wallet: wallet.into(), address: keys.get_address(), ..self.clone() }
    }

    fn get_coin_wallet(&self) -> Option<&Wallet> {
        Some(&self.wallet)
    }

    async fn read_account(&self, is_latest: bool) -> Result<AccountView, ClientError> {
        let client = self.get_client();
        let mut is_proved = false;
        let (account, min_balance) = if self.is_restricted {
            let read = client.read_watcher_account(self.address).await?;
            (read.account, Some(read.min_balance))
        } else if is_latest {
            (client.get_agreed_account(self.address).await?, None)
        } else {
            let read = client.read_account(self.address).await?;
            is_proved = read.is_proved;
            (read.account, None)
        };
        let min_balance = min_balance.unwrap_or(account.balance);
        Ok(AccountView { balance: account.balance, min_balance, nonce: account.nonce, is_proved })
    }

    async fn count_new_accounts(
        &self,
        addresses: &[Address],
        is_agreed: bool,
    ) -> Result<usize, ClientError> {
        let vote_count = if is_agreed { self.get_client().get_honest_threshold() } else { 1 };
        self.get_client().count_new_accounts(addresses, vote_count).await
    }

    async fn read_key(&self, key: IdempotencyKey) -> Result<KeyRead, ClientError> {
        let (record, is_proved) = self.get_client().read_key_record(self.address, key).await?;
        Ok(KeyRead { record, is_proved })
    }

    async fn read_key_after_import(
        &self,
        key: IdempotencyKey,
        height: BaseHeight,
    ) -> Result<Option<PaymentRecord>, ClientError> {
        self.get_client().read_key_record_after_import(self.address, key, height).await
    }

    async fn is_key_reported_unused(&self, key: IdempotencyKey) -> bool {
        self.get_client().is_key_reported_unused(self.address, key).await
    }

    async fn read_nonce(&self, nonce: u64) -> Result<Option<ExecutedAction>, ClientError> {
        if let Some(executed) = self.find_logged(nonce).await? {
            return Ok(Some(executed));
        }
        let (client, unknown) = (self.get_client(), ClientError::UnknownAction { nonce });
        let is_withdrawal = self.read_withdrawal(nonce, false).await?.is_some();
        if is_withdrawal && !client.get_rules().identifies_withdrawals_by_connector() {
            return self.find_logged(nonce).await;
        }
        // Until the log has caught up with the forced imports, it may share the nonce of an exit.
        let read = client.read_account(self.address).await?;
        if !read.is_proved
            || !is_withdrawal && read.account.nonce <= nonce
            || client.has_forced_imports().await?
        {
            return Err(unknown);
        }
        match self.find_logged(nonce).await? {
            None if !is_withdrawal => {}
            executed => return Ok(executed),
        }
        // The statement covers the proved root. An adjustment may hide a debit of forced progress.
        let mut is_adjusted = false;
        let has_nonce = |entry: &StatementEntry| {
            is_adjusted &= entry.cause.nonce.is_none_or(|other| other > nonce);
            is_adjusted |= entry.change.kind == EntryKind::Adjustment;
            entry.cause.nonce == Some(nonce)
        };
        let entry = self.find_entry(has_nonce).await?;
        // An exit that the ledger lists under a substitute nonce has used it, or the log has skipped it.
        if entry.is_none() && !is_adjusted {
            return Ok(None);
        }
        // Anyone who has seen a signed transfer can post it.
        if let Some(signed) =
            self.list_posted(entry).await?.into_iter().find(|it| it.nonce == nonce)
        {
            let id = Operation::from(signed.clone()).compute_id();
            return Ok(Some(ExecutedAction { signed, id, receipt: None }));
        }
        match client.list_sent_actions(self.address, nonce).await?.first() {
            Some(sent)
                if sent.action.action.get_transfer() == Some((self.address, Amount::ZERO)) =>
            {
                Ok(None)
            }
            _ => Err(unknown),
        }
    }

    async fn list_actions(&self, nonce: u64) -> Result<Vec<Option<ExecutedAction>>, ClientError> {
        let page = match self.get_client().list_sent_actions(self.address, nonce).await {
            Err(ClientError::UnknownAction { .. }) => Vec::new(),
            result => result?,
        };
        let consecutive = page
            .into_iter()
            .zip((0..=nonce).rev())
            .take_while(|(sent, nonce)| sent.action.nonce == *nonce);
        let build_action = |(SentAction { action: signed, id, .. }, _)| {
            Some(ExecutedAction { signed, id, receipt: None })
        };
        let actions: Vec<_> = consecutive.map(build_action).collect();
        Ok(if actions.is_empty() { vec![self.read_nonce(nonce).await?] } else { actions })
    }

    async fn count_unlogged_nonces(&self, nonce: u64) -> Result<usize, ClientError> {
        let client = self.get_client();
        let is_unlogged = |nonce| client.is_nonce_unlogged(self.address, nonce);
        if client.read_account(self.address).await?.is_proved || !is_unlogged(nonce).await {
            return Ok(0);
        }
        let answers = join_all((0..nonce).rev().take(CONCURRENT_READ_COUNT).map(is_unlogged)).await;
        Ok(1 + answers.into_iter().take_while(|&it| it).count())
    }

    async fn submit_actions(&self, actions: &[SignedAction]) -> Submitted {
        let operations = actions.iter().map(|signed| encode(&Operation::from(signed.clone())));
        let mut submission =
            self.get_client().start_submission(operations.collect(), self.affinity);
        let (mut submitted, mut last) = (Submitted::default(), None);
        while submitted.error.is_none() {
            let resolutions = match submission.receive_within_timeout().await {
                Ok(Some(resolutions)) => resolutions,
                Ok(None) => break,
                Err(error) => {
                    submitted.error = Some(error);
                    break;
                }
            };
            for (index, resolution) in resolutions {
                match resolution {
                    Ok(inclusion) => {
                        submitted.included_indexes.push(index);
                        last = last
                            .filter(|(last_index, _)| *last_index > index)
                            .or(Some((index, inclusion)));
                    }
                    Err(refusal) => {
                        _ = submitted.error.get_or_insert(ClientError::Refused(refusal))
                    }
                }
            }
        }
        submitted.receipt =
            last.map(|(index, inclusion)| inclusion.into_receipt(actions[index].clone().into()));
        submitted
    }

    async fn read_withdrawal(
        &self,
        nonce: u64,
        needs_action: bool,
    ) -> Result<Option<RecordedWithdrawal>, ClientError> {
        let state = match self.get_client().get_withdrawal_state(self.address, nonce).await {
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => return Ok(None),
            result => result?,
        };
        let mut signed = None;
        if needs_action {
            // It only shows what the account has signed, so it needs no custody.
            let receipt = self.get_client().find_certified_action(self.address, nonce).await;
            let logged = self
                .verify_action(nonce, receipt.ok().flatten())
                .ok()
                .flatten()
                .map(|it| it.signed);
            signed = logged.filter(|it| it.action.get_withdrawal().is_some());
        }
        if needs_action && signed.is_none() {
            let is_pending = state == tovana_client::api::WithdrawalState::Pending;
            signed = self.find_exit(nonce, is_pending).await.ok().flatten();
        }
        Ok(Some(RecordedWithdrawal { state, signed }))
    }

    async fn find_connector_nonce(&self, connector: OutPoint) -> Result<Option<u64>, ClientError> {
        self.get_client().find_connector_use(self.address, connector).await
    }

    async fn list_executed_exits(&self) -> Result<Vec<SignedAction>, ClientError> {
        let (client, mut txids, mut posts) = (self.get_client(), Vec::new(), Vec::new());
        let add_txid = |entry: &StatementEntry| {
            txids.extend(entry.cause.txid);
            false
        };
        let result = self.find_entry(add_txid).await;
        txids.dedup();
        for txid in txids {
            posts.extend(client.read_posted_actions(self.address, txid).await?);
        }
        match client.has_forced_imports().await? {
            true => posts.extend(client.list_unlogged_posts(self.address).await?),
            false => drop(result?),
        }
        let mut exits = Vec::new();
        for signed in posts {
            if let Some(withdrawal) = signed.action.get_withdrawal()
                && self.find_connector_nonce(withdrawal.connector.outpoint).await?.is_some()
            {
                exits.push(signed);
            }
        }
        Ok(exits)
    }

    async fn list_unpaid_withdrawals(&self) -> Result<Vec<UnpaidWithdrawal>, ClientError> {
        // In this order, an exit that executes in between is not missed.
        let (client, mut unpaid) = (self.get_client(), Vec::<UnpaidWithdrawal>::new());
        let posted = client.list_signed_posts(self.address).await?;
        for (listed, signed) in client.list_debited_withdrawals(self.address).await? {
            let (nonce, withdrawal) = (listed.nonce, listed.withdrawal);
            unpaid.push(UnpaidWithdrawal { nonce, withdrawal, is_debited: true, signed });
        }
        for signed in posted {
            if let Some(withdrawal) = signed.action.get_withdrawal().cloned()
                && unpaid.iter().all(|it| it.withdrawal.connector != withdrawal.connector)
            {
                unpaid.push(UnpaidWithdrawal {
                    nonce: signed.nonce,
                    withdrawal,
                    is_debited: false,
                    signed: Some(signed),
                });
            }
        }
        Ok(unpaid)
    }

    async fn read_imported_height(&self) -> Result<BaseHeight, ClientError> {
        self.get_client().read_imported_height().await
    }

    async fn read_base_tip(&self) -> Result<BaseHeight, ClientError> {
        self.get_client().get_base_tip().await
    }

    async fn quote_withdrawal_fee(
        &self,
        row_count: usize,
        amount: Amount,
    ) -> Result<Amount, ClientError> {
        self.get_client().quote_withdrawal_fee(row_count, amount).await
    }

    async fn request_spare_connector(&self, key: OutputKey) -> Result<(), ClientError> {
        self.get_client().request_spare_key(key).await
    }

    async fn find_connector(&self, key: OutputKey) -> Result<Option<Connector>, ClientError> {
        self.wallet.find_final_connector(key).await
    }

    async fn obtain_connector(
        &self,
        key: OutputKey,
        max_fee: Amount,
    ) -> Result<Connector, ClientError> {
        self.wallet.wait_for_connector(key, max_fee).await
    }

    async fn find_payout(
        &self,
        withdrawal: &Withdrawal,
        tip: BaseHeight,
    ) -> Result<Option<Payout>, ClientError> {
        let (client, connector) = (self.get_client(), withdrawal.connector.outpoint.to_bitcoin());
        let Some(spend) = client.get_spend(connector).await? else { return Ok(None) };
        let payout = client.read_transaction(spend.txid.to_protocol()).await?;
        let input = payout.input.iter().find(|input| input.previous_output == connector);
        let signature = input.and_then(|input| input.witness.nth(0)).unwrap_or_default();
        Ok(Some(Payout {
            txid: spend.txid.to_protocol(),
            confirmation_count: spend.height.map_or(0, |height| tip.count_blocks_since(height) + 1),
            has_signature: signature.starts_with(&withdrawal.connector_signature.0),
        }))
    }

    fn start_posting(&self, signed: SignedAction) -> Posting {
        Posting::new(signed.into())
    }

    async fn advance_posting(
        &self,
        posting: &mut Posting,
        tip: BaseHeight,
    ) -> Result<Option<(Txid, BaseHeight)>, ClientError> {
        posting.advance(&self.wallet, tip).await?;
        Ok(posting.get_confirmation())
    }
}
