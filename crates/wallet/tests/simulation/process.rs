//! One run of a wallet program: an engine whose store and transport have faults, and that can be
//! killed before or after any write and any request.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt as _;
use parking_lot::{Mutex, MutexGuard};
use rand::RngExt as _;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tovana_client::api::{ApiError, ErrorCode, PaymentRecord, WithdrawalState};
use tovana_client::{ClientError, IdempotencyKey, Wallet};
use tovana_keys::Keys;
use tovana_ledger::{LedgerError, Queries as _, WithdrawalId};
use tovana_protocol::base::{OutPoint, OutputKey, Txid};
use tovana_protocol::{
    Address, Amount, BaseHeight, Connector, Genesis, NetworkId, Operation, SignedAction, Withdrawal,
};
use tovana_state::Tree;
use tovana_wallet::{
    AccountView, Engine, ExecutedAction, KeyRead, MemoryStore, Payout, Record, RecordedWithdrawal,
    Store, StoreError, Submitted, Transport, UnpaidWithdrawal,
};

use crate::world::{Mode, SharedWorld, World, WriteFault};

pub const BLOCK_INTERVAL: Duration = Duration::from_secs(1);
pub const TIMEOUT: Duration = Duration::from_secs(8);
const MAX_LATENCY_MS: u64 = 40;
const MAX_STALE_STATES: usize = 6;

pub type TestEngine = Engine<Process, Process, Keys>;

#[derive(Clone)]
pub struct Process {
    world: SharedWorld,
    store: MemoryStore,
    genesis: Arc<Genesis>,
    network_id: NetworkId,
    start: Instant,
    address: Address,
    is_restricted: bool,
    life: Arc<(Mutex<Life>, Notify)>,
    coin_wallet: Option<Arc<Wallet>>,
}

struct Life {
    /// The process is killed when this reaches 0.
    remaining_steps: usize,
    /// The index of the newest state that a proof or a receipt has shown.
    min_state_index: usize,
}

impl Process {
    pub fn start(world: &SharedWorld, store: &MemoryStore, remaining_steps: usize) -> TestEngine {
        let (genesis, network_id, keys): (Arc<Genesis>, _, _) = {
            let world = world.lock();
            (world.genesis.clone().into(), world.network.config.network_id, world.keys.clone())
        };
        let life = Arc::new((Life { remaining_steps, min_state_index: 0 }.into(), Notify::new()));
        let (world, store, start) = (world.clone(), store.clone(), Instant::now());
        let reader = store.clone();
        let list_reserved_coins = move || {
            let records = reader.list_unfinished().now_or_never().unwrap().unwrap();
            std::future::ready(Ok(records.iter().flat_map(Record::list_reserved_coins).collect()))
        };
        let coin_wallet = world.lock().base.as_ref().map(|base| {
            let wallet =
                Wallet::new(base.connect_client(&genesis), keys.clone()).with_descriptor_key();
            Arc::new(wallet.with_reserved_coins(list_reserved_coins))
        });
        let process = Self {
            coin_wallet,
            world,
            store,
            genesis,
            network_id,
            start,
            address: keys.get_address(),
            is_restricted: false,
            life,
        };
        Engine::new(process.clone(), process, keys)
    }

    /// Returns `None` if the process is killed first.
    pub async fn run<R>(&self, task: impl Future<Output = R>) -> Option<R> {
        tokio::select! {
            biased;
            () = self.life.1.notified() => None,
            result = task => Some(result),
        }
    }

    async fn take_step(&self) {
        let remaining_steps = self.life.0.lock().remaining_steps.checked_sub(1);
        match remaining_steps {
            Some(count) => self.life.0.lock().remaining_steps = count,
            None => {
                self.life.1.notify_one();
                std::future::pending().await
            }
        }
    }

    async fn write(
        &self,
        write: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<(), StoreError> {
        self.take_step().await;
        let (is_disk_full, write_fault) = {
            let mut world = self.world.lock();
            (world.draw_fault() && world.draw_fault(), world.write_fault)
        };
        if is_disk_full {
            return Err(StoreError("the disk is full".to_owned()));
        }
        write.await?;
        match write_fault {
            Some(WriteFault::SlowSync) => sleep(BLOCK_INTERVAL).await,
            Some(WriteFault::FailedSync) => return Err(StoreError("the sync failed".to_owned())),
            None => {}
        }
        self.take_step().await;
        Ok(())
    }

    /// Waits for the request to arrive, unless it is lost.
    async fn send_request(&self) -> Result<MutexGuard<'_, World>, ClientError> {
        self.take_step().await;
        let latency_ms = self.world.lock().rng.random_range(1..=MAX_LATENCY_MS);
        sleep(Duration::from_millis(latency_ms)).await;
        let mut world = self.world.lock();
        match world.draw_fault() && world.rng.random_bool(0.2) {
            true => {
                Err(ClientError::Unavailable { elapsed: TIMEOUT, last_error: "lost".to_owned() })
            }
            false => Ok(world),
        }
    }

    /// Returns a state that may be stale, and whether it is proved.
    async fn read_state(&self, allows_proof: bool) -> Result<(Tree, Address, bool), ClientError> {
        let mut world = self.send_request().await?;
        let is_proved =
            allows_proof && !self.is_restricted && world.has_quorum() && !world.draw_fault();
        let age = if world.draw_fault() { world.rng.random_range(..=MAX_STALE_STATES) } else { 0 };
        let (mut index, life) =
            ((world.states.len() - 1).saturating_sub(age), &mut self.life.0.lock());
        if is_proved {
            index = index.max(life.min_state_index);
            life.min_state_index = index;
        }
        Ok((world.states[index].clone(), self.address, is_proved))
    }

    fn is_unlogged_in_outage(&self, nonce: u64) -> bool {
        let world = self.world.lock();
        !(world.has_quorum()
            || world.link_actions.contains_key(&(self.address, nonce))
            || self.address == world.get_address() && world.nonce_uses.contains_key(&nonce))
    }

    /// Without a quorum, no node says that the log lacks an action.
    async fn check_log_has_nonce(&self, nonce: u64) -> Result<(), ClientError> {
        let is_answered = !self.is_unlogged_in_outage(nonce);
        if !is_answered {
            sleep(TIMEOUT).await;
        }
        let last_error = "no quorum".to_owned();
        is_answered.then_some(()).ok_or(ClientError::Unavailable { elapsed: TIMEOUT, last_error })
    }

    /// Returns the answer for `signed`, or `None` if it gets none within the timeout.
    async fn wait_for_receipt(&self, signed: &SignedAction) -> Option<Result<(), ErrorCode>> {
        let deadline = Instant::now() + TIMEOUT;
        while Instant::now() < deadline {
            if let Some(answer) = self.try_action(signed) {
                return answer;
            }
            sleep(Duration::from_millis(MAX_LATENCY_MS)).await;
        }
        None
    }

    /// Returns `None` while `signed` waits in a mempool, and `Some(None)` if its answer is lost.
    fn try_action(&self, signed: &SignedAction) -> Option<Option<Result<(), ErrorCode>>> {
        let mut world = self.world.lock();
        if !world.has_quorum() {
            return None;
        }
        if world.mode == Mode::Censoring || world.draw_fault() && world.rng.random_bool(0.3) {
            use ErrorCode::*;
            let codes = [InsufficientBalance, NonceUsed, DuplicatePayment, IdempotencyKeyReused];
            return Some(Some(Err(codes[world.rng.random_range(..codes.len())])));
        }
        let code = match world.log_action(signed) {
            Ok(()) if world.draw_fault() && world.rng.random_bool(0.3) => return Some(None),
            Ok(()) => {
                self.life.0.lock().min_state_index = world.states.len() - 1;
                return Some(Some(Ok(())));
            }
            Err(LedgerError::NonceGap { .. }) => return None,
            Err(LedgerError::NonceUsed { .. }) => ErrorCode::NonceUsed,
            Err(LedgerError::InsufficientBalance { .. }) => ErrorCode::InsufficientBalance,
            Err(LedgerError::DuplicatePayment { .. }) => ErrorCode::DuplicatePayment,
            Err(LedgerError::IdempotencyKeyReused { .. }) => ErrorCode::IdempotencyKeyReused,
            Err(_) => ErrorCode::InvalidOperation,
        };
        Some(Some(Err(code)))
    }
}

fn build_executed(signed: SignedAction) -> ExecutedAction {
    ExecutedAction { id: Operation::from(signed.clone()).compute_id(), signed, receipt: None }
}

fn find_nonce_use(world: &World, nonce: u64) -> Result<Option<ExecutedAction>, ClientError> {
    let is_used = nonce < world.get_account().nonce || world.withdrawals.contains_key(&nonce);
    match world.nonce_uses.get(&nonce).cloned().flatten() {
        Some(signed) => Ok(Some(build_executed(signed))),
        None if is_used && !world.has_forced_imports() => Ok(None),
        None => Err(ClientError::UnknownAction { nonce }),
    }
}

impl Store for Process {
    type Lock = <MemoryStore as Store>::Lock;

    async fn try_lock(&self, name: &str) -> Result<Option<Self::Lock>, StoreError> {
        self.store.try_lock(name).await
    }

    async fn load_record(&self, id: &str) -> Result<Option<Record>, StoreError> {
        self.store.load_record(id).await
    }

    /// Keeps only what a durable store keeps.
    async fn save_record(&self, record: &Record) -> Result<(), StoreError> {
        let record = serde_json::from_str(&serde_json::to_string(record).unwrap()).unwrap();
        self.write(self.store.save_record(&record)).await
    }

    async fn list_unfinished(&self) -> Result<Vec<Record>, StoreError> {
        self.store.list_unfinished().await
    }

    async fn list_records(
        &self,
        before_id: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        self.store.list_records(before_id, limit).await
    }

    async fn load_next_nonce(&self) -> Result<u64, StoreError> {
        self.store.load_next_nonce().await
    }

    async fn load_value(&self, name: &str) -> Result<Option<String>, StoreError> {
        self.store.load_value(name).await
    }

    async fn save_value(&self, name: &str, value: &str) -> Result<(), StoreError> {
        self.write(self.store.save_value(name, value)).await
    }
}

impl Transport for Process {
    /// The action, and its post once a node has relayed it.
    type Posting = (SignedAction, Option<Txid>);

    fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    fn get_network_id(&self) -> &NetworkId {
        &self.network_id
    }

    fn get_timeout(&self) -> Duration {
        TIMEOUT
    }

    fn get_time(&self) -> Duration {
        self.start.elapsed()
    }

    fn get_unix_time_ms(&self) -> u64 {
        0
    }

    async fn sleep(&self, duration: Duration) {
        sleep(duration).await;
    }

    fn generate_entropy(&self) -> [u8; 32] {
        self.world.lock().rng.random()
    }

    fn restrict_to_watchers(&self) -> Result<Self, ClientError> {
        Ok(Self { is_restricted: true, ..self.clone() })
    }

    fn switch_account(&self, keys: &Keys) -> Self {
        Self { address: keys.get_address(), ..self.clone() }
    }

    fn get_coin_wallet(&self) -> Option<&Wallet> {
        self.coin_wallet.as_deref()
    }

    async fn read_account(&self, is_latest: bool) -> Result<AccountView, ClientError> {
        let (state, address, is_proved) = self.read_state(!is_latest).await?;
        let account = state.get_account(&address);
        Ok(AccountView {
            balance: account.balance,
            min_balance: account.balance,
            nonce: account.nonce,
            is_proved,
        })
    }

    async fn count_new_accounts(
        &self,
        addresses: &[Address],
        _: bool,
    ) -> Result<usize, ClientError> {
        let (state, ..) = self.read_state(false).await?;
        let distinct = std::collections::BTreeSet::from_iter(addresses);
        Ok(distinct.into_iter().filter(|it| state.get_account(it) == Default::default()).count())
    }

    async fn read_key(&self, key: IdempotencyKey) -> Result<KeyRead, ClientError> {
        let (state, address, is_proved) = self.read_state(true).await?;
        Ok(KeyRead { record: state.get_payment_record(address, key.0), is_proved })
    }

    async fn read_key_after_import(
        &self,
        key: IdempotencyKey,
        height: BaseHeight,
    ) -> Result<Option<PaymentRecord>, ClientError> {
        let deadline = Instant::now() + TIMEOUT;
        let is_proved = |world: &World| world.has_quorum() && world.network.get_height() >= height;
        while !is_proved(&self.world.lock()) {
            if Instant::now() >= deadline {
                let last_error = "no proof".to_owned();
                return Err(ClientError::Unavailable { elapsed: TIMEOUT, last_error });
            }
            sleep(BLOCK_INTERVAL / 4).await;
        }
        Ok(self.send_request().await?.network.state.get_payment_record(self.address, key.0))
    }

    async fn read_nonce(&self, nonce: u64) -> Result<Option<ExecutedAction>, ClientError> {
        self.check_log_has_nonce(nonce).await?;
        let world = self.send_request().await?;
        if self.address == world.get_address() {
            return find_nonce_use(&world, nonce);
        }
        let signed = world.link_actions.get(&(self.address, nonce)).cloned();
        signed.map(build_executed).map(Some).ok_or(ClientError::UnknownAction { nonce })
    }

    async fn list_actions(&self, nonce: u64) -> Result<Vec<Option<ExecutedAction>>, ClientError> {
        self.check_log_has_nonce(nonce).await?;
        let world = self.send_request().await?;
        let earlier = (nonce.saturating_sub(3)..nonce).rev().map(|it| find_nonce_use(&world, it));
        Ok([find_nonce_use(&world, nonce)?]
            .into_iter()
            .chain(earlier.map_while(Result::ok))
            .collect())
    }

    async fn count_unlogged_nonces(&self, nonce: u64) -> Result<usize, ClientError> {
        Ok(usize::from(self.is_unlogged_in_outage(nonce)))
    }

    async fn submit_actions(&self, actions: &[SignedAction]) -> Submitted {
        let mut submitted = Submitted::default();
        self.world.lock().seen_actions.extend_from_slice(actions);
        let mut answer = self.send_request().await.ok().map(|_| Ok(()));
        for (index, signed) in actions.iter().enumerate() {
            // A submission may span several blocks, and its process may be killed between two.
            if index > 0 && self.send_request().await.is_err() {
                answer = None;
            }
            if answer == Some(Ok(())) {
                answer = self.wait_for_receipt(signed).await;
                submitted.included_indexes.extend((answer == Some(Ok(()))).then_some(index));
            }
        }
        drop(self.send_request().await);
        let (id, last_error) =
            (Operation::from(actions[0].clone()).compute_id(), "lost".to_owned());
        submitted.error = match answer {
            Some(result) => {
                result.err().map(|code| ClientError::Refused(ApiError::new(code, "refused")))
            }
            None => Some(ClientError::Unacknowledged { id, timeout: TIMEOUT, last_error }),
        };
        submitted
    }

    async fn read_withdrawal(
        &self,
        nonce: u64,
        needs_action: bool,
    ) -> Result<Option<RecordedWithdrawal>, ClientError> {
        let (state, sender, _) = self.read_state(false).await?;
        let state = match state.get_withdrawal(&WithdrawalId { sender, nonce }) {
            None => return Ok(None),
            Some(tovana_ledger::WithdrawalState::Pending(_)) => WithdrawalState::Pending,
            Some(tovana_ledger::WithdrawalState::Paid { .. }) => WithdrawalState::Paid,
            Some(tovana_ledger::WithdrawalState::Refunded { .. }) => WithdrawalState::Refunded,
        };
        let mut world = self.world.lock();
        let is_shown = needs_action && !world.draw_fault();
        let is_recorded =
            |it: &&SignedAction| it.action.get_withdrawal() == world.withdrawals.get(&nonce);
        let signed = world.seen_actions.iter().find(is_recorded).filter(|_| is_shown).cloned();
        Ok(Some(RecordedWithdrawal { state, signed }))
    }

    async fn find_connector_nonce(&self, connector: OutPoint) -> Result<Option<u64>, ClientError> {
        let (state, address, _) = self.read_state(false).await?;
        Ok(state.find_withdrawal_nonce(address, connector))
    }

    async fn list_executed_exits(&self) -> Result<Vec<SignedAction>, ClientError> {
        let world = self.send_request().await?;
        let find_signed = |(nonce, withdrawal)| {
            let signed = world
                .seen_actions
                .iter()
                .find(|it| it.action.get_withdrawal() == Some(withdrawal))?;
            (world.nonce_uses.get(nonce) != Some(&Some(signed.clone()))).then(|| signed.clone())
        };
        Ok(world.withdrawals.iter().filter_map(find_signed).collect())
    }

    async fn list_unpaid_withdrawals(&self) -> Result<Vec<UnpaidWithdrawal>, ClientError> {
        let (state, ..) = self.read_state(false).await?;
        let build_entry = |it: tovana_ledger::PendingWithdrawal| UnpaidWithdrawal {
            nonce: it.id.nonce,
            withdrawal: it.withdrawal,
            is_debited: true,
            signed: self.world.lock().nonce_uses.get(&it.id.nonce).cloned().flatten(),
        };
        Ok(state.list_pending_withdrawals().map(build_entry).collect())
    }

    async fn read_imported_height(&self) -> Result<BaseHeight, ClientError> {
        Ok(self.read_state(false).await?.0.get_imported_height())
    }

    async fn read_base_tip(&self) -> Result<BaseHeight, ClientError> {
        Ok(self.world.lock().get_tip())
    }

    async fn quote_withdrawal_fee(&self, _: usize, _: Amount) -> Result<Amount, ClientError> {
        Ok(self.genesis.parameters.min_withdrawal_fee)
    }

    async fn request_spare_connector(&self, key: OutputKey) -> Result<(), ClientError> {
        self.send_request().await.map(|mut world| world.create_connector(key))
    }

    async fn find_connector(&self, key: OutputKey) -> Result<Option<Connector>, ClientError> {
        let world = self.world.lock();
        let is_usable = |(connector, height): &&(Connector, BaseHeight)| {
            height.add_blocks(self.genesis.parameters.confirmations - 1) <= world.get_tip()
                && !world.payouts.contains_key(&connector.outpoint)
        };
        Ok(world.connectors.get(&key).filter(is_usable).map(|(connector, _)| *connector))
    }

    async fn obtain_connector(&self, key: OutputKey, _: Amount) -> Result<Connector, ClientError> {
        self.take_step().await;
        loop {
            self.world.lock().create_connector(key);
            match self.find_connector(key).await? {
                Some(connector) => return Ok(connector),
                None => sleep(BLOCK_INTERVAL / 4).await,
            }
        }
    }

    async fn find_payout(
        &self,
        withdrawal: &Withdrawal,
        tip: BaseHeight,
    ) -> Result<Option<Payout>, ClientError> {
        let world = self.world.lock();
        Ok(world.payouts.get(&withdrawal.connector.outpoint).map(|(paid, txid, height)| Payout {
            txid: *txid,
            confirmation_count: tip.next().count_blocks_since(*height),
            has_signature: paid.connector_signature == withdrawal.connector_signature,
        }))
    }

    fn start_posting(&self, signed: SignedAction) -> Self::Posting {
        (signed, None)
    }

    async fn advance_posting(
        &self,
        (signed, txid): &mut Self::Posting,
        _: BaseHeight,
    ) -> Result<Option<(Txid, BaseHeight)>, ClientError> {
        if txid.is_none() {
            self.world.lock().seen_actions.push(signed.clone());
            *txid = Some(self.send_request().await?.post_action(signed));
        }
        Ok(txid.and_then(|txid| Some((txid, *self.world.lock().post_heights.get(&txid)?))))
    }
}
