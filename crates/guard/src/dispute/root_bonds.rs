//! Creates channel roots, and recovers the bonds of those that no longer guard anything.
//!
//! Both read only the settled ledger, so a fork can neither lock this node's coins nor close a channel.

use std::collections::{HashMap, HashSet};

use anyhow::ensure;
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_broadcaster::{Broadcast, Class, Outcome};
use tovana_dispute::FinalizedChain as _;
use tovana_dispute::setup::ChannelSeed;
use tovana_keys::{BaseKey, Keys, ToBitcoin, ToProtocol};
use tovana_ledger::{MemberRecord, MemberStatus, Queries, Roster, schedule};
use tovana_protocol::base::{OutPoint, TxOut, Txid};
use tovana_protocol::{Address, Amount, BaseHeight, Digest};
use tovana_storage::RecordTable;
use tovana_transport::run_blocking;

use super::backup::covers_all_vaults;
use super::chain_view::ChainView;
use super::lender::build_sweep;
use super::records::{ChannelKind, HeldChannel, SeedSource};
use super::roles::find_role;
use super::root_recovery::RootSalt;
use crate::Guard;

/// The first outputs of each transaction that holds bonds. A record can only close its roots: it
/// never leads to a second offer for one.
pub const BONDED_ROOTS: RecordTable<Txid, Vec<ChannelRoot>> =
    RecordTable::new("bonded-channel-roots");

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct ChannelRoot {
    pub nonce: Digest,
    pub amount: Amount,
    pub claim_root: OutPoint,
    pub kind: ChannelKind,
}

/// What decides whether an unspent root is closed.
#[derive(Clone, Copy)]
struct RootStatus {
    kind: ChannelKind,
    /// It has a running setup, or a channel for which the claimant still signs.
    is_in_use: bool,
    /// Another primary channel against the claimant covers every vault.
    has_replacement: bool,
    is_claimant_guilty: bool,
    /// This node holds the root's channel, and so can send its Challenge.
    is_held: bool,
    /// This node or the claimant has left, and has no vault to guard.
    is_party_retired: bool,
}

impl ChannelRoot {
    fn from_held(held: &HeldChannel) -> Option<Self> {
        let SeedSource::Derived { nonce } = held.seed_source else { return None };
        let (amount, kind) = (held.channel.offer.root_bond?.amount, held.channel.kind);
        Some(Self { nonce, amount, claim_root: held.channel.get_claim_tree().root, kind })
    }

    fn derive_key(&self, keys: &Keys) -> BaseKey {
        ChannelSeed::derive(keys, &self.nonce).derive_key()
    }

    pub fn build_output(&self, keys: &Keys) -> TxOut {
        TxOut::to_key(self.derive_key(keys).get_output_key(), self.amount)
    }
}

impl RootStatus {
    fn is_obsolete(self) -> bool {
        match self.kind {
            ChannelKind::Spare => self.is_party_retired || !self.is_in_use,
            ChannelKind::Primary if self.is_claimant_guilty && self.is_held => false,
            // After a restore from a stale disk, vaults may rely on a root that looks unused.
            ChannelKind::Primary => {
                self.is_party_retired || (!self.is_in_use && self.has_replacement)
            }
        }
    }
}

/// Whether this node made the transaction to fund bonded roots. It may be false once all are spent.
pub fn holds_bonds(guard: &Guard, txid: Txid) -> anyhow::Result<bool> {
    let transaction = guard.base.get_transaction(&txid.to_bitcoin())?;
    Ok(transaction.is_some_and(|it| RootSalt::from_transaction(&guard.keys, &it).is_some())
        || guard.store.get(BONDED_ROOTS, &txid)?.is_some())
}

/// Whether the settled ledger shows that this node has left, and has no vault to guard. It then
/// closes its bonded roots, and so must open none.
pub fn has_retired(guard: &Guard) -> bool {
    let (ledger, address) = (&guard.settlement.get_view().ledger, guard.keys.get_address());
    match ledger.get_member(&address) {
        Some(record) => is_retired(ledger, &record),
        None => ledger.get_standing_watcher(&address).is_some_and(|it| it.left_height.is_some()),
    }
}

/// Whether this node has no role left, as a standing watcher whose record was deleted after its notice.
fn is_released(guard: &Guard, root: OutPoint) -> bool {
    let (settled, address) = (guard.settlement.get_view(), guard.keys.get_address());
    find_role(guard, &address).is_none()
        && !schedule::get_registry(&settled.records).is_cosigning(&address)
        && (guard.base.get_confirmation(&root.txid.to_bitcoin()).ok().flatten())
            .is_some_and(|it| is_record_deleted(&settled.ledger, &address, it.position.height))
}

/// The record for which a root was funded was in a side block from before `root_height`. A ledger
/// that has imported that height thus cannot merely lag behind it.
fn is_record_deleted(settled: &impl Queries, address: &Address, root_height: BaseHeight) -> bool {
    settled.get_member(address).is_none()
        && settled.get_standing_watcher(address).is_none()
        && root_height < settled.get_imported_height()
}

/// Whether the settled ledger has this claimant, and it is not retired.
pub fn needs_bond(settled: &impl Queries, claim_root: &OutPoint) -> bool {
    find_member(settled, claim_root).is_some_and(|record| !is_retired(settled, &record))
}

fn find_member(settled: &impl Queries, claim_root: &OutPoint) -> Option<MemberRecord> {
    settled.get_member(&settled.find_claimant(claim_root)?)
}

/// Whether no unspent vault names the member, and no certificate that does can still be registered.
fn is_retired(settled: &impl Queries, record: &MemberRecord) -> bool {
    let has_left = matches!(record.status, MemberStatus::Left { .. } | MemberStatus::Slashed);
    if !has_left || record.live_signer_set_count > 0 {
        return false;
    }
    let (address, height) = (&record.member.address, settled.get_imported_height().0);
    let first_height = height.saturating_sub(settled.get_config().parameters.certificate_lifetime);
    let mut rosters = (first_height..=height).filter_map(|it| settled.get_roster(BaseHeight(it)));
    let is_listed =
        |it: Roster| it.operators.contains(address) || it.cosigning_watchers.contains(address);
    !rosters.any(is_listed)
}

/// Returns how many of `count` roots the coins above the fee reserve can fund. None is an error.
///
/// Only the first `required_count` may use the coins of a genesis stake that is still to be
/// deposited, because the ledger stays closed without that deposit.
pub fn count_affordable_roots(
    guard: &Guard,
    amount: Amount,
    required_count: usize,
    count: usize,
) -> anyhow::Result<usize> {
    let (status, address) = (guard.broadcaster.get_status(), guard.keys.get_address());
    let available = status.balance.to_sat().saturating_sub(status.required_fee_reserve.to_sat());
    let records = guard.list_ledgers().map(|ledger| ledger.get_member(&address));
    let stake = records.iter().flatten().map(|it| it.unfunded_stake).min().unwrap_or_default();
    let count_bonds = |coins: u64, limit: usize| {
        coins.checked_div(amount.0).map_or(limit, |it| it.min(limit as u64) as usize)
    };
    let affordable_count = count_bonds(available, required_count)
        .max(count_bonds(available.saturating_sub(stake.0), count));
    ensure!(
        affordable_count > 0,
        "{count} channels each need a bond of {amount}, and the coins above the fee reserve hold \
         {available}, with a stake of {stake} still to deposit; send coins to the node's payout \
         address"
    );
    Ok(affordable_count)
}

/// Creates all the roots in one base transaction. A root must be final before any Reject relies
/// on it, because a channel whose root never confirms cannot be used.
pub async fn create_roots(
    guard: &Guard,
    salt: RootSalt,
    roots: Vec<ChannelRoot>,
) -> anyhow::Result<Txid> {
    let has_bonds = roots.iter().any(|root| root.amount != Amount::ZERO);
    let outputs = roots.iter().map(|root| root.build_output(&guard.keys).to_bitcoin());
    let outputs = outputs.chain(has_bonds.then(|| salt.build_marker(&guard.keys)));
    let funded = guard.broadcaster.fund(outputs.collect()).await?;
    let txid = funded.transaction.compute_txid();
    if has_bonds {
        let insert = move |guard: &Guard| {
            Ok(guard.store.insert(BONDED_ROOTS, &txid.to_protocol(), &roots)?)
        };
        let result = run_blocking(guard, insert).await;
        result.inspect_err(|_| guard.broadcaster.release(&funded.transaction))?;
    }
    let broadcast = Broadcast::new(Class::Move, funded.transaction)
        .with_anchor(funded.change_vout, guard.keys.payout);
    guard.broadcaster.submit(vec![broadcast]).await;
    let outcome = guard.broadcaster.wait_for_outcome(txid).await;
    ensure!(matches!(outcome, Outcome::Finalized(_)), "root transaction {txid} was conflicted");
    Ok(txid.to_protocol())
}

/// Returns a spend of each obsolete root. `used_roots` starts as those with a running setup.
/// `start_height` is the tip at which this process caught up, so any forgotten loan is older.
pub fn plan_root_spends(
    guard: &Guard,
    mut used_roots: HashSet<OutPoint>,
    start_height: BaseHeight,
) -> anyhow::Result<Vec<Broadcast>> {
    let (chain, settled) = (ChainView::new(guard), guard.settlement.get_view());
    // Settlement that lags may not know of a false Claim, or of the vaults to cover.
    if chain.height.count_blocks_since(settled.height) > guard.genesis.parameters.select_timeout {
        return Ok(Vec::new());
    }
    let (mut roots, mut covered_claim_roots) = (list_unspent_roots(guard, &chain)?, HashSet::new());
    let pending_channels = guard.channels.list_pending();
    let resumable = pending_channels.iter().filter(|it| !it.channel.is_retired(&guard.genesis));
    used_roots.extend(resumable.map(|it| it.channel.get_root()));
    for held in guard.channels.list_held() {
        let (channel, outpoint) = (&held.channel, held.channel.get_root());
        let Some(root) = ChannelRoot::from_held(&held) else { continue };
        if guard.channels.is_lent(&channel.id) || chain.find_spender(outpoint)?.is_some() {
            roots.remove(&outpoint);
            continue;
        }
        roots.insert(outpoint, root);
        if chain.is_live(channel)? {
            used_roots.insert(outpoint);
            if held.is_playable()
                && guard.channels.is_intact(&channel.id)
                && covers_all_vaults(guard, &held)
            {
                covered_claim_roots.insert(root.claim_root);
            }
        }
    }
    if roots.is_empty() {
        return Ok(Vec::new());
    }

    let (ledger, has_retired) = (&settled.ledger, has_retired(guard));
    let held_roots: HashSet<_> =
        guard.channels.list_held().iter().map(|it| it.channel.get_root()).collect();
    roots.retain(|outpoint, &mut ChannelRoot { claim_root, kind, .. }| {
        let claimant = find_member(ledger, &claim_root);
        // The lost record of a spare may have been that of a loan, whose borrower has yet to challenge.
        let may_be_lent = !held_roots.contains(outpoint)
            && settled.get_first_false_claim(&claim_root).is_some()
            && chain.height < start_height.add_blocks(guard.genesis.parameters.challenge_window);
        let status = RootStatus {
            kind,
            is_in_use: used_roots.contains(outpoint) || may_be_lent,
            has_replacement: covered_claim_roots.contains(&claim_root),
            is_claimant_guilty: settled.get_first_false_claim(&claim_root).is_some(),
            is_held: held_roots.contains(outpoint),
            is_party_retired: has_retired
                || is_released(guard, *outpoint)
                || claimant.is_some_and(|it| is_retired(ledger, &it)),
        };
        status.is_obsolete()
    });
    let recipient = guard.keys.payout.get_output_key();
    let build_spend = |(outpoint, root): (_, ChannelRoot)| {
        build_sweep(outpoint, root.amount, &root.derive_key(&guard.keys), recipient)
    };
    Ok(roots.into_iter().map(build_spend).collect())
}

/// Also deletes each record whose roots are all spent.
fn list_unspent_roots(
    guard: &Guard,
    chain: &ChainView,
) -> anyhow::Result<HashMap<OutPoint, ChannelRoot>> {
    let mut roots = HashMap::new();
    for txid in guard.store.list_keys(BONDED_ROOTS)? {
        // A crash can come between the record and the broadcast.
        if !guard.base.get_confirmation(&txid.to_bitcoin())?.is_some_and(|it| it.is_final) {
            continue;
        }
        let Some(record) = guard.store.get(BONDED_ROOTS, &txid)? else { continue };
        let previous_count = roots.len();
        for (outpoint, root) in (0..).map(|vout| OutPoint { txid, vout }).zip(record) {
            if chain.find_spender(outpoint)?.is_none() {
                roots.insert(outpoint, root);
            }
        }
        if roots.len() == previous_count {
            guard.store.remove(BONDED_ROOTS, &txid)?;
        }
    }
    Ok(roots)
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::{Action, Era, Parameters};

    use super::*;

    #[test]
    fn primary_root_is_closed_only_if_no_vault_can_rely_on_it() {
        let unused = RootStatus {
            kind: ChannelKind::Primary,
            is_in_use: false,
            has_replacement: false,
            is_claimant_guilty: false,
            is_held: true,
            is_party_retired: false,
        };
        let replaced = RootStatus { has_replacement: true, ..unused };
        let retired = RootStatus { is_in_use: true, is_party_retired: true, ..unused };
        for (status, expected) in [
            (unused, [false, true]),
            (replaced, [true, true]),
            (RootStatus { is_in_use: true, ..replaced }, [false, false]),
            (RootStatus { is_claimant_guilty: true, ..replaced }, [false, true]),
            (retired, [true, true]),
            (RootStatus { is_claimant_guilty: true, ..retired }, [false, true]),
            (RootStatus { is_claimant_guilty: true, is_held: false, ..unused }, [false, true]),
            (RootStatus { is_claimant_guilty: true, is_held: false, ..retired }, [true, true]),
        ] {
            let spare = RootStatus { kind: ChannelKind::Spare, ..status };
            assert_eq!([status, spare].map(RootStatus::is_obsolete), expected);
        }
    }

    #[test]
    fn standing_watcher_is_released_after_its_notice_and_not_before_its_bond_has_settled() {
        let mut network = TestNetwork::start(Era::One);
        let (watcher, root_height) = (Actor::User(0), network.state.get_imported_height().next());
        let is_deleted = |network: &TestNetwork| {
            is_record_deleted(&network.state, &watcher.get_address(), root_height)
        };
        assert!(!is_deleted(&network));
        let endpoint = watcher.build_endpoint();
        network.execute_action(watcher, Action::BondWatcher { endpoint }).unwrap();
        network.mine_blocks(10);
        assert!(!is_deleted(&network));
        network.execute_action(watcher, Action::Leave).unwrap();
        network.mine_blocks(2 * network.config.parameters.claim_timeout);
        network.execute_action(watcher, Action::ReleaseStake).unwrap();
        assert!(is_deleted(&network));
    }

    #[test]
    fn former_member_needs_a_bond_while_a_vault_or_a_certificate_can_name_it() {
        let mut network = TestNetwork::from_era(Era::NEWEST, Parameters::default(), 5, 1);
        network.fund_genesis();
        let (leaver, assignee) = (Actor::Operator(0), Actor::Operator(1));
        let is_needed =
            |network: &TestNetwork| needs_bond(&network.state, &leaver.build_member().claim_root);
        let spend_vaults = |network: &mut TestNetwork, outpoints: &[OutPoint]| {
            let spend = network.build_spend(outpoints, Vec::new());
            network.mine_block(vec![spend]);
        };
        assert!(!needs_bond(&network.state, &Actor::Operator(9).build_member().claim_root));
        let vault = network.deposit(assignee, Amount(1_000_000));
        let redeem = Action::Redeem { vault_indexes: vec![vault.index] };
        network.execute_action(assignee, redeem).unwrap();
        let free: Vec<_> = network.state.list_free_vaults().map(|it| it.vault.outpoint).collect();
        spend_vaults(&mut network, &free);

        let (mut emptied, parameters) = (network.clone(), network.config.parameters.clone());
        spend_vaults(&mut emptied, &[vault.outpoint]);
        assert!(is_needed(&emptied));
        emptied.mine_blocks(parameters.certificate_lifetime);
        assert!(!is_needed(&emptied));

        network.mine_blocks(network.config.rules.get_assignment_timeout(&parameters).unwrap());
        assert!(is_needed(&network));
        spend_vaults(&mut network, &[vault.outpoint]);
        assert!(!is_needed(&network));
    }
}
