//! Kills a wallet command at its first submission, so that a test needs no timeout.

use std::process::Output;
use std::sync::Arc;

use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tovana_client::Network;

use crate::wallet_user::{TIMEOUT, User};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interruption {
    /// No node receives the operations.
    BeforeDelivery,
    /// A node may receive some of them, and the wallet gets no answer.
    AfterDelivery,
}

#[derive(Clone)]
struct Proxy {
    interruption: Interruption,
    /// The first bytes of a signed operation. HTTP/2 compresses the request's path.
    operation_prefix: Vec<u8>,
    has_submission: Arc<Notify>,
}

impl User {
    /// Returns `None` if the command was killed, and its output if it ended without a submission.
    pub async fn interrupt_command(
        &self,
        arguments: &[&str],
        interruption: Interruption,
    ) -> Option<Output> {
        self.interrupt_process(self.build_command(arguments), interruption, None).await
    }

    /// The same for a `command` of any release. `marker` identifies a request that is not a batch.
    pub async fn interrupt_process(
        &self,
        mut command: tokio::process::Command,
        interruption: Interruption,
        marker: Option<&str>,
    ) -> Option<Output> {
        let mut network = Network::load(&self.directory.join("network.toml")).unwrap();
        let network_prefix = network.genesis.compute_network_id().get_prefix();
        let operation_prefix = [&[0, 0][..], &tovana_protocol::encode(&network_prefix)].concat();
        let operation_prefix = marker.map_or(operation_prefix, Vec::from);
        let proxy = Proxy { interruption, operation_prefix, has_submission: Arc::default() };
        let mut listeners = JoinSet::new();
        for node in &mut network.nodes {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            let target = std::mem::replace(&mut node.api_url, url).replace("http://", "");
            listeners.spawn(proxy.clone().accept_connections(listener, target));
        }
        let path = self.directory.join("proxied-network.toml");
        network.save(&path).unwrap();
        let mut child = command.arg("--network").arg(path).spawn().unwrap();
        tokio::select! {
            () = proxy.has_submission.notified() => child.kill().await.map(|()| None).unwrap(),
            status = tokio::time::timeout(TIMEOUT, child.wait()) => {
                status.unwrap().unwrap();
                Some(child.wait_with_output().await.unwrap())
            }
        }
    }

    /// Leaves the command's payment signed and stored, and unknown to the network.
    pub async fn store_command(&self, arguments: &[&str]) {
        let output = self.interrupt_command(arguments, Interruption::BeforeDelivery).await;
        assert!(output.is_none(), "{arguments:?} submitted nothing: {output:?}");
    }
}

impl Proxy {
    async fn accept_connections(self, listener: TcpListener, target: String) {
        let mut connections = JoinSet::new();
        while let Ok((client, _)) = listener.accept().await {
            connections.spawn(self.clone().forward_bytes(client, target.clone()));
        }
    }

    async fn forward_bytes(self, mut client: TcpStream, target: String) -> std::io::Result<()> {
        let mut server = TcpStream::connect(target).await?;
        [&client, &server].iter().try_for_each(|stream| stream.set_nodelay(true))?;
        let ((mut requests, mut client), (mut responses, mut server)) =
            (client.split(), server.split());
        let forward_requests = async {
            let mut buffer = vec![0; 1 << 16];
            while let length @ 1.. = requests.read(&mut buffer).await? {
                let mut windows = buffer[..length].windows(self.operation_prefix.len());
                let is_submission = windows.any(|window| window == self.operation_prefix);
                if !is_submission || self.interruption == Interruption::AfterDelivery {
                    server.write_all(&buffer[..length]).await?;
                }
                if is_submission {
                    self.has_submission.notify_one();
                    break;
                }
            }
            Ok(())
        };
        tokio::select! {
            result = forward_requests => result,
            result = tokio::io::copy(&mut responses, &mut client) => result.map(drop),
        }
    }
}
