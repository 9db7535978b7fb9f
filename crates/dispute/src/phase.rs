//! Where a channel is in its life. Every phase follows from the finalized chain.
//!
//! ```text
//! Unused ─┬─ Challenge ─► InPlay ─► Ended (Dismissed or Forfeited)
//!         └─ any other spend of the root ─► Closed
//! ```

use tovana_protocol::base::{OutPoint, Txid};

use crate::{ChainError, FinalizedChain, Inclusion, Outcome, Transcript};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChannelPhase {
    Unused,
    InPlay,
    Ended(Outcome),
    /// Its Challenge can never confirm.
    Closed(Inclusion),
}

impl ChannelPhase {
    pub fn read(
        chain: &impl FinalizedChain,
        root: OutPoint,
        challenge_txid: Txid,
    ) -> Result<Self, ChainError> {
        Ok(match chain.find_spender(root)? {
            None => Self::Unused,
            Some(spender) if spender.txid != challenge_txid => Self::Closed(spender),
            Some(challenge) => {
                Transcript::read_outcome(chain, challenge)?.map_or(Self::InPlay, Self::Ended)
            }
        })
    }

    /// Whether the claimant may still have to move.
    pub fn is_open(self) -> bool {
        matches!(self, Self::Unused | Self::InPlay)
    }

    /// Whether the channel's reject tree exists, or may yet.
    pub fn can_reject(self) -> bool {
        self.is_open() || matches!(self, Self::Ended(Outcome::Forfeited(_)))
    }
}
