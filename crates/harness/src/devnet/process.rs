//! One child process of a devnet.

use std::fs::File;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::Context as _;
use rustix::process::{Pid, Signal, kill_process};

/// Killed when dropped. If the parent is killed instead, the child sees its input close, and exits.
pub(super) struct NodeProcess {
    child: Child,
    /// A failed write in the background may end the process some time later.
    pub had_full_disk: bool,
}

impl NodeProcess {
    pub fn spawn(mut command: Command, log_path: &Path) -> anyhow::Result<Self> {
        let log = File::options().create(true).append(true).open(log_path)?;
        command.arg("--exit-with-stdin").stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        let program = command.get_program().display().to_string();
        let child = command.spawn().with_context(|| format!("cannot run {program}"))?;
        Ok(Self { child, had_full_disk: false })
    }

    pub fn send_signal(&mut self, signal: Signal) -> anyhow::Result<()> {
        // Once reaped, the process identifier may belong to another program.
        if self.get_exit_status().is_none() {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    /// Makes each write at or beyond this offset of a file fail.
    #[cfg(target_os = "linux")]
    pub fn limit_file_size(&mut self, byte_count: Option<u64>) -> anyhow::Result<()> {
        use rustix::process::{Resource, Rlimit, getrlimit, prlimit};
        if self.get_exit_status().is_none() {
            let maximum = getrlimit(Resource::Fsize).maximum;
            let limit = Rlimit { current: byte_count.or(maximum), maximum };
            prlimit(Some(Pid::from_child(&self.child)), Resource::Fsize, limit)?;
        }
        Ok(())
    }

    #[cfg(not(target_os = "linux"))]
    pub fn limit_file_size(&mut self, _: Option<u64>) -> anyhow::Result<()> {
        anyhow::bail!("only Linux can limit the file size of another process")
    }

    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Returns the peak resident set size, on systems with Linux's `/proc`.
    pub fn read_peak_memory_bytes(&self) -> Option<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.child.id())).ok()?;
        let field = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        Some(field.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
