//! The signed frame of a peer message: `version | sender | signature | payload`.

use borsh::{BorshDeserialize, BorshSerialize};
use tovana_protocol::{
    Address, Digest, Domain, FormatVersion, NetworkId, SecretKey, Signature, encode,
};

pub(super) const HEADER_BYTES: usize = 1 + 32 + 64;

/// What a signature covers besides the payload.
#[derive(BorshSerialize)]
pub(super) enum Subject<'a> {
    Request { network_id: NetworkId, name: &'a str, recipient: Address },
    Response { request_digest: Digest },
    Connection { network_id: NetworkId, recipient: Address },
}

pub(super) struct Envelope<'a> {
    pub sender: Address,
    signature: Signature,
    pub payload: &'a [u8],
}

impl Subject<'_> {
    pub fn compute_digest(&self, sender: &Address, payload: &[u8]) -> Digest {
        Digest::hash_parts(Domain::PeerMessage, &[&encode(&(self, sender)), payload])
    }

    /// Returns the frame and the digest that it signs.
    pub fn seal_payload(&self, key: &SecretKey, payload: &[u8]) -> (Vec<u8>, Digest) {
        let sender = key.get_address();
        let digest = self.compute_digest(&sender, payload);
        let header = encode(&(FormatVersion::V1, sender, key.sign_digest(&digest)));
        ([header.as_slice(), payload].concat(), digest)
    }
}

impl<'a> Envelope<'a> {
    pub fn parse(mut frame: &'a [u8]) -> Option<Self> {
        let (FormatVersion::V1, sender, signature) =
            BorshDeserialize::deserialize(&mut frame).ok()?;
        Some(Self { sender, signature, payload: frame })
    }

    /// Returns the signed digest if the signature is valid.
    pub fn verify_signature(&self, subject: &Subject) -> Option<Digest> {
        let digest = subject.compute_digest(&self.sender, self.payload);
        self.sender.verify_signature(&digest.0, &self.signature).then_some(digest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_subject(name: &str, recipient: u8) -> Subject<'_> {
        Subject::Request {
            network_id: NetworkId([1; 32]),
            name,
            recipient: Address([recipient; 32]),
        }
    }

    fn open_frame(frame: &[u8], subject: &Subject) -> Option<Digest> {
        Envelope::parse(frame)?.verify_signature(subject)
    }

    #[test]
    fn signature_covers_the_subject_and_every_byte() {
        let subject = build_subject("ping", 2);
        let (frame, digest) = subject.seal_payload(&SecretKey::from_seed([3; 32]), b"payload");
        assert_eq!(frame.len(), HEADER_BYTES + 7);
        assert_eq!(open_frame(&frame, &subject), Some(digest));
        assert_eq!(open_frame(&frame, &build_subject("pong", 2)), None);
        assert_eq!(open_frame(&frame, &build_subject("ping", 4)), None);
        for index in 0..frame.len() {
            let mut corrupted = frame.clone();
            corrupted[index] ^= 1;
            assert_eq!(open_frame(&corrupted, &subject), None, "bit flip in byte {index}");
            assert_eq!(open_frame(&frame[..index], &subject), None, "truncation at {index}");
        }
    }
}
