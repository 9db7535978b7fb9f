//! The commit that starts a new era.
//!
//! It voids every channel and stops each node that lacks its program, so every seated member must
//! sign, whatever its lease. Otherwise it changes nothing, which keeps the trace of each era's
//! program true until its own end.

use alloc::vec::Vec;

use tovana_protocol::base::{Tag, Transaction};
use tovana_protocol::registry::{Registry, RegistryOrigin};
use tovana_protocol::{
    Address, BaseHeight, Commit, Era, EraStart, Parameters, Signature, UpgradeTerms,
};
use tovana_state::{ReadStore, Store};

use super::get_settled_committee;
use super::records::{RecordKey, Schedule};
use super::registry::{get_registry, save_registry};
use crate::storage::CONFIG;
use crate::{Config, Queries, Rules};

/// Returns `None` until the first upgrade.
pub fn get_era_start(store: &impl ReadStore) -> Option<EraStart> {
    store.get(&RecordKey::EraStart.to_key())
}

/// Returns the constants of the schedule in `store`. They change before those of a `ledger` that
/// has yet to import the commit.
pub fn get_config(store: &impl ReadStore, ledger: &impl ReadStore) -> Config {
    CONFIG.get(store, &()).unwrap_or_else(|| ledger.get_config())
}

/// Returns the era whose rules apply to the block at `height`.
///
/// A Challenge in a channel of the replaced program can confirm after the commit, and that program
/// then judges it. So from era 3 on, the previous era's rules last for `availability_window` after
/// the commit's block. That covers a challenger's absence, and no deadline needs a seal so soon.
pub fn get_active_era(store: &impl ReadStore, config: &Config, height: BaseHeight) -> Era {
    find_active_era(store, (&config.rules, &config.parameters), height)
}

pub(super) fn find_active_era(
    store: &impl ReadStore,
    (rules, parameters): (&Rules, &Parameters),
    height: BaseHeight,
) -> Era {
    let era = rules.get_era();
    // In the block of a commit, its record precedes its rules.
    let is_pending = |start: EraStart| {
        start.terms.era_parameters.program_root == rules.get_program_root()
            && start.program_height > BaseHeight(0)
            && height <= start.program_height.add_blocks(parameters.availability_window)
    };
    match era.get_previous() {
        Some(previous) if era >= Era::Three && get_era_start(store).is_some_and(is_pending) => {
            previous
        }
        _ => era,
    }
}

/// Returns `None` for a transaction with no tag, a malformed one, or one of an era that is not
/// active in its block at `height`.
pub fn decode_tag(
    store: &impl ReadStore,
    config: &Config,
    height: BaseHeight,
    transaction: &Transaction,
) -> Option<Tag> {
    Tag::from_transaction(transaction)
        .filter(|tag| tag.get_first_era() <= get_active_era(store, config, height))
}

/// Returns the era that `transaction` starts and the signers of its vaults, or `None` unless it is
/// a valid commit. `tag` is what the current rules decode, and those of era 1 decode no commit.
///
/// The roster is a settled one that has not expired. So the settled ledger and the importing ledger
/// both have it, and no quorum can make a signed commit invalid while its sweeps stay valid.
///
/// Sweeps never expire. So a roster of era 2 expires only once it has lacked a cosigning watcher or
/// a quorum of operators for `certificate_lifetime`. Era 1 deletes each roster at that age.
pub fn authenticate_commit(
    (store, ledger): (&impl ReadStore, &impl ReadStore),
    config: &Config,
    (transaction, tag): (&Transaction, Option<&Tag>),
    mut verify_signature: impl FnMut(&Address, &[u8], &Signature) -> bool,
) -> Option<(EraStart, Vec<Address>)> {
    matches!(tag, None | Some(Tag::Commit(_))).then_some(())?;
    let Tag::Commit(commit) = Tag::from_transaction(transaction)? else { return None };
    let Commit { terms, signatures } = *commit;

    let (progress, previous) = (Schedule::load(store).progress, get_era_start(store));
    let age_blocks = progress.height.count_blocks_since(terms.roster_height);
    let is_superseded = || {
        let end = progress.height.0.saturating_sub(config.parameters.get_admission_delay());
        let end = BaseHeight(end).min(progress.forced_height);
        config.rules.has_watcher_registry() && {
            let added = ledger.list_added_watchers(terms.roster_height, end);
            !added.is_empty()
                && get_registry(store).list_cosigning().any(|it| added.contains(&it.address))
        }
    };
    let lifetime = config.parameters.certificate_lifetime;
    let has_later_members = || {
        let end = BaseHeight(progress.height.0 - lifetime).min(progress.forced_height);
        ledger.get_roster(end).is_some_and(|later| {
            let has_signed =
                |member: &Address| signatures.binary_search_by(|(it, _)| it.cmp(member)).is_ok();
            later.cosigning_watchers.iter().all(has_signed)
                && later.operators.iter().filter(|it| has_signed(it)).count()
                    >= later.quorum as usize
        })
    };
    let is_usable = terms.roster_height <= progress.forced_height
        && (age_blocks <= lifetime || (config.rules.tolerates_outages() && has_later_members()))
        && previous.as_ref().is_none_or(|previous| previous.height < terms.roster_height)
        && !is_superseded();
    let roster = ledger.get_roster(terms.roster_height).filter(|_| is_usable)?;
    let signers: Vec<_> = signatures.iter().map(|(signer, _)| *signer).collect();
    roster.check_signers(&signers).ok()?;
    (signers.len() == roster.operators.len() + roster.cosigning_watchers.len()).then_some(())?;
    (terms.watcher_set == UpgradeTerms::hash_watchers(&roster.cosigning_watchers)).then_some(())?;

    let coins: Vec<_> = transaction.inputs.iter().map(|input| input.previous_output).collect();
    let digest = terms.compute_signed_digest(&config.network_id, &coins);
    signatures.iter().all(|(signer, it)| verify_signature(signer, &digest.0, it)).then_some(())?;

    let program_height = match terms.era_parameters.program_root {
        root if root != config.rules.get_program_root() => progress.height,
        _ => previous.as_ref().map_or(BaseHeight(0), |previous| previous.program_height),
    };
    let registry_origin = match config.rules.has_watcher_registry() {
        true => previous.and_then(|previous| previous.registry_origin),
        false => Some(RegistryOrigin {
            height: progress.height,
            watchers: roster.cosigning_watchers,
            settled: get_settled_committee(store),
        }),
    };
    let start = EraStart {
        terms,
        commit_txid: transaction.compute_txid(),
        height: progress.height,
        program_height,
        registry_origin,
    };
    Some((start, signers))
}

/// Takes the result of [`authenticate_commit`]. The rules change in [`finish_block`].
pub fn record_commit(store: &mut impl Store, start: &EraStart) {
    store.put(RecordKey::EraStart.to_key(), start);
}

/// Changes the rules in `store` if the block at `height` had a commit, and returns that era.
///
/// The frozen image of the era that ends executes this too, and knows no later era. So nothing that
/// it writes may depend on which era the commit starts.
pub fn finish_block(
    store: &mut impl Store,
    config: &Config,
    height: BaseHeight,
) -> Option<EraStart> {
    let start = get_era_start(store).filter(|start| start.height == height)?;
    let rules = Rules::from_era_parameters(start.terms.era_parameters);
    let parameters = config.parameters.clone().extend_for_era_2();
    CONFIG.set(store, &(), &Config { parameters, rules, ..*config });
    Schedule { rules, ..Schedule::load(store) }.save(store);
    if let Some(origin) = start.registry_origin.as_ref().filter(|origin| origin.height == height) {
        save_registry(store, &Registry::from_origin(origin));
    }
    Some(start)
}
