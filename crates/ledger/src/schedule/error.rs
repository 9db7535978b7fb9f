//! Why a tag has no effect, and why receipts are suspended.

use tovana_protocol::registry::RegistryError;
use tovana_protocol::{Address, BaseHeight, CertificateError, Digest, SegmentError};

use super::DemandPrice;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ScheduleError {
    #[error("base block {0} already has an admitted checkpoint")]
    SecondCheckpoint(BaseHeight),
    #[error("{0} checkpoints are pending, which is the limit")]
    TooManyCheckpoints(u64),
    #[error("checkpoint has committee {actual}; the previous checkpoint named {expected}")]
    WrongCommittee { actual: Digest, expected: Digest },
    #[error("the voters of committee {0} are at most a third of the settled ledger's committee")]
    UnseatedCommittee(Digest),
    #[error("base block {0} admits no takeover, or one with another header or committee")]
    UnexpectedTakeover(BaseHeight),
    #[error("checkpoint's log of {segment_count} segments does not extend the admitted log")]
    NotAnExtension { segment_count: u64 },
    #[error("checkpoint imports base height {0}, which is not before the checkpoint")]
    FutureImport(BaseHeight),
    #[error("checkpoint would leave {byte_count} bytes unsettled; the limit is {limit}")]
    TooMuchUnsettledData { byte_count: u64, limit: u64 },
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("tag is not signed by {0} as a cosigning watcher")]
    NotAWatcher(Address),
    #[error("checkpoint {0} is not pending, already demanded, or past its availability window")]
    NotDemandable(u64),
    #[error("demand for checkpoint {index} must pay {} to its poster and burn {}", price.payment, price.burn)]
    UnderpaidDemand { index: u64, price: DemandPrice },
    #[error("checkpoint {0} has no open demand")]
    NotDemanded(u64),
    #[error("post has {segment_count} segments and {operation_count} operations, over the limit")]
    OversizedPost { segment_count: usize, operation_count: usize },
    #[error(transparent)]
    Segment(#[from] SegmentError),
    #[error("segments from index {0} on are not part of the checkpoint")]
    WrongSegments(u64),
    #[error(transparent)]
    Registry(#[from] RegistryError),
    #[error("attestation is not signed by {0} as a registered watcher")]
    NotRegistered(Address),
    #[error("checkpoint {index} with log root {log_root} is not pending, or is already attested")]
    NotAttestable { index: u64, log_root: Digest },
    #[error("base height {0} is already sealed, or is not before the seal")]
    NotSealable(BaseHeight),
    #[error("seal is not signed by {signer} as a member that may seal base height {sealed_height}")]
    UnauthorizedSeal { signer: Address, sealed_height: BaseHeight },
    #[error(
        "prefix of {segment_count} segments is already named, or not shorter than checkpoint {index}"
    )]
    NotANewPrefix { index: u64, segment_count: u64 },
    #[error("header {0} is not a named prefix of the checkpoint")]
    UnknownPrefix(Digest),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Suspension {
    #[error("settlement is importing base blocks by forced progress")]
    ForcedProgress,
    #[error("forced progress may start at base height {deadline}")]
    ForcedProgressNear { deadline: BaseHeight },
    #[error("{byte_count} bytes of side data are unsettled; receipts stop above {limit}")]
    UnsettledData { byte_count: u64, limit: u64 },
}
