//! P3: a vault is released once, in full, and only to a claimant that redeemed it.

use std::collections::{HashMap, HashSet};

use bitcoin::{OutPoint, Txid};
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_protocol::base::{self, MAX_BLOCK_TRANSACTIONS, Tag};
use tovana_protocol::graph::padding::iterate_paddings;
use tovana_protocol::graph::{CLAIM_CONNECTOR_VOUT, ClaimTerms};
use tovana_protocol::{Amount, BaseHeight, Genesis, VaultIndex};

use super::base_rules::sum_values;
use super::{AuditedRun, Chain, ChainTransaction, Report};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClaimOutcome {
    Open,
    Repaid {
        txid: Txid,
    },
    /// The claim connector was spent by a Reject, or by the claimant giving up.
    Defeated {
        txid: Txid,
        height: BaseHeight,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub txid: Txid,
    pub height: BaseHeight,
    pub claim_root: base::OutPoint,
    pub vault_index: VaultIndex,
    /// The height of its last Padding, if it has all of them.
    pub completion_height: Option<BaseHeight>,
    pub outcome: ClaimOutcome,
}

impl Claim {
    /// Returns the first height at which its Repay is valid, or `None` if its timeout has not
    /// started. For an earlier era's vault, that is the earliest that any era allows.
    pub fn find_repay_height(&self, genesis: &Genesis) -> Option<BaseHeight> {
        let find_height = |terms: ClaimTerms| {
            let start_height = if terms.is_padded { self.completion_height? } else { self.height };
            Some(start_height.add_blocks(terms.timeout))
        };
        let is_old = self.vault_index < genesis.get_first_vault_index();
        let original_height = is_old.then(|| find_height(genesis.to_original().get_claim_terms()));
        find_height(genesis.get_claim_terms()).into_iter().chain(original_height.flatten()).min()
    }
}

/// One vault of a Repay or a Release.
pub struct VaultPayment {
    pub vault: OutPoint,
    pub height: BaseHeight,
    /// These two describe the output at the index of the vault's input.
    pub payee: Option<base::OutputKey>,
    pub amount: Amount,
    pub is_release: bool,
}

/// The vaults of the history's deposits.
type VaultOutpoints = HashMap<VaultIndex, Vec<OutPoint>>;

struct VaultOutput {
    amount: Amount,
    height: BaseHeight,
}

pub fn list_claims(chain: &Chain) -> Vec<Claim> {
    let vaults = list_vaults(chain);
    let build_claim =
        |entry @ &ChainTransaction { txid, height, ref tag, .. }: &ChainTransaction| {
            let &Some(Tag::Claim { claim_root, vault_index }) = tag else { return None };
            let outcome = match chain.get_spender(&OutPoint::new(txid, CLAIM_CONNECTOR_VOUT)) {
                None => ClaimOutcome::Open,
                Some(spender)
                    if spender
                        .transaction
                        .input
                        .iter()
                        .any(|input| vaults.contains_key(&input.previous_output)) =>
                {
                    ClaimOutcome::Repaid { txid: spender.txid }
                }
                Some(spender) => {
                    ClaimOutcome::Defeated { txid: spender.txid, height: spender.height }
                }
            };
            let completion_height = find_completion_height(chain, entry);
            Some(Claim { txid, height, claim_root, vault_index, completion_height, outcome })
        };
    chain.list_transactions().iter().filter_map(build_claim).collect()
}

fn find_completion_height(chain: &Chain, claim: &ChainTransaction) -> Option<BaseHeight> {
    let claim_key = claim.transaction.output.first()?.to_protocol().get_key()?;
    iterate_paddings(claim.txid.to_protocol(), claim_key).try_fold(claim.height, |_, (txid, _)| {
        Some(chain.get_transaction(&txid.to_bitcoin())?.height)
    })
}

/// In chain order.
pub fn list_vault_payments(chain: &Chain) -> Vec<VaultPayment> {
    let (vaults, mut payments) = (list_vaults(chain), Vec::new());
    for entry in chain.list_transactions().iter().filter(|entry| entry.tag.is_none()) {
        let outpoints = entry.transaction.input.iter().map(|input| input.previous_output);
        let mut parents = outpoints.clone().filter_map(|it| chain.get_transaction(&it.txid));
        let is_release = !parents.any(|parent| matches!(parent.tag, Some(Tag::Claim { .. })));
        let pairs = outpoints.zip(&entry.transaction.output);
        payments.extend(pairs.filter(|(it, _)| vaults.contains_key(it)).map(|(vault, output)| {
            let (height, output) = (entry.height, output.to_protocol());
            VaultPayment {
                vault,
                height,
                payee: output.get_key(),
                amount: output.amount,
                is_release,
            }
        }));
    }
    payments
}

/// Returns the false claims.
pub(super) fn check_claims(
    run: &AuditedRun,
    vault_indexes: &HashSet<VaultIndex>,
    true_txids: &HashSet<Txid>,
    report: &mut Report,
) -> Vec<Claim> {
    let (true_claims, false_claims): (Vec<Claim>, Vec<Claim>) =
        list_claims(run.chain).iter().partition(|claim| true_txids.contains(&claim.txid));
    let is_repaid = |claim: &&Claim| matches!(claim.outcome, ClaimOutcome::Repaid { .. });
    report.true_claim_count = Some(true_claims.len());
    report.true_claims_repaid = Some(true_claims.iter().filter(is_repaid).count());
    let genesis = &run.network.genesis;
    let mut vault_outpoints = VaultOutpoints::new();
    for vault in run.evidence.deposits.iter().flat_map(|deposit| &deposit.vaults) {
        vault_outpoints.entry(vault.index).or_default().push(vault.outpoint.to_bitcoin());
    }
    // A Claim on an index with no vault, or with one that was spent before the Claim's timeout, can
    // release nothing, so it needs no Reject. That of an honest member still counts, because it
    // costs the member's stake.
    let members = run.ledger.members.iter();
    let honest_members = members.filter(|it| !run.ledger.faulty_members.contains(&it.address));
    let honest_roots: HashSet<_> = honest_members.map(|member| member.claim_root).collect();
    let (vaultless, others): (Vec<Claim>, Vec<Claim>) = false_claims.iter().partition(|claim| {
        claim.outcome == ClaimOutcome::Open
            && !has_exposed_vault(
                run.chain,
                claim,
                claim.find_repay_height(genesis),
                vault_indexes,
                &vault_outpoints,
            )
            && !honest_roots.contains(&claim.claim_root)
    });
    report.add_measurement("vaultless_claim_count", vaultless.len());
    measure_false_claims(run.chain, &others, genesis, report);
    false_claims
}

/// Whether a Repay of `claim` could spend a vault from `repay_height` on. A registered
/// index that is missing from `vault_outpoints` counts as unspent. Other checks validate the spend.
fn has_exposed_vault(
    chain: &Chain,
    claim: &Claim,
    repay_height: Option<BaseHeight>,
    vault_indexes: &HashSet<VaultIndex>,
    vault_outpoints: &VaultOutpoints,
) -> bool {
    let is_late = |height| repay_height.is_some_and(|repay_height| height >= repay_height);
    let is_exposed = |vault| chain.get_spender(vault).is_none_or(|it| is_late(it.height));
    vault_indexes.contains(&claim.vault_index)
        && vault_outpoints.get(&claim.vault_index).is_none_or(|it| it.iter().any(is_exposed))
}

/// Every output that the tag of a deposit or a sweep marks as a vault.
fn list_vaults(chain: &Chain) -> HashMap<OutPoint, VaultOutput> {
    let mut vaults = HashMap::new();
    for ChainTransaction { txid, height, transaction, tag } in chain.list_transactions() {
        let Some(Tag::Deposit { vault_count, .. } | Tag::Sweep { vault_count, .. }) = tag else {
            continue;
        };
        for (vout, output) in (0..u32::from(*vault_count)).zip(&transaction.output) {
            let vault = VaultOutput { amount: Amount(output.value.to_sat()), height: *height };
            vaults.insert(OutPoint::new(*txid, vout), vault);
        }
    }
    vaults
}

/// Whether `entry` spends a commit's connector, and moves the whole value of its inputs into vaults.
fn is_complete_sweep(chain: &Chain, entry: &ChainTransaction) -> bool {
    let Some(Tag::Sweep { vault_count, .. }) = entry.tag else { return false };
    let bitcoin::Transaction { input, output, .. } = &entry.transaction;
    let parent = input.first().and_then(|it| chain.get_transaction(&it.previous_output.txid));
    parent.is_some_and(|parent| matches!(parent.tag, Some(Tag::Commit(_))))
        && chain.compute_fee(&entry.transaction) == Amount::ZERO
        && output.get(vault_count.into()..).is_some_and(|others| sum_values(others) == 0)
}

pub(super) fn check_vault_spends(run: &AuditedRun, report: &mut Report) {
    let (chain, genesis) = (run.chain, &run.network.genesis);
    let claims: HashMap<_, _> =
        list_claims(chain).into_iter().map(|claim| (claim.txid, claim)).collect();
    // The replay checks the payee of a Release.
    let releases: HashSet<_> = (list_vault_payments(chain).into_iter())
        .filter(|payment| payment.is_release && run.network.genesis.era_2.is_some())
        .map(|payment| (payment.vault, payment.amount))
        .collect();
    for (outpoint, vault) in &list_vaults(chain) {
        if releases.contains(&(*outpoint, vault.amount)) {
            continue;
        }
        let Some(ChainTransaction { txid, height, transaction, .. }) =
            chain.get_spender(outpoint).filter(|spender| !is_complete_sweep(chain, spender))
        else {
            continue;
        };
        let claim =
            transaction.input.iter().find_map(|input| claims.get(&input.previous_output.txid));
        let repay_height = claim.and_then(|claim| claim.find_repay_height(genesis));
        report.require(
            repay_height.is_some_and(|repay_height| *height >= repay_height),
            format_args!(
                "P3: {txid} spends vault {outpoint} without a Claim whose timeout has ended"
            ),
        );
        let released = sum_values(&transaction.output);
        report.require(
            released == u128::from(vault.amount.0),
            format_args!(
                "P3: {txid} releases {released} from vault {outpoint}, which locked {}",
                vault.amount
            ),
        );
    }
}

/// What the side ledger owes equals the base ledger's unspent vaults, at the imported height.
pub(super) fn check_solvency(&AuditedRun { chain, ledger, .. }: &AuditedRun, report: &mut Report) {
    let (totals, base_height) = (&ledger.totals, &ledger.totals.base_height);
    let locked: u128 = (list_vaults(chain).iter())
        .filter(|(_, vault)| vault.height <= *base_height)
        .filter(|(outpoint, _)| {
            chain.get_spender(outpoint).is_none_or(|spender| spender.height > *base_height)
        })
        .map(|(_, vault)| u128::from(vault.amount.0))
        .sum();
    let terms = [
        totals.balances,
        totals.stakes,
        totals.reserve,
        totals.pending_withdrawals,
        totals.assigned_vaults,
    ];
    let owed: u128 = terms.iter().map(|term| u128::from(term.0)).sum();
    report.require(
        owed == locked,
        format_args!(
            "P3: at base height {base_height} the side ledger owes {owed}, but vaults hold {locked}"
        ),
    );
}

fn measure_false_claims(chain: &Chain, claims: &[Claim], genesis: &Genesis, report: &mut Report) {
    let mut defeat_heights = Vec::new();
    for claim @ Claim { txid, outcome, .. } in claims {
        match outcome {
            ClaimOutcome::Defeated { height, .. } => defeat_heights.push(*height),
            ClaimOutcome::Repaid { .. } => {
                report.add_violation(format!("P3: false claim {txid} was repaid"))
            }
            // One whose timeout has not started must be rejected too, within that of era 2.
            ClaimOutcome::Open => report.require(
                chain.get_tip_height()
                    < claim
                        .find_repay_height(genesis)
                        .unwrap_or(claim.height.add_blocks(genesis.parameters.claim_timeout)),
                format_args!("P3: false claim {txid} outlived its timeout"),
            ),
        }
    }
    report.false_claim_count = Some(claims.len());
    report.false_claims_defeated = Some(defeat_heights.len());
    if let (Some(first), Some(last)) = (claims.first(), defeat_heights.iter().max()) {
        let heights = (first.height.0..=last.0).map(BaseHeight);
        let full_count = heights
            .filter(|height| chain.count_transactions(*height) == MAX_BLOCK_TRANSACTIONS)
            .count();
        report.full_block_fraction =
            Some(full_count as f64 / f64::from(last.next().count_blocks_since(first.height)));
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash as _;
    use bitcoin::{Transaction, TxIn, absolute, transaction};

    use super::*;

    #[test]
    fn vault_is_exposed_unless_it_was_spent_before_the_claim_timeout() {
        let (txid, vault_index) = (Txid::all_zeros(), VaultIndex(73));
        let repay_height = Some(BaseHeight(1_090));
        let claim = Claim {
            txid,
            height: BaseHeight(90),
            claim_root: OutPoint::null().to_protocol(),
            vault_index,
            completion_height: None,
            outcome: ClaimOutcome::Open,
        };
        let (spent, unspent) = (OutPoint::new(txid, 0), OutPoint::new(txid, 1));
        for (spend_height, outpoints, expected) in [
            (309, Some(vec![spent]), false),
            (1_089, Some(vec![spent]), false),
            (1_090, Some(vec![spent]), true),
            (309, Some(vec![unspent]), true),
            (309, Some(vec![spent, unspent]), true),
            (309, None, true),
        ] {
            let spender = Transaction {
                version: transaction::Version::TWO,
                lock_time: absolute::LockTime::ZERO,
                input: vec![TxIn { previous_output: spent, ..TxIn::default() }],
                output: Vec::new(),
            };
            let mut chain = Chain::default();
            chain.append_transaction(BaseHeight(spend_height), spender);
            let indexes = HashSet::from([vault_index]);
            let outpoints = VaultOutpoints::from_iter(outpoints.map(|it| (vault_index, it)));
            assert_eq!(
                has_exposed_vault(&chain, &claim, repay_height, &indexes, &outpoints),
                expected,
                "spend_height {spend_height}, outpoints {outpoints:?}"
            );
        }
    }
}
