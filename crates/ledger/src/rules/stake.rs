//! Stakes: slashing, charges and release.
//!
//! A member can cause its own stake to be charged, for example by challenging an accomplice. So
//! charges stop at a floor, and a false claim always has that much to forfeit.

use alloc::vec::Vec;

use tovana_protocol::{Address, Amount, BaseHeight, Parameters};
use tovana_state::Store;

use crate::era::StakeLevels;
use crate::storage::{MEMBERS, SEATS, TOTALS};
use crate::{
    Config, EntryKind, Event, Host, Ledger, LedgerError, MemberRecord, MemberStatus, Pool, Queries,
    VaultRecord,
};

impl MemberRecord {
    /// Returns what [`Action::ReleaseStake`](tovana_protocol::Action::ReleaseStake) would release
    /// at the imported height `height`, or why it would fail.
    pub fn get_releasable_stake(
        &self,
        config: &Config,
        height: BaseHeight,
    ) -> Result<Amount, LedgerError> {
        let MemberStatus::Left { height: left_height } = self.status else {
            return Err(LedgerError::WrongStatus(self.status));
        };
        check_release_delay(&config.parameters, left_height, height)?;
        // With a timeout, the leaver's own assignments count only as live vaults.
        let timeout = config.rules.get_assignment_timeout(&config.parameters);
        if self.assignment_count > 0 && timeout.is_none() {
            return Err(LedgerError::ClaimsUnresolved(self.assignment_count));
        }
        let retained = match self.live_signer_set_count {
            0 => Amount::ZERO,
            _ => self.get_stake_levels(config).retained.min(self.stake),
        };
        match self.stake.saturating_sub(retained) {
            Amount::ZERO => Err(LedgerError::NothingToRelease { retained }),
            amount => Ok(amount),
        }
    }

    fn get_stake_levels(&self, config: &Config) -> StakeLevels {
        config.rules.get_stake_levels(config.parameters.get_stake(self.member.role))
    }
}

/// A vault that the leaver signed can be registered until `certificate_lifetime` after it left.
pub(super) fn check_release_delay(
    parameters: &Parameters,
    left_height: BaseHeight,
    height: BaseHeight,
) -> Result<(), LedgerError> {
    let release_height = left_height.add_blocks(parameters.certificate_lifetime);
    (height >= release_height).then_some(()).ok_or(LedgerError::StakeLocked { release_height })
}

impl<S: Store, H: Host> Ledger<'_, S, H> {
    pub(crate) fn release_stake(&mut self, address: Address) -> Result<(), LedgerError> {
        let amount = if let Some(mut record) = self.store.get_member(&address) {
            let height = self.store.get_imported_height();
            let amount = record.get_releasable_stake(self.config, height)?;
            record.stake = record.stake.saturating_sub(amount);
            MEMBERS.set(self.store, &address, &record);
            amount
        } else {
            self.remove_standing_watcher(&address)?
        };
        self.credit_account(&address, amount, Pool::Stakes, EntryKind::Stake);
        self.host.emit_event(Event::StakeReleased { address, amount });
        Ok(())
    }

    /// Forfeits the whole stake and the seat of each member.
    pub(crate) fn slash_members(&mut self, addresses: &[Address]) {
        let (mut seats, mut totals) = (SEATS.get(self.store), TOTALS.get(self.store));
        let was_funded = totals.is_funded();
        for &address in addresses {
            let record = self.store.get_member(&address);
            let Some(mut record) = record.filter(|it| it.status != MemberStatus::Slashed) else {
                continue;
            };
            let amount = core::mem::take(&mut record.stake);
            let unfunded_stake = core::mem::take(&mut record.unfunded_stake);
            record.reward_budget =
                amount.saturating_sub(record.get_stake_levels(self.config).burned);
            totals.move_funds(Pool::Stakes, Pool::Reserve, amount);
            totals.unfunded_stakes = totals.unfunded_stakes.saturating_sub(unfunded_stake);
            seats.remove(&address);
            self.host.emit_event(Event::MemberSlashed { address, amount });
            self.set_member_status(record, MemberStatus::Slashed);
        }
        SEATS.set(self.store, &seats);
        TOTALS.set(self.store, &totals);
        if !was_funded && totals.is_funded() {
            self.host.emit_event(Event::LedgerOpened);
        }
    }

    /// Charges the seated operators equally, and returns what they could pay.
    pub(crate) fn pay_premium(&mut self, payer: &Address, premium: Amount) -> Amount {
        if premium == Amount::ZERO {
            return premium;
        }
        let seats = SEATS.get(self.store);
        self.pay_from_stakes(payer, premium, &seats.operators, Self::take_unretained_stake)
    }

    /// Charges the vault's departed signers equally, and returns what they could pay.
    pub(crate) fn pay_rollover_fee(&mut self, claimant: &Address, record: &VaultRecord) -> Amount {
        let leavers: Vec<_> = (self.store.get_signers(&record.signer_set).into_iter())
            .filter_map(|signer| self.store.get_member(&signer))
            .filter(|record| matches!(record.status, MemberStatus::Left { .. }))
            .map(|record| record.member.address)
            .collect();
        let fee = self
            .config
            .rules
            .limit_reward(self.config.parameters.rollover_fee, record.vault.amount);
        // A leaver that redeems must not drain its own retained stake through the fee.
        if leavers.contains(claimant) {
            return Amount::ZERO;
        }
        self.pay_from_stakes(claimant, fee, &leavers, |ledger, leaver, share| {
            ledger.take_stake(leaver, share, |levels| levels.rollover_floor)
        })
    }

    fn pay_from_stakes(
        &mut self,
        recipient: &Address,
        total: Amount,
        members: &[Address],
        take: fn(&mut Self, &Address, Amount) -> Amount,
    ) -> Amount {
        let mut paid = Amount::ZERO;
        for (index, member) in members.iter().enumerate() {
            let share = total.saturating_sub(paid).0 / (members.len() - index) as u64;
            paid = paid.saturating_add(take(self, member, Amount(share)));
        }
        self.credit_account(recipient, paid, Pool::Stakes, EntryKind::Reward);
        paid
    }

    /// Takes up to `amount` from a member's record, and returns it for the caller to credit.
    pub(crate) fn take_unretained_stake(&mut self, address: &Address, amount: Amount) -> Amount {
        self.take_stake(address, amount, |levels| levels.retained)
    }

    fn take_stake(
        &mut self,
        address: &Address,
        amount: Amount,
        get_floor: impl FnOnce(StakeLevels) -> Amount,
    ) -> Amount {
        let taken = MEMBERS.update(self.store, address, |record| {
            let floor = get_floor(record.get_stake_levels(self.config));
            let taken = record.stake.saturating_sub(floor).min(amount);
            record.stake = record.stake.saturating_sub(taken);
            taken
        });
        taken.unwrap_or_default()
    }
}
