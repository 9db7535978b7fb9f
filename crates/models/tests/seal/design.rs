//! The windows, the decisions that a configuration can change, and the faults that it allows.

/// A checkpoint settles at this age, and can be demanded below it.
pub const AVAILABILITY_WINDOW: u8 = 3;
/// A demanded checkpoint whose data is missing becomes void at this age.
pub const VOID_AGE: u8 = AVAILABILITY_WINDOW + 2;
pub const INCLUSION_TIMEOUT: u8 = 10;
/// The last age of an exit at which a new checkpoint settles or becomes void before its timeout.
pub const CUTOFF_AGE: u8 = INCLUSION_TIMEOUT - VOID_AGE;
/// Receipts stop past this age of an exit. The checkpoint and the seal may each be a block late.
pub const MAX_RECEIPT_AGE: u8 = CUTOFF_AGE - 3;
/// A lease lapses when its watcher has been down for more blocks than this.
pub const LEASE_BLOCKS: u8 = 1;

/// What starts forced progress once an exit has waited `INCLUSION_TIMEOUT`.
#[derive(Clone, Copy, PartialEq)]
pub enum Trigger {
    /// Nothing more, as in era 2.
    Timeout,
    /// A seal, which a watcher signs only after the log in its custody has settled.
    Seal,
    /// A seal that names the length of that log, and no pending checkpoint from before the seal.
    /// The watcher signs it early and then stops signing custody. A void can delete it.
    ConditionalSeal,
}

#[derive(Clone, Copy)]
pub struct Design {
    pub trigger: Trigger,
    /// The age of an exit from which an honest watcher seals it.
    pub seal_age: u8,
    /// How long a watcher whose lease had lapsed stays up before it seals.
    pub return_delay: u8,
    /// The last age of an exit at which an honest watcher signs custody.
    pub max_custody_age: u8,
    /// A watcher signs custody only of as much unsettled data as it can post alone.
    pub limits_custody_to_capacity: bool,
    /// A watcher names a prefix of a checkpoint that it holds, but cannot post alone.
    pub names_prefix_of_held_log: bool,
    pub resets_custody_at_takeover: bool,
    pub has_prefix_rule: bool,
    /// Each watcher may name only one prefix of a checkpoint.
    pub has_prefix_slots: bool,
    pub waits_for_custody_log: bool,
    /// A watcher that has seen a header that conflicts with its log gives up on that log.
    pub seals_after_conflict: bool,
    /// A watcher signs custody while a pending checkpoint is not a header of its log.
    pub signs_beside_unknown_header: bool,
    /// A conditional seal replaces one of the same exits whatever lengths they name.
    pub accepts_older_seal: bool,
    /// One operator's seal is valid while no watcher has a live lease.
    pub accepts_operator_seal: bool,
    /// An exit that was posted before the upgrade needs no seal.
    pub keeps_timeout_of_era_2: bool,
}

pub const BUILT: Design = Design {
    trigger: Trigger::Seal,
    seal_age: INCLUSION_TIMEOUT - 3,
    return_delay: INCLUSION_TIMEOUT,
    max_custody_age: MAX_RECEIPT_AGE - 1,
    limits_custody_to_capacity: true,
    names_prefix_of_held_log: true,
    resets_custody_at_takeover: true,
    has_prefix_rule: true,
    has_prefix_slots: false,
    waits_for_custody_log: true,
    seals_after_conflict: true,
    signs_beside_unknown_header: false,
    accepts_older_seal: false,
    accepts_operator_seal: false,
    keeps_timeout_of_era_2: true,
};

/// The first design, with the repairs that this model showed it to need.
pub const CONDITIONAL: Design = Design {
    trigger: Trigger::ConditionalSeal,
    seal_age: 2,
    return_delay: CUTOFF_AGE,
    max_custody_age: MAX_RECEIPT_AGE,
    has_prefix_slots: true,
    ..BUILT
};

/// In every case, a faulty operator checkpoints any certified header, and may withhold its data.
#[derive(Clone, Copy, PartialEq)]
pub enum Quorum {
    /// Honest. It crashes and returns at any time, or never returns.
    Crashing,
    /// Honest. It crashes once, and returns by the cutoff or within a day of a watcher.
    Returning,
    /// It censors exits, and certifies forks of any length.
    Faulty,
}

#[derive(Clone, Copy)]
pub struct Faults {
    pub quorum: Quorum,
    pub honest_watcher_count: usize,
    pub has_watcher_crashes: bool,
    pub has_faulty_watcher: bool,
    /// For how many consecutive blocks higher fees can keep every honest transaction out.
    pub max_outbid_blocks: u8,
    /// For how many blocks in all the honest watchers are away, although their leases stay live.
    pub max_absent_blocks: u8,
    /// The most side blocks that a watcher can post alone after a late demand.
    pub posting_capacity: u8,
    pub has_early_settlement: bool,
    /// After forced progress, a new committee takes over and vanishes, and one more exit is posted.
    pub has_takeover: bool,
    pub exit_count: u8,
    pub max_log_length: u8,
    pub starts_in_era_2: bool,
}
