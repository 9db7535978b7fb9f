//! A child process that is identified by its pid, which stays valid across an `exec`.

use std::os::unix::process::ExitStatusExt as _;
use std::process::{Command, ExitStatus};
use std::time::Duration;

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Kills the process when dropped.
pub(super) struct ChildProcess {
    pub pid: Pid,
    /// Once it is set, `pid` may belong to another process.
    exit_status: Option<ExitStatus>,
}

impl ChildProcess {
    pub fn spawn(mut command: Command) -> std::io::Result<Self> {
        Ok(Self { pid: Pid::from_child(&command.spawn()?), exit_status: None })
    }

    /// Returns `None` unless `pid` is a running child of this process.
    pub fn from_pid(pid: Pid) -> Option<Self> {
        let is_running = matches!(waitpid(Some(pid), WaitOptions::NOHANG), Ok(None));
        is_running.then(|| Self { pid, exit_status: None })
    }

    pub fn kill(&self) {
        if self.exit_status.is_none() {
            kill_process(self.pid, Signal::KILL).ok();
        }
    }

    pub async fn wait_for_exit(&mut self) -> std::io::Result<ExitStatus> {
        loop {
            if let Some(status) = self.exit_status {
                return Ok(status);
            }
            match waitpid(Some(self.pid), WaitOptions::NOHANG)? {
                Some((_, status)) => self.exit_status = Some(ExitStatus::from_raw(status.as_raw())),
                None => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        self.kill();
    }
}
