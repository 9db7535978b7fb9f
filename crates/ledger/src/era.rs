//! What differs between eras. There is one ledger, and it asks [`Rules`] at each difference.
//!
//! A released era must never change: nodes execute its log again, and its games run a frozen guest
//! image. Each era keeps the rules of the previous one, so a new rule tests `get_era() >= Era::Three`.
//! If it could take effect soon after the commit, it tests [`get_active_era`] instead.
//!
//! [`get_active_era`]: crate::schedule::get_active_era

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::merkle::{self, Extension};
use tovana_protocol::{
    Action, Amount, DecodeError, Digest, ERA_1_PROGRAM_ROOT, Era, EraParameters, Fees, Genesis,
    MAX_SEGMENT_OPERATIONS, Operation, Parameters, trailing_option,
};

use crate::cost;

/// The rules of one era. Era 1 encodes as no bytes, so this must be the last field of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rules {
    /// Set from era 2 on.
    #[borsh(
        serialize_with = "trailing_option::serialize",
        deserialize_with = "trailing_option::deserialize"
    )]
    era_2: Option<EraParameters>,
}

/// The parts of a full stake that each kind of charge leaves.
pub(crate) struct StakeLevels {
    /// No reward is paid from this after a slashing.
    pub burned: Amount,
    pub rollover_floor: Amount,
    /// A leaver cannot release this while a live vault lists it. No premium or bond takes it.
    pub retained: Amount,
}

/// In era 2, a rollover fee is at most the amount that it is for, divided by this.
const VALUE_PER_REWARD: u64 = 10_000;

impl Rules {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self { era_2: genesis.era_2 }
    }

    pub fn from_era_parameters(era_parameters: EraParameters) -> Self {
        Self { era_2: Some(era_parameters) }
    }

    pub fn get_era(&self) -> Era {
        Era::from_parameters(self.era_2.as_ref())
    }

    /// Returns the root of the guest image that this era's games execute.
    pub fn get_program_root(&self) -> Digest {
        self.era_2.map_or(ERA_1_PROGRAM_ROOT, |era| era.program_root)
    }

    pub fn decode_operation(&self, bytes: &[u8]) -> Result<Operation, DecodeError> {
        let operation = Operation::decode(bytes)?;
        self.check_variant(&operation).map(|()| operation)
    }

    /// Refuses an operation that this era's guest image cannot decode.
    pub fn check_variant(&self, operation: &Operation) -> Result<(), DecodeError> {
        if operation.get_first_era() > self.get_era() {
            return Err(DecodeError::new("Operation", "its variant belongs to a later era"));
        }
        Ok(())
    }
}

/// Settlement.
impl Rules {
    /// Whether the work of each height, base transaction and step has a [`cost`] limit.
    pub fn meters_settlement(&self) -> bool {
        self.era_2.is_some()
    }

    /// Returns what the operations of one base transaction may cost.
    pub fn get_max_posted_cost(&self) -> u64 {
        if self.meters_settlement() { cost::MAX_POSTED_COST } else { u64::MAX }
    }

    /// Returns how many of the first `operations` execute from one base transaction. It assumes
    /// that no proof names a transaction of more than 16 KiB.
    pub fn count_postable<'a>(&self, operations: impl IntoIterator<Item = &'a Operation>) -> usize {
        let mut total = 0;
        let is_within_limit = |operation: &&Operation| {
            total += cost::estimate_posted_cost(operation);
            total <= self.get_max_posted_cost()
        };
        operations.into_iter().take(MAX_SEGMENT_OPERATIONS).take_while(is_within_limit).count()
    }

    /// Splits `operations` into the longest runs that each execute from one base transaction.
    pub fn split_into_posts(
        self,
        mut operations: &[Operation],
    ) -> impl Iterator<Item = &[Operation]> {
        core::iter::from_fn(move || operations.split_off(..self.count_postable(operations).max(1)))
    }

    /// Whether a longer checkpoint is admissible whichever shorter ones confirm before it.
    pub(crate) fn admits_racing_checkpoints(&self) -> bool {
        self.era_2.is_some()
    }

    /// Returns the `extension` of a checkpoint. `log` continues the admitted log.
    pub fn prove_extension(&self, log: &merkle::Tree) -> Extension {
        if self.admits_racing_checkpoints() { log.prove_peaks() } else { log.prove_extension() }
    }

    /// Whether the ledger's committee may take over from the one that the last checkpoint named.
    pub fn lets_ledger_committee_resume(&self) -> bool {
        self.era_2.is_some()
    }

    /// Whether an import settles with its base height, and not with its segment. The head would
    /// otherwise take a Claim for false that a forced import has made true.
    pub(crate) fn settles_imports_by_height(&self) -> bool {
        self.era_2.is_some()
    }

    /// Whether members are repaid for posting the data of a paid demand.
    pub(crate) fn repays_posters(&self) -> bool {
        self.era_2.is_some()
    }

    /// Returns `None` if no checkpoint settles before the end of `availability_window`.
    pub fn get_early_window(&self) -> Option<u32> {
        self.era_2.map(|era| era.early_window)
    }

    /// Whether a deadline starts forced progress only once its height is sealed.
    pub fn requires_seals(&self) -> bool {
        self.get_era() >= Era::Three
    }

    /// Whether a paid demand has a capped price, none of which goes to the checkpoint's poster.
    pub(crate) fn caps_demand_price(&self) -> bool {
        self.era_2.is_some()
    }
}

/// Payments and vaults.
impl Rules {
    pub fn get_fees(&self) -> Fees {
        self.era_2.map(|era| era.fees).unwrap_or_default()
    }

    /// Whether a withdrawal executes once for each sender and connector.
    pub fn identifies_withdrawals_by_connector(&self) -> bool {
        self.era_2.is_some()
    }

    /// Whether `action` executes from a base transaction with any nonce, because a user cannot know
    /// which of its receipts will have settled before its exit. A `Withdraw` never does: it may
    /// have been signed in era 1, where a used nonce cancelled it.
    pub fn ignores_posted_nonce(&self, action: &Action) -> bool {
        self.era_2.is_some()
            && matches!(action, Action::Pay(_))
            && action.get_withdrawal().is_some()
    }

    /// Whether a pending withdrawal is refunded at `connector_deadline` unless its connector is
    /// verified. A Payout that confirms after that refund pays the user a second time.
    pub(crate) fn expires_pending_withdrawals(&self) -> bool {
        self.era_2.is_none()
    }

    /// Whether a logged operation, and the certificate of a funded vault, stay valid through an
    /// outage of any length. See [`Queries::get_logged_height`](crate::Queries) and
    /// [`Queries::is_certificate_usable`](crate::Queries).
    pub(crate) fn tolerates_outages(&self) -> bool {
        self.era_2.is_some()
    }

    /// Every payer is expected to hold `max_vault_amount` in base coins.
    pub fn get_max_withdrawal_amount(&self, parameters: &Parameters) -> Amount {
        self.era_2.map_or(Amount(u64::MAX), |_| parameters.max_vault_amount)
    }

    /// Whether a deposit spends a permit of each watcher, which judges the certificate in its
    /// settled ledger. That ledger opens long after the head, so registration cannot require it.
    pub fn requires_permits(&self) -> bool {
        self.era_2.is_some()
    }

    /// Whether a Redeem assigns its other vaults if some are not free.
    pub(crate) fn skips_unavailable_vaults(&self) -> bool {
        self.era_2.is_some()
    }

    /// Whether a posted Redeem names an amount, and has its own counter.
    pub fn redeems_by_amount(&self) -> bool {
        self.era_2.is_some()
    }

    /// Whether a vault's signers may pay it directly to its assignee.
    pub fn allows_releases(&self) -> bool {
        self.era_2.is_some()
    }

    /// Whether a vault that no seated cosigning watcher signed needs a rollover.
    pub(crate) fn rolls_over_unwatched_vaults(&self) -> bool {
        self.era_2.is_some()
    }
}

/// Stakes and seats.
impl Rules {
    pub(crate) fn get_stake_levels(&self, stake: Amount) -> StakeLevels {
        let eighths = if self.era_2.is_some() { [4, 5, 6] } else { [0, 0, 4] };
        let [burned, rollover_floor, retained] =
            eighths.map(|count| Amount((u128::from(stake.0) * count / 8) as u64));
        StakeLevels { burned, rollover_floor, retained }
    }

    /// Limits a rollover fee by the `value` that was moved, so that dust earns nothing.
    pub(crate) fn limit_reward(&self, reward: Amount, value: Amount) -> Amount {
        self.era_2.map_or(reward, |_| reward.min(Amount(value.0 / VALUE_PER_REWARD)))
    }

    /// Whether the operators' stakes pay for a late withdrawal. The ledger cannot tell who stalled,
    /// so stallers can take such premiums from honest stakes with withdrawals of their own.
    pub(crate) fn pays_premiums(&self) -> bool {
        self.era_2.is_none()
    }

    /// Whether each channel's root holds its bond, so that a Challenge charges no stake.
    pub fn has_root_bonds(&self) -> bool {
        self.era_2.is_some()
    }

    pub fn get_root_amount(&self, parameters: &Parameters) -> Amount {
        if self.has_root_bonds() { parameters.channel_bond } else { Amount::ZERO }
    }

    /// Returns what the borrower of a spare channel posts. It gets the key of the channel's root.
    pub fn get_loan_bond(&self, parameters: &Parameters) -> Amount {
        parameters.channel_bond.saturating_add(self.get_root_amount(parameters))
    }

    /// Whether `Announce`, which has no fee, has a limit for each sender and height.
    pub(crate) fn limits_announcements(&self) -> bool {
        self.era_2.is_some()
    }

    /// Whether the Reject of a true Claim sets [`Queries::get_claim_floor`](crate::Queries).
    pub(crate) fn records_claim_floors(&self) -> bool {
        self.era_2.is_some()
    }

    /// Whether a challenger is rewarded only after its Forfeit, and only for false Claims.
    pub(crate) fn rewards_only_won_games(&self) -> bool {
        self.era_2.is_some()
    }

    /// Whether a vault locks its signers' stakes from its registration, and not from its deposit.
    pub(crate) fn locks_stakes_at_registration(&self) -> bool {
        self.era_2.is_some()
    }

    /// Returns the blocks after which another signer may redeem an assigned vault, if any may.
    pub fn get_assignment_timeout(&self, parameters: &Parameters) -> Option<u32> {
        self.era_2.map(|_| parameters.inclusion_timeout + 2 * parameters.claim_timeout)
    }

    /// Whether every applicant needs approvals, and a proof that it holds its MuSig2 key.
    pub fn verifies_applicants(&self) -> bool {
        self.era_2.is_some()
    }

    /// Whether a rotation must leave the quorum with the incumbents, after an outage too.
    pub(crate) fn protects_incumbents(&self) -> bool {
        self.era_2.is_some()
    }

    /// Whether the registry on the base ledger decides who the watchers are.
    pub fn has_watcher_registry(&self) -> bool {
        self.era_2.is_some()
    }
}
