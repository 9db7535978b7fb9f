//! Connects the [`ClaimantGuard`] of one guilty claimant to the node's records, with no clock, task
//! or network.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::ensure;
use tovana_bridge::compute_claim_txid;
use tovana_bridge::presign::Config;
use tovana_broadcaster::{Broadcast, Weights};
use tovana_dispute::guarding::{Action, ClaimantGuard, Event, GuardedChannel, RejectTurn, View};
use tovana_dispute::setup::ChannelId;
use tovana_dispute::{FalseClaim, FinalizedChain, Inclusion, Rejecter, RepayTimelocks, Urgency};
use tovana_keys::Keys;
use tovana_protocol::base::Tag;
use tovana_protocol::graph::{ClaimTree, FanOutTree};
use tovana_protocol::{Amount, BaseHeight, Genesis, Signature, Vault, VaultIndex};
use tovana_storage::Store;

use super::Channels;
use super::borrower::has_posted_bond;
use super::chain_view::{BaseChain, ChainView};
use super::exposure::Exposure;
use super::games::{build_reject_broadcast, sum_unsent_weights};
use super::records::HeldChannel;
use super::rejects::find_signature;
use crate::NodeKind;
use crate::cosign::GraphStore;
use crate::settlement::SettledView;

const CLAIM_OUTPUT_COUNT: usize = 3;
/// A restart scans from the first false Claim again, and acts between these many blocks.
const SCAN_BLOCKS: u32 = 512;

/// All that a [`ClaimantMonitor`] reads of its node. Calls may block.
pub trait NodeState {
    fn get_keys(&self) -> &Keys;
    fn get_store(&self) -> &Store;
    fn get_channels(&self) -> &Channels;
    fn get_graphs(&self) -> &GraphStore;
    fn get_chain(&self) -> ChainView<impl BaseChain>;
    /// Whether the chain is known to be current.
    fn is_chain_synced(&self) -> bool;
    fn get_settled_view(&self) -> Arc<SettledView>;
    fn get_reject_turn(&self) -> Option<RejectTurn>;
    /// See [`View::relies_on_registration`].
    fn is_standing_watcher(&self) -> bool {
        false
    }
    /// Lists the registered vaults with `index` that the owner of `claim_tree` signed.
    fn iterate_registered_vaults(
        &self,
        claim_tree: ClaimTree,
        index: VaultIndex,
    ) -> impl Iterator<Item = Vault>;
}

pub enum MonitorAction {
    /// Repeated until the game has ended.
    PlayGame {
        held: Arc<HeldChannel>,
        challenge_deadline: BaseHeight,
    },
    Broadcast(Vec<Broadcast>),
    /// Each answer is an [`Event::SignaturesFetched`].
    FetchSignatures(Arc<HeldChannel>, Vec<VaultIndex>),
}

pub struct ClaimantMonitor {
    config: Config,
    claim_tree: ClaimTree,
    machine: ClaimantGuard,
    exposure: Exposure,
    channels: BTreeMap<ChannelId, Arc<HeldChannel>>,
    next_scan_height: BaseHeight,
    actions: Vec<MonitorAction>,
}

impl ClaimantMonitor {
    pub fn new(genesis: &Genesis, claim_tree: ClaimTree, first_claim_height: BaseHeight) -> Self {
        let (parameters, timelocks) =
            (genesis.parameters.clone(), RepayTimelocks::from_genesis(genesis));
        Self {
            machine: ClaimantGuard::new(parameters, timelocks, claim_tree.key, first_claim_height),
            config: Config::from_genesis(genesis),
            claim_tree,
            exposure: Exposure::new(claim_tree),
            channels: BTreeMap::new(),
            next_scan_height: first_claim_height,
            actions: Vec::new(),
        }
    }

    /// Adopts the channels that are new in the store, and then applies `event`.
    pub fn process_event(&mut self, node: &impl NodeState, event: Event) -> anyhow::Result<()> {
        for held in node.get_channels().list_held() {
            if held.is_playable()
                && held.channel.get_claim_tree() == self.claim_tree
                && self.channels.insert(held.channel.id, held.clone()).is_none()
            {
                self.apply_event(node, self.describe_channel(node.get_keys(), &held))?;
            }
        }
        self.apply_event(node, event)
    }

    /// Searches the next blocks for false Claims. Returns false once the scan has reached
    /// settlement's height.
    pub fn scan_next_blocks(&mut self, node: &impl NodeState) -> anyhow::Result<bool> {
        let (view, chain) = (node.get_settled_view(), node.get_chain());
        let first_height = self.next_scan_height;
        let last_height = view.height.min(chain.height).min(first_height.add_blocks(SCAN_BLOCKS));
        if last_height < first_height {
            return Ok(false);
        }
        let tags = chain.scan_tags(first_height.0..=last_height.0, CLAIM_OUTPUT_COUNT)?;
        self.next_scan_height = last_height.next();
        let to_false_claim = |(Inclusion { txid, height }, tag)| {
            let Tag::Claim { claim_root, vault_index } = tag else { return None };
            let is_false = claim_root == self.claim_tree.root
                && compute_claim_txid(&self.claim_tree, vault_index) == Some(txid)
                && view.get_claim_verdict(&claim_root, vault_index) != Some(true);
            is_false.then_some(FalseClaim {
                txid,
                vault_index,
                height,
                urgency: Urgency::LOWEST,
                reject_signature: None,
            })
        };
        let claims: Vec<_> = tags.into_iter().filter_map(to_false_claim).collect();
        if !claims.is_empty() {
            self.apply_event(node, Event::ClaimsJudgedFalse(claims))?;
        }
        Ok(true)
    }

    /// A call that failed may have produced actions too.
    pub fn take_actions(&mut self) -> Vec<MonitorAction> {
        std::mem::take(&mut self.actions)
    }

    /// Adds the weights of the Rejects that are still to be sent.
    pub fn sum_unsent_weights(&self) -> Weights {
        sum_unsent_weights(&self.machine)
    }

    /// Fails while a vault is at risk for a reason that the node's operator must know.
    ///
    /// An operator has only the signatures that it prefetched before the Claim, and no vault relies
    /// on them. If their lack failed a duty, one claimant could make every operator unready.
    pub fn check_health(&self, kind: NodeKind) -> anyhow::Result<()> {
        ensure!(
            !self.machine.is_challenge_delayed(),
            "the Challenge waits for settlement to catch up with the base ledger"
        );
        let claim_count = self.machine.count_unprotected_claims();
        ensure!(
            claim_count == 0 || kind == NodeKind::Operator,
            "{claim_count} false Claims have no Reject signature in a usable channel; restore the \
             mirror, or run `tovana challenge`"
        );
        Ok(())
    }

    fn apply_event(&mut self, node: &impl NodeState, event: Event) -> anyhow::Result<()> {
        let view = NodeView {
            node,
            config: &self.config,
            chain: node.get_chain(),
            claim_tree: self.claim_tree,
            exposure: RefCell::new(&mut self.exposure),
            is_borrower: self.channels.values().any(|held| held.is_borrowed()),
        };
        let actions = self.machine.process_event(&view, event)?;
        self.actions.extend(actions.into_iter().map(|action| match action {
            Action::PlayGame { channel, challenge_deadline } => MonitorAction::PlayGame {
                held: self.channels[&channel].clone(),
                challenge_deadline,
            },
            Action::SendRejects(moves) => {
                MonitorAction::Broadcast(moves.into_iter().map(build_reject_broadcast).collect())
            }
            Action::FetchSignatures(channel, indexes) => {
                MonitorAction::FetchSignatures(self.channels[&channel].clone(), indexes)
            }
        }));
        Ok(())
    }

    fn describe_channel(&self, keys: &Keys, held: &HeldChannel) -> Event {
        let (channel, key) = (&held.channel, held.derive_seed(keys).derive_key());
        let guarded = GuardedChannel {
            root: channel.get_root(),
            challenge_txid: channel.challenge_txid,
            rejecter: Rejecter::new(self.claim_tree, channel.get_reject_tree(), key),
        };
        Event::ChannelHeld(channel.id, guarded.into())
    }
}

struct NodeView<'a, N, B> {
    node: &'a N,
    config: &'a Config,
    chain: ChainView<B>,
    claim_tree: ClaimTree,
    exposure: RefCell<&'a mut Exposure>,
    is_borrower: bool,
}

impl<N: NodeState, B: BaseChain> NodeView<'_, N, B> {
    fn read_exposure(&self, index: VaultIndex) -> anyhow::Result<bool> {
        let Self { node, config, chain, claim_tree, .. } = self;
        let has_vault = self.exposure.borrow_mut().has_vault(*node, config, chain, index)?;
        // A borrower's bond returns only once its Claim is rejected, vault or not.
        let has_bond = self.is_borrower && has_posted_bond(node.get_store(), claim_tree, index)?;
        Ok(has_vault || has_bond)
    }
}

impl<N: NodeState, B: BaseChain> View for NodeView<'_, N, B> {
    fn get_chain(&self) -> &impl FinalizedChain {
        &self.chain
    }

    fn get_finalized_height(&self) -> BaseHeight {
        self.chain.height
    }

    fn get_settlement_lag_blocks(&self) -> Option<u32> {
        let (node, settled_height) = (self.node, self.node.get_settled_view().height);
        node.is_chain_synced().then(|| node.get_chain().height.count_blocks_since(settled_height))
    }

    /// A failed read is never evidence that there is no vault.
    fn is_exposed(&self, index: VaultIndex) -> bool {
        self.read_exposure(index).unwrap_or_else(|error| {
            tracing::warn!(%index, "cannot look up the vault of a false Claim: {error:#}");
            true
        })
    }

    /// The Reject is sent whatever this returns, and the next review repeats a failed read.
    fn find_funded_amount(&self, index: VaultIndex) -> Option<Amount> {
        let amount = self.exposure.borrow().find_funded_amount(self.node, &self.chain, index);
        amount.unwrap_or_else(|error| {
            tracing::warn!(%index, "cannot read the amount of a falsely claimed vault: {error:#}");
            None
        })
    }

    fn relies_on_registration(&self) -> bool {
        self.node.is_standing_watcher()
    }

    fn find_reject_signature(&self, tree: &FanOutTree, index: VaultIndex) -> Option<Signature> {
        find_signature(self.node, (self.claim_tree, *tree), index)
    }

    fn get_reject_turn(&self) -> Option<RejectTurn> {
        self.node.get_reject_turn()
    }
}
