//! An operator that claims every vault. It serves no Reject signature that the watcher needs,
//! except those without which the watcher signs no vault.

use std::ops::Range;

use rand::RngExt;
use tovana_base::{BLOCK_SLOT_COUNT, MAX_REORG_DEPTH};
use tovana_bridge::{Reject, sign_branch, sign_claim, sign_paddings, sign_repay};
use tovana_dispute::graph::Graph;
use tovana_dispute::guarding::Event;
use tovana_dispute::setup::{Acceptance, Offer};
use tovana_dispute::testing::{Cheater, SetupMessages};
use tovana_dispute::{ChannelPhase, FinalizedChain};
use tovana_guard::dispute::AcceptedChannel;
use tovana_guard::dispute::setup::{PendingChannel, SetupEvent};
use tovana_keys::{Keys, ToProtocol};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::graph::padding::PADDING_COUNT;
use tovana_protocol::graph::{CLAIM_CONNECTOR_VOUT, FanOutTree};
use tovana_protocol::{BaseHeight, Member, VaultIndex};
use tovana_prover::Prover;

use super::Context;
use super::presigning::Deposit;
use crate::network::{Network, derive_keys};
use crate::watcher::Watcher;

/// The Rejects of this many Claims would fill the blocks for longer than `select_timeout`.
const LARGE_FLOOD_CLAIM_COUNT: u32 = 9_000;
/// Above the index of every vault.
const FIRST_FLOOD_INDEX: u32 = 1 << 19;

pub struct FalseClaimant {
    pub keys: Keys,
    pub member: Member,
    pub has_claimed: bool,
    claim_delay_blocks: u32,
    /// The indexes with no vault that it has yet to claim.
    flood_indexes: Range<u32>,
    channels: Vec<AnsweredOffer>,
}

struct AnsweredOffer {
    acceptance: Acceptance,
    graph: Graph,
    cheater: Cheater,
    accepted: Option<AcceptedChannel>,
}

impl FalseClaimant {
    /// A later claimant's game overlaps the first one's game, its Rejects or their deadline.
    pub fn new(network: &Network, member_index: usize, context: &mut Context) -> Self {
        let (parameters, terms) = (&network.genesis.parameters, network.genesis.get_claim_terms());
        let (delays, flood_counts) = match member_index {
            1 => ([0, 10, 100, 300], [0, 0, 0, 40, 600, 600, LARGE_FLOOD_CLAIM_COUNT]),
            _ => ([0, parameters.game_timeout, terms.timeout, terms.timeout + 300], [0; 7]),
        };
        let flood_count = context.choose_value(&flood_counts);
        context.coverage.record_case_if(flood_count > 0, "flood of Claims");
        Self {
            keys: derive_keys(member_index),
            member: network.genesis.members[member_index].clone(),
            has_claimed: false,
            claim_delay_blocks: context.choose_value(&delays),
            flood_indexes: FIRST_FLOOD_INDEX..FIRST_FLOOD_INDEX + flood_count,
            channels: Vec::new(),
        }
    }

    /// Returns keys with the same claim tree, and another address and other labels.
    pub fn derive_alias(&self, context: &mut Context) -> Keys {
        let mut keys = Keys::from_seed(context.random.random());
        (keys.claim, keys.payout) = (self.keys.claim, self.keys.payout);
        keys
    }

    pub fn list_reject_trees(&self) -> Vec<FanOutTree> {
        self.channels.iter().map(|channel| channel.graph.build_reject_tree()).collect()
    }

    /// Every answer has new labels, also for an offer that it has answered before.
    pub fn answer_offer(&mut self, context: &mut Context, offer: &Offer) -> Option<SetupEvent> {
        (offer.terms.get_claim_tree() == self.member.get_claim_tree()).then(|| {
            let (keys, round_limit) = (self.derive_alias(context), context.choose_round_limit());
            let (acceptance, graph) = Acceptance::sign(offer, &keys).unwrap();
            let event = SetupEvent::OfferAccepted((acceptance.clone(), graph.clone()).into());
            let cheater = Cheater::new(keys, round_limit, &mut context.random);
            self.channels.push(AnsweredOffer { acceptance, graph, cheater, accepted: None });
            event
        })
    }

    pub fn answer_confirmation(
        &mut self,
        network: &Network,
        pending: &PendingChannel,
    ) -> Option<SetupEvent> {
        let (network_id, txid) = (&network.config.network_id, pending.channel.challenge_txid);
        let channel = self.channels.iter_mut().find(|it| it.graph.get_challenge_txid() == txid)?;
        let accepted =
            pending.request.clone().verify(network_id, self.member.address, &channel.graph);
        let receipt =
            channel.accepted.insert(accepted.unwrap()).sign_receipt(network_id, &self.keys);
        Some(SetupEvent::ReceiptReceived(receipt.into()))
    }

    pub fn file_claims(
        &mut self,
        context: &mut Context,
        network: &mut Network,
        start_height: BaseHeight,
        deposits: &[Deposit],
    ) {
        let (height, tree) = (network.chain.get_height(), self.member.get_claim_tree());
        if height < start_height.add_blocks(self.claim_delay_blocks) {
            return;
        }
        let terms = network.genesis.get_claim_terms();
        let is_first_call = !std::mem::replace(&mut self.has_claimed, true);
        for Deposit { vaults, graph } in deposits.iter().filter(|_| is_first_call) {
            let signers = &graph.proposal.signers;
            let signer = signers.iter().find(|it| it.get_claim_tree() == tree).unwrap();
            for vault in vaults {
                let connector = self.submit_claim(network, vault.index);
                context.targets.connectors.push(connector);
                if terms.is_padded {
                    self.schedule_paddings(context, network, connector.txid);
                }
                let signature = graph.get_repay_signature(&signer.address, vault.index).unwrap();
                let repay = sign_repay(vault, signer, terms, &signature, &self.keys.claim);
                context.outbox.insert(repay.unwrap(), self.keys.payout, height);
            }
        }
        let indexes: Vec<_> = self.flood_indexes.by_ref().take(BLOCK_SLOT_COUNT).collect();
        let connectors = indexes.into_iter().map(|it| self.submit_claim(network, VaultIndex(it)));
        context.targets.flood_connectors.extend(connectors);
    }

    /// Submits some Paddings at once, and the others up to the time of the first Rejects.
    fn schedule_paddings(&self, context: &mut Context, network: &mut Network, claim_txid: Txid) {
        let is_staged = context.choose_case(0.5, "staged chain");
        let mut paddings = sign_paddings(claim_txid, &self.keys.claim);
        let count =
            if is_staged { context.random.random_range(0..PADDING_COUNT) } else { PADDING_COUNT };
        for padding in paddings.by_ref().take(count.into()) {
            network.chain.ledger.submit_transaction(padding).unwrap();
        }
        let delay_blocks = context.choose_value(&[1, network.genesis.parameters.game_timeout]);
        let height = network.chain.get_height().add_blocks(delay_blocks);
        paddings.for_each(|padding| context.outbox.insert(padding, self.keys.claim, height));
    }

    /// Returns the Claim's connector.
    fn submit_claim(&self, network: &mut Network, index: VaultIndex) -> OutPoint {
        let (tree, ledger) = (self.member.get_claim_tree(), &mut network.chain.ledger);
        let claim = sign_claim(&tree, index, &self.keys.claim).unwrap();
        if !ledger.is_known(&claim.input[0].previous_output.txid) {
            let branch = sign_branch(&tree, index, &self.keys.claim).unwrap();
            ledger.submit_package(branch.into()).unwrap();
        }
        let txid = ledger.submit_transaction(claim).unwrap().to_protocol();
        OutPoint { txid, vout: CLAIM_CONNECTOR_VOUT }
    }

    /// Answers only once the Rejects are overdue and an accomplice's game needs the watcher's
    /// slots. The signature for a vault is that of another index.
    pub fn answer_fetches(&self, context: &Context, network: &Network, watcher: &mut Watcher) {
        let (Some(process), tree) = (&mut watcher.process, self.member.get_claim_tree()) else {
            return;
        };
        if network.chain.get_height().0 < network.genesis.get_claim_terms().timeout
            || !context.outbox.has_due_within(network, network.genesis.parameters.select_timeout)
        {
            return;
        }
        let fetches =
            process.fetches.extract_if(.., |_, (held, _)| held.channel.get_claim_tree() == tree);
        for (id, (held, indexes)) in fetches {
            let sign_reject = |index: VaultIndex| {
                let signed_index = VaultIndex(index.0 + u32::from(index.0 < FIRST_FLOOD_INDEX));
                let reject = Reject::new(&tree, &held.channel.get_reject_tree(), signed_index);
                (index, reject.unwrap().presign(&self.keys.claim))
            };
            let signatures = indexes.into_iter().map(sign_reject).collect();
            process.fetch_answers.insert(tree, Event::SignaturesFetched(id, signatures));
        }
    }

    pub fn answer_moves(&mut self, context: &mut Context, network: &Network, watcher: &Watcher) {
        let chain = network.get_view();
        for AnsweredOffer { acceptance, graph, cheater, accepted } in &mut self.channels {
            let Some(AcceptedChannel { channel, confirmation, .. }) = accepted else { continue };
            if chain.read_phase(channel).unwrap() != ChannelPhase::InPlay {
                continue;
            }
            let find_assert = |stage| {
                let rounds = graph.read_transcript(&chain).unwrap()?.rounds;
                let recent = network
                    .list_recent_blocks(MAX_REORG_DEPTH)
                    .iter()
                    .flat_map(|block| &block.txids);
                let mut txids = rounds
                    .iter()
                    .map(|it| it.assert.txid)
                    .chain(recent.map(ToProtocol::to_protocol));
                let txid = txids.find(|txid| graph.find_asserted_stage(*txid) == Some(stage))?;
                Some(chain.get_transaction(txid).unwrap())
            };
            let moves = cheater.take_transactions(
                SetupMessages { offer: &channel.offer, acceptance, confirmation, graph },
                || Prover::new(context.history.clone()),
                watcher.list_moves(channel.id),
                find_assert,
                &mut context.random,
            );
            let (moves, height) = (moves.unwrap_or_default(), network.chain.get_height());
            context.outbox.insert_moves(moves, self.keys.claim, height, &mut context.random);
        }
    }
}
