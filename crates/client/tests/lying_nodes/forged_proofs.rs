//! Receipts and proofs that are valid in all but one respect.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt as _};
use parking_lot::Mutex;
use serde_json::json;
use tovana_client::api::{CommitteeChange, StateProof, route};
use tovana_client::{Client, ClientError, Payment, VerificationError, Verifier};
use tovana_protocol::base::Takeover;
use tovana_protocol::{
    Address, Amount, Committee, Digest, Era, Genesis, Header, InclusionProof,
    MAX_SEGMENT_OPERATIONS, Receipt, SecretKey, Segment, SideHeight, StateCommitment, encode,
    merkle,
};

use crate::mock::Behaviour::{Honest, ServesFrozenState};
use crate::mock::{Chain, start_network, start_network_in_era};
use crate::{RECIPIENT, create_wallet};

const STREAM_TIMEOUT: Duration = Duration::from_secs(30);

struct Fixture {
    /// It has verified nothing yet, and asks each node once.
    client: Client,
    chain: Arc<Mutex<Chain>>,
    /// Two transfers to [`RECIPIENT`], and then one to another account.
    receipts: Vec<Receipt>,
}

impl Fixture {
    async fn start() -> Self {
        let (client, chain) = start_network(&[Honest; 5]).await;
        let mut wallet = create_wallet(&client);
        // The first only takes position 0, which a payment stream starts after.
        for recipient in [RECIPIENT, RECIPIENT, RECIPIENT, client.get_network().nodes[0].address] {
            wallet.transfer(recipient, Amount(1)).await.unwrap();
        }
        let client = Client::new(client.get_network().clone()).unwrap();
        let receipts = chain.lock().receipts[1..].to_vec();
        Self { client: client.with_timeout(Duration::ZERO), chain, receipts }
    }

    fn set_response(&self, path: &str, body: impl ToString) {
        self.chain.lock().set_response(0..5, path, body);
    }

    fn build_response(&self, receipt: &Receipt) -> serde_json::Value {
        json!(self.chain.lock().attach_custody(receipt.clone()))
    }

    fn set_payments(&self, receipts: &[&Receipt]) {
        let events =
            receipts.iter().map(|receipt| format!("data: {}\n\n", self.build_response(receipt)));
        self.set_response(route::STREAM_PAYMENTS.path, String::from_iter(events));
    }

    fn stream_payments(&self) -> impl Stream<Item = Payment> {
        self.client
            .stream_payments(RECIPIENT, 0)
            .map(Result::unwrap)
            .take_until(tokio::time::sleep(STREAM_TIMEOUT))
    }

    fn get_sender(&self) -> Address {
        create_wallet(&self.client).get_address()
    }

    /// Returns the second receipt without its votes, and with the proof of the third.
    fn forge_receipts(&self) -> [Receipt; 2] {
        let mut uncertified = self.receipts[1].clone();
        uncertified.certified_header.certificate.votes.clear();
        let operation = uncertified.operation.clone();
        [uncertified, Receipt { operation, ..self.receipts[2].clone() }]
    }
}

#[track_caller]
fn assert_unavailable<T: std::fmt::Debug>(result: Result<T, ClientError>) {
    assert!(matches!(result, Err(ClientError::Unavailable { .. })), "{result:?}");
}

#[tokio::test]
async fn fetched_receipt_is_certified_included_and_for_the_requested_operation() {
    let fixture = Fixture::start().await;
    let Fixture { client, receipts, .. } = &fixture;
    let (id, sender) = (receipts[1].operation.compute_id(), fixture.get_sender());
    assert_eq!(client.get_receipt(id).await.unwrap(), None);
    let fetch_receipt = async |response: &Receipt| {
        fixture.set_response(route::GET_RECEIPT.path, fixture.build_response(response));
        fixture.set_response(route::GET_RECEIPT_BY_NONCE.path, fixture.build_response(response));
        [client.get_receipt(id).await, client.get_receipt_by_nonce(sender, 2).await]
    };
    let [uncertified, excluded] = fixture.forge_receipts();
    for response in [&uncertified, &excluded, &receipts[0]] {
        fetch_receipt(response).await.into_iter().for_each(assert_unavailable);
    }
    // Once the header is verified, its valid certificate replaces the forged one.
    for response in [&receipts[1], &uncertified] {
        for result in fetch_receipt(response).await {
            assert_eq!(result.unwrap().as_ref(), Some(&receipts[1]));
        }
    }
}

#[tokio::test]
async fn offline_receipt_is_certified_and_included() {
    let fixture = Fixture::start().await;
    let (verifier, genesis) =
        (fixture.client.get_verifier(), &fixture.client.get_network().genesis);
    for forged in fixture.forge_receipts() {
        let result = verifier.export_receipt(forged).verify(genesis);
        assert!(matches!(result, Err(VerificationError::Receipt(_))), "{result:?}");
    }
}

#[tokio::test]
async fn verified_header_does_not_certify_another_at_its_height() {
    let Fixture { client, receipts, .. } = Fixture::start().await;
    let verifier = client.get_verifier();
    for index in [0, 2, 1] {
        verifier.verify_header(&receipts[index].certified_header).unwrap();
    }
    let mut newest = receipts[2].certified_header.clone();
    assert_eq!(verifier.get_newest_header().as_deref(), Some(&newest));
    newest.header.log_root = Digest::ZERO;
    assert!(verifier.verify_header(&newest).is_err());
}

#[tokio::test]
async fn committee_is_the_one_that_the_header_names_from_the_next_height() {
    let (client, chain) = start_network(&[Honest; 5]).await;
    chain.lock().replace_committee(10..14);
    create_wallet(&client).transfer(RECIPIENT, Amount(1)).await.unwrap();
    let [change] = client.get_verifier().list_changes().try_into().unwrap();
    let genesis = &client.get_network().genesis;
    let verifier = Verifier::new(genesis);

    let mut forged = change.clone();
    forged.next_committee = [RECIPIENT].into_iter().collect();
    let result = verifier.apply_change(forged);
    assert!(matches!(result, Err(VerificationError::CommitteeMismatch { .. })), "{result:?}");

    verifier.apply_change(change.clone()).unwrap();
    let height = change.certified_header.header.height;
    assert_eq!(verifier.get_committee(height), (SideHeight(0), genesis.get_committee()));
    assert_eq!(verifier.get_committee(height.next()), (height.next(), change.next_committee));
}

#[tokio::test]
async fn state_proof_leads_from_the_operation_to_the_certified_root() {
    let fixture = Fixture::start().await;
    let Receipt { operation, proof, certified_header, .. } = fixture.receipts[1].clone();
    let Header { log_root, segment_count, .. } = certified_header.header;
    let state = StateCommitment { tree_root: Digest::ZERO, log_root, segment_count };
    let header = Header { parent_state_root: state.compute_root(), ..certified_header.header };
    let valid =
        StateProof { certified_header: fixture.chain.lock().sign_header(header), state, proof };
    fixture.set_response(route::GET_STATE_PROOF.path, json!(valid));
    let (client, id) = (&fixture.client, operation.compute_id());
    assert_eq!(client.get_state_proof(id).await.unwrap(), valid);
    assert_unavailable(client.get_state_proof(fixture.receipts[0].operation.compute_id()).await);

    let unbound = StateProof { certified_header, ..valid };
    fixture.set_response(route::GET_STATE_PROOF.path, json!(unbound));
    assert_unavailable(client.get_state_proof(id).await);
}

#[tokio::test]
async fn payment_stream_skips_repeated_foreign_and_forged_receipts() {
    let fixture = Fixture::start().await;
    let [first, second, foreign] = &fixture.receipts[..] else { unreachable!() };
    let [uncertified, excluded] = fixture.forge_receipts();
    for invalid in [&uncertified, &excluded, first, foreign] {
        fixture.set_payments(&[first, invalid]);
        let mut payments = pin!(fixture.stream_payments());
        assert_eq!(&payments.next().await.unwrap().receipt, first);
        // The invalid receipt ends the connection, and the next one gets this response.
        fixture.set_payments(&[second]);
        assert_eq!(&payments.next().await.unwrap().receipt, second);
    }
}

#[tokio::test]
async fn payment_stream_accepts_a_byte_order_mark_and_events_without_data() {
    let fixture = Fixture::start().await;
    let receipt = &fixture.receipts[0];
    for prefix in ["\u{feff}", "\u{feff}id: 7\r\n\r\n: comment\n\n"] {
        let body = format!("{prefix}data: {}\n\n", fixture.build_response(receipt));
        fixture.set_response(route::STREAM_PAYMENTS.path, body);
        assert_eq!(&pin!(fixture.stream_payments()).next().await.unwrap().receipt, receipt);
    }
}

#[tokio::test]
async fn position_of_a_payment_counts_segments_and_then_operations() {
    let fixture = Fixture::start().await;
    let segment =
        Segment::Operations(fixture.receipts.iter().map(|it| encode(&it.operation)).collect());
    let operations = merkle::Tree::from_iter(segment.compute_leaves());
    let log = merkle::Tree::from_iter([Digest::ZERO, segment.compute_digest()]);
    let mut receipt = fixture.receipts[1].clone();
    let header = Header {
        log_root: log.compute_root(),
        segment_count: 2,
        ..receipt.certified_header.header
    };
    receipt.certified_header = fixture.chain.lock().sign_header(header);
    receipt.proof = InclusionProof {
        operation_proof: operations.prove(1, 3).unwrap(),
        segment_proof: log.prove(1, 2).unwrap(),
    };
    fixture.set_payments(&[&receipt]);
    let payment = pin!(fixture.stream_payments()).next().await.unwrap();
    assert_eq!(payment.position, MAX_SEGMENT_OPERATIONS as u64 + 1);
}

#[tokio::test]
async fn account_may_be_proved_again_at_the_newest_height() {
    let (client, chain) = start_network(&[ServesFrozenState; 5]).await;
    chain.lock().freeze_state(RECIPIENT, Duration::ZERO);
    for _ in 0..2 {
        assert!(client.read_account(RECIPIENT).await.unwrap().is_proved);
    }
}

#[tokio::test]
async fn one_node_proves_a_header_of_a_later_committee() {
    let (client, chain) = start_network(&[Honest; 5]).await;
    chain.lock().replace_committee(10..14);
    let header =
        Header { height: SideHeight(2), ..Header::from_genesis(&client.get_network().genesis) };
    let certified = chain.lock().sign_header(header);
    assert_eq!(*client.verify_header(&client.get_nodes()[0], &certified).await.unwrap(), certified);
}

#[tokio::test]
async fn change_applies_after_a_later_header_that_both_committees_certify() {
    let (client, chain) = start_network(&[Honest; 5]).await;
    let genesis = &client.get_network().genesis;
    let (verifier, old_committee) = (Verifier::new(genesis), genesis.get_committee());
    let kept = old_committee.get_operators()[..3].iter().copied();
    let next_committee = Committee::from_iter(kept.chain([Address([0xff; 32])]));
    let [certified_header, later] = [5, 10].map(SideHeight).map(|height| {
        let next_committee = next_committee.compute_digest();
        chain.lock().sign_header(Header { height, next_committee, ..Header::from_genesis(genesis) })
    });
    verifier.verify_header(&later).unwrap();
    let expected = (SideHeight(6), next_committee.clone());
    verifier.apply_change(CommitteeChange { certified_header, next_committee }).unwrap();
    assert_eq!(verifier.get_committee(SideHeight(11)), expected);
}

pub fn sign_takeover(
    genesis: &Genesis,
    height: SideHeight,
    mut keys: Vec<SecretKey>,
) -> CommitteeChange {
    keys.sort_by_key(SecretKey::get_address);
    let committee: Committee = keys.iter().map(SecretKey::get_address).collect();
    let next_committee = committee.compute_digest();
    let header = Header { height, next_committee, ..Header::from_genesis(genesis) };
    let takeover = Takeover::new(header, committee.clone());
    let message = takeover.build_vote_message(&genesis.compute_network_id());
    let mut certified_header = takeover.certified_header;
    certified_header.certificate.votes =
        (0..).zip(keys.iter().map(|key| key.sign_message(&message))).collect();
    CommitteeChange { certified_header, next_committee: committee }
}

#[tokio::test]
async fn network_of_era_1_has_no_takeover() {
    let (client, chain) = start_network_in_era(Era::One, &[Honest; 5]).await;
    let genesis = &client.get_network().genesis;
    let change = sign_takeover(genesis, SideHeight(1), chain.lock().operators[..2].to_vec());
    Verifier::new(genesis).apply_change(change).unwrap_err();
}

#[tokio::test]
async fn takeover_needs_more_than_a_third_of_the_previous_committee() {
    let (client, chain) = start_network(&[Honest; 5]).await;
    let genesis = &client.get_network().genesis;
    // Of the four operators, `kept_count` join strangers in a committee of four.
    for (kept_count, vote_count, is_trusted, expected) in
        [(2, 4, false, true), (1, 4, false, false), (0, 3, true, true), (3, 2, true, false)]
    {
        let strangers = (kept_count..4).map(|index| SecretKey::from_seed([200 + index as u8; 32]));
        let keys = chain.lock().operators[..kept_count].iter().cloned().chain(strangers).collect();
        let height = SideHeight(1 << 30);
        let mut change = sign_takeover(genesis, height, keys);
        change.certified_header.certificate.votes.truncate(vote_count);

        let (verifier, committee) = (Verifier::new(genesis), change.next_committee.clone());
        if is_trusted {
            verifier.trust_committee(committee.compute_digest());
        }
        assert_eq!(verifier.apply_change(change).is_ok(), expected);
        assert_eq!(verifier.get_committee(height.next()).1 == committee, expected);
    }
}

#[tokio::test]
async fn payment_stream_reconnects_at_growing_intervals() {
    let fixture = Fixture::start().await;
    fixture.set_payments(&[]);
    let start = std::time::Instant::now();
    let wait_for_requests = async {
        while fixture.chain.lock().replaced_response_count < 9 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    assert_eq!(fixture.stream_payments().take_until(wait_for_requests).count().await, 0);
    // The third delay is 15 ms, and each of the next five is twice the last.
    assert!(start.elapsed() >= Duration::from_millis(945));
}

#[tokio::test]
async fn verifier_remembers_exactly_the_last_64_headers() {
    let fixture = Fixture::start().await;
    let verifier = tovana_client::Verifier::new(&fixture.client.get_network().genesis);
    let mut headers = Vec::new();
    for height in (1..=65).map(SideHeight) {
        let header = Header { height, ..fixture.receipts[0].certified_header.header };
        let mut certified = fixture.chain.lock().sign_header(header);
        verifier.verify_header(&certified).unwrap();
        certified.certificate.votes.clear();
        headers.push(certified);
    }
    assert_eq!([0, 1].map(|index| verifier.verify_header(&headers[index]).is_ok()), [false, true]);
}
