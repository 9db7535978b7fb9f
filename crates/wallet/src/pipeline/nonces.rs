//! The nonces that one engine has reserved, and the part of the balance that they will spend.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tovana_protocol::Amount;

use crate::AccountView;

#[derive(Default)]
pub(super) struct Nonces {
    /// The nonce after the highest one that is known to be used.
    used_end: u64,
    /// By first nonce.
    in_flight: BTreeMap<u64, Reservation>,
    /// The free nonces below the last reservation. Each blocks every reservation above it.
    gaps: BTreeSet<u64>,
    reservation_count: u64,
    /// The newest read of the account, and its time.
    account: Option<(AccountView, Duration)>,
    /// By nonce: the least debit of each reserved or executed action that `account` lacks.
    debits: BTreeMap<u64, Amount>,
    debit_total: u128,
    /// Whether two reservations have overlapped since the last time that there was none.
    has_overlap: bool,
    /// The value of `has_overlap` at that time.
    had_overlap: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Reservation {
    pub nonces: Range<u64>,
    /// After an eviction, another reservation may have the same nonces.
    number: u64,
}

/// Whether a reservation may keep its nonces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    Valid,
    /// The reservation is among the last ones, and would fill a nonce gap if it were made again.
    Behind,
    Evicted,
}

impl Nonces {
    /// Reserves one nonce for each of `debits`. A single action takes the first gap. Several need
    /// consecutive nonces, so they evict the reservations behind that gap.
    pub fn reserve(&mut self, min_nonce: u64, debits: &[Amount]) -> Reservation {
        let min_nonce = min_nonce.max(self.used_end);
        self.gaps = self.gaps.split_off(&min_nonce);
        if self.account.is_none() {
            self.remove_debits(0..min_nonce);
        }
        let first_nonce = match self.gaps.pop_first() {
            Some(gap) if debits.len() == 1 => gap,
            Some(gap) => {
                self.in_flight.split_off(&gap);
                self.gaps.clear();
                self.remove_debits(gap..u64::MAX);
                gap
            }
            None => min_nonce.max(self.get_reserved_end()),
        };
        let nonces = first_nonce..first_nonce.saturating_add(debits.len() as u64);
        self.remove_debits(nonces.clone());
        self.debits.extend(nonces.clone().zip(debits.iter().copied()));
        self.debit_total += sum_amounts(&debits[..nonces.clone().count()]);
        self.has_overlap |= !self.in_flight.is_empty();
        self.reservation_count += 1;
        let reservation = Reservation { nonces, number: self.reservation_count };
        self.in_flight.insert(first_nonce, reservation.clone());
        reservation
    }

    /// Ends `reservation`. Its nonces from `first_free` on become gaps.
    pub fn release(&mut self, reservation: &Reservation, first_free: u64) {
        let Range { start, end } = reservation.nonces;
        if self.in_flight.get(&start) != Some(reservation) {
            return;
        }
        self.in_flight.remove(&start);
        self.remove_debits(start.max(self.used_end)..end);
        self.gaps.extend(first_free.max(self.used_end)..end);
        self.gaps.split_off(&self.get_reserved_end());
        if self.in_flight.is_empty() {
            self.had_overlap = std::mem::take(&mut self.has_overlap);
        }
    }

    pub fn get_standing(&self, reservation: &Reservation) -> Standing {
        let Range { start, end } = reservation.nonces;
        let compact_end = self.get_reserved_end().saturating_sub(self.gaps.len() as u64);
        match self.gaps.first() {
            _ if self.in_flight.get(&start) != Some(reservation) => Standing::Evicted,
            Some(&gap) if gap < start && end > compact_end => Standing::Behind,
            _ => Standing::Valid,
        }
    }

    /// Records that every nonce below `end` is used.
    pub fn mark_used(&mut self, end: u64) {
        self.used_end = self.used_end.max(end);
        self.gaps = self.gaps.split_off(&self.used_end);
    }

    /// The ledger may have lost its last blocks, so only the next read of the account counts.
    pub fn forget_ledger(&mut self) {
        (self.used_end, self.account) = (0, None);
    }

    /// Ignores an `account` that is older than the known one.
    pub fn update_account(&mut self, account: AccountView, time: Duration) {
        if self.account.is_none_or(|(known, _)| known.nonce <= account.nonce) {
            self.account = Some((account, time));
            self.remove_debits(0..account.nonce);
            self.mark_used(account.nonce);
        }
    }

    /// Returns the account less the reserved debits, and the time at which it was read.
    pub fn get_available(&self) -> Option<(AccountView, Duration)> {
        let (account, time) = self.account?;
        let debit = Amount(self.debit_total.try_into().unwrap_or(u64::MAX));
        let balance = account.balance.saturating_sub(debit);
        Some((AccountView { balance, min_balance: balance, ..account }, time))
    }

    /// Whether payments overlap, or did so until the last one ended.
    pub fn is_busy(&self) -> bool {
        !self.in_flight.is_empty() || self.had_overlap
    }

    fn get_reserved_end(&self) -> u64 {
        self.in_flight.last_key_value().map_or(0, |(_, reservation)| reservation.nonces.end)
    }

    fn remove_debits(&mut self, nonces: Range<u64>) {
        if !nonces.is_empty() {
            let removed = self.debits.extract_if(nonces, |_, _| true);
            self.debit_total -= removed.map(|(_, debit)| u128::from(debit.0)).sum::<u128>();
        }
    }
}

pub(super) fn sum_amounts(amounts: &[Amount]) -> u128 {
    amounts.iter().map(|amount| u128::from(amount.0)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reserve_singles(nonces: &mut Nonces, count: usize) -> Vec<Reservation> {
        (0..count).map(|_| nonces.reserve(0, &[Amount(10)])).collect()
    }

    fn list_standings(nonces: &Nonces, reservations: &[Reservation]) -> Vec<Standing> {
        reservations.iter().map(|reservation| nonces.get_standing(reservation)).collect()
    }

    #[test]
    fn gap_moves_only_the_last_reservation_unless_a_new_one_fills_it() {
        use Standing::{Behind, Valid};
        let mut nonces = Nonces::default();
        let reservations = reserve_singles(&mut nonces, 4);
        nonces.release(&reservations[1], 1);
        assert_eq!(list_standings(&nonces, &reservations[2..]), [Valid, Behind]);
        assert_eq!(nonces.reserve(0, &[Amount(1)]).nonces, 1..2);
        assert_eq!(list_standings(&nonces, &reservations[2..]), [Valid, Valid]);
    }

    #[test]
    fn several_actions_evict_the_reservations_behind_a_gap() {
        let mut nonces = Nonces::default();
        let reservations = reserve_singles(&mut nonces, 3);
        nonces.release(&reservations[1], 1);
        let batch = nonces.reserve(0, &[Amount(1); 3]);
        assert_eq!(batch.nonces, 1..4);
        assert_eq!(nonces.get_standing(&reservations[2]), Standing::Evicted);
        nonces.release(&reservations[2], 2);
        assert_eq!(nonces.reserve(0, &[Amount(1)]).nonces, 4..5);
    }

    #[test]
    fn each_debit_counts_once_until_a_read_includes_it() {
        let build_account = |balance, nonce| AccountView {
            is_proved: false,
            balance: Amount(balance),
            min_balance: Amount(balance),
            nonce,
        };
        let get_balance = |nonces: &Nonces| nonces.get_available().unwrap().0.balance.0;
        let mut nonces = Nonces::default();
        nonces.update_account(build_account(100, 0), Duration::ZERO);
        let reservations = reserve_singles(&mut nonces, 3);
        nonces.mark_used(1);
        nonces.release(&reservations[0], 1);
        nonces.release(&reservations[2], 2);
        assert_eq!(get_balance(&nonces), 80);
        nonces.update_account(build_account(90, 1), Duration::ZERO);
        nonces.update_account(build_account(100, 0), Duration::ZERO);
        assert_eq!(get_balance(&nonces), 80);
    }
}
