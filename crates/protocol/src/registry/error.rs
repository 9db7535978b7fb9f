//! Why a registry tag has no effect, and why a vault's signers are not enough.

use crate::{Address, Amount, BaseHeight, Digest};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RegistryError {
    #[error("the registry reads only blocks after base height {0}")]
    NotStarted(BaseHeight),
    #[error("the transaction's first output is not the marker of its tag")]
    MissingMarker,
    #[error("the tag lists {count} addresses; expected 1 to {limit}")]
    ListLength { count: usize, limit: usize },
    #[error("the tag has no valid signature by {0}")]
    MissingSignature(Address),
    #[error("the lease of base height {0} is not newer than the registered one, or has lapsed")]
    StaleLease(BaseHeight),
    #[error("the lease of base height {0} is more than `confirmations` ahead of its block")]
    FutureLease(BaseHeight),
    #[error("the standing lease burns {actual}; its fee is {expected}")]
    UnderpaidLease { actual: Amount, expected: Amount },
    #[error("all {0} registry slots for this kind of watcher are taken")]
    NoVacancy(usize),
    #[error("the change replaces revision {actual}; the registry is at revision {expected}")]
    WrongRevision { actual: u64, expected: u64 },
    #[error("{0} is not a cosigning watcher")]
    NotCosigning(Address),
    #[error("{0} is already registered as a cosigning or retired watcher")]
    AlreadyAdmitted(Address),
    #[error("no named cosigning watcher has a lapsed lease and no open announcement")]
    NothingToAnnounce,
    #[error("no watcher's pass-over delay has ended")]
    NothingToPassOver,
    #[error("no other cosigning watcher has a live lease")]
    LastWatcher,
    #[error("no cosigning watcher remains, and no quorum of committee {0} signed")]
    NoQuorum(Digest),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignerError {
    #[error("cosigning watcher {0} has a live lease, and is not a signer")]
    MissingWatcher(Address),
    #[error("no cosigning watcher has a live lease")]
    NoLiveWatcher,
}
