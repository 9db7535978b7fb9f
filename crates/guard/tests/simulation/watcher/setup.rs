//! Keeps a channel against each operator. A run performs one action of each setup, so that a crash
//! can fall between any two.

use std::collections::BTreeMap;

use rand::RngExt;
use tovana_broadcaster::testing::node::Node;
use tovana_broadcaster::{Broadcast, Class, Outcome};
use tovana_dispute::setup::{ChannelSeed, Offer};
use tovana_guard::dispute::ChannelKind;
use tovana_guard::dispute::setup::{
    ChannelSetup, OfferedChannel, PendingChannel, SetupAction, SetupEvent,
};
use tovana_keys::{ToBitcoin, ToProtocol};
use tovana_protocol::base::{OutPoint, TxOut};
use tovana_protocol::graph::ClaimTree;
use tovana_protocol::{Digest, Member};
use tovana_simulation::Random;

use super::state::Stores;
use crate::network::Network;

/// Each call returns `None` if the claimant withholds its answer.
pub trait Claimants {
    fn answer_offer(&mut self, offer: &Offer) -> Option<SetupEvent>;
    fn answer_confirmation(
        &mut self,
        network: &Network,
        pending: &PendingChannel,
    ) -> Option<SetupEvent>;
}

#[derive(Default)]
pub struct Opener {
    /// By channel root.
    setups: BTreeMap<OutPoint, (ClaimTree, ChannelSetup)>,
}

impl Opener {
    pub fn start_setups(
        &mut self,
        network: &Network,
        stores: &Stores,
        broadcaster: &mut Node,
        random: &mut Random,
    ) {
        let is_target =
            |tree: &ClaimTree| stores.settled.get_first_false_claim(&tree.root).is_none();
        for pending in stores.channels.list_pending() {
            let (root, tree) = (pending.channel.get_root(), pending.channel.get_claim_tree());
            self.setups.entry(root).or_insert((tree, ChannelSetup::from_pending(pending)));
        }
        self.setups.retain(|root, (tree, _)| {
            is_target(tree)
                && broadcaster.outcomes.get(&root.txid.to_bitcoin()) != Some(&Outcome::Conflicted)
        });
        for claimant in network.list_operators() {
            let tree = claimant.get_claim_tree();
            if is_target(&tree)
                && self.setups.values().all(|(other, _)| *other != tree)
                && stores
                    .channels
                    .find_covering_channel(&network, tree, network.get_program_root())
                    .unwrap()
                    .is_none()
                && let Some(offered) =
                    offer_channel(network, stores, broadcaster, claimant, Digest(random.random()))
            {
                let root = offered.offer.terms.statement.channel_root;
                self.setups.insert(root, (tree, ChannelSetup::Offering(offered.into())));
            }
        }
    }

    pub fn advance_setups(
        &mut self,
        network: &Network,
        stores: &Stores,
        claimants: &mut impl Claimants,
    ) {
        let (channels, to_event) = (&stores.channels, |()| SetupEvent::StoreUpdated);
        self.setups.retain(|root, (_, setup)| {
            let Some(action) = setup.get_action() else { return false };
            let event = match action {
                _ if !network.is_final(root.txid) => None,
                SetupAction::SendOffer(offered) => claimants.answer_offer(&offered.offer),
                SetupAction::SendConfirmation(pending) => {
                    claimants.answer_confirmation(network, &pending)
                }
                SetupAction::StorePending(pending, acceptance) => {
                    channels.insert_pending(pending, &acceptance).ok().map(to_event)
                }
                SetupAction::StoreHeld(held) => channels.complete_pending(held).ok().map(to_event),
                SetupAction::RemovePending(id) => channels.remove_pending(&id).ok().map(to_event),
            };
            if let Some(event) = event {
                *setup =
                    setup.process_event(&network.config.network_id, &stores.keys, event).unwrap();
            }
            true
        });
    }
}

fn offer_channel(
    network: &Network,
    stores: &Stores,
    broadcaster: &mut Node,
    claimant: &Member,
    nonce: Digest,
) -> Option<OfferedChannel> {
    let seed = ChannelSeed::derive(&stores.keys, &nonce);
    let output = TxOut::to_key(seed.derive_key().get_output_key(), network.get_root_amount());
    let funded = broadcaster.machine.fund_outputs(vec![output.to_bitcoin()]).ok()?;
    let root = OutPoint { txid: funded.transaction.compute_txid().to_protocol(), vout: 0 };
    let broadcast = Broadcast::new(Class::Move, funded.transaction);
    broadcaster.submit_broadcasts(vec![broadcast.with_anchor(funded.change_vout, broadcaster.key)]);
    let offer =
        network.build_offer(&stores.history.get_head(), root, claimant, &stores.keys, &seed);
    Some(OfferedChannel { claimant: claimant.address, kind: ChannelKind::Primary, nonce, offer })
}
