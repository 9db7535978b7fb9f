//! Every call that a node answers. The cluster test `hostile_peer.rs` fuzzes each of them.

pub use tovana_guard::peer_requests::*;

pub use crate::checkpoint::takeover::GetTakeoverVote;
pub use crate::deposit::bootstrap::WaitUntilReady;
pub use crate::fronting::handover::Handover;
pub use crate::membership::directory::Ping;
