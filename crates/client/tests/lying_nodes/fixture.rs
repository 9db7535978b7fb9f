//! A funded wallet on a real base ledger, with mock nodes.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::Transaction;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tovana_base::{AdminClient, Congestion};
use tovana_client::{Client, Network, NodeEntry, Wallet, WithdrawalProgress};
use tovana_keys::Keys;
use tovana_protocol::{Era, Role};
use tovana_wallet::legacy::{SignedWithdrawal, import_withdrawals};
use tovana_wallet::{ClientTransport, Engine, Event, MemoryStore, Report, Store as _};

use crate::mock::Behaviour::{self, Honest};
use crate::mock::{Chain, derive_keys, start_network, start_network_in_era, start_node};

pub const WATCHER: u8 = 4;

pub struct Fixture {
    pub client: Client,
    pub wallet: Wallet,
    pub chain: Arc<Mutex<Chain>>,
    pub admin: AdminClient,
}

impl Fixture {
    pub async fn start() -> Self {
        Self::from_network(start_network(&[Honest; 5]).await)
    }

    /// For a test of the rules that only era 1 has.
    pub async fn start_in_era_1() -> Self {
        Self::from_network(start_network_in_era(Era::One, &[Honest; 5]).await)
    }

    pub fn from_network((client, chain): (Client, Arc<Mutex<Chain>>)) -> Self {
        let client = client.with_timeout(Duration::from_secs(2));
        let admin = chain.lock().base.get_admin();
        let wallet = Wallet::new(client.clone(), derive_keys(200));
        Self { client, wallet, chain, admin }
    }

    pub fn start_engine(&self) -> Engine<MemoryStore, ClientTransport, Keys> {
        let transport = ClientTransport::new(self.wallet.clone());
        Engine::new(MemoryStore::default(), transport, self.wallet.get_keys().clone())
    }

    /// Resumes `withdrawals` as stored work. `on_progress` takes the nonce of each.
    pub fn follow_withdrawals(
        &self,
        withdrawals: Vec<SignedWithdrawal>,
        on_progress: impl Fn(u64, WithdrawalProgress) + Send + Sync + 'static,
    ) -> JoinHandle<Report> {
        let (engine, record) =
            (self.start_engine(), import_withdrawals("legacy-0".to_owned(), withdrawals));
        let report_progress = move |event| {
            if let Event::Withdrawal { nonce, progress, .. } = event {
                on_progress(nonce, progress);
            }
        };
        tokio::spawn(async move {
            engine.get_store().save_record(&record).await.unwrap();
            engine.resume(&record.id, Default::default(), &report_progress).await.unwrap()
        })
    }

    pub async fn confirm_transaction(&self, transaction: &Transaction) {
        self.client.broadcast_transaction(transaction).await.unwrap();
        self.admin.mine_blocks(1).await.unwrap();
    }

    pub async fn set_fee_rate(&self, rate: u64) {
        let congestion = Congestion {
            initial_fee_rate: rate,
            fee_rate_increase_per_block: 0,
            max_fee_rate: rate,
        };
        self.admin.set_congestion(Some(congestion)).await.unwrap();
        self.admin.mine_blocks(1).await.unwrap();
    }

    /// Mines one block at a time until `future` completes.
    pub async fn mine_until<T>(&self, future: impl Future<Output = T>) -> T {
        let mine_blocks = async {
            for _ in 0..300 {
                tokio::time::sleep(Duration::from_millis(100)).await;
                self.admin.mine_blocks(1).await.unwrap();
            }
        };
        tokio::select! {
            output = future => output,
            () = mine_blocks => panic!("the wallet made no progress in 300 blocks"),
        }
    }

    /// Starts a watcher that the genesis lacks, and lists it in the wallet's network file.
    pub async fn add_watcher(&mut self, index: u8, behaviour: Behaviour) {
        let mut network = self.client.get_network().clone();
        network.nodes.push(NodeEntry {
            address: derive_keys(index).get_address(),
            role: Role::CosigningWatcher,
            api_url: start_node(&self.chain, behaviour).await,
            p2p_address: None,
        });
        self.restart_wallet(network);
    }

    /// Lists the newest watcher first.
    pub fn reverse_node_list(&mut self) {
        let mut network = self.client.get_network().clone();
        network.nodes.reverse();
        self.restart_wallet(network);
    }

    pub fn restart_wallet(&mut self, network: Network) {
        self.client = Client::new(network).unwrap().with_timeout(self.client.get_timeout());
        self.wallet = Wallet::new(self.client.clone(), self.wallet.get_keys().clone());
    }
}
