//! The signed transactions of several claims or a Release, with the claim tree branches that they share.

use std::collections::HashSet;

use anyhow::Context as _;
use bitcoin::{Transaction, Txid};
use tovana_bridge::{compute_claim_txid, sign_branch, sign_claim, sign_paddings, sign_repay};
use tovana_broadcaster::{Broadcast, Class};
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_protocol::graph::padding::PADDING_COUNT;
use tovana_protocol::graph::{
    CLAIM_ANCHOR_VOUT, FAN_OUT_ANCHOR_VOUT, FAN_OUT_ARITY, padding, repay,
};
use tovana_protocol::{Amount, Member, Vault, VaultIndex};

use crate::Guard;

/// Each transaction before a Repay costs at most this fraction of its vault. That is three times the
/// rate up to which a vault is redeemed.
const CLAIM_FEE_DIVISOR: u64 = 2;

pub struct ClaimBatch<'a> {
    guard: &'a Guard,
    member: &'a Member,
    branch_indexes: HashSet<u32>,
    broadcasts: Vec<Broadcast>,
}

impl<'a> ClaimBatch<'a> {
    /// `member` is this node.
    pub fn new(guard: &'a Guard, member: &'a Member) -> Self {
        Self { guard, member, branch_indexes: HashSet::new(), broadcasts: Vec::new() }
    }

    /// Returns the vault's Repay, or adds nothing if this node does not have its graph.
    pub fn add_claim(&mut self, vault: &Vault) -> anyhow::Result<Option<Transaction>> {
        let Self { guard, member, .. } = *self;
        let Some(signature) = guard.graphs.get_repay_signature(&member.address, vault.index)?
        else {
            return Ok(None);
        };
        let key = guard.keys.claim;
        let describe = || format!("vault index {} is outside the claim tree", vault.index);
        let first_index = self.broadcasts.len();
        self.add_chain(vault.index, PADDING_COUNT).with_context(describe)?;
        self.cap_fees(first_index, Amount(vault.amount.0 / CLAIM_FEE_DIVISOR));
        let terms = guard.genesis.get_claim_terms();
        let repay = sign_repay(vault, member, terms, &signature, &key).with_context(describe)?;
        // Above the Claims, so that they cannot use up the fees that bring the capital back.
        self.broadcasts.push(wrap_repay(Class::Exit, repay.clone(), vault.amount));
        Ok(Some(repay))
    }

    /// Adds a Claim without its Repay, and from era 3 on its first `padding_count` Paddings.
    /// Returns `None` if `index` is outside the claim tree.
    pub fn add_chain(&mut self, index: VaultIndex, padding_count: u8) -> Option<()> {
        let (tree, key) = (self.member.get_claim_tree(), self.guard.keys.claim);
        self.add_branch(index, Class::Routine).ok()?;
        let claim = Broadcast::new(Class::Routine, sign_claim(&tree, index, &key)?);
        if !self.guard.genesis.get_claim_terms().is_padded {
            self.broadcasts.push(claim.with_anchor(CLAIM_ANCHOR_VOUT, key));
            return Some(());
        }
        // A fee child of the Claim would conflict with the first Padding, so the Padding's fee
        // child pays for both transactions.
        self.broadcasts.push(claim);
        let paddings = sign_paddings(compute_claim_txid(&tree, index)?, &key);
        self.broadcasts.extend(paddings.take(padding_count.into()).map(|transaction| {
            Broadcast::new(Class::Routine, transaction).with_anchor(padding::ANCHOR_VOUT, key)
        }));
        Some(())
    }

    /// `release` is signed, and spends the vaults of `vault_indexes`.
    pub(super) fn add_release(
        &mut self,
        release: Transaction,
        vault_indexes: &[VaultIndex],
    ) -> anyhow::Result<Txid> {
        let (first_index, amount) = (self.broadcasts.len(), sum_outputs(&release));
        vault_indexes.iter().try_for_each(|index| self.add_branch(*index, Class::Exit))?;
        let (txid, anchor_vout) = (release.compute_txid(), vault_indexes.len() as u32);
        let broadcast = Broadcast::new(Class::Exit, release);
        self.broadcasts.push(broadcast.with_anchor(anchor_vout, self.guard.keys.claim));
        self.cap_fees(first_index, amount);
        Ok(txid)
    }

    /// A branch may have the cap of a smaller vault, because a package also pays for its ancestors.
    fn cap_fees(&mut self, first_index: usize, fee_cap: Amount) {
        for broadcast in &mut self.broadcasts[first_index..] {
            broadcast.fee_cap = Some(fee_cap.to_bitcoin());
        }
    }

    fn add_branch(&mut self, index: VaultIndex, class: Class) -> anyhow::Result<()> {
        if self.branch_indexes.insert(index.0 / FAN_OUT_ARITY) {
            let key = self.guard.keys.claim;
            let nodes = sign_branch(&self.member.get_claim_tree(), index, &key)
                .with_context(|| format!("vault index {index} is outside the claim tree"))?;
            let wrap_node =
                |node| Broadcast::new(class, node).with_anchor(FAN_OUT_ANCHOR_VOUT, key);
            self.broadcasts.extend(nodes.map(wrap_node));
        }
        Ok(())
    }

    pub fn into_broadcasts(self) -> Vec<Broadcast> {
        self.broadcasts
    }
}

pub(super) fn sum_outputs(transaction: &Transaction) -> Amount {
    let amounts = transaction.output.iter().map(|output| output.value.to_protocol());
    amounts.fold(Amount::ZERO, Amount::saturating_add)
}

pub(super) fn wrap_repay(class: Class, repay: Transaction, fee_cap: Amount) -> Broadcast {
    Broadcast::new(class, repay)
        .with_open_anchor(repay::ANCHOR_VOUT)
        .with_fee_cap(fee_cap.to_bitcoin())
}
