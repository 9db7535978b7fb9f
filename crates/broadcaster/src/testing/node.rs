//! The real fee machine, with a simulated driver, disk and link to the base ledger.

use std::collections::{BTreeMap, HashMap};

use bitcoin::{Amount, BlockHash, OutPoint, TxOut, Txid};
use tovana_chain::{BaseKey, RejectReason};

use super::chain::Chain;
use crate::machine::{Action, CoinIndex, Event, FeeMachine, Package, PostId, Reply};
use crate::{Broadcast, Class, Outcome, Post, PostState, Reserves};

pub const MIN_RESERVE: u64 = 100_000_000;

/// Each is planted in what the driver tells the machine.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bug {
    /// Moves queue with Rejects, by deadline alone.
    SharedQueue,
    /// The fee estimate follows the bids in the mempool.
    MempoolEstimate,
    /// The fee estimate follows the conflict that the base ledger last named.
    OutbidsConflicts,
}

pub struct Node {
    pub key: BaseKey,
    pub machine: FeeMachine,
    pub bug: Option<Bug>,
    /// Whether uploads fail while blocks still arrive.
    pub is_upload_failing: bool,
    pub events: Vec<Event>,
    pub outcomes: HashMap<Txid, Outcome>,
    pub posts: BTreeMap<PostId, PostState>,
    /// Every transaction that it has tried to upload.
    pub sent: HashMap<Txid, Class>,
    /// For each input, the last transaction of the latest package that spends it.
    pub last_package_ends: HashMap<OutPoint, Txid>,
    post_count: u64,
    tip_hash: Option<BlockHash>,
    conflict_rate: Option<u64>,
    stored: BTreeMap<Txid, Broadcast>,
    pub coin_index: CoinIndex,
    pub reserves: Reserves,
}

impl Node {
    pub fn new(index: u8) -> Self {
        let key = BaseKey::from_secret(&[index + 1; 32]);
        Self {
            key,
            machine: FeeMachine::new(key, Amount::from_sat(MIN_RESERVE), CoinIndex::default()),
            bug: None,
            is_upload_failing: false,
            events: Vec::new(),
            outcomes: HashMap::new(),
            posts: BTreeMap::new(),
            sent: HashMap::new(),
            last_package_ends: HashMap::new(),
            post_count: 0,
            tip_hash: None,
            conflict_rate: None,
            stored: BTreeMap::new(),
            coin_index: CoinIndex::default(),
            reserves: Reserves::default(),
        }
    }

    pub fn build_coins(&self, count: usize, value: u64) -> Vec<TxOut> {
        vec![
            TxOut { value: Amount::from_sat(value), script_pubkey: self.key.build_script() };
            count
        ]
    }

    pub fn submit_broadcasts(&mut self, mut broadcasts: Vec<Broadcast>) {
        for broadcast in &mut broadcasts {
            if self.bug == Some(Bug::SharedQueue) {
                broadcast.class = Class::Move;
            }
            self.stored.insert(broadcast.transaction.compute_txid(), broadcast.clone());
        }
        self.events.push(Event::Submit(broadcasts));
    }

    pub fn submit_post(&mut self, post: Post) -> PostId {
        self.post_count += 1;
        let id = PostId(self.post_count);
        self.posts.insert(id, PostState::default());
        self.events.push(Event::Post(id, post));
        id
    }

    pub fn is_confirmed(&self, id: PostId) -> bool {
        matches!(self.posts[&id].progress, Ok(Some(_)))
    }

    pub fn erase_disk(&mut self) {
        (self.stored, self.coin_index) = Default::default();
    }

    /// Keeps only what is on disk.
    pub fn restart(&mut self) {
        self.machine =
            FeeMachine::new(self.key, Amount::from_sat(MIN_RESERVE), self.coin_index.clone());
        self.events = vec![Event::Submit(self.stored.values().cloned().collect())];
        self.posts.clear();
        self.tip_hash = None;
    }

    /// Returns the fees of its confirmed transactions whose class `is_counted`.
    pub fn sum_fees(&self, chain: &Chain, is_counted: impl Fn(Class) -> bool) -> u64 {
        let sent = self.sent.iter().filter(|(_, class)| is_counted(**class));
        let confirmed =
            sent.filter(|(txid, _)| chain.ledger.get_confirmation_height(txid).is_some());
        confirmed.map(|(txid, _)| chain.fees[txid]).sum()
    }

    /// Runs rounds until the machine has nothing left to do before the next block or retry.
    pub fn run_rounds(&mut self, chain: &mut Chain) {
        let mut tip = chain.get_tip();
        if self.tip_hash.replace(tip.block.hash) != Some(tip.block.hash) {
            let planted_rate = match self.bug {
                Some(Bug::MempoolEstimate) => {
                    Some(chain.ledger.get_fee_market().compute_winning_rate(150))
                }
                Some(Bug::OutbidsConflicts) => self.conflict_rate.take(),
                Some(Bug::SharedQueue) | None => None,
            };
            if let (Some(fees), Some(rate)) = (&mut tip.fees, planted_rate) {
                fees.iter_mut().for_each(|fee| *fee = rate.max(*fee));
            }
            self.events.push(Event::Tip(tip));
        }
        self.events.extend([Event::Reserves(self.reserves), Event::Retry]);
        self.process_events(chain);
    }

    /// Applies `events` and the replies to the resulting uploads, and reports no new tip.
    pub fn process_events(&mut self, chain: &mut Chain) {
        for round_index in 0.. {
            assert!(round_index < 1_000, "the machine does not come to rest");
            for action in self.machine.process_events(std::mem::take(&mut self.events), chain) {
                self.perform_action(action, chain);
            }
            if self.events.is_empty() && !self.machine.is_scanning() {
                break;
            }
        }
    }

    fn perform_action(&mut self, action: Action, chain: &mut Chain) {
        match action {
            Action::Send(package) => {
                let event = Event::Reply(package.id, self.upload_package(package, chain));
                self.events.push(event);
            }
            Action::Finish(txid, outcome) => {
                self.stored.remove(&txid);
                self.outcomes.insert(txid, outcome);
            }
            Action::UpdatePost(id, state) => drop(self.posts.insert(id, state)),
            Action::SaveCoinIndex(index) => self.coin_index = index,
        }
    }

    fn upload_package(
        &mut self,
        Package { class, transactions, .. }: Package,
        chain: &mut Chain,
    ) -> Reply {
        self.sent
            .extend(transactions.iter().map(|transaction| (transaction.compute_txid(), class)));
        let last_txid = transactions.last().unwrap().compute_txid();
        let inputs = transactions.iter().flat_map(|transaction| &transaction.input);
        self.last_package_ends.extend(inputs.map(|input| (input.previous_output, last_txid)));
        if self.is_upload_failing {
            return Reply::Failed("connection refused".into());
        }
        let Err(rejection) = chain.ledger.submit_package(transactions) else {
            return Reply::Admitted;
        };
        match rejection.reason {
            RejectReason::ReplacementFee { conflict_rate, .. } => {
                self.conflict_rate = Some(conflict_rate)
            }
            RejectReason::MempoolFull => {}
            _ => panic!("the machine sent an invalid package: {rejection}"),
        }
        Reply::Rejected(rejection)
    }
}
