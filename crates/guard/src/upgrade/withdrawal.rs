//! Records each withdrawn consent on the base ledger, so that a restored backup cannot revive it.
//!
//! A consent has a random identifier, from which the node derives a key. An empty coin of that key
//! means that the consent is withdrawn. Nobody else knows the key until then, and nothing spends it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_broadcaster::{Class, Post, PostHandle};
use tovana_keys::{BaseKey, ToBitcoin as _};
use tovana_protocol::base::TxOut;
use tovana_protocol::{Amount, BaseHeight, encode};
use tovana_storage::{Batch, StorageError, Table};
use tovana_transport::run_blocking;

use crate::Guard;

/// Of the stored consent. That of an earlier release has none, and counts as zero.
const NONCE: Table<(), [u8; 32]> = Table::new("upgrade_consent_nonce");
/// The withdrawals whose coin is not final yet.
const UNRECORDED: Table<ConsentId, ()> = Table::new("upgrade_unrecorded_withdrawals");

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct ConsentId {
    era_height: BaseHeight,
    nonce: [u8; 32],
}

/// Gives the next consent a new identifier, and withdraws the stored one if `has_consent`.
pub(super) fn replace_consent_id(
    batch: &mut Batch,
    era_height: BaseHeight,
    has_consent: bool,
) -> Result<(), StorageError> {
    if has_consent {
        let nonce = batch.get(NONCE, &())?.unwrap_or_default();
        batch.put(UNRECORDED, &ConsentId { era_height, nonce }, &())?;
    }
    batch.put(NONCE, &(), &rand::random())
}

fn derive_key(guard: &Guard, id: &ConsentId) -> BaseKey {
    BaseKey::from_secret(&guard.keys.derive_secret("upgrade consent withdrawal", &encode(id)))
}

fn read_consent_id(guard: &Guard) -> anyhow::Result<ConsentId> {
    let nonce = guard.database.get(NONCE, &())?.unwrap_or_default();
    Ok(ConsentId { era_height: guard.genesis.get_era_height(), nonce })
}

/// Ends the stored consent if the base ledger shows its withdrawal. It must succeed before the node
/// offers its input of the commit.
pub(super) async fn end_withdrawn_consent(guard: &Guard) -> anyhow::Result<()> {
    if guard.upgrader.consent.lock().is_none() {
        return Ok(());
    }
    let id = run_blocking(guard, read_consent_id).await?;
    let script = derive_key(guard, &id).build_script();
    if guard.base.get_client().summarize_coins(&script).await?.coins.is_empty() {
        return Ok(());
    }
    run_blocking(guard, move |guard| {
        if read_consent_id(guard)? == id {
            tracing::warn!("the restored consent to an upgrade was withdrawn after the backup");
            guard.set_upgrade_consent(None)?;
        }
        Ok(())
    })
    .await
}

/// Creates the coin of each withdrawal. `posts` has the creations of this process.
pub(super) async fn record_withdrawals(
    guard: &Guard,
    posts: &mut BTreeMap<ConsentId, PostHandle>,
) -> anyhow::Result<()> {
    posts.retain(|_, post| post.get_progress() == Ok(None));
    for (id, ()) in run_blocking(guard, |guard| Ok(guard.database.list(UNRECORDED)?)).await? {
        let (key, final_height) = (derive_key(guard, &id), guard.base.get_finalized_height());
        let coins = guard.base.get_client().summarize_coins(&key.build_script()).await?.coins;
        if coins.iter().any(|coin| coin.height.is_some_and(|height| height <= final_height)) {
            let remove = move |batch: &mut Batch| batch.remove(UNRECORDED, &id);
            run_blocking(guard, move |guard| Ok(guard.database.write(remove)?)).await?;
            tracing::info!("the withdrawal of a consent to an upgrade is final");
        } else if coins.is_empty() {
            posts.entry(id).or_insert_with(|| {
                let outputs = vec![TxOut::to_key(key.get_output_key(), Amount::ZERO).to_bitcoin()];
                guard.broadcaster.post(Post::from_outputs(Class::Routine, outputs))
            });
        }
    }
    Ok(())
}
