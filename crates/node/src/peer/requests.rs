//! Every call that a node answers. The cluster test `hostile_peer.rs` fuzzes each of them.

pub use crate::dispute::announcer::AnnounceChannels;
pub use crate::dispute::backup::{Backup, FetchBackup, ListBackups};
pub use crate::dispute::labels::{FetchLabels, StoreLabels};
pub use crate::dispute::loan::{BorrowChannel, FindSpare};
pub use crate::dispute::messages::{ConfirmChannel, OpenChannel, SignRejects};
pub use crate::dispute::rejects::FetchRejects;
pub use crate::dispute::relay::RelayCall;
pub use crate::payout::handover::Handover;
pub use crate::presign::bootstrap::WaitUntilReady;
pub use crate::presign::recovery::GetHighestReservation;
pub use crate::presign::{GetGraph, PresignCall};
pub use crate::repayment::sharing::ShareRepays;
