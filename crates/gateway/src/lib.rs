//! The wallet engine behind authenticated HTTP.
//!
//! The caller's identifier of a payment is its idempotency key, so the ledger pays it once,
//! whatever happens to this process or its files. The gateway adds what a server needs around
//! that: tokens and limits, a task that retries each open payment, and events.

mod customers;
mod error;
mod events;
mod http;
mod incoming;
mod joint;
mod monitor;
mod payments;
mod reconciliation;
mod store;
mod tokens;
mod webhook;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{anyhow, ensure};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tovana_client::{Client, Wallet};
use tovana_http_server::{ServerLimits, serve_router, serve_tls_router};
use tovana_joint::JointAccount;
use tovana_protocol::Address;
pub use tovana_tls::server::PublicCertificate;
use tovana_wallet::{ClientTransport, SqliteEngine, SqliteStore, Transport as _};

use self::joint::{AccountSigner, Coordinator};
pub use self::joint::{Approval, Approver};
use self::monitor::Monitor;
use self::payments::Drivers;
use self::store::Store;
pub use self::tokens::{Tokens, read_first_token};
pub use self::webhook::Webhook;

type Engine = tovana_wallet::Engine<SqliteStore, ClientTransport, AccountSigner>;

pub struct Config {
    /// Holds the gateway's database.
    pub directory: PathBuf,
    pub tokens: Tokens,
    pub webhook: Option<Webhook>,
    /// The account to serve in place of the wallet's own.
    pub joint_account: Option<JointAccount>,
}

pub struct Gateway {
    engine: Engine,
    coordinator: Option<Arc<Coordinator>>,
    store: Store,
    tokens: Tokens,
    webhook: Option<Webhook>,
    drivers: Drivers,
    monitor: Monitor,
}

impl Gateway {
    pub fn open(engine: SqliteEngine, config: Config) -> anyhow::Result<Arc<Self>> {
        let Config { mut directory, tokens, webhook, joint_account } = config;
        ensure!(
            engine.get_transport().get_client().has_payment_identities(),
            "the gateway needs the idempotency keys of era 2, and this network follows the rules of \
             era 1; its members can run `tovana upgrade`"
        );
        let (mut wallet_store, mut transport) =
            (engine.get_store().clone(), engine.get_transport().clone());
        if let Some(address) = joint_account.as_ref().map(JointAccount::get_address) {
            directory.push(format!("joint-{address}"));
            (wallet_store, transport) =
                (SqliteStore::open(&directory)?, transport.with_account(address));
        }
        let keys = get_wallet(&transport).get_keys().clone();
        let coordinator = joint_account.map(|account| Arc::new(Coordinator::new(account)));
        let engine = Engine::new(
            wallet_store,
            transport,
            AccountSigner { keys, coordinator: coordinator.clone() },
        );
        let (store, drivers, monitor) = (Store::open(&directory)?, Drivers::new(), Monitor::new());
        Ok(Arc::new(Self { engine, coordinator, store, tokens, webhook, drivers, monitor }))
    }

    /// Runs until a task panics. Dropping the future closes every connection.
    pub async fn serve(
        self: Arc<Self>,
        listener: TcpListener,
        certificate: Option<PublicCertificate>,
    ) -> anyhow::Error {
        let (mut tasks, router) = (JoinSet::new(), http::build_router(self.clone()));
        match certificate {
            Some(it) => tasks.spawn(serve_tls_router(listener, router, it.into_server_config())),
            None => tasks.spawn(serve_router(listener, router, ServerLimits::default())),
        };
        tasks.spawn(self.clone().monitor_readiness());
        tasks.spawn(self.clone().resume_open_payments());
        tasks.spawn(self.clone().poll_open_links());
        tasks.spawn(self.clone().follow_account());
        tasks.spawn(self.clone().follow_customers());
        tasks.spawn(self.clone().sweep_customers());
        tasks.spawn(self.clone().deliver_events());
        let Err(error) = tasks.join_next().await.expect("the set has tasks");
        anyhow!(error).context("a task of the gateway has failed")
    }

    fn get_wallet(&self) -> &Wallet {
        get_wallet(self.engine.get_transport())
    }

    fn get_client(&self) -> &Client {
        self.get_wallet().get_client()
    }

    fn get_address(&self) -> Address {
        self.engine.get_address()
    }
}

fn get_wallet(transport: &ClientTransport) -> &Wallet {
    transport.get_coin_wallet().expect("a client's transport has a wallet")
}
