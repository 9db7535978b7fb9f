//! The watcher: one real claimant guard for each operator, and one real fee machine.

use tovana_base::MAX_REORG_DEPTH;
use tovana_bridge::Reject;
use tovana_broadcaster::Weights;
use tovana_broadcaster::machine::{ChainView as _, Event as FeeEvent};
use tovana_broadcaster::testing::chain::Chain;
use tovana_broadcaster::testing::node::Node;
use tovana_dispute::guarding::{Action, ClaimantGuard, Event, GuardedChannel, RejectTurn, View};
use tovana_dispute::setup::ChannelId;
use tovana_dispute::{
    ChainError, FalseClaim, FinalizedChain, Inclusion, Rejecter, RepayTimelocks, Urgency,
};
use tovana_guard::dispute::{build_reject_broadcast, sum_unsent_weights};
use tovana_keys::{BaseKey, ToBitcoin, ToProtocol};
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::graph::{ClaimTree, FanOutTree, VERDICT_VOUT};
use tovana_protocol::{Amount, BaseHeight, Digest, Era, Parameters, Signature, VaultIndex};

use super::operators::FiledClaim;

/// These stand for every channel's game, which the base ledger does not have.
const CHANNEL_ROOT: OutPoint = OutPoint { txid: Txid([1; 32]), vout: 0 };
const CHALLENGE_TXID: Txid = Txid([2; 32]);
const FORFEIT_TXID: Txid = Txid([3; 32]);
/// The guards run only this often, which saves time and can only delay a Reject.
const GUARD_INTERVAL_BLOCKS: u32 = 4;

type OwnedTree = (FanOutTree, BaseKey);

pub struct Watcher {
    pub node: Node,
    guards: Vec<(OwnedTree, ClaimantGuard, Vec<Event>)>,
    forfeit_height: BaseHeight,
    judged_count: usize,
    next_guard_height: BaseHeight,
}

impl Watcher {
    /// `trees` has the claim tree and the reject tree of each operator.
    pub fn new(
        era: Era,
        parameters: &Parameters,
        trees: impl Iterator<Item = (OwnedTree, OwnedTree)>,
        (first_claim_height, forfeit_height): (BaseHeight, BaseHeight),
    ) -> Self {
        let timelocks = RepayTimelocks::new(era, parameters, VaultIndex(0));
        let guards = trees.map(|(claimant @ (claim_tree, _), (reject_tree, key))| {
            let rejecter = Rejecter::new(claim_tree, reject_tree, key);
            let channel =
                GuardedChannel { root: CHANNEL_ROOT, challenge_txid: CHALLENGE_TXID, rejecter };
            let guard = ClaimantGuard::new(
                parameters.clone(),
                timelocks,
                claim_tree.key,
                first_claim_height,
            );
            (claimant, guard, vec![Event::ChannelHeld(ChannelId(Digest::ZERO), channel.into())])
        });
        let (node, guards) = (Node::new(0), guards.collect());
        Self { node, guards, forfeit_height, judged_count: 0, next_guard_height: BaseHeight(0) }
    }

    pub fn run_services(&mut self, chain: &mut Chain, claims: &[FiledClaim]) {
        if chain.get_height() >= self.next_guard_height {
            self.next_guard_height = chain.get_height().add_blocks(GUARD_INTERVAL_BLOCKS);
            self.run_guards(chain, claims);
        }
        self.node.run_rounds(chain);
    }

    fn run_guards(&mut self, chain: &Chain, claims: &[FiledClaim]) {
        let mut judged_claims = vec![Vec::new(); self.guards.len()];
        while let Some(&FiledClaim { operator_index, vault_index, txid, .. }) =
            claims.get(self.judged_count)
            && let Some(found) = chain.get_confirmation(&txid.to_bitcoin()).unwrap()
            && found.is_final
        {
            let (height, urgency) = (found.position.height, Urgency::LOWEST);
            judged_claims[operator_index].push(FalseClaim {
                txid,
                vault_index,
                height,
                urgency,
                reject_signature: None,
            });
            self.judged_count += 1;
        }
        let mut unsent_weights = Weights::default();
        for ((claimant, guard, events), claims) in self.guards.iter_mut().zip(judged_claims) {
            let view =
                GuardView { chain, claimant: *claimant, forfeit_height: self.forfeit_height };
            for event in events.drain(..).chain([Event::ClaimsJudgedFalse(claims)]) {
                for action in guard.process_event(&view, event).unwrap() {
                    let Action::SendRejects(moves) = action else { panic!("{action:?}") };
                    self.node
                        .submit_broadcasts(moves.into_iter().map(build_reject_broadcast).collect());
                }
            }
            unsent_weights += sum_unsent_weights(guard);
        }
        self.node.events.push(FeeEvent::Forecast(unsent_weights));
    }
}

struct GuardView<'a> {
    chain: &'a Chain,
    claimant: (ClaimTree, BaseKey),
    forfeit_height: BaseHeight,
}

impl FinalizedChain for GuardView<'_> {
    fn find_spender(&self, outpoint: OutPoint) -> Result<Option<Inclusion>, ChainError> {
        let height = self.forfeit_height;
        Ok(match outpoint {
            CHANNEL_ROOT => Some(Inclusion { txid: CHALLENGE_TXID, height }),
            OutPoint { txid: CHALLENGE_TXID, vout: VERDICT_VOUT } => {
                Some(Inclusion { txid: FORFEIT_TXID, height })
            }
            _ => (self.chain.get_spend(&outpoint.to_bitcoin()).unwrap())
                .filter(|spend| spend.is_final)
                .map(|spend| Inclusion {
                    txid: spend.txid.to_protocol(),
                    height: spend.position.height,
                }),
        })
    }

    fn get_transaction(&self, txid: Txid) -> Result<bitcoin::Transaction, ChainError> {
        Ok(self.chain.ledger.get_transaction(&txid.to_bitcoin()).unwrap())
    }
}

impl View for GuardView<'_> {
    fn get_chain(&self) -> &impl FinalizedChain {
        self
    }

    fn get_finalized_height(&self) -> BaseHeight {
        BaseHeight(self.chain.get_height().0 - MAX_REORG_DEPTH)
    }

    fn get_settlement_lag_blocks(&self) -> Option<u32> {
        Some(0)
    }

    fn is_exposed(&self, _: VaultIndex) -> bool {
        true
    }

    fn find_funded_amount(&self, _: VaultIndex) -> Option<Amount> {
        Some(Parameters::default().max_vault_amount)
    }

    fn find_reject_signature(&self, tree: &FanOutTree, index: VaultIndex) -> Option<Signature> {
        let (claim_tree, claim_key) = &self.claimant;
        Some(Reject::new(claim_tree, tree, index)?.presign(claim_key))
    }

    fn get_reject_turn(&self) -> Option<RejectTurn> {
        None
    }
}
