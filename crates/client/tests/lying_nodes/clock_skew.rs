//! Reads by a client whose clock differs from the nodes'.

use std::time::Duration;

use tovana_client::IdempotencyKey;
use tovana_protocol::BaseHeight;

use crate::RECIPIENT;
use crate::mock::Behaviour::Honest;
use crate::mock::start_network;

#[tokio::test]
async fn read_after_an_import_needs_the_base_height_and_no_clock() {
    let (client, _chain) = start_network(&[Honest; 5]).await;
    let key = IdempotencyKey::from_text("rent").unwrap();
    assert!(!client.read_key_record(RECIPIENT, key).await.unwrap().1);
    let record = client.read_key_record_after_import(RECIPIENT, key, BaseHeight(0)).await.unwrap();
    assert_eq!(record, None);
    let client = client.with_timeout(Duration::from_secs(1));
    client.read_key_record_after_import(RECIPIENT, key, BaseHeight(u32::MAX)).await.unwrap_err();
}
