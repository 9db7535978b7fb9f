//! An operator that fails presigning in one way, once the ledger is open.
//!
//! It also logs the nonces that it sends and sees, so that a scenario can look for a repeated one.

use std::fs::OpenOptions;
use std::io::Write;
use std::path::Path;

use anyhow::Context as _;
use tovana_bridge::presign::{ChannelRejects, NonceBytes, Request, Response};
use tovana_guard::cosign::{PresignCall, SIGNER_SERVICE, answer_call};
use tovana_node::{Context, Node, Service};
use tovana_protocol::{Address, Signature};
use tovana_transport::peer;

/// Appears in the data directory when the node has reached its crash point and waits for SIGKILL.
pub const CRASH_POINT_FILE_NAME: &str = "crash-point";
/// A [`NonceId`] for every public nonce that this node sent.
pub const SENT_NONCES_FILE_NAME: &str = "sent-nonces.bin";
/// For each Sign request and signer, a [`NonceId`], then as many bytes of the proposal's digest.
pub const SIGNED_NONCES_FILE_NAME: &str = "signed-nonces.bin";

/// The first bytes of a public nonce's x coordinate.
pub type NonceId = [u8; 10];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Round {
    Propose,
    Sign,
    Certify,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignerFailure {
    InvalidNonce,
    InvalidReject,
    InvalidPartialSignature,
    InvalidCertificateSignature,
    /// Never answers this round.
    Stall(Round),
    /// Is killed once, after it has signed another coordinator's round and before it answers.
    Crash(Round),
    /// Is killed once, in a round that it coordinates.
    CoordinatorCrash(Round),
}

impl SignerFailure {
    pub const ALL: [Self; 13] = [
        Self::InvalidPartialSignature,
        Self::CoordinatorCrash(Round::Sign),
        Self::Stall(Round::Sign),
        Self::Crash(Round::Sign),
        Self::InvalidNonce,
        Self::InvalidReject,
        Self::InvalidCertificateSignature,
        Self::Stall(Round::Propose),
        Self::Stall(Round::Certify),
        Self::Crash(Round::Propose),
        Self::Crash(Round::Certify),
        Self::CoordinatorCrash(Round::Propose),
        Self::CoordinatorCrash(Round::Certify),
    ];

    pub fn build_specification(self) -> String {
        format!("faulty-signer:{self:?}")
    }
}

pub(super) fn replace_signer(mut node: Node, argument: &str) -> anyhow::Result<Node> {
    let failure = (SignerFailure::ALL.into_iter().find(|known| format!("{known:?}") == argument))
        .with_context(|| {
        format!("unknown failure {argument:?}; expected one of {:?}", SignerFailure::ALL)
    })?;
    node.remove_service(SIGNER_SERVICE)?;
    let answer =
        move |context, coordinator, call| answer_with_failure(context, coordinator, call, failure);
    node.add_service(Service::from_routes(SIGNER_SERVICE, peer::route(node.get_context(), answer)));
    Ok(node)
}

async fn answer_with_failure(
    context: Context,
    coordinator: Address,
    call: PresignCall,
    failure: SignerFailure,
) -> anyhow::Result<Response> {
    let directory = &context.data_directory;
    if let Request::Sign { proposal_digest, first_nonces, .. } = &call.0 {
        let suffix = &proposal_digest.0[..size_of::<NonceId>()];
        append_nonces(&directory.join(SIGNED_NONCES_FILE_NAME), first_nonces, suffix)?;
    }
    let mut response = answer_call(context.guard.clone(), coordinator, call).await?;
    let round = match &response {
        Response::Nonces { nonces, .. } => {
            append_nonces(&directory.join(SENT_NONCES_FILE_NAME), nonces, &[])?;
            Round::Propose
        }
        Response::Partials { .. } => Round::Sign,
        Response::Certified(_) => Round::Certify,
        Response::Reserved(_) | Response::Refused(_) => return Ok(response),
    };
    if !context.replica.get_head().is_open {
        return Ok(response);
    }
    let crash = match coordinator == context.keys.get_address() {
        true => SignerFailure::CoordinatorCrash(round),
        false => SignerFailure::Crash(round),
    };
    if failure == SignerFailure::Stall(round)
        || failure == crash
            && std::fs::File::create_new(directory.join(CRASH_POINT_FILE_NAME)).is_ok()
    {
        return std::future::pending().await;
    }
    corrupt_response(&mut response, failure);
    Ok(response)
}

fn corrupt_response(response: &mut Response, failure: SignerFailure) {
    match (failure, response) {
        (SignerFailure::InvalidNonce, Response::Nonces { nonces, .. }) => nonces[0][0] = 0xff,
        (SignerFailure::InvalidReject, Response::Nonces { rejects, .. }) => {
            for ChannelRejects { signatures, .. } in rejects {
                signatures[0] = Signature([1; 64]);
            }
        }
        (SignerFailure::InvalidPartialSignature, Response::Partials { partials, .. }) => {
            partials[0][31] ^= 1;
        }
        (SignerFailure::InvalidCertificateSignature, Response::Certified(signature)) => {
            signature.0[0] ^= 1;
        }
        _ => {}
    }
}

fn append_nonces(path: &Path, nonces: &[NonceBytes], suffix: &[u8]) -> std::io::Result<()> {
    let entries = nonces.iter().flat_map(|nonce| [&nonce[1..][..size_of::<NonceId>()], suffix]);
    let bytes = entries.collect::<Vec<_>>().concat();
    OpenOptions::new().create(true).append(true).open(path)?.write_all(&bytes)
}
