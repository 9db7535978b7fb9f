//! Everything that one party does about one guilty claimant: it plays each of its channels, and
//! rejects each false Claim that could release a vault.
//!
//! No action waits for a peer. A missing signature delays only the Reject that needs it.

mod turn;

use std::collections::{BTreeMap, BTreeSet};

use tovana_protocol::base::{OutPoint, OutputKey, Txid};
use tovana_protocol::graph::FanOutTree;
use tovana_protocol::{Amount, BaseHeight, Parameters, Signature, VaultIndex};

pub use self::turn::RejectTurn;
use crate::setup::ChannelId;
use crate::{
    ChainError, ChannelPhase, ClaimChain, FalseClaim, FinalizedChain, Inclusion, Move, Outcome,
    Rejecter, RepayTimelocks, Urgency,
};

/// What the party knows of the claimant without asking anyone.
pub trait View {
    fn get_chain(&self) -> &impl FinalizedChain;
    fn get_finalized_height(&self) -> BaseHeight;
    /// Returns how far settlement is behind the chain, or `None` if the chain itself may be stale.
    fn get_settlement_lag_blocks(&self) -> Option<u32>;
    /// Whether a Claim on `index` could release a vault, now or once funded.
    fn is_exposed(&self, index: VaultIndex) -> bool;
    /// Returns the amount of the vault of `index`, if it is known to be funded. Any amount is free to
    /// name in a vault that is never funded.
    fn find_funded_amount(&self, index: VaultIndex) -> Option<Amount>;
    /// Whether the party signs no vault, and so knows one only once it is registered.
    fn relies_on_registration(&self) -> bool {
        false
    }
    /// Returns a stored signature, which need not be valid.
    fn find_reject_signature(&self, tree: &FanOutTree, index: VaultIndex) -> Option<Signature>;
    /// Returns `None` for a watcher, which never waits for another party.
    fn get_reject_turn(&self) -> Option<RejectTurn>;
}

pub struct GuardedChannel {
    pub root: OutPoint,
    pub challenge_txid: Txid,
    pub rejecter: Rejecter,
}

pub enum Event {
    /// The chain or settlement may have advanced.
    ViewChanged,
    ChannelHeld(ChannelId, Box<GuardedChannel>),
    ClaimsJudgedFalse(Vec<FalseClaim>),
    SignaturesFetched(ChannelId, Vec<(VaultIndex, Signature)>),
}

#[derive(Debug)]
pub enum Action {
    /// Run the channel's [`Challenger`](crate::Challenger), unless it is running. This is repeated
    /// until the game has ended, so a game that failed starts again.
    PlayGame {
        channel: ChannelId,
        challenge_deadline: BaseHeight,
    },
    /// Rejects and their tree nodes, parents first. They are repeated when their urgency rises.
    SendRejects(Vec<Move>),
    FetchSignatures(ChannelId, Vec<VaultIndex>),
}

pub struct ClaimantGuard {
    parameters: Parameters,
    timelocks: RepayTimelocks,
    claim_key: OutputKey,
    first_claim_height: BaseHeight,
    channels: BTreeMap<ChannelId, Box<GuardedChannel>>,
    /// False Claims with no known vault. The vault may be in a checkpoint that has yet to settle.
    dormant_claims: Vec<FalseClaim>,
    /// False Claims with a vault, until a Reject has been sent whose urgency cannot rise.
    open_claims: BTreeMap<VaultIndex, OpenClaim>,
    next_review_height: BaseHeight,
    is_challenge_delayed: bool,
    unprotected_count: usize,
}

struct OpenClaim {
    claim: FalseClaim,
    chain: ClaimChain,
    /// False if it is open only because its vault may be registered after its timeout.
    has_vault: bool,
    funded_amount: Option<Amount>,
    /// All are valid.
    signatures: BTreeMap<ChannelId, Signature>,
    needs_review: bool,
    /// Whether its Reject was sent with the current chain length and value.
    is_sent: bool,
}

impl OpenClaim {
    fn is_signed(&self, phases: &Phases) -> bool {
        self.signatures.keys().any(|id| phases.contains_key(id))
    }
}

/// The phase of each channel that can still reject.
type Phases = BTreeMap<ChannelId, ChannelPhase>;

impl ClaimantGuard {
    pub fn new(
        parameters: Parameters,
        timelocks: RepayTimelocks,
        claim_key: OutputKey,
        first_claim_height: BaseHeight,
    ) -> Self {
        Self {
            parameters,
            timelocks,
            claim_key,
            first_claim_height,
            channels: BTreeMap::new(),
            dormant_claims: Vec::new(),
            open_claims: BTreeMap::new(),
            next_review_height: BaseHeight(0),
            is_challenge_delayed: false,
            unprotected_count: 0,
        }
    }

    /// After an error the event has still been applied, and a later one returns its actions.
    pub fn process_event(
        &mut self,
        view: &impl View,
        event: Event,
    ) -> Result<Vec<Action>, ChainError> {
        let height = view.get_finalized_height();
        if height >= self.next_review_height || matches!(event, Event::ChannelHeld(..)) {
            self.next_review_height = height.add_blocks(self.parameters.select_timeout);
            self.open_claims.values_mut().for_each(|open| open.needs_review = true);
            let mut claims = std::mem::take(&mut self.dormant_claims);
            let unsigned = self.open_claims.extract_if(.., |_, open| open.signatures.is_empty());
            claims.extend(unsigned.map(|(_, open)| open.claim));
            self.insert_claims(view, claims);
        }
        match event {
            Event::ViewChanged => {}
            Event::ChannelHeld(id, channel) => drop(self.channels.insert(id, channel)),
            Event::ClaimsJudgedFalse(claims) => self.insert_claims(view, claims),
            Event::SignaturesFetched(id, signatures) => self.insert_signatures(id, signatures),
        }

        let phases = self.read_phases(view.get_chain())?;
        let mut actions = self.plan_games(view, &phases);
        self.is_challenge_delayed =
            actions.len() < phases.values().filter(|it| it.is_open()).count();
        let fetches = self.review_claims(view, &phases)?;
        actions.extend(self.plan_rejects(view, &phases)?);
        actions.extend(fetches);
        let claims = self.open_claims.values();
        self.unprotected_count =
            claims.filter(|open| open.has_vault && !open.is_signed(&phases)).count();
        Ok(actions)
    }

    /// Whether a Challenge waits for settlement or the chain to catch up.
    pub fn is_challenge_delayed(&self) -> bool {
        self.is_challenge_delayed
    }

    /// Returns the urgency of each Reject that is still to be sent.
    pub fn iterate_unsent_urgencies(&self) -> impl Iterator<Item = Urgency> {
        self.iterate_unsent_claims().map(|open| open.claim.urgency)
    }

    fn iterate_unsent_claims(&self) -> impl Iterator<Item = &OpenClaim> {
        self.open_claims.values().filter(|open| !open.is_sent)
    }

    /// Counts the open Claims for which no channel that can still reject has a signature.
    pub fn count_unprotected_claims(&self) -> usize {
        self.unprotected_count
    }

    fn insert_claims(&mut self, view: &impl View, claims: Vec<FalseClaim>) {
        // No signer signs an index that has a Claim. So by this age, any vault's certificate has
        // expired, or its registration has settled.
        let Parameters { certificate_lifetime, inclusion_timeout, .. } = self.parameters;
        let max_age_blocks = certificate_lifetime + 2 * inclusion_timeout;
        let lag_blocks = view.get_settlement_lag_blocks().unwrap_or(u32::MAX);
        for claim in claims {
            let age_blocks = view.get_finalized_height().count_blocks_since(claim.height);
            let is_recent = age_blocks.saturating_sub(lag_blocks) < max_age_blocks;
            let has_vault = view.is_exposed(claim.vault_index);
            let mut chain = ClaimChain::new(Inclusion { txid: claim.txid, height: claim.height });
            // A padded timeout is shorter than that age. A failed read is no evidence of safety.
            let may_precede_registration = !has_vault
                && is_recent
                && view.relies_on_registration()
                && self.timelocks.awaits_paddings(&chain)
                && (chain.read_paddings(view.get_chain(), self.claim_key).is_err()
                    || chain.is_complete());
            if has_vault || may_precede_registration {
                let (signatures, needs_review, is_sent) = (BTreeMap::new(), true, false);
                let open = OpenClaim {
                    claim,
                    chain,
                    has_vault,
                    funded_amount: None,
                    signatures,
                    needs_review,
                    is_sent,
                };
                self.open_claims.insert(claim.vault_index, open);
            } else if is_recent {
                self.dormant_claims.push(claim);
            }
        }
    }

    fn insert_signatures(&mut self, id: ChannelId, signatures: Vec<(VaultIndex, Signature)>) {
        let Some(channel) = self.channels.get(&id) else { return };
        for (index, signature) in signatures {
            if let Some(open) = self.open_claims.get_mut(&index)
                && channel.rejecter.verify_signature(index, &signature)
            {
                open.signatures.insert(id, signature);
            }
        }
    }

    fn read_phases(&self, chain: &impl FinalizedChain) -> Result<Phases, ChainError> {
        let mut phases = Phases::new();
        for (id, channel) in &self.channels {
            phases.insert(*id, ChannelPhase::read(chain, channel.root, channel.challenge_txid)?);
        }
        phases.retain(|_, phase| phase.can_reject());
        Ok(phases)
    }

    /// Plays every channel whatever other challengers do, because they may be accomplices. A party
    /// has two only around a replacement, when each may have signatures that the other lacks.
    fn plan_games(&self, view: &impl View, phases: &Phases) -> Vec<Action> {
        // The first Select needs settlement at the height of the Challenge, and the claimant can
        // start its timeout in that block. A Challenge from further behind would lose the channel.
        let max_lag_blocks = self.parameters.select_timeout / 2;
        let is_caught_up = view.get_settlement_lag_blocks().is_some_and(|it| it <= max_lag_blocks);
        let challenge_deadline =
            self.first_claim_height.add_blocks(self.parameters.challenge_window);
        let is_playable = |phase| match phase {
            ChannelPhase::Unused => is_caught_up,
            _ => phase == ChannelPhase::InPlay,
        };
        (phases.iter().filter(|(_, phase)| is_playable(**phase)))
            .map(|(&channel, _)| Action::PlayGame { channel, challenge_deadline })
            .collect()
    }

    /// Forgets the Claims that are void, and looks for the Paddings, amounts and signatures of the others.
    fn review_claims(
        &mut self,
        view: &impl View,
        phases: &Phases,
    ) -> Result<Vec<Action>, ChainError> {
        let (mut void_indexes, mut unsigned_indexes) = (Vec::new(), Vec::new());
        for (&index, open) in self.open_claims.iter_mut().filter(|(_, open)| open.needs_review) {
            // Repay needs the connector, so it does not matter who spent it.
            if view.get_chain().find_spender(open.claim.get_connector())?.is_some() {
                void_indexes.push(index);
                continue;
            }
            let urgency = self.timelocks.read_urgency(
                view.get_chain(),
                &mut open.chain,
                (self.claim_key, index),
                || view.is_exposed(index),
            )?;
            open.funded_amount = open.funded_amount.or_else(|| view.find_funded_amount(index));
            let urgency = urgency.with_vault_amount(open.funded_amount);
            open.is_sent &= (urgency.chain_length, urgency.value)
                == (open.claim.urgency.chain_length, open.claim.urgency.value);
            (open.claim.urgency, open.needs_review) = (urgency, false);
            for id in phases.keys() {
                let rejecter = &self.channels[id].rejecter;
                if !open.signatures.contains_key(id)
                    && let Some(signature) = view.find_reject_signature(rejecter.get_tree(), index)
                    && rejecter.verify_signature(index, &signature)
                {
                    open.signatures.insert(*id, signature);
                }
            }
            unsigned_indexes.extend((!open.is_signed(phases)).then_some(index));
        }
        for index in void_indexes {
            self.open_claims.remove(&index);
        }
        let ids = phases.keys().filter(|_| !unsigned_indexes.is_empty());
        Ok(ids.map(|id| Action::FetchSignatures(*id, unsigned_indexes.clone())).collect())
    }

    fn plan_rejects(
        &mut self,
        view: &impl View,
        phases: &Phases,
    ) -> Result<Option<Action>, ChainError> {
        let (mut moves, mut due_indexes) = (Vec::new(), BTreeSet::new());
        let (turn, backlog_count) = (view.get_reject_turn(), self.iterate_unsent_claims().count());
        for (id, phase) in phases {
            let ChannelPhase::Ended(Outcome::Forfeited(forfeit)) = phase else { continue };
            let mut due_claims = Vec::new();
            for OpenClaim { claim, signatures, .. } in self.iterate_unsent_claims() {
                let start_height = turn.map(|turn| {
                    turn.compute_start_height(
                        &self.parameters,
                        claim,
                        forfeit.height,
                        backlog_count,
                    )
                });
                if let Some(signature) = signatures.get(id)
                    && start_height.is_none_or(|height| height <= view.get_finalized_height())
                    && due_indexes.insert(claim.vault_index)
                {
                    due_claims.push(FalseClaim { reject_signature: Some(*signature), ..*claim });
                }
            }
            let rejecter = &self.channels[id].rejecter;
            moves.extend(rejecter.plan_rejects(view.get_chain(), due_claims)?.moves);
        }
        self.open_claims.retain(|index, open| {
            open.is_sent |= due_indexes.contains(index);
            !open.is_sent
                || open.funded_amount.is_none()
                || self.timelocks.awaits_paddings(&open.chain)
        });
        Ok((!moves.is_empty()).then_some(Action::SendRejects(moves)))
    }
}
