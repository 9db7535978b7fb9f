//! Finds this node's bonded channel roots on the base ledger, so that a lost disk strands no bond.
//!
//! The last output of a root transaction is a marker: a random salt, and a code that only this node
//! can compute from it. Each root's nonce follows from the salt. Deriving it from the funding input
//! instead would let a restored node build the same transaction again, and offer a root twice.

use tovana_keys::{Keys, ToProtocol};
use tovana_protocol::base::{OutPoint, TxOut};
use tovana_protocol::{Amount, BaseHeight, Digest, encode};
use tovana_storage::{StoreError, Table};
use tovana_transport::run_blocking;

use super::records::ChannelKind;
use super::root_bonds::{BONDED_ROOTS, ChannelRoot};
use crate::Guard;

const NEXT_HEIGHT: Table<(), BaseHeight> = Table::new("root_recovery_height");
/// The most blocks in one scan, and between two writes of the scanned height.
const SCAN_BLOCKS: u32 = 1_024;

#[derive(Clone, Copy)]
pub struct RootSalt(pub [u8; 16]);

impl RootSalt {
    /// Returns `None` unless `transaction` has a marker of the owner of `keys`.
    pub fn from_transaction(keys: &Keys, transaction: &bitcoin::Transaction) -> Option<Self> {
        let marker = transaction.output.last().filter(|it| it.script_pubkey.is_op_return())?;
        let (salt, _) = marker.script_pubkey.as_bytes().get(2..)?.split_first_chunk()?;
        Some(Self(*salt)).filter(|salt| salt.build_marker(keys) == *marker)
    }

    pub fn build_marker(self, keys: &Keys) -> bitcoin::TxOut {
        let mut payload = keys.derive_secret("channel root marker", &self.0);
        payload[..16].copy_from_slice(&self.0);
        let script_pubkey = bitcoin::ScriptBuf::new_op_return(payload);
        bitcoin::TxOut { value: bitcoin::Amount::ZERO, script_pubkey }
    }

    pub fn derive_nonce(
        self,
        keys: &Keys,
        vout: u32,
        claim_root: OutPoint,
        kind: ChannelKind,
    ) -> Digest {
        Digest(keys.derive_secret("channel root nonce", &encode(&(self.0, vout, claim_root, kind))))
    }
}

pub async fn recover_roots(guard: Guard) -> anyhow::Result<()> {
    if guard.genesis.era_2.is_none() {
        return Ok(());
    }
    let mut height = guard.database.get(NEXT_HEIGHT, &())?.unwrap_or_default();
    loop {
        // A root is funded only against a member of the settled ledger.
        let end = guard.settlement.wait_for_height(height).await.height.next();
        let (start, end) = (height, end.min(height.add_blocks(SCAN_BLOCKS)));
        run_blocking(&guard, move |guard| scan_blocks(guard, start, end)).await?;
        height = end;
    }
}

fn scan_blocks(guard: &Guard, start: BaseHeight, end: BaseHeight) -> anyhow::Result<()> {
    let settled = guard.settlement.get_view().get_summary();
    let claim_roots: Vec<_> = settled.members.iter().map(|it| it.member.claim_root).collect();
    let amount = guard.genesis.parameters.channel_bond;
    for height in (start.0..end.0).map(BaseHeight) {
        let Some(block) = guard.base.get_block(height)? else { anyhow::bail!("no block {height}") };
        for (transaction, txid) in block.block.txdata.iter().zip(&block.txids) {
            let roots = list_roots(&guard.keys, &claim_roots, amount, transaction);
            if !roots.is_empty() {
                let result =
                    guard.store.insert_best_effort(BONDED_ROOTS, &txid.to_protocol(), &roots);
                result.or_else(StoreError::ignore_conflict)?;
            }
        }
    }
    if start.0 / SCAN_BLOCKS != end.0 / SCAN_BLOCKS {
        guard.database.put(NEXT_HEIGHT, &(), &end)?;
    }
    Ok(())
}

/// Anyone can copy a marker and its keys. Only a whole bond is worth the fee of closing its root.
fn list_roots(
    keys: &Keys,
    claim_roots: &[OutPoint],
    amount: Amount,
    transaction: &bitcoin::Transaction,
) -> Vec<ChannelRoot> {
    let Some(salt) = RootSalt::from_transaction(keys, transaction) else { return Vec::new() };
    let find_root = |(output, vout): (&bitcoin::TxOut, u32)| {
        let (output, kinds): (TxOut, _) =
            (output.to_protocol(), [ChannelKind::Primary, ChannelKind::Spare]);
        let build_root = |claim_root, kind| {
            let nonce = salt.derive_nonce(keys, vout, claim_root, kind);
            ChannelRoot { nonce, amount, claim_root, kind }
        };
        let mut roots =
            claim_roots.iter().flat_map(|root| kinds.map(|kind| build_root(*root, kind)));
        roots.find(|root| root.build_output(keys) == output)
    };
    transaction.output.iter().zip(0..).map_while(find_root).collect()
}

#[cfg(test)]
mod tests {
    use tovana_keys::ToBitcoin;
    use tovana_protocol::base::{Transaction, Txid};

    use super::*;

    #[test]
    fn only_their_owner_derives_the_roots_of_a_transaction() {
        let ([keys, other], salt) =
            ([1, 2].map(|byte| Keys::from_seed([byte; 32])), RootSalt([7; 16]));
        let claim_roots = [0, 1].map(|vout| OutPoint { txid: Txid([3; 32]), vout });
        let roots = [(0, ChannelKind::Spare), (1, ChannelKind::Primary)].map(|(vout, kind)| {
            let claim_root = claim_roots[1 - vout as usize];
            let nonce = salt.derive_nonce(&keys, vout, claim_root, kind);
            ChannelRoot { nonce, amount: Amount(9), claim_root, kind }
        });
        let mut outputs: Vec<_> = roots.iter().map(|root| root.build_output(&keys)).collect();
        outputs.push(TxOut::to_key(keys.payout.get_output_key(), Amount(5)));
        outputs.push(salt.build_marker(&keys).to_protocol());
        let transaction = Transaction::new(Vec::new(), outputs).to_bitcoin();
        assert_eq!(
            encode(&list_roots(&keys, &claim_roots, Amount(9), &transaction)),
            encode(&roots.to_vec())
        );
        assert!(list_roots(&keys, &claim_roots, Amount(10), &transaction).is_empty());
        assert!(RootSalt::from_transaction(&other, &transaction).is_none());
    }
}
