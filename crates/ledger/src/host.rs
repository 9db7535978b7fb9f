//! What the ledger needs from its environment.

use tovana_protocol::base::{Transaction, TransactionPosition};
use tovana_protocol::{Address, BaseHeight, NetworkId, Signature, SignedAction};

use crate::{BalanceChange, Event};

/// The ledger asks only about finalized blocks up to the one that it imports. The answers decide
/// the state, so a host that cannot read such a block must abandon the execution. It must never
/// report the block as empty.
pub trait Host {
    /// Includes the coinbase.
    fn count_transactions(&mut self, height: BaseHeight) -> u32;

    /// Returns `None` if the index is out of range or the transaction does not decode.
    fn read_transaction(&mut self, position: TransactionPosition) -> Option<Transaction>;

    /// Verifies an action from a segment. A caller that verified the segment in a batch returns
    /// `true`. Actions from base transactions go to [`Self::verify_signature`].
    fn verify_action(&mut self, network_id: &NetworkId, action: &SignedAction) -> bool {
        let message = action.build_signed_message(network_id);
        self.verify_signature(&action.sender, &message, &action.signature)
    }

    /// Verifies the action of a `SkipAction` in a segment, which a caller may have done in parallel.
    fn verify_skipped_action(&mut self, network_id: &NetworkId, action: &SignedAction) -> bool {
        action.verify_signature(network_id)
    }

    fn verify_signature(
        &mut self,
        signer: &Address,
        message: &[u8],
        signature: &Signature,
    ) -> bool {
        signer.verify_signature(message, signature)
    }

    fn emit_event(&mut self, _event: Event) {}

    /// Receives every change of a balance, in order.
    fn record_change(&mut self, _change: BalanceChange) {}
}
