//! Decoders that need no ledger.

use std::io::Write as _;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::BytesMut;
use tovana_base::stream::Frame;
use tovana_client::api::batch::{BatchEvent, BlockReceipts, SegmentReceipts};
use tovana_protocol::base::Tag;
use tovana_protocol::{Address, Digest, Genesis, Operation, Receipt, Segment, decode, encode};
use tovana_state::Proof;

use crate::Target;
use crate::fixture::FIXTURE;

/// Whatever decodes has no second encoding, and no forged receipt or state proof verifies.
pub const RECORDS: Target = Target {
    name: "records",
    check_input: |input| {
        let is_tag = Tag::from_script(input).map(|tag| assert_eq!(tag.to_output().script, input));
        [
            is_tag,
            decode_canonical::<Operation>(input).map(drop),
            decode_canonical::<Genesis>(input).map(|genesis| drop(genesis.validate())),
            decode_canonical::<Segment>(input).map(|segment| drop(segment.check_limits())),
            decode_canonical::<Receipt>(input).map(|receipt| check_receipt(&receipt)),
            decode_canonical::<Proof>(input).map(|proof| check_state_proof(&proof)),
        ]
        .iter()
        .any(Option::is_some)
    },
    list_seeds: || {
        let network = &FIXTURE.network;
        let tags = FIXTURE.transactions.iter().filter_map(Tag::from_transaction);
        let records = [
            encode(&network.genesis),
            encode(&FIXTURE.receipt),
            encode(&network.state.prove(&Digest::ZERO)),
        ];
        (tags.map(|tag| tag.to_output().script).chain(records))
            .chain(FIXTURE.operations.iter().map(encode))
            .chain(network.quorum.segments.iter().map(encode))
            .collect()
    },
};

/// The JSON and addresses of the public API.
pub const TEXT: Target = Target {
    name: "text",
    check_input: |input| {
        let Ok(text) = str::from_utf8(input) else { return false };
        serde_json::from_str(text).map(|receipt| check_receipt(&receipt)).is_ok()
            || serde_json::from_str(text).map(|it: Operation| it.compute_id()).is_ok()
            || text.parse::<Address>().is_ok()
    },
    list_seeds: || {
        let signed = FIXTURE.actions.iter().cloned();
        let signed = signed.map(|(actor, action)| FIXTURE.network.sign_action(actor, action));
        let operations = signed.chain(FIXTURE.operations.clone()).map(|it| serde_json::to_vec(&it));
        let address = Address([1; 32]).to_string().into_bytes();
        (operations.chain([serde_json::to_vec(&FIXTURE.receipt), Ok(address)]))
            .map(|seed| seed.expect("every format has a JSON form"))
            .collect()
    },
};

/// The base ledger's block stream, and the stream of batch receipts.
pub const FRAMES: Target = Target {
    name: "frames",
    check_input: |input| {
        check_stream(input, |buffer| {
            let mut encoded = BytesMut::new();
            Frame::decode_from(buffer).ok()??.encode_into(&mut encoded);
            Some(encoded.to_vec())
        }) | check_stream(input, |buffer| {
            Some(BatchEvent::decode_frame(buffer).ok()??.encode_frame().to_vec())
        })
    },
    list_seeds: || {
        let mut blocks = BytesMut::new();
        Frame::Block { height: 7, bytes: vec![1; 80].into() }.encode_into(&mut blocks);
        Frame::Finality { height: 2, signature: [9; 64] }.encode_into(&mut blocks);
        Frame::Tip { height: 7 }.encode_into(&mut blocks);
        let Receipt { proof, certified_header, .. } = FIXTURE.receipt.clone();
        let segments = vec![SegmentReceipts {
            segment_proof: proof.segment_proof,
            operation_proofs: vec![(0, proof.operation_proof)],
        }];
        let receipts = BatchEvent::Included(BlockReceipts { certified_header, segments }.into());
        vec![blocks.to_vec(), receipts.encode_frame().to_vec()]
    },
};

pub const SPREADSHEET: Target = Target {
    name: "spreadsheet",
    check_input: |input| {
        let mut file = tempfile::NamedTempFile::new().expect("cannot create a temporary file");
        file.write_all(input).expect("cannot write the temporary file");
        let columns = ["recipient", "amount"];
        tovana_spreadsheet::read_rows(
            file.path(),
            &columns,
            |cell| cell.starts_with("tov1"),
            |row| row.parse_amount("amount"),
        )
        .is_ok()
    },
    list_seeds: || {
        let files =
            ["recipient,amount\na,5\n", "\u{feff}May\r\n\r\nAmount;Recipient\r\n\"12\";b\r\n"];
        files.map(Vec::from).into()
    },
};

pub fn decode_canonical<T: BorshSerialize + BorshDeserialize>(input: &[u8]) -> Option<T> {
    decode(input).ok().inspect(|value| assert_eq!(encode(value), input))
}

fn check_receipt(receipt: &Receipt) {
    let network = &FIXTURE.network;
    if receipt.verify(&network.config.network_id, &network.genesis.get_committee()).is_ok() {
        let operation = encode(&receipt.operation);
        let mut logged = network.quorum.segments.iter().flat_map(Segment::get_operations);
        assert!(logged.any(|logged| *logged == operation), "a forged receipt verifies");
    }
}

fn check_state_proof(proof: &Proof) {
    if let Ok(value) = proof.verify(&FIXTURE.network.state.compute_root(), &Digest::ZERO) {
        assert_eq!(value, None, "a proof gives a value to an absent key");
    }
}

/// `transcode` decodes one frame and encodes it again. Returns whether all of `input` decoded.
fn check_stream(input: &[u8], transcode: impl Fn(&mut BytesMut) -> Option<Vec<u8>>) -> bool {
    let mut buffer = BytesMut::from(input);
    let output: Vec<u8> = std::iter::from_fn(|| transcode(&mut buffer)).flatten().collect();
    assert!(input.starts_with(&output), "a frame has a second encoding");
    output.len() == input.len()
}
