//! Protocol parameters, and the only check of their inequalities.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::base::{MAX_BLOCK_TRANSACTIONS, MAX_DISPUTE_SLOTS};
use crate::graph::FAN_OUT_ARITY;
use crate::{Amount, EraParameters, MAX_VAULT_SIGNERS, Role};

/// The most stages that a dispute game may have.
pub const MAX_STAGE_COUNT: u32 = 36;

/// What metered settlement may spend at one height, on forced imports and checkpoints together.
/// A byte of the log costs one unit.
pub const MAX_HEIGHT_COST: u64 = 64_000_000;

/// In era 2, a watcher revokes its input of a deposit that has not confirmed in this many blocks.
pub const PERMIT_LIFETIME_BLOCKS: u32 = 180;

/// Consensus constants of one network. Windows and timeouts count base blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(default, deny_unknown_fields)]
pub struct Parameters {
    pub confirmations: u32,
    /// After this, an unpaid withdrawal becomes a forced exit.
    pub fronting_timeout: u32,
    /// How long an operator has a withdrawal to itself before the next one takes over.
    pub fronting_turn: u32,
    pub availability_window: u32,
    pub max_availability_delay: u32,
    pub inclusion_timeout: u32,
    pub certificate_lifetime: u32,
    pub challenge_window: u32,
    pub cosigner_lease: u32,
    pub lease_renewal_interval: u32,
    pub select_timeout: u32,
    pub game_timeout: u32,
    pub reject_window: u32,
    /// The blocks from a Claim to its Repay in eras 1 and 2. Later eras derive a shorter timeout.
    pub claim_timeout: u32,
    /// The committee changes only at multiples of this.
    pub epoch_length: u32,
    /// An operator with no heartbeat for longer than this yields its seat to a queued one.
    pub silence_timeout: u32,
    pub max_vault_amount: Amount,
    pub operator_stake: Amount,
    pub watcher_stake: Amount,
    /// Lost to the claimant by a Challenge against an innocent claimant.
    pub channel_bond: Amount,
    pub challenge_reward: Amount,
    pub reject_reward: Amount,
    pub min_withdrawal_fee: Amount,
    /// What the payer of a forced exit earns for each block that the operators were late.
    pub exit_premium_per_block: Amount,
    pub max_exit_premium: Amount,
    /// A paid demand pays this for each transaction of data that it demands, and burns as much.
    pub demand_price: Amount,
    /// Paid by a vault's departed signers to the claimant that rolls it over.
    pub rollover_fee: Amount,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            confirmations: 6,
            fronting_timeout: 10,
            fronting_turn: 2,
            availability_window: 720,
            max_availability_delay: 480,
            inclusion_timeout: 2_640,
            certificate_lifetime: 2_880,
            challenge_window: 480,
            cosigner_lease: 540,
            lease_renewal_interval: 30,
            select_timeout: 30,
            game_timeout: 1_800,
            reject_window: 960,
            claim_timeout: 3_240,
            epoch_length: 360,
            silence_timeout: 1_440,
            max_vault_amount: Amount(10_000_000_000),
            operator_stake: Amount(1_000_000_000),
            watcher_stake: Amount(1_000_000_000),
            channel_bond: Amount(10_000_000),
            challenge_reward: Amount(100_000_000),
            reject_reward: Amount(50_000),
            min_withdrawal_fee: Amount(1_000),
            exit_premium_per_block: Amount(100),
            max_exit_premium: Amount(10_000),
            demand_price: Amount(100_000),
            rollover_fee: Amount(20_000),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("parameter {name} is {value}, but must be {relation} {bound} ({reason})")]
pub struct ParameterError {
    pub name: &'static str,
    pub value: u64,
    relation: &'static str,
    pub bound: u64,
    reason: &'static str,
}

/// The data that fits in one base block next to other traffic: 250 full transactions.
const POSTABLE_BYTES_PER_BLOCK: u64 = 100_000_000;

macro_rules! require {
    ($parameters:ident.$name:ident $relation:tt $bound:expr, $reason:literal) => {{
        let (value, bound) = (u64::from($parameters.$name), u64::from($bound));
        let is_valid = value $relation bound;
        if !is_valid {
            let (name, relation) = (stringify!($name), stringify!($relation));
            return Err(ParameterError { name, value, relation, bound, reason: $reason });
        }
    }};
}

impl Parameters {
    /// The most unsettled side data that operators could post within `max_availability_delay`.
    pub fn get_max_unsettled_bytes(&self) -> u64 {
        u64::from(self.max_availability_delay) * POSTABLE_BYTES_PER_BLOCK
    }

    /// The unsettled side data above which receipts stop. The rest is for blocks in flight.
    pub fn get_max_receipted_bytes(&self) -> u64 {
        self.get_max_unsettled_bytes() / 8 * 7
    }

    /// The most unsettled side data that one node could post alone within `max_availability_delay`.
    pub fn get_max_solo_posted_bytes(&self) -> u64 {
        self.get_max_unsettled_bytes() / 8
    }

    /// The number of blocks mined after a block by the time that it is final.
    pub fn get_finality_depth(&self) -> u32 {
        self.confirmations.saturating_sub(1)
    }

    /// The most blocks from a receipt until its checkpoint is due. Posting it may take a quarter of
    /// `availability_window`.
    pub fn get_settlement_delay(&self) -> u32 {
        (self.availability_window.saturating_add(self.availability_window / 4))
            .saturating_add(self.max_availability_delay)
    }

    /// How many blocks before an inclusion deadline a watcher seals it. It covers an absence and
    /// the seal's confirmation, and receipts have stopped by then.
    pub fn get_seal_margin(&self) -> u32 {
        (self.challenge_window.saturating_add(self.select_timeout.saturating_mul(2)))
            .min(self.get_settlement_delay())
    }

    /// The blocks from the last Padding of a Claim to its Repay, which are 4,320 by default.
    ///
    /// A watcher's first Reject can follow a dispute and one more absence. The chains that fit in
    /// that time take about as long to reject, and the added third is the margin for outbidding.
    /// It exceeds `availability_window`, so no Repay is valid before its era's rules are active.
    pub fn get_padded_claim_timeout(&self) -> u32 {
        let delay_blocks = self.count_dispute_blocks() + u64::from(self.challenge_window);
        let timeout = u32::try_from((4 * delay_blocks).div_ceil(3)).unwrap_or(u32::MAX);
        timeout.max(self.availability_window.saturating_add(1))
    }

    /// The age in blocks from which an operator may seal a height, so that funds do not freeze if
    /// every watcher is gone. It scales with `inclusion_timeout`, and is 30 days by default.
    pub fn get_operator_seal_age(&self) -> u32 {
        self.inclusion_timeout.saturating_mul(180) / 11
    }

    /// The blocks from an announcement until a silent watcher can be passed over. A user who sees
    /// the announcement has `availability_window` to start a forced exit that completes first.
    pub fn get_pass_over_delay(&self) -> u32 {
        self.inclusion_timeout.max(self.cosigner_lease).saturating_add(self.availability_window)
    }

    /// The blocks from a cosigning watcher's seating until the earlier rosters expire. A commit that
    /// one of them signed has confirmed or aborted by then, despite an absence of `challenge_window`.
    /// Registering a funded vault takes no longer.
    pub fn get_admission_delay(&self) -> u32 {
        let post_blocks = self.select_timeout.saturating_add(self.confirmations);
        (self.challenge_window.saturating_add(self.game_timeout / 4))
            .saturating_add(post_blocks.saturating_mul(2))
    }

    /// How many blocks before a certificate expires a watcher posts it, if its vault can be funded.
    /// It covers an absence, and as long again for the posts to confirm.
    pub fn get_registration_margin(&self) -> u32 {
        self.challenge_window.saturating_mul(2)
    }

    /// The age in blocks of the oldest certificate for which a watcher signs a deposit's input.
    pub fn get_max_permit_certificate_age(&self) -> u32 {
        u64::from(self.certificate_lifetime).saturating_sub(self.count_permit_blocks()) as u32
    }

    /// A signed permit expires, and its revocation is final, before the registration margin starts.
    fn count_permit_blocks(&self) -> u64 {
        let margin = self.get_registration_margin();
        let windows = [PERMIT_LIFETIME_BLOCKS, self.select_timeout, self.confirmations, margin];
        windows.into_iter().map(u64::from).sum()
    }

    /// A certificate of era 2 names a settled height, which may be `inclusion_timeout` old.
    fn count_certificate_blocks(&self) -> u64 {
        u64::from(self.inclusion_timeout) + self.count_permit_blocks()
    }

    pub fn get_stake(&self, role: Role) -> Amount {
        match role {
            Role::Operator => self.operator_stake,
            Role::CosigningWatcher => self.watcher_stake,
        }
    }

    /// Slack terms are multiples of another window, so a profile that scales all windows passes.
    pub fn validate(&self) -> Result<(), ParameterError> {
        let confirmations = u64::from(self.confirmations);
        let challenge_window = u64::from(self.challenge_window);
        let availability =
            u64::from(self.availability_window) + u64::from(self.max_availability_delay);
        let stage_blocks = u64::from(self.select_timeout) + confirmations;
        let dispute = challenge_window + u64::from(self.game_timeout);

        require!(self.confirmations == 6u32, "the base ledger signs finality at 6 confirmations");
        require!(self.fronting_turn >= 1u32, "a turn lasts at least one block");
        require!(self.fronting_timeout > self.fronting_turn, "fronting_turn");
        require!(self.select_timeout > confirmations, "confirmations");
        require!(self.availability_window > 2 * confirmations, "2 * confirmations");
        require!(self.max_availability_delay > 2 * confirmations, "2 * confirmations");
        require!(self.challenge_window > 2 * confirmations, "2 * confirmations");
        require!(
            self.inclusion_timeout >= availability + 2 * u64::from(self.availability_window),
            "3 * availability_window + max_availability_delay"
        );
        require!(self.inclusion_timeout <= 4_096u32, "the bound on settlement steps at one height");
        require!(self.certificate_lifetime > self.inclusion_timeout, "inclusion_timeout");
        require!(self.lease_renewal_interval >= 1u32, "a lease is renewed at most once a block");
        require!(
            self.cosigner_lease >= challenge_window + u64::from(self.lease_renewal_interval),
            "challenge_window + lease_renewal_interval"
        );
        require!(
            self.game_timeout >= u64::from(MAX_STAGE_COUNT) * stage_blocks + challenge_window,
            "stages * (select_timeout + confirmations) + challenge_window"
        );
        require!(
            self.reject_window >= (3 * dispute).div_ceil(10) + confirmations,
            "0.3 * (challenge_window + game_timeout) + confirmations"
        );
        require!(
            self.claim_timeout >= dispute + u64::from(self.reject_window),
            "challenge_window + game_timeout + reject_window"
        );
        require!(self.claim_timeout <= u16::MAX, "the largest relative timelock");
        require!(self.epoch_length > confirmations, "confirmations");
        require!(self.silence_timeout > 4 * confirmations, "4 * confirmations");
        Ok(())
    }

    /// Checks the inequalities that era 2 adds to those of [`Self::validate`].
    pub fn validate_for_era_2(&self, era: &EraParameters) -> Result<(), ParameterError> {
        require!(
            era.early_window > 2 * u64::from(self.confirmations),
            "2 * confirmations, for the last attestation to be final and a demand to confirm"
        );
        require!(
            era.early_window <= 1_024u32,
            "the bound on the schedule's record of attestations"
        );
        require!(
            self.cosigner_lease >= self.count_lease_blocks(),
            "challenge_window + lease_renewal_interval + 2 * confirmations"
        );
        require!(
            self.inclusion_timeout > self.count_receipt_margin_blocks(),
            "1.25 * availability_window + max_availability_delay + executing all unsettled data"
        );
        require!(
            self.certificate_lifetime >= self.count_certificate_blocks(),
            "inclusion_timeout, a permit's lifetime and revocation, and 2 * challenge_window"
        );
        require!(
            self.reject_window >= self.count_reject_blocks(),
            "the Rejects of the most Claims that fit before a Forfeit"
        );
        require!(
            self.claim_timeout >= self.count_dispute_blocks() + u64::from(self.reject_window),
            "2 * challenge_window + game_timeout + reject_window"
        );
        Ok(())
    }

    /// Checks that a watcher can still demand withheld data after an absence of `challenge_window`.
    /// Only devnets are exempt, because they shorten `availability_window` to settle quickly.
    pub fn validate_demand_window(&self) -> Result<(), ParameterError> {
        let absence = [self.challenge_window, self.select_timeout, self.confirmations];
        require!(
            self.availability_window
                >= (8 * absence.map(u64::from).iter().sum::<u64>()).div_ceil(7),
            "8/7 * (challenge_window + select_timeout + confirmations)"
        );
        Ok(())
    }

    /// Raises each window to its minimum in era 2.
    #[must_use]
    pub fn extend_for_era_2(mut self) -> Self {
        let saturate = |blocks: u64| u32::try_from(blocks).unwrap_or(u32::MAX);
        self.cosigner_lease = self.cosigner_lease.max(saturate(self.count_lease_blocks()));
        self.inclusion_timeout =
            self.inclusion_timeout.max(saturate(self.count_receipt_margin_blocks() + 1));
        let reject_window = self.reject_window.max(saturate(self.count_reject_blocks()));
        let minimum = saturate(self.count_dispute_blocks() + u64::from(reject_window));
        let certificate_lifetime =
            self.certificate_lifetime.max(saturate(self.count_certificate_blocks()));
        Self {
            certificate_lifetime,
            reject_window,
            claim_timeout: self.claim_timeout.max(minimum),
            ..self
        }
    }

    /// The longest absence of a watcher, and the time for its next renewal to confirm and be final.
    fn count_lease_blocks(&self) -> u64 {
        u64::from(self.challenge_window)
            + u64::from(self.lease_renewal_interval)
            + 2 * u64::from(self.confirmations)
    }

    /// Receipts stop at most this long before forced progress.
    fn count_receipt_margin_blocks(&self) -> u64 {
        u64::from(self.get_settlement_delay())
            + self.get_max_unsettled_bytes().div_ceil(MAX_HEIGHT_COST)
    }

    /// The most blocks from a false Claim to the Forfeit. Settlement runs at twice the speed of the
    /// base chain or more, so a watcher catches up within as long as it was away.
    fn count_dispute_blocks(&self) -> u64 {
        2 * u64::from(self.challenge_window) + u64::from(self.game_timeout)
    }

    /// Claims may fill every slot until the Forfeit. Each needs a Reject and its own lowest node of
    /// a reject tree. Each tree has 1,024 middle nodes. A claimant can invalidate shared fee
    /// children, so every transaction may need its own. The number of vaults does not matter.
    fn count_reject_blocks(&self) -> u64 {
        let (dispute_blocks, block_slots) =
            (self.count_dispute_blocks(), MAX_BLOCK_TRANSACTIONS as u64);
        let claim_count = dispute_blocks * block_slots;
        let middle_node_count =
            claim_count.min(MAX_VAULT_SIGNERS as u64 * u64::from(FAN_OUT_ARITY));
        // Another sixteenth is for game moves, and for the blocks that invalidated children waste.
        let slot_count = (2 * (2 * claim_count + middle_node_count) * 17).div_ceil(16);
        // The last Claim is `dispute_blocks` later than the first.
        slot_count.div_ceil(MAX_DISPUTE_SLOTS) - dispute_blocks + u64::from(self.confirmations)
    }
}
