//! The base ledger, the genesis, and the views of them that settlement and disputes read.

use std::sync::Arc;

use bitcoin::hashes::Hash;
use parking_lot::RwLock;
use tovana_base::MAX_REORG_DEPTH;
use tovana_bridge::presign::Config;
use tovana_broadcaster::machine::ChainView as _;
use tovana_broadcaster::testing::chain::Chain;
use tovana_broadcaster::testing::node::Node;
use tovana_chain::{BaseBlock, Confirmation, StoreError};
use tovana_dispute::setup::{ChannelSeed, Offer, RootBond};
use tovana_guard::dispute::{BaseChain, ChainView};
use tovana_keys::{BaseKey, Keys, ToBitcoin, ToProtocol};
use tovana_ledger::{Rules, write_genesis_state};
use tovana_protocol::base::{
    BlockHash, FinalizedBlock, OutPoint, Transaction, TransactionPosition, TxOut, Txid,
};
use tovana_protocol::game::Statement;
use tovana_protocol::{
    Allocation, Amount, BaseHeight, Era, FormatVersion, Genesis, Member, Parameters, Role,
    Signature, merkle,
};
use tovana_prover::{
    Archive, ArchivedSegment, BlockOutline, ColdStores, History, HistoryError, State,
    build_era_parameters,
};
use tovana_settlement::LogId;
use tovana_state::Tree;
use tovana_storage::MemoryDisk;

pub const WATCHER_INDEX: usize = 0;
const WATCHER_COIN_COUNT: usize = 16;
const WATCHER_COIN_VALUE: u64 = 5_000_000_000;
/// About 100 empty heights, so that restarts read many different snapshots.
const SNAPSHOT_INTERVAL_STEPS: u64 = 4_000;

pub fn derive_keys(member_index: usize) -> Keys {
    Keys::from_seed([member_index as u8; 32])
}

pub struct Network {
    pub chain: Chain,
    pub genesis: Genesis,
    pub config: Config,
    genesis_state: State,
    archive: Arc<BlockArchive>,
}

impl Network {
    pub fn new(era: Era, operator_count: usize) -> Self {
        let keys: Vec<_> = (0..=operator_count).map(derive_keys).collect();
        let build_root =
            |keys: &Keys| TxOut::to_key(keys.claim.get_output_key(), Amount::ZERO).to_bitcoin();
        let coins = Node::new(0).build_coins(WATCHER_COIN_COUNT, WATCHER_COIN_VALUE);
        let chain = Chain::new(keys.iter().map(build_root).chain(coins).collect());
        let first_block = &chain.blocks[0];
        let build_member = |(index, keys): (usize, &Keys)| {
            let (root, outputs) = (build_root(keys), &first_block.block.txdata[0].output);
            let vout = outputs.iter().position(|output| *output == root).unwrap() as u32;
            let role = if index == WATCHER_INDEX { Role::CosigningWatcher } else { Role::Operator };
            keys.build_member(role, OutPoint { txid: first_block.txids[0].to_protocol(), vout })
        };
        let finality_key = BaseKey::from_secret(&[0xf1; 32]);
        let era_2 = build_era_parameters(era);
        let parameters = Parameters::default();
        let genesis = Genesis {
            version: FormatVersion::V1,
            base_genesis_hash: BlockHash(first_block.hash.to_byte_array()),
            base_finality_key: finality_key.get_output_key(),
            parameters: if era > Era::One { parameters.extend_for_era_2() } else { parameters },
            allocation: Allocation::from_balances(&[]).unwrap(),
            members: keys.iter().enumerate().map(build_member).collect(),
            era_2,
            upgrade: None,
        };
        let mut ledger = Tree::default();
        write_genesis_state(&mut ledger, &genesis, &[]).unwrap();
        Self {
            chain,
            config: Config::from_genesis(&genesis),
            genesis_state: State::from_genesis(&genesis, ledger),
            genesis,
            archive: Arc::new(BlockArchive { blocks: RwLock::default(), finality_key }),
        }
    }

    pub fn list_operators(&self) -> &[Member] {
        &self.genesis.members[WATCHER_INDEX + 1..]
    }

    pub fn get_view(&self) -> ChainView<&Self> {
        ChainView {
            program_roots: vec![self.get_program_root()],
            follower: self,
            height: BaseHeight(self.chain.get_height().0 - MAX_REORG_DEPTH),
        }
    }

    pub fn list_recent_blocks(&self, block_count: u32) -> &[Arc<BaseBlock>] {
        &self.chain.blocks[self.chain.blocks.len().saturating_sub(block_count as usize)..]
    }

    pub fn is_spent(&self, outpoint: OutPoint) -> bool {
        self.chain.ledger.get_spender(&outpoint.to_bitcoin()).is_some()
    }

    pub fn is_final(&self, txid: Txid) -> bool {
        self.chain.get_confirmation(&txid.to_bitcoin()).unwrap().is_some_and(|it| it.is_final)
    }

    pub fn open_history(&self, disk: &MemoryDisk) -> Result<Arc<History>, HistoryError> {
        let state = self.genesis_state.clone();
        let (archive, load_genesis) = (self.archive.clone(), Box::new(move || Ok(state.clone())));
        let history =
            History::open(Arc::new(disk.clone()), archive, load_genesis, ColdStores::default())?;
        Ok(Arc::new(history.with_snapshot_interval(SNAPSHOT_INTERVAL_STEPS)))
    }

    pub fn settle_final_blocks(&self, history: &History) {
        let (height, stored_count) = (self.get_view().height, self.archive.blocks.read().len());
        let blocks = &self.chain.blocks[stored_count..=height.0 as usize];
        self.archive.blocks.write().extend_from_slice(blocks);
        while history.get_head().get_height() < height {
            history.settle_next_height().unwrap();
        }
    }

    pub fn get_program_root(&self) -> tovana_protocol::Digest {
        Rules::from_genesis(&self.genesis).get_program_root()
    }

    /// Returns the amount that the root of each channel holds.
    pub fn get_root_amount(&self) -> Amount {
        Rules::from_genesis(&self.genesis).get_root_amount(&self.genesis.parameters)
    }

    pub fn build_offer(
        &self,
        start: &State,
        channel_root: OutPoint,
        claimant: &Member,
        challenger: &Keys,
        seed: &ChannelSeed,
    ) -> Offer {
        let statement = Statement {
            program_root: self.get_program_root(),
            start_height: start.get_height(),
            start_state: start.compute_digest(),
            channel_root,
            claim_root: claimant.claim_root,
        };
        let (Config { network_id, parameters, .. }, identity) =
            (&self.config, &challenger.identity);
        let offer =
            Offer::new(network_id, parameters, statement, claimant.claim_key, identity, seed);
        let amount = self.get_root_amount();
        let root_bond = (amount != Amount::ZERO).then(|| RootBond {
            amount,
            claimant_key: claimant.payout_key,
            challenger_key: challenger.payout.get_output_key(),
        });
        Offer { root_bond, ..offer.unwrap() }
    }
}

impl BaseChain for &Network {
    fn get_block(&self, height: BaseHeight) -> Result<Option<Arc<BaseBlock>>, StoreError> {
        self.chain.get_block(height)
    }

    fn get_spend(&self, outpoint: OutPoint) -> Result<Option<Confirmation>, StoreError> {
        self.chain.get_spend(&outpoint.to_bitcoin())
    }

    fn get_transaction(&self, txid: Txid) -> Result<Option<bitcoin::Transaction>, StoreError> {
        Ok(self.chain.ledger.get_transaction(&txid.to_bitcoin()))
    }
}

/// The final blocks. It has no segments, because the operators post no checkpoint.
struct BlockArchive {
    blocks: RwLock<Vec<Arc<BaseBlock>>>,
    finality_key: BaseKey,
}

impl BlockArchive {
    fn get_block(&self, height: BaseHeight) -> Result<Arc<BaseBlock>, HistoryError> {
        self.blocks.read().get(height.0 as usize).cloned().ok_or(HistoryError::MissingBlock(height))
    }
}

impl Archive for BlockArchive {
    fn get_finality(&self, height: BaseHeight) -> Result<FinalizedBlock, HistoryError> {
        let block = self.get_block(height)?;
        let unsigned = FinalizedBlock {
            height,
            hash: BlockHash(block.hash.to_byte_array()),
            transaction_count: block.txids.len() as u32,
            signature: Signature([0; 64]),
        };
        let signature = self.finality_key.sign_sighash(unsigned.compute_signed_message());
        Ok(FinalizedBlock { signature, ..unsigned })
    }

    fn get_block_outline(&self, height: BaseHeight) -> Result<BlockOutline, HistoryError> {
        let block = self.get_block(height)?;
        Ok(BlockOutline {
            header: bitcoin::consensus::serialize(&block.block.header),
            txids: block.txids.iter().map(ToProtocol::to_protocol).collect(),
        })
    }

    fn get_transaction(&self, position: TransactionPosition) -> Result<Transaction, HistoryError> {
        Ok(self.get_block(position.height)?.block.txdata[position.index as usize].to_protocol())
    }

    fn get_segment(&self, log: &LogId, index: u64) -> Result<ArchivedSegment, HistoryError> {
        Err(HistoryError::MissingSegment { log_root: log.root, index })
    }

    fn prove_segment(&self, log: &LogId, index: u64) -> Result<merkle::Proof, HistoryError> {
        Err(HistoryError::MissingSegment { log_root: log.root, index })
    }
}
