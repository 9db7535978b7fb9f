//! The replica process: the side chain, the public port, and the services that need the whole head.
//!
//! Whatever a quorum or the public does to this process, the guard that started it keeps running.

mod context;
mod freshness;
mod launch;
mod ledger_routes;
mod routes;
mod services;
mod stake_release;

use anyhow::anyhow;
use axum::Router;
use axum::extract::Request;
use axum::handler::Handler as _;
use axum::middleware::from_fn_with_state;
use tokio::task::JoinSet;
use tovana_api::server::finish_router;
use tovana_protocol::{Digest, SecretKey};
use tovana_replica::Failure;
use tovana_transport::peer::recognize_peers;
use tovana_transport::{PublicCertificate, build_server_config, serve_link, serve_public_router};

pub use self::context::open_replica;
pub(crate) use self::context::{ReplicaContext, get_follower_directory, get_replica_directory};
pub use self::freshness::STALE_HEADER;
pub use self::launch::ReplicaProcess;
pub(crate) use self::services::list_service_names;
use crate::link::messages::ReportFailure;
use crate::node::bind_listener;

pub(crate) type ReplicaService = tovana_transport::Service<ReplicaContext>;

impl ReplicaProcess {
    /// Runs until the replica fails, `shutdown` completes, or the guard closes the link.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> anyhow::Result<()> {
        let guard = self.guard.clone();
        let result = self.serve(shutdown).await;
        if let Err(error) = &result {
            let is_duplicate_operator =
                matches!(error.downcast_ref(), Some(Failure::DuplicateOperator { .. }));
            let reason = format!("{error:#}");
            guard.call(&ReportFailure { reason, is_duplicate_operator }).await.ok();
        }
        result
    }

    async fn serve(self, shutdown: impl Future<Output = ()>) -> anyhow::Result<()> {
        let Self { config, interceptor, load_genesis, wrap_routes, guard, mut connection, inbound } =
            self;
        let mut shutdown = std::pin::pin!(shutdown);
        let context = tokio::select! {
            context = ReplicaContext::open(&config, interceptor, load_genesis, guard.clone()) => context?,
            () = &mut shutdown => return Ok(()),
            _ = &mut connection => return Ok(()),
        };
        let public = config.tls_file.as_ref().map(|path| PublicCertificate::load(path.as_ref()));
        let key = SecretKey::from_seed(config.identity_seed);
        let tls = build_server_config(|it| key.sign_digest(&Digest(it)).0, public.transpose()?);
        let listener = bind_listener(config.api_listen).await?;
        let (mut tasks, mut router) = (JoinSet::new(), Router::new());
        for service in services::build_services(&context, &config.service_names) {
            router = router.merge(service.start(&context, &context.metrics, &mut tasks));
        }
        let forward = async move |request: Request| guard.forward_request(request).await;
        let freshness = from_fn_with_state(context.clone(), freshness::enforce_freshness);
        let router = finish_router(wrap_routes(router.layer(freshness.clone())));
        let router = recognize_peers(&context, router.fallback(forward.layer(freshness)));
        // It outlives this function, because the guard would take its end for this process's.
        tokio::spawn(serve_link(inbound, routes::build_routes(&context)));
        tracing::info!(pid = std::process::id(), "replica started");
        let serve_guards = async {
            connection.await.ok();
            loop {
                let Some(listener) = context.link_listener.lock().take() else { return Ok(()) };
                // The tasks start again, because the next guard has none of their offers.
                tasks.shutdown().await;
                let connection = context.reconnect_guard(listener).await?;
                for service in services::build_services(&context, &config.service_names) {
                    drop(service.start(&context, &context.metrics, &mut tasks));
                }
                connection.await;
            }
        };
        let result = tokio::select! {
            never = serve_public_router(listener, router, tls) => match never {},
            failure = context.replica.wait_for_failure() => Err(failure.into()),
            error = context.base.wait_for_failure() => Err(anyhow!("{error}")),
            result = serve_guards => result,
            () = shutdown => Ok(()),
        };
        tasks.shutdown().await;
        context.replica.stop().await;
        result
    }
}
