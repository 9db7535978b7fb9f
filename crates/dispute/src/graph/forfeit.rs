//! Forfeit: the challenger wins, because the claimant did not dismiss the challenge in time.
//!
//! | Input | Outputs |
//! |---|---|
//! | the verdict output: both signatures, after `game_timeout` | root of the reject tree, anchor (both under the challenger's key), any root bond |
//!
//! The claimant presigns it. Its txid is the same however the game went, so each Reject needs
//! only one signature.

use bitcoin::Transaction;
use tovana_keys::BaseKey;
use tovana_protocol::Signature;
use tovana_protocol::base::TxOut;
use tovana_protocol::graph::FanOutTree;

use super::template::{Template, build_key_output, to_taproot};
use super::{Graph, challenge};

pub const REJECT_ROOT_VOUT: u32 = 0;
pub const ANCHOR_VOUT: u32 = 1;

impl Graph {
    /// Returns all that vault presigning needs to know of this channel.
    pub fn build_reject_tree(&self) -> FanOutTree {
        let root = self.build_forfeit().spend_output(REJECT_ROOT_VOUT).outpoint;
        FanOutTree { root, key: self.terms.channel_key }
    }

    pub(crate) fn compute_forfeit_sighash(&self) -> [u8; 32] {
        self.build_forfeit().compute_sighash(0, Some(self.verdict.forfeit.get_leaf_hash()))
    }

    pub fn sign_forfeit(
        &self,
        claimant_signature: &Signature,
        channel_key: &BaseKey,
    ) -> Transaction {
        let signature = channel_key.sign_sighash(self.compute_forfeit_sighash());
        let signatures = [to_taproot(claimant_signature), to_taproot(&signature)];
        self.build_forfeit().attach_witnesses([self.verdict.forfeit.to_witness(signatures)])
    }

    fn build_forfeit(&self) -> Template {
        let verdict_output = self.challenge.spend_output(challenge::VERDICT_VOUT);
        let mut outputs = vec![build_key_output(self.terms.channel_key); 2];
        outputs.extend(self.root_bond.map(|bond| TxOut::to_key(bond.challenger_key, bond.amount)));
        Template::new([verdict_output.delay_by(self.terms.game_timeout)], outputs)
    }
}
