//! An operator that challenges the watcher, which is an innocent claimant.

use rand::RngExt;
use tovana_dispute::graph::Graph;
use tovana_dispute::setup::{Acceptance, ChannelSeed, Confirmation};
use tovana_dispute::testing::{FrivolousChallenger, SetupMessages};
use tovana_guard::dispute::{AcceptedChannel, Channel, ChannelKind};
use tovana_keys::Keys;
use tovana_protocol::Digest;
use tovana_protocol::base::OutPoint;

use super::Context;
use super::market::create_output;
use crate::network::{Network, WATCHER_INDEX, derive_keys};
use crate::watcher::Watcher;

pub struct FrivolousChallenge {
    keys: Keys,
    seed: ChannelSeed,
    challenger: FrivolousChallenger,
    root: Option<OutPoint>,
    channel: Option<(AcceptedChannel, Acceptance, Graph)>,
    /// The watcher's moves that it has read; `None` until the watcher has stored the channel.
    read_move_count: Option<usize>,
}

fn get_messages(
    (accepted, acceptance, graph): &(AcceptedChannel, Acceptance, Graph),
) -> SetupMessages<'_> {
    let (offer, confirmation) = (&accepted.channel.offer, &accepted.confirmation);
    SetupMessages { offer, acceptance, confirmation, graph }
}

impl FrivolousChallenge {
    pub fn new(context: &mut Context) -> Self {
        let keys = derive_keys(WATCHER_INDEX + 1);
        let seed = ChannelSeed::derive(&keys, &Digest(context.random.random()));
        let challenger = FrivolousChallenger::new(context.choose_round_limit(), seed.clone());
        Self { keys, seed, challenger, root: None, channel: None, read_move_count: None }
    }

    /// Challenges once the watcher has stored the channel, since only then would it sign Rejects.
    pub fn open_channel(
        &mut self,
        context: &mut Context,
        network: &mut Network,
        watcher: &Watcher,
    ) {
        let (None, Some(process)) = (self.read_move_count, &watcher.process) else { return };
        let (key, amount) = (self.seed.derive_key(), network.get_root_amount());
        let root = *self.root.get_or_insert_with(|| create_output(network, &key, amount));
        if !network.is_final(root.txid) {
            return;
        }
        let channel = self.channel.get_or_insert_with(|| {
            let (network_id, claimant) =
                (&network.config.network_id, &network.genesis.members[WATCHER_INDEX]);
            let start = context.history.get_head();
            let offer = network.build_offer(&start, root, claimant, &self.keys, &self.seed);
            let (acceptance, graph) = Acceptance::sign(&offer, &process.stores.keys).unwrap();
            let channel = Channel::new(ChannelKind::Primary, offer, &graph);
            let challenger_signature =
                channel.build_receipt_terms(claimant.address).sign(network_id, &self.keys);
            let confirmation = Confirmation::sign(&graph, &self.seed);
            (AcceptedChannel { channel, confirmation, challenger_signature }, acceptance, graph)
        });
        if process.stores.channels.insert_accepted(channel.0.clone().into()).is_ok() {
            self.read_move_count = Some(0);
            for transaction in self.challenger.sign_challenge_and_forfeit(get_messages(channel)) {
                context.outbox.insert(transaction, key, network.chain.get_height());
            }
        }
    }

    pub fn answer_moves(&mut self, context: &mut Context, network: &Network, watcher: &Watcher) {
        let (Some(channel), Some(read_count)) = (&self.channel, &mut self.read_move_count) else {
            return;
        };
        if std::mem::replace(read_count, watcher.moves.len()) < watcher.moves.len() {
            let (honest, random) = (watcher.list_moves(channel.0.channel.id), &mut context.random);
            let selects = self.challenger.take_transactions(get_messages(channel), honest, random);
            context.outbox.insert_moves(
                selects,
                self.seed.derive_key(),
                network.chain.get_height(),
                random,
            );
        }
    }
}
