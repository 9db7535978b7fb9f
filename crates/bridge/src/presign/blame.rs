//! Who is at fault when a round fails.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::{Address, Member, Role};

use super::{Objection, Refusal, Response};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[error("signer {signer} {kind}")]
pub struct Fault {
    pub signer: Address,
    pub kind: FaultKind,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum FaultKind {
    #[error("did not answer")]
    Silent,
    #[error("refused: {0}")]
    Refused(Refusal),
    #[error("is not accepted by other signers: {0}")]
    Objected(Objection),
    #[error("sent a response of the wrong kind or size")]
    MalformedResponse,
    #[error("sent an invalid reservation")]
    InvalidReservation,
    #[error("sent an invalid nonce")]
    InvalidNonce,
    #[error("sent an invalid Reject signature")]
    InvalidReject,
    #[error("sent an invalid partial signature")]
    InvalidPartialSignature,
    #[error("sent an invalid signature of the batch statement")]
    InvalidCertificateSignature,
}

impl FaultKind {
    /// Whether the signer's own message shows the fault. No restart or delay can cause these.
    pub fn is_proven(&self) -> bool {
        !matches!(self, Self::Silent | Self::Refused(_) | Self::Objected(_))
    }

    /// Returns a stable name, for metrics and the API.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Silent => "silent",
            Self::Refused(_) => "refused",
            Self::Objected(_) => "objected",
            Self::MalformedResponse => "malformed_response",
            Self::InvalidReservation => "invalid_reservation",
            Self::InvalidNonce => "invalid_nonce",
            Self::InvalidReject => "invalid_reject",
            Self::InvalidPartialSignature => "invalid_partial_signature",
            Self::InvalidCertificateSignature => "invalid_certificate_signature",
        }
    }
}

/// Returns what `extract` finds in each signer's response, or every fault of the round.
///
/// A coordinator cannot check an objection. It believes a cosigning watcher, who could stop
/// deposits anyway, or more than `max_faulty_count` operators. Otherwise it drops the objector.
pub(super) fn collect_responses<T>(
    signers: &[Member],
    max_faulty_count: usize,
    responses: Vec<Option<Response>>,
    extract: impl Fn(Response) -> Option<T>,
) -> Result<Vec<T>, Vec<Fault>> {
    let upheld = list_upheld_objections(signers, max_faulty_count, &responses);
    let mut faults: Vec<_> = (upheld.iter())
        .map(|(&signer, &objection)| Fault { signer, kind: FaultKind::Objected(objection) })
        .collect();
    let mut values = Vec::with_capacity(signers.len());
    let mut responses = responses.into_iter();
    for signer in signers {
        let result = match responses.next().flatten() {
            None => Err(FaultKind::Silent),
            Some(Response::Refused(Refusal::Objections(objections)))
                if objections.iter().any(|(accused, _)| upheld.contains_key(accused)) =>
            {
                continue;
            }
            Some(Response::Refused(refusal)) => Err(FaultKind::Refused(truncate_refusal(refusal))),
            Some(response) => extract(response).ok_or(FaultKind::MalformedResponse),
        };
        match result {
            Ok(value) => values.push(value),
            Err(kind) => faults.push(Fault { signer: signer.address, kind }),
        }
    }
    if faults.is_empty() { Ok(values) } else { Err(faults) }
}

pub(super) fn blame_signers(signers: &[Member], indexes: &[usize], kind: &FaultKind) -> Vec<Fault> {
    let build_fault = |&index: &usize| Fault { signer: signers[index].address, kind: kind.clone() };
    indexes.iter().map(build_fault).collect()
}

fn list_upheld_objections(
    signers: &[Member],
    max_faulty_count: usize,
    responses: &[Option<Response>],
) -> BTreeMap<Address, Objection> {
    let mut tallies = BTreeMap::<Address, (usize, Objection)>::new();
    for (objector, response) in signers.iter().zip(responses) {
        let Some(Response::Refused(Refusal::Objections(objections))) = response else { continue };
        let weight = match objector.role {
            Role::CosigningWatcher => max_faulty_count + 1,
            Role::Operator => 1,
        };
        // Going by signer counts a repeated objection once, and ignores one against a stranger.
        for accused in signers {
            if let Some(&(_, objection)) = objections.iter().find(|(to, _)| *to == accused.address)
            {
                tallies.entry(accused.address).or_insert((0, objection)).0 += weight;
            }
        }
    }
    let upheld = tallies.into_iter().filter(|(_, (weight, _))| *weight > max_faulty_count);
    upheld.map(|(accused, (_, objection))| (accused, objection)).collect()
}

/// Faults are logged and kept, so a peer must not choose their size or control characters.
pub(crate) fn truncate_refusal(refusal: Refusal) -> Refusal {
    const MAX_LENGTH: usize = 200;
    match refusal {
        Refusal::InvalidRequest(reason) => {
            let characters = reason.chars().filter(|character| !character.is_control());
            Refusal::InvalidRequest(characters.take(MAX_LENGTH).collect())
        }
        Refusal::Objections(objections) => {
            Refusal::Objections(objections.into_iter().take(MAX_LENGTH).collect())
        }
        refusal => refusal,
    }
}
