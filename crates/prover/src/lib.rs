//! Runs settlement natively, and replays any of its steps for a dispute.
//!
//! [`History`] executes each finalized base block once. It keeps the state digest of every height,
//! and a snapshot whenever enough work has passed. Any other state is replayed from the nearest
//! snapshot, with the blocks and segments of an [`Archive`].
//!
//! A history may adopt another node's state, and verify it later.
//!
//! Every file but the mark of an adoption is a verified cache. Losing one, or failing to write it, costs only time.

mod answers;
mod archive;
mod cold_stores;
mod error;
mod history;
mod preimages;
mod program;
mod prover;
mod results;
mod snapshots;
mod state;
mod state_cache;
#[cfg(feature = "testing")]
pub mod testing;
mod thread_pool;

pub use archive::{Archive, ArchivedSegment, BlockOutline};
pub use cold_stores::ColdStores;
pub use error::HistoryError;
pub use history::{GenesisLoader, History, Interval};
pub use preimages::collect_step_preimages;
pub use program::{
    UnknownProgramError, build_era_parameters, build_next_era_parameters, find_network_program,
    get_era_program,
};
pub use prover::Prover;
pub use results::HeightResult;
pub use state::{Position, State};
pub use thread_pool::{count_pool_threads, run_on_own_threads};
