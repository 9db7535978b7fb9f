//! The terms on which a cosigning watcher lends a spare channel to a stranger.
//!
//! | Bond inputs | Bond outputs |
//! |---|---|
//! | the borrower's coins | `channel_bond` to the lender's claim key; change; `OP_RETURN` with the digest of the [`LoanTerms`] |
//!
//! A spare is scarce, and carries the lender's own bond on the side ledger. So the borrower's bond
//! returns only once it has won its game and the false Claim is rejected. The borrower trusts the
//! lender for that, and not to use the seed itself.

use anyhow::{Context as _, bail, ensure};
use bitcoin::ScriptBuf;
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_dispute::setup::{Acceptance, ChannelId};
use tovana_dispute::{
    ChannelPhase, ClaimChain, FinalizedChain, Inclusion, Outcome, RepayTimelocks,
};
use tovana_ledger::Rules;
use tovana_protocol::base::{OutPoint, OutputKey, TxOut, Txid};
use tovana_protocol::graph::{CLAIM_CONNECTOR_VOUT, ClaimTree};
use tovana_protocol::{
    Address, Amount, BaseHeight, Digest, Domain, Parameters, Signature, VaultIndex,
};

use super::chain_view::ChainView;
use super::messages::MAX_CHANNEL_BYTES;
use super::records::HeldChannel;
use crate::Guard;
use crate::peer::PeerRequest;

pub const BOND_VOUT: u32 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LoanTerms {
    pub claim_txid: Txid,
    pub borrower: Address,
    pub refund_key: OutputKey,
}

/// Asks whether the lender has a spare that covers this Claim, before the borrower pays anything.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FindSpare {
    pub claim_txid: Txid,
}

/// The same bond always gets the same channel.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct BorrowChannel {
    pub terms: LoanTerms,
    pub bond_txid: Txid,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct LentChannel {
    /// The lender's record, which holds no secret.
    pub held: HeldChannel,
    /// See [`super::seed_cipher`].
    pub encrypted_seed: Vec<u8>,
    pub acceptance: Acceptance,
    /// For the Claim that the bond names.
    pub reject_signature: Signature,
}

impl PeerRequest for FindSpare {
    /// A borrower that cannot decrypt a seed asks under the first name, and so posts no bond.
    const NAME: &str = "find-spare-channel-v2";
    const ALLOWS_STRANGERS: bool = true;
    type Response = ();
}

impl PeerRequest for BorrowChannel {
    const NAME: &str = "borrow-channel";
    const MAX_BYTES: usize = MAX_CHANNEL_BYTES;
    const ALLOWS_STRANGERS: bool = true;
    /// `None` if the lender cannot lend, as when the last spare went to someone else. It then returns
    /// the bond.
    type Response = Option<LentChannel>;
}

pub fn get_loan_bond(guard: &Guard) -> Amount {
    Rules::from_genesis(&guard.genesis).get_loan_bond(&guard.genesis.parameters)
}

impl LoanTerms {
    /// Returns the amount that `transaction` pays `lender_key` under these terms. It may be that of
    /// an earlier era, for which the lender lends nothing and returns the bond.
    pub fn verify_bond(
        &self,
        guard: &Guard,
        lender_key: OutputKey,
        transaction: &bitcoin::Transaction,
    ) -> Option<Amount> {
        let [payment, commitment] = self.build_bond_outputs(guard, lender_key);
        let paid = transaction.output.get(BOND_VOUT as usize)?;
        let is_bond = paid.script_pubkey == payment.script_pubkey
            && transaction.output.last() == Some(&commitment);
        Some(paid.value.to_protocol())
            .filter(|it| is_bond && *it >= guard.genesis.parameters.channel_bond)
    }

    /// Returns the first and the last output of the bond transaction.
    pub fn build_bond_outputs(&self, guard: &Guard, lender_key: OutputKey) -> [bitcoin::TxOut; 2] {
        let digest = Digest::hash_value(Domain::LoanBond, &(guard.network_id, self));
        let script_pubkey = ScriptBuf::new_op_return(digest.0);
        [
            TxOut::to_key(lender_key, get_loan_bond(guard)).to_bitcoin(),
            bitcoin::TxOut { value: bitcoin::Amount::ZERO, script_pubkey },
        ]
    }
}

/// The lender's record of one bond.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Loan {
    pub bond_txid: Txid,
    /// `None` in a loan of an earlier version, whose terms did not depend on the Claim.
    pub claim_txid: Option<Txid>,
    /// `None` if no spare was lent.
    pub channel_id: Option<ChannelId>,
    pub refund_key: OutputKey,
    /// After this, the lender closes a channel that has not been used.
    pub expiry_height: BaseHeight,
}

/// What became of the Claim that a bond names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClaimStatus {
    Unjudged,
    True,
    FalseAndOpen,
    FalseAndRejected,
    /// Its connector was still unspent when Repay became valid.
    FalseAndMatured,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoanAction {
    /// The borrower keeps the seed, so only a spend of the root ends its use.
    CloseChannel,
    ReturnBond,
    KeepBond,
}

impl LoanAction {
    /// `phase` is `None` if no spare was lent. The result is `None` while the lender must wait.
    pub fn decide(
        phase: Option<ChannelPhase>,
        claim: ClaimStatus,
        is_expired: bool,
    ) -> Option<Self> {
        let has_won = matches!(phase, Some(ChannelPhase::Ended(Outcome::Forfeited(_))));
        match (phase, claim) {
            (Some(ChannelPhase::Unused), ClaimStatus::True) => Some(Self::CloseChannel),
            (Some(ChannelPhase::Unused), _) => is_expired.then_some(Self::CloseChannel),
            (Some(ChannelPhase::InPlay), _) | (_, ClaimStatus::Unjudged) => None,
            // Also with no spare on record: this node may have lent one, and lost that record.
            (_, ClaimStatus::True) => Some(Self::KeepBond),
            (None, _) => Some(Self::ReturnBond),
            (_, ClaimStatus::FalseAndOpen) if has_won => None,
            (_, ClaimStatus::FalseAndRejected) if has_won => Some(Self::ReturnBond),
            _ => Some(Self::KeepBond),
        }
    }
}

/// How far a borrower has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoanStep {
    BeforeBond,
    BondFinal,
}

impl LoanStep {
    /// Returns the tip from which the remaining transactions could miss the Claim's Repay. Each of
    /// the bond, Challenge, Forfeit and Reject gets a move's time to confirm, and the next step
    /// waits for the finality of the bond and of Forfeit.
    fn compute_last_height(self, parameters: &Parameters, repay_height: BaseHeight) -> BaseHeight {
        let Parameters { select_timeout, confirmations, game_timeout, .. } = *parameters;
        let bond_blocks = if self == Self::BeforeBond { select_timeout + confirmations } else { 0 };
        let required_blocks = bond_blocks + game_timeout + 3 * select_timeout + confirmations;
        BaseHeight(repay_height.0.saturating_sub(required_blocks))
    }
}

/// A finalized Claim.
#[derive(Clone, Copy)]
pub struct FinalClaim {
    pub tree: ClaimTree,
    pub vault_index: VaultIndex,
    pub height: BaseHeight,
}

impl FinalClaim {
    pub fn read(guard: &Guard, txid: Txid) -> anyhow::Result<Self> {
        let (height, transaction) = read_final_transaction(guard, txid)?;
        let (tree, vault_index) = ClaimTree::authenticate_claim(&transaction.to_protocol())
            .with_context(|| format!("transaction {txid} is not a Claim"))?;
        Ok(Self { tree, vault_index, height })
    }

    /// Returns the first height at which a Repay could be valid, or `u32::MAX` if no timeout has
    /// started. One that starts later leaves time for a whole loan.
    pub fn read_repay_height(&self, guard: &Guard, txid: Txid) -> anyhow::Result<BaseHeight> {
        let urgency = RepayTimelocks::from_genesis(&guard.genesis).read_urgency(
            &ChainView::new(guard),
            &mut ClaimChain::new(Inclusion { txid, height: self.height }),
            (self.tree.key, self.vault_index),
            || true,
        )?;
        Ok(urgency.repay_height.unwrap_or(BaseHeight(u32::MAX)))
    }

    pub fn read_status(&self, guard: &Guard, txid: Txid) -> anyhow::Result<ClaimStatus> {
        let connector = OutPoint { txid, vout: CLAIM_CONNECTOR_VOUT };
        let repay_height = self.read_repay_height(guard, txid)?;
        let verdict =
            guard.settlement.get_view().get_claim_verdict(&self.tree.root, self.vault_index);
        Ok(match (verdict, ChainView::new(guard).find_spender(connector)?) {
            (None, _) => ClaimStatus::Unjudged,
            (Some(true), _) => ClaimStatus::True,
            (_, None) => ClaimStatus::FalseAndOpen,
            (_, Some(spender)) if spender.height < repay_height => ClaimStatus::FalseAndRejected,
            _ => ClaimStatus::FalseAndMatured,
        })
    }

    /// Refuses a Claim that is true or resolved, or that a loan at `step` could not stop in time.
    pub fn check_open(&self, guard: &Guard, txid: Txid, step: LoanStep) -> anyhow::Result<()> {
        ensure!(self.read_status(guard, txid)? != ClaimStatus::True, "Claim {txid} is true");
        let chain = ChainView::new(guard);
        if let Some(spender) = chain.find_spender(OutPoint { txid, vout: CLAIM_CONNECTOR_VOUT })? {
            bail!("Claim {txid} was already resolved by transaction {}", spender.txid);
        }
        let repay_height = self.read_repay_height(guard, txid)?;
        let last_height = step.compute_last_height(&guard.genesis.parameters, repay_height);
        ensure!(
            guard.base.get_tip_height() < last_height,
            "Claim {txid} had to be challenged before base height {last_height}"
        );
        Ok(())
    }
}

pub fn read_final_transaction(
    guard: &Guard,
    txid: Txid,
) -> anyhow::Result<(BaseHeight, bitcoin::Transaction)> {
    let confirmation =
        guard.base.get_confirmation(&txid.to_bitcoin())?.filter(|found| found.is_final);
    let confirmation = confirmation.with_context(|| format!("transaction {txid} is not final"))?;
    Ok((confirmation.position.height, ChainView::new(guard).get_transaction(txid)?))
}

#[cfg(test)]
mod tests {
    use tovana_protocol::Era;
    use tovana_protocol::graph::ClaimTerms;

    use super::ClaimStatus::*;
    use super::*;

    const SPEND: Inclusion = Inclusion { txid: Txid([0; 32]), height: BaseHeight(0) };
    const WON: ChannelPhase = ChannelPhase::Ended(Outcome::Forfeited(SPEND));
    const LOST: ChannelPhase = ChannelPhase::Ended(Outcome::Dismissed(SPEND));

    #[test]
    fn a_borrower_gets_its_bond_only_for_a_won_game_and_a_rejected_claim() {
        let phases =
            [ChannelPhase::Unused, ChannelPhase::InPlay, ChannelPhase::Closed(SPEND), LOST, WON];
        for phase in phases {
            for claim in [Unjudged, True, FalseAndOpen, FalseAndRejected, FalseAndMatured] {
                let action = LoanAction::decide(Some(phase), claim, true);
                let is_earned = (phase, claim) == (WON, FalseAndRejected);
                assert_eq!(
                    action == Some(LoanAction::ReturnBond),
                    is_earned,
                    "{phase:?} {claim:?}"
                );
                // Otherwise the loan's record would go while its seed could be lent again.
                assert!(!phase.is_open() || action != Some(LoanAction::KeepBond));
            }
        }
    }

    #[test]
    fn last_accepted_start_leaves_time_for_every_transaction_and_its_finality() {
        for era in Era::ALL {
            let defaults = Parameters::default();
            let parameters = if era == Era::One { defaults } else { defaults.extend_for_era_2() };
            let timeout = ClaimTerms::new(era, &parameters).timeout;
            let Parameters { select_timeout, confirmations, game_timeout, .. } = parameters;
            let [start, loan] = [LoanStep::BeforeBond, LoanStep::BondFinal]
                .map(|step| step.compute_last_height(&parameters, BaseHeight(timeout)).0);
            assert!(start + select_timeout + confirmations <= loan);
            let forfeit = loan + select_timeout + game_timeout + select_timeout;
            assert!(forfeit + confirmations + select_timeout <= timeout);
            assert!(start > parameters.challenge_window);
        }
    }

    #[test]
    fn a_bond_with_no_spare_on_record_is_returned_only_for_a_false_claim() {
        assert_eq!(LoanAction::decide(None, Unjudged, true), None);
        assert_eq!(LoanAction::decide(None, True, false), Some(LoanAction::KeepBond));
        assert_eq!(LoanAction::decide(None, FalseAndOpen, false), Some(LoanAction::ReturnBond));
    }
}
