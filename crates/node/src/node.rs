//! Assembles and runs a node.

use std::net::SocketAddr;

use anyhow::Context as _;
use axum::Router;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tovana_api::server::finish_router;
use tovana_transport::{ServerLimits, serve_router};

use crate::{Config, Context, Service, admin, services};

pub struct Node {
    context: Context,
    services: Vec<Service>,
    api_listener: TcpListener,
    admin_listener: Option<TcpListener>,
}

impl Node {
    /// Recovers the node's state from disk. Services start in [`Node::run`].
    pub async fn open(config: Config) -> anyhow::Result<Self> {
        let context = Context::open(&config).await?;
        let api_listener = bind_listener(config.api_listen).await?;
        let admin_listener = match config.admin_listen {
            Some(address) => Some(bind_listener(address).await?),
            None => None,
        };
        let services = services::build_default_services(&context);
        let mut node = Self { context, services, api_listener, admin_listener };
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

    /// Returns the service, so that the caller can wrap it and add it again.
    pub fn remove_service(&mut self, name: &str) -> anyhow::Result<Service> {
        let index = self.services.iter().position(|service| service.name == name);
        Ok(self.services.remove(index.with_context(|| format!("no service is named {name:?}"))?))
    }

    /// Removes every service but the named ones.
    pub fn retain_services(&mut self, names: &[&str]) -> anyhow::Result<()> {
        self.services =
            names.iter().map(|name| self.remove_service(name)).collect::<Result<_, _>>()?;
        Ok(())
    }

    /// Runs until `shutdown` completes or the node cannot go on, as with a full disk.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> anyhow::Result<()> {
        let context = self.context;
        let mut tasks = JoinSet::new();
        let mut api_router = Router::new();
        for service in self.services {
            api_router = api_router.merge(service.start(&context, &context.metrics, &mut tasks));
        }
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
        let result = tokio::select! {
            never = serve_router(self.api_listener, finish_router(api_router), ServerLimits::default()) => match never {},
            never = serve_admin => match never {},
            error = context.wait_for_failure() => Err(error),
            () = shutdown => Ok(()),
        };
        tasks.shutdown().await;
        context.replica.stop().await;
        tracing::info!("node stopped");
        result
    }
}

async fn bind_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}
