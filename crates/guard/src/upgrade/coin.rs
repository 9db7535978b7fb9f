//! The node's input of the commit, which it spends to abort.

use tovana_broadcaster::{Broadcast, Class, Post, PostHandle};
use tovana_keys::{BaseKey, Keys, ToBitcoin, ToProtocol};
use tovana_protocol::base::{OutPoint, SEQUENCE_FINAL, Transaction, TxIn, TxOut};
use tovana_protocol::{Amount, BaseHeight};

use crate::Guard;

/// The broadcaster does not know this key, so it never spends the coin by itself.
pub(super) fn derive_key(keys: &Keys) -> BaseKey {
    BaseKey::from_secret(&keys.derive_secret("upgrade coin", &[]))
}

fn build_output(key: &BaseKey) -> TxOut {
    TxOut::to_key(key.get_output_key(), Amount::ZERO)
}

/// Finds the coin of a node that has consented, or creates one. `post` is the last creation.
pub(super) async fn maintain_coin(
    guard: &Guard,
    post: &mut Option<PostHandle>,
) -> anyhow::Result<()> {
    if guard.get_upgrade_consent().is_none() {
        *guard.upgrader.coin.lock() = None;
        return Ok(());
    }
    let (key, finalized_height) = (derive_key(&guard.keys), guard.base.get_finalized_height());
    let is_posting = post.as_ref().is_some_and(|post| post.get_progress() == Ok(None));
    let mut coins = guard.base.get_client().list_coins(&key.build_script()).await?;
    coins.retain(|coin| coin.amount == bitcoin::Amount::ZERO);
    let final_coins = coins.iter().filter(|it| it.height.is_some_and(|it| it <= finalized_height));
    let oldest = final_coins.min_by_key(|coin| (coin.height, coin.outpoint));
    *guard.upgrader.coin.lock() = oldest.map(|coin| coin.outpoint.to_protocol());
    if coins.is_empty() && !is_posting {
        let outputs = vec![build_output(&key).to_bitcoin()];
        *post = Some(guard.broadcaster.post(Post::from_outputs(Class::Routine, outputs)));
    }
    Ok(())
}

pub(super) fn build_abort(guard: &Guard, coin: OutPoint, tip: BaseHeight) -> Broadcast {
    let (key, inputs) = (derive_key(&guard.keys), vec![TxIn::new(coin, SEQUENCE_FINAL)]);
    let mut abort = Transaction::new(
        inputs,
        vec![TxOut::to_key(guard.keys.claim.get_output_key(), Amount::ZERO)],
    )
    .to_bitcoin();
    key.sign_input(&mut abort, 0, &[build_output(&key).to_bitcoin()]);
    let deadline = tip.add_blocks(guard.genesis.parameters.select_timeout);
    Broadcast::new(Class::Move, abort).with_anchor(0, guard.keys.claim).with_deadline(deadline)
}
