//! What the engine needs from the outside world, for one account.

use std::time::Duration;

use tovana_client::api::{PaymentRecord, WithdrawalState};
use tovana_client::{ClientError, IdempotencyKey, Wallet};
use tovana_keys::Keys;
use tovana_protocol::base::{OutPoint, OutputKey, Txid};
use tovana_protocol::{
    Address, Amount, BaseHeight, Connector, Genesis, NetworkId, OperationId, Receipt, SignedAction,
    Withdrawal,
};

#[derive(Clone, Copy, Debug, Default)]
pub struct AccountView {
    /// The highest balance that a trusted source reports, so that no watcher can refuse an exit.
    pub balance: Amount,
    /// The lowest such balance.
    pub min_balance: Amount,
    /// Every lower nonce is used.
    pub nonce: u64,
    /// If false, the view may be as old as a watcher's ledger in an outage.
    pub is_proved: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct KeyRead {
    pub record: Option<PaymentRecord>,
    /// A proved read reflects every receipt and every proved read that preceded it.
    pub is_proved: bool,
}

#[derive(Clone, Debug)]
pub struct ExecutedAction {
    pub signed: SignedAction,
    pub id: OperationId,
    pub receipt: Option<Receipt>,
}

#[derive(Debug, Default)]
pub struct Submitted {
    /// The index of each action that has a verified receipt.
    pub included_indexes: Vec<usize>,
    /// The receipt of the last of them.
    pub receipt: Option<Receipt>,
    /// The first refusal, or the timeout. It proves nothing about any action.
    pub error: Option<ClientError>,
}

#[derive(Clone, Debug)]
pub struct RecordedWithdrawal {
    pub state: WithdrawalState,
    /// The action with the account's verified signature, if a node or the base ledger shows it.
    pub signed: Option<SignedAction>,
}

#[derive(Clone, Debug)]
pub struct UnpaidWithdrawal {
    pub nonce: u64,
    pub withdrawal: Withdrawal,
    /// False for an exit that is posted, and that may not have executed.
    pub is_debited: bool,
    /// The action with the account's verified signature, if a node or the base ledger shows it.
    pub signed: Option<SignedAction>,
}

/// The spend of a connector.
#[derive(Clone, Copy, Debug)]
pub struct Payout {
    pub txid: Txid,
    /// It is 0 in the mempool.
    pub confirmation_count: u32,
    /// Whether the witness is the signature in the withdrawal, which covers the payment.
    pub has_signature: bool,
}

/// A read may be stale unless it says otherwise, but never shows what has not happened. Each call
/// retries by itself, for about [`Self::get_timeout`].
pub trait Transport: Clone {
    /// The progress of one operation toward the base ledger.
    type Posting;

    fn get_genesis(&self) -> &Genesis;

    fn get_network_id(&self) -> &NetworkId;

    fn get_timeout(&self) -> Duration;

    /// Returns the time since any fixed instant.
    fn get_time(&self) -> Duration;

    fn get_unix_time_ms(&self) -> u64;

    async fn sleep(&self, duration: Duration);

    fn generate_entropy(&self) -> [u8; 32];

    /// Returns a transport that believes no operator.
    fn restrict_to_watchers(&self) -> Result<Self, ClientError>;

    /// Returns a transport to the same nodes for the account of `keys`, such as a payment link's.
    #[must_use]
    fn switch_account(&self, keys: &Keys) -> Self;

    /// Returns the holder of the account's base coins, which deposits and base payments need.
    fn get_coin_wallet(&self) -> Option<&Wallet>;

    /// With `is_latest`, several nodes are asked for their head, which may be newer than any proof.
    async fn read_account(&self, is_latest: bool) -> Result<AccountView, ClientError>;

    /// Counts the distinct `addresses` without an account, on one node's word unless `is_agreed`.
    async fn count_new_accounts(
        &self,
        addresses: &[Address],
        is_agreed: bool,
    ) -> Result<usize, ClientError>;

    async fn read_key(&self, key: IdempotencyKey) -> Result<KeyRead, ClientError>;

    /// Reads `key` from a proved state that has imported the base block `height`.
    async fn read_key_after_import(
        &self,
        key: IdempotencyKey,
        height: BaseHeight,
    ) -> Result<Option<PaymentRecord>, ClientError>;

    /// A cheaper read, whose answer may be false.
    async fn is_key_reported_unused(&self, key: IdempotencyKey) -> bool {
        self.read_key(key).await.is_ok_and(|read| read.record.is_none())
    }

    /// Returns the action that has used `nonce`, or `None` if that was an exit or a skipped action.
    /// Fails if the nonce is unused, or while another action may yet share it.
    async fn read_nonce(&self, nonce: u64) -> Result<Option<ExecutedAction>, ClientError>;

    /// Like [`Self::read_nonce`], for `nonce` and then for any number of its predecessors.
    async fn list_actions(&self, nonce: u64) -> Result<Vec<Option<ExecutedAction>>, ClientError>;

    /// While the operators are gone, counts any number of nonces from `nonce` down that the watchers'
    /// logs lack, such as those of exits. No node then answers [`Self::read_nonce`] for them.
    async fn count_unlogged_nonces(&self, nonce: u64) -> Result<usize, ClientError>;

    /// Submits `actions`, which have consecutive nonces, until the first refusal.
    async fn submit_actions(&self, actions: &[SignedAction]) -> Submitted;

    /// Returns the withdrawal that the ledger has debited under `nonce`. Only with `needs_action`
    /// does it look for the signed action.
    async fn read_withdrawal(
        &self,
        nonce: u64,
        needs_action: bool,
    ) -> Result<Option<RecordedWithdrawal>, ClientError>;

    /// Returns the nonce of the withdrawal in which the account has named `connector`.
    async fn find_connector_nonce(&self, connector: OutPoint) -> Result<Option<u64>, ClientError>;

    /// Lists the account's withdrawals that the ledger has executed from posts, oldest first. It reads
    /// the account's whole statement.
    async fn list_executed_exits(&self) -> Result<Vec<SignedAction>, ClientError>;

    /// Lists the withdrawals that are debited or posted, and whose Payout is not final.
    async fn list_unpaid_withdrawals(&self) -> Result<Vec<UnpaidWithdrawal>, ClientError>;

    /// Returns the highest base height that any watcher's ledger has imported.
    async fn read_imported_height(&self) -> Result<BaseHeight, ClientError>;

    async fn read_base_tip(&self) -> Result<BaseHeight, ClientError>;

    /// Returns the fee at which operators front each of `row_count` withdrawals of a mean `amount`.
    async fn quote_withdrawal_fee(
        &self,
        row_count: usize,
        amount: Amount,
    ) -> Result<Amount, ClientError>;

    /// Asks a node to create a connector under `key`, unless the base ledger has one.
    async fn request_spare_connector(&self, key: OutputKey) -> Result<(), ClientError>;

    /// Returns the connector under `key` if it is final.
    async fn find_connector(&self, key: OutputKey) -> Result<Option<Connector>, ClientError>;

    /// Waits for a final connector under `key`. Creating it may cost the wallet up to `max_fee`.
    async fn obtain_connector(
        &self,
        key: OutputKey,
        max_fee: Amount,
    ) -> Result<Connector, ClientError>;

    /// Counts the confirmations as of `tip`, which the caller has read before.
    async fn find_payout(
        &self,
        withdrawal: &Withdrawal,
        tip: BaseHeight,
    ) -> Result<Option<Payout>, ClientError>;

    fn start_posting(&self, signed: SignedAction) -> Self::Posting;

    /// Call it at each new `tip`. Returns the transaction and its block once it has confirmed.
    async fn advance_posting(
        &self,
        posting: &mut Self::Posting,
        tip: BaseHeight,
    ) -> Result<Option<(Txid, BaseHeight)>, ClientError>;
}
