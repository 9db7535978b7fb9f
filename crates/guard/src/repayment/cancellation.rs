//! Cancels a Claim that can never be repaid, so that the ledger refunds its Redeem.
//!
//! Only the claim key can break a chain of Paddings, for example with a fee child on the Claim.

use tovana_bridge::{CANCELLATION_ANCHOR_VOUT, sign_claim_cancellation};
use tovana_broadcaster::{Broadcast, Class};
use tovana_dispute::{ChainError, ClaimChain, FinalizedChain};
use tovana_keys::BaseKey;
use tovana_protocol::VaultIndex;
use tovana_protocol::graph::ClaimTree;

/// Returns `None` unless the padded Claim on `index` is final, and its chain is broken.
pub(super) fn build_cancellation(
    chain: &impl FinalizedChain,
    (tree, claim_key): (&ClaimTree, BaseKey),
    index: VaultIndex,
) -> Result<Option<Broadcast>, ChainError> {
    let Some(leaf) = tree.compute_leaf(index) else { return Ok(None) };
    let txid = tree.build_claim(index, leaf).compute_txid();
    let Some(claim) = chain.find_spender(leaf)?.filter(|spender| spender.txid == txid) else {
        return Ok(None);
    };
    let mut claim_chain = ClaimChain::new(claim);
    claim_chain.read_paddings(chain, tree.key)?;
    Ok(claim_chain.is_broken().then(|| {
        Broadcast::new(Class::Routine, sign_claim_cancellation(txid, &claim_key))
            .with_anchor(CANCELLATION_ANCHOR_VOUT, claim_key)
    }))
}

#[cfg(test)]
mod tests {
    use tovana_bridge::{sign_branch, sign_claim, sign_paddings};
    use tovana_broadcaster::machine::ChainView as _;
    use tovana_broadcaster::testing::chain::Chain;
    use tovana_broadcaster::testing::node::Node;
    use tovana_dispute::Inclusion;
    use tovana_keys::{ToBitcoin, ToProtocol};
    use tovana_protocol::base::{OutPoint, Txid};
    use tovana_protocol::graph::{CLAIM_ANCHOR_VOUT, CLAIM_CONNECTOR_VOUT};

    use super::*;

    struct View<'a>(&'a Chain);

    impl FinalizedChain for View<'_> {
        fn find_spender(&self, outpoint: OutPoint) -> Result<Option<Inclusion>, ChainError> {
            let spend = self.0.get_spend(&outpoint.to_bitcoin()).unwrap();
            Ok(spend
                .map(|it| Inclusion { txid: it.txid.to_protocol(), height: it.position.height }))
        }

        fn get_transaction(&self, txid: Txid) -> Result<bitcoin::Transaction, ChainError> {
            Ok(self.0.ledger.get_transaction(&txid.to_bitcoin()).unwrap())
        }
    }

    #[test]
    fn only_a_claim_whose_link_has_another_spender_is_cancelled() {
        let (mut node, owner) = (Node::new(0), Node::new(1));
        let mut chain =
            Chain::new([node.build_coins(8, 1 << 40), owner.build_coins(1, 0)].concat());
        let (genesis, key) = (&chain.blocks[0], owner.key);
        let vout = genesis.block.txdata[0].output.len() as u32 - 1;
        let root = OutPoint { txid: genesis.txids[0].to_protocol(), vout };
        let tree = ClaimTree { root, key: key.get_output_key() };
        chain
            .ledger
            .submit_package(sign_branch(&tree, VaultIndex(0), &key).unwrap().into())
            .unwrap();
        let [broken, partial, complete] =
            [0, 1, 2].map(|it| sign_claim(&tree, VaultIndex(it), &key).unwrap());
        let connector = bitcoin::OutPoint::new(broken.compute_txid(), CLAIM_CONNECTOR_VOUT);
        for (claim, count) in [(partial, 3), (complete, 7)] {
            let paddings = sign_paddings(claim.compute_txid().to_protocol(), &key).take(count);
            chain.ledger.submit_package([claim].into_iter().chain(paddings).collect()).unwrap();
        }
        // A move always has a fee child.
        node.submit_broadcasts(vec![
            Broadcast::new(Class::Move, broken).with_anchor(CLAIM_ANCHOR_VOUT, key),
        ]);
        chain.mine_block();
        node.run_rounds(&mut chain);
        chain.mine_block();

        let cancellations = [0, 1, 2, 3]
            .map(|it| build_cancellation(&View(&chain), (&tree, key), VaultIndex(it)).unwrap());
        assert_eq!(cancellations.each_ref().map(Option::is_some), [true, false, false, false]);
        node.submit_broadcasts(cancellations.into_iter().flatten().collect());
        node.run_rounds(&mut chain);
        chain.mine_block();
        assert!(chain.get_spend_height(&connector).is_some());
    }
}
