//! Every call that a guard answers.

pub use crate::cosign::recovery::GetHighestReservation;
pub use crate::cosign::{AssignPermits, GetGraph, PresignCall, SignPermits};
pub use crate::dispute::announcer::AnnounceChannels;
pub use crate::dispute::backup::{Backup, DeleteBackup, FetchBackup, ListBackups, ResendBackups};
pub use crate::dispute::labels::{FetchLabels, StoreLabels};
pub use crate::dispute::loan::{BorrowChannel, FindSpare};
pub use crate::dispute::messages::{ConfirmChannel, OpenChannel, SignRejects};
pub use crate::dispute::rejects::FetchRejects;
pub use crate::dispute::relay::RelayCall;
pub use crate::repayment::release::ProbeRelease;
pub use crate::repayment::sharing::ShareRepays;
pub use crate::settlement::joining::messages::{GetResults, ReadState, SignSnapshot};
pub use crate::upgrade::calls::{
    CancelAttempt, GetConflictProofs, GetReadiness, InsertSweeps, JoinPlan, PauseSigning,
    PrepareCommit, PresignSweeps, SignCommit, SignSweeps,
};
pub use crate::upgrade::recovery::ListSweeps;

pub type JointCall = crate::joint::JointCall<crate::repayment::release::ReleaseProposal>;
