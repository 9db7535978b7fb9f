//! Starts the replica process, starts it again whenever it exits or hangs, and keeps it stopped
//! while the guard needs the remaining disk space.

use std::os::fd::OwnedFd;
use std::process::Command;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context as _, anyhow};
use axum::Router;
use prometheus_client::metrics::counter::Counter;
use rustix::process::Pid;
use tokio::net::UnixStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tovana_guard::disk_space::DiskUsage;
use tovana_guard::health::Duty;
use tovana_transport::link::{LinkClient, nest_public_routes, route};
use tovana_transport::serve_link;

use super::child::ChildProcess;
use super::messages::{GetConfig, PrepareReconnection, ReplicaConfig, ReportFailure};
use super::reconnection::connect_to;
use crate::Context;

const MIN_RESTART_DELAY: Duration = Duration::from_millis(100);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(10);
/// A restart waits for this fraction of the outage so far. A quorum may need this replica, so
/// the delay must add little to a short fault.
const OUTAGE_TO_DELAY_RATIO: u32 = 10;
/// The time that a replica process gets to sync its log, once its link has closed.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
/// Passes `PID:SOCKET_NAME` of a running replica process to the guard of the next era.
const REPLICA_VARIABLE: &str = "TOVANA_RUNNING_REPLICA";

pub(crate) struct Supervisor {
    context: Context,
    arguments: Vec<String>,
    routes: Router,
    restart_count: Counter,
    process: Option<ChildProcess>,
    /// Where `process` waits for this guard, if the previous guard started it.
    socket_name: Option<String>,
}

impl Supervisor {
    pub fn new(
        context: &Context,
        config: ReplicaConfig,
        arguments: Vec<String>,
        public_routes: Router,
    ) -> Self {
        let get_config =
            async |config: Arc<ReplicaConfig>, GetConfig {}| Ok(serde_json::to_vec(&*config)?);
        let routes = super::routes::build_routes(context)
            .merge(route(&Arc::new(config), get_config))
            .merge(nest_public_routes(public_routes));
        let (restart_count, help) = (Counter::default(), "Restarts of the replica process");
        context.metrics.register("replica_restarts", help, restart_count.clone());
        let (process, socket_name) = find_running_replica().unzip();
        Self { context: context.clone(), arguments, routes, restart_count, process, socket_name }
    }

    /// Asks the replica process to outlive its link, and returns the name of its socket.
    pub async fn prepare_reconnection(context: &Context) -> Option<String> {
        let result = context.replica.call(&PrepareReconnection {}).await;
        result.inspect_err(|error| tracing::warn!("the replica restarts too: {error:#}")).ok()
    }

    /// Passes the replica process to the guard that `command` executes. With no `socket_name`,
    /// waits for its exit instead.
    pub async fn transfer_process(&mut self, command: &mut Command, socket_name: Option<String>) {
        if let Some((process, name)) = self.process.as_ref().zip(socket_name) {
            command.env(REPLICA_VARIABLE, format!("{}:{name}", process.pid));
        } else {
            command.env_remove(REPLICA_VARIABLE);
            self.reap_process().await;
        }
    }

    /// Completes only if a second node uses this node's key, because two guards must not sign.
    ///
    /// Poll it on the main thread: Linux kills the child when the thread that started it ends.
    pub async fn supervise_replica(&mut self) -> anyhow::Error {
        let mut outage_start = Instant::now();
        loop {
            self.wait_for_disk_space().await;
            let (start, report) = (Instant::now(), Arc::new(OnceLock::new()));
            let error = self.run_process(&report).await.unwrap_or_else(|error| error);
            self.context.replica.mark_absent();
            // A process that dies before its link connects would remain a zombie.
            self.reap_process().await;
            let error = match report.get() {
                Some(report) if report.is_duplicate_operator => {
                    return anyhow!(report.reason.clone());
                }
                Some(report) => anyhow!(report.reason.clone()),
                None => error,
            };
            if self.context.disk_space.get_usage().is_low() {
                continue;
            }
            let error = error.context("the replica process stopped, and the guard will restart it");
            self.context.health.report(Duty::Replica, Err(error));
            self.restart_count.inc();
            if start.elapsed() > MAX_RESTART_DELAY {
                outage_start = Instant::now();
            }
            sleep(compute_restart_delay(outage_start.elapsed())).await;
        }
    }

    /// Returns at once unless the guard is using its reserve. No replica runs meanwhile.
    async fn wait_for_disk_space(&mut self) {
        let mut usages = self.context.disk_space.watch_usage();
        let usage = *usages.borrow();
        if !usage.is_low() {
            return;
        }
        // The guard of the previous era may have left a process that waits for this one.
        self.socket_name = None;
        self.reap_process().await;
        let (health, resumption_bytes) = (&self.context.health, usage.get_resumption_bytes());
        let message = format!(
            "the volume of data_dir {} is full, so the replica has stopped, and the guard is using \
             its disk_reserve_mib of {}; the replica starts once {} MiB are free beyond that",
            self.context.data_directory.display(),
            usage.reserve_bytes >> 20,
            resumption_bytes >> 20
        );
        health.report(Duty::DiskSpace, Err(message));
        usages.wait_for(|usage| usage.available_bytes >= resumption_bytes).await.ok();
        health.report(Duty::DiskSpace, anyhow::Ok(()));
    }

    /// Waits for the exit of a process whose link is closed, and kills it if that takes too long.
    pub async fn reap_process(&mut self) -> Option<std::process::ExitStatus> {
        let process = self.process.as_mut()?;
        if timeout(EXIT_TIMEOUT, process.wait_for_exit()).await.is_err() {
            process.kill();
        }
        process.wait_for_exit().await.ok()
    }

    /// Returns why the process ended, and fails if it cannot be started.
    async fn run_process(
        &mut self,
        report: &Arc<OnceLock<ReportFailure>>,
    ) -> anyhow::Result<anyhow::Error> {
        let (inbound, outbound) = match self.reconnect_process().await {
            Some(streams) => streams,
            None => self.spawn_process().context("cannot start a process")?,
        };
        let record_failure = async |report: Arc<OnceLock<ReportFailure>>, failure| {
            report.get_or_init(|| failure);
            Ok(())
        };
        let (client, connection) = LinkClient::connect(outbound).await?;
        let mut connections = JoinSet::new();
        connections.spawn(connection);
        connections
            .spawn(serve_link(inbound, self.routes.clone().merge(route(report, record_failure))));
        let Context { replica, guard, .. } = &self.context;
        let mut usages = guard.disk_space.watch_usage();
        let hang = tokio::select! {
            error = replica.poll_process(client, &guard.health) => Some(error),
            _ = connections.join_next() => None,
            _ = usages.wait_for(DiskUsage::is_low) => None,
        };
        replica.mark_absent();
        connections.shutdown().await;
        let status = self.reap_process().await.context("cannot read its exit status")?;
        Ok(hang.unwrap_or_else(|| anyhow!("{status}")))
    }

    async fn reconnect_process(&mut self) -> Option<(UnixStream, UnixStream)> {
        let (name, pid) = (self.socket_name.take()?, self.process.as_ref()?.pid);
        let connect = async {
            std::io::Result::Ok((connect_to(&name, pid).await?, connect_to(&name, pid).await?))
        };
        let result = connect.await;
        if let Err(error) = &result {
            tracing::warn!(%pid, "cannot reconnect to the replica process: {error}");
            self.reap_process().await;
        }
        result.ok()
    }

    /// The child calls the guard on its standard input, and answers on its standard output.
    fn spawn_process(&mut self) -> std::io::Result<(UnixStream, UnixStream)> {
        let ((inbound, input), (outbound, output)) = (UnixStream::pair()?, UnixStream::pair()?);
        let mut command = crate::node::build_own_command()?;
        command.args(&self.arguments);
        command.stdin(OwnedFd::from(input.into_std()?)).stdout(OwnedFd::from(output.into_std()?));
        self.process = Some(ChildProcess::spawn(command)?);
        Ok((inbound, outbound))
    }
}

fn find_running_replica() -> Option<(ChildProcess, String)> {
    let value = std::env::var(REPLICA_VARIABLE).ok()?;
    let (pid, socket_name) = value.split_once(':')?;
    let pid = Pid::from_raw(pid.parse().ok().filter(|pid| *pid > 0)?)?;
    Some((ChildProcess::from_pid(pid)?, socket_name.to_owned()))
}

fn compute_restart_delay(outage_duration: Duration) -> Duration {
    (outage_duration / OUTAGE_TO_DELAY_RATIO).clamp(MIN_RESTART_DELAY, MAX_RESTART_DELAY)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The start times of a replica that exits immediately.
    fn iterate_start_times() -> impl Iterator<Item = Duration> {
        std::iter::successors(Some(Duration::ZERO), |&time| {
            Some(time + compute_restart_delay(time))
        })
    }

    #[test]
    fn restart_delay_extends_a_fault_by_at_most_a_tenth() {
        for fault_duration in (1..600).map(Duration::from_secs) {
            let start = iterate_start_times().find(|time| *time >= fault_duration).unwrap();
            let limit = (fault_duration / 10).min(MAX_RESTART_DELAY);
            assert!(start - fault_duration <= limit, "start={start:?}, fault={fault_duration:?}");
        }
    }

    #[test]
    fn persistent_failure_restarts_six_times_a_minute() {
        let seconds = iterate_start_times().map(|time| time.as_secs());
        assert_eq!(seconds.skip_while(|it| *it < 120).take_while(|it| *it < 180).count(), 6);
    }
}
