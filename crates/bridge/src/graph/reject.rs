//! Reject: the winner of a game spends a claim connector, so that Repay can never confirm.
//!
//! | Inputs | Outputs |
//! |---|---|
//! | the claim connector; the reject connector of the same vault index | an anchor under the challenger's key |
//!
//! The claimant presigns with `SIGHASH_NONE`. That commits to both inputs, so the signature is
//! useless until Forfeit has created the reject tree. It depends on the vault's index, not on the
//! vault, so it can be given before or after the vault exists.

use bitcoin::{TapSighashType, Transaction};
use tovana_keys::key_path::{build_witness, compute_sighash, verify_signature};
use tovana_keys::{BaseKey, ToBitcoin};
use tovana_protocol::base::{self, OutPoint, OutputKey, SEQUENCE_FINAL, TxIn, TxOut};
use tovana_protocol::graph::{CLAIM_CONNECTOR_VOUT, ClaimTree, FanOutTree};
use tovana_protocol::{Amount, Signature, VaultIndex};

use super::{build_connector_output, compute_claim_txid};

pub const REJECT_ANCHOR_VOUT: u32 = 0;

const CLAIM_INPUT_INDEX: usize = 0;
const REJECT_INPUT_INDEX: usize = 1;
const CLAIMANT_SIGHASH_TYPE: TapSighashType = TapSighashType::None;

#[derive(Clone, Debug)]
pub struct Reject {
    transaction: Transaction,
    spent: [bitcoin::TxOut; 2],
    claim_key: OutputKey,
}

impl Reject {
    pub fn new(
        claim_tree: &ClaimTree,
        reject_tree: &FanOutTree,
        index: VaultIndex,
    ) -> Option<Self> {
        let claim_connector =
            OutPoint { txid: compute_claim_txid(claim_tree, index)?, vout: CLAIM_CONNECTOR_VOUT };
        let inputs = [claim_connector, reject_tree.compute_leaf(index)?]
            .map(|connector| TxIn::new(connector, SEQUENCE_FINAL));
        let anchor = TxOut::to_key(reject_tree.key, Amount::ZERO);
        Some(Self {
            transaction: base::Transaction::new(inputs.into(), vec![anchor]).to_bitcoin(),
            spent: [claim_tree.key, reject_tree.key].map(build_connector_output),
            claim_key: claim_tree.key,
        })
    }

    /// Returns the claimant's signature. Whoever can spend the reject connector can then reject
    /// the Claim, so a claimant calls this only for the reject tree of a channel that it verified.
    pub fn presign(&self, claim_key: &BaseKey) -> Signature {
        claim_key.sign_sighash(self.compute_claimant_sighash())
    }

    pub fn verify_signature(&self, claimant_signature: &Signature) -> bool {
        verify_signature(self.claim_key, self.compute_claimant_sighash(), claimant_signature)
    }

    pub fn complete(self, claimant_signature: &Signature, challenger_key: &BaseKey) -> Transaction {
        let Self { mut transaction, spent, .. } = self;
        transaction.input[CLAIM_INPUT_INDEX].witness =
            build_witness(claimant_signature, CLAIMANT_SIGHASH_TYPE);
        challenger_key.sign_input(&mut transaction, REJECT_INPUT_INDEX, &spent);
        transaction
    }

    fn compute_claimant_sighash(&self) -> [u8; 32] {
        compute_sighash(&self.transaction, CLAIM_INPUT_INDEX, &self.spent, CLAIMANT_SIGHASH_TYPE)
    }
}
