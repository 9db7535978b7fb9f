//! The terms on which a cosigning watcher lends a spare channel to a stranger.
//!
//! | Bond inputs | Bond outputs |
//! |---|---|
//! | the borrower's coins | `channel_bond` to the lender's claim key; change; `OP_RETURN` with the digest of the [`LoanTerms`] |
//!
//! The spare carries the lender's own bond on the side ledger, which a Challenge against an
//! innocent claimant forfeits. So the lender keeps the borrower's bond after a Dismiss, and returns
//! it in every other case. The borrower trusts the lender for that, and not to use the seed itself.

use anyhow::{Context as _, bail, ensure};
use bitcoin::ScriptBuf;
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_dispute::FinalizedChain;
use tovana_dispute::setup::Acceptance;
use tovana_protocol::base::{OutPoint, OutputKey, TxOut, Txid};
use tovana_protocol::graph::{CLAIM_CONNECTOR_VOUT, ClaimTree};
use tovana_protocol::{Address, BaseHeight, Digest, Domain, Signature, VaultIndex};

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
    /// `None` if the last spare went to someone else. The lender then returns the bond.
    type Response = Option<LentChannel>;
}

impl LoanTerms {
    /// Returns the first and the last output of the bond transaction.
    pub fn build_bond_outputs(&self, guard: &Guard, lender_key: OutputKey) -> [bitcoin::TxOut; 2] {
        let digest = Digest::hash_value(Domain::LoanBond, &(guard.network_id, self));
        let script_pubkey = ScriptBuf::new_op_return(digest.0);
        [
            TxOut::to_key(lender_key, guard.genesis.parameters.channel_bond).to_bitcoin(),
            bitcoin::TxOut { value: bitcoin::Amount::ZERO, script_pubkey },
        ]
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

    /// Refuses a Claim that is resolved, or that a game started now could not stop in time.
    pub fn check_open(&self, guard: &Guard, txid: Txid) -> anyhow::Result<()> {
        let chain = ChainView::new(guard);
        if let Some(spender) = chain.find_spender(OutPoint { txid, vout: CLAIM_CONNECTOR_VOUT })? {
            bail!("Claim {txid} was already resolved by transaction {}", spender.txid);
        }
        let parameters = &guard.genesis.parameters;
        let last_height =
            self.height.add_blocks(parameters.claim_timeout - parameters.game_timeout);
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
