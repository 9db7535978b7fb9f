//! Channel setup, in three messages.
//!
//! | Message | From | Holds |
//! |---|---|---|
//! | [`Offer`] | challenger | the terms, and the hashes of its selection preimages |
//! | [`Acceptance`] | claimant | the hashes of its labels; signatures for each Select and for Forfeit |
//! | [`Confirmation`] | challenger | signatures for each Dismiss |
//!
//! Each party compiles the graph itself and checks every signature against it. The claimant signs
//! Forfeit before it can dismiss, which is safe because Forfeit alone takes nothing from it: it
//! signs no Reject for the channel until it has verified the confirmation.
//!
//! Every message follows from the sender's seed and the previous message, so a retry is harmless.

mod acceptance;
mod confirmation;
mod error;
mod offer;
mod secrets;
mod signatures;

pub use acceptance::Acceptance;
pub use confirmation::Confirmation;
pub use error::SetupError;
pub use offer::{ChannelId, Offer, RootBond, Terms};
pub use secrets::{ChannelSeed, derive_labels};
