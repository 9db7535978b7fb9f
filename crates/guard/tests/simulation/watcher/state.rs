//! The node's stores and settlement, and the views of them that its state machines read.

use std::sync::Arc;

use tokio::sync::watch;
use tovana_bridge::presign::Environment;
use tovana_dispute::guarding::RejectTurn;
use tovana_guard::cosign::GraphStore;
use tovana_guard::dispute::{BaseChain, ChainView, Channels, NodeState};
use tovana_guard::settlement::SettledView;
use tovana_keys::Keys;
use tovana_protocol::base::OutPoint;
use tovana_protocol::graph::{ClaimTree, FanOutTree};
use tovana_protocol::{Address, BaseHeight, Member, Vault, VaultIndex};
use tovana_prover::History;
use tovana_storage::{MirrorConfig, Scrubber, Store};

use super::Disks;
use crate::network::{Network, WATCHER_INDEX, derive_keys};

pub struct Stores {
    pub keys: Keys,
    pub store: Store,
    pub channels: Channels,
    pub graphs: GraphStore,
    pub history: Arc<History>,
    pub settled: Arc<SettledView>,
    scrubber: Scrubber,
    restores: watch::Receiver<()>,
}

/// Returns whether `receiver` has fired since the last call.
pub fn take_change(receiver: &mut watch::Receiver<()>) -> bool {
    receiver.borrow_and_update().has_changed()
}

impl Stores {
    pub fn open(network: &Network, disks: &Disks) -> anyhow::Result<Self> {
        let keys = derive_keys(WATCHER_INDEX);
        let owner = (network.config.network_id, keys.get_address());
        let mirror =
            MirrorConfig { disk: Arc::new(disks.mirror.clone()), owner, is_mountable: true };
        let store = Store::open(Arc::new(disks.primary.clone()), Some(mirror));
        // A background replay also draws from this disk's generator, so a failure here must not
        // change the schedule.
        let history = std::iter::repeat_with(|| network.open_history(&disks.settlement))
            .flatten()
            .next()
            .unwrap();
        let mut restores = store.subscribe_to_restores();
        restores.mark_changed();
        Ok(Self {
            keys,
            channels: Channels::open(&disks.database, disks.directory.path(), &store)?,
            graphs: GraphStore::open(disks.directory.path(), &store)?,
            settled: Arc::new(SettledView::from_state(history.get_head())),
            history,
            scrubber: Scrubber::new(store.clone(), 0),
            restores,
            store,
        })
    }

    pub fn run_maintenance(&mut self, network: &Network) {
        network.settle_final_blocks(&self.history);
        self.settled = Arc::new(SettledView::from_state(self.history.get_head()));
        self.history.save_move_cache().ok();
        if take_change(&mut self.restores)
            && (self.channels.load_records().is_err() || self.graphs.reload().is_err())
        {
            self.restores.mark_changed();
        } else {
            self.channels.prune_records(&network.get_view()).ok();
        }
        self.scrubber.run_tick().ok();
    }
}

pub struct NodeView<'a> {
    pub network: &'a Network,
    pub stores: &'a Stores,
}

impl NodeState for NodeView<'_> {
    fn get_keys(&self) -> &Keys {
        &self.stores.keys
    }

    fn get_store(&self) -> &Store {
        &self.stores.store
    }

    fn get_channels(&self) -> &Channels {
        &self.stores.channels
    }

    fn get_graphs(&self) -> &GraphStore {
        &self.stores.graphs
    }

    fn get_chain(&self) -> ChainView<impl BaseChain> {
        self.network.get_view()
    }

    fn is_chain_synced(&self) -> bool {
        true
    }

    fn get_settled_view(&self) -> Arc<SettledView> {
        self.stores.settled.clone()
    }

    fn get_reject_turn(&self) -> Option<RejectTurn> {
        None
    }

    /// The operators register no vault, so the watcher knows each only from its own records.
    fn iterate_registered_vaults(
        &self,
        _: ClaimTree,
        _: VaultIndex,
    ) -> impl Iterator<Item = Vault> {
        std::iter::empty()
    }
}

pub struct SignerView<'a> {
    pub network: &'a Network,
    pub stores: &'a Stores,
    pub members: &'a [Member],
    pub entropy: [u8; 32],
}

impl Environment for SignerView<'_> {
    fn get_base_height(&self) -> BaseHeight {
        self.network.chain.get_height()
    }

    fn get_member(&self, address: &Address) -> Option<Member> {
        self.members.iter().find(|member| member.address == *address).cloned()
    }

    fn is_spent(&self, outpoint: &OutPoint) -> bool {
        self.network.is_spent(*outpoint)
    }

    fn list_accepted_channels(&self) -> Vec<FanOutTree> {
        Vec::new()
    }

    fn list_required_channels(&self, claimant: &Member) -> Option<Vec<FanOutTree>> {
        let tree = self.stores.channels.find_covering_channel(
            &self.network,
            claimant.get_claim_tree(),
            self.network.get_program_root(),
        );
        Some(vec![tree.unwrap()?])
    }

    fn generate_entropy(&self) -> [u8; 32] {
        self.entropy
    }
}
