//! The one thread that changes the chain. A block is published only once it is on disk, so a
//! crash never takes back a finality signature.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use bitcoin::{TxOut, Txid};
use parking_lot::RwLock;
use tokio::sync::watch;

use super::clock::Clock;
use super::faucet::{Faucet, FaucetError};
use super::feed::Feed;
use super::store::Store;
use super::{BaseConfig, NodeError};
use crate::{Congestion, Ledger, MAX_REORG_DEPTH, Schedule};

type Action = dyn FnOnce(&mut Miner) -> Result<(), NodeError> + Send;

pub(super) enum Command {
    Run(Box<Action>),
    Stop,
}

pub(super) struct Miner {
    pub ledger: Arc<RwLock<Ledger>>,
    pub feed: watch::Sender<Feed>,
    store: Option<Store>,
    faucet: Faucet,
    clock: Clock,
    last_block_time: Instant,
    /// The traffic, and the tip height at which it began.
    congestion: Option<(Congestion, u32)>,
}

impl Miner {
    pub fn open(config: BaseConfig) -> Result<Self, NodeError> {
        let (store, mut ledger) = match &config.data_directory {
            Some(directory) => Store::open(directory, &config.genesis)
                .map(|(store, ledger)| (Some(store), ledger))?,
            None => (None, Ledger::new(config.genesis)),
        };
        ledger.salt_seed = rand::random();
        let (faucet, mut feed) = (Faucet::new(&config.finality_key), Feed::default());
        if ledger.get_tip_height() == 0 {
            faucet.split_coins(&mut ledger).map_err(NodeError::Faucet)?;
            ledger.mine_blocks(MAX_REORG_DEPTH);
        } else {
            feed = feed.advance_to(&ledger.chain);
        }
        let miner = Self {
            ledger: Arc::new(RwLock::new(ledger)),
            feed: watch::Sender::new(feed),
            store,
            faucet,
            clock: Clock::new(Schedule::from_interval(config.block_interval)),
            last_block_time: Instant::now(),
            congestion: None,
        };
        miner.publish_blocks()?;
        Ok(miner)
    }

    pub fn run(mut self, commands: &Receiver<Command>) -> Result<(), NodeError> {
        loop {
            // A command does not delay a block that is due.
            match commands.recv_timeout(self.compute_time_to_block()) {
                Ok(Command::Run(command)) => command(&mut self)?,
                Ok(Command::Stop) | Err(RecvTimeoutError::Disconnected) => return Ok(()),
                Err(RecvTimeoutError::Timeout) => {}
            }
            if self.compute_time_to_block().is_zero() {
                self.mine_block();
                self.publish_blocks()?;
            }
        }
    }

    fn compute_time_to_block(&self) -> Duration {
        let interval = self.clock.get_interval(self.get_tip_height() + 1);
        interval.unwrap_or(Duration::MAX).saturating_sub(self.last_block_time.elapsed())
    }

    pub fn get_tip_height(&self) -> u32 {
        self.ledger.read().get_tip_height()
    }

    pub fn mine_block(&mut self) {
        self.last_block_time = Instant::now();
        let block = self.ledger.write().mine_block();
        self.clock.observe_block(self.get_tip_height(), &block);
        self.add_traffic();
    }

    pub fn set_schedule(&mut self, schedule: Schedule) {
        self.clock = Clock::new(schedule);
    }

    pub fn set_congestion(&mut self, congestion: Option<Congestion>) {
        self.congestion = congestion.map(|congestion| (congestion, self.get_tip_height()));
    }

    pub fn pay_from_faucet(&self, outputs: Vec<TxOut>) -> Result<Txid, FaucetError> {
        self.faucet.pay_outputs(&mut self.ledger.write(), outputs)
    }

    /// Runs before a block is published, so that followers estimate fees from a refilled mempool.
    pub fn add_traffic(&self) {
        let Some((congestion, start_height)) = self.congestion else { return };
        let block_count = u64::from(self.get_tip_height() - start_height);
        let increase = congestion.fee_rate_increase_per_block.saturating_mul(block_count);
        let fee_rate = congestion.initial_fee_rate.saturating_add(increase);
        self.faucet.add_traffic(&self.ledger, fee_rate.min(congestion.max_fee_rate));
    }

    /// Whether the blocks in memory must be published before more are mined.
    pub fn is_flush_due(&self) -> bool {
        self.store.is_some() && Store::is_flush_due(&self.ledger)
    }

    /// Stores and publishes the blocks by which the ledger differs from the feed.
    pub fn publish_blocks(&self) -> Result<(), NodeError> {
        let feed = self.feed.borrow().clone();
        let fork_height = feed.find_fork_height(&self.ledger.read().chain);
        if fork_height > self.get_tip_height() {
            return Ok(());
        }
        if let Some(store) = &self.store {
            let read_block =
                |height| Some((height, self.ledger.read().chain.get_block_bytes(height)?));
            store.write_blocks((fork_height..).map_while(read_block))?;
        }
        let feed = feed.advance_to(&self.ledger.read().chain);
        self.feed.send_replace(feed);
        self.store.as_ref().map_or(Ok(()), |store| store.flush_index(&self.ledger))
    }
}
