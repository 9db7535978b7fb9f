//! The node's input of the commit, which it spends to abort.

use tokio::task::block_in_place;
use tovana_broadcaster::{Broadcast, Class, Post, PostHandle};
use tovana_chain::ScriptHistory;
use tovana_keys::{BaseKey, Keys, ToBitcoin, ToProtocol};
use tovana_protocol::base::{OutPoint, SEQUENCE_FINAL, Transaction, TxIn, TxOut};
use tovana_protocol::{Amount, BaseHeight};

use super::inventory::{read_settled_view, read_view};
use crate::Guard;

/// An attempt takes the oldest coin that the mempool leaves unspent. Anyone can create later ones.
const MAX_ABORTED_COINS: usize = 4;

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
    if let Some(Ok(Some(confirmation))) = post.as_ref().map(PostHandle::get_progress) {
        *guard.upgrader.created_coin_txid.lock() = Some(confirmation.txid.to_protocol());
    }
    let mut coins = guard.base.get_client().summarize_coins(&key.build_script()).await?.coins;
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

/// Spends each coin with which an earlier process may have signed a commit whose record is lost.
/// Returns once those spends have settled. The settled era then shows whether a commit has won.
pub async fn abort_unrecorded_commit(guard: &Guard) -> anyhow::Result<()> {
    let mut coins = fetch_earlier_coins(guard).await?;
    let remove_settled = |coins: &mut Vec<OutPoint>| {
        block_in_place(|| {
            read_settled_view(guard, |view| coins.retain(|it| (view.find_spender)(*it).is_none()));
        });
    };
    guard.base.wait_until_synced().await;
    let (mut aborts, tip) = (Vec::new(), guard.base.get_tip_height());
    block_in_place(|| {
        coins.retain(|coin| {
            if read_view(guard, |view| (view.find_spender)(*coin).is_some()) {
                return true;
            }
            let is_aborted = aborts.len() < MAX_ABORTED_COINS;
            aborts.extend(is_aborted.then(|| build_abort(guard, *coin, tip)));
            is_aborted
        });
    });
    guard.broadcaster.submit(aborts).await;
    let mut views = guard.settlement.watch_view();
    remove_settled(&mut coins);
    while !coins.is_empty() {
        views.changed().await?;
        remove_settled(&mut coins);
    }
    Ok(())
}

/// Lists the confirmed coins, spent or not, that this process has not created, oldest first.
async fn fetch_earlier_coins(guard: &Guard) -> anyhow::Result<Vec<OutPoint>> {
    let expected = build_output(&derive_key(&guard.keys)).to_bitcoin();
    let (mut history, mut coins) = (ScriptHistory::new(&expected.script_pubkey, None), Vec::new());
    while let Some(entry) = history.read_entry(guard.base.get_client()).await? {
        let txid = entry.txid.to_protocol();
        if *guard.upgrader.created_coin_txid.lock() != Some(txid) {
            let outputs = (0..entry.outputs.len() as u32).zip(entry.outputs).rev();
            let outputs = outputs.filter(|(_, output)| *output == expected);
            coins.extend(outputs.map(|(vout, _)| OutPoint { txid, vout }));
        }
    }
    coins.reverse();
    Ok(coins)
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
