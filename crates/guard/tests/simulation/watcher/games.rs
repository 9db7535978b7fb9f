//! Builds either party of a game from the node's records.

use tovana_base::MAX_REORG_DEPTH;
use tovana_circuit::Player;
use tovana_dispute::{Challenger, Claimant, GameError, Move};
use tovana_guard::dispute::{
    AcceptedChannel, Channel, HeldChannel, LabelTracker, insert_labels, read_labels,
};
use tovana_protocol::BaseHeight;
use tovana_prover::Prover;

use super::state::{Stores, take_change};
use crate::network::Network;

type TakeMove = dyn FnMut(&Network) -> Result<Option<Move>, GameError>;

pub struct Game {
    pub channel: Channel,
    take_move: Box<TakeMove>,
}

fn build_player(stores: &Stores, channel: &Channel) -> Player<Prover> {
    Player::new(channel.offer.terms.statement, Prover::new(stores.history.clone()))
}

impl Game {
    /// The operators acknowledge all labels and return none, so only the node's own copies count.
    pub fn start_challenge(
        stores: &Stores,
        held: &HeldChannel,
        deadline: BaseHeight,
    ) -> anyhow::Result<Self> {
        let (channel, id, seed) =
            (held.channel.clone(), held.channel.id, held.derive_seed(&stores.keys));
        let acceptance = stores.channels.read_acceptance(&id)?;
        let (graph, player) = (acceptance.verify(&channel.offer)?, build_player(stores, &channel));
        let mut challenger = Challenger::new(graph, acceptance, &seed, player, deadline);
        let (store, mut tracker) = (stores.store.clone(), LabelTracker::new(id));
        let mut restores = store.subscribe_to_restores();
        restores.mark_changed();
        let take_move = move |network: &Network| {
            let (chain, tip_height) = (network.get_view(), network.chain.get_height());
            let expiry_height = tip_height.add_blocks(network.genesis.parameters.claim_timeout);
            let blocks = network.list_recent_blocks(MAX_REORG_DEPTH);
            for request in tracker.observe_blocks(&mut challenger, &chain, blocks) {
                if insert_labels(&store, &request, tip_height, expiry_height).is_ok() {
                    challenger.mark_stored(request.labels.stage);
                }
            }
            if take_change(&mut restores) {
                for labels in read_labels(&store, id, expiry_height) {
                    challenger.restore_labels(&labels);
                }
            }
            challenger.take_move(&chain)
        };
        Ok(Self { channel, take_move: Box::new(take_move) })
    }

    pub fn start_defence(stores: &Stores, accepted: &AcceptedChannel) -> Self {
        let AcceptedChannel { channel, confirmation, .. } = accepted.clone();
        let graph = confirmation.verify(&channel.offer, &stores.keys).unwrap();
        let player = build_player(stores, &channel);
        let mut claimant = Claimant::new(graph, &channel.offer, confirmation, &stores.keys, player);
        Self {
            channel,
            take_move: Box::new(move |network| claimant.take_move(&network.get_view())),
        }
    }

    /// An error is no move. Whether that loses the game is for the adversary to show.
    pub fn take_move(&mut self, network: &Network) -> Option<Move> {
        (self.take_move)(network).ok()?
    }
}
