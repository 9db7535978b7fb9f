//! Requests time out on silence, not on their total duration.

use std::net::Ipv4Addr;
use std::time::Duration;

use bitcoin::{Amount, Transaction, TxIn, TxOut, absolute, transaction};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tovana_base_client::{BaseClient, ClientError};

const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

async fn bind_listener() -> (TcpListener, BaseClient) {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, BaseClient::with_idle_timeout(&url, IDLE_TIMEOUT))
}

#[tokio::test]
async fn upload_may_take_longer_than_the_idle_timeout() {
    let (listener, client) = bind_listener().await;
    let transaction = Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn::default()],
        output: vec![TxOut { value: Amount::ZERO, script_pubkey: vec![0x6a; 30_000].into() }],
    };
    let read_slowly = async {
        let (mut socket, _) = listener.accept().await.unwrap();
        for _ in 0..30 {
            socket.read_exact(&mut [0; 1_000]).await.unwrap();
            tokio::time::sleep(IDLE_TIMEOUT / 15).await;
        }
        socket.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await.unwrap();
        socket
    };
    tokio::join!(client.broadcast(&transaction), read_slowly).0.unwrap();
}

#[tokio::test]
async fn silence_before_or_within_a_response_times_out() {
    for response in ["", "HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n7"] {
        let (listener, client) = bind_listener().await;
        let respond = async {
            let (mut socket, _) = listener.accept().await.unwrap();
            socket.read_u8().await.unwrap();
            socket.write_all(response.as_bytes()).await.unwrap();
            socket
        };
        let (result, _socket) = tokio::join!(client.get_tip_height(), respond);
        assert!(matches!(result, Err(ClientError::Timeout(IDLE_TIMEOUT))), "{result:?}");
    }
}
