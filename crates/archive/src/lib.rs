//! Settled history, in compressed immutable files in a directory or an S3 bucket.
//!
//! An archive is not trusted. A file is named by a hash that covers each of its blocks, and every
//! read is verified against a name that the node has kept, so a bad archive causes an
//! [`ArchiveError`] and never a wrong answer.
//!
//! - [`Archive`] writes, reads and repairs files, in one or more copies.
//! - [`Verifier`] shows that every copy has every file, and [`Scrubber`] finds corrupt ones.
//! - [`ChunkTree`] names the files of a log, and proves its segments.
//! - [`SortedRuns`] names the files of an index, and scans it by range.
//!
//! The owner stores those two values, whose size grows with the logarithm of the history. All calls
//! block the thread, and need no async runtime.

mod archive;
mod backend;
mod chunk_tree;
mod config;
mod pack;
mod rows;
mod runs;
mod scrubber;
mod stream;
mod verifier;

pub use archive::{Archive, ArchiveError};
pub use chunk_tree::{ChunkTree, join_peaks};
pub use config::{Config, Location, S3Location};
pub use pack::PackId;
pub use rows::Row;
pub use runs::{IndexEntry, Order, SortedRuns};
pub use scrubber::Scrubber;
pub use verifier::Verifier;
