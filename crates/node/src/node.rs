//! Assembles and runs the guard process.

use std::net::SocketAddr;
use std::os::unix::process::CommandExt as _;
use std::process::Command;

use anyhow::Context as _;
use axum::Router;
use tokio::net::TcpListener;
use tokio::task::{JoinSet, block_in_place};
use tovana_api::server::finish_router;
use tovana_replica::GenesisLoader;
use tovana_transport::{ServerLimits, serve_router};

use crate::genesis::build_genesis_loader;
use crate::link::Supervisor;
use crate::{Config, Context, ReplicaConfig, Service, admin, services};

pub struct Node {
    context: Context,
    services: Vec<Service>,
    replica_config: ReplicaConfig,
    replica_arguments: Vec<String>,
    admin_listener: Option<TcpListener>,
}

enum Ending {
    Shutdown,
    /// With `socket_name`, the replica process waits there for the next guard.
    Restart {
        reason: &'static str,
        socket_name: Option<String>,
    },
}

impl Node {
    /// Recovers the guard's state from disk. Its services and the replica start in [`Node::run`].
    pub async fn open(config: Config) -> anyhow::Result<Self> {
        let load_genesis = build_genesis_loader(
            config.network.genesis.clone().into(),
            config.balances_file.clone(),
        );
        Self::open_with_genesis(config, load_genesis).await
    }

    /// Only tests replace the genesis state. The [replica](crate::ReplicaProcess) needs the same one.
    pub async fn open_with_genesis(
        mut config: Config,
        load_genesis: GenesisLoader,
    ) -> anyhow::Result<Self> {
        let context = Context::open(&config, load_genesis).await?;
        // The guard knows of upgrades that the network file does not.
        config.network.clone_from(&context.network);
        let admin_listener = match config.admin_listen {
            Some(address) => Some(bind_listener(address).await?),
            None => None,
        };
        let services = services::build_default_services(&context);
        let (replica_config, replica_arguments) =
            (config.build_replica_config(), config.replica_arguments);
        let mut node =
            Self { context, services, replica_config, replica_arguments, admin_listener };
        for service in tovana_guard::build_services(&node.context) {
            node.add_guard_service(service);
        }
        Ok(node)
    }

    pub fn get_context(&self) -> &Context {
        &self.context
    }

    pub fn add_service(&mut self, service: Service) {
        self.services.push(service);
    }

    pub fn add_guard_service(&mut self, service: tovana_guard::Service) {
        self.add_service(service.map_context(|context: Context| context.guard));
    }

    /// Returns a service of this process, so that the caller can wrap it and add it again.
    pub fn remove_service(&mut self, name: &str) -> anyhow::Result<Service> {
        let index = self.services.iter().position(|service| service.name == name);
        Ok(self.services.remove(index.with_context(|| format!("no service is named {name:?}"))?))
    }

    /// Removes a service of either process.
    pub fn disable_service(&mut self, name: &str) -> anyhow::Result<()> {
        let names = &mut self.replica_config.service_names;
        if names.extract_if(.., |candidate| candidate == name).count() == 0 {
            self.remove_service(name)?;
        }
        Ok(())
    }

    /// Removes every service of both processes but the named ones.
    pub fn retain_services(&mut self, names: &[&str]) -> anyhow::Result<()> {
        let replica_names = std::mem::take(&mut self.replica_config.service_names);
        let mut retained = Vec::new();
        for name in names.iter().map(ToString::to_string) {
            match replica_names.contains(&name) {
                true => self.replica_config.service_names.push(name),
                false => retained.push(self.remove_service(&name)?),
            }
        }
        self.services = retained;
        Ok(())
    }

    /// Runs until `shutdown` completes or the node cannot go on, as when its disk reserve is used
    /// up. No failure of the replica process ends it, except the discovery of a second node with the
    /// same key.
    ///
    /// When a new era begins, or a store has failed on a full volume, the process replaces itself
    /// with a fresh one, which keeps its pid. At a new era the replica process keeps running, so
    /// receipts do not pause.
    /// Calls `flush_log` before it replaces the process, which discards every queued line.
    pub async fn run(
        self,
        flush_log: fn(),
        shutdown: impl Future<Output = ()>,
    ) -> anyhow::Result<()> {
        let context = self.context;
        let mut tasks = JoinSet::new();
        let mut api_router = Router::new();
        for service in self.services {
            api_router = api_router.merge(service.start(&context, &context.metrics, &mut tasks));
        }
        let mut supervisor = Supervisor::new(
            &context,
            self.replica_config,
            self.replica_arguments,
            finish_router(api_router),
        );
        let serve_admin = async {
            match self.admin_listener {
                Some(listener) => {
                    serve_router(
                        listener,
                        admin::build_admin_router(&context),
                        ServerLimits::PRIVATE,
                    )
                    .await
                }
                None => std::future::pending().await,
            }
        };
        tracing::info!(address = %context.keys.get_address(), kind = ?context.kind, "node started");
        if let Some(notice) = context.get_upgrade_notice() {
            tracing::warn!("{notice}");
        }
        let prepare_restart = async {
            context.wait_for_new_era().await?;
            let socket_name = Supervisor::prepare_reconnection(&context).await;
            Ok(Ending::Restart { reason: "in the new era", socket_name })
        };
        let handle_failure = async {
            let error = context.wait_for_failure().await;
            if !block_in_place(|| context.disk_space.can_release_space()) {
                return Err(error);
            }
            tracing::error!("a store failed on a full volume: {error:#}");
            Ok(Ending::Restart { reason: "with reserved disk space", socket_name: None })
        };
        let result = tokio::select! {
            error = supervisor.supervise_replica() => Err(error),
            never = serve_admin => match never {},
            result = handle_failure => result,
            result = prepare_restart => result,
            () = shutdown => Ok(Ending::Shutdown),
        };
        tasks.shutdown().await;
        if let Ok(Ending::Restart { reason, socket_name }) = result {
            let mut command = build_own_command()?;
            supervisor.transfer_process(&mut command, socket_name).await;
            tracing::info!("restarting the guard {reason}");
            flush_log();
            let error = command.args(std::env::args_os().skip(1)).exec();
            return Err(error).with_context(|| format!("cannot restart {reason}"));
        }
        supervisor.reap_process().await;
        tracing::info!("node stopped");
        result.map(drop)
    }
}

pub(crate) async fn bind_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

/// Runs the running version of the executable, even if a new release has replaced its file.
pub(crate) fn build_own_command() -> std::io::Result<Command> {
    let is_linux = cfg!(target_os = "linux");
    let mut command =
        Command::new(if is_linux { "/proc/self/exe".into() } else { std::env::current_exe()? });
    command.arg0(std::env::args_os().next().unwrap_or_default());
    Ok(command)
}
