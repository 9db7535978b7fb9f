//! Ties a new replica process to the guard that started it.

use std::os::fd::AsFd;
use std::sync::Arc;

use anyhow::Context as _;
use axum::Router;
use tokio::net::UnixStream;
use tokio::task::JoinHandle;
use tovana_replica::{GenesisLoader, Interceptor};
use tovana_transport::link::LinkClient;

use crate::link::messages::{GetConfig, ReplicaConfig};

pub struct ReplicaProcess {
    pub config: ReplicaConfig,
    /// Sees and may edit what consensus proposes and votes for. Only tests set it.
    pub interceptor: Option<Arc<dyn Interceptor>>,
    /// Replaces the genesis state. Only tests set it.
    pub load_genesis: Option<GenesisLoader>,
    /// Applies to the public routes that this process answers itself. Only tests set it.
    pub wrap_routes: fn(Router) -> Router,
    pub(super) guard: LinkClient,
    /// Ends when the guard closes the link.
    pub(super) connection: JoinHandle<()>,
    pub(super) inbound: UnixStream,
}

impl ReplicaProcess {
    /// Call it on the main thread of the process that a [`Node`](crate::Node) started.
    pub async fn connect() -> anyhow::Result<Self> {
        #[cfg(target_os = "linux")]
        configure_process()?;
        let inbound = open_socket(std::io::stdout())?;
        let (guard, connection) = LinkClient::connect(open_socket(std::io::stdin())?).await?;
        let connection = tokio::spawn(connection);
        // This also fails if the guard died before the death signal was set.
        let config = serde_json::from_slice(&guard.call(&GetConfig {}).await?)?;
        let wrap_routes = std::convert::identity;
        Ok(Self {
            config,
            interceptor: None,
            load_genesis: None,
            wrap_routes,
            guard,
            connection,
            inbound,
        })
    }
}

#[cfg(target_os = "linux")]
fn configure_process() -> std::io::Result<()> {
    use rustix::process::{Signal, set_parent_process_death_signal};
    // The highest score makes the kernel kill this process, and not the guard, for lack of memory.
    for (path, value) in
        [("/proc/self/oom_score_adj", "1000"), ("/proc/self/comm", "tovana-replica")]
    {
        if let Err(error) = std::fs::write(path, value) {
            tracing::warn!(%error, "cannot write {value} to {path}");
        }
    }
    // A hung process would not notice that its link has closed.
    Ok(set_parent_process_death_signal(Some(Signal::KILL))?)
}

fn open_socket(descriptor: impl AsFd) -> anyhow::Result<UnixStream> {
    let socket = std::os::unix::net::UnixStream::from(descriptor.as_fd().try_clone_to_owned()?);
    socket.local_addr().context("only `tovana operator` and `tovana watcher` start a replica")?;
    socket.set_nonblocking(true)?;
    Ok(UnixStream::from_std(socket)?)
}
