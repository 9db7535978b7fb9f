//! Tags that a test or a scenario posts on the base ledger itself, with coins from the faucet.

use tovana_chain::{Coin, Keys, ToBitcoin, ToProtocol, fund_transaction};
use tovana_protocol::base::{Seal, Tag};

use super::{Devnet, NodeId};

impl Devnet {
    /// The tag confirms in the next block.
    pub async fn broadcast_tag(&self, tag: &Tag) -> anyhow::Result<()> {
        let (key, amount) = (Keys::from_seed([1; 32]).payout, bitcoin::Amount::from_sat(10_000));
        let output = bitcoin::TxOut { value: amount, script_pubkey: key.build_script() };
        let txid = self.base_admin.request_coins(vec![output]).await?;
        let coin = Coin { outpoint: bitcoin::OutPoint::new(txid, 0), amount, height: None };
        let outputs = vec![tag.to_output().to_bitcoin()];
        self.base
            .broadcast(&fund_transaction(&key, &[coin], outputs, amount / 2)?.transaction)
            .await?;
        Ok(())
    }

    /// Mines a block, and seals it with the first watcher's key, as only a faulty watcher would. The
    /// operations up to that block are then forced after `inclusion_timeout`, whatever has settled.
    pub async fn seal_next_block(&self) -> anyhow::Result<()> {
        self.base_admin.mine_blocks(1).await?;
        let (network_id, keys) = (
            self.network.genesis.compute_network_id(),
            self.config.derive_keys(NodeId::Watcher(0)),
        );
        let seal = Seal::sign(&network_id, &keys.identity, self.base.get_tip_height().await?);
        self.broadcast_tag(&Tag::Seal(seal)).await
    }

    pub async fn list_mempool_tags(&self) -> anyhow::Result<Vec<Tag>> {
        let url = format!("{}/mempool/txids", self.network.base_url);
        let mut tags = Vec::new();
        for txid in reqwest::get(url).await?.json::<Vec<_>>().await? {
            let transaction = self.base.get_transaction(txid).await?;
            tags.extend(transaction.and_then(|it| Tag::from_transaction(&it.to_protocol())));
        }
        Ok(tags)
    }
}
