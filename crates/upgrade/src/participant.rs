//! One member's part in an upgrade. A call that fails changes nothing.
//!
//! Only the [`Decision`] is durable. Until then no commit can be valid, so a crash just ends the
//! attempt.

use std::collections::BTreeMap;
use std::sync::Arc;

use tovana_bridge::joint::Group;
use tovana_bridge::presign::Request;
use tovana_keys::BaseKey;
use tovana_ledger::{MemberStatus, Queries, schedule};
use tovana_protocol::base::OutPoint;
use tovana_protocol::{
    Address, BaseHeight, Digest, EraParameters, Parameters, SecretKey, Signature, Vault,
};

use crate::UpgradeError::{self, InvalidRequest, WrongStep};
use crate::error::require;
use crate::{
    Attempt, Coin, Decision, Inventory, Plan, SignedSweep, SweepId, View, get_abort_height,
};

/// What whoever runs the node has agreed to, and the coin through which it can still refuse.
#[derive(Clone, Copy, Debug)]
pub struct Consent {
    pub era_parameters: EraParameters,
    pub coin: OutPoint,
}

pub struct Participant {
    parameters: Parameters,
    identity: SecretKey,
    coin_key: BaseKey,
    /// The height of the last pause. A request can be replayed, so each pause must be later.
    start_height: BaseHeight,
    phase: Phase,
}

enum Phase {
    Idle,
    Paused(Consent, Inventory),
    Joined(Plan),
    Prepared(Signing),
    Decided { decision: Arc<Decision>, is_aborting: bool },
}

struct Signing {
    attempt: Arc<Attempt>,
    /// The last presigning proposal that belongs to the attempt.
    proposal_digest: Option<Digest>,
    sweeps: BTreeMap<u32, SignedSweep>,
}

impl Participant {
    /// `decision` is the stored one, unless its era has begun.
    pub fn new(
        parameters: Parameters,
        identity: SecretKey,
        coin_key: BaseKey,
        decision: Option<Arc<Decision>>,
    ) -> Self {
        let start_height = decision.as_ref().map_or(BaseHeight(0), |it| it.start_height);
        let phase = decision
            .map_or(Phase::Idle, |decision| Phase::Decided { decision, is_aborting: false });
        Self { parameters, identity, coin_key, start_height, phase }
    }

    /// While this holds, the member must sign no vault and no Release. Ask after storing the graph
    /// or reading the assignment, so that a concurrent pause has that vault in its inventory.
    pub fn is_paused(&self) -> bool {
        !matches!(self.phase, Phase::Idle)
    }

    pub fn get_decision(&self) -> Option<&Arc<Decision>> {
        match &self.phase {
            Phase::Decided { decision, .. } => Some(decision),
            _ => None,
        }
    }

    pub fn get_attempt(&self) -> Result<&Arc<Attempt>, UpgradeError> {
        let Phase::Prepared(signing) = &self.phase else { return Err(WrongStep) };
        Ok(&signing.attempt)
    }

    /// Starts an attempt, and returns the report for its coordinator. The caller takes `inventory`
    /// at `start_height` or later, and signs nothing between that and this call.
    pub fn pause_signing(
        &mut self,
        consent: Consent,
        start_height: BaseHeight,
        inventory: Inventory,
    ) -> Result<Inventory, UpgradeError> {
        require(self.get_decision().is_none(), UpgradeError::Undecided)?;
        require(start_height > self.start_height, WrongStep)?;
        let report = inventory.to_report();
        (self.start_height, self.phase) = (start_height, Phase::Paused(consent, inventory));
        Ok(report)
    }

    /// Returns the member's signature of the plan's terms.
    pub fn join_plan(&mut self, view: View, plan: Plan) -> Result<Signature, UpgradeError> {
        let Phase::Paused(consent, inventory) = &self.phase else { return Err(WrongStep) };
        let coin = Coin { outpoint: consent.coin, key: self.coin_key.get_output_key() };
        let has_consent = plan.terms.era_parameters == consent.era_parameters
            && plan.coins.get(&self.identity.get_address()) == Some(&coin);
        require(has_consent, InvalidRequest("the plan has other era parameters, or another coin"))?;
        // A restart discards the decisions of earlier eras.
        let era_height = schedule::get_era_start(view.records).map(|start| start.height);
        require(
            era_height < Some(self.start_height),
            InvalidRequest("the height of the pause is in an earlier era"),
        )?;
        self.check_own_seat(view, &plan)?;
        plan.verify(view, inventory, self.get_abort_height())?;
        let digest =
            plan.terms.compute_signed_digest(&view.get_config().network_id, &plan.list_coins());
        self.phase = Phase::Joined(plan);
        Ok(self.identity.sign_digest(&digest))
    }

    /// With a roster from before its seat, a newcomer would sweep its vaults to the others' key.
    fn check_own_seat(&self, view: View, plan: &Plan) -> Result<(), UpgradeError> {
        let address = self.identity.get_address();
        let status = view.ledger.get_member(&address).map(|record| record.status);
        require(
            matches!(status, Some(MemberStatus::Left { .. } | MemberStatus::Slashed))
                || plan.signers.iter().any(|signer| signer.address == address),
            InvalidRequest("signers lacks this member, which has not left"),
        )
    }

    /// Takes each signer's result of [`Self::join_plan`], which fixes the commit's txid.
    pub fn prepare_commit(
        &mut self,
        view: View,
        signatures: Vec<(Address, Signature)>,
    ) -> Result<(), UpgradeError> {
        let Phase::Joined(plan) = &self.phase else { return Err(WrongStep) };
        let attempt = Attempt::new(view.get_config(), plan.clone(), signatures)?;
        let authenticated = schedule::authenticate_commit(
            (view.records, view.ledger),
            &view.get_config(),
            (&attempt.commit, None),
            Address::verify_signature,
        );
        let addresses = plan.signers.iter().map(|signer| signer.address);
        let is_valid = authenticated.is_some_and(|(_, signers)| addresses.eq(signers));
        require(is_valid, InvalidRequest("settlement would ignore the commit"))?;
        let signing =
            Signing { attempt: attempt.into(), proposal_digest: None, sweeps: BTreeMap::new() };
        self.phase = Phase::Prepared(signing);
        Ok(())
    }

    /// Admits the presigning of the attempt's new vaults, and of no other.
    pub fn authorize_presigning(&mut self, request: &Request) -> Result<(), UpgradeError> {
        let Phase::Prepared(signing) = &mut self.phase else { return Err(WrongStep) };
        match request {
            Request::Reserve { .. } => Ok(()),
            Request::Sign { proposal_digest, .. } | Request::Certify { proposal_digest, .. } => {
                require(signing.proposal_digest == Some(*proposal_digest), WrongStep)
            }
            Request::Propose(proposal) => {
                let Attempt { plan, deposits, .. } = &*signing.attempt;
                let is_planned = proposal.signers == plan.signers
                    && proposal.reservation.first_index >= plan.terms.first_vault_index
                    && proposal.deposits.iter().all(|terms| deposits.contains(terms));
                require(is_planned, InvalidRequest("the proposal is not part of the plan"))?;
                signing.proposal_digest = Some(proposal.compute_digest());
                Ok(())
            }
        }
    }

    /// Returns what the member may sign for `sweeps`. `has_graph` says whether it has certified
    /// exactly that vault, without which a sweep would lock the money for good.
    pub fn authorize_sweeps(
        &self,
        sweeps: &[SweepId],
        mut has_graph: impl FnMut(&Vault) -> bool,
    ) -> Result<Vec<Group>, UpgradeError> {
        let (attempt, address) = (self.get_attempt()?, self.identity.get_address());
        let groups = attempt.build_groups(sweeps)?;
        if attempt.plan.signers.iter().any(|signer| signer.address == address) {
            for id in sweeps {
                let is_certified = attempt.build_vaults(*id)?.1.iter().all(&mut has_graph);
                require(is_certified, UpgradeError::UnknownSweep(id.sweep_index))?;
            }
        }
        Ok(groups)
    }

    /// Takes the result of signing the groups of [`Self::authorize_sweeps`].
    pub fn insert_sweeps(
        &mut self,
        sweeps: &[SweepId],
        signatures: Vec<Vec<Signature>>,
    ) -> Result<(), UpgradeError> {
        let Phase::Prepared(signing) = &mut self.phase else { return Err(WrongStep) };
        let signed = signing.attempt.complete_sweeps(sweeps, signatures)?;
        signing.sweeps.extend(sweeps.iter().map(|id| id.sweep_index).zip(signed));
        Ok(())
    }

    /// Returns the signature of the member's coin, once `store` has made the decision durable.
    pub fn sign_commit<E: From<UpgradeError>>(
        &mut self,
        view: View,
        tip: BaseHeight,
        store: impl FnOnce(&Decision) -> Result<(), E>,
    ) -> Result<Signature, E> {
        require(tip < self.get_abort_height(), WrongStep)?;
        if let Phase::Prepared(signing) = &self.phase {
            // A write that fails may still have reached a disk, so the phase changes first.
            let decision = signing.build_decision(view, self.start_height)?.into();
            self.phase = Phase::Decided { decision, is_aborting: false };
        }
        let Phase::Decided { decision, is_aborting: false } = &self.phase else {
            return Err(WrongStep.into());
        };
        store(decision)?;
        let sighashes = decision.compute_commit_sighashes().map_err(|_| WrongStep)?;
        let mut inputs = decision.coins.keys().zip(sighashes);
        let (_, sighash) =
            inputs.find(|(owner, _)| **owner == self.identity.get_address()).ok_or(WrongStep)?;
        Ok(self.coin_key.sign_sighash(sighash))
    }

    /// Ends an attempt that started by `height`. If the commit is signed, an abort becomes due.
    pub fn cancel_attempt(&mut self, height: BaseHeight) {
        match &mut self.phase {
            _ if height < self.start_height => {}
            Phase::Decided { is_aborting, .. } => *is_aborting = true,
            phase => *phase = Phase::Idle,
        }
    }

    /// Applies the timeout. Returns the coin that the member must spend, if an abort is due.
    pub fn process_tip(&mut self, tip: BaseHeight) -> Option<OutPoint> {
        if tip >= self.get_abort_height() {
            self.cancel_attempt(tip);
        }
        let Phase::Decided { decision, is_aborting: true } = &self.phase else { return None };
        Some(decision.coins.get(&self.identity.get_address())?.outpoint)
    }

    /// Resumes signing if a coin is spent and no era has begun: an abort is final, or settlement
    /// has ignored a late commit. The next upgrade then makes that commit's sweeps invalid.
    ///
    /// `view.find_spender` must omit the blocks that `view.records` has not settled. Returns the
    /// decision, which the caller may then delete.
    pub fn resume_after_abort(&mut self, view: View) -> Option<Arc<Decision>> {
        let decision = self.get_decision()?.clone();
        let era_height = schedule::get_era_start(view.records).map(|start| start.height);
        let has_failed = decision.find_outcome(view.find_spender).is_some()
            && era_height < Some(decision.start_height);
        has_failed.then(|| {
            self.phase = Phase::Idle;
            decision
        })
    }

    fn get_abort_height(&self) -> BaseHeight {
        get_abort_height(&self.parameters, self.start_height)
    }
}

impl Signing {
    fn build_decision(
        &self,
        view: View,
        start_height: BaseHeight,
    ) -> Result<Decision, UpgradeError> {
        let Attempt { plan, commit, .. } = &*self.attempt;
        for index in 0..plan.sweeps.len() as u32 {
            require(self.sweeps.contains_key(&index), UpgradeError::UnsignedSweep(index))?;
        }
        view.check_no_false_claim(plan.old_signer_sets.iter().flatten().chain(&plan.signers))?;
        Ok(Decision {
            terms: plan.terms,
            commit_txid: commit.compute_txid(),
            start_height,
            coins: plan.coins.clone(),
            sweeps: self.sweeps.values().cloned().collect(),
            commit: commit.encode(),
        })
    }
}
