//! Valid receipts whose custody is absent, incomplete or that of another block.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt as _;
use serde_json::json;
use tovana_client::api::batch::BatchEvent;
use tovana_client::api::{Custody, ReceiptWithCustody, route};
use tovana_client::{Client, ClientError};
use tovana_protocol::{Action, Amount, Receipt, SignedAction, encode};

use crate::mock::Behaviour::{Honest, WithholdsCustody};
use crate::mock::{build_block_receipts, derive_keys, sign_custody, start_network};
use crate::{RECIPIENT, create_wallet};

const WATCHER: u8 = 4;
const SHORT_TIMEOUT: Duration = Duration::from_millis(500);

fn sign_with(client: &Client, receipt: &Receipt, signers: &[u8]) -> Custody {
    let keys = Vec::from_iter(signers.iter().map(|&index| derive_keys(index).identity));
    sign_custody(client.get_network_id(), receipt, &keys)
}

#[tokio::test]
async fn submission_moves_on_from_a_node_that_withholds_the_custody() {
    let (client, chain) = start_network(&[WithholdsCustody; 5]).await;
    let action = Action::Transfer { recipient: RECIPIENT, amount: Amount(1) };
    let key = derive_keys(200).identity;
    let transfer = SignedAction::sign(client.get_network_id(), &key, 0, action).into();
    let mut submission = client.start_submission(vec![encode(&transfer)], 0);
    while chain.lock().receipts.is_empty() {
        let resolutions = tokio::time::timeout(SHORT_TIMEOUT, submission.receive_resolutions());
        resolutions.await.unwrap_err();
    }
    chain.lock().behaviours[2] = Honest;
    client.submit(&transfer).await.unwrap();
}

#[tokio::test]
async fn lookup_needs_the_watcher_or_a_quorum_for_that_log() {
    let (client, chain) = start_network(&[Honest; 5]).await;
    let mut wallet = create_wallet(&client);
    let earlier = wallet.transfer(RECIPIENT, Amount(1)).await.unwrap();
    let receipt = wallet.transfer(RECIPIENT, Amount(1)).await.unwrap();
    let (client, id) = (client.with_timeout(Duration::ZERO), receipt.operation.compute_id());
    let mut forged = sign_with(&client, &receipt, &[WATCHER]);
    forged.logs[0].signatures[0].1 =
        sign_with(&client, &earlier, &[WATCHER]).logs[0].signatures[0].1;
    for (custody, expected_error) in [
        (Some(sign_with(&client, &receipt, &[WATCHER])), None),
        (Some(sign_with(&client, &receipt, &[0, 2, 3])), None),
        (None, Some("has no custody")),
        (Some(sign_with(&client, &receipt, &[0, 2, 2, 9])), Some("2 of the 3 required operators")),
        (Some(sign_with(&client, &earlier, &[WATCHER])), Some("differs from the log")),
        (Some(forged), Some("is invalid")),
    ] {
        let body = match custody {
            Some(custody) => json!(ReceiptWithCustody { receipt: receipt.clone(), custody }),
            None => json!(receipt),
        };
        chain.lock().set_response(0..5, route::GET_RECEIPT.path, body);
        match (client.get_receipt(id).await, expected_error) {
            (Ok(found), None) => assert_eq!(found.as_ref(), Some(&receipt)),
            (Err(ClientError::Unavailable { last_error, .. }), Some(expected)) => {
                assert!(last_error.contains(expected), "{last_error}");
            }
            (result, _) => panic!("expected {expected_error:?}, and got {result:?}"),
        }
    }
}

#[tokio::test]
async fn payment_stream_yields_no_receipt_without_custody() {
    let (client, chain) = start_network(&[Honest; 5]).await;
    let mut wallet = create_wallet(&client);
    wallet.transfer(RECIPIENT, Amount(1)).await.unwrap();
    let receipt = wallet.transfer(RECIPIENT, Amount(1)).await.unwrap();
    let set_event = |event| {
        chain.lock().set_response(0..5, route::STREAM_PAYMENTS.path, format!("data: {event}\n\n"));
    };
    set_event(json!(receipt));
    let mut payments = pin!(client.stream_payments(RECIPIENT, 0));
    while chain.lock().replaced_response_count < 2 {
        tokio::time::timeout(SHORT_TIMEOUT, payments.next()).await.unwrap_err();
    }
    let response = chain.lock().attach_custody(receipt.clone());
    set_event(json!(response));
    assert_eq!(payments.next().await.unwrap().unwrap().receipt, receipt);
}

/// The node lists the segment that has custody last, and a later one before it.
#[tokio::test]
async fn custody_of_a_frame_must_cover_its_highest_segment() {
    let (client, chain) = start_network(&[Honest; 5]).await;
    let mut wallet = create_wallet(&client);
    let earlier = wallet.transfer(RECIPIENT, Amount(1)).await.unwrap();
    let later = wallet.transfer(RECIPIENT, Amount(1)).await.unwrap();
    let mut receipts = build_block_receipts(1, later.clone());
    let mut earlier_segment = build_block_receipts(0, earlier.clone()).segments.remove(0);
    earlier_segment.segment_proof = chain.lock().prove_segment(0);
    receipts.segments.push(earlier_segment);
    for (covered, is_accepted) in [(&earlier, false), (&later, true)] {
        let custody = sign_with(&client, covered, &[WATCHER]);
        let frame = BatchEvent::IncludedWithCustody(receipts.clone(), custody).encode_frame();
        chain.lock().set_binary_response(0..5, route::SUBMIT_BATCH_PATH, frame);
        let operations = [&earlier, &later].map(|receipt| encode(&receipt.operation));
        let timeout = if is_accepted { client.get_timeout() } else { SHORT_TIMEOUT };
        let client = client.clone().with_timeout(timeout);
        let result = client.start_submission(operations.into(), 0).receive_within_timeout().await;
        assert_eq!(result.is_ok(), is_accepted, "{result:?}");
    }
}
