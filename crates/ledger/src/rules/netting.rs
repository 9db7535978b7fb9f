//! Deferred transfers that fund each other, such as a payment and its refund.
//!
//! After an exit has taken the funds that started such a cycle, no order executes it. So its
//! transfers execute together: all credits, and then all debits. Rounds first drop each overdrawn
//! sender's last transfers, until nobody is overdrawn.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use tovana_protocol::{Action, Address, Amount, Digest, Payment, PaymentIdentity, SignedAction};
use tovana_state::Store;

use crate::{EntryKind, FEE_ACCOUNT, Host, Ledger, Queries, get_account_key};

/// A round only reads, so this many of its transfers cost one due task.
const TRANSFERS_PER_TASK: usize = 4;

struct Transfer<'a> {
    index: u64,
    signed: &'a SignedAction,
    recipient: Address,
    amount: Amount,
    /// For the recipient's account, which exists since the transfer was deferred.
    record_fee: Amount,
    /// Depends on which earlier transfers execute, because the first of a key creates its record.
    fee: Amount,
    link: Option<ChainLink>,
}

/// An idempotency key, and the end of its hash chain before and after a payment.
#[derive(Clone, Copy)]
struct ChainLink {
    key: Digest,
    previous: Digest,
    next: Digest,
}

impl<'a> Transfer<'a> {
    /// Returns `None` for a withdrawal, and for a transfer that fails in every state.
    fn new(index: u64, signed: &'a SignedAction, record_fee: Amount) -> Option<Self> {
        let (recipient, amount) = signed.action.get_transfer()?;
        let link = match &signed.action {
            Action::Pay(it) if matches!(it.identity, PaymentIdentity::Locked { .. }) => {
                return None;
            }
            Action::Pay(payment) => ChainLink::new(payment),
            _ => None,
        };
        let transfer =
            Self { index, signed, recipient, amount, record_fee, fee: Amount::ZERO, link };
        (amount != Amount::ZERO).then_some(transfer)
    }

    fn compute_debit(&self) -> i128 {
        i128::from(self.amount.0) + i128::from(self.fee.0)
    }
}

impl ChainLink {
    fn new(payment: &Payment) -> Option<Self> {
        let (key, previous) = payment.identity.get_chain_link()?;
        Some(Self { key, previous, next: payment.compute_chain_digest() })
    }
}

impl<S: Store, H: Host> Ledger<'_, S, H> {
    /// Executes the transfers among the deferred `payments` that together overdraw no account.
    /// Each has its index and its `record_fee`. Returns their indexes, and the cost in due tasks.
    pub(super) fn net_transfers(
        &mut self,
        payments: &[(u64, SignedAction, Amount)],
    ) -> (Vec<u64>, u32) {
        let mut transfers: Vec<_> = payments
            .iter()
            .filter_map(|(index, signed, fee)| Transfer::new(*index, signed, *fee))
            .collect();
        let mut checked_count = 0;
        loop {
            checked_count += transfers.len();
            let mut balances = self.compute_net_balances(&mut transfers);
            let transfer_count = transfers.len();
            for position in (0..transfer_count).rev() {
                let balance = balances.entry(transfers[position].signed.sender).or_default();
                if *balance < 0 {
                    *balance += transfers.remove(position).compute_debit();
                }
            }
            if transfers.len() == transfer_count {
                break;
            }
        }
        for transfer in &transfers {
            self.add_balance(&transfer.recipient, transfer.amount, EntryKind::Transfer);
        }
        for &Transfer { signed, amount, fee, link, .. } in &transfers {
            let SignedAction { ref sender, nonce, .. } = *signed;
            let account = (get_account_key(sender), self.store.get_account(sender));
            self.debit_transfer(sender, account, amount, fee).expect("no net balance is negative");
            self.add_balance(&FEE_ACCOUNT, fee, EntryKind::Fees);
            if let Some(link) = link {
                self.record_key((*sender, link.key), nonce, link.next);
            }
        }
        let indexes = transfers.iter().map(|transfer| transfer.index).collect();
        (indexes, checked_count.div_ceil(TRANSFERS_PER_TASK) as u32)
    }

    /// Returns each party's balance after `transfers`, and sets their fees. Removes those that do
    /// not continue their key's hash chain, or whose credit would overflow before the debits.
    fn compute_net_balances(&self, transfers: &mut Vec<Transfer>) -> BTreeMap<Address, i128> {
        let fees = self.config.rules.get_fees();
        let (mut balances, mut chain_ends) = (BTreeMap::new(), BTreeMap::new());
        let mut gross_total = self.store.get_totals().balances;
        transfers.retain_mut(|transfer| {
            let Transfer { signed: &SignedAction { sender, .. }, recipient, amount, .. } =
                *transfer;
            let Some(next_total) = gross_total.checked_add(amount) else { return false };
            transfer.fee = fees.transfer_fee.saturating_add(transfer.record_fee);
            if let Some(ChainLink { key, previous, next }) = transfer.link {
                let end = (chain_ends.get(&(sender, key)).copied())
                    .or_else(|| Some(self.store.get_payment_record(sender, key)?.chain_digest));
                if end.unwrap_or(Digest::ZERO) != previous {
                    return false;
                }
                chain_ends.insert((sender, key), next);
                if end.is_none() {
                    transfer.fee = transfer.fee.saturating_add(fees.record_fee);
                }
            }
            gross_total = next_total;
            for (party, change) in
                [(sender, -transfer.compute_debit()), (recipient, amount.0.into())]
            {
                let read_balance = || i128::from(self.store.get_account(&party).balance.0);
                *balances.entry(party).or_insert_with(read_balance) += change;
            }
            true
        });
        balances
    }
}
